//! Deferred removal of cgroups that have been vacated. One that is wanted before it is removed is used again.
//!
//! Removing a memory cgroup visits every mounted file system on the machine. With thousands of sandboxes that takes
//! about 10 ms, and all that time the kernel holds the lock that starts and thaws need. An empty cgroup is in nobody's
//! way, so removals are rate limited, and wait for a gap between starts.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use super::Cgroup;

/// A vacated cgroup is kept at least this long, in case its tenant starts another sandbox.
const MIN_KEEP_TIME: Duration = Duration::from_millis(500);
// The rest are for a whole machine. Its other workers are taken to be like this one.
/// Nothing is removed until no sandbox has been started for this long.
const MIN_GAP_IN_STARTS: Duration = Duration::from_millis(50);
/// The pause after a removal, and what each sandbox adds. Together they are about three times what it cost.
const MIN_PAUSE: Duration = Duration::from_millis(2);
const PAUSE_PER_SANDBOX: Duration = Duration::from_micros(8);
/// Beyond this many they are removed without waiting, since each holds some of the kernel's memory.
const MAX_VACATED: usize = 8000;

pub struct Janitor(Mutex<State>);

struct State {
    /// Children come before their parents, since a parent is vacated only after all of them.
    vacated: VecDeque<Vacated>,
    in_use: u32,
    last_start: Instant,
}

/// Makes a vacated cgroup as good as new, or fails.
pub type Refresh = fn(&Cgroup) -> anyhow::Result<()>;

struct Vacated {
    cgroup: Cgroup,
    since: Instant,
    is_reusable: bool,
}

impl Janitor {
    pub fn start(workers_on_machine: usize) -> io::Result<Arc<Self>> {
        let state = State { vacated: VecDeque::new(), in_use: 0, last_start: Instant::now() };
        let janitor = Arc::new(Self(state.into()));
        let shared = janitor.clone();
        thread::Builder::new()
            .name("janitor".into())
            .spawn(move || shared.remove_slowly(workers_on_machine as u32))?;
        Ok(janitor)
    }

    /// A cgroup has been made or reclaimed. It must later be given to [`take_over`](Self::take_over).
    pub fn note_use(&self) {
        let mut state = self.state();
        state.in_use += 1;
        state.last_start = Instant::now();
    }

    pub fn take_over(&self, cgroup: Cgroup, is_reusable: bool) {
        let mut state = self.state();
        state.in_use -= 1;
        state.vacated.push_back(Vacated { cgroup, since: Instant::now(), is_reusable });
    }

    /// Gives back the child of `parent` that has been vacant longest, if `refresh` finds it fit.
    pub fn reclaim(&self, parent: &Cgroup, refresh: Refresh) -> Option<Cgroup> {
        let parent = parent.unified.as_os_str();
        let is_wanted = |vacated: &Vacated| {
            vacated.is_reusable && vacated.cgroup.unified.parent().is_some_and(|it| it.as_os_str() == parent)
        };
        let mut state = self.state();
        let index = state.vacated.iter().position(is_wanted)?;
        let oldest = state.vacated.remove(index)?;
        drop(state);
        if refresh(&oldest.cgroup).is_ok() {
            return Some(oldest.cgroup);
        }
        // Most likely its last sandbox is still dying.
        self.state().vacated.push_back(oldest);
        None
    }

    /// Ends when the worker has let go of all its cgroups, and they are gone.
    fn remove_slowly(self: Arc<Self>, workers: u32) {
        let min_gap = MIN_GAP_IN_STARTS * workers;
        while Arc::strong_count(&self) > 1 || !self.state().vacated.is_empty() {
            let mut state = self.state();
            let is_crowded = state.vacated.len() * workers as usize > MAX_VACATED;
            let is_quiet = state.last_start.elapsed() >= min_gap;
            let is_due = |oldest: &mut Vacated| is_quiet && oldest.since.elapsed() >= MIN_KEEP_TIME;
            let due = state.vacated.pop_front_if(|oldest| is_crowded || is_due(oldest));
            let pause = (MIN_PAUSE + PAUSE_PER_SANDBOX * state.in_use * workers) * workers;
            let idle_time = if state.vacated.is_empty() { MIN_KEEP_TIME } else { min_gap };
            drop(state);
            match due.map(|due| due.cgroup.remove()) {
                None => thread::sleep(idle_time),
                Some(Err(error)) => tracing::warn!("{error:#}"),
                Some(Ok(())) if is_crowded => {}
                Some(Ok(())) => thread::sleep(pause),
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while holding it")
    }
}
