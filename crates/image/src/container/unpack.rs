//! Replays an image's steps in a folder, which becomes a sandbox's root.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use memchr::memmem;
use rustix::fs::{self as at, AtFlags, Mode, OFlags, ResolveFlags};

use super::Step;
use crate::{Image, MACHINE_FILES_DIR, MACHINE_FILES_LINK, tree};

/// A sandbox's init mounts its own folders on these. Each is a real folder, whatever the image has there.
pub const MOUNT_POINTS: [&str; 4] = ["/proc", "/tmp", "/dev", MACHINE_FILES_DIR];
/// In `/etc`, each is replaced by the worker's.
const MACHINE_FILES: [&str; 4] = ["passwd", "group", "hosts", "resolv.conf"];
/// The worker's `ld.so.preload` for a glibc before 2.34.
pub const PRELOADS_WITH_LIBDL: &str = "ld.so.preload-with-libdl";
/// They are not counted in the image's size.
const MAX_ADDED_FOLDERS: usize = 32;
const MAX_LIBC_BYTES: u64 = 16 << 20;
const BUFFER_BYTES: usize = 256 << 10;
/// Each sandbox has a user ID of its own.
const OPEN_TO_ALL: Mode = Mode::from_raw_mode(0o755);
const READABLE_BY_ALL: Mode = Mode::from_raw_mode(0o644);

/// Makes the folder `root` from the parts, joined. `preload` is the library that sandboxes' programs load.
pub fn unpack(parts: impl Read, root: &Path, preload: &[u8]) -> Result<()> {
    make_folder(root)?;
    let folder = File::open(root)?;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::new(parts)?);
    let (mut length, mut encoded) = ([0; 2], Vec::new());
    while !input.fill_buf()?.is_empty() {
        input.read_exact(&mut length)?;
        encoded.resize(u16::from_le_bytes(length).into(), 0);
        input.read_exact(&mut encoded)?;
        apply(&folder, postcard::from_bytes(&encoded)?, &mut input)?;
    }
    for dir in ["/etc"].into_iter().chain(MOUNT_POINTS) {
        let found = if dir == "/etc" { tree::resolve(root, dir.as_ref()).ok() } else { None };
        if !found.unwrap_or(root.join(&dir[1..])).symlink_metadata().is_ok_and(|found| found.is_dir()) {
            make_folder(&tree::vacate(root, dir)?)?;
        }
    }
    // It may have been built on a runtime's image.
    if root.join("run").symlink_metadata().ok().is_none_or(|found| found.is_dir()) {
        if !root.join("run").exists() {
            make_folder(&root.join("run"))?;
        }
        tree::link(root, MACHINE_FILES_LINK, MACHINE_FILES_DIR)?;
    }
    let has_own_preloads = Image::at(root).locate("/etc/ld.so.preload").is_some();
    let preloads =
        choose_preloads(root, preload).filter(|_| !has_own_preloads).map(|ours| ("ld.so.preload", ours));
    for (name, ours) in MACHINE_FILES.map(|name| (name, name)).into_iter().chain(preloads) {
        tree::link(root, &format!("/etc/{name}"), Path::new(MACHINE_FILES_DIR).join(ours))?;
    }
    Ok(())
}

/// Makes a folder that no layer holds, as container runtimes do for `WORKDIR`. If it can't be made, each start says so.
pub fn make_working_directory(root: &Path, path: &str) {
    let Ok(folder) = tree::resolve(root, path.as_ref()) else { return };
    let missing = Vec::from_iter(folder.ancestors().take_while(|it| !it.exists()));
    let _ = missing.into_iter().rev().take(MAX_ADDED_FOLDERS).try_for_each(make_folder);
}

fn apply(root: &File, step: Step, contents: &mut impl BufRead) -> Result<()> {
    let (Step::Folder(path)
    | Step::File { path, .. }
    | Step::Symlink { path, .. }
    | Step::HardLink { path, .. }
    | Step::RemoveFile(path)
    | Step::RemoveFolder(path)) = &step;
    let (folder, name) = open_parent(root, path)?;
    match &step {
        Step::Folder(_) => {
            at::mkdirat(&folder, name, OPEN_TO_ALL)?;
            at::chmodat(&folder, name, OPEN_TO_ALL, AtFlags::empty())?;
        }
        &Step::File { bytes, modified_unix_s, is_executable, .. } => {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mut file = File::from(at::openat(&folder, name, flags, READABLE_BY_ALL)?);
            let mut contents =
                BufReader::with_capacity(BUFFER_BYTES.min(bytes as usize), contents.take(bytes));
            ensure!(io::copy(&mut contents, &mut file)? == bytes, "the image is cut short");
            at::fchmod(&file, if is_executable { OPEN_TO_ALL } else { READABLE_BY_ALL })?;
            file.set_modified(UNIX_EPOCH + Duration::from_secs(modified_unix_s.into()))?;
        }
        Step::Symlink { target, .. } => at::symlinkat(&target[..], &folder, name)?,
        Step::HardLink { original, .. } => {
            let (original_folder, original_name) = open_parent(root, original)?;
            at::linkat(original_folder, original_name, &folder, name, AtFlags::empty())?;
        }
        Step::RemoveFile(_) => at::unlinkat(&folder, name, AtFlags::empty())?,
        Step::RemoveFolder(_) => at::unlinkat(&folder, name, AtFlags::REMOVEDIR)?,
    }
    Ok(())
}

/// Control has resolved the path. The kernel checks that again.
fn open_parent<'a>(root: &File, path: &'a [u8]) -> Result<(OwnedFd, &'a OsStr)> {
    let path = Path::new(OsStr::from_bytes(path));
    let (parent, name) = path.parent().zip(path.file_name()).context("a step has no name")?;
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let confined = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    Ok((at::openat2(root, Path::new(".").join(parent), flags, Mode::empty(), confined)?, name))
}

fn make_folder(path: &Path) -> Result<()> {
    fs::create_dir(path)?;
    Ok(at::chmod(path, OPEN_TO_ALL)?)
}

/// Which of the worker's lists suits the image. None does unless its glibc has every symbol version that `library` names, or no
/// program would start.
fn choose_preloads(root: &Path, library: &[u8]) -> Option<&'static str> {
    let (image, mut libc) = (Image { root: root.into() }, Vec::new());
    let dirs = || image.library_dirs().chain(["/lib/x86_64-linux-gnu", "/lib64"]);
    let find = |name| dirs().find_map(|dir| image.locate(Path::new(dir).join(name)));
    File::open(find("libc.so.6")?).ok()?.take(MAX_LIBC_BYTES).read_to_end(&mut libc).ok()?;
    let has = |version: &[u8]| memmem::find(&libc, version).is_some();
    let mut versions =
        library.split_inclusive(|byte| *byte == 0).filter(|text| text.starts_with(b"GLIBC_2."));
    match versions.all(has) && has(b"GLIBC_2.17\0") {
        true if has(b"GLIBC_2.34\0") => Some("ld.so.preload"),
        true => find("libdl.so.2").map(|_| PRELOADS_WITH_LIBDL),
        false => None,
    }
}
