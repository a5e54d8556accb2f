//! Lending a process the means to join a cgroup, and finding out whether it has given them back.
//!
//! Moving a process from outside can hold the kernel's cgroup lock for tens of milliseconds, during which no sandbox
//! can be thawed. So a clone moves itself, by writing to files that the worker has opened for it.

use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use anyhow::Context;
use rustix::event::epoll;

use super::{Cgroup, read};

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
