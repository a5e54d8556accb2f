//! Keeps a [replica](crate::replica) of a worker's unsent counts on one control node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use model::{NodeConfig, Role};
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use wire::Purpose;

use crate::environment::Environment;
use crate::luck;
use crate::messages::{Replicated, Replication, Serials};
use crate::outbox::Outbox;
use crate::replica::Replica;
use crate::tuning::*;

pub struct Replicator {
    /// In order of preference.
    controls: Vec<(Distance, SocketAddr)>,
    /// What a new replica is given first. Merged batches would not do: one from an old disk could void a later, wider one.
    sent: Replica,
    through: Serials,
}

/// A replica that is further from its worker survives more faults.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    OtherZone,
    OtherMachine,
    SameMachine,
}

impl Replicator {
    pub fn for_worker(config: &NodeConfig) -> Self {
        let distance = |node: &model::Node| match node {
            _ if node.zone != config.node.zone => Distance::OtherZone,
            _ if node.machine != config.node.machine => Distance::OtherMachine,
            _ => Distance::SameMachine,
        };
        let controls = config.topology.with_role(Role::Control);
        Self::new(controls.map(|node| (distance(node), node.address)).collect())
    }

    pub fn new(mut controls: Vec<(Distance, SocketAddr)>) -> Self {
        controls.shuffle(&mut luck::rng());
        controls.sort_by_key(|(distance, _)| *distance);
        Self {
            controls,
            sent: Replica::new(Arc::new(Semaphore::new(MAX_REPLICA_BYTES))),
            through: Serials::default(),
        }
    }

    /// Runs until it is dropped.
    pub async fn run(mut self, outbox: &RefCell<Outbox<'_, impl Environment>>) {
        while outbox.borrow().environment.cluster_version() < REPLICAS_SINCE {
            sleep(REPLICATION_INTERVAL).await;
        }
        loop {
            for (distance, address) in self.controls.clone() {
                let is_second_best = distance > self.controls[0].0;
                let until = is_second_best.then(|| Instant::now() + SECOND_BEST_REPLICA_TIME);
                let outcome = self.replicate(outbox, address, until).await;
                outbox.borrow_mut().unsent.parts.close();
                if outcome.is_ok() {
                    break;
                }
            }
            sleep(REPLICA_REDIAL_INTERVAL).await;
        }
    }

    /// Returns when the link fails, or else at `until`.
    async fn replicate(
        &mut self,
        outbox: &RefCell<Outbox<'_, impl Environment>>,
        address: SocketAddr,
        until: Option<Instant>,
    ) -> Result<()> {
        let environment = outbox.borrow().environment;
        let (sender, mut receiver) =
            environment.dial::<Replication, Replicated>(address, Purpose::UsageReplica).await?;
        sender.send(&self.sent.as_one_message());
        let mut held_bytes = timeout(SHIPMENT_TIMEOUT, receiver.recv()).await??.held_bytes as usize;
        let mut last_stored_until = None;
        while until.is_none_or(|until| Instant::now() < until) {
            // Listening meanwhile notices the link's end while the worker is idle.
            if let Ok(unasked) = timeout(REPLICATION_INTERVAL, receiver.recv()).await {
                unasked?;
            }
            let began_s = environment.unix_ms() as f64 / 1000.0;
            let (message, is_complete) = self.next_message(&mut outbox.borrow_mut(), held_bytes);
            if last_stored_until.replace(message.stored_until) != Some(message.stored_until)
                || !message.batches.is_empty()
            {
                self.sent.update(message.clone())?;
                sender.send(&message);
                held_bytes = timeout(SHIPMENT_TIMEOUT, receiver.recv()).await??.held_bytes as usize;
                outbox.borrow_mut().unsent.parts.acknowledge(&message.through);
            }
            if is_complete {
                metrics::gauge!("lanternfish_usage_replicated_until_seconds").set(began_s);
            }
        }
        Ok(())
    }

    /// Also says whether the replica will then have all that has been counted.
    fn next_message(
        &mut self,
        outbox: &mut Outbox<impl Environment>,
        held_bytes: usize,
    ) -> (Replication, bool) {
        outbox.collect();
        let Outbox { unsent, numbering, .. } = outbox;
        let has_room = held_bytes < REPLICA_BYTES && unsent.rows() <= MAX_REPLICATED_ROWS;
        let batches =
            if has_room { unsent.next_to_replicate(numbering, &mut self.through) } else { Vec::new() };
        let rows: usize = batches.iter().map(|batch| batch.rows.len()).sum();
        let batches = Replication::encode_batches(&batches);
        let message =
            Replication { stored_until: unsent.stored_until(numbering), through: self.through, batches };
        (message, has_room && rows < SHIPMENT_ROWS)
    }
}
