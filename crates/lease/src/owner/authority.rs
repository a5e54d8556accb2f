//! Whether an owner may grant, and when its predecessors must have stopped (rule 5).

use std::collections::BTreeSet;
use std::time::Duration;

use model::{Epoch, HostId, HostOrder};

use super::Owner;
use crate::placement::Turn;
use crate::time::{PROOF, at_most};
use crate::{Effect, Time};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Hash)]
pub struct Authority {
    /// When we asked, on the last occasion that etcd confirmed our epoch.
    confirmed: Option<Time>,
    asked_at: Option<Time>,
    /// A restarted or vanished host, or a leaving tenant, is waiting for us to ask.
    pub must_ask: bool,
    proof_until: Time,
    /// Known once we are established: by then no earlier owner has proof.
    alone_from: Option<Time>,
}

impl Authority {
    pub fn new(epoch: Epoch) -> Self {
        let alone_from = (epoch == Epoch(1)).then_some(Time(0));
        Self { confirmed: None, asked_at: None, must_ask: false, proof_until: Time(0), alone_from }
    }

    pub fn has_proof(&self, now: Time) -> bool {
        now < self.proof_until
    }

    pub fn is_established(&self) -> bool {
        self.alone_from.is_some()
    }

    /// How long it is since any predecessor could grant a lease; `None` while one may.
    pub fn alone_for(&self, now: Time) -> Option<Duration> {
        self.alone_from.filter(|&from| from <= now).map(|from| now - from)
    }

    pub fn confirmed_within(&self, span: Duration, now: Time) -> bool {
        self.confirmed.is_some_and(|asked_at| now - asked_at < span)
    }

    pub fn confirmed_after(&self, time: Time) -> bool {
        self.confirmed > Some(time)
    }
}

impl Owner {
    pub fn confirmed(&mut self, asked_at: Time, epoch: Epoch) {
        if epoch == self.epoch {
            self.authority.confirmed = self.authority.confirmed.max(Some(asked_at));
        }
    }

    pub(super) fn renew_authority(&mut self, turn: &mut Turn) {
        // Until we know whether a change of roster committed, a successor may have read either one.
        let mut by_roster = self.majority_echo(&self.catalog.cell(self.partition).cell.roster);
        if let Some(write) = self.recorder.in_flight() {
            by_roster = by_roster.min(self.majority_echo(&write.cell.roster));
        }
        // The host of a retired member is dead, so it supports no predecessor either.
        let fenced = self.ring.iter().map(|&index| &self.members[index]);
        let fenced =
            fenced.filter(|member| member.reported.is_some() || member.order == Some(HostOrder::Retire));
        let authority = &mut self.authority;
        if authority.alone_from.is_none() && 2 * fenced.count() >= self.ring.len() {
            authority.alone_from = Some(turn.now + at_most(PROOF));
        }
        if let Some(proven) = by_roster.max(authority.confirmed) {
            authority.proof_until = authority.proof_until.max(proven + PROOF);
        }

        let wants_etcd = authority.must_ask || !authority.has_proof(turn.now + PROOF / 2);
        if wants_etcd && authority.asked_at.is_none_or(|at| turn.now - at >= ASK_AGAIN_AFTER) {
            (authority.asked_at, authority.must_ask) = (Some(turn.now), false);
            turn.out.push(Effect::Confirm(self.partition, turn.now));
        }
    }

    /// The last time after which more than half of a roster still followed us.
    fn majority_echo(&self, roster: &BTreeSet<HostId>) -> Option<Time> {
        let echo = |host| self.members[*self.member_index.get(host)?].echo;
        let mut echoes: Vec<_> = roster.iter().map(echo).collect();
        let lower_median = roster.len().checked_sub(1)? / 2;
        *echoes.select_nth_unstable(lower_median).1
    }
}
