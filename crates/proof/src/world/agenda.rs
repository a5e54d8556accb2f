//! What is to happen, and when. An event is on the agenda once at most.

use std::collections::{BTreeMap, BTreeSet};

use lease::Time;

use super::Event;

#[derive(Clone, Debug, Default, Hash)]
pub struct Agenda {
    in_order: BTreeSet<(Time, Event)>,
    times: BTreeMap<Event, Time>,
}

impl Agenda {
    pub fn set(&mut self, event: Event, at: Time) {
        if let Some(was) = self.times.insert(event, at) {
            self.in_order.remove(&(was, event));
        }
        self.in_order.insert((at, event));
    }

    pub fn cancel(&mut self, event: Event) {
        if let Some(at) = self.times.remove(&event) {
            self.in_order.remove(&(at, event));
        }
    }

    pub fn cancel_all(&mut self, is_void: impl Fn(Event) -> bool) {
        self.times.retain(|&event, _| !is_void(event));
        self.in_order.retain(|&(_, event)| !is_void(event));
    }

    pub fn first(&self) -> Option<(Time, Event)> {
        self.in_order.first().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Time, Event)> {
        self.in_order.iter().copied()
    }
}
