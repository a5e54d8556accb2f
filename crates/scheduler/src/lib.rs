//! A worker's scheduler: it checks leases, and matches invokes to sandboxes. `docs/cold-starts.md` describes it.
//!
//! A seat is only a permit to hold one sandbox of a version. The sandboxes themselves belong to that version's
//! `pool`, which spans all of the worker's `hosts`. The `ledger` charges each of them to a tenant. `starts` decides
//! which sandbox is started next, `waiters` when an invoke has waited too long, `admission` when a run has a core,
//! `templates` which versions are cloned, and `memory` what is evicted.

mod admission;
mod held;
mod hosts;
mod ledger;
mod memory;
mod pool;
mod starts;
mod templates;
mod waiters;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use admission::Admission;
pub use admission::{RunSample, SampleRequest};
pub use controller::MemoryReading;
use hosts::Hosts;
pub use hosts::Seat;
use lease::Time;
use lease::host::HostEffect;
use lease::table::Table;
use ledger::Ledger;
use memory::Memory;
pub use memory::is_memory_tight;
use model::{HostId, Language, Outcome, PlacementId, Version, VersionId, ZoneId};
use pool::SandboxPool;
use protocol::*;
pub use starts::StartError;
use starts::Starts;
pub use waiters::Wait;
use waiters::Waiter;

/// The worker promises:
/// - to make a `Scheduler` only once every sandbox of its previous life is dead, with a new incarnation;
/// - to call [`tick`](Self::tick) every [`HEARTBEAT`](lease::time::HEARTBEAT);
/// - to carry out effects in order, and before it replies to any caller;
/// - to call [`finish`](Self::finish) once for each sandbox that a lease is given, when the code has answered,
///   is dead or will never be given the payload;
/// - to start no run that is [too late](Run::is_too_late), has no [permit](lease::HeldPermit) or is past its lease's [`expiry`](Self::expiry), to kill a run at
///   that expiry, and to have the kernel do so by [`GUARD_GRACE`](lease::time::GUARD_GRACE) later if the worker itself can't.
#[derive(Clone, Debug, Hash)]
pub struct Scheduler {
    hosts: Hosts,
    pools: Table<VersionId, SandboxPool>,
    ledger: Ledger,
    starts: Starts,
    admission: Admission,
    /// How long a typical piece of work waits for this machine's cores.
    core_delay: Duration,
    memory: Memory,
    /// The languages for which a template that has not imported the handler is worth building.
    cloned_languages: Vec<Language>,
}

#[derive(Clone, Debug)]
pub struct SchedulerConfig {
    pub address: SocketAddr,
    pub zone: Option<ZoneId>,
    pub incarnation: Incarnation,
    pub hosts: Vec<HostId>,
    pub seats_per_host: u16,
    /// How many starts may use the CPU at once.
    pub start_permits: usize,
    pub cloned_languages: Vec<Language>,
}

/// Names a sandbox or a template, from the moment that its start begins. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SandboxId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WorkerEffect {
    /// Drop the message if there is no link to that node.
    Send(PlacementId, FromHost),
    /// Send to every placement node.
    Broadcast(FromHost),
    /// Get the version's code onto this machine, and call [`Scheduler::fetched`].
    Fetch(Arc<Version>),
    /// Start a sandbox, as a clone if a template is named, and call [`Scheduler::started`].
    Start { id: SandboxId, version: Arc<Version>, template: Option<SandboxId>, is_prewarm: bool },
    /// Build a template, and call [`Scheduler::started`].
    BuildTemplate { id: SandboxId, version: Arc<Version> },
    /// Get rid of a template, of a sandbox that no invoke is using, or of the start of either.
    Destroy(SandboxId, StopReason),
    /// Kill a sandbox although an invoke may be using it, because no other memory can be freed.
    Kill(SandboxId),
    /// The invoke that waits in this seat may now run.
    Assign(Seat, SandboxId, Wait),
    /// The invoke that waits in this seat will not run here. Its seat has been freed.
    Fail(Seat, Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StopReason {
    /// This host's owner cleared its seat, or dropped the template.
    Ordered(HostId),
    /// The owner gave its seat to another version.
    EvictedForSeat,
    EvictedForMemory,
    /// It died, failed its start, or can't be trusted with another invoke.
    Broken,
}

/// Why an invoke that held a seat never reached its handler.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Failure {
    /// The function's init failed with this error.
    Init(Outcome),
    /// The function's init was still running at the invoke's deadline.
    InitTooSlow {
        timeout_s: u32,
        start: SandboxId,
    },
    Refused(Refusal),
}

/// The state in which a run left its sandbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunEnd {
    Reusable,
    /// It is replaced at once. Otherwise a function whose init and handler together take longer than its timeout
    /// would fail every time.
    TimedOut,
    Broken,
}

impl Scheduler {
    pub fn new(config: SchedulerConfig, now: Time) -> Self {
        Self {
            hosts: Hosts::new(&config, now),
            pools: Table::default(),
            ledger: Ledger::new(config.start_permits),
            starts: Starts::default(),
            admission: Admission::default(),
            core_delay: Duration::ZERO,
            memory: Memory::default(),
            cloned_languages: config.cloned_languages,
        }
    }

    /// Checks a lease (rule 1). Returns an idle sandbox for it, or `None` if it lacks one or a core, and must wait for
    /// [`WorkerEffect::Assign`] or [`WorkerEffect::Fail`].
    pub fn admit(
        &mut self,
        run: &Run,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> Result<Option<SandboxId>, Refusal> {
        let admitted = self.seat_run(run, now, out);
        self.hosts.answer_recounts(run.lease.host, now, out);
        admitted
    }

    fn seat_run(
        &mut self,
        run: &Run,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> Result<Option<SandboxId>, Refusal> {
        let (lease, seat) = (&run.lease, Seat::of(&run.lease));
        let deadline = run.deadline(now);
        let held = self.hosts.admit(lease, deadline.min(callers_deadline(run)), now, out)?;
        let pool = self.pools.get_mut(&lease.version);
        let version = pool.as_ref().map(|pool| &pool.version).or(run.start.as_ref());
        let waiter = Waiter::new(seat, now, deadline, version.is_some_and(|it| run.is_event(it.timeout())));
        let cold = pool.as_ref().map_or(0, |pool| pool.waiters.len());
        if !self.admission.has_room(lease.version, cold, waiter.is_event, now) {
            self.hosts.finish(seat, held, now, out);
            return Err(Refusal::NoRoom);
        }
        if let Some(pool) = pool.filter(|_| held.version() == Some(lease.version)) {
            pool.lease_seat(seat);
            pool.tenant_limit = Some(lease.tenant_limit);
            if let Some(sandbox) = pool.take_idle() {
                let wait = Wait { is_warm: true, ..Wait::default() };
                let has_begun = self.admission.enter(lease.version, waiter.with(sandbox, wait), now);
                if !matches!(held, SeatState::Idle { .. }) {
                    self.settle(lease.version, now, out);
                }
                return Ok(has_begun.then_some(sandbox));
            }
        } else {
            let version = match self.version_to_start(run, deadline - now) {
                Ok(version) => version,
                Err(refusal) => {
                    self.hosts.finish(seat, held, now, out);
                    return Err(refusal);
                }
            };
            self.remove_seat(seat, held, StopReason::EvictedForSeat, now, out);
            self.queue_start(&version, lease.host, false, now, out).tenant_limit = Some(lease.tenant_limit);
        }
        self.await_sandbox(lease.version, waiter, now, out);
        Ok(None)
    }

    /// The sandbox that a lease was given turns out to have died while idle. The invoke waits for another, as
    /// after [`admit`](Self::admit).
    pub fn replace(
        &mut self,
        run: &Run,
        dead: SandboxId,
        arrived: Time,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        self.pool(run.lease.version).busy -= 1;
        self.destroy(dead, StopReason::Broken, out);
        let is_event = run.is_event(self.pool(run.lease.version).version.timeout());
        let waiter = Waiter::new(Seat::of(&run.lease), arrived, run.deadline(arrived), is_event);
        self.await_sandbox(run.lease.version, waiter, now, out);
    }

    /// When an admitted lease ends or lapses (rule 6). A renewal moves it later, unless it has passed.
    pub fn expiry(&self, lease: &Lease) -> Time {
        self.hosts.expiry(lease)
    }

    /// Whether its owner has given an admitted lease's slot away, because this machine's clock stood still.
    pub fn is_forfeited(&self, lease: &Lease) -> bool {
        self.hosts.is_forfeited(lease)
    }

    /// Ends a run, and frees its seat.
    pub fn finish(
        &mut self,
        lease: &Lease,
        sandbox: SandboxId,
        end: RunEnd,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        let (seat, version) = (Seat::of(lease), lease.version);
        self.admission.end(sandbox, now);
        self.release_held(now, out);
        let pool = self.pool(version);
        pool.busy -= 1;
        pool.last_used = now;
        let holds = match end {
            RunEnd::Reusable => {
                if self.reuse(seat, version, sandbox, now, out) {
                    self.settle(version, now, out);
                }
                return;
            }
            RunEnd::TimedOut if self.memory.admits(lease.claim.tenant) => {
                let version = self.pool(version).version.clone();
                self.queue_start(&version, lease.host, false, now, out).starting_seats.push(seat);
                SeatState::Starting { version: version.id }
            }
            RunEnd::TimedOut | RunEnd::Broken => SeatState::Empty,
        };
        self.hosts.finish(seat, holds, now, out);
        self.destroy(sandbox, StopReason::Broken, out);
        self.settle(version, now, out);
    }

    /// Frees a seat, and makes its invoke's sandbox idle. Returns whether others wait, so that the pool must be settled.
    fn reuse(
        &mut self,
        seat: Seat,
        version: VersionId,
        sandbox: SandboxId,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> bool {
        let pool = self.pool(version);
        pool.idle.push((sandbox, now));
        let is_awaited = !pool.waiters.is_empty();
        let holds = if is_awaited {
            // The first waiter gets this sandbox, and the seat takes over that waiter's start.
            pool.starting_seats.push(seat);
            SeatState::Starting { version }
        } else {
            pool.ready_seats.push(seat);
            SeatState::Idle { version, since: now }
        };
        self.hosts.finish(seat, holds, now, out);
        is_awaited
    }

    /// An idle sandbox or a template has been found dead. Does nothing if an invoke is using it.
    pub fn died(&mut self, id: SandboxId, now: Time, out: &mut Vec<WorkerEffect>) {
        self.stop(id, StopReason::Broken, now, out);
    }

    pub fn handle(&mut self, from: PlacementId, mut message: ToHost, now: Time, out: &mut Vec<WorkerEffect>) {
        let host = message.host;
        if let HostCommand::Prewarm { seat, serial, ref version, is_provisioned } = message.order
            && (!self.memory.admits(version.tenant)
                || is_provisioned && !self.memory.admits_provisioned(version.tenant))
        {
            self.hosts.tell_owner(host, HostEvent::StartFailed(version.id), out);
            message.order = HostCommand::Revoke { seat, serial };
        }
        for effect in self.hosts.handle(from, message, now, out) {
            self.obey(host, effect, now, out);
        }
    }

    /// `delay` is how late the worker's event loop has lately been.
    pub fn tick(&mut self, delay: Duration, now: Time, out: &mut Vec<WorkerEffect>) {
        self.ledger.expire_permits(now);
        self.review_held(now, out);
        self.begin_starts(now, out);
        self.expire_waiters(now, out);
        let (start_wait, is_failing) = (self.start_wait(), self.is_failing(now));
        let (delay, is_short_of_disk) = (delay + self.core_delay, self.starts.is_short_of_disk);
        let capacity = Capacity { start_wait, delay, is_failing, is_short_of_disk, ..self.memory.capacity };
        self.hosts.tick(capacity, now, out);
    }

    pub fn link_lost(&mut self, placement: PlacementId) {
        self.hosts.link_lost(placement);
    }

    /// Asks the owners for no more leases. Those that are on their way are still honoured.
    pub fn begin_stopping(&mut self) {
        self.hosts.begin_stopping();
    }

    /// If it exited now, a later owner would have to count that host as full (rule 4).
    pub fn would_be_charged(&self) -> bool {
        self.hosts.would_be_charged()
    }

    /// What each of a host's seats holds.
    pub fn seats(&self, host: HostId) -> &[SeatReport] {
        self.hosts.seats(host)
    }

    /// Panics if a pool's sandboxes and starts don't match its seats. It is slow, and meant for tests.
    pub fn assert_consistent(&self) {
        let mut seats = Table::<VersionId, [usize; 3]>::default();
        for state in self.hosts.all_seats().map(|seat| seat.state) {
            match state {
                SeatState::Empty => {}
                SeatState::Idle { version, .. } => seats.entry(version).or_default()[0] += 1,
                SeatState::Starting { version } => seats.entry(version).or_default()[1] += 1,
                SeatState::Running { version, .. } => seats.entry(version).or_default()[2] += 1,
            }
        }
        for (version, pool) in self.pools.iter() {
            let starts = pool.queued.len() + pool.starting.len();
            let expected = [pool.idle.len(), starts - pool.waiters.len(), pool.busy + pool.waiters.len()];
            assert_eq!(seats.remove(version).unwrap_or_default(), expected, "{pool:?}");
            assert!(pool.idle.is_empty() || pool.waiters.is_empty(), "an invoke waits needlessly: {pool:?}");
        }
        assert!(seats.is_empty(), "seats without a pool: {seats:?}");
    }

    /// Checked before the seat's old sandbox is evicted, so that a refusal costs nobody a sandbox.
    fn version_to_start(&self, run: &Run, budget: Duration) -> Result<Arc<Version>, Refusal> {
        let known = self.pools.get(&run.lease.version).map(|pool| &pool.version);
        let brought = run.start.as_ref().filter(|version| version.id == run.lease.version);
        let version = brought.or(known).ok_or(Refusal::Gone)?;
        // The margin covers the error of the estimate, so that few invokes are refused only after they have waited.
        let max_wait = lease::tuning::queue_timeout(budget) * 3 / 4;
        if !self.memory.admits(version.tenant) || self.expected_wait(version) > max_wait {
            return Err(Refusal::NoRoom);
        }
        Ok(version.clone())
    }

    fn obey(&mut self, host: HostId, effect: HostEffect, now: Time, out: &mut Vec<WorkerEffect>) {
        match effect {
            HostEffect::Cleared(number, held) => {
                self.remove_seat(Seat { host, number }, held, StopReason::Ordered(host), now, out)
            }
            HostEffect::Prewarm { seat: number, held, version, is_provisioned } => {
                let seat = Seat { host, number };
                self.remove_seat(seat, held, StopReason::EvictedForSeat, now, out);
                self.queue_start(&version, host, is_provisioned, now, out).starting_seats.push(seat);
                if is_provisioned {
                    self.memory.pin_one_more(host, version.id);
                }
                self.settle(version.id, now, out);
            }
            HostEffect::Pin(pinned) => self.memory.pin(host, pinned),
            HostEffect::BuildTemplate(version) => self.order_template(&version, host, now, out),
            HostEffect::DropTemplate(version) => {
                self.drop_template(version, StopReason::Ordered(host), now, out)
            }
            HostEffect::Reported => self.report_templates(host, out),
            HostEffect::Released => {
                self.memory.pin(host, Vec::new());
                self.drop_templates_of(host, now, out);
            }
            HostEffect::Send(..) | HostEffect::Broadcast(_) => unreachable!("`Hosts` passes messages on"),
        }
    }

    /// A seat no longer counts for the version that it `held`, whose pool so gives up one sandbox or start.
    fn remove_seat(
        &mut self,
        seat: Seat,
        held: SeatState,
        reason: StopReason,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        let Some(version) = held.version() else { return };
        if let Some(id) = self.pool(version).remove_seat(seat) {
            self.destroy(id, reason, out);
        }
        self.settle(version, now, out);
    }

    /// Stops an idle sandbox, a template, or a start that no invoke needs.
    fn stop(&mut self, id: SandboxId, reason: StopReason, now: Time, out: &mut Vec<WorkerEffect>) {
        let Some(version) = self.ledger.processes().get(&id).map(|process| process.version) else { return };
        let pool = self.pool(version);
        if pool.template.ready().or(pool.template.building()) == Some(id) {
            self.drop_template(version, reason, now, out);
        } else if pool.successor == Some(id) {
            self.destroy(id, reason, out);
            self.successor_lost(version, now, out);
            self.settle(version, now, out);
        } else if let Some(seat) = pool.remove_idle(id) {
            self.hosts.relabel(seat, SeatState::Empty, now, out);
            self.destroy(id, reason, out);
            self.settle(version, now, out);
        } else if pool.remove_unclaimed_start(id) {
            self.report_failed_start(version, out);
            self.destroy(id, reason, out);
            self.settle(version, now, out);
        }
    }

    fn destroy(&mut self, id: SandboxId, reason: StopReason, out: &mut Vec<WorkerEffect>) {
        self.ledger.close(id);
        self.admission.forget(id);
        out.push(WorkerEffect::Destroy(id, reason));
    }

    /// Restores a pool's invariants after any change to it, and begins whatever starts now can.
    fn settle(&mut self, version: VersionId, now: Time, out: &mut Vec<WorkerEffect>) {
        self.restore_invariants(version, now, out);
        self.begin_starts(now, out);
    }

    fn restore_invariants(&mut self, version: VersionId, now: Time, out: &mut Vec<WorkerEffect>) {
        let Some(pool) = self.pools.get_mut(&version) else { return };
        pool.serve_waiters(None, &mut self.admission, now, out);
        pool.match_seats(&mut self.hosts, now, out);
        self.starts.note_backlog(pool);
        let needless_successor = pool.successor.take_if(|_| pool.template.ready().is_none());
        if pool.is_unused() {
            self.pools.remove(&version);
        }
        if let Some(id) = needless_successor {
            self.destroy(id, StopReason::Broken, out);
        }
    }

    fn pool(&mut self, version: VersionId) -> &mut SandboxPool {
        self.pools.get_mut(&version).expect("a version that has a seat or a sandbox has a pool")
    }

    fn pool_or_new(&mut self, version: &Arc<Version>, out: &mut Vec<WorkerEffect>) -> &mut SandboxPool {
        let pool = self.pools.entry(version.id).or_insert_with(|| {
            out.push(WorkerEffect::Fetch(version.clone()));
            SandboxPool::new(version.clone())
        });
        // A version's record can gain compiled code later, so the newest is kept.
        pool.version = version.clone();
        pool
    }
}

/// The earliest that a run's caller may answer for it. The run's own deadline is later by as long as it took to get here.
fn callers_deadline(run: &Run) -> Time {
    run.permit_until.map_or(run.lease.end, |until| until.earlier_by(lease::tuning::PERMIT_TERM) + run.budget)
}
