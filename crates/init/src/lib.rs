//! The processes that the worker starts: the guard here, then the spawners, then each sandbox's init.

mod api_proxy;
mod bridge;
mod build_error;
mod calls;
pub mod channel;
mod clone_init;
mod clone_spawner;
mod container;
mod copier;
mod egress;
mod epoll;
mod extensions;
mod file_locks;
mod gate;
mod greeting;
mod http;
mod jail;
mod kill_orders;
mod launch;
mod lock_count;
pub mod mailbox;
mod nat64;
pub mod native;
mod network;
mod node_modules;
pub mod output;
mod own_kills;
mod ports;
mod root;
mod route;
mod runtime_api;
mod sandbox_init;
mod seccomp;
mod socket_budget;
mod spawners;
mod syscalls;
mod telemetry;
pub mod tmp;
mod tuning;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, anyhow};
pub use build_error::{BuildCause, BuildError};
pub use egress::EgressPolicy;
pub use greeting::{Greeting, PERMIT_LIFETIME};
use kill_orders::Killer;
pub use kill_orders::{KILL_ORDER_TIMEOUT, KillOrders};
pub use launch::{AccountKey, EXTENSIONS_DIR, IMAGE_DIRS, Launch, MAX_EXTENSIONS};
use linux::cgroup::Cgroup;
use linux::{message, sys};
pub use network::{PLATFORM_API, PlatformAccess};
pub use root::{CA_BUNDLE, CLASSES_DIR, CODE_DIR, LAYERS_DIR, RUNTIME_DIR, find_ca_bundle};
pub use runtime_api::{RUNTIME_API, RuntimeApi};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::io::retry_on_intr;
use rustix::process::{self, PidfdFlags, Signal, WaitOptions};
use rustix::thread::UnshareFlags;
use rustix::time::timerfd_gettime;
pub use sandbox_init::can_give_out_user_ids;
use serde::{Deserialize, Serialize};
pub use socket_budget::{SOCK_DIAG_FD, SOCKSTAT_FD, count_sockets, max_sockets};
pub use spawners::{Keeper, SpawnRequest, Spawners};

pub const MAX_OOM_SCORE: u32 = 1000;
const PROGRAM_NAME: &str = "lanternfish-sandbox";
/// For the guard, if it is sent `SIGSTOP` all the same. The lease protocol allows it 500 ms to kill.
const MAX_STOP: Duration = Duration::from_millis(200);
/// No run is listed with less time left than this.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// What the worker tells its helper, once.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    /// The file of certificate authorities that this machine trusts, if it has one.
    pub ca_bundle: Option<PathBuf>,
    /// A folder to mount over, in a namespace that nobody else sees.
    pub scratch: PathBuf,
    pub cgroup: Cgroup,
    pub egress: EgressPolicy,
    pub rootless: bool,
}

/// What every sandbox is made from.
struct JailConfig {
    setup: Setup,
    /// The mount namespace of which each gets a copy.
    root: OwnedFd,
    filters: seccomp::Filters,
    oom_score: u32,
}

/// Must come first in the `main` of a program that opens a `sandbox::Machine`, before any thread is
/// started. It returns unless this process was started as that machine's helper.
pub fn enter_if_helper() {
    if std::env::args_os().next().is_some_and(|name| name == PROGRAM_NAME) {
        let result = guard(rustix::stdio::stdin());
        if let Err(error) = &result {
            eprintln!("{PROGRAM_NAME}: {error:#}");
        }
        sys::exit(result.is_err().into());
    }
}

/// The `oom_score_adj` of tenants' processes. It is halfway from the platform's own to the highest.
pub fn tenants_oom_score() -> u32 {
    let own = std::fs::read_to_string("/proc/self/oom_score_adj").ok().and_then(|it| it.trim().parse().ok());
    (own.unwrap_or(0) + MAX_OOM_SCORE).div_ceil(2)
}

/// Starts the guard, which starts the spawners. Dropping those ends them all.
pub fn start(setup: &Setup, deadline: BorrowedFd, kill_orders: BorrowedFd) -> anyhow::Result<Spawners> {
    let (socket, far_socket) = UnixStream::pair()?;
    let (orders, far_orders): (_, Vec<_>) =
        (0..spawners::COUNT).map(|_| UnixStream::pair()).collect::<io::Result<_>>()?;
    let program = program(setup.rootless).context("opening this program")?;
    let mut guard = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()))
        .arg0(PROGRAM_NAME)
        .env_clear()
        .stdin(OwnedFd::from(far_socket))
        .stdout(Stdio::null())
        .spawn()
        .context("starting the guard")?;
    let descriptors: Vec<_> = far_orders.iter().map(AsFd::as_fd).chain([deadline, kill_orders]).collect();
    message::send(&socket, setup, &descriptors)?;
    let (ready, []) = message::receive::<Result<bool, String>, 0>(&socket).context("starting the guard")?;
    let leaves_pid_numbers = match ready {
        Ok(leaves_pid_numbers) => leaves_pid_numbers,
        Err(reason) => {
            guard.wait()?;
            return Err(anyhow!(reason));
        }
    };
    std::thread::Builder::new().name("guard-watch".into()).spawn(move || {
        if !guard.wait().is_ok_and(|status| status.success()) {
            tracing::error!("the sandboxes' guard has died, and this worker can't go on without it");
            std::process::exit(1);
        }
    })?;
    Spawners::new(socket, orders, leaves_pid_numbers).context("starting the keeper")
}

/// A tenant can name `/proc/self/exe` as its interpreter, and so open the file that the helper runs. Without
/// root the tenant's user owns that file and could change its mode, so the helper runs a copy in memory.
fn program(rootless: bool) -> io::Result<File> {
    let mut original = File::open("/proc/self/exe")?;
    if !rootless {
        return Ok(original);
    }
    let mut copy = File::from(memfd_create(PROGRAM_NAME, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    io::copy(&mut original, &mut copy)?;
    fcntl_add_seals(&copy, SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK)?;
    Ok(copy)
}

/// Stays outside the sandboxes' pid namespace. Killing its pid 1, the keeper, makes the kernel kill the rest.
fn guard(worker: BorrowedFd) -> anyhow::Result<()> {
    // Whatever stops or interrupts the worker's process group must miss the guard.
    process::setsid()?;
    sys::keep_continuing(MAX_STOP)?;
    rustix::thread::set_name(c"sandbox-helper")?;
    let (setup, [orders @ .., deadline, kill_orders]) =
        message::receive::<_, { spawners::COUNT + 2 }>(worker)?;
    let mut killer = Killer::new(&kill_orders)?;
    let jail_config = JailConfig::new(setup).map_err(|error| format!("{error:#}"));
    let leaves_pid_numbers = |_| spawners::can_leave_pid_numbers().unwrap_or(false);
    message::send(worker, &jail_config.as_ref().map(leaves_pid_numbers), &[])?;
    let Ok(jail_config) = jail_config else { return Ok(()) };

    let mut next_look = None::<Duration>;
    // Each round is one keeper's life. A run that can't be killed alone ends it, and only the worker's going ends them all.
    loop {
        let guard = process::pidfd_open(process::getpid(), PidfdFlags::empty())?;
        let (hang_up, alive) = rustix::pipe::pipe()?;
        // If the worker has gone, that is noticed below.
        let _ = message::send_bytes(worker, &[0], &[hang_up.as_fd()]);
        let keep: Vec<_> =
            orders.iter().chain([&jail_config.root, &guard, &alive]).map(AsRawFd::as_raw_fd).collect();
        let pid_max = spawners::pid_max();
        let live = || spawners::keep(&jail_config, &orders, &guard, pid_max);
        let keeper = sys::fork(UnshareFlags::NEWPID, None, &keep, live)?;
        drop((hang_up, alive));
        let keeper_ended = process::pidfd_open(keeper, PidfdFlags::empty())?;
        let mut causes = [
            PollFd::new(&worker, PollFlags::RDHUP),
            PollFd::new(&deadline, PollFlags::IN),
            PollFd::new(&keeper_ended, PollFlags::IN),
        ];
        let is_overrun = loop {
            let time_left = || next_look.unwrap_or(Duration::MAX).saturating_sub(linux::now());
            let wait = || time_left().min(kill_orders::BEAT_INTERVAL).try_into().ok();
            killer.beat();
            if retry_on_intr(|| poll(&mut causes, wait().as_ref()))? == 0 && !time_left().is_zero() {
                continue;
            }
            // Reading clears an expiry. There may be none.
            let _ = rustix::io::read(&deadline, &mut [0; 8]);
            if !causes[0].revents().is_empty() || !causes[2].revents().is_empty() {
                break false;
            }
            if !killer.has_had_orders() {
                break true;
            }
            let has_succeeded = killer.kill_overdue(&jail_config.setup.cgroup);
            // Until the worker sets the timer again, nothing else tells of the later runs.
            let is_unset = timerfd_gettime(&deadline)?.it_value == Default::default();
            let soon = linux::now() + LOOK_INTERVAL;
            next_look = is_unset.then(|| killer.next_order().unwrap_or(soon).min(soon));
            if !has_succeeded {
                break true;
            }
        };
        process::kill_process(keeper, Signal::KILL)?;
        process::waitpid(Some(keeper), WaitOptions::empty())?;
        if is_overrun {
            let text =
                "killed every sandbox, because a run was not known to be dead when its lease had ended";
            let _ = writeln!(io::stderr(), "{PROGRAM_NAME}: {text}");
        }
        if !causes[0].revents().is_empty() {
            return jail_config.setup.cgroup.remove();
        }
    }
}

impl JailConfig {
    fn new(setup: Setup) -> anyhow::Result<Self> {
        // In each small process a huge page would be mostly waste.
        sys::disable_huge_pages()?;
        // Before Linux 6.4 the first reading opens /proc/self/auxv. If an init did that, its sandbox could see /proc/1.
        linux::now();
        process::umask(0o022.into());
        if setup.rootless {
            let (user, group) = (process::geteuid().as_raw(), process::getegid().as_raw());
            let proc = File::open("/proc/self")?;
            jail::enter_user_namespace(&proc, UnshareFlags::NEWNS, user, group).context(
                "making a user namespace; run as root, or check the sysctls user.max_user_namespaces and \
                 kernel.apparmor_restrict_unprivileged_userns",
            )?;
        }
        let root = root::build(&setup).context("building the root file system")?;
        let filters = seccomp::Filters::compile();
        filters.try_out().context("filtering system calls")?;
        Ok(Self { setup, root, filters, oom_score: tenants_oom_score() })
    }
}
