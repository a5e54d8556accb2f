//! The system-call filters of the tenant's code and of init. A call that no rule allows fails.
//!
//! They are assembled here because `seccompiler` can't hand a call to a supervisor, and `libseccomp` would be
//! one more C library for users to install.

use std::io;
use std::os::fd::OwnedFd;

use libc::*;
use linux::sys;

use crate::channel::KILLING_SIGNALS;
use crate::ports;
use crate::root::USER;
use crate::syscalls::{ALLOWED, ANSWERED, LEGACY};

#[cfg(target_arch = "x86_64")]
const ARCHITECTURE: u32 = 0xc000_003e;
#[cfg(target_arch = "aarch64")]
const ARCHITECTURE: u32 = 0xc000_00b7;

const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;

pub struct Filters {
    tenant: Code,
    /// The same, and init [sees its kills](crate::own_kills).
    watched_tenant: Code,
    /// Clones inherit it. Without capabilities, what it adds to the tenant's lets them only restrict their own threads.
    template: Code,
    pub init: Code,
}

impl Filters {
    pub fn compile() -> Self {
        // With any of these, a socket that init has handed in could be turned on the machine's own network.
        let supervised = [SYS_connect, SYS_bind, SYS_listen];
        let supervising = [SYS_process_vm_readv, SYS_pidfd_getfd, SYS_kcmp];
        let picking_ports = if_one_of(2, &[ports::IP_LOCAL_PORT_RANGE], allow(), socket_options());
        // Init looks up each destination in the machine's routing tables.
        let routing = if_one_of(2, &[NETLINK_ROUTE], allow(), fail(EPROTONOSUPPORT));
        let routing = if_one_of(0, &[AF_NETLINK], routing, socket_kinds());
        let init_rules = [(SYS_setsockopt, picking_ports), (SYS_socket, routing)];
        let intercepted = [supervised.map(|call| (call, notify())).to_vec(), limited_calls()].concat();
        let entering = if_one_of(1, &[CLONE_NEWPID, CLONE_NEWNS, CLONE_NEWNET], allow(), fail(EPERM));
        // The runtime's process uses this to hide from extensions, while it still runs our own program.
        let hiding = if_one_of(0, &[PR_SET_DUMPABLE], allow(), process_controls());
        // An exact template watches its own system calls and readings of the cycle counter. Both only take abilities from
        // the calling thread, and a call that is not diverted still meets this filter.
        let watching = if_one_of(0, &[PR_SET_SYSCALL_USER_DISPATCH, PR_SET_TSC], allow(), process_controls());
        // A signal for its own init does nothing, and must not fail where signals are confined.
        let signalling = if_one_of(0, &[1], fail(0), if_killing(1));
        // A clone's first parent is the tenant's process.
        let watching = if_one_of(0, &[PR_SET_PDEATHSIG], if_killing(1), watching);
        let template_rules = [(SYS_setns, entering), (SYS_prctl, watching), (SYS_kill, signalling)];
        let tenant_rules = [&intercepted[..], &[(SYS_prctl, hiding)]].concat();
        Self {
            tenant: program(&tenant_rules, &[]),
            watched_tenant: program(&[tenant_rules, killing_calls()].concat(), &[]),
            template: program(&[&intercepted[..], &template_rules, &killing_calls()].concat(), &[SYS_capset]),
            init: program(&init_rules, &[&supervised[..], &supervising].concat()),
        }
    }

    /// Returns the descriptor on which the supervised calls arrive.
    pub fn install_for_tenant(&self, is_template: bool, watches_kills: bool) -> io::Result<OwnedFd> {
        // Without the second flag, a signal would make the caller repeat a call that init had already made.
        let flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let ordinary = if watches_kills { &self.watched_tenant } else { &self.tenant };
        let filter = if is_template { &self.template } else { ordinary };
        Ok(sys::install_filter(filter, flags)?.expect("a listener was asked for"))
    }

    /// A sandbox gets its filter only with its function, and a kernel that refuses it must be noticed before.
    pub fn try_out(&self) -> io::Result<()> {
        sys::in_child(None, &[], || {
            rustix::thread::set_no_new_privs(true)?;
            self.install_for_tenant(false, true).map(drop)
        })
    }
}

#[cfg(test)]
pub fn fail_in_this_thread(call: c_long, error: i32) {
    rustix::thread::set_no_new_privs(true).unwrap();
    sys::install_filter(&program(&[(call, fail(error))], &[]), 0).unwrap();
}

/// These let [`locks`](linux::locks) find all of a sandbox's, and keep its timers from running while it is frozen.
fn limited_calls() -> Vec<(c_long, Code)> {
    let [shares_table, has_own_table] = [(plain_clone(), fail(EPERM)), (fail(EPERM), plain_clone())]
        .map(|(yes, no)| if_any_bit(0, CLONE_FILES, yes, no));
    let keep_alive = if_one_of(2, &[TCP_KEEPIDLE, TCP_KEEPINTVL], fail(0), socket_options());
    vec![
        (SYS_clone, if_any_bit(0, CLONE_THREAD, shares_table, has_own_table)),
        (SYS_close_range, if_any_bit(2, CLOSE_RANGE_UNSHARE as i32, fail(EINVAL), allow())),
        // And this would reach other sandboxes through the files that they share.
        (SYS_flock, notify()),
        (SYS_fcntl, if_one_of(1, &[F_OFD_SETLK, F_OFD_SETLKW], notify(), file_controls())),
        (SYS_setsockopt, if_one_of(1, &[IPPROTO_TCP], keep_alive, socket_options())),
    ]
}

/// With the limit on CPU time, and a child's signal to its parent, these are all the ways to send a process a chosen signal.
fn killing_calls() -> Vec<(c_long, Code)> {
    let second =
        [SYS_kill, SYS_tkill, SYS_pidfd_send_signal, SYS_rt_sigqueueinfo].map(|call| (call, if_killing(1)));
    let third = [SYS_tgkill, SYS_rt_tgsigqueueinfo].map(|call| (call, if_killing(2)));
    [&second[..], &third, &[(SYS_timer_create, if_null(1, allow(), notify()))]].concat()
}

fn if_killing(argument: u32) -> Code {
    if_one_of(argument, &KILLING_SIGNALS, notify(), allow())
}

/// The calls that are allowed only with some arguments.
fn checked_calls() -> Vec<(c_long, Code)> {
    const SIOCATMARK: i32 = 0x8905;
    // Not MADV_MERGEABLE or PR_SET_MEMORY_MERGE: merged pages would be shared between tenants.
    let advice = [
        MADV_NORMAL,
        MADV_RANDOM,
        MADV_SEQUENTIAL,
        MADV_WILLNEED,
        MADV_DONTNEED,
        MADV_FREE,
        MADV_DONTFORK,
        MADV_DOFORK,
        MADV_POPULATE_WRITE,
        MADV_HUGEPAGE,
        MADV_NOHUGEPAGE,
        MADV_DONTDUMP,
        MADV_DODUMP,
        MADV_WIPEONFORK,
    ];
    // Not the requests that list the interfaces of a socket's network, nor those of file systems.
    let requests = [FIONREAD, FIONBIO, FIOASYNC, FIOCLEX, FIONCLEX, TIOCOUTQ].map(|request| request as i32);
    let requests = [&requests[..], &[SIOCATMARK]].concat();
    // TCP Fast Open connects without `connect`. Out-of-band data is little used, and has had many bugs.
    let plain_send = |flags| if_any_bit(flags, MSG_FASTOPEN | MSG_OOB, fail(EOPNOTSUPP), allow());
    let own_limits = if_one_of(1, &[RLIMIT_CORE as i32], if_null(2, allow(), fail(0)), allow());
    vec![
        (SYS_clone, plain_clone()),
        (SYS_madvise, if_one_of(2, &advice, allow(), fail(EINVAL))),
        (SYS_prctl, process_controls()),
        (SYS_fcntl, file_controls()),
        (SYS_ioctl, if_one_of(1, &requests, allow(), supervisor_requests())),
        (SYS_socket, socket_kinds()),
        (SYS_socketpair, if_one_of(0, &[AF_UNIX], allow(), fail(EAFNOSUPPORT))),
        // The limit on core dumps must stay as `jail` set it. Programs often lower it, and some stop if that fails.
        (SYS_setrlimit, if_one_of(0, &[RLIMIT_CORE as i32], fail(0), allow())),
        (SYS_prlimit64, if_one_of(0, &[0], own_limits, fail(EPERM))),
        // With these a tenant could keep one of its processes from running while that holds a kernel lock. They succeed
        // and do nothing, as a hint may. Init is pid 1.
        (SYS_setpriority, if_one_of(1, &[1], fail(EPERM), fail(0))),
        (SYS_sched_setaffinity, if_one_of(0, &[1], fail(EPERM), fail(0))),
        (SYS_sched_setscheduler, if_one_of(1, &[SCHED_OTHER, SCHED_BATCH, SCHED_IDLE], fail(0), fail(EPERM))),
        // The usual personality is zero, and -1 only asks for it.
        (SYS_personality, if_one_of(0, &[0, -1], fail(0), fail(EPERM))),
        // These would hand the worker pages of the tenant's choosing, and have had many bugs. On EINVAL libraries copy.
        (SYS_sendfile, fail(EINVAL)),
        (SYS_splice, fail(EINVAL)),
        (SYS_setsockopt, socket_options()),
        (SYS_sendto, plain_send(3)),
        (SYS_sendmsg, plain_send(2)),
        (SYS_sendmmsg, plain_send(3)),
    ]
}

/// The calls that name a user or a group. The kernel would call any but the sandbox's own invalid, where programs expect `EPERM`.
fn ownership_calls() -> Vec<(c_long, Code)> {
    #[rustfmt::skip]
    let arguments = [
        (SYS_fchownat, 2..4), (SYS_fchown, 1..3), (SYS_setuid, 0..1), (SYS_setgid, 0..1), (SYS_setreuid, 0..2),
        (SYS_setregid, 0..2), (SYS_setresuid, 0..3), (SYS_setresgid, 0..3),
        #[cfg(target_arch = "x86_64")] (SYS_chown, 1..3),
        #[cfg(target_arch = "x86_64")] (SYS_lchown, 1..3),
    ];
    let own_or_unchanged = |rest, argument| if_one_of(argument, &[USER as i32, -1], rest, fail(EPERM));
    arguments.map(|(call, arguments)| (call, arguments.fold(allow(), own_or_unchanged))).to_vec()
}

fn plain_clone() -> Code {
    let namespaces = CLONE_NEWNS
        | CLONE_NEWCGROUP
        | CLONE_NEWUTS
        | CLONE_NEWIPC
        | CLONE_NEWUSER
        | CLONE_NEWPID
        | CLONE_NEWNET;
    // Its signal to its parent is in the lowest byte. `KILLING_SIGNALS` have these two bits, and no usual choice has both.
    let signalling = if_any_bit(0, 8, if_any_bit(0, 1, fail(EINVAL), allow()), allow());
    if_any_bit(0, namespaces, fail(EPERM), signalling)
}

fn file_controls() -> Code {
    const F_GETOWN_EX: i32 = 16;
    // Not F_NOTIFY or F_SETLEASE, which would watch or hold up other tenants' use of the shared runtime files.
    #[rustfmt::skip]
    let commands = [
        F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_GETOWN, F_SETOWN, F_GETLK, F_SETLK,
        F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_GETPIPE_SZ, F_SETPIPE_SZ, F_ADD_SEALS, F_GET_SEALS,
        F_GETOWN_EX,
    ];
    if_one_of(1, &commands, allow(), fail(EINVAL))
}

fn process_controls() -> Code {
    const PR_GET_AUXV: i32 = 0x4155_5856;
    let controls = [
        PR_SET_NAME,
        PR_GET_NAME,
        PR_SET_PDEATHSIG,
        PR_GET_PDEATHSIG,
        PR_GET_DUMPABLE,
        PR_SET_VMA,
        PR_GET_AUXV,
        PR_CAPBSET_READ,
        PR_GET_SECCOMP,
        PR_SET_NO_NEW_PRIVS,
        PR_GET_NO_NEW_PRIVS,
        PR_SET_CHILD_SUBREAPER,
        PR_GET_CHILD_SUBREAPER,
        PR_GET_KEEPCAPS,
        PR_GET_SECUREBITS,
        PR_GET_TIMERSLACK,
        PR_GET_THP_DISABLE,
    ];
    // A sandbox has no core dumps, debuggers, capabilities or huge pages anyway.
    let ignored = [PR_SET_DUMPABLE, PR_SET_PTRACER, PR_SET_KEEPCAPS, PR_SET_THP_DISABLE, PR_SET_TIMERSLACK];
    if_one_of(0, &controls, allow(), if_one_of(0, &ignored, fail(0), fail(EINVAL)))
}

/// Unix, TCP and UDP sockets.
fn socket_kinds() -> Code {
    let tcp_or_udp = if_one_of(2, &[0, IPPROTO_TCP, IPPROTO_UDP], allow(), fail(EPROTONOSUPPORT));
    let stream_or_datagram = if_any_bit(1, 0xc, fail(ESOCKTNOSUPPORT), tcp_or_udp);
    // Programs want netlink to list the interfaces. preload.c answers `getifaddrs` without it.
    let other_family = if_one_of(0, &[AF_NETLINK], fail(ENOSYS), fail(EAFNOSUPPORT));
    let internet = if_one_of(0, &[AF_INET, AF_INET6], stream_or_datagram, other_family);
    if_one_of(0, &[AF_UNIX], allow(), internet)
}

/// These need the listener, which only init has.
fn supervisor_requests() -> Code {
    let refusal = if_one_of(1, &[SIOCETHTOOL as i32], fail(EOPNOTSUPP), fail(ENOTTY));
    let requests = [SECCOMP_IOCTL_NOTIF_RECV, SECCOMP_IOCTL_NOTIF_SEND, SECCOMP_IOCTL_NOTIF_ADDFD];
    if_one_of(1, &requests.map(|request| request as i32), allow(), refusal)
}

/// None that picks a port, a route or an interface, joins a group, or loads a program or a module.
fn socket_options() -> Code {
    // The second list of each level succeeds and does nothing. Closing a socket that lingers blocks. The others are hints, or would
    // enlarge queues that no cgroup is charged for.
    #[rustfmt::skip]
    let levels: [(i32, &[i32], &[i32]); 4] = [
        (SOL_SOCKET, &[SO_REUSEADDR, SO_REUSEPORT, SO_KEEPALIVE, SO_BROADCAST, SO_SNDBUF, SO_SNDTIMEO,
            SO_RCVTIMEO, SO_OOBINLINE, SO_PASSCRED], &[SO_LINGER, SO_RCVBUF, SO_RCVLOWAT, SO_PRIORITY]),
        (IPPROTO_TCP, &[TCP_NODELAY, TCP_CORK, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_SYNCNT,
            TCP_QUICKACK, TCP_USER_TIMEOUT, TCP_NOTSENT_LOWAT, TCP_DEFER_ACCEPT],
            &[TCP_MAXSEG, TCP_LINGER2, TCP_WINDOW_CLAMP, TCP_FASTOPEN]),
        (IPPROTO_IP, &[IP_TOS, IP_TTL, IP_PKTINFO, IP_MTU_DISCOVER, IP_BIND_ADDRESS_NO_PORT],
            &[IP_RECVERR, IP_MULTICAST_TTL, IP_MULTICAST_LOOP]),
        (IPPROTO_IPV6, &[IPV6_V6ONLY, IPV6_TCLASS, IPV6_UNICAST_HOPS, IPV6_RECVPKTINFO],
            &[IPV6_RECVERR, IPV6_MULTICAST_HOPS, IPV6_MULTICAST_LOOP, IPV6_MTU_DISCOVER]),
    ];
    levels.iter().fold(fail(ENOPROTOOPT), |otherwise, (level, allowed, ignored)| {
        let others = if_one_of(2, ignored, fail(0), fail(ENOPROTOOPT));
        if_one_of(1, &[*level], if_one_of(2, allowed, allow(), others), otherwise)
    })
}

/// Classic BPF in which every path ends in a verdict.
type Code = Vec<sock_filter>;

/// A special rule takes the place of the usual one for its call.
fn program(special: &[(c_long, Code)], also_allowed: &[c_long]) -> Code {
    let mut code = vec![load(4), jump(BPF_JEQ, ARCHITECTURE, 1, 0)];
    code.extend(give(SECCOMP_RET_KILL_PROCESS));
    code.push(load(0));
    code.extend(special.iter().chain(&checked_calls()).flat_map(for_call));
    code.extend(for_calls(&[ALLOWED, LEGACY, also_allowed].concat(), &allow()));
    code.extend(ownership_calls().iter().flat_map(for_call));
    code.extend(ANSWERED.iter().flat_map(|(errno, calls)| for_calls(calls, &fail(*errno))));
    // Libraries fall back from a recent call, `clone3` for one, only if the kernel seems not to have it.
    code.push(jump(BPF_JGE, SYS_pidfd_send_signal as u32, 0, 1));
    [code, fail(ENOSYS), fail(EPERM)].concat()
}

/// Other calls go on to the code that follows.
fn for_call((call, rule): &(c_long, Code)) -> Code {
    [&[jump(BPF_JEQ, *call as u32, 0, rule.len())], &rule[..]].concat()
}

/// The same for many. The kernel runs the program for every call number when it is installed, so ranges start faster.
fn for_calls(calls: &[c_long], rule: &Code) -> Code {
    let (mut calls, mut code) = (calls.to_vec(), Vec::new());
    calls.sort_unstable();
    for run in calls.chunk_by(|call, next| call + 1 == *next) {
        let [first, last] = [run[0], run[run.len() - 1]].map(|call| call as u32);
        code.extend([jump(BPF_JGT, last, 1 + rule.len(), 0), jump(BPF_JGE, first, 0, rule.len())]);
        code.extend(rule);
    }
    code
}

fn if_one_of(argument: u32, values: &[i32], then: Code, otherwise: Code) -> Code {
    let tests = values
        .iter()
        .enumerate()
        .map(|(index, value)| jump(BPF_JEQ, *value as u32, values.len() - 1 - index + otherwise.len(), 0));
    [vec![load_argument(argument)], tests.collect(), otherwise, then].concat()
}

fn if_any_bit(argument: u32, bits: i32, then: Code, otherwise: Code) -> Code {
    [vec![load_argument(argument), jump(BPF_JSET, bits as u32, 0, then.len())], then, otherwise].concat()
}

/// A pointer has two halves.
fn if_null(argument: u32, then: Code, otherwise: Code) -> Code {
    let upper_half = vec![load(20 + 8 * argument), jump(BPF_JEQ, 0, otherwise.len(), 0)];
    if_one_of(argument, &[0], [upper_half, otherwise.clone(), then].concat(), otherwise)
}

fn notify() -> Code {
    give(SECCOMP_RET_USER_NOTIF)
}

fn allow() -> Code {
    give(SECCOMP_RET_ALLOW)
}

fn fail(errno: i32) -> Code {
    give(SECCOMP_RET_ERRNO | errno as u32)
}

fn give(verdict: u32) -> Code {
    vec![sock_filter { code: (BPF_RET | BPF_K) as u16, jt: 0, jf: 0, k: verdict }]
}

/// The lower half, which is all that the kernel reads of the arguments checked here.
fn load_argument(index: u32) -> sock_filter {
    load(16 + 8 * index)
}

/// From `seccomp_data`: the call's number is at 0 and its architecture at 4.
fn load(offset: u32) -> sock_filter {
    sock_filter { code: (BPF_LD | BPF_W | BPF_ABS) as u16, jt: 0, jf: 0, k: offset }
}

fn jump(test: u32, value: u32, skip_if_true: usize, skip_if_false: usize) -> sock_filter {
    let [jt, jf] = [skip_if_true, skip_if_false].map(|skip| u8::try_from(skip).expect("a rule is short"));
    sock_filter { code: (BPF_JMP | test | BPF_K) as u16, jt, jf, k: value }
}
