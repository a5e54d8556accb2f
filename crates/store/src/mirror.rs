//! A copy of all that etcd holds, kept up to date by one ordered watch.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use etcd_client::{EventType, GetOptions, GetResponse, WatchOptions, WatchResponse};
use model::{Catalog, NodeConfig, Revision};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::etcd::{Etcd, revision_at, revision_of};
use crate::layout;

/// How often etcd is asked for its revision. A member that is slow to answer loses our watch too.
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// How long a member that owes us data may send nothing.
const STALL: Duration = Duration::from_secs(1);
const CATCH_UP_WITHIN: Duration = Duration::from_secs(4);
const MOST_WAITING: usize = 4096;

/// Each snapshot is etcd as it was at one revision, and later than the one before. While etcd is
/// down, the last one stays. A thread of its own does the work, and ends with the last clone.
#[derive(Clone)]
pub struct Mirror {
    catalog: watch::Receiver<Arc<Catalog>>,
    asks: mpsc::Sender<oneshot::Sender<Revision>>,
}

impl Mirror {
    /// Returns once it has the whole catalog, however long etcd takes to come up.
    pub async fn start(config: &NodeConfig) -> Result<Self> {
        let (publisher, mut catalog) = watch::channel(Arc::default());
        let (asks, asked) = mpsc::channel(MOST_WAITING);
        let config = config.clone();
        let thread = std::thread::Builder::new().name("mirror".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let etcd = Etcd::connect(&config).await?;
                let follower = Follower { etcd, publisher, newest: watch::Sender::default() };
                tokio::select! {
                    () = follower.probe(asked) => Ok(()),
                    error = follower.follow() => Err(error),
                }
            })
        })?;
        if catalog.changed().await.is_err() {
            thread.join().map_err(|_| anyhow!("the mirror's thread panicked"))??;
        }
        Ok(Self { catalog, asks })
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Catalog>> {
        self.catalog.clone()
    }

    /// A snapshot with every change that committed before this call. Callers that come together
    /// share one read of etcd. Fails within a few seconds if etcd is down.
    pub async fn catch_up(&self) -> Result<Arc<Catalog>> {
        let caught_up = async {
            let (answer, newest) = oneshot::channel();
            self.asks.send(answer).await.ok()?;
            let newest = newest.await.ok()?;
            Some(self.subscribe().wait_for(|catalog| catalog.revision >= newest).await.ok()?.clone())
        };
        timeout(CATCH_UP_WITHIN, caught_up).await.ok().flatten().context("etcd is out of reach")
    }
}

struct Follower {
    etcd: Etcd,
    publisher: watch::Sender<Arc<Catalog>>,
    /// The revision that the last probe found.
    newest: watch::Sender<Revision>,
}

impl Follower {
    /// Reads the revision for those who ask, and regularly if nobody does. Ends with the last mirror.
    async fn probe(&self, mut asked: mpsc::Receiver<oneshot::Sender<Revision>>) {
        loop {
            // Only those who asked before the read began may be given its answer.
            let mut waiting = Vec::new();
            if timeout(PROBE_EVERY, asked.recv_many(&mut waiting, MOST_WAITING)).await == Ok(0) {
                return;
            }
            let newest = self.etcd.revision().await;
            metrics::gauge!("lanternfish_etcd_reachable").set(u8::from(newest.is_ok()));
            if let Ok(newest) = newest {
                self.newest.send_replace(newest);
                waiting.into_iter().for_each(|caller| _ = caller.send(newest));
            }
        }
    }

    /// Ends only if the first catalog can't be read, which means the wrong seal key or program.
    async fn follow(&self) -> anyhow::Error {
        if let Err(error) = self.load().await {
            return error;
        }
        let mut preferred = self.etcd.preferred.subscribe();
        let mut complained_at = None;
        loop {
            let member = *preferred.borrow();
            let watched = tokio::select! {
                watched = self.watch_until_compacted(member) => watched,
                _ = preferred.wait_for(|preferred| *preferred != member) => continue,
            };
            let outcome = match watched {
                Ok(()) => self.load().await,
                failed => failed,
            };
            if let Err(error) = outcome {
                if complained_at.replace(self.revision()) != Some(self.revision()) {
                    tracing::warn!(member, "lost the watch on etcd, trying another member: {error:#}");
                }
                self.etcd.pass_over(member);
                sleep(PROBE_EVERY / 4).await;
            }
        }
    }

    async fn load(&self) -> Result<()> {
        let everything = loop {
            let member = *self.etcd.preferred.borrow();
            match self.read_everything(member).await {
                Ok(everything) => break everything,
                Err(error) => tracing::info!(member, "waiting for etcd: {error:#}"),
            }
            self.etcd.pass_over(member);
            sleep(PROBE_EVERY).await;
        };
        let mut catalog = Catalog { revision: revision_of(everything.header()), ..Catalog::default() };
        for record in everything.kvs() {
            layout::put(&mut catalog, &self.etcd.seal, record)?;
        }
        self.publish(catalog);
        Ok(())
    }

    /// Too large to ask of several members at once, and of unknown length, so it may take as long as
    /// the member shows that it lives.
    async fn read_everything(&self, member: usize) -> Result<GetResponse> {
        let alive = async {
            while let Ok(Ok(_)) = timeout(STALL, revision_at(self.etcd.kv(member))).await {
                sleep(PROBE_EVERY).await;
            }
        };
        let mut client = self.etcd.kv(member);
        tokio::select! {
            biased;
            everything = client.get("", Some(GetOptions::new().with_all_keys())) => Ok(everything?),
            () = alive => bail!("the member does not answer"),
        }
    }

    /// Watches all keys, ours or not, so that every revision arrives and a stall can't pass for quiet.
    async fn watch_until_compacted(&self, member: usize) -> Result<()> {
        let options = WatchOptions::new().with_all_keys().with_start_revision(self.revision().0 + 1);
        let mut client = self.etcd.watcher(member);
        let mut stream = timeout(STALL, client.watch("", Some(options))).await??;
        loop {
            let response = tokio::select! {
                biased;
                response = stream.message() => response?.context("the stream ended")?,
                Err(stalled) = self.stall() => return Err(stalled),
            };
            if response.compact_revision() > 0 {
                return Ok(());
            }
            anyhow::ensure!(!response.canceled(), "cancelled: {}", response.cancel_reason());
            self.apply(&response)?;
        }
    }

    async fn stall(&self) -> Result<Infallible> {
        let ours = self.revision();
        self.newest.subscribe().wait_for(|newest| *newest > ours).await?;
        sleep(STALL).await;
        bail!("it sends nothing after revision {ours}")
    }

    /// etcd never splits a transaction between two responses.
    fn apply(&self, response: &WatchResponse) -> Result<()> {
        let mut catalog = Catalog::clone(&self.publisher.borrow());
        for event in response.events() {
            let record = event.kv().context("an event without a key")?;
            match event.event_type() {
                EventType::Put => layout::put(&mut catalog, &self.etcd.seal, record)?,
                EventType::Delete => layout::delete(&mut catalog, record),
            }
            catalog.revision = Revision(record.mod_revision());
        }
        self.publish(catalog);
        Ok(())
    }

    fn publish(&self, catalog: Catalog) {
        if catalog.revision > self.revision() {
            metrics::gauge!("lanternfish_catalog_revision").set(catalog.revision.0 as f64);
            self.publisher.send_replace(Arc::new(catalog));
        }
    }

    fn revision(&self) -> Revision {
        self.publisher.borrow().revision
    }
}
