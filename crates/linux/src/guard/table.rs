//! The table in shared memory that lists a worker's runs, each with the time at which the guard is to kill its sandbox.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::time::Duration;

/// Times are rounded down to this, so that one fits a word.
const STEP: Duration = Duration::from_millis(100);
/// A state or a time, and then the path of a cgroup beneath the worker's, padded with zeroes.
const WORDS_PER_ORDER: usize = 16;
const FREE: u32 = 0;
/// The guard has killed the sandbox, or is about to.
const CLAIMED: u32 = 1;

#[derive(Clone, Copy)]
pub struct Table<'a>(&'a [[AtomicU32; WORDS_PER_ORDER]]);

/// An order that the guard has not claimed yet.
pub(super) struct Pending {
    pub index: usize,
    steps: u32,
}

#[derive(Default)]
pub(super) struct CgroupPath([[u8; 4]; WORDS_PER_ORDER - 1]);

impl<'a> Table<'a> {
    pub const BYTES_PER_ORDER: usize = WORDS_PER_ORDER * size_of::<u32>();

    pub fn new(words: &'a [AtomicU32]) -> Self {
        Self(words.as_chunks().0)
    }

    /// The place must be free.
    pub fn place(self, index: usize, cgroup: &Path, time: Duration) {
        let ([state, words @ ..], mut padded) = (&self.0[index], CgroupPath::default().0);
        let path = cgroup.as_os_str().as_bytes();
        padded.as_flattened_mut()[..path.len()].copy_from_slice(path);
        words.iter().zip(padded).for_each(|(word, bytes)| word.store(u32::from_ne_bytes(bytes), Release));
        state.store(in_steps(time), SeqCst);
    }

    pub fn postpone(self, index: usize, time: Duration) {
        let state = &self.0[index][0];
        if let old @ 2.. = state.load(SeqCst) {
            _ = state.compare_exchange(old, in_steps(time), SeqCst, SeqCst);
        }
    }

    pub fn is_claimed(self, index: usize) -> bool {
        self.0[index][0].load(SeqCst) == CLAIMED
    }

    /// Frees the place. False if the guard was first.
    pub fn cancel(self, index: usize) -> bool {
        self.0[index][0].swap(FREE, SeqCst) != CLAIMED
    }

    pub(super) fn capacity(self) -> usize {
        self.0.len()
    }

    pub(super) fn has_had_orders(self) -> bool {
        self.0.iter().any(|order| order[1].load(Acquire) != 0)
    }

    pub(super) fn pending(self) -> impl Iterator<Item = Pending> {
        let all = self.0.iter().enumerate();
        let all = all.map(|(index, order)| Pending { index, steps: order[0].load(SeqCst) });
        all.filter(|order| order.steps > CLAIMED)
    }

    /// False if the worker was first, to cancel or postpone it.
    pub(super) fn claim(self, order: &Pending) -> bool {
        self.0[order.index][0].compare_exchange(order.steps, CLAIMED, SeqCst, SeqCst).is_ok()
    }

    /// The cgroup of a claimed order. `None` if the worker has cancelled that, and so may be writing another's.
    pub(super) fn claimed_cgroup(self, index: usize) -> Option<CgroupPath> {
        let [_, words @ ..] = &self.0[index];
        let path = CgroupPath(words.each_ref().map(|word| word.load(Acquire).to_ne_bytes()));
        self.is_claimed(index).then_some(path)
    }
}

impl Pending {
    pub fn time(&self) -> Duration {
        STEP * self.steps
    }
}

impl AsRef<Path> for CgroupPath {
    fn as_ref(&self) -> &Path {
        let path = self.0.as_flattened().split(|&byte| byte == 0).next();
        OsStr::from_bytes(path.unwrap_or_default()).as_ref()
    }
}

fn in_steps(time: Duration) -> u32 {
    ((time.as_millis() / STEP.as_millis()) as u32).max(CLAIMED + 1)
}
