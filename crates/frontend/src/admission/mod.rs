//! Admission control: how much work a serving thread takes on, and whose.

mod busy;
pub mod connections;
pub mod handshakes;
mod intake;
pub mod memory;
pub mod pacing;
pub mod timers;
