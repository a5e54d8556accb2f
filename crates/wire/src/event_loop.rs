//! The runtime of a thread that has links.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

pub fn event_loop() -> io::Result<LocalRuntime> {
    // Starting a thread can wait for a kernel lock that every fork and exit on the machine shares, and the loop would
    // wait with it. So the threads for blocking work are kept.
    Builder::new_current_thread()
        .enable_all()
        .thread_keep_alive(Duration::from_secs(3600))
        .build_local(LocalOptions::default())
}
