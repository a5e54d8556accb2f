//! A full partition loses its owner under load, in every way that we can think of.

use std::collections::HashSet;

use anyhow::{Context, Result};
use model::Role;

use super::{cell, scaled};
use crate::cluster::Partition;
use crate::faults::{Fault, Injected};
use crate::functions::{Function, Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::record::Entry;
use crate::session::{Lab, Options};
use crate::{clock, stats, traces};

// At scale 1. The sale's runs last a second, and the others' about 0.25 s: 30,000 live leases in all.
const HOSTS: usize = 300;
const SALE: usize = 20_000;
const OTHERS: usize = 2_000;
const OTHERS_PER_S: usize = 40_000;
/// Idle sandboxes that bring the cell to at least 120,000.
const SLEEPERS: usize = 90_000;
const SLEEPERS_PER_FUNCTION: usize = 100;
const SMALL_POOLS: usize = 1_000;

const FAULT_S: f64 = 3.0;
/// Hosts grow more patient after takeovers less than 5 s apart.
const CASE_S: f64 = 8.0;
const CASES: [Case; 7] = [
    Case::Killed,
    Case::Paused,
    Case::CutOff,
    Case::Unheard,
    Case::Deaf,
    Case::WithEtcdLeader,
    Case::Starved,
];

#[derive(Clone, Copy)]
enum Case {
    Killed,
    Paused,
    CutOff,
    /// It hears everyone, and nobody hears it.
    Unheard,
    Deaf,
    /// Both fall silent, as their machine would.
    WithEtcdLeader,
    /// Every placement node is short of CPU, so that no takeover can help.
    Starved,
    /// Only the owner is. It runs only when named, since a node that has just lost a partition accepts no hand-over.
    OwnerStarved,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let mut shape = cell(scaled(HOSTS, scale, 8), 1);
    // With seats to spare, no sandbox has a reason to go.
    shape.settings.push("sandboxes_per_host=500".into());
    let lab = Lab::open(options, shape, scaled(4, scale, 1)).await?;
    let spec = Spec { partition: Some(0), ..Spec::new(Runtime::Native) };

    // Their limit keeps the platform from starting more ahead of what it takes for a ramp.
    let sleeper = Spec { limit: Limit::Tenant(SLEEPERS_PER_FUNCTION as u32), ..spec };
    let sleepers = lab.deploy_all(vec![sleeper; scaled(SLEEPERS / SLEEPERS_PER_FUNCTION, scale, 1)]).await?;
    let before = roll_call(&lab, &sleepers, SLEEPERS_PER_FUNCTION).await?;
    lose_owners(&lab, spec, scale).await?;
    // Every sandbox that a worker has ever started must still be there, and known to the last owner.
    let started = lab.cluster.metric(Role::Worker, "lanternfish_sandbox_start_seconds_count").await?;
    let unaccounted = (started - resident(&lab.cluster.partitions().await?[0])).abs();
    // Nor is the cluster taken at its word: they must serve again.
    let missing = count_missing(&lab, sleepers, before).await?;
    lab.report_case("counted", "warm_sandboxes_lost", unaccounted);
    lab.report_case("called", "warm_sandboxes_lost", missing as f64);
    if lab.wants("silent_host") {
        lose_owner_and_host(&lab, spec, scale).await?;
    }
    Ok(lab)
}

/// Each is a function's index and a sandbox's name.
type Sandboxes = HashSet<(u32, u64)>;

/// Makes each function run in so many sandboxes at once, and returns those that served.
async fn roll_call(lab: &Lab, functions: &[Function], runs: usize) -> Result<Sandboxes> {
    let calls =
        functions.iter().flat_map(|function| vec![Call::to(function).lasting(Spread::fixed(2.0)); runs]);
    let invokes =
        lab.drive("roll call", Stream::new(Pace::Sweep { clients: 30_000, pause_s: 0.0 }, calls)).await?;
    Ok(invokes
        .all()
        .filter(|entry| entry.succeeded())
        .map(|entry| (entry.function, entry.run.sandbox))
        .collect())
}

/// How many of these sandboxes never serve again. A function whose worker stalled may have more than its limit lets it use
/// at once, so the limit is raised for as long as some are missing.
async fn count_missing(lab: &Lab, mut functions: Vec<Function>, mut missing: Sandboxes) -> Result<usize> {
    for runs in [4, 5, 6, 8].map(|quarters| SLEEPERS_PER_FUNCTION * quarters / 4) {
        for function in functions.iter().filter(|_| runs > SLEEPERS_PER_FUNCTION) {
            lab.limit_tenant(function, runs as u32).await?;
        }
        missing = &missing - &roll_call(lab, &functions, runs).await?;
        let incomplete: HashSet<_> = missing.iter().map(|&(function, _)| function).collect();
        functions.retain(|function| incomplete.contains(&function.index));
        if functions.is_empty() {
            break;
        }
    }
    Ok(missing.len())
}

async fn lose_owners(lab: &Lab, spec: Spec, scale: f64) -> Result<()> {
    let roomy = Spec { limit: Limit::Tenant(50_000), ..spec };
    let (checkout, others) =
        (lab.deploy(roomy).await?, lab.deploy_all(vec![roomy; scaled(OTHERS, scale, 5)]).await?);
    let mut cases: Vec<Case> = CASES.into_iter().filter(|case| lab.wants(case.name())).collect();
    if lab.was_named(Case::OwnerStarved.name()) {
        cases.insert(0, Case::OwnerStarved);
    }
    let fault_s = |index: usize| CASE_S * (index + 1) as f64;
    let rising = |per_s: usize| {
        let per_s = scaled(per_s, scale, 50) as f64;
        Pace::Open(vec![(0.0, 0.0), (CASE_S / 2.0, per_s), (fault_s(cases.len()), per_s)])
    };
    let load = Load::of([
        Stream::new(rising(SALE), [Call::to(&checkout).lasting(Spread::with_mean(1.0, 0.5, 4.0))]),
        Stream::new(rising(OTHERS_PER_S), traces::skewed_calls(&others, 4.0, &mut *lab.rng())),
    ]);

    let (invokes, struck) = lab
        .drive_while("losing owners", load, async |start| {
            let mut struck = Vec::new();
            for (index, case) in cases.iter().copied().enumerate() {
                start.at(fault_s(index) - 0.5).await;
                let before = lab.cluster.partitions().await?.swap_remove(0);
                let faults = case.faults(lab, before.owner.clone().context("no owner")?).await?;
                if !lab.can_inject(&faults[0])? {
                    continue;
                }
                if let (Some(live), 0) = (&before.live, index) {
                    lab.report("hosts", live.hosts.len() as f64);
                    lab.report("resident", resident(&before));
                    lab.report("live_leases", live.hosts.iter().map(|host| f64::from(host.running)).sum());
                }
                start.at(fault_s(index)).await;
                let faults = lab.inject_all(faults).await?;
                struck.push((case, moment(&faults), fault_s(index)));
                clock::sleep(if matches!(case, Case::OwnerStarved) { 2.0 * FAULT_S } else { FAULT_S }).await;
                lab.heal_all(faults).await?;
                start.at(fault_s(index + 1) - 1.0).await;
                lab.cluster.until_serving().await?;
                let after = lab.cluster.partitions().await?.swap_remove(0);
                lab.report_case(case.name(), "takeovers", (after.epoch - before.epoch) as f64);
                lab.report_case(case.name(), "sandboxes_added", resident(&after) - resident(&before));
            }
            Ok(struck)
        })
        .await?;

    for (case, moment, at_s) in struck {
        match case {
            Case::Starved => {}
            Case::OwnerStarved => {
                for second in 0..(2.0 * FAULT_S) as u32 {
                    let from_s = at_s + f64::from(second);
                    let p99_ms = stats::added_ms(invokes.due(from_s..from_s + 1.0)).percentile(99.0);
                    lab.report(&format!("owner_starved_second_{second}_p99_ms"), p99_ms);
                }
            }
            Case::WithEtcdLeader => lab.report("with_etcd_leader_gap_ms", gap_ms(invokes.all(), moment)),
            _ => lab.report_case(case.name(), "gap_ms", gap_ms(invokes.all(), moment)),
        }
        // The window opens early enough to hold the invokes that were running at the fault.
        let theirs = invokes.due(at_s - 4.0..at_s + CASE_S - 4.0);
        lab.report_case(
            case.name(),
            "failed",
            theirs.clone().filter(|entry| !entry.succeeded()).count() as f64,
        );
        lab.report(&format!("{}_longest_wait_ms", case.name()), stats::added_ms(theirs).percentile(100.0));
    }
    Ok(())
}

/// The successor can't know what the silent host runs, and must charge every pool the most that it might.
async fn lose_owner_and_host(lab: &Lab, spec: Spec, scale: f64) -> Result<()> {
    let limit = scaled(SALE, scale, 100);
    let checkout = lab.deploy(Spec { limit: Limit::Reserved(limit as u32), ..spec }).await?;
    let small = lab
        .deploy_all(vec![Spec { limit: Limit::Reserved(1), ..spec }; scaled(SMALL_POOLS, scale, 20)])
        .await?;
    let (fault_s, rush_s, heal_s) = (4.0, 7.0, 10.0);
    let all_at_once =
        |calls: Vec<Call>| Stream::new(Pace::Sweep { clients: calls.len(), pause_s: 0.0 }, calls);
    let each_small = all_at_once(small.iter().map(Call::to).collect());
    let buyer = |run_s| Call::to(&checkout).lasting(Spread::fixed(run_s));
    let load = Load::of([
        Stream::steady(0.9 * limit as f64, fault_s + 1.0, [buyer(1.0)]),
        each_small.clone().after(1.0),
        each_small.clone().after(fault_s + 1.5),
        all_at_once(vec![buyer(4.0); limit]).after(rush_s),
        each_small.after(heal_s + 2.0),
    ]);

    let (invokes, moment) = lab
        .drive_while("losing an owner and a host", load, async |start| {
            let host = lab.cluster.names(&[Role::Worker])?.pop().context("no worker")?;
            let faults = [Fault::Pause(host), Fault::Pause(lab.cluster.owner(0).await?)];
            start.at(fault_s).await;
            let faults = lab.inject_all(faults).await?;
            let moment = moment(&faults);
            start.at(heal_s).await;
            lab.heal_all(faults).await?;
            Ok(moment)
        })
        .await?;

    let failed = |entry: &Entry| !entry.succeeded();
    let is_buyer = |entry: &&Entry| entry.function == checkout.index;
    let small = |seconds| invokes.due(seconds).filter(|entry| !is_buyer(entry));
    let held_up = |entry: &Entry| entry.added_ms() > 900.0;
    lab.report("silent_host_gap_ms", gap_ms(invokes.all(), moment));
    let rush = invokes.due(rush_s..heal_s).filter(is_buyer);
    lab.report("silent_host_usable_share", stats::peak_concurrency(rush) / limit as f64);
    lab.report("small_pools_blocked_share", stats::share(small(fault_s..heal_s), held_up));
    lab.report("small_pools_blocked_after_share", stats::share(small(heal_s..heal_s + 60.0), failed));
    Ok(())
}

fn resident(partition: &Partition) -> f64 {
    partition.live.iter().flat_map(|live| &live.hosts).map(|host| f64::from(host.resident)).sum()
}

/// From when the first fault was asked for until the last had surely taken hold.
pub(super) fn moment(faults: &[Injected]) -> (u64, u64) {
    faults
        .iter()
        .fold((u64::MAX, 0), |(asked, done), fault| (asked.min(fault.asked_us), done.max(fault.done_us)))
}

/// From the fault until an invoke that was sent after it had surely begun to run.
pub(super) fn gap_ms<'a>(invokes: impl Iterator<Item = &'a Entry>, (asked_us, done_us): (u64, u64)) -> f64 {
    // A signal takes a moment to reach a busy process, and what is granted meanwhile must not count.
    let later = invokes.filter(|entry| entry.succeeded() && entry.sent_us() > done_us + 10_000);
    let resumed_us = later.map(|entry| entry.answered_us() - u64::from(entry.run.took_us)).min();
    resumed_us.map_or(f64::INFINITY, |resumed_us| (resumed_us - asked_us) as f64 / 1e3)
}

impl Case {
    fn name(self) -> &'static str {
        match self {
            Self::Killed => "killed",
            Self::Paused => "paused",
            Self::CutOff => "cut_off",
            Self::Unheard => "unheard",
            Self::Deaf => "deaf",
            Self::WithEtcdLeader => "with_etcd_leader",
            Self::Starved => "starved",
            Self::OwnerStarved => "owner_starved",
        }
    }

    async fn faults(self, lab: &Lab, owner: String) -> Result<Vec<Fault>> {
        let everyone = lab.cluster.names(&Role::ALL)?;
        Ok(match self {
            Self::Killed => vec![Fault::Kill(owner)],
            Self::Paused => vec![Fault::Pause(owner)],
            Self::CutOff => vec![Fault::cut(&[owner], &everyone)],
            Self::Unheard => vec![Fault::cut_one_way(&[owner], &everyone)],
            Self::Deaf => vec![Fault::cut_one_way(&everyone, &[owner])],
            Self::WithEtcdLeader => vec![Fault::Pause(owner), Fault::Pause(etcd_leader(lab).await?)],
            Self::Starved => vec![Fault::Starve(lab.cluster.names(&[Role::Placement])?)],
            Self::OwnerStarved => vec![Fault::Starve(vec![owner])],
        })
    }
}

async fn etcd_leader(lab: &Lab) -> Result<String> {
    for node in lab.cluster.with_role(Role::Etcd)? {
        if lab.cluster.metric_of(&node, "etcd_server_is_leader").await? > 0.0 {
            return Ok(node.name);
        }
    }
    anyhow::bail!("etcd has no leader")
}
