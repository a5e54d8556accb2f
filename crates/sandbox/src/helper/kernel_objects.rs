//! Limits on how many of some kernel objects a sandbox may have, because Linux charges their memory to no cgroup.
//!
//! A socket has several such queues: a connection that is not yet accepted, an unfinished datagram, errors. The filter keeps
//! each small, and this bounds their number. [`socket_audit`](crate::socket_audit) looks for what is left.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering};

use rustix::io::{Errno, fcntl_dupfd_cloexec};

use crate::sock_diag;
use crate::sys::{self, Intercepted};

/// One for each 128 KB, which is the size of a connection's buffer until it is accepted.
const SOCKETS_PER_MB: u64 = 8;
/// For init's own, and for the runtime's.
const SPARE_SOCKETS: u64 = 64;
/// Each takes 192 bytes, and a sandbox has up to 256 processes.
const MAX_LOCKS_PER_PROCESS: usize = 2048;
/// A process's locks are counted at one call in so many, which it can't foresee. A call adds two at most.
const CALLS_PER_LOCK_COUNT: u32 = 256;
/// A process could otherwise escape every count by being killed during it, and leave its locks to another.
const MAX_FAILED_LOCK_COUNTS: u32 = 16;

/// Where init keeps a sandbox's `/proc/net/sockstat` and `sock_diag` socket, so that the worker can borrow them.
pub const SOCKSTAT_FD: RawFd = 62;
pub const SOCK_DIAG_FD: RawFd = 63;

/// Opens those two for the caller's network. `proc` is its folder in `/proc`.
pub fn open_network_figures(proc: &File) -> io::Result<[OwnedFd; 2]> {
    let flags = rustix::fs::OFlags::RDONLY | rustix::fs::OFlags::CLOEXEC;
    Ok([rustix::fs::openat(proc, "net/sockstat", flags, rustix::fs::Mode::empty())?, sock_diag::open()?])
}

/// All sockets of one network that the kernel has not yet freed, whether or not they have descriptors.
pub fn count_sockets(sockstat: &File) -> io::Result<u64> {
    let mut text = [0; 64];
    sockstat.read_at(&mut text, 0)?;
    let count = String::from_utf8_lossy(&text).split_whitespace().nth(2).and_then(|used| used.parse().ok());
    Ok(count.ok_or(Errno::PROTO)?)
}

pub struct KernelObjects {
    sockstat: File,
    _sock_diag: OwnedFd,
    max_sockets: u64,
    failed_lock_counts: AtomicU32,
}

impl KernelObjects {
    pub fn new([sockstat, sock_diag]: [OwnedFd; 2], memory_mb: u32) -> io::Result<Self> {
        let move_to = |fd, number| match fcntl_dupfd_cloexec(fd, number)? {
            moved if moved.as_raw_fd() == number => Ok(moved),
            _ => Err(Errno::BUSY),
        };
        Ok(Self {
            sockstat: move_to(sockstat, SOCKSTAT_FD)?.into(),
            _sock_diag: move_to(sock_diag, SOCK_DIAG_FD)?,
            max_sockets: u64::from(memory_mb) * SOCKETS_PER_MB + SPARE_SOCKETS,
            failed_lock_counts: 0.into(),
        })
    }

    pub fn check_room_for_socket(&self) -> io::Result<()> {
        if count_sockets(&self.sockstat)? < self.max_sockets { Ok(()) } else { Err(Errno::NOBUFS.into()) }
    }

    /// Lets the call go on, or kills the sandbox. Refusing would do no good, since most calls are not counted.
    pub fn count_locks(&self, calls: &Intercepted, call: &libc::seccomp_notif) {
        let is_over = has_too_many_locks(call.pid);
        let is_counted = matches!(is_over, Ok(false)) && calls.let_through(call.id);
        if matches!(is_over, Ok(true))
            || (!is_counted
                && self.failed_lock_counts.fetch_add(1, Ordering::Relaxed) >= MAX_FAILED_LOCK_COUNTS)
        {
            sys::kill_all_others();
            let _ =
                writeln!(io::stderr(), "Killed: a process may hold {MAX_LOCKS_PER_PROCESS} byte-range locks");
        } else if !is_counted {
            calls.let_through(call.id);
        }
    }
}

/// Whether it sets or clears a process's byte-range lock. Clearing can split one in two.
pub fn is_process_lock(call: &libc::seccomp_notif) -> bool {
    libc::c_long::from(call.data.nr) == libc::SYS_fcntl
        && matches!(call.data.args[1] as i32, libc::F_SETLK | libc::F_SETLKW)
}

/// Returns true for most calls about locks, and has then answered them.
pub fn passes_uncounted(calls: &Intercepted, call: &libc::seccomp_notif) -> bool {
    let passes = is_process_lock(call) && !rand::random_ratio(1, CALLS_PER_LOCK_COUNT);
    if passes {
        calls.let_through(call.id);
    }
    passes
}

/// They are all listed with its descriptors, because closing any descriptor of a file ends the process's locks on it.
fn has_too_many_locks(thread: u32) -> io::Result<bool> {
    let mut locks = HashSet::new();
    for descriptor in fs::read_dir(format!("/proc/{thread}/fdinfo"))? {
        let info = match File::open(descriptor?.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            info => BufReader::new(info?),
        };
        for line in info.lines().map_while(Result::ok) {
            // Copies of a descriptor list the same locks.
            locks.extend(line.split_once(" POSIX ").map(|(_, lock)| lock.to_owned()));
            if locks.len() > MAX_LOCKS_PER_PROCESS {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
