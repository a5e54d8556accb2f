//! The heartbeats that show a worker that this front-end is alive while it relays functions' calls here. The worker answers
//! each with a longer [`RelayLease`].

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use invoker::RelayLease;
use model::{Time, WatchId};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;
use wire::{Limits, Stream};

use crate::admission::connections::Connection;
use crate::admission::timers::read_timeout;
use crate::admission::tuning::HANDSHAKE_TIMEOUT;

const INTERVAL: Duration = Duration::from_millis(250);
const LIMITS: Limits = Limits { max_buffered_bytes: 4 << 10, silence: Duration::from_secs(20) };

/// A watch's link and its connections may be on different threads.
static LEASES: Mutex<BTreeMap<WatchId, Weak<RelayLease>>> = Mutex::new(BTreeMap::new());

pub fn lease_of(watch: WatchId) -> Arc<RelayLease> {
    let mut leases = LEASES.lock().expect("nothing panics while holding it");
    leases.get(&watch).and_then(Weak::upgrade).unwrap_or_else(|| {
        leases.retain(|_, lease| lease.strong_count() > 0);
        let lease = Arc::default();
        leases.insert(watch, Arc::downgrade(&lease));
        lease
    })
}

/// A front-end that is stopping goes on until the last of the watch's connections has closed.
pub async fn send_heartbeats(mut stream: Stream, connection: &Connection) -> io::Result<()> {
    let lease = lease_of(WatchId(read_timeout(HANDSHAKE_TIMEOUT, stream.read_u64()).await?));
    let _not_idle = connection.keep_open_for(connection.holder());
    let (sender, mut receiver) = wire::link::<Time, Time>(stream, LIMITS);
    let beat = async {
        loop {
            sender.send(&wire::now());
            sleep(INTERVAL).await;
        }
    };
    let listen = async {
        loop {
            lease.extend_to(receiver.recv().await?);
        }
    };
    let unneeded = async {
        connection.asked_to_close().await;
        while Arc::strong_count(&lease) > 1 {
            sleep(INTERVAL).await;
        }
    };
    tokio::select! {
        ended = beat => ended,
        ended = listen => ended,
        () = unneeded => Ok(()),
    }
}
