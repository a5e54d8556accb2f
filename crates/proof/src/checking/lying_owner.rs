//! Rule 1 alone: one host, and an owner that sends it any lease at all, in any order, any number of times.
//!
//! A correct owner never tries some of the host's checks, so only this shows that they are there.

use std::collections::{BTreeMap, BTreeSet};

use lease::message::*;
use lease::{Host, Seating, Time};
use model::{Epoch, FunctionId, HostId, PartitionId, PlacementId, TenantId, VersionId};
use stateright::{Checker, Model, Property};

const NOW: Time = Time(10);

struct LyingOwner;

#[derive(Clone, Debug, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality is that of the hashes")]
struct State {
    host: Host,
    incarnation: Incarnation,
    /// The partition that admitted this incarnation, and the highest epoch of it that has fenced it.
    follows: Option<(PartitionId, Epoch)>,
    sandboxes: BTreeMap<SeatNumber, VersionId>,
    running: BTreeSet<SeatNumber>,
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
    Present(Lease),
    Finish(SeatNumber),
}

impl Model for LyingOwner {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let host = Host::new(HostId(0), Incarnation(0), ([127, 0, 0, 1], 0).into(), 2, NOW);
        let (incarnation, follows, sandboxes, running, spent, wrong) = Default::default();
        vec![State { host, incarnation, follows, sandboxes, running, spent, wrong }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for partition in [PartitionId(0), PartitionId(1)] {
            actions.extend([Epoch(1), Epoch(2)].map(|epoch| Action::Fence(partition, epoch)));
        }
        actions.extend((state.incarnation == Incarnation(0)).then_some(Action::Release));
        actions.extend(state.running.iter().copied().map(Action::Finish));
        // Each of a lease's fields is one of two values.
        actions.extend((0..1 << 7).map(|bits: u64| {
            let bit = |index: u32| bits >> index & 1;
            Action::Present(Lease {
                epoch: Epoch(1 + bit(0)),
                host: HostId(0),
                incarnation: Incarnation(bit(1)),
                seat: bit(2) as SeatNumber,
                serial: Serial(1 + bit(3)),
                version: VersionId(bit(4)),
                claim: Claim { tenant: TenantId(1), function: FunctionId(1), reserved: true },
                allowance: 1 + bit(5) as u32,
                end: Time(NOW.0 + bit(6)),
            })
        }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, out) = (state.clone(), &mut Vec::new());
        match action {
            Action::Fence(partition, epoch) => {
                state.order(partition, epoch, Order::Fence { call: 0, stamp: NOW });
                if state.follows.is_none_or(|(ours, highest)| ours == partition && highest < epoch) {
                    state.follows = Some((partition, epoch));
                }
            }
            Action::Release => {
                let (partition, epoch) = state.follows?;
                state.order(partition, epoch, Order::Release);
                if state.running.is_empty() {
                    (state.incarnation, state.follows) = (Incarnation(1), None);
                    state.sandboxes.clear();
                }
            }
            Action::Present(lease) => {
                if let Ok(seating) = state.host.admit(&lease, true, NOW, out) {
                    state.wrong = state.fault_in_running(&lease, seating);
                }
            }
            Action::Finish(seat) => {
                state.running.remove(&seat);
                state.host.finish(seat, state.sandboxes.get(&seat).copied(), NOW, out);
            }
        }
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
    fn order(&mut self, partition: PartitionId, epoch: Epoch, order: Order) {
        for incarnation in [Incarnation(0), Incarnation(1)].map(Some) {
            let message = ToHost { host: HostId(0), incarnation, partition, epoch, order: order.clone() };
            self.host.handle(PlacementId(0), message, NOW, &mut Vec::new());
        }
    }

    fn fault_in_running(&mut self, lease: &Lease, seating: Seating) -> Option<&'static str> {
        let held = self.sandboxes.insert(lease.seat, lease.version);
        let faults = [
            (Some(lease.epoch) != self.follows.map(|(_, epoch)| epoch), "a lease of another epoch ran"),
            (lease.incarnation != self.incarnation, "a lease for another incarnation ran"),
            (lease.end <= NOW, "a lease ran after its end"),
            (!self.spent.insert((lease.seat, lease.serial)), "a lease ran twice"),
            (!self.running.insert(lease.seat), "a sandbox had two runs at once"),
            (self.running.len() > lease.allowance as usize, "a pool went past its allowance"),
            (seating == Seating::Warm && held != Some(lease.version), "a sandbox ran another version"),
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
