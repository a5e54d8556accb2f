//! A slab of the requests that await an answer on a link.
//!
//! A thread has thousands, so a hash table or a channel for each would put every new one in cold memory. In a slab it takes
//! the place that was freed last.

use protocol::Ticket;
use slab::Slab;

/// A ticket is a serial number above a place, so that a late answer is never taken for that of a later request.
const PLACE_BITS: u32 = 24;
/// One burst must not pin its memory for ever.
const MAX_KEPT_WHEN_EMPTY: usize = 1024;

pub struct Tickets<T> {
    entries: Slab<(Ticket, T)>,
    last_serial: u64,
}

impl<T> Tickets<T> {
    pub fn insert(&mut self, value: impl FnOnce(Ticket) -> T) -> Ticket {
        let entry = self.entries.vacant_entry();
        assert!(entry.key() < 1 << PLACE_BITS, "admission bounds a thread's requests");
        self.last_serial += 1;
        let ticket = self.last_serial << PLACE_BITS | entry.key() as u64;
        entry.insert((ticket, value(ticket))).0
    }

    pub fn get(&self, ticket: Ticket) -> Option<&T> {
        self.entries.get(place(ticket)).filter(|(held, _)| *held == ticket).map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut T> {
        self.entries.get_mut(place(ticket)).filter(|(held, _)| *held == ticket).map(|(_, value)| value)
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<T> {
        self.get(ticket)?;
        let (_, value) = self.entries.remove(place(ticket));
        if self.entries.is_empty() && self.entries.capacity() > MAX_KEPT_WHEN_EMPTY {
            self.entries = Slab::new();
        }
        Some(value)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.entries.retain(|_, (_, value)| keep(value));
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut().map(|(_, (_, value))| value)
    }
}

impl<T> Default for Tickets<T> {
    fn default() -> Self {
        Self { entries: Slab::new(), last_serial: 0 }
    }
}

fn place(ticket: Ticket) -> usize {
    (ticket % (1 << PLACE_BITS)) as usize
}

#[test]
fn a_ticket_names_nothing_once_its_place_is_used_again() {
    let mut tickets = Tickets::default();
    let (first, kept) = (tickets.insert(|_| "first"), tickets.insert(|_| "kept"));
    assert_eq!(tickets.remove(first), Some("first"));
    let next = tickets.insert(|_| "next");

    assert_eq!(place(next), place(first));
    assert_eq!((tickets.get(first), tickets.get(Ticket::MAX)), (None, None));
    assert_eq!(tickets.get_mut(first), None);
    assert_eq!([first, kept, next].map(|it| tickets.remove(it)), [None, Some("kept"), Some("next")]);
}
