//! Reading nodes' `/metrics`.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use model::Role;

use crate::fan_out::{self, ask_all};
use crate::machine::{Entry, Manifest};

pub struct Scraper {
    http: reqwest::Client,
    manifest: Manifest,
}

pub struct Page {
    pub node: String,
    text: String,
}

impl Scraper {
    pub fn new(dir: &Path) -> Result<Self> {
        let http = fan_out::client(crate::http_client::plain_http().timeout(Duration::from_secs(5)))?;
        Ok(Self { http, manifest: Manifest::read(dir)? })
    }

    pub fn nodes(&self, role: Role) -> impl Iterator<Item = &Entry> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    pub async fn scrape(&self, node: &Entry) -> Result<Page> {
        Ok(Page { node: node.name.clone(), text: self.http.get(&node.metrics).send().await?.text().await? })
    }

    pub async fn scrape_all(&self, role: Role) -> Result<Vec<Page>> {
        ask_all(self.nodes(role).map(|node| self.scrape(node))).await.into_iter().collect()
    }
}

impl Page {
    /// Of the series that have all these parts.
    pub fn sum(&self, parts: &[&str]) -> f64 {
        let is_wanted = |line: &&str| !line.starts_with('#') && parts.iter().all(|part| line.contains(part));
        self.text
            .lines()
            .filter(is_wanted)
            .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
            .sum()
    }
}
