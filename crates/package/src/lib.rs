//! A function's zip. Control checks it at upload and workers unpack it, by the same rules, so what was
//! accepted can always be unpacked. Every byte of it is a stranger's. All calls here block.

mod merge;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, Cursor, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::thread;

use bytes::Bytes;
use model::{CodeHash, limits};
use zip::ZipArchive;

/// Files and folders. Empty ones cost a worker's disk and time while counting for no bytes.
const MOST_ENTRIES: usize = 100_000;
const LONGEST_NAME: usize = 255;
const LONGEST_PATH: usize = 1024;
const OPEN_TO_ALL: u32 = 0o755;
const BYTES_PER_THREAD: u64 = 2 << 20;

/// A zip whose table of contents is sound: it stays inside its folder and within Lambda's size.
pub struct Package {
    archive: Archive,
    /// Sorted, so a folder comes before what it holds.
    folders: BTreeSet<PathBuf>,
    files: Vec<Entry>,
}

#[derive(Debug, thiserror::Error)]
pub enum PackageError {
    #[error("Could not unzip uploaded file ({0}). Please check your file, then try to upload again.")]
    Corrupt(String),
    #[error("Unzipped size must be smaller than {} bytes", limits::UNZIPPED_BYTES)]
    TooLarge,
    #[error("Uploaded file must hold at most {MOST_ENTRIES} files and folders")]
    TooManyEntries,
    #[error("Uploaded file must be a non-empty zip")]
    Empty,
    #[error("Could not unzip uploaded file: the path {0:?} leaves the zip, is too long, or is used twice")]
    BadPath(String),
    /// The worker's fault, not the zip's.
    #[error("can't write the unzipped code: {0}")]
    Disk(#[from] io::Error),
}

type Archive = ZipArchive<Cursor<Bytes>>;

struct Entry {
    path: PathBuf,
    index: usize,
    bytes: u64,
    is_link: bool,
}

pub fn hash(zip: &[u8]) -> CodeHash {
    let mut hash = CodeHash::default();
    hash.0.copy_from_slice(ring::digest::digest(&ring::digest::SHA256, zip).as_ref());
    hash
}

impl Package {
    pub fn open(zip: Bytes) -> Result<Self, PackageError> {
        let mut unclaimed = zip.len() as u64;
        let mut archive = ZipArchive::new(Cursor::new(zip)).map_err(corrupt)?;
        let mut folders = BTreeSet::new();
        let mut files = BTreeMap::new();
        let mut total = 0_u64;
        for index in 0..archive.len() {
            let file = archive.by_index_raw(index).map_err(corrupt)?;
            // Otherwise a small zip could have the same bytes read, or copied into a merged one, without end.
            unclaimed =
                unclaimed.checked_sub(file.compressed_size()).ok_or_else(|| corrupt("its files overlap"))?;
            let name = file.name().map_err(corrupt)?;
            let path = contained(&name).ok_or_else(|| bad_path(Path::new(&*name)))?;
            for folder in path.ancestors().skip(usize::from(!file.is_dir())) {
                if folder.as_os_str().is_empty() || !folders.insert(folder.to_owned()) {
                    break;
                }
            }
            if !file.is_dir() {
                total = total.saturating_add(file.size());
                let entry =
                    Entry { path: path.clone(), index, bytes: file.size(), is_link: file.is_symlink() };
                // As with `unzip -o`, the last of a name wins.
                files.insert(path, entry);
            }
            if folders.len() + files.len() > MOST_ENTRIES {
                return Err(PackageError::TooManyEntries);
            }
        }
        // No path leads through a file, and so none leads through a link to somewhere else.
        if let Some(path) = files.keys().find(|path| folders.contains(*path) || path.as_os_str().is_empty()) {
            return Err(bad_path(path));
        }
        if total > limits::UNZIPPED_BYTES {
            return Err(PackageError::TooLarge);
        }
        if files.is_empty() {
            return Err(PackageError::Empty);
        }
        Ok(Self { archive, folders, files: files.into_values().collect() })
    }

    /// Inflates every file, to prove that each is what the table of contents says.
    pub fn verify(&self) -> Result<(), PackageError> {
        let mut archive = self.archive.clone();
        self.files.iter().try_for_each(|entry| match entry.is_link {
            true => entry.link_target(&mut archive).map(drop),
            false => entry.inflate(&mut archive, &mut io::sink()),
        })
    }

    /// About how much disk [`Self::unpack`] takes.
    pub fn unpacked_bytes(&self) -> u64 {
        const BLOCK: u64 = 4096;
        let files: u64 = self.files.iter().map(|entry| entry.bytes.next_multiple_of(BLOCK)).sum();
        files + BLOCK * (1 + self.folders.len() as u64)
    }

    /// Makes the folder `root` and fills it. Anyone may read and run what is in it, because zips made on
    /// Windows or with a strict umask would otherwise be useless to a sandbox's user. Links may point
    /// anywhere, so follow them only inside a sandbox.
    pub fn unpack(&self, root: &Path, most_threads: usize) -> Result<(), PackageError> {
        for folder in std::iter::once(root.to_owned()).chain(self.folders.iter().map(|path| root.join(path)))
        {
            fs::create_dir(&folder)?;
            fs::set_permissions(&folder, Permissions::from_mode(OPEN_TO_ALL))?;
        }
        // Shares are runs of neighbours, because threads that write in one folder wait for each other.
        let threads = most_threads.min((self.unpacked_bytes() / BYTES_PER_THREAD) as usize).max(1);
        let mut shares = self.files.chunks(self.files.len().div_ceil(threads));
        let own = shares.next().unwrap_or_default();
        thread::scope(|scope| {
            let others: Vec<_> = shares.map(|share| scope.spawn(|| self.write(share, root))).collect();
            self.write(own, root)?;
            others.into_iter().try_for_each(|other| other.join().expect("unpacking does not panic"))
        })
    }

    fn write(&self, files: &[Entry], root: &Path) -> Result<(), PackageError> {
        let mut archive = self.archive.clone();
        for entry in files {
            let path = root.join(&entry.path);
            if entry.is_link {
                symlink(OsStr::from_bytes(&entry.link_target(&mut archive)?), path)?;
            } else {
                let mut file = OpenOptions::new().write(true).create_new(true).open(path)?;
                file.set_permissions(Permissions::from_mode(OPEN_TO_ALL))?;
                entry.inflate(&mut archive, &mut file)?;
            }
        }
        Ok(())
    }
}

impl Entry {
    /// A bomb understates its size, so reading stops at the size that was counted.
    fn inflate(&self, archive: &mut Archive, out: &mut impl Write) -> Result<(), PackageError> {
        let mut file = archive.by_index(self.index).map_err(corrupt)?;
        let mut buffer = vec![0; (self.bytes as usize + 1).min(256 << 10)];
        let mut left = self.bytes;
        loop {
            match file.read(&mut buffer).map_err(corrupt)? {
                0 if left == 0 => return Ok(()),
                count if count > 0 && count as u64 <= left => {
                    left -= count as u64;
                    out.write_all(&buffer[..count])?;
                }
                _ => return Err(corrupt(format_args!("{:?} is not of the size that it claims", self.path))),
            }
        }
    }

    fn link_target(&self, archive: &mut Archive) -> Result<Vec<u8>, PackageError> {
        if !(1..=LONGEST_PATH as u64).contains(&self.bytes) {
            return Err(bad_path(&self.path));
        }
        let mut target = Vec::new();
        self.inflate(archive, &mut target)?;
        if target.contains(&0) { Err(bad_path(&self.path)) } else { Ok(target) }
    }
}

/// The name as a plain relative path, if it is one. Windows' tools write backslashes.
fn contained(name: &str) -> Option<PathBuf> {
    if name.len() > LONGEST_PATH || name.contains('\0') {
        return None;
    }
    let name = name.replace('\\', "/");
    let parts = Path::new(&name).components().filter(|part| *part != Component::CurDir);
    parts
        .map(|part| matches!(part, Component::Normal(name) if name.len() <= LONGEST_NAME).then_some(part))
        .collect()
}

fn corrupt(reason: impl std::fmt::Display) -> PackageError {
    PackageError::Corrupt(reason.to_string())
}

fn bad_path(path: &Path) -> PackageError {
    PackageError::BadPath(path.to_string_lossy().chars().take(200).collect())
}
