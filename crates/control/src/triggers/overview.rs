//! All of an account's triggers in one list, for the CLI and the console.

use axum::Json;
use axum::routing::get;
use model::{
    Account, Booking, Destination, Mapping, MappingSource, Resource, Timer, TriggerPage, TriggerStatus,
    TriggerSummary,
};
use schedules::Calendar;
use serde::Deserialize;

use super::{PAGE, bookings, room, statuses, timers};
use crate::Routes;
use crate::caller::Caller;
use crate::error::Result;
use crate::request::Query;

pub fn routes() -> Routes {
    Routes::new().route("/lanternfish/v1/triggers", get(list))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Search {
    function: Option<String>,
    next: Option<String>,
}

async fn list(caller: Caller, Query(search): Query<Search>) -> Result<Json<TriggerPage>> {
    let account = caller.account().await?;
    let mut found = account.resources.iter().filter(|(key, resource)| {
        let is_wanted = |it: Vec<&Destination>| {
            search.function.as_ref().is_none_or(|wanted| it.iter().any(|it| it.function == *wanted))
                && it.iter().all(|it| crate::access::covers(&it.function))
        };
        Some(*key) > search.next.as_ref() && functions(resource).is_some_and(is_wanted)
    });
    let listed: Vec<_> = found.by_ref().take(PAGE).collect();
    let next = found.next().and(listed.last()).map(|(key, _)| (*key).clone());
    if listed.iter().any(|(_, resource)| matches!(***resource, Resource::Booking(_))) {
        caller.control.seats.refresh(&caller.control.owners).await;
    }
    let statuses = statuses(&caller, listed.iter().map(|(key, _)| (*key).clone()).collect()).await;
    let (is_partial, mut statuses) = (statuses.is_none(), statuses.into_iter().flatten());
    let now = caller.control.store_clock.now();
    let summary = |(key, resource): (&String, &std::sync::Arc<Resource>)| {
        let mut summary = summarize(key, resource, statuses.next().unwrap_or_default(), now);
        if let Resource::Booking(booking) = &**resource {
            describe_booking(&mut summary, booking, &caller, &account, now);
        }
        summary
    };
    Ok(Json(TriggerPage { triggers: listed.into_iter().map(summary).collect(), next, is_partial }))
}

/// `None` for what is not a trigger.
fn functions(resource: &Resource) -> Option<Vec<&Destination>> {
    match resource {
        Resource::Schedule(schedule) => Some(vec![&schedule.target.function]),
        Resource::Rule(rule) => Some(rule.targets.values().map(|target| &target.function).collect()),
        Resource::Mapping(Mapping { function, .. }) | Resource::Booking(Booking { function, .. }) => {
            Some(vec![function])
        }
        _ => None,
    }
}

fn summarize(key: &str, resource: &Resource, status: TriggerStatus, now: u64) -> TriggerSummary {
    let (kind, name) = key.split_once('/').unwrap_or_default();
    let qualified = |it: &Destination| match &it.qualifier {
        Some(qualifier) => format!("{}:{qualifier}", it.function),
        None => it.function.clone(),
    };
    let (last_error_unix_ms, last_error) = status.last_error.clone().unzip();
    let mut summary = TriggerSummary {
        kind: kind.to_lowercase(),
        name: name.strip_prefix("default/").unwrap_or(name).to_owned(),
        functions: functions(resource).into_iter().flatten().map(qualified).collect(),
        last_error,
        last_error_unix_ms,
        ..TriggerSummary::default()
    };
    if let Some(timer) = resource.timer() {
        describe_timer(&mut summary, timer, &status, now);
    }
    if let Resource::Rule(rule) = resource {
        summary
            .last_run_unix_ms
            .take_if(|time| rule.targets.is_empty() || Some(*time) < rule.targeted_unix_ms);
    }
    if let Resource::Mapping(mapping) = resource {
        describe_mapping(&mut summary, mapping, &status);
    }
    summary
}

fn describe_mapping(summary: &mut TriggerSummary, mapping: &Mapping, status: &TriggerStatus) {
    (summary.kind, summary.source) = match &mapping.source {
        MappingSource::Sqs(queue) => ("sqs".into(), queue.name.clone()),
        MappingSource::Kafka(topic) => ("kafka".into(), topic.name.clone()),
    };
    (summary.last_run_unix_ms, summary.lag) = (status.last_run_unix_ms, status.lag);
    let state = match mapping.is_enabled {
        false => "disabled",
        true if status.is_failing => "failing",
        true => "enabled",
    };
    summary.state = state.into();
}

/// Its room is checked again, since limits and hosts may have changed since it was made.
fn describe_booking(
    summary: &mut TriggerSummary,
    booking: &Booking,
    caller: &Caller,
    account: &Account,
    now: u64,
) {
    let (provisioned, next) = (bookings::provisioned(account, &booking.function), booking.forecast.first());
    summary.source =
        format!("{provisioned} now{}", next.map(|(_, level)| format!(", then {level}")).unwrap_or_default());
    (summary.last_run_unix_ms, summary.next_run_unix_ms) =
        (booking.last_run_unix_ms, next.map(|(time, _)| *time));
    let booked = bookings::booked(account, booking);
    let shortage = room::check_room(&caller.control, account, booking, (now, booked)).err();
    let state = match next {
        _ if booking.is_suspended => "disabled",
        _ if shortage.is_some() || provisioned < booked => "failing",
        Some(_) => "enabled",
        None => "completed",
    };
    summary.state = state.into();
    (summary.last_error_unix_ms, summary.last_error) =
        shortage.map(|it| (now, it)).or(booking.last_error.clone()).unzip();
}

fn describe_timer(summary: &mut TriggerSummary, timer: &Timer, status: &TriggerStatus, now: u64) {
    let timing = &timer.timing;
    summary.source = format!("{} {}", timing.expression, timing.time_zone.as_deref().unwrap_or("UTC"));
    let Ok(calendar) = Calendar::new(timer) else { return };
    if status.timer_revision == Some(timer.revision) {
        let first_unqueued =
            [status.pending_unix_ms, status.failing_since_unix_ms].into_iter().flatten().min();
        summary.last_run_unix_ms = timers::last_tick(timer, first_unqueued.map_or(now, |next| next - 1));
        summary.next_run_unix_ms = status.pending_unix_ms;
    } else {
        summary.next_run_unix_ms = calendar.next_after(now);
    }
    let state = match summary.next_run_unix_ms {
        _ if timing.is_disabled => "disabled",
        _ if status.is_failing => "failing",
        Some(_) => "enabled",
        None => "completed",
    };
    summary.state = state.into();
}
