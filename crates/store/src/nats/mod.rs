//! Code, events and logs, kept on NATS JetStream servers that know nothing of one another.
//!
//! All that is stored here is immutable, so it needs copies but no consensus. A write goes to every
//! server and counts once a majority has it. A read takes the union, so no server is ever believed
//! when it says that something does not exist. That leaves no election to wait for, and no vote that
//! an old or empty disk could cast. `journal/replication.md` has the measurements behind this.

mod blocks;
mod clock;
mod code;
mod code_collection;
mod code_upkeep;
mod config;
pub mod events;
mod failures;
mod garbage;
mod logs;
mod room;
mod runtime_list;
mod scrub;
mod servers;
mod session;
mod upkeep;
mod warden;
mod wholeness;

pub use clock::StoreClock;
pub use code::CodeStore;
pub use code_collection::unused_code_lifetime;
pub use failures::report_failure;
pub use logs::{
    FollowedPage, LogArrivals, LogCursor, LogPage, LogPattern, LogQuery, LogReader, LogSink, LogStreamSpan,
    LogToken, StoredLine,
};
pub use room::CodeRoom;
pub use runtime_list::RuntimeList;
pub use session::Extent;
pub use upkeep::start_upkeep;
pub use warden::Warden;
