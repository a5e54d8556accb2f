//! Changes to files that outlast a loss of power, and are never seen half made.
//!
//! A file's name is part of its folder, so a creation, rename or removal is on the disk only once the folder has been synced.
//! Each function here returns after that.

use std::fs::{self, File};
use std::io::{ErrorKind, Result, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

/// Replaces or creates a file that only its owner can read. The draft is always `NAME.new`, so a writer that is killed leaves
/// at most one behind. Where two may write the file at once, use [`replace_shared`].
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    rename(&draft, path)
}

/// As [`replace`], with a draft of its own.
pub fn replace_shared(path: &Path, contents: &[u8]) -> Result<()> {
    let mut draft = NamedTempFile::new_in(folder_of(path))?;
    draft.write_all(contents)?;
    persist(draft, path)
}

/// Puts a draft that has been written in the place of `path`.
pub fn persist(draft: NamedTempFile, path: &Path) -> Result<()> {
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_name(path)
}

/// Within one folder. The contents must have been synced.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to)?;
    sync_name(to)
}

/// Succeeds if there is no such file.
pub fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_name(path)),
    }
}

/// Syncs the folder that has, or had, this name.
pub fn sync_name(path: &Path) -> Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_replaced_file_is_private_and_leaves_no_draft() {
        for write in [replace, replace_shared] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("state.json");
            write(&path, b"the longer one").unwrap();

            write(&path, b"next").unwrap();

            assert_eq!(fs::read(&path).unwrap(), b"next");
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
            (0..2).for_each(|_| remove(&path).unwrap());
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_write_that_fails_leaves_the_old_contents() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        replace(&path, b"old").unwrap();
        fs::create_dir(folder.path().join("state.new")).unwrap();

        assert!(replace(&path, b"new").is_err());

        assert_eq!(fs::read(&path).unwrap(), b"old");
    }
}
