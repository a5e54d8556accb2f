//! The process that becomes the tenant's runtime, and the steps by which it shuts itself in first.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::net::{TcpListener, UdpSocket};
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use linux::{message, sys};
use model::Outcome;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::mount::MountFlags;
use rustix::process::{self, DumpableBehavior, Pid, PidfdFlags, Resource, Rlimit};
use rustix::thread::{self, CapabilitySet, CapabilitySets, LinkNameSpaceType, UnshareFlags};

use crate::channel::{self, Kind, Token};
use crate::network::{NAME_SERVER, PLATFORM_API};
use crate::root::{HOST_NAME, LAYERS_DIR, USER};
use crate::{
    EXTENSIONS_DIR, JailConfig, Launch, MAX_EXTENSIONS, RUNTIME_API, SpawnRequest, root, socket_budget, tmp,
};

/// Where our own runtimes find the channel.
const CHANNEL_FD: RawFd = 3;
/// Where a template finds the requests for clones.
const REQUESTS_FD: RawFd = 4;
/// Where it finds its mode, in a file of that name.
const MODE_FD: RawFd = 5;
const MODE_FILE: &str = "template-mode";
/// What `setns` needs. They apply only to the namespaces of the template's clones.
const TEMPLATE_CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN.union(CapabilitySet::SYS_CHROOT);

const MAX_OPEN_FILES: u64 = 1024;
const LIMITS: [(Resource, u64); 5] = [
    // Unlike zero, one also stops the kernel from piping a core dump to a program on the machine.
    (Resource::Core, 1),
    (Resource::Memlock, 64 << 10),
    (Resource::Sigpending, 1024),
    (Resource::Nice, 0),
    (Resource::Rtprio, 0),
];

pub(super) fn run(jail_config: &JailConfig, order: &SpawnRequest, init: &UnixStream, channel: &UnixStream) {
    let shut = enter_jail(jail_config, order).map_err(|error| crate::BuildError::of(&error));
    // Init notices silence.
    let _ = message::send(init, &shut.as_ref().map(drop), &[]);
    let Ok(fds) = shut else { return };
    if message::send(init, &(), &fds.each_ref().map(OwnedFd::as_fd)).is_err() {
        return;
    }
    drop(fds);
    if take_output_and_filter(jail_config, order, init).is_err() {
        return;
    }
    // No sooner, because it also limits how many descriptors a sender's user has in transit. Without root that is every tenant's.
    if set_limit(Resource::Nofile, MAX_OPEN_FILES).is_err() {
        return;
    }
    let Ok(requests) = order.template.as_ref().map(|_| message::receive::<(), 1>(init)).transpose() else {
        return;
    };
    let Ok((launch, [])) = message::receive::<Launch, 0>(init) else { return };

    // The channel may have one of the numbers that are about to be replaced.
    let Ok(channel) = rustix::io::fcntl_dupfd_cloexec(channel, MODE_FD + 1).map(UnixStream::from) else {
        return;
    };
    if let Err(error) =
        launch.extensions.as_ref().map_or(Ok(()), |names| start_extensions(names, &launch, init))
    {
        let error = Outcome::function_error("Extension.LaunchError", &format!("{error:#}"));
        let _ = channel::write_reply(channel, Kind::Fatal, &error.payload, Token::NONE);
        return;
    }
    let (Err(error) | Ok(error)) =
        execute(&launch, &channel, requests.as_ref().map(|((), [requests])| requests));
    let hint = match error.kind() {
        _ if !launch.uses_runtime_api => "",
        _ if launch.container.is_some() => " Check the entry point, the command and the working directory.",
        ErrorKind::NotFound => " The zip needs an executable named bootstrap, built for Linux, at its top.",
        ErrorKind::PermissionDenied => " Run `chmod +x bootstrap` before you zip it.",
        _ => "",
    };
    let message = format!("Couldn't run {}: {error}.{hint}", launch.program.display());
    // No runtime is there to log it.
    let _ = rustix::io::write(rustix::stdio::stderr(), format!("{message}\n").as_bytes());
    let error = Outcome::function_error("Runtime.InvalidEntrypoint", &message);
    let _ = channel::write_reply(channel, Kind::Fatal, &error.payload, Token::NONE);
}

/// Both depend on the function. Init is sent the intercepted system calls.
fn take_output_and_filter(
    jail_config: &JailConfig,
    order: &SpawnRequest,
    init: &UnixStream,
) -> anyhow::Result<()> {
    let (watches_kills, [output]) = message::receive(init)?;
    rustix::stdio::dup2_stdout(&output)?;
    rustix::stdio::dup2_stderr(&output)?;
    let calls = jail_config.filters.install_for_tenant(order.template.is_some(), watches_kills)?;
    Ok(message::send(init, &(), &[calls.as_fd()])?)
}

/// Returns what init is to serve: the name server, the Runtime API and the platform's API. The
/// figures of the sandbox's network follow, and its `/tmp`.
fn enter_jail(jail_config: &JailConfig, order: &SpawnRequest) -> anyhow::Result<[OwnedFd; 6]> {
    let template = order.template.as_ref();
    template.map_or(Ok(()), |cgroup| cgroup.join_legacy())?;
    // The sandbox's own /proc is read-only, so this process's files are written through the machine's.
    process::set_dumpable_behavior(DumpableBehavior::Dumpable)?;
    let proc = File::open("/proc/self")?;
    write_at(&proc, "oom_score_adj", &jail_config.oom_score.to_string())
        .context("volunteering for the machine's OOM killer")?;

    // These come before the user namespace, so that no capability in that one can ever apply to them.
    thread::move_into_link_name_space(jail_config.root.as_fd(), Some(LinkNameSpaceType::Mount))?;
    let namespaces = UnshareFlags::NEWNS | UnshareFlags::NEWNET | UnshareFlags::NEWIPC | UnshareFlags::NEWUTS;
    sys::unshare(namespaces | UnshareFlags::NEWCGROUP).context("making namespaces")?;
    mount_proc()?;
    if !jail_config.setup.rootless {
        root::replace_devices().context("making devices")?;
    }
    let tmp = tmp::mount(tmp::DEFAULT_MB)?;
    // Init's is the machine's own, which could be opened again through /proc, and locked.
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    rustix::system::sethostname(HOST_NAME.as_bytes())?;
    sys::bring_up_loopback().context("bringing up the loopback interface")?;
    let name_server = UdpSocket::bind(NAME_SERVER)?;
    let api = TcpListener::bind(RUNTIME_API)?;
    let platform = TcpListener::bind(PLATFORM_API)?;
    let [sockstat, sock_diag] = socket_budget::open_network_figures(&proc)?;

    enter_user_namespace(&proc, UnshareFlags::empty(), USER, USER).context("making a user namespace")?;
    for (resource, limit) in LIMITS {
        set_limit(resource, limit)?;
    }
    sys::reset_signals();
    let kept = template.map_or(CapabilitySet::empty(), |_| TEMPLATE_CAPABILITIES);
    keep_capabilities(kept).context("dropping capabilities")?;
    if order.confines_signals {
        linux::landlock::confine_signals().context("confining signals")?;
    }
    Ok([name_server.into(), api.into(), platform.into(), sockstat, sock_diag, tmp])
}

fn set_limit(resource: Resource, limit: u64) -> rustix::io::Result<()> {
    let limit = Some(process::getrlimit(resource).maximum.map_or(limit, |most| most.min(limit)));
    process::setrlimit(resource, Rlimit { current: limit, maximum: limit })
}

pub fn mount_proc() -> anyhow::Result<()> {
    let flags = MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    rustix::mount::mount("proc", "/proc", "proc", flags, c"subset=pid,hidepid=ptraceable")
        .context("mounting /proc")
}

/// Maps nobody but the caller, who appears as `user` and `group`. `proc` is its folder in a writable `/proc`.
pub fn enter_user_namespace(proc: &File, others: UnshareFlags, user: u32, group: u32) -> io::Result<()> {
    let (outer_user, outer_group) = (process::geteuid().as_raw(), process::getegid().as_raw());
    sys::unshare(UnshareFlags::NEWUSER | others)?;
    write_at(proc, "setgroups", "deny")?;
    write_at(proc, "gid_map", &format!("{group} {outer_group} 1"))?;
    write_at(proc, "uid_map", &format!("{user} {outer_user} 1"))
}

/// Drops all the others for good. A program that is run afterwards has those that were kept, and can gain none.
pub fn keep_capabilities(kept: CapabilitySet) -> io::Result<()> {
    if !kept.is_empty() {
        thread::set_capabilities(None, CapabilitySets { inheritable: kept, ..thread::capabilities(None)? })?;
        kept.iter()
            .try_for_each(|capability| thread::configure_capability_in_ambient_set(capability, true))?;
    }
    for capability in (0..u64::BITS).map(|bit| CapabilitySet::from_bits_retain(1 << bit)) {
        match thread::remove_capability_from_bounding_set(capability) {
            Err(rustix::io::Errno::INVAL) => break,
            result => result?,
        }
    }
    thread::set_capabilities(None, CapabilitySets { effective: kept, permitted: kept, inheritable: kept })?;
    Ok(thread::set_no_new_privs(true)?)
}

/// Returns when init says that they have all registered.
fn start_extensions(names: &[String], launch: &Launch, init: &UnixStream) -> anyhow::Result<()> {
    ensure!(names.len() <= MAX_EXTENSIONS, "A function may have {MAX_EXTENSIONS} extensions");
    // They are the tenant's code, and this process is still ours. Running the runtime's program undoes this.
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    // They print to a socket of their own, so that telemetry can tell their lines from the function's.
    let (mut for_init, (output, far_output)) = (Vec::new(), crate::output::pair()?);
    let far_output = OwnedFd::from(far_output);
    for name in names {
        let path = Path::new(LAYERS_DIR).join(EXTENSIONS_DIR).join(name);
        let child =
            command(&path, launch).stdout(far_output.try_clone()?).stderr(far_output.try_clone()?).spawn();
        let child = child.with_context(|| format!("Couldn't run {}", path.display()))?;
        for_init.push(process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?);
    }
    for_init.push(output.into());
    message::send_bytes(init, &[0], &for_init.iter().map(AsFd::as_fd).collect::<Vec<_>>())?;
    Ok(message::receive_bytes(init, &mut [0]).map(drop)?)
}

/// Returns only if it fails.
fn execute(launch: &Launch, channel: &UnixStream, requests: Option<&OwnedFd>) -> io::Result<io::Error> {
    requests.map_or(Ok(()), |requests| sys::pass_on_as(requests, REQUESTS_FD))?;
    if !launch.uses_runtime_api {
        sys::pass_on_as(channel, CHANNEL_FD)?;
    }
    if let Some(mode) = &launch.template_mode {
        let file = rustix::fs::memfd_create(MODE_FILE, MemfdFlags::CLOEXEC)?;
        rustix::io::pwrite(&file, mode.as_bytes(), 0)?;
        // It may have that number already.
        sys::pass_on_as(&*ManuallyDrop::new(file), MODE_FD)?;
    }
    Ok(command(&launch.program, launch).args(&launch.arguments).exec())
}

fn command(program: &Path, launch: &Launch) -> Command {
    if launch.container.is_some() {
        // It may be beneath /tmp, which starts empty. If it is still missing, the start says so.
        let _ = std::fs::create_dir_all(&launch.working_directory);
    }
    let mut command = Command::new(program);
    command.env_clear().envs(&launch.environment).current_dir(&launch.working_directory);
    command
}

fn write_at(dir: &File, name: &str, text: &str) -> io::Result<()> {
    let file = rustix::fs::openat(dir, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
    Ok(rustix::io::write(file, text.as_bytes()).map(drop)?)
}
