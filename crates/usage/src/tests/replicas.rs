//! A worker's counts outlast its disk in a control node's replica, and count once in whatever order the copies arrive.

use rand::prelude::*;
use tokio::sync::Semaphore;

use super::*;
use crate::manifest::Ledger;
use crate::messages::{Batch, Replication, Serials};
use crate::reconciliation::is_posting;
use crate::replica::Replica;
use crate::tuning::{MAX_REPLICA_BYTES, SHARDS, SHIPMENT_ROWS};

/// A worker, and the link to its replica.
struct Replicating {
    unsent: Unsent,
    numbering: Numbering,
    replica: Replica,
    sent: Replica,
    through: Serials,
    runs: u64,
}

impl Replicating {
    fn new(unsent: Unsent) -> Self {
        let numbering = Numbering::random();
        Self {
            unsent,
            numbering,
            replica: empty_replica(),
            sent: empty_replica(),
            through: Serials::default(),
            runs: 0,
        }
    }

    fn run(&mut self, tenant: TenantId, function: &str) {
        let mut worker = Worker::new();
        worker.run(tenant, (function, 1), 0..5);
        worker.0.into_rows().for_each(|(row, proof)| self.unsent.add(row, proof));
        self.runs += 1;
    }

    fn next_message(&mut self) -> Replication {
        let batches = Replication::encode_batches(
            &self.unsent.next_to_replicate(&mut self.numbering, &mut self.through),
        );
        let message = Replication {
            stored_until: self.unsent.stored_until(&self.numbering),
            through: self.through,
            batches,
        };
        self.sent.update(message.clone()).unwrap();
        message
    }

    fn replicate(&mut self) {
        let message = self.next_message();
        self.replica.update(message).unwrap();
        self.unsent.parts.acknowledge(&self.through);
    }

    /// Gives what the replica's node then stores, and links to another.
    fn end_link(&mut self) -> Shipment {
        self.unsent.parts.close();
        let orphan = std::mem::replace(&mut self.replica, empty_replica());
        self.replica.update(self.sent.as_one_message()).unwrap();
        Shipment(orphan.as_one_message().unstored_batches().unwrap())
    }

    fn next_shipment(&mut self) -> Option<Shipment> {
        self.unsent.seal(&mut self.numbering, START);
        Some(std::mem::take(&mut self.unsent.shipment)).filter(|shipment| !shipment.0.is_empty())
    }

    fn all_shipments(&mut self) -> Vec<Shipment> {
        std::iter::from_fn(|| self.next_shipment()).collect()
    }

    fn save(&mut self, path: &std::path::Path) {
        self.unsent.number_pending(&self.numbering);
        std::fs::write(path, self.unsent.contents()).unwrap();
    }
}

fn empty_replica() -> Replica {
    Replica::new(Arc::new(Semaphore::new(2 * MAX_REPLICA_BYTES)))
}

/// The runs that count, and the balance of the postings, if the shards' objects are read in a random order.
fn count_in_any_order(shipments: &[Shipment], luck: &mut StdRng) -> (u64, u64) {
    let objects =
        |shard| shipments.iter().map(move |it| it.0.iter().filter(move |batch| batch.shard == shard));
    let (mut runs, mut balance) = (0, 0_u64);
    for shard in Shard::all() {
        let (mut ledger, mut objects) = (Ledger::default(), Vec::from_iter(objects(shard)));
        objects.shuffle(luck);
        let new = objects.into_iter().flatten().filter(|batch| ledger.insert(batch.id, START));
        for (row, _) in new.flat_map(|batch: &Batch| &batch.rows) {
            match is_posting(&row.series) {
                true => {
                    balance = balance.wrapping_add(row.counts.invocations).wrapping_sub(row.counts.errors)
                }
                false => runs += row.counts.invocations,
            }
        }
    }
    (runs, balance)
}

/// Takes random steps, and gives all that is stored on the way. Links break at any moment, and shipments are sent twice.
fn live(
    worker: &mut Replicating,
    luck: &mut StdRng,
    mut after_step: impl FnMut(&mut Replicating),
) -> Vec<Shipment> {
    let mut stored = Vec::new();
    for _ in 0..luck.random_range(1..80) {
        match luck.random_range(0..16) {
            0..6 => worker.run(TenantId(luck.random_range(32..35)), ["a", "b"][luck.random_range(0..2)]),
            6..11 => worker.replicate(),
            // The message or its acknowledgement is lost.
            11 => {
                let message = worker.next_message();
                if luck.random() {
                    worker.replica.update(message).unwrap();
                }
                stored.push(worker.end_link());
            }
            // A shipment is made while a message is on its way, and is stored but not confirmed.
            12 => {
                let message = worker.next_message();
                worker.unsent.seal(&mut worker.numbering, START);
                stored.push(worker.unsent.shipment.clone());
                worker.replica.update(message).unwrap();
                worker.unsent.parts.acknowledge(&worker.through);
            }
            // The bucket is down.
            13 => _ = worker.unsent.seal(&mut worker.numbering, START),
            14 => stored.extend(worker.next_shipment()),
            // The replica's node dies.
            _ => _ = worker.end_link(),
        }
        after_step(worker);
    }
    stored
}

#[test]
fn a_worker_that_lives_has_each_run_counted_once_whatever_its_replicas_store() {
    for seed in 0..2000 {
        let (mut worker, luck) = (Replicating::new(Unsent::default()), &mut StdRng::seed_from_u64(seed));
        let mut stored = live(&mut worker, luck, |_| {});
        stored.push(worker.end_link());
        stored.extend(worker.all_shipments());

        assert_eq!(count_in_any_order(&stored, luck), (worker.runs, 0), "seed {seed}");
    }
}

#[test]
fn a_worker_that_is_lost_with_its_disk_has_each_replicated_run_counted_once() {
    for seed in 0..2000 {
        let (mut worker, luck) = (Replicating::new(Unsent::default()), &mut StdRng::seed_from_u64(seed));
        let mut stored = live(&mut worker, luck, |_| {});
        worker.replicate();
        stored.push(worker.end_link());

        assert_eq!(count_in_any_order(&stored, luck).0, worker.runs, "seed {seed}");
    }
}

#[test]
fn a_snapshot_of_any_age_has_its_runs_counted_beside_the_replicas_and_none_twice() {
    let folder = tempfile::tempdir().unwrap();
    for seed in 0..1000 {
        let (mut worker, luck) = (Replicating::new(Unsent::default()), &mut StdRng::seed_from_u64(seed));
        let (path, mut disks_luck, mut saved_runs) = (folder.path().join("spool"), luck.clone(), 0);
        worker.save(&path);
        let mut stored = live(&mut worker, luck, |worker| {
            if disks_luck.random_bool(0.1) {
                worker.save(&path);
                saved_runs = worker.runs;
            }
        });
        stored.push(worker.end_link());
        stored.extend(Replicating::new(Unsent::read(&path).unwrap()).all_shipments());

        let counted = count_in_any_order(&stored, luck).0;
        assert!((saved_runs..=worker.runs).contains(&counted), "seed {seed}: {counted} of {}", worker.runs);
    }
}

#[test]
fn an_old_disk_voids_nothing_in_a_replica_that_has_moved() {
    let (folder, mut worker) = (tempfile::tempdir().unwrap(), Replicating::new(Unsent::default()));
    let path = folder.path().join("spool");
    for run in 0..10 {
        worker.run(SHOP, "pay");
        worker.replicate();
        if run == 3 {
            worker.save(&path);
        }
    }
    worker.end_link();
    worker.replicate();

    let mut stored = Replicating::new(Unsent::read(&path).unwrap()).all_shipments();
    stored.push(worker.end_link());

    assert!((0..20).all(|seed| count_in_any_order(&stored, &mut StdRng::seed_from_u64(seed)).0 == 10));
}

#[tokio::test]
async fn reads_and_compaction_count_a_merged_batch_or_its_parts_whichever_is_stored_first() {
    for (is_replica_first, compacts_between) in [(true, true), (true, false), (false, true), (false, false)] {
        let (cluster, mut worker) = (Cluster::new(), Replicating::new(Unsent::default()));
        for _ in 0..5 {
            worker.run(SHOP, "pay");
            worker.replicate();
        }
        worker.run(SHOP, "pay");
        let (replica, own) = (worker.end_link(), worker.all_shipments().remove(0));

        cluster.send(if is_replica_first { &replica } else { &own }).await;
        assert_eq!(cluster.invocations().await, if is_replica_first { 5 } else { 6 });
        if compacts_between {
            cluster.compact().await;
        }
        cluster.set_time(START + 600);
        cluster.send(if is_replica_first { &own } else { &replica }).await;

        assert_eq!(cluster.invocations().await, 6);
        cluster.compact().await;
        assert_eq!((cluster.invocations().await, cluster.gaps(SHOP, 0..5).await), (6, vec![]));
    }
}

#[test]
fn sixty_parts_are_shipped_as_one_row_and_leave_the_replica_once_that_is_stored() {
    let mut worker = Replicating::new(Unsent::default());
    for _ in 0..60 {
        worker.run(SHOP, "pay");
        worker.replicate();
    }

    let batches = worker.all_shipments().into_iter().flat_map(|shipment| shipment.0);
    let rows = batches.flat_map(|batch| batch.rows).filter(|(row, _)| !is_posting(&row.series));
    assert_eq!(Vec::from_iter(rows.map(|(row, _)| row.counts.invocations)), [60]);
    worker.replicate();
    assert!(worker.end_link().0.is_empty());
}

#[test]
fn parts_of_more_rows_than_a_shipment_takes_go_in_several() {
    let mut worker = Replicating::new(Unsent::default());
    for function in 0..3 * SHIPMENT_ROWS {
        worker.run(SHOP, &format!("f{function}"));
        if function % 5000 == 0 {
            worker.replicate();
        }
    }

    let stored = worker.all_shipments();

    assert!(
        stored.iter().all(|it| it.0.iter().map(|batch| batch.rows.len()).sum::<usize>() <= SHIPMENT_ROWS)
    );
    assert_eq!(count_in_any_order(&stored, &mut StdRng::seed_from_u64(0)), (worker.runs, 0));
}

#[test]
fn a_worker_fills_only_its_own_room_and_gets_it_back_as_its_batches_are_stored() {
    let room = Arc::new(Semaphore::new(2 * MAX_REPLICA_BYTES));
    let mut replica = Replica::new(room.clone());
    let message = |serial, stored_until| Replication {
        stored_until: [stored_until; SHARDS],
        through: [serial; SHARDS],
        batches: vec![0; MAX_REPLICA_BYTES / 3].into(),
    };

    assert_eq!([1, 2, 3].map(|serial| replica.update(message(serial, 1)).is_ok()), [true, true, false]);
    let held = replica.update(message(3, 3)).unwrap();

    assert!(held < MAX_REPLICA_BYTES / 2);
    assert_eq!(room.available_permits(), 2 * MAX_REPLICA_BYTES - held);
}
