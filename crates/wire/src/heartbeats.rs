//! A link that only shows each end that the other is alive.

use std::io;
use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};

use crate::{Limits, Stream, link};

const LIMITS: Limits = Limits { max_buffered_bytes: 4 << 10, silence: Duration::from_secs(2) };
/// A link's own pings are half of its silence apart, so a pause of half that time could end it.
const INTERVAL: Duration = Duration::from_millis(250);

/// Ends only with the reason why the link closed, which is [`io::ErrorKind::TimedOut`] if the peer fell silent.
pub async fn exchange_heartbeats(stream: Stream) -> io::Result<()> {
    let ((sender, mut receiver), mut beats) = (link::<(), ()>(stream, LIMITS), interval(INTERVAL));
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            heard = receiver.recv() => heard?,
            _ = beats.tick() => sender.send(&()),
        }
    }
}
