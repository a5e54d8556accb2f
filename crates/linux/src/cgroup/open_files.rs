//! A direct-mapped cache of open kernel files. Opening one of a cgroup's costs several times as much as reading it.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};

/// The kernel keeps a page of buffer for each.
const MAX_SLOTS: u64 = 4096;
/// The cache takes one of every so many files that the process may open beyond [`SCARCE_FILES`].
const FILES_PER_SLOT: u64 = 8;
const SCARCE_FILES: u64 = 4096;
const MAX_UNUSED_TIME: Duration = Duration::from_secs(3);

static CACHE: OnceLock<OpenFiles> = OnceLock::new();

pub struct OpenFiles {
    slots: Vec<Mutex<Option<Entry>>>,
    is_enabled: AtomicBool,
}

struct Entry {
    path: PathBuf,
    file: File,
    used_at: Duration,
}

impl OpenFiles {
    /// Until this is called, no file is kept open. A process that [forks](crate::sys::fork) must not call it.
    pub fn of_this_process() -> &'static Self {
        let limit = || getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        CACHE.get_or_init(|| Self::with_slots(Self::capacity_under(limit())))
    }

    pub fn capacity_under(limit: u64) -> u64 {
        (limit.saturating_sub(SCARCE_FILES) / FILES_PER_SLOT).clamp(1, MAX_SLOTS)
    }

    /// While it is disabled it holds no file.
    pub fn set_enabled(&self, is_enabled: bool) {
        if self.is_enabled.swap(is_enabled, Ordering::Relaxed) && !is_enabled {
            self.close_unused(Duration::MAX);
        }
    }

    pub fn close_unused(&self, now: Duration) {
        for slot in &self.slots {
            // It is closed after the lock has been released.
            let _unused = lock(slot).take_if(|entry| now > entry.used_at + MAX_UNUSED_TIME);
        }
    }

    fn with_slots(count: u64) -> Self {
        Self { slots: (0..count).map(|_| Mutex::default()).collect(), is_enabled: true.into() }
    }

    /// A file leaves its slot while it is read, so no thread waits for another's reading.
    fn read(&self, path: &Path) -> io::Result<String> {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(path.as_os_str());
        let slot = &self.slots[hash as usize % self.slots.len()];
        let kept = lock(slot).take_if(|entry| entry.path.as_os_str() == path.as_os_str());
        // A removed cgroup's files can't be read, and a new one may have its name.
        let (text, entry) = match kept.and_then(|entry| Some((read_whole(&entry.file).ok()?, entry))) {
            Some(hit) => hit,
            None => {
                let file = File::open(path)?;
                (read_whole(&file)?, Entry { path: path.into(), file, used_at: Duration::ZERO })
            }
        };
        let _evicted = lock(slot).replace(Entry { used_at: crate::now(), ..entry });
        Ok(text)
    }
}

/// For a file of figures, which the kernel writes afresh and in one piece at each reading. A list of processes is not one.
pub(super) fn read(path: &Path) -> io::Result<String> {
    let cache = CACHE.get().filter(|cache| cache.is_enabled.load(Ordering::Relaxed));
    cache.map_or_else(|| read_whole(&File::open(path)?), |cache| cache.read(path))
}

fn read_whole(file: &File) -> io::Result<String> {
    let mut bytes = vec![0; 4096];
    loop {
        let length = file.read_at(&mut bytes, 0)?;
        if length < bytes.len() {
            bytes.truncate(length);
            return String::from_utf8(bytes).map_err(io::Error::other);
        }
        bytes.resize(2 * length, 0);
    }
}

fn lock(slot: &Mutex<Option<Entry>>) -> MutexGuard<'_, Option<Entry>> {
    slot.lock().expect("nothing panics while holding it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reading_is_fresh_and_of_the_right_file_and_unused_files_are_closed() {
        let files = OpenFiles::with_slots(1);
        let read = |path| files.read(Path::new(path)).unwrap();
        for name in [c"a longer name", c"short"] {
            rustix::thread::set_name(name).unwrap();
            assert_eq!(read("/proc/thread-self/comm").trim(), name.to_str().unwrap());
        }
        assert!(read("/proc/meminfo").starts_with("MemTotal:"));

        let is_open_at = |time| {
            files.close_unused(time);
            lock(&files.slots[0]).is_some()
        };
        assert!(is_open_at(Duration::ZERO) && !is_open_at(crate::now() + 2 * MAX_UNUSED_TIME));
    }
}
