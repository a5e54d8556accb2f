//! The files in which a server keeps its messages, which we check ourselves.
//!
//! The server copes badly with damage. It trusts its index after a clean stop, and goes on appending behind a bad
//! message. When it does meet one it cuts the file there, at any later time and without telling its clients, and it
//! may then confirm messages that it can't read back. So it is only ever given files that have been [`mend`]ed.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use highway::{HighwayHash, HighwayHasher, Key};
use jetstream::config::stream_names;
use jetstream::shard::{Purpose, Shard};
use ring::digest::{SHA256, digest};
use rustix::fs::OFlags;
use rustix::io::Errno;

// A record is its length (4 bytes), sequence number (8), time (8), its subject's length (2), the subject, the headers'
// length (4) if it has headers, the headers, the payload and a checksum. See `filestore.go` in nats-server.
const HEADER_BYTES: usize = 22;
const CHECKSUM_BYTES: usize = 8;
const HAS_HEADERS: u32 = 1 << 31;
const TOMBSTONE: u64 = 1 << 62;
/// What direct I/O asks of a buffer's address and length.
const ALIGNMENT: usize = 4096;

/// One of a stream's files.
#[derive(Clone)]
pub(super) struct Block {
    pub path: PathBuf,
    key: Key,
    /// Those of an event stream.
    subjects: Vec<String>,
}

/// A record whose checksum is right.
pub(super) struct Record {
    span: Range<usize>,
    pub sequence: u64,
    /// It says that the message of this sequence number has been deleted.
    pub is_tombstone: bool,
}

pub(super) struct Contents {
    pub records: Vec<Record>,
    /// Where the first record that is not sound begins.
    pub damaged_at: Option<usize>,
}

/// Removes all damaged messages from a server's disk, and has the server index the rest afresh. Its streams must be
/// closed. What is removed is then plainly missing, and is copied back from the other servers.
pub(super) fn mend(data_dir: &Path) -> Result<()> {
    for stream in stream_names() {
        for block in blocks(data_dir, &stream)? {
            block.mend().with_context(|| format!("checking {}", block.path.display()))?;
        }
        let index = messages_dir(data_dir, &stream).join("index.db");
        if index.exists() {
            fs::remove_file(&index).with_context(|| format!("deleting {}", index.display()))?;
        }
    }
    Ok(())
}

/// Oldest first.
pub(super) fn blocks(data_dir: &Path, stream: &str) -> io::Result<Vec<Block>> {
    let dir = messages_dir(data_dir, stream);
    let names = names_in(&dir)?;
    let mut numbers: Vec<u32> =
        names.iter().filter_map(|name| name.strip_suffix(".blk")?.parse().ok()).collect();
    numbers.sort_unstable();
    let shard = Shard::all().filter(|shard| shard.stream() == stream);
    let subjects: Vec<_> =
        shard.flat_map(|it| [Purpose::Add, Purpose::Drain].map(|to| it.subject(to))).collect();
    let block = |number| {
        let key = digest(&SHA256, format!("{stream}-{number}").as_bytes());
        let words = key.as_ref().as_chunks().0;
        let key = Key(std::array::from_fn(|index| u64::from_le_bytes(words[index])));
        Block { path: dir.join(format!("{number}.blk")), key, subjects: subjects.clone() }
    };
    Ok(numbers.into_iter().map(block).collect())
}

fn messages_dir(data_dir: &Path, stream: &str) -> PathBuf {
    data_dir.join("jetstream/store/streams").join(stream).join("msgs")
}

fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(dir) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

pub(super) fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

impl Block {
    /// Reads the disk itself if the file system allows: the page cache would hide damage, and is of more use to the server.
    pub fn read_from_disk(&self) -> io::Result<Vec<u8>> {
        let direct = || {
            let file =
                File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&self.path)?;
            let length = (file.metadata()?.len() as usize).next_multiple_of(ALIGNMENT);
            let mut buffer = vec![0; length + ALIGNMENT];
            let start = buffer.as_ptr().align_offset(ALIGNMENT);
            let read = file.read_at(&mut buffer[start..start + length], 0)?;
            buffer.truncate(start + read);
            buffer.drain(..start);
            Ok(buffer)
        };
        direct().or_else(|error| if is_bad_sector(&error) { Err(error) } else { fs::read(&self.path) })
    }

    /// Steps over a damaged record by its length. It never searches for the next one, as it might find a forgery in a
    /// tenant's payload.
    pub fn parse(&self, bytes: &[u8]) -> Contents {
        let (mut contents, mut at) = (Contents { records: Vec::new(), damaged_at: None }, 0);
        while at < bytes.len() {
            let length = bytes[at..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it) & !HAS_HEADERS);
            let span = at..at + length as usize;
            let record = bytes.get(span.clone()).filter(|it| it.len() >= HEADER_BYTES + CHECKSUM_BYTES);
            match record.and_then(|record| self.sequence_if_sound(record)) {
                Some(sequence) => contents.records.push(Record {
                    span: span.clone(),
                    sequence: sequence & !TOMBSTONE,
                    is_tombstone: sequence & TOMBSTONE != 0,
                }),
                None => _ = contents.damaged_at.get_or_insert(at),
            }
            at = if record.is_some() { span.end } else { bytes.len() };
        }
        contents
    }

    fn sequence_if_sound(&self, record: &[u8]) -> Option<u64> {
        let (header, rest) = record.split_first_chunk::<HEADER_BYTES>()?;
        let (rest, checksum) = rest.split_last_chunk()?;
        let subject_length = usize::from(u16::from_le_bytes(*header.last_chunk()?));
        // The checksum does not cover that length. With a wrong one, a client gets bytes of the payload in a header.
        if self.subjects.iter().any(|it| rest.starts_with(it.as_bytes()) && it.len() != subject_length) {
            return None;
        }
        let (subject, rest) = rest.split_at_checked(subject_length)?;
        let has_headers = u32::from_le_bytes(*header.first_chunk()?) & HAS_HEADERS != 0;
        let mut hasher = HighwayHasher::new(self.key);
        for part in [&header[4..20], subject, rest.get(if has_headers { 4 } else { 0 }..)?] {
            hasher.append(part);
        }
        let sequence = u64::from_le_bytes(*header[4..].first_chunk()?);
        (hasher.finalize64() == u64::from_le_bytes(*checksum)).then_some(sequence)
    }

    /// In place, so that it works on a full disk. If it is cut short, the next call finds what it left as damage.
    fn mend(&self) -> io::Result<()> {
        let file = self.path.display();
        let readable = |read: io::Result<Vec<u8>>| match read {
            Err(error) if is_bad_sector(&error) => Ok(None),
            read => read.map(Some),
        };
        // The page cache, which is what the server reads, may still have what the disk has lost.
        let (cached, on_disk) = (readable(fs::read(&self.path))?, readable(self.read_from_disk())?);
        let is_alike = cached == on_disk;
        let versions = [cached, on_disk].into_iter().flatten().take(if is_alike { 1 } else { 2 });
        let best = versions.map(|bytes| (self.parse(&bytes), bytes)).max_by_key(|(it, _)| it.records.len());
        let Some((Contents { records, damaged_at }, bytes)) = best else { return self.set_aside() };
        if !is_alike {
            tracing::warn!(%file, "rewriting a file that the disk does not give back as it was written");
            self.write_from(0, &bytes)?;
            if readable(self.read_from_disk())?.as_ref() != Some(&bytes) {
                return self.set_aside();
            }
        }
        let Some(damaged_at) = damaged_at else { return Ok(()) };
        // The numbers of lost messages may be used again, and a tombstone would then delete the new message.
        let later = records.into_iter().filter(|it| it.span.start > damaged_at && !it.is_tombstone);
        let salvaged = later.map(|record| &bytes[record.span]).collect::<Vec<_>>().concat();
        let length = damaged_at + salvaged.len();
        tracing::warn!(%file, damaged_at, bytes = bytes.len() - length, "removing damaged messages");
        self.write_from(damaged_at, &salvaged)
    }

    fn write_from(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(bytes, offset as u64)?;
        file.set_len((offset + bytes.len()) as u64)?;
        file.sync_all()
    }

    fn set_aside(&self) -> io::Result<()> {
        tracing::error!(file = %self.path.display(), "setting aside a file that can't be read");
        fs::rename(&self.path, self.path.with_extension("unreadable"))
    }
}
