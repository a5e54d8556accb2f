//! The first stage: how long a connection may stay, whose is closed when there are too many, and TLS handshakes.
//!
//! One timer for each connection bounds every kind of slowness: in headers, in a body, or in reading the
//! answer. Requests have no timers of their own. No rule here closes a connection that awaits an answer.

use std::cell::{Cell, OnceCell, RefCell};
use std::cmp::Reverse;
use std::net::IpAddr;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::AbortHandle;
use invoker::RelayLease;
use model::CallingFunction;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::arrival::Socket;
use super::busy::{BusyConnections, RunningRequests};
use super::memory::{Allowance, Memory, Reservation};
use super::reads::{ReadLimits, ReadState};
use super::timers::sleep_and_read;
use super::tuning::*;
use super::{Holder, count_shed};

pub struct Connection {
    pub peer: IpAddr,
    pub reads: ReadState,
    /// Until the connection is closed.
    pub socket: Cell<Option<Socket>>,
    pub allowance: Rc<Allowance>,
    /// Only [a shared connection](Self::is_shared) has these, oldest first.
    pages: RefCell<Vec<Weak<SharedPage>>>,
    pub is_http2: Cell<bool>,
    /// HTTP/1.1 only: the current request, or the last if there is none, has had no turn.
    pub(super) owes_turn: Cell<bool>,
    pub uses_tls: Cell<bool>,
    /// Both of its ends are on this machine.
    pub is_local: Cell<bool>,
    /// The operator has listed its peer as a load balancer.
    pub is_trusted_proxy: Cell<bool>,
    /// Set if a worker relays it for one of its sandboxes.
    pub function: OnceCell<Box<CallingFunction>>,
    /// Set if that worker would reset it.
    pub relay_lease: OnceCell<Arc<RelayLease>>,
    /// The node is stopping, or wants this client to try another.
    pub is_leaving: Cell<bool>,
    /// Who last signed a request on it.
    holder: Cell<Holder>,
    last_served: Cell<Instant>,
    /// Requests that have been let in and have no answer yet.
    running: RunningRequests,
    moved_bytes: Cell<usize>,
    /// HTTP/2 only: it is to get no further requests.
    pub(super) must_be_shed: Cell<bool>,
    closed: Cell<bool>,
    eviction: Notify,
    close_request: Notify,
}

/// A public URL's answer on a shared connection. It can be given up alone.
pub struct SharedPage {
    pub memory: Reservation,
    /// Ends the server's task for its stream, which resets that.
    pub task: AbortHandle,
}

impl Connection {
    /// A load balancer's HTTP/2 connection carries the requests of many clients at once.
    pub fn is_shared(&self) -> bool {
        self.is_trusted_proxy.get() && self.is_http2.get()
    }

    pub fn add_page(&self, page: &Rc<SharedPage>) {
        let mut pages = self.pages.borrow_mut();
        if pages.len() == pages.capacity() {
            pages.retain(|page| page.strong_count() > 0);
            let live = pages.len();
            pages.reserve(live);
        }
        pages.push(Rc::downgrade(page));
    }

    /// Whether its bytes are encrypted, or never leave this machine.
    pub fn is_private(&self) -> bool {
        self.uses_tls.get() || self.is_local.get()
    }

    pub fn holder(&self) -> Holder {
        self.holder.get()
    }

    /// Makes the connection its signer's, and keeps it open until the guard is dropped.
    pub(super) fn run_for(&self, signer: Holder) -> Running<'_> {
        self.holder.set(signer);
        self.keep_open_for(signer)
    }

    /// Until the guard is dropped. The connection stays whose it was, since anybody can call a tenant's public URL.
    pub fn keep_open_for(&self, holder: Holder) -> Running<'_> {
        self.running.begin(holder);
        Running(self, holder)
    }

    /// Whether the holder's quota of busy connections lets it start a request on this one.
    pub(super) fn has_room_for(&self, holder: Holder) -> bool {
        self.running.has_room_for(holder)
    }

    /// Has all requests that are still unread refused with a GOAWAY, which takes no memory.
    pub fn shed(&self) {
        self.must_be_shed.set(true);
    }

    pub fn moved(&self, bytes: usize) {
        self.moved_bytes.update(|moved| moved.saturating_add(bytes));
    }

    /// Runs a TLS handshake in the turns of the client's address. A handshake costs us a signature and its client
    /// nothing, but none is refused, because a load balancer also opens thousands of connections from one address.
    pub async fn handshake<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        loop {
            // Every step takes a turn, since the client chooses which of its packets completes a message.
            self.reads.limits.scheduler.turn(Some(Holder::stranger(self.peer)), HANDSHAKE_STEP_COST).await;
            match futures::poll!(&mut handshake) {
                Poll::Ready(result) => return result,
                // Until its socket wakes this task.
                Poll::Pending => futures::pending!(),
            }
        }
    }

    pub fn close(&self) {
        self.socket.set(None);
        self.closed.set(true);
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    /// Begins a graceful shutdown, in which requests that have been read still get their answers.
    pub fn ask_to_close(&self) {
        self.close_request.notify_one();
    }

    pub async fn asked_to_close(&self) {
        self.close_request.notified().await;
    }

    /// Returns when it is time to ask the client to leave.
    pub async fn idle_too_long(&self) {
        let idle_timeout = || match self.holder() {
            Holder::Stranger(_) if !self.is_trusted_proxy.get() => UNAUTHENTICATED_TIMEOUT,
            _ => IDLE_TIMEOUT,
        };
        let idle_deadline = || self.last_served.get() + idle_timeout();
        loop {
            // The socket is read even if the deadline has already passed, since a pause of ours may be why.
            let deadline = idle_deadline();
            sleep_and_read(deadline.saturating_duration_since(Instant::now())).await;
            if !self.running.is_empty() {
                sleep(idle_timeout()).await;
            } else if idle_deadline() == deadline {
                return;
            }
        }
    }

    /// Returns when a client that was asked to leave has nothing under way that is worth waiting for.
    pub async fn stalled(&self) {
        // The kernel buffers megabytes, so the server may take nothing for many periods while the client reads.
        let delivery = || self.socket.get().map(Socket::delivery).unwrap_or_default();
        let since_burst = self.socket.get().map_or(Duration::MAX, Socket::since_last_send);
        let mut ahead = (PROGRESS_PERIOD * FIRST_PERIODS_AHEAD).saturating_sub(since_burst);
        loop {
            self.moved_bytes.set(0);
            let before = delivery();
            sleep_and_read(PROGRESS_PERIOD).await;
            let after = delivery();
            let periods =
                after.acknowledged.saturating_sub(before.acknowledged) as f64 / MIN_PROGRESS_BYTES as f64;
            let earned = (ahead + PROGRESS_PERIOD.mul_f64(periods)).min(PROGRESS_PERIOD * MAX_PERIODS_AHEAD);
            ahead = earned.saturating_sub(PROGRESS_PERIOD);
            let is_reading = after.unsent > 0 && earned >= PROGRESS_PERIOD;
            let is_quiet = self.running.is_empty() && self.last_served.get().elapsed() >= PROGRESS_PERIOD;
            if is_quiet && !is_reading && self.moved_bytes.get() < MIN_PROGRESS_BYTES {
                return;
            }
        }
    }
}

pub struct Running<'a>(&'a Connection, Holder);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.running.end(self.1);
        self.0.last_served.set(Instant::now());
    }
}

/// One thread's connections.
pub struct Connections {
    /// Closed ones stay until the next sweep.
    all: Vec<Rc<Connection>>,
    capacity: usize,
    sweep_at: usize,
    busy: Rc<BusyConnections>,
    read_limits: Rc<ReadLimits>,
}

impl Connections {
    pub fn new(capacity: usize) -> Self {
        let busy = BusyConnections::new(capacity);
        Self { all: Vec::new(), capacity, sweep_at: 0, busy, read_limits: ReadLimits::start() }
    }

    /// Makes room for a newcomer, unless every connection awaits an answer.
    pub fn admit(&mut self, peer: IpAddr) -> Option<Rc<Connection>> {
        if self.all.len() >= self.sweep_at {
            self.sweep();
        }
        if self.all.len() >= self.capacity {
            count_shed("new_connection");
            return None;
        }
        let connection = Rc::new(Connection {
            peer,
            reads: ReadState::new(self.read_limits.clone(), Holder::stranger(peer)),
            socket: Cell::new(None),
            allowance: Allowance::new(Holder::stranger(peer)),
            pages: RefCell::default(),
            is_http2: Cell::new(false),
            owes_turn: Cell::new(false),
            uses_tls: Cell::new(false),
            is_local: Cell::new(false),
            is_trusted_proxy: Cell::new(false),
            function: OnceCell::new(),
            relay_lease: OnceCell::new(),
            is_leaving: Cell::new(false),
            holder: Cell::new(Holder::stranger(peer)),
            last_served: Cell::new(Instant::now()),
            running: RunningRequests::new(&self.busy),
            moved_bytes: Cell::new(0),
            must_be_shed: Cell::new(false),
            closed: Cell::new(false),
            eviction: Notify::new(),
            close_request: Notify::new(),
        });
        self.all.push(connection.clone());
        Some(connection)
    }

    /// New connections are read in order of arrival, and get about half of an overloaded thread however many tenants
    /// are busy. Nothing tells yet whose they are, so they can't be scheduled fairly.
    pub fn max_new_per_iteration(&self) -> usize {
        self.read_limits.scheduler.max_turn_cost() / NEW_CONNECTION_COST
    }

    /// Asks every client to leave, and returns when all have.
    pub async fn drain(mut self) {
        self.all.iter().for_each(|connection| connection.is_leaving.set(true));
        let _ = timeout(DRAIN_NOTICE, self.all_closed()).await;
        self.all.iter().for_each(|connection| connection.ask_to_close());
        self.all_closed().await;
    }

    pub fn dismiss_functions(&self) {
        self.all.iter().filter(|it| it.function.get().is_some()).for_each(|it| it.ask_to_close());
    }

    async fn all_closed(&mut self) {
        while !self.all.is_empty() {
            sleep(Duration::from_millis(10)).await;
            self.all.retain(|connection| !connection.closed.get());
        }
    }

    /// Frees a batch of places, so that a flood does not cost a sweep for each connection.
    fn sweep(&mut self) {
        self.all.retain(|connection| !connection.closed.get());
        let excess = (self.all.len() + self.capacity.div_ceil(64)).saturating_sub(self.capacity);
        if excess > 0 {
            self.evict(excess);
            self.all.retain(|connection| !connection.closed.get());
        }
        self.sweep_at = (2 * self.all.len() + 64).min(self.capacity);
    }

    /// Closes connections, or resets streams of shared ones, until their addresses have given back the pages that they hoard.
    pub fn evict_hoarders(&self, memory: &Memory) {
        let mut hoarded = memory.hoarded_pages();
        if hoarded.is_empty() {
            return;
        }
        let mut must_give_back = |holder, unread| {
            let excess = hoarded.get_mut(&holder).filter(|excess| **excess > 0 && unread > 0);
            let Some(excess) = excess else { return false };
            *excess = excess.saturating_sub(unread);
            count_shed("unread_pages");
            true
        };
        for connection in self.all.iter().filter(|it| !it.closed.get()) {
            let Allowance { last_reader, unread_page_bytes, .. } = &*connection.allowance;
            if connection.is_shared() {
                for page in connection.pages.borrow().iter().filter_map(Weak::upgrade) {
                    if must_give_back(page.memory.holder(), page.memory.unread_bytes()) {
                        page.task.abort();
                    }
                }
            } else if must_give_back(last_reader.get(), unread_page_bytes.get()) {
                connection.close();
                connection.eviction.notify_one();
            }
        }
    }

    /// Whoever holds the most connections loses those that have been idle longest.
    fn evict(&self, count: usize) {
        let mut held = FxHashMap::<Holder, usize>::default();
        self.all.iter().for_each(|connection| *held.entry(connection.holder()).or_default() += 1);
        let mut idle: Vec<_> = self.all.iter().filter(|connection| connection.running.is_empty()).collect();
        idle.sort_by_cached_key(|connection| {
            (Reverse(held[&connection.holder()]), connection.last_served.get())
        });
        for connection in idle.into_iter().take(count) {
            count_shed("idle_connection");
            connection.close();
            connection.eviction.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use model::{Principal, TenantId};

    use super::*;

    const FLOODER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const NEIGHBOUR: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));
    const TENANT: Holder = Holder::Known(Principal::Tenant(TenantId(7)));

    #[tokio::test(flavor = "local")]
    async fn a_flood_pushes_out_only_its_own_connections() {
        let mut connections = Connections::new(100);
        let neighbours = connections.admit(NEIGHBOUR).unwrap();

        let flood: Vec<_> = (0..1000).map(|_| connections.admit(FLOODER).unwrap()).collect();

        assert!(!neighbours.closed.get());
        assert!(flood.iter().filter(|connection| !connection.closed.get()).count() < 100);
    }

    #[tokio::test(flavor = "local")]
    async fn a_connection_that_awaits_an_answer_is_never_evicted() {
        let mut connections = Connections::new(1);
        let only = connections.admit(NEIGHBOUR).unwrap();
        let running = only.run_for(TENANT);
        assert!(connections.admit(FLOODER).is_none());

        drop(running);
        assert!(connections.admit(FLOODER).is_some());
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn the_idle_timeout_is_short_for_strangers_long_for_tenants_and_off_during_a_run() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        assert!(timeout(UNAUTHENTICATED_TIMEOUT * 2, connection.idle_too_long()).await.is_ok());

        let running = connection.run_for(TENANT);
        assert!(timeout(IDLE_TIMEOUT * 3, connection.idle_too_long()).await.is_err());
        assert!(timeout(IDLE_TIMEOUT * 3, connection.stalled()).await.is_err());

        drop(running);
        assert!(timeout(IDLE_TIMEOUT / 2, connection.idle_too_long()).await.is_err());
        assert!(timeout(IDLE_TIMEOUT, connection.idle_too_long()).await.is_ok());
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_pause_before_the_timer_is_set_still_leaves_time_to_read() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        tokio::time::advance(UNAUTHENTICATED_TIMEOUT * 2).await;

        assert!(timeout(Duration::from_millis(10), connection.idle_too_long()).await.is_err());
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn an_upload_may_go_on_only_while_it_keeps_pace() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        let upload = async |bytes_per_second| {
            for _ in 0..60 {
                connection.moved(bytes_per_second);
                sleep(Duration::from_secs(1)).await;
            }
        };
        for (pace, is_cut_off) in [(MIN_PROGRESS_BYTES, false), (100, true)] {
            tokio::select! {
                () = connection.stalled() => assert!(is_cut_off),
                () = upload(pace) => assert!(!is_cut_off),
            }
        }
    }
}
