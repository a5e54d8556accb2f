//! The region's bad days.

use anyhow::{Context, Result};
use model::Role;

use super::{RISE_S, Region, rising, successes_per_s};
use crate::clock::{self, now_us};
use crate::faults::Fault;
use crate::functions::{Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::scenarios::scaled;
use crate::stats;

/// Concurrent runs, at scale 1.
const SALE: usize = 20_000;

impl Region {
    /// A sale on top, and at its peak the loss of a worker and then of the sale's owner. On other machines
    /// the lab can inject nothing, so it says when to.
    pub(super) async fn turmoil(&self, rate: f64) -> Result<()> {
        let lab = &self.lab;
        let peak = scaled(SALE, self.scale, 50) as f64;
        let limit = Limit::Reserved(2 * peak as u32);
        let checkout = lab.deploy(Spec { limit, partition: Some(0), ..Spec::new(Runtime::Native) }).await?;
        let ramp = RISE_S + 2.0..RISE_S + 12.0;
        // The faults wait until the ramp's runs have ended, so that its figure is its own.
        let (worker_s, owner_s, end_s) = (ramp.end + 8.0, ramp.end + 13.0, ramp.end + 20.0);
        let buyer = Call::to(&checkout).lasting(Spread::with_mean(1.0, 0.8, 8.0));
        let sale = Stream::new(Pace::Open(vec![(ramp.start, 0.0), (ramp.end, peak), (end_s, peak)]), [buyer]);
        let (worker, owner) =
            (lab.cluster.names(&[Role::Worker])?.pop().context("no worker")?, lab.cluster.owner(0).await?);

        let load = Load::of([rising(rate - peak, end_s, self.traffic.clone()), sale]);
        let (invokes, faults) = lab
            .drive_while("a sale, and faults", load, async |start| {
                let mut faults = Vec::new();
                if !lab.cluster.is_local()? {
                    let say = async |at_s, victims: &str| {
                        start.at(at_s).await;
                        lab.progress.say(&format!("Now is the time to kill {victims}."));
                    };
                    let worker = format!("{worker}, and a front-end");
                    let outages = self.watch_outages(start, end_s);
                    return tokio::join!(outages, say(worker_s, &worker), say(owner_s, &owner))
                        .0
                        .map(|()| faults);
                }
                for (at_s, victim) in [(worker_s, worker), (owner_s, owner)] {
                    start.at(at_s).await;
                    faults.push(lab.inject(Fault::Kill(victim)).await?);
                }
                Ok(faults)
            })
            .await?;
        lab.heal_all(faults).await?;

        let buyers = |seconds| invokes.due(seconds).filter(|entry| entry.function == checkout.index);
        let at_peak = buyers(ramp.end..end_s);
        lab.report("sale_p99_ms", stats::added_ms(buyers(ramp)).percentile(99.0));
        lab.report("sale_peak_p99_ms", stats::added_ms(at_peak.clone()).percentile(99.0));
        lab.report("sale_peak_failed_share", stats::share(at_peak, |entry| !entry.succeeded()));
        let failed = |seconds| invokes.due(seconds).filter(|entry| !entry.succeeded()).count() as f64;
        let slowest = |seconds| {
            stats::added_ms(invokes.due(seconds).filter(|entry| entry.succeeded())).percentile(100.0)
        };
        lab.report("worker_lost_failed", failed(0.0..owner_s - 1.0));
        lab.report("owner_lost_failed", failed(owner_s - 1.0..end_s));
        lab.report("owner_lost_longest_wait_ms", slowest(owner_s - 1.0..end_s));
        lab.report("after_faults_per_s", successes_per_s(&invokes, end_s - 3.0..end_s));
        Ok(())
    }

    /// Under load: a new front-end, then all workers reconnecting at once, then all restarting at once.
    pub(super) async fn restarts(&self, rate: f64) -> Result<()> {
        const CASE_S: f64 = 7.0;
        let lab = &self.lab;
        lab.cluster.until_serving().await?;
        let (workers, frontends) =
            (lab.cluster.names(&[Role::Worker])?, lab.cluster.names(&[Role::Frontend])?);
        // A pause this long breaks every link to placement.
        let cases = [
            ("new_frontend", vec![Fault::Kill(frontends[0].clone())], 0.0),
            ("workers_reconnect", workers.iter().cloned().map(Fault::Pause).collect(), 2.5),
            ("workers_restart", workers.into_iter().map(Fault::Kill).collect(), 0.0),
        ];
        let end_s = RISE_S + CASE_S * cases.len() as f64;
        let (invokes, ()) = lab
            .drive_while("restarts", rising(rate, end_s, self.traffic.clone()), async |start| {
                for ((case, faults, lasting_s), number) in cases.into_iter().zip(0..) {
                    start.at(RISE_S + CASE_S * f64::from(number)).await;
                    let faults = lab.inject_all(faults).await?;
                    clock::sleep(lasting_s).await;
                    let healed_us = now_us();
                    lab.heal_all(faults).await?;
                    lab.cluster.until_serving().await?;
                    lab.report(&format!("{case}_ms"), (now_us() - healed_us) as f64 / 1e3);
                }
                Ok(())
            })
            .await?;
        lab.report(
            "after_restarts_failed_share",
            stats::share(invokes.due(end_s - 2.0..end_s), |entry| !entry.succeeded()),
        );
        Ok(())
    }
}
