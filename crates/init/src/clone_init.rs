//! A clone's pid 1. It builds the clone's namespaces, has the template fork into them, and checks the result.
//! From then on it serves the clone as an ordinary init serves its runtime.
//!
//! `runtimes/README.md` lists its messages to the template and the clone, which both run the tenant's code.

use std::fs::{self, File};
use std::io;
use std::net::{TcpListener, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

use anyhow::Context;
use linux::{message, sys};
use rustix::process::{self, Pid, PidfdFlags};
use rustix::thread::{CapabilitySet, UnshareFlags};

use crate::bridge::Bridge;
use crate::calls::Calls;
use crate::extensions::Extensions;
use crate::network::{NAME_SERVER, Network, PLATFORM_API, PlatformAccess};
use crate::own_kills::OwnKills;
use crate::sandbox_init::Running;
use crate::socket_budget::{SocketBudget, open_network_figures};
use crate::{JailConfig, Launch, RUNTIME_API, RuntimeApi, calls, jail, sandbox_init, tmp};

/// What the template's init hands down to the init of each clone.
pub(super) struct Inheritance<'a> {
    pub jail_config: &'a JailConfig,
    pub launch: &'a Launch,
    /// The listener of the template's filter, which every clone inherits.
    pub intercepted: BorrowedFd<'a>,
    /// Where to [register](calls::register) for a clone's intercepted calls.
    pub registry: BorrowedFd<'a>,
    /// Where to ask the template for a fork.
    pub requests: BorrowedFd<'a>,
    /// For [`OwnKills`].
    pub template_kills: BorrowedFd<'a>,
}

impl Inheritance<'_> {
    pub fn descriptors(&self) -> [RawFd; 4] {
        [self.intercepted, self.registry, self.requests, self.template_kills].map(|fd| fd.as_raw_fd())
    }
}

pub(super) fn run(inheritance: &Inheritance, channel: &UnixStream, output: BorrowedFd) {
    sandbox_init::serve_and_report(&build(inheritance, channel, output), channel, output);
}

/// Sends the worker three receipts: it exists, the template has forked, and the clone has moved in.
fn build(inheritance: &Inheritance, channel: &UnixStream, output: BorrowedFd) -> anyhow::Result<Running> {
    let Inheritance { jail_config, launch, .. } = inheritance;
    process::setsid()?;
    sys::set_ignored(libc::SIGCHLD, false);
    let children = sys::child_signals()?;
    send_receipt_naming(Pid::INIT, None, channel)?;
    let (_, cgroup_files) = message::receive_bytes(channel, &mut [0])?;
    let (cpu_file, other_files) = cgroup_files.split_last().context("the worker sent no cgroup")?;
    for file in other_files {
        rustix::io::write(file, b"0").context("joining a cgroup")?;
    }

    sys::unshare(UnshareFlags::NEWNS).context("making a mount namespace")?;
    jail::mount_proc()?;
    let pid_namespace = File::open("/proc/self/ns/pid")?;
    let calls = calls::register(inheritance.registry, &pid_namespace)?;
    let (clone, far_clone) = UnixStream::pair()?;
    rustix::net::sockopt::set_socket_passcred(&clone, true)?;
    // This thread takes its pid before the template forks, so that every clone has the same one (CLONE_PID in template.h).
    let network_maker = std::thread::Builder::new().spawn(make_network)?;
    message::send_bytes(inheritance.requests, &[0], &[pid_namespace.as_fd(), far_clone.as_fd()])
        .context("the template has ended")?;
    drop(far_clone);

    // The template forks meanwhile.
    let tmp = tmp::mount(launch.tmp_mb)?;
    let (network_namespace, (services, api_listener), figures) =
        network_maker.join().expect("it does not panic").context("making a network namespace")?;
    let sockets = SocketBudget::new(figures, launch.memory_mb)?;
    let namespaces = [File::open("/proc/self/ns/mnt")?, network_namespace];
    let intercepted = inheritance.intercepted.try_clone_to_owned()?;
    let own_kills = OwnKills::new(true, Some(inheritance.template_kills.try_clone_to_owned()?));
    let mut bridge = Bridge::new(channel, output)?;
    // An ordinary init may inspect its runtime as the owner of its user namespace. This one is inside that namespace.
    jail::keep_capabilities(CapabilitySet::SYS_PTRACE)?;
    sys::install_filter(&jail_config.filters.init, 0).context("filtering init's system calls")?;

    let runtime = sys::receive_sender(&clone)?.context("the template did not fork")?;
    let runtime = Pid::from_raw(runtime).filter(|pid| !pid.is_init());
    let runtime =
        runtime.ok_or_else(|| crate::BuildError::failed_check("it is not in its own pid namespace"))?;
    // The worker can't do this safely. If the clone had been killed, its pid there could be a stranger's by now.
    for file in &cgroup_files {
        rustix::io::write(file, runtime.to_string().as_bytes()).context("moving the clone into a cgroup")?;
    }
    // Nothing from here on takes a lock that other tenants need.
    rustix::io::write(cpu_file, b"0").context("joining a cgroup")?;
    drop(cgroup_files);
    send_receipt_naming(runtime, Some(tmp), channel)?;
    message::send_bytes(&clone, &[0], &namespaces.each_ref().map(AsFd::as_fd))?;
    sys::receive_sender(&clone)?.context("the clone ended as it started")?;
    if let Some(fault) = find_fault(runtime, &namespaces).context("inspecting the clone")? {
        return Err(crate::BuildError::failed_check(fault));
    }
    bridge.spawn().context("starting init's thread")?;
    message::send_bytes(channel, &[0], &sockets.for_worker(jail_config.setup.rootless))?;

    // The worker answers once it has checked the cgroups. Until the clone has the channel, it can't forge a receipt.
    let ((log_stream, pages_to_prefetch, key), []) = message::receive::<(String, Vec<u8>, _), 0>(channel)?;
    let platform = PlatformAccess { key, ..launch.platform_access };
    let network = Network::new(
        intercepted,
        services,
        sockets,
        jail_config.setup.egress.clone(),
        launch.tenant,
        platform,
    )?;
    let extensions = Extensions::new(launch, Some(log_stream.clone()), runtime, bridge.interposer());
    let api = RuntimeApi::on(&bridge, &launch.function_arn, extensions)?;
    bridge.open();
    // If the clone has ended, its exit status is reported like any other.
    let _ =
        message::send_bytes(&clone, log_stream.as_bytes(), &[bridge.channel.as_fd(), bridge.output.as_fd()]);
    let _ = message::send_bytes(&clone, &pages_to_prefetch, &[]);
    Ok(Running {
        runtime,
        bridge,
        children,
        network,
        calls: Calls::Forwarded(calls),
        own_kills,
        api,
        api_listener,
    })
}

fn send_receipt_naming(pid: Pid, tmp: Option<OwnedFd>, channel: &UnixStream) -> io::Result<()> {
    let process = process::pidfd_open(pid, PidfdFlags::empty())?;
    message::send_bytes(channel, &[0], &Vec::from_iter([&process].into_iter().chain(&tmp).map(AsFd::as_fd)))
}

/// The name server's and the platform API's, and then the Runtime API's.
type Listeners = ((UdpSocket, TcpListener), TcpListener);

/// It needs a thread of its own, because init must stay in the machine's network and would not be allowed back into it.
fn make_network() -> io::Result<(File, Listeners, [OwnedFd; 2])> {
    sys::unshare(UnshareFlags::NEWNET)?;
    sys::bring_up_loopback()?;
    Ok((
        File::open("/proc/thread-self/ns/net")?,
        ((UdpSocket::bind(NAME_SERVER)?, TcpListener::bind(PLATFORM_API)?), TcpListener::bind(RUNTIME_API)?),
        open_network_figures(&File::open("/proc/thread-self")?)?,
    ))
}

/// Says what the clone has left undone, if anything.
fn find_fault(clone: Pid, [mounts, network]: &[File; 2]) -> io::Result<Option<&'static str>> {
    let status = fs::read(format!("/proc/{clone}/status"))?;
    let status = String::from_utf8_lossy(&status);
    let field = |label| status.lines().find_map(|line| line.strip_prefix(label)).unwrap_or_default().trim();
    let is_in = |kind, namespace: &File| -> io::Result<bool> {
        Ok(fs::metadata(format!("/proc/{clone}/ns/{kind}"))?.ino() == namespace.metadata()?.ino())
    };
    let checks = [
        (field("Threads:") == "1", "a native library started a thread in it"),
        (u64::from_str_radix(field("CapPrm:"), 16) == Ok(0), "it kept its capabilities"),
        // A session that was started outside this pid namespace has the number 0 here.
        (field("NSsid:").parse().is_ok_and(|id: u32| id > 0), "it stayed in the template's session"),
        (is_in("mnt", mounts)? && is_in("net", network)?, "it did not enter its namespaces"),
    ];
    Ok(checks.into_iter().find_map(|(holds, fault)| (!holds).then_some(fault)))
}
