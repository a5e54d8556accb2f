//! How long a connection may stay, and whose goes when there are too many.
//!
//! One timer for each connection bounds every kind of slowness: in headers, in a body, or in reading the
//! answer. Requests have no timers of their own. No rule here closes a connection that awaits an answer.

use std::cell::{Cell, OnceCell};
use std::cmp::Reverse;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use model::CallingFunction;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::admission::busy::{BusyConnections, RunningRequests};
use crate::admission::intake::Pressure;
use crate::admission::memory::Holder;
use crate::admission::pacing::{Conduct, Debt};
use crate::admission::timers::sleep_and_read;

/// How long a connection may take to show a good signature.
const STRANGER_PATIENCE: Duration = Duration::from_secs(20);
/// How long it may idle after one. As long as AWS allows, since clients' pools are tuned to that.
const IDLE_PATIENCE: Duration = Duration::from_secs(350);
/// Once asked to leave, a connection must move [`LEAST_PROGRESS_BYTES`] of bodies in each such period.
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
const LEAST_PROGRESS_BYTES: usize = 32 << 10;
/// Closing a connection between requests races with the next one. So when the node stops, a busy client
/// is told in an answer, and only one that stays quiet for this long is hung up on.
const NOTICE: Duration = Duration::from_secs(1);

pub struct Connection {
    pub peer: IpAddr,
    pub conduct: Rc<Conduct>,
    pub uses_tls: Cell<bool>,
    /// Both of its ends are on this machine.
    pub is_local: Cell<bool>,
    /// Set if a worker relays it for one of its sandboxes.
    pub function: OnceCell<Box<CallingFunction>>,
    /// The node is stopping.
    pub is_leaving: Cell<bool>,
    /// Who last proved a request on it.
    holder: Cell<Holder>,
    last_served: Cell<Instant>,
    /// Requests that have been let in and have no answer yet.
    running: RunningRequests,
    moved_bytes: Cell<usize>,
    is_fresh: Cell<bool>,
    closed: Cell<bool>,
    eviction: Notify,
    dismissal: Notify,
}

impl Connection {
    /// Whether its bytes are encrypted, or never leave this machine.
    pub fn is_private(&self) -> bool {
        self.uses_tls.get() || self.is_local.get()
    }

    pub fn holder(&self) -> Holder {
        self.holder.get()
    }

    /// Keeps the connection open until the guard is dropped.
    pub fn run_for(&self, holder: Holder) -> Running<'_> {
        self.holder.set(holder);
        self.running.begin(holder);
        Running(self, holder)
    }

    /// Whether the holder's quota of busy connections lets it start a request on this one.
    pub fn has_room_for(&self, holder: Holder) -> bool {
        self.running.has_room_for(holder)
    }

    /// True for the connection's first request only.
    pub fn take_first_request(&self) -> bool {
        self.is_fresh.take()
    }

    pub fn moved(&self, bytes: usize) {
        self.moved_bytes.update(|moved| moved.saturating_add(bytes));
    }

    pub fn close(&self) {
        self.closed.set(true);
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    pub async fn dismissed(&self) {
        self.dismissal.notified().await;
    }

    /// Returns when it is time to ask the client to leave.
    pub async fn outstayed(&self) {
        let idle_timeout = || match self.holder() {
            Holder::Stranger(_) => STRANGER_PATIENCE,
            Holder::Known(_) => IDLE_PATIENCE,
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
        loop {
            self.moved_bytes.set(0);
            sleep_and_read(PROGRESS_PERIOD).await;
            let is_quiet = self.running.is_empty() && self.last_served.get().elapsed() >= PROGRESS_PERIOD;
            if is_quiet && self.moved_bytes.get() < LEAST_PROGRESS_BYTES {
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
    debt: Debt,
    pressure: Rc<Pressure>,
}

impl Connections {
    pub fn new(capacity: usize) -> Self {
        let busy = BusyConnections::new(capacity);
        Self { all: Vec::new(), capacity, sweep_at: 0, busy, debt: Debt::default(), pressure: Rc::default() }
    }

    /// Makes room for a newcomer, unless every connection awaits an answer.
    pub fn admit(&mut self, peer: IpAddr) -> Option<Rc<Connection>> {
        if self.all.len() >= self.sweep_at {
            self.sweep();
        }
        if self.all.len() >= self.capacity {
            metrics::counter!("lanternfish_frontend_shed_total", "what" => "new_connection").increment(1);
            return None;
        }
        let connection = Rc::new(Connection {
            peer,
            conduct: Conduct::new(&self.debt, &self.pressure),
            uses_tls: Cell::new(false),
            is_local: Cell::new(false),
            function: OnceCell::new(),
            is_leaving: Cell::new(false),
            holder: Cell::new(Holder::stranger(peer)),
            last_served: Cell::new(Instant::now()),
            running: RunningRequests::new(&self.busy),
            moved_bytes: Cell::new(0),
            is_fresh: Cell::new(true),
            closed: Cell::new(false),
            eviction: Notify::new(),
            dismissal: Notify::new(),
        });
        self.all.push(connection.clone());
        Some(connection)
    }

    /// Asks every client to leave, and returns when all have.
    pub async fn see_off(mut self) {
        self.all.iter().for_each(|connection| connection.is_leaving.set(true));
        let _ = timeout(NOTICE, self.all_closed()).await;
        self.all.iter().for_each(|connection| connection.dismissal.notify_one());
        self.all_closed().await;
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

    /// Whoever holds the most connections loses those that have been idle longest.
    fn evict(&self, count: usize) {
        let mut held = FxHashMap::<Holder, usize>::default();
        self.all.iter().for_each(|connection| *held.entry(connection.holder()).or_default() += 1);
        let mut idle: Vec<_> = self.all.iter().filter(|connection| connection.running.is_empty()).collect();
        idle.sort_by_cached_key(|connection| {
            (Reverse(held[&connection.holder()]), connection.last_served.get())
        });
        for connection in idle.into_iter().take(count) {
            metrics::counter!("lanternfish_frontend_shed_total", "what" => "idle_connection").increment(1);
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

    #[test]
    fn a_flood_pushes_out_only_its_own_connections() {
        let mut connections = Connections::new(100);
        let neighbours = connections.admit(NEIGHBOUR).unwrap();

        let flood: Vec<_> = (0..1000).map(|_| connections.admit(FLOODER).unwrap()).collect();

        assert!(!neighbours.closed.get());
        assert!(flood.iter().filter(|connection| !connection.closed.get()).count() < 100);
    }

    #[test]
    fn a_connection_that_awaits_an_answer_is_never_evicted() {
        let mut connections = Connections::new(1);
        let only = connections.admit(NEIGHBOUR).unwrap();
        let running = only.run_for(TENANT);
        assert!(connections.admit(FLOODER).is_none());

        drop(running);
        assert!(connections.admit(FLOODER).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn patience_is_short_for_strangers_long_for_tenants_and_endless_during_a_run() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        assert!(timeout(STRANGER_PATIENCE * 2, connection.outstayed()).await.is_ok());

        let running = connection.run_for(TENANT);
        assert!(timeout(IDLE_PATIENCE * 3, connection.outstayed()).await.is_err());
        assert!(timeout(IDLE_PATIENCE * 3, connection.stalled()).await.is_err());

        drop(running);
        assert!(timeout(IDLE_PATIENCE / 2, connection.outstayed()).await.is_err());
        assert!(timeout(IDLE_PATIENCE, connection.outstayed()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_before_the_timer_is_set_still_leaves_time_to_read() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        tokio::time::advance(STRANGER_PATIENCE * 2).await;

        assert!(timeout(Duration::from_millis(10), connection.outstayed()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_may_go_on_only_while_it_keeps_pace() {
        let connection = Connections::new(1).admit(NEIGHBOUR).unwrap();
        let upload = async |bytes_per_second| {
            for _ in 0..60 {
                connection.moved(bytes_per_second);
                sleep(Duration::from_secs(1)).await;
            }
        };
        for (pace, is_cut_off) in [(LEAST_PROGRESS_BYTES, false), (100, true)] {
            tokio::select! {
                () = connection.stalled() => assert!(is_cut_off),
                () = upload(pace) => assert!(!is_cut_off),
            }
        }
    }
}
