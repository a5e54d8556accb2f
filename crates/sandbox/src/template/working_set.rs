//! Working-set prefetching: the pages that a template's clones fault in during their first invoke.
//!
//! A clone shares its memory with the template until it writes to it, and copying those pages is most of the cost of
//! its first invoke. So the worker records which pages one clone has copied, and a later clone that no invoke is
//! waiting for copies the same pages before it reports that it is ready. A fork also leaves out the page tables of
//! programs and libraries, so their pages are mapped ahead in the same way. Only addresses pass between clones.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use linux::cgroup::OwnedCgroup;
use tokio::sync::oneshot;

/// How long after its first invoke began a clone is examined. Waiting for the answer would leave the first second of
/// a burst without a working set, because most handlers then wait for something slow.
const RECORDING_DELAY: Duration = Duration::from_millis(50);
/// Once there is one, a recording waits up to this much longer for the answer, since a framework's first invoke is slow.
const MAX_FURTHER_DELAY: Duration = Duration::from_millis(200);
/// This bounds what a prewarmed clone can waste, if its own first invoke writes other pages.
const MAX_PREFETCH_BYTES: u64 = 16 << 20;
/// These pages are shared, so they cost only time.
const MAX_MAPPED_BYTES: u64 = 48 << 20;
/// These fit in a socket's buffer, so sending them never blocks.
const MAX_RANGES: usize = 2048;
// The clone decides what its memory looks like, so these bound the work of examining it.
const MAX_MAPS_BYTES: u64 = 256 << 10;
const MAX_EXAMINED_BYTES: u64 = 1 << 30;

// In an entry of `/proc/PID/pagemap`: the page is present, and no other process has it mapped or it is a file's.
const PRIVATE_PAGE: u64 = 1 << 63 | 1 << 56;
const FILE_PAGE: u64 = 1 << 63 | 1 << 61;

pub(super) struct WorkingSet {
    max_bytes: u64,
    first_invokes: AtomicU64,
    /// The start and the length of each range, as `runtimes/native/template.c` reads them.
    ranges: Mutex<Vec<[u64; 2]>>,
}

/// Belongs to a clone that has not been invoked yet.
pub(crate) struct Recorder {
    working_set: Arc<WorkingSet>,
    /// A pidfd would take one of the worker's open files for each such clone.
    pid: u32,
    cgroup: Arc<OwnedCgroup>,
}

impl WorkingSet {
    pub fn new(memory_mb: u32) -> Arc<Self> {
        let max_bytes = MAX_PREFETCH_BYTES.min((u64::from(memory_mb) << 20) / 8);
        Arc::new(Self { max_bytes, first_invokes: 0.into(), ranges: Mutex::default() })
    }

    pub fn recorder(self: &Arc<Self>, pid: u32, cgroup: Arc<OwnedCgroup>) -> Recorder {
        Recorder { working_set: self.clone(), pid, cgroup }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let ranges = self.ranges.lock().expect("nothing panics while holding it");
        ranges.as_flattened().iter().flat_map(|number| number.to_ne_bytes()).collect()
    }
}

impl Recorder {
    /// The 1st, 2nd, 4th, 8th… clones are examined, which corrects a first recording that was not typical. The result is
    /// to be dropped when the invoke ends.
    pub fn first_invoke_began(self) -> Option<oneshot::Sender<()>> {
        let number = self.working_set.first_invokes.fetch_add(1, Relaxed) + 1;
        if !number.is_power_of_two() {
            return None;
        }
        let (invoke, ended) = oneshot::channel();
        let recorder = Arc::new(self);
        // It fails if the clone has ended, and the last recording then stands.
        let record = |recorder: Arc<Self>| tokio::task::spawn_blocking(move || recorder.record());
        tokio::spawn(async move {
            tokio::time::sleep(RECORDING_DELAY).await;
            if number == 1 {
                _ = record(recorder.clone()).await;
            }
            _ = tokio::time::timeout(MAX_FURTHER_DELAY, ended).await;
            record(recorder);
        });
        Some(invoke)
    }

    fn record(&self) -> io::Result<()> {
        let pid = self.pid;
        let maps = File::open(format!("/proc/{pid}/maps"))?;
        let pagemap = File::open(format!("/proc/{pid}/pagemap"))?;
        // If the files are a stranger's, who was given the clone's pid, then that process has ended or is not here.
        if !self.cgroup.holds(pid) {
            return Err(io::ErrorKind::NotFound.into());
        }

        let page_bytes = rustix::param::page_size() as u64;
        let mut text = Vec::new();
        maps.take(MAX_MAPS_BYTES).read_to_end(&mut text)?;
        let (maps, mut ranges) = (String::from_utf8_lossy(&text), Vec::new());
        for (modes, flags, max_bytes) in [
            (["rw-p", "rwxp"], PRIVATE_PAGE, self.working_set.max_bytes),
            (["r--p", "r-xp"], FILE_PAGE, MAX_MAPPED_BYTES),
        ] {
            let pages = pages_with(flags, &mappings_with(modes, &maps), &pagemap, page_bytes)?;
            ranges.extend(merge(pages.into_iter().take((max_bytes / page_bytes) as usize), page_bytes));
        }
        ranges.truncate(MAX_RANGES);
        *self.working_set.ranges.lock().expect("nothing panics while holding it") = ranges;
        Ok(())
    }
}

fn mappings_with(modes: [&str; 2], maps: &str) -> Vec<Range<u64>> {
    let parse = |line: &str| {
        let (addresses, rest) = line.split_once(' ')?;
        let (start, end) = addresses.split_once('-')?;
        let mapping = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
        modes.contains(&rest.get(..4)?).then_some(mapping)
    };
    let mut mappings = Vec::new();
    let mut bytes_left = MAX_EXAMINED_BYTES;
    for mapping in maps.lines().filter_map(parse) {
        if let Some(left) = bytes_left.checked_sub(mapping.end - mapping.start) {
            bytes_left = left;
            mappings.push(mapping);
        }
    }
    mappings
}

/// Returns their addresses, in order.
fn pages_with(flags: u64, mappings: &[Range<u64>], pagemap: &File, page_bytes: u64) -> io::Result<Vec<u64>> {
    const ENTRY_BYTES: usize = size_of::<u64>();
    let mut pages = Vec::new();
    for mapping in mappings {
        let addresses = mapping.clone().step_by(page_bytes as usize);
        let mut entries = vec![[0; ENTRY_BYTES]; addresses.clone().count()];
        pagemap.read_exact_at(entries.as_flattened_mut(), mapping.start / page_bytes * ENTRY_BYTES as u64)?;
        let has_flags = |entry| u64::from_ne_bytes(entry) & flags == flags;
        pages.extend(addresses.zip(entries).filter(|&(_, entry)| has_flags(entry)).map(|(page, _)| page));
    }
    Ok(pages)
}

fn merge(pages: impl Iterator<Item = u64>, page_bytes: u64) -> Vec<[u64; 2]> {
    let mut ranges = Vec::<[u64; 2]>::new();
    for page in pages {
        match ranges.last_mut() {
            Some([start, length]) if *start + *length == page => *length += page_bytes,
            _ => ranges.push([page, page_bytes]),
        }
    }
    ranges
}
