//! A node's thread that sends its counts to a control node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use model::{NodeConfig, Role};
use rand::prelude::*;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use wire::{Identity, Purpose, Receiver, Sender, report_failure};

use crate::environment::{Environment, Process};
use crate::luck;
use crate::messages::{Receipt, Shipment};
use crate::outbox::Outbox;
use crate::recorder;
use crate::replicator::Replicator;
use crate::spool;
use crate::tuning::*;

const SPOOL_FILE: &str = "unsent-counts";

static IS_HURRIED: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// For a node that has been asked to stop, and may be killed if its last runs take long. From now on its counts are sent
/// or saved at once.
pub fn hurry() {
    IS_HURRIED.send_replace(true);
}

async fn pause(usual: Duration) {
    let hurried = async {
        _ = IS_HURRIED.subscribe().wait_for(|is_hurried| *is_hurried).await;
        sleep(HURRIED_INTERVAL).await;
    };
    _ = timeout(usual, hurried).await;
}

pub struct Reporter {
    stop: oneshot::Sender<oneshot::Sender<()>>,
}

impl Reporter {
    /// Switches counting on for this process. It also sends what the node's last life left unsent.
    pub fn start(config: &NodeConfig) -> Result<Self> {
        let (process, controls) =
            (Process(Identity::load(config)?), config.topology.addresses(Role::Control));
        let (folder, (stop, stopping)) = (config.data_dir.clone(), oneshot::channel());
        // Only workers count what is billed.
        let replicator = (config.node.role == Role::Worker).then(|| Replicator::for_worker(config));
        recorder::switch_on();
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            let event_loop = wire::event_loop().expect("a new thread can have an event loop");
            event_loop.block_on(report(&process, &folder, controls, replicator, stopping));
        })?;
        Ok(Self { stop })
    }

    /// Returns once all that was counted is in the bucket, or else on this node's disk.
    pub async fn stop(self) {
        let (done, stopped) = oneshot::channel();
        _ = self.stop.send(done);
        _ = stopped.await;
    }
}

/// One life of a node's reporter. It holds what `stopping` gives until it returns.
pub(crate) async fn report(
    environment: &impl Environment,
    folder: &Path,
    controls: Vec<SocketAddr>,
    replicator: Option<Replicator>,
    stopping: impl Future,
) {
    let outbox = RefCell::new(Outbox::open(environment, folder.join(SPOOL_FILE)));
    let mut uplink =
        Uplink { environment, controls, current: luck::rng().random::<u16>().into(), link: None };
    let send = async {
        outbox.borrow_mut().renew_debit();
        outbox.borrow_mut().save();
        uplink.send_all(&outbox, || true).await;
        uplink.keep_sending(&outbox).await
    };
    let save = async {
        loop {
            // A large file is rewritten less often.
            let rows = outbox.borrow().unsent.rows();
            pause(REPORT_INTERVAL + Duration::from_micros(100 * rows as u64)).await;
            outbox.borrow_mut().save_if_stalled(*IS_HURRIED.borrow());
        }
    };
    let keep_copies = async {
        match replicator {
            Some(replicator) => _ = tokio::join!(replicator.run(&outbox), keep_snapshots(&outbox)),
            None => std::future::pending().await,
        }
    };
    let _done = tokio::select! {
        biased;
        done = stopping => done,
        () = send => return,
        () = save => return,
        () = keep_copies => return,
    };
    outbox.borrow_mut().collect();
    outbox.borrow_mut().credit_debit();
    outbox.borrow_mut().save();
    _ = timeout(STOP_TIMEOUT, uplink.send_all(&outbox, || outbox.borrow().unsent.rows() > 0)).await;
    let mut outbox = outbox.into_inner();
    let is_saved = outbox.save() || spool::use_reserve(&outbox.path).is_ok() && outbox.save();
    if is_saved {
        _ = spool::write_snapshot(&outbox.path, None);
    }
    if !is_saved {
        tracing::error!("the disk is full or failing, so counts of usage that were not sent are lost");
    } else if outbox.unsent.rows() > 0 {
        tracing::warn!("some counts of usage are not stored yet; start this node again to send them");
    }
}

/// The writes have a thread of their own, so that a disk that hangs holds up no shipment.
async fn keep_snapshots(outbox: &RefCell<Outbox<'_, impl Environment>>) {
    let (environment, mut may_exist) = (outbox.borrow().environment, true);
    loop {
        let (rows, path) = (outbox.borrow().unsent.rows(), outbox.borrow().path.clone());
        sleep(SNAPSHOT_INTERVAL + Duration::from_micros(100 * rows as u64)).await;
        let contents = outbox.borrow_mut().snapshot();
        if contents.is_some() || may_exist && outbox.borrow().unsent.is_empty() {
            may_exist = contents.is_some();
            if let Err(error) = environment.write_snapshot(path, contents).await {
                report_failure("store_usage", "disk", &error);
                sleep(REPORT_INTERVAL).await;
            }
        }
    }
}

/// A link to one control node at a time.
struct Uplink<'a, E> {
    environment: &'a E,
    controls: Vec<SocketAddr>,
    current: usize,
    link: Option<(Sender<Shipment>, Receiver<Receipt>)>,
}

impl<E: Environment> Uplink<'_, E> {
    async fn keep_sending(&mut self, outbox: &RefCell<Outbox<'_, E>>) {
        // Nodes that start together must not report together.
        pause(REPORT_INTERVAL.mul_f64(luck::rng().random())).await;
        loop {
            outbox.borrow_mut().collect();
            tokio::join!(self.send_all(outbox, || true), pause(REPORT_INTERVAL));
        }
    }

    /// Returns when every shipment is confirmed, or when every control node has failed and it should not retry.
    async fn send_all(&mut self, outbox: &RefCell<Outbox<'_, E>>, should_retry: impl Fn() -> bool) {
        let next = || outbox.borrow_mut().next_shipment();
        while let Some(shipment) = next() {
            for failures in 1.. {
                if let Ok(Ok(())) = timeout(SHIPMENT_TIMEOUT, self.send(&shipment)).await {
                    break;
                }
                metrics::counter!("lanternfish_usage_resends_total").increment(1);
                self.current += 1;
                if failures % self.controls.len().max(1) == 0 {
                    if !should_retry() {
                        return;
                    }
                    sleep(REPORT_INTERVAL).await;
                }
            }
            outbox.borrow_mut().unsent.shipment = Shipment::default();
        }
    }

    async fn send(&mut self, shipment: &Shipment) -> Result<()> {
        ensure!(!self.controls.is_empty(), "the cluster has no control node");
        // A link that may owe a receipt is not kept.
        let (sender, mut receiver) = match self.link.take() {
            Some(link) => link,
            None => {
                let address = self.controls[self.current % self.controls.len()];
                self.environment.dial(address, Purpose::Usage).await?
            }
        };
        sender.send(shipment);
        ensure!(matches!(receiver.recv().await?, Receipt::Stored), "the counts were not stored");
        self.link = Some((sender, receiver));
        Ok(())
    }
}
