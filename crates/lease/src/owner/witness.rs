//! Making sure that our clock did not stand still before a request arrived (rule 5).
//!
//! A machine that is paused with its clock wakes with proof that has long expired, and nothing on it can tell. So a request waits
//! until a *witness*, a host on another machine, has shown its own clock. New proof will do as well. To the protocol, a request
//! that waits here is a message that is late.

use std::collections::VecDeque;
use std::net::IpAddr;

use protocol::*;

use super::Owner;
use super::member::MemberIndex;
use crate::placement::Context;
use crate::time::{HEARTBEAT, OWNER_TICK};
use crate::{CallerId, Effect, Time};

#[derive(Clone, Debug, Default, Hash)]
pub struct Witnesses {
    /// Ours, unless any successor would be paused with us.
    machine: Option<IpAddr>,
    /// With their times of arrival. Callers' windows bound these.
    waiting: VecDeque<(Time, Incoming)>,
    /// A pause before this time would have been noticed.
    witnessed: Option<Time>,
    asked_at: Option<Time>,
    /// The first to answer when all were last asked.
    quickest: Option<MemberIndex>,
}

#[derive(Clone, Debug, Hash)]
pub struct Incoming {
    pub caller: CallerId,
    pub request: Request,
    /// The node had no time for it when it arrived.
    pub must_queue: bool,
}

impl Witnesses {
    pub fn new(machine: Option<IpAddr>) -> Self {
        Self { machine, ..Self::default() }
    }

    pub fn forget(&mut self, caller: CallerId) {
        self.waiting.retain(|(_, it)| it.caller != caller);
    }

    pub fn waiters(&self) -> impl Iterator<Item = (CallerId, Ticket)> {
        self.waiting.iter().filter_map(|(_, it)| Some((it.caller, it.request.question()?.1)))
    }
}

impl Owner {
    pub fn needs_witness(&self) -> bool {
        self.witnesses.machine.is_some()
    }

    pub fn await_witness(&mut self, incoming: Incoming, context: &mut Context) {
        self.witnesses.waiting.push_back((context.now, incoming));
        self.ask_witnesses(context);
    }

    /// The next request that may be answered now.
    pub fn take_witnessed(&mut self, context: &mut Context) -> Option<Incoming> {
        let arrived = self.witnesses.waiting.front()?.0;
        self.has_witness_for(arrived, context).then(|| Some(self.witnesses.waiting.pop_front()?.1))?
    }

    /// If not, one is asked.
    pub fn has_witness_for(&mut self, arrived: Time, context: &mut Context) -> bool {
        let has_witness = Some(arrived) <= self.witnessed();
        if !has_witness {
            self.ask_witnesses(context);
        }
        has_witness
    }

    /// A host that follows us has seen this stamp of ours, and its clock has then been compared with ours.
    pub(super) fn note_echo(&mut self, index: MemberIndex, echo: Time) -> bool {
        let member = &self.members[index];
        let is_elsewhere =
            self.witnesses.machine.zip(member.worker).is_some_and(|(ours, it)| it.ip() != ours);
        // A clock that was first read after the pause shows nothing of it.
        let is_witness = is_elsewhere
            && member.clock.first_read().is_some_and(|at| Some(at) <= self.leader_lease.proven());
        if is_witness {
            self.witnesses.witnessed = self.witnesses.witnessed.max(Some(echo));
        }
        is_witness
    }

    pub(super) fn clock_shown(&mut self, index: MemberIndex, echo: Time, context: &mut Context) {
        if self.note_echo(index, echo) {
            self.witnesses.quickest.get_or_insert(index);
        } else if self.witnesses.asked_at > self.witnessed() && self.members[index].in_step {
            self.witnesses.quickest.take_if(|quickest| *quickest == index);
            self.members[index].echo = self.members[index].echo.max(Some(echo));
            self.renew_authority(context);
        }
    }

    pub(super) fn tend_witnesses(&mut self, context: &mut Context) {
        if !self.is_serving(context.now) {
            let denied = |(caller, ticket)| Effect::Respond(caller, Response::Denied(ticket, Denial::NotNow));
            context.out.extend(self.witnesses.waiters().map(denied));
            self.witnesses.waiting.clear();
        }
    }

    fn witnessed(&self) -> Option<Time> {
        self.witnesses.witnessed.max(self.leader_lease.proven())
    }

    /// One question is out at a time. If its witness is slow, all hosts are asked, and then etcd too.
    fn ask_witnesses(&mut self, context: &mut Context) {
        if let Some(at) = self.witnesses.asked_at.filter(|&at| Some(at) > self.witnessed()) {
            if context.now - at < if self.witnesses.quickest.is_some() { OWNER_TICK } else { HEARTBEAT } {
                return;
            }
            self.leader_lease.must_ask |= self.witnesses.quickest.take().is_none();
        }
        self.witnesses.asked_at = Some(context.now);
        let asked = self.witnesses.quickest.map_or(0..self.members.len(), |index| index..index + 1);
        for index in asked.filter(|&index| self.members[index].is_heard()) {
            self.order(index, HostCommand::ShowClock(context.now), context);
        }
    }
}
