//! What can be done to a world. Each fault but `Stop` ends by itself.

use std::time::Duration;

use lease::Time;
use model::{Epoch, HostOrder, PartitionId, PartitionRecord, PartitionWrite, PlacementId};

use super::{Change, Event, Node, World};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// The process dies, and starts again after this long. A worker's sandboxes outlive it.
    Kill(Node, Duration),
    /// The same for its whole machine: sandboxes die, and no peer is told that its links are gone.
    PowerOff(Node, Duration),
    /// A worker is powered off, and the operator vouches for that until it returns.
    Retire(Node, Duration),
    /// A worker is asked to stop. It goes on until it is killed.
    Stop(Node),
    Pause(Node, Duration),
    /// A pause that the node's clock does not count. The protocol assumes that there is none.
    Freeze(Node, Duration),
    /// Nothing passes from any of the first nodes to any of the second.
    Cut(Vec<Node>, Vec<Node>, Duration),
    Lag {
        from: Node,
        to: Node,
        by: Duration,
        span: Duration,
    },
    /// The link between two nodes is reset, and some of what was on its way is lost.
    Break(Node, Node),
    /// A placement node's watch of etcd stalls. Its reads and writes do not.
    Deafen(Node, Duration),
    /// A placement node bids for a partition that needs no new owner.
    Usurp(Node, PartitionId),
    /// A worker evicts one of its idle sandboxes.
    Evict(Node),
    /// A worker has no memory for another sandbox.
    Crowd(Node, Duration),
}

impl World {
    pub fn inflict(&mut self, fault: Fault) {
        self.note("FAULT", format_args!("{fault:?}"));
        let now = self.now;
        let prolong = |until: &mut Time, span| *until = (*until).max(now + span);
        match fault {
            Fault::Kill(node, span) => self.stop(node, span, true),
            Fault::PowerOff(node, span) => {
                self.kill_sandboxes(node);
                self.stop(node, span, false);
            }
            Fault::Retire(node, span) => {
                self.kill_sandboxes(node);
                self.stop(node, span, false);
                for host in self.setup.hosts_of(node) {
                    self.change(Change::HostCommand(host.id, Some(HostOrder::Retire)));
                }
            }
            Fault::Stop(node) => {
                self.workers.get_mut(&node).into_iter().for_each(|it| it.scheduler.begin_stopping())
            }
            Fault::Pause(node, span) => prolong(&mut self.machine(node).paused_until, span),
            Fault::Freeze(node, span) => {
                prolong(&mut self.machine(node).paused_until, span);
                self.machine(node).clock_at_zero -= span.as_micros() as u64;
                self.machine(node).has_been_frozen = true;
                self.agenda.cancel_all(|event| matches!(event, Event::GuardFires(at, _) if at == node));
            }
            Fault::Cut(senders, receivers, span) => {
                for pair in senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))) {
                    prolong(self.net.cuts.entry(pair).or_default(), span);
                }
            }
            Fault::Lag { from, to, by, span } => _ = self.net.lags.insert((from, to), (now + span, by)),
            Fault::Break(one, other) => {
                self.sever(|port| [(one, other), (other, one)].contains(&(port.node, port.peer)), true)
            }
            Fault::Deafen(node, span) => prolong(self.etcd.deaf.entry(node).or_default(), span),
            Fault::Usurp(node, partition) => {
                let stored = self.etcd.catalog.cell(partition);
                let (owner, bid) = (PlacementId(node.index()), self.machines[&node].lives);
                let cell = PartitionRecord {
                    epoch: Epoch(stored.cell.epoch.0 + 1),
                    owner,
                    bid,
                    ..stored.cell.clone()
                };
                self.write(node, partition, PartitionWrite::new(stored.revision, cell));
            }
            Fault::Evict(node) => self.evict(node),
            Fault::Crowd(node, span) => prolong(&mut self.machine(node).crowded_until, span),
        }
    }

    /// Every fault has ended, and every link is sound again.
    pub fn is_calm(&self) -> bool {
        let crowds = self.machines.values().map(|machine| machine.crowded_until);
        let lags = self.net.lags.values().map(|&(until, by)| until + by);
        let ends = self.net.cuts.values().chain(self.etcd.deaf.values()).copied().chain(lags).chain(crowds);
        ends.max() <= Some(self.now)
            && self.setup.nodes().all(|node| self.is_running(node))
            && self.net.is_sound()
    }

    /// A retired worker may start only once the operator has taken that back, and placement knows.
    pub(super) fn is_welcome(&mut self, node: Node) -> bool {
        for host in self.setup.hosts_of(node) {
            if self.etcd.catalog.host_orders.get(&host.id) == Some(&HostOrder::Retire) {
                self.change(Change::HostCommand(host.id, None));
                self.machine(node).pardoned_at = self.etcd.catalog.revision;
            }
        }
        self.placements
            .keys()
            .all(|&placement| self.etcd.has_shown(placement, self.machines[&node].pardoned_at))
    }

    fn stop(&mut self, node: Node, span: Duration, peers_are_told: bool) {
        self.sever(|port| port.peer == node, peers_are_told);
        for port in self.ports(|port| port.node == node) {
            self.close(port);
        }
        self.agenda.cancel_all(|event| match event {
            Event::Tick(at)
            | Event::Watch(at)
            | Event::WorkerTends(at, _)
            | Event::CodeArrives(at, _)
            | Event::InitEnds(at, _)
            | Event::CallWakes(at, _) => at == node,
            Event::ReadEpoch(at, ..) | Event::EpochArrives(at, ..) => at == node,
            _ => false,
        });
        self.etcd.unsubscribe(node);
        self.placements.remove(&node);
        for call in self.callers.remove(&node).iter().flat_map(|caller| caller.calls()) {
            self.judge.abandoned(call, self.now);
            self.client_hears(call);
        }
        let machine = self.machine(node);
        (machine.is_up, machine.paused_until) = (false, Time(0));
        self.after(span, Event::Start(node));
    }
}
