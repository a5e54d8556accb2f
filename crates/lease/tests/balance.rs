//! Planned hand-overs among placement nodes whose threads get more or less of a CPU.

use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use lease::balance::{Balancer, Owned, StallMeter, ThreadReading};
use lease::time::OWNER_TICK;
use model::{Catalog, Epoch, PartitionId, PartitionRecord, PlacementId, StoredPartition};
use protocol::LinkCounts;

const LINKS: LinkCounts = LinkCounts { hosts: 300, callers: 16 };

struct Node {
    /// The share of a CPU that its thread can get.
    cpu: f64,
    links: LinkCounts,
    reading: ThreadReading,
    meter: StallMeter,
    balancer: Balancer,
}

impl Node {
    fn new(now: Time) -> Self {
        let reading = ThreadReading { now, cpu_time: Duration::ZERO, sleeps: 0 };
        Self {
            cpu: 1.0,
            links: LINKS,
            reading,
            meter: StallMeter::new(reading),
            balancer: Balancer::default(),
        }
    }
}

struct Region {
    now: Time,
    nodes: Vec<Node>,
    catalog: Catalog,
    /// The share of a CPU that each partition needs.
    demand: f64,
    etcd_is_up: bool,
    has_silent_host: bool,
    bids: u32,
}

impl Region {
    fn new(nodes: usize, owners: &[u16]) -> Self {
        let now = Duration::from_secs(1).into();
        let nodes = (0..nodes).map(|_| Node::new(now)).collect();
        let catalog = Catalog::default();
        let mut region =
            Self { now, nodes, catalog, demand: 0.4, etcd_is_up: true, has_silent_host: false, bids: 0 };
        (0..).zip(owners).for_each(|(partition, &owner)| region.give(PartitionId(partition), owner));
        region
    }

    fn give(&mut self, partition: PartitionId, node: u16) {
        let epoch = Epoch(self.catalog.cell(partition).cell.epoch.0 + 1);
        let cell = PartitionRecord { epoch, owner: PlacementId(node), ..PartitionRecord::default() };
        self.catalog
            .cells
            .insert(partition, Arc::new(StoredPartition { cell, ..StoredPartition::default() }));
    }

    fn owners(&self) -> Vec<u16> {
        let partitions = (0..self.catalog.cells.len() as u16).map(PartitionId);
        partitions.map(|partition| self.catalog.cell(partition).cell.owner.0).collect()
    }

    fn run(&mut self, seconds: f64) -> &mut Self {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + OWNER_TICK;
            (0..self.nodes.len() as u16).for_each(|node| self.tick(node));
        }
        self
    }

    fn tick(&mut self, id: u16) {
        let has_silent_host = self.has_silent_host;
        let ours = (0..).zip(self.owners()).filter(|&(_, owner)| owner == id);
        let owned: Vec<_> = ours
            .map(|(index, _)| Owned {
                partition: PartitionId(index),
                running: index.into(),
                is_settled: true,
                has_silent_host,
            })
            .collect();
        let (node, demand) = (&mut self.nodes[usize::from(id)], self.demand * owned.len() as f64);
        let wanted = if node.balancer.is_on_trial() { 1.0 } else { demand };
        node.reading.now = self.now;
        node.reading.cpu_time += OWNER_TICK.mul_f64(wanted.min(node.cpu));
        node.reading.sleeps += u64::from(wanted < node.cpu);
        let Some(sample) = node.meter.tick(node.reading, demand > node.cpu) else { return };
        let (report, bid) = node.balancer.step(sample, &owned, node.links, &self.catalog, self.now);
        for (_, peer) in (0..).zip(&mut self.nodes).filter(|&(peer, _)| peer != id) {
            peer.balancer.hear(PlacementId(id), report, self.now);
        }
        self.bids += u32::from(bid.is_some());
        if let Some(bid) = bid.filter(|_| self.etcd_is_up) {
            self.give(bid.partition, id);
        }
    }
}

#[test]
fn a_starved_owner_hands_over_within_three_seconds_to_the_node_with_the_fewest_partitions() {
    let mut region = Region::new(3, &[0, 1]);
    region.run(5.0).nodes[0].cpu = 0.3;

    assert_eq!(region.run(3.0).owners(), [2, 1]);
    assert_eq!(region.run(600.0).bids, 1);
}

#[test]
fn an_owner_that_has_a_whole_core_keeps_its_partition_however_far_behind_it_is() {
    let mut region = Region::new(2, &[0]);
    region.demand = 3.0;

    assert_eq!(region.run(600.0).bids, 0);
}

#[test]
fn an_owner_that_is_starved_for_a_second_at_a_time_keeps_its_partition() {
    let mut region = Region::new(2, &[0]);
    for _ in 0..100 {
        region.run(2.0).nodes[0].cpu = 0.0;
        region.run(1.0).nodes[0].cpu = 1.0;
    }

    assert_eq!(region.bids, 0);
}

#[test]
fn nothing_moves_when_every_node_is_starved_nor_when_they_all_recover() {
    for tenths in 10..200 {
        let mut region = Region::new(3, &[0]);
        region.nodes.iter_mut().zip([0.25, 0.3, 0.5]).for_each(|(node, cpu)| node.cpu = cpu);
        region.run(f64::from(tenths) / 10.0).nodes.iter_mut().for_each(|node| node.cpu = 1.0);

        assert_eq!(region.run(5.0).bids, 0, "after {tenths} tenths of a second");
    }
}

#[test]
fn starvation_that_follows_the_partition_moves_it_less_and_less_often() {
    let mut region = Region::new(2, &[0]);
    let mut bids_in = |seconds| {
        for _ in 0..seconds {
            let owner = region.owners()[0];
            (0..)
                .zip(&mut region.nodes)
                .for_each(|(id, node)| node.cpu = if id == owner { 0.2 } else { 1.0 });
            region.run(1.0);
        }
        std::mem::take(&mut region.bids)
    };

    assert_eq!(bids_in(30), 1);
    assert!(bids_in(900) <= 9);
    assert!(bids_in(3600) <= 12);
}

#[test]
fn a_node_that_is_cut_off_from_a_host_or_a_caller_takes_nothing() {
    for links in [LinkCounts { hosts: 299, ..LINKS }, LinkCounts { callers: 15, ..LINKS }] {
        let mut region = Region::new(2, &[0, 0]);
        (region.nodes[0].cpu, region.nodes[1].links) = (0.2, links);

        assert_eq!(region.run(60.0).bids, 0);
    }
}

#[test]
fn bids_back_off_while_etcd_is_down_and_one_succeeds_when_it_returns() {
    let mut region = Region::new(2, &[0]);
    (region.nodes[0].cpu, region.etcd_is_up) = (0.2, false);
    assert!(region.run(600.0).bids < 25);

    region.etcd_is_up = true;
    assert_eq!(region.run(32.0).owners(), [1]);
}

#[test]
fn partitions_are_evened_out_with_the_fewest_moves_and_the_quietest_go() {
    let mut region = Region::new(3, &[0; 7]);
    region.demand = 0.1;

    let mut owners = region.run(600.0).owners();

    assert_eq!((region.bids, owners.split_off(4)), (4, vec![0; 3]));
    owners.sort();
    assert_eq!(owners, [1, 1, 2, 2]);
}

#[test]
fn a_surplus_partition_stays_while_a_host_is_silent_or_the_other_node_is_starved_or_keeps_restarting() {
    let mut region = Region::new(2, &[0, 0]);
    for _ in 0..10 {
        region.nodes[1] = Node::new(region.run(9.0).now);
    }
    region.has_silent_host = true;
    region.run(60.0).has_silent_host = false;
    region.nodes[1].cpu = 0.7;
    assert_eq!(region.run(60.0).bids, 0);

    region.nodes[1].cpu = 1.0;
    assert_eq!(region.run(32.0).owners(), [1, 0]);
}

#[test]
fn a_starved_owner_keeps_its_partition_while_a_host_is_silent() {
    let mut region = Region::new(2, &[0]);
    (region.nodes[0].cpu, region.has_silent_host) = (0.2, true);
    assert_eq!(region.run(60.0).bids, 0);

    region.has_silent_host = false;
    assert_eq!(region.run(2.0).owners(), [1]);
}

#[test]
fn a_node_that_gave_up_its_partition_gets_one_back_only_when_it_has_recovered() {
    let mut region = Region::new(2, &[0, 1]);
    region.nodes[0].cpu = 0.2;
    assert_eq!((region.run(600.0).owners(), region.bids), (vec![1, 1], 1));

    region.nodes[0].cpu = 1.0;
    assert_eq!((region.run(600.0).owners(), region.bids), (vec![0, 1], 2));
}

#[test]
fn an_owner_that_is_cut_off_from_etcd_hands_over_unless_every_node_is() {
    let mut region = Region::new(2, &[0]);
    region.nodes.iter_mut().for_each(|node| node.balancer.note_etcd(false));
    assert_eq!(region.run(60.0).bids, 0);

    region.nodes[1].balancer.note_etcd(true);
    assert_eq!(region.run(3.0).bids, 0);
    assert_eq!((region.run(600.0).owners(), region.bids), (vec![1], 1));
}

#[test]
fn an_owner_that_lacks_a_caller_hands_over_to_a_node_that_has_more() {
    let mut region = Region::new(2, &[0, 1]);
    region.nodes.iter_mut().for_each(|node| node.links.callers -= 1);
    assert_eq!(region.run(60.0).bids, 0);

    region.nodes[1].links = LINKS;
    assert_eq!((region.run(600.0).owners(), region.bids), (vec![1, 1], 1));
}

/// A known issue.
#[test]
#[should_panic = "it stays"]
fn a_starved_owner_hands_its_partition_over_although_a_host_is_silent() {
    let mut region = Region::new(2, &[0]);
    (region.nodes[0].cpu, region.has_silent_host) = (0.2, true);

    assert!(region.run(60.0).owners() == [1], "it stays");
}

#[test]
fn nodes_that_lack_a_caller_do_not_pass_a_partition_back_and_forth() {
    let mut region = Region::new(3, &[0]);
    region.nodes[..2].iter_mut().for_each(|node| node.links.callers -= 1);
    region.nodes[2].balancer.note_etcd(false);

    assert_eq!(region.run(600.0).bids, 0);
}

#[test]
fn a_node_that_has_just_lost_a_partition_takes_it_back_from_an_owner_that_is_cut_off() {
    let cuts: [fn(&mut Node); 2] = [|node| node.balancer.note_etcd(false), |node| node.links.callers -= 1];
    for cut_off in cuts {
        let mut region = Region::new(2, &[0]);
        region.run(1.0).give(PartitionId(0), 1);

        cut_off(&mut region.run(1.0).nodes[1]);

        assert_eq!(region.run(10.0).owners(), [0]);
        assert_eq!(region.run(600.0).bids, 1);
    }
}

/// A known issue.
#[test]
#[should_panic = "it keeps moving"]
fn a_partition_whose_load_cuts_each_owner_off_from_etcd_comes_to_rest() {
    let mut region = Region::new(2, &[0]);

    for _ in 0..600 {
        let owner = region.owners()[0];
        (0..).zip(&mut region.nodes).for_each(|(id, node)| node.balancer.note_etcd(id != owner));
        region.run(1.0);
    }

    assert!(region.bids <= 10, "it keeps moving: {} times", region.bids);
}

#[test]
fn a_node_remembers_for_some_minutes_that_it_was_starved() {
    let mut region = Region::new(3, &[0, 1]);
    region.nodes[0].cpu = 0.2;
    let were_starved =
        |it: &Region| Vec::from_iter(it.nodes.iter().map(|node| node.balancer.was_starved(it.now)));

    assert_eq!(were_starved(region.run(90.0)), [true, false, false]);
    assert_eq!(were_starved(region.run(600.0)), [false; 3]);
}

#[test]
fn a_node_in_a_drained_zone_takes_a_partition_only_if_no_other_can() {
    let mut region = Region::new(3, &[0, 0, 1, 1]);
    (region.demand, region.nodes[2].balancer.is_in_drained_zone) = (0.1, true);
    assert_eq!(region.run(120.0).bids, 0);

    region.nodes[0].balancer.begin_stopping();
    assert_eq!(region.run(5.0).owners(), [1; 4]);

    region.nodes[1].balancer.begin_stopping();
    assert_eq!(region.run(5.0).owners(), [2; 4]);
}

#[test]
#[should_panic = "it looks idle"]
fn an_owner_whose_hypervisor_takes_half_of_its_cpu_sees_that_it_is_starved() {
    let mut reading = ThreadReading { now: Time(0), cpu_time: Duration::ZERO, sleeps: 0 };
    let mut meter = StallMeter::new(reading);

    // Its work takes nine tenths of each tick, of which it runs for half. It sleeps for the rest.
    let sample = std::iter::repeat_with(|| {
        (reading.now, reading.sleeps) = (reading.now + OWNER_TICK, reading.sleeps + 1);
        reading.cpu_time += OWNER_TICK * 9 / 20;
        meter.tick(reading, true)
    });

    let stalled_percent = sample.flatten().next().unwrap().stalled_percent;
    assert!(stalled_percent >= lease::tuning::STARVED_PERCENT, "it looks idle");
}
