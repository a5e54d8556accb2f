//! Busy polling, for a thread whose messages come so often that sleeping between them mainly adds latency.
//!
//! Waking a sleeping thread costs the sender an interrupt, and on a virtual machine it takes tens of microseconds,
//! or at times a millisecond. So while messages come often, one is expected, and the machine has a core to spare,
//! the thread keeps looking at its sockets. Otherwise it sleeps as usual. See `journal/lease-latency.md`.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

/// The rate of messages is judged over this long, and polling ends this long after it has fallen.
const PERIOD: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct BusyPoller {
    min_messages: u32,
    messages: Cell<u32>,
    has_enough: Notify,
    expected: Cell<usize>,
    has_expected: Notify,
}

/// The thread may poll for as long as one of these exists.
pub struct Expectation<'a>(&'a BusyPoller);

impl BusyPoller {
    /// Must be called where [`spawn_local`] works.
    pub fn start(min_messages_per_s: u32) -> Rc<Self> {
        let min_messages = (PERIOD * min_messages_per_s).as_secs().max(1) as u32;
        let poller = Rc::new(Self { min_messages, ..Self::default() });
        if let (Ok(load), Ok(cores)) = (File::open("/proc/loadavg"), std::thread::available_parallelism()) {
            let has_spare_core = move || runnable_threads(&load).is_some_and(|count| count < cores.get());
            spawn_local(poller.clone().poll_while_busy(has_spare_core));
        }
        poller
    }

    pub fn count_messages(&self, count: usize) {
        let before = self.messages.replace(self.messages.get().saturating_add(count as u32));
        if before < self.min_messages && self.messages.get() >= self.min_messages {
            self.has_enough.notify_one();
        }
    }

    pub fn expect_message(&self) -> Expectation<'_> {
        if self.expected.replace(self.expected.get() + 1) == 0 {
            self.has_expected.notify_one();
        }
        Expectation(self)
    }

    async fn poll_while_busy(self: Rc<Self>, has_spare_core: impl Fn() -> bool) {
        let mut counted_from = Instant::now();
        loop {
            self.has_enough.notified().await;
            self.messages.set(0);
            let previous = std::mem::replace(&mut counted_from, Instant::now());
            if counted_from - previous > PERIOD || !has_spare_core() {
                continue;
            }
            while counted_from.elapsed() < PERIOD && self.messages.get() < self.min_messages {
                if self.expected.get() == 0 {
                    self.has_expected.notified().await;
                    continue;
                }
                crate::coalescing::HAS_POLLED.set(true);
                // The runtime looks at its sockets, without sleeping, before it resumes this task.
                yield_now().await;
                // The kernel often queues a thread that we have just woken on our own core.
                std::thread::yield_now();
            }
        }
    }
}

impl Drop for Expectation<'_> {
    fn drop(&mut self) {
        self.0.expected.update(|count| count - 1);
    }
}

/// How many of the machine's threads are running or waiting for a core, from a line like `0.4 0.3 0.2 5/812 4711`.
fn runnable_threads(load: &File) -> Option<usize> {
    let mut line = [0; 64];
    let length = load.read_at(&mut line, 0).ok()?;
    let (up_to_count, _) = str::from_utf8(&line[..length]).ok()?.split_once('/')?;
    up_to_count.rsplit(' ').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    /// A thread that polls never parks.
    async fn polls(gap: Duration, is_expected: bool, has_spare_core: bool) -> bool {
        let poller = Rc::new(BusyPoller { min_messages: 2, ..BusyPoller::default() });
        let task = spawn_local(poller.clone().poll_while_busy(move || has_spare_core));
        let _expectation = is_expected.then(|| poller.expect_message());
        for _ in 0..4 {
            advance(gap).await;
            poller.count_messages(1);
            yield_now().await;
        }
        let parks = || tokio::runtime::Handle::current().metrics().worker_park_count(0);
        let before = parks();
        let end_of_polling = tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(200)));
        end_of_polling.await.unwrap();
        let has_polled = parks() == before;
        advance(PERIOD).await;
        // This would never end if the polling did not.
        sleep(PERIOD).await;
        task.abort();
        has_polled
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn it_polls_only_for_frequent_and_expected_messages_on_a_spare_core() {
        assert!(polls(PERIOD / 5, true, true).await);
        assert!(!polls(PERIOD, true, true).await);
        assert!(!polls(PERIOD / 5, false, true).await);
        assert!(!polls(PERIOD / 5, true, false).await);
    }

    #[test]
    fn this_thread_at_least_is_runnable() {
        assert!(runnable_threads(&File::open("/proc/loadavg").unwrap()) >= Some(1));
    }
}
