//! Working off the invokes that waited out a takeover, without starting a sandbox for each.
//!
//! They arrive all at once, so a version of short runs seems to need many times the sandboxes that it has.
//! Starting those would evict others' warm ones for the sake of a moment. So for that moment an invoke waits
//! for one of its version's runs to end. It holds no slot meanwhile, so nothing here matters to safety.

use super::{
    Owner,
    grant::{Place, WARM_CHOICES},
};
use crate::{CallerId, Effect, Time, message::*, placement::Turn, table::Table};
use model::VersionId;
use std::{collections::VecDeque, time::Duration};

/// For how long invokes are held back, and the longest that one of them waits.
const LASTS: Duration = Duration::from_millis(500);
/// The wait comes out of the invoke's time to run, so it is at most one part in this many of that.
const SHARE_OF_TIMEOUT: u32 = 10;

#[derive(Clone, Debug, Default, Hash)]
pub struct Backlog {
    until: Time,
    /// With its version's runs, a queue never reaches the limit. So it is bounded, and delays no 429.
    queues: Table<VersionId, VecDeque<Waiter>>,
}

#[derive(Clone, Debug, Hash)]
struct Waiter {
    caller: CallerId,
    acquire: Acquire,
    until: Time,
}

impl Backlog {
    pub fn expect(&mut self, now: Time) {
        self.until = now + LASTS;
    }

    pub fn is_arriving(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn forget(&mut self, caller: CallerId) {
        self.queues.values_mut().for_each(|queue| queue.retain(|waiter| waiter.caller != caller));
    }
}

impl Owner {
    /// Keeps the acquire if it should wait for a sandbox, and otherwise gives it back.
    pub(super) fn hold_back(&mut self, caller: CallerId, acquire: Acquire, now: Time) -> Option<Acquire> {
        let wish = self.backlog.is_arriving(now).then(|| self.resolve(&acquire).ok()).flatten();
        let Some(wish) = wish.filter(|wish| self.is_worth_waiting(wish.version.id)) else {
            return Some(acquire);
        };
        let version = wish.version.id;
        let waiting = self.backlog.queues.get(&version).map_or(0, VecDeque::len) as u32;
        if self.known_runs(&wish) + waiting >= wish.limit {
            return Some(acquire);
        }
        let until = now + LASTS.min(wish.version.timeout() / SHARE_OF_TIMEOUT);
        self.backlog.queues.entry(version).or_default().push_back(Waiter { caller, acquire, until });
        None
    }

    /// Serves those of a version's waiters who have no more reason, or no more time, to wait.
    pub(super) fn work_off(&mut self, version: VersionId, turn: &mut Turn) {
        let Some(mut queue) = self.backlog.queues.remove(&version) else { return };
        while let Some(Waiter { caller, acquire, .. }) =
            queue.pop_front_if(|waiter| turn.now >= waiter.until || !self.is_worth_waiting(version))
        {
            // Later invokes may have filled its pool. A 429 speaks of the moment of asking, so it must ask again.
            if self.answer(caller, &acquire, Place::Newcomer, turn).is_err() {
                turn.out.push(Effect::Respond(caller, Response::Denied(acquire.ticket, Denial::NotNow)));
            }
        }
        if !queue.is_empty() {
            self.backlog.queues.insert(version, queue);
        }
    }

    pub(super) fn work_off_all(&mut self, turn: &mut Turn) {
        for version in self.backlog.queues.keys().copied().collect::<Vec<_>>() {
            self.work_off(version, turn);
        }
    }

    /// True if the version has no sandbox to spare, and one that may come free.
    fn is_worth_waiting(&self, version: VersionId) -> bool {
        let mut hosts = self.seats.idle(version).take(WARM_CHOICES).map(|id| &self.members[id.member()]);
        self.seats.stock(version).running > 0 && !hosts.any(|host| host.takes_leases() && !host.shunned)
    }
}
