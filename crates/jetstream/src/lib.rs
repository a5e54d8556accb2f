//! A client for NATS JetStream servers that know nothing of one another.
//!
//! All that is stored here is immutable, so it needs copies but no consensus. A write goes to every
//! server and counts once a majority has it. A read takes the union, so no server is ever believed
//! when it says that something does not exist. That leaves no election to wait for, and no vote that
//! an old or empty disk could cast. `journal/replication.md` has the measurements behind this.

mod accounts;
pub mod clock;
pub mod config;
pub mod servers;
pub mod session;
pub mod shard;

pub use clock::StoreClock;
pub use session::Extent;
