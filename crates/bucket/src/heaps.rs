//! Keeps the many threads that work for the bucket from each holding on to the most memory that it ever used.
//! See `journal/allocator.md`.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// A trickle of work keeps as many as the largest burst has started. Reads of logs and of history can take ten together.
const COMPUTE_THREADS: usize = 16;
const TRIM_INTERVAL: Duration = Duration::from_millis(100);

/// Hands this thread's empty pages back to the allocator, which no other thread can do for it.
pub fn trim() {
    thread_local!(static TRIMMED: Cell<Option<Instant>> = const { Cell::new(None) });
    if TRIMMED.get().is_none_or(|at| at.elapsed() >= TRIM_INTERVAL) {
        mimalloc::collect(false);
        TRIMMED.set(Some(Instant::now()));
    }
}

/// Runs work that takes CPU on a thread of its own. Those threads take work in turn, so this trims them all.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(COMPUTE_THREADS)
            .thread_name("compute")
            .build();
        pool.expect("it starts no thread yet")
    });
    let outcome = POOL.spawn_blocking(move || (work(), trim()).0).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
