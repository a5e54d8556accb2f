//! Whether an owner may grant, and when its predecessors must have stopped (rule 5).

use std::collections::BTreeSet;
use std::time::Duration;

use model::{Epoch, HostId, HostOrder};

use super::Owner;
use super::member::{Member, MemberIndex};
use crate::placement::Context;
use crate::time::{PROOF, at_most};
use crate::{Effect, Time};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Hash)]
pub struct LeaderLease {
    /// When we asked, on the last occasion that etcd confirmed our epoch.
    confirmed: Option<Time>,
    asked_at: Option<Time>,
    /// A restarted, stopping or vanished host, or a leaving tenant, is waiting for us to ask.
    pub must_ask: bool,
    proof_until: Time,
    /// Our clock has stood still at some time before this, so older proof has an unknown age.
    proof_counts_from: Time,
    /// More than half of the roster still followed us after this time.
    followed_after: Option<Time>,
    /// Known once we are established: a host's report counts only if the host has followed us after this time.
    reports_count_from: Option<Time>,
    /// Known once we are established: by then no earlier owner has proof.
    alone_from: Option<Time>,
}

impl LeaderLease {
    pub fn new(epoch: Epoch) -> Self {
        let alone_from = (epoch == Epoch(1)).then_some(Time(0));
        Self {
            confirmed: None,
            asked_at: None,
            must_ask: false,
            proof_until: Time(0),
            proof_counts_from: Time(0),
            followed_after: None,
            reports_count_from: alone_from,
            alone_from,
        }
    }

    pub fn has_proof(&self, now: Time) -> bool {
        now < self.proof_until
    }

    /// The time that our proof dates from.
    pub fn proven(&self) -> Option<Time> {
        (self.proof_until > Time(0)).then(|| self.proof_until.earlier_by(PROOF))
    }

    pub fn discard_proof(&mut self, now: Time) {
        (self.proof_until, self.proof_counts_from, self.confirmed) = (Time(0), now, None);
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
            self.leader_lease.confirmed = self.leader_lease.confirmed.max(Some(asked_at));
        }
    }

    pub(super) fn renew_authority(&mut self, context: &mut Context) {
        // Until we know whether a change of roster committed, a successor may have read either one.
        let mut by_roster = self.majority_echo(&self.catalog.cell(self.partition).cell.roster);
        if let Some(write) = self.recorder.in_flight() {
            by_roster = by_roster.min(self.majority_echo(&write.cell.roster));
        }
        // The host of a retired member is dead, so it supports no predecessor either.
        let fenced = self.roster.iter().map(|&index| &self.members[index]);
        let recently = Some(context.now.earlier_by(PROOF));
        let fenced =
            fenced.filter(|member| member.echo >= recently || member.order == Some(HostOrder::Retire));
        if !self.leader_lease.is_established() && 2 * fenced.count() >= self.roster.len() {
            self.leader_lease.alone_from = Some(context.now + at_most(PROOF));
            self.leader_lease.reports_count_from = recently;
            (0..self.members.len()).for_each(|index| self.count_report(index));
        }
        let leader_lease = &mut self.leader_lease;
        leader_lease.followed_after = leader_lease.followed_after.max(by_roster);
        if let Some(proven) = by_roster.max(leader_lease.confirmed)
            && proven >= leader_lease.proof_counts_from
        {
            leader_lease.proof_until = leader_lease.proof_until.max(proven + PROOF);
        }

        let wants_etcd = leader_lease.must_ask || !leader_lease.has_proof(context.now + PROOF / 2);
        if wants_etcd && leader_lease.asked_at.is_none_or(|at| context.now - at >= ASK_AGAIN_AFTER) {
            (leader_lease.asked_at, leader_lease.must_ask) = (Some(context.now), false);
            context.out.push(Effect::Confirm(self.partition, context.now));
        }
    }

    /// Stops charging a host that has reported. An older report would not do, since the host may have restarted after it,
    /// and been [admitted](Self::may_admit) by a predecessor.
    pub(super) fn count_report(&mut self, index: MemberIndex) {
        let Member { host, echo, reported_levels, .. } = &mut self.members[index];
        if self.leader_lease.reports_count_from.is_some_and(|from| *echo >= Some(from)) {
            self.unreported.witness(*host, reported_levels.take().as_deref());
            self.unreported.account_for(*host);
        }
    }

    /// Whether no successor can rely on what a restarted host reported before it forgot. Either etcd says that there was none,
    /// or the other hosts show that none was established while such a report still counted.
    pub(super) fn may_admit(&self, index: MemberIndex) -> bool {
        let restarted = self.members[index].incarnation_since;
        let by_hosts = self.leader_lease.followed_after > Some(restarted + at_most(PROOF));
        self.leader_lease.confirmed_after(restarted) || by_hosts
    }

    /// The last time after which more than half of a roster still followed us.
    fn majority_echo(&self, roster: &BTreeSet<HostId>) -> Option<Time> {
        let echo = |host| self.members[*self.member_index.get(host)?].echo;
        let mut echoes: Vec<_> = roster.iter().map(echo).collect();
        let lower_median = roster.len().checked_sub(1)? / 2;
        *echoes.select_nth_unstable(lower_median).1
    }
}
