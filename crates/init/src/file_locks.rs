//! The locks that init takes for its sandbox.
//!
//! - `flock` on the files that sandboxes share: the code, the runtime's image and the devices, which are all mounted read-only.
//!   The kernel's lock would be refused to every other sandbox, of any tenant. So init keeps these locks for its own alone.
//! - An open file's own byte-range locks. They outlast its descriptors, so [the worker](linux::locks) could not count them later.

use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io, thread};

use libc::{LOCK_EX, LOCK_NB, LOCK_SH, LOCK_UN};
use linux::sys;
use rustix::fs::{FileType, StatVfsMountFlags, fstat, fstatvfs};
use rustix::io::Errno;
use rustix::process::Pid;

use crate::lock_count::{LockCount, MAX_EXTRA_RANGES};

/// Each takes one of init's descriptors.
const MAX_LOCKS: usize = 128;
/// Init is not told when a file is closed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct FileLocks {
    shared: Mutex<Vec<Lock>>,
    extra_ranges: Mutex<LockCount>,
}

struct Lock {
    /// The open file that holds it, for as long as the tenant has a descriptor of that.
    file: OwnedFd,
    inode: (u64, u64),
    is_exclusive: bool,
}

pub fn is_shared(file: impl AsFd) -> bool {
    fstatvfs(file).is_ok_and(|mount| mount.f_flag.contains(StatVfsMountFlags::RDONLY))
}

impl FileLocks {
    /// Does what `flock(file, operation)` would for the thread `caller`, and so may block.
    pub fn flock(&self, caller: Pid, file: OwnedFd, operation: i32) -> io::Result<()> {
        if ![LOCK_SH, LOCK_EX, LOCK_UN].contains(&(operation & !LOCK_NB)) {
            return Err(Errno::INVAL.into());
        }
        let status = fstat(&file)?;
        let (inode, is_exclusive) = ((status.st_dev, status.st_ino), operation & LOCK_EX != 0);
        let conflicts = |other: &Lock| other.inode == inode && (is_exclusive || other.is_exclusive);
        // A template finds its locks in `fdinfo`. Nobody can take a write lock on these files, so a read lock is in nobody's way.
        let show = |file: &OwnedFd, kind: i32| {
            let mut whole_file = [0; size_of::<libc::flock>()];
            whole_file[..2].copy_from_slice(&(kind as i16).to_ne_bytes());
            if FileType::from_raw_mode(status.st_mode) != FileType::CharacterDevice {
                let _ = sys::set_lock(file, &whole_file);
            }
        };
        show(&file, libc::F_UNLCK);
        loop {
            let mut locks = self.shared.lock().expect("nothing here panics");
            // As in the kernel, converting a lock first gives it up.
            locks.retain(|lock| !sys::is_same_open_file(&lock.file, Pid::INIT, file.as_raw_fd()));
            if operation & LOCK_UN != 0 {
                return Ok(());
            }
            let is_full = locks.len() == MAX_LOCKS;
            locks.retain(|lock| !(is_full || conflicts(lock)) || is_open_in_sandbox(&lock.file));
            if locks.len() == MAX_LOCKS {
                return Err(Errno::NOLCK.into());
            }
            if !locks.iter().any(conflicts) {
                show(&file, libc::F_RDLCK);
                locks.push(Lock { file, inode, is_exclusive });
                return Ok(());
            }
            drop(locks);
            if operation & LOCK_NB != 0 {
                return Err(Errno::WOULDBLOCK.into());
            }
            pause(caller)?;
        }
    }

    /// Does what `F_OFD_SETLK` or `F_OFD_SETLKW` would for the thread `caller`.
    pub fn lock_range(
        &self,
        caller: Pid,
        file: &OwnedFd,
        lock: &[u8; size_of::<libc::flock>()],
        waits: bool,
    ) -> io::Result<()> {
        loop {
            match self.try_lock_range(file, lock) {
                Err(error) if waits && error.kind() == io::ErrorKind::WouldBlock => pause(caller)?,
                result => return result,
            }
        }
    }

    fn try_lock_range(&self, file: &OwnedFd, lock: &[u8; size_of::<libc::flock>()]) -> io::Result<()> {
        let mut extra = self.extra_ranges.lock().expect("nothing here panics");
        let list = || fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()));
        let count = |listed: &str| listed.matches(" OFDLCK ").count();
        let listed = list()?;
        let before = count(&listed);
        // Even an unlock can add a range, by splitting one. But programs rarely check for its failure, so it has more room.
        let is_unlock = lock[..2] == (libc::F_UNLCK as i16).to_ne_bytes();
        let limit = MAX_EXTRA_RANGES * if is_unlock { 2 } else { 1 };
        if extra.current() >= limit && before > 0 && !adds_no_range(lock, is_unlock, &listed) {
            return Err(Errno::NOLCK.into());
        }
        sys::set_lock(file, lock)?;
        // One call adds two at most.
        let after = list().map_or(before + 2, |listed| count(&listed));
        extra.change(file, before, after);
        Ok(())
    }
}

/// Whether it unlocks up to the end of the file, or names exactly one of the ranges that are `listed`.
fn adds_no_range(lock: &[u8; size_of::<libc::flock>()], is_unlock: bool, listed: &str) -> bool {
    let [start, length] = [offset_of!(libc::flock, l_start), offset_of!(libc::flock, l_len)]
        .map(|offset| i128::from(i64::from_ne_bytes(std::array::from_fn(|index| lock[offset + index]))));
    let is_absolute = lock[offset_of!(libc::flock, l_whence)..][..2] == [0; 2];
    let range =
        if length == 0 { format!(" {start} EOF") } else { format!(" {start} {}", start + length - 1) };
    let is_held = listed.lines().any(|line| line.contains(" OFDLCK ") && line.ends_with(&range));
    (is_unlock && length == 0) || (is_absolute && is_held)
}

/// Programs limit their wait with a signal, and the kernel does not interrupt a call that init has taken up.
fn pause(caller: Pid) -> io::Result<()> {
    /// The kernel makes the call again after the handler if that has `SA_RESTART`, and else fails it with `EINTR`.
    const ERESTARTSYS: i32 = 512;
    thread::sleep(POLL_INTERVAL);
    if was_signalled(caller)? { Err(io::Error::from_raw_os_error(ERESTARTSYS)) } else { Ok(()) }
}

fn is_open_in_sandbox(file: &OwnedFd) -> bool {
    let numbers_in = |folder: String| {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok())
    };
    let mut processes = numbers_in("/proc".into()).filter_map(Pid::from_raw).filter(|pid| !pid.is_init());
    processes
        .any(|pid| numbers_in(format!("/proc/{pid}/fdinfo")).any(|fd| sys::is_same_open_file(file, pid, fd)))
}

/// A signal for the whole process wakes one thread, and only for that does the kernel translate `ERESTARTSYS`. One that
/// waits for init then goes back to sleep uninterruptibly, which tells it from the others.
fn was_signalled(thread: Pid) -> io::Result<bool> {
    let status = fs::read(format!("/proc/{thread}/status"))?;
    let status = String::from_utf8_lossy(&status);
    let mask = |label| {
        let digits = status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default();
        u64::from_str_radix(digits.trim(), 16).unwrap_or(0)
    };
    let is_pending = (mask("SigPnd:") | mask("ShdPnd:")) & !mask("SigBlk:") != 0;
    Ok(is_pending && status.lines().any(|line| line.starts_with("State:\tD")))
}
