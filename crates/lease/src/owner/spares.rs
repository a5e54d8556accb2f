//! What an owner does so that leases on callers' [shelves](crate::Shelf) change no answer.
//!
//! A spare holds a slot like any lease, so no limit is exceeded. But it may be used by an invoke that arrives
//! up to a shelf life later. So a change is acknowledged only that long after it is in force, and a pool gives
//! no 429 until that long after its last spare.

use std::collections::VecDeque;
use std::time::Duration;

use model::{Qualifier, Revision};

use super::Owner;
use super::grant::{Place, Wish};
use crate::message::*;
use crate::placement::Turn;
use crate::table::Table;
use crate::time::at_most;
use crate::{CallerId, Effect, Time};

/// A pool that was found full has no spares for this long, or it could never say 429.
const BARRED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Hash)]
pub struct Spares {
    /// The most that a shelf life can be on our clock.
    life: Duration,
    pools: Table<Pool, Lending>,
    /// Revisions that are in force, and when no spare from before each can be used any more.
    ripening: VecDeque<(Revision, Time)>,
    ripe: Option<Revision>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Lending {
    usable_until: Time,
    barred_until: Time,
    is_recalled: bool,
}

impl Spares {
    pub fn new(shelf_life: Duration) -> Self {
        Self { life: at_most(shelf_life), ..Self::default() }
    }

    pub fn acknowledgeable(&self, in_force: Option<Revision>) -> Option<Revision> {
        if self.life.is_zero() { in_force } else { in_force.min(self.ripe) }
    }
}

impl Owner {
    pub fn lend(&mut self, caller: CallerId, acquire: &Acquire, turn: &mut Turn) {
        let Ok(wish) = self.resolve(acquire) else { return };
        let pool = wish.claim.pool();
        let is_barred = self.spares.pools.get(&pool).is_some_and(|it| turn.now < it.barred_until);
        if self.spares.life.is_zero() || is_barred || self.has_backlog(turn.now) || is_split(&wish, acquire) {
            return;
        }
        if let Ok(grant) = self.grant(caller, acquire, Place::Spare, turn) {
            let usable_until = turn.now + self.spares.life;
            self.spares.pools.insert(pool, Lending { usable_until, ..Lending::default() });
            turn.out.push(Effect::Respond(caller, Response::Spare(self.partition, acquire.ticket, grant)));
        }
    }

    /// Revokes the spares of a pool that was found full. True if the acquire must be made again, because an
    /// invoke that has not even arrived could still take a slot from it.
    pub(super) fn recall_spares(&mut self, acquire: &Acquire, turn: &mut Turn) -> bool {
        if self.spares.life.is_zero() {
            return false;
        }
        let pools: Vec<_> = self.resolve(acquire).iter().flat_map(|wish| self.pools_of(wish)).collect();
        let mut is_too_soon = false;
        for pool in pools {
            let lending = self.spares.pools.entry(pool).or_default();
            lending.barred_until = turn.now + BARRED_FOR;
            is_too_soon |= turn.now < lending.usable_until;
            if !std::mem::replace(&mut lending.is_recalled, true) {
                let hosts = self.seats.usage(pool).into_iter().flat_map(|usage| usage.by_host.keys());
                for index in hosts.copied().collect::<Vec<_>>() {
                    self.revoke_where(index, |run| run.is_spare && run.claim.pool() == pool, turn);
                }
            }
        }
        is_too_soon
    }

    pub(super) fn age_spares(&mut self, now: Time) {
        let in_force = self.in_force(now);
        let Spares { life, pools, ripening, ripe } = &mut self.spares;
        if life.is_zero() {
            return;
        }
        if let Some(revision) = in_force
            && in_force > ripening.back().map(|&(newest, _)| newest).max(*ripe)
        {
            ripening.push_back((revision, now + *life));
        }
        while let Some((revision, _)) = ripening.pop_front_if(|(_, at)| *at <= now) {
            *ripe = Some(revision);
        }
        if self.sweep_progress == 0 {
            pools.retain(|&pool, it| {
                now < it.barred_until.max(it.usable_until) || self.seats.usage(pool).is_some()
            });
        }
    }
}

/// Spares need a warm sandbox, so they would tilt a weighted alias towards the version that has more.
fn is_split(wish: &Wish, acquire: &Acquire) -> bool {
    let Some(Qualifier::Alias(name)) = &acquire.target.qualifier else { return false };
    wish.function.aliases.get(name).is_some_and(|alias| alias.canary.is_some())
}
