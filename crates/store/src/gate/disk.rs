//! What a stopped member's disk holds, read without starting etcd on it.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, Result, ensure};
use prost::Message;
use serde::{Deserialize, Serialize};

use super::bolt::Database;
use super::wal::{self, Position};
use crate::{layout, seal};

#[derive(Debug, Serialize, Deserialize)]
pub enum Disk {
    Empty,
    Damaged(String),
    /// It may still be old.
    Sound(Position),
}

impl Disk {
    pub fn examine(data_dir: &Path) -> Self {
        let member = member_dir(data_dir);
        if !member.exists() {
            return Self::Empty;
        }
        let position = wal::last_position(&member.join("wal")).context("in its log").and_then(|end| {
            check_database(&member.join("snap/db"), end).context("in its database").map(|()| end)
        });
        position.map_or_else(|error| Self::Damaged(format!("{error:#}")), Self::Sound)
    }

    pub fn position(&self) -> Option<Position> {
        match self {
            Self::Sound(position) => Some(*position),
            Self::Empty | Self::Damaged(_) => None,
        }
    }
}

impl fmt::Display for Disk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(f, "an empty disk"),
            Self::Damaged(why) => write!(f, "a damaged disk ({why})"),
            Self::Sound(Position { term, index }) => {
                write!(f, "a log that ends at term {term}, index {index}")
            }
        }
    }
}

pub fn member_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("member")
}

/// Renames first, so that a crash leaves all of the member or none.
pub fn wipe(data_dir: &Path) -> io::Result<()> {
    let unless_absent = |done: io::Result<()>| match done {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done,
    };
    let disowned = data_dir.join("disowned");
    unless_absent(fs::remove_dir_all(&disowned))?;
    unless_absent(fs::rename(member_dir(data_dir), &disowned))?;
    fs::File::open(data_dir)?.sync_all()?;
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

/// etcd has no checksum on what it has applied, and would serve a flipped bit. Every key and value of ours has one.
pub fn check_database(path: &Path, log_end: Position) -> Result<()> {
    let database = Database::open(path)?;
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
                ensure!(applied <= log_end.index, "it claims entry {applied}, which the log lacks");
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
