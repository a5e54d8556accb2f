//! What handlers print. Workers write it in batches through a [`LogSink`], and control reads it back with a
//! [`LogReader`]. Each function has a subject of its own in one stream.

mod pattern;
pub(super) mod quota;
mod reader;
mod sink;

pub use pattern::LogPattern;
pub use reader::{LogCursor, LogPage, LogQuery, LogReader, StoredLine};
pub use sink::LogSink;
