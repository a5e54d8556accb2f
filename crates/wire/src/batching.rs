//! Trading a few milliseconds for far fewer packets, in a large cluster.
//!
//! Every front-end thread has a link to every worker, so as a cluster grows each link carries less, until
//! every message is a packet and a wake-up of its own. A thread that wakes only once in a window finds
//! several messages on each socket, and writes to each at most once. See `journal/region.md`.

use std::cell::Cell;
use std::io;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

static WINDOW: OnceLock<Duration> = OnceLock::new();

thread_local!(static WOKE_AT: Cell<Instant> = Cell::new(Instant::now()));

/// From now on, each of this process's [`event_loop`]s wakes at most once in `window`.
pub fn batch_for(window: Duration) {
    if !window.is_zero() {
        WINDOW.get_or_init(|| window);
    }
}

pub fn event_loop() -> io::Result<LocalRuntime> {
    Builder::new_current_thread()
        .enable_all()
        .on_thread_park(|| {
            if let Some(window) = WINDOW.get() {
                std::thread::sleep(window.saturating_sub(WOKE_AT.get().elapsed()));
            }
        })
        .on_thread_unpark(|| {
            if WINDOW.get().is_some() {
                WOKE_AT.set(Instant::now());
            }
        })
        .build_local(LocalOptions::default())
}
