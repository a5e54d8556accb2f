//! How many byte-range locks a sandbox's open files have, beyond the one each that they are charged enough memory for.
//!
//! Init is not told when a file is closed, and a mapping keeps a closed file's locks alive. So locks that were never unlocked are
//! forgotten only when the kernel says that their file has none at all.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{FileType, Mode, OFlags, fstat};
use rustix::process::{FlockType, fcntl_getlk};

pub const MAX_EXTRA_RANGES: usize = 10_000;
/// Watching keeps a deleted file's space in use until the next lock, so it begins only when the count gets high.
const WATCHED_FROM: usize = MAX_EXTRA_RANGES / 10;
/// Each takes one of init's descriptors.
const MAX_WATCHED: usize = 64;

#[derive(Default)]
pub struct LockCount {
    total: usize,
    /// By device and inode: an open file of init's own, and that inode's part of the total.
    watched: HashMap<(u64, u64), (OwnedFd, usize)>,
}

impl LockCount {
    pub fn current(&mut self) -> usize {
        let has_no_locks =
            |file: &OwnedFd| matches!(fcntl_getlk(file, &FlockType::WriteLock.into()), Ok(None));
        for (_, (_, part)) in self.watched.extract_if(|_, (file, _)| has_no_locks(file)) {
            self.total = self.total.saturating_sub(part);
        }
        self.total
    }

    /// Records that an open file had so many ranges, and now has so many.
    pub fn change(&mut self, file: &OwnedFd, before: usize, after: usize) {
        let changed =
            |count: usize| (count + after.saturating_sub(1)).saturating_sub(before.saturating_sub(1));
        self.total = changed(self.total);
        let Ok(status) = fstat(file) else { return };
        let inode = (status.st_dev, status.st_ino);
        if let Some((_, part)) = self.watched.get_mut(&inode) {
            *part = changed(*part);
        } else if changed(0) > 0
            && self.total > WATCHED_FROM
            && self.watched.len() < MAX_WATCHED
            && FileType::from_raw_mode(status.st_mode) == FileType::RegularFile
            && let Ok(own) = reopen(file)
        {
            self.watched.insert(inode, (own, changed(0)));
        }
    }
}

fn reopen(file: &OwnedFd) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(
        format!("/proc/self/fd/{}", file.as_raw_fd()),
        OFlags::RDONLY | OFlags::CLOEXEC,
        Mode::empty(),
    )
}
