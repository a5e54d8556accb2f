//! A slab of futures of one type, which share one task.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use tokio::task::{spawn_local, unconstrained};

use crate::coalescing::INVOKES;

const MAX_IDLE: usize = 1024;
const PREFETCH_AHEAD: usize = 2;

pub struct Calls<F> {
    slots: RefCell<Vec<Option<Slot<F>>>>,
    idle: RefCell<Vec<usize>>,
    vacant: RefCell<Vec<usize>>,
    ready: Arc<Mutex<Ready>>,
}

struct Slot<F> {
    future: Pin<Box<Option<F>>>,
    waker: Waker,
}

#[derive(Default)]
struct Ready {
    indices: Vec<usize>,
    task: Option<Waker>,
}

struct SlotWaker(usize, Arc<Mutex<Ready>>);

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut ready = self.1.lock().unwrap();
        ready.indices.push(self.0);
        if let Some(task) = ready.task.take() {
            task.wake();
        }
    }
}

impl<F: Future + 'static> Calls<F> {
    pub fn start(prefetch: Option<fn(usize, usize)>) -> Rc<Self> {
        let (slots, idle, vacant, ready) = Default::default();
        let calls = Rc::new(Self { slots, idle, vacant, ready });
        let (own, mut batch) = (calls.clone(), Vec::new());
        spawn_local(unconstrained(poll_fn(move |context| {
            let mut ready = own.ready.lock().unwrap();
            std::mem::swap(&mut ready.indices, &mut batch);
            ready.task = Some(context.waker().clone());
            drop(ready);
            for (position, &index) in batch.iter().enumerate() {
                if crate::switch!("LF_SLAB", 0) == 2
                    && let Some(prefetch) = prefetch
                    && let Some(&later) = batch.get(position + PREFETCH_AHEAD)
                    && let Some(slot) = &own.slots.borrow()[later]
                {
                    prefetch(std::ptr::from_ref(&*slot.future).addr(), size_of::<Option<F>>());
                }
                own.poll(index);
            }
            batch.clear();
            Poll::<()>::Pending
        })));
        calls
    }

    #[inline(always)]
    pub fn spawn(&self, future: F) {
        let index = self.idle.borrow_mut().pop().unwrap_or_else(|| self.add());
        let mut slots = self.slots.borrow_mut();
        let slot = slots[index].as_mut().expect("an idle slot has its memory");
        slot.waker.wake_by_ref();
        INVOKES.set(INVOKES.get() + 1);
        slot.future.set(Some(future));
    }

    fn add(&self) -> usize {
        let mut slots = self.slots.borrow_mut();
        let index = self.vacant.borrow_mut().pop().unwrap_or_else(|| {
            slots.push(None);
            slots.len() - 1
        });
        let waker = Arc::new(SlotWaker(index, self.ready.clone())).into();
        slots[index] = Some(Slot { future: Box::pin(None), waker });
        index
    }

    fn poll(&self, index: usize) {
        let Some(mut slot) = self.slots.borrow_mut()[index].take() else { return };
        if let Some(running) = slot.future.as_mut().as_pin_mut()
            && running.poll(&mut Context::from_waker(&slot.waker)).is_ready()
        {
            slot.future.set(None);
            INVOKES.set(INVOKES.get() - 1);
            if self.idle.borrow().len() >= MAX_IDLE {
                return self.vacant.borrow_mut().push(index);
            }
            self.idle.borrow_mut().push(index);
        }
        self.slots.borrow_mut()[index] = Some(slot);
    }
}
