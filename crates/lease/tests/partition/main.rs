//! An owner and a worker together, without faults.

mod keep_alive;
mod rig;
mod seats;
