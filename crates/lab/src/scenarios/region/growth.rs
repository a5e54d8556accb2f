//! What an invoke costs in the region, against one with a hundredth of the hosts and tenants, at one rate.

use anyhow::{Result, ensure};

use super::cost::Cost;
use super::{RISE_S, Region, rising, successes_per_s, total};
use crate::clock::now_us;
use crate::session::{Options, Start};

const SMALL_SHARE: f64 = 0.01;
/// As in the whole region at a million invokes a second.
const HOST_PER_S: f64 = 333.0;
const IDLE_S: f64 = 3.0;

/// The CPU of a whole cluster, at a rate that suits the small one.
pub struct Sample {
    rate: f64,
    idle_cores: f64,
    invoke_us: f64,
}

/// Starts the small cluster, with the same processes as the region's, and has stopped it on return.
pub async fn of_small_region(options: &Options, scale: f64) -> Result<Sample> {
    ensure!(options.cluster.is_none() && options.generators == 0, "`growth` runs on one machine");
    let small = Region::open(options, scale * SMALL_SHARE).await?;
    let sample = small.sample(HOST_PER_S * total(&small.lab, |_| 1).await?).await?;
    ensure!(small.lab.close(String::new()).violations == 0, "the small region broke a promise");
    Ok(sample)
}

impl Region {
    pub(super) async fn growth(&self, small: Sample) -> Result<()> {
        let large = self.sample(small.rate).await?;
        for (size, sample) in [("small", &small), ("large", &large)] {
            self.lab.report(&format!("growth_{size}_cpu_us"), sample.invoke_us);
            self.lab.report(&format!("growth_{size}_idle_cores"), sample.idle_cores);
        }
        let beyond_idle_us = |sample: &Sample| sample.invoke_us - sample.idle_cores * 1e6 / sample.rate;
        self.lab.report("growth_share", large.invoke_us / small.invoke_us - 1.0);
        self.lab.report("growth_beyond_idle_share", beyond_idle_us(&large) / beyond_idle_us(&small) - 1.0);
        Ok(())
    }

    async fn sample(&self, rate: f64) -> Result<Sample> {
        let lab = &self.lab;
        let held = RISE_S + 2.0..RISE_S + 2.0 + lab.stretched(10.0);
        let load = rising(rate, held.end, self.traffic.clone());
        let script = async |start| Cost::during(lab, start, held.clone()).await;
        let (invokes, busy) = lab.drive_while("at the small region's rate", load, script).await?;
        let successes = successes_per_s(&invokes, held.clone()) * (held.end - held.start);
        let idle = Cost::during(lab, Start(now_us()), 0.0..IDLE_S).await?;
        Ok(Sample {
            rate,
            idle_cores: idle.cluster_us / 1e6 / IDLE_S,
            invoke_us: busy.cluster_us / successes,
        })
    }
}
