//! A sandbox's pid 1. It builds the sandbox, gives up its privileges, and then serves the tenant's code.
//!
//! It is in the sandbox's cgroups, so the tenant pays for whatever it is made to do. It shares the sandbox's
//! files but keeps the machine's network, where it makes the tenant's outbound connections.

use std::fs::{self, File};
use std::io::{self, Read};
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use linux::cgroup::Cgroup;
use linux::{message, sys};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::fs::{CWD, Gid, Uid};
use rustix::mount::{self, MoveMountFlags, OpenTreeFlags};
use rustix::process::{self, DumpableBehavior, Pid, PidfdFlags, WaitOptions};
use rustix::thread::{self, CapabilitiesSecureBits, CapabilitySet, ThreadNameSpaceType, UnshareFlags};

use crate::bridge::Bridge;
use crate::calls::{Calls, Router};
use crate::clone_init::Inheritance;
use crate::extensions::Extensions;
use crate::network::Network;
use crate::own_kills::OwnKills;
use crate::runtime_api::RuntimeApi;
use crate::socket_budget::SocketBudget;
use crate::{JailConfig, Launch, SpawnRequest, clone_spawner, jail, tmp};

/// A sandbox's user ID is this plus its init's pid. No two live sandboxes share one, whichever workers made
/// them, and it is far above those of accounts and containers.
const FIRST_USER: u32 = 0x7000_0000;
/// The first that the kernel gives out after init's.
const RUNTIME_PID: i32 = 2;

/// The kernel lets a process change the priority or the cores of another only if it has all of that one's
/// capabilities. So init keeps one that the tenant lacks, and that init's own filter makes useless.
const SHIELDING_CAPABILITY: CapabilitySet = CapabilitySet::LEASE;

pub(super) struct Running {
    pub runtime: Pid,
    pub bridge: Bridge,
    pub children: File,
    pub network: Arc<Network>,
    pub calls: Calls,
    pub own_kills: OwnKills,
    /// Every runtime is served it, since an extension may register from within, or answer the invokes itself.
    pub api: Arc<RuntimeApi>,
    pub api_listener: TcpListener,
}

pub(super) fn run(jail_config: &JailConfig, order: &SpawnRequest, channel: &UnixStream, output: BorrowedFd) {
    serve_and_report(&build(jail_config, order, channel, output), channel, output);
}

/// Serves the runtime until it ends, and tells the worker how it ended or why the sandbox could not be built.
pub(super) fn serve_and_report(built: &anyhow::Result<Running>, channel: &UnixStream, output: BorrowedFd) {
    let reported = match built {
        Err(error) => crate::BuildError::of(error).send(channel).map(|()| None),
        Ok(running) => {
            running.serve().and_then(|status| running.api.report_exit(status).map(|()| Some(status)))
        }
    };
    // Clones outlive their template, and need its init until the worker kills it.
    if let Ok(running @ Running { calls: Calls::Routed(_), .. }) = built {
        while running.serve().is_ok() {}
    }
    built.iter().for_each(Running::finish);
    // Where there are extensions, init itself signals the runtime.
    if let (Ok(running), Ok(Some(status))) = (built, &reported)
        && !matches!(running.calls, Calls::Routed(_))
        && !running.api.has_extensions()
        && running.own_kills.rule_out(*status)
    {
        sys::exit(crate::channel::KILLED_EXIT_CODE);
    }
    // The function may have shut the channel down, or another program may be killing the whole sandbox. Init outlives the
    // worker's wait, so that the error says which.
    match reported {
        Err(_) => std::thread::sleep(2 * crate::channel::CLOSED_CHANNEL_TIMEOUT),
        Ok(Some(libc::SIGKILL)) => std::thread::sleep(2 * crate::channel::SAME_KILL_WITHIN),
        Ok(_) => {}
    }
    crate::output::end_in_order(output);
}

/// Two stages, each of which ends in a receipt to the worker: the blank sandbox, and then one function's.
fn build(
    jail_config: &JailConfig,
    order @ SpawnRequest { cgroup, template, .. }: &SpawnRequest,
    channel: &UnixStream,
    output: BorrowedFd,
) -> anyhow::Result<Running> {
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    process::setsid()?;
    cgroup.join_legacy()?;
    if !jail_config.setup.rootless {
        become_own_user().context("taking a user ID of its own")?;
    }
    let mut bridge = Bridge::new(channel, output)?;
    rustix::stdio::dup2_stdout(&bridge.output)?;
    rustix::stdio::dup2_stderr(&bridge.output)?;
    sys::set_ignored(libc::SIGCHLD, false);
    let children = sys::child_signals()?;

    // The runtime's process shuts itself in, and hands out the sockets that init is to serve for it.
    let (jail, far_jail) = UnixStream::pair()?;
    let keep = [jail_config.root.as_raw_fd(), far_jail.as_raw_fd(), bridge.channel.as_raw_fd()];
    let template_cgroup = template.as_ref().map(Cgroup::open_unified).transpose()?;
    let enter_jail = || jail::run(jail_config, order, &far_jail, &bridge.channel);
    let runtime = match &template_cgroup {
        Some(cgroup) => sys::fork(UnshareFlags::empty(), Some(cgroup), &keep, enter_jail),
        None => fork_into_new_session(&keep, enter_jail),
    };
    let runtime = runtime.context("starting the runtime's process")?;
    drop((far_jail, template_cgroup));
    // This also hides init from the sandbox's /proc.
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let (built, []) = message::receive::<Result<(), crate::BuildError>, 0>(&jail)?;
    built?;
    let ((), [name_server, api_listener, platform_listener, sockstat, sock_diag, tmp]) =
        message::receive(&jail)?;
    // The first receipt gives the worker the means to kill us, and to watch `/tmp`.
    let this = process::pidfd_open(Pid::INIT, PidfdFlags::empty())?;
    message::send_bytes(channel, &[0], &[this.as_fd(), tmp.as_fd()])?;
    drop(tmp);

    // The sandbox is now blank, and may wait here for a long time.
    let clone_orders = template.as_ref().map(|_| message::receive::<(), 2>(channel)).transpose()?;
    let (launch, []) = message::receive::<Launch, 0>(channel)?;
    if !launch.loads_our_library {
        bridge.print_to_pipe()?;
        rustix::stdio::dup2_stdout(&bridge.output)?;
        rustix::stdio::dup2_stderr(&bridge.output)?;
    }
    // The runtime's process installs its filter meanwhile.
    message::send(&jail, &launch.loads_our_library, &[bridge.output.as_fd()])?;
    for cgroup in std::iter::once(cgroup).chain(template) {
        cgroup.limit_memory(launch.memory_limit)?;
    }
    move_in(runtime, &launch)?;
    let ((), [calls]) = message::receive(&jail).context("filtering system calls")?;
    let network = Network::new(
        calls,
        (name_server.into(), platform_listener.into()),
        SocketBudget::new([sockstat, sock_diag], launch.memory_mb)?,
        jail_config.setup.egress.clone(),
        launch.tenant,
        launch.platform_access,
    )?;
    let template_kills = template.as_ref().map(|_| eventfd(0, EventfdFlags::CLOEXEC)).transpose()?;
    let calls = match clone_orders.zip(template_kills.as_ref().map(AsFd::as_fd)) {
        None => Calls::Own,
        Some((((), [orders, builders]), template_kills)) => {
            let ((router, registry), (requests, far_requests)) = (Router::new()?, message::packet_pair()?);
            let (intercepted, registry, requests) =
                (network.calls().0.as_fd(), registry.as_fd(), requests.as_fd());
            let inheritance =
                Inheritance { jail_config, launch: &launch, intercepted, registry, requests, template_kills };
            clone_spawner::start(runtime, orders, builders, &inheritance)
                .context("starting the clone spawner")?;
            message::send(&jail, &(), &[far_requests.as_fd()])?;
            Calls::Routed(router)
        }
    };
    jail::keep_capabilities(SHIELDING_CAPABILITY)?;
    sys::install_filter(&jail_config.filters.init, 0).context("filtering init's system calls")?;
    bridge.spawn().context("starting init's thread")?;
    let extensions = Extensions::new(&launch, None, runtime, bridge.interposer());
    let api = RuntimeApi::on(&bridge, &launch.function_arn, extensions.clone())?;
    // The second must come before any tenant code runs, which this message to the runtime's process starts.
    message::send_bytes(channel, &[0], &network.sockets.for_worker(jail_config.setup.rootless))?;
    bridge.open();
    if launch.extensions.is_some() {
        extensions.supervise(jail.try_clone()?)?;
    }
    message::send(&jail, &launch, &[])?;
    let own_kills = OwnKills::new(launch.loads_our_library, template_kills);
    Ok(Running {
        runtime,
        bridge,
        children,
        network,
        calls,
        own_kills,
        api,
        api_listener: api_listener.into(),
    })
}

/// The runtime then has a session and a group that it does not lead, as a clone does. Init's group would not do, because
/// `kill` takes its number to mean all other processes.
fn fork_into_new_session(keep: &[RawFd], runtime: impl FnOnce()) -> io::Result<Pid> {
    sys::in_child(Some(RUNTIME_PID + 1), keep, || {
        process::setsid()?;
        sys::fork(UnshareFlags::empty(), None, keep, runtime).map(drop)
    })?;
    Ok(Pid::from_raw(RUNTIME_PID).expect("it is not zero"))
}

/// Being root is not enough: the root of a user namespace, as in an unprivileged container, has only a few.
pub fn can_give_out_user_ids() -> bool {
    let all_are_mapped = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    process::geteuid().is_root() && fs::read_to_string("/proc/self/uid_map").is_ok_and(all_are_mapped)
}

/// Takes the sandbox's user and group, but keeps root's capabilities until the sandbox is built.
fn become_own_user() -> anyhow::Result<()> {
    let pid_on_machine: u32 = fs::read_link("/proc/self")?.to_string_lossy().parse()?;
    let (user, group) =
        (Uid::from_raw(FIRST_USER + pid_on_machine), Gid::from_raw(FIRST_USER + pid_on_machine));
    thread::set_capabilities_secure_bits(CapabilitiesSecureBits::NO_SETUID_FIXUP)?;
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(group, group, group)?;
    Ok(thread::set_thread_res_uid(user, user, user)?)
}

/// Leaves the machine's files for the sandbox's, bringing only the runtime's image and the code.
fn move_in(runtime: Pid, launch: &Launch) -> anyhow::Result<()> {
    let trees = launch.mounts.iter().map(|(folder, place)| Ok((read_only_tree(folder)?, place)));
    let trees = trees.collect::<anyhow::Result<Vec<_>>>()?;
    let container = launch.container.as_deref().map(read_only_tree).transpose()?;

    let runtime = process::pidfd_open(runtime, PidfdFlags::empty())?;
    thread::move_into_thread_name_spaces(runtime.as_fd(), ThreadNameSpaceType::MOUNT)?;
    for (tree, place) in trees {
        mount::move_mount(tree, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
            .with_context(|| format!("mounting {}", place.display()))?;
    }
    tmp::resize(launch.tmp_mb)?;
    if let Some(image) = container {
        super::container::enter(image).context("entering the image")?;
    } else if let Some(node_path) = launch.environment.get("NODE_PATH") {
        let execution_env = launch.environment.get("AWS_EXECUTION_ENV");
        super::node_modules::merge(node_path, execution_env.map(String::as_str))?;
    }
    Ok(())
}

fn read_only_tree(folder: &Path) -> anyhow::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let tree =
        mount::open_tree(CWD, folder, flags).with_context(|| format!("opening {}", folder.display()))?;
    sys::restrict_mounts(&tree, libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV)?;
    Ok(tree)
}

impl Running {
    /// Returns the runtime's wait status. Init's own exit then kills all that the runtime left behind.
    fn serve(&self) -> io::Result<i32> {
        let mut sources = self.sources();
        loop {
            if let Some(status) = self.serve_once(&mut sources, None)? {
                return Ok(status);
            }
        }
    }

    /// Returns when the worker has had the last reply. Extensions outlive the runtime, and need the network for their shutdown.
    fn finish(&self) {
        const CHECK_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };
        self.bridge.close_channel();
        let mut sources = self.sources();
        while self.api.has_extensions()
            && !self.bridge.is_drained()
            && self.serve_once(&mut sources, Some(&CHECK_INTERVAL)).is_ok()
        {}
        self.bridge.wait_until_drained();
    }

    fn sources(&self) -> Vec<PollFd<'_>> {
        let mut sources =
            vec![self.children.as_fd(), self.calls.source(&self.network), self.network.name_server()];
        sources.push(self.api_listener.as_fd());
        if let Calls::Routed(router) = &self.calls {
            sources.push(router.registry());
        }
        sources.into_iter().map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect()
    }

    /// Returns the runtime's wait status, if it has just ended.
    fn serve_once<'a>(
        &'a self,
        sources: &mut [PollFd<'a>],
        timeout: Option<&Timespec>,
    ) -> io::Result<Option<i32>> {
        rustix::io::retry_on_intr(|| poll(sources, timeout))?;
        let ready = |index: usize| sources[index].revents().contains(PollFlags::IN);
        if ready(0) {
            (&self.children).read_exact(&mut [0; size_of::<libc::signalfd_siginfo>()])?;
            self.own_kills.look_at_limits(self.runtime);
            // One signal may stand for several children, and a template's init must reap them all.
            let ended = std::iter::from_fn(|| process::wait(WaitOptions::NOHANG).ok().flatten());
            if let Some((_, status)) = ended.filter(|(pid, _)| *pid == self.runtime).last() {
                return Ok(Some(status.as_raw()));
            }
        }
        if ready(1) {
            self.calls.take(&self.network, &self.own_kills);
        }
        if ready(2) {
            self.network.take_query();
        }
        if ready(3) {
            self.api.accept(&self.api_listener);
        }
        if let Calls::Routed(router) = &self.calls
            && ready(4)
        {
            router.take_registrations();
        }
        // A source that has hung up would wake this loop for ever, so one that never does takes its place.
        for source in sources.iter_mut().filter(|source| source.revents().contains(PollFlags::HUP)) {
            *source = PollFd::new(&self.children, PollFlags::empty());
        }
        Ok(None)
    }
}
