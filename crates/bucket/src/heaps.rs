//! Keeps the many threads that work for the bucket from each holding on to the most memory that it ever used.
//! See `journal/allocator.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

const TRIM_INTERVAL: Duration = Duration::from_millis(100);

/// Hands this thread's empty pages back to the allocator, which no other thread can do for it.
pub fn trim() {
    thread_local!(static TRIMMED: Cell<Option<Instant>> = const { Cell::new(None) });
    if TRIMMED.get().is_none_or(|at| at.elapsed() >= TRIM_INTERVAL) {
        mimalloc::collect(false);
        TRIMMED.set(Some(Instant::now()));
    }
}

/// Runs work that blocks or takes CPU on a thread of its own. Those threads take work in turn, so this trims them all.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(move || (work(), trim()).0).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_runtime_is_stopping) => std::future::pending().await,
    }
}
