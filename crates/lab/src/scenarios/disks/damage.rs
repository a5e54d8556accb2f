//! What can become of a stopped node's disk.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use model::Role;
use rand::Rng;
use tempfile::TempDir;

use super::confirmed::patiently;

/// etcd sets aside two log files of 64 MB.
const SMALL_DISK: &str = "size=256m";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    Old,
    Empty,
    /// One bit of the last confirmed write, in etcd's database or in NATS's messages.
    FlippedRecord,
    /// One bit of that write in etcd's log, or one in each file that NATS finds its messages by.
    FlippedBookkeeping,
}

impl Damage {
    pub const ALL: [Self; 4] = [Self::Old, Self::Empty, Self::FlippedRecord, Self::FlippedBookkeeping];

    /// `name` is that of the last confirmed write.
    pub fn inflict(
        self,
        disk: &Path,
        engine: Role,
        old: TempDir,
        name: &str,
        rng: &mut impl Rng,
    ) -> Result<()> {
        let targets = files_in(disk)?.into_iter().filter(|file| self.strikes(engine, file));
        match (self, engine) {
            (Self::Empty, _) => fs::remove_dir_all(disk)?,
            (Self::Old, _) => {
                fs::remove_dir_all(disk)?;
                copy(old.path(), disk)?;
            }
            (Self::FlippedBookkeeping, Role::Nats) => {
                for file in targets {
                    let length = fs::metadata(&file)?.len() as usize;
                    flip(&file, (length > 0).then(|| rng.random_range(0..length)), rng)?;
                }
            }
            _ => {
                for file in targets {
                    // The database keeps stale copies of a page, and only it knows which one counts.
                    flip(&file, places_of(name, &fs::read(&file)?), rng)?;
                }
            }
        }
        Ok(())
    }

    fn strikes(self, engine: Role, file: &Path) -> bool {
        let is = |extension: &str| file.extension().is_some_and(|its| its == extension);
        match (self, engine) {
            (Self::FlippedRecord, Role::Etcd) => file.ends_with("db"),
            (Self::FlippedRecord, _) => is("blk"),
            (Self::FlippedBookkeeping, Role::Etcd) => is("wal"),
            (Self::FlippedBookkeeping, _) => !is("blk"),
            (Self::Old | Self::Empty, _) => false,
        }
    }
}

/// A copy of the disk, if this damage needs one.
pub fn snapshot(disk: &Path, damage: Damage) -> Result<TempDir> {
    let folder = tempfile::tempdir()?;
    if damage == Damage::Old {
        copy(disk, folder.path())?;
    }
    Ok(folder)
}

/// etcd updates its database a moment after its log, and a third copy may follow a majority's answer.
pub async fn until_on_disk(disk: &Path, engine: Role, damage: Damage, name: &str) -> Result<()> {
    if damage != Damage::FlippedRecord && (damage, engine) != (Damage::FlippedBookkeeping, Role::Etcd) {
        return Ok(());
    }
    let holds_it = |file: &PathBuf| fs::read(file).is_ok_and(|bytes| !places_of(name, &bytes).is_empty());
    patiently(async || {
        let found = files_in(disk)?.iter().filter(|file| damage.strikes(engine, file)).any(holds_it);
        found.then_some(()).context("the last write is not on the disk, so there is nothing to damage")
    })
    .await
}

fn places_of(name: &str, bytes: &[u8]) -> Vec<usize> {
    memchr::memmem::find_iter(bytes, name).collect()
}

fn flip(file: &Path, places: impl IntoIterator<Item = usize>, rng: &mut impl Rng) -> Result<()> {
    let (file, bit) = (File::options().read(true).write(true).open(file)?, 1 << rng.random_range(0..8));
    for place in places {
        let mut byte = [0];
        file.read_exact_at(&mut byte, place as u64)?;
        file.write_all_at(&[byte[0] ^ bit], place as u64)?;
    }
    Ok(())
}

/// A small file system in place of a node's disk, until this is dropped.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    pub fn can_mount() -> bool {
        rustix::process::geteuid().is_root()
    }

    pub fn mount(disk: &Path) -> Result<Self> {
        run(Command::new("mount").args(["-t", "tmpfs", "-o", SMALL_DISK, "small"]).arg(disk))?;
        Ok(Self(disk.into()))
    }

    pub fn fill(&self) -> Result<()> {
        let written = io::copy(&mut io::repeat(1).take(1 << 30), &mut File::create(self.0.join("hog"))?);
        ensure!(written.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull), "it did not fill");
        Ok(())
    }

    /// Keeps the node's files as the full disk left them.
    pub fn move_to_a_larger_one(self) -> Result<()> {
        let (disk, saved) = (self.0.clone(), tempfile::tempdir()?);
        fs::remove_file(disk.join("hog"))?;
        copy(&disk, saved.path())?;
        drop(self);
        fs::remove_dir_all(&disk)?;
        copy(saved.path(), &disk)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        if let Err(error) = run(Command::new("umount").arg("--lazy").arg(&self.0)) {
            eprintln!("{error:#}");
        }
    }
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_in(&path)?) } else { files.push(path) }
    }
    Ok(files)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").args(["--archive", "--no-target-directory"]).arg(from).arg(to))
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
