//! Which hosts count in majorities (the roster), and which of those have allowances (the ring).

use std::time::Duration;

use model::PartitionRecord;

use super::Owner;
use super::member::{Member, MemberIndex};
use crate::placement::Context;
use crate::spread;

/// A host that is silent this long leaves the roster, so that it stops counting against majorities.
const ABSENT_AFTER: Duration = Duration::from_secs(30);

pub fn is_same(one: &PartitionRecord, other: &PartitionRecord) -> bool {
    one.roster == other.roster && one.ring == other.ring
}

/// Whether a takeover could come to depend on hosts that may never return, as after a scale-in. One host, or a third of them,
/// may be restarting. A smaller roster would then only rest on fewer hosts, and give each a larger allowance.
fn has_too_many_stopped(cell: &PartitionRecord) -> bool {
    let (stopped, all) = (cell.stopped.len(), cell.roster.len());
    stopped > (all / 3).max(1) || stopped == all
}

impl Owner {
    pub(super) fn adopt_roster(&mut self, context: &Context) {
        let cell = &self.catalog.cell(self.partition).cell.clone();
        self.ring = spread::rings(cell).0.into_iter().map(|host| self.enrol(host, context)).collect();
        self.roster = cell.roster.iter().map(|&host| self.enrol(host, context)).collect();
        for member in &mut self.members {
            (member.is_on_roster, member.position, member.leaving) =
                (cell.roster.contains(&member.host), None, false);
        }
        for (position, &index) in self.ring.iter().enumerate() {
            self.members[index].position = Some(position);
        }
    }

    pub(super) fn revise_roster(&mut self, cell: &mut PartitionRecord, context: &Context) {
        let (on_roster, on_ring) = self.wanted_hosts(cell, context);
        let is_as_wanted = |(index, it): (_, &Member)| {
            (it.is_on_roster, it.position.is_some()) == (on_roster[index], on_ring[index])
        };
        if self.members.iter().enumerate().all(is_as_wanted)
            && (cell.ring.is_some() || cell.roster.is_empty())
        {
            self.recorder.roster_due_since = None;
            return;
        }
        // If etcd is down the write stays in doubt, and we need majorities of both rosters until it returns.
        let due_since = *self.recorder.roster_due_since.get_or_insert(context.now);
        // But a worker exits as soon as its stop is recorded, so what follows from that stop must be in the same write.
        let records_a_stop = !cell.stopped.is_subset(&self.catalog.cell(self.partition).cell.stopped);
        let may_be_down =
            self.recorder.observed_at < due_since && !self.leader_lease.confirmed_after(due_since);
        if may_be_down && !records_a_stop {
            self.leader_lease.must_ask = true;
            return;
        }
        self.recorder.roster_due_since = None;
        for (member, &stays) in self.members.iter_mut().zip(&on_roster) {
            member.leaving = member.is_on_roster && !stays;
        }
        let chosen =
            |marks: Vec<bool>| self.members.iter().zip(marks).filter_map(|(it, is_in)| is_in.then_some(it));
        let ring = spread::arrange(chosen(on_ring).map(|it| (it.host, it.zone, it.worker)));
        let (last, past) = spread::rings(cell);
        (cell.roster, cell.past_rosters) = (chosen(on_roster).map(|it| it.host).collect(), past);
        if !last.is_empty() && last != ring && !cell.past_rosters.contains(&last) {
            cell.past_rosters.push(last);
        }
        cell.ring = Some(ring);
        cell.stopped.retain(|host| cell.roster.contains(host));
    }

    /// Whether each member belongs on the roster, and whether on the ring.
    ///
    /// A host that takes no leases stays on the roster until its runs have ended, and its allowances are of no use meanwhile.
    /// One that is only restarting keeps them if no pool needs them, since another ring takes small pools away from their sandboxes.
    fn wanted_hosts(&self, cell: &PartitionRecord, context: &Context) -> (Vec<bool>, Vec<bool>) {
        let stopped_must_leave = has_too_many_stopped(cell);
        let stays = |(index, member): (MemberIndex, &Member)| {
            let unwanted = member.order.is_some()
                || context.awake - member.heard_at > ABSENT_AFTER
                || stopped_must_leave && cell.stopped.contains(&member.host);
            let may_be_running = self.seats.load(index).leased > 0 || self.unreported.is_charged(member.host);
            member.takes_leases() || member.is_on_roster && (!unwanted || may_be_running)
        };
        let on_roster: Vec<_> = self.members.iter().enumerate().map(stays).collect();
        let may_shrink = self.members.iter().any(Member::takes_leases);
        let is_stopped = |member: &Member| member.stopping_since.is_some() || member.is_recorded_as_stopped;
        let stopped: Vec<_> = self.ring.iter().map(|&index| is_stopped(&self.members[index])).collect();
        let is_short = spread::may_cap_a_pool(&stopped);
        let has_allowances = |(member, &on_roster): (&Member, &bool)| {
            let keeps_them =
                member.position.is_some() && member.order.is_none() && !(is_short && is_stopped(member));
            on_roster && (member.takes_leases() || keeps_them || !may_shrink)
        };
        let on_ring = self.members.iter().zip(&on_roster).map(has_allowances).collect();
        (on_roster, on_ring)
    }
}
