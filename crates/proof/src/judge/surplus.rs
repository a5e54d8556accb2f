//! When an idle sandbox may be stopped early: its function has held more than its reservation, or its aliases have left its
//! version. The judge counts for itself, and takes no owner's word.

use std::collections::BTreeMap;
use std::time::Duration;

use lease::Time;
use model::{Epoch, Function, HostId, Version, VersionId, VersionNumber};
use protocol::SeatNumber;

use super::history::History;

/// An owner counts once in a round of half a second, and hears late of a start that failed or a sandbox that has gone.
const NEWS_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Hash)]
pub struct Surplus {
    /// When each seat last held a version, or was ordered to.
    seats: BTreeMap<(VersionId, HostId, SeatNumber), Time>,
    /// When each version last had a sandbox to spare, and the fewest that its function was to keep since it began to.
    last: BTreeMap<VersionId, (Time, usize)>,
    /// The orders to stop a surplus sandbox that have yet to reach their hosts, each with whether there was one left to stop.
    orders: BTreeMap<(HostId, SeatNumber, Epoch), bool>,
}

impl Surplus {
    pub fn note(&mut self, version: VersionId, host: HostId, seat: SeatNumber, now: Time) {
        self.seats.insert((version, host, seat), now);
    }

    pub fn count(&mut self, history: &History, now: Time) {
        self.seats.retain(|_, &mut at| now - at < NEWS_TIME);
        for function in history.functions_in_force() {
            let count =
                self.seats.keys().filter(|(id, ..)| function.versions().any(|it| it.id == *id)).count();
            let is_over = function.reserved_concurrency.is_some_and(|limit| count > limit as usize);
            for version in function.versions().filter(|version| is_over || is_left(function, version)) {
                let kept = function.reserved_concurrency.filter(|_| !is_left(function, version)).unwrap_or(0)
                    as usize;
                let before = self.last.get(&version.id).filter(|(at, _)| now - *at < NEWS_TIME);
                self.last.insert(version.id, (now, before.map_or(kept, |&(_, fewest)| fewest.min(kept))));
            }
        }
    }

    pub fn note_order(&mut self, history: &History, host: HostId, seat: SeatNumber, epoch: Epoch) {
        let held = self.seats.keys().filter(|&&(_, at, number)| (at, number) == (host, seat));
        let mut kept = held.filter_map(|(version, ..)| Some((*version, self.last.get(version)?.1)));
        let is_due = kept.any(|(version, kept)| {
            let has = |function: &Function, id| function.versions().any(|it| it.id == id);
            history.functions_in_force().find(|function| has(function, version)).is_none_or(|function| {
                let stays = |&&(id, host, seat): &&_| {
                    has(function, id) && !self.orders.contains_key(&(host, seat, epoch))
                };
                self.seats.keys().filter(stays).count() > kept
            })
        });
        self.orders.insert((host, seat, epoch), is_due);
    }

    /// An order has reached its host. False if it stopped a sandbox beyond the surplus.
    pub fn end_order(&mut self, host: HostId, seat: SeatNumber, epoch: Epoch, was_obeyed: bool) -> bool {
        self.seats.retain(|&(_, at, number), _| !was_obeyed || (at, number) != (host, seat));
        self.orders.remove(&(host, seat, epoch)) != Some(false) || !was_obeyed
    }

    /// The host is reporting, so earlier orders have arrived or were lost.
    pub fn forget_orders(&mut self, host: HostId) {
        self.orders.retain(|&(at, ..), _| at != host);
    }

    pub(super) fn excuses(&self, version: VersionId, used_at: Time) -> bool {
        self.last.get(&version).is_some_and(|&(at, _)| used_at <= at + NEWS_TIME)
    }
}

fn is_left(function: &Function, version: &Version) -> bool {
    let (number, aliases) = (version.number, || function.aliases.values());
    number != VersionNumber::Latest
        && aliases().any(|alias| alias.history.contains(&number))
        && aliases()
            .all(|alias| alias.version != number && alias.canary.is_none_or(|it| it.version != number))
}
