//! The processes that the worker starts: its helper here, then the guard and the spawners, then each sandbox's init.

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
mod guard;
mod http;
mod jail;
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
mod pulse;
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

use anyhow::{Context, anyhow};
pub use build_error::{BuildCause, BuildError};
pub use egress::EgressPolicy;
pub use greeting::{Greeting, PERMIT_LIFETIME};
pub use guard::Protection;
use guard::{Guard, GuardFiles};
pub use launch::{AccountKey, EXTENSIONS_DIR, IMAGE_DIRS, Launch, MAX_EXTENSIONS};
use linux::cgroup::Cgroup;
use linux::{message, sys};
pub use network::{PLATFORM_API, PlatformAccess};
pub use pulse::Pulse;
pub use root::{CA_BUNDLE, CLASSES_DIR, CODE_DIR, LAYERS_DIR, RUNTIME_DIR, find_ca_bundle};
pub use runtime_api::{RUNTIME_API, RuntimeApi};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::io::retry_on_intr;
use rustix::process;
use rustix::thread::UnshareFlags;
pub use sandbox_init::can_give_out_user_ids;
use serde::{Deserialize, Serialize};
pub use socket_budget::{SOCK_DIAG_FD, SOCKSTAT_FD, count_sockets, max_sockets};
pub use spawners::{Keeper, SpawnRequest, Spawners};

pub const MAX_OOM_SCORE: u32 = 1000;
const PROGRAM_NAME: &str = "lanternfish-sandbox";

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

/// What a worker shares with the processes that watch over it.
pub struct WatchFiles {
    /// The file of the guard's [table](linux::guard::Table).
    pub table: OwnedFd,
    /// The file of the helper's [`Pulse`].
    pub pulse: OwnedFd,
}

/// The helper's answer to its [`Setup`].
#[derive(Serialize, Deserialize)]
struct Ready {
    leaves_pid_numbers: bool,
    protection: Protection,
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
        let result = help(rustix::stdio::stdin());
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

/// Starts the helper, which starts the guard and the spawners. Dropping those ends them all.
pub fn start(setup: &Setup, timer: BorrowedFd, files: &WatchFiles) -> anyhow::Result<Spawners> {
    let (socket, far_socket) = UnixStream::pair()?;
    let (orders, far_orders): (_, Vec<_>) =
        (0..spawners::COUNT).map(|_| UnixStream::pair()).collect::<io::Result<_>>()?;
    let program = program(setup.rootless).context("opening this program")?;
    let guard = guard::program(&setup.scratch).context("writing the guard's program")?;
    let mut helper = Command::new(path_of(&program))
        .arg0(PROGRAM_NAME)
        .env_clear()
        .stdin(OwnedFd::from(far_socket))
        .stdout(Stdio::null())
        .spawn()
        .context("starting the helper")?;
    let others = [guard.as_fd(), files.table.as_fd(), timer, files.pulse.as_fd()];
    let descriptors: Vec<_> = far_orders.iter().map(AsFd::as_fd).chain(others).collect();
    message::send(&socket, setup, &descriptors)?;
    let (ready, []) = message::receive::<Result<Ready, String>, 0>(&socket).context("starting the helper")?;
    let ready = match ready {
        Ok(ready) => ready,
        Err(reason) => {
            helper.wait()?;
            return Err(anyhow!(reason));
        }
    };
    std::thread::Builder::new().name("helper-watch".into()).spawn(move || {
        if !helper.wait().is_ok_and(|status| status.success()) {
            tracing::error!("the sandboxes' helper has died, and this worker can't go on without it");
            std::process::exit(1);
        }
    })?;
    Spawners::new(socket, orders, &ready).context("starting the guard")
}

fn path_of(file: &impl AsRawFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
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

/// The helper's life. It stays outside the sandboxes' pid namespace, and replaces each guard that ends. No kill depends on it.
fn help(worker: BorrowedFd) -> anyhow::Result<()> {
    // Whatever stops or interrupts the worker's process group must miss the guard.
    process::setsid()?;
    linux::guard::keep_continuing(linux::guard::MAX_STOP)?;
    rustix::thread::set_name(c"sandbox-helper")?;
    let (setup, [orders @ .., program, table, timer, pulse]) =
        message::receive::<_, { spawners::COUNT + 4 }>(worker)?;
    let (files, pulse) = (GuardFiles { program, table, timer }, Pulse::map(&pulse)?);
    let started = JailConfig::new(setup).and_then(|jail_config| {
        let guard = Guard::start(&jail_config, &orders, &files).context("starting the guard")?;
        Ok((jail_config, guard))
    });
    let ready = started.as_ref().map(|(_, guard)| Ready {
        leaves_pid_numbers: spawners::can_leave_pid_numbers().unwrap_or(false),
        protection: guard.protection,
    });
    message::send(worker, &ready.map_err(|error| format!("{error:#}")), &[])?;
    let Ok((jail_config, mut guard)) = started else { return Ok(()) };

    let beat_interval = pulse::BEAT_INTERVAL.try_into()?;
    loop {
        // If the worker has gone, the guard notices that.
        let _ = message::send_bytes(worker, &[0], &[guard.hang_up.as_fd()]);
        guard.let_spawners_begin();
        let mut ended = [PollFd::new(&guard.ended, PollFlags::IN)];
        pulse.beat();
        while retry_on_intr(|| poll(&mut ended, Some(&beat_interval)))? == 0 {
            pulse.beat();
        }
        if let Some(cause) = guard.reap()? {
            let _ = writeln!(io::stderr(), "{PROGRAM_NAME}: {cause}");
        }
        let mut hang_up = [PollFd::new(&worker, PollFlags::RDHUP)];
        if retry_on_intr(|| poll(&mut hang_up, Some(&Default::default())))? > 0 {
            return jail_config.setup.cgroup.remove();
        }
        guard = Guard::start(&jail_config, &orders, &files)?;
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
