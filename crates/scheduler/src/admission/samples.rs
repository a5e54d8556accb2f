//! Which runs want a core, and what they have used. A brief run is never sampled, so it costs no system call.

use std::time::Duration;

use lease::Time;
use lease::table::Table;
use model::{TenantId, Version, VersionId};

use super::tuning::*;
use super::{Admission, Lane};
use crate::SandboxId;

/// Asks for a [`RunSample`].
#[derive(Clone, Copy, Debug)]
pub struct SampleRequest {
    pub sandbox: SandboxId,
    /// The sandbox's own cap on CPU keeps more than this from competing, so no more are counted.
    pub max_threads: usize,
    /// The answer may come when the sandbox has another run.
    earlier_runs: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct RunSample {
    /// The sandbox's, since it was made.
    pub cpu_time: Duration,
    /// Those that are running, or wait for a core.
    pub runnable_threads: usize,
}

/// One sandbox.
#[derive(Clone, Debug)]
pub struct Tracked {
    version: VersionId,
    max_threads: usize,
    ended_runs: u64,
    /// What has been counted in its version's costs.
    counted: Progress,
    run: Option<Running>,
}

#[derive(Clone, Copy, Debug)]
struct Progress {
    cpu_time: Duration,
    /// A run that is computing is taken to be half done.
    runs: f64,
    at: Time,
}

#[derive(Clone, Copy, Debug)]
struct Running {
    began: Time,
    sampled_at: Option<Time>,
    /// Its part of its tenant's load.
    load: f64,
    /// Whether that comes from a sample.
    is_seen: bool,
    last_asleep: Option<Asleep>,
    /// It wants a core again, but has not yet used [enough](AWAKE) to count.
    is_waking: bool,
}

#[derive(Clone, Copy, Debug)]
struct Asleep {
    cpu_time: Duration,
    at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Budget {
    last_round: Time,
    /// The part of a sample that the last round left over.
    carried: f64,
    is_urgent: bool,
}

impl Admission {
    /// A sandbox has been made, with so much CPU time.
    pub fn track(&mut self, id: SandboxId, version: &Version, cpu_time: Duration, now: Time) {
        if !self.cores.is_measured() {
            return;
        }
        self.lanes.entry(version.id).or_insert_with(|| Lane::new(version, now)).sandboxes += 1;
        let sandbox = Tracked {
            version: version.id,
            max_threads: controller::cores_for_memory(version.memory_mb).ceil() as usize,
            ended_runs: 0,
            counted: Progress { cpu_time, runs: 0.0, at: now },
            run: None,
        };
        self.sandboxes.insert(id, sandbox);
    }

    pub fn forget(&mut self, id: SandboxId) {
        // One that was found dead as its run began says nothing of what runs need.
        self.end(id, Time(u64::MAX));
        if let Some(sandbox) = self.sandboxes.remove(&id) {
            self.lane(sandbox.version).sandboxes -= 1;
        }
    }

    pub(super) fn begin(&mut self, id: SandboxId, now: Time) {
        let Some(sandbox) = self.sandboxes.get_mut(&id) else { return };
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        let is_pressed = self.cores.is_pressed(lane.tenant, now);
        let load = if is_pressed { lane.costs.weight_under_pressure() } else { lane.costs.weight() };
        let hidden_s = lane.costs.hidden_s();
        sandbox.run = Some(Running {
            began: now,
            sampled_at: None,
            load,
            is_seen: false,
            last_asleep: None,
            is_waking: false,
        });
        lane.last_began = now;
        if load > 0.0 {
            lane.load += load;
            self.cores.add_load(lane.tenant, load, 0.0);
        }
        if hidden_s > 0.0 {
            self.cores.pace(lane.tenant, hidden_s, now);
        }
    }

    pub fn end(&mut self, id: SandboxId, now: Time) {
        let Some(sandbox) = self.sandboxes.get_mut(&id) else { return };
        let Some(run) = sandbox.run.take() else { return };
        sandbox.ended_runs += 1;
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        if !run.is_seen && now - run.began < BRIEF {
            lane.costs.note_threads(0.0);
            lane.costs.note_cpu_after_sleep(0.0);
        }
        if run.load > 0.0 {
            lane.load -= run.load;
            self.cores.add_load(lane.tenant, -run.load, -run.seen_load());
        }
    }

    /// Whether the run in this sandbox was sampled, so that [`note_final_cpu`](Self::note_final_cpu) is wanted.
    pub fn wants_final_cpu(&self, id: SandboxId) -> bool {
        self.sandboxes.get(&id).and_then(|sandbox| sandbox.run).is_some_and(|run| run.sampled_at.is_some())
    }

    /// The sandbox's CPU time, just before its run [ends](Self::end).
    pub fn note_final_cpu(&mut self, id: SandboxId, cpu_time: Duration, now: Time) {
        let Some(sandbox @ &mut Tracked { run: Some(run), .. }) = self.sandboxes.get_mut(&id) else { return };
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        // A run that was only ever seen computing may have slept before that, so it shows nothing of this.
        if let Some(asleep) = run.last_asleep {
            lane.costs.note_cpu_after_sleep(sandbox.work_since(asleep, cpu_time, now).as_secs_f64());
        }
        sandbox.count(lane, cpu_time, 1.0, now);
    }

    /// How long to wait before asking for [`samples_due`](Self::samples_due) again.
    pub fn sample_interval(&self) -> Duration {
        if self.sampling.is_urgent { QUICK_ROUND } else { SLOW_ROUND }
    }

    /// The runs to sample now. Tenants take turns, so that none can make another's sleeping runs count for longer.
    pub fn samples_due(&mut self, now: Time) -> Vec<SampleRequest> {
        let (mut urgent, mut others) = (Vec::new(), Vec::new());
        let mut near_limit = Table::<TenantId, bool>::default();
        for (&id, sandbox) in self.sandboxes.iter() {
            let Some(run) = sandbox.run.filter(|run| now >= run.due(true)) else { continue };
            let lane = &self.lanes[&sandbox.version];
            let is_near =
                *near_limit.entry(lane.tenant).or_insert_with(|| self.cores.is_near_limit(lane.tenant));
            let is_urgent = is_near || !lane.held.is_empty();
            if now >= run.due(is_urgent) {
                let request = SampleRequest {
                    sandbox: id,
                    max_threads: sandbox.max_threads,
                    earlier_runs: sandbox.ended_runs,
                };
                let runs = if is_urgent { &mut urgent } else { &mut others };
                runs.push(((run.load == 0.0, run.due(is_urgent)), lane.tenant, request));
            }
        }
        self.sampling.is_urgent = !urgent.is_empty() || !self.holding.is_empty();

        let elapsed = (now - std::mem::replace(&mut self.sampling.last_round, now)).min(2 * SLOW_ROUND);
        let (seconds, in_use) = (elapsed.as_secs_f64(), self.cores.in_use().max(1.0));
        let most_urgent = (seconds * MIN_URGENT_SAMPLES.max(URGENT_SAMPLES_PER_CORE * in_use)).ceil();
        let most_others = self.sampling.carried + seconds * SAMPLES_PER_CORE * in_use;
        self.sampling.carried = most_others.fract();
        in_turns(urgent, most_urgent as usize).chain(in_turns(others, most_others as usize)).collect()
    }

    pub fn sampled(&mut self, request: SampleRequest, sample: RunSample, now: Time) {
        let sandbox = self.sandboxes.get_mut(&request.sandbox);
        let Some(sandbox) = sandbox.filter(|it| it.ended_runs == request.earlier_runs) else { return };
        let Some(before) = sandbox.run else { return };
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        let mut run = Running { sampled_at: Some(now), ..before };
        // A run that polls is often found waiting for a core, on a busy machine, and yet will hardly use it.
        let awake_for =
            run.last_asleep.map_or(AWAKE, |asleep| sample.cpu_time.saturating_sub(asleep.cpu_time));
        let threads = if awake_for >= AWAKE { sample.runnable_threads as f64 } else { 0.0 };
        if sample.runnable_threads == 0 {
            if let Some(asleep) = run.last_asleep.replace(Asleep { cpu_time: sample.cpu_time, at: now }) {
                sandbox.work_since(asleep, sample.cpu_time, now);
            }
        } else if threads > 0.0 {
            sandbox.count(lane, sample.cpu_time, 0.5, now);
        }
        run.is_waking = sample.runnable_threads > 0 && threads == 0.0;
        if threads == 0.0 || now - run.began >= BRIEF {
            if !run.is_seen {
                lane.costs.note_threads(threads);
            }
            run.is_seen = true;
            run.load = threads;
            lane.load += run.load - before.load;
            self.cores.add_load(lane.tenant, run.load - before.load, run.load - before.seen_load());
        }
        sandbox.run = Some(run);
        if run.seen_load() > 0.0 {
            self.cores.note_runnable(lane.tenant, now);
        }
    }
}

impl Tracked {
    /// The CPU time that its run has used since then. A trickle holds up no queue, so it is nothing, and is left out of the costs.
    fn work_since(&mut self, asleep: Asleep, cpu_time: Duration, now: Time) -> Duration {
        let used = cpu_time.saturating_sub(asleep.cpu_time);
        if used > (now - asleep.at).mul_f64(TRICKLE) {
            return used;
        }
        self.counted.cpu_time += used;
        Duration::ZERO
    }

    /// Adds to its version's costs all that it has done since the last call, and this `part` of its present run.
    fn count(&mut self, lane: &mut Lane, cpu_time: Duration, part: f64, now: Time) {
        let progress = Progress { cpu_time, runs: self.ended_runs as f64 + part, at: now };
        let last = std::mem::replace(&mut self.counted, progress);
        let is_first_run = self.ended_runs == 0;
        let is_old = now - last.at >= COST_MEMORY && progress.runs - last.runs > 1.0;
        if !is_old && (is_first_run || last.runs >= 1.0) {
            let cpu_s = cpu_time.saturating_sub(last.cpu_time).as_secs_f64();
            lane.costs.note_cpu(cpu_s, progress.runs - last.runs, is_first_run, now);
        }
    }
}

impl Running {
    fn seen_load(&self) -> f64 {
        if self.is_seen { self.load } else { 0.0 }
    }

    fn due(&self, is_urgent: bool) -> Time {
        let Some(last) = self.sampled_at else {
            return self.began + if is_urgent { QUICK_ROUND } else { BRIEF };
        };
        let backoff = ((last - self.began) / 4).clamp(SLOW_ROUND, MAX_SAMPLE_INTERVAL);
        match (is_urgent, self.load > 0.0 || self.is_waking) {
            (true, _) if !self.is_seen => last + QUICK_ROUND,
            (true, true) => last + backoff.min(PRESSED_FOR / 3),
            _ => last + backoff,
        }
    }
}

/// The first of each tenant's by rank, then the second of each, and so on.
fn in_turns<Rank: Ord + Copy>(
    mut runs: Vec<(Rank, TenantId, SampleRequest)>,
    most: usize,
) -> impl Iterator<Item = SampleRequest> {
    if runs.len() > most {
        runs.sort_unstable_by_key(|&(rank, ..)| rank);
        let mut turns = Table::<TenantId, u32>::default();
        runs.sort_by_cached_key(|&(_, tenant, _)| {
            turns.increment(tenant);
            turns.count(&tenant)
        });
    }
    runs.into_iter().take(most).map(|(.., request)| request)
}
