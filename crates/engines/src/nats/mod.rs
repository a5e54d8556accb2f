//! Supervision of a NATS server.

mod blocks;
mod garbage;
mod scrub;
mod supervisor;

pub use supervisor::Supervisor;
