//! Admission by measured pressure: a run begins only if there is a core for it. `docs/overload.md` states the rules.
//!
//! The kernel shares cores equally among runs, so too many of them all finish late together. A tenant may therefore have
//! only about twice as many runnable threads as the `cores` that it really gets. Further runs are held in order of arrival,
//! and refused at once if their version's `costs` say that the queue is too long. A run that sleeps counts for nothing. `samples`
//! tell which runs do, and until a run has been sampled it counts as its version's last runs did.

mod cores;
mod costs;
mod load;
mod samples;
mod tuning;

use std::collections::{BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use controller::CpuReading;
use cores::Cores;
use costs::Costs;
use lease::Time;
use lease::table::Table;
use lease::tuning::queue_timeout;
use load::Load;
use model::{TenantId, Version, VersionId};
use protocol::CoreQueue;
use samples::Tracked;
pub use samples::{RunSample, SampleRequest};
use tuning::*;

use crate::{SandboxId, Seat, Wait};

/// It holds nothing back until it has had a [`CpuReading`], so never on a worker whose sandboxes are simulated.
#[derive(Clone, Debug, Default)]
pub struct Admission {
    cores: Cores,
    lanes: Table<VersionId, Lane>,
    sandboxes: Table<SandboxId, Tracked>,
    /// The versions that have held runs.
    holding: BTreeSet<VersionId>,
    sampling: samples::Budget,
    next_pruning: Time,
}

/// A run that has its sandbox.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Ready {
    pub seat: Seat,
    pub sandbox: SandboxId,
    pub wait: Wait,
    pub is_event: bool,
    pub arrived: Time,
    pub deadline: Time,
}

/// One version's runs.
#[derive(Clone, Debug)]
struct Lane {
    tenant: TenantId,
    timeout: Duration,
    costs: Costs,
    load: Load,
    /// With when each was held. Synchronous invokes come before events. Each has a seat, which bounds the queue.
    held: VecDeque<(Ready, Time)>,
    sandboxes: u32,
    last_began: Time,
    /// The last stretch of time in which its queue kept filling up.
    full: Option<(Time, Time)>,
}

impl Admission {
    pub fn set_reading(&mut self, reading: &CpuReading) {
        self.cores.set_reading(reading);
    }

    /// Whether another invoke may join the queue, in which `cold` others still wait for sandboxes.
    pub fn has_room(&self, version: VersionId, cold: usize, is_event: bool, now: Time) -> bool {
        let Some(lane) = self.pressed_lane(version, now) else { return true };
        let waiting = cold + lane.held.len();
        let may_begin = self.may_begin(lane, is_event, now);
        if is_event {
            return may_begin && lane.held.is_empty();
        }
        let is_stuck = lane
            .held
            .front()
            .is_some_and(|&(_, since)| now - since.max(lane.last_began) >= lane.stuck_after());
        waiting == 0 && may_begin || !is_stuck && waiting < self.places(lane, lane.patience(now), now)
    }

    /// Begins the run and returns true, or else holds it.
    pub fn enter(&mut self, version: VersionId, run: Ready, now: Time) -> bool {
        let Some(lane) = self.lanes.get(&version) else { return true };
        let place = lane.held.partition_point(|(other, _)| other.is_event <= run.is_event);
        if place == 0 && self.may_begin(lane, run.is_event, now) && !self.is_too_late(lane, &run, now) {
            self.begin(run.sandbox, run.is_event, now);
            return true;
        }
        self.lane(version).held.insert(place, (run, now));
        self.holding.insert(version);
        false
    }

    /// Begins a held run, if one may. Events go last, and of the rest, one of the version with the least load goes first.
    pub fn release(&mut self, now: Time) -> Option<Ready> {
        let firsts = self.holding.iter().map(|id| (*id, &self.lanes[id], self.lanes[id].held[0]));
        let (version, ..) = firsts
            .filter(|(_, lane, (run, _))| {
                self.may_begin(lane, run.is_event, now) && !self.is_too_late(lane, run, now)
            })
            .min_by_key(|(_, lane, (run, since))| (run.is_event, lane.load.all as u32, *since))?;
        let (mut run, since) = self.take_held(version, 0);
        run.wait.for_core = now - since;
        self.begin(run.sandbox, run.is_event, now);
        Some(run)
    }

    /// Another sandbox of such a version would only add to the wait.
    pub fn is_holding(&self, version: VersionId) -> bool {
        self.holding.contains(&version)
    }

    pub fn held(&self, version: VersionId) -> usize {
        self.lanes.get(&version).map_or(0, |lane| lane.held.len())
    }

    pub fn all_held(&self) -> usize {
        self.holding.iter().map(|&version| self.held(version)).sum()
    }

    /// The versions whose queues need to be reviewed. It is to be called once in each heartbeat.
    pub fn versions_to_review(&mut self, now: Time) -> Vec<VersionId> {
        if now >= self.next_pruning {
            self.next_pruning = now + COST_MEMORY / 4;
            self.lanes.retain(|_, lane| lane.sandboxes > 0 || now - lane.last_began < COST_MEMORY);
            self.lanes.values_mut().for_each(|lane| lane.costs.forget_if_old(now));
            self.cores.prune(now);
        }
        let mut versions = self.holding.clone();
        versions.iter().for_each(|version| self.cores.note_holding(self.lanes[version].tenant, now));
        if self.cores.may_any_be_pressed(now) {
            let is_recent = |lane: &Lane| lane.load.all > 0.0 || now - lane.last_began < COST_MEMORY;
            let recent = self.lanes.iter().filter(|(_, lane)| is_recent(lane));
            versions.extend(recent.filter(|(_, it)| self.cores.is_pressed(it.tenant, now)).map(|(id, _)| id));
        }
        versions.into_iter().collect()
    }

    /// How many invokes may go on waiting. Those beyond it joined the queue before its length was known.
    pub fn most_waiting(&self, version: VersionId, now: Time) -> usize {
        let Some(lane) = self.pressed_lane(version, now) else { return usize::MAX };
        let places = self.places(lane, lane.burst_patience() * PATIENCE_ONCE_QUEUED, now);
        // The first may be about to begin.
        places.max((lane.load.all > 0.0 || self.may_begin(lane, false, now)).into())
    }

    /// Takes out the last held run that has waited too long, or that is beyond the first `most`.
    pub fn take_hopeless(&mut self, version: VersionId, most: usize, now: Time) -> Option<Ready> {
        let lane = self.lanes.get(&version)?;
        let is_stuck = now - lane.last_began >= lane.stuck_after();
        let has_waited_too_long = |&(run, since): &(Ready, Time)| {
            let (budget, waited) = (run.deadline - run.arrived, now - run.arrived);
            match run.is_event {
                _ if self.is_too_late(lane, &run, now) => true,
                true => now - since >= MAX_EVENT_HOLD,
                false => {
                    is_stuck && waited >= queue_timeout(budget) || now - since >= (run.deadline - since) / 2
                }
            }
        };
        let last = lane.held.len().checked_sub(1)?;
        let place = if last >= most { last } else { lane.held.iter().rposition(has_waited_too_long)? };
        Some(self.take_held(version, place).0)
    }

    /// What to tell the owner, if the version's invokes had better go elsewhere.
    pub fn report(&mut self, version: VersionId, cold: usize, now: Time) -> Option<CoreQueue> {
        let lane = self.pressed_lane(version, now)?;
        let is_full = !self.has_room(version, cold, false, now);
        let (behind_runs, each) = self.queue_times(lane, now);
        let wait = behind_runs + each * (cold + lane.held.len() + 1) as f64;
        let wait = Duration::try_from_secs_f64(wait).unwrap_or_default();
        if is_full {
            let full = &mut self.lane(version).full;
            let since = full.filter(|&(_, last)| now - last < STANDING_AFTER).map_or(now, |(since, _)| since);
            *full = Some((since, now));
        }
        (is_full || wait >= MIN_REPORTED_WAIT).then_some(CoreQueue { version, wait, is_full })
    }

    fn may_begin(&self, lane: &Lane, is_event: bool, now: Time) -> bool {
        let is_paced = lane.costs.hidden_s() > 0.0;
        if is_paced && self.cores.is_ahead_of_pace(lane.tenant, now) {
            return false;
        }
        // A function that needs little waits neither for its tenant's others, nor for its own few long runs.
        let own_load = if is_event { lane.load.all } else { lane.load.foreground() };
        if own_load < 1.0 && lane.costs.weight() <= LIGHT_WEIGHT {
            return true;
        }
        let (cores, load) = (self.cores.of(lane.tenant), self.cores.load_of(lane.tenant));
        // With more load than this, a run of that length would be delayed by more than so many seconds.
        let tolerable = |run_s: f64, delay_s: f64| cores * (1.0 + delay_s / run_s);
        let usual_s = lane.costs.usual_s().unwrap_or_else(|| self.cores.guess_s(lane.tenant));
        if own_load == 0.0 && load.all + 1.0 <= tolerable(usual_s, lane.usual_patience())
            || load.all < 0.5 && (cores >= MIN_CORES_FOR_ANY_RUN || usual_s / cores <= lane.lone_run_s())
            || load.all + MAX_IDLE_CORES < cores && cores >= 1.0
        {
            return true;
        }
        let threads = lane.costs.weight().max(1.0);
        if load.all + threads > tolerable(lane.costs.longest_s(), lane.longest_delay_s()) {
            return false;
        }
        if is_event {
            return load.all + threads <= cores * THREADS_PER_CORE_FOR_EVENTS;
        }
        // Runs that are paced wake in bursts. To stop for each of those would leave a gap, and so make the next.
        let paced = if is_paced { PACED_BACKLOG_S / lane.costs.hidden_s() } else { 0.0 };
        load.foreground() + load.background * BACKGROUND_WEIGHT + threads
            <= cores * THREADS_PER_CORE.max(paced) + 1.0
            && cores >= MIN_CORES_FOR_ANY_RUN
    }

    /// Whether its wait has left it less time than its version's runs need. Without that wait it would at least have had its chance.
    fn is_too_late(&self, lane: &Lane, run: &Ready, now: Time) -> bool {
        self.cores.is_pressed(lane.tenant, now)
            && (now - run.arrived).as_secs_f64() > lane.longest_delay_s()
            && (run.deadline - now).as_secs_f64() < lane.costs.needed_s() + lane.longest_delay_s() / 2.0
    }

    /// How many invokes could be in the queue, if the last were to be delayed by no more than `patience` seconds.
    fn places(&self, lane: &Lane, patience: f64, now: Time) -> usize {
        match self.queue_times(lane, now) {
            // It has no run whose end would move its queue, and the others' runs would slow it too much.
            _ if lane.load.all == 0.0
                && lane.costs.hidden_s() == 0.0
                && !self.may_begin(lane, false, now) =>
            {
                0
            }
            (_, 0.0) => usize::MAX,
            (behind_runs, each) => ((patience - behind_runs) / each) as usize,
        }
    }

    /// In seconds, an invoke's delay is the first, plus the second for each place in the queue up to its own.
    fn queue_times(&self, lane: &Lane, now: Time) -> (f64, f64) {
        let part = (lane.load.all + 1.0) / (self.cores.load_of(lane.tenant).all + 1.0);
        let (cost, width) = (lane.costs.settled_s().max(lane.costs.hidden_s()), lane.costs.width());
        let each = cost / (self.cores.of(lane.tenant) * part);
        let paced = if lane.costs.hidden_s() > 0.0 { self.cores.lead(lane.tenant, now) } else { 0.0 };
        (each * lane.load.all / width + paced - cost / width, each)
    }

    /// Nobody is refused on an estimate alone. The tenant must have been seen to be short of cores.
    fn pressed_lane(&self, version: VersionId, now: Time) -> Option<&Lane> {
        self.cores
            .may_any_be_pressed(now)
            .then(|| self.lanes.get(&version))?
            .filter(|lane| self.cores.is_pressed(lane.tenant, now))
    }

    fn take_held(&mut self, version: VersionId, place: usize) -> (Ready, Time) {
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

impl Lane {
    fn new(version: &Version, now: Time) -> Self {
        Self {
            tenant: version.tenant,
            timeout: version.timeout(),
            costs: Costs::default(),
            load: Load::NONE,
            held: VecDeque::new(),
            sandboxes: 0,
            last_began: now,
            full: None,
        }
    }

    fn replace_load(&mut self, cores: &mut Cores, before: Load, after: Load) {
        if before != after {
            self.load.replace(before, after);
            cores.replace_load(self.tenant, before, after);
        }
    }

    /// For how many seconds an invoke may be delayed, in the queue and in the kernel together.
    fn usual_patience(&self) -> f64 {
        MAX_DELAY_S.max(self.costs.unhindered_s()).min(self.longest_delay_s())
    }

    /// A few long runs often come together by chance, though the cores suffice on average.
    fn burst_patience(&self) -> f64 {
        let (run_s, spare_s) = (self.costs.unhindered_s(), self.spare_s());
        self.usual_patience().max((run_s * BURST_DELAY_IN_RUNS).min(spare_s * BURST_DELAY_PER_SPARE))
    }

    fn longest_delay_s(&self) -> f64 {
        let timeout_s = self.timeout.as_secs_f64();
        (self.spare_s() * DELAY_PER_SPARE)
            .clamp(timeout_s * MIN_DELAY_PER_TIMEOUT, timeout_s * DELAY_PER_TIMEOUT)
    }

    /// For how long a tenant's only run may need its share of the cores. Others' runs must not keep out one that can finish.
    fn lone_run_s(&self) -> f64 {
        (self.timeout.as_secs_f64() - self.costs.asleep_s()) * LONE_RUN_PER_TIMEOUT
    }

    fn stuck_after(&self) -> Duration {
        Duration::from_secs_f64(2.0 * self.costs.usual_s().unwrap_or(0.0)).clamp(STUCK_AFTER, 2 * STUCK_AFTER)
    }

    fn spare_s(&self) -> f64 {
        self.timeout.as_secs_f64() - self.costs.needed_s()
    }

    /// A long queue absorbs a burst. One that stays full only adds to everybody's wait, so it is kept short, as in CoDel.
    fn patience(&self, now: Time) -> f64 {
        let is_standing = self
            .full
            .is_some_and(|(since, last)| last - since >= STANDING_AFTER && now - last < STANDING_AFTER);
        let short = STANDING_DELAY_S.max(STANDING_DELAY_IN_RUNS * self.costs.unhindered_s());
        if is_standing { short.min(self.usual_patience()) } else { self.burst_patience() }
    }
}

/// The model checker, which needs this, gives no readings. So there are no estimates to tell its states apart.
impl Hash for Admission {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.holding.iter().for_each(|version| self.lanes[version].held.hash(state));
    }
}
