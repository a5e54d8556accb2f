//! What schedules and rules share.

use model::{Account, TickTarget, Timer, Timing};
use schedules::{Calendar, DEFAULT_MAX_AGE_S, DEFAULT_RETRIES};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{function_of, invalid};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::in_range;

/// Schedules and rules together. A shard's dispatcher holds all of its tenants' in memory.
const MAX_TIMERS: usize = 10_000;
/// A one-time schedule that is this little overdue when it arrives is run at once.
const LATE_ARRIVAL_MS: u64 = 60_000;
const MAX_INPUT_BYTES: usize = 256 << 10;

/// Keeps the old timer if the timing is the same, so that another change neither moves a rate's ticks nor loses one.
pub fn timer(caller: &Caller, old: Option<&Timer>, timing: &Timing) -> Result<Timer> {
    if let Some(old) = old.filter(|old| old.timing == *timing) {
        return Ok(old.clone());
    }
    let now = caller.control.store_clock.now();
    let mut timer = Timer {
        id: old.map_or_else(rand::random, |old| old.id),
        timing: timing.clone(),
        since_unix_ms: now,
        earlier_tick_unix_ms: old.and_then(|old| last_tick(old, now)),
        ..Timer::default()
    };
    let calendar = calendar(&timer)?;
    if old.is_none() && calendar.is_one_time() {
        timer.since_unix_ms -= LATE_ARRIVAL_MS;
    }
    check_runs(&timer).map(|()| timer)
}

/// Up to that time, by this timing or an earlier one.
pub fn last_tick(timer: &Timer, until: u64) -> Option<u64> {
    Calendar::new(timer).ok()?.last_until(until).or(timer.earlier_tick_unix_ms.filter(|time| *time <= until))
}

pub fn check_runs(timer: &Timer) -> Result<()> {
    if calendar(timer)?.next_after(0).is_none() && !timer.timing.is_disabled {
        let cause = "every time that it names is past, does not exist, or is after its end date or 2199";
        return Err(invalid(format!("The schedule '{}' would never run: {cause}.", timer.timing.expression)));
    }
    Ok(())
}

fn calendar(timer: &Timer) -> Result<Calendar> {
    Calendar::new(timer)
        .map_err(|error| invalid(format!("Invalid schedule '{}': {error}.", timer.timing.expression)))
}

pub fn check_count(account: &Account) -> Result<()> {
    if account.resources.values().filter(|resource| resource.timer().is_some()).count() > MAX_TIMERS {
        let message = format!("An account may have {MAX_TIMERS} schedules and rules; delete some first.");
        return Err(Error::new(
            axum::http::StatusCode::PAYMENT_REQUIRED,
            "ServiceQuotaExceededException",
            message,
        ));
    }
    Ok(())
}

pub fn is_disabled(state: Option<&str>) -> Result<bool> {
    match state {
        None | Some("ENABLED") => Ok(false),
        Some("DISABLED") => Ok(true),
        Some(_) => Err(Error::malformed("state", "be ENABLED or DISABLED")),
    }
}

pub fn state(timer: &Timer) -> &'static str {
    if timer.timing.is_disabled { "DISABLED" } else { "ENABLED" }
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
pub struct RetryPolicy {
    pub maximum_event_age_in_seconds: Option<u32>,
    pub maximum_retry_attempts: Option<u32>,
}

impl RetryPolicy {
    pub fn of(target: &TickTarget) -> Self {
        Self { maximum_event_age_in_seconds: target.max_age_s, maximum_retry_attempts: target.retries }
    }
}

/// `sample` is what the function would get for `input`.
pub fn target(
    caller: &Caller,
    arn: &str,
    input: &Option<String>,
    sample: impl FnOnce(&str) -> String,
    policy: RetryPolicy,
) -> Result<TickTarget> {
    let input = input.clone().filter(|input| !input.is_empty());
    if let Some(sample) = input.as_deref().map(sample) {
        if sample.len() > MAX_INPUT_BYTES {
            return Err(invalid(format!("A target's Input may have {MAX_INPUT_BYTES} bytes.")));
        }
        serde_json::from_str::<IgnoredAny>(&sample)
            .map_err(|error| invalid(format!("A function's Input must be JSON: {error}.")))?;
    }
    let within = |field, value: Option<u32>, range| value.map(|it| in_range(field, it, range)).transpose();
    Ok(TickTarget {
        function: function_of(caller, arn)?,
        input,
        max_age_s: within(
            "maximumEventAgeInSeconds",
            policy.maximum_event_age_in_seconds,
            60..=DEFAULT_MAX_AGE_S,
        )?,
        retries: within("maximumRetryAttempts", policy.maximum_retry_attempts, 0..=DEFAULT_RETRIES)?,
    })
}
