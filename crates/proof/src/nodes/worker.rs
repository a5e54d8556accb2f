//! A worker that runs the real [`Scheduler`], and keeps the promises listed on it but no more than those: its
//! sandboxes run on while it is stopped or dead, and its guard is as late as it may be.

use std::collections::BTreeMap;
use std::time::Duration;

use lease::time::{GUARD_GRACE, HEARTBEAT, KILL_TIME};
use lease::tuning::PERMIT_REQUEST_TIMEOUT;
use lease::{HeldPermit, Time};
use model::{Outcome, PlacementId, VersionId};
use protocol::*;
use scheduler::{Failure, RunEnd, SandboxId, Scheduler, SchedulerConfig, Seat, WorkerEffect};

use super::sandboxes::Sandbox;
use crate::judge::{CallId, Promise};
use crate::world::{Event, Node, Packet, Port, World};

#[derive(Clone, Debug, Hash)]
pub struct Worker {
    pub scheduler: Scheduler,
    /// With the templates, and those that are still starting.
    pub sandboxes: BTreeMap<SandboxId, Sandbox>,
    jobs: BTreeMap<Seat, Job>,
}

#[derive(Clone, Debug, Hash)]
struct Job {
    caller: Port,
    run: Run,
    /// On the worker's clock.
    arrived: Time,
    sandbox: Option<SandboxId>,
    phase: Phase,
    permit: HeldPermit,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    NotBegun,
    /// It has asked for its permit to be renewed, and is refused if it is tended before that.
    Asking,
    Running,
    /// It has timed out, and its code is still running.
    Dying,
    Answered,
    Killed,
}

impl Worker {
    /// Whether it is running or waiting for a sandbox.
    pub fn has_invoke_of(&self, version: VersionId) -> bool {
        self.jobs.values().any(|job| job.run.lease.version == version)
    }
}

impl World {
    pub fn start_worker(&mut self, index: u16) {
        let node = Node::Worker(index);
        self.kill_sandboxes(node);
        self.agenda.cancel_all(
            |event| matches!(event, Event::GuardFires(at, _) | Event::WorkerTends(at, _) if at == node),
        );
        let config = SchedulerConfig {
            address: self.setup.address_of(node),
            zone: self.setup.zone_of(node),
            incarnation: Incarnation(self.machines[&node].lives << 32),
            hosts: self.setup.hosts_of(node).iter().map(|spec| spec.id).collect(),
            seats_per_host: self.setup.seats,
            start_permits: self.setup.start_permits,
            cloned_languages: self.setup.cloned_languages.clone(),
        };
        let scheduler = Scheduler::new(config, self.clock(node));
        self.workers.insert(node, Worker { scheduler, sandboxes: BTreeMap::new(), jobs: BTreeMap::new() });
        self.read_memory(node);
        self.after(HEARTBEAT, Event::Tick(node));
    }

    pub fn worker_ticks(&mut self, node: Node) {
        self.after(HEARTBEAT, Event::Tick(node));
        self.tend_watchdog(node);
        self.count_sandboxes(node);
        self.look_after_sandboxes(node);
        self.schedule(node, |scheduler, now, out| scheduler.tick(Duration::ZERO, now, out));
        self.workers[&node].scheduler.assert_consistent();
    }

    pub fn worker_receives(&mut self, port: Port, packet: Packet) {
        let placement = PlacementId(port.peer.index());
        match (port.peer, packet) {
            (Node::Placement(_), Packet::Closed) => self.worker(port.node).scheduler.link_lost(placement),
            (_, Packet::Opened) => {}
            (_, Packet::Closed) => self.end_asking(port, |_| true, false),
            (_, Packet::WorkerRequest(WorkerRequest::MayStart(ticket, is_renewed))) => {
                self.end_asking(port, |asked| asked == ticket, is_renewed)
            }
            (_, Packet::ToHost(message)) => self.obey_owner(port.node, placement, message),
            (_, Packet::WorkerRequest(WorkerRequest::Ping)) => self.send(port, Packet::Reply(Reply::Ready)),
            (_, Packet::WorkerRequest(WorkerRequest::Run(run))) => self.admit(port, *run),
            (peer, packet) => unreachable!("{peer} sent {packet:?} to {}", port.node),
        }
    }

    pub fn worker_tends(&mut self, node: Node, seat: Seat) {
        let Job { caller, run, arrived, sandbox, phase, permit } = self.workers[&node].jobs[&seat].clone();
        let (ticket, call, id) =
            (run.ticket, CallId::of(run.ticket), sandbox.expect("it has been given one"));
        let sandbox = self.workers[&node].sandboxes[&id];
        let times_out = self.when(node, run.deadline(arrived));
        let has_lapsed = self.clock(node) >= self.workers[&node].scheduler.expiry(&run.lease);
        let (reply, end) = match phase {
            Phase::NotBegun if sandbox.is_dead => {
                self.job(node, seat).sandbox = None;
                return self
                    .schedule(node, |scheduler, now, out| scheduler.replace(&run, id, arrived, now, out));
            }
            Phase::NotBegun if self.now >= times_out || run.is_too_late(arrived, self.clock(node)) => {
                (Reply::Refused(ticket, Refusal::Expired), RunEnd::Reusable)
            }
            Phase::NotBegun if has_lapsed => (Reply::Refused(ticket, Refusal::Expired), RunEnd::Reusable),
            Phase::NotBegun if permit.start_by(self.clock(node)).is_none() => {
                let (now, job) = (self.clock(node), self.job(node, seat));
                job.phase = Phase::Asking;
                let request = Reply::AskToStart(ticket, job.permit.request(now));
                self.send(caller, Packet::Reply(request));
                let gives_up = self.when(node, run.deadline(arrived).min(now + PERMIT_REQUEST_TIMEOUT));
                return self.agenda.set(Event::WorkerTends(node, seat), gives_up);
            }
            Phase::Asking => (Reply::Refused(ticket, Refusal::Expired), RunEnd::Reusable),
            Phase::NotBegun => {
                self.set_guard(node, &run.lease);
                self.note(node, format_args!("{call} runs version {}", sandbox.version));
                self.judge.started(call, &run.lease, sandbox.version, self.now);
                self.sandbox(node, id).has_run = self.setup.memory.is_some();
                self.enter(node, seat, Phase::Running);
                self.after(self.judge.call(call).runs_for, Event::HandlerAnswers(node, seat));
                return self.agenda.set(Event::WorkerTends(node, seat), times_out);
            }
            Phase::Running => {
                self.agenda.cancel(Event::HandlerAnswers(node, seat));
                self.judge.timed_out(call, self.now);
                self.job(node, seat).phase = Phase::Dying;
                return self.after(self.setup.time_to_die, Event::WorkerTends(node, seat));
            }
            Phase::Dying => {
                self.sandbox(node, id).is_dead = true;
                self.judge.killed(call);
                (Reply::Done(ticket, Outcome::timed_out(Default::default(), 0)), RunEnd::TimedOut)
            }
            Phase::Answered if sandbox.is_dead => {
                (Reply::Done(ticket, Outcome::success(Default::default())), RunEnd::Broken)
            }
            Phase::Answered => (Reply::Done(ticket, Outcome::success(Default::default())), RunEnd::Reusable),
            Phase::Killed => {
                (Reply::Done(ticket, Outcome::unknown("Its sandbox was killed")), RunEnd::Broken)
            }
        };
        let now = self.now;
        self.sandbox(node, id).used_at = now;
        self.remove_job(node, seat);
        self.schedule(node, |scheduler, now, out| scheduler.finish(&run.lease, id, end, now, out));
        self.send(caller, Packet::Reply(reply));
    }

    fn end_asking(&mut self, caller: Port, is_meant: impl Fn(Ticket) -> bool, is_renewed: bool) {
        let asks = |job: &Job| job.caller == caller && job.phase == Phase::Asking && is_meant(job.run.ticket);
        let seats =
            self.workers[&caller.node].jobs.iter().filter(|(_, job)| asks(job)).map(|(&seat, _)| seat);
        for seat in seats.collect::<Vec<_>>() {
            if is_renewed {
                let job = self.job(caller.node, seat);
                job.permit.renew();
                job.phase = Phase::NotBegun;
            }
            self.after(Duration::ZERO, Event::WorkerTends(caller.node, seat));
        }
    }

    pub fn handler_answers(&mut self, node: Node, seat: Seat) {
        let call = self.enter(node, seat, Phase::Answered);
        self.note(node, format_args!("{call} has answered"));
        self.judge.finished(call);
    }

    fn kill_forfeited_runs(&mut self, node: Node) {
        let Worker { jobs, scheduler, .. } = &self.workers[&node];
        let forfeited =
            jobs.values().filter(|job| job.phase == Phase::Running && scheduler.is_forfeited(&job.run.lease));
        for id in forfeited.filter_map(|job| job.sandbox).collect::<Vec<_>>() {
            if !self.machines[&node].has_been_frozen {
                self.judge.condemn(
                    Promise::NoRunCutShort,
                    format!("{node} forfeited a run, though its clock is right"),
                );
            }
            self.kill_sandbox(node, id);
        }
    }

    fn tend_watchdog(&mut self, node: Node) {
        self.kill_forfeited_runs(node);
        let is_renewable = |job: &&Job| {
            !matches!(job.phase, Phase::NotBegun | Phase::Asking)
                && job.run.lease.renew_by < job.run.lease.end
        };
        let jobs = self.workers[&node].jobs.values().filter(is_renewable);
        for (lease, id) in jobs.filter_map(|job| Some((job.run.lease, job.sandbox?))).collect::<Vec<_>>() {
            if (self.set_guard(node, &lease)..lease.end).contains(&self.clock(node)) {
                self.note(node, format_args!("the lease of {:?} has lapsed", Seat::of(&lease)));
                self.judge.lapsed_leases += 1;
                self.kill_sandbox(node, id);
            }
        }
    }

    /// Returns the lease's expiry.
    fn set_guard(&mut self, node: Node, lease: &Lease) -> Time {
        let expiry = self.workers[&node].scheduler.expiry(lease);
        let killed_at = self.when(node, expiry + GUARD_GRACE + KILL_TIME);
        self.agenda.set(Event::GuardFires(node, Seat::of(lease)), killed_at);
        expiry
    }

    pub fn guard_fires(&mut self, node: Node) {
        self.note(node, format_args!("the guard kills every sandbox"));
        self.kill_sandboxes(node);
    }

    pub fn kill_sandboxes(&mut self, node: Node) {
        let ids = self.workers.get(&node).map(|worker| worker.sandboxes.keys().copied().collect::<Vec<_>>());
        ids.into_iter().flatten().for_each(|id| self.kill_sandbox(node, id));
    }

    /// Steps a worker's scheduler, and carries out its effects.
    pub(super) fn schedule<T>(
        &mut self,
        node: Node,
        step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>) -> T,
    ) -> T {
        let (now, mut effects) = (self.clock(node), Vec::new());
        let result = step(&mut self.worker(node).scheduler, now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_scheduler(node, effect));
        result
    }

    pub(super) fn worker(&mut self, node: Node) -> &mut Worker {
        self.workers.get_mut(&node).expect("it has started")
    }

    pub(super) fn seat_using(&self, node: Node, id: SandboxId) -> Option<Seat> {
        self.workers[&node].jobs.iter().find(|(_, job)| job.sandbox == Some(id)).map(|(&seat, _)| seat)
    }

    fn obey_scheduler(&mut self, node: Node, effect: WorkerEffect) {
        match effect {
            WorkerEffect::Send(to, news) => self.send_to(node, Node::Placement(to.0), Packet::FromHost(news)),
            WorkerEffect::Broadcast(news) => {
                for to in self.setup.placement_nodes() {
                    self.send_to(node, to, Packet::FromHost(news.clone()));
                }
            }
            WorkerEffect::Fetch(version) => {
                let delay = self.luck.span(&[20]);
                self.after(delay, Event::CodeArrives(node, version.id));
            }
            WorkerEffect::Start { id, version, template, is_prewarm } => {
                self.judge.cold_starts += u32::from(!is_prewarm);
                self.begin_sandbox(node, id, version.id, template);
            }
            WorkerEffect::BuildTemplate { id, version } => {
                self.begin_sandbox(node, id, version.id, None);
                self.sandbox(node, id).is_template = true;
            }
            WorkerEffect::Destroy(id, reason) => self.destroy_sandbox(node, id, reason),
            WorkerEffect::Kill(id) => {
                self.kill_sandbox(node, id);
                if !self.sandbox(node, id).is_ready {
                    self.after(Duration::ZERO, Event::InitEnds(node, id));
                }
            }
            WorkerEffect::Assign(seat, id, _) => self.assign(node, seat, id),
            WorkerEffect::Fail(seat, failure) => {
                let Job { caller, run, .. } = self.remove_job(node, seat);
                let reply = match failure {
                    Failure::Refused(refusal) => Reply::Refused(run.ticket, refusal),
                    Failure::Init(outcome) => Reply::Done(run.ticket, outcome),
                    Failure::InitTooSlow { .. } => {
                        Reply::Done(run.ticket, Outcome::timed_out(Default::default(), 0))
                    }
                };
                self.send(caller, Packet::Reply(reply));
            }
        }
    }

    fn admit(&mut self, caller: Port, run: Run) {
        let (node, seat) = (caller.node, Seat::of(&run.lease));
        self.judge.presented(&run.lease);
        let (arrived, mut effects) = (self.clock(node), Vec::new());
        let admitted = self.worker(node).scheduler.admit(&run, arrived, &mut effects);
        let ticket = run.ticket;
        if admitted.is_ok() {
            let job = Job {
                permit: HeldPermit::of(&run),
                caller,
                run,
                arrived,
                sandbox: None,
                phase: Phase::NotBegun,
            };
            if self.worker(node).jobs.insert(seat, job).is_some() {
                self.judge.condemn(Promise::OneRunASandbox, format!("{seat:?} was given a second run"));
            }
        }
        effects.into_iter().for_each(|effect| self.obey_scheduler(node, effect));
        match admitted {
            Ok(Some(id)) => self.assign(node, seat, id),
            Ok(None) => {}
            Err(refusal) => self.send(caller, Packet::Reply(Reply::Refused(ticket, refusal))),
        }
    }

    fn assign(&mut self, node: Node, seat: Seat, id: SandboxId) {
        let sandbox = self.workers[&node].sandboxes[&id];
        if self.seat_using(node, id).is_some() || sandbox.is_template || !sandbox.is_ready {
            self.judge.condemn(
                Promise::OneRunASandbox,
                format!("{seat:?} was given {sandbox:?}, which is not idle"),
            );
        }
        self.job(node, seat).sandbox = Some(id);
        let delay = self.luck.up_to(Duration::from_micros(100));
        self.after(delay, Event::WorkerTends(node, seat));
    }

    fn kill_sandbox(&mut self, node: Node, id: SandboxId) {
        self.sandbox(node, id).is_dead = true;
        if let Some(seat) = self.seat_using(node, id)
            && matches!(self.job(node, seat).phase, Phase::Running | Phase::Dying)
        {
            self.agenda.cancel(Event::HandlerAnswers(node, seat));
            let call = self.enter(node, seat, Phase::Killed);
            self.judge.killed(call);
        }
    }

    /// The worker learns of a run's end as soon as it is able to.
    fn enter(&mut self, node: Node, seat: Seat, phase: Phase) -> CallId {
        if phase != Phase::Running && self.machines[&node].is_up {
            self.after(Duration::ZERO, Event::WorkerTends(node, seat));
        }
        let job = self.job(node, seat);
        job.phase = phase;
        CallId::of(job.run.ticket)
    }

    fn remove_job(&mut self, node: Node, seat: Seat) -> Job {
        self.agenda.cancel(Event::HandlerAnswers(node, seat));
        self.agenda.cancel(Event::GuardFires(node, seat));
        self.worker(node).jobs.remove(&seat).expect("the seat has a job")
    }

    fn job(&mut self, node: Node, seat: Seat) -> &mut Job {
        self.worker(node).jobs.get_mut(&seat).expect("the seat has a job")
    }
}
