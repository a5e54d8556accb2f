//! When a node bids for another's partition.

use std::sync::Arc;
use std::time::Duration;

use lease::host::{Host, HostEffect};
use lease::time::OWNER_TICK;
use lease::{Effect, Placement, PlacementConfig, Time};
use model::{Catalog, Epoch, HostId, PartitionId, PartitionRecord, PlacementId, StoredPartition};
use protocol::{Capacity, FromHost, Incarnation};

#[test]
fn a_request_that_is_read_after_the_owner_has_changed_makes_no_bid() {
    let (partition, heir, now) = (PartitionId(0), PlacementId(1), Duration::from_secs(1000).into());
    let mut catalog = Catalog::default();
    let cell = PartitionRecord { epoch: Epoch(2), ..PartitionRecord::default() };
    catalog.cells.insert(partition, Arc::new(StoredPartition { cell, ..StoredPartition::default() }));
    let config = PlacementConfig {
        machine: None,
        id: heir,
        bid: 1,
        placements: 2,
        partitions: 1,
        keep_alive: Duration::ZERO,
    };
    let (mut placement, mut out) = (Placement::new(config, Arc::new(catalog), now), Vec::new());

    placement.take_over(partition, Epoch(1), heir, now, &mut out);
    assert_eq!(out, []);

    placement.take_over(partition, Epoch(2), heir, now, &mut out);
    assert!(matches!(out[..], [Effect::Write(..)]));
}

#[test]
fn a_spare_that_was_starved_bids_only_after_a_node_that_has_a_partition_already() {
    let (lost, host, mut catalog) = (PartitionId(0), HostId(0), Catalog::default());
    for index in 0..2 {
        let (owner, roster) = (PlacementId(index), [host].into());
        let cell = PartitionRecord { epoch: Epoch(1), owner, roster, ..PartitionRecord::default() };
        catalog.cells.insert(PartitionId(index), Arc::new(StoredPartition { cell, ..Default::default() }));
    }
    let ticks_until_bid = |node, was_starved| {
        let config = PlacementConfig {
            machine: None,
            id: PlacementId(node),
            bid: 1,
            placements: 3,
            partitions: 2,
            keep_alive: Duration::ZERO,
        };
        let mut placement = Placement::new(config, Arc::new(catalog.clone()), Time(0));
        placement.bids_last = was_starved;
        let mut host = Host::new(host, Incarnation(1), ([127, 0, 0, 1], 1).into(), None, 1, Time(0));
        let bids = |tick: &u32| {
            let (now, mut said, mut out) = (Time(0) + OWNER_TICK * *tick, Vec::new(), Vec::new());
            host.tick(Capacity::default(), now, &mut said);
            let Some(HostEffect::Broadcast(heartbeat)) = said.pop() else { panic!("it has no owner") };
            placement.hear(lost, FromHost { epoch: Some(Epoch(1)), ..heartbeat }, now, &mut out);
            placement.tick(now, &mut out);
            !out.is_empty()
        };
        (0..100).find(bids).expect("it bids within a second")
    };

    assert!(ticks_until_bid(2, false) < ticks_until_bid(1, false));
    assert!(ticks_until_bid(2, true) > ticks_until_bid(1, false));
}
