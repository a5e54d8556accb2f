//! Supervision of a NATS server.

mod blocks;
mod scrub;
mod supervisor;

pub use supervisor::Supervisor;
