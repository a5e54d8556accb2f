//! An owner and its workers together, without faults.

mod alias_moves;
mod core_queues;
mod keep_alive;
mod rig;
mod seats;
mod standby;
