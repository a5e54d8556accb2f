//! Sandboxes of versions that were published with a [`Program`]. They use memory, which their worker measures as a
//! real one does, and their inits may block, hang or be killed.

use std::time::Duration;

use model::Outcome;
use scheduler::{MemoryReading, SandboxId, StartError};

use super::Sandbox;
use crate::world::{Event, Node, World};

/// As in the real worker.
const READING_INTERVAL: Duration = Duration::from_millis(100);
const BLOCKED_AFTER: Duration = Duration::from_millis(100);

/// How a version's code behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Program {
    pub snap_start: bool,
    pub timeout_s: u32,
    /// The init fails if this is longer than it is allowed.
    pub init_time: Duration,
    /// An init that blocks gives up its permit. One that computes, however little, does not.
    pub init_blocks: bool,
    /// What the init allocates, at once. A clone shares most of that with its template.
    pub init_bytes: u64,
    /// What a sandbox allocates in its first run, and keeps.
    pub run_bytes: u64,
}

/// A worker's memory, in bytes.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Memory {
    pub budget: u64,
    /// Beyond this, the machine is about to run out.
    pub critical: u64,
}

impl World {
    pub fn init_blocks(&mut self, node: Node, id: SandboxId) {
        self.schedule(node, |scheduler, now, out| scheduler.init_blocked(id, now, out));
    }

    pub fn read_memory(&mut self, node: Node) {
        let Some(Memory { budget, critical }) = self.setup.memory else { return };
        self.after(READING_INTERVAL, Event::MemoryIsRead(node));
        let sizes: Vec<_> =
            self.workers[&node].sandboxes.iter().map(|(&id, it)| (id, self.size_of(it))).collect();
        let used: u64 = sizes.iter().map(|&(_, bytes)| bytes).sum();
        let (free, critical_shortfall) = (budget as i64 - used as i64, used.saturating_sub(critical));
        let reading =
            MemoryReading { budget, capacity: budget, free, critical_shortfall, ..Default::default() };
        self.schedule(node, |scheduler, now, out| {
            if scheduler::is_memory_tight(&reading) {
                sizes.into_iter().for_each(|(id, bytes)| scheduler.measured(id, bytes));
            }
            scheduler.review_memory(reading, now, out);
        });
    }

    /// Returns how long the init will last, if it is that of a program.
    pub(super) fn begin_program(&mut self, node: Node, id: SandboxId) -> Option<Duration> {
        let sandbox = *self.sandbox(node, id);
        let (_, program) = *self.programs.get(&sandbox.version).filter(|_| !sandbox.is_clone)?;
        if program.init_blocks && program.init_time > BLOCKED_AFTER {
            self.after(BLOCKED_AFTER, Event::InitBlocks(node, id));
        }
        Some(program.init_time.min(program.init_timeout()))
    }

    /// The outcome of an init that has just ended, if it is that of a program.
    pub(super) fn outcome_of_init(&self, sandbox: &Sandbox) -> Option<Result<u64, StartError>> {
        let (_, program) = self.programs.get(&sandbox.version)?;
        Some(if sandbox.is_dead || !sandbox.is_clone && program.init_time > program.init_timeout() {
            Err(StartError::Init(Outcome::function_error("InitError", "it timed out or was killed")))
        } else {
            Ok(self.size_of(sandbox))
        })
    }

    fn size_of(&self, sandbox: &Sandbox) -> u64 {
        let (_, program) = self.programs[&sandbox.version];
        let own = if sandbox.is_clone { program.init_bytes / 8 } else { program.init_bytes };
        if sandbox.is_dead { 0 } else { own + u64::from(sandbox.has_run) * program.run_bytes }
    }
}

impl Program {
    fn init_timeout(self) -> Duration {
        model::limits::init_timeout(self.timeout_s)
    }
}
