//! Taking back what is no longer used: unused leases, overdue runs and idle sandboxes.

use std::time::Duration;

use protocol::{Holding, HostCommand, SeatNumber, Unused};

use super::Owner;
use super::member::MemberIndex;
use super::seats::{Run, Seat, SeatId, State};
use super::surplus::Surplus;
use crate::placement::Context;
use crate::time::{LEASE_TERM, surely_over};
use crate::tuning::{IN_USE_FOR, SURPLUS_KEEP_ALIVE};
use crate::{CallerId, Time};

/// Each host is visited once in this many ticks, so no tick takes long.
const TICKS_PER_ROUND: usize = 50;
/// A sale leaves thousands behind, and killing them all at once would stall everyone else. So obsolete
/// and surplus sandboxes go this many at a time on each host in a round, and keep-alives end over a tenth of their length.
const MAX_CLEARED_A_ROUND: usize = 2;
const MIN_SPREAD_OF_EXPIRY: Duration = Duration::from_secs(3);
/// A lease that has not reached its host by now probably never will. Revoking a running one does nothing.
const UNUSED_AFTER: Duration = Duration::from_secs(2);
/// How many seats a step looks at, to sweep them or only for their holders. Either takes some microseconds.
const SEATS_SWEPT_PER_STEP: usize = 64;
const SEATS_SCANNED_PER_STEP: usize = 800;

/// Callers whose leases have been revoked only on the hosts before `next_host`.
#[derive(Clone, Debug, Default, Hash)]
pub struct LostCallers {
    callers: Vec<CallerId>,
    next_host: MemberIndex,
}

impl Owner {
    /// Returns the first seat to sweep in this tick.
    pub(super) fn begin_sweep(&mut self, context: &Context) -> Option<SeatId> {
        self.unreported.expire(self.leader_lease.alone_for(context.now));
        for (index, member) in self.members.iter().enumerate() {
            self.seats.set_stranded(index, member.is_stranded(context));
        }
        self.sweep_progress = (self.sweep_progress + 1) % TICKS_PER_ROUND;
        if self.sweep_progress == 0 {
            // One look-up for each version costs far less than one for each of its seats.
            self.obsolete = self.seats.versions().filter(|&it| self.accounts.is_obsolete(it)).collect();
            let unusable = (0..self.members.len()).filter(|&index| !self.members[index].takes_leases());
            self.surplus = Surplus::count(&self.seats, &self.accounts.bounds, unusable);
        }
        self.first_seat(self.sweep_progress)
    }

    fn first_seat(&self, index: MemberIndex) -> Option<SeatId> {
        (index < self.members.len()).then(|| SeatId::new(index, 0))
    }

    /// Returns the next.
    pub(super) fn sweep(&mut self, first: SeatId, context: &mut Context) -> Option<SeatId> {
        let index = first.member();
        if first.number == 0 {
            self.find_misplaced(index);
            self.call_again(index, context);
        }
        let (start, seats) = (usize::from(first.number), self.seats.of(index).len());
        let (end, id) =
            (seats.min(start + SEATS_SWEPT_PER_STEP), |number| SeatId::new(index, number as SeatNumber));
        self.sweep_seats((start..end).map(id), context);
        self.rank_victims(index, start..end, context.now);
        if end < seats {
            return Some(id(end));
        }
        self.cleared_on_host = 0;
        self.pin_provisioned(index, context);
        self.first_seat(index + TICKS_PER_ROUND)
    }

    pub fn unused(&mut self, Unused { lease, was_sent }: Unused, context: &mut Context) {
        let Some(&index) = self.member_index.get(&lease.host) else { return };
        let id = SeatId::new(index, lease.seat);
        if (lease.epoch, Some(lease.incarnation)) == (self.epoch, self.members[index].reported)
            && let Some(&Seat { serial, state: State::Leased(run), .. }) = self.seats.get(id)
            && serial == lease.serial
        {
            self.revoke(id, context);
            if !was_sent {
                // The host may be silent for long. If it is not, its answer corrects this guess at what the seat holds.
                let holds = if run.was_starting {
                    Holding::Starting(run.version)
                } else if run.cold {
                    Holding::Nothing
                } else {
                    Holding::Idle { version: run.version, for_us: 0 }
                };
                self.freed(id, serial, holds, context);
            }
        }
    }

    pub fn callers_lost(&mut self, callers: &[CallerId], context: &mut Context) {
        for &caller in callers {
            self.backlog.forget(caller);
            self.recounts.forget(caller);
            self.witnesses.forget(caller);
        }
        self.complaints_changed();
        self.lost_callers.callers.extend(callers);
        self.lost_callers.next_host = 0;
        self.revoke_for_lost_callers(context);
    }

    /// Returns whether hosts are left. The next tick does those.
    pub(super) fn revoke_for_lost_callers(&mut self, context: &mut Context) -> bool {
        let LostCallers { callers, next_host } = std::mem::take(&mut self.lost_callers);
        let (mut scanned, end) = (0, if callers.is_empty() { 0 } else { self.members.len() });
        for index in next_host..end {
            if scanned >= SEATS_SCANNED_PER_STEP {
                self.lost_callers = LostCallers { callers, next_host: index };
                return true;
            }
            scanned += self.seats.of(index).len();
            self.revoke_where(index, |run| run.holder.is_some_and(|it| callers.contains(&it)), context);
        }
        false
    }

    /// Leaves out the leases that have been revoked once already, or are known to have arrived.
    pub(super) fn revoke_where(
        &mut self,
        index: MemberIndex,
        chosen: impl Fn(&Run) -> bool,
        context: &mut Context,
    ) {
        if self.seats.load(index).leased == 0 {
            return;
        }
        for id in self.seats.ids(index) {
            if matches!(&self.seats[id].state, State::Leased(run) if run.holder.is_some() && chosen(run)) {
                self.revoke(id, context);
            }
        }
    }

    fn sweep_seats(&mut self, ids: impl Iterator<Item = SeatId>, context: &mut Context) {
        for id in ids {
            let (index, cleared) = (id.member(), self.cleared_on_host);
            let Seat { serial, state, .. } = self.seats[id];
            let member = &mut self.members[index];
            let has_lapsed =
                |run: Run| context.now >= run.granted_at.max(member.renewed_at) + surely_over(LEASE_TERM);
            match state {
                // The one case in which a slot is freed without the host's word (rule 6).
                State::Leased(run) if context.now >= run.over_by || has_lapsed(run) => {
                    self.seats.set(id, serial, State::Empty);
                    member.lose_track();
                }
                State::Leased(run)
                    if run.holder.is_some() && context.now - run.granted_at >= UNUSED_AFTER =>
                {
                    self.revoke(id, context);
                }
                State::Idle { version, tenant, since, .. } | State::Starting { version, tenant, since }
                    if member.is_heard() =>
                {
                    let is_draining = member.order.is_some();
                    let is_obsolete = cleared < MAX_CLEARED_A_ROUND
                        && self.obsolete.contains(&version)
                        && self.accounts.is_obsolete(version);
                    self.seats.set_pinned(id, self.should_pin(version, tenant, context.now - since));
                    let is_provisioned = self.must_keep(version) && !self.is_misplaced(index, version);
                    let is_unwanted =
                        is_draining || is_obsolete || !is_provisioned && self.is_stalled(id, context.now);
                    let is_surplus = cleared < MAX_CLEARED_A_ROUND
                        && !is_provisioned
                        && matches!(state, State::Idle { .. })
                        && self.surplus.take(version, context.now - since);
                    if is_unwanted || is_surplus || !is_provisioned && self.has_expired(id, context.now) {
                        self.cleared_on_host += 1;
                        self.forget_misplaced(index, version);
                        self.seats.set(id, serial, State::Empty);
                        let keep_alive = if is_surplus { SURPLUS_KEEP_ALIVE } else { self.keep_alive };
                        let if_idle_for = if is_unwanted { Duration::ZERO } else { keep_alive };
                        self.order(
                            index,
                            HostCommand::Clear { seat: id.number, serial, if_idle_for },
                            context,
                        );
                    }
                }
                _ => {}
            }
        }
    }

    /// Whether the seat has a start that nobody has claimed for a while, and that keeps its tenant from prewarming.
    fn is_stalled(&self, id: SeatId, now: Time) -> bool {
        matches!(self.seats[id].state, State::Starting { tenant, since, .. }
            if now - since >= IN_USE_FOR && self.room_for_prewarms(tenant) == 0)
    }

    fn has_expired(&self, id: SeatId, now: Time) -> bool {
        // An order to start may be long on its way, so a keep-alive begins only when the host says it is ready.
        let State::Idle { since, .. } = self.seats[id].state else { return false };
        let Some(overdue) = (now - since).checked_sub(self.keep_alive) else { return false };
        // Reversed, consecutive numbers fall evenly over their whole range, however few they are.
        let spread = (self.keep_alive / 10).max(MIN_SPREAD_OF_EXPIRY);
        overdue >= spread * id.number.reverse_bits().into() / u16::MAX.into()
    }

    /// The slot stays taken until the host answers. If the order is lost, the next report repeats it.
    fn revoke(&mut self, id: SeatId, context: &mut Context) {
        let Seat { serial, state: State::Leased(run), .. } = self.seats[id] else { return };
        self.seats.set(id, serial, State::Leased(Run { holder: None, ..run }));
        if self.members[id.member()].in_step {
            self.order(id.member(), HostCommand::Revoke { seat: id.number, serial }, context);
        }
    }
}
