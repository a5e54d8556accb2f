//! Links to the placement nodes, and the acquires that wait on them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use lease::time::PLACEMENT_LINK_SILENCE;
use lease::tuning::ACQUIRE_WINDOW;
use lease::{AcquireWindow, Admission, Call, CallEvent, Reach, Warnings};
use metrics::Histogram;
use model::{
    AuthContext, Authorized, Epoch, EventTerms, InvokeError, PartitionId, Revision, Role, Target, TenantId,
    Topology,
};
use protocol::*;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::task::spawn_local;
use wire::{BusyPoller, Identity, Limits, Receiver, Sender};

use crate::live_workers::LiveWorkers;
use crate::tallies::Tallies;
use crate::tickets::Tickets;

const LIMITS: Limits = Limits { max_buffered_bytes: 32 << 20, silence: PLACEMENT_LINK_SILENCE };
/// All threads share the histogram, so timing every lease would slow them.
const TIMED_ONE_IN: u32 = 16;
/// From this rate on, a thread polls for its leases instead of sleeping until they come.
const MIN_POLLED_ACQUIRES_PER_S: u32 = 3000;
/// When leases take longer than this, a wake-up is little of their time, and polling is not worth its CPU.
const MAX_POLLED_LEASE_TIME: Duration = Duration::from_millis(1);

/// A placement node's position in the topology.
pub type NodeIndex = usize;

pub struct Owners {
    state: RefCell<State>,
    pub tallies: RefCell<Tallies>,
    placement_nodes: usize,
    pub live_workers: watch::Sender<LiveWorkers>,
    /// How many workers this thread keeps links to.
    pub workers: Cell<usize>,
    warm_lease_seconds: Histogram,
    last_lease_time: Cell<Duration>,
    poller: Rc<BusyPoller>,
}

#[derive(Default)]
struct State {
    links: FxHashMap<NodeIndex, Sender<Request>>,
    owners: FxHashMap<PartitionId, (Epoch, NodeIndex)>,
    questions: Tickets<Progress>,
    warnings: Warnings,
    windows: FxHashMap<PartitionId, AcquireWindow>,
}

enum Progress {
    Waiting(Waiting),
    /// Until its asker next wakes.
    Answered(Response),
}

impl Progress {
    fn waiting(&mut self) -> Option<&mut Waiting> {
        if let Self::Waiting(waiting) = self { Some(waiting) } else { None }
    }
}

struct Waiting {
    partition: PartitionId,
    request: Request,
    slot: Slot,
    asked: Option<NodeIndex>,
    /// `None` if the asker has gone.
    asker: Option<Waker>,
}

impl Waiting {
    fn send_to(&mut self, node: NodeIndex, link: &Sender<Request>) {
        if self.asked.replace(node) != Some(node) {
            link.send(&self.request);
        }
    }
}

/// A request's place in its partition's window.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    /// It may not be sent yet.
    Awaited,
    Taken,
    NotNeeded,
}

/// What an owner is asked about, when no lease is wanted.
#[derive(Clone, Copy)]
pub struct Query<'a> {
    pub target: &'a Target,
    pub pass: &'a AuthContext,
    pub seed: u32,
}

impl Query<'_> {
    fn with_ticket(self, ticket: Ticket) -> Acquire {
        let Self { target, pass, seed } = self;
        Acquire {
            ticket,
            target: target.clone(),
            pass: pass.clone(),
            seed,
            refused_by: Vec::new(),
            is_patient: false,
        }
    }
}

impl Owners {
    pub fn connect(identity: &Identity, topology: &Topology) -> Rc<Self> {
        let warm_lease_seconds = metrics::histogram!("lanternfish_warm_lease_seconds");
        let owners = Rc::new(Self {
            state: RefCell::default(),
            tallies: RefCell::default(),
            placement_nodes: topology.with_role(Role::Placement).count(),
            live_workers: Default::default(),
            workers: Cell::default(),
            warm_lease_seconds,
            last_lease_time: Cell::default(),
            poller: BusyPoller::start(MIN_POLLED_ACQUIRES_PER_S),
        });
        for (node, address) in topology.addresses(Role::Placement).into_iter().enumerate() {
            let (owners, identity) = (owners.clone(), identity.clone());
            spawn_local(async move {
                let session = async |sender, receiver| owners.session(node, sender, receiver).await;
                wire::keep_linked(&identity, address, LIMITS, session).await
            });
        }
        spawn_local(owners.clone().report_tallies());
        owners
    }

    /// Waits for as long as the partition has no owner, and asks each new one.
    pub async fn acquire(
        &self,
        call: &Call,
        target: &Target,
        pass: &AuthContext,
        seed: u32,
        time_left: Duration,
        queued_for: Duration,
    ) -> CallEvent {
        self.poller.count_messages(1);
        let _polling =
            (self.last_lease_time.get() < MAX_POLLED_LEASE_TIME).then(|| self.poller.expect_message());
        let began = seed.is_multiple_of(TIMED_ONE_IN).then(Instant::now);
        let (partition, refused_by) = (call.partition(), call.refused_by().to_vec());
        let is_patient = call.is_patient(wire::now());
        let acquire = |ticket| Acquire {
            ticket,
            target: target.clone(),
            pass: pass.clone(),
            seed,
            refused_by,
            is_patient,
        };
        let request = |ticket| Request::Acquire(partition, acquire(ticket));
        let event = match self.ask(partition, request, time_left).await {
            Response::Granted(_, _, grant) => CallEvent::Granted(grant),
            other => CallEvent::Denied(denial(other)),
        };
        if let Some(began) = began
            && matches!(&event, CallEvent::Granted(grant) if grant.start.is_none())
        {
            self.last_lease_time.set(queued_for + began.elapsed());
            self.warm_lease_seconds.record(self.last_lease_time.get());
        }
        event
    }

    /// Waits in the same way.
    pub async fn authorize(&self, partition: PartitionId, query: Query<'_>) -> Result<Authorized, Denial> {
        let request = |ticket| Request::Authorize(partition, query.with_ticket(ticket));
        match self.ask(partition, request, Duration::MAX).await {
            Response::Authorized(_, authorized) => Ok(authorized),
            other => Err(denial(other)),
        }
    }

    /// Waits in the same way.
    pub async fn event_terms(&self, partition: PartitionId, query: Query<'_>) -> Result<EventTerms, Denial> {
        let request = |ticket| Request::Terms(partition, query.with_ticket(ticket));
        match self.ask(partition, request, Duration::MAX).await {
            Response::Terms(_, terms) => Ok(*terms),
            other => Err(denial(other)),
        }
    }

    /// Waits in the same way.
    pub async fn account_revision(
        &self,
        partition: PartitionId,
        tenant: TenantId,
    ) -> Result<Revision, Denial> {
        let request = |ticket| Request::AccountRevision(partition, ticket, tenant);
        match self.ask(partition, request, Duration::MAX).await {
            Response::AccountRevision(_, revision) => Ok(revision),
            other => Err(denial(other)),
        }
    }

    pub fn linked_share(&self) -> f64 {
        self.state.borrow().links.len() as f64 / self.placement_nodes.max(1) as f64
    }

    async fn ask(
        &self,
        partition: PartitionId,
        request: impl FnOnce(Ticket) -> Request,
        time_left: Duration,
    ) -> Response {
        let ticket = self.state.borrow_mut().enqueue(partition, request, time_left);
        let question = Question { owners: self, partition, ticket };
        poll_fn(|context| question.poll_answer(context)).await
    }

    /// A lease from an owner that we no longer follow is given to every node, since one may still count it.
    pub fn give_back(&self, partition: PartitionId, unused: Unused) {
        let State { links, owners, .. } = &*self.state.borrow();
        let granter = owners.get(&partition).filter(|(epoch, _)| *epoch == unused.lease.epoch);
        for (_, link) in links.iter().filter(|(node, _)| granter.is_none_or(|(_, granter)| granter == *node))
        {
            link.send(&Request::Unused(partition, unused));
        }
    }

    /// Tells every placement node, now and on any later link, if our view of a worker has changed.
    pub fn warn(&self, worker: SocketAddr, reach: &Reach) {
        let State { links, warnings, .. } = &mut *self.state.borrow_mut();
        for request in warnings.revise(worker, reach, self.workers.get()) {
            tracing::info!(?request, "our view of a worker changed");
            links.values().for_each(|link| link.send(&request));
        }
    }

    async fn report_tallies(self: Rc<Self>) {
        loop {
            let second = wire::end_of_second().await;
            for report in self.tallies.borrow_mut().close(second) {
                self.state.borrow().links.values().for_each(|link| link.send(&report));
            }
        }
    }

    async fn session(&self, node: NodeIndex, sender: Sender<Request>, mut receiver: Receiver<Response>) {
        self.state.borrow().warnings.standing().for_each(|request| sender.send(&request));
        self.state.borrow_mut().links.insert(node, sender.clone());
        while let Ok(response) = receiver.recv().await {
            let mut state = self.state.borrow_mut();
            match response {
                Response::Owns(partition, epoch) => state.follow(partition, epoch, node),
                Response::Granted(partition, ticket, Grant { lease, .. }) => {
                    if !state.answer(ticket, node, response) {
                        sender.send(&Request::Unused(partition, Unused::unsent(lease)));
                    }
                }
                Response::Authorized(ticket, _)
                | Response::Terms(ticket, _)
                | Response::AccountRevision(ticket, _)
                | Response::OldRuns(ticket, _)
                | Response::Denied(ticket, _) => _ = state.answer(ticket, node, response),
                Response::Held(ticket) => state.release_slot(ticket, true),
                Response::Machines(addresses) => _ = model::learn_added_machines(&addresses),
                Response::Watched(tenants) => self.tallies.borrow_mut().watch(tenants),
                Response::Workers { joined, left } => {
                    self.live_workers.send_modify(|live| live.hear(node, &joined, &left))
                }
            }
        }
        self.live_workers.send_modify(|live| live.link_lost(node));
        let mut state = self.state.borrow_mut();
        state.links.remove(&node);
        for waiting in state.questions.values_mut().filter_map(Progress::waiting) {
            waiting.asked.take_if(|asked| *asked == node);
        }
    }
}

impl crate::Invoker {
    /// The owner's word on how many of a function's runs from before that time are still going on. Waits for as long as there is none.
    pub async fn runs_before(
        &self,
        partition: PartitionId,
        target: &Target,
        time: Instant,
    ) -> Result<u32, InvokeError> {
        // The count is the function's, and the run's alias or version may have been deleted.
        let target = &Target { qualifier: None, ..target.clone() };
        let query = Query { target, pass: &AuthContext::default(), seed: 0 };
        let ask = |partition| async move {
            let request = |ticket| {
                Request::OldRuns(partition, query.with_ticket(ticket), time.elapsed().as_millis() as u32)
            };
            match self.owners.ask(partition, request, Duration::MAX).await {
                Response::OldRuns(_, runs) => Ok(runs),
                other => Err(denial(other)),
            }
        };
        crate::ask_owner(partition, ask).await
    }
}

fn overloaded(ticket: Ticket) -> Response {
    Response::Denied(ticket, Denial::Because(InvokeError::Overloaded))
}

fn denial(response: Response) -> Denial {
    if let Response::Denied(_, denial) = response { denial } else { Denial::NotNow }
}

impl State {
    fn enqueue(
        &mut self,
        partition: PartitionId,
        request: impl FnOnce(Ticket) -> Request,
        time_left: Duration,
    ) -> Ticket {
        let asker = Some(Waker::noop().clone());
        let ticket = self.questions.insert(|ticket| {
            Progress::Waiting(Waiting {
                partition,
                request: request(ticket),
                slot: Slot::Awaited,
                asked: None,
                asker,
            })
        });
        let tenant = match &self.waiting(ticket).expect("it has just been added").request {
            Request::Acquire(_, it)
            | Request::Authorize(_, it)
            | Request::Terms(_, it)
            | Request::OldRuns(_, it, _) => it.target.tenant,
            Request::AccountRevision(_, _, tenant) => *tenant,
            _ => unreachable!("no other request has an answer"),
        };
        match self.window(partition).admit(tenant, ticket, time_left, wire::now) {
            Admission::Send => self.give_slot(ticket),
            Admission::Wait => {}
            Admission::Refuse => _ = self.conclude(ticket, overloaded(ticket)),
        }
        ticket
    }

    fn waiting(&mut self, ticket: Ticket) -> Option<&mut Waiting> {
        self.questions.get_mut(ticket)?.waiting()
    }

    /// Sends the request too, if the partition has an owner that can be asked.
    fn give_slot(&mut self, ticket: Ticket) {
        let waiting = self.questions.get_mut(ticket).and_then(Progress::waiting).expect("it is wanted");
        waiting.slot = Slot::Taken;
        if let Some(&(_, node)) = self.owners.get(&waiting.partition)
            && let Some(link) = self.links.get(&node)
        {
            waiting.send_to(node, link);
        }
    }

    /// False if the asker has gone.
    fn conclude(&mut self, ticket: Ticket, response: Response) -> bool {
        let question = self.questions.get_mut(ticket).expect("it is waiting");
        let Some(asker) = question.waiting().and_then(|waiting| waiting.asker.take()) else {
            self.questions.remove(ticket);
            return false;
        };
        *question = Progress::Answered(response);
        asker.wake();
        true
    }

    fn follow(&mut self, partition: PartitionId, epoch: Epoch, node: NodeIndex) {
        if self.owners.get(&partition).is_some_and(|&(known, _)| known > epoch) {
            return;
        }
        self.owners.insert(partition, (epoch, node));
        self.window(partition).owner_changed();
        let all = self.questions.values_mut().filter_map(Progress::waiting);
        for waiting in all.filter(|waiting| waiting.partition == partition) {
            if waiting.slot != Slot::Awaited {
                waiting.send_to(node, &self.links[&node]);
            }
        }
    }

    /// False if nobody is waiting for this node's answer any more.
    fn answer(&mut self, ticket: Ticket, node: NodeIndex, response: Response) -> bool {
        let Some(&mut Waiting { partition, slot, .. }) =
            self.waiting(ticket).filter(|it| it.asked == Some(node))
        else {
            return false;
        };
        let is_wanted = self.conclude(ticket, response);
        if slot == Slot::Taken {
            self.pass_slot_on(partition, true);
        }
        is_wanted
    }

    /// Returns the answer, if one has come that the asker has not seen.
    ///
    /// An authorize that was sent keeps its slot until it is answered. Its asker waits only briefly before it turns to etcd, so a
    /// flood of events would otherwise pass through the window however far behind the owner was.
    fn withdraw(&mut self, ticket: Ticket) -> Option<Response> {
        if let Some(waiting) = self.waiting(ticket)
            && matches!(
                waiting.request,
                Request::Authorize(..)
                    | Request::Terms(..)
                    | Request::AccountRevision(..)
                    | Request::OldRuns(..)
            )
            && waiting.asked.is_some()
        {
            waiting.asker = None;
            return None;
        }
        self.release_slot(ticket, false);
        let Progress::Answered(response) = self.questions.remove(ticket)? else { return None };
        Some(response)
    }

    fn window(&mut self, partition: PartitionId) -> &mut AcquireWindow {
        self.windows.entry(partition).or_insert_with(|| AcquireWindow::new(ACQUIRE_WINDOW))
    }

    fn release_slot(&mut self, ticket: Ticket, is_response: bool) {
        if let Some(waiting) = self.waiting(ticket).filter(|waiting| waiting.slot == Slot::Taken) {
            waiting.slot = Slot::NotNeeded;
            let partition = waiting.partition;
            self.pass_slot_on(partition, is_response);
        }
    }

    fn pass_slot_on(&mut self, partition: PartitionId, is_response: bool) {
        let window = self.windows.get_mut(&partition).expect("a slot is in a window");
        if is_response {
            window.count_response(wire::now);
        }
        let mut refused = Vec::new();
        let is_wanted = |ticket| matches!(self.questions.get(ticket), Some(Progress::Waiting(_)));
        let next = window.release(is_wanted, wire::now, &mut refused);
        for ticket in refused {
            self.conclude(ticket, overloaded(ticket));
        }
        next.inspect(|&ticket| self.give_slot(ticket));
    }
}

/// Withdraws an acquire whose call has ended, and returns a lease that came too late to be seen.
struct Question<'a> {
    owners: &'a Owners,
    partition: PartitionId,
    ticket: Ticket,
}

impl Question<'_> {
    fn poll_answer(&self, context: &mut Context) -> Poll<Response> {
        let state = &mut self.owners.state.borrow_mut();
        if let Some(Waiting { asker: Some(asker), .. }) = state.waiting(self.ticket) {
            asker.clone_from(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(state.withdraw(self.ticket).expect("only its asker withdraws a question"))
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        let unseen = self.owners.state.borrow_mut().withdraw(self.ticket);
        if let Some(Response::Granted(_, _, grant)) = unseen {
            self.owners.give_back(self.partition, Unused::unsent(grant.lease))
        }
    }
}

#[cfg(test)]
mod tests {
    use model::TenantId;

    use super::*;

    const PARTITION: PartitionId = PartitionId(0);

    fn authorize(state: &mut State, tenant: u64) -> Ticket {
        let target = Target { tenant: TenantId(tenant), function: "mail".into(), qualifier: None };
        let request = |ticket| {
            Request::Authorize(
                PARTITION,
                Acquire {
                    ticket,
                    target,
                    pass: AuthContext::default(),
                    seed: 0,
                    refused_by: Vec::new(),
                    is_patient: false,
                },
            )
        };
        state.enqueue(PARTITION, request, Duration::MAX)
    }

    #[test]
    fn a_flood_of_events_waits_for_a_slow_owner_here_and_others_pass_it() {
        let mut state = State::default();
        for _ in 0..ACQUIRE_WINDOW {
            let ticket = authorize(&mut state, 1);
            state.waiting(ticket).unwrap().asked = Some(0);
            state.withdraw(ticket);
        }

        let (floods, neighbours) = (authorize(&mut state, 1), authorize(&mut state, 2));

        assert!(state.waiting(floods).unwrap().slot == Slot::Awaited);
        assert!(state.waiting(neighbours).unwrap().slot == Slot::Taken);
    }
}
