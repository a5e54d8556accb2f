//! What an owner makes of hosts' heartbeats and reports.

use std::time::Duration;

use model::{HostId, HostOrder};
use protocol::*;

use super::Owner;
use super::accounts::Accounts;
use super::host_clock::HostClock;
use super::member::MemberIndex;
use super::seats::{Run, SeatId, State};
use crate::Time;
use crate::placement::Context;
use crate::time::{LEASE_TERM, surely_over};

const CALL_AGAIN_AFTER: Duration = Duration::from_millis(250);

impl Owner {
    pub fn hear(&mut self, message: FromHost, context: &mut Context) {
        let index = self.enrol(message.host, context);
        let member = &self.members[index];
        if let HostEvent::Heartbeat(Heartbeat { stamp, .. })
        | HostEvent::Report(Report { heartbeat: Heartbeat { stamp, .. }, .. })
        | HostEvent::ClockShown { stamp, .. } = message.news
            && member.reported == Some(message.incarnation)
            && member.clock.has_outrun_ours(stamp, context.now)
        {
            self.leader_lease.discard_proof(context.now);
            self.members.iter_mut().for_each(|member| member.clock = HostClock::default());
        }
        let member = &self.members[index];
        if message.epoch > Some(self.epoch) || member.order == Some(HostOrder::Retire) {
            return;
        }
        let follows_us = message.epoch == Some(self.epoch);
        match message.news {
            HostEvent::Heartbeat(heartbeat) => self.heartbeat(index, &message, heartbeat, context),
            _ if !follows_us => {}
            HostEvent::Report(report) => self.report(index, message.incarnation, report, context),
            _ if member.reported != Some(message.incarnation) => {}
            HostEvent::Free { seat, serial, holds } => {
                self.freed(SeatId::new(index, seat), serial, holds, context)
            }
            HostEvent::Recounted { pool, round, overdue } => {
                self.recounted(index, pool, round, overdue, context)
            }
            HostEvent::StartFailed(version) => self.prewarmer.back_off(version, context.now),
            HostEvent::Template(version, state) => self.hear_of_template(index, version, state, context.now),
            HostEvent::TemplateEvicted(version) => self.templates.note_eviction(version),
            HostEvent::ClockShown { echo, .. } => self.clock_shown(index, echo, context),
            HostEvent::LevelsStored(serial) => self.levels_stored(index, serial),
            HostEvent::CoreQueues(queues) => self.core_queues.hear(index, queues, context.now),
        }
    }

    /// Reads the seat that a message frees, and perhaps its run's counts. The result only keeps the compiler from skipping that.
    #[inline]
    pub fn read_ahead(&self, message: &FromHost, with_counts: bool) -> Option<u64> {
        let HostEvent::Free { seat, .. } = message.news else { return None };
        let index = *self.member_index.get(&message.host)?;
        let State::Leased(Run { claim, .. }) = self.seats.get(SeatId::new(index, seat))?.state else {
            return None;
        };
        if !with_counts {
            return Some(claim.tenant.0);
        }
        let of_pool = self.seats.usage(claim.pool())?.by_host.count(&index);
        Some((of_pool ^ self.seats.load_of_tenant(index, claim.tenant).leased).into())
    }

    pub fn host_lost(&mut self, host: HostId) {
        if let Some(&index) = self.member_index.get(&host) {
            self.members[index].lose_track();
        }
    }

    pub(super) fn fence(&mut self, index: MemberIndex, context: &mut Context) {
        self.members[index].called_at = Some(context.now);
        self.order(index, HostCommand::Fence { call: self.members[index].call, stamp: context.now }, context);
    }

    /// A host that has missed our call may go on following a predecessor, and then sends us nothing.
    pub(super) fn call_again(&mut self, index: MemberIndex, context: &mut Context) {
        let member = &self.members[index];
        let may_name_it = member.incarnation.is_none() || self.may_admit(index);
        if member.reported.is_none()
            && member.is_on_roster
            && member.order != Some(HostOrder::Retire)
            && member.called_at.is_none_or(|at| context.now - at >= CALL_AGAIN_AFTER)
            && may_name_it
        {
            self.fence(index, context);
        }
    }

    pub(super) fn freed(&mut self, id: SeatId, serial: Serial, holds: Holding, context: &mut Context) {
        let Some(seat) = self.seats.get(id).filter(|seat| seat.serial == serial) else { return };
        let is_same = |version| seat.state.version() == Some(version);
        let tenant_of = |version| match seat.state.tenant() {
            Some(tenant) if is_same(version) => tenant,
            _ => self.accounts.tenant_of(version),
        };
        let state = match holds {
            Holding::Nothing => State::Empty,
            Holding::Starting(version) => {
                State::Starting { version, tenant: tenant_of(version), since: context.now }
            }
            Holding::Idle { version, for_us } => {
                // A sandbox that was to be evicted, by a start that was refused, keeps its place in the LRU order.
                let idle_for = Duration::from_micros(if is_same(version) { 0 } else { for_us });
                let (since, tenant) = (context.now.earlier_by(idle_for), tenant_of(version));
                State::Idle { version, tenant, since, is_pinned: self.should_pin(version, tenant, idle_for) }
            }
        };
        if let State::Leased(run) = self.seats.set(id, serial, state) {
            self.work_off(run.claim.pool(), run.version, context);
            self.serve_waiters(run.claim.account(), context);
            self.serve_waiters(run.claim.pool(), context);
        }
    }

    fn heartbeat(
        &mut self,
        index: MemberIndex,
        from: &FromHost,
        heartbeat: Heartbeat,
        context: &mut Context,
    ) {
        let member = &mut self.members[index];
        let known = member.incarnation.replace(from.incarnation);
        if known != Some(from.incarnation) {
            member.incarnation_since = context.now;
            member.recent_leases.known_since.get_or_insert(context.now);
            if known.is_some() || from.epoch.is_none() {
                member.lose_track();
            }
        }
        let follows_us = from.epoch == Some(self.epoch);
        if follows_us && member.in_step {
            member.hear(&heartbeat, self.recounts.rounds, context);
            self.count_report(index);
            self.note_echo(index, heartbeat.echo);
        } else if !member.in_step && member.called_at.is_none_or(|at| context.now - at >= CALL_AGAIN_AFTER) {
            // A restarted host may have followed a successor of ours before it forgot.
            if from.epoch.is_some() || self.may_admit(index) {
                self.fence(index, context);
            } else {
                self.leader_lease.must_ask = true;
            }
        }
        if follows_us {
            let member = &self.members[index];
            let is_recorded = || self.catalog.cell(self.partition).cell.stopped.contains(&member.host);
            let would_be_charged = member.is_on_roster && !(member.is_recorded_as_stopped && is_recorded());
            // Any other owner that can grant counts on this host's leases lapsing, and so do we until it has reported.
            let is_only_owner = self.leader_lease.has_proof(context.now)
                && self.leader_lease.alone_for(context.now).is_some();
            let renewed_until = (member.in_step && is_only_owner).then(|| heartbeat.stamp + LEASE_TERM);
            self.order(
                index,
                HostCommand::Ack { stamp: context.now, would_be_charged, renewed_until },
                context,
            );
            self.release_if_drained(index, context);
        }
    }

    fn report(
        &mut self,
        index: MemberIndex,
        incarnation: Incarnation,
        report: Report,
        context: &mut Context,
    ) {
        let member = &mut self.members[index];
        let expected = member.incarnation.is_none_or(|known| known == incarnation);
        if member.in_step || report.call != member.call || !expected {
            return;
        }
        // Every run that we count on this host is then in a seat, and none is only charged.
        let knows_its_runs = member.reported == Some(incarnation)
            || self.unreported.is_settled() && self.leader_lease.alone_for(context.now).is_some();
        // A new incarnation vouches that the sandboxes of the last one are dead.
        if member.reported.replace(incarnation) != Some(incarnation) || self.seats.of(index).is_empty() {
            self.seats.reset(index, report.seats.len());
            member.clock = HostClock::default();
        }
        member.hear(&report.heartbeat, self.recounts.rounds, context);
        (member.in_step, member.incarnation, member.worker) = (true, Some(incarnation), Some(report.worker));
        (member.zone, member.reported_levels) = (report.zone, report.levels);
        self.count_report(index);
        self.gathering = self.gathering.map(|_| context.awake);
        self.send_levels(index, context);

        for (number, reported) in (0..=SeatNumber::MAX).zip(&report.seats) {
            let id = SeatId::new(index, number);
            let Some(seat) = self.seats.get(id) else { break };
            if seat.serial > reported.serial && !matches!(reported.state, SeatState::Running { .. }) {
                // Our lease has not arrived yet, and only the host can say that it never will.
                self.order(index, HostCommand::Revoke { seat: number, serial: seat.serial }, context);
            } else {
                let mut state =
                    translate(reported.state, &self.accounts, report.heartbeat.stamp, context.now);
                match (seat.state, &mut state) {
                    (State::Leased(known), State::Leased(run)) => {
                        (run.level, run.cold) = (known.level, known.cold)
                    }
                    (_, State::Leased(_)) if knows_its_runs => self.order(
                        index,
                        HostCommand::Forfeit { seat: number, serial: reported.serial },
                        context,
                    ),
                    _ => {}
                }
                self.seats.set(id, reported.serial, state);
            }
        }
    }
}

/// Moves a seat's times from the host's clock to ours.
fn translate(state: SeatState, accounts: &Accounts, host_now: Time, now: Time) -> State {
    match state {
        SeatState::Empty => State::Empty,
        SeatState::Idle { version, since } => {
            let since = now.earlier_by(host_now - since);
            State::Idle { version, tenant: accounts.tenant_of(version), since, is_pinned: false }
        }
        SeatState::Starting { version } => {
            State::Starting { version, tenant: accounts.tenant_of(version), since: now }
        }
        SeatState::Running { version, claim, end } => State::Leased(Run {
            version,
            claim,
            granted_at: Time(0),
            over_by: now + surely_over(end - host_now),
            holder: None,
            cold: false,
            was_starting: false,
            level: None,
        }),
    }
}
