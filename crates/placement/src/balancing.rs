//! Links to the other placement nodes, and the thread's clocks, around [`Balancer`].

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use catalog::Mirror;
use lease::balance::{Balancer, Sample, StallMeter, ThreadReading};
use lease::time::PLACEMENT_LINK_SILENCE;
use metrics::{counter, gauge};
use model::{HostId, PlacementId, Role, Topology};
use protocol::{HandOver, HandOverReason, NodeReport};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;
use wire::{Identity, Limits, Receiver, Sender, Stream};

use crate::node::Node;

const LIMITS: Limits = Limits { max_buffered_bytes: 64 << 10, silence: PLACEMENT_LINK_SILENCE };
/// After this a stopping node exits anyway, and its partitions fail over.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Balancing {
    node: Rc<Node>,
    mirror: Mirror,
    /// Those of this node's zone, if it has one.
    hosts_in_zone: Vec<HostId>,
    meter: RefCell<StallMeter>,
    balancer: RefCell<Balancer>,
    peers: RefCell<FxHashMap<PlacementId, Sender<NodeReport>>>,
}

impl Balancing {
    pub fn start(node: Rc<Node>, mirror: Mirror, topology: &Topology, identity: &Identity) -> Rc<Self> {
        let meter = RefCell::new(StallMeter::new(read_thread()));
        let zone = topology.with_role(Role::Placement).nth(node.id.0.into()).and_then(model::Node::zone_id);
        let in_zone = topology.nodes.iter().filter(|it| zone.is_some() && it.zone_id() == zone);
        let hosts_in_zone = in_zone.flat_map(|it| &it.hosts).map(|host| host.id).collect();
        let this = Rc::new(Self {
            node,
            mirror,
            hosts_in_zone,
            meter,
            balancer: RefCell::default(),
            peers: RefCell::default(),
        });
        let nodes = (0..).map(PlacementId).zip(topology.addresses(Role::Placement));
        for (peer, address) in nodes.filter(|&(id, _)| id != this.node.id) {
            let (this, identity) = (this.clone(), identity.clone());
            spawn_local(async move {
                let session = async |sender, mut receiver: Receiver<()>| {
                    this.peers.borrow_mut().insert(peer, sender);
                    _ = receiver.recv().await;
                    this.peers.borrow_mut().remove(&peer);
                };
                wire::keep_linked(&identity, address, LIMITS, session).await
            });
        }
        for reason in ["starved", "surplus", "cut_off", "stopping"] {
            counter!("lanternfish_hand_over_bids_total", "reason" => reason).increment(0);
        }
        this
    }

    /// Receives another node's reports.
    pub async fn listen(self: Rc<Self>, topology: Rc<Topology>, stream: Stream) {
        let mut nodes = (0..).map(PlacementId).zip(topology.with_role(Role::Placement));
        let Some((peer, _)) = nodes.find(|(_, node)| node.name == stream.peer().name) else { return };
        let (_sender, mut receiver) = wire::link::<(), NodeReport>(stream, LIMITS);
        while let Ok(report) = receiver.recv().await {
            self.balancer.borrow_mut().hear(peer, report, wire::now());
        }
    }

    /// Returns once other nodes own this one's partitions, or can't be expected to.
    pub async fn hand_everything_over(&self) {
        self.balancer.borrow_mut().begin_stopping();
        let deadline = Instant::now() + HAND_OVER_TIMEOUT;
        let owns_any = || self.node.step(|placement, now, _| !placement.owned(now).is_empty());
        let has_heir = || !self.peers.borrow().is_empty() && self.balancer.borrow().has_heir();
        while owns_any() && has_heir() && Instant::now() < deadline {
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn tick(self: &Rc<Self>) {
        let has_queued = self.node.step(|placement, _, _| placement.has_queued());
        if let Some(sample) = self.meter.borrow_mut().tick(read_thread(), has_queued) {
            gauge!("lanternfish_placement_stalled_ratio").set(f64::from(sample.stalled_percent) / 100.0);
            self.step(sample);
        }
    }

    fn step(self: &Rc<Self>, sample: Sample) {
        let links = self.node.routes.borrow().counts();
        let mut balancer = self.balancer.borrow_mut();
        balancer.note_etcd(self.mirror.reaches_etcd());
        let was_on_trial = balancer.is_on_trial();
        self.node.step(|placement, now, out| {
            let has_order = |host| placement.catalog().host_orders.contains_key(host);
            balancer.is_in_drained_zone = !self.hosts_in_zone.is_empty() && self.hosts_in_zone.iter().all(has_order);
            let (report, bid) = balancer.step(sample, &placement.owned(now), links, placement.catalog(), now);
            placement.bids_last = balancer.was_starved(now) || balancer.is_in_drained_zone;
            self.peers.borrow().values().for_each(|peer| peer.send(&report));
            if let Some(HandOver { partition, reason, .. }) = bid {
                tracing::info!(%partition, ?reason, "bidding for a partition that its owner wants to hand over");
                let reason = match reason {
                    HandOverReason::Starved { .. } => "starved",
                    HandOverReason::Surplus => "surplus",
                    HandOverReason::CutOff | HandOverReason::LacksCaller => "cut_off",
                    HandOverReason::Stopping => "stopping",
                };
                counter!("lanternfish_hand_over_bids_total", "reason" => reason).increment(1);
                let epoch = placement.catalog().cell(partition).cell.epoch;
                placement.take_over(partition, epoch, self.node.id, now, out);
            } else if was_on_trial && !balancer.is_on_trial() {
                tracing::info!(sample.stalled_percent, "a trial for a hand-over ended without a bid");
            }
        });
        if balancer.is_on_trial() && !was_on_trial {
            spawn_local(self.clone().keep_busy());
        }
    }

    /// The node's other tasks run between the yields, so a trial delays no lease.
    async fn keep_busy(self: Rc<Self>) {
        while self.balancer.borrow().is_on_trial() {
            yield_now().await;
        }
    }
}

fn read_thread() -> ThreadReading {
    let sleeps = Handle::current().metrics().worker_park_count(0);
    ThreadReading { now: wire::now(), cpu_time: fairness::thread_cpu_time(), sleeps }
}
