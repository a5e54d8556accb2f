//! A worker's knowledge of a server's clock.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;

use super::subject::Order;
use crate::nats::servers::{Server, spawn, within};

/// How far a batch's time may be from a server's clock, when it is sent there, for it to count as on time.
const TOLERANCE_MS: u64 = 1000;
/// A slower answer says too little about the time.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const READ_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The latest reading, and when it arrived.
#[derive(Clone)]
pub struct ServerClock(watch::Receiver<Option<(u64, Instant)>>);

impl ServerClock {
    /// Reads it in the background until the last clone is dropped.
    pub fn follow(server: Server) -> Self {
        let (reading, clock) = watch::channel(None);
        spawn(async move {
            let follow = async {
                loop {
                    let session = server.session().await;
                    let time = within(READ_TIMEOUT, session.unix_ms()).await;
                    if let Ok(unix_ms) = time {
                        reading.send_replace(Some((unix_ms, Instant::now())));
                    }
                    tokio::select! {
                        () = sleep(if time.is_ok() { READ_INTERVAL } else { RETRY_INTERVAL }) => {}
                        () = session.closed() => { reading.send_replace(None); }
                    }
                }
            };
            tokio::select! {
                () = follow => {}
                () = reading.closed() => {}
            }
        });
        Self(clock)
    }

    /// For a batch that is sent to the server now.
    pub fn order_of(&self, sent_ms: u64) -> Order {
        let now = self.0.borrow().map(|(unix_ms, read_at)| unix_ms + read_at.elapsed().as_millis() as u64);
        if now.is_some_and(|now| now.abs_diff(sent_ms) <= TOLERANCE_MS) { Order::OnTime } else { Order::Late }
    }
}
