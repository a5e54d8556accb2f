//! What `placement`, `worker` and `invoker` do around the state machines of `lease`, without their I/O.

mod caller;
mod client;
mod hedge;
mod placement;
mod programs;
mod sandboxes;
mod worker;

pub use caller::Caller;
pub use client::Client;
pub use placement::PlacementNode;
pub use programs::{Memory, Program};
pub use sandboxes::Sandbox;
pub use worker::Worker;
