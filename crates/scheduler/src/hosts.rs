//! A worker's logical hosts. Their messages become the worker's effects.

use lease::Time;
use lease::host::{Host, HostEffect};
use lease::table::Table;
use model::{HostId, PlacementId};
use protocol::*;

use crate::{SchedulerConfig, WorkerEffect};

/// One seat of one of this worker's hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat {
    pub host: HostId,
    pub number: SeatNumber,
}

impl Seat {
    pub fn of(lease: &Lease) -> Self {
        Self { host: lease.host, number: lease.seat }
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Hosts {
    hosts: Table<HostId, Host>,
    /// Empty between calls. It is kept so that a warm invoke allocates nothing.
    effects: Vec<HostEffect>,
}

impl Hosts {
    pub fn new(config: &SchedulerConfig, now: Time) -> Self {
        let mut hosts = Table::default();
        for &id in &config.hosts {
            hosts.insert(
                id,
                Host::new(id, config.incarnation, config.address, config.zone, config.seats_per_host, now),
            );
        }
        Self { hosts, effects: Vec::new() }
    }

    pub fn admit(
        &mut self,
        lease: &Lease,
        deadline: Time,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> Result<SeatState, Refusal> {
        let host = self.hosts.get_mut(&lease.host).ok_or(Refusal::Stale)?;
        let admitted = host.admit(lease, deadline, now, &mut self.effects);
        self.pass_on_messages(out);
        admitted
    }

    pub fn expiry(&self, lease: &Lease) -> Time {
        if lease.end <= lease.renew_by { lease.end } else { self.hosts[&lease.host].expiry(lease) }
    }

    pub fn is_forfeited(&self, lease: &Lease) -> bool {
        self.hosts[&lease.host].is_forfeited(lease)
    }

    pub fn answer_recounts(&mut self, host: HostId, now: Time, out: &mut Vec<WorkerEffect>) {
        self.step(host, out, |host, effects| host.answer_recounts(now, effects));
    }

    pub fn finish(&mut self, seat: Seat, holds: SeatState, now: Time, out: &mut Vec<WorkerEffect>) {
        self.step(seat.host, out, |host, effects| host.finish(seat.number, holds, now, effects));
    }

    pub fn relabel(&mut self, seat: Seat, holds: SeatState, now: Time, out: &mut Vec<WorkerEffect>) {
        self.step(seat.host, out, |host, effects| host.relabel(seat.number, holds, now, effects));
    }

    pub fn tell_owner(&mut self, host: HostId, news: HostEvent, out: &mut Vec<WorkerEffect>) {
        self.step(host, out, |host, effects| host.tell_owner(news, effects));
    }

    pub fn tell_owners(&mut self, news: &HostEvent, out: &mut Vec<WorkerEffect>) {
        self.hosts.values().for_each(|host| host.tell_owner(news.clone(), &mut self.effects));
        self.pass_on_messages(out);
    }

    /// Returns what the order requires of the pools.
    pub fn handle(
        &mut self,
        from: PlacementId,
        message: ToHost,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> Vec<HostEffect> {
        self.step(message.host, out, |host, effects| host.handle(from, message, now, effects))
    }

    pub fn tick(&mut self, capacity: Capacity, now: Time, out: &mut Vec<WorkerEffect>) {
        for host in self.hosts.values_mut() {
            host.tick(capacity, now, &mut self.effects);
        }
        self.pass_on_messages(out);
    }

    pub fn link_lost(&mut self, placement: PlacementId) {
        self.hosts.values_mut().for_each(|host| host.link_lost(placement));
    }

    pub fn begin_stopping(&mut self) {
        self.hosts.values_mut().for_each(Host::begin_stopping);
    }

    pub fn would_be_charged(&self) -> bool {
        self.hosts.values().any(|host| host.would_be_charged)
    }

    pub fn seats(&self, host: HostId) -> &[SeatReport] {
        self.hosts.get(&host).map_or(&[], Host::seats)
    }

    pub fn all_seats(&self) -> impl Iterator<Item = &SeatReport> {
        self.hosts.values().flat_map(Host::seats)
    }

    fn step(
        &mut self,
        host: HostId,
        out: &mut Vec<WorkerEffect>,
        step: impl FnOnce(&mut Host, &mut Vec<HostEffect>),
    ) -> Vec<HostEffect> {
        if let Some(host) = self.hosts.get_mut(&host) {
            step(host, &mut self.effects);
        }
        self.pass_on_messages(out)
    }

    /// Returns the effects that are not messages.
    fn pass_on_messages(&mut self, out: &mut Vec<WorkerEffect>) -> Vec<HostEffect> {
        let mut others = Vec::new();
        for effect in self.effects.drain(..) {
            match effect {
                HostEffect::Send(to, message) => out.push(WorkerEffect::Send(to, message)),
                HostEffect::Broadcast(message) => out.push(WorkerEffect::Broadcast(message)),
                other => others.push(other),
            }
        }
        others
    }
}
