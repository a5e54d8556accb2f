//! TenantMetrics that need readings from the cluster during a sale: code fetched, and CPU.

use anyhow::Result;
use futures::future::try_join_all;
use model::Role;

use super::Sale;
use super::figures::among;
use super::options::Variant;
use crate::clock::{self, now_us};
use crate::cpu;
use crate::session::{Invokes, Lab, Start};

const ORIGIN_BYTES: &str = "lanternfish_code_origin_bytes_total";
/// A reading is begun this long before the moment that it is for.
const LEAD_S: f64 = 0.2;
/// The use of CPU for starts is measured from this far into the ramp, when starts both begin and finish.
const WARM_UP_S: f64 = 2.0;
/// It is longer than the interval at which a control node compiles the bytecode that it had no time for at upload.
const SETTLED_AFTER_S: f64 = 6.0;

/// Waits until no worker fetches code any more. A version is `Active` with its first template, and the idle checkouts'
/// other templates would otherwise be built during the first sale.
pub async fn until_code_has_spread(lab: &Lab) -> Result<()> {
    lab.progress.say("waiting for standby templates");
    let mut before = CodeCaches::read(lab).await?;
    loop {
        clock::sleep(SETTLED_AFTER_S).await;
        let after = CodeCaches::read(lab).await?;
        if after.0 == before.0 {
            return Ok(());
        }
        before = after;
    }
}

/// The size of each worker's code cache.
pub struct CodeCaches(Vec<f64>);

impl CodeCaches {
    pub async fn read(lab: &Lab) -> Result<Self> {
        let workers = lab.cluster.with_role(Role::Worker)?;
        let sizes =
            workers.iter().map(|worker| lab.cluster.metric_of(worker, "lanternfish_code_cache_bytes"));
        Ok(Self(try_join_all(sizes).await?))
    }
}

pub struct Readings {
    workers_with_code: usize,
    origin_bytes_in_ramp: f64,
    cluster_cpu_at_opening_us: f64,
    throttled_at_opening_s: f64,
    overhead: [Overhead; 2],
}

/// The CPU that the nodes and the lab had used at one moment, without any sandbox.
struct Overhead {
    at_us: u64,
    cpu_us: f64,
}

impl Overhead {
    fn read(lab: &Lab) -> Result<Self> {
        Ok(Self { at_us: now_us(), cpu_us: lab.cluster.nodes_cpu_us()? + cpu::of_lab_us() })
    }
}

impl Sale<'_> {
    /// Returns when the ramp is about to end.
    pub(super) async fn take_readings(&self, start: Start, before_deploy: CodeCaches) -> Result<Readings> {
        let (lab, cluster) = (self.lab, &self.lab.cluster);
        start.at(self.ramp.start - 5.0 * LEAD_S).await;
        let growth =
            CodeCaches::read(lab).await?.0.into_iter().zip(before_deploy.0).map(|(now, then)| now - then);
        let workers_with_code = growth.filter(|bytes| *bytes >= self.checkouts[0].code_bytes as f64).count();

        start.at(self.ramp.start - LEAD_S).await;
        let origin_bytes = cluster.metric(Role::Worker, ORIGIN_BYTES).await?;
        let (cluster_cpu_at_opening_us, throttled_at_opening_s) = (cluster.cpu_us()?, lab.throttled_s());
        start.at(self.ramp.start + WARM_UP_S).await;
        let early = Overhead::read(lab)?;
        start.at(self.ramp.end - LEAD_S).await;
        Ok(Readings {
            overhead: [early, Overhead::read(lab)?],
            // The newcomers' small zips are counted against the checkout.
            origin_bytes_in_ramp: cluster.metric(Role::Worker, ORIGIN_BYTES).await? - origin_bytes,
            workers_with_code,
            cluster_cpu_at_opening_us,
            throttled_at_opening_s,
        })
    }

    pub(super) async fn report_readings(&self, invokes: &Invokes, readings: &Readings) -> Result<()> {
        let lab = self.lab;
        let successes =
            invokes.due(self.ramp.start..self.aftermath.end).filter(|entry| entry.succeeded()).count();
        self.report(
            "cpu_us",
            (lab.cluster.cpu_us()? - readings.cluster_cpu_at_opening_us) / successes as f64,
        );
        let code_bytes: usize = self.checkouts.iter().map(|checkout| checkout.code_bytes).sum();
        self.report("origin_fetches", readings.origin_bytes_in_ramp / code_bytes as f64);
        self.report("workers_with_code_at_opening", readings.workers_with_code as f64);
        if self.checkouts[0].spec.handler.is_checkout() {
            self.report("finished_starts_cpu_share", self.finished_starts_cpu_share(invokes, readings)?);
        }
        if self.has(Variant::SlowWorker) {
            self.report("slow_worker_throttled_s", lab.throttled_s() - readings.throttled_at_opening_s);
        }
        let resident = f64::from(lab.cluster.occupancy().await?.1);
        self.report("resident_sandboxes", resident);
        if lab.options.sale.is_plain() {
            let used = lab.record().entries().filter(|entry| entry.was_cold()).count();
            self.report("unused_sandboxes", lab.cluster.sandboxes_started().await? - used as f64);
        }
        Ok(())
    }

    /// Of the machine's CPU that the nodes, the lab and the buyers' invokes left during the ramp, the share that
    /// went to starts whose sandbox then served a buyer. It is a lower bound: a start is counted only with the CPU
    /// of the handler's own process, and what bystanders' handlers and kernel threads used counts as left.
    fn finished_starts_cpu_share(&self, invokes: &Invokes, readings: &Readings) -> Result<f64> {
        let [from, to] = &readings.overhead;
        let cores = std::thread::available_parallelism()?.get() as f64;
        let mut left_us = cores * (to.at_us - from.at_us) as f64 - (to.cpu_us - from.cpu_us);
        let mut starts_us = 0.0;
        let buyers = invokes.all().filter(among(&self.checkouts));
        for entry in buyers.filter(|entry| (from.at_us..to.at_us).contains(&entry.began_us())) {
            let Some(detail) = invokes.detail(entry) else { continue };
            left_us -= detail.cpu_us as f64;
            if entry.was_cold() {
                starts_us += detail.cpu_before_us as f64;
            }
        }
        Ok(starts_us / left_us)
    }
}
