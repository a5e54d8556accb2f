//! Looks for damage on the disk of a running server, so that it is repaired before a second disk has any.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use jetstream::config::stream_names;
use jetstream::servers::{Server, within};
use rangemap::RangeSet;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use wire::report_failure;

use super::blocks::{self, Block, Contents, is_bad_sector};

const BYTES_PER_S: f64 = (16 << 20) as f64;
/// Between two scrubs the disk rests four times as long as the last one took, within these bounds.
const MIN_REST: Duration = Duration::from_secs(5);
const MAX_REST: Duration = Duration::from_secs(3600);
const CUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A write that is under way looks like damage, so a finding counts only if it is still there after this long.
const SETTLE_TIME: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A description of what was found.
type Damage = String;

pub(super) async fn until_damaged(data_dir: PathBuf, server: Server) -> Damage {
    tokio::select! {
        damage = scrub_repeatedly(&data_dir, &server) => damage,
        damage = watch_for_cuts(&data_dir, &server) => damage,
    }
}

async fn scrub_repeatedly(data_dir: &Path, server: &Server) -> Damage {
    let scrubs = metrics::counter!("lanternfish_nats_scrubs_total");
    loop {
        server.session().await;
        let started = Instant::now();
        match scrub(data_dir, server).await {
            Ok(Some(damage)) => return damage,
            Ok(None) => scrubs.increment(1),
            Err(error) => report_failure("scrub_disk", &server.name, &error),
        }
        sleep((started.elapsed() * 4).clamp(MIN_REST, MAX_REST)).await;
    }
}

async fn scrub(data_dir: &Path, server: &Server) -> Result<Option<Damage>> {
    for stream in stream_names() {
        if let Some(damage) = scrub_stream(data_dir, server, &stream).await? {
            return Ok(Some(damage));
        }
    }
    Ok(None)
}

/// Checks every record, and that the files have as many messages as the server believes.
async fn scrub_stream(data_dir: &Path, server: &Server, stream: &str) -> Result<Option<Damage>> {
    // A stream that is new, or whose settings were damaged, is not open until the supervisor has made it.
    let extent = async || within(REQUEST_TIMEOUT, server.current()?.extent(stream)).await.ok();
    let before = extent().await;
    if stream == "LOGS" {
        // Its messages are confirmed before they are written.
        sleep(SETTLE_TIME).await;
    }
    let mut on_disk = RangeSet::new();
    for block in blocks::blocks(data_dir, stream)? {
        let file = block.path.display();
        let contents = match read_settled(&block).await {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            Err(error) if is_bad_sector(&error) => return Ok(Some(format!("{file} can't be read: {error}"))),
            contents => contents?,
        };
        if let Some(offset) = contents.damaged_at {
            return Ok(Some(format!("{file} is damaged at byte {offset}")));
        }
        for record in contents.records {
            let sequence = record.sequence..record.sequence + 1;
            if record.is_tombstone { on_disk.remove(sequence) } else { on_disk.insert(sequence) }
        }
    }
    let (Some(before), Some(after)) = (before, extent().await) else { return Ok(None) };
    // Of the messages that the stream had before, at least this many were there all along.
    let expected = after.messages.saturating_sub(after.last.saturating_sub(before.last));
    let held = |run: &Range<u64>| run.end.min(before.last + 1).saturating_sub(run.start.max(before.first));
    let found: u64 = on_disk.iter().map(held).sum();
    Ok((found < expected).then(|| format!("the files of {stream} have {found} of its {expected} messages")))
}

/// Leaves out the end of the file if that was being written.
async fn read_settled(block: &Block) -> io::Result<Contents> {
    let mut contents = read_slowly(block).await?;
    if let Some(first_seen_at) = contents.damaged_at {
        sleep(SETTLE_TIME).await;
        contents = read_slowly(block).await?;
        contents.damaged_at.take_if(|offset| *offset != first_seen_at);
    }
    Ok(contents)
}

async fn read_slowly(block: &Block) -> io::Result<Contents> {
    let block = block.clone();
    let read = move || block.read_from_disk().map(|bytes| (block.parse(&bytes), bytes.len()));
    let (contents, length) = spawn_blocking(read).await??;
    sleep(Duration::from_secs_f64(length as f64 / BYTES_PER_S)).await;
    Ok(contents)
}

/// A server that meets damage before the scrub does cuts the file, which then looks sound. In all other cases it only
/// appends to a file, replaces it or deletes it.
async fn watch_for_cuts(data_dir: &Path, server: &Server) -> Damage {
    let mut ends = Ends::default();
    loop {
        let data_dir = data_dir.to_owned();
        let check = move || (ends.find_cut(&data_dir), ends);
        let found;
        (found, ends) = spawn_blocking(check).await.expect("it does not panic");
        match found {
            Ok(Some(file)) => return format!("{} has been cut short", file.display()),
            Ok(None) => {}
            Err(error) => report_failure("scrub_disk", &server.name, &error.into()),
        }
        sleep(CUT_CHECK_INTERVAL).await;
    }
}

/// How each file ended when it was last looked at.
#[derive(Default)]
struct Ends(HashMap<PathBuf, End>);

#[derive(Clone, Copy)]
struct End {
    /// Inode numbers alone are soon used again.
    identity: (u64, Option<SystemTime>),
    length: u64,
    last_bytes: Option<[u8; 8]>,
}

impl Ends {
    fn find_cut(&mut self, data_dir: &Path) -> io::Result<Option<PathBuf>> {
        let mut ends = HashMap::new();
        for stream in stream_names() {
            for Block { path, .. } in blocks::blocks(data_dir, &stream)? {
                match End::after(self.0.get(&path).copied(), &path) {
                    Ok(Some(end)) => _ = ends.insert(path, end),
                    Ok(None) => return Ok(Some(path)),
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.0 = ends;
        Ok(None)
    }
}

impl End {
    /// The file's present end, or `None` if it no longer has its earlier one.
    fn after(earlier: Option<Self>, path: &Path) -> io::Result<Option<Self>> {
        let identity = |metadata: &fs::Metadata| (metadata.ino(), metadata.created().ok());
        let metadata = fs::metadata(path)?;
        if earlier.is_some_and(|end| (end.identity, end.length) == (identity(&metadata), metadata.len())) {
            return Ok(earlier);
        }
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let bytes_before = |offset: u64| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, offset.checked_sub(8)?).ok().map(|()| bytes)
        };
        let (identity, length) = (identity(&metadata), metadata.len());
        let is_cut =
            earlier.is_some_and(|end| end.identity == identity && bytes_before(end.length) != end.last_bytes);
        Ok((!is_cut).then(|| Self { identity, length, last_bytes: bytes_before(length) }))
    }
}
