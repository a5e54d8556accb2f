//! The guard's two children, which kill single sandboxes. Each way of doing that can block, so each tries one.
//!
//! What little they allocate fits the heap that they locked as they began.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::{Arguments, Sweep, Table};

#[derive(Clone, Copy)]
pub(super) enum Killer {
    /// Has the kernel kill the cgroup, which waits for the lock on all cgroups.
    AtOnce,
    /// Forbids forks and signals each member, which waits for processes that are slow to die.
    OneByOne,
}

/// The progress with one order, which is known by its deadline.
#[derive(Clone, Copy, Default)]
struct Attempt {
    deadline: u64,
    sweep: Option<Sweep>,
}

impl Killer {
    pub const BOTH: [Self; 2] = [Self::AtOnce, Self::OneByOne];

    pub fn serve(self, table: Table, deadlines: &[AtomicU64], mut bell: &File, roots: &Arguments) -> ! {
        let mut attempts = vec![Attempt::default(); deadlines.len()];
        loop {
            let mut is_idle = true;
            for (index, (slot, attempt)) in deadlines.iter().zip(&mut attempts).enumerate() {
                let deadline @ 1.. = slot.load(SeqCst) else { continue };
                let Some(cgroup) = table.claimed_cgroup(index) else { continue };
                if slot.load(SeqCst) != deadline {
                    continue;
                }
                if attempt.deadline != deadline {
                    *attempt = Attempt { deadline, sweep: None };
                }
                match self.try_to_kill(roots, cgroup.as_ref(), attempt) {
                    Ok(true) => _ = slot.compare_exchange(deadline, 0, SeqCst, SeqCst),
                    Ok(false) | Err(_) => is_idle = false,
                }
            }
            if is_idle {
                _ = bell.read(&mut [0; 8]);
            } else {
                std::thread::sleep(Sweep::ROUND);
            }
        }
    }

    /// Returns whether nothing in the cgroup can run again.
    fn try_to_kill(self, roots: &Arguments, cgroup: &Path, attempt: &mut Attempt) -> io::Result<bool> {
        let write = |root: &Path, file, value| {
            File::options().write(true).open(root.join(cgroup).join(file))?.write_all(value)
        };
        match self {
            Self::AtOnce => write(&roots.unified, "cgroup.kill", b"1").map(|()| true),
            Self::OneByOne => {
                if attempt.sweep.is_none() {
                    write(&roots.pids, "pids.max", b"0")?;
                }
                attempt.sweep.get_or_insert_default().kill_members(&roots.unified.join(cgroup))
            }
        }
    }
}
