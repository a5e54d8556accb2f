//! Lambda's rules for events: retries, ages and destinations.

use std::time::Duration;

use model::{
    Answer, Catalog, Cause, Ending, Event, EventPolicy, PartitionId, Qualifier, RequestId, Settings, Target,
    TenantId, limits,
};
use serde_json::{Value, json};
use store::nats::events::Progress;
use wire::unix_ms;

use crate::schedule::Room;

const DEFAULT_RETRIES: u8 = 2;
const DEFAULT_MAX_AGE_S: u32 = 6 * 3600;
const MOST_HOPS: u8 = 16;

/// What the catalog says about running an event now.
pub struct Terms {
    pub partition: PartitionId,
    pub timeout: Duration,
    pub policy: EventPolicy,
}

/// `None` if its function, version or alias does not exist.
pub fn terms(catalog: &Catalog, event: &Event) -> Option<Terms> {
    let account = catalog.accounts.get(&event.target.tenant)?;
    let function = account.functions.get(&event.target.function)?;
    let qualifier = event.target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
    let version = function.resolve(qualifier, event.id.dice())?;
    let policy = |qualifier: String| function.event_policies.get(&qualifier);
    let policy = policy(qualifier.to_string()).or_else(|| policy(version.number.to_string()));
    Some(Terms {
        partition: account.home(),
        timeout: version.timeout(),
        policy: policy.cloned().unwrap_or_default(),
    })
}

pub fn room(catalog: &Catalog, tenant: TenantId, function: &str) -> Room {
    // Events of a function that is gone run nothing, so they need no room.
    let gone = Room::Reserved(u32::MAX);
    let Some(account) = catalog.accounts.get(&tenant) else { return gone };
    let shared = || {
        // A tenth is left over, so that a backlog doesn't turn the tenant's synchronous invokes away.
        let all = account.unreserved_concurrency();
        Room::Shared(all - all / 10)
    };
    let function = account.functions.get(function);
    function.map_or(gone, |function| function.reserved_concurrency.map_or_else(shared, Room::Reserved))
}

pub fn reason_not_to_run(
    event: &Event,
    progress: &Progress,
    policy: &EventPolicy,
    now_ms: u64,
) -> Option<Cause> {
    // Only the tenant can let an event expire that has never run.
    let max_age_s = policy.max_age_s.or((progress.attempts > 0).then_some(DEFAULT_MAX_AGE_S));
    let age_ms = now_ms.saturating_sub(event.accepted_unix_ms.max(progress.redriven_unix_ms));
    if max_age_s.is_some_and(|max_age_s| age_ms > u64::from(max_age_s) * 1000) {
        return Some(Cause::EventAgeExceeded);
    }
    (event.hops > MOST_HOPS && progress.redriven_unix_ms == 0).then_some(Cause::RecursiveLoop)
}

/// `None` once the retries are used up.
pub fn retry_wait(policy: &EventPolicy, attempts: u8, settings: &Settings) -> Option<Duration> {
    let wait = Duration::from_millis(settings.event_retry_ms * u64::from(attempts));
    (attempts <= policy.retries.unwrap_or(DEFAULT_RETRIES)).then_some(wait)
}

/// How an event ended.
pub struct Report<'a> {
    pub failure: Option<Cause>,
    pub attempts: u8,
    pub answer: Option<&'a Answer>,
}

impl Report<'_> {
    /// An event that carries Lambda's invocation record, if the policy has a destination for it.
    pub fn for_destination(&self, event: &Event, policy: &EventPolicy, region: &str) -> Option<Event> {
        let destination =
            if self.failure.is_some() { &policy.on_failure } else { &policy.on_success }.clone()?;
        let Target { tenant, function, qualifier } = &event.target;
        let qualifier = qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let mut record = json!({
            "version": "1.0",
            "timestamp": format!("{:.3}", jiff::Timestamp::now()),
            "requestContext": {
                "requestId": event.id,
                "functionArn": model::function_arn(region, *tenant, function, Some(qualifier)),
                "condition": self.failure.map_or(json!("Success"), |cause| json!(cause)),
                "approximateInvokeCount": self.attempts,
            },
            "requestPayload": as_json(&event.payload),
        });
        if let Some(Answer { version, outcome }) = self.answer {
            record["responseContext"] = json!({ "statusCode": 200, "executedVersion": version.to_string() });
            if outcome.ending != Ending::Success {
                record["responseContext"]["functionError"] = json!("Unhandled");
            }
            record["responsePayload"] = as_json(&outcome.payload);
        }
        Some(Event {
            id: RequestId::random(),
            target: Target {
                tenant: *tenant,
                function: destination.function,
                qualifier: destination.qualifier,
            },
            accepted_unix_ms: unix_ms(),
            trace: event.trace.clone(),
            hops: event.hops.saturating_add(1),
            payload: record.to_string().into(),
        })
    }
}

/// Records nest as destinations chain, so what would not be let in as an event is left out.
fn as_json(payload: &[u8]) -> Value {
    let value = match payload.len() {
        0 => return Value::Null,
        1..=limits::ASYNC_REQUEST_BYTES => serde_json::from_slice(payload).ok(),
        bytes => return json!({ "omittedBytes": bytes }),
    };
    value.unwrap_or_else(|| String::from_utf8_lossy(payload).replace(char::is_control, " ").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const A_YEAR_MS: u64 = 365 * 24 * 3600 * 1000;

    fn event() -> Event {
        let target = Target { tenant: TenantId(1), function: "mail".into(), qualifier: None };
        Event {
            id: RequestId::random(),
            target,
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
        let (unset, a_minute) =
            (EventPolicy::default(), EventPolicy { max_age_s: Some(60), ..Default::default() });
        let after_a_year = |progress, policy| reason_not_to_run(&event(), progress, policy, A_YEAR_MS);

        assert_eq!(after_a_year(&never_ran, &unset), None);
        assert_eq!(after_a_year(&never_ran, &a_minute), Some(Cause::EventAgeExceeded));
        assert_eq!(after_a_year(&ran, &unset), Some(Cause::EventAgeExceeded));
        assert_eq!(after_a_year(&redriven, &a_minute), None);
    }

    #[test]
    fn retries_wait_one_minute_and_then_two() {
        let waits =
            [1, 2, 3].map(|attempts| retry_wait(&EventPolicy::default(), attempts, &Settings::default()));

        assert_eq!(waits, [Some(Duration::from_secs(60)), Some(Duration::from_secs(120)), None]);
    }
}
