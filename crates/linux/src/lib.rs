//! Linux's interfaces that no library gives us: system calls, cgroups, socket diagnostics and file locks; and the guard.
//! All of the project's `unsafe` code is here.

pub mod cgroup;
mod confined;
pub mod guard;
pub mod landlock;
pub mod locks;
pub mod message;
mod shared_memory;
pub mod sock_diag;
mod spool;
pub mod sys;

use std::time::Duration;

pub use cgroup::{Memory, in_own_cgroup};
pub use confined::confined_command;
pub use fairness::thread_cpu_time;
use rustix::time::{ClockId, clock_gettime};
pub use shared_memory::SharedMemory;
pub use spool::Spool;
pub use sys::{TcpAges, TcpDelivery, shorten_time_slice, tcp_ages, tcp_delivery};

/// [`guard`], compiled by itself.
pub const GUARD_PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/guard"));

/// The clock of every deadline here: `CLOCK_BOOTTIME`, which goes on while the machine is suspended.
pub fn now() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
