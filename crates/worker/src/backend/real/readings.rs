//! The kernel's figures for this machine and its cgroups.

use controller::{CpuReading, MemoryReading, MemoryReadings, WorkerMemory};

use super::Real;
use crate::backend::Readings;

impl Readings for Real {
    fn cores(&self) -> usize {
        self.cores
    }

    /// One core is left for warm invokes. A start also spends part of its time waiting for the kernel.
    fn start_permits(&self) -> usize {
        self.cores.saturating_sub(1).max(2)
    }

    fn cpu(&self) -> CpuReading {
        self.machine.cpu()
    }

    fn memory(&self, payload_bytes: u64, accounted: Option<u64>) -> Option<MemoryReading> {
        let memory = match accounted {
            Some(accounted) => self.machine.memory_without_leftovers(accounted),
            None => self.machine.memory(),
        };
        let figures = WorkerMemory {
            total: memory.total,
            available: memory.available,
            sandboxes: memory.sandboxes + payload_bytes,
            limit: self.memory_limit,
            starved: self.machine.starved_tenant(),
        };
        let MemoryReadings { worker, machine } = figures.assess(|| self.machine.cached_file_bytes());
        self.machine_memory.set(Some(machine));
        // A tight reading is followed by a more exact one.
        if accounted.is_some() || !scheduler::is_memory_tight(&worker) {
            self.machine.note_leftovers(memory);
            metrics::gauge!("lanternfish_sandbox_memory_bytes").set(figures.sandboxes as f64);
        }
        Some(worker)
    }

    fn machine_memory(&self) -> Option<MemoryReading> {
        self.machine_memory.get()
    }

    fn max_seats_per_host(&self) -> u16 {
        self.seats_per_host
    }

    fn pid_reclaim(&self) -> Option<controller::PidReclaim> {
        self.machine.pid_reclaim()
    }
}
