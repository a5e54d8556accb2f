//! The guard, which ends every run with its lease, whatever becomes of the worker and however short the machine is.
//!
//! `build.rs` compiles this module by itself, into a program so small that even an ordinary user may lock all of it in memory.
//! So it can use no other module and no library.
//!
//! The guard is pid 1 of the namespace that holds all of a worker's sandboxes. So none of them outlives it, and it can signal
//! all of them with one system call. That call needs no memory, file or cgroup lock, and nothing of the processes that it kills:
//! one that has been signalled runs no more of its own code, however long it then takes to die.
//!
//! Killing one sandbox alone may wait for any of those things. The guard leaves that to two [killers](killer), which it forked
//! before the first sandbox began. If neither is done in time, it kills everything.

mod killer;
mod sweep;
mod sys;
mod table;

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, RawFd};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use killer::Killer;
pub(crate) use sweep::Sweep;
pub use sys::keep_continuing;
pub use table::Table;

/// An order that has not been carried out in this time costs every sandbox.
pub const KILL_ORDER_TIMEOUT: Duration = Duration::from_millis(300);
/// For a process that is sent `SIGSTOP`. The lease protocol allows the guard 500 ms to kill.
pub const MAX_STOP: Duration = Duration::from_millis(200);
/// The guard's exit status, if it has killed every sandbox because of one run.
pub const OVERRUN: i32 = 3;
/// No run is listed with less time left than this.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// What the program is told on its command line. Its standard input hangs up when the worker has gone.
pub struct Arguments {
    /// The file of the [`Table`].
    pub table: RawFd,
    /// Wakes the guard when the earliest order is due.
    pub timer: RawFd,
    /// The guard closes this before it kills every sandbox.
    pub alive: RawFd,
    /// The guard writes one byte to this when it is ready: 1 if its memory is locked, and otherwise 0.
    pub ready: RawFd,
    /// The cgroup of all sandboxes, in version 2.
    pub unified: PathBuf,
    /// The same, in the hierarchy that has the controller of pids.
    pub pids: PathBuf,
}

impl Arguments {
    pub fn descriptors(&self) -> [RawFd; 4] {
        [self.table, self.timer, self.alive, self.ready]
    }

    pub fn to_words(&self) -> Vec<std::ffi::OsString> {
        let numbers = self.descriptors().map(|number| number.to_string().into());
        numbers.into_iter().chain([&self.unified, &self.pids].map(Into::into)).collect()
    }

    fn of_this_program() -> Option<Self> {
        let mut words = std::env::args_os().skip(1);
        let mut number = || words.next()?.to_str()?.parse().ok();
        let [table, timer, alive, ready] = [number()?, number()?, number()?, number()?];
        Some(Self { table, timer, alive, ready, unified: words.next()?.into(), pids: words.next()?.into() })
    }
}

struct Guard {
    table: Table<'static>,
    /// For each place in the table, the nanosecond by which its sandbox must be dead, or else zero. A killer clears it.
    deadlines: &'static [AtomicU64],
    /// One for each killer.
    bells: Vec<File>,
    timer: File,
    alive: File,
}

/// The program's entry point.
pub fn main() -> io::Result<Infallible> {
    let arguments = Arguments::of_this_program().ok_or(io::ErrorKind::InvalidInput)?;
    let guard = Guard::arm(&arguments)?;
    let status = guard.watch();
    drop(guard.alive);
    sys::kill_namespace_and_exit(status)
}

impl Guard {
    /// Acquires all that a kill will need.
    fn arm(arguments: &Arguments) -> io::Result<Self> {
        if std::process::id() != 1 {
            return Err(io::Error::other("the guard must be pid 1 of its sandboxes' namespace"));
        }
        let [table, timer, alive, mut ready] = arguments.descriptors().map(sys::inherited);
        let table = Table::new(sys::map_words(&table)?);
        let deadlines = sys::share_with_children(table.capacity())?;
        let mut bells = Vec::new();
        for killer in Killer::BOTH {
            let bell = sys::bell()?;
            if sys::fork()?.is_child() {
                drop((timer, alive, ready, bells));
                sys::step_down_in_priority();
                settle_in("sandbox-killer")?;
                killer.serve(table, deadlines, &bell, arguments);
            }
            bells.push(bell);
        }
        sys::wake_when_a_child_ends();
        let is_locked = settle_in("sandbox-guard")?;
        ready.write_all(&[is_locked.into()])?;
        Ok(Self { table, deadlines, bells, timer, alive })
    }

    /// Returns an exit status when every sandbox must die. Nothing here allocates, opens, forks or waits for another process.
    fn watch(&self) -> i32 {
        let mut next_look = Duration::ZERO;
        loop {
            let time_left = next_look.saturating_sub(sys::now());
            // Without a spawner orders would go unread, and without a killer they would cost every sandbox.
            if sys::has_a_child_ended() || sys::wait(self.timer.as_fd(), time_left).has_input_hung_up() {
                return 0;
            }
            let has_timer_expired = (&self.timer).read(&mut [0; 8]).is_ok();
            if has_timer_expired && !self.table.has_had_orders() {
                return OVERRUN;
            }
            let now = sys::now();
            self.hand_over_due_orders(now);
            let Some(next_deadline) = self.check_deadlines(now) else { return OVERRUN };
            next_look = next_deadline.min(now + LOOK_INTERVAL);
            next_look = self.table.pending().map(|order| order.time()).fold(next_look, Duration::min);
        }
    }

    fn hand_over_due_orders(&self, now: Duration) {
        let mut has_any = false;
        for order in self.table.pending().filter(|order| order.time() <= now) {
            let deadline = &self.deadlines[order.index];
            // Or a killer that is still at work on this place's last order could take that for this one.
            deadline.store(0, SeqCst);
            if self.table.claim(&order) {
                deadline.store((now + KILL_ORDER_TIMEOUT).as_nanos() as u64, SeqCst);
                has_any = true;
            }
        }
        for mut bell in self.bells.iter().filter(|_| has_any) {
            _ = bell.write(&1_u64.to_ne_bytes());
        }
    }

    /// The earliest that is still to come, or `None` if a run may have outlived its own.
    fn check_deadlines(&self, now: Duration) -> Option<Duration> {
        let mut earliest = Duration::MAX;
        for (index, deadline) in self.deadlines.iter().enumerate() {
            let time = Duration::from_nanos(deadline.load(SeqCst));
            if time.is_zero() {
                continue;
            }
            if !self.table.is_claimed(index) {
                // The worker has woken, and has seen the run end.
                deadline.store(0, SeqCst);
            } else if time <= now {
                return None;
            } else {
                earliest = earliest.min(time);
            }
        }
        Some(earliest)
    }
}

/// Does for this process what a fork does not pass on. Returns whether its memory is locked.
fn settle_in(name: &str) -> io::Result<bool> {
    _ = std::fs::write("/proc/self/comm", name);
    keep_continuing(MAX_STOP)?;
    Ok(sys::lock_memory())
}
