//! An owner and a worker together, without faults.

mod cost;
mod keep_alive;
mod rig;
mod seats;
