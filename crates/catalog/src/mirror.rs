//! A copy of what etcd holds, less the parts of versions that the role never reads. It watches every member, and applies a transaction once two have sent the same one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use etcd_client::{Event, EventType, KeyValue, WatchOptions};
use futures::future::select_all;
use model::{Catalog, Function, InvokeError, NodeConfig, PartitionId, Revision, TenantId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::etcd::{Etcd, STALL, Superseded, report_disagreement};
use crate::history::{Tip, Transaction};
use crate::layout::Key;
use crate::versions::{Detail, Group};
use crate::{images, layout, saved_catalog, versions};

/// How often etcd is asked for its revision.
const PROBE_EVERY: Duration = Duration::from_millis(200);
const CATCH_UP_WITHIN: Duration = Duration::from_secs(4);
/// A front-end starts from its saved catalog only if etcd is still out of reach after this long.
const RESUME_AFTER: Duration = Duration::from_secs(5);
/// An owner that has not shown a snapshot to be current by then may be gone, so etcd is asked as well.
const OWNERS_HEAD_START: Duration = Duration::from_millis(50);
/// While a record can't be read, the whole catalog is read this often, to find that it has been replaced.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const MAX_WAITING: usize = 4096;

/// Why this process's catalog has stopped at an old revision, if a record is the reason.
static UNREADABLE: Mutex<Option<String>> = Mutex::new(None);

/// A mirror can't pass a record that it can't decode. Until the record is replaced or deleted, this names it.
pub fn unreadable_record() -> Option<String> {
    UNREADABLE.lock().expect("nothing panics while it is held").clone()
}

fn set_unreadable(error: Option<&anyhow::Error>) {
    let reason = error.map(|error| format!("its catalog is stuck at a record that it can't read: {error:#}"));
    metrics::gauge!("lanternfish_catalog_unreadable").set(u8::from(reason.is_some()));
    let mut known = UNREADABLE.lock().expect("nothing panics while it is held");
    if let Some(reason) = reason.as_ref().filter(|_| *known != reason) {
        tracing::error!("{reason}");
    }
    *known = reason;
}

/// Each snapshot is etcd as it was at one revision, and later than the one before. While etcd is
/// down, the last one stays. A thread of its own does the work, and ends with the last clone.
///
/// It ends the process if etcd turns out to have been restored or set back, since revisions then begin again.
#[derive(Clone)]
pub struct Mirror {
    catalog: watch::Receiver<Arc<Catalog>>,
    asks: mpsc::Sender<oneshot::Sender<Revision>>,
    incarnation: Arc<OnceLock<Vec<u8>>>,
    reaches_etcd: watch::Receiver<bool>,
}

impl Mirror {
    /// Returns once it has the whole catalog, however long etcd takes to come up.
    pub async fn start(config: &NodeConfig) -> Result<Self> {
        Self::start_or(config, |_| std::future::pending()).await
    }

    /// For a front-end. If etcd is out of reach, the first snapshot is the part that it has saved on its disk, at revision 0.
    pub async fn start_or_resume(config: &NodeConfig) -> Result<Self> {
        let saved = async |mut reaches_etcd: watch::Receiver<bool>| {
            sleep(RESUME_AFTER).await;
            _ = reaches_etcd.wait_for(|reaches| !reaches).await;
            match saved_catalog::read(config) {
                Ok(catalog) => return catalog,
                Err(error) => tracing::warn!("can't start without etcd: {error:#}"),
            }
            std::future::pending().await
        };
        let mirror = Self::start_or(config, saved).await?;
        saved_catalog::keep(config, mirror.clone())?;
        Ok(mirror)
    }

    async fn start_or<F: Future<Output = Catalog>>(
        config: &NodeConfig,
        saved: impl FnOnce(watch::Receiver<bool>) -> F,
    ) -> Result<Self> {
        let (resume, resumed) = oneshot::channel();
        let (publisher, mut catalog) = watch::channel(Arc::default());
        let (asks, asked) = mpsc::channel(MAX_WAITING);
        let (config, incarnation) = (config.clone(), Arc::<OnceLock<_>>::default());
        let (reach, reaches_etcd) = watch::channel(true);
        let shared_incarnation = incarnation.clone();
        let thread = std::thread::Builder::new().name("mirror".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let mut etcd = Etcd::connect(&config).await?;
                etcd.incarnation = shared_incarnation;
                let unconfirmed = RefCell::new(vec![VecDeque::new(); etcd.size()]);
                let detail = Detail::of(config.node.role);
                let follower = Follower {
                    etcd,
                    detail,
                    publisher,
                    newest: watch::Sender::default(),
                    unconfirmed,
                    tip: RefCell::default(),
                };
                let mut has_resumed = false;
                let resume = async {
                    if let Ok(saved) = resumed.await
                        && follower.revision() == Revision(0)
                    {
                        tracing::warn!("etcd is out of reach; starting from the saved catalog");
                        follower.publisher.send_replace(Arc::new(saved));
                        has_resumed = true;
                    }
                    std::future::pending().await
                };
                let error = tokio::select! {
                    () = follower.probe(asked, reach) => return Ok(()),
                    error = follower.follow() => error,
                    never = resume => never,
                };
                // Nobody waits for the error then, and the node would go on for good with what it saved.
                if has_resumed {
                    tracing::error!("{error:#}");
                    std::process::exit(1);
                }
                Err(error)
            })
        })?;
        let first = tokio::select! {
            first = catalog.changed() => first,
            saved = saved(reaches_etcd.clone()) => {
                _ = resume.send(saved);
                catalog.changed().await
            }
        };
        if first.is_err() {
            thread.join().map_err(|_| anyhow!("the mirror's thread panicked"))??;
        }
        Ok(Self { catalog, asks, incarnation, reaches_etcd })
    }

    /// Differs for every etcd that has been started empty. It is known once the mirror has caught up with its writing.
    pub fn incarnation(&self) -> Option<&[u8]> {
        self.incarnation.get().map(Vec::as_slice)
    }

    /// A client for changes that are worked out from this mirror. None of them can commit after a restore.
    pub async fn writer(&self, config: &NodeConfig) -> Result<Etcd> {
        let mut etcd = Etcd::connect(config).await?;
        etcd.incarnation = self.incarnation.clone();
        Ok(etcd)
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    /// Whether the last probe was answered.
    pub fn reaches_etcd(&self) -> bool {
        *self.reaches_etcd.borrow()
    }

    /// Returns at once if the last probe was not answered.
    pub async fn until_etcd_is_out_of_reach(&self) {
        _ = self.reaches_etcd.clone().wait_for(|reaches| !reaches).await;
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

    /// A snapshot with every change to the tenant's account that was acknowledged before this call. A node needs one before
    /// it deletes, drops, commits or grants anything by the account's settings.
    ///
    /// The proof comes from etcd or from the tenant's owner, so either may be down. `ask_owner` is `Invoker::account_revision`.
    /// Waits for as long as there is no proof, as when this node is cut off from etcd and has missed a change.
    pub async fn current_for<F: Future<Output = Result<Revision, InvokeError>>>(
        &self,
        tenant: TenantId,
        ask_owner: impl FnOnce(PartitionId) -> F,
    ) -> Arc<Catalog> {
        let by_owner = async {
            let home = self.catalog().accounts.get(&tenant)?.home();
            let changed = ask_owner(home).await.ok()?;
            // A saved catalog has no revision of its own.
            let has_change = |it: &Arc<Catalog>| {
                it.revision >= changed || it.account_revisions.get(&tenant) == Some(&changed)
            };
            Some(self.subscribe().wait_for(has_change).await.ok()?.clone())
        };
        let by_etcd = async {
            loop {
                sleep(OWNERS_HEAD_START).await;
                if let Ok(catalog) = self.catch_up().await {
                    return catalog;
                }
            }
        };
        tokio::select! {
            Some(catalog) = by_owner => catalog,
            catalog = by_etcd => catalog,
        }
    }
}

struct Follower {
    etcd: Etcd,
    detail: Detail,
    publisher: watch::Sender<Arc<Catalog>>,
    /// The revision that the last probe found.
    newest: watch::Sender<Revision>,
    /// For each member, the transactions that it has sent and that the catalog lacks, oldest first.
    unconfirmed: RefCell<Vec<VecDeque<Transaction>>>,
    tip: RefCell<Tip>,
}

enum WatchEnd {
    /// The member has dropped the revisions before `oldest`.
    Compacted {
        oldest: Revision,
    },
    Unreadable(anyhow::Error),
}

impl Follower {
    /// Reads the revision for those who ask, and regularly if nobody does. Ends with the last mirror.
    async fn probe(&self, mut asked: mpsc::Receiver<oneshot::Sender<Revision>>, reach: watch::Sender<bool>) {
        loop {
            // Only those who asked before the read began may be given its answer.
            let mut waiting = Vec::new();
            if timeout(PROBE_EVERY, asked.recv_many(&mut waiting, MAX_WAITING)).await == Ok(0) {
                return;
            }
            let ours = self.revision();
            let newest = self.etcd.revision().await;
            if newest.as_ref().map_or_else(|error| error.is::<Superseded>(), |newest| *newest < ours) {
                exit_superseded();
            }
            reach.send_replace(newest.is_ok());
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
        loop {
            select_all((0..self.etcd.size()).map(|member| Box::pin(self.watch_until_reload(member)))).await;
            self.unconfirmed.borrow_mut().iter_mut().for_each(VecDeque::clear);
            while let Err(error) = self.load().await {
                set_unreadable(Some(&error));
                sleep(RELOAD_INTERVAL).await;
            }
            set_unreadable(None);
        }
    }

    /// Waits for etcd, and fails only for a record that can't be read.
    async fn load(&self) -> Result<()> {
        loop {
            let (mut catalog, mut applied) = (Catalog::default(), Ok(()));
            let apply = |page: &[KeyValue]| {
                if applied.is_ok() {
                    let mut records = page.iter().zip(versions::open_all(page, &self.etcd.seal, self.detail));
                    applied = records.try_for_each(|(record, group)| self.put(&mut catalog, record, group));
                }
            };
            match self.etcd.read_everything(self.detail, apply).await {
                Ok(revision) => return applied.map(|()| self.publish(Catalog { revision, ..catalog })),
                Err(error) => tracing::info!("waiting for etcd: {error:#}"),
            }
            sleep(PROBE_EVERY).await;
        }
    }

    /// Returns when watching can't bring the catalog up to date: the member no longer has the catalog's last transaction, or
    /// the next one can't be read.
    async fn watch_until_reload(&self, member: usize) {
        let mut has_complained = false;
        loop {
            let watched = self.watch(member, &mut has_complained).await;
            self.unconfirmed.borrow_mut()[member].clear();
            match watched {
                Ok(WatchEnd::Compacted { oldest }) if oldest > self.revision() => return,
                Ok(WatchEnd::Compacted { .. }) => {}
                Ok(WatchEnd::Unreadable(error)) => return set_unreadable(Some(&error)),
                Err(error) => {
                    if !std::mem::replace(&mut has_complained, true) {
                        tracing::warn!(member, "lost the watch on an etcd member: {error:#}");
                    }
                    sleep(PROBE_EVERY / 2).await;
                    _ = self.etcd.redial(member).await;
                }
            }
        }
    }

    /// Watches all keys, ours or not, so that every revision arrives and a stall can't pass for quiet.
    async fn watch(&self, member: usize, has_complained: &mut bool) -> Result<WatchEnd> {
        let mut sent = self.revision();
        let options = WatchOptions::new().with_all_keys().with_start_revision(sent.0);
        let mut client = self.etcd.watcher(member);
        let mut stream = timeout(STALL, client.watch("", Some(options))).await??;
        loop {
            let response = tokio::select! {
                biased;
                response = stream.message() => response?.context("the stream ended")?,
                Err(stalled) = self.stall(sent) => return Err(stalled),
            };
            if response.compact_revision() > 0 {
                return Ok(WatchEnd::Compacted { oldest: Revision(response.compact_revision()) });
            }
            ensure!(!response.canceled(), "cancelled: {}", response.cancel_reason());
            // etcd never splits a transaction between two responses.
            let revision_of = |event: &Event| Revision(event.kv().map_or(0, |record| record.mod_revision()));
            for events in response.events().chunk_by(|one, next| revision_of(one) == revision_of(next)) {
                sent = revision_of(&events[0]);
                let transaction = Transaction { revision: sent, events: events.to_vec() };
                if sent == self.revision() && self.tip.borrow_mut().is_replaced_by(member, &transaction) {
                    exit_superseded();
                }
                self.unconfirmed.borrow_mut()[member].push_back(transaction);
            }
            if let Err(error) = self.apply_confirmed() {
                return Ok(WatchEnd::Unreadable(error));
            }
            // Reading no further until then bounds what is held for one member.
            let mut catalog = self.publisher.subscribe();
            let confirmed =
                timeout(STALL, catalog.wait_for(|catalog| catalog.revision >= sent)).await.is_ok();
            ensure!(confirmed, "no other member confirms revision {sent}");
            *has_complained &= response.events().is_empty();
        }
    }

    async fn stall(&self, sent: Revision) -> Result<Infallible> {
        self.newest.subscribe().wait_for(|newest| *newest > sent).await?;
        sleep(STALL).await;
        bail!("it sends nothing after revision {sent}")
    }

    fn apply_confirmed(&self) -> Result<()> {
        let mut catalog = Catalog::clone(&self.publisher.borrow());
        let mut unconfirmed = self.unconfirmed.borrow_mut();
        let mut apply_next = || {
            for sent in unconfirmed.iter_mut() {
                while sent.pop_front_if(|old| old.revision <= catalog.revision).is_some() {}
            }
            let revision = Revision(catalog.revision.0 + 1);
            let offers: Vec<_> =
                unconfirmed.iter().filter_map(VecDeque::front).filter(|it| it.revision == revision).collect();
            let votes = |offer: &Transaction| offers.iter().filter(|other| **other == offer).count();
            let Some(next) = offers.iter().find(|offer| votes(offer) >= self.etcd.confirmations()) else {
                if offers.len() > 1 {
                    report_disagreement(revision);
                }
                return Ok(false);
            };
            // A transaction that can't be read must leave no part of itself behind.
            let mut changed = Catalog { revision, ..catalog.clone() };
            for event in &next.events {
                let record = event.kv().context("an event without a key")?;
                match event.event_type() {
                    EventType::Put => {
                        self.put(&mut changed, record, versions::open(record, &self.etcd.seal, self.detail))?
                    }
                    EventType::Delete => layout::delete(&mut changed, record)?,
                }
            }
            catalog = changed;
            self.tip.replace(Tip::at(Transaction::clone(next)));
            anyhow::Ok(true)
        };
        let outcome = loop {
            match apply_next() {
                Ok(true) => {}
                end => break end.map(drop),
            }
        };
        self.publish(catalog);
        outcome
    }

    /// `group` is the record as [`versions::open`] gives it.
    fn put(&self, catalog: &mut Catalog, record: &KeyValue, group: Option<Result<Group>>) -> Result<()> {
        let Some(key) = Key::mirrored(layout::key_of(record)?).filter(|key| self.detail.reads(*key)) else {
            return Ok(());
        };
        match group {
            Some(group) => {
                layout::set_versions(catalog, key, group.with_context(|| format!("reading {key}"))?)
                    .with_context(|| format!("{key} has no function"))?
            }
            None => layout::put(catalog, &self.etcd.seal, record)?,
        }
        if let Key::Function(tenant, name) = key
            && let Some(Function { latest, .. }) = layout::function(catalog, tenant, name)
        {
            let latest = Arc::make_mut(latest);
            *latest = self.detail.trim(std::mem::take(latest));
        }
        if self.detail == Detail::ForWorkers {
            images::bind(catalog, key);
        }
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

fn exit_superseded() -> ! {
    tracing::error!("{Superseded}");
    std::process::exit(1)
}
