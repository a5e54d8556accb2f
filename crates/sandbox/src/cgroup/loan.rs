//! Lending a process the means to join a cgroup, and finding out whether it has given them back.
//!
//! Moving a process from outside can hold the kernel's cgroup lock for tens of milliseconds, during which no sandbox
//! can be thawed. On recent kernels a process that moves itself does not wait, so there a clone writes to files that
//! the worker has opened for it. Elsewhere the files go no further than the clone's init, which is our own code.

use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use anyhow::Context;
use rustix::event::epoll;

use super::{Cgroup, read};

/// The oldest kernel on which we have seen a process move itself without the wait. Linux 6.1 waits either way.
const MIN_KERNEL_FOR_LOANS: (u32, u32) = (7, 3);

/// Whether clones should move themselves, unless the operator has chosen. Tenant code that has a cgroup's files can hold
/// the kernel's cgroup lock, so it gets them only where a move from outside is slower.
pub fn lends_by_default(rootless: bool) -> bool {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    // Without root the tenant's user owns the files, and could open them again in ways that a `Loan` does not see.
    !rootless && is_quicker_to_lend(&read("/proc/sys/kernel/osrelease"), &read("/proc/self/mounts"))
}

fn is_quicker_to_lend(release: &str, mounts: &str) -> bool {
    let mut numbers = release.split(|letter: char| !letter.is_ascii_digit()).flat_map(str::parse);
    let is_recent = numbers.next().zip(numbers.next()) >= Some(MIN_KERNEL_FOR_LOANS);
    // With this option no move waits.
    is_recent && !mounts.lines().any(|mount| mount.contains(" cgroup2 ") && mount.contains("favordynmods"))
}

/// An epoll set that holds the lent files. The kernel drops a file from it when the last descriptor for that file is
/// closed, in whichever process or socket that was.
pub struct Loan(OwnedFd);

impl Loan {
    pub fn is_returned(&self) -> bool {
        // A cgroup's file is always readable.
        let mut events = [MaybeUninit::uninit()];
        epoll::wait(&self.0, &mut events, Some(&Default::default())).is_ok_and(|(open, _)| open.is_empty())
    }
}

impl Cgroup {
    /// A process with one thread joins by writing `0` to each of the files.
    pub fn lend(&self) -> anyhow::Result<(Loan, Vec<File>)> {
        let set = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let open = |dir: &std::path::Path| {
            let path = dir.join(if dir == self.unified { "cgroup.procs" } else { "tasks" });
            let file = File::options().write(true).open(&path);
            let file = file.with_context(|| format!("opening {}", path.display()))?;
            epoll::add(&set, &file, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
            Ok(file)
        };
        let files = self.dirs().into_iter().map(open).collect::<anyhow::Result<_>>()?;
        Ok((Loan(set), files))
    }

    /// Whether exactly these processes are in it, in every hierarchy. A borrower could have moved others in as well.
    pub fn holds_only(&self, pids: &[u32]) -> anyhow::Result<bool> {
        let mut expected: Vec<_> = pids.iter().map(u32::to_string).collect();
        expected.sort_unstable();
        for dir in self.dirs() {
            let listing = read(dir, "cgroup.procs")?;
            let mut members: Vec<_> = listing.lines().collect();
            members.sort_unstable();
            if members != expected {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::is_quicker_to_lend;

    #[test]
    fn files_are_lent_only_where_that_saves_time() {
        let mounts = |options| format!("cgroup2 /sys/fs/cgroup cgroup2 rw,nsdelegate{options} 0 0\n");
        assert!(is_quicker_to_lend("7.10.1-arch1\n", &mounts("")));
        assert!(!is_quicker_to_lend("7.10.1-arch1\n", &mounts(",favordynmods")));
        assert!(!is_quicker_to_lend("6.1.0-60-cloud-amd64\n", &mounts("")));
    }
}
