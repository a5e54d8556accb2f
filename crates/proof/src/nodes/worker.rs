//! A worker that keeps the promises listed on [`Host`], and no more than those: its sandboxes run on while
//! it is stopped or dead, and its guard is as late as it may be.

use std::collections::BTreeMap;
use std::time::Duration;

use lease::message::*;
use lease::time::{GUARD_GRACE, HEARTBEAT, KILL_TIME};
use lease::{Host, HostEffect, Seating, Time};
use model::{HostId, Outcome, PlacementId, VersionId};

use crate::judge::{CallId, Promise};
use crate::world::{Event, Node, Packet, Port, World};

pub type Place = (HostId, SeatNumber);

#[derive(Clone, Debug, Default, Hash)]
pub struct Worker {
    pub hosts: BTreeMap<HostId, Host>,
    /// What each sandbox runs, and when it was last used.
    pub sandboxes: BTreeMap<Place, (VersionId, Time)>,
    jobs: BTreeMap<Place, Job>,
}

#[derive(Clone, Debug, Hash)]
struct Job {
    caller: Port,
    ticket: Ticket,
    lease: Lease,
    times_out: Time,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    Starting,
    Running,
    Answered,
    Killed,
}

impl World {
    pub fn start_worker(&mut self, index: u16) {
        let node = Node::Worker(index);
        self.kill_sandboxes(node);
        self.agenda.cancel_all(
            |event| matches!(event, Event::GuardFires(at, _) | Event::WorkerTends(at, _) | Event::InitEnds(at, ..) if at == node),
        );
        let incarnation = Incarnation(self.machines[&node].lives << 32);
        let host = |id| Host::new(id, incarnation, node.address(), self.setup.seats, self.clock(node));
        let hosts = self.setup.hosts_of(node).iter().map(|spec| (spec.id, host(spec.id))).collect();
        self.workers.insert(node, Worker { hosts, ..Worker::default() });
        self.after(HEARTBEAT, Event::Tick(node));
    }

    pub fn worker_ticks(&mut self, node: Node) {
        self.after(HEARTBEAT, Event::Tick(node));
        let has_room = self.machines[&node].crowded_until <= self.now;
        for host in self.setup.hosts_of(node) {
            self.host(host.id, |host, _, _| host.set_room(has_room));
            self.host(host.id, Host::tick);
        }
    }

    pub fn worker_receives(&mut self, port: Port, packet: Packet) {
        let placement = PlacementId(port.peer.index());
        match (port.peer, packet) {
            (Node::Placement(_), Packet::Closed) => {
                self.worker(port.node).hosts.values_mut().for_each(|host| host.link_lost(placement))
            }
            (_, Packet::Opened | Packet::Closed) => {}
            (_, Packet::ToHost(message)) => {
                self.host(message.host, |host, now, out| host.handle(placement, message, now, out))
            }
            (_, Packet::Errand(Errand::Offer)) => self.send(port, Packet::Reply(Reply::Ready)),
            (_, Packet::Errand(Errand::Run(run))) => self.admit(port, &run),
            (peer, packet) => unreachable!("{peer} sent {packet:?} to {}", port.node),
        }
    }

    pub fn worker_tends(&mut self, node: Node, place: Place) {
        let Job { ticket, lease, times_out, phase, .. } = self.workers[&node].jobs[&place];
        let (call, sandbox) = (CallId::of(ticket), self.workers[&node].sandboxes.get(&place).copied());
        let reply = match (phase, sandbox) {
            (Phase::Starting, None) => Reply::Refused(ticket, Refusal::Gone),
            (Phase::Starting, _) if self.now >= times_out => Reply::Refused(ticket, Refusal::Expired),
            (Phase::Starting, Some((version, _))) => {
                self.note(node, format_args!("{call} runs version {version}"));
                self.judge.started(call, &lease, version);
                self.enter(node, place, Phase::Running);
                self.after(self.judge.call(call).runs_for, Event::HandlerAnswers(node, place));
                return self.agenda.set(Event::WorkerTends(node, place), times_out);
            }
            (Phase::Running, _) => {
                self.worker(node).sandboxes.remove(&place);
                self.judge.timed_out(call, self.now);
                Reply::Done(ticket, Outcome::timed_out(Default::default(), 0))
            }
            (Phase::Answered, _) => Reply::Done(ticket, Outcome::success(Default::default())),
            (Phase::Killed, _) => Reply::Done(ticket, Outcome::unknown("Its sandbox was killed")),
        };
        self.finish(node, place, reply);
    }

    /// Of a sandbox that was started ahead.
    pub fn init_ends(&mut self, node: Node, place: Place, serial: Serial) {
        let is_ready = !self.luck.percent(self.setup.weather.failed_start_percent);
        let worker = self.worker(node);
        if !is_ready && worker.hosts[&place.0].seats()[usize::from(place.1)].serial == serial {
            worker.sandboxes.remove(&place);
        }
        self.host(place.0, |host, _, out| host.prepared(place.1, serial, is_ready, out));
    }

    pub fn handler_answers(&mut self, node: Node, place: Place) {
        let call = self.enter(node, place, Phase::Answered);
        self.note(node, format_args!("{call} has answered"));
        self.judge.finished(call);
    }

    pub fn guard_fires(&mut self, node: Node) {
        self.note(node, format_args!("the guard kills every sandbox"));
        self.kill_sandboxes(node);
    }

    pub fn kill_sandboxes(&mut self, node: Node) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        worker.sandboxes.clear();
        let running = worker.jobs.iter().filter(|(_, job)| job.phase == Phase::Running);
        for place in running.map(|(&place, _)| place).collect::<Vec<_>>() {
            self.agenda.cancel(Event::HandlerAnswers(node, place));
            let call = self.enter(node, place, Phase::Killed);
            self.judge.killed(call);
        }
    }

    pub fn evict(&mut self, node: Node) {
        let Some(worker) = self.workers.get(&node).filter(|_| self.is_running(node)) else { return };
        if let Some(&(host, seat)) = worker.sandboxes.keys().find(|place| !worker.jobs.contains_key(place)) {
            self.worker(node).sandboxes.remove(&(host, seat));
            self.host(host, |host, _, out| host.vacate(seat, out));
        }
    }

    fn admit(&mut self, caller: Port, run: &Run) {
        let Run { ticket, lease, budget, .. } = *run;
        let (node, place) = (caller.node, (lease.host, lease.seat));
        self.judge.presented(&lease);
        let admitted =
            self.host(lease.host, |host, now, out| host.admit(&lease, run.start.is_some(), now, out));
        let seating = match admitted {
            Ok(seating) => seating,
            Err(refusal) => return self.send(caller, Packet::Reply(Reply::Refused(ticket, refusal))),
        };
        let times_out = self.when(node, lease.end.min(self.clock(node) + budget));
        let job = Job { caller, ticket, lease, times_out, phase: Phase::Starting };
        if self.worker(node).jobs.insert(place, job).is_some() {
            self.judge.condemn(Promise::OneRunASandbox, format!("{place:?} was given a second run"));
        }
        let killed_at = self.when(node, lease.end + GUARD_GRACE + KILL_TIME);
        self.agenda.set(Event::GuardFires(node, place), killed_at);

        let mut delay = self.luck.up_to(Duration::from_micros(100));
        if seating == Seating::Cold {
            if self.luck.percent(self.setup.weather.failed_start_percent) {
                // It may fail before it has destroyed the sandbox in its way.
                if self.luck.percent(50) {
                    self.worker(node).sandboxes.remove(&place);
                }
                return self.finish(node, place, Reply::Refused(ticket, Refusal::StartFailed));
            }
            let sandbox = (run.start.as_ref().expect("a cold lease brings its version").id, self.now);
            self.worker(node).sandboxes.insert(place, sandbox);
            self.judge.cold_starts += 1;
            delay = self.luck.span(&[100]);
        }
        self.after(delay, Event::WorkerTends(node, place));
    }

    /// The worker learns of a run's end as soon as it is able to.
    fn enter(&mut self, node: Node, place: Place, phase: Phase) -> CallId {
        if phase != Phase::Running && self.machines[&node].is_up {
            self.after(Duration::ZERO, Event::WorkerTends(node, place));
        }
        let job = self.worker(node).jobs.get_mut(&place).expect("the place has a job");
        job.phase = phase;
        CallId::of(job.ticket)
    }

    fn finish(&mut self, node: Node, place: Place, reply: Reply) {
        self.agenda.cancel(Event::HandlerAnswers(node, place));
        self.agenda.cancel(Event::GuardFires(node, place));
        let (now, worker) = (self.now, self.worker(node));
        let job = worker.jobs.remove(&place).expect("the place has a job");
        let holds = worker.sandboxes.get_mut(&place).map(|(version, used_at)| {
            *used_at = now;
            *version
        });
        self.host(place.0, |host, now, out| host.finish(place.1, holds, now, out));
        self.send(job.caller, Packet::Reply(reply));
    }

    /// Steps a host's state machine, and carries out its effects.
    fn host<T>(&mut self, id: HostId, step: impl FnOnce(&mut Host, Time, &mut Vec<HostEffect>) -> T) -> T {
        let node = self.setup.worker_of(id);
        let (now, mut effects) = (self.clock(node), Vec::new());
        let result =
            step(self.worker(node).hosts.get_mut(&id).expect("it is this worker's"), now, &mut effects);
        for effect in effects {
            match effect {
                HostEffect::Send(to, news) => {
                    self.send_to(node, Node::Placement(to.0), Packet::FromHost(news))
                }
                HostEffect::Broadcast(news) => {
                    for to in self.setup.placement_nodes() {
                        self.send_to(node, to, Packet::FromHost(news.clone()));
                    }
                }
                HostEffect::Start(seat, serial, version) => {
                    let sandbox = (version.id, self.now);
                    self.worker(node).sandboxes.insert((id, seat), sandbox);
                    let init = self.luck.span(&[100]);
                    self.after(init, Event::InitEnds(node, (id, seat), serial));
                }
                HostEffect::Stop(seat) => {
                    if let Some((version, used_at)) = self.worker(node).sandboxes.remove(&(id, seat))
                        && self.now - used_at < lease::time::at_least(self.setup.keep_alive)
                    {
                        self.judge.stopped_early(id, version);
                    }
                }
            }
        }
        result
    }

    fn worker(&mut self, node: Node) -> &mut Worker {
        self.workers.get_mut(&node).expect("it has started")
    }
}
