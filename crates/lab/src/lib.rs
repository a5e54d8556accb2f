//! The lab puts a cluster under load and faults, records all that clients send and get back, and checks
//! that record against the promises. Start with any file in [`scenarios`].

mod afar;
pub mod api;
pub mod check;
pub mod clock;
pub mod cluster;
pub mod cores;
mod cpu;
mod cpu_quota;
pub mod faults;
pub mod functions;
pub mod handlers;
pub mod histogram;
pub mod load;
pub mod order;
pub mod packages;
pub mod peers;
pub mod probe;
pub mod progress;
pub mod receipts;
pub mod record;
pub mod report;
pub mod scenarios;
pub mod session;
pub mod simulated;
pub mod stages;
pub mod stats;
pub mod traces;
