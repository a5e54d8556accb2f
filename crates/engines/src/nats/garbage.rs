//! Has a server that has become idle give back the memory that it used under load.
//!
//! The server keeps the 8 MB buffers of its blocks in pools, which Go empties only after three garbage collections. An idle
//! server allocates so little that those come two minutes apart. Its only call that starts one is on the profiler's port, which
//! would be open to anyone. So we make garbage: messages that nobody listens to.

use std::net::SocketAddr;
use std::time::Duration;

use jetstream::servers::Server;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(2);
/// A server that allocates more than this in an interval is busy, and collects soon enough by itself.
const BUSY_BYTES: u64 = 4 << 20;
/// After each busy time. They outlast the 10 s for which a block stays cached, and what is left then is needed.
const MAX_COLLECTIONS: u32 = 10;
/// A smaller heap is left alone.
const MIN_HEAP_BYTES: u64 = 32 << 20;
const SEND_TIMEOUT: Duration = Duration::from_secs(10);
const MESSAGE_BYTES: usize = 1 << 20;

/// Go's `runtime.MemStats`, in bytes.
#[derive(Deserialize)]
struct Heap {
    #[serde(rename = "HeapAlloc")]
    size: u64,
    #[serde(rename = "NextGC")]
    collected_at: u64,
    #[serde(rename = "TotalAlloc")]
    ever_allocated: u64,
}

pub(super) async fn collect_when_idle(monitor: SocketAddr, server: Server) {
    let (mut allocated, mut collections_left) = (0, 0);
    loop {
        sleep(INTERVAL).await;
        let Some(heap) = read_heap(monitor).await else { continue };
        if heap.ever_allocated > std::mem::replace(&mut allocated, heap.ever_allocated) + BUSY_BYTES {
            collections_left = MAX_COLLECTIONS;
        } else if collections_left > 0 && heap.size > MIN_HEAP_BYTES {
            collections_left -= 1;
            let messages = heap.collected_at.saturating_sub(heap.size) / MESSAGE_BYTES as u64 + 1;
            _ = timeout(SEND_TIMEOUT, make_garbage(&server, messages)).await;
            allocated = read_heap(monitor).await.map_or(allocated, |heap| heap.ever_allocated);
        }
    }
}

async fn read_heap(monitor: SocketAddr) -> Option<Heap> {
    #[derive(Deserialize)]
    struct Variables {
        memstats: Heap,
    }
    let answer = health::page(monitor, "debug/vars", INTERVAL).await.ok()?;
    Some(serde_json::from_str::<Variables>(&answer).ok()?.memstats)
}

async fn make_garbage(server: &Server, messages: u64) {
    let session = server.session().await;
    for _ in 0..messages {
        // Each is refused before the next is sent, so the supervisor's other calls don't wait behind them all.
        _ = session.append("refused.garbage".into(), vec![0; MESSAGE_BYTES].into()).await;
    }
}
