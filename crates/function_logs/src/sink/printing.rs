//! Tells every control node which functions may have lines that only this worker has. See [`crate::witness`].

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use model::LogId;
use tokio::sync::watch;
use tokio::time::{sleep, timeout_at};

use crate::messages::{FunctionLog, Printing, Reply, Request};
use crate::router::Peer;
use crate::tuning::{REGISTRATION_TIMEOUT, RETRY_INTERVAL};

pub struct PrintingList {
    list: watch::Sender<List>,
    /// The highest serial that any control node has acknowledged.
    acknowledged: watch::Sender<u64>,
}

#[derive(Default)]
struct List {
    /// Its functions are only added to, until its `listed_ms` changes.
    message: Printing,
    /// Each with the time by which it was last held, if it is known not to be held now.
    registrations: HashMap<FunctionLog, (Arc<Registration>, Option<Instant>)>,
    last_serial: u64,
    is_closed: bool,
}

/// While this is held, and until its lines are stored, a function is told if its worker is lost.
pub struct Registration {
    serial: u64,
    made: Instant,
    acknowledged: watch::Receiver<u64>,
}

impl Registration {
    /// Returns once a control node knows of it, or soon if none answers.
    pub async fn until_acknowledged(&self) {
        let (mut acknowledged, deadline) = (self.acknowledged.clone(), self.made + REGISTRATION_TIMEOUT);
        if Instant::now() < deadline {
            _ = timeout_at(deadline.into(), acknowledged.wait_for(|it| *it >= self.serial)).await;
        }
    }
}

impl PrintingList {
    pub fn new() -> Self {
        let message = Printing { life: rand::random(), listed_ms: wire::unix_ms(), ..Printing::default() };
        Self {
            list: watch::Sender::new(List { message, ..List::default() }),
            acknowledged: Default::default(),
        }
    }

    pub fn set_recovered(&self, recovered: Vec<FunctionLog>) {
        self.list.send_modify(|list| list.message.recovered = recovered);
    }

    pub fn set_stopped_life(&self, life: Option<u64>) {
        self.list.send_modify(|list| list.message.stopped_life = life);
    }

    pub fn life(&self) -> u64 {
        self.list.borrow().message.life
    }

    pub fn register(&self, log: LogId, function: &str) -> Arc<Registration> {
        let mut found = None;
        self.list.send_if_modified(|List { message, registrations, last_serial, .. }| {
            let before = *last_serial;
            let (registration, released) =
                registrations.entry((log, function.into())).or_insert_with_key(|key| {
                    message.functions.push(key.clone());
                    *last_serial += 1;
                    let acknowledged = self.acknowledged.subscribe();
                    (
                        Arc::new(Registration { serial: *last_serial, made: Instant::now(), acknowledged }),
                        None,
                    )
                });
            (found, *released) = (Some(registration.clone()), None);
            *last_serial > before
        });
        found.expect("the closure has run")
    }

    /// Drops the functions that were released before all that is unconfirmed. The rest are sent again, as the worker's heartbeat.
    pub fn renew(&self, unconfirmed_since: Instant) {
        self.list.send_modify(|List { message, registrations, .. }| {
            registrations.retain(|_, (registration, released)| {
                Arc::strong_count(registration) > 1
                    || *released.get_or_insert_with(Instant::now) >= unconfirmed_since
            });
            message.listed_ms = wire::unix_ms().max(message.listed_ms + 1);
            message.functions = registrations.keys().cloned().collect();
        });
    }

    /// Returns once every control node has the list as it is now.
    pub async fn close(&self) {
        self.list.send_modify(|list| list.is_closed = true);
        self.list.closed().await;
    }

    /// Keeps a control node up to date, until the list is closed.
    pub async fn keep_sending(&self, peer: &Peer) {
        let (mut changes, mut links, mut known) = (self.list.subscribe(), peer.is_linked.subscribe(), None);
        loop {
            // It may have restarted.
            known = known.filter(|_| !links.borrow_and_update().has_changed());
            let (news, length, serial, is_closed) = {
                let list = changes.borrow_and_update();
                (list.news(known), list.message.functions.len(), list.last_serial, list.is_closed)
            };
            let listed_ms = news.listed_ms;
            let is_noted = matches!(peer.call(&Request::Printing(news), &Bytes::new()).await, Reply::Noted);
            if is_closed {
                return;
            }
            known = is_noted.then_some((listed_ms, length));
            if is_noted {
                self.acknowledged.send_modify(|highest| *highest = serial.max(*highest));
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = links.changed() => known = None,
                () = sleep(RETRY_INTERVAL), if !is_noted => {}
            }
        }
    }
}

impl List {
    /// For a node that has so many functions of the list of that time.
    fn news(&self, known: Option<(u64, usize)>) -> Printing {
        let Printing { life, listed_ms, ref functions, ref recovered, stopped_life } = self.message;
        let skipped = known.filter(|(time, _)| *time == listed_ms).map_or(0, |(_, length)| length);
        let recovered = if known.is_none() { recovered.clone() } else { Vec::new() };
        Printing { life, listed_ms, functions: functions[skipped..].to_vec(), recovered, stopped_life }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_function_is_listed_while_it_is_held_and_until_what_it_printed_is_stored() {
        let (list, began) = (PrintingList::new(), Instant::now());
        let listed_after = |unconfirmed_since| {
            list.renew(unconfirmed_since);
            list.list.borrow().message.functions.len()
        };
        let (held, later) = (list.register(LogId(1), "quiet"), began + Duration::from_hours(1));
        assert_eq!(listed_after(later), 1);

        drop(held);

        assert_eq!([began, began, later].map(listed_after), [1, 1, 0]);
    }
}
