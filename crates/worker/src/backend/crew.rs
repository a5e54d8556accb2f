//! The sandboxes of one version on one worker, which stand in for one another so that a few do most of the work.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use lease::Time;
use model::{Invocation, Outcome};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Sandbox;
use crate::now;

pub fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

pub struct Crew<S> {
    width: usize,
    most_recent: usize,
    patience: Duration,
    recent: RefCell<VecDeque<Weak<Berth<S>>>>,
    began: RefCell<VecDeque<Time>>,
    ended: Notify,
    waiting: Cell<usize>,
    held: Cell<usize>,
    most_held: usize,
    released: Notify,
}

type Berth<S> = RefCell<Option<Box<S>>>;

pub struct Member<S> {
    berth: Rc<Berth<S>>,
    crew: Rc<Crew<S>>,
}

impl<S: Sandbox> Crew<S> {
    pub fn new(cores: usize) -> Rc<Self> {
        Rc::new(Self {
            width: knob("X_WIDTH", cores),
            most_recent: knob("X_RECENT", 0),
            patience: Duration::from_micros(knob("X_PATIENCE", 1000) as u64),
            recent: RefCell::default(),
            began: RefCell::default(),
            ended: Notify::new(),
            waiting: Cell::new(0),
            held: Cell::new(0),
            most_held: knob("X_HOLD", 0),
            released: Notify::new(),
        })
    }

    pub fn enlist(self: Rc<Self>, sandbox: S) -> Member<S> {
        Member { berth: Rc::new(RefCell::new(Some(Box::new(sandbox)))), crew: self }
    }

    async fn turn(&self) -> Time {
        let arrived = now();
        while self.began.borrow_mut().pop_front_if(|began| *began + self.patience < arrived).is_some() {}
        if self.began.borrow().len() >= self.width {
            self.waiting.update(|count| count + 1);
            let _ = timeout(self.patience, self.ended.notified()).await;
            self.waiting.update(|count| count - 1);
        }
        let began = now();
        self.began.borrow_mut().push_back(began);
        began
    }

    fn end(&self, began: Time) {
        let mut all = self.began.borrow_mut();
        if let Some(index) = all.iter().position(|other| *other == began) {
            all.remove(index);
        }
        self.ended.notify_one();
    }

    async fn hold(&self) {
        if self.waiting.get() > 0 && self.held.get() < self.most_held {
            self.held.update(|count| count + 1);
            let _ = timeout(self.patience, self.released.notified()).await;
        } else {
            self.held.set(0);
            self.released.notify_waiters();
        }
    }

    fn bring_warmest(&self, berth: &Rc<Berth<S>>) {
        let mut recent = self.recent.borrow_mut();
        if let Some(index) = recent.iter().rposition(|other| other.as_ptr() == Rc::as_ptr(berth)) {
            recent.remove(index);
        } else if let Some(warmest) = recent.pop_back().and_then(|other| other.upgrade())
            && warmest.borrow_mut().as_mut().is_some_and(|sandbox| sandbox.is_usable())
        {
            warmest.swap(berth);
        }
    }
}

impl<S: Sandbox> Sandbox for Member<S> {
    async fn invoke(&mut self, invocation: &Invocation, end: Time) -> Outcome {
        let began = self.crew.turn().await;
        self.crew.bring_warmest(&self.berth);
        let mut sandbox = self.berth.take().unwrap();
        let outcome = sandbox.invoke(invocation, end).await;
        if sandbox.is_usable() {
            let mut recent = self.crew.recent.borrow_mut();
            recent.push_back(Rc::downgrade(&self.berth));
            if recent.len() > self.crew.most_recent {
                recent.pop_front();
            }
        }
        self.berth.replace(Some(sandbox));
        self.crew.end(began);
        self.crew.hold().await;
        outcome
    }

    fn is_usable(&mut self) -> bool {
        self.berth.borrow_mut().as_mut().unwrap().is_usable()
    }

    fn memory_bytes(&self) -> u64 {
        self.berth.borrow().as_ref().unwrap().memory_bytes()
    }

    async fn halt(&self) {
        let sandbox = self.berth.take().unwrap();
        sandbox.halt().await;
        self.berth.replace(Some(sandbox));
    }

    async fn destroy(self) {
        self.berth.take().unwrap().destroy().await;
    }
}
