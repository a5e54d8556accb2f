//! A host has the last word on every lease (rule 1).

mod contact;
mod renewal;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use contact::Contact;
use model::{Epoch, HostId, PartitionId, PlacementId, Version, VersionId, ZoneId};
use protocol::*;
use renewal::Renewal;

use crate::Time;
use crate::table::Table;

/// One logical host of a worker. It knows what each seat stands for, and nothing of the sandboxes themselves.
#[derive(Clone, Debug, Hash)]
pub struct Host {
    id: HostId,
    incarnation: Incarnation,
    worker: SocketAddr,
    zone: Option<ZoneId>,
    /// The highest epoch heard of and its owner; `None` until admitted.
    owner: Option<(Epoch, PlacementId)>,
    /// That owner's. Epochs of different partitions can't be compared, so an incarnation has only one.
    partition: Option<PartitionId>,
    contact: Contact,
    renewal: Renewal,
    /// Kept for the next owner (rule 4).
    levels: Option<Arc<DemandLevels>>,
    seats: Vec<SeatReport>,
    /// For each running seat, when its run times out or its caller stops waiting.
    deadlines: Vec<Time>,
    running: Table<LimitScope, u32>,
    /// The last run in each seat that an owner had stopped counting while it was alive.
    forfeited: Table<SeatNumber, Serial>,
    /// The round of each recount that has not been answered, and the leases that it waits for.
    recounts: Table<LimitScope, (u64, Vec<(SeatNumber, Serial)>)>,
    capacity: Capacity,
    stopping: bool,
    /// As far as it knows.
    pub would_be_charged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HostEffect {
    /// Drop the message if there is no link to that node.
    Send(PlacementId, FromHost),
    /// Send to every placement node.
    Broadcast(FromHost),
    /// The seat is empty now, and held this before.
    Cleared(SeatNumber, SeatState),
    /// The seat stands for a start of this version now, and `held` something else before.
    Prewarm {
        seat: SeatNumber,
        held: SeatState,
        version: Arc<Version>,
        is_provisioned: bool,
    },
    Pin(Vec<(VersionId, u32)>),
    BuildTemplate(Arc<Version>),
    DropTemplate(VersionId),
    /// The host has sent its owner a report.
    Reported,
    /// The host has left its partition.
    Released,
}

impl Host {
    pub fn new(
        id: HostId,
        incarnation: Incarnation,
        worker: SocketAddr,
        zone: Option<ZoneId>,
        seats: u16,
        now: Time,
    ) -> Self {
        Self {
            id,
            incarnation,
            worker,
            zone,
            owner: None,
            partition: None,
            contact: Contact::new(now),
            renewal: Renewal::default(),
            levels: None,
            seats: vec![SeatReport::default(); seats.into()],
            deadlines: vec![Time(0); seats.into()],
            running: Table::default(),
            forfeited: Table::default(),
            recounts: Table::default(),
            capacity: Capacity::default(),
            stopping: false,
            would_be_charged: false,
        }
    }

    /// Decides whether a lease runs. Returns what the seat held until now.
    pub fn admit(
        &mut self,
        lease: &Lease,
        deadline: Time,
        now: Time,
        out: &mut Vec<HostEffect>,
    ) -> Result<SeatState, Refusal> {
        let current = self.epoch() == Some(lease.epoch) && lease.incarnation == self.incarnation;
        let seat = self.seats.get_mut(usize::from(lease.seat)).filter(|_| current).ok_or(Refusal::Stale)?;
        if lease.serial <= seat.serial {
            return Err(Refusal::Stale);
        }
        if matches!(seat.state, SeatState::Running { .. }) {
            return Err(Refusal::Overbooked);
        }
        seat.serial = lease.serial;

        let refusal = if now >= lease.end {
            Refusal::Expired
        } else if self.running.count(&lease.claim.pool()) >= lease.allowance {
            Refusal::Overbooked
        } else {
            self.running.increment(lease.claim.pool());
            self.deadlines[usize::from(lease.seat)] = deadline;
            let running = SeatState::Running { version: lease.version, claim: lease.claim, end: lease.end };
            return Ok(std::mem::replace(&mut seat.state, running));
        };
        self.tell_free(lease.seat, now, out);
        Err(refusal)
    }

    /// When a lease ends or lapses, unless it is renewed first. Its run must not start after that, and must be killed.
    pub fn expiry(&self, lease: &Lease) -> Time {
        self.renewal.expiry(lease)
    }

    /// Whether a run must be killed although its lease has time left by this host's clock.
    pub fn is_forfeited(&self, lease: &Lease) -> bool {
        self.forfeited.get(&lease.seat) == Some(&lease.serial)
    }

    /// Ends the lease of a seat, which `holds` this from now on.
    pub fn finish(&mut self, seat: SeatNumber, holds: SeatState, now: Time, out: &mut Vec<HostEffect>) {
        let state = std::mem::replace(&mut self.seats[usize::from(seat)].state, holds);
        let SeatState::Running { claim, .. } = state else {
            panic!("seat {seat} of host {} finished a run that it never began", self.id);
        };
        self.running.decrement(&claim.pool());
        self.tell_free(seat, now, out);
    }

    /// Changes what a seat that is not leased stands for.
    pub fn relabel(&mut self, seat: SeatNumber, holds: SeatState, now: Time, out: &mut Vec<HostEffect>) {
        let state = std::mem::replace(&mut self.seats[usize::from(seat)].state, holds);
        assert!(!matches!(state, SeatState::Running { .. }), "seat {seat} of host {} is leased", self.id);
        self.tell_free(seat, now, out);
    }

    pub fn handle(&mut self, from: PlacementId, message: ToHost, now: Time, out: &mut Vec<HostEffect>) {
        // A host that restarted may have forgotten a higher epoch, so it listens only to an owner that
        // names its incarnation. An owner does that only after asking etcd (rule 5).
        let meant_for_us =
            message.incarnation.map_or(self.owner.is_some(), |named| named == self.incarnation);
        if !meant_for_us || self.partition.is_some_and(|ours| ours != message.partition) {
            return;
        }
        if matches!(message.order, HostCommand::Fence { .. }) && self.epoch() < Some(message.epoch) {
            self.contact.owner_changed(self.owner.is_some());
            (self.owner, self.partition) = (Some((message.epoch, from)), Some(message.partition));
        }
        if self.epoch() != Some(message.epoch) {
            return;
        }
        match message.order {
            HostCommand::Fence { call, stamp } => {
                self.contact.heard(stamp);
                self.recounts.clear();
                let heartbeat = self.heartbeat(now);
                let report = Report {
                    call,
                    heartbeat,
                    worker: self.worker,
                    zone: self.zone,
                    seats: self.seats.clone(),
                    levels: self.levels.clone(),
                };
                self.tell_owner(HostEvent::Report(report), out);
                out.push(HostEffect::Reported);
            }
            HostCommand::Ack { stamp, would_be_charged, renewed_until } => {
                self.contact.heard(stamp);
                self.would_be_charged = would_be_charged;
                if let Some(until) = renewed_until {
                    self.renewal.extend(until, now);
                }
            }
            HostCommand::StoreLevels { serial, levels } => {
                self.levels = levels;
                self.tell_owner(HostEvent::LevelsStored(serial), out);
            }
            HostCommand::Revoke { seat, serial } => self.revoke(seat, serial, now, out),
            HostCommand::Clear { seat, serial, if_idle_for } => {
                self.clear(seat, serial, if_idle_for, now, out)
            }
            HostCommand::Prewarm { seat, serial, version, is_provisioned } => {
                if let Some(report) = self.use_up(seat, serial) {
                    let held =
                        std::mem::replace(&mut report.state, SeatState::Starting { version: version.id });
                    out.push(HostEffect::Prewarm { seat, held, version, is_provisioned });
                }
            }
            HostCommand::ShowClock(echo) => self.tell_owner(HostEvent::ClockShown { echo, stamp: now }, out),
            HostCommand::Forfeit { seat, serial } => _ = self.forfeited.insert(seat, serial),
            HostCommand::Pin(pinned) => out.push(HostEffect::Pin(pinned)),
            HostCommand::BuildTemplate(version) => out.push(HostEffect::BuildTemplate(version)),
            HostCommand::DropTemplate(version) => out.push(HostEffect::DropTemplate(version)),
            HostCommand::Release => self.release(now, out),
            HostCommand::Recount { pool, round, recent } => _ = self.recounts.insert(pool, (round, recent)),
        }
        self.answer_recounts(now, out);
    }

    /// To be called after each lease has been dealt with.
    pub fn answer_recounts(&mut self, now: Time, out: &mut Vec<HostEffect>) {
        let is_settled = |&mut (number, serial): &mut (SeatNumber, Serial)| {
            let seat = self.seats.get(usize::from(number));
            seat.is_none_or(|seat| seat.serial >= serial || matches!(seat.state, SeatState::Running { .. }))
        };
        let mut answered = Vec::new();
        self.recounts.retain(|&pool, (round, recent)| {
            while recent.pop_if(is_settled).is_some() {}
            answered.extend(recent.is_empty().then_some((pool, *round)));
            !recent.is_empty()
        });
        for (pool, round) in answered {
            self.tell_owner(HostEvent::Recounted { pool, round, overdue: self.overdue(pool, now) }, out);
        }
    }

    pub fn tick(&mut self, capacity: Capacity, now: Time, out: &mut Vec<HostEffect>) {
        self.capacity = capacity;
        self.contact.tick(now);
        let heartbeat = self.heartbeat(now);
        if heartbeat.complaining || self.owner.is_none() {
            out.push(HostEffect::Broadcast(self.envelope(HostEvent::Heartbeat(heartbeat))));
        } else {
            self.tell_owner(HostEvent::Heartbeat(heartbeat), out);
        }
    }

    pub fn link_lost(&mut self, placement: PlacementId) {
        if self.owner.is_some_and(|(_, owner)| owner == placement) {
            self.contact.link_lost();
        }
    }

    /// Asks the owner for no more leases. Those that are on their way are still honoured.
    pub fn begin_stopping(&mut self) {
        self.stopping = true;
    }

    fn epoch(&self) -> Option<Epoch> {
        self.owner.map(|(epoch, _)| epoch)
    }

    pub fn seats(&self) -> &[SeatReport] {
        &self.seats
    }

    /// Returns the seat, unless it is running or has used this serial already.
    fn use_up(&mut self, number: SeatNumber, serial: Serial) -> Option<&mut SeatReport> {
        let is_unused =
            |seat: &&mut SeatReport| seat.serial < serial && !matches!(seat.state, SeatState::Running { .. });
        let seat = self.seats.get_mut(usize::from(number)).filter(is_unused)?;
        seat.serial = serial;
        Some(seat)
    }

    fn revoke(&mut self, number: SeatNumber, serial: Serial, now: Time, out: &mut Vec<HostEffect>) {
        if self.use_up(number, serial).is_some() {
            self.tell_free(number, now, out);
        }
    }

    fn clear(
        &mut self,
        number: SeatNumber,
        serial: Serial,
        if_idle_for: Duration,
        now: Time,
        out: &mut Vec<HostEffect>,
    ) {
        let Some(seat) = self.seats.get(usize::from(number)).filter(|seat| seat.serial == serial) else {
            return;
        };
        let idle_for = match seat.state {
            SeatState::Idle { since, .. } => now - since,
            SeatState::Starting { .. } => Duration::ZERO,
            SeatState::Empty | SeatState::Running { .. } => return,
        };
        if idle_for >= if_idle_for {
            out.push(HostEffect::Cleared(number, seat.state));
            self.relabel(number, SeatState::Empty, now, out);
        } else {
            // The owner has already marked the seat as empty.
            self.tell_free(number, now, out);
        }
    }

    /// Counts all of the tenant's runs if the limit is shared, since a function's runs follow it out of a reservation.
    fn overdue(&self, pool: LimitScope, now: Time) -> u32 {
        let counts = |claim: Claim| {
            [LimitScope::Reserved(claim.function), LimitScope::Shared(claim.tenant), claim.account()]
                .contains(&pool)
        };
        let is_overdue = |&(seat, &deadline): &(&SeatReport, &Time)| matches!(seat.state, SeatState::Running { claim, .. } if now >= deadline && counts(claim));
        self.seats.iter().zip(&self.deadlines).filter(is_overdue).count() as u32
    }

    fn release(&mut self, now: Time, out: &mut Vec<HostEffect>) {
        if !self.running.is_empty() {
            return;
        }
        (self.owner, self.partition, self.contact) = (None, None, Contact::new(now));
        self.levels = None;
        self.incarnation = Incarnation(self.incarnation.0.wrapping_add(1));
        for number in 0..self.seats.len() {
            self.clear(number as SeatNumber, self.seats[number].serial, Duration::ZERO, now, out);
        }
        out.push(HostEffect::Released);
    }

    fn heartbeat(&self, now: Time) -> Heartbeat {
        let complaining = self.contact.is_lost();
        Heartbeat {
            stamp: now,
            echo: self.contact.echo,
            complaining,
            capacity: self.capacity,
            stopping: self.stopping,
        }
    }

    fn tell_free(&self, seat: SeatNumber, now: Time, out: &mut Vec<HostEffect>) {
        let SeatReport { serial, state } = self.seats[usize::from(seat)];
        let holds = match state {
            SeatState::Idle { version, since } => {
                Holding::Idle { version, for_us: (now - since).as_micros() as u64 }
            }
            SeatState::Starting { version } => Holding::Starting(version),
            SeatState::Empty | SeatState::Running { .. } => Holding::Nothing,
        };
        self.tell_owner(HostEvent::Free { seat, serial, holds }, out);
    }

    pub fn tell_owner(&self, news: HostEvent, out: &mut Vec<HostEffect>) {
        if let Some((_, owner)) = self.owner {
            out.push(HostEffect::Send(owner, self.envelope(news)));
        }
    }

    fn envelope(&self, news: HostEvent) -> FromHost {
        FromHost {
            host: self.id,
            incarnation: self.incarnation,
            partition: self.partition,
            epoch: self.epoch(),
            news,
        }
    }
}
