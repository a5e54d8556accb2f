//! A serving thread's window of invokes that it has handed to a link thread, and that have not begun there.
//!
//! A link thread can be full while the threads that it serves are not. Even refusing their excess could take all of its time,
//! so that waits with them, where tenants take turns, and is refused there.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fairness::FairQueue;
use model::TenantId;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

/// More than a serving thread begins in one iteration of its event loop.
const WINDOW: u64 = 768;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Window {
    handed_over: Cell<u64>,
    /// The last reading of `begun`, which is in another core's cache.
    known_begun: Cell<u64>,
    /// The link thread counts these.
    pub begun: Arc<AtomicU64>,
    waiting: RefCell<FairQueue<TenantId, oneshot::Sender<Place>>>,
    has_waiters: Notify,
}

/// A place in the window. It is free again if it is dropped unused.
pub struct Place(Option<Rc<Window>>);

impl Window {
    /// Must be called where [`spawn_local`] works.
    pub fn start() -> Rc<Self> {
        let window = Rc::<Self>::default();
        spawn_local(window.clone().give_places());
        window
    }

    /// `None` if there is no place in time.
    pub async fn enter(
        self: &Rc<Self>,
        tenant: TenantId,
        max_wait: impl FnOnce() -> Duration,
    ) -> Option<Place> {
        if self.waiting.borrow().is_empty() && self.has_room() {
            return Some(self.take_place());
        }
        let (place, given) = oneshot::channel();
        let id = self.waiting.borrow_mut().push(tenant, 1, place);
        self.has_waiters.notify_one();
        // Boxed, so as not to enlarge the future of every invoke.
        let place = Box::pin(timeout(max_wait(), given)).await;
        self.waiting.borrow_mut().remove(tenant, id);
        place.ok()?.ok()
    }

    async fn give_places(self: Rc<Self>) {
        loop {
            if self.waiting.borrow().is_empty() {
                self.has_waiters.notified().await;
            } else if !self.has_room() {
                sleep(POLL_INTERVAL).await;
            } else if let Some(waiter) = self.waiting.borrow_mut().pop() {
                _ = waiter.send(self.take_place());
            }
        }
    }

    fn has_room(&self) -> bool {
        let is_full = || self.handed_over.get() >= self.known_begun.get() + WINDOW;
        if is_full() {
            self.known_begun.set(self.begun.load(Relaxed));
        }
        !is_full()
    }

    fn take_place(self: &Rc<Self>) -> Place {
        self.handed_over.update(|count| count + 1);
        Place(Some(self.clone()))
    }
}

impl Place {
    /// The link thread must count it as begun.
    pub fn hand_over(mut self) {
        self.0 = None;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.iter().for_each(|window| window.handed_over.update(|count| count - 1));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_full_link_thread_is_given_a_neighbours_invoke_next_and_never_sees_the_floods_excess() {
        let window = Window::start();
        let invoke = |tenant| {
            let window = window.clone();
            spawn_local(async move { window.enter(TenantId(tenant), || SECOND).await.map(Place::hand_over) })
        };
        let flood: Vec<_> = (0..3 * WINDOW).map(|_| invoke(1)).collect();
        let neighbours = invoke(2);
        sleep(SECOND / 2).await;

        window.begun.fetch_add(2, Relaxed);

        assert!(neighbours.await.unwrap().is_some());
        assert_eq!(join_all(flood).await.into_iter().flatten().flatten().count() as u64, WINDOW + 1);
        assert!(window.waiting.borrow().is_empty());
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn an_invoke_whose_client_has_gone_leaks_no_place() {
        let window = Window::start();
        for _ in 0..2 * WINDOW {
            assert!(window.enter(TenantId(1), || SECOND).now_or_never().flatten().is_some());
        }
    }
}
