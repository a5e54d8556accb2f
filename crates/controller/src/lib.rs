//! How a worker shares its machine among tenants. Samples go in and limits come out; the crate `sandbox` reads the
//! kernel's figures and carries the decisions out. `docs/cold-starts.md` states the rules.

mod cpu;
mod memory;
mod memory_reading;
mod pids;
mod slowdown;
pub mod tuning;

pub use cpu::{CpuController, CpuReading, CpuSample, TenantCpu, cores_for_memory};
pub use memory::{Holding, MemoryController, MemoryDecision, MemorySample, choose_victim};
pub use memory_reading::{MemoryReading, MemoryReadings, Starvation, WorkerMemory};
pub use pids::{PidController, PidLimits, PidReclaim, PidSample};
pub use slowdown::Slowdown;
