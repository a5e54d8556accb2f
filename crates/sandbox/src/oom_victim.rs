//! Points the OOM killer at a sandbox that holds over half of its worker's memory.
//!
//! The kernel kills the largest process, which is a neighbour's if that sandbox has split its memory among many. So its
//! processes get a higher `oom_score_adj`. Their children inherit it, and a sandbox can't change it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::{Duration, Instant};

use rustix::process::Pid;

use crate::cgroup::OwnedCgroup;
use crate::thread_share::thread_cpu_time;

/// The highest there is. Scores are in thousandths of all memory, and are added to a process's size.
const VICTIM_SCORE: i32 = 1000;
/// A quarter of the way down to the worker's own, which may be high. So tenants' processes still go before the platform's.
pub(crate) static USUAL_SCORE: LazyLock<i32> = LazyLock::new(|| {
    let own = fs::read_to_string("/proc/self/oom_score_adj").ok().and_then(|own| own.trim().parse().ok());
    VICTIM_SCORE - (VICTIM_SCORE - own.unwrap_or(VICTIM_SCORE).max(0)) / 4
});
/// A sandbox that lets go of its memory may take it again at once, so it stays the victim for this long, unless another is.
const KEEP_TIME: Duration = Duration::from_secs(2);
/// A worker can have thousands of sandboxes, so the pause after measuring them is this many times as long as that took.
const PAUSE_PER_SEARCH_TIME: u32 = 50;

#[derive(Default)]
pub(crate) struct OomVictim {
    /// With their limits in bytes. They have a lock of their own, so that no start waits for a search.
    new_sandboxes: Mutex<Vec<(Weak<OwnedCgroup>, u64)>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The sandboxes whose limits let them become the victim.
    candidates: Vec<Weak<OwnedCgroup>>,
    /// With the time when it was last that large.
    victim: Option<(Weak<OwnedCgroup>, Instant)>,
    next_search: Option<Instant>,
}

impl OomVictim {
    pub fn watch(&self, sandbox: &Arc<OwnedCgroup>, memory_mb: u32) {
        let mut new = self.new_sandboxes.lock().expect("nothing panics while holding it");
        new.push((Arc::downgrade(sandbox), u64::from(memory_mb) << 20));
    }

    /// It blocks, unless another call is under way.
    pub fn choose(&self, worker_bytes: u64, largest_tenant_bytes: u64) {
        let Ok(mut state) = self.state.try_lock() else { return };
        let (half, now, cpu_before) = (worker_bytes / 2, Instant::now(), thread_cpu_time());
        let new = std::mem::take(&mut *self.new_sandboxes.lock().expect("nothing panics while holding it"));
        state.candidates.extend(new.into_iter().filter(|&(_, limit)| limit > half).map(|(it, _)| it));
        state.candidates.retain(|sandbox| sandbox.strong_count() > 0);
        if state.next_search.is_some_and(|at| now < at) {
            return;
        }
        let is_large = |sandbox: &Arc<OwnedCgroup>| {
            sandbox.memory_bytes().is_ok_and(|used| used > half && used - half > sandbox.cached_file_bytes())
        };
        let mut candidates = state.candidates.iter().filter_map(Weak::upgrade);
        let large = if largest_tenant_bytes > half { candidates.find(is_large) } else { None };
        let is_over = |(victim, seen_at): &mut (Weak<OwnedCgroup>, Instant)| match &large {
            Some(large) => !victim.ptr_eq(&Arc::downgrade(large)),
            None => now > *seen_at + KEEP_TIME,
        };
        if let Some(former) = state.victim.take_if(is_over).and_then(|(former, _)| former.upgrade()) {
            replace_scores(&former, VICTIM_SCORE, *USUAL_SCORE);
        }
        if let Some(large) = large {
            replace_scores(&large, *USUAL_SCORE, VICTIM_SCORE);
            state.victim = Some((Arc::downgrade(&large), now));
        }
        state.next_search = Some(now + (thread_cpu_time() - cpu_before) * PAUSE_PER_SEARCH_TIME);
    }
}

fn replace_scores(sandbox: &OwnedCgroup, from: i32, to: i32) {
    for pid in sandbox.members().into_iter().flatten() {
        // It may have ended, or have hidden its files from a worker without root.
        _ = replace_score(pid, from, to);
    }
}

/// Inits have neither score, and nor has a stranger that has been given the pid meanwhile.
fn replace_score(pid: Pid, from: i32, to: i32) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(format!("/proc/{pid}/oom_score_adj"))?;
    let mut score = String::new();
    file.read_to_string(&mut score)?;
    if score.trim().parse() == Ok(from) { file.write_all(to.to_string().as_bytes()) } else { Ok(()) }
}
