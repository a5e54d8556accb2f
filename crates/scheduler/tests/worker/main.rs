//! A worker's scheduler by itself. The rig checks after every step that the seats match the pools.

mod memory;
mod pool;
mod rig;
mod starts;
mod templates;
