//! Links to the workers, and the offers and runs that wait on them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lease::time::{UNUSED_WORKER_LINK_SILENCE, WORKER_LINK_SILENCE};
use lease::{Budget, CallEvent, Hedge, IssuedPermit, Reach, Time};
use model::{Invocation, NodeConfig, Outcome, Role};
use protocol::*;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::{Identity, Limits, Receiver, Sender, now};

use crate::large_payloads::{LargePayloads, SMALL_PAYLOAD_BYTES, SentPayload};
use crate::owners::Owners;
use crate::relay_lease::{RelayLease, Relayed};
use crate::send_window::SendWindow;
use crate::stream::{Arrival, Relay, StreamSender};
use crate::tickets::Tickets;

const LIMITS: Limits = Limits { max_buffered_bytes: 256 << 20, silence: WORKER_LINK_SILENCE };
/// A payload must leave this much room on its link, so that it can't make small ones overflow it.
const HEADROOM_BYTES: usize = 1 << 20;
/// An invoke that has waited this long for its link gives its lease back, and takes a fresh one.
const MAX_WAIT_FOR_LINK: Duration = Duration::from_millis(250);
/// A worker that is on no list and has no link is forgotten after this long. A takeover empties the lists for less.
const FORGET_AFTER: Duration = Duration::from_secs(5);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Workers {
    identity: Identity,
    /// Our own address, if this is a front-end.
    frontend: Option<SocketAddr>,
    sends_events: bool,
    owners: Rc<Owners>,
    workers: RefCell<FxHashMap<SocketAddr, KnownWorker>>,
}

struct KnownWorker {
    worker: Rc<Worker>,
    /// Each holds the worker.
    tasks: [AbortOnDropHandle<()>; 4],
    gone_since: Option<Instant>,
}

impl KnownWorker {
    fn is_in_use(&self) -> bool {
        self.worker.state.borrow().link.is_some() || Rc::strong_count(&self.worker) > 1 + self.tasks.len()
    }
}

impl Workers {
    /// Dials every known worker now, so that no invoke waits for a handshake.
    pub fn connect(identity: &Identity, config: &NodeConfig, owners: &Rc<Owners>) -> Rc<Self> {
        let frontend = (config.node.role == Role::Frontend).then_some(config.node.address);
        let workers = Rc::new(Self {
            identity: identity.clone(),
            frontend,
            sends_events: config.node.role == Role::Dispatcher,
            owners: owners.clone(),
            workers: RefCell::default(),
        });
        for address in config.topology.addresses(Role::Worker) {
            workers.at(address);
        }
        spawn_local(workers.clone().follow_live_list());
        workers
    }

    pub fn at(&self, address: SocketAddr) -> Rc<Worker> {
        self.workers.borrow_mut().entry(address).or_insert_with(|| self.dial(address)).worker.clone()
    }

    /// Dials the workers that join, and forgets those that have gone. So readiness and health count only the ones that there are.
    async fn follow_live_list(self: Rc<Self>) {
        let mut live = self.owners.live_workers.subscribe();
        loop {
            live.borrow_and_update().iter().for_each(|address| _ = self.at(address));
            self.workers.borrow_mut().retain(|&address, known| {
                let has_gone = !known.is_in_use() && live.borrow().has_gone(address);
                known.gone_since = has_gone.then(|| known.gone_since.unwrap_or_else(Instant::now));
                let stays = known.gone_since.is_none_or(|since| since.elapsed() < FORGET_AFTER);
                if !stays {
                    tracing::info!(%address, "a worker has gone");
                    // No probe could take a warning back, if another worker were to get its address.
                    self.owners.warn(address, &Reach::default());
                }
                stays
            });
            self.owners.workers.set(self.workers.borrow().len());
            _ = timeout(REVIEW_INTERVAL, live.changed()).await;
        }
    }

    pub fn is_kept_only_elsewhere(&self, payload: &Bytes, address: SocketAddr) -> bool {
        let keeps = |worker: &Rc<Worker>| worker.state.borrow().large_payloads.may_be_kept(payload);
        payload.len() > SMALL_PAYLOAD_BYTES
            && !keeps(&self.at(address))
            && self.workers.borrow().values().any(|known| keeps(&known.worker))
    }

    pub fn answering_share(&self) -> f64 {
        let workers = self.workers.borrow();
        let answers = |known: &&KnownWorker| {
            let state = known.worker.state.borrow();
            state.link.is_some() && !state.reach.is_mute()
        };
        workers.values().filter(answers).count() as f64 / workers.len().max(1) as f64
    }

    fn dial(&self, address: SocketAddr) -> KnownWorker {
        let owners = self.owners.clone();
        let state = State { window: self.sends_events.then(SendWindow::default), ..State::default() }.into();
        let (answered, doubted, watched, silences) = Default::default();
        let worker = Rc::new(Worker { address, owners, state, answered, doubted, watched, silences });
        let (linked, identity, frontend) = (worker.clone(), self.identity.clone(), self.frontend);
        let keep_linked = async move {
            let session = async |sender: Sender<WorkerRequest>, receiver| {
                frontend.inspect(|&address| sender.send(&WorkerRequest::Introduce(address)));
                linked.session(sender, receiver).await
            };
            wire::keep_linked(&identity, address, LIMITS, session).await;
        };
        let tasks = [
            spawn_local(keep_linked),
            spawn_local(worker.clone().probe_while_doubted()),
            spawn_local(worker.clone().ping_while_watched()),
            spawn_local(worker.clone().tidy_up()),
        ];
        KnownWorker { worker, tasks: tasks.map(AbortOnDropHandle::new), gone_since: None }
    }
}

pub struct Worker {
    address: SocketAddr,
    owners: Rc<Owners>,
    state: RefCell<State>,
    /// The offer that was out has been accepted, or its link has broken.
    answered: Notify,
    doubted: Notify,
    watched: Notify,
    /// Tells of each ping that went unanswered. Its receivers are the runs that may be run again.
    silences: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    link: Option<Sender<WorkerRequest>>,
    reach: Reach,
    runs: Tickets<SentRun>,
    large_payloads: LargePayloads,
    window: Option<SendWindow>,
    /// The runs whose responses may be streamed, until the worker has said how they ended.
    streams: FxHashMap<Ticket, mpsc::UnboundedSender<Arrival>>,
}

/// What a call sends a run with.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub grant: &'a Grant,
    pub budget: Budget,
    /// Is raised to the run's permit, if the run is given up without its worker's word.
    pub outstanding: &'a Cell<IssuedPermit>,
    pub relayed: Relayed<'a>,
}

struct SentRun {
    large_payload: Option<Box<SentPayload>>,
    state: RunState,
    permit: IssuedPermit,
    relayed: Option<Arc<RelayLease>>,
}

enum RunState {
    Awaited(Waker),
    Ended(CallEvent),
    /// Its client has left, or its deadline has passed. Nothing will answer it, so its permit is still renewed.
    Detached,
}

impl Worker {
    /// On `Ready` the invocation must be sent at once.
    pub async fn until_ready_for(&self, invocation: &Invocation, asked_at: Time, until: Time) -> CallEvent {
        let event = self.offer(asked_at, until).await;
        while event == CallEvent::Ready && !self.state.borrow_mut().admits(&invocation.payload) {
            if now() >= until.min(asked_at + MAX_WAIT_FOR_LINK) {
                return CallEvent::TimeUp;
            }
            Box::pin(sleep(LINK_POLL_INTERVAL)).await;
        }
        event
    }

    async fn offer(&self, asked_at: Time, until: Time) -> CallEvent {
        if self.state.borrow().reach.is_fresh(asked_at) {
            return CallEvent::Ready;
        }
        self.state.borrow_mut().offer(asked_at);
        if timeout(until - asked_at, self.answered.notified()).await.is_ok() {
            return if self.state.borrow().link.is_some() { CallEvent::Ready } else { CallEvent::LinkLost };
        }
        // It may be this thread that was slow, with the answer waiting in the socket. Anything heard since
        // the offer will do: to give the lease back would only make the thread slower still.
        yield_now().await;
        if self.state.borrow().reach.is_fresh(asked_at) {
            return CallEvent::Ready;
        }
        self.judge(|reach| reach.offer_lapsed(now()));
        CallEvent::TimeUp
    }

    pub async fn run(&self, terms: Terms<'_>, invocation: &Invocation) -> CallEvent {
        // What was never sent is as good as refused.
        let Some(sent) = self.send(terms, invocation) else {
            return CallEvent::Refused(Refusal::Overbooked);
        };
        poll_fn(|context| sent.poll_ending(context)).await
    }

    /// As [`run`](Self::run), but with a `sender` it also returns when the response starts to be streamed. The rest of
    /// the response then goes to `sender`, for up to `time_left`.
    pub async fn run_or_stream(
        &self,
        terms: Terms<'_>,
        time_left: Duration,
        invocation: &Invocation,
        sender: Option<&StreamSender>,
    ) -> CallEvent {
        let Some(sender) = sender else { return self.run(terms, invocation).await };
        let Some(sent) = self.send(terms, invocation) else {
            return CallEvent::Refused(Refusal::Overbooked);
        };
        let (arriving, arrivals) = mpsc::unbounded_channel();
        self.state.borrow_mut().streams.insert(sent.ticket, arriving);
        let relay = Relay {
            sender: sender.clone(),
            arrivals,
            link: self.state.borrow().link.clone().expect("the run has just been sent on it"),
            ticket: sent.ticket,
            sent: Instant::now(),
            deadline: Instant::now() + time_left,
        };
        let event = poll_fn(|context| sent.poll_ending(context)).await;
        if matches!(&event, CallEvent::Done(outcome) if outcome.is_streaming) {
            spawn_local(relay.run(self.owners.clone()));
        }
        event
    }

    /// `None` if there is no link, or no room on it.
    fn send<'a>(&'a self, terms: Terms<'a>, invocation: &Invocation) -> Option<Sent<'a>> {
        let state = &mut *self.state.borrow_mut();
        let State { link, runs, large_payloads, window, .. } = state;
        let fits =
            |link: &&Sender<_>| !link.is_closed() && link.room() > invocation.payload.len() + HEADROOM_BYTES;
        let link = link.as_ref().filter(fits)?;
        let Terms {
            grant,
            budget: Budget { run_for: budget, start_by, permit_until, permit },
            outstanding,
            relayed,
        } = terms;
        let ticket = runs.insert(|_| SentRun {
            large_payload: None,
            state: RunState::Awaited(Waker::noop().clone()),
            permit,
            relayed: relayed.cloned(),
        });
        let (lease, start, permit_until) = (grant.lease, grant.start.clone(), Some(permit_until));
        let run = Run {
            ticket,
            lease,
            start,
            budget,
            start_by,
            permit_until,
            invocation: invocation.without_payload(),
        };
        let (run, payload) = (Box::new(run), &invocation.payload);
        if payload.len() > SMALL_PAYLOAD_BYTES {
            let sent = large_payloads.send(link, run, payload);
            runs.get_mut(ticket).expect("it has just been inserted").large_payload = Some(Box::new(sent));
        } else {
            link.send_with_payload(&WorkerRequest::Run(run), payload);
            window.iter_mut().for_each(|window| window.sent(payload.len()));
            state.ping_if_wanted();
        }
        Some(Sent { worker: self, ticket, may_have_twin: grant.retry_on_host_loss, outstanding })
    }

    /// Returns when the worker leaves a ping unanswered.
    pub async fn falls_silent(&self) {
        let mut silences = self.silences.subscribe();
        self.watched.notify_one();
        let _ = silences.changed().await;
    }

    pub fn has_been_silent_for(&self, span: Duration) -> bool {
        self.state.borrow().reach.quiet_for(now()) >= span
    }

    /// All runs that wait in [`falls_silent`](Self::falls_silent) share these pings, and a busy link needs none.
    async fn ping_while_watched(self: Rc<Self>) {
        loop {
            self.watched.notified().await;
            while self.silences.receiver_count() > 0 {
                let quiet_for = self.state.borrow().reach.quiet_for(now());
                if quiet_for < Hedge::PING_INTERVAL {
                    sleep(Hedge::PING_INTERVAL - quiet_for).await;
                } else if self.offer(now(), now() + Hedge::PING_TIMEOUT).await == CallEvent::TimeUp {
                    self.silences.send_replace(());
                }
            }
        }
    }

    /// A tenant must not be told that its function was too slow when it is the worker that has vanished.
    pub fn why_no_answer(&self) -> CallEvent {
        if self.state.borrow().reach.is_reachable() { CallEvent::TimeUp } else { CallEvent::LinkLost }
    }

    async fn session(&self, sender: Sender<WorkerRequest>, mut receiver: Receiver<Reply>) {
        {
            let mut state = self.state.borrow_mut();
            state.link = Some(sender);
            state.reach.linked();
            state.window.iter_mut().for_each(|window| *window = SendWindow::default());
            state.offer(now());
        }
        while let Ok((reply, payload)) = receiver.recv_with_payload().await {
            let now = now();
            self.state.borrow_mut().reach.heard(now);
            match reply {
                Reply::Ready => {
                    self.judge(|reach| reach.accepted(now));
                    self.state.borrow_mut().ping_answered(now);
                    self.answered.notify_waiters();
                }
                Reply::Done(ticket, outcome) => {
                    self.finish(ticket, CallEvent::Done(Outcome { payload, ..outcome }))
                }
                Reply::StreamStarted(ticket) => self.start_stream(ticket, payload),
                Reply::Chunk(ticket) => {
                    if let Some(relay) = self.state.borrow().streams.get(&ticket) {
                        let _ = relay.send(Arrival::Chunk(payload));
                    }
                }
                Reply::Refused(ticket, refusal) => self.finish(ticket, CallEvent::Refused(refusal)),
                Reply::AskToStart(ticket, term) => self.state.borrow_mut().renew_permit(ticket, term, now),
            }
        }
        self.state.borrow_mut().link = None;
        self.state.borrow_mut().streams.clear();
        self.state.borrow_mut().large_payloads = LargePayloads::default();
        self.judge(Reach::link_lost);
        self.state.borrow_mut().runs.retain(|run| {
            _ = run.state.end(CallEvent::LinkLost);
            !matches!(run.state, RunState::Detached)
        });
        self.answered.notify_waiters();
    }

    fn finish(&self, ticket: Ticket, event: CallEvent) {
        let state = &mut *self.state.borrow_mut();
        let relay = state.streams.remove(&ticket);
        if let (Err(CallEvent::Done(outcome)), Some(relay)) = (state.end_call(ticket, event), relay) {
            let _ = relay.send(Arrival::Done(outcome));
        }
    }

    fn start_stream(&self, ticket: Ticket, content_type: Bytes) {
        let state = &mut *self.state.borrow_mut();
        let started = CallEvent::Done(Outcome::streaming(content_type));
        // If no call waits, the run has been abandoned already, but that message may have overtaken a large payload.
        if state.end_call(ticket, started).is_err()
            && let Some(link) = &state.link
        {
            link.send(&WorkerRequest::Abandon(ticket));
        }
    }

    /// Changes our opinion of the worker, and passes it on to the owners.
    fn judge(&self, change: impl FnOnce(&mut Reach)) {
        let reach = &mut self.state.borrow_mut().reach;
        change(reach);
        self.owners.warn(self.address, reach);
        if !reach.is_reachable() {
            self.doubted.notify_one();
        }
    }

    async fn tidy_up(self: Rc<Self>) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let State { link, runs, streams, large_payloads, .. } = &mut *self.state.borrow_mut();
            large_payloads.forget_old();
            if let Some(link) = link.as_ref().filter(|_| runs.is_empty() && streams.is_empty())
                && link.silent_for() >= UNUSED_WORKER_LINK_SILENCE
            {
                link.close();
            }
        }
    }

    /// Owners keep invokes away from a worker that we doubt, so only probes can clear it.
    async fn probe_while_doubted(self: Rc<Self>) {
        loop {
            self.doubted.notified().await;
            while !self.state.borrow().reach.is_reachable() {
                self.state.borrow_mut().offer(now());
                // At a steady beat, probes could keep meeting a worker between two of its stalls.
                sleep(Reach::PROBE_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
            }
        }
    }
}

impl State {
    /// Takes the worker's word on a run. Gives the event back if no call waits for it.
    #[expect(clippy::result_large_err, reason = "boxing would add an allocation")]
    fn end_call(&mut self, ticket: Ticket, event: CallEvent) -> Result<(), CallEvent> {
        match self.runs.get_mut(ticket) {
            Some(SentRun { state: RunState::Detached, .. }) => {
                self.runs.remove(ticket);
                Err(event)
            }
            Some(run) => {
                run.permit = IssuedPermit::default();
                if let CallEvent::Refused(refusal) = event
                    && let Some(sent) = run.large_payload.take()
                {
                    self.large_payloads.note_refused(*sent, refusal, queued_bytes(&self.link));
                }
                let ended = run.state.end(event);
                self.ping_if_wanted();
                ended
            }
            None => Err(event),
        }
    }

    /// Otherwise the run is refused, and sent again once its client is known to be there.
    fn renew_permit(&mut self, ticket: Ticket, term: Duration, now: Time) {
        let run = self.runs.get_mut(ticket).filter(|run| run.relayed.iter().all(|it| it.covers(term, now)));
        let is_renewed = run.map(|run| run.permit.renew(term, now)).is_some();
        if let Some(link) = &self.link {
            link.send(&WorkerRequest::MayStart(ticket, is_renewed));
        }
    }

    fn admits(&mut self, payload: &Bytes) -> bool {
        match payload.len() {
            bytes @ ..=SMALL_PAYLOAD_BYTES => self.window.as_ref().is_none_or(|window| window.admits(bytes)),
            _ => self.large_payloads.admits(payload, queued_bytes(&self.link)),
        }
    }

    fn ping_answered(&mut self, now: Time) {
        self.window.iter_mut().for_each(|window| window.answered(now));
        self.large_payloads.answered();
        self.ping_if_wanted();
    }

    /// Its answer tells what has arrived.
    fn ping_if_wanted(&mut self) {
        if self.window.as_ref().is_some_and(SendWindow::wants_ping) || self.large_payloads.wants_ping() {
            self.offer(now());
        }
    }

    fn offer(&mut self, now: Time) {
        if self.reach.offer(now)
            && let Some(link) = &self.link
        {
            self.large_payloads.pinged(queued_bytes(&self.link));
            link.send(&WorkerRequest::Ping);
            self.window.iter_mut().for_each(|window| window.pinged(now));
        }
    }
}

fn queued_bytes(link: &Option<Sender<WorkerRequest>>) -> usize {
    link.as_ref().map_or(0, |link| LIMITS.max_buffered_bytes - link.room())
}

impl RunState {
    /// Gives the event back if the run has ended already.
    #[expect(clippy::result_large_err, reason = "boxing would add an allocation")]
    fn end(&mut self, event: CallEvent) -> Result<(), CallEvent> {
        let Self::Awaited(call) = self else { return Err(event) };
        std::mem::replace(call, Waker::noop().clone()).wake();
        *self = Self::Ended(event);
        Ok(())
    }
}

/// Forgets a run whose call has ended.
struct Sent<'a> {
    worker: &'a Worker,
    ticket: Ticket,
    /// Another run may answer the same invoke.
    may_have_twin: bool,
    outstanding: &'a Cell<IssuedPermit>,
}

impl Sent<'_> {
    fn poll_ending(&self, context: &mut Context) -> Poll<CallEvent> {
        match &mut self
            .worker
            .state
            .borrow_mut()
            .runs
            .get_mut(self.ticket)
            .expect("it stays until this is dropped")
            .state
        {
            RunState::Detached => unreachable!("a run is detached only when this is dropped"),
            RunState::Ended(event) => Poll::Ready(std::mem::replace(event, CallEvent::LinkLost)),
            RunState::Awaited(call) => {
                call.clone_from(context.waker());
                Poll::Pending
            }
        }
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let runs = &mut self.worker.state.borrow_mut().runs;
        let run = runs.get_mut(self.ticket).expect("it stays until this is dropped");
        self.outstanding.update(|other| other.max(run.permit));
        if matches!(run.state, RunState::Awaited(_)) && !self.may_have_twin {
            (run.state, run.large_payload) = (RunState::Detached, None);
        } else {
            runs.remove(self.ticket);
        }
    }
}
