//! Admission by latency alone: an adaptive limit on each version's runs, as in Netflix's gradient limiter, before a CoDel queue.
//!
//! The limit shrinks while runs take over twice as long as they do at best, and grows otherwise. It needs no reading of the kernel's.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use controller::CpuReading;
use lease::Time;
use lease::table::Table;
use model::{Version, VersionId};
use protocol::CoreQueue;

use crate::{SandboxId, Seat, Wait};

/// In runs.
const FIRST_LIMIT: u32 = 8;
const TOLERANCE: u32 = 2;
/// The baseline rises by one part in this many in each window, so that it follows a function that has become slower.
const BASELINE_DRIFT: u32 = 200;
const MIN_WINDOW: Duration = Duration::from_millis(50);
/// A queue that has not been empty for a quarter of the timeout lets invokes wait only this long.
const STANDING_WAIT: Duration = Duration::from_millis(90);

#[derive(Clone, Debug, Default, Hash)]
pub struct Admission {
    is_measured: bool,
    lanes: Table<VersionId, Lane>,
    /// With when its run began.
    sandboxes: Table<SandboxId, (VersionId, Option<Time>)>,
    holding: BTreeSet<VersionId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Lane {
    timeout: Duration,
    limit: u32,
    running: u32,
    held: VecDeque<(Ready, Time)>,
    holding_since: Time,
    baseline: Option<Duration>,
    window_began: Time,
    window_total: Duration,
    window_runs: u32,
    window_peak: u32,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Ready {
    pub seat: Seat,
    pub sandbox: SandboxId,
    pub wait: Wait,
    pub is_event: bool,
    pub arrived: Time,
    pub deadline: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct SampleRequest {
    pub sandbox: SandboxId,
    pub max_threads: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct RunSample {
    pub cpu_time: Duration,
    pub runnable_threads: usize,
}

impl Admission {
    pub fn set_reading(&mut self, reading: &CpuReading) {
        self.is_measured = reading.cores > 0.0;
    }

    pub fn has_room(&self, version: VersionId, _cold: usize, is_event: bool, _: Time) -> bool {
        !is_event || !self.is_holding(version)
    }

    pub fn enter(&mut self, version: VersionId, run: Ready, now: Time) -> bool {
        let Some(lane) = self.lanes.get_mut(&version) else { return true };
        if lane.held.is_empty() && lane.running < lane.limit {
            self.begin(version, run.sandbox, now);
            return true;
        }
        if self.holding.insert(version) {
            lane.holding_since = now;
        }
        lane.held.push_back((run, now));
        false
    }

    pub fn release(&mut self, now: Time) -> Option<Ready> {
        let version = *self.holding.iter().find(|id| self.lanes[id].running < self.lanes[id].limit)?;
        let (mut run, since) = self.take(version, 0);
        run.wait.for_core = now - since;
        self.begin(version, run.sandbox, now);
        Some(run)
    }

    pub fn is_holding(&self, version: VersionId) -> bool {
        self.holding.contains(&version)
    }

    pub fn held(&self, version: VersionId) -> usize {
        self.lanes.get(&version).map_or(0, |lane| lane.held.len())
    }

    pub fn all_held(&self) -> usize {
        self.holding.iter().map(|&version| self.held(version)).sum()
    }

    pub fn versions_to_review(&mut self, _: Time) -> Vec<VersionId> {
        self.holding.iter().copied().collect()
    }

    pub fn most_waiting(&self, _: VersionId, _: Time) -> usize {
        usize::MAX
    }

    pub fn take_hopeless(&mut self, version: VersionId, _: usize, now: Time) -> Option<Ready> {
        let lane = self.lanes.get(&version)?;
        let interval = (lane.timeout / 4).min(Duration::from_millis(1500));
        let longest = if now - lane.holding_since > interval { STANDING_WAIT } else { interval };
        (now - lane.held.front()?.0.arrived > longest).then(|| self.take(version, 0).0)
    }

    pub fn report(&mut self, _: VersionId, _: usize, _: Time) -> Option<CoreQueue> {
        None
    }

    pub fn track(&mut self, id: SandboxId, version: &Version, _: Duration, _: Time) {
        if self.is_measured {
            let new = || Lane { timeout: version.timeout(), limit: FIRST_LIMIT, ..Lane::default() };
            self.lanes.entry(version.id).or_insert_with(new);
            self.sandboxes.insert(id, (version.id, None));
        }
    }

    pub fn forget(&mut self, id: SandboxId) {
        if let Some((version, Some(_))) = self.sandboxes.remove(&id) {
            self.lane(version).running -= 1;
        }
    }

    pub fn end(&mut self, id: SandboxId, now: Time) {
        let Some((version, began)) = self.sandboxes.get_mut(&id) else { return };
        let (version, Some(began)) = (*version, began.take()) else { return };
        let lane = self.lane(version);
        lane.running -= 1;
        lane.window_total += now - began;
        lane.window_runs += 1;
        let mean = lane.window_total / lane.window_runs;
        if now - lane.window_began < MIN_WINDOW.max(mean / 2) {
            return;
        }
        let baseline = lane.baseline.map_or(mean, |best| mean.min(best + best / BASELINE_DRIFT));
        lane.baseline = Some(baseline);
        let limit = f64::from(lane.limit);
        let gradient = (baseline * TOLERANCE).div_duration_f64(mean).clamp(0.5, 1.0);
        if gradient < 1.0 {
            lane.limit = (limit * gradient).max(1.0) as u32;
        } else if 2 * lane.window_peak >= lane.limit {
            lane.limit += limit.sqrt() as u32;
        }
        lane.window_began = now;
        lane.window_total = Duration::ZERO;
        lane.window_runs = 0;
        lane.window_peak = lane.running;
    }

    pub fn wants_final_cpu(&self, _: SandboxId) -> bool {
        false
    }

    pub fn note_final_cpu(&mut self, _: SandboxId, _: Duration, _: Time) {}

    pub fn sample_interval(&self) -> Duration {
        Duration::from_secs(1)
    }

    pub fn samples_due(&mut self, _: Time) -> Vec<SampleRequest> {
        Vec::new()
    }

    pub fn sampled(&mut self, _: SampleRequest, _: RunSample, _: Time) {}

    fn begin(&mut self, version: VersionId, id: SandboxId, now: Time) {
        self.sandboxes.insert(id, (version, Some(now)));
        let lane = self.lane(version);
        lane.running += 1;
        lane.window_peak = lane.window_peak.max(lane.running);
    }

    fn take(&mut self, version: VersionId, place: usize) -> (Ready, Time) {
        let held = &mut self.lane(version).held;
        let run = held.remove(place).expect("the caller names a held run");
        if held.is_empty() {
            self.holding.remove(&version);
        }
        run
    }

    fn lane(&mut self, version: VersionId) -> &mut Lane {
        self.lanes.get_mut(&version).expect("a version that has a sandbox has a lane")
    }
}
