//! The open files that only make a worker faster, and which it does without when it has none to spare.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};

// The limit on open files is the process's, so these are too.
static FOR_SANDBOXES: Semaphore = Semaphore::const_new(Semaphore::MAX_PERMITS);
static MAX_SANDBOXES_BESIDE_CACHE: AtomicU64 = AtomicU64::new(u64::MAX);

pub struct OptionalFiles {
    /// For mailboxes, and for events that wait for room in a channel.
    pub for_sandboxes: u64,
    /// With more, no cgroup's files are [kept open](linux::cgroup::OpenFiles).
    pub max_sandboxes_beside_cache: Option<u64>,
}

impl OptionalFiles {
    /// Call it once. Until then they have no limit.
    pub fn apply(self) {
        FOR_SANDBOXES.forget_permits(Semaphore::MAX_PERMITS - self.for_sandboxes as usize);
        MAX_SANDBOXES_BESIDE_CACHE
            .store(self.max_sandboxes_beside_cache.unwrap_or(u64::MAX), Ordering::Relaxed);
    }
}

pub(crate) fn take(count: u32) -> Option<SemaphorePermit<'static>> {
    FOR_SANDBOXES.try_acquire_many(count).ok()
}

pub(crate) fn cache_fits_beside(sandboxes: usize) -> bool {
    sandboxes as u64 <= MAX_SANDBOXES_BESIDE_CACHE.load(Ordering::Relaxed)
}
