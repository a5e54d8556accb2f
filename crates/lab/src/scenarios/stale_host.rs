//! Hosts that take 330 invokes a second each go bad, one after another, each in a different way.

use anyhow::{Context, Result};
use model::Role;

use super::{cell, scaled};
use crate::clock::{self, now_us};
use crate::cluster::Node;
use crate::faults::Fault;
use crate::functions::{Limit, Spec};
use crate::handlers::Runtime;
use crate::load::Stream;
use crate::record::Entry;
use crate::session::{Lab, Options};
use crate::{stats, traces};

const HOSTS: usize = 300;
const INVOKES_PER_HOST_PER_S: f64 = 330.0;
const FUNCTIONS_PER_HOST: usize = 10;
const TIMEOUT_S: u32 = 3;
const FAULT_AT_S: f64 = 2.5;
/// Longer than the timeout, so that no invoke is saved by the host's return.
const LONG_S: f64 = 3.5;

/// A name, how to harm a worker, and for how many seconds.
type Case = (&'static str, fn(&Lab, String) -> Result<Fault>, f64);

const CASES: [Case; 7] = [
    ("killed", |_, worker| Ok(Fault::Kill(worker)), LONG_S),
    ("paused", |_, worker| Ok(Fault::Pause(worker)), LONG_S),
    ("cut_off", |lab, worker| cut_from(lab, worker, &Role::ALL), LONG_S),
    ("cut_from_frontends", |lab, worker| cut_from(lab, worker, &[Role::Frontend]), LONG_S),
    ("cut_from_placement", |lab, worker| cut_from(lab, worker, &[Role::Placement]), LONG_S),
    ("slow", |_, worker| Ok(Fault::Slow(worker)), LONG_S),
    ("short_pause", |_, worker| Ok(Fault::Pause(worker)), 0.5),
];

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(0.1);
    let hosts = scaled(HOSTS, scale, CASES.len() + 3);
    let lab = Lab::open(options, cell(hosts, CASES.len()), scaled(6, scale, 1)).await?;
    let spec = Spec {
        limit: Limit::Tenant(50_000),
        timeout_s: TIMEOUT_S,
        partition: Some(0),
        ..Spec::new(Runtime::Native)
    };
    let functions = lab.deploy_all(vec![spec; hosts * FUNCTIONS_PER_HOST]).await?;
    let calls = traces::skewed_calls(&functions, 1.5, &mut *lab.rng());
    let traffic = |seconds| Stream::steady(hosts as f64 * INVOKES_PER_HOST_PER_S, seconds, calls.clone());

    lab.drive("warming", traffic(3.0)).await?;
    let cpu_us = lab.cluster.cpu_us()?;
    let quiet = lab.drive("no fault", traffic(lab.stretched(6.0))).await?;
    let waits = stats::added_ms(quiet.all().filter(|entry| !entry.was_cold()));
    let successes = quiet.all().filter(|entry| entry.succeeded()).count();
    lab.report("quiet_cpu_us", (lab.cluster.cpu_us()? - cpu_us) / successes as f64);
    lab.report("quiet_p50_ms", waits.percentile(50.0));
    lab.report("quiet_p99_ms", waits.percentile(99.0));
    // An invoke sent less than a usual round trip before the fault may not have begun either.
    let on_its_way_us = (waits.percentile(50.0) * 1e3) as u64;

    let workers = lab.cluster.with_role(Role::Worker)?;
    for ((case, harm, seconds), victim) in CASES.into_iter().zip(workers.iter().rev().cycle()) {
        let fault = harm(&lab, victim.name.clone())?;
        if !lab.wants(case) || !lab.can_inject(&fault)? {
            continue;
        }
        let (invokes, (fault_us, last_lease_us)) = lab
            .drive_while(case, traffic(FAULT_AT_S + seconds), async |start| {
                start.at(FAULT_AT_S - 1.0).await;
                let per_s = invokes_per_s(&lab, victim, 1.0).await?;
                lab.report(&format!("{case}_host_invokes_per_s"), per_s);

                let fault = lab.inject(fault).await?;
                if case == "slow" {
                    clock::sleep(1.0).await;
                    let share = invokes_per_s(&lab, victim, seconds - 1.0).await? / per_s;
                    lab.report("slow_share_kept", share);
                }
                clock::sleep_until(fault.done_us + clock::micros(seconds)).await;
                let times = (fault.asked_us, last_lease_us(&lab, victim).await?);
                lab.heal(fault).await?;
                Ok(times)
            })
            .await?;
        lab.cluster.until_serving().await?;

        let last_lease_ms = last_lease_us.saturating_sub(fault_us) as f64 / 1e3;
        match case {
            "slow" => lab.report("slow_last_lease_ms", last_lease_ms),
            _ => lab.report_case(case, "last_lease_ms", last_lease_ms),
        }
        let failed = invokes.all().filter(|entry| !entry.succeeded());
        let (unstarted, running): (Vec<&Entry>, Vec<&Entry>) =
            failed.partition(|entry| entry.sent_us() + on_its_way_us >= fault_us);
        lab.report_case(case, "unstarted_failed", unstarted.len() as f64);
        lab.report(&format!("{case}_running_failed"), running.len() as f64);
        if let Some(told_us) = running.iter().map(|entry| entry.answered_us()).max() {
            lab.report(&format!("{case}_running_told_ms"), told_us.saturating_sub(fault_us) as f64 / 1e3);
        }
    }
    Ok(lab)
}

fn cut_from(lab: &Lab, worker: String, roles: &[Role]) -> Result<Fault> {
    Ok(Fault::cut(&[worker], &lab.cluster.names(roles)?))
}

async fn invokes_per_s(lab: &Lab, worker: &Node, seconds: f64) -> Result<f64> {
    let runs = async || lab.cluster.metric_of(worker, "lanternfish_worker_runs_total").await;
    let before = runs().await?;
    clock::sleep(seconds).await;
    Ok((runs().await? - before) / seconds)
}

/// The owner says how long ago it was, so the time that its answer takes makes this a little late.
async fn last_lease_us(lab: &Lab, worker: &Node) -> Result<u64> {
    let live = lab.cluster.partitions().await?.swap_remove(0).live.context("the partition has no owner")?;
    let its_hosts = live.hosts.iter().filter(|host| worker.hosts().contains(&host.host.0));
    let ago =
        its_hosts.filter_map(|host| host.since_last_lease).min().context("the host never had a lease")?;
    Ok(now_us() - ago.as_micros() as u64)
}
