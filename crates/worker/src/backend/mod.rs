//! All that the worker asks of sandboxes. Another kind of isolation, a microVM say, would plug in here.

mod alarms;
mod crew;
mod real;
mod simulated;
mod turns;

use std::sync::Arc;

use lease::Time;
use lease::message::Refusal;
use model::{Invocation, Outcome, Version};
pub use real::Real;
pub use simulated::Simulated;

pub trait Backend: 'static {
    type Sandbox: Sandbox;

    /// Makes a sandbox and runs its init, telling `reach` of each stage. Dropping the future destroys it.
    async fn start(&self, version: &Arc<Version>, reach: impl Fn(Stage)) -> Result<Self::Sandbox, Failure>;

    /// Whether some tenant's next start would have to wait for its turn.
    fn is_backlogged(&self) -> bool {
        false
    }

    /// Answers another worker's request for code. Hanging up sends it elsewhere.
    fn serve_peer(&self, _peer: wire::Stream) {}

    /// Called before an orderly stop.
    async fn save_logs(&self) {}

    /// Has every sandbox killed at this time, even if this process is stopped. Replaces the last call.
    fn kill_all_at(&self, time: Option<Time>);

    /// How many bytes sandboxes must give up for the machine to be safe.
    fn memory_shortfall(&self) -> u64;
}

/// Dropping one kills it.
pub trait Sandbox: 'static {
    /// Returns by `end`, and never hands over the payload after it.
    async fn invoke(&mut self, invocation: &Invocation, end: Time) -> Outcome;

    /// False once it has died or been left in a doubtful state. Its code may be running even so.
    fn is_usable(&mut self) -> bool;

    fn memory_bytes(&self) -> u64;

    /// Returns when none of its code can run again, which may be long before it is gone.
    async fn halt(&self) {}

    /// Returns when it is gone, and its memory with it.
    async fn destroy(self);
}

/// How far a start has come, which says who is to blame if time runs out.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Stage {
    #[default]
    FetchingCode,
    AwaitingTurn,
    Building,
    Init,
}

/// Why an invoke never reached a handler.
#[derive(Debug)]
pub enum Failure {
    /// The function's own doing, so another host would do no better.
    Init(Outcome),
    Refused(Refusal),
}
