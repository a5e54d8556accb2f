//! Keeps one poller running for each of a shard's mappings, as the catalog has them.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use catalog::Mirror;
use event_source::SharedRuns;
use init::EgressPolicy;
use invoker::Invoker;
use model::{
    Account, Catalog, InvokeError, Mapping, MappingLane, MappingSource, NodeConfig, ResourceKind, TenantId,
    TopicEnds, TriggerStatus,
};
use tokio::sync::{oneshot, watch};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;
use wire::Identity;

use crate::budget::Budgets;
use crate::lanes::Lanes;
use crate::poller::{Links, Poller};
use crate::spec::Spec;
use crate::status::{Part, Status};
use crate::tuning::{KAFKA_ENDS_TIMEOUT, REVIEW_INTERVAL};
use crate::{kafka, sqs};

/// A tenant, and a key of its resources.
type Key = (TenantId, String);

/// One shard's pollers. Their thread ends once this has been dropped and their runs are over.
pub struct Pollers(Arc<Shared>);

pub(crate) struct Shared {
    pub runs: SharedRuns,
    pub lanes: Arc<Lanes>,
    /// The dispatcher answers only a few inquiries at once, which bounds this.
    ends_wanted: Mutex<Vec<EndsRequest>>,
    works_until: Mutex<Instant>,
    /// When the shard was last taken over from a dispatcher that had been lost.
    pub orphaned_at: Mutex<Option<Instant>>,
    statuses: Mutex<HashMap<Key, Status>>,
    /// The mappings that may still take a message from their brokers.
    polling: Mutex<HashSet<Key>>,
    is_busy: AtomicBool,
    is_dropped: AtomicBool,
}

struct EndsRequest {
    tenant: TenantId,
    mapping: Mapping,
    answer: oneshot::Sender<Result<TopicEnds>>,
}

impl Shared {
    pub fn is_working(&self) -> bool {
        Instant::now() < *lock(&self.works_until)
    }
}

impl Pollers {
    pub fn start(
        config: NodeConfig,
        mirror: Mirror,
        runs: SharedRuns,
        is_ours: impl Fn(TenantId) -> bool + Send + 'static,
    ) -> Self {
        let shared = Arc::new(Shared {
            runs,
            lanes: Arc::default(),
            orphaned_at: Mutex::default(),
            ends_wanted: Mutex::default(),
            works_until: Mutex::new(Instant::now()),
            statuses: Mutex::default(),
            polling: Mutex::default(),
            is_busy: false.into(),
            is_dropped: false.into(),
        });
        let handle = Self(shared.clone());
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let runtime = runtime.expect("the dispatcher has descriptors to spare");
            let supervisor = Supervisor {
                config,
                mirror,
                shared,
                links: OnceCell::new(),
                budgets: Budgets::default(),
                wanted: HashMap::new(),
                pollers: Vec::new(),
                followed: watch::Sender::default(),
            };
            LocalSet::new().block_on(&runtime, supervisor.run(is_ours));
            runtime.shutdown_background();
        };
        std::thread::Builder::new()
            .name("pollers".into())
            .spawn(run)
            .expect("the dispatcher may start a thread");
        handle
    }

    /// A time and not a flag, so that a dispatcher that wakes from a pause starts nothing.
    pub fn work_until(&self, time: Instant) {
        *lock(&self.0.works_until) = time;
    }

    /// The shard's last holder has been lost, and its runs may be going on.
    pub fn expect_orphaned_runs(&self) {
        *lock(&self.0.orphaned_at) = Some(Instant::now());
    }

    /// Whether stopping now might make a message run again.
    pub fn is_busy(&self) -> bool {
        self.0.is_busy.load(Ordering::Relaxed)
    }

    /// The lanes that are taken. The shard's next holder must hear of them.
    pub fn lanes(&self) -> Vec<(MappingLane, u32)> {
        self.0.lanes.here()
    }

    /// Takes in the [`lanes`](Self::lanes) that other dispatchers are finishing.
    pub fn set_lanes_elsewhere<'a>(&self, lanes: impl Iterator<Item = &'a (MappingLane, u32)>) {
        self.0.lanes.set_elsewhere(lanes);
    }

    /// Where each partition ends, for a Kafka mapping that is about to be made. `None` if there is no answer yet.
    pub async fn topic_ends(&self, tenant: TenantId, mapping: Mapping) -> Option<Result<TopicEnds>> {
        let (answer, ends) = oneshot::channel();
        lock(&self.0.ends_wanted).push(EndsRequest { tenant, mapping, answer });
        timeout(KAFKA_ENDS_TIMEOUT, ends).await.ok()?.ok()
    }

    pub fn statuses(&self) -> Vec<(Key, TriggerStatus)> {
        lock(&self.0.statuses).iter().map(|(key, status)| (key.clone(), status.get())).collect()
    }

    pub fn is_polling(&self, tenant: TenantId, key: &str) -> bool {
        lock(&self.0.polling).contains(&(tenant, key.to_owned()))
    }

    pub fn status(&self, tenant: TenantId, key: &str) -> Option<TriggerStatus> {
        lock(&self.0.statuses).get(&(tenant, key.to_owned())).map(Status::get)
    }
}

impl Drop for Pollers {
    fn drop(&mut self) {
        self.work_until(Instant::now());
        self.0.is_dropped.store(true, Ordering::Relaxed);
    }
}

struct Supervisor {
    config: NodeConfig,
    mirror: Mirror,
    shared: Arc<Shared>,
    /// Made for the first mapping, since most shards of most clusters have none.
    links: OnceCell<Rc<Links>>,
    budgets: Budgets,
    wanted: HashMap<Key, Rc<Spec>>,
    /// A poller lives for as long as any of its tasks. A mapping has at most one that has not stopped.
    pollers: Vec<(Key, Weak<Poller>)>,
    followed: watch::Sender<Arc<Catalog>>,
}

impl Supervisor {
    async fn run(mut self, is_ours: impl Fn(TenantId) -> bool) {
        while !self.shared.is_dropped.load(Ordering::Relaxed) || !self.pollers.is_empty() {
            let (catalog, followed) = (self.mirror.catalog(), self.followed.borrow().clone());
            // A restore writes an account in parts, so its functions may still lack their secrets.
            let catalog = if catalog.is_being_restored { followed.clone() } else { catalog };
            if catalog.revision != followed.revision {
                for (id, account) in catalog.accounts.iter().filter(|(id, _)| is_ours(**id)) {
                    if followed.accounts.get(id).is_none_or(|old| !Arc::ptr_eq(old, account)) {
                        self.follow(followed.accounts.get(id).map(Arc::as_ref), account);
                    }
                }
                self.wanted.retain(|(tenant, _), _| catalog.accounts.contains_key(tenant));
                lock(&self.shared.statuses).retain(|(tenant, _), _| catalog.accounts.contains_key(tenant));
            }
            self.review();
            self.followed.send_replace(catalog);
            let requests = std::mem::take(&mut *lock(&self.shared.ends_wanted));
            requests.into_iter().for_each(|request| self.find_ends(request));
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
    }

    fn follow(&mut self, old: Option<&Account>, account: &Account) {
        let key = |name: &str| (account.tenant.id, [Mapping::PREFIX, name].concat());
        let mut statuses = lock(&self.shared.statuses);
        for (name, _) in old.iter().flat_map(|old| old.resources::<Mapping>()) {
            if account.resource::<Mapping>(name).is_none_or(|mapping| !mapping.is_enabled) {
                self.wanted.remove(&key(name));
                statuses.remove(&key(name));
            }
        }
        for (name, mapping) in account.resources::<Mapping>().filter(|(_, mapping)| mapping.is_enabled) {
            let status = statuses.entry(key(name)).or_default();
            match Spec::new(account, mapping, self.wanted.remove(&key(name)).as_deref())
                .and_then(Spec::runnable)
            {
                Ok(spec) => {
                    self.wanted.insert(key(name), Rc::new(spec));
                    status.succeeded(Part::Settings);
                }
                Err(error) => status.broker_failed(Part::Settings, &error),
            }
        }
    }

    fn review(&mut self) {
        self.pollers.retain(|(_, poller)| poller.strong_count() > 0);
        let mut running = HashSet::new();
        for (key, poller) in self.pollers.iter().filter_map(|(key, it)| Some((key, it.upgrade()?))) {
            match self.wanted.get(key) {
                Some(spec) => poller.follow(spec),
                // Every mapping that is enabled has a status.
                None if lock(&self.shared.statuses).contains_key(key) => poller.suspend(),
                None => poller.switch_off(),
            }
            running.extend(poller.is_running().then_some(key));
        }
        let is_working = self.shared.is_working();
        let missing = self.wanted.iter().filter(|(key, _)| is_working && !running.contains(key));
        let started: Vec<_> = missing.map(|(key, spec)| (key.clone(), self.start(key, spec))).collect();
        self.pollers.extend(started);
        let polls = |poller: &Weak<Poller>| {
            poller.upgrade().is_some_and(|it| it.is_running() || it.receives.get() > 0)
        };
        let polling = self.pollers.iter().filter(|(_, poller)| polls(poller));
        *lock(&self.shared.polling) = polling.map(|(key, _)| key.clone()).collect();
        self.shared.is_busy.store(!self.pollers.is_empty(), Ordering::Relaxed);
    }

    fn start(&self, key: &Key, spec: &Rc<Spec>) -> Weak<Poller> {
        let status = lock(&self.shared.statuses).entry(key.clone()).or_default().clone();
        let poller =
            Rc::new(Poller::new(self.links(), key.1.clone(), spec.clone(), self.budgets.of(key.0), status));
        match &spec.mapping.source {
            MappingSource::Sqs(queue) => poller.spawn(sqs::poll(poller.clone(), queue.clone())),
            MappingSource::Kafka(topic) => poller.spawn(kafka::poll(poller.clone(), topic.clone())),
        }
        Rc::downgrade(&poller)
    }

    fn find_ends(&self, EndsRequest { tenant, mapping, mut answer }: EndsRequest) {
        let (links, budget) = (self.links(), self.budgets.of(tenant));
        let find = async move {
            let catalog = links.current_for(tenant).await;
            let spec =
                Spec::new(catalog.accounts.get(&tenant).context(InvokeError::NotFound)?, &mapping, None)?;
            let MappingSource::Kafka(topic) = mapping.source else { bail!("only a topic has offsets") };
            kafka::ends::find(
                Poller::new(links, String::new(), spec.into(), budget, Status::default()).into(),
                topic,
            )
            .await
        };
        spawn_local(self.budgets.of(tenant).charge(async move {
            tokio::select! {
                ends = find => drop(answer.send(ends)),
                () = answer.closed() => {}
            }
        }));
    }

    fn links(&self) -> Rc<Links> {
        self.links.get_or_init(|| self.link()).clone()
    }

    fn link(&self) -> Rc<Links> {
        let identity = Identity::load(&self.config).expect("the dispatcher has loaded it before");
        Rc::new(Links {
            shared: self.shared.clone(),
            mirror: self.mirror.clone(),
            followed: self.followed.subscribe(),
            invoker: Invoker::new(&self.config, &identity),
            egress: EgressPolicy::new(&self.config),
        })
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}
