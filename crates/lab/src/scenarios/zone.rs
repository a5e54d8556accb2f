//! At the peak of a sale, the owner's zone fails with a third of the hosts, a front-end and a member of each store.
//! It returns after its slots have been given away.

use anyhow::{Context, Result};
use model::Role;

use super::failover::{gap_ms, moment};
use super::{cell, scaled};
use crate::cluster::Shape;
use crate::faults::Fault;
use crate::functions::{Function, Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::record::Entry;
use crate::session::{Invokes, Lab, Options};
use crate::{stats, traces};

// At scale 1. The sale's runs last a second, and the others' about 0.25 s: 30,000 live leases in all.
const HOSTS: usize = 300;
const SALE: usize = 20_000;
const OTHERS: usize = 2_000;
const OTHERS_PER_S: usize = 40_000;
/// A zone that is cut off may go on with its third of the runs, so no design can serve a sale above 75% of its limit meanwhile.
const SALE_SHARE_OF_LIMIT: f64 = 2.0 / 3.0;
/// Each of these limits has as many clients, which show when it is whole again.
const PROBE_LIMITS: [usize; 4] = [1, 2, 10, 200];
const PROBE_RUN_S: f64 = 0.5;
/// Runs that fill their limit and outlast the fault. As many more are sent once their slots have been given away.
const LONG_RUNS: usize = 30;

const ZONES: usize = 3;
const RAMP_S: f64 = 10.0;
const FAULT_S: f64 = RAMP_S + 2.0;
/// How long the load balancer takes to drop the zone's front-end.
const HEALTH_CHECK_S: f64 = 1.0;
const RETURN_S: f64 = FAULT_S + 31.0;
const END_S: f64 = RETURN_S + 6.0;

type Case = (&'static str, fn(Vec<String>, Vec<String>) -> Vec<Fault>);

const CASES: [Case; 4] = [
    ("killed", |zone, _| zone.into_iter().map(Fault::Kill).collect()),
    ("cut_off", |zone, others| vec![Fault::cut(&zone, &others)]),
    ("paused", |zone, _| zone.into_iter().map(Fault::Pause).collect()),
    // Nobody sees its connections close.
    ("powered_off", |zone, others| {
        [Fault::cut(&zone, &others)].into_iter().chain(zone.into_iter().map(Fault::Kill)).collect()
    }),
];

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let hosts = scaled(HOSTS, scale, 2 * ZONES);
    let workers = ZONES * (hosts / ZONES).min(4);
    let shape = Shape {
        zones: ZONES,
        frontends: ZONES,
        placements: ZONES,
        workers,
        hosts_per_worker: hosts.div_ceil(workers),
        ..cell(hosts, 0)
    };
    let lab = Lab::open(options, shape, scaled(4, scale, 1)).await?;
    // No timeout ends a run, or a charge, before the zone returns.
    let spec = Spec { partition: Some(0), timeout_s: 60, ..Spec::new(Runtime::Native) };
    let others = vec![Spec { limit: Limit::Tenant(50_000), ..spec }; scaled(OTHERS, scale, 5)];
    let others = lab.deploy_all(others).await?;
    for case in CASES.into_iter().filter(|(name, _)| lab.wants(name)) {
        lose_zone(&lab, case, spec, &others, scale).await?;
        lab.cluster.until_serving().await?;
    }
    Ok(lab)
}

async fn lose_zone(
    lab: &Lab,
    (case, faults): Case,
    spec: Spec,
    others: &[Function],
    scale: f64,
) -> Result<()> {
    let zone = lab.cluster.node(&lab.cluster.owner(0).await?)?.zone.context("the cluster has no zones")?;
    let (mut inside, mut outside) = (Vec::new(), Vec::new());
    for node in lab.cluster.nodes()? {
        if node.zone.as_ref() == Some(&zone) { inside.push(node.name) } else { outside.push(node.name) }
    }
    let frontend = lab.cluster.names(&[Role::Frontend])?.iter().position(|name| inside.contains(name));
    let faults = faults(inside, outside);
    if !lab.can_inject(&faults[0])? {
        return Ok(());
    }

    let reserving = |runs: usize| Spec { limit: Limit::Reserved(runs as u32), ..spec };
    let sale = scaled(SALE, scale, 200);
    let checkout = lab.deploy(reserving((sale as f64 / SALE_SHARE_OF_LIMIT) as usize)).await?;
    let probes = lab.deploy_all(PROBE_LIMITS.map(reserving).to_vec()).await?;
    let long = lab.deploy(reserving(LONG_RUNS)).await?;
    let long_runs = |from_s: f64| {
        let calls = vec![Call::to(&long).lasting(Spread::fixed(END_S - from_s)); LONG_RUNS];
        Stream::new(Pace::Sweep { clients: LONG_RUNS, pause_s: 0.0 }, calls).after(from_s)
    };
    let rising = |per_s: usize| Pace::Open(vec![(0.0, 0.0), (RAMP_S, per_s as f64), (END_S, per_s as f64)]);
    let mut load = Load::of([
        Stream::new(rising(sale), [Call::to(&checkout).lasting(Spread::with_mean(1.0, 0.5, 4.0))]),
        Stream::new(
            rising(scaled(OTHERS_PER_S, scale, 50)),
            traces::skewed_calls(others, 4.0, &mut *lab.rng()),
        ),
        long_runs(1.0),
        long_runs(RETURN_S - 3.0),
    ]);
    load.streams.extend(probes.iter().zip(PROBE_LIMITS).map(|(probe, clients)| {
        // They begin afterwards, since a client that the zone had swallowed would send no more.
        let (from_s, call) = (FAULT_S + HEALTH_CHECK_S, Call::to(probe).lasting(Spread::fixed(PROBE_RUN_S)));
        Stream::new(Pace::Closed { clients, seconds: END_S - from_s }, [call]).after(from_s)
    }));
    load.clients.abandons = frontend.map(|index| (index, FAULT_S + HEALTH_CHECK_S));

    let (invokes, moment) = lab
        .drive_while(&format!("{zone} is {}", case.replace('_', " ")), load, async |start| {
            start.at(FAULT_S - 0.5).await;
            let live = lab.cluster.partitions().await?.swap_remove(0).live.context("no owner answers")?;
            lab.report("hosts", live.hosts.len() as f64);
            let leases = live.hosts.iter().map(|host| f64::from(host.running)).sum();
            lab.report_worst(case, "live_leases", leases, f64::min);
            start.at(FAULT_S).await;
            let (cuts, rest): (Vec<_>, Vec<_>) =
                faults.into_iter().partition(|it| matches!(it, Fault::Cut(_)));
            let mut faults = lab.inject_all(cuts).await?;
            faults.extend(lab.inject_all(rest).await?);
            let moment = moment(&faults);
            start.at(RETURN_S).await;
            lab.heal_all(faults).await?;
            Ok(moment)
        })
        .await?;

    let is_traffic = |entry: &&Entry| !probes.iter().chain([&long]).any(|it| it.index == entry.function);
    let is_buyer = |entry: &&Entry| entry.function == checkout.index;
    let failed = |entry: &Entry| !entry.succeeded();
    let later = invokes.due(FAULT_S + 2.0..END_S).filter(is_traffic);
    // A zone that is cut off goes on serving its own front-end for a moment.
    let elsewhere = invokes.all().filter(|entry| Some(entry.endpoint.into()) != frontend);
    lab.report_case(case, "gap_ms", gap_ms(elsewhere, moment));
    lab.report_case(case, "failed_share_after_2s", stats::share(later.clone(), failed));
    lab.report_case(case, "sale_failed_share_after_2s", stats::share(later.filter(is_buyer), failed));
    for (phase, seconds) in
        [("ramp", 0.0..RAMP_S), ("outage", FAULT_S + 2.0..RETURN_S), ("return", RETURN_S..END_S)]
    {
        let p99_ms = stats::added_ms(invokes.due(seconds).filter(is_buyer)).percentile(99.0);
        lab.report_case(case, &format!("{phase}_p99_ms"), p99_ms);
    }
    let whole_after_s = probes.iter().map(|probe| whole_after_s(&invokes, probe));
    lab.report_case(case, "whole_after_s", whole_after_s.fold(0.0, f64::max));
    Ok(())
}

/// The first whole second after the fault by which invokes that were sent after it had filled the limit. It is infinite
/// if that took the zone's return.
fn whole_after_s(invokes: &Invokes, probe: &Function) -> f64 {
    let own = invokes.due(FAULT_S + HEALTH_CHECK_S..RETURN_S);
    let own: Vec<_> = own.filter(|entry| entry.function == probe.index && entry.succeeded()).collect();
    let is_whole = |after_s: &f64| {
        let by_us = invokes.start.plus_us(FAULT_S + after_s);
        let begun =
            own.iter().copied().filter(|entry| entry.answered_us() - u64::from(entry.run.took_us) <= by_us);
        stats::peak_concurrency(begun) >= f64::from(probe.spec.limit.runs())
    };
    (1..=(RETURN_S - FAULT_S) as u32).map(f64::from).find(is_whole).unwrap_or(f64::INFINITY)
}
