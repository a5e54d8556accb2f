//! Cgroups that have been vacated. Each is used again if it is wanted soon, and otherwise removed, slowly.
//!
//! Removing a memory cgroup visits every mounted file system on the machine. With thousands of sandboxes that takes
//! milliseconds, and all that time it holds the locks that starts and thaws need. An empty one is in nobody's way.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use super::Cgroup;

const KEPT_FOR: Duration = Duration::from_millis(500);
/// The pause after a removal, and what each sandbox on the machine adds. Together, some four times what it cost.
const LEAST_PAUSE: Duration = Duration::from_millis(2);
const PAUSE_PER_SANDBOX: Duration = Duration::from_micros(8);
/// Beyond this many they go without a pause, since each holds some of the kernel's memory.
const MOST_KEPT: usize = 1000;

/// Children come before their parents, since a parent is vacated only after all of them.
#[derive(Default)]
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
        let janitor = Arc::<Self>::default();
        let (shared, workers) = (janitor.clone(), workers_on_machine as u32);
        thread::Builder::new().name("janitor".into()).spawn(move || shared.remove_slowly(workers))?;
        Ok(janitor)
    }

    pub fn take_over(&self, cgroup: Cgroup, is_reusable: bool) {
        self.vacated().push_back(Vacated { cgroup, since: Instant::now(), is_reusable });
    }

    /// Gives back the child of `parent` that has been vacant longest, if `refresh` finds it fit.
    pub fn reclaim(&self, parent: &Cgroup, refresh: Refresh) -> Option<Cgroup> {
        let is_wanted = |vacated: &Vacated| {
            vacated.is_reusable && vacated.cgroup.unified.parent() == Some(&parent.unified)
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

    fn remove_slowly(self: Arc<Self>, workers: u32) {
        // Each cgroup that is in use holds a reference. The machine's other workers are taken to be like this one.
        let in_use = || Arc::strong_count(&self) as u32 - 1;
        while in_use() > 0 || !self.vacated().is_empty() {
            let is_crowded = self.vacated().len() > MOST_KEPT;
            let due = self.vacated().pop_front_if(|oldest| is_crowded || oldest.since.elapsed() >= KEPT_FOR);
            match due.map(|due| due.cgroup.remove()) {
                None => thread::sleep(KEPT_FOR / 2),
                Some(Err(error)) => tracing::warn!("{error:#}"),
                Some(Ok(())) if is_crowded => {}
                Some(Ok(())) => {
                    thread::sleep((LEAST_PAUSE + PAUSE_PER_SANDBOX * in_use() * workers) * workers)
                }
            }
        }
    }

    fn vacated(&self) -> MutexGuard<'_, VecDeque<Vacated>> {
        self.0.lock().expect("nothing panics while holding it")
    }
}
