//! Keeps vacated cgroups for reuse, and removes those that nobody has wanted for a while.
//!
//! Removing a memory cgroup visits every mounted file system on the machine. With thousands of sandboxes that takes
//! about 10 ms, and all that time the kernel holds the lock that starts need. An empty cgroup is in nobody's way, so
//! removals are rate limited while there are starts.

use std::collections::{HashMap, HashSet, VecDeque};
use std::os::unix::fs::DirEntryExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::time::{ClockId, clock_gettime};

use super::Cgroup;
use crate::sock_diag;

const KEEP_TIME: Duration = Duration::from_secs(10);
/// Beyond this age removals have fallen behind, and pause only for as long as they take.
const OVERDUE_TIME: Duration = Duration::from_secs(45);
// These three are for a whole machine. Its other workers are taken to be like this one.
/// The pause after a removal is this many times as long as it took, so removals also slow down when the lock is busy.
const PAUSE_PER_REMOVAL_TIME: usize = 20;
const QUIET_PAUSE_PER_REMOVAL_TIME: usize = 3;
/// Beyond this many they are removed without waiting, since each holds some of the kernel's memory.
const MAX_VACATED: usize = 8000;

/// A dead sandbox's connections have this long to send what is left, unless that is more than the amount below.
const LINGER_TIME: Duration = Duration::from_secs(3);
const MAX_LINGERING_BYTES: u64 = 4 << 20;

/// Children come before their parents, since a parent is vacated only after all of them.
pub struct Janitor {
    vacated: Mutex<VecDeque<Vacated>>,
    /// When the worker last wanted a cgroup.
    last_start: Mutex<Instant>,
    pub workers_on_machine: usize,
}

/// Makes a vacated cgroup as good as new, or fails.
pub type Refresh = fn(&Cgroup) -> anyhow::Result<()>;

struct Vacated {
    cgroup: Cgroup,
    since: Instant,
    is_reusable: bool,
    may_have_connections: bool,
}

impl Janitor {
    pub fn start(workers_on_machine: usize) -> io::Result<Arc<Self>> {
        let janitor = Arc::new(Self {
            vacated: Mutex::default(),
            last_start: Instant::now().into(),
            workers_on_machine,
        });
        let shared = janitor.clone();
        thread::Builder::new()
            .name("janitor".into())
            .spawn(move || shared.remove_unwanted(workers_on_machine))?;
        Ok(janitor)
    }

    pub fn take_over(&self, cgroup: Cgroup, is_reusable: bool) {
        self.vacated().push_back(Vacated {
            cgroup,
            since: Instant::now(),
            is_reusable,
            may_have_connections: true,
        });
    }

    /// Gives back the child of `parent` that has been vacant longest, if `refresh` finds it fit.
    pub fn reclaim(&self, parent: &Cgroup, refresh: Refresh) -> Option<Cgroup> {
        *self.last_start() = Instant::now();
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

    /// Outbound connections are in the machine's network, where they would keep their unsent bytes for as long as a peer liked.
    pub fn reset_connections(&self) {
        let unsettled = |it: &Vacated| it.may_have_connections.then(|| (it.cgroup.clone(), it.since));
        let unsettled: Vec<_> = self.vacated().iter().filter_map(unsettled).collect();
        let measure = |(cgroup, since): (Cgroup, _)| ((cgroup.unified.clone(), since), cgroup.socket_bytes());
        let unsent: HashMap<_, _> = unsettled.into_iter().map(measure).collect();
        let mut overdue = Vec::new();
        for vacated in self.vacated().iter_mut().filter(|vacated| vacated.may_have_connections) {
            match unsent.get(&(vacated.cgroup.unified.clone(), vacated.since)) {
                Some(0) => vacated.may_have_connections = false,
                Some(&bytes) if bytes > MAX_LINGERING_BYTES || vacated.since.elapsed() >= LINGER_TIME => {
                    (vacated.may_have_connections, vacated.is_reusable) = (false, false);
                    overdue.push(vacated.cgroup.clone());
                }
                _ => {}
            }
        }
        reset_connections_of(&overdue);
    }

    /// Ends when the worker has let go of all its cgroups. The guard removes what is left.
    fn remove_unwanted(self: Arc<Self>, workers: usize) {
        while Arc::strong_count(&self) > 1 {
            let mut vacated = self.vacated();
            let is_crowded = vacated.len() * workers > MAX_VACATED;
            let due = vacated.pop_front_if(|oldest| is_crowded || oldest.since.elapsed() >= KEEP_TIME);
            drop(vacated);
            let (began, cpu_before) = (Instant::now(), cpu_time());
            match due.map(|due| due.cgroup.remove().map(|()| due.since.elapsed())) {
                None => thread::sleep(KEEP_TIME / 10),
                Some(Err(error)) => tracing::warn!("{error:#}"),
                Some(Ok(_)) if is_crowded => {}
                Some(Ok(age)) => {
                    let since_last_start = self.last_start().elapsed();
                    let removal = Removal { time: began.elapsed(), cpu_time: cpu_time() - cpu_before };
                    thread::sleep(pause(removal, workers, since_last_start, age));
                }
            }
        }
    }

    fn vacated(&self) -> MutexGuard<'_, VecDeque<Vacated>> {
        self.vacated.lock().expect("nothing panics while holding it")
    }

    fn last_start(&self) -> MutexGuard<'_, Instant> {
        self.last_start.lock().expect("nothing panics while holding it")
    }
}

#[derive(Clone, Copy)]
struct Removal {
    time: Duration,
    /// This leaves out the wait for the lock.
    cpu_time: Duration,
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// A worker that has stopped starting sandboxes catches up. It still leaves the lock free for the machine's other workers,
/// but owes them nothing for the time that it waited while they held it.
fn pause(removal: Removal, workers: usize, since_last_start: Duration, age: Duration) -> Duration {
    if age >= OVERDUE_TIME {
        return KEEP_TIME.min(removal.time);
    }
    let (time, factor) = if since_last_start < KEEP_TIME {
        (removal.time, PAUSE_PER_REMOVAL_TIME)
    } else {
        (removal.cpu_time, QUIET_PAUSE_PER_REMOVAL_TIME)
    };
    KEEP_TIME.min(time * (factor * workers) as u32)
}

/// Those that were made in these cgroups or beneath them.
pub(super) fn reset_connections_of(cgroups: &[Cgroup]) {
    fn add_descendants(dir: &Path, ids: &mut HashSet<u64>) {
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        for child in entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())) {
            ids.insert(child.ino());
            add_descendants(&child.path(), ids);
        }
    }
    let mut ids: HashSet<_> = cgroups.iter().flat_map(Cgroup::id).collect();
    cgroups.iter().for_each(|cgroup| add_descendants(&cgroup.unified, &mut ids));
    let reset = || {
        let diag = sock_diag::open()?;
        let sockets = sock_diag::list(&diag, libc::IPPROTO_TCP)?;
        sockets
            .iter()
            .filter(|socket| ids.contains(&socket.cgroup_id))
            .try_for_each(|socket| sock_diag::reset(&diag, socket))
    };
    if !ids.is_empty()
        && let Err(error) = reset()
    {
        tracing::warn!("can't reset the connections of a dead sandbox: {error}");
    }
}

#[test]
fn a_quiet_worker_catches_up_though_others_keep_the_lock_busy() {
    let removal = Removal { time: Duration::from_millis(10), cpu_time: Duration::from_millis(1) };

    assert!((removal.time + pause(removal, 4, KEEP_TIME, KEEP_TIME)) * 400 < KEEP_TIME);
    assert!(pause(removal, 4, Duration::ZERO, KEEP_TIME) >= removal.time * 80);
}

#[test]
fn a_quiet_worker_removes_the_largest_backlog_within_half_a_minute() {
    let (removal, workers) = (Duration::from_millis(1), 4);
    let backlog = (MAX_VACATED / workers) as u32;

    assert!(
        (removal + pause(Removal { time: removal, cpu_time: removal }, workers, KEEP_TIME, KEEP_TIME))
            * backlog
            < Duration::from_secs(30)
    );
    assert!(
        pause(Removal { time: removal, cpu_time: removal }, workers, Duration::ZERO, KEEP_TIME)
            >= removal * 20 * workers as u32
    );
}

#[test]
fn each_is_removed_within_a_minute_though_the_lock_is_busy_and_starts_go_on() {
    let (removal, workers) = (Duration::from_millis(35), 4);
    let mut now = Duration::ZERO;
    for vacated_at in (0..(MAX_VACATED / workers) as u32).map(|index| Duration::from_millis(200) * index) {
        now = now.max(vacated_at + KEEP_TIME) + removal;
        let age = now - vacated_at;
        assert!(age < Duration::from_secs(60), "a backlog of {age:?}");
        now += pause(Removal { time: removal, cpu_time: removal }, workers, Duration::ZERO, age);
    }
}
