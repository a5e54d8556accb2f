//! The worker's sockets: a link to every placement node, and a listener for those who bring invokes.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use lease::time::{PLACEMENT_LINK_SILENCE, WORKER_LINK_SILENCE};
use model::{NodeConfig, PlacementId, ProtocolVersion, Role};
use protocol::{FromHost, FromWorker, HostEvent, Refusal, Reply, Run, Ticket, ToWorker, WorkerRequest};
use rustc_hash::FxHashMap;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_local;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use wire::{Identity, Limits, Listener, Receiver, Sender, Stream};

use crate::Worker;
use crate::backend::Backend;
use crate::following_payloads::{FollowingPayload, FollowingPayloads};
use crate::outlet::Outlet;
use crate::permits::PermitRequests;

const PLACEMENT_LINK: Limits = Limits { max_buffered_bytes: 64 << 20, silence: PLACEMENT_LINK_SILENCE };
const CALLER_LINK: Limits = Limits { max_buffered_bytes: 128 << 20, silence: WORKER_LINK_SILENCE };
/// Large results leave this much of a caller's link to small ones.
const KEPT_FOR_SMALL_REPLIES: usize = CALLER_LINK.max_buffered_bytes / 2;
const SMALL_REPLY_BYTES: usize = 64 << 10;
const CORE_QUEUES_FROM: ProtocolVersion = ProtocolVersion(12);

pub async fn serve<B: Backend>(
    worker: Rc<Worker<B>>,
    config: &NodeConfig,
    identity: &Identity,
    mut listener: Listener,
) -> Result<()> {
    for (id, address) in (0..).map(PlacementId).zip(config.topology.addresses(Role::Placement)) {
        let (worker, identity) = (worker.clone(), identity.clone());
        let hello = FromWorker::Hello(config.node.hosts.clone());
        spawn_local(async move {
            let session = async |sender, receiver| follow(&worker, id, &hello, sender, receiver).await;
            wire::keep_linked(&identity, address, PLACEMENT_LINK, session).await
        });
    }
    worker.start_upkeep();
    let mut terminate = signal(SignalKind::terminate())?;
    metrics::gauge!(model::READY_GAUGE).set(1);
    let mut stopped = pin!(async {
        terminate.recv().await;
        usage::hurry();
        worker.finish_up().await;
        worker.backend.save_logs().await;
    });
    loop {
        tokio::select! {
            () = &mut stopped => return Ok(()),
            (role, stream) = listener.accept() => match role {
                Role::Frontend | Role::Dispatcher => drop(spawn_local(serve_caller(worker.clone(), stream))),
                Role::Worker => worker.backend.serve_peer(stream),
                _ => {}
            },
        }
    }
}

async fn follow<B: Backend>(
    worker: &Rc<Worker<B>>,
    placement: PlacementId,
    hello: &FromWorker,
    sender: Sender<FromWorker>,
    mut receiver: Receiver<ToWorker>,
) {
    sender.send(hello);
    let presigned = worker.backend.presigned_reads();
    let _asking = presigned.map(|reads| {
        let (mut requests, sender) = (reads.requests_for(placement), sender.clone());
        AbortOnDropHandle::new(spawn_local(async move {
            loop {
                // A request that overflowed the queue is made again.
                requests.recv().await.into_iter().for_each(|name| sender.send(&FromWorker::Presign(name)));
            }
        }))
    });
    let send = move |message: &FromWorker| {
        let is_new = matches!(message, FromWorker::Host(FromHost { news: HostEvent::CoreQueues(_), .. }));
        if !is_new || sender.version() >= CORE_QUEUES_FROM {
            sender.send(message);
        }
    };
    worker.state.borrow_mut().placements.insert(placement, Box::new(send));
    let error = loop {
        match receiver.recv().await {
            Ok(ToWorker::Host(message)) => {
                worker.schedule(|scheduler, now, out| scheduler.handle(placement, message, now, out))
            }
            Ok(ToWorker::Images(revision, images)) => worker.backend.prefetch_images(revision, images),
            Ok(ToWorker::Presigned(name, urls)) => _ = presigned.map(|reads| reads.receive(name, urls)),
            Ok(ToWorker::Networks { stamp, granted }) => {
                if let Some(grants) = worker.backend.network_grants() {
                    grants.hear(stamp.into(), granted);
                }
            }
            Ok(ToWorker::Machines(addresses)) => {
                _ = worker.backend.network_grants().map(|it| it.hear_of_machines(&addresses))
            }
            Ok(ToWorker::ClusterVersion(version)) => wire::learn_cluster_version(version),
            Err(error) => break error,
        }
    };
    tracing::info!(%placement, %error, "lost the link to a placement node");
    let mut state = worker.state.borrow_mut();
    state.placements.remove(&placement);
    state.scheduler.link_lost(placement);
}

/// Runs that have begun go on if the link breaks: killing a checkout half way helps nobody.
async fn serve_caller<B: Backend>(worker: Rc<Worker<B>>, stream: Stream) {
    let is_frontend = stream.peer().role == Role::Frontend;
    let (sender, mut receiver) = wire::link::<Reply, WorkerRequest>(stream, CALLER_LINK);
    let tasks = &worker.tasks;
    let outlets = Rc::new(RefCell::new(FxHashMap::<Ticket, Rc<Outlet>>::default()));
    let link = sender.clone();
    let permits = Rc::new(PermitRequests::new(move |request| link.send(request)));
    let begin = |run: Box<Run>, payload_bytes, following: Option<Rc<FollowingPayload>>| {
        let (ticket, tenant) = (run.ticket, run.lease.claim.tenant);
        if !worker.payloads.admits(tenant, payload_bytes) {
            // Its caller gives the lease back.
            return sender.send(&Reply::Refused(ticket, Refusal::NoRoom));
        }
        let event = worker.payloads.hold(tenant, payload_bytes);
        let outlet = run.invocation.accepts_stream.then(|| Rc::new(Outlet::new(sender.clone(), ticket)));
        let outlets = outlet.clone().map(|outlet| {
            outlets.borrow_mut().insert(ticket, outlet);
            outlets.clone()
        });
        let (reply, sender, worker) =
            (worker.begin(run, following.clone(), outlet, permits.clone()), sender.clone(), worker.clone());
        worker.in_flight.begin();
        // Awaited within the block, the run's future would be stored twice over.
        tasks.spawn(reply.then(async move |reply| {
            if let Some(outlets) = outlets {
                outlets.borrow_mut().remove(&ticket);
            }
            match following.filter(|_| matches!(reply, Reply::Refused(_, Refusal::Expired))) {
                Some(payload) => drop(spawn_local(payload.keep_for_next_lease().map(|()| drop(event)))),
                None => drop(event),
            }
            let _result = match &reply {
                Reply::Done(_, outcome) => worker.payloads.hold(tenant, outcome.payload.len()),
                _ => None,
            };
            send_reply(&sender, reply).await;
            if worker.in_flight.is_stopping.get() {
                until_room(&sender, CALLER_LINK.max_buffered_bytes).await;
            }
            worker.in_flight.answer();
        }));
    };
    let mut following = FollowingPayloads::default();
    while let Ok((request, payload)) = receiver.recv_with_payload().await {
        match request {
            WorkerRequest::Introduce(address) if is_frontend => worker.backend.add_frontend(address),
            WorkerRequest::Introduce(_) => break,
            WorkerRequest::Ping => sender.send(&Reply::Ready),
            WorkerRequest::Run(mut run) => {
                let bytes = payload.len();
                run.invocation.payload = payload;
                begin(run, bytes, None)
            }
            WorkerRequest::RunAheadOfPayload(run, bytes) => {
                let payload = following.expect(run.ticket, &sender);
                begin(run, bytes, Some(payload))
            }
            WorkerRequest::RunWithEarlierPayload(run, bytes, earlier) => {
                match following.reuse(run.ticket, earlier) {
                    Some(payload) => begin(run, bytes, Some(payload)),
                    None => sender.send(&Reply::Refused(run.ticket, Refusal::Gone)),
                }
            }
            WorkerRequest::Payload(ticket) => following.deliver(ticket, payload),
            WorkerRequest::Credit(ticket, bytes, client_delay) => {
                _ = outlets.borrow().get(&ticket).inspect(|it| it.add_credit(bytes, client_delay))
            }
            WorkerRequest::Abandon(ticket) => _ = outlets.borrow().get(&ticket).inspect(|it| it.abandon()),
            WorkerRequest::MayStart(ticket, is_renewed) => permits.answer(ticket, is_renewed),
        }
    }
    permits.close();
    outlets.borrow().values().for_each(|outlet| outlet.abandon());
}

/// A large result waits for room rather than overflow the link, which would fail every run on it.
async fn send_reply(sender: &Sender<Reply>, mut reply: Reply) {
    let Reply::Done(_, outcome) = &mut reply else { return sender.send(&reply) };
    let payload = std::mem::take(&mut outcome.payload);
    if payload.len() > SMALL_REPLY_BYTES {
        Box::pin(until_room_for_large(sender, payload.len())).await;
    }
    sender.send_with_payload(&reply, &payload);
}

pub async fn until_room_for_large(sender: &Sender<Reply>, bytes: usize) {
    until_room(sender, bytes + KEPT_FOR_SMALL_REPLIES).await;
}

async fn until_room(sender: &Sender<Reply>, bytes: usize) {
    while sender.room() < bytes && !sender.is_closed() {
        sleep(Duration::from_millis(1)).await;
    }
}
