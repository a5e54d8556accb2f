//! Tells the kernel whose processes to kill if the worker runs out of memory between two of the controller's rounds.
//!
//! A tenant can pass its grant, and one that is owed memory must not lose a process for that. The kernel ranks
//! processes, not cgroups, and a large tenant has thousands. So they are visited in a thread of their own.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{io, thread};

use init::MAX_OOM_SCORE;
use linux::cgroup::OwnedCgroup;

/// A child inherits its score, but a new sandbox does not.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after a visit is at least this many times its CPU time.
const PAUSE_PER_VISIT_TIME: u32 = 20;

pub(super) struct OomVictim {
    changes: Sender<Weak<OwnedCgroup>>,
    last: Weak<OwnedCgroup>,
    visited: Arc<Mutex<Weak<OwnedCgroup>>>,
}

impl OomVictim {
    pub fn start() -> io::Result<Self> {
        let (changes, received) = mpsc::channel();
        let this = Self { changes, last: Weak::new(), visited: Arc::default() };
        let visited = this.visited.clone();
        thread::Builder::new().name("oom-victim".into()).spawn(move || keep_scores(&received, &visited))?;
        Ok(this)
    }

    /// How much larger than other tenants' the kernel takes its processes to be, as a part of the worker's memory.
    pub fn lead() -> f64 {
        f64::from(MAX_OOM_SCORE - init::tenants_oom_score()) / f64::from(MAX_OOM_SCORE)
    }

    /// Whether the last one that was set has had its processes visited.
    pub fn is_known_to_kernel(&self) -> bool {
        self.visited.lock().expect("nothing panics while holding it").ptr_eq(&self.last)
    }

    /// Whether it or the one before it has. Tenants that are alike take turns as the victim, many times a second.
    pub fn is_any_known_to_kernel(&self) -> bool {
        self.visited.lock().expect("nothing panics while holding it").strong_count() > 0
    }

    pub fn set(&mut self, tenant: Option<&Arc<OwnedCgroup>>) {
        let tenant = tenant.map(Arc::downgrade).unwrap_or_default();
        if !tenant.ptr_eq(&self.last) {
            self.last = tenant.clone();
            self.changes.send(tenant).expect("the thread outlives its sender");
        }
    }
}

fn keep_scores(changes: &Receiver<Weak<OwnedCgroup>>, visited: &Mutex<Weak<OwnedCgroup>>) {
    let (mut victim, usual_score) = (Weak::new(), init::tenants_oom_score());
    loop {
        let next = match changes.recv_timeout(REPEAT_INTERVAL) {
            Ok(first) => changes.try_iter().last().unwrap_or(first),
            Err(RecvTimeoutError::Timeout) => victim.clone(),
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let (began, former) = (linux::thread_cpu_time(), std::mem::replace(&mut victim, next));
        if let Some(tenant) = victim.upgrade() {
            tenant.replace_oom_scores(usual_score, MAX_OOM_SCORE);
        }
        if let Some(tenant) = former.upgrade().filter(|_| !former.ptr_eq(&victim)) {
            // A process may have been forked from one that had not been visited yet.
            (0..2).for_each(|_| tenant.replace_oom_scores(MAX_OOM_SCORE, usual_score));
        }
        *visited.lock().expect("nothing panics while holding it") = victim.clone();
        thread::sleep((linux::thread_cpu_time() - began) * PAUSE_PER_VISIT_TIME);
    }
}
