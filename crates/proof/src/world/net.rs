//! Links as `wire` gives them: ordered, slow or stalled at times, and broken for good when they break.
//! The two ends learn of that at different times, and the dialler then makes a new link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lease::Time;
use lease::time::{PLACEMENT_LINK_SILENCE, UNUSED_WORKER_LINK_SILENCE, WORKER_LINK_SILENCE};
use protocol::*;

use super::{Event, Node, World};

const UPKEEP_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Hash)]
pub struct Net {
    ends: BTreeMap<Port, End>,
    /// The end that the first node dialled the second with, while it believes in it.
    dialled: BTreeMap<(Node, Node), Port>,
    links_made: u32,
    /// Until this time, nothing passes from the first node to the second.
    pub cuts: BTreeMap<(Node, Node), Time>,
    /// Until this time, all that the first node sends to the second takes this much longer.
    pub lags: BTreeMap<(Node, Node), (Time, Duration)>,
}

/// One node's end of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Port {
    pub node: Node,
    pub peer: Node,
    pub link: u32,
}

#[derive(Clone, Debug, Hash)]
struct End {
    inbox: VecDeque<(Time, Packet)>,
    heard_at: Time,
    /// Nothing more will arrive.
    severed: bool,
}

#[derive(Clone, Debug, Hash)]
pub enum Packet {
    Opened,
    Closed,
    Request(Request),
    Response(Response),
    WorkerRequest(WorkerRequest),
    Reply(Reply),
    FromHost(FromHost),
    ToHost(ToHost),
}

impl Port {
    fn opposite(self) -> Self {
        Self { node: self.peer, peer: self.node, link: self.link }
    }
}

impl Net {
    pub fn cut_until(&self, from: Node, to: Node) -> Time {
        self.cuts.get(&(from, to)).copied().unwrap_or_default()
    }

    pub fn is_sound(&self) -> bool {
        self.ends.iter().all(|(port, end)| !end.severed && self.ends.contains_key(&port.opposite()))
    }

    pub fn dialled(&self, from: Node, to: Node) -> Option<Port> {
        self.dialled.get(&(from, to)).copied()
    }
}

impl World {
    pub fn send(&mut self, from: Port, packet: Packet) {
        if self.net.ends.contains_key(&from) {
            let latency = self.latency(from.node, from.peer);
            self.enqueue(from.opposite(), packet, latency);
        }
    }

    /// Sends on the link that `from` dialled, if there is one.
    pub fn send_to(&mut self, from: Node, to: Node, packet: Packet) {
        if let Some(port) = self.net.dialled(from, to) {
            self.send(port, packet);
        }
    }

    pub fn latency(&mut self, from: Node, to: Node) -> Duration {
        let weather = self.setup.weather;
        let lag = self.net.lags.get(&(from, to)).filter(|&&(until, _)| self.now < until);
        let scale = if self.luck.percent(weather.late_message_percent) { 30_000 } else { 400 };
        weather.least_latency
            + lag.map_or(Duration::ZERO, |&(_, lag)| lag)
            + self.luck.up_to(Duration::from_micros(scale))
    }

    pub fn close(&mut self, port: Port) {
        self.send(port, Packet::Closed);
        self.net.ends.remove(&port);
        self.net.dialled.retain(|_, dialled| *dialled != port);
        self.agenda.cancel(Event::Deliver(port));
    }

    /// Loses the tail of what is on its way to each port. Unless it is told, its node notices only silence.
    pub fn sever(&mut self, chosen: impl Fn(Port) -> bool, told: bool) {
        for port in self.ports(chosen) {
            let inbox = &mut self.net.ends.get_mut(&port).expect("it was just listed").inbox;
            inbox.truncate(self.luck.below(inbox.len() as u64 + 1) as usize);
            if inbox.is_empty() {
                self.agenda.cancel(Event::Deliver(port));
            }
            if told {
                let delay = self.luck.span(&[1, 100]);
                self.enqueue(port, Packet::Closed, delay);
            }
            self.net.ends.entry(port).and_modify(|end| end.severed = true);
        }
    }

    pub fn ports(&self, chosen: impl Fn(Port) -> bool) -> Vec<Port> {
        self.net.ends.keys().copied().filter(|&port| chosen(port)).collect()
    }

    pub(super) fn deliver(&mut self, port: Port) {
        let end = self.net.ends.get_mut(&port).expect("a closed port has no deliveries");
        let (_, packet) = end.inbox.pop_front().expect("an empty inbox has no deliveries");
        end.heard_at = self.now;
        if let Some(&(at, _)) = end.inbox.front() {
            self.agenda.set(Event::Deliver(port), at.max(self.now));
        }
        self.receive(port, packet);
    }

    pub(super) fn keep_links_up(&mut self) {
        self.after(UPKEEP_EVERY, Event::Upkeep);
        let passes = |world: &Self, from, to| {
            world.is_running(from) && world.is_running(to) && world.net.cut_until(from, to) <= world.now
        };
        for port in self.ports(|_| true) {
            let pinged = self.net.ends.contains_key(&port.opposite()) && passes(self, port.peer, port.node);
            let to_placement =
                matches!((port.node, port.peer), (Node::Placement(_), _) | (_, Node::Placement(_)));
            let silence = match self.callers.get(&port.node) {
                _ if to_placement => PLACEMENT_LINK_SILENCE,
                Some(caller) if !caller.awaits_run_on(port.peer) => UNUSED_WORKER_LINK_SILENCE,
                _ => WORKER_LINK_SILENCE,
            };
            let Some(end) = self.net.ends.get_mut(&port) else { continue };
            if pinged && !end.severed {
                end.heard_at = self.now;
            } else if self.now - end.heard_at >= silence && self.is_running(port.node) {
                self.receive(port, Packet::Closed);
            }
        }
        let setup = self.setup.clone();
        for from in setup.worker_nodes().chain(setup.caller_nodes()) {
            let workers = setup.worker_nodes().filter(|_| matches!(from, Node::Caller(_)));
            for to in setup.placement_nodes().chain(workers) {
                if self.net.dialled(from, to).is_none() && passes(self, from, to) && passes(self, to, from) {
                    self.dial(from, to);
                }
            }
        }
    }

    fn dial(&mut self, node: Node, peer: Node) {
        self.net.links_made += 1;
        let port = Port { node, peer, link: self.net.links_made };
        for port in [port, port.opposite()] {
            self.net.ends.insert(port, End { inbox: VecDeque::new(), heard_at: self.now, severed: false });
        }
        self.net.dialled.insert((node, peer), port);
        self.send(port, Packet::Opened);
        self.receive(port, Packet::Opened);
    }

    fn enqueue(&mut self, port: Port, packet: Packet, latency: Duration) {
        let Some(end) = self.net.ends.get_mut(&port).filter(|end| !end.severed) else { return };
        end.inbox.push_back((self.now + latency, packet));
        if end.inbox.len() == 1 {
            self.after(latency, Event::Deliver(port));
        }
    }

    fn receive(&mut self, port: Port, packet: Packet) {
        self.note_packet(port, &packet);
        if matches!(packet, Packet::Closed) {
            self.close(port);
        }
        match port.node {
            Node::Placement(_) => self.placement_receives(port, packet),
            Node::Worker(_) => self.worker_receives(port, packet),
            Node::Caller(_) => self.caller_receives(port, packet),
            Node::Etcd => unreachable!("etcd is not reached by a link"),
        }
    }
}
