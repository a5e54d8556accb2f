//! EventBridge Scheduler's schedules.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use model::{Account, ResourceKind, Schedule, Timing};
use schedules::{Calendar, DEFAULT_MAX_AGE_S, DEFAULT_RETRIES, sample_input, schedule_arn};
use serde::Deserialize;
use serde_json::{Value, json};

use super::groups::{self, DEFAULT_GROUP};
use super::timers::{self, RetryPolicy};
use super::{
    Others, PAGE, check_name, function_arn, invalid, milliseconds, page, seconds, statuses, without_nulls,
};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{Body, Path, Query, in_range, no_longer_than};
use crate::{Control, Routes};

const COMPLETION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub fn routes() -> Routes {
    Routes::new()
        .route("/schedules", get(list))
        .route("/schedules/{name}", get(read).post(create).put(update).delete(delete))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    group_name: Option<String>,
    schedule_expression: String,
    schedule_expression_timezone: Option<String>,
    start_date: Option<f64>,
    end_date: Option<f64>,
    flexible_time_window: Window,
    state: Option<String>,
    target: Target,
    #[serde(default)]
    description: String,
    action_after_completion: Option<String>,
    client_token: Option<String>,
    #[serde(flatten)]
    others: Others,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Window {
    mode: String,
    maximum_window_in_minutes: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Target {
    arn: String,
    role_arn: String,
    input: Option<String>,
    #[serde(default)]
    retry_policy: RetryPolicy,
    #[serde(flatten)]
    others: Others,
}

impl Request {
    /// Like Scheduler's, an update replaces every setting.
    fn schedule(&self, caller: &Caller, arn: &str, old: Option<&Schedule>) -> Result<Schedule> {
        let Self { target, flexible_time_window: window, .. } = self;
        self.others.refuse("a schedule")?;
        target.others.refuse("a schedule's target")?;
        let timing = Timing {
            expression: self.schedule_expression.clone(),
            time_zone: self.schedule_expression_timezone.clone().filter(|zone| zone != "UTC"),
            start_unix_ms: milliseconds("startDate", self.start_date)?,
            end_unix_ms: milliseconds("endDate", self.end_date)?,
            window_minutes: match (window.mode.as_str(), window.maximum_window_in_minutes) {
                ("OFF", None) => None,
                ("FLEXIBLE", Some(minutes)) => Some(in_range("maximumWindowInMinutes", minutes, 1..=1440)?),
                _ => {
                    return Err(invalid(
                        "FlexibleTimeWindow is OFF, or FLEXIBLE with MaximumWindowInMinutes.",
                    ));
                }
            },
            is_disabled: timers::is_disabled(self.state.as_deref())?,
        };
        let now = wire::unix_ms();
        Ok(Schedule {
            timer: timers::timer(caller, old.map(|old| &old.timer), &timing)?,
            target: timers::target(
                caller,
                &target.arn,
                &target.input,
                |it| sample_input(it, arn),
                target.retry_policy,
            )?,
            role: no_longer_than("roleArn", &target.role_arn, 1600)?,
            description: no_longer_than("description", &self.description, 512)?,
            deletes_itself: match self.action_after_completion.as_deref() {
                None | Some("NONE") => false,
                Some("DELETE") => true,
                Some(_) => return Err(Error::malformed("actionAfterCompletion", "be NONE or DELETE")),
            },
            client_token: match old {
                Some(old) => old.client_token.clone(),
                None => {
                    self.client_token.as_ref().map(|it| no_longer_than("clientToken", it, 64)).transpose()?
                }
            },
            created_unix_ms: old.map_or(now, |old| old.created_unix_ms),
            modified_unix_ms: now,
        })
    }
}

async fn create(
    caller: Caller,
    Path(name): Path<String>,
    Body(request): Body<Request>,
) -> Result<Json<Value>> {
    let name = full_name(&request.group_name, &name)?;
    let arn = schedule_arn(caller.region(), caller.id, &name);
    let edit = |account: &mut Account| {
        groups::find(account, request.group_name.as_deref().unwrap_or(DEFAULT_GROUP))?;
        match account.resource::<Schedule>(&name) {
            Some(old) if old.client_token.is_some() && old.client_token == request.client_token => Ok(()),
            Some(_) => Err(Error::new(
                StatusCode::CONFLICT,
                "ConflictException",
                format!("Schedule {name} already exists."),
            )),
            None => {
                account.put_resource(&name, request.schedule(&caller, &arn, None)?);
                iam::check_exists(account, &request.target.role_arn)?;
                timers::check_count(account)
            }
        }
    };
    caller.edit(edit).await?;
    Ok(Json(json!({ "ScheduleArn": arn })))
}

async fn update(
    caller: Caller,
    Path(name): Path<String>,
    Body(request): Body<Request>,
) -> Result<Json<Value>> {
    let name = full_name(&request.group_name, &name)?;
    let arn = schedule_arn(caller.region(), caller.id, &name);
    let edit = |account: &mut Account| {
        let schedule = request.schedule(&caller, &arn, Some(find(account, &name)?))?;
        if schedule.role != find(account, &name)?.role {
            iam::check_exists(account, &schedule.role)?;
        }
        account.put_resource(&name, schedule);
        Ok(())
    };
    caller.edit(edit).await?;
    Ok(Json(json!({ "ScheduleArn": arn })))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct InGroup {
    group_name: Option<String>,
}

async fn read(caller: Caller, Path(name): Path<String>, Query(query): Query<InGroup>) -> Result<Json<Value>> {
    let (name, account) = (full_name(&query.group_name, &name)?, caller.account().await?);
    let schedule = find(&account, &name)?;
    let (timing, target) = (&schedule.timer.timing, &schedule.target);
    let mut answer = summary(&caller, &name, schedule);
    let details = json!({
        "ScheduleExpression": timing.expression,
        "ScheduleExpressionTimezone": timing.time_zone.as_deref().unwrap_or("UTC"),
        "StartDate": timing.start_unix_ms.map(seconds),
        "EndDate": timing.end_unix_ms.map(seconds),
        "FlexibleTimeWindow": {
            "Mode": if timing.window_minutes.is_some() { "FLEXIBLE" } else { "OFF" },
            "MaximumWindowInMinutes": timing.window_minutes,
        },
        "Description": schedule.description,
        "ActionAfterCompletion": if schedule.deletes_itself { "DELETE" } else { "NONE" },
        "Target": {
            "Arn": function_arn(&caller, &target.function),
            "RoleArn": schedule.role,
            "Input": target.input,
            "RetryPolicy": {
                "MaximumEventAgeInSeconds": target.max_age_s.unwrap_or(DEFAULT_MAX_AGE_S),
                "MaximumRetryAttempts": target.retries.unwrap_or(DEFAULT_RETRIES),
            },
        },
    });
    details.as_object().into_iter().flatten().for_each(|(field, value)| answer[field] = value.clone());
    Ok(Json(without_nulls(answer)))
}

async fn delete(
    caller: Caller,
    Path(name): Path<String>,
    Query(query): Query<InGroup>,
) -> Result<Json<Value>> {
    let name = full_name(&query.group_name, &name)?;
    let edit = |account: &mut Account| {
        find(account, &name)?;
        account.remove_resource::<Schedule>(&name);
        Ok(Json(json!({})))
    };
    caller.edit(edit).await
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Search {
    schedule_group: Option<String>,
    #[serde(default)]
    name_prefix: String,
    state: Option<String>,
    next_token: Option<String>,
    max_results: Option<usize>,
}

async fn list(caller: Caller, Query(search): Query<Search>) -> Result<Json<Value>> {
    let account = caller.account().await?;
    search.schedule_group.iter().try_for_each(|group| groups::find(&account, group).map(drop))?;
    let found = account.resources::<Schedule>().filter(|(name, schedule)| {
        let (group, name) = name.split_once('/').unwrap_or_default();
        search.schedule_group.as_ref().is_none_or(|wanted| wanted == group)
            && name.starts_with(&search.name_prefix)
            && search.state.as_ref().is_none_or(|wanted| wanted == timers::state(&schedule.timer))
    });
    let describe = |name: &str, schedule| summary(&caller, name, schedule);
    page("Schedules", (&search.next_token, search.max_results), found, describe).map(Json)
}

fn summary(caller: &Caller, full_name: &str, schedule: &Schedule) -> Value {
    let (group, name) = full_name.split_once('/').unwrap_or_default();
    json!({
        "Arn": schedule_arn(caller.region(), caller.id, full_name),
        "Name": name,
        "GroupName": group,
        "State": timers::state(&schedule.timer),
        "CreationDate": seconds(schedule.created_unix_ms),
        "LastModificationDate": seconds(schedule.modified_unix_ms),
        "Target": { "Arn": function_arn(caller, &schedule.target.function) },
    })
}

fn full_name(group: &Option<String>, name: &str) -> Result<String> {
    let group = group.as_deref().unwrap_or(DEFAULT_GROUP);
    check_name("groupName", group)?;
    check_name("name", name)?;
    Ok(format!("{group}/{name}"))
}

fn find<'a>(account: &'a Account, name: &str) -> Result<&'a Schedule> {
    account.resource(name).ok_or_else(|| Error::not_found(format!("Schedule {name} does not exist.")))
}

/// `ActionAfterCompletion`. Every control node does this, and whichever comes first succeeds.
pub async fn delete_completed(control: Arc<Control>) {
    let mut kept = HashSet::new();
    loop {
        tokio::time::sleep(COMPLETION_CHECK_INTERVAL).await;
        let (catalog, now) = (control.mirror.catalog(), control.store_clock.now());
        let mut was_kept = std::mem::take(&mut kept);
        let is_over = move |schedule: &Schedule| {
            let calendar = || Calendar::new(&schedule.timer).ok();
            schedule.deletes_itself
                && !schedule.timer.timing.is_disabled
                && calendar().is_some_and(|calendar| calendar.next_after(now).is_none())
        };
        let find = move || {
            let mut kept = HashSet::new();
            let of_account = |account: &Arc<Account>| {
                kept.extend(account.resources::<Schedule>().filter_map(|(_, it)| was_kept.take(&it.timer)));
                let over = account
                    .resources::<Schedule>()
                    .filter(|(_, it)| !kept.contains(&it.timer) && is_over(it));
                let over: Vec<_> = over.take(PAGE).map(|(name, it)| (name.to_owned(), it.clone())).collect();
                (!over.is_empty()).then_some((account.tenant.id, over))
            };
            (catalog.accounts.values().filter_map(of_account).collect::<Vec<_>>(), kept)
        };
        let found;
        (found, kept) = tokio::task::spawn_blocking(find).await.unwrap_or_default();
        for (tenant, over) in found {
            if let Err(error) =
                delete_if_queued(&Caller::for_operator(&control, tenant), over, &mut kept).await
            {
                tracing::warn!(%tenant, "can't delete completed schedules: {}", error.message);
            }
        }
    }
}

/// A schedule whose last tick was dropped stays, to show that. Its timer is added to `kept`.
async fn delete_if_queued(
    caller: &Caller,
    mut over: Vec<(String, Schedule)>,
    kept: &mut HashSet<model::Timer>,
) -> Result<()> {
    let keys = over.iter().map(|(name, _)| [Schedule::PREFIX, name].concat()).collect();
    let mut statuses = statuses(caller, keys).await.unwrap_or_default().into_iter();
    over.retain(|(_, schedule)| {
        let status = statuses.next().unwrap_or_default();
        let has_ended =
            (status.timer_revision, status.pending_unix_ms) == (Some(schedule.timer.revision), None);
        kept.extend((has_ended && status.is_failing).then(|| schedule.timer.clone()));
        has_ended && !status.is_failing
    });
    let edit = |account: &mut Account| {
        for (name, schedule) in &over {
            if account.resource(name) == Some(schedule) {
                account.remove_resource::<Schedule>(name);
            }
        }
        Ok(())
    };
    if over.is_empty() { Ok(()) } else { caller.save(&[], edit).await.map(drop) }
}
