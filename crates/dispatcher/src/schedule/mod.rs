//! Whose event starts next. Tenants take turns, and so do each tenant's functions, so the length of one
//! queue means nothing to any other.

mod lane;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use event_log::Slot;
use event_source::{RunPermit, SharedRuns, SourceKind, TenantRuns};
use fairness::{FairShare, TokenBucket};
use lane::Lane;
use model::{Qualifier, TenantId};

/// The memory of one shard's running events. The guarantee is one large event, or about a hundred small ones.
const RUNNING_BYTES: FairShare = FairShare { capacity: 512 << 20, guaranteed: 1 << 20 };
const RUN_OVERHEAD_BYTES: u64 = 8 << 10;
/// How far ahead of its pace a tenant may get. Timers are no finer than this.
const BURST: Duration = Duration::from_millis(5);
/// How soon a raised limit is noticed.
const RECHECK: Duration = Duration::from_millis(250);

pub struct Schedule {
    pub shared_runs: SharedRuns,
    tenants: HashMap<TenantId, Tenant>,
    turns: VecDeque<TenantId>,
    alarms: BTreeSet<(Instant, TenantId)>,
    running_bytes: u64,
    starts_per_tenant_per_s: u32,
}

/// How many of a function's events are worth starting. Placement enforces limits; this only saves asking.
#[derive(Clone, Copy)]
pub enum Room {
    Reserved(u32),
    /// Together with the tenant's other functions that have none of their own.
    Shared(u32),
    /// The tenant is suspended, so its events neither run nor expire.
    Suspended,
}

/// While a lane is throttled, only its first event's age is looked at. So those that may have another maximum age are kept apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LaneId {
    pub function: Rc<str>,
    pub qualifier: Option<Qualifier>,
    pub has_retries: bool,
    /// The function's other events may be waiting for the room that its destination records make.
    pub has_records: bool,
}

/// One event's turn. It must come back to [`Schedule::ended`].
#[derive(Debug)]
pub struct Turn {
    pub slot: Slot,
    tenant: TenantId,
    lane: LaneId,
    bytes: u64,
    _permit: Option<RunPermit>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    /// The event ran, or did not need to.
    Done,
    /// It keeps its place at the front.
    Throttled,
    /// It goes to the back, in case the trouble is its own.
    Unavailable,
}

struct Tenant {
    lanes: HashMap<LaneId, Lane>,
    /// By function, over all of its lanes.
    running: HashMap<Rc<str>, u32>,
    /// Each lane with a waiting event is in one of these two. The alarm opens the blocked ones again.
    open: VecDeque<LaneId>,
    blocked: VecDeque<LaneId>,
    has_turn: bool,
    alarm: Option<Instant>,
    pace: TokenBucket,
    running_bytes: u64,
    shared_runs: Arc<TenantRuns>,
}

impl Schedule {
    pub fn new(starts_per_tenant_per_s: u32) -> Self {
        Self {
            shared_runs: SharedRuns::default(),
            tenants: HashMap::new(),
            turns: VecDeque::new(),
            alarms: BTreeSet::new(),
            running_bytes: 0,
            starts_per_tenant_per_s,
        }
    }

    pub fn push(&mut self, id: TenantId, lane_id: LaneId, slot: Slot, weight: u64, now: Instant) {
        let new = || {
            Tenant::new(
                TokenBucket::new(self.starts_per_tenant_per_s.into(), BURST, now),
                self.shared_runs.of(id),
            )
        };
        let tenant = self.tenants.entry(id).or_insert_with(new);
        let lane = tenant.lanes.entry(lane_id.clone()).or_insert_with(|| Lane::new(now));
        lane.waiting.push_back((slot, weight + RUN_OVERHEAD_BYTES));
        if lane.waiting.len() == 1 {
            tenant.open.push_back(lane_id);
            self.give_turn(id);
        }
    }

    /// The event to start now, if any may. Otherwise ask again at the [`alarm`](Self::alarm).
    pub fn next(&mut self, now: Instant, room: impl Fn(TenantId, &str) -> Room) -> Option<Turn> {
        while let Some(&(_, id)) = self.alarms.first().filter(|(time, _)| *time <= now) {
            self.alarms.pop_first();
            let tenant = self.tenants.get_mut(&id).expect("a tenant's alarm goes with it");
            tenant.alarm = None;
            // Those that were passed over go first.
            tenant.blocked.append(&mut tenant.open);
            std::mem::swap(&mut tenant.blocked, &mut tenant.open);
            self.give_turn(id);
        }
        while let Some(id) = self.turns.pop_front() {
            let Some(tenant) = self.tenants.get_mut(&id) else { continue };
            tenant.has_turn = false;
            let (turn, alarm) = if !RUNNING_BYTES.admits(tenant.running_bytes, self.running_bytes) {
                (None, Some(now + RECHECK))
            } else if !tenant.pace.has(0, now) {
                (None, Some(now + tenant.pace.debt(now) + BURST / 2))
            } else {
                tenant.start(id, now, &room)
            };
            if let Some(turn) = &turn {
                tenant.pace.take(1, now);
                self.running_bytes += turn.bytes;
                self.give_turn(id);
            }
            alarm.into_iter().for_each(|time| self.set_alarm(id, time));
            if turn.is_some() {
                return turn;
            }
        }
        None
    }

    pub fn ended(&mut self, turn: Turn, end: End, now: Instant) {
        let tenant = self.tenants.get_mut(&turn.tenant).expect("a tenant stays while it has a run");
        let lane = tenant.lanes.get_mut(&turn.lane).expect("a lane stays while it has a run");
        self.running_bytes -= turn.bytes;
        tenant.running_bytes -= turn.bytes;
        match tenant.running.get_mut(&turn.lane.function) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = tenant.running.remove(&turn.lane.function),
        }
        lane.ended((turn.slot, turn.bytes), end, now);
        if end != End::Done && lane.waiting.len() == 1 {
            tenant.blocked.push_back(turn.lane);
        } else if lane.running == 0 && lane.waiting.is_empty() {
            tenant.lanes.remove(&turn.lane);
        }
        if tenant.lanes.is_empty() {
            tenant.alarm.map(|time| self.alarms.remove(&(time, turn.tenant)));
            self.tenants.remove(&turn.tenant);
        } else {
            // Looking at blocked lanes takes time, so a tenant with many has them looked at less often.
            let soon = now + Duration::from_millis(tenant.blocked.len() as u64 / 32);
            self.set_alarm(turn.tenant, soon);
        }
    }

    /// When [`next`](Self::next) may have more, if nothing else happens.
    pub fn alarm(&self) -> Option<Instant> {
        self.alarms.first().map(|(time, _)| *time)
    }

    pub fn has_runs(&self) -> bool {
        self.running_bytes > 0
    }

    fn give_turn(&mut self, id: TenantId) {
        if let Some(tenant) = self.tenants.get_mut(&id).filter(|t| !t.has_turn && !t.open.is_empty()) {
            tenant.has_turn = true;
            self.turns.push_back(id);
        }
    }

    fn set_alarm(&mut self, id: TenantId, time: Instant) {
        if let Some(tenant) = self.tenants.get_mut(&id).filter(|t| t.alarm.is_none_or(|set| time < set)) {
            tenant.alarm.replace(time).map(|later| self.alarms.remove(&(later, id)));
            self.alarms.insert((time, id));
        }
    }
}

impl Tenant {
    fn new(pace: TokenBucket, shared_runs: Arc<TenantRuns>) -> Self {
        Self {
            lanes: HashMap::new(),
            running: HashMap::new(),
            open: VecDeque::new(),
            blocked: VecDeque::new(),
            has_turn: false,
            alarm: None,
            pace,
            running_bytes: 0,
            shared_runs,
        }
    }

    /// A turn from the first lane that may start one, and when to look again at those passed over.
    fn start(
        &mut self,
        id: TenantId,
        now: Instant,
        room: impl Fn(TenantId, &str) -> Room,
    ) -> (Option<Turn>, Option<Instant>) {
        let mut alarm = None;
        while let Some(lane_id) = self.open.pop_front() {
            let running = self.running.get(&lane_id.function).copied().unwrap_or(0);
            let lane = self.lanes.get_mut(&lane_id).expect("a lane stays while it has events");
            // Even with no room at all one event tries, so that its age is looked at.
            let (permit, full) = match room(id, &lane_id.function) {
                Room::Reserved(limit) => (None, running >= limit.max(1)),
                Room::Shared(limit) => {
                    let permit = self.shared_runs.try_start(SourceKind::Log, limit, now);
                    permit.map_or((None, true), |permit| (Some(permit), false))
                }
                Room::Suspended => (None, true),
            };
            if let Some(time) = if full { Some(now + RECHECK) } else { lane.held_back_until(now) } {
                alarm = Some(time.min(alarm.unwrap_or(time)));
                self.blocked.push_back(lane_id);
                continue;
            }
            let (slot, bytes) = lane.waiting.pop_front().expect("an open lane has events");
            lane.running += 1;
            self.running.insert(lane_id.function.clone(), running + 1);
            self.running_bytes += bytes;
            if !lane.waiting.is_empty() {
                self.open.push_back(lane_id.clone());
            }
            return (Some(Turn { slot, tenant: id, lane: lane_id, bytes, _permit: permit }), alarm);
        }
        (None, alarm)
    }
}
