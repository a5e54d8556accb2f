//! All that the worker asks of sandboxes. Another kind of isolation, a microVM say, would plug in here.

mod code;
mod logs;
mod process;
mod readings;
mod real;
mod starts;

use std::net::SocketAddr;
use std::sync::Arc;

pub use code::CodeSource;
use lease::Time;
pub use logs::Logs;
pub use process::{Monitor, Sandbox, Template};
pub use readings::Readings;
pub use real::Real;
use sandbox::NetworkGrants;
pub use starts::Starts;

/// Beside its four parts, a backend has its sandboxes' network and their guard.
pub trait Backend: CodeSource + Starts + Logs + Readings + 'static {
    /// `None` if its sandboxes have no network.
    fn network_grants(&self) -> Option<&Arc<NetworkGrants>> {
        None
    }

    /// Functions' own calls may go there from now on.
    fn add_frontend(&self, _: SocketAddr) {}

    /// Lets the guard kill this sandbox alone at that time. `None` if it can only kill them all.
    fn order_kill(&self, _: &mut Self::Sandbox, _: Time) -> Option<std::rc::Rc<sandbox::KillOrder>> {
        None
    }

    /// Has overdue runs killed from this time on, even if this process is stopped. Replaces the last call.
    fn set_guard(&self, time: Option<Time>);
}
