//! Timeouts that don't blame a client for a pause of this process.
//!
//! When a stopped process or virtual machine resumes, its overdue timers fire before it has polled its sockets.
//! A connection that was closed for being idle at that moment would lose a request that is waiting, unread.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// How long the thread gets to read its sockets after a timer has fired.
const READ_WINDOW: Duration = Duration::from_millis(100);
/// A window that lasted longer than this was itself interrupted by a pause.
const MAX_READ_WINDOW: Duration = Duration::from_secs(1);

/// Sleeps, and then waits until the thread has read whatever arrived meanwhile.
pub async fn sleep_and_read(duration: Duration) {
    sleep(duration).await;
    loop {
        let began = Instant::now();
        sleep(READ_WINDOW).await;
        if began.elapsed() <= MAX_READ_WINDOW {
            return;
        }
    }
}

pub async fn read_timeout<T>(limit: Duration, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::select! {
        biased;
        result = read => result,
        () = sleep_and_read(limit) => Err(io::ErrorKind::TimedOut.into()),
    }
}
