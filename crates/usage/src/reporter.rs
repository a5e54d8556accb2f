//! A node's thread that sends its counts to a control node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use model::{NodeConfig, Role};
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wire::{Identity, Limits, Receiver, Sender, report_failure};

use crate::messages::{Receipt, Shipment};
use crate::reconciliation::Posting;
use crate::recorder;
use crate::spool::{self, Numbering, Unsent};
use crate::tuning::*;

const SPOOL_FILE: &str = "unsent-counts";
pub const LIMITS: Limits = Limits { max_buffered_bytes: LINK_BYTES, silence: LINK_SILENCE };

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
        let (identity, controls) = (Identity::load(config)?, config.topology.addresses(Role::Control));
        let (path, (stop, stopping)) = (config.data_dir.join(SPOOL_FILE), oneshot::channel());
        let counts_runs = config.node.role == Role::Worker;
        recorder::switch_on();
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            let uplink = Uplink { identity, controls, current: rand::random::<u16>().into(), link: None };
            let event_loop = wire::event_loop().expect("a new thread can have an event loop");
            event_loop.block_on(report(Outbox::open(path), uplink, counts_runs, stopping));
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

async fn report(
    outbox: Outbox,
    mut uplink: Uplink,
    counts_runs: bool,
    stopping: oneshot::Receiver<oneshot::Sender<()>>,
) {
    let outbox = RefCell::new(outbox);
    let send = async {
        outbox.borrow_mut().replace_debit(Some(Posting::for_node(now())));
        outbox.borrow_mut().save();
        uplink.send_all(&outbox, || true).await;
        uplink.keep_sending(&outbox).await
    };
    let save = async {
        loop {
            // A large file is rewritten less often.
            let rows = outbox.borrow().unsent.rows();
            pause(REPORT_INTERVAL + Duration::from_micros(100 * rows as u64)).await;
            outbox.borrow_mut().save_if_stalled();
        }
    };
    let _done = tokio::select! {
        done = stopping => done,
        () = send => return,
        () = save => return,
        () = keep_snapshots(&outbox), if counts_runs => return,
    };
    outbox.borrow_mut().collect();
    outbox.borrow_mut().replace_debit(None);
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
async fn keep_snapshots(outbox: &RefCell<Outbox>) {
    let mut may_exist = true;
    loop {
        let (rows, path) = (outbox.borrow().unsent.rows(), outbox.borrow().path.clone());
        sleep(SNAPSHOT_INTERVAL + Duration::from_micros(100 * rows as u64)).await;
        let contents = outbox.borrow_mut().snapshot();
        if contents.is_some() || may_exist && outbox.borrow().unsent.is_empty() {
            may_exist = contents.is_some();
            if let Ok(Err(error)) = spawn_blocking(move || spool::write_snapshot(&path, contents)).await {
                report_failure("store_usage", "disk", &error);
                sleep(REPORT_INTERVAL).await;
            }
        }
    }
}

fn now() -> u64 {
    wire::unix_ms() / 1000
}

struct Outbox {
    unsent: Unsent,
    numbering: Numbering,
    path: PathBuf,
    /// Whether the file may have rows that have no batch ID in it.
    is_on_disk: bool,
    /// Whether rows have been collected since the last snapshot.
    has_news: bool,
    /// When the shipment that is under way was made.
    sealed_at: tokio::time::Instant,
}

impl Outbox {
    fn open(path: PathBuf) -> Self {
        let unsent = Unsent::read(&path).inspect_err(|error| report_failure("store_usage", "disk", error));
        _ = spool::reserve_room(&path).inspect_err(|error| report_failure("store_usage", "disk", error));
        let (unsent, is_on_disk) = (unsent.unwrap_or_default(), path.exists());
        Self {
            unsent,
            numbering: Numbering::random(),
            path,
            is_on_disk,
            has_news: false,
            sealed_at: tokio::time::Instant::now(),
        }
    }

    fn collect(&mut self) {
        let rows = recorder::take_all();
        self.has_news |= !rows.is_empty();
        rows.into_iter().for_each(|(row, proof)| self.unsent.add(row, proof));
        metrics::gauge!("lanternfish_usage_unsent_rows").set(self.unsent.rows() as f64);
        if self.numbering.open_debit.as_ref().is_some_and(|debit| debit.minute / 60 != now() / 60) {
            self.replace_debit(Some(Posting::for_node(now())));
        }
    }

    fn replace_debit(&mut self, next: Option<Posting>) {
        self.unsent.replace_debit(&mut self.numbering, next);
    }

    fn next_shipment(&mut self) -> Option<Shipment> {
        if self.unsent.seal(&mut self.numbering, now()) {
            self.sealed_at = tokio::time::Instant::now();
        }
        // Otherwise the next life would send the same rows again, under other IDs.
        if self.is_on_disk && !self.save() {
            spool::remove(&self.path).ok()?;
            self.is_on_disk = false;
        }
        Some(self.unsent.shipment.clone()).filter(|shipment| !shipment.0.is_empty())
    }

    fn snapshot(&mut self) -> Option<Vec<u8>> {
        self.collect();
        std::mem::take(&mut self.has_news).then(|| {
            self.unsent.number_pending(&self.numbering);
            self.unsent.contents()
        })
    }

    fn save_if_stalled(&mut self) {
        let is_late = *IS_HURRIED.borrow() || self.sealed_at.elapsed() >= REPORT_INTERVAL;
        if is_late && !self.unsent.shipment.0.is_empty() {
            self.collect();
            self.save();
        }
    }

    fn save(&mut self) -> bool {
        self.unsent.number_pending(&self.numbering);
        let saved = self.unsent.write(&self.path);
        self.is_on_disk = saved.is_err() || !self.unsent.is_empty();
        saved.inspect_err(|error| report_failure("store_usage", "disk", error)).is_ok()
    }
}

/// A link to one control node at a time.
struct Uplink {
    identity: Identity,
    controls: Vec<SocketAddr>,
    current: usize,
    link: Option<(Sender<Shipment>, Receiver<Receipt>)>,
}

impl Uplink {
    async fn keep_sending(&mut self, outbox: &RefCell<Outbox>) {
        // Nodes that start together must not report together.
        pause(REPORT_INTERVAL.mul_f64(rand::random())).await;
        loop {
            outbox.borrow_mut().collect();
            tokio::join!(self.send_all(outbox, || true), pause(REPORT_INTERVAL));
        }
    }

    /// Returns when every shipment is confirmed, or when every control node has failed and it should not retry.
    async fn send_all(&mut self, outbox: &RefCell<Outbox>, should_retry: impl Fn() -> bool) {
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
                wire::link(wire::connect_for_usage(&self.identity, address).await?, LIMITS)
            }
        };
        sender.send(shipment);
        ensure!(matches!(receiver.recv().await?, Receipt::Stored), "the counts were not stored");
        self.link = Some((sender, receiver));
        Ok(())
    }
}
