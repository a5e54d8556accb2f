//! Checks the promises at every step. It sees what clients and handlers see, and what etcd holds; of an
//! owner it knows only the leases granted and the changes acknowledged.

mod history;
mod limits;
mod second_runs;
mod surplus;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use history::History;
use lease::Time;
use lease::time::DRIFT;
use model::{
    Answer, Catalog, Ending, Epoch, HostId, InvokeError, PartitionId, Revision, TenantId, VersionId,
    VersionNumber,
};
use protocol::*;

use crate::world::{Name, Node};

/// A run is given its timeout, less at most this for the way there and back.
const SHORT_MEASURE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    OneRunASandbox,
    WithinTheLimit,
    NoFalse429,
    NothingStale,
    OneAnswerInTime,
    NothingStartsLate,
    TrueAnswers,
    NeverTwice,
    NoRunCutShort,
    NoWarmSandboxLost,
    NothingLeaks,
    ServiceResumes,
    NoNeighbourHarmed,
    NoThrashing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Judge {
    /// The first promise to be broken.
    pub verdict: Option<Violation>,
    pub cold_starts: u32,
    /// The runs that hosts have ended for want of an owner.
    pub lapsed_leases: u32,
    pub history: History,
    pub calls: Vec<Record>,
    running: BTreeSet<CallId>,
    /// The calls that may be holding a slot, and until when if they are over.
    contenders: BTreeMap<CallId, Option<Time>>,
    /// Recent leases that have not reached their worker, and when each was granted.
    in_transit: Vec<(Lease, CallId, Time)>,
    grants: u64,
    pub surplus: surplus::Surplus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u32);

/// All that has happened to one invoke.
#[derive(Clone, Debug, Hash)]
pub struct Record {
    pub name: Name,
    pub runs_for: Duration,
    pub answer: Option<Result<Answer, InvokeError>>,
    /// Set if this call is the second run of another.
    pub first_run: Option<CallId>,
    /// The calls that were begun to run this one again. At most one of them may get to run.
    pub second_runs: Vec<CallId>,
    arrived: Time,
    /// The shortest and the longest of the timeouts that its caller was told.
    timeouts: (Duration, Duration),
    /// The newest of its tenant's configurations to have been acknowledged when it arrived.
    floor: usize,
    leases: Vec<Granted>,
    /// The lease that it ran under.
    run: Option<Granted>,
    finished: bool,
    /// When its acquire last reached each placement node, and its tenant's other contenders at that moment.
    asks: BTreeMap<Node, (Time, Vec<CallId>)>,
    /// The placement node whose denial its caller heard last.
    denier: Option<Node>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Granted {
    lease: Lease,
    /// An owner answers for the leases before this one in this order: its own, its predecessors', and
    /// those of the partitions that the tenant has come from.
    rank: (usize, Epoch, u64),
    /// The newest of its tenant's configurations at the time.
    ceiling: usize,
}

impl Judge {
    pub fn condemn(&mut self, promise: Promise, evidence: String) {
        self.verdict.get_or_insert(Violation { promise, evidence });
    }

    pub fn call(&self, call: CallId) -> &Record {
        &self.calls[call.0 as usize]
    }

    pub fn committed(&mut self, catalog: &Catalog) {
        self.history.committed(catalog);
    }

    /// True if this is news.
    pub fn acknowledged(&mut self, partition: PartitionId, tenant: TenantId, revision: Revision) -> bool {
        self.history.acknowledged(partition, tenant, revision)
    }

    pub fn arrived(&mut self, name: Name, runs_for: Duration, timeout: Duration, now: Time) -> CallId {
        let call = CallId(self.calls.len() as u32);
        self.calls.push(Record {
            name,
            runs_for,
            answer: None,
            first_run: None,
            second_runs: Vec::new(),
            arrived: now,
            timeouts: (timeout, timeout),
            floor: self.history.floor(name.tenant),
            leases: Vec::new(),
            run: None,
            finished: false,
            asks: BTreeMap::new(),
            denier: None,
        });
        self.contenders.insert(call, None);
        call
    }

    pub fn granted(&mut self, ticket: Ticket, grant: &Grant, now: Time) {
        self.grants += 1;
        let (lease, timeout) = (grant.lease, Duration::from_secs(grant.timeout_s.into()));
        let ceiling = self.history.ceiling(lease.claim.tenant);
        let granted = Granted {
            lease,
            rank: (self.history.moves(lease.claim.tenant), lease.epoch, self.grants),
            ceiling,
        };
        self.in_transit.push((lease, CallId::of(ticket), now));
        self.surplus.note(lease.version, lease.host, lease.seat, now);
        let record = self.record(CallId::of(ticket));
        record.leases.push(granted);
        record.timeouts = (record.timeouts.0.min(timeout), record.timeouts.1.max(timeout));
    }

    /// A sandbox that holds `version` has been given the call's payload.
    pub fn started(&mut self, call: CallId, lease: &Lease, version: VersionId, now: Time) {
        let record = self.record(call);
        let granted = *record.leases.iter().find(|it| it.lease == *lease).expect("no lease is forged");
        let (name, floor) = (record.name, record.floor);
        if record.run.replace(granted).is_some() {
            self.condemn(Promise::NeverTwice, format!("{call} ran a second time"));
        }
        if let Some(Err(error)) = self.call(call).answer {
            self.condemn(Promise::TrueAnswers, format!("{call} ran after it was answered {error:?}"));
        }
        let Record { arrived, timeouts: (_, timeout), first_run, .. } = *self.call(call);
        if self.call(first_run.unwrap_or(call)).answer.is_some() {
            self.condemn(Promise::NothingStartsLate, format!("{call} began after its client was answered"));
        }
        if now - arrived > timeout + timeout / DRIFT {
            self.condemn(
                Promise::NothingStartsLate,
                format!("{call} began {:?} into its {timeout:?}", now - arrived),
            );
        }
        if version != lease.version {
            self.condemn(Promise::OneRunASandbox, format!("{call} ran in a sandbox of version {version}"));
        }
        let is_current = |account| name.resolve(account).is_some_and(|(_, current)| current.id == version);
        if !self.history.between(name.tenant, floor, granted.ceiling).any(is_current) {
            self.condemn(
                Promise::NothingStale,
                format!("{call} ran version {version}, replaced before it arrived"),
            );
        }
        self.running.insert(call);
        self.check_second_runs(call);
        self.check_limits(name.tenant);
    }

    pub fn finished(&mut self, call: CallId) {
        self.running.remove(&call);
        self.record(call).finished = true;
    }

    pub fn killed(&mut self, call: CallId) {
        self.running.remove(&call);
    }

    /// Its worker has begun to kill it. It counts as running until it is [`killed`](Self::killed).
    pub fn timed_out(&mut self, call: CallId, now: Time) {
        let Record { arrived, timeouts: (timeout, _), .. } = *self.call(call);
        if now - arrived + SHORT_MEASURE < timeout - timeout / DRIFT {
            let evidence = format!("{call} was timed out after {:?} of its {timeout:?}", now - arrived);
            self.condemn(Promise::NoRunCutShort, evidence);
        }
    }

    /// `awake_since` is when its caller was last paused until.
    pub fn answered(
        &mut self,
        call: CallId,
        answer: Result<Answer, InvokeError>,
        awake_since: Time,
        now: Time,
    ) {
        let Record { name, arrived, timeouts: (_, timeout), floor, first_run, .. } = *self.call(call);
        if now - arrived > timeout + timeout / DRIFT && now - awake_since > Duration::from_millis(1) {
            self.condemn(
                Promise::OneAnswerInTime,
                format!("{call} took {:?} of its {timeout:?}", now - arrived),
            );
        }
        let ran_as =
            |record: &Record| record.run.map(|run| VersionNumber::Published(run.lease.version.0 as u32));
        let has_run = self.with_second_runs(call).any(|record| record.run.is_some());
        match &answer {
            Ok(Answer { version, outcome }) => {
                let finished = |record: &Record| record.finished && ran_as(record) == Some(*version);
                if outcome.ending == Ending::Success && !self.with_second_runs(call).any(finished) {
                    self.condemn(
                        Promise::TrueAnswers,
                        format!("{call} succeeded, but not as version {version}"),
                    );
                }
            }
            Err(error) if has_run => {
                self.condemn(Promise::TrueAnswers, format!("{call} ran, and yet was answered {error:?}"))
            }
            // No client sees a second run's error.
            Err(InvokeError::NotFound) if first_run.is_none() => {
                if self.history.since(name.tenant, floor).all(|account| name.resolve(account).is_some()) {
                    self.condemn(Promise::NothingStale, format!("{call} did not find {name}"));
                }
            }
            Err(InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit) => self.check_429(call),
            Err(_) => {}
        }
        self.record(call).answer = Some(answer);
        self.withdraw(call, now);
    }

    /// Its caller has died.
    pub fn abandoned(&mut self, call: CallId, now: Time) {
        self.withdraw(call, now);
    }

    /// An idle sandbox was stopped before its time.
    pub fn stopped_early(&mut self, host: HostId, version: VersionId, used_at: Time) {
        if self.history.is_wanted(host, version) && !self.surplus.excuses(version, used_at) {
            self.condemn(
                Promise::NoWarmSandboxLost,
                format!("host{host} stopped a sandbox of version {version}"),
            );
        }
    }

    /// The seats in which a run has lately finished, each with the tenant of its last.
    pub fn seats_used_within(&self, span: Duration, now: Time) -> BTreeMap<(HostId, SeatNumber), TenantId> {
        let recent = self.calls.iter().filter(|it| it.finished && now - (it.arrived + it.runs_for) < span);
        let leases = recent.filter_map(|it| Some(it.run?.lease));
        leases.map(|lease| ((lease.host, lease.seat), lease.claim.tenant)).collect()
    }

    fn record(&mut self, call: CallId) -> &mut Record {
        &mut self.calls[call.0 as usize]
    }
}

impl Record {
    /// Where it ran.
    pub fn host(&self) -> Option<HostId> {
        self.run.map(|run| run.lease.host)
    }

    pub fn succeeded(&self) -> bool {
        matches!(&self.answer, Some(Ok(answer)) if answer.outcome.ending == Ending::Success)
    }
}

/// A call's tickets carry its number, so that any message can be traced to it.
impl CallId {
    pub fn ticket(self) -> Ticket {
        Ticket::from(self.0) << 32
    }

    pub fn of(ticket: Ticket) -> Self {
        Self((ticket >> 32) as u32)
    }
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "call{}", self.0)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.promise, self.evidence)
    }
}
