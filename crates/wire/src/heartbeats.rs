//! A link that carries no messages, and only shows each end that the other is alive.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Limits, Stream, link};

const LIMITS: Limits = Limits { max_buffered_bytes: 4 << 10, silence: Duration::from_millis(1500) };

/// It has no values, and so no encoding to record.
#[derive(Serialize, Deserialize)]
enum NoMessage {}

impl model::LinkMessage for NoMessage {}

/// Ends only with the reason why the link closed, which is [`io::ErrorKind::TimedOut`] if the peer fell silent.
pub async fn exchange_heartbeats(stream: Stream) -> io::Result<()> {
    link::<NoMessage, NoMessage>(stream, LIMITS).1.recv().await.map(drop)
}
