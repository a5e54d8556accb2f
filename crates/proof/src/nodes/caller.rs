//! A front-end's invoker: it follows the highest epoch, and takes each [`Call`] through its steps.

use std::collections::BTreeMap;
use std::time::Duration;

use lease::{AcquireWindow, Admission, Budget, Call, CallEvent, IssuedPermit, Reach, Step, Time};
use model::{AuthContext, Epoch, InvokeError, PartitionId};
use protocol::*;

use super::hedge::Hedged;
use crate::judge::CallId;
use crate::world::{Event, Name, Node, Packet, Port, World};

#[derive(Clone, Debug, Default, Hash)]
pub struct Caller {
    owners: BTreeMap<PartitionId, (Epoch, Node)>,
    windows: BTreeMap<PartitionId, AcquireWindow>,
    /// The calls that have a slot, and in which window.
    slots: BTreeMap<CallId, PartitionId>,
    pub(super) reach: BTreeMap<Node, Reach>,
    pub(super) calls: BTreeMap<CallId, OpenCall>,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct OpenCall {
    pub protocol: Call,
    name: Name,
    pass: AuthContext,
    /// That of its latest acquire or run.
    ticket: Ticket,
    waits_for: Wait,
    /// That of the run that it has sent, until the worker has refused it or said how it ended.
    pub permit: IssuedPermit,
    /// While it waits for a run that may be run again.
    pub hedged: Option<Hedged>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Wait {
    Pause {
        until: Time,
    },
    Window,
    /// With the node that was asked, if any could be.
    Owner(Option<Node>),
    Ping(Node),
    Run(Node),
    PermitsToExpire,
}

impl Caller {
    pub fn awaits_run_on(&self, worker: Node) -> bool {
        self.calls.values().any(|call| call.waits_for == Wait::Run(worker))
    }
}

impl OpenCall {
    pub fn second_run(&self, second: CallId, first_is_under_way: bool, now: Time) -> (Self, Step) {
        let (protocol, step) = self.protocol.second_run(first_is_under_way, now);
        let waits_for = Wait::Owner(None);
        (
            Self {
                protocol,
                ticket: second.ticket(),
                waits_for,
                hedged: None,
                permit: IssuedPermit::default(),
                ..self.clone()
            },
            step,
        )
    }
}

impl Caller {
    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        self.calls.keys().copied()
    }
}

impl World {
    /// An invoke arrives at a caller that is running. Its handler would take `runs_for`.
    pub fn invoke_at(&mut self, node: Node, name: Name, runs_for: Duration) -> CallId {
        self.invoke_with(AuthContext::default(), node, name, runs_for)
    }

    pub fn invoke_with(&mut self, pass: AuthContext, node: Node, name: Name, runs_for: Duration) -> CallId {
        let account = &self.etcd.catalog.accounts[&name.tenant];
        // Half of all calls, and without luck all of them, are routed by a catalog that has seen no move.
        let is_misled = account.moved.is_some() && !self.luck.percent(50);
        let partition = if is_misled { self.setup.first_partition(name.tenant) } else { account.home() };
        let hint = name.resolve(account).map_or(Duration::from_secs(1), |(_, version)| version.timeout());
        let call = self.judge.arrived(name, runs_for, hint, self.now);
        self.note(node, format_args!("{call} arrives for {name}, to run {runs_for:?}"));
        let now = self.clock(node);
        let (protocol, step) = Call::begin(Default::default(), partition, now, hint, now);
        let open = OpenCall {
            protocol,
            name,
            pass,
            ticket: call.ticket(),
            waits_for: Wait::Owner(None),
            permit: IssuedPermit::default(),
            hedged: None,
        };
        self.caller(node).calls.insert(call, open);
        self.take_step(node, call, step);
        call
    }

    pub fn call_wakes(&mut self, node: Node, call: CallId) {
        if self.ping_for_hedge(node, call) {
            return;
        }
        match self.callers[&node].calls[&call].waits_for {
            Wait::Pause { until } if self.clock(node) < until => {
                return self.take_step(node, call, Step::Acquire { pause: Duration::ZERO, until });
            }
            Wait::Ping(worker) => self.judge_worker(node, worker, Reach::offer_lapsed),
            _ => {}
        }
        self.advance(node, call, CallEvent::TimeUp);
    }

    pub fn caller_probes(&mut self, node: Node) {
        for worker in self.doubted(node) {
            self.offer(node, worker);
            self.after(Reach::PROBE_EVERY, Event::Tick(node));
        }
    }

    pub fn caller_receives(&mut self, port: Port, packet: Packet) {
        let Port { node, peer, .. } = port;
        match (peer, packet) {
            (Node::Placement(_), Packet::Opened) => {
                for worker in self.doubted(node) {
                    let request = Request::Reach { worker: self.setup.address_of(worker), reachable: false };
                    self.send(port, Packet::Request(request));
                }
            }
            (Node::Placement(_), Packet::Closed) => {
                for call in self.waiting(node, |open| open.waits_for == Wait::Owner(Some(peer))) {
                    self.open_call(node, call).waits_for = Wait::Owner(None);
                }
            }
            (_, Packet::Response(response)) => self.owner_responds(port, response),
            (worker, Packet::Opened) => {
                self.judge_worker(node, worker, |reach, _| reach.linked());
                self.offer(node, worker);
            }
            (worker, Packet::Closed) => {
                self.judge_worker(node, worker, |reach, _| reach.link_lost());
                let is_stranded =
                    |open: &OpenCall| [Wait::Ping(worker), Wait::Run(worker)].contains(&open.waits_for);
                for call in self.waiting(node, is_stranded) {
                    self.advance(node, call, CallEvent::LinkLost);
                }
            }
            (worker, Packet::Reply(reply)) => self.worker_replies(node, worker, reply),
            (peer, packet) => unreachable!("{peer} sent {packet:?} to {node}"),
        }
    }

    fn owner_responds(&mut self, port: Port, response: Response) {
        let (node, asked) = (port.node, Wait::Owner(Some(port.peer)));
        if let Response::Granted(_, ticket, _) | Response::Denied(ticket, _) | Response::Held(ticket) =
            response
            && let Some(&partition) = self.callers[&node].slots.get(&CallId::of(ticket))
        {
            let now = self.clock(node);
            self.window(node, partition).count_response(|| now);
        }
        match response {
            Response::Owns(partition, epoch) => {
                let owner = self.caller(node).owners.entry(partition).or_insert((epoch, port.peer));
                if owner.0 <= epoch {
                    *owner = (epoch, port.peer);
                    self.window(node, partition).owner_changed();
                    let must_ask =
                        |open: &OpenCall| matches!(open.waits_for, Wait::Owner(_)) && open.waits_for != asked;
                    for call in
                        self.waiting(node, |open| open.protocol.partition() == partition && must_ask(open))
                    {
                        self.ask(node, call);
                    }
                }
            }
            Response::Granted(partition, ticket, grant) => {
                let unused = Request::Unused(partition, Unused::unsent(grant.lease));
                if !self.answer(node, ticket, asked, CallEvent::Granted(grant)) {
                    self.send(port, Packet::Request(unused));
                }
            }
            Response::Held(ticket) => {
                if self.callers[&node]
                    .calls
                    .get(&CallId::of(ticket))
                    .is_some_and(|open| open.ticket == ticket)
                {
                    self.release_slot(node, CallId::of(ticket));
                }
            }
            Response::Authorized(..)
            | Response::Terms(..)
            | Response::AccountRevision(..)
            | Response::OldRuns(..)
            | Response::Watched(_)
            | Response::Workers { .. }
            | Response::Machines(_) => {}
            Response::Denied(ticket, denial) => {
                self.judge.denied(ticket, port.peer);
                self.answer(node, ticket, asked, CallEvent::Denied(denial));
            }
        }
    }

    fn worker_replies(&mut self, node: Node, worker: Node, reply: Reply) {
        self.judge_worker(node, worker, Reach::heard);
        match reply {
            Reply::Ready => {
                self.judge_worker(node, worker, Reach::accepted);
                for call in self.waiting(node, |open| open.waits_for == Wait::Ping(worker)) {
                    self.advance(node, call, CallEvent::Ready);
                }
            }
            Reply::Done(ticket, outcome) => {
                _ = self.answer(node, ticket, Wait::Run(worker), CallEvent::Done(outcome))
            }
            Reply::AskToStart(ticket, term) => {
                let now = self.clock(node);
                let open = self.caller(node).calls.get_mut(&CallId::of(ticket));
                let open = open.filter(|open| (open.ticket, open.waits_for) == (ticket, Wait::Run(worker)));
                let is_renewed = open.map(|open| open.permit.renew(term, now)).is_some();
                self.send_to(
                    node,
                    worker,
                    Packet::WorkerRequest(WorkerRequest::MayStart(ticket, is_renewed)),
                );
            }
            Reply::StreamStarted(_) | Reply::Chunk(_) => unreachable!("no simulated run streams"),
            Reply::Refused(ticket, why) => {
                _ = self.answer(node, ticket, Wait::Run(worker), CallEvent::Refused(why))
            }
        }
    }

    /// False if no call is waiting for this any more.
    fn answer(&mut self, node: Node, ticket: Ticket, wait: Wait, event: CallEvent) -> bool {
        let call = CallId::of(ticket);
        let open = self.callers[&node].calls.get(&call);
        let is_awaited = open.is_some_and(|open| (open.ticket, open.waits_for) == (ticket, wait));
        if is_awaited {
            self.open_call(node, call).permit = IssuedPermit::default();
            self.advance(node, call, event);
        }
        is_awaited
    }

    fn advance(&mut self, node: Node, call: CallId, event: CallEvent) {
        // One of an invoke's two runs may have ended the other, since a list of waiting calls was made.
        match self.callers[&node].calls.get(&call).map(|open| open.hedged.is_some()) {
            Some(true) => self.first_run_ends(node, call, event),
            Some(false) => self.handle(node, call, event),
            None => {}
        }
    }

    pub(super) fn handle(&mut self, node: Node, call: CallId, event: CallEvent) {
        let (now, open) = (self.clock(node), self.open_call(node, call));
        open.protocol.outwait(open.permit);
        let step = open.protocol.handle(event, now);
        self.return_unused(node, call);
        self.take_step(node, call, step);
    }

    pub(super) fn return_unused(&mut self, node: Node, call: CallId) {
        let open = self.open_call(node, call);
        if let Some(unused) = open.protocol.take_unused() {
            let partition = open.protocol.partition();
            let granter = self.callers[&node]
                .owners
                .get(&partition)
                .copied()
                .filter(|&(epoch, _)| epoch == unused.lease.epoch);
            for to in
                self.setup.placement_nodes().filter(|&to| granter.is_none_or(|(_, granter)| granter == to))
            {
                self.send_to(node, to, Packet::Request(Request::Unused(partition, unused)));
            }
        }
    }

    pub(super) fn take_step(&mut self, node: Node, call: CallId, step: Step) {
        self.release_slot(node, call);
        let (now, open) = (self.clock(node), self.open_call(node, call));
        let grant = open.protocol.grant().cloned();
        let grant = || grant.expect("offers and sends follow a grant");
        open.ticket += 1;
        let wakes_at = match step {
            Step::Acquire { pause, until } if pause.is_zero() => {
                let (tenant, partition, ticket) = (open.name.tenant, open.protocol.partition(), open.ticket);
                match self.window(node, partition).admit(tenant, ticket, until - now, || now) {
                    Admission::Send => self.ask_in_slot(node, call),
                    Admission::Wait => self.open_call(node, call).waits_for = Wait::Window,
                    Admission::Refuse => {
                        return self.advance(
                            node,
                            call,
                            CallEvent::Denied(Denial::Because(InvokeError::Overloaded)),
                        );
                    }
                }
                until
            }
            Step::Acquire { pause, until } => {
                open.waits_for = Wait::Pause { until };
                now + pause
            }
            Step::Ping { until } => {
                let worker = Node::at(grant().worker);
                open.waits_for = Wait::Ping(worker);
                if self.caller(node).reach.entry(worker).or_default().is_fresh(now) {
                    return self.advance(node, call, CallEvent::Ready);
                }
                self.offer(node, worker);
                until
            }
            Step::Send { budget: Budget { run_for: budget, start_by, permit_until, permit }, until } => {
                open.permit = permit;
                let Grant { lease, worker, start, .. } = grant();
                open.waits_for = Wait::Run(Node::at(worker));
                let run = Run {
                    ticket: open.ticket,
                    lease,
                    start,
                    budget,
                    start_by,
                    permit_until: Some(permit_until),
                    invocation: Default::default(),
                };
                self.send_to(
                    node,
                    Node::at(worker),
                    Packet::WorkerRequest(WorkerRequest::Run(Box::new(run))),
                );
                self.hedge_if_allowed(node, call, until)
            }
            Step::Wait { until } => {
                open.waits_for = Wait::PermitsToExpire;
                // Converting between clocks may round down.
                until + Duration::from_micros(2)
            }
            Step::Finish(result) => {
                self.caller(node).calls.remove(&call);
                self.agenda.cancel(Event::CallWakes(node, call));
                let outcome = result.as_ref().map(|answer| answer.outcome.ending);
                self.note(node, format_args!("{call} is answered: {outcome:?}"));
                self.judge.answered(call, result.clone(), self.machines[&node].paused_until, self.now);
                return match self.judge.call(call).first_run {
                    Some(first) => self.second_run_ends(node, first, result),
                    None => self.client_hears(call),
                };
            }
        };
        self.agenda.set(Event::CallWakes(node, call), self.when(node, wakes_at).max(self.now));
    }

    fn window(&mut self, node: Node, partition: PartitionId) -> &mut AcquireWindow {
        let slots = self.setup.acquire_window;
        self.caller(node).windows.entry(partition).or_insert_with(|| AcquireWindow::new(slots))
    }

    fn ask_in_slot(&mut self, node: Node, call: CallId) {
        let partition = self.open_call(node, call).protocol.partition();
        self.caller(node).slots.insert(call, partition);
        self.ask(node, call);
    }

    pub(super) fn release_slot(&mut self, node: Node, call: CallId) {
        let (now, mut refused) = (self.clock(node), Vec::new());
        let Caller { windows, slots, calls, .. } = self.caller(node);
        let Some(window) = slots.remove(&call).and_then(|partition| windows.get_mut(&partition)) else {
            return;
        };
        let is_wanted = |ticket| calls.get(&CallId::of(ticket)).is_some_and(|open| open.ticket == ticket);
        if let Some(next) = window.release(is_wanted, || now, &mut refused) {
            self.ask_in_slot(node, CallId::of(next));
        }
        for call in refused.into_iter().map(CallId::of) {
            if self.caller(node).calls.contains_key(&call) {
                self.advance(node, call, CallEvent::Denied(Denial::Because(InvokeError::Overloaded)));
            }
        }
    }

    fn ask(&mut self, node: Node, call: CallId) {
        let now = self.clock(node);
        let OpenCall { name, ticket, ref pass, ref protocol, .. } = *self.open_call(node, call);
        let partition = protocol.partition();
        let (refused_by, is_patient) = (protocol.refused_by().to_vec(), protocol.is_patient(now));
        let acquire = Acquire {
            ticket,
            target: name.target(),
            pass: pass.clone(),
            seed: call.0,
            refused_by,
            is_patient,
        };
        let asked = self.tell_owner(node, partition, Request::Acquire(partition, acquire));
        self.open_call(node, call).waits_for = Wait::Owner(asked);
    }

    fn tell_owner(&mut self, node: Node, partition: PartitionId, request: Request) -> Option<Node> {
        let &(_, owner) = self.callers[&node].owners.get(&partition)?;
        self.send(self.net.dialled(node, owner)?, Packet::Request(request));
        Some(owner)
    }

    pub(super) fn offer(&mut self, node: Node, worker: Node) {
        let now = self.clock(node);
        if self.caller(node).reach.entry(worker).or_default().offer(now) {
            self.send_to(node, worker, Packet::WorkerRequest(WorkerRequest::Ping));
        }
    }

    /// Changes the caller's opinion of a worker, and passes it on to the owners.
    pub(super) fn judge_worker(&mut self, node: Node, worker: Node, change: impl FnOnce(&mut Reach, Time)) {
        let (now, reach) = (self.clock(node), self.caller(node).reach.entry(worker).or_default());
        let was_reachable = reach.is_reachable();
        change(reach, now);
        let reachable = reach.is_reachable();
        if reachable != was_reachable {
            for to in self.setup.placement_nodes() {
                self.send_to(
                    node,
                    to,
                    Packet::Request(Request::Reach { worker: self.setup.address_of(worker), reachable }),
                );
            }
            self.after(Duration::ZERO, Event::Tick(node));
        }
    }

    fn doubted(&self, node: Node) -> Vec<Node> {
        let doubted = self.callers[&node].reach.iter().filter(|(_, reach)| !reach.is_reachable());
        doubted.map(|(&worker, _)| worker).collect()
    }

    fn waiting(&self, node: Node, chosen: impl Fn(&OpenCall) -> bool) -> Vec<CallId> {
        self.callers[&node].calls.iter().filter(|(_, open)| chosen(open)).map(|(&call, _)| call).collect()
    }

    pub(super) fn open_call(&mut self, node: Node, call: CallId) -> &mut OpenCall {
        self.caller(node).calls.get_mut(&call).expect("the call is open")
    }

    pub(super) fn caller(&mut self, node: Node) -> &mut Caller {
        self.callers.get_mut(&node).expect("it is up")
    }
}
