//! The read-only root that all sandboxes start from. It is built once, in memory.

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::process::{WaitOptions, chdir, pivot_root, waitpid};
use rustix::thread::UnshareFlags;

use super::{Setup, network};
use crate::image::Image;
use crate::{message, sys};

pub const CODE_DIR: &str = "/var/task";
pub const LAYERS_DIR: &str = "/opt";
pub const RUNTIME_DIR: &str = "/var/runtime";
pub const CA_BUNDLE: &str = "/etc/ssl/certs/ca-certificates.crt";
pub const HOST_NAME: &str = "sandbox";
/// The user and group that the tenant's code sees. Outside, each sandbox has its own.
pub const USER: u32 = 993;

const DEVICES: [&str; 4] = ["/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"];
const LINKS: [(&str, &str); 9] = [
    ("/bin", "usr/bin"),
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/dev/shm", "/tmp"),
    // Where programs built for other distributions look.
    ("/etc/pki/tls/certs/ca-bundle.crt", CA_BUNDLE),
    ("/etc/ssl/cert.pem", CA_BUNDLE),
    ("/usr/lib/ssl/cert.pem", CA_BUNDLE),
];

const NODE_RUNTIME: [(&str, &[u8]); 5] = [
    ("bootstrap.cjs", include_bytes!("../../../../runtimes/bootstrap.cjs")),
    ("node/compile-cache.cjs", include_bytes!("../../../../runtimes/node/compile-cache.cjs")),
    ("node/template.cjs", include_bytes!("../../../../runtimes/node/template.cjs")),
    ("node/addon.node", include_bytes!(concat!(env!("OUT_DIR"), "/addon.node"))),
    ("node/cloning.node", include_bytes!(concat!(env!("OUT_DIR"), "/cloning.node"))),
];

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
    for dir in ["/proc", "/tmp", CODE_DIR, LAYERS_DIR] {
        fs::create_dir(place(dir)?)?;
    }
    add_our_files()?;
    add_image(&setup.image)?;
    // Without root, the kernel allows a new /proc only where one is visible. This one will list no process.
    mount::mount("proc", "proc", "proc", MountFlags::empty(), None).context("mounting /proc")?;

    pivot_root(".", ".").context("changing the root")?;
    mount::unmount(".", UnmountFlags::DETACH)?;
    sys::restrict_mounts(File::open("/")?, libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID)?;
    Ok(File::open("/proc/self/ns/mnt")?)
}

fn add_our_files() -> anyhow::Result<()> {
    let files = [
        ("/etc/passwd", &*format!("function:x:{USER}:{USER}::/tmp:/bin/sh\n")),
        ("/etc/group", &format!("function:x:{USER}:\n")),
        ("/etc/hosts", &format!("127.0.0.1 localhost {HOST_NAME}\n")),
        ("/etc/nsswitch.conf", "hosts: files dns\n"),
        ("/etc/resolv.conf", &format!("nameserver {}\n", network::NAME_SERVER.ip())),
    ];
    files.iter().try_for_each(|(path, text)| fs::write(place(path)?, text))?;
    Ok(LINKS.iter().try_for_each(|(path, target)| symlink(target, place(path)?))?)
}

fn add_image(image: &Image) -> anyhow::Result<()> {
    for (name, bytecode) in &image.python_modules {
        fs::write(place(format!("{RUNTIME_DIR}/{name}.pyc"))?, bytecode)?;
    }
    let python_module = include_bytes!(concat!(env!("OUT_DIR"), "/python.so"));
    fs::write(place("/var/runtime/_lanternfish_template.so")?, python_module)?;
    for (name, contents) in NODE_RUNTIME {
        fs::write(place(format!("{RUNTIME_DIR}/{name}"))?, contents)?;
    }
    let tools =
        image.tools.iter().filter_map(|tool| Some((tool, Path::new("/usr/bin").join(tool.file_name()?))));
    let copies = image.copies.iter().map(|path| (path, path.clone()));
    for (source, path) in
        tools.chain(copies).chain(image.ca_bundle.iter().map(|path| (path, CA_BUNDLE.into())))
    {
        fs::copy(source, place(path)?).with_context(|| format!("copying {}", source.display()))?;
    }
    for path in image.mounts.iter().map(PathBuf::as_path).chain(DEVICES.map(Path::new)) {
        bind(path).with_context(|| format!("mounting {}", path.display()))?;
    }
    for (name, program) in [("python3.11", &image.python), ("python3", &image.python), ("node", &image.node)]
    {
        let link = place(Path::new("/usr/bin").join(name))?;
        if let Some(program) = program.as_ref().filter(|_| !link.exists()) {
            symlink(program, link)?;
        }
    }
    Ok(())
}

fn bind(path: &Path) -> std::io::Result<()> {
    let target = place(path)?;
    match (target.exists(), path.is_dir()) {
        (true, _) => {}
        (false, true) => fs::create_dir(&target)?,
        (false, false) => fs::write(&target, "")?,
    }
    Ok(mount::mount_bind_recursive(path, target)?)
}

/// Where `path` lies while the new root is the working directory. Its folder is made.
fn place(path: impl AsRef<Path>) -> std::io::Result<PathBuf> {
    let place = Path::new(".").join(path.as_ref().strip_prefix("/").unwrap_or(path.as_ref()));
    place.parent().map_or(Ok(()), fs::create_dir_all)?;
    Ok(place)
}
