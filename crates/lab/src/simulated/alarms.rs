//! Sleeps as exact as a process's own. Tokio's are up to 2 ms late, which a simulated run would pass off as
//! wait that the platform had added.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Poll, Waker};

use lease::Time;
use wire::{Alarm, now};

/// Alarms within one step ring together, at its end.
const STEP_US: u64 = 200;

pub struct Alarms {
    timer: Alarm,
    set_for: Cell<Option<Time>>,
    rung_at: Cell<Time>,
    sleepers: RefCell<BTreeMap<Time, Vec<Waker>>>,
}

impl Alarms {
    pub fn start() -> io::Result<Rc<Self>> {
        let (set_for, rung_at, sleepers) = Default::default();
        let alarms = Rc::new(Self { timer: Alarm::new()?, set_for, rung_at, sleepers });
        tokio::task::spawn_local(alarms.clone().ring());
        Ok(alarms)
    }

    pub async fn sleep_until(&self, time: Time) {
        let time = Time(time.0.next_multiple_of(STEP_US));
        poll_fn(|context| {
            if time <= self.rung_at.get() {
                return Poll::Ready(());
            }
            self.sleepers.borrow_mut().entry(time).or_default().push(context.waker().clone());
            if self.set_for.get().is_none_or(|set_for| time < set_for) {
                self.set(time);
            }
            Poll::Pending
        })
        .await
    }

    async fn ring(self: Rc<Self>) {
        while self.timer.rung().await.is_ok() {
            self.set_for.set(None);
            let (mut sleepers, now) = (self.sleepers.borrow_mut(), now());
            self.rung_at.set(now);
            while let Some(first) = sleepers.first_entry() {
                if *first.key() > now {
                    self.set(*first.key());
                    break;
                }
                first.remove().into_iter().for_each(Waker::wake);
            }
        }
    }

    fn set(&self, time: Time) {
        self.set_for.set(Some(time));
        self.timer.set(time - now()).expect("a timer takes any time that a lease can name");
    }
}
