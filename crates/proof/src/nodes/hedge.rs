//! The part of a front-end's invoker that feeds a [`Hedge`]. To the judge, a second run is a call of its own.

use lease::{CallEvent, Hedge, HedgeEvent, HedgeStep, Reach, Time};
use model::{Answer, InvokeError};

use crate::judge::CallId;
use crate::world::{Event, Node, World};

#[derive(Clone, Debug, Hash)]
pub struct Hedged {
    hedge: Hedge,
    worker: Node,
    /// When the wait for the first run times out. `None` once that wait is over.
    until: Option<Time>,
    pinged_at: Option<Time>,
    second: Option<CallId>,
}

impl World {
    /// For a call that has just sent its run. Returns when it must next wake.
    pub(super) fn hedge_if_allowed(&mut self, node: Node, call: CallId, until: Time) -> Time {
        let (now, open) = (self.clock(node), self.open_call(node, call));
        let Some(grant) = open.protocol.grant().filter(|_| open.protocol.may_run_twice()) else {
            return until;
        };
        let (hedge, worker) = (Hedge::default(), Node::at(grant.worker));
        open.hedged = Some(Hedged { hedge, worker, until: Some(until), pinged_at: None, second: None });
        until.min(now + Hedge::PING_INTERVAL)
    }

    /// False if the call has woken for some other reason than to check on its worker.
    pub(super) fn ping_for_hedge(&mut self, node: Node, call: CallId) -> bool {
        let (now, open) = (self.clock(node), self.open_call(node, call));
        let Some(hedged) = &mut open.hedged else { return false };
        let Some(until) = hedged.until.filter(|&until| now < until) else { return false };
        let (worker, last_ping) = (hedged.worker, hedged.pinged_at.replace(now));
        let wakes_at = self.when(node, until.min(now + Hedge::PING_TIMEOUT));
        self.agenda.set(Event::CallWakes(node, call), wakes_at.max(self.now));
        self.offer(node, worker);
        if last_ping.is_some_and(|at| !self.caller(node).reach[&worker].is_fresh(at)) {
            self.judge_worker(node, worker, Reach::offer_lapsed);
            self.feed_hedge(node, call, HedgeEvent::WorkerSilent);
        }
        true
    }

    pub(super) fn first_run_ends(&mut self, node: Node, call: CallId, event: CallEvent) {
        if self.hedged(node, call).until.take().is_some() {
            self.agenda.cancel(Event::CallWakes(node, call));
            self.feed_hedge(node, call, HedgeEvent::First(event));
        }
    }

    pub(super) fn second_run_ends(&mut self, node: Node, first: CallId, result: Result<Answer, InvokeError>) {
        self.hedged(node, first).second = None;
        self.feed_hedge(node, first, HedgeEvent::Second(result));
    }

    fn feed_hedge(&mut self, node: Node, call: CallId, event: HedgeEvent) {
        match self.hedged(node, call).hedge.handle(event) {
            HedgeStep::Wait => {}
            HedgeStep::StartSecond => {
                let (second, now) = (self.judge.second_run_begins(call), self.clock(node));
                self.note(node, format_args!("{call} is to run again, as {second}"));
                self.hedged(node, call).second = Some(second);
                let first_is_under_way = self.hedged(node, call).hedge.first_is_under_way();
                let (open, step) = self.open_call(node, call).second_run(second, first_is_under_way, now);
                self.caller(node).calls.insert(second, open);
                self.take_step(node, second, step);
            }
            HedgeStep::Finish(event) => {
                if let Some(second) = self.open_call(node, call).hedged.take().and_then(|it| it.second) {
                    let permit = self.open_call(node, second).permit;
                    self.open_call(node, call).protocol.outwait(permit);
                    self.open_call(node, second).protocol.give_back();
                    self.return_unused(node, second);
                    self.release_slot(node, second);
                    self.caller(node).calls.remove(&second);
                    self.agenda.cancel(Event::CallWakes(node, second));
                    self.judge.abandoned(second, self.now);
                }
                self.handle(node, call, event);
            }
        }
    }

    fn hedged(&mut self, node: Node, call: CallId) -> &mut Hedged {
        self.open_call(node, call).hedged.as_mut().expect("the call is hedged")
    }
}
