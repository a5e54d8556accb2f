//! Timeouts for work that nearly always ends long before them.
//!
//! A timer of the runtime's is linked to two others, which have left the processor's cache by the time it is cancelled. So a distant
//! deadline is only an entry in a slab. One task scans that, and work gets a timer only once its deadline is near.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

const SCAN_INTERVAL: Duration = Duration::from_millis(200);
const NEAR: Duration = Duration::from_millis(500);
/// One burst must not pin its memory for ever.
const MAX_KEPT_WHEN_EMPTY: usize = 1024;

pub struct Deadlines {
    distant: Rc<RefCell<Slab<(Instant, Waker)>>>,
}

/// Frees its place when it is dropped.
struct Entry<'a>(&'a Deadlines, usize);

impl Deadlines {
    /// Must be called where [`spawn_local`] works.
    pub fn start() -> Self {
        let distant = Rc::<RefCell<Slab<(Instant, Waker)>>>::default();
        let scanned = Rc::downgrade(&distant);
        spawn_local(async move {
            while scanned.upgrade().map(|distant| wake_those_near(&mut distant.borrow_mut())).is_some() {
                sleep(SCAN_INTERVAL).await;
            }
        });
        Self { distant }
    }

    /// Like [`tokio::time::timeout`], but the thread reads its sockets once more before it gives up: it may be the one that was slow.
    pub fn within<T>(
        &self,
        time: Duration,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        let (mut deadline, mut entry, mut timer) = (None, None, None);
        poll_fn(move |context| {
            if let Poll::Ready(output) = work.as_mut().poll(context) {
                return Poll::Ready(Some(output));
            }
            let now = Instant::now();
            let deadline = *deadline.get_or_insert(now + time);
            entry.take();
            if deadline > now + NEAR {
                entry =
                    Some(Entry(self, self.distant.borrow_mut().insert((deadline, context.waker().clone()))));
                return Poll::Pending;
            }
            let expiry = async move {
                sleep_until(deadline).await;
                // A yield ends at its next poll, which our caller may make before any socket has been read.
                _ = spawn_local(yield_now()).await;
                None
            };
            timer.get_or_insert_with(|| Box::pin(expiry)).as_mut().poll(context)
        })
    }
}

fn wake_those_near(distant: &mut Slab<(Instant, Waker)>) {
    let horizon = Instant::now() + NEAR;
    distant
        .iter()
        .filter(|(_, (deadline, _))| *deadline <= horizon)
        .for_each(|(_, (_, it))| it.wake_by_ref());
    if distant.is_empty() && distant.capacity() > MAX_KEPT_WHEN_EMPTY {
        *distant = Slab::new();
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.distant.borrow_mut().remove(self.1);
    }
}

#[cfg(test)]
#[tokio::test(flavor = "local", start_paused = true)]
async fn near_and_distant_deadlines_pass_on_time_and_leave_nothing_behind() {
    let deadlines = Deadlines::start();
    for time in [2, 499, 500, 501, 777, 900_000].map(Duration::from_millis) {
        for (takes, expected) in [(time - Duration::from_millis(1), Some(())), (2 * time, None)] {
            let began = Instant::now();

            assert_eq!(deadlines.within(time, std::pin::pin!(sleep(takes))).await, expected);
            assert_eq!(began.elapsed(), time.min(takes));
            assert!(deadlines.distant.borrow().is_empty());
        }
    }
}

#[cfg(test)]
#[tokio::test(flavor = "local")]
async fn an_answer_that_arrived_during_a_brief_stall_is_taken() {
    let (deadlines, time) = (Deadlines::start(), Duration::from_millis(10));
    let (ours, theirs) = tokio::net::UnixDatagram::pair().unwrap();
    theirs.writable().await.unwrap();
    let mut answer = std::pin::pin!(spawn_local(async move { ours.recv(&mut [0]).await }));
    yield_now().await;
    let mut within = std::pin::pin!(deadlines.within(time, answer.as_mut()));
    assert!(poll_fn(|context| Poll::Ready(within.as_mut().poll(context))).await.is_pending());
    // The timer has fired, and the thread stalls before it has acted on that.
    sleep(2 * time).await;
    theirs.try_send(&[1]).unwrap();

    let polled_twice = poll_fn(|context| match within.as_mut().poll(context) {
        Poll::Pending => within.as_mut().poll(context),
        ready => ready,
    });

    assert!(polled_twice.await.is_some());
}
