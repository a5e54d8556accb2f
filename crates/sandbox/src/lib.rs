//! Runs tenants' code in isolated Linux processes. `docs/security.md` says what that protects against.
//!
//! ```text
//! worker                  Machine, Sandbox: everything outside `helper`
//! └─ guard                kills the keeper if the worker dies or misses a deadline
//!    └─ keeper            pid 1 of a namespace that holds every sandbox
//!       └─ spawner        one of a few
//!          └─ init        pid 1 of one sandbox; copies its channel, makes its connections, serves its Runtime API
//!             └─ runtime  the tenant's code
//! ```
//!
//! A sandbox may also be a clone of a [`Template`], which has a tree of its own beneath its init.
//!
//! The worker's memory holds many tenants' payloads, so the guard is a fresh execution of the program and not
//! a fork. A spawner, of which every init is a fork, is never told anything about a function.

mod account;
mod cgroup;
pub mod channel;
mod compile_cache;
mod confined;
mod cpu_shares;
mod growth;
mod helper;
mod kernel_memory;
mod launch;
mod locks;
mod log_writer;
mod machine;
mod message;
mod monitor;
mod oom;
mod output;
mod peak_memory;
mod response_stream;
mod runtime;
mod sandbox;
mod sock_diag;
mod socket;
mod stalls;
mod sys;
mod template;
mod thread_share;
mod warden;

use std::time::Duration;

pub use account::{Account, AccountKey, Accounts};
pub use cgroup::{Memory, in_own_cgroup};
pub use confined::confined_command;
pub use helper::{RuntimeApi, enter_if_helper};
pub use launch::Folders;
pub use log_writer::LogWriter;
pub use machine::{Blank, Machine, StartError, clean_up, descriptors_per_sandbox};
pub use monitor::Monitor;
pub use response_stream::ResponseSink;
pub use runtime::InstalledRuntime;
use rustix::time::{ClockId, clock_gettime};
pub use sandbox::{Deadlines, Sandbox};
pub use sys::{TcpAges, shorten_time_slice, tcp_ages};
pub use template::{Template, TemplateError};
pub use thread_share::ThreadShare;

/// The clock of every deadline here: `CLOCK_BOOTTIME`, which goes on while the machine is suspended.
pub fn now() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
