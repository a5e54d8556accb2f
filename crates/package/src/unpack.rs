//! Writing a zip's files to a folder, on several threads.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, OpenOptions, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, thread};

use crate::table::{PathHash, PathHasher, Table};
use crate::{File, Package, PackageError, parent};

/// Python uses bytecode only if it names its source's modification time, so every source is given this one.
pub const SOURCE_MODIFIED_UNIX_S: u64 = 1_000_000_000;
const OPEN_TO_ALL: u32 = 0o755;
const BYTES_PER_THREAD: u64 = 2 << 20;
/// A thread takes this many neighbouring files at a time, because threads that write in one folder wait for each other.
const BATCH_FILES: usize = 16;

impl Package {
    /// About how much disk [`Self::unpack`] takes. An empty file counts as one block, since inodes are limited too.
    pub fn unpacked_bytes(&self) -> u64 {
        const BLOCK: u64 = 4096;
        let files: u64 = self.files.iter().map(|file| file.unzipped.max(1).next_multiple_of(BLOCK)).sum();
        files + BLOCK * (1 + self.folders.len() as u64)
    }

    /// How many files and folders unpacking makes.
    pub fn inodes(&self) -> u64 {
        (1 + self.folders.len() + self.files.len()) as u64
    }

    /// Makes the folder `root` and fills it. Anyone may read and run what is in it, because zips made on
    /// Windows or with a strict umask would otherwise be useless to a sandbox's user. Links may point
    /// anywhere, so follow them only inside a sandbox.
    pub fn unpack(&self, root: &Path, max_threads: usize) -> Result<(), PackageError> {
        let paths = self.folders.iter().copied().chain([self.hasher.hash("")]);
        let exists = paths.map(|path| (path, Mutex::default())).collect();
        let folders = Folders { root, hasher: &self.hasher, exists };
        let mut table = Table::open(&self.zip)?;
        let entries = Mutex::new(table.entries()?);
        let write = || self.write_batches(&folders, &entries);
        let threads = max_threads.min((self.unpacked_bytes() / BYTES_PER_THREAD) as usize);
        thread::scope(|scope| {
            // It goes on with as many threads as can be made.
            let others: Vec<_> =
                (1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, write)).collect();
            write()?;
            others.into_iter().try_for_each(|other| other.join().expect("unpacking does not panic"))
        })
    }

    /// Goes through the zip from its start, which is the order in which its chunks arrive.
    fn write_batches(
        &self,
        folders: &Folders,
        entries: &Mutex<impl Iterator<Item = Result<File, PackageError>>>,
    ) -> Result<(), PackageError> {
        let mut reader = self.reader();
        let next_batch = || -> Result<Vec<File>, _> {
            entries.lock().expect("unpacking does not panic").by_ref().take(BATCH_FILES).collect()
        };
        while let batch = next_batch()?
            && !batch.is_empty()
        {
            for file in batch.iter().filter(|file| self.keeps(file)) {
                if file.entry.is_dir() {
                    folders.ensure(&file.path)?;
                    continue;
                }
                folders.ensure(parent(&file.path))?;
                let path = folders.root.join(&file.path);
                if file.entry.is_symlink() {
                    symlink(OsStr::from_bytes(&reader.link_target(file)?), path)?;
                } else {
                    let mut target = OpenOptions::new().write(true).create_new(true).open(path)?;
                    target.set_permissions(Permissions::from_mode(OPEN_TO_ALL))?;
                    reader.inflate(file, &mut target)?;
                    if file.is_python_source() {
                        target.set_modified(UNIX_EPOCH + Duration::from_secs(SOURCE_MODIFIED_UNIX_S))?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Each folder is made by the first thread that needs it. A folder costs more than a file, and an SDK has a thousand.
struct Folders<'a> {
    root: &'a Path,
    hasher: &'a PathHasher,
    exists: HashMap<PathHash, Mutex<bool>>,
}

impl Folders<'_> {
    fn ensure(&self, path: &str) -> io::Result<()> {
        let mut exists = self.exists[&self.hasher.hash(path)].lock().expect("unpacking does not panic");
        if !*exists {
            if !path.is_empty() {
                self.ensure(parent(path))?;
            }
            let folder = self.root.join(path);
            fs::create_dir(&folder)?;
            fs::set_permissions(&folder, Permissions::from_mode(OPEN_TO_ALL))?;
            *exists = true;
        }
        Ok(())
    }
}
