//! The runtime of a thread that has links.

use std::io;

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};

pub fn event_loop() -> io::Result<LocalRuntime> {
    Builder::new_current_thread().enable_all().build_local(LocalOptions::default())
}
