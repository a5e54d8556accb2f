//! How much of a worker's memory its sandboxes may use, and how much they must give up.

use model::TenantId;

/// About what a sandbox that is starting allocates between two readings of memory.
const START_BYTES: u64 = 16 << 20;
/// Inits that only sleep count too, so there is a bound on what is evicted for them.
const MAX_START_ROOM: u64 = 128 << 20;

/// What the kernel says of one worker, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerMemory {
    pub total: u64,
    pub available: u64,
    /// What its sandboxes use, with the payloads that it holds for them.
    pub sandboxes: u64,
    /// The setting `worker_memory_mb`, which is no hard limit.
    pub limit: Option<u64>,
    pub starved: Option<Starvation>,
}

/// A tenant has been waiting for memory which there is none of.
#[derive(Clone, Copy, Debug)]
pub struct Starvation {
    pub tenant: TenantId,
    /// See [`MemoryDecision::owed_bytes`](crate::MemoryDecision::owed_bytes).
    pub owed_bytes: u64,
}

pub struct MemoryReadings {
    pub worker: MemoryReading,
    /// The same, without the operator's limit.
    pub machine: MemoryReading,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryReading {
    /// What this worker's sandboxes may use.
    pub budget: u64,
    /// What tenants' shares are divided from. It is less than the budget when other programs have the machine's memory.
    /// Memory that is in no tenant's account does not lower it, or small tenants would be blamed for that memory.
    pub capacity: u64,
    /// What is left of the budget. It is negative when sandboxes must give memory up.
    pub free: i64,
    /// What must be freed at any cost.
    pub critical_shortfall: u64,
    /// The tenant that is waiting for that.
    pub starved: Option<TenantId>,
    /// How many of one tenant's starts the machine has room for until the next reading, with those since the last but one.
    pub max_starts: Option<u32>,
    /// The most that is kept `free` for starts to grow into, so that they leave the machine's reserve to runs.
    pub max_start_room: u64,
}

impl WorkerMemory {
    /// Counting the sandboxes' cached files is costly, so that is asked for only when they are over the limit.
    pub fn assess(self, cached_file_bytes: impl FnOnce() -> u64) -> MemoryReadings {
        let Self { total, available, sandboxes, limit, starved } = self;
        // The reserve is for what running sandboxes may allocate before the next reading.
        let reserve = total / 10;
        let share = total - reserve;
        let under_the_limit = match limit.map(|limit| limit as i64 - sandboxes as i64) {
            // Evicting frees no cached file, and the kernel drops those at need.
            Some(over @ ..0) => over.saturating_add_unsigned(cached_file_bytes()),
            left => left.unwrap_or(i64::MAX),
        };
        // A worker that holds little is not the cause of its machine's trouble, so it kills nothing.
        let is_to_blame = sandboxes > share / 2;
        let budget = limit.map_or(share, |limit| limit.min(share));
        // Other tenants' reservations may be all that is available, so room is made for a starved tenant whatever the reading.
        let machine_free = (available as i64 - reserve as i64)
            .min(starved.map_or(i64::MAX, |it| -(it.owed_bytes.max(reserve / 4) as i64)));
        // Grants leave three times this, so only other programs or the worker itself can take it.
        let last_resort = total / 100;
        let free = under_the_limit.min(machine_free);
        let worker = MemoryReading {
            budget,
            // Whatever others have taken, a tenant that holds little is no borrower.
            capacity: sandboxes.saturating_add_signed(free).clamp(budget / 8, budget),
            free,
            critical_shortfall: match starved {
                Some(starved) => starved.owed_bytes.max(last_resort),
                None if is_to_blame => last_resort.saturating_sub(available),
                None => 0,
            },
            starved: starved.map(|it| it.tenant),
            // The other half is for runs.
            max_starts: Some((available / 2 / START_BYTES).clamp(1, u32::MAX.into()) as u32),
            // What lies beyond a limit of the operator's is room too.
            max_start_room: MAX_START_ROOM.min(share / 6).saturating_sub(machine_free.abs_diff(free)),
        };
        MemoryReadings { worker, machine: MemoryReading { budget: share, free: machine_free, ..worker } }
    }
}
