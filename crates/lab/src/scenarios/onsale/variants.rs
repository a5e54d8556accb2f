//! What the variants do before a sale, and at its peak.

use anyhow::{Context, Result, ensure};
use model::Role;
use serde_json::{Value, json};

use super::options::Variant;
use super::{Sale, SaleOptions};
use crate::clock::{self, now_us};
use crate::faults::Fault;
use crate::functions::{Limit, Spec, Version};
use crate::handlers::Runtime;
use crate::load::{Call, Spread, Stream};
use crate::session::{Lab, Start};

const PROVISIONING_TIMEOUT_S: f64 = 300.0;
/// What a slow worker has left of its equal share of the machine's cores.
const SLOW_WORKER_CPU_SHARE: f64 = 0.4;

/// How many sandboxes the partition has room for, if not the usual. The bystanders need about a quarter of the peak.
pub fn capacity(options: &SaleOptions, peak: usize) -> Option<usize> {
    let peak = peak * options.checkouts();
    let full = options.has(Variant::FullHosts).then_some(peak * 3 / 2);
    options.has(Variant::Overload).then_some(peak * 3 / 4).or(full)
}

/// Done once, before the first sale.
pub async fn prepare_cluster(lab: &Lab) -> Result<()> {
    if lab.options.sale.has(Variant::SlowWorker) {
        let workers = lab.cluster.with_role(Role::Worker)?;
        let cores = std::thread::available_parallelism()?.get() as f64 / workers.len() as f64;
        for worker in workers.iter().step_by(10) {
            lab.limit_cpu(worker, cores * SLOW_WORKER_CPU_SHARE).await?;
        }
    }
    if lab.options.sale.has(Variant::BusyPartition) {
        fill_hosts(lab, 200, 30.0).await?;
    } else if lab.options.sale.has(Variant::FullHosts) {
        fill_hosts(lab, 10, 8.0).await?;
    }
    Ok(())
}

impl Sale<'_> {
    /// Returns the version to which the alias is to move, if it is.
    pub(super) async fn prepare(&self) -> Result<Option<Version>> {
        if self.has(Variant::Provisioned) {
            self.provision().await?;
        }
        if self.has(Variant::AliasMove) {
            return self.lab.publish(&self.checkouts[0]).await.map(Some);
        }
        Ok(None)
    }

    /// Makes the variants' changes and faults. Returns when the faults began, if there were any.
    pub(super) async fn interfere(&self, start: Start, hotfix: Option<Version>) -> Result<Option<u64>> {
        start.at(self.hold.start).await;
        let (fault_us, (), ()) = tokio::try_join!(
            self.inject_faults(start),
            self.watch_outages(start),
            self.change_checkout(start, hotfix)
        )?;
        Ok(fault_us)
    }

    async fn change_checkout(&self, start: Start, hotfix: Option<Version>) -> Result<()> {
        let (lab, checkout) = (self.lab, &self.checkouts[0]);
        if let Some(hotfix) = hotfix {
            let moves = [
                ("alias_move_ms", self.hold.start, hotfix),
                ("rollback_ms", self.hold.start.midpoint(self.hold.end), checkout.first_version()),
            ];
            for (metric, at_s, version) in moves {
                start.at(at_s).await;
                let asked_us = now_us();
                lab.move_alias(checkout, &version).await?;
                self.report(metric, (now_us() - asked_us) as f64 / 1e3);
            }
        }
        if self.has(Variant::Teardown) {
            start.at(self.aftermath.start + 0.1).await;
            lab.delete(checkout).await?;
        }
        Ok(())
    }

    async fn watch_outages(&self, start: Start) -> Result<()> {
        if self.has(Variant::Outages) {
            self.lab.watch_from_afar(start.plus_us(self.hold.end), self.checkouts[0].spec.timeout_s).await?;
        }
        Ok(())
    }

    async fn inject_faults(&self, start: Start) -> Result<Option<u64>> {
        let lab = self.lab;
        let (mut workers, mut faults) = (Vec::new(), Vec::new());
        if self.has(Variant::WorkerDies) || self.has(Variant::WorkerFreezes) {
            workers = workers_busiest_last(lab).await?;
        }
        if self.has(Variant::WorkerDies) {
            faults.extend(workers.pop().map(Fault::Kill));
        }
        if self.has(Variant::WorkerFreezes) {
            faults.extend(workers.pop().map(Fault::Pause));
        }
        if self.has(Variant::OwnerDies) {
            faults.push(Fault::Kill(lab.cluster.owner(0).await?));
        }
        let injected = lab.inject_all(faults).await?;
        let Some(fault_us) = injected.first().map(|fault| fault.asked_us) else { return Ok(None) };
        start.at(self.hold.end).await;
        lab.heal_all(injected).await?;
        lab.cluster.until_serving().await?;
        Ok(Some(fault_us))
    }

    async fn provision(&self) -> Result<()> {
        let (api, checkout) = (&self.lab.cluster.api, &self.checkouts[0]);
        let path = format!("/2019-09-30/functions/{}/provisioned-concurrency?Qualifier=live", checkout.name);
        // Concurrency wanders about its mean, so a tenant would leave a margin.
        let capacity = self.peak * 11 / 10;
        let due = jiff::Timestamp::from_second(wire::unix_s() as i64 + 2)?;
        let request = json!({
            "ServiceNamespace": "lambda",
            "ScalableDimension": "lambda:function:ProvisionedConcurrency",
            "ResourceId": format!("function:{}:live", checkout.name),
            "MinCapacity": 0,
            "MaxCapacity": capacity,
            "ScheduledActionName": "sale",
            "Schedule": due.strftime("at(%FT%T)").to_string(),
            "ScalableTargetAction": { "MinCapacity": capacity },
        });
        for operation in ["RegisterScalableTarget", "PutScheduledAction"] {
            let target = format!("AnyScaleFrontendService.{operation}");
            api.call_with(&checkout.keys, "POST", "/", &[("x-amz-target", &target)], request.clone()).await?;
        }
        let waited_s = || (jiff::Timestamp::now().as_millisecond() - due.as_millisecond()) as f64 / 1e3;
        // There is no configuration until the action is due.
        while !api
            .call(&checkout.keys, "GET", &path, Value::Null)
            .await
            .is_ok_and(|it| it["Status"] == "READY")
        {
            ensure!(waited_s() < PROVISIONING_TIMEOUT_S, "the provisioned concurrency never became ready");
            clock::sleep(0.1).await;
        }
        self.report("provisioning_s", waited_s());
        Ok(())
    }
}

/// A fault goes to the busiest worker, because one that has no buyers would test nothing.
async fn workers_busiest_last(lab: &Lab) -> Result<Vec<String>> {
    let hosts =
        lab.cluster.partitions().await?.swap_remove(0).live.context("the partition has no owner")?.hosts;
    let mut workers = lab.cluster.with_role(Role::Worker)?;
    workers.sort_by_cached_key(|worker| {
        hosts
            .iter()
            .filter(|host| worker.hosts().contains(&host.host.0))
            .map(|host| host.running)
            .sum::<u32>()
    });
    Ok(workers.into_iter().map(|worker| worker.name).collect())
}

/// Each tenant has a burst of long runs, which leaves its sandboxes behind.
async fn fill_hosts(lab: &Lab, tenants: usize, seconds: f64) -> Result<()> {
    let (seats, resident) = lab.cluster.occupancy().await?;
    let timeout_s = seconds as u32 + 2;
    let spec =
        Spec { partition: Some(0), limit: Limit::Tenant(seats), timeout_s, ..Spec::new(Runtime::Native) };
    let functions = lab.deploy_all(vec![spec; tenants]).await?;
    let calls = functions.iter().map(|function| Call::to(function).lasting(Spread::fixed(seconds)));
    let rate = (f64::from(seats - resident) * 1.05 / seconds).max(1.0);
    lab.drive("filling the hosts", Stream::steady(rate, seconds, calls)).await?;
    let (seats, resident) = lab.cluster.occupancy().await?;
    lab.report("full_seats_share", f64::from(resident) / f64::from(seats));
    Ok(())
}
