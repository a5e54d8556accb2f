//! Each scenario opens a [`Lab`](crate::session::Lab), deploys, drives load, reports figures, and hands the lab back to be checked.

mod cold;
mod onsale;
mod warm;

use anyhow::Result;
use clap::ValueEnum;

use crate::{report::Report, session::Options};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// The cost of a warm invoke, beside that of an nginx proxy hop.
    Warm,
    /// The first invoke of code that no worker has seen, for each runtime.
    Cold,
    /// A checkout goes from idle to 20,000 concurrent runs in ten seconds, among other tenants.
    Onsale,
}

impl Scenario {
    pub async fn run(self, options: &Options) -> Result<Report> {
        let lab = match self {
            Self::Warm => warm::run(options).await?,
            Self::Cold => cold::run(options).await?,
            Self::Onsale => onsale::run(options).await?,
        };
        Ok(lab.close(self.to_possible_value().expect("none is hidden").get_name().into()))
    }
}

/// `full` at this scale, but at least `least`.
fn scaled(full: usize, scale: f64, least: usize) -> usize {
    ((full as f64 * scale).round() as usize).max(least)
}
