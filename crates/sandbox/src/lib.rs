//! Runs tenants' code in isolated Linux processes. `docs/security.md` says what that protects against.
//!
//! ```text
//! worker                  Machine, Sandbox: this crate; the processes below are the crate `init`
//! └─ helper               replaces a guard that has ended
//!    └─ guard             pid 1 of a namespace that holds every sandbox; ends them if the worker dies or misses a deadline
//!       ├─ killer         one of two, which end single sandboxes for it
//!       └─ spawner        one of a few
//!          └─ init        pid 1 of one sandbox; copies its channel, makes its connections, serves its Runtime API
//!             └─ runtime  the tenant's code
//! ```
//!
//! A sandbox may also be a clone of a [`Template`], which has a tree of its own beneath its init.
//!
//! The worker's memory holds many tenants' payloads, so the helper is a fresh execution of the program and not
//! a fork. A spawner, of which every init is a fork, is never told anything about a function.

mod account;
mod class_archive;
mod compile_cache;
mod ending;
mod freezer;
mod kernel_memory;
mod kill_order;
mod late_output;
mod launch;
mod log_writer;
mod machine;
mod mailbox;
mod monitor;
mod network_grants;
mod oom;
mod optional_files;
mod output;
mod peak_memory;
mod resources;
mod response_stream;
mod runtime;
mod sandbox;
mod socket;
mod template;
mod tmp_space;
mod tuning;
mod wait_meter;
mod waiver;
mod worker_thread;

pub use account::{Account, Accounts};
pub use ending::{End, Evidence, RunResult, Stage, Verdict, judge};
pub use init::{AccountKey, Greeting, Protection, enter_if_helper};
pub use kill_order::KillOrder;
pub use launch::Folders;
pub use linux::guard::KILL_ORDER_TIMEOUT;
pub use log_writer::LogWriter;
pub use machine::{Blank, Machine, StartError, clean_up, descriptors_per_sandbox};
pub use mailbox::DESCRIPTORS_PER_MAILBOX;
pub use monitor::Monitor;
pub use network_grants::NetworkGrants;
pub use optional_files::OptionalFiles;
pub use response_stream::{OutputWaits, ResponseSink};
pub use runtime::InstalledRuntime;
pub use sandbox::{Deadlines, Sandbox};
pub use template::{Template, TemplateError};
pub use worker_thread::{thread_share, thread_stalls};
