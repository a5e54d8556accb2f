//! When each invoke is due.

use std::rc::Rc;

use anyhow::Result;
use rand::Rng;
use rand::distr::StandardUniform;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;
use tokio::task::{spawn_local, yield_now};
use wire::{Alarm, Tasks};

use super::Pace;
use super::lane::Lane;
use crate::clock::{self, micros, now_us};

/// Waking more often than this costs more than the invokes do. The delay counts against the platform.
const MIN_SLEEP_US: u64 = 100;
/// A lane that is this far behind attends to its sockets after every [`MAX_IN_A_ROW`] invokes. Otherwise it would begin
/// ever larger batches, and record invokes as sent, or as unanswered, that it had not written or read for seconds.
/// Its delay still counts in the added wait, which runs from when an invoke was due.
const BEHIND_US: u64 = 10_000;
const MAX_IN_A_ROW: usize = 1024;
/// The longest wait before a first retry, as in AWS's SDK for JavaScript.
const FIRST_BACKOFF_S: f64 = 0.1;

/// Starts this lane's share of one stream's invokes.
pub async fn follow(lane: Rc<Lane>, index: usize, start_us: u64, mut rng: SmallRng) -> Result<()> {
    let stream = &lane.plan.load.streams[index];
    if stream.calls.is_empty() {
        return Ok(());
    }
    let (mut share, mut lanes) = (lane.share, lane.plan.lanes_per_machine * lane.plan.machines);
    let streams = lane.plan.load.streams.len();
    if lane.plan.load.apart && lanes >= streams {
        if share % streams != index {
            return Ok(());
        }
        (share, lanes) = (share / streams, (lanes - index).div_ceil(streams));
    }
    let my_clients = |clients| (share..clients).step_by(lanes);
    let popularity = Rc::new(WeightedAliasIndex::new(stream.calls.iter().map(|call| call.weight).collect())?);
    let start_us = start_us + micros(stream.after_s);
    let (alarm, tasks) = (Alarm::new()?, Tasks::default());
    clock::ring_at(&alarm, start_us).await?;

    match stream.pace {
        Pace::Open(ref curve) => {
            let (mut woke_us, mut in_a_row) = (0, 0);
            for due_s in arrivals(curve, 1.0 / lanes as f64, &mut rng).take_while(|_| !lane.is_cut_short()) {
                let due_us = start_us + micros(due_s);
                if due_us > woke_us {
                    clock::ring_at(&alarm, due_us.max(woke_us + MIN_SLEEP_US)).await?;
                    tokio::task::coop::consume_budget().await;
                    woke_us = now_us();
                }
                in_a_row = if woke_us - due_us.min(woke_us) < BEHIND_US { 0 } else { in_a_row + 1 };
                if in_a_row == MAX_IN_A_ROW {
                    in_a_row = 0;
                    // As a task, so that it comes after every task that is ready.
                    spawn_local(yield_now()).await?;
                }
                let (lane, call) = (lane.clone(), lane.sample(&*popularity));
                tasks.spawn(async move {
                    let mut due_us = due_us;
                    for retry in 0..=lane.plan.load.streams[index].calls[call].retries {
                        if retry > 0 {
                            let part: f64 = lane.sample(StandardUniform);
                            clock::sleep(part * FIRST_BACKOFF_S * f64::from(1 << (retry - 1))).await;
                            due_us = now_us();
                        }
                        if lane.invoke(index, call, due_us).await {
                            return;
                        }
                    }
                });
            }
        }
        Pace::Closed { clients, seconds } => {
            for _ in my_clients(clients) {
                let (lane, popularity) = (lane.clone(), popularity.clone());
                tasks.spawn(async move {
                    while now_us() < start_us + micros(seconds) {
                        if !lane.invoke(index, lane.sample(&*popularity), now_us()).await {
                            clock::sleep(0.001).await;
                        }
                    }
                });
            }
        }
        Pace::Sweep { clients, pause_s } => {
            for client in my_clients(clients) {
                let (lane, calls) = (lane.clone(), (client..stream.calls.len()).step_by(clients));
                tasks.spawn(async move {
                    for call in calls {
                        lane.invoke(index, call, now_us()).await;
                        clock::sleep(pause_s).await;
                    }
                });
            }
        }
    }
    Ok(())
}

impl Pace {
    pub(super) fn most_invokes(&self) -> usize {
        let Self::Open(curve) = self else { return 0 };
        let spans = curve.array_windows().map(|[(from_s, from), (to_s, to)]| (to_s - from_s) * from.max(*to));
        (1.05 * spans.sum::<f64>()) as usize
    }
}

/// A Poisson process that follows the curve: arrivals at its highest rate, thinned to the rate of the moment.
fn arrivals(curve: &[(f64, f64)], share: f64, rng: &mut SmallRng) -> impl Iterator<Item = f64> {
    let highest = curve.iter().map(|(_, rate)| *rate).fold(0.0, f64::max);
    let mut at_s = curve.first().map_or(0.0, |(second, _)| *second);
    std::iter::from_fn(move || {
        loop {
            at_s += rng.sample::<f64, _>(Exp1) / (highest * share);
            let [(from_s, from_rate), (to_s, to_rate)] =
                *curve.array_windows().find(|[_, (to_s, _)]| at_s < *to_s)?;
            let rate = from_rate + (to_rate - from_rate) * (at_s - from_s) / (to_s - from_s);
            if rng.random::<f64>() * highest < rate {
                return Some(at_s);
            }
        }
    })
}

#[test]
fn arrivals_follow_a_ramp_and_then_hold() {
    let curve = [(0.0, 0.0), (10.0, 20_000.0), (12.0, 20_000.0)];
    let times: Vec<f64> = arrivals(&curve, 0.5, &mut rand::SeedableRng::seed_from_u64(1)).collect();
    for (second, expected) in [(2, 2_500.0), (7, 7_500.0), (11, 10_000.0), (12, 0.0)] {
        let count = times.iter().filter(|at_s| **at_s as u32 == second).count() as f64;
        assert!((count - expected).abs() <= expected * 0.06, "{count} in second {second}");
    }
}
