//! A host has the last word on every lease (rule 1).

mod contact;

use std::net::SocketAddr;
use std::sync::Arc;

use contact::Contact;
use model::{Epoch, HostId, PartitionId, PlacementId, Version, VersionId};

use crate::Time;
use crate::message::*;
use crate::table::Table;

/// One logical host of a worker.
///
/// The worker promises:
/// - to make a `Host` only once every sandbox of its previous life is dead, with a new incarnation;
/// - to call [`tick`](Self::tick) every [`HEARTBEAT`](crate::time::HEARTBEAT);
/// - to call [`finish`](Self::finish) once for each admitted lease, when the code has answered, is dead or
///   will never be given the payload, and to carry out its effects before it replies to the caller;
/// - to start no run after its lease's end, to kill a run by then, and to have the kernel do so by
///   [`GUARD_GRACE`](crate::time::GUARD_GRACE) later if the worker itself can't.
#[derive(Clone, Debug, Hash)]
pub struct Host {
    id: HostId,
    incarnation: Incarnation,
    worker: SocketAddr,
    /// The highest epoch heard of and its owner; `None` until admitted.
    owner: Option<(Epoch, PlacementId)>,
    /// That owner's. Epochs of different partitions can't be compared, so an incarnation has only one.
    partition: Option<PartitionId>,
    contact: Contact,
    seats: Vec<SeatReport>,
    running: Table<Pool, u32>,
    has_room: bool,
    backlogged: bool,
    stopping: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum HostEffect {
    /// Drop the message if there is no link to that node.
    Send(PlacementId, FromHost),
    /// Send to every placement node.
    Broadcast(FromHost),
    /// Destroy the idle sandbox in this seat. The seat may be used again at once.
    Stop(SeatNumber),
    /// Destroy whatever the seat holds, start a sandbox there, and call [`Host::prepared`] when that ends.
    Start(SeatNumber, Serial, Arc<Version>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Seating {
    /// Run in the sandbox that the seat holds.
    Warm,
    /// Start a sandbox, in place of whatever the seat holds.
    Cold,
}

impl Host {
    pub fn new(id: HostId, incarnation: Incarnation, worker: SocketAddr, seats: u16, now: Time) -> Self {
        Self {
            id,
            incarnation,
            worker,
            owner: None,
            partition: None,
            contact: Contact::new(now),
            seats: vec![SeatReport::default(); seats.into()],
            running: Table::default(),
            has_room: true,
            backlogged: false,
            stopping: false,
        }
    }

    /// Decides whether a lease runs. `can_start` says that it came with a version to start.
    pub fn admit(
        &mut self,
        lease: &Lease,
        can_start: bool,
        now: Time,
        out: &mut Vec<HostEffect>,
    ) -> Result<Seating, Refusal> {
        let current = self.epoch() == Some(lease.epoch) && lease.incarnation == self.incarnation;
        let seat = self.seats.get_mut(usize::from(lease.seat)).filter(|_| current).ok_or(Refusal::Stale)?;
        if lease.serial <= seat.serial {
            return Err(Refusal::Stale);
        }
        let warm = match seat.state {
            SeatState::Running { .. } => return Err(Refusal::Overbooked),
            SeatState::Idle { version, .. } => version == lease.version,
            SeatState::Empty => false,
        };
        seat.serial = lease.serial;

        let refusal = if now >= lease.end {
            Refusal::Expired
        } else if self.running.count(&lease.claim.pool()) >= lease.allowance {
            Refusal::Overbooked
        } else if !warm && !can_start {
            Refusal::Gone
        } else {
            seat.state = SeatState::Running { version: lease.version, claim: lease.claim, end: lease.end };
            self.running.increment(lease.claim.pool());
            return Ok(if warm { Seating::Warm } else { Seating::Cold });
        };
        self.tell_free(lease.seat, out);
        Err(refusal)
    }

    /// Ends the run in a seat. What it `holds` can take another, now or when its init ends. That is of
    /// another version if a start was given up before it had destroyed the sandbox in its way.
    pub fn finish(
        &mut self,
        seat: SeatNumber,
        holds: Option<VersionId>,
        now: Time,
        out: &mut Vec<HostEffect>,
    ) {
        let state = &mut self.seats[usize::from(seat)].state;
        let SeatState::Running { claim, .. } = *state else {
            panic!("seat {seat} of host {} finished a run that it never began", self.id);
        };
        *state = holds.map_or(SeatState::Empty, |version| SeatState::Idle { version, since: now });
        self.running.decrement(&claim.pool());
        self.tell_free(seat, out);
    }

    /// Notes that an idle sandbox has died or been evicted. Does nothing if the seat is not idle.
    pub fn vacate(&mut self, seat: SeatNumber, out: &mut Vec<HostEffect>) {
        self.swap(seat, None, out);
    }

    /// Notes that an idle seat has been given something else to hold. Does nothing if the seat is not idle.
    pub fn swap(&mut self, seat: SeatNumber, holds: Option<VersionId>, out: &mut Vec<HostEffect>) {
        let state = &mut self.seats[usize::from(seat)].state;
        if let SeatState::Idle { version, since } = *state
            && holds != Some(version)
        {
            *state = holds.map_or(SeatState::Empty, |version| SeatState::Idle { version, since });
            self.tell_free(seat, out);
        }
    }

    /// Notes that a start which was ordered ahead has ended. Does nothing if a lease has come since.
    pub fn prepared(
        &mut self,
        number: SeatNumber,
        serial: Serial,
        is_ready: bool,
        out: &mut Vec<HostEffect>,
    ) {
        if !is_ready {
            return self.clear(number, serial, out);
        }
        if self.seats[usize::from(number)].serial == serial {
            self.tell_free(number, out);
        }
    }

    pub fn handle(&mut self, from: PlacementId, message: ToHost, now: Time, out: &mut Vec<HostEffect>) {
        // A host that restarted may have forgotten a higher epoch, so it listens only to an owner that
        // names its incarnation. An owner does that only after asking etcd (rule 5).
        let meant_for_us =
            message.incarnation.map_or(self.owner.is_some(), |named| named == self.incarnation);
        if !meant_for_us || self.partition.is_some_and(|ours| ours != message.partition) {
            return;
        }
        if matches!(message.order, Order::Fence { .. }) && self.epoch() < Some(message.epoch) {
            self.contact.owner_changed(self.owner.is_some());
            (self.owner, self.partition) = (Some((message.epoch, from)), Some(message.partition));
        }
        if self.epoch() != Some(message.epoch) {
            return;
        }
        match message.order {
            Order::Fence { call, stamp } => {
                self.contact.heard(stamp);
                let heartbeat = self.heartbeat(now);
                let report = Report { call, heartbeat, worker: self.worker, seats: self.seats.clone() };
                self.tell_owner(News::Report(report), out);
            }
            Order::Ack { stamp } => self.contact.heard(stamp),
            Order::Revoke { seat, serial } => self.revoke(seat, serial, out),
            Order::Clear { seat, serial } => self.clear(seat, serial, out),
            Order::Prepare { seat, serial, version } => self.prepare(seat, serial, version, now, out),
            Order::Release => self.release(now, out),
            Order::Recount { pool, round } => self.tell_owner(News::Recounted { pool, round }, out),
        }
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<HostEffect>) {
        self.contact.tick(now);
        let heartbeat = self.heartbeat(now);
        if heartbeat.complaining || self.owner.is_none() {
            out.push(HostEffect::Broadcast(self.envelope(News::Heartbeat(heartbeat))));
        } else {
            self.tell_owner(News::Heartbeat(heartbeat), out);
        }
    }

    pub fn link_lost(&mut self, placement: PlacementId) {
        if self.owner.is_some_and(|(_, owner)| owner == placement) {
            self.contact.link_lost();
        }
    }

    /// Says whether the machine could start another sandbox, if need be by evicting idle ones.
    pub fn set_room(&mut self, has_room: bool) {
        self.has_room = has_room;
    }

    pub fn set_backlogged(&mut self, backlogged: bool) {
        self.backlogged = backlogged;
    }

    /// Asks the owner for no more leases. Those that are on their way are still honoured.
    pub fn begin_stopping(&mut self) {
        self.stopping = true;
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.owner.map(|(epoch, _)| epoch)
    }

    pub fn seats(&self) -> &[SeatReport] {
        &self.seats
    }

    fn revoke(&mut self, number: SeatNumber, serial: Serial, out: &mut Vec<HostEffect>) {
        let Some(seat) = self.seats.get_mut(usize::from(number)) else { return };
        if seat.serial < serial && !matches!(seat.state, SeatState::Running { .. }) {
            seat.serial = serial;
            self.tell_free(number, out);
        }
    }

    fn prepare(
        &mut self,
        number: SeatNumber,
        serial: Serial,
        version: Arc<Version>,
        now: Time,
        out: &mut Vec<HostEffect>,
    ) {
        if !self.has_room {
            return self.revoke(number, serial, out);
        }
        let Some(seat) = self.seats.get_mut(usize::from(number)) else { return };
        if seat.serial < serial && !matches!(seat.state, SeatState::Running { .. }) {
            *seat = SeatReport { serial, state: SeatState::Idle { version: version.id, since: now } };
            out.push(HostEffect::Start(number, serial, version));
        }
    }

    fn clear(&mut self, number: SeatNumber, serial: Serial, out: &mut Vec<HostEffect>) {
        let Some(seat) = self.seats.get(usize::from(number)) else { return };
        if seat.serial == serial && matches!(seat.state, SeatState::Idle { .. }) {
            out.push(HostEffect::Stop(number));
            self.vacate(number, out);
        }
    }

    fn release(&mut self, now: Time, out: &mut Vec<HostEffect>) {
        if !self.running.is_empty() {
            return;
        }
        (self.owner, self.partition, self.contact) = (None, None, Contact::new(now));
        self.incarnation = Incarnation(self.incarnation.0.wrapping_add(1));
        for number in 0..self.seats.len() {
            self.clear(number as SeatNumber, self.seats[number].serial, out);
        }
    }

    fn heartbeat(&self, now: Time) -> Heartbeat {
        let complaining = self.contact.is_lost();
        Heartbeat {
            stamp: now,
            echo: self.contact.echo,
            complaining,
            has_room: self.has_room,
            backlogged: self.backlogged,
            stopping: self.stopping,
        }
    }

    fn tell_free(&self, seat: SeatNumber, out: &mut Vec<HostEffect>) {
        let SeatReport { serial, state } = self.seats[usize::from(seat)];
        let holds = if let SeatState::Idle { version, .. } = state { Some(version) } else { None };
        self.tell_owner(News::Free { seat, serial, holds }, out);
    }

    fn tell_owner(&self, news: News, out: &mut Vec<HostEffect>) {
        if let Some((_, owner)) = self.owner {
            out.push(HostEffect::Send(owner, self.envelope(news)));
        }
    }

    fn envelope(&self, news: News) -> FromHost {
        FromHost {
            host: self.id,
            incarnation: self.incarnation,
            partition: self.partition,
            epoch: self.epoch(),
            news,
        }
    }
}
