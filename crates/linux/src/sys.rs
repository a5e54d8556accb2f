//! Safe forms of the system calls that `rustix` lacks.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::mem::zeroed;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::process::{Pid, WaitOptions, waitpid};
use rustix::thread::UnshareFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Lets the event loop wait until `fd` is readable.
pub fn watch(fd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open for as long as it is held.
    Ok(unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }?)
}

/// How long ago a connection last carried data, or was made if it has carried none. Each may be a tick of the kernel's off.
pub struct TcpAges {
    pub received: Duration,
    pub sent: Duration,
}

pub fn tcp_ages(socket: RawFd) -> io::Result<TcpAges> {
    let (info, age) = (tcp_info(socket)?, |ms: u32| Duration::from_millis(ms.into()));
    Ok(TcpAges { received: age(info.tcpi_last_data_recv), sent: age(info.tcpi_last_data_sent) })
}

/// Of the bytes that have been written to a connection.
#[derive(Default)]
pub struct TcpDelivery {
    pub acknowledged: u64,
    pub unsent: u32,
}

pub fn tcp_delivery(socket: RawFd) -> io::Result<TcpDelivery> {
    tcp_info(socket)
        .map(|it| TcpDelivery { acknowledged: it.tcpi_bytes_acked, unsent: it.tcpi_notsent_bytes })
}

fn tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: the structure is all integers.
    let mut info: libc::tcp_info = unsafe { zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
    // SAFETY: the kernel writes at most `length` bytes, and changes nothing, whatever the descriptor is.
    check(unsafe { libc::getsockopt(socket, level, name, (&raw mut info).cast(), &raw mut length) })?;
    Ok(info)
}

/// Runs `child` in a new process, which has no descriptors but the standard three and `keep`.
/// The caller must have only one thread.
pub fn fork(
    namespaces: UnshareFlags,
    cgroup: Option<&File>,
    keep: &[RawFd],
    child: impl FnOnce(),
) -> io::Result<Pid> {
    fork_as(None, namespaces, cgroup, keep, child)
}

/// Runs `step` in a new process, as [`fork`] does, and waits for it. A pid that is chosen does not change which one comes next.
pub fn in_child(pid: Option<i32>, keep: &[RawFd], step: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let run = || exit(step().map_or_else(|error| error.raw_os_error().unwrap_or(libc::EIO), |()| 0));
    let child = fork_as(pid, UnshareFlags::empty(), None, keep, run)?;
    let ended = rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()))?;
    match ended.and_then(|(_, status)| status.exit_status()) {
        Some(0) => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno.unwrap_or(libc::EINTR))),
    }
}

fn fork_as(
    pid: Option<i32>,
    namespaces: UnshareFlags,
    cgroup: Option<&File>,
    keep: &[RawFd],
    child: impl FnOnce(),
) -> io::Result<Pid> {
    const CLONE_INTO_CGROUP: u64 = 1 << 33;
    // SAFETY: the structure is all integers.
    let mut arguments: libc::clone_args = unsafe { zeroed() };
    arguments.flags = u64::from(namespaces.bits()) | cgroup.map_or(0, |_| CLONE_INTO_CGROUP);
    arguments.cgroup = cgroup.map_or(0, |dir| dir.as_raw_fd() as u64);
    arguments.exit_signal = libc::SIGCHLD as u64;
    if let Some(pid) = &pid {
        (arguments.set_tid, arguments.set_tid_size) = (std::ptr::from_ref(pid) as u64, 1);
    }
    // SAFETY: no flag shares memory, and with one thread the child inherits no lock that is held.
    let pid =
        check(unsafe { libc::syscall(libc::SYS_clone3, &raw const arguments, size_of_val(&arguments)) })?;
    if let Some(pid) = Pid::from_raw(pid as i32) {
        return Ok(pid);
    }
    close_all_but(keep);
    // Unwinding would run the parent's destructors, on descriptors that have just been closed.
    let finished = std::panic::catch_unwind(std::panic::AssertUnwindSafe(child));
    exit(finished.is_err().into())
}

fn close_all_but(keep: &[RawFd]) {
    let mut keep: Vec<_> = keep.iter().map(|fd| *fd as u32).chain([u32::MAX]).collect();
    keep.sort_unstable();
    let mut first = 3;
    for kept in keep {
        // SAFETY: these descriptors' owners are in stack frames to which a forked child never returns.
        if first < kept && unsafe { libc::syscall(libc::SYS_close_range, first, kept - 1, 0) } != 0 {
            exit(1);
        }
        first = first.max(kept.saturating_add(1));
    }
}

pub fn exit(code: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}

/// Puts `fd` where the next program will find it. Nothing may use `number`'s old descriptor afterwards.
pub fn pass_on_as(fd: impl AsFd, number: RawFd) -> io::Result<()> {
    // SAFETY: the calls touch no memory.
    check(unsafe { libc::dup2(fd.as_fd().as_raw_fd(), number).min(libc::fcntl(number, libc::F_SETFD, 0)) })
        .map(drop)
}

pub fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    assert!(!namespaces.contains(UnshareFlags::FILES));
    // SAFETY: only a separate table of descriptors could invalidate other threads' handles.
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces) }?)
}

/// Ignoring `SIGCHLD` makes the kernel reap children.
pub fn set_ignored(signal: i32, ignored: bool) {
    // SAFETY: no handler is installed.
    unsafe { libc::signal(signal, if ignored { libc::SIG_IGN } else { libc::SIG_DFL }) };
}

/// Undoes what this process inherited or chose, which the next program would inherit in turn.
pub fn reset_signals() {
    (1..=libc::SIGSYS).for_each(|signal| set_ignored(signal, false));
    // SAFETY: all zeroes is the empty set.
    unsafe { libc::sigprocmask(libc::SIG_SETMASK, &zeroed(), std::ptr::null_mut()) };
}

/// Becomes readable when a child ends.
pub fn child_signals() -> io::Result<File> {
    // SAFETY: all zeroes is the empty set, and the descriptor is new.
    unsafe {
        let mut signals = zeroed();
        libc::sigaddset(&mut signals, libc::SIGCHLD);
        libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
        Ok(File::from_raw_fd(check(libc::signalfd(-1, &signals, libc::SFD_CLOEXEC))?))
    }
}

/// Applies `MOUNT_ATTR_` flags to a mount and all beneath it, and cuts them off from the machine's mounts.
pub fn restrict_mounts(mount: impl AsFd, flags: u64) -> io::Result<()> {
    let change =
        libc::mount_attr { attr_set: flags, attr_clr: 0, propagation: libc::MS_PRIVATE, userns_fd: 0 };
    let (fd, whole_tree) = (mount.as_fd().as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_RECURSIVE);
    // SAFETY: the pointers are valid for the call, and the size is that of `change`.
    check(unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            fd,
            c"".as_ptr(),
            whole_tree,
            &raw const change,
            size_of_val(&change),
        )
    })
    .map(drop)
}

/// For this process and its descendants.
pub fn disable_huge_pages() -> io::Result<()> {
    // SAFETY: it takes only integers.
    check(unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64) }).map(drop)
}

/// Gives this thread and its descendants, sandboxes included, the shortest time slice (since Linux 6.12). With
/// the usual one, an invoke that wakes on the core of a starting sandbox waits milliseconds for it to end.
pub fn shorten_time_slice() -> io::Result<()> {
    // SAFETY: the structure is all integers.
    let mut attributes: libc::sched_attr = unsafe { zeroed() };
    attributes.size = size_of_val(&attributes) as u32;
    attributes.sched_nice = rustix::process::getpriority_process(None)?;
    attributes.sched_runtime = 100_000;
    // SAFETY: the kernel only reads the structure, whose size it is told.
    check(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) }).map(drop)
}

/// Lets this thread and its descendants run before every ordinary process, and before real-time ones of a lower priority.
pub fn run_in_real_time(priority: i32) -> io::Result<()> {
    // SAFETY: the structure is all integers.
    let mut parameters: libc::sched_param = unsafe { zeroed() };
    parameters.sched_priority = priority;
    // SAFETY: the kernel only reads the structure.
    check(unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) }).map(drop)
}

pub fn bring_up_loopback() -> io::Result<()> {
    let socket = std::os::unix::net::UnixDatagram::unbound()?;
    // SAFETY: all zeroes is a valid request.
    let mut request: libc::ifreq = unsafe { zeroed() };
    request.ifr_name[..2].copy_from_slice(&[b'l' as _, b'o' as _]);
    request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
    // SAFETY: this call takes an `ifreq`.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS, &request) }).map(drop)
}

/// Filters this thread's calls and its descendants'. Returns a descriptor if the flags ask for a listener.
pub fn install_filter(program: &[libc::sock_filter], flags: u64) -> io::Result<Option<OwnedFd>> {
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
    // SAFETY: the kernel only reads the program.
    let fd = check(unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    })?;
    // SAFETY: with this flag the result is a new descriptor.
    Ok((flags & libc::SECCOMP_FILTER_FLAG_NEW_LISTENER != 0)
        .then(|| unsafe { OwnedFd::from_raw_fd(fd as RawFd) }))
}

/// The system calls that a filter has handed over. Each caller waits until it is answered.
pub struct Intercepted(pub OwnedFd);

impl Intercepted {
    pub fn next(&self) -> io::Result<libc::seccomp_notif> {
        // SAFETY: the structure is all integers, and is the one that this call fills.
        unsafe {
            let mut call: libc::seccomp_notif = zeroed();
            check(libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call)).map(|_| call)
        }
    }

    /// The kernel never goes on to make the call itself.
    pub fn answer(&self, id: u64, result: io::Result<()>) {
        let error = result.map_or_else(|error| -error.raw_os_error().unwrap_or(libc::EIO), |()| 0);
        let answer = libc::seccomp_notif_resp { id, val: 0, error, flags: 0 };
        // SAFETY: this call takes that structure. It fails only if the caller is gone.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }

    /// Has the kernel make the call, with whatever the caller's memory and descriptors hold by then.
    pub fn let_through(&self, id: u64) {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let answer = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
        // SAFETY: this call takes that structure. It fails only if the caller is gone.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }

    /// Replaces the caller's descriptor `number`.
    pub fn replace(&self, id: u64, number: RawFd, with: impl AsFd, close_on_exec: bool) -> io::Result<()> {
        let request = libc::seccomp_notif_addfd {
            id,
            flags: libc::SECCOMP_ADDFD_FLAG_SETFD as u32,
            srcfd: with.as_fd().as_raw_fd() as u32,
            newfd: number as u32,
            newfd_flags: if close_on_exec { libc::O_CLOEXEC as u32 } else { 0 },
        };
        // SAFETY: this call takes that structure.
        check(unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ADDFD, &request) }).map(drop)
    }
}

/// Waits for one byte on a socket that has `SO_PASSCRED`, and returns its sender's pid. That is zero if the sender is
/// outside this pid namespace, which `rustix` can't represent, and `None` if the other end has closed.
pub fn receive_sender(socket: impl AsFd) -> io::Result<Option<i32>> {
    /// The kernel puts credentials first, so it finds no room for any descriptors and closes them.
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::ucred);
    // SAFETY: the structures are all integers and pointers, and the kernel writes only within the lengths given.
    unsafe {
        let (mut byte, mut control, mut message): (u8, Control, libc::msghdr) = zeroed();
        let mut buffer = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
        (message.msg_iov, message.msg_iovlen) = (&raw mut buffer, 1);
        (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of::<Control>());
        match check(libc::recvmsg(socket.as_fd().as_raw_fd(), &mut message, 0)) {
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => Ok(None),
            length => Ok((length? == 1).then_some(control.1.pid)),
        }
    }
}

/// The pid, in this process's namespace, of the live process that a pidfd refers to.
pub fn pid_of(pidfd: RawFd) -> io::Result<u32> {
    let info = std::fs::read_to_string(format!("/proc/self/fdinfo/{pidfd}"))?;
    let pid = info.lines().find_map(|line| line.strip_prefix("Pid:")?.trim().parse().ok());
    Ok(pid.ok_or(rustix::io::Errno::SRCH)?)
}

/// Copies from another process.
pub fn read_memory(pid: Pid, address: u64, buffer: &mut [u8]) -> io::Result<()> {
    let ours = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    let theirs = libc::iovec { iov_base: address as _, iov_len: buffer.len() };
    // SAFETY: only `buffer` is written, and the kernel checks the other address.
    match check(unsafe { libc::process_vm_readv(pid.as_raw_pid(), &ours, 1, &theirs, 1, 0) })? {
        length if length as usize == buffer.len() => Ok(()),
        _ => Err(rustix::io::Errno::FAULT.into()),
    }
}

/// False if `pid`'s descriptor `set` is certainly not an epoll set with a member numbered `number`.
/// It is one cheap call, where `/proc` would take several. A kernel built without `kcmp` rules nothing out.
pub fn may_be_in_epoll_set(pid: Pid, set: RawFd, number: RawFd) -> bool {
    const KCMP_EPOLL_TFD: libc::c_long = 7;
    let (pid, slot) = (libc::c_long::from(pid.as_raw_pid()), [set, number, 0]);
    // SAFETY: the kernel only reads `slot`, which has the layout of `kcmp_epoll_slot`.
    let compared = check(unsafe {
        libc::syscall(libc::SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, libc::c_long::from(number), slot.as_ptr())
    });
    !compared
        .is_err_and(|error| matches!(error.raw_os_error(), Some(libc::EBADF | libc::EINVAL | libc::ENOENT)))
}

/// Whether `file` and descriptor `number` of the process `pid` are copies of one another.
pub fn is_same_open_file(file: impl AsFd, pid: Pid, number: RawFd) -> bool {
    const KCMP_FILE: i32 = 0;
    let [own, other, kind, file, number] = [
        rustix::process::getpid().as_raw_pid(),
        pid.as_raw_pid(),
        KCMP_FILE,
        file.as_fd().as_raw_fd(),
        number,
    ]
    .map(libc::c_long::from);
    // SAFETY: it takes only integers.
    unsafe { libc::syscall(libc::SYS_kcmp, own, other, kind, file, number) == 0 }
}

/// Gives this thread an empty descriptor table of its own. It must not use any descriptor that was opened elsewhere.
pub fn empty_descriptor_table() -> io::Result<()> {
    // SAFETY: the table is unshared first, so no other thread loses a descriptor.
    check(unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) }).map(drop)
}

/// `connect` or `bind`, with an address as the tenant wrote it.
pub fn call_with_address(call: libc::c_long, socket: impl AsFd, address: &[u8]) -> io::Result<()> {
    assert!(call == libc::SYS_connect || call == libc::SYS_bind);
    // SAFETY: both calls only read that many bytes.
    check(unsafe { libc::syscall(call, socket.as_fd().as_raw_fd(), address.as_ptr(), address.len()) })
        .map(drop)
}

/// `F_OFD_SETLK`, with a `flock` structure as the tenant wrote it.
pub fn set_lock(file: impl AsFd, lock: &[u8; size_of::<libc::flock>()]) -> io::Result<()> {
    // SAFETY: the command only reads that many bytes.
    check(unsafe { libc::fcntl(file.as_fd().as_raw_fd(), libc::F_OFD_SETLK, lock.as_ptr()) }).map(drop)
}

/// Fails if anyone has the file open or mapped but through `file`. Otherwise nobody can open it until that is closed.
pub fn keep_others_from_opening(file: impl AsFd) -> io::Result<()> {
    const F_SETSIG: i32 = 10;
    let fd = file.as_fd().as_raw_fd();
    // SAFETY: both commands take only integers. Whoever tries to open it sends us the signal, which must be one that is ignored.
    unsafe {
        check(libc::fcntl(fd, F_SETSIG, libc::SIGWINCH))?;
        check(libc::fcntl(fd, libc::F_SETLEASE, libc::F_WRLCK)).map(drop)
    }
}

/// At most `length` bytes of it.
pub fn socket_option(socket: impl AsFd, level: i32, name: i32, length: usize) -> io::Result<Vec<u8>> {
    let (mut value, mut length) = (vec![0; length], length as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes.
    check(unsafe {
        libc::getsockopt(socket.as_fd().as_raw_fd(), level, name, value.as_mut_ptr().cast(), &mut length)
    })?;
    value.truncate(length as usize);
    Ok(value)
}

/// The wait status of a process that need not be our child, once it has been reaped. It fails before Linux 6.15.
pub fn wait_status(pidfd: impl AsFd) -> io::Result<Option<i32>> {
    // SAFETY: the structure holds only integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = libc::PIDFD_INFO_EXIT.into();
    // SAFETY: the request's number includes the size of the structure, and the kernel writes no more than that.
    if unsafe { libc::ioctl(pidfd.as_fd().as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok((info.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0).then_some(info.exit_code))
}

pub fn set_socket_option(socket: impl AsFd, level: i32, name: i32, value: &[u8]) -> io::Result<()> {
    let length = value.len() as libc::socklen_t;
    // SAFETY: the kernel reads at most `length` bytes.
    check(unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, value.as_ptr().cast(), length) })
        .map(drop)
}

pub(crate) fn check<T: Default + PartialOrd>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}
