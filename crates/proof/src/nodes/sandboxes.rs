//! A simulated worker's sandboxes and templates: how they start, fail, use memory and are destroyed.

use lease::Time;
use lease::tuning::SURPLUS_KEEP_ALIVE;
use model::{Outcome, VersionId};
use protocol::HostCommand;
use protocol::Refusal;
use scheduler::{MemoryReading, SandboxId, StartError, StopReason};

use crate::judge::Promise;
use crate::world::{Event, Node, World};

const SANDBOX_BYTES: u64 = 10 << 20;
/// Room for more sandboxes than any host has seats, but for only a few templates.
const MEMORY_BUDGET: u64 = 1 << 30;
const TEMPLATE_BYTES: u64 = 100 << 20;

#[derive(Clone, Copy, Debug, Hash)]
pub struct Sandbox {
    pub version: VersionId,
    pub is_template: bool,
    pub is_clone: bool,
    pub is_ready: bool,
    /// It has been killed, and its worker may not have noticed.
    pub is_dead: bool,
    /// Noted only for programs, since it would multiply the model checker's states.
    pub has_run: bool,
    pub used_at: Time,
}

impl World {
    pub fn code_arrives(&mut self, node: Node, version: VersionId) {
        let fails = self.luck.percent(self.setup.weather.failed_start_percent);
        let result = if fails { Err(Refusal::CodeUnavailable) } else { Ok(()) };
        self.schedule(node, |scheduler, now, out| scheduler.fetched(version, result, now, out));
    }

    pub fn init_ends(&mut self, node: Node, id: SandboxId) {
        let now = self.now;
        let sandbox = self.sandbox(node, id);
        sandbox.is_ready = true;
        sandbox.used_at = now;
        let sandbox @ Sandbox { is_template, is_clone, .. } = *sandbox;
        let result = if let Some(result) = self.outcome_of_init(&sandbox) {
            result
        } else if self.luck.percent(self.setup.weather.failed_start_percent) {
            Err(match self.luck.below(4) {
                0 => StartError::Init(Outcome::function_error("ImportError", "it failed by chance")),
                1 if is_template || is_clone => StartError::NotCloneable("it failed by chance".into()),
                2 if is_clone => StartError::TemplateLost,
                _ => StartError::Platform(Refusal::StartFailed),
            })
        } else {
            Ok(if is_template { TEMPLATE_BYTES } else { SANDBOX_BYTES })
        };
        self.sandbox(node, id).is_dead |= result.is_err();
        self.schedule(node, |scheduler, now, out| scheduler.started(id, result, now, out));
    }

    /// Memory runs short by one byte.
    pub fn evict(&mut self, node: Node) {
        if self.workers.contains_key(&node) && self.is_running(node) {
            self.review_memory(node, -1);
            self.review_memory(node, MEMORY_BUDGET as i64);
        }
    }

    /// What a real worker does in the background: it finds dead sandboxes, and reads its memory.
    pub(super) fn look_after_sandboxes(&mut self, node: Node) {
        let dead = self.workers[&node].sandboxes.iter().filter(|(_, sandbox)| sandbox.is_dead);
        for id in dead.map(|(&id, _)| id).collect::<Vec<_>>() {
            // Sometimes a lease finds it first.
            if !self.luck.percent(80) {
                self.schedule(node, |scheduler, now, out| scheduler.died(id, now, out));
            }
        }
        if self.setup.memory.is_none() {
            let is_crowded = self.machines[&node].crowded_until > self.now;
            self.review_memory(node, if is_crowded { -(MEMORY_BUDGET as i64) } else { MEMORY_BUDGET as i64 });
        }
    }

    /// Passes an order to the scheduler, and shows the judge what became of it.
    pub(super) fn obey_owner(&mut self, node: Node, owner: model::PlacementId, message: protocol::ToHost) {
        let (host, epoch, order) = (message.host, message.epoch, message.order.clone());
        let held = |world: &Self, seat| {
            world.workers[&node].scheduler.seats(host).get(usize::from(seat))?.state.version()
        };
        let surplus = match order {
            HostCommand::Clear { seat, if_idle_for: SURPLUS_KEEP_ALIVE, .. } => {
                Some((seat, held(self, seat)))
            }
            _ => None,
        };
        self.schedule(node, |scheduler, now, out| scheduler.handle(owner, message, now, out));
        if let Some((seat, version)) = surplus {
            let stopped = version.filter(|_| held(self, seat).is_none());
            if !self.judge.surplus.end_order(host, seat, epoch, stopped.is_some()) {
                self.judge.condemn(
                    Promise::NoWarmSandboxLost,
                    format!("host{host} stopped more than the surplus of {stopped:?}"),
                );
            }
        } else if matches!(order, HostCommand::Fence { .. }) {
            self.judge.surplus.forget_orders(host);
        }
    }

    /// Shows the judge what the worker's seats hold.
    pub(super) fn count_sandboxes(&mut self, node: Node) {
        for host in self.setup.hosts_of(node) {
            for (number, seat) in (0..).zip(self.workers[&node].scheduler.seats(host.id)) {
                if let Some(version) = seat.state.version() {
                    self.judge.surplus.note(version, host.id, number, self.now);
                }
            }
        }
        self.judge.surplus.count(&self.judge.history, self.now);
    }

    pub(super) fn begin_sandbox(
        &mut self,
        node: Node,
        id: SandboxId,
        version: VersionId,
        template: Option<SandboxId>,
    ) {
        // A clone runs whatever its template holds.
        let template = template.map(|id| self.workers[&node].sandboxes[&id]);
        if template.is_some_and(|template| !template.is_template || !template.is_ready) {
            self.judge.condemn(Promise::OneRunASandbox, format!("{template:?} was cloned"));
        }
        let sandbox = Sandbox {
            version: template.map_or(version, |template| template.version),
            is_template: false,
            is_clone: template.is_some(),
            is_ready: false,
            is_dead: false,
            has_run: false,
            used_at: self.now,
        };
        self.worker(node).sandboxes.insert(id, sandbox);
        self.worker(node).scheduler.init_began(id);
        let init = if let Some(init) = self.begin_program(node, id) {
            init
        } else if sandbox.is_clone {
            self.luck.span(&[10])
        } else {
            self.setup.init_time + self.luck.span(&[100])
        };
        self.after(init, Event::InitEnds(node, id));
    }

    pub(super) fn destroy_sandbox(&mut self, node: Node, id: SandboxId, reason: StopReason) {
        self.agenda.cancel(Event::InitEnds(node, id));
        if let Some(seat) = self.seat_using(node, id) {
            self.judge
                .condemn(Promise::NoRunCutShort, format!("the sandbox that {seat:?} uses was destroyed"));
        }
        let sandbox = self.worker(node).sandboxes.remove(&id).expect("a sandbox is destroyed once");
        if reason == StopReason::Broken && !sandbox.is_template && !sandbox.is_dead {
            self.judge.condemn(Promise::NoWarmSandboxLost, format!("{sandbox:?} was destroyed as broken"));
        }
        if self.setup.memory.is_some() {
            self.program_stopped(node, sandbox, reason);
            // An owner may clear a start that hangs, and no warm sandbox is lost by that.
            if !sandbox.is_ready {
                return;
            }
        }
        let is_early = self.now - sandbox.used_at < lease::time::at_least(self.setup.keep_alive);
        if let StopReason::Ordered(host) = reason
            && is_early
            && !sandbox.is_template
            && !sandbox.is_dead
        {
            self.judge.stopped_early(host, sandbox.version, sandbox.used_at);
        }
    }

    pub(super) fn sandbox(&mut self, node: Node, id: SandboxId) -> &mut Sandbox {
        self.worker(node).sandboxes.get_mut(&id).expect("the scheduler names only sandboxes that exist")
    }

    fn review_memory(&mut self, node: Node, free: i64) {
        let capacity = self.worker(node).scheduler.measured_bytes().saturating_add_signed(free);
        let reading = MemoryReading { budget: MEMORY_BUDGET, capacity, free, ..Default::default() };
        self.schedule(node, |scheduler, now, out| scheduler.review_memory(reading, now, out));
    }
}
