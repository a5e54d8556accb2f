//! The guard's calls to the C library. It is compiled without the `libc` crate, so they are declared here, as 64-bit Linux has them.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_long, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

const _: () =
    assert!(cfg!(any(target_arch = "x86_64", target_arch = "aarch64")), "check this file's numbers");

const SIGKILL: c_int = 9;
const SIGCHLD: c_int = 17;
const SIGCONT: c_int = 18;
const CLOCK_MONOTONIC: c_int = 1;
const CLOCK_BOOTTIME: c_int = 7;
const ENOENT: i32 = 2;
const ESRCH: i32 = 3;
const EINVAL: i32 = 22;
const POLLIN: i16 = 1;
const POLLRDHUP: i16 = 0x2000;
const PROT_READ_WRITE: c_int = 3;
const MAP_SHARED: c_int = 1;
const MAP_ANONYMOUS: c_int = 0x20;
const MCL_CURRENT_AND_FUTURE: c_int = 3;
const WNOHANG: c_int = 1;
const SYS_PIDFD_SEND_SIGNAL: c_long = 424;
const SYS_PIDFD_OPEN: c_long = 434;

#[repr(C)]
#[derive(Default)]
struct Timespec {
    seconds: i64,
    nanoseconds: i64,
}

#[repr(C)]
struct PollFd {
    fd: c_int,
    events: i16,
    returned_events: i16,
}

#[repr(C)]
#[derive(Default)]
struct SigEvent {
    value: usize,
    signal: c_int,
    /// Zero asks for a signal.
    notify: c_int,
    padding: [u64; 6],
}

mod c {
    use super::{PollFd, SigEvent, Timespec, c_int, c_long, c_void};

    unsafe extern "C" {
        pub safe fn _exit(status: c_int) -> !;
        pub safe fn __errno_location() -> *mut c_int;
        pub safe fn clock_gettime(clock: c_int, time: &mut Timespec) -> c_int;
        pub safe fn eventfd(count: u32, flags: c_int) -> c_int;
        pub safe fn kill(pid: c_int, signal: c_int) -> c_int;
        pub safe fn mlockall(flags: c_int) -> c_int;
        pub safe fn sched_getparam(pid: c_int, priority: &mut c_int) -> c_int;
        pub safe fn sched_setparam(pid: c_int, priority: &c_int) -> c_int;
        pub safe fn timer_create(clock: c_int, event: &SigEvent, timer: &mut usize) -> c_int;
        pub safe fn waitpid(pid: c_int, status: &mut c_int, options: c_int) -> c_int;
        pub fn fork() -> c_int;
        pub fn mmap(
            at: *mut c_void,
            bytes: usize,
            access: c_int,
            flags: c_int,
            fd: c_int,
            from: i64,
        ) -> *mut c_void;
        pub fn poll(fds: *mut PollFd, count: u64, milliseconds: c_int) -> c_int;
        pub fn signal(signal: c_int, handler: extern "C" fn(c_int)) -> usize;
        pub fn syscall(number: c_long, ...) -> c_long;
        pub fn timer_settime(
            timer: usize,
            flags: c_int,
            interval_and_delay: &[Timespec; 2],
            old: *mut c_void,
        ) -> c_int;
    }
}

/// Signals every other process of this pid namespace, and of those within it. No fork slips past that.
pub(super) fn kill_namespace_and_exit(status: i32) -> ! {
    assert_eq!(std::process::id(), 1, "this would kill strangers");
    c::kill(-1, SIGKILL);
    c::_exit(status)
}

/// Makes every page resident for good. False if `RLIMIT_MEMLOCK` forbids it.
pub(super) fn lock_memory() -> bool {
    c::mlockall(MCL_CURRENT_AND_FUTURE) == 0
}

/// If this process runs in real time, lets its parent preempt it.
pub(super) fn step_down_in_priority() {
    let mut priority = 0;
    c::sched_getparam(0, &mut priority);
    c::sched_setparam(0, &(priority - 1));
}

/// `CLOCK_BOOTTIME`.
pub(super) fn now() -> Duration {
    let mut time = Timespec::default();
    c::clock_gettime(CLOCK_BOOTTIME, &mut time);
    Duration::new(time.seconds as u64, time.nanoseconds as u32)
}

pub(super) struct Woken([PollFd; 2]);

/// Waits until `timer` is readable, the standard input hangs up, a signal comes or the time is over.
pub(super) fn wait(timer: BorrowedFd, time: Duration) -> Woken {
    let mut fds = [(0, POLLRDHUP), (timer.as_raw_fd(), POLLIN)].map(|(fd, events)| PollFd {
        fd,
        events,
        returned_events: 0,
    });
    // SAFETY: the kernel writes only within the array, whose length it is told.
    unsafe { c::poll(fds.as_mut_ptr(), fds.len() as u64, time.as_micros().div_ceil(1000) as c_int) };
    Woken(fds)
}

impl Woken {
    pub fn has_input_hung_up(&self) -> bool {
        self.0[0].returned_events != 0
    }
}

/// Makes that interrupt [`wait`].
pub(super) fn wake_when_a_child_ends() {
    extern "C" fn do_nothing(_: c_int) {}
    // SAFETY: the handler does nothing.
    unsafe { c::signal(SIGCHLD, do_nothing) };
}

pub(super) fn has_a_child_ended() -> bool {
    c::waitpid(-1, &mut 0, WNOHANG) > 0
}

pub(super) struct Forked(c_int);

/// The caller must have only one thread.
pub(super) fn fork() -> io::Result<Forked> {
    // SAFETY: with one thread the child inherits no lock that is held.
    check(unsafe { c::fork() }).map(Forked)
}

impl Forked {
    pub fn is_child(&self) -> bool {
        self.0 == 0
    }
}

/// A descriptor that the last program left open, and that nothing else here owns.
pub(super) fn inherited(number: RawFd) -> File {
    // SAFETY: the command line names each once.
    unsafe { File::from_raw_fd(number) }
}

/// An `eventfd`. Unlike a pipe, it needs no memory to be written to.
pub(super) fn bell() -> io::Result<File> {
    // SAFETY: the descriptor is new.
    check(c::eventfd(0, 0)).map(|number| unsafe { File::from_raw_fd(number) })
}

/// The file must be sealed against shrinking.
pub(super) fn map_words(file: &File) -> io::Result<&'static [AtomicU32]> {
    let bytes = file.metadata()?.len() as usize;
    let start = map(bytes, MAP_SHARED, file.as_raw_fd())?;
    // SAFETY: the mapping is aligned and is never removed, and any bits are a valid word.
    Ok(unsafe { std::slice::from_raw_parts(start.cast(), bytes / size_of::<AtomicU32>()) })
}

/// Zeroes, which later forks share with this process.
pub(super) fn share_with_children(count: usize) -> io::Result<&'static [AtomicU64]> {
    let start = map(count * size_of::<AtomicU64>(), MAP_SHARED | MAP_ANONYMOUS, -1)?;
    // SAFETY: the mapping is aligned and is never removed, and any bits are a valid word.
    Ok(unsafe { std::slice::from_raw_parts(start.cast(), count) })
}

fn map(bytes: usize, flags: c_int, fd: RawFd) -> io::Result<*mut c_void> {
    // SAFETY: the kernel picks an unused address.
    let start = unsafe { c::mmap(null_mut(), bytes, PROT_READ_WRITE, flags, fd, 0) };
    check(start.addr() as isize).map(|_| start)
}

/// A pidfd, or `None` if there is no such process any more.
pub(super) fn open_process(pid: i32) -> io::Result<Option<OwnedFd>> {
    // SAFETY: it takes only integers.
    match check(unsafe { c::syscall(SYS_PIDFD_OPEN, c_long::from(pid), 0_i64) }) {
        // SAFETY: the descriptor is new.
        Ok(number) => Ok(Some(unsafe { OwnedFd::from_raw_fd(number as RawFd) })),
        Err(error) if matches!(error.raw_os_error(), Some(ESRCH | EINVAL | ENOENT)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// It fails only if the process has ended.
pub(super) fn kill_process(pidfd: &OwnedFd) {
    let [pidfd, signal] = [pidfd.as_raw_fd(), SIGKILL].map(c_long::from);
    // SAFETY: its only pointer is null.
    unsafe { c::syscall(SYS_PIDFD_SEND_SIGNAL, pidfd, signal, 0_i64, 0_i64) };
}

/// Has the kernel send this process `SIGCONT` for ever, so that a stop is undone within `period`.
///
/// One periodic timer is not enough. A `SIGSTOP` discards a pending `SIGCONT`, and a timer is re-armed only when
/// its signal is delivered. So there are several, due one, two, four and more periods after the last delivery.
/// A stop that discards the first one's signal is undone by the second, and so on for a starved process.
pub fn keep_continuing(period: Duration) -> io::Result<()> {
    /// Each timer's ID and delay. The last delay is over half a million periods.
    static TIMERS: OnceLock<[(usize, Duration); 20]> = OnceLock::new();

    extern "C" fn restart_timers(_: c_int) {
        // SAFETY: `timer_settime` may be called in a signal handler, and `errno` is put back. In a forked
        // child, which inherits the handler and no timers, the calls just fail.
        unsafe {
            let errno = *c::__errno_location();
            for (timer, delay) in TIMERS.get().into_iter().flatten() {
                let delay =
                    Timespec { seconds: delay.as_secs() as i64, nanoseconds: delay.subsec_nanos().into() };
                c::timer_settime(*timer, 0, &[Timespec::default(), delay], null_mut());
            }
            *c::__errno_location() = errno;
        }
    }

    let mut timers = std::array::from_fn(|doublings| (0, period * (1 << doublings)));
    for (id, _) in &mut timers {
        check(c::timer_create(CLOCK_MONOTONIC, &SigEvent { signal: SIGCONT, ..SigEvent::default() }, id))?;
    }
    // SAFETY: the handler is safe, as it says.
    unsafe { c::signal(SIGCONT, restart_timers) };
    TIMERS.set(timers).map_err(|_| io::ErrorKind::AlreadyExists)?;
    restart_timers(SIGCONT);
    Ok(())
}

fn check<T: Default + PartialOrd>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}

#[cfg(test)]
mod tests {
    use std::mem::zeroed;
    use std::time::Duration;

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::{check, keep_continuing};
    use crate::sys::exit;

    #[test]
    fn a_stop_that_discards_a_pending_sigcont_is_undone_too() {
        // SAFETY: the child makes only system calls, and all zeroes is the empty set.
        let child = unsafe {
            let child = check(libc::fork()).unwrap();
            if child == 0 {
                // A blocked signal stays pending, as it does for a process that is waiting for a CPU.
                let (mut blocked, mut pending) = zeroed();
                libc::sigaddset(&mut blocked, libc::SIGCONT);
                libc::sigprocmask(libc::SIG_BLOCK, &blocked, std::ptr::null_mut());
                keep_continuing(Duration::from_millis(20)).unwrap_or_else(|_| exit(1));
                while libc::sigismember(&pending, libc::SIGCONT) == 0 {
                    libc::sigpending(&mut pending);
                }
                libc::raise(libc::SIGSTOP);
                exit(0);
            }
            Pid::from_raw(child).unwrap()
        };
        let ended = (0..2000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            waitpid(Some(child), WaitOptions::NOHANG).unwrap()
        });
        let Some((_, status)) = ended else {
            kill_process(child, Signal::KILL).unwrap();
            panic!("the process stayed stopped");
        };
        assert_eq!(status.exit_status(), Some(0));
    }
}
