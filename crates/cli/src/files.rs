//! Files that are never seen half written, and errors that name them.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces a file atomically and durably. Only its owner can read it.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    // A node whose disk is full can then still start.
    if fs::read(path).is_ok_and(|present| present == contents.as_ref()) {
        return Ok(());
    }
    let write = || -> Result<()> {
        let folder = path.parent().context("it has no folder")?;
        fs::create_dir_all(folder)?;
        Ok(durable::replace_shared(path, contents.as_ref())?)
    };
    write().with_context(|| format!("writing {}", path.display()))
}

/// Every text file is read with this, so that one with a byte order mark or in UTF-16 means the same as a plain one.
pub fn read(path: &Path) -> Result<String> {
    let read = || anyhow::Ok(model::decode_text(&fs::read(path)?)?);
    read().with_context(|| format!("reading {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, serde_json::to_string_pretty(value)? + "\n")
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read(path)?).with_context(|| format!("reading {}", path.display()))
}

/// Creates a folder that only its owner can enter, or takes everyone else's access to it away if it exists.
pub fn create_private_folder(path: &Path) -> Result<()> {
    let create = || -> Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let mode = fs::metadata(path)?.permissions().mode();
        if mode & 0o077 != 0 {
            fs::set_permissions(path, Permissions::from_mode(mode & !0o077))?;
        }
        Ok(())
    };
    create().with_context(|| format!("making {} a private folder", path.display()))
}

/// The same for a folder that the user named. One that is shared, like `/tmp`, or that belongs to someone else
/// is left as it is, so what goes in it must be private by itself.
pub fn make_private_unless_shared(path: &Path) -> Result<()> {
    const STICKY: u32 = 0o1000;
    let user = rustix::process::geteuid().as_raw();
    let is_shared =
        fs::metadata(path).is_ok_and(|folder| folder.mode() & STICKY != 0 || folder.uid() != user);
    if is_shared { Ok(()) } else { create_private_folder(path) }
}

/// Opens or creates a file, and makes it private. In a shared folder another user may have put a link or a file of
/// their own there first, and those are refused.
pub fn open_private(path: &Path, options: &mut OpenOptions) -> Result<File> {
    let mut open = || -> Result<File> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let file = options.create(true).mode(0o600).custom_flags(flags).open(path)?;
        let owner = file.metadata()?.uid();
        let folder_owner = fs::metadata(path.parent().context("it has no folder")?)?.uid();
        ensure!(
            [rustix::process::geteuid().as_raw(), folder_owner].contains(&owner),
            "it belongs to another user"
        );
        file.set_permissions(Permissions::from_mode(0o600))?;
        Ok(file)
    };
    open().with_context(|| format!("opening {}", path.display()))
}

/// Waits until no other command holds `path`, and holds it until the file is dropped. Whoever can open the file can
/// hold it for ever, so it is private.
pub fn lock(path: &Path) -> Result<File> {
    let file = open_private(path, File::options().read(true).write(true))?;
    file.lock().with_context(|| format!("locking {}", path.display()))?;
    Ok(file)
}

/// Where this program was started from, even if an upgrade has since put another in its place.
pub fn this_program() -> Result<std::path::PathBuf> {
    let path = std::env::current_exe()?;
    Ok(path
        .to_str()
        .and_then(|path| path.strip_suffix(" (deleted)"))
        .map_or_else(|| path.clone(), Into::into))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, symlink};

    use super::*;

    #[test]
    fn a_lock_file_can_hold_a_counter_and_is_never_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let (path, link) = (folder.path().join("lock"), folder.path().join("link"));
        for count in [b"1", b"2"] {
            lock(&path).unwrap().write_all_at(count, 0).unwrap();
        }
        symlink(&path, &link).unwrap();

        assert_eq!(std::io::read_to_string(lock(&path).unwrap()).unwrap(), "2");
        assert!(lock(&link).is_err());
    }
}
