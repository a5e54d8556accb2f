//! The lease protocol, as state machines with no I/O, no clock and no randomness of their own.
//!
//! Time comes in as an argument and effects go out in a `Vec`. Comments cite the rules of
//! `docs/protocol.md` by number.

mod host;
pub mod message;
mod table;
pub mod time;

pub use host::{Host, HostEffect, Seating};
pub use time::Time;
