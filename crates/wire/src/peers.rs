//! The state of every link that this process keeps, from which it tells whether it is ready.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use model::Role;

/// A peer that closes a link sooner than this has rejected its first message.
pub(crate) const MIN_LIFE: Duration = Duration::from_millis(100);

static LINKS: Mutex<BTreeMap<(Role, u64), State>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub(crate) enum State {
    Linked(Instant),
    /// The peer runs, but a certificate or a protocol version is wrong.
    Rejected,
    /// Its machine answers that nothing listens there.
    NotRunning,
    Unanswered,
}

impl State {
    pub(crate) fn after(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::ConnectionRefused => Self::NotRunning,
            ErrorKind::PermissionDenied | ErrorKind::InvalidData | ErrorKind::Unsupported => Self::Rejected,
            _ => Self::Unanswered,
        }
    }
}

/// One link's entry, for as long as it is kept.
pub(crate) struct Entry((Role, u64));

impl Entry {
    pub(crate) fn new(peer: Role) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let entry = Self((peer, SERIAL.fetch_add(1, Ordering::Relaxed)));
        entry.set(State::Unanswered);
        entry
    }

    pub(crate) fn set(&self, state: State) {
        LINKS.lock().unwrap().insert(self.0, state);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        LINKS.lock().unwrap().remove(&self.0);
    }
}

/// Counts of the links that all threads keep to the nodes of one role.
#[derive(Debug, Default)]
pub struct PeerLinks {
    pub all: usize,
    pub linked: usize,
    pub rejected: usize,
    pub not_running: usize,
}

impl PeerLinks {
    pub fn to(role: Role) -> Self {
        let (links, mut counts) = (LINKS.lock().unwrap(), Self::default());
        for (_, state) in links.range((role, 0)..=(role, u64::MAX)) {
            counts.all += 1;
            match state {
                State::Linked(since) if since.elapsed() >= MIN_LIFE => counts.linked += 1,
                State::Rejected => counts.rejected += 1,
                State::NotRunning => counts.not_running += 1,
                State::Linked(_) | State::Unanswered => {}
            }
        }
        counts
    }
}
