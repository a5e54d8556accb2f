//! Workers and control nodes under random faults, on one thread with a paused clock. A seed always gives the same run.
//!
//! The reporter, its files, the links, replicas, intake, compaction and reads are the product's own. The network, the bucket's
//! faults and the nodes' deaths are simulated. Each run has a weight of its own, so a read shows how often each was counted.
//!
//! `USAGE_SEEDS=100..1000 cargo test -p usage simulation` tries more seeds.

mod network;
mod record;
mod world;

use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;
use tokio::task::LocalSet;
use tokio::time::sleep;

use self::record::{Disk, Outcome};
use self::world::{CONTROLS, WORKERS, World};

/// It is shorter than a minute, since a gap is reported for the minute of a node's last stored debit and the one after it.
const FAULTY_TIME: Duration = Duration::from_secs(45);
/// For every node to send all that it has, once the faults have ended.
const SETTLING_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Fault {
    BucketDown,
    /// Some of its calls fail, land late, are repeated or lose their answers.
    BucketFlaky,
    /// Between one worker and one control node, in silence.
    Cut,
    /// All of a worker's connections end.
    Reset,
    ControlKilled,
    WorkerStopped,
    WorkerKilled(Disk),
}

const PASSING: [Fault; 6] = [
    Fault::BucketDown,
    Fault::BucketFlaky,
    Fault::Cut,
    Fault::Reset,
    Fault::ControlKilled,
    Fault::WorkerStopped,
];

fn simulate(seed: u64, faults: &[Fault]) -> Outcome {
    crate::luck::SEEDED.set(Some(SmallRng::seed_from_u64(seed)));
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let (world, mut luck) = (World::start(), crate::luck::rng());
        while world.now() < FAULTY_TIME {
            sleep(Duration::from_millis(luck.random_range(100..5000))).await;
            let (worker, control) = (luck.random_range(0..WORKERS), luck.random_range(0..CONTROLS));
            let length = Duration::from_millis(luck.random_range(10..8000));
            world.inject(*faults.choose(&mut luck).unwrap(), worker, control, length);
        }
        world.end_runs();
        sleep(SETTLING_TIME).await;
        world.stop_and_read().await
    })
}

/// Checks each seed's run, and gives the share of all runs that had to be counted.
fn check(seeds: Range<u64>, faults: &[Fault]) -> f64 {
    let chosen = std::env::var("USAGE_SEEDS").ok().map(|text| {
        let (start, end) = text.split_once("..").expect("USAGE_SEEDS is a range");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (mut owed, mut runs) = (0, 0);
    for seed in chosen.unwrap_or(seeds) {
        let outcome = simulate(seed, faults);
        assert_eq!(outcome.violations().first(), None, "seed {seed}: {:#?}", outcome.record.faults);
        owed += outcome.record.runs.iter().filter(|run| outcome.record.is_owed(run)).count();
        runs += outcome.record.runs.len();
    }
    owed as f64 / runs as f64
}

#[test]
fn while_no_worker_is_killed_every_run_counts_once_and_no_gap_is_reported() {
    assert_eq!(check(0..8, &PASSING), 1.0);
}

#[test]
fn a_killed_worker_loses_only_its_last_moment_whatever_else_fails() {
    assert!(check(0..8, &[&PASSING[..], &[Fault::WorkerKilled(Disk::Kept); 3]].concat()) > 0.95);
}

#[test]
fn a_lost_disk_loses_only_its_last_moment_though_the_bucket_fails() {
    assert!(check(0..8, &[Fault::BucketDown, Fault::BucketFlaky, Fault::WorkerKilled(Disk::Empty)]) > 0.95);
}

#[test]
fn under_all_faults_at_once_no_run_counts_twice_and_readers_are_told_of_each_loss() {
    let kills = [Disk::Kept, Disk::Empty, Disk::Empty, Disk::Old].map(Fault::WorkerKilled);
    assert!(check(0..8, &[&PASSING[..], &kills].concat()) > 0.6);
}

#[test]
fn a_seed_always_gives_the_same_run() {
    let faults =
        [&PASSING[..], &[Fault::WorkerKilled(Disk::Kept), Fault::WorkerKilled(Disk::Empty)]].concat();

    let [first, again, other] = [1, 1, 2].map(|seed| simulate(seed, &faults));

    let mut calls = first.record.bucket_calls.iter().zip(&again.record.bucket_calls);
    assert_eq!(calls.find(|(one, other)| one != other), None);
    assert!(first.counts == again.counts);
    assert!(first.record.bucket_calls != other.record.bucket_calls);
}
