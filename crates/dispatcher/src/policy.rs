//! Lambda's rules for events: retries and ages. `journal/event-attempts.md` explains how tries are counted.

use std::time::Duration;

use event_log::Progress;
use invoker::lineage::{Hop, has_lineage, is_in_loop};
use lease::time::EVENT_TIMEOUT_TOLERANCE;
use model::{
    AuthContext, Catalog, Cause, Destination, Ending, Event, EventPolicy, EventTerms, FunctionId, Outcome,
    PartitionId, Qualifier, Settings, Target, TenantId,
};

use crate::schedule::Room;

const DEFAULT_RETRIES: u8 = 2;
const DEFAULT_MAX_AGE_S: u32 = 6 * 3600;
const MAX_HOPS: u8 = 16;
/// With the back-off, these last over an hour and a half, which is longer than any init may take.
const MAX_INIT_TIMEOUTS: u8 = 100;

/// The terms on which an event runs now.
#[derive(Clone)]
pub struct Terms {
    pub partition: PartitionId,
    pub timeout: Duration,
    pub policy: EventPolicy,
    /// See [`EventTerms::role`].
    pub role: Option<String>,
    /// See [`EventTerms::dead_letter_target`].
    pub dead_letter_target: Option<Box<Destination>>,
    /// The event grows no older before this.
    pub ages_from_unix_ms: u64,
}

impl Terms {
    pub fn new(partition: PartitionId, terms: EventTerms) -> Self {
        Self {
            partition,
            timeout: Duration::from_secs(terms.timeout_s.into()),
            policy: terms.policy,
            role: terms.role,
            dead_letter_target: terms.dead_letter_target,
            ages_from_unix_ms: terms.resumed_unix_ms,
        }
    }
}

/// The partition of an event's tenant. `None` if its function, version or alias does not exist, even if another function has
/// taken its name.
pub fn partition(catalog: &Catalog, event: &Event, pass: &AuthContext) -> Option<PartitionId> {
    let account = catalog.accounts.get(&event.target.tenant)?;
    let function = account.functions.get(&event.target.function).filter(|function| pass.admits(function))?;
    function.resolve(event.target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), event.id.seed())?;
    Some(account.home())
}

pub fn function_named(catalog: &Catalog, target: &Target) -> Option<FunctionId> {
    Some(catalog.accounts.get(&target.tenant)?.functions.get(&target.function)?.id)
}

/// If an event is part of a chain of invokes, its record's run is one more.
pub fn count_in_chain(event: &Event, record: &mut Event) {
    let Some(trace) = event.trace.as_deref().filter(|trace| has_lineage(trace)) else { return };
    let hop = Hop { caller: &event.target.function, callee: &record.target.function, request_id: record.id };
    record.trace = Some(hop.trace(trace));
}

/// Whether it is a record that may run only if its function allows recursion. Other events were authorized when they were
/// accepted.
pub fn is_record_in_loop(event: &Event, progress: &Progress) -> bool {
    event.hops > 0 && progress.redriven_unix_ms == 0 && event.trace.as_deref().is_some_and(is_in_loop)
}

pub fn room(catalog: &Catalog, tenant: TenantId, function: &str) -> Room {
    // Events of a function that is gone run nothing, so they need no room.
    let gone = Room::Reserved(u32::MAX);
    let Some(account) = catalog.accounts.get(&tenant) else { return gone };
    if account.tenant.is_suspended {
        return Room::Suspended;
    }
    let shared = || Room::Shared(event_source::shared_limit(account));
    let function = account.functions.get(function);
    function.map_or(gone, |function| function.reserved_concurrency.map_or_else(shared, Room::Reserved))
}

/// `now_ms` is by the stores' clock.
pub fn reason_not_to_run(event: &Event, progress: &Progress, terms: &Terms, now_ms: u64) -> Option<Cause> {
    // Only the tenant can let an event expire that its function has never failed.
    let max_age_s = terms.policy.max_age_s.or((progress.attempts > 0).then_some(DEFAULT_MAX_AGE_S));
    let age_ms = now_ms
        .saturating_sub(event.accepted_unix_ms.max(progress.redriven_unix_ms).max(terms.ages_from_unix_ms));
    if max_age_s.is_some_and(|max_age_s| age_ms > u64::from(max_age_s) * 1000) {
        return Some(Cause::EventAgeExceeded);
    }
    // The tenant may have lowered the retries since the last attempt.
    if progress.attempts > terms.policy.retries.unwrap_or(DEFAULT_RETRIES) {
        return Some(Cause::RetriesExhausted);
    }
    (event.hops > MAX_HOPS && progress.redriven_unix_ms == 0).then_some(Cause::RecursiveLoop)
}

/// Why a try did not succeed. Each kind has a count of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failed {
    /// The function threw, exited, failed its init, used up its time, or outgrew a whole worker. Only this counts as an attempt.
    Function,
    /// The handler began, or may have, but the platform cut it short or lost sight of it.
    Interrupted,
    /// The sandbox was still initializing at the timeout, so the handler never got the event.
    InitTimedOut,
}

impl Failed {
    /// `None` for a success.
    pub fn of(outcome: &Outcome, timeout: Duration) -> Option<Self> {
        let was_cut_short = |ms: u32| Duration::from_millis(ms.into()) + EVENT_TIMEOUT_TOLERANCE < timeout;
        match (outcome.ending, outcome.timeout) {
            (Ending::Success, _) => None,
            _ if outcome.has_outgrown_worker() => Some(Self::Function),
            (Ending::PlatformError, _) => Some(Self::Interrupted),
            (Ending::FunctionError, Some(model::Timeout::InInit)) => Some(Self::InitTimedOut),
            (Ending::FunctionError, Some(model::Timeout::InHandler { after_ms }))
                if was_cut_short(after_ms) =>
            {
                Some(Self::Interrupted)
            }
            (Ending::FunctionError, _) => Some(Self::Function),
        }
    }

    /// Counts the failure. Returns the wait before the next try, or why there will be none.
    pub fn count(
        self,
        progress: &mut Progress,
        policy: &EventPolicy,
        settings: &Settings,
    ) -> Result<Duration, Cause> {
        let max_attempts = policy.retries.unwrap_or(DEFAULT_RETRIES).saturating_add(1);
        let (count, bound) = match self {
            Self::Function => (&mut progress.attempts, Some((max_attempts, Cause::RetriesExhausted))),
            Self::Interrupted => (&mut progress.interruptions, None),
            Self::InitTimedOut => {
                (&mut progress.init_timeouts, Some((MAX_INIT_TIMEOUTS, Cause::InitTimedOut)))
            }
        };
        *count = count.saturating_add(1);
        let retry = Duration::from_millis(settings.event_retry_ms);
        match bound {
            Some((max, cause)) if *count >= max => Err(cause),
            _ if self == Self::Function => Ok(retry * u32::from(*count)),
            // Exponential back-off: by default from one second to one minute.
            _ => Ok(retry.min(retry / 60 * (1 << (*count - 1).min(6)))),
        }
    }
}

#[cfg(test)]
pub mod tests {
    use model::RequestId;

    use super::*;

    const A_YEAR_MS: u64 = 365 * 24 * 3600 * 1000;

    pub fn event() -> Event {
        let target = Target { tenant: TenantId(1), function: "mail".into(), qualifier: None };
        Event {
            id: RequestId::random(),
            target,
            function_id: None,
            accepted_unix_ms: 0,
            trace: None,
            hops: 0,
            payload: "{}".into(),
        }
    }

    #[test]
    fn an_event_that_never_ran_expires_only_if_its_tenant_says_so() {
        let (never_ran, ran) = (Progress::default(), Progress { attempts: 1, ..Progress::default() });
        let redriven = Progress { redriven_unix_ms: A_YEAR_MS, ..Progress::default() };
        let interrupted_for_hours = Progress { interruptions: u8::MAX, ..Progress::default() };
        let (unset, a_minute) =
            (EventPolicy::default(), EventPolicy { max_age_s: Some(60), ..Default::default() });
        let terms = |policy: &EventPolicy, ages_from_unix_ms| Terms {
            partition: PartitionId(0),
            timeout: Duration::ZERO,
            policy: policy.clone(),
            role: None,
            dead_letter_target: None,
            ages_from_unix_ms,
        };
        let after_a_year =
            |progress, policy| reason_not_to_run(&event(), progress, &terms(policy, 0), A_YEAR_MS);
        let resumed_ago =
            |ms| reason_not_to_run(&event(), &ran, &terms(&a_minute, A_YEAR_MS - ms), A_YEAR_MS);

        assert_eq!(after_a_year(&never_ran, &unset), None);
        assert_eq!(after_a_year(&never_ran, &a_minute), Some(Cause::EventAgeExceeded));
        assert_eq!(after_a_year(&ran, &unset), Some(Cause::EventAgeExceeded));
        assert_eq!(after_a_year(&redriven, &a_minute), None);
        assert_eq!(after_a_year(&interrupted_for_hours, &unset), None);
        assert_eq!(after_a_year(&interrupted_for_hours, &a_minute), Some(Cause::EventAgeExceeded));
        assert_eq!((resumed_ago(59_000), resumed_ago(61_000)), (None, Some(Cause::EventAgeExceeded)));
    }

    /// The waits in seconds between tries that all fail in one way, and why they end.
    fn waits(failed: Failed, retries: Option<u8>) -> (Vec<u64>, Cause) {
        let (mut progress, mut waits) = (Progress::default(), Vec::new());
        loop {
            match failed.count(
                &mut progress,
                &EventPolicy { retries, ..Default::default() },
                &Settings::default(),
            ) {
                Ok(wait) => waits.push(wait.as_secs()),
                Err(cause) => return (waits, cause),
            }
        }
    }

    #[test]
    fn retries_wait_one_minute_and_then_two() {
        assert_eq!(waits(Failed::Function, None), (vec![60, 120], Cause::RetriesExhausted));
    }

    #[test]
    fn the_platforms_failures_back_off_and_never_use_up_an_event() {
        let (mut progress, policy) =
            (Progress::default(), EventPolicy { retries: Some(0), ..Default::default() });
        let interrupt =
            |_| Failed::Interrupted.count(&mut progress, &policy, &Settings::default()).unwrap().as_secs();
        let waits: Vec<u64> = (0..1000).map(interrupt).collect();

        assert_eq!((&waits[..7], waits[999], progress.attempts), (&[1, 2, 4, 8, 16, 32, 60][..], 60, 0));
    }

    #[test]
    fn an_init_that_never_ends_is_given_up_even_with_zero_retries() {
        let (waits, cause) = waits(Failed::InitTimedOut, Some(0));
        assert_eq!((waits.len(), cause), (99, Cause::InitTimedOut));
    }

    #[test]
    fn a_timeout_is_an_attempt_only_if_the_handler_had_its_time() {
        let timed_out = |cold_start_ms: u32, handler_ms| {
            let outcome = Outcome {
                timeout: Some(model::Timeout::from(handler_ms)),
                ..Outcome::timed_out(RequestId::random(), 3)
            };
            Failed::of(
                &Outcome { cold_start_us: Some(cold_start_ms * 1000), ..outcome },
                Duration::from_secs(3),
            )
        };

        assert_eq!(timed_out(0, 2990), Some(Failed::Function));
        assert_eq!(timed_out(500, 2500), Some(Failed::Interrupted));
        assert_eq!(timed_out(0, 2500), Some(Failed::Interrupted), "it reached its worker late");
        assert_eq!(timed_out(2000, 1000), Some(Failed::Interrupted));
        assert_eq!(timed_out(3000, 0), Some(Failed::InitTimedOut));
    }
}
