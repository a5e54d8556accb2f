//! Points the OOM killer at the tenant that fills the worker.
//!
//! A small tenant may grow by more than is available, because the largest owes it memory. Left alone, the kernel would then
//! kill the largest process, which is the small tenant's if the other has split its memory among many. So that one's processes
//! get a higher `oom_score_adj`. Their children inherit it, and a sandbox can't change it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use rustix::process::Pid;

use crate::cgroup::OwnedCgroup;
use crate::thread_share::thread_cpu_time;

/// In thousandths of all memory. So tenants' processes go before the platform's, and the victim's before any smaller tenant's.
pub(crate) const USUAL_SCORE: &str = "500";
const VICTIM_SCORE: &str = "1000";
/// A tenant that lets go of its memory may take it again at once, so it stays the victim for this long, unless another is.
const KEEP_TIME: Duration = Duration::from_secs(10);
/// A tenant can have thousands of processes, so the pause after visiting them is this many times as long as that took.
const PAUSE_PER_VISIT_TIME: u32 = 50;

#[derive(Default)]
pub(crate) struct OomVictim(Mutex<Option<Victim>>);

struct Victim {
    tenant: Weak<OwnedCgroup>,
    chosen_at: Instant,
    next_visit: Instant,
}

impl OomVictim {
    /// It blocks, unless another call is under way.
    pub fn choose(&self, tenant: Option<Arc<OwnedCgroup>>) {
        let Ok(mut current) = self.0.try_lock() else { return };
        let now = Instant::now();
        let is_over = |victim: &mut Victim| match &tenant {
            Some(tenant) => !victim.tenant.ptr_eq(&Arc::downgrade(tenant)),
            None => now > victim.chosen_at + KEEP_TIME,
        };
        if let Some(former) = current.take_if(is_over) {
            former.tenant.upgrade().inspect(|tenant| visit(tenant, VICTIM_SCORE, USUAL_SCORE));
        }
        let Some(tenant) = tenant else { return };
        let new = Victim { tenant: Arc::downgrade(&tenant), chosen_at: now, next_visit: now };
        let victim = current.get_or_insert(new);
        victim.chosen_at = now;
        if now >= victim.next_visit {
            let cpu_before = thread_cpu_time();
            visit(&tenant, USUAL_SCORE, VICTIM_SCORE);
            victim.next_visit = now + (thread_cpu_time() - cpu_before) * PAUSE_PER_VISIT_TIME;
        }
    }
}

fn visit(tenant: &OwnedCgroup, from: &str, to: &str) {
    for pid in tenant.sandboxes().iter().flat_map(|sandbox| sandbox.members()).flatten() {
        // It may have ended.
        _ = replace_score(pid, from, to);
    }
}

/// Inits have neither score, and nor has a stranger that has been given the pid meanwhile.
fn replace_score(pid: Pid, from: &str, to: &str) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(format!("/proc/{pid}/oom_score_adj"))?;
    let mut score = String::new();
    file.read_to_string(&mut score)?;
    if score.trim() == from { file.write_all(to.as_bytes()) } else { Ok(()) }
}
