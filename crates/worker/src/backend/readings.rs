//! What a worker's machine has, and how much of that is left.

use controller::{CpuReading, MemoryReading, PidReclaim};

pub trait Readings {
    /// How many cores its sandboxes can count on.
    fn cores(&self) -> usize;

    /// How many starts may use the CPU at once.
    fn start_permits(&self) -> usize;

    /// It shows no cores if sandboxes take no CPU, and no run then waits for one.
    fn cpu(&self) -> CpuReading {
        CpuReading::default()
    }

    /// `None` if sandboxes take no memory. The worker's `payload_bytes` count as theirs. `accounted` is the sum of all
    /// sandboxes' figures, if they were just measured. It tells their memory from the caches that dead ones have left.
    fn memory(&self, payload_bytes: u64, accounted: Option<u64>) -> Option<MemoryReading>;

    /// The last of the readings of memory, but without `worker_memory_mb`, which is no hard limit.
    fn machine_memory(&self) -> Option<MemoryReading> {
        None
    }

    /// As many as it has open files for.
    fn max_seats_per_host(&self) -> u16 {
        u16::MAX
    }

    /// What one tenant must give up, while the machine is short of pids.
    fn pid_reclaim(&self) -> Option<PidReclaim> {
        None
    }
}
