//! A table in shared memory that lists a worker's runs, each with the time at which the guard is to kill its sandbox.
//!
//! By it, a worker that is stopped or starved loses only the sandboxes whose leases have ended. Either way of killing those
//! can block. So two children try one each, and the guard kills every sandbox if both are late.
//!
//! The table begins with the guard's pulse, by which the worker tells a stall of its own from a pause of the whole machine.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use linux::cgroup::Cgroup;
use linux::{SharedMemory, sys};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, PidfdFlags, WaitId, WaitIdOptions, WaitOptions};
use rustix::thread::UnshareFlags;

/// An order that has not been carried out this long after its time costs every sandbox.
pub const KILL_ORDER_TIMEOUT: Duration = Duration::from_millis(300);
/// Times are rounded down to this, so that one fits a word.
const STEP: Duration = Duration::from_millis(100);
/// A state or a time, and then the path of a cgroup beneath the worker's, padded with zeroes.
const WORDS_PER_ORDER: usize = 16;
const HIGHEST_PRIORITY: i32 = -20;
const FREE: u32 = 0;
/// The guard has killed the sandbox, or is about to.
const CLAIMED: u32 = 1;
/// The times of the last beat, and of the last that was late, in milliseconds that wrap around.
const PULSE_WORDS: usize = 2;
pub(crate) const BEAT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BEAT_GAP_MS: u32 = 150;

pub struct KillOrders(SharedMemory);

impl KillOrders {
    /// Returns the file for the guard too.
    pub fn create(capacity: usize) -> io::Result<(Self, OwnedFd)> {
        let bytes = (PULSE_WORDS + capacity * WORDS_PER_ORDER) * size_of::<u32>();
        let file = SharedMemory::create_file("kill-orders", bytes)?;
        fallocate(&file, FallocateFlags::empty(), 0, bytes as u64)?;
        Ok((Self(SharedMemory::map(&file)?), file))
    }

    /// The place must be free.
    pub fn place(&self, index: usize, cgroup: &Path, time: Duration) {
        let ([state, words @ ..], mut padded) = (&self.orders()[index], [[0; 4]; WORDS_PER_ORDER - 1]);
        let path = cgroup.as_os_str().as_bytes();
        padded.as_flattened_mut()[..path.len()].copy_from_slice(path);
        words.iter().zip(padded).for_each(|(word, bytes)| word.store(u32::from_ne_bytes(bytes), Relaxed));
        state.store(in_steps(time), SeqCst);
    }

    pub fn postpone(&self, index: usize, time: Duration) {
        let state = &self.orders()[index][0];
        if let old @ 2.. = state.load(SeqCst) {
            _ = state.compare_exchange(old, in_steps(time), SeqCst, SeqCst);
        }
    }

    pub fn is_claimed(&self, index: usize) -> bool {
        self.orders()[index][0].load(SeqCst) == CLAIMED
    }

    /// Frees the place. False if the guard was first.
    pub fn cancel(&self, index: usize) -> bool {
        self.orders()[index][0].swap(FREE, SeqCst) != CLAIMED
    }

    pub fn has_guard_stalled_since(&self, time: Duration) -> bool {
        let (beats, now) = (self.pulse().each_ref().map(|word| word.load(SeqCst)), linux::now());
        let [since_beat, since_late_beat] = beats.map(|then| (now.as_millis() as u32).wrapping_sub(then));
        since_beat > MAX_BEAT_GAP_MS || Duration::from_millis(since_late_beat.into()) <= now - time
    }

    fn pending(&self) -> impl Iterator<Item = (usize, u32)> {
        self.orders()
            .iter()
            .map(|order| order[0].load(SeqCst))
            .enumerate()
            .filter(|&(_, state)| state > CLAIMED)
    }

    fn claim(&self, index: usize, time: u32) -> Option<PathBuf> {
        let [state, words @ ..] = &self.orders()[index];
        let bytes =
            words.iter().flat_map(|word| word.load(Relaxed).to_ne_bytes()).take_while(|&byte| byte != 0);
        let path = OsString::from_vec(bytes.collect());
        state.compare_exchange(time, CLAIMED, SeqCst, SeqCst).ok().map(|_| path.into())
    }

    fn orders(&self) -> &[[AtomicU32; WORDS_PER_ORDER]] {
        self.0.words()[PULSE_WORDS..].as_chunks().0
    }

    fn pulse(&self) -> &[AtomicU32; PULSE_WORDS] {
        self.0.words().first_chunk().expect("the table has a pulse")
    }
}

fn in_steps(time: Duration) -> u32 {
    ((time.as_millis() / STEP.as_millis()) as u32).max(CLAIMED + 1)
}

/// The guard's end of the table.
pub(crate) struct Killer {
    orders: KillOrders,
    /// Those that have not been reaped.
    children: Vec<Pid>,
}

impl Killer {
    pub fn new(file: &OwnedFd) -> io::Result<Self> {
        Ok(Self { orders: KillOrders(SharedMemory::map(file)?), children: Vec::new() })
    }

    pub fn beat(&self) {
        let ([last, last_late], now) = (self.orders.pulse(), linux::now().as_millis() as u32);
        if now.wrapping_sub(last.load(SeqCst)) > MAX_BEAT_GAP_MS {
            last_late.store(now, SeqCst);
        }
        last.store(now, SeqCst);
    }

    pub fn next_order(&self) -> Option<Duration> {
        self.orders.pending().map(|(_, time)| STEP * time).min()
    }

    pub fn has_had_orders(&self) -> bool {
        self.orders.orders().iter().any(|order| order[1].load(Relaxed) != 0)
    }

    /// False if a run may still be alive past its time.
    pub fn kill_overdue(&mut self, root: &Cgroup) -> bool {
        self.children.retain(|&child| matches!(process::waitpid(Some(child), WaitOptions::NOHANG), Ok(None)));
        let now = linux::now();
        let overdue = self.orders.pending().filter(|&(_, time)| STEP * time <= now);
        let claimed: Vec<_> =
            overdue.filter_map(|(index, time)| Some((index, self.orders.claim(index, time)?))).collect();
        if claimed.is_empty() {
            return true;
        }
        let kill_all = |kill: fn(&Cgroup) -> anyhow::Result<()>| {
            let failures = claimed.iter().filter(|(_, path)| kill(&root.descendant(path)).is_err()).count();
            sys::exit((failures > 0).into())
        };
        // The first waits for the kernel's cgroup lock, and the second for processes that are slow to die.
        let children = [Cgroup::kill, Cgroup::kill_each]
            .map(|kill| sys::fork(UnshareFlags::empty(), None, &[], || kill_all(kill)));
        let children: Vec<_> = children.into_iter().flatten().collect();
        self.children.extend(&children);
        any_succeeds(&children, now + KILL_ORDER_TIMEOUT).unwrap_or(false)
            || !claimed.iter().any(|&(index, _)| self.orders.is_claimed(index))
    }
}

/// Leaves the children unreaped.
fn any_succeeds(children: &[Pid], deadline: Duration) -> io::Result<bool> {
    let mut running = Vec::new();
    for &child in children {
        // Only root may. On a starved machine, a child could otherwise spend its time waiting for a core.
        let _ = process::setpriority_process(Some(child), HIGHEST_PRIORITY);
        running.push(process::pidfd_open(child, PidfdFlags::empty())?);
    }
    while !running.is_empty() {
        let mut ends: Vec<_> = running.iter().map(|child| PollFd::new(child, PollFlags::IN)).collect();
        let time_left = || deadline.saturating_sub(linux::now()).try_into().unwrap_or_default();
        retry_on_intr(|| poll(&mut ends, Some(&time_left())))?;
        let Some(ended) = ends.iter().position(|end| !end.revents().is_empty()) else { break };
        let ended = running.swap_remove(ended);
        let status =
            process::waitid(WaitId::PidFd(ended.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        if status.is_some_and(|status| status.exit_status() == Some(0)) {
            return Ok(true);
        }
    }
    Ok(false)
}
