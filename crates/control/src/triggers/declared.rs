//! The triggers that a function's `lanternfish.toml` declares. `lanternfish deploy` keeps them as the file has them.

use std::collections::BTreeMap;
use std::ops::Range;

use axum::Json;
use axum::routing::put;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use model::{
    Account, Booking, DeclaredBooking, DeclaredTriggers, Destination, ResourceKind, Schedule, ScheduleGroup,
    ScheduledAction, Timer, Timing,
};
use schedules::scaling::take_action;
use serde_json::{Value, json};

use super::timers::{self, RetryPolicy};
use super::{bookings, invalid};
use crate::Routes;
use crate::error::Result;
use crate::lambda::named::Named;
use crate::request::{Body, in_range};

/// Each schedule in it has its function's name.
const GROUP: &str = "lanternfish.toml";

pub fn routes() -> Routes {
    Routes::new().route("/lanternfish/v1/functions/{function}/triggers", put(declare))
}

async fn declare(named: Named, Body(declared): Body<DeclaredTriggers>) -> Result<Json<Value>> {
    let edit = |account: &mut Account| {
        set_schedule(&named, account, &declared)?;
        set_bookings(&named, account, &declared)
    };
    if !declared.bookings.is_empty() {
        named.caller.control.seats.refresh(&named.caller.control.owners).await;
    }
    let before = named.caller.account().await?;
    let mut after = Account::clone(&before);
    edit(&mut after)?;
    if !declared.is_trial && after.resources != before.resources {
        named.caller.edit(edit).await?;
    }
    Ok(Json(json!({})))
}

fn set_schedule(named: &Named, account: &mut Account, declared: &DeclaredTriggers) -> Result<()> {
    let (caller, name) = (&named.caller, schedule_name(&named.name));
    let Some(expression) = declared.schedule.clone() else {
        account.remove_resource::<Schedule>(&name);
        return Ok(());
    };
    let old = account.resource::<Schedule>(&name);
    let timing = Timing { expression, time_zone: declared.time_zone.clone(), ..Timing::default() };
    let timer = timers::timer(caller, old.map(|old| &old.timer), &timing)?;
    let target = timers::target(caller, &named.arn(), &None, str::to_owned, RetryPolicy::default())?;
    if old.is_some_and(|old| (&old.timer, &old.target) == (&timer, &target)) {
        return Ok(());
    }
    let now = wire::unix_ms();
    let schedule = Schedule {
        timer,
        target,
        role: format!("arn:aws:iam::{}:role/{GROUP}", caller.id),
        description: "Kept by `lanternfish deploy`".into(),
        deletes_itself: false,
        client_token: None,
        created_unix_ms: old.map_or(now, |old| old.created_unix_ms),
        modified_unix_ms: now,
    };
    account.put_resource(&name, schedule);
    if account.resource::<ScheduleGroup>(GROUP).is_none() {
        account.put_resource(GROUP, ScheduleGroup { created_unix_ms: now, ..ScheduleGroup::default() });
    }
    timers::check_count(account)
}

/// Each time at which a booking begins or ends becomes an action, which sets the sum of those in force.
fn set_bookings(named: &Named, account: &mut Account, declared: &DeclaredTriggers) -> Result<()> {
    let (caller, now) = (&named.caller, named.caller.control.store_clock.now());
    let ours = Destination { function: named.name.clone(), qualifier: named.qualifier.clone() };
    in_range("bookings.length", declared.bookings.len(), 0..=bookings::MAX_ACTIONS / 2)?;
    let zone = schedules::time_zone(declared.time_zone.as_deref()).map_err(invalid)?;
    let spans = declared.bookings.iter().map(|it| span(it, &zone)).collect::<Result<Vec<_>>>()?;
    let action = |time: u64| {
        let in_force = spans.iter().filter(|(span, _)| span.contains(&time));
        let min = Some(in_force.fold(0, |sum: u32, (_, sandboxes)| sum.saturating_add(*sandboxes)));
        let text =
            Timestamp::from_millisecond(time as i64).unwrap_or_default().strftime("at(%FT%T)").to_string();
        let timing = Timing { expression: text.clone(), ..Timing::default() };
        (text, ScheduledAction { timer: Timer { timing, ..Timer::default() }, min, max: None })
    };
    let times = spans.iter().flat_map(|(span, _)| [span.start, span.end]).filter(|time| *time > now);
    let actions: BTreeMap<_, _> = times.map(action).collect();

    // Also those of an alias that the file named before.
    let is_replaced = |it: &&Booking| it.is_declared && it.function.function == named.name;
    let replaced: Vec<_> = account.resources().map(|(_, it)| it).filter(is_replaced).cloned().collect();
    for old in replaced.into_iter().filter(|old| old.function != ours || actions.is_empty()) {
        let name = bookings::name(&old.function);
        let end = ScheduledAction { min: Some(0), ..ScheduledAction::default() };
        bookings::edit(caller, account, old, |booking, provisioned| {
            booking.actions.clear();
            Ok(take_action(booking, &end, provisioned))
        })?;
        account.remove_resource::<Booking>(&name);
    }
    let booking = match account.resource::<Booking>(&bookings::name(&ours)) {
        _ if actions.is_empty() => return Ok(()),
        Some(old) if !old.is_declared => {
            return Err(invalid(format!(
                "{} is a scalable target of Application Auto Scaling.",
                named.arn()
            )));
        }
        Some(old) => old.clone(),
        None => Booking { is_declared: true, ..bookings::new(ours, now) },
    };
    bookings::edit(caller, account, booking, |booking, provisioned| {
        booking.actions = actions;
        Ok(take_action(booking, &action(booking.through_unix_ms).1, provisioned))
    })
}

fn span(booking: &DeclaredBooking, zone: &TimeZone) -> Result<(Range<u64>, u32)> {
    let unix_ms = |text: &str| -> Result<u64> {
        let time = text.parse::<Timestamp>().or_else(|_| zone.to_timestamp(text.parse()?));
        let time = time
            .map_err(|_| invalid(format!("A booking's time is such as 2030-06-01T09:00:00, not {text}.")))?;
        Ok(time.as_second().max(0) as u64 * 1000)
    };
    let span = unix_ms(&booking.from)?..unix_ms(&booking.until)?;
    if span.is_empty() {
        return Err(invalid(format!("The booking from {} must end after it begins.", booking.from)));
    }
    Ok((span, booking.sandboxes))
}

/// For a function that is being deleted. Other triggers outlive it, as in AWS.
pub fn remove(account: &mut Account, function: &str) {
    account.remove_resource::<Schedule>(&schedule_name(function));
    let is_ours = |it: &Booking| it.is_declared && it.function.function == function;
    account.resources.retain(|_, resource| !Booking::of(resource).is_some_and(is_ours));
}

fn schedule_name(function: &str) -> String {
    format!("{GROUP}/{function}")
}
