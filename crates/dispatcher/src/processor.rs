//! All that a dispatcher has for one shard, and the loop that starts the shard's events.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use event_log::{Depth, Replica, Shard, Slot};
use futures::future::join_all;
use mappings::Pollers;
use model::TenantId;
use tokio::sync::{Notify, SetOnce};
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::bodies::Bodies;
use crate::ledger::Ledger;
use crate::schedule::{LaneId, Schedule, Turn};
use crate::ticker::Ticker;
use crate::trigger_notes::TriggerNotes;
use crate::write_rates::WriteRates;
use crate::{Services, attempt, dead_letters, policy, replica_sync};

/// How much one shard does before it lets the others, and the heartbeats, have the thread.
const STARTS_AT_ONCE: usize = 64;
const ARRIVALS_AT_ONCE: usize = 4096;
const IDLE_WAKE: Duration = Duration::from_millis(250);
/// How long after its last run a processor that was given up stays open, to write its notes.
const LINGER: Duration = Duration::from_secs(2);

pub struct ShardProcessor {
    pub shard: Shard,
    pub services: Rc<Services>,
    pub ledger: RefCell<Ledger>,
    pub bodies: Bodies,
    pub ticker: Ticker,
    pub trigger_notes: TriggerNotes,
    pub pollers: Pollers,
    pub write_rates: RefCell<WriteRates>,
    schedule: RefCell<Schedule>,
    /// Events that are not in the schedule yet, by when they are due, in Unix milliseconds.
    later: RefCell<BTreeSet<(u64, Slot)>>,
    replicas: RefCell<Vec<Option<Replica>>>,
    works_until: Cell<Instant>,
    starts_until: Cell<Option<Instant>>,
    /// Set when the shard first becomes ours. Until then this only follows the log, and writes nothing.
    pub taken: SetOnce<()>,
    last_needed: Cell<Instant>,
    closed: Cell<bool>,
    stirred: Notify,
}

impl ShardProcessor {
    pub fn open(shard: Shard, services: Rc<Services>) -> Rc<Self> {
        let servers = services.replicas.names().len();
        let schedule = Schedule::new(services.config.settings.events_per_tenant_per_s);
        let (runs, is_ours) = (schedule.shared_runs.clone(), move |tenant| Shard::of(tenant) == shard);
        let processor = Rc::new(Self {
            shard,
            ledger: RefCell::new(Ledger::new(servers)),
            bodies: Bodies::default(),
            ticker: Ticker::default(),
            trigger_notes: TriggerNotes::default(),
            pollers: Pollers::start(services.config.clone(), services.mirror.clone(), runs, is_ours),
            write_rates: WriteRates::new(services.config.settings.event_write_mb_per_s << 20).into(),
            schedule: RefCell::new(schedule),
            later: RefCell::default(),
            replicas: RefCell::new(vec![None; servers]),
            works_until: Cell::new(Instant::now()),
            starts_until: Cell::default(),
            taken: SetOnce::new(),
            last_needed: Cell::new(Instant::now()),
            closed: Cell::new(false),
            stirred: Notify::new(),
            services,
        });
        spawn_local(processor.clone().serve(servers));
        processor
    }

    pub fn shared_runs(&self) -> event_source::SharedRuns {
        self.schedule.borrow().shared_runs.clone()
    }

    pub fn is_follower(&self) -> bool {
        !self.taken.initialized()
    }

    /// Whether it is a follower that could start the queued events at once.
    pub fn is_warm(&self) -> bool {
        self.is_follower() && self.ledger.borrow().has_read_old_entries()
    }

    pub fn keep_open(&self) {
        self.last_needed.set(Instant::now());
    }

    pub fn hold_until(&self, time: Instant, starts_until: Option<Instant>) {
        self.starts_until.set(starts_until);
        _ = self.taken.set(());
        self.work_until(time);
    }

    /// A time and not a flag, so that a dispatcher that wakes from a pause starts nothing.
    pub fn work_until(&self, time: Instant) {
        self.works_until.set(time);
        self.pollers.work_until(time);
        self.stir();
    }

    pub fn is_working(&self) -> bool {
        Instant::now() < self.works_until.get()
    }

    /// Whether stopping now would make an event run again.
    pub fn is_settled(&self) -> bool {
        !self.schedule.borrow().has_runs()
            && !self.ticker.is_storing()
            && !self.pollers.is_busy()
            && !self.ledger.borrow().has_unwritten_notes()
    }

    pub fn is_closed(&self) -> bool {
        self.closed.get()
    }

    /// Call it after any change that may let an event start.
    pub fn stir(&self) {
        self.stirred.notify_one();
    }

    /// By the stores' clock, for judging whether a time has come.
    pub fn now_ms(&self) -> u64 {
        self.services.queue.clock.now_at_least()
    }

    pub fn run_at(&self, slot: Slot, unix_ms: u64) {
        self.later.borrow_mut().insert((unix_ms, slot));
    }

    /// Makes all of a tenant's events due now.
    pub fn end_waits(&self, tenant: TenantId) {
        let (mut ledger, now_ms) = (self.ledger.borrow_mut(), self.now_ms());
        for &(_, slot) in self.later.borrow().iter() {
            let event = ledger.waiting(slot);
            if event.is_some_and(|it| it.target.tenant == tenant && it.progress.not_before_unix_ms > now_ms) {
                ledger.progress(slot, |progress| progress.not_before_unix_ms = 0);
            }
        }
        self.stir();
    }

    pub fn replica(&self, server: usize) -> Option<Replica> {
        self.replicas.borrow()[server].clone()
    }

    pub fn set_replica(&self, server: usize, replica: Option<Replica>) {
        match replica {
            Some(_) => self.ledger.borrow_mut().connected(server, Instant::now()),
            None => self.ledger.borrow_mut().disconnected(server),
        }
        self.replicas.borrow_mut()[server] = replica;
        self.update_gauges();
    }

    async fn serve(self: Rc<Self>, servers: usize) {
        tracing::info!(shard = self.shard.index(), "taking a shard of the event queue");
        tokio::select! {
            () = self.start_events() => {}
            () = self.report() => {}
            () = self.ticker.run(&self) => {}
            () = self.trigger_notes.keep(&self) => {}
            () = dead_letters::answer_inquiries(&self) => {}
            _ = join_all((0..servers).map(|server| replica_sync::keep(&self, server))) => {}
        }
        self.closed.set(true);
        self.set_gauges(0, 0, 0);
        tracing::info!(shard = self.shard.index(), "gave up a shard of the event queue");
    }

    /// Returns once the shard has been given up and its last run is over.
    async fn start_events(self: &Rc<Self>) {
        while self.last_needed.get().elapsed() < LINGER
            || self.is_working()
            || self.schedule.borrow().has_runs()
            || self.pollers.is_busy()
        {
            let mut wait = IDLE_WAKE;
            if self.is_working() && Some(Instant::now()) < self.starts_until.get() {
                wait = self.schedule_due().min(self.start_some());
            }
            if self.is_working() || self.schedule.borrow().has_runs() {
                self.keep_open();
            }
            if wait.is_zero() {
                tokio::task::yield_now().await;
            } else {
                let _ = timeout(wait, self.stirred.notified()).await;
            }
        }
    }

    /// Moves the events whose time has come into the schedule, and says how long until the next.
    fn schedule_due(&self) -> Duration {
        let (mut ledger, mut later) = (self.ledger.borrow_mut(), self.later.borrow_mut());
        let (now, now_ms) = (Instant::now(), self.now_ms());
        let mut due = ledger.take_to_schedule();
        let has_more = ledger.has_more_to_schedule();
        for _ in 0..ARRIVALS_AT_ONCE {
            let Some(&(_, slot)) = later.first().filter(|(time, _)| *time <= now_ms) else { break };
            later.pop_first();
            due.push(slot);
        }
        for (slot, event) in due.into_iter().filter_map(|slot| Some((slot, ledger.waiting(slot)?))) {
            if event.progress.not_before_unix_ms > now_ms {
                later.insert((event.progress.not_before_unix_ms, slot));
            } else {
                let lane = LaneId {
                    function: event.target.function.as_str().into(),
                    qualifier: event.target.qualifier.clone(),
                    has_retries: event.progress.attempts > 0,
                    has_records: event.is_record,
                };
                self.schedule.borrow_mut().push(event.target.tenant, lane, slot, event.weight, now);
            }
        }
        if has_more {
            return Duration::ZERO;
        }
        later.first().map_or(IDLE_WAKE, |(time, _)| Duration::from_millis(time.saturating_sub(now_ms)))
    }

    /// Says how long until more may be started.
    fn start_some(self: &Rc<Self>) -> Duration {
        let (catalog, now) = (self.services.mirror.catalog(), Instant::now());
        let mut schedule = self.schedule.borrow_mut();
        for _ in 0..STARTS_AT_ONCE {
            match schedule.next(now, |tenant, function| policy::room(&catalog, tenant, function)) {
                Some(turn) => drop(spawn_local(self.clone().take_turn(turn))),
                None => return schedule.alarm().map_or(IDLE_WAKE, |alarm| alarm - now),
            }
        }
        Duration::ZERO
    }

    async fn take_turn(self: Rc<Self>, turn: Turn) {
        let end = attempt::attempt(&self, turn.slot).await;
        self.schedule.borrow_mut().ended(turn, end, Instant::now());
        self.stir();
    }

    async fn report(&self) {
        loop {
            self.update_gauges();
            tokio::time::sleep(IDLE_WAKE).await;
        }
    }

    fn update_gauges(&self) {
        let ledger = self.ledger.borrow();
        let Depth { queued, dead, .. } = ledger.depth();
        if self.is_working() {
            self.set_gauges(queued, dead, ledger.whole_replicas(Instant::now()) as u64);
        } else {
            self.set_gauges(0, 0, 0);
        }
    }

    fn set_gauges(&self, queued: u64, dead: u64, whole_replicas: u64) {
        let set =
            |name, value| metrics::gauge!(name, "shard" => self.shard.index().to_string()).set(value as f64);
        set("lanternfish_events_queued", queued);
        set("lanternfish_events_dead", dead);
        set("lanternfish_event_replicas_whole", whole_replicas);
    }
}
