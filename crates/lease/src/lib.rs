//! The lease protocol, as state machines with no I/O, no clock and no randomness of their own.
//!
//! Three parties take part in an invoke: a [`Call`] asks, a [`Placement`] node grants, and a worker's
//! [`Host`](host::Host) has the last word. Time comes in as an argument and effects go out as values, so production, the simulator
//! and the model checker run the same code. Comments cite the rules of `docs/protocol.md` by number.

pub mod balance;
pub mod budget;
mod call;
mod candidate;
mod hedge;
pub mod host;
mod overload;
mod owner;
mod permit;
mod placement;
mod reach;
mod spread;
pub mod table;
pub mod time;
pub mod tuning;
pub mod window;
mod zones;

pub use call::{Budget, Call, CallEvent, Step};
pub use hedge::{Hedge, HedgeEvent, HedgeStep};
pub use overload::{AcquireWindow, Admission};
pub use permit::{HeldPermit, IssuedPermit};
pub use placement::{CallerId, Effect, Placement, PlacementConfig};
pub use reach::{Reach, Warnings};
pub use time::Time;
pub use zones::Zones;
