//! The worker's logical hosts: each one's side of the protocol, kept in step with what its seats hold.

use std::cell::RefCell;
use std::sync::Arc;

use lease::message::{FromWorker, Incarnation, Lease, Refusal, SeatNumber, SeatState, Serial, ToHost};
use lease::{HostEffect, Seating, Time};
use model::{HostId, Node, PlacementId, Version, VersionId};
use rustc_hash::FxHashMap;

use crate::backend::Sandbox;
use crate::now;
use crate::seat::Occupant;

pub struct Hosts<S>(RefCell<State<S>>);

/// Sends a message on the link to one placement node.
pub type Outbox = Box<dyn Fn(&FromWorker)>;

/// Begins a start that no invoke is waiting for.
pub type Starter<S> = Box<dyn Fn(HostId, SeatNumber, Serial, Arc<Version>) -> Option<Occupant<S>>>;

struct State<S> {
    starter: Starter<S>,
    hosts: FxHashMap<HostId, Host<S>>,
    placements: FxHashMap<PlacementId, Outbox>,
    effects: Vec<HostEffect>,
}

struct Host<S> {
    id: HostId,
    protocol: lease::Host,
    seats: Vec<Option<Occupant<S>>>,
}

impl<S: Sandbox> Hosts<S> {
    pub fn new(node: &Node, seats: u16, starter: Starter<S>) -> Self {
        let incarnation = Incarnation(rand::random());
        let host = |id| Host {
            id,
            protocol: lease::Host::new(id, incarnation, node.address, seats, now()),
            seats: (0..seats).map(|_| None).collect(),
        };
        let hosts = node.hosts.iter().map(|spec| (spec.id, host(spec.id))).collect();
        Self(RefCell::new(State { starter, hosts, placements: FxHashMap::default(), effects: Vec::new() }))
    }

    /// Admits a lease and gives it what the seat holds, with the host's word on whether it may run there.
    pub fn admit(
        &self,
        lease: &Lease,
        can_start: bool,
        now: Time,
    ) -> Result<(Seating, Option<Occupant<S>>), Refusal> {
        let admit = |host: &mut Host<S>, out: &mut _| {
            let seating = host.protocol.admit(lease, can_start, now, out)?;
            Ok((seating, host.seats[usize::from(lease.seat)].take()))
        };
        self.on_host(lease.host, admit).unwrap_or(Err(Refusal::Stale))
    }

    /// Ends an admitted lease, and leaves `occupant` in its seat.
    pub fn finish(&self, lease: &Lease, occupant: Option<Occupant<S>>) {
        self.on_host(lease.host, |host, out| {
            host.protocol.finish(lease.seat, occupant.as_ref().map(Occupant::version), now(), out);
            host.seats[usize::from(lease.seat)] = occupant;
        });
    }

    /// A start that was ordered ahead has ended, well or not.
    pub fn prepared(&self, host: HostId, seat: SeatNumber, serial: Serial, is_ready: bool) {
        self.on_host(host, |host, out| host.protocol.prepared(seat, serial, is_ready, out));
    }

    pub fn handle(&self, from: PlacementId, message: ToHost) {
        self.on_host(message.host, |host, out| host.protocol.handle(from, message, now(), out));
    }

    pub fn tick(&self, has_room: bool, is_backlogged: bool) {
        let now = now();
        self.on_every_host(|host, out| {
            host.protocol.set_room(has_room);
            host.protocol.set_backlogged(is_backlogged);
            host.protocol.tick(now, out);
        });
    }

    pub fn begin_stopping(&self) {
        self.on_every_host(|host, _| host.protocol.begin_stopping());
    }

    pub fn link_made(&self, placement: PlacementId, outbox: Outbox) {
        self.0.borrow_mut().placements.insert(placement, outbox);
    }

    pub fn link_lost(&self, placement: PlacementId) {
        self.0.borrow_mut().placements.remove(&placement);
        self.on_every_host(|host, _| host.protocol.link_lost(placement));
    }

    pub fn ids(&self) -> Vec<HostId> {
        self.0.borrow().hosts.keys().copied().collect()
    }

    /// Empties the seats whose sandboxes have died, or have failed an init that nobody was waiting for.
    pub fn bury_the_dead(&self, host: HostId) {
        self.on_host(host, |host, out| {
            for (number, seat) in (0..).zip(&mut host.seats) {
                *seat = seat.take().and_then(Occupant::if_usable);
                if seat.is_none() {
                    host.protocol.vacate(number, out);
                }
            }
        });
    }

    /// The seats with idle sandboxes, longest idle first.
    pub fn idle(&self) -> Vec<(Time, HostId, SeatNumber)> {
        let mut idle = Vec::new();
        for (&id, host) in &self.0.borrow().hosts {
            for (number, seat) in (0..).zip(host.protocol.seats()) {
                if let SeatState::Idle { since, .. } = seat.state {
                    idle.push((since, id, number));
                }
            }
        }
        idle.sort_unstable();
        idle
    }

    /// Takes an idle sandbox of this version from any seat, and leaves `instead` there.
    pub fn trade_for_idle(
        &self,
        wanted: VersionId,
        instead: impl FnOnce() -> Option<Occupant<S>>,
    ) -> Option<S> {
        let (host, number, sandbox) = self.0.borrow_mut().hosts.values_mut().find_map(|host| {
            let (number, sandbox) = host.take_idle(wanted)?;
            Some((host.id, number, sandbox))
        })?;
        self.on_host(host, |host, out| {
            let occupant = instead();
            host.protocol.swap(number, occupant.as_ref().map(Occupant::version), out);
            host.seats[usize::from(number)] = occupant;
        });
        Some(sandbox)
    }

    /// Empties a seat, unless a run is using it, and returns what it held.
    pub fn evict(&self, host: HostId, seat: SeatNumber) -> Option<Occupant<S>> {
        self.on_host(host, |host, out| {
            host.protocol.vacate(seat, out);
            host.seats[usize::from(seat)].take()
        })?
    }

    fn on_host<T>(
        &self,
        id: HostId,
        step: impl FnOnce(&mut Host<S>, &mut Vec<HostEffect>) -> T,
    ) -> Option<T> {
        let State { starter, hosts, placements, effects } = &mut *self.0.borrow_mut();
        let host = hosts.get_mut(&id)?;
        let result = step(host, effects);
        host.carry_out(effects, placements, starter);
        Some(result)
    }

    fn on_every_host(&self, step: impl Fn(&mut Host<S>, &mut Vec<HostEffect>)) {
        let State { starter, hosts, placements, effects } = &mut *self.0.borrow_mut();
        for host in hosts.values_mut() {
            step(host, effects);
            host.carry_out(effects, placements, starter);
        }
    }
}

impl<S: Sandbox> Host<S> {
    fn take_idle(&mut self, wanted: VersionId) -> Option<(SeatNumber, S)> {
        for ((number, report), seat) in (0..).zip(self.protocol.seats()).zip(&mut self.seats) {
            if matches!(report.state, SeatState::Idle { version, .. } if version == wanted) {
                match seat.take().and_then(Occupant::if_usable) {
                    Some(Occupant::Ready(_, sandbox)) => return Some((number, sandbox)),
                    other => *seat = other,
                }
            }
        }
        None
    }

    fn carry_out(
        &mut self,
        effects: &mut Vec<HostEffect>,
        placements: &FxHashMap<PlacementId, Outbox>,
        starter: &Starter<S>,
    ) {
        for effect in effects.drain(..) {
            match effect {
                HostEffect::Send(to, message) => {
                    if let Some(send) = placements.get(&to) {
                        send(&FromWorker::Host(message));
                    }
                }
                HostEffect::Broadcast(message) => {
                    let message = FromWorker::Host(message);
                    placements.values().for_each(|send| send(&message));
                }
                HostEffect::Start(seat, serial, version) => {
                    self.seats[usize::from(seat)] = starter(self.id, seat, serial, version);
                }
                HostEffect::Stop(seat) => self.seats[usize::from(seat)] = None,
            }
        }
    }
}
