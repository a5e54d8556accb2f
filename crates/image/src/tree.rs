//! Fills an image's folder from tar archives. No entry can reach outside the folder, and only folders, plain files
//! and links are made, without set-user-ID bits.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tar::EntryType;

use crate::archive;

/// A sandbox sees no other part of an image.
const KEPT: [&str; 4] = ["usr", "etc", "var/lang", "var/runtime"];
const LEFT_OUT: [&str; 5] =
    ["usr/share/bash-completion", "usr/share/info", "usr/share/lintian", "usr/share/locale", "usr/share/man"];
/// Each is a link to the folder of that name in `/usr`.
const MERGED_DIRS: [&str; 4] = ["bin", "sbin", "lib", "lib64"];
const MAX_LINKS_FOLLOWED: usize = 40;

/// Where a sandbox has the files that its worker supplies. It is at the top, so that no link of a container image's is on the way.
pub const MACHINE_FILES_DIR: &str = "/.lanternfish";
/// The name by which runtimes' images know that folder. Different releases share those.
pub const MACHINE_FILES_LINK: &str = "/run/lanternfish";
/// In every image, each of these is a link to the file in that folder whose name is given.
const MACHINE_FILES: [(&str, &str); 10] = [
    ("/etc/passwd", "passwd"),
    ("/etc/group", "group"),
    ("/etc/hosts", "hosts"),
    ("/etc/nsswitch.conf", "nsswitch.conf"),
    ("/etc/resolv.conf", "resolv.conf"),
    ("/etc/ld.so.preload", "ld.so.preload"),
    ("/etc/ssl/certs/ca-certificates.crt", "ca-certificates.crt"),
    // Where programs built for other distributions look.
    ("/etc/pki/tls/certs/ca-bundle.crt", "ca-certificates.crt"),
    ("/etc/ssl/cert.pem", "ca-certificates.crt"),
    ("/usr/lib/ssl/cert.pem", "ca-certificates.crt"),
];
/// The authorities that a built-in image trusts on a machine that has no list of its own.
pub const BUNDLED_CA_CERTIFICATES: &str = "/usr/share/ca-certificates/all.crt";
/// What a sandbox sees as `/var/lang/bin`, if its image has no `/var/lang`. That folder would cost every start a mount.
pub const LANGUAGE_COMMANDS: &str = "/usr/libexec/lang";

/// Makes the folder `root`, which appears only once `fill` has succeeded and its files are on the disk.
/// The caller must keep others from creating it at the same time.
pub fn create(root: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let draft = root.with_added_extension("draft");
    // A process that was killed may have left one.
    _ = fs::remove_dir_all(&draft);
    let create = || {
        for dir in MERGED_DIRS {
            fs::create_dir_all(draft.join("usr").join(dir))?;
            symlink(format!("usr/{dir}"), draft.join(dir))?;
        }
        fill(&draft)?;
        for (path, name) in MACHINE_FILES {
            link(&draft, path, Path::new(MACHINE_FILES_LINK).join(name))?;
        }
        open_to_all(&draft)?;
        rustix::fs::syncfs(File::open(&draft)?)?;
        Ok(durable::rename(&draft, root)?)
    };
    create().inspect_err(|_| _ = fs::remove_dir_all(&draft))
}

/// Adds a tar archive, compressed or not, on top of what is there. It may have an OCI layer's whiteouts.
pub fn add_layer(root: &Path, layer: impl Read) -> Result<()> {
    let mut tar = tar::Archive::new(archive::decompress(layer)?);
    let mut added = HashSet::new();
    for entry in tar.entries()? {
        let mut entry = entry?;
        let path = entry.path()?.into_owned();
        add_entry(root, &path, &mut entry, &mut added)
            .with_context(|| format!("unpacking {}", path.display()))?;
    }
    // A checksum comes after the last entry.
    io::copy(&mut tar.into_inner(), &mut io::sink())?;
    Ok(())
}

/// `added` has the layer's earlier entries, and the folders that hold them.
fn add_entry(
    root: &Path,
    path: &Path,
    entry: &mut tar::Entry<impl Read>,
    added: &mut HashSet<PathBuf>,
) -> Result<()> {
    ensure!(!path.components().any(|part| part == Component::ParentDir), "it leads out of the image");
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
    let folder = resolve(root, parent)?;
    if let Some(hidden) = name.to_str().and_then(|name| name.strip_prefix(".wh.")) {
        ensure!(!matches!(hidden, "" | "." | ".."), "it is not a valid whiteout");
        let whiteout = Whiteout { root, added };
        return if hidden == ".wh..opq" {
            whiteout.hide_contents(&folder)
        } else {
            whiteout.hide(&folder.join(hidden))
        };
    }
    let target = folder.join(name);
    let is_under = |dir: &&str| target.starts_with(root.join(dir));
    if !KEPT.iter().any(is_under) || LEFT_OUT.iter().any(is_under) {
        return Ok(());
    }
    fs::create_dir_all(&folder)?;
    added.extend(target.ancestors().map(Path::to_owned));
    let header = entry.header().clone();
    let link_name = entry.link_name()?.unwrap_or_default().into_owned();
    if header.entry_type().is_dir() && resolve(root, path)?.is_dir() {
        return Ok(());
    }
    remove(&target)?;
    match header.entry_type() {
        EntryType::Directory => fs::create_dir(&target)?,
        EntryType::Symlink => symlink(link_name, &target)?,
        EntryType::Link => fs::hard_link(resolve(root, &link_name)?, &target)?,
        EntryType::Regular => {
            let mut file = File::create_new(&target)?;
            io::copy(entry, &mut file)?;
            file.set_permissions(readable_by_all(header.mode()?))?;
            // Python's bytecode may record when its source was modified.
            file.set_modified(UNIX_EPOCH + Duration::from_secs(header.mtime()?.min(u32::MAX.into())))?;
        }
        _ => {}
    }
    Ok(())
}

/// It hides only what lower layers have, wherever in its own layer it comes.
struct Whiteout<'a> {
    root: &'a Path,
    added: &'a HashSet<PathBuf>,
}

impl Whiteout<'_> {
    fn hide(&self, path: &Path) -> Result<()> {
        let is_from_layer = KEPT.iter().any(|dir| path.starts_with(self.root.join(dir)));
        if is_from_layer && !self.added.contains(path) { Ok(remove(path)?) } else { self.hide_contents(path) }
    }

    fn hide_contents(&self, folder: &Path) -> Result<()> {
        if !folder.symlink_metadata().is_ok_and(|found| found.is_dir()) {
            return Ok(());
        }
        fs::read_dir(folder)?.try_for_each(|entry| self.hide(&entry?.path()))
    }
}

/// Makes `path` a symbolic link, in place of whatever is there.
pub fn link(root: &Path, path: &str, target: impl AsRef<Path>) -> Result<()> {
    Ok(symlink(target, vacate(root, path)?)?)
}

/// Gives a language's program these names, both where Debian has it and where Lambda does.
pub fn add_commands(root: &Path, program: &str, names: &[&str]) -> Result<()> {
    let paths =
        names.iter().flat_map(|name| ["/usr/bin", LANGUAGE_COMMANDS].map(|dir| format!("{dir}/{name}")));
    paths.filter(|path| path != program).try_for_each(|path| link(root, &path, program))
}

pub fn write_script(root: &Path, path: &str, text: &str) -> Result<()> {
    let file = vacate(root, path)?;
    fs::write(&file, text)?;
    Ok(fs::set_permissions(file, Permissions::from_mode(0o755))?)
}

/// What is in one of the image's folders, in order.
pub fn names_in(root: &Path, folder: &str) -> Result<Vec<String>> {
    let name_of = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    let mut names =
        fs::read_dir(resolve(root, folder.as_ref())?)?.map(name_of).collect::<Result<Vec<_>>>()?;
    names.sort();
    Ok(names)
}

/// Removes whatever is at `path`, makes its folder, and returns where it is on this machine.
pub fn vacate(root: &Path, path: &str) -> Result<PathBuf> {
    let (folder, name) = path.rsplit_once('/').context("the path is absolute")?;
    let folder = resolve(root, folder.as_ref())?;
    fs::create_dir_all(&folder)?;
    remove(&folder.join(name))?;
    Ok(folder.join(name))
}

/// Follows links as if `root` were `/`. The result is beneath `root`, and need not exist.
pub fn resolve(root: &Path, path: &Path) -> Result<PathBuf> {
    let parts_of = |path: &Path| path.iter().rev().map(OsStr::to_owned).collect::<Vec<_>>();
    let mut remaining = parts_of(path);
    let mut resolved = root.to_owned();
    let mut links_followed = 0;
    while let Some(part) = remaining.pop() {
        match part.to_str() {
            Some("/") => resolved = root.to_owned(),
            Some("..") if resolved != root => _ = resolved.pop(),
            Some("." | "..") => {}
            _ => match fs::read_link(resolved.join(&part)) {
                Ok(target) => {
                    links_followed += 1;
                    ensure!(links_followed <= MAX_LINKS_FOLLOWED, "its links form a loop");
                    remaining.extend(parts_of(&target));
                }
                Err(_) => resolved.push(part),
            },
        }
    }
    Ok(resolved)
}

fn remove(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

/// Each sandbox has a user ID of its own, and the umask of whoever prepared the image must not matter.
fn open_to_all(path: &Path) -> io::Result<()> {
    let found = path.symlink_metadata()?;
    if !found.is_symlink() {
        fs::set_permissions(path, readable_by_all(found.permissions().mode()))?;
    }
    if found.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| open_to_all(&entry?.path()))?;
    }
    Ok(())
}

fn readable_by_all(mode: u32) -> Permissions {
    Permissions::from_mode(if mode & 0o111 == 0 { 0o644 } else { 0o755 })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is its type, its path, and where it leads if it is a link.
    fn layer(entries: &[(EntryType, &str, &str)]) -> Vec<u8> {
        let mut tar = tar::Builder::new(Vec::new());
        for (kind, path, target) in entries {
            let mut header = tar::Header::new_old();
            header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
            header.set_link_name_literal(target).unwrap();
            header.set_entry_type(*kind);
            header.set_mode(0o4777);
            header.set_size(0);
            header.set_mtime(0);
            header.set_cksum();
            tar.append(&header, io::empty()).unwrap();
        }
        tar.into_inner().unwrap()
    }

    #[test]
    fn a_hostile_layer_touches_nothing_outside_and_makes_nothing_dangerous() {
        let outside = tempfile::tempdir().unwrap();
        let root = outside.path().join("root");
        let add = |entries: &[_]| add_layer(&root, &layer(entries)[..]);
        fs::write(outside.path().join("secret"), "").unwrap();

        assert!(add(&[(EntryType::Regular, "usr/../../escaped", "")]).is_err());
        assert!(add(&[(EntryType::Link, "usr/stolen", "../secret")]).is_err());
        assert!(add(&[(EntryType::Regular, "usr/.wh...", "")]).is_err());
        assert!(
            add(&[(EntryType::Symlink, "usr/loop", "loop"), (EntryType::Regular, "usr/loop/x", "")]).is_err()
        );
        add(&[
            (EntryType::Symlink, "usr/up", "../.."),
            (EntryType::Regular, "usr/up/escaped", ""),
            (EntryType::Regular, "usr/up/.wh.secret", ""),
            (EntryType::Char, "usr/device", ""),
            (EntryType::Regular, "usr/su", ""),
        ])
        .unwrap();

        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 2);
        assert!(!root.join("usr/device").exists());
        assert_eq!(fs::metadata(root.join("usr/su")).unwrap().permissions().mode() & 0o7777, 0o755);
    }

    #[test]
    fn a_whiteout_hides_a_whole_kept_folder_but_nothing_of_its_own_layer() {
        let root = tempfile::tempdir().unwrap();
        for paths in [
            ["var/runtime/old", "etc/old", "etc/.bin/old"],
            ["var/.wh.runtime", "etc/.bin/new", "etc/.wh..wh..opq"],
        ] {
            add_layer(root.path(), &layer(&paths.map(|path| (EntryType::Regular, path, "")))[..]).unwrap();
        }

        let exists = ["var/runtime/old", "etc/old", "etc/.bin/old", "etc/.bin/new"]
            .map(|path| root.path().join(path).exists());
        assert_eq!(exists, [false, false, false, true]);
    }

    #[test]
    fn a_later_layer_can_delete_a_file_or_empty_a_folder() {
        let root = tempfile::tempdir().unwrap();
        for paths in [["usr/a", "usr/b", "etc/old"], ["usr/.wh.a", "etc/.wh..wh..opq", "etc/new"]] {
            add_layer(root.path(), &layer(&paths.map(|path| (EntryType::Regular, path, "")))[..]).unwrap();
        }

        let exists = ["usr/a", "usr/b", "etc/old", "etc/new"].map(|path| root.path().join(path).exists());
        assert_eq!(exists, [false, true, false, true]);
    }
}
