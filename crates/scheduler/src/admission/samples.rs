//! Which runs want a core, and what they have used. A brief run is never sampled, so it costs no system call.

use std::time::Duration;

use lease::Time;
use lease::table::Table;
use model::{TenantId, Version, VersionId};

use super::load::Load;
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
    /// The sandbox's, at the run's first sample.
    first_cpu_time: Option<Duration>,
    /// How many it is taken to have runnable.
    threads: f64,
    /// Whether that comes from a sample.
    is_seen: bool,
    /// See [`Load::background`].
    is_background: bool,
    last_asleep: Option<Asleep>,
    slept: Duration,
    /// The CPU time of the stretches in which it was seen computing, with a sleep before and after.
    worked_between_sleeps: Duration,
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

    pub(super) fn begin(&mut self, id: SandboxId, is_event: bool, now: Time) {
        let Some(sandbox) = self.sandboxes.get_mut(&id) else { return };
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        let is_pressed = self.cores.is_pressed(lane.tenant, now);
        let run = sandbox.run.insert(Running {
            began: now,
            sampled_at: None,
            first_cpu_time: None,
            threads: match (is_pressed, is_event) {
                (true, _) => lane.costs.weight_under_pressure(),
                (false, true) => lane.costs.weight_of_event(),
                (false, false) => lane.costs.weight(),
            },
            is_seen: false,
            is_background: is_event,
            last_asleep: None,
            slept: Duration::ZERO,
            worked_between_sleeps: Duration::ZERO,
            is_waking: false,
        });
        lane.last_began = now;
        lane.replace_load(&mut self.cores, Load::NONE, run.load());
        let hidden_s = lane.costs.hidden_s();
        if hidden_s > 0.0 {
            self.cores.pace(lane.tenant, hidden_s, now);
        }
    }

    pub fn end(&mut self, id: SandboxId, now: Time) {
        let Some(sandbox) = self.sandboxes.get_mut(&id) else { return };
        let Some(run) = sandbox.run.take() else { return };
        sandbox.ended_runs += 1;
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        lane.replace_load(&mut self.cores, run.load(), Load::NONE);
        let took = now - run.began;
        if !run.is_seen && took < BRIEF {
            lane.costs.note_threads(0.0);
            lane.costs.note_cpu_after_sleep(0.0, false);
        }
        if run.sampled_at.is_none() && took < BRIEF {
            let took_s = took.as_secs_f64();
            lane.costs.note_end(took_s, 0.0, now);
            // Samples find the dear runs. One that is far cheaper counts now, by its length, or it might never.
            if 2.0 * took_s < lane.costs.unhindered_s() {
                lane.costs.note_cpu(took_s, 1.0, false, now);
                sandbox.counted.cpu_time += took;
                sandbox.counted.runs += 1.0;
            }
        }
    }

    /// Whether the run in this sandbox was sampled, so that [`note_final_cpu`](Self::note_final_cpu) is wanted.
    pub fn wants_final_cpu(&self, id: SandboxId) -> bool {
        self.sandboxes.get(&id).and_then(|sandbox| sandbox.run).is_some_and(|run| run.sampled_at.is_some())
    }

    /// The sandbox's CPU time, just before its run [ends](Self::end).
    pub fn note_final_cpu(&mut self, id: SandboxId, cpu_time: Duration, has_timed_out: bool, now: Time) {
        let Some(sandbox @ &mut Tracked { run: Some(run), .. }) = self.sandboxes.get_mut(&id) else { return };
        let lane = self.lanes.get_mut(&sandbox.version).expect("a version that has a sandbox has a lane");
        let is_asleep = run.threads == 0.0 && !run.is_waking;
        // It would have needed more, so like a run that is under way it is taken to be half done.
        let was_cut_short = has_timed_out && !is_asleep;
        let part = if was_cut_short { 0.5 } else { 1.0 };
        // A run that was only ever seen computing may have slept before that, so it shows nothing of this.
        if let Some(asleep) = run.last_asleep {
            let after_sleep = run.worked_between_sleeps + sandbox.work_since(asleep, cpu_time, now);
            lane.costs.note_cpu_after_sleep(after_sleep.as_secs_f64(), was_cut_short);
        }
        sandbox.count(lane, cpu_time, part, now);
        let slept = run.slept + if is_asleep { now - run.sampled_at.unwrap_or(now) } else { Duration::ZERO };
        lane.costs.note_end(run.used_s(cpu_time) / part, slept.as_secs_f64(), now);
        self.cores.note_end(lane.tenant, run.used_s(cpu_time) / part);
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
                runs.push(((run.threads == 0.0, run.due(is_urgent)), lane.tenant, request));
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
        run.first_cpu_time.get_or_insert(sample.cpu_time);
        // A run that polls is often found waiting for a core, on a busy machine, and yet will hardly use it.
        let awake_for =
            run.last_asleep.map_or(AWAKE, |asleep| sample.cpu_time.saturating_sub(asleep.cpu_time));
        let threads = if awake_for >= AWAKE { sample.runnable_threads as f64 } else { 0.0 };
        if sample.runnable_threads == 0 {
            if let Some(asleep) = run.last_asleep.replace(Asleep { cpu_time: sample.cpu_time, at: now }) {
                let worked = sandbox.work_since(asleep, sample.cpu_time, now);
                run.worked_between_sleeps += if before.threads > 0.0 { worked } else { Duration::ZERO };
            }
            run.slept += now - before.sampled_at.unwrap_or(before.began);
            lane.costs.note_sleep(run.slept.as_secs_f64());
        } else if threads > 0.0 {
            sandbox.count(lane, sample.cpu_time, 0.5, now);
        }
        run.is_waking = sample.runnable_threads > 0 && threads == 0.0;
        if threads == 0.0 || now - run.began >= BRIEF {
            if !run.is_seen {
                lane.costs.note_threads(threads);
            }
            run.is_seen = true;
            run.threads = threads;
            run.is_background |= lane.costs.is_outlier(run.used_s(sample.cpu_time));
            lane.replace_load(&mut self.cores, before.load(), run.load());
        }
        sandbox.run = Some(run);
        if run.load().seen > 0.0 {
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
    fn load(&self) -> Load {
        let part = |is_in_it| if is_in_it { self.threads } else { 0.0 };
        Load { all: self.threads, seen: part(self.is_seen), background: part(self.is_background) }
    }

    /// Since its first sample.
    fn used_s(&self, cpu_time: Duration) -> f64 {
        cpu_time.saturating_sub(self.first_cpu_time.unwrap_or(cpu_time)).as_secs_f64()
    }

    fn due(&self, is_urgent: bool) -> Time {
        let Some(last) = self.sampled_at else {
            return self.began + if is_urgent { QUICK_ROUND } else { BRIEF };
        };
        let backoff = ((last - self.began) / 4).clamp(SLOW_ROUND, MAX_SAMPLE_INTERVAL);
        match (is_urgent, self.threads > 0.0 || self.is_waking) {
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
