//! The read-only root that all sandboxes start from. It is built once, in memory, and holds no programs: a sandbox's
//! init mounts its runtime's image there when it learns which function it is for.

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use image::{BUNDLED_CA_CERTIFICATES, LANGUAGE_COMMANDS, MACHINE_FILES_DIR, MACHINE_FILES_LINK};
use linux::{message, sys};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{WaitOptions, chdir, pivot_root, waitpid};
use rustix::thread::UnshareFlags;

use crate::{IMAGE_DIRS, Setup, network, node_modules};

pub const CODE_DIR: &str = "/var/task";
pub const LAYERS_DIR: &str = "/opt";
pub const RUNTIME_DIR: &str = "/var/runtime";
/// Where a Java sandbox finds its version's class archive.
pub const CLASSES_DIR: &str = "/run/classes";
pub const CA_BUNDLE: &str = "/etc/ssl/certs/ca-certificates.crt";
pub const HOST_NAME: &str = "sandbox";
/// The user and group that the tenant's code sees. Outside, each sandbox has its own.
pub const USER: u32 = 993;

const DEVICES: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
const LINKS: [(&str, &str); 15] = [
    ("/bin", "usr/bin"),
    ("/sbin", "usr/sbin"),
    ("/lib", "usr/lib"),
    ("/lib64", "usr/lib64"),
    // An image's own `/var/lang` covers this.
    ("/var/lang/bin", LANGUAGE_COMMANDS),
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/dev/shm", "/tmp"),
    (MACHINE_FILES_LINK, MACHINE_FILES_DIR),
    // Node's `import` ignores NODE_PATH, but searches the folders above /var/task. So it finds layers, and then the SDK.
    ("/var/node_modules", node_modules::NEAR_LINK),
    ("/node_modules", node_modules::FAR_LINK),
    (node_modules::NEAR_LINK, node_modules::LAYERS),
    (node_modules::FAR_LINK, node_modules::SDK),
];
const CA_BUNDLES: [&str; 3] = [CA_BUNDLE, "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem"];
/// The owner that a sandbox sees for every file that is not its own.
const NOBODY: u32 = 65534;

pub fn find_ca_bundle() -> Option<PathBuf> {
    let chosen = std::env::var_os("SSL_CERT_FILE").map(PathBuf::from);
    chosen.into_iter().chain(CA_BUNDLES.map(PathBuf::from)).find(|path| path.exists())
}

/// Returns a mount namespace that holds nothing else.
pub fn build(setup: &Setup) -> anyhow::Result<OwnedFd> {
    let (socket, far_socket) = UnixStream::pair()?;
    let namespaces = UnshareFlags::NEWNS | UnshareFlags::NEWPID;
    let builder = sys::fork(namespaces, None, &[far_socket.as_raw_fd()], || {
        let built = fill_and_enter(setup).map_err(|error| format!("{error:#}"));
        let fd = built.as_ref().map_or(far_socket.as_fd(), File::as_fd);
        // The parent notices silence.
        let _ = message::send(&far_socket, &built.as_ref().map(drop), &[fd]);
    })?;
    drop(far_socket);
    let (built, [namespace]) = message::receive::<Result<(), String>, 1>(&socket)?;
    waitpid(Some(builder), WaitOptions::empty())?;
    built.map(|()| namespace).map_err(|reason| anyhow!(reason))
}

fn fill_and_enter(setup: &Setup) -> anyhow::Result<File> {
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    mount::mount("root", &setup.scratch, "tmpfs", MountFlags::empty(), c"mode=755")
        .context("mounting tmpfs")?;
    chdir(&setup.scratch)?;
    for dir in ["/proc", "/tmp", "/var/tmp", "/home", CODE_DIR, LAYERS_DIR, RUNTIME_DIR, CLASSES_DIR]
        .iter()
        .chain(&IMAGE_DIRS)
    {
        fs::create_dir(place(dir)?)?;
    }
    add_machine_files(setup)?;
    LINKS.iter().try_for_each(|(path, target)| symlink(target, place(path)?))?;
    for device in DEVICES {
        fs::write(place(device)?, "")?;
        mount::mount_bind(device, place(device)?).with_context(|| format!("mounting {device}"))?;
    }
    // Without root, the kernel allows a new /proc only where one is visible. This one will list no process.
    mount::mount("proc", "proc", "proc", MountFlags::empty(), None).context("mounting /proc")?;

    pivot_root(".", ".").context("changing the root")?;
    mount::unmount(".", UnmountFlags::DETACH)?;
    sys::restrict_mounts(File::open("/")?, libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID)?;
    Ok(File::open("/proc/self/ns/mnt")?)
}

/// Gives this mount namespace new inodes for its devices, because a lock on one is seen by all who share it. That takes root.
pub fn replace_devices() -> anyhow::Result<()> {
    // Nothing is mounted there yet.
    let draft = Path::new("/tmp");
    let fill = || {
        for device in DEVICES {
            let node = draft.join(device.trim_start_matches("/dev/"));
            mknodat(CWD, &node, FileType::CharacterDevice, Mode::empty(), fs::metadata(device)?.rdev())?;
            rustix::fs::chmod(&node, Mode::from(0o666))?;
        }
        let mut links = LINKS.iter().filter_map(|(path, target)| Some((path.strip_prefix("/dev/")?, target)));
        links.try_for_each(|(name, target)| symlink(target, draft.join(name)))
    };
    mount::mount("dev", draft, "tmpfs", MountFlags::NOSUID | MountFlags::NOEXEC, c"mode=755")?;
    match fill() {
        Ok(()) => {
            sys::restrict_mounts(File::open(draft)?, libc::MOUNT_ATTR_RDONLY)?;
            Ok(mount::mount_move(draft, "/dev")?)
        }
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
            Ok(mount::unmount(draft, UnmountFlags::DETACH)?)
        }
        Err(error) => Err(error.into()),
    }
}

/// Writes the files to which every image has links.
fn add_machine_files(setup: &Setup) -> anyhow::Result<()> {
    let path_of = |name: &str| place(Path::new(MACHINE_FILES_DIR).join(name));
    let users = [("root", 0), ("function", USER), ("nobody", NOBODY)];
    let files = [
        ("passwd", users.map(|(name, id)| format!("{name}:x:{id}:{id}::/tmp:/bin/sh\n")).concat()),
        ("group", users.map(|(name, id)| format!("{name}:x:{id}:\n")).concat()),
        ("hosts", format!("127.0.0.1 localhost {HOST_NAME} {HOST_NAME}.localdomain\n")),
        ("nsswitch.conf", "hosts: files dns\n".into()),
        ("resolv.conf", format!("nameserver {}\n", network::NAME_SERVER.ip())),
        ("processor", describe_processor()),
        ("ld.so.preload", format!("{MACHINE_FILES_DIR}/preload.so\n")),
        (image::container::PRELOADS_WITH_LIBDL, format!("libdl.so.2 {MACHINE_FILES_DIR}/preload.so\n")),
    ];
    files.iter().try_for_each(|(name, text)| fs::write(path_of(name)?, text))?;
    fs::write(path_of("preload.so")?, crate::native::PRELOAD)?;
    let authorities = path_of("ca-certificates.crt")?;
    match &setup.ca_bundle {
        Some(bundle) => {
            fs::write(authorities, fs::read(bundle).context("reading the certificate authorities")?)?
        }
        None => symlink(BUNDLED_CA_CERTIFICATES, authorities)?,
    }
    Ok(())
}

/// The lines of `/proc/cpuinfo` that a sandbox's has for each processor. Any program could learn as much from the processor itself.
fn describe_processor() -> String {
    const FIELDS: [&str; 8] =
        ["vendor_id", "cpu family", "model", "stepping", "cpu MHz", "cache size", "flags", "Features"];
    let all = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let first = all.split_inclusive('\n').take_while(|line| *line != "\n");
    first.filter(|line| FIELDS.iter().any(|field| line.starts_with(field))).collect()
}

/// Where `path` lies while the new root is the working directory. Its folder is made.
fn place(path: impl AsRef<Path>) -> std::io::Result<PathBuf> {
    let place = Path::new(".").join(path.as_ref().strip_prefix("/").unwrap_or(path.as_ref()));
    place.parent().map_or(Ok(()), fs::create_dir_all)?;
    Ok(place)
}
