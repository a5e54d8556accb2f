//! Tasks that are used again.
//!
//! A thread has thousands of invokes in flight, so little of their memory is in the processor's cache. A new task
//! is written to cold memory, and one that ends is unlinked from two cold neighbours. The task that finished last
//! is still warm, and needs neither.

use std::any::Any;
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Poll, Waker, ready};

use crate::coalescing::INVOKES;

/// More than the ebb and flow of a steady load, and little memory to keep after a burst.
const MAX_IDLE: usize = 1024;

/// For futures of one type, though it need not be named. Others are run too, but gain nothing.
#[derive(Clone, Default)]
pub struct Tasks {
    idle: Rc<RefCell<Vec<Idle>>>,
}

struct Idle {
    place: Rc<dyn Any>,
    task: Waker,
}

/// Where a task keeps its future.
type Place<F> = RefCell<Pin<Box<Option<F>>>>;

impl Tasks {
    /// Like [`tokio::task::spawn_local`], with no handle.
    #[inline(always)] // So that the future is built in its place. Most of its kilobytes need no copying then.
    pub fn spawn<F: Future + 'static>(&self, future: F) {
        self.vacant_place().borrow_mut().set(Some(future));
    }

    /// Its task has been woken.
    fn vacant_place<F: Future + 'static>(&self) -> Rc<Place<F>> {
        INVOKES.set(INVOKES.get() + 1);
        let idle = self.idle.borrow_mut().pop_if(|idle| idle.place.is::<Place<F>>());
        let Some(Idle { place, task }) = idle else { return self.add() };
        task.wake();
        place.downcast().expect("its type was checked")
    }

    fn add<F: Future + 'static>(&self) -> Rc<Place<F>> {
        let vacant = Rc::<Place<F>>::new(Box::pin(None).into());
        let (idle, place) = (self.idle.clone(), vacant.clone());
        tokio::task::spawn_local(poll_fn(move |context| {
            let mut future = place.borrow_mut();
            // A future that has ended may have left its waker with others.
            let Some(running) = future.as_mut().as_pin_mut() else { return Poll::Pending };
            ready!(running.poll(context));
            future.set(None);
            INVOKES.set(INVOKES.get() - 1);
            if idle.borrow().len() >= MAX_IDLE {
                return Poll::Ready(());
            }
            idle.borrow_mut().push(Idle { place: place.clone(), task: context.waker().clone() });
            Poll::Pending
        }));
        vacant
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{Barrier, mpsc};

    use super::*;

    #[tokio::test(flavor = "local")]
    async fn every_future_runs_at_once_and_few_tasks_are_kept() {
        let tasks = Tasks::default();
        for count in [1, 3 * MAX_IDLE, 5, 2 * MAX_IDLE] {
            let (all_began, (alive, mut ended)) = (Rc::new(Barrier::new(count)), mpsc::channel::<()>(1));
            for (all_began, alive) in std::iter::repeat_n((all_began, alive), count) {
                tasks.spawn(async move {
                    all_began.wait().await;
                    poll_fn(|context| Poll::Ready(context.waker().clone())).await.wake();
                    drop(alive);
                });
            }
            ended.recv().await;
            assert!((1..=MAX_IDLE).contains(&tasks.idle.borrow().len()));
        }
    }
}
