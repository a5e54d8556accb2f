//! What a stopped member's disk holds, read without starting etcd on it.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, fs, io};

use anyhow::{Context, Result, bail, ensure};
use catalog::{layout, seal};
use prost::Message;
use rustix::fs::{FlockOperation, flock};
use serde::{Deserialize, Serialize};

use super::bolt::Database;
use super::medium;
use super::wal::{self, Position, Vote};

/// Nodes that wait at the gate show this to each other, also in the middle of an upgrade.
#[derive(Debug, Serialize, Deserialize)]
pub enum Disk {
    Empty,
    /// Without entries, and with [`super::Permit::Bootstrap`].
    New,
    Damaged(String),
    /// It may still be old.
    Sound {
        #[serde(flatten)]
        end: Position,
        /// The previous release, which has three members at most, shows none.
        #[serde(default)]
        vote: Vote,
    },
}

impl Disk {
    pub fn examine(data_dir: &Path) -> Self {
        let member = member_dir(data_dir);
        if !member.exists() {
            return Self::Empty;
        }
        let sound = log(data_dir).context("in its log").and_then(|log| {
            check_database(&member.join("snap/db"), log.end).context("in its database")?;
            Ok(Self::Sound { end: log.end, vote: log.vote() })
        });
        sound.unwrap_or_else(|error| Self::Damaged(format!("{error:#}")))
    }

    pub fn vote(&self) -> Option<Vote> {
        if let Self::Sound { vote, .. } = self { Some(*vote) } else { None }
    }

    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Sound { end, .. } => Some(*end),
            Self::Empty | Self::New | Self::Damaged(_) => None,
        }
    }
}

impl fmt::Display for Disk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(f, "an empty disk"),
            Self::New => write!(f, "the empty disk of a new cluster"),
            Self::Damaged(why) => write!(f, "a damaged disk ({why})"),
            Self::Sound { end: Position { term, index }, vote } => {
                write!(f, "a log that ends at term {term}, index {index}")?;
                if vote.term > *term { write!(f, ", and an election for term {}", vote.term) } else { Ok(()) }
            }
        }
    }
}

pub fn member_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("member")
}

pub fn log(data_dir: &Path) -> Result<wal::Log> {
    wal::read(&member_dir(data_dir).join("wal"))
}

/// etcd locks its database for as long as it has it open.
pub fn is_in_use(data_dir: &Path) -> bool {
    let lock = |database| flock(database, FlockOperation::NonBlockingLockShared);
    fs::File::open(member_dir(data_dir).join("snap/db")).is_ok_and(|database| lock(database).is_err())
}

/// Checks what a running member would find on its disk at its next start, and does not read meanwhile. It must have
/// `applied` an entry by now. Returns the size of the log.
pub fn check_beneath_member(data_dir: &Path, applied: u64, database_bytes: u64) -> Result<u64> {
    let log = log(data_dir).context("its log is damaged")?;
    ensure!(log.end.index >= applied, "its log breaks off at entry {}", log.end.index);
    let folder = member_dir(data_dir).join("snap");
    for entry in fs::read_dir(&folder)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "snap") {
            let mut bytes = Vec::new();
            medium::open_uncached(&path)?.read_to_end(&mut bytes)?;
            let is_intact =
                |file: SnapshotFile| !file.data.is_empty() && crc32c::crc32c(&file.data) == file.checksum;
            ensure!(SnapshotFile::decode(&*bytes).is_ok_and(is_intact), "{} is damaged", path.display());
        }
    }
    let database = folder.join("db");
    ensure!(is_in_use(data_dir), "its database has been deleted or replaced");
    // The copy that a member sends has meta pages of its own.
    Database::read(fs::File::open(&database)?).context("its database is damaged")?;
    match medium::find_decay(&database, database_bytes).context("its database can't be read")? {
        Some(at) => bail!("its database has decayed on the disk, at byte {at}"),
        None => Ok(log.bytes),
    }
}

/// etcd's `snappb.Snapshot`.
#[derive(Message)]
struct SnapshotFile {
    #[prost(uint32, tag = "1")]
    checksum: u32,
    #[prost(bytes, tag = "2")]
    data: Vec<u8>,
}

/// For the operator: the file's time is when the last scrub began that found this disk sound.
pub fn record_scrub(data_dir: &Path, began: SystemTime) -> io::Result<()> {
    let draft = tempfile::NamedTempFile::new_in(data_dir)?;
    draft.as_file().set_modified(began)?;
    Ok(draft.persist(data_dir.join("SCRUBBED")).map(drop)?)
}

/// Holds the membership that this node was last given, until the new member has a log.
const JOIN_FILE: &str = "JOINING";

pub fn record_join(data_dir: &Path, id: u64, members: &str) -> io::Result<()> {
    write(data_dir, JOIN_FILE, &serde_json::to_vec(&(id, members))?)
}

/// The membership of a join that was cut short before the new member had been sent anything.
pub fn unfinished_join(data_dir: &Path) -> Option<String> {
    let (id, members): (u64, String) =
        serde_json::from_slice(&fs::read(data_dir.join(JOIN_FILE)).ok()?).ok()?;
    (has_no_entries(data_dir) || log(data_dir).is_ok_and(|log| log.member != id)).then_some(members)
}

/// etcd makes its database, then its log's folder, and then the first entry.
pub fn has_no_entries(data_dir: &Path) -> bool {
    !member_dir(data_dir).join("wal").exists() || log(data_dir).is_ok_and(|log| log.end.index == 0)
}

pub fn forget_join(data_dir: &Path) -> io::Result<()> {
    remove(data_dir, JOIN_FILE)
}

/// Durably, and all of it or none.
pub fn write(data_dir: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    durable::replace_shared(&data_dir.join(name), contents)
}

/// Durably.
pub fn remove(data_dir: &Path, name: &str) -> io::Result<()> {
    durable::remove(&data_dir.join(name))
}

fn unless_absent(done: io::Result<()>) -> io::Result<()> {
    match done {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done,
    }
}

/// Renames first, so that a crash leaves all of the member or none.
pub fn wipe(data_dir: &Path) -> io::Result<()> {
    let disowned = data_dir.join("disowned");
    unless_absent(fs::remove_dir_all(&disowned))?;
    unless_absent(fs::rename(member_dir(data_dir), &disowned))?;
    durable::sync_name(&disowned)?;
    unless_absent(fs::remove_dir_all(disowned))
}

/// The part of etcd's `mvccpb.KeyValue` that we rely on.
#[derive(Message)]
struct Record {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(int64, tag = "3")]
    mod_revision: i64,
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

pub fn check_database(path: &Path, log_end: Position) -> Result<()> {
    check_records(&Database::read(medium::open_uncached(path)?)?, log_end.index)
}

/// etcd has no checksum on what it has applied, and would serve a flipped bit. Every key and value of ours has one.
pub fn check_records(database: &Database, last_entry: u64) -> Result<()> {
    database.walk(b"members", |id, member| {
        let named = serde_json::from_slice::<serde_json::Value>(member)?["id"].as_u64();
        ensure!(named == Some(u64::from_str_radix(str::from_utf8(id)?, 16)?), "a member has another's ID");
        Ok(())
    })?;
    let mut compacted = 1;
    database.walk(b"meta", |key, value| {
        match key {
            b"scheduledCompactRev" => compacted = revision_in(value)?,
            b"finishedCompactRev" => _ = revision_in(value)?,
            b"consistent_index" => {
                let applied = u64::from_be_bytes(value.try_into()?);
                ensure!(applied <= last_entry, "it claims entry {applied}, which the log lacks");
            }
            _ => {}
        }
        Ok(())
    })?;
    let mut newest = compacted;
    database.walk(b"key", |at, bytes| {
        let (revision, record) = (revision_in(at)?, Record::decode(bytes)?);
        ensure!(revision <= newest + 1, "revision {} is missing", newest + 1);
        newest = newest.max(revision);
        let sound = match at.get(REVISION_BYTES..) {
            Some(b"t") => layout::is_intact(&record.key),
            Some(b"") => record.mod_revision == revision && seal::is_intact(&record.key, &record.value),
            _ => false,
        };
        ensure!(sound, "the record of revision {revision} fails its check");
        Ok(())
    })
}

/// The revision, an underscore, and the place in its transaction. A deletion has a `t` after these.
const REVISION_BYTES: usize = 17;

fn revision_in(bytes: &[u8]) -> Result<i64> {
    let revision = bytes.first_chunk().filter(|_| bytes.get(8) == Some(&b'_'));
    Ok(i64::from_be_bytes(*revision.context("a revision is malformed")?))
}
