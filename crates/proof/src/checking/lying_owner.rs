//! Rule 1 alone: one worker with one host, and an owner that sends it any lease at all, in any order, any number of times.
//!
//! A correct owner never tries some of the host's checks, so only this shows that they are there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use model::{Epoch, FunctionId, HostId, PartitionId, PlacementId, TenantId, Version, VersionId};
use protocol::*;
use scheduler::{RunEnd, SandboxId, Scheduler, SchedulerConfig, WorkerEffect};
use stateright::{Checker, Model, Property};

const NOW: Time = Time(10);

struct LyingOwner;

#[derive(Clone, Debug, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality is that of the hashes")]
struct State {
    scheduler: Scheduler,
    incarnation: Incarnation,
    /// The partition that admitted this incarnation, and the highest epoch of it that has fenced it.
    follows: Option<(PartitionId, Epoch)>,
    sandboxes: BTreeMap<SandboxId, VersionId>,
    /// Each admitted lease, and the sandbox that it has been given.
    running: BTreeMap<SeatNumber, (Lease, Option<SandboxId>)>,
    spent: BTreeSet<(SeatNumber, Serial)>,
    wrong: Option<&'static str>,
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        super::fingerprint(self) == super::fingerprint(other)
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Fence(PartitionId, Epoch),
    Release,
    /// With a version to start, which need not be the lease's.
    Present(Lease, VersionId),
    Finish(SeatNumber),
}

impl Model for LyingOwner {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let config = SchedulerConfig {
            address: ([127, 0, 0, 1], 0).into(),
            zone: None,
            incarnation: Incarnation(0),
            hosts: vec![HostId(0)],
            seats_per_host: 2,
            start_permits: 2,
            cloned_languages: Vec::new(),
        };
        let scheduler = Scheduler::new(config, NOW);
        let (incarnation, follows, sandboxes, running, spent, wrong) = Default::default();
        vec![State { scheduler, incarnation, follows, sandboxes, running, spent, wrong }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for partition in [PartitionId(0), PartitionId(1)] {
            actions.extend([Epoch(1), Epoch(2)].map(|epoch| Action::Fence(partition, epoch)));
        }
        actions.extend((state.incarnation == Incarnation(0)).then_some(Action::Release));
        actions.extend(state.running.keys().copied().map(Action::Finish));
        // Each of a lease's fields is one of two values.
        actions.extend((0..1 << 8).map(|bits: u64| {
            let bit = |index: u32| bits >> index & 1;
            let lease = Lease {
                epoch: Epoch(1 + bit(0)),
                host: HostId(0),
                incarnation: Incarnation(bit(1)),
                seat: bit(2) as SeatNumber,
                serial: Serial(1 + bit(3)),
                version: VersionId(bit(4)),
                claim: Claim { tenant: TenantId(1), function: FunctionId(1), reserved: true },
                allowance: 1 + bit(5) as u32,
                tenant_limit: 2,
                end: Time(NOW.0 + bit(6)),
                renew_by: Time(u64::MAX),
            };
            Action::Present(lease, VersionId(bit(7)))
        }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, mut out) = (state.clone(), Vec::new());
        match action {
            Action::Fence(partition, epoch) => {
                state.order(partition, epoch, HostCommand::Fence { call: 0, stamp: NOW });
                if state.follows.is_none_or(|(ours, highest)| ours == partition && highest < epoch) {
                    state.follows = Some((partition, epoch));
                }
            }
            Action::Release => {
                let (partition, epoch) = state.follows?;
                state.order(partition, epoch, HostCommand::Release);
                if state.running.is_empty() {
                    (state.incarnation, state.follows) = (Incarnation(1), None);
                }
            }
            Action::Present(lease, id) => {
                let start = Some(Arc::new(Version { id, ..Version::default() }));
                let run = Run {
                    ticket: 0,
                    lease,
                    start,
                    budget: Duration::from_secs(1),
                    start_by: Time(u64::MAX),
                    permit_until: None,
                    invocation: Default::default(),
                };
                if let Ok(idle) = state.scheduler.admit(&run, NOW, &mut out) {
                    state.wrong = state.fault_in_running(&lease);
                    idle.into_iter().for_each(|id| state.assign(lease.seat, id));
                }
            }
            Action::Finish(seat) => {
                let (lease, sandbox) = state.running.remove(&seat)?;
                state.scheduler.finish(&lease, sandbox?, RunEnd::Reusable, NOW, &mut out);
            }
        }
        state.carry_out(out);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only sound leases run", |_, state: &State| state.wrong.is_none()),
            Property::sometimes("every serial can be used", |_, state: &State| state.spent.len() == 4),
        ]
    }
}

impl State {
    fn order(&mut self, partition: PartitionId, epoch: Epoch, order: HostCommand) {
        for incarnation in [Incarnation(0), Incarnation(1)].map(Some) {
            let message = ToHost { host: HostId(0), incarnation, partition, epoch, order: order.clone() };
            let mut out = Vec::new();
            self.scheduler.handle(PlacementId(0), message, NOW, &mut out);
            self.carry_out(out);
        }
    }

    /// Code arrives, and starts end, at once.
    fn carry_out(&mut self, effects: Vec<WorkerEffect>) {
        for effect in effects {
            let mut out = Vec::new();
            match effect {
                WorkerEffect::Fetch(version) => self.scheduler.fetched(version.id, Ok(()), NOW, &mut out),
                WorkerEffect::Start { id, version, .. } => {
                    self.sandboxes.insert(id, version.id);
                    self.scheduler.started(id, Ok(0), NOW, &mut out);
                }
                WorkerEffect::Destroy(id, _) => _ = self.sandboxes.remove(&id),
                WorkerEffect::Assign(seat, id, _) => self.assign(seat.number, id),
                _ => {}
            }
            self.carry_out(out);
        }
    }

    fn assign(&mut self, seat: SeatNumber, id: SandboxId) {
        if self.running.values().any(|&(_, used)| used == Some(id)) {
            self.wrong = Some("a sandbox had two runs at once");
        }
        let (lease, sandbox) = self.running.get_mut(&seat).expect("its lease was admitted");
        *sandbox = Some(id);
        if self.sandboxes.get(&id) != Some(&lease.version) {
            self.wrong = Some("a sandbox ran another version");
        }
    }

    fn fault_in_running(&mut self, lease: &Lease) -> Option<&'static str> {
        let faults = [
            (Some(lease.epoch) != self.follows.map(|(_, epoch)| epoch), "a lease of another epoch ran"),
            (lease.incarnation != self.incarnation, "a lease for another incarnation ran"),
            (lease.end <= NOW, "a lease ran after its end"),
            (!self.spent.insert((lease.seat, lease.serial)), "a lease ran twice"),
            (self.running.insert(lease.seat, (*lease, None)).is_some(), "a seat had two runs at once"),
            (self.running.len() > lease.allowance as usize, "a pool went past its allowance"),
        ];
        faults.into_iter().find_map(|(is_so, fault)| is_so.then_some(fault))
    }
}

#[test]
fn a_host_is_safe_from_a_lying_owner() {
    let checker = LyingOwner.checker().spawn_bfs().join();
    if let Some(path) = checker.discovery("only sound leases run") {
        panic!("{}: {:?}", path.last_state().wrong.unwrap_or_default(), path.clone().into_actions());
    }
    checker.assert_properties();
}
