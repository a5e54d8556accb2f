//! Sleeps as exact as a process's own. Tokio's are up to 2 ms late, which a simulated run would pass off as
//! wait that the platform had added.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use lease::Time;
use tokio::sync::oneshot;
use wire::Alarm;

use crate::now;

/// Alarms within one step ring together, at its end.
const STEP_US: u64 = 200;

pub struct Alarms {
    timer: Alarm,
    set_for: Cell<Option<Time>>,
    sleepers: RefCell<BTreeMap<Time, Vec<oneshot::Sender<()>>>>,
}

impl Alarms {
    pub fn start() -> io::Result<Rc<Self>> {
        let alarms =
            Rc::new(Self { timer: Alarm::new()?, set_for: Cell::new(None), sleepers: RefCell::default() });
        tokio::task::spawn_local(alarms.clone().ring());
        Ok(alarms)
    }

    pub async fn sleep_until(&self, time: Time) {
        let (ring, rung) = oneshot::channel();
        let time = Time(time.0.next_multiple_of(STEP_US));
        self.sleepers.borrow_mut().entry(time).or_default().push(ring);
        if self.set_for.get().is_none_or(|set_for| time < set_for) {
            self.set(time);
        }
        rung.await.ok();
    }

    async fn ring(self: Rc<Self>) {
        while self.timer.rung().await.is_ok() {
            self.set_for.set(None);
            let (mut sleepers, now) = (self.sleepers.borrow_mut(), now());
            while let Some(first) = sleepers.first_entry() {
                if *first.key() > now {
                    self.set(*first.key());
                    break;
                }
                first.remove().into_iter().for_each(|ring| _ = ring.send(()));
            }
        }
    }

    fn set(&self, time: Time) {
        self.set_for.set(Some(time));
        self.timer.set(time - now()).expect("a timer takes any time that a lease can name");
    }
}
