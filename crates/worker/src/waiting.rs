//! An invoke that waits for a start takes whichever sandbox of its version is ready first.
//!
//! A run that ends trades its sandbox for the start of the invoke that has waited longest. The owner hears only
//! what the run's seat now holds, as it does after any run.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};

use model::VersionId;
use rustc_hash::FxHashMap;

use crate::backend::{Failure, Sandbox};
use crate::seat::{Occupant, Start};

pub struct Waiting<S>(RefCell<FxHashMap<VersionId, VecDeque<Weak<Place<S>>>>>);

/// One invoke's place in the line. Dropping it leaves the line.
pub struct Waiter<S>(Rc<Place<S>>);

type Place<S> = RefCell<(Option<Occupant<S>>, Waker)>;

impl<S: Sandbox> Waiting<S> {
    pub fn new() -> Self {
        Self(RefCell::default())
    }

    pub fn join(&self, version: VersionId, start: Start<S>) -> Waiter<S> {
        start.progress.is_awaited.set(true);
        let place = Rc::new(RefCell::new((Some(Occupant::Starting(start)), Waker::noop().clone())));
        let mut lines = self.0.borrow_mut();
        lines.retain(|_, line| {
            while line.pop_front_if(|place| place.strong_count() == 0).is_some() {}
            !line.is_empty()
        });
        lines.entry(version).or_default().push_back(Rc::downgrade(&place));
        Waiter(place)
    }

    /// Returns what is to be left in the seat of a run that has ended.
    pub fn trade(&self, version: VersionId, sandbox: S) -> Option<Occupant<S>> {
        let mut lines = self.0.borrow_mut();
        let line = lines.get_mut(&version);
        let first =
            line.and_then(|line| std::iter::from_fn(|| line.pop_front()).find_map(|place| place.upgrade()));
        let Some(place) = first else { return Some(Occupant::Ready(version, sandbox)) };
        let (occupant, waker) = &mut *place.borrow_mut();
        waker.wake_by_ref();
        occupant.replace(Occupant::Ready(version, sandbox))?.abandon()
    }
}

impl<S: Sandbox> Waiter<S> {
    /// Cancelling this loses nothing. Once it has returned, the waiter must be dropped at once.
    pub async fn served(&self) -> Result<S, Failure> {
        poll_fn(|context| {
            let (occupant, waker) = &mut *self.0.borrow_mut();
            waker.clone_from(context.waker());
            match occupant.take().expect("a waiter is served once") {
                Occupant::Ready(_, sandbox) => Poll::Ready(Ok(sandbox)),
                Occupant::Starting(mut start) => {
                    let poll = pin!(start.done()).poll(context);
                    *occupant = poll.is_pending().then_some(Occupant::Starting(start));
                    poll
                }
            }
        })
        .await
    }

    /// Returns what is to be left in the seat. The waiter must then be dropped at once.
    pub fn leave(&self) -> Option<Occupant<S>> {
        self.0.borrow_mut().0.take()?.abandon()
    }
}
