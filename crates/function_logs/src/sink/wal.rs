//! A worker's write-ahead log: two files with every line that may not be stored yet, for its next life to send.
//!
//! Records are appended to one file. It takes the place of the other every few seconds, once all in that one is stored.
//! An append outlasts the process at once, and a loss of power after the next sync.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Result, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use model::LogId;
use serde::{Deserialize, Serialize};

use super::draft::{Draft, Drafts};
use crate::batch::encode;
use crate::tuning::{WAL_COMPACTION_BYTES, WAL_RESERVE_BYTES};

const CURRENT: &str = "current";
const PREVIOUS: &str = "previous";
const REWRITTEN: &str = "rewritten";
/// The last records of a life that stopped on a full disk.
const LAST: &str = "last";
/// Beside the folder. It holds room for [`LAST`].
const RESERVE: &str = "reserve-for-logs";

/// Its encoding is a stored format.
#[derive(Serialize, Deserialize)]
pub enum Record {
    /// More of the batch of this number.
    Lines(u64, Draft),
    /// The worker stopped in order, so nothing before this is missing.
    Stopped,
}

impl Record {
    /// With its length and checksum.
    pub fn write_to(&self, bytes: &mut Vec<u8>) {
        let encoded = encode(self);
        bytes.extend([encoded.len() as u32, crc32c::crc32c(&encoded)].map(u32::to_le_bytes).as_flattened());
        bytes.extend(encoded);
    }

    /// `None` at the end, and at a record that is cut short or damaged.
    fn take_from(bytes: &mut &[u8]) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (sum, rest) = rest.split_first_chunk()?;
        let (encoded, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let intact = (crc32c::crc32c(encoded).to_le_bytes() == *sum).then_some(encoded)?;
        postcard::from_bytes(intact).ok().inspect(|_| *bytes = rest)
    }
}

#[derive(Default)]
pub struct Contents {
    pub drafts: Drafts,
    /// When each function last printed, unless the worker has stopped in order since.
    pub printed_ms: BTreeMap<(LogId, String), u64>,
}

impl Contents {
    /// Returns the length of the file's sound records.
    fn read(&mut self, path: &Path) -> Result<u64> {
        let bytes = unless_missing(fs::read(path))?;
        let mut rest = &bytes[..];
        while let Some(record) = Record::take_from(&mut rest) {
            let Record::Lines(number, part) = record else {
                self.printed_ms.clear();
                continue;
            };
            if !part.is_reports {
                self.printed_ms.insert((part.log, part.function.clone()), part.last_ms);
            }
            match self.drafts.entry(number) {
                Entry::Vacant(place) => _ = place.insert(part),
                Entry::Occupied(draft) => draft.into_mut().extend(part),
            }
        }
        Ok((bytes.len() - rest.len()) as u64)
    }
}

pub struct Wal {
    pub folder: PathBuf,
    current: Option<File>,
    length: u64,
    /// What the last compaction left.
    compacted_length: u64,
}

impl Wal {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, current: None, length: 0, compacted_length: 0 }
    }

    /// Reads what the worker's last life left. Appends go on from there.
    pub fn recover(&mut self, contents: &mut Contents) -> Result<()> {
        let previous = contents.read(&self.folder.join(PREVIOUS));
        self.length = contents.read(&self.folder.join(CURRENT))?;
        previous.and(contents.read(&self.folder.join(LAST))).map(drop)
    }

    pub fn reserve_room(&self) -> Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let path = self.folder.with_file_name(RESERVE);
        File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?
            .write_all(&vec![0; WAL_RESERVE_BYTES])
    }

    /// For a life's last records, if [`append`](Self::append) has failed. As many are kept as there is room for.
    pub fn append_to_reserve(&self, records: &[u8]) -> Result<()> {
        self.undo_failed_append()?;
        let last = self.folder.join(LAST);
        if !last.exists() {
            fs::rename(self.folder.with_file_name(RESERVE), &last)?;
        }
        let (length, file) = (Contents::default().read(&last)?, File::options().write(true).open(&last)?);
        file.write_all_at(records, length).and(file.sync_all())
    }

    /// After a failure the next append begins at the same place.
    pub fn append(&mut self, records: &[u8]) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let file = self.current.take().map_or_else(|| self.open_current(), Ok)?;
        file.write_all_at(records, self.length)?;
        (self.current, self.length) = (Some(file), self.length + records.len() as u64);
        Ok(())
    }

    fn open_current(&self) -> Result<File> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let file =
            File::options().write(true).create(true).truncate(false).open(self.folder.join(CURRENT))?;
        if file.metadata()?.len() > self.length {
            file.set_len(self.length)?;
        }
        Ok(file)
    }

    /// A write that failed may have left whole records, which will be appended again.
    fn undo_failed_append(&self) -> Result<()> {
        if self.current.is_none() && self.folder.join(CURRENT).exists() {
            self.open_current()?;
        }
        Ok(())
    }

    /// Discards all that was appended before the last rotation.
    pub fn rotate(&mut self) -> Result<()> {
        // Renaming over a file would make the file system flush the new one.
        unless_missing(fs::remove_file(self.folder.join(PREVIOUS)))?;
        unless_missing(fs::remove_file(self.folder.join(REWRITTEN)))?;
        unless_missing(fs::remove_file(self.folder.join(LAST)))?;
        self.undo_failed_append()?;
        unless_missing(fs::rename(self.folder.join(CURRENT), self.folder.join(PREVIOUS)))?;
        (self.current, self.length, self.compacted_length) = (None, 0, 0);
        Ok(())
    }

    /// It grows like this only while a shard can't be written.
    pub fn needs_compaction(&self) -> bool {
        self.length > 2 * self.compacted_length + WAL_COMPACTION_BYTES
    }

    /// Leaves one record for each batch that is not stored.
    pub fn compact(&mut self, is_stored: impl Fn(u64) -> bool) -> Result<()> {
        // If this fails, it is not tried again at once.
        self.compacted_length = self.length / 2;
        self.undo_failed_append()?;
        let (mut contents, mut records) = (Contents::default(), Vec::new());
        contents.read(&self.folder.join(CURRENT))?;
        for (number, draft) in contents.drafts.into_iter().filter(|(number, _)| !is_stored(*number)) {
            Record::Lines(number, draft).write_to(&mut records);
        }
        let mut file = File::create(self.folder.join(REWRITTEN))?;
        file.write_all(&records).and_then(|()| file.sync_data())?;
        fs::rename(self.folder.join(REWRITTEN), self.folder.join(CURRENT))?;
        let length = records.len() as u64;
        (self.current, self.length, self.compacted_length) = (Some(file), length, length);
        Ok(())
    }

    /// Makes the log in this folder outlast a loss of power. Any thread may, while another appends.
    pub fn sync(folder: &Path) -> Result<()> {
        let sync = |name| unless_missing(File::open(folder.join(name)).and_then(|file| file.sync_all()));
        [PREVIOUS, CURRENT, "."].into_iter().try_for_each(sync)
    }
}

fn unless_missing<T: Default>(outcome: Result<T>) -> Result<T> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::line;

    fn append(wal: &mut Wal, number: u64, text: &str, is_kept: bool) {
        let (mut draft, mut bytes) = (Draft::new(LogId(1), "sample", false), Vec::new());
        draft.add(line(number, text), is_kept);
        Record::Lines(number, draft).write_to(&mut bytes);
        wal.append(&bytes).unwrap();
    }

    /// The first words of each line.
    fn restart(wal: &mut Wal) -> Vec<String> {
        let mut contents = Contents::default();
        *wal = Wal::new(wal.folder.clone());
        wal.recover(&mut contents).unwrap();
        let entries = contents.drafts.into_iter().flat_map(|(number, it)| it.into_batch(number).entries());
        entries.map(|entry| entry.into_lines().remove(0).message.chars().take(21).collect()).collect()
    }

    #[test]
    fn lines_and_counts_outlast_rotation_compaction_and_a_torn_write() {
        let folder = tempfile::tempdir().unwrap();
        let wal = &mut Wal::new(folder.path().join("wal"));
        append(wal, 1, "stored long ago", true);
        wal.rotate().unwrap();
        append(wal, 2, "one", true);
        wal.rotate().unwrap();
        append(wal, 3, "stored", true);
        append(wal, 2, "two", true);
        (0..7).for_each(|_| append(wal, 2, "dropped", false));
        wal.compact(|number| number == 3).unwrap();
        append(wal, 4, "torn", true);
        wal.current.as_ref().unwrap().set_len(wal.length - 1).unwrap();

        assert_eq!(restart(wal), ["one", "two", "[lanternfish] 7 lines"]);
        append(wal, 5, "next life", true);
        assert_eq!(restart(wal), ["one", "two", "[lanternfish] 7 lines", "next life"]);
    }

    #[test]
    fn the_last_records_fit_in_the_room_that_was_reserved() {
        let folder = tempfile::tempdir().unwrap();
        let wal = &mut Wal::new(folder.path().join("wal"));
        wal.reserve_room().unwrap();
        append(wal, 1, "one", true);
        let (mut draft, mut records) = (Draft::new(LogId(1), "sample", false), Vec::new());
        draft.add(line(2, "two"), true);
        Record::Lines(1, draft).write_to(&mut records);

        wal.append_to_reserve(&records).unwrap();

        assert_eq!(restart(wal), ["one", "two"]);
    }

    #[test]
    fn lines_that_a_full_disk_took_before_it_failed_are_not_repeated() {
        for upkeep in [Wal::rotate, |wal: &mut Wal| wal.compact(|_| false)] {
            let folder = tempfile::tempdir().unwrap();
            let wal = &mut Wal::new(folder.path().join("wal"));
            append(wal, 1, "one", true);
            // This is how a write that fails after its first record leaves the log.
            let length = wal.length;
            append(wal, 1, "two", true);
            (wal.current, wal.length) = (None, length);

            upkeep(wal).unwrap();
            append(wal, 1, "two", true);

            assert_eq!(restart(wal), ["one", "two"]);
        }
    }
}
