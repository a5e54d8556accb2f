//! Keeps vacated cgroups for reuse, and removes those that nobody has wanted for a while.
//!
//! Removing a memory cgroup visits every mounted file system on the machine. With thousands of sandboxes that takes
//! about 10 ms, and all that time the kernel holds the lock that starts need. An empty cgroup is in nobody's way, so
//! removals are rate limited.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use super::Cgroup;

const KEEP_TIME: Duration = Duration::from_secs(10);
// These two are for a whole machine. Its other workers are taken to be like this one.
/// The pause after a removal is this many times as long as it took, so removals also slow down when the lock is busy.
const PAUSE_PER_REMOVAL_TIME: usize = 20;
/// Beyond this many they are removed without waiting, since each holds some of the kernel's memory.
const MAX_VACATED: usize = 8000;

/// Children come before their parents, since a parent is vacated only after all of them.
pub struct Janitor(Mutex<VecDeque<Vacated>>);

/// Makes a vacated cgroup as good as new, or fails.
pub type Refresh = fn(&Cgroup) -> anyhow::Result<()>;

struct Vacated {
    cgroup: Cgroup,
    since: Instant,
    is_reusable: bool,
}

impl Janitor {
    pub fn start(workers_on_machine: usize) -> io::Result<Arc<Self>> {
        let janitor = Arc::new(Self(Mutex::default()));
        let shared = janitor.clone();
        thread::Builder::new()
            .name("janitor".into())
            .spawn(move || shared.remove_unwanted(workers_on_machine))?;
        Ok(janitor)
    }

    pub fn take_over(&self, cgroup: Cgroup, is_reusable: bool) {
        self.vacated().push_back(Vacated { cgroup, since: Instant::now(), is_reusable });
    }

    /// Gives back the child of `parent` that has been vacant longest, if `refresh` finds it fit.
    pub fn reclaim(&self, parent: &Cgroup, refresh: Refresh) -> Option<Cgroup> {
        let parent = parent.unified.as_os_str();
        let is_wanted = |vacated: &Vacated| {
            vacated.is_reusable && vacated.cgroup.unified.parent().is_some_and(|it| it.as_os_str() == parent)
        };
        let mut vacated = self.vacated();
        let index = vacated.iter().position(is_wanted)?;
        let oldest = vacated.remove(index)?;
        drop(vacated);
        if refresh(&oldest.cgroup).is_ok() {
            return Some(oldest.cgroup);
        }
        // Most likely its last sandbox is still dying.
        self.vacated().push_back(oldest);
        None
    }

    /// Ends when the worker has let go of all its cgroups. The guard removes what is left.
    fn remove_unwanted(self: Arc<Self>, workers: usize) {
        while Arc::strong_count(&self) > 1 {
            let mut vacated = self.vacated();
            let is_crowded = vacated.len() * workers > MAX_VACATED;
            let due = vacated.pop_front_if(|oldest| is_crowded || oldest.since.elapsed() >= KEEP_TIME);
            drop(vacated);
            let began = Instant::now();
            match due.map(|due| due.cgroup.remove()) {
                None => thread::sleep(KEEP_TIME / 10),
                Some(Err(error)) => tracing::warn!("{error:#}"),
                Some(Ok(())) if is_crowded => {}
                Some(Ok(())) => {
                    thread::sleep(KEEP_TIME.min(began.elapsed() * (PAUSE_PER_REMOVAL_TIME * workers) as u32))
                }
            }
        }
    }

    fn vacated(&self) -> MutexGuard<'_, VecDeque<Vacated>> {
        self.0.lock().expect("nothing panics while holding it")
    }
}
