//! One set of links for several threads.
//!
//! If each of a large front-end's threads had its own link to every owner and worker, each link would carry little,
//! and every message would cost a packet and a wake-up. Instead a few threads share a *link thread*, which runs an
//! [`Invoker`] for them all. An invoke crosses to it once and back once, in batches. See `journal/link-count.md`.

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use futures::future::{Either, select};
use lease::tuning::MAX_ACQUIRE_DELAY;
use model::{
    Answer, AuthContext, Invocation, InvokeError, NodeConfig, PartitionId, Revision, Role, Target, TenantId,
};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::sleep;
use wire::{FairScheduler, INVOKE_COST, Identity, Tasks};

use crate::backpressure::Window;
use crate::{Invoker, Origin, RelayLease, Relayed, StreamSender};

/// A thread that runs an [`Invoker`] for others. It ends when this handle and all its clones are dropped.
#[derive(Clone)]
pub struct LinkThread {
    /// All threads share this queue, so that the wait of each is bounded by the sum of their windows.
    jobs: mpsc::UnboundedSender<Vec<(ThreadId, Job)>>,
}

/// One thread's way to a [`LinkThread`]. Its methods do what those of [`Invoker`] do.
///
/// Its queues need no bound of their own, since each entry stands for a request that the front-end has admitted.
pub struct SharedInvoker {
    jobs: Rc<Outbox<(ThreadId, Job)>>,
    thread: ThreadId,
    window: Rc<Window>,
}

type Answered = (Result<Answer, InvokeError>, Duration);
type Authorized = Result<model::Authorized, InvokeError>;

enum Job {
    /// A thread's first, with its count of invokes that have begun and the way back to it.
    Join(Arc<AtomicU64>, mpsc::UnboundedSender<Vec<Finished>>),
    Invoke(Box<Invoke>, oneshot::Sender<Answered>),
    Authorize(Box<(PartitionId, Target, AuthContext)>, oneshot::Sender<Authorized>),
    AccountRevision(PartitionId, TenantId, oneshot::Sender<Result<Revision, InvokeError>>),
}

struct Invoke {
    partition: PartitionId,
    target: Target,
    pass: AuthContext,
    invocation: Invocation,
    stream: Option<StreamSender>,
    relayed: Option<Arc<RelayLease>>,
    arrived: Instant,
    timeout_hint: Duration,
    handed_over: Instant,
}

/// A result goes back with its channel, and is sent on the thread that waits for it. A task that is woken by
/// another thread would queue behind all the new requests.
struct Finished(oneshot::Sender<Answered>, Answered);

impl LinkThread {
    pub fn spawn(name: String, config: &NodeConfig, identity: &Identity) -> io::Result<Self> {
        let (jobs, batches) = mpsc::unbounded_channel();
        let (config, identity) = (config.clone(), identity.clone());
        std::thread::Builder::new().name(name).spawn(move || {
            wire::event_loop().expect("a node can make an event loop as it starts").block_on(async {
                let invoker = Rc::new(Invoker::new(&config, &identity));
                let scheduler =
                    FairScheduler::start_for_links(config.topology.with_role(Role::Worker).count());
                // As a task, it waits for the thread's other tasks whenever it yields.
                _ = spawn_local(serve(invoker, scheduler, batches)).await;
            })
        })?;
        Ok(Self { jobs })
    }

    /// Must be called once by each thread, where `spawn_local` works.
    pub fn connect(self) -> SharedInvoker {
        let (results_sent, mut results) = mpsc::unbounded_channel::<Vec<Finished>>();
        let window = Window::start();
        let (jobs, thread) = (Outbox::new(self.jobs, || Duration::ZERO), std::thread::current().id());
        jobs.push((thread, Job::Join(window.begun.clone(), results_sent)));
        spawn_local(async move {
            while let Some(batch) = results.recv().await {
                batch.into_iter().for_each(|Finished(waiter, answered)| drop(waiter.send(answered)));
            }
        });
        SharedInvoker { jobs, thread, window }
    }
}

impl SharedInvoker {
    #[expect(clippy::too_many_arguments, reason = "they are those of `Invoker::invoke`")]
    pub async fn invoke(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        stream: Option<&StreamSender>,
        relayed: Relayed<'_>,
        arrived: Instant,
        timeout_hint: Duration,
    ) -> Answered {
        let max_wait = || MAX_ACQUIRE_DELAY.min(timeout_hint.saturating_sub(arrived.elapsed()) / 3);
        let Some(place) = self.window.enter(target.tenant, max_wait).await else {
            let refusal = Err(InvokeError::Overloaded);
            usage::count_result(target, &refusal);
            return (refusal, Duration::ZERO);
        };
        let (waiter, answered) = oneshot::channel();
        let invoke = Box::new(Invoke {
            partition,
            target: target.clone(),
            pass: pass.clone(),
            invocation: invocation.clone(),
            stream: stream.cloned(),
            relayed: relayed.cloned(),
            arrived,
            timeout_hint,
            handed_over: Instant::now(),
        });
        self.jobs.push((self.thread, Job::Invoke(invoke, waiter)));
        place.hand_over();
        answered.await.expect("a link thread answers every invoke")
    }

    pub async fn authorize(&self, partition: PartitionId, target: &Target, pass: &AuthContext) -> Authorized {
        let (waiter, authorized) = oneshot::channel();
        self.jobs
            .push((self.thread, Job::Authorize(Box::new((partition, target.clone(), pass.clone())), waiter)));
        authorized.await.expect("a link thread answers every question")
    }

    pub async fn account_revision(
        &self,
        partition: PartitionId,
        tenant: TenantId,
    ) -> Result<Revision, InvokeError> {
        let (waiter, revision) = oneshot::channel();
        self.jobs.push((self.thread, Job::AccountRevision(partition, tenant, waiter)));
        revision.await.expect("a link thread answers every question")
    }
}

/// A job is dropped when its waiter is, as it would be on that thread.
async fn serve(
    invoker: Rc<Invoker>,
    scheduler: Rc<FairScheduler<()>>,
    mut batches: mpsc::UnboundedReceiver<Vec<(ThreadId, Job)>>,
) {
    let (tasks, mut threads) = (Tasks::default(), FxHashMap::default());
    while let Some(batch) = batches.recv().await {
        for (thread, job) in batch {
            let invoker = invoker.clone();
            match job {
                Job::Join(begun, results) => {
                    _ = threads.insert(thread, (begun, Outbox::new(results, wire::mean_write_interval)))
                }
                Job::Invoke(invoke, waiter) => {
                    // If all began at once, an iteration of the event loop could take seconds, and it takes several to answer a deadline.
                    scheduler.turn((), INVOKE_COST + invoke.invocation.payload.len()).await;
                    let (begun, results) = &threads[&thread];
                    begun.fetch_add(1, Relaxed);
                    tasks.spawn(invoke.run(invoker, waiter, results.clone()));
                }
                Job::AccountRevision(partition, tenant, mut waiter) => drop(spawn_local(async move {
                    tokio::select! {
                        revision = invoker.account_revision(partition, tenant) => drop(waiter.send(revision)),
                        () = waiter.closed() => {}
                    }
                })),
                Job::Authorize(question, mut waiter) => drop(spawn_local(async move {
                    let (partition, target, pass) = *question;
                    tokio::select! {
                        authorized = invoker.authorize(partition, &target, &pass) => drop(waiter.send(authorized)),
                        () = waiter.closed() => {}
                    }
                })),
            }
        }
    }
}

impl Invoke {
    async fn run(
        self: Box<Self>,
        invoker: Rc<Invoker>,
        mut waiter: oneshot::Sender<Answered>,
        results: Rc<Outbox<Finished>>,
    ) {
        let Self { partition, target, pass, invocation, stream, relayed, arrived, timeout_hint, handed_over } =
            &*self;
        let answered = {
            let begin = crate::begin(*partition, invocation, *arrived, *timeout_hint);
            let call = pin!(invoker.drive(
                begin,
                Origin::Queued(handed_over.elapsed(), relayed.as_ref()),
                target,
                pass,
                invocation,
                stream.as_ref()
            ));
            match select(pin!(waiter.closed()), call).await {
                Either::Left(_) => return,
                Either::Right((answered, _)) => answered,
            }
        };
        results.push(Finished(waiter, answered));
    }
}

/// Collects items for another thread, and sends them as one batch once this thread's ready tasks have run.
struct Outbox<T> {
    batch: RefCell<Vec<T>>,
    has_items: Notify,
}

impl<T: 'static> Outbox<T> {
    /// Batches are at least `interval` apart.
    fn new(batches: mpsc::UnboundedSender<Vec<T>>, interval: fn() -> Duration) -> Rc<Self> {
        let outbox = Rc::new(Self { batch: RefCell::default(), has_items: Notify::new() });
        let flushed = outbox.clone();
        spawn_local(async move {
            loop {
                flushed.has_items.notified().await;
                let room = Vec::with_capacity(flushed.batch.borrow().len());
                if batches.send(flushed.batch.replace(room)).is_err() {
                    return;
                }
                if interval() >= Duration::from_millis(1) {
                    sleep(interval()).await;
                }
            }
        });
        outbox
    }

    fn push(&self, item: T) {
        let mut batch = self.batch.borrow_mut();
        if batch.is_empty() {
            self.has_items.notify_one();
        }
        batch.push(item);
    }
}
