//! A thread that measures how long runs and inits wait for a core or for memory, by sampling. It costs the worker's loop nothing,
//! and never looks at a brief run. `journal/withheld-time.md` says why it uses none of the kernel's own counters.
//!
//! A run that is found runnable at each look of a *stretch* has waited for that stretch's time, less all the CPU that its sandbox
//! got. So threads that wait for one another, or for their sandbox's own cap, have not waited.

use std::cell::LazyCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use linux::cgroup::{OwnedCgroup, RunTimes, ThreadState};

/// The mean pause between rounds. Each is random, so that a run can't wake just when it is looked at.
const ROUND: Duration = Duration::from_millis(50);
/// On a worker with very many runs, the pause is at least this many times a round's CPU time.
const PAUSE_PER_ROUND_TIME: u32 = 10;
/// A run that does not seem to wait is looked at this often in its timeout, but at least once in [`MAX_INTERVAL`].
const LOOKS_PER_TIMEOUT: u32 = 16;
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// A worker is crowded while its other sandboxes use this part of its cores.
const CROWDED_ABOVE: f64 = 0.25;
/// On any other, only a run that gets under this part of a core has waited. One that spins beside other programs is otherwise
/// no different from one that needs a little longer, and must still time out.
const STARVED_BELOW: f64 = 0.1;

/// Its thread ends when this is dropped.
pub(crate) struct WaitMeter(Sender<Weak<OwnedCgroup>>);

impl WaitMeter {
    /// `root` holds all of a worker's sandboxes, which can count on so many `cores`.
    pub fn start(root: &Arc<OwnedCgroup>, cores: f64) -> io::Result<Self> {
        let ((sender, arrivals), root) = (mpsc::channel(), Arc::downgrade(root));
        thread::Builder::new()
            .name("wait-meter".into())
            .spawn(move || make_rounds(&arrivals, &root, cores))?;
        Ok(Self(sender))
    }

    pub fn admit(&self, sandbox: &Arc<OwnedCgroup>) {
        self.0.send(Arc::downgrade(sandbox)).expect("the thread outlives its sender");
    }
}

fn make_rounds(arrivals: &Receiver<Weak<OwnedCgroup>>, root: &Weak<OwnedCgroup>, cores: f64) {
    let mut sandboxes: Vec<(Weak<OwnedCgroup>, Gauge)> = Vec::new();
    loop {
        match arrivals.try_recv() {
            Ok(sandbox) => {
                sandboxes.push((sandbox, Gauge::default()));
                continue;
            }
            Err(TryRecvError::Disconnected) => return,
            Err(TryRecvError::Empty) => {}
        }
        let began = linux::thread_cpu_time();
        let workers_cpu = LazyCell::new(|| root.upgrade().and_then(|root| root.cpu_time().ok()));
        sandboxes.retain_mut(|(sandbox, gauge)| {
            sandbox.upgrade().map(|sandbox| visit(&sandbox, gauge, || *workers_cpu, cores)).is_some()
        });
        let cost = linux::thread_cpu_time() - began;
        thread::sleep(ROUND.mul_f64(rand::random_range(0.5..1.5)).max(cost * PAUSE_PER_ROUND_TIME));
    }
}

fn visit(
    sandbox: &OwnedCgroup,
    gauge: &mut Gauge,
    workers_cpu: impl FnOnce() -> Option<Duration>,
    cores: f64,
) {
    if sandbox.runs.load(Relaxed) == 0 {
        return;
    }
    let (run, now, tenant) = (*sandbox.run_times(), linux::now(), sandbox.tenant());
    if gauge.run.began != run.began {
        *gauge = gauge.next(run);
    }
    let lacks_memory = tenant.has_waited_for_memory_since(now.saturating_sub(ROUND));
    if !gauge.is_due(lacks_memory, now) {
        return;
    }
    let Ok(cpu) = sandbox.cpu_time() else { return };
    let is_blocked = || tenant.is_frozen_for_memory() || sandbox.has_thread(ThreadState::Uninterruptible);
    let state = if lacks_memory && is_blocked() {
        State::WaitingForMemory
    } else if gauge.may_be_runnable(cpu, now)
        && sandbox.has_thread(ThreadState::Runnable)
        && let Some(workers_cpu) = workers_cpu()
    {
        State::Runnable { workers_cpu }
    } else {
        State::Asleep
    };
    gauge.observe(Look { at: now, cpu, state }, cores);
    let mut current = sandbox.run_times();
    if current.began == run.began && current.took.is_none() {
        current.waits = gauge.run.waits;
        current.cpu_time = gauge.run.cpu_time;
    }
}

#[derive(Clone, Copy)]
struct Look {
    at: Duration,
    /// All that the sandbox has used.
    cpu: Duration,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asleep,
    /// It runs or waits for a core. `workers_cpu` is all that the worker's sandboxes have used.
    Runnable {
        workers_cpu: Duration,
    },
    WaitingForMemory,
}

/// Turns the looks at one run into its waits.
#[derive(Default)]
struct Gauge {
    run: RunTimes,
    /// The sandbox's last run waited, so this one is watched from its beginning.
    follows_wait: bool,
    last: Option<Look>,
    first_at: Option<Duration>,
    /// The first look of the current stretch, and the wait for a core before it.
    stretch: Option<(Look, Duration)>,
}

impl Gauge {
    fn next(&self, run: RunTimes) -> Self {
        Self { run, follows_wait: !self.run.waits.for_core.is_zero(), ..Self::default() }
    }

    fn seems_to_wait(&self) -> bool {
        self.last.map_or(self.follows_wait, |look| look.state != State::Asleep)
    }

    fn is_due(&self, lacks_memory: bool, now: Duration) -> bool {
        let interval = (self.run.allowed / LOOKS_PER_TIMEOUT).clamp(ROUND, MAX_INTERVAL);
        lacks_memory
            || self.seems_to_wait()
            || now >= self.last.map_or(self.run.began, |look| look.at) + interval
    }

    /// Reading each thread's state is dear, and most runs that use no CPU are asleep. But one may have had no turn at all.
    fn may_be_runnable(&self, cpu: Duration, now: Duration) -> bool {
        self.seems_to_wait()
            || self.last.is_some_and(|last| last.cpu < cpu)
            || now >= self.run.began + self.run.allowed / 2
    }

    fn observe(&mut self, look: Look, cores: f64) {
        let RunTimes { waits, cpu_time, .. } = &mut self.run;
        if let Some(last) = self.last.replace(look) {
            *cpu_time += look.cpu.saturating_sub(last.cpu);
            if [last.state, look.state] == [State::WaitingForMemory; 2] {
                waits.for_memory += look.at - last.at;
            }
        }
        if matches!(look.state, State::Runnable { .. }) {
            let (first, before) = *self.stretch.get_or_insert((look, waits.for_core));
            waits.for_core = before + wait_for_core(first, look, cores);
        } else {
            self.stretch = None;
        }
        // A stretch may have begun just after a burst of many threads, for which the sandbox's cap then held it.
        let watched = look.at - *self.first_at.get_or_insert(look.at);
        waits.for_core = waits.for_core.min(watched.saturating_sub(*cpu_time));
    }
}

fn wait_for_core(first: Look, last: Look, cores: f64) -> Duration {
    let (State::Runnable { workers_cpu: before }, State::Runnable { workers_cpu: after }) =
        (first.state, last.state)
    else {
        return Duration::ZERO;
    };
    let (time, own) = (last.at - first.at, last.cpu.saturating_sub(first.cpu));
    let is_crowded = after.saturating_sub(before + own) >= time.mul_f64(cores * CROWDED_ABOVE);
    if is_crowded || own < time.mul_f64(STARVED_BELOW) { time.saturating_sub(own) } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Watches a run of 3 s on a worker with two cores. At each millisecond, `demand` gives the cores that the run uses, or
    /// `None` if it is asleep. Returns the milliseconds that it waited for a core.
    fn waited_ms(others_cores: f64, demand: impl Fn(u64) -> Option<f64>) -> u128 {
        let run = RunTimes { allowed: Duration::from_secs(3), ..RunTimes::default() };
        let (mut gauge, mut cpu) = (Gauge { run, ..Gauge::default() }, Duration::ZERO);
        for ms in 0..3000 {
            let at = Duration::from_millis(ms);
            cpu += Duration::from_millis(1).mul_f64(demand(ms).unwrap_or(0.0));
            if ms % 47 == 0 && gauge.is_due(false, at) {
                let state = match gauge.may_be_runnable(cpu, at) && demand(ms).is_some() {
                    true => State::Runnable { workers_cpu: cpu + at.mul_f64(others_cores) },
                    false => State::Asleep,
                };
                gauge.observe(Look { at, cpu, state }, 2.0);
            }
        }
        gauge.run.waits.for_core.as_millis()
    }

    #[test]
    fn a_run_has_waited_if_other_sandboxes_took_its_core_or_it_got_almost_none() {
        for (others_cores, share) in [(1.97, 0.03), (1.7, 0.3), (0.7, 0.3), (0.0, 0.05)] {
            let waited = waited_ms(others_cores, |_| Some(share));
            assert!((1600..=((1.0 - share) * 3000.0) as u128).contains(&waited), "{share}: {waited}");
        }
        assert!(waited_ms(0.0, |_| Some(0.0)) > 1200, "it had no turn at all");
        assert!(waited_ms(1.9, |ms| (ms > 1000).then_some(0.05)) > 1600, "it slept first");
    }

    #[test]
    fn one_that_sleeps_or_has_a_core_or_spins_beside_other_programs_has_not() {
        assert_eq!(waited_ms(2.0, |_| None), 0);
        assert_eq!(waited_ms(1.0, |_| Some(1.0)), 0);
        assert_eq!(waited_ms(0.0, |_| Some(0.15)), 0);
        assert_eq!(waited_ms(1.0, |ms| (ms % 10 == 0).then_some(1.0)), 0, "it polls");
    }

    #[test]
    fn only_a_run_that_follows_one_that_waited_is_looked_at_early() {
        let (run, soon) = (RunTimes { allowed: Duration::from_secs(3), ..RunTimes::default() }, ROUND / 2);
        let mut last = Gauge::default();
        assert!(!last.next(run).is_due(false, soon));
        last.run.waits.for_core = ROUND;
        assert!(last.next(run).is_due(false, soon) && last.next(run).may_be_runnable(Duration::ZERO, soon));
    }

    #[test]
    fn nor_has_one_whose_many_threads_are_held_by_its_own_cap() {
        assert!(waited_ms(1.0, |ms| Some(if ms % 100 < 10 { 10.0 } else { 0.0 })) < 100);
        let with_naps = |ms| (ms % 400 < 340).then_some(if ms % 400 < 40 { 10.0 } else { 0.0 });
        assert!(waited_ms(1.0, with_naps) < 400);
    }
}
