//! What the tasks of one mapping share, whatever its broker.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catalog::Mirror;
use event_source::{Delivery, Run, RunPermit, SourceKind, deliver};
use init::EgressPolicy;
use invoker::Invoker;
use invoker::lineage::{Lineage, is_in_loop};
use model::{
    AuthContext, Catalog, EventTerms, Invocation, InvokeError, MappingLane, MappingSource, Qualifier,
    RequestId, TenantId,
};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::batch::Pending;
use crate::budget::{Budget, Held, NO_MEMORY};
use crate::grants::Grants;
use crate::lanes::LanePermit;
use crate::spec::Spec;
use crate::status::Status;
use crate::supervisor::Shared;
use crate::tuning::{DRAIN_TIMEOUT, KAFKA_TRANSFER_BYTES, MAX_BACKOFF, MAX_SUSPENSION, MIN_BACKOFF};

/// What all of a thread's pollers share.
pub struct Links {
    pub shared: Arc<Shared>,
    pub mirror: Mirror,
    /// The catalog that every poller's spec is from.
    pub followed: watch::Receiver<Arc<Catalog>>,
    pub invoker: Invoker,
    pub egress: EgressPolicy,
}

impl Links {
    pub async fn current_for(&self, tenant: TenantId) -> Arc<Catalog> {
        self.mirror.current_for(tenant, |home| self.invoker.account_revision(home, tenant)).await
    }
}

/// It follows changes to its mapping while it runs, since a restart would use up a receive of each message that it holds.
pub struct Poller {
    pub links: Rc<Links>,
    pub budget: Rc<Budget>,
    pub status: Status,
    pub grants: Grants,
    /// A permit for each byte of the long answers that are being read.
    pub transfers: Semaphore,
    lanes_name: String,
    spec: RefCell<Rc<Spec>>,
    access: RefCell<Rc<Spec>>,
    /// How many requests for messages are under way at its queue.
    pub receives: Cell<u32>,
    suspended_at: Cell<Option<Instant>>,
    held_bytes: Rc<Cell<u64>>,
    switched_off: CancellationToken,
    stop: CancellationToken,
    abort: CancellationToken,
}

/// The right to start one run, by settings that are current.
pub struct Admission {
    _permit: Option<RunPermit>,
}

/// A batch, as its run gets it.
pub struct Event<'a> {
    pub payload: Bytes,
    /// The chain of runs that sent its messages, if the broker carries that.
    pub lineage: Option<&'a Lineage>,
}

impl Poller {
    /// `key` is the mapping's, among its account's resources.
    pub fn new(links: Rc<Links>, key: String, spec: Rc<Spec>, budget: Rc<Budget>, status: Status) -> Self {
        let (grants, receives, suspended_at, held_bytes, abort) = Default::default();
        let switched_off = CancellationToken::new();
        let (stop, transfers) = (switched_off.child_token(), Semaphore::new(KAFKA_TRANSFER_BYTES));
        let lanes_name = match &spec.mapping.source {
            MappingSource::Sqs(_) => key,
            // A mapping that is made again with the same group goes on from the same offsets.
            MappingSource::Kafka(it) => {
                format!(
                    "{}/{:x}",
                    spec.target.tenant,
                    crc32c::crc32c(format!("{}/{}", it.name, it.group).as_bytes())
                )
            }
        };
        let (access, spec) = (spec.clone().into(), spec.into());
        Self {
            links,
            budget,
            status,
            grants,
            transfers,
            lanes_name,
            spec,
            access,
            receives,
            suspended_at,
            held_bytes,
            switched_off,
            stop,
            abort,
        }
    }

    pub fn spec(&self) -> Rc<Spec> {
        self.spec.borrow().clone()
    }

    /// A run's report of failures counts if this held at either its start or its end.
    pub fn reports_items(&self) -> bool {
        self.spec().mapping.reports_item_failures
    }

    /// The latest spec that names this poller's broker. Another broker's credentials must not be sent to it.
    pub fn access(&self) -> Rc<Spec> {
        self.access.borrow().clone()
    }

    /// No more of the mapping's messages may run.
    pub fn switch_off(&self) {
        self.switched_off.cancel();
    }

    /// None can run just now, as when the function's limit is 0. That may pass, so those in hand wait a while for a new spec.
    pub fn suspend(&self) {
        self.stop.cancel();
        let since = self.suspended_at.get().unwrap_or_else(Instant::now);
        self.suspended_at.set(Some(since));
        if since.elapsed() > MAX_SUSPENSION || !self.links.shared.is_working() {
            self.switch_off();
        }
    }

    /// False if it is switched off instead.
    async fn until_resumed(&self) -> bool {
        while self.suspended_at.get().is_some() && !self.switched_off.is_cancelled() {
            sleep(MIN_BACKOFF).await;
        }
        !self.switched_off.is_cancelled()
    }

    pub fn follow(&self, spec: &Rc<Spec>) {
        self.suspended_at.set(None);
        if !Rc::ptr_eq(&self.spec.replace(spec.clone()), spec) {
            match spec.has_broker_of(&self.access()) {
                true => _ = self.access.replace(spec.clone()),
                false => self.stop.cancel(),
            }
        }
    }

    /// The spec with every change that was acknowledged before this call. Only that may drop a message that has been read.
    /// `None` if the mapping is off, or if the poller has stopped and gets no proof.
    pub async fn current_spec(&self) -> Option<Rc<Spec>> {
        let tenant = self.spec().target.tenant;
        let confirm = async {
            let current = self.links.current_for(tenant).await;
            let changed = current.account_revisions.get(&tenant).copied().unwrap_or(current.revision);
            self.links.followed.clone().wait_for(|it| it.revision >= changed).await.is_ok()
        };
        let give_up = async {
            self.stop.cancelled().await;
            self.switched_off.run_until_cancelled(sleep(DRAIN_TIMEOUT)).await;
        };
        let cause = "the platform can't confirm that it has the mapping's latest settings";
        let is_confirmed = tokio::select! {
            is_confirmed = self.status.waiting(cause, confirm) => is_confirmed,
            () = give_up => false,
        };
        (is_confirmed && self.until_resumed().await).then(|| self.spec())
    }

    /// `None` in the same cases.
    pub async fn admit(&self) -> Option<Admission> {
        let (spec, mut permit) = (self.spec(), None);
        if spec.shares_room {
            let runs = self.links.shared.runs.of(spec.target.tenant);
            let limit = || Some(self.spec()).filter(|it| it.shares_room).map_or(u32::MAX, |it| it.room);
            permit =
                Some(self.switched_off.run_until_cancelled(runs.start(SourceKind::Mapping, limit)).await?);
        }
        self.current_spec().await.map(|_| Admission { _permit: permit })
    }

    pub fn try_take_lane(&self, partition: i32, limit: u32) -> Option<LanePermit> {
        self.links.shared.lanes.try_take(MappingLane { mapping: self.lanes_name.clone(), partition }, limit)
    }

    pub fn pending<T>(&self) -> Pending<T> {
        Pending::new(self.budget.hold_batch(self.held_bytes.clone()))
    }

    pub async fn until_room(&self, held: &Held) {
        let wait = async {
            while !held.has_room() {
                sleep(MIN_BACKOFF).await;
            }
        };
        self.unless_stopped(self.status.waiting(NO_MEMORY, wait)).await;
    }

    /// Ends its tasks, and so their connections. Runs under way are not acknowledged.
    pub fn abort(&self) {
        self.stop.cancel();
        self.abort.cancel();
    }

    /// Once it is false, it stays so, and no more messages are asked for. Runs under way go on, and are acknowledged.
    pub fn is_running(&self) -> bool {
        if !self.links.shared.is_working() {
            self.stop.cancel();
        }
        !self.stop.is_cancelled()
    }

    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.stop.run_until_cancelled(work).await
    }

    pub async fn pause(&self, time: Duration) {
        self.unless_stopped(sleep(time)).await;
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        tokio::task::spawn_local(
            self.abort.clone().run_until_cancelled_owned(self.budget.clone().charge(task)),
        );
    }

    pub async fn deliver<D: Delivery>(
        &self,
        _admission: Admission,
        Event { payload, lineage }: Event<'_>,
        may_start: &dyn Fn() -> bool,
        delivery: D,
    ) -> D::Outcome {
        let (target, request_id) = (&self.spec().target, RequestId::random());
        let terms = self.links.mirror.catalog().accounts.get(&target.tenant).and_then(|account| {
            let qualifier = target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
            let version = account.functions.get(&target.function)?.resolve(qualifier, request_id.seed())?;
            Some((account.home(), version.timeout()))
        });
        let Some((partition, timeout)) = terms else { return delivery.release(InvokeError::NotFound).await };
        let trace = lineage.map(|it| it.next_run(&target.function, request_id));
        let pass =
            &AuthContext { is_in_loop: trace.as_deref().is_some_and(is_in_loop), ..AuthContext::default() };
        let qualifier = target.qualifier.clone();
        let invocation = Invocation { request_id, qualifier, trace, payload, ..Invocation::default() };
        let is_gone = &|| {
            let catalog = self.links.mirror.catalog();
            catalog.accounts.get(&target.tenant).is_none_or(|it| !it.functions.contains_key(&target.function))
        };
        let run = Run { partition, target, pass, invocation, timeout, may_start, is_gone };
        deliver(&self.links.invoker, run, delivery).await
    }

    /// From the tenant's owner. Waits for as long as there is none.
    pub async fn terms(&self) -> Result<EventTerms, InvokeError> {
        self.links.invoker.event_terms(self.home()?, &self.spec().target, &AuthContext::default(), 0).await
    }

    pub fn home(&self) -> Result<model::PartitionId, InvokeError> {
        let tenant = self.spec().target.tenant;
        self.links.mirror.catalog().accounts.get(&tenant).map(|it| it.home()).ok_or(InvokeError::NotFound)
    }
}

/// Exponential, from one failure to the next, with jitter.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    pub fn next(&mut self) -> Duration {
        self.0 = (self.0 * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.0.mul_f64(rand::random_range(0.8..1.0))
    }
}
