//! Application Auto Scaling's scalable targets and scheduled actions, for provisioned concurrency. It has no scaling policies.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::response::Response;
use model::{Account, Booking, Destination, FunctionName, ScheduledAction, Timing};
use schedules::scaling::take_action;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Tag, add_tags, bookings, invalid, json_1_1, milliseconds, page, seconds, timers};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{no_longer_than, parse};
use crate::services::Call;

const DIMENSION: &str = "lambda:function:ProvisionedConcurrency";

/// The fields of every operation. Each reads its own.
#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct Request {
    service_namespace: Option<String>,
    scalable_dimension: Option<String>,
    resource_id: String,
    resource_ids: Vec<String>,
    #[serde(flatten)]
    bounds: Bounds,
    suspended_state: Option<Suspended>,
    scheduled_action_name: String,
    scheduled_action_names: Vec<String>,
    schedule: Option<String>,
    timezone: Option<String>,
    start_time: Option<f64>,
    end_time: Option<f64>,
    scalable_target_action: Option<Bounds>,
    #[serde(rename = "ResourceARN")]
    resource_arn: String,
    tags: BTreeMap<String, String>,
    tag_keys: Vec<String>,
    next_token: Option<String>,
    max_results: Option<usize>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Bounds {
    min_capacity: Option<u32>,
    max_capacity: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Suspended {
    scheduled_scaling_suspended: Option<bool>,
}

impl Bounds {
    fn action(self) -> Result<ScheduledAction> {
        if self.min_capacity.zip(self.max_capacity).is_some_and(|(min, max)| min > max) {
            return Err(invalid("Maximum capacity cannot be less than minimum capacity."));
        }
        Ok(ScheduledAction { min: self.min_capacity, max: self.max_capacity, ..ScheduledAction::default() })
    }
}

pub async fn serve(Call { caller, operation, body, .. }: Call) -> Result<Response> {
    json_1_1(answer(&caller, &operation, &parse(&body)?).await)
}

async fn answer(caller: &Caller, operation: &str, request: &Request) -> Result<Value> {
    if request.service_namespace.as_ref().is_some_and(|it| it != "lambda")
        || request.scalable_dimension.as_ref().is_some_and(|it| it != DIMENSION)
    {
        return Err(Error::unsupported(format!("scaling anything but {DIMENSION}")));
    }
    let tagged = request.resource_arn.strip_prefix(&target_arn(caller, ""));
    let name = tagged.or(request.resource_id.strip_prefix("function:")).unwrap_or_default();
    let (paging, action_name) = ((&request.next_token, request.max_results), &request.scheduled_action_name);
    let is_wanted = |name: &str| {
        let mut ids =
            request.resource_ids.iter().chain([&request.resource_id]).filter(|id| !id.is_empty()).peekable();
        ids.peek().is_none() || ids.any(|id| id.strip_prefix("function:") == Some(name))
    };
    if matches!(operation, "RegisterScalableTarget" | "PutScheduledAction" | "DeleteScheduledAction") {
        caller.control.seats.refresh(&caller.control.owners).await;
    }
    match operation {
        "RegisterScalableTarget" => {
            caller.edit(|account| register(caller, account, name, request)).await?;
            Ok(json!({ "ScalableTargetARN": target_arn(caller, name) }))
        }
        "DeregisterScalableTarget" => {
            let deregister = |account: &mut Account| {
                find(account, name)?;
                account.remove_resource::<Booking>(name);
                Ok(json!({}))
            };
            caller.edit(deregister).await
        }
        "DescribeScalableTargets" => {
            let account = caller.account().await?;
            let found =
                account.resources::<Booking>().filter(|(name, it)| !it.is_declared && is_wanted(name));
            page("ScalableTargets", paging, found, |name, booking| describe(caller, name, booking))
        }
        "PutScheduledAction" => edit(caller, name, |booking| put_action(caller, booking, request)).await,
        "DeleteScheduledAction" => {
            let missing = || not_found(format!("No scheduled action is named {action_name}."));
            edit(caller, name, |booking| booking.actions.remove(action_name).map(drop).ok_or_else(missing))
                .await
        }
        "DescribeScheduledActions" => {
            let (account, names, mut found) =
                (caller.account().await?, &request.scheduled_action_names, BTreeMap::new());
            for (name, booking) in
                account.resources::<Booking>().filter(|(name, it)| !it.is_declared && is_wanted(name))
            {
                let wanted =
                    booking.actions.iter().filter(|(action, _)| names.is_empty() || names.contains(action));
                found.extend(wanted.map(|(action_name, action)| (format!("{name}/{action_name}"), action)));
            }
            page("ScheduledActions", paging, found.into_iter(), |key, action| {
                describe_action(caller, key, action)
            })
        }
        "DescribeScalingPolicies" => Ok(json!({ "ScalingPolicies": [] })),
        "ListTagsForResource" => Ok(json!({ "Tags": find(&*caller.account().await?, name)?.tags })),
        "TagResource" => {
            edit(caller, name, |booking| add_tags(&mut booking.tags, &Tag::list(&request.tags))).await
        }
        "UntagResource" => {
            let untag = |booking: &mut Booking| {
                booking.tags.retain(|key, _| !request.tag_keys.contains(key));
                Ok(())
            };
            edit(caller, name, untag).await
        }
        _ => Err(Error::unsupported(format!("Application Auto Scaling's {operation}"))),
    }
}

fn register(caller: &Caller, account: &mut Account, name: &str, request: &Request) -> Result<()> {
    let named = FunctionName::parse(name).filter(|it| it.tenant.is_none());
    let function = named.map(|it| Destination { function: it.name.to_owned(), qualifier: it.qualifier });
    let function =
        function.filter(|it| bookings::name(it) == name && bookings::has_published_version(account, it));
    let function = function.ok_or_else(|| {
        invalid(format!(
            "ResourceId is function:NAME:ALIAS. For '{}' {}.",
            request.resource_id,
            bookings::NO_VERSION
        ))
    })?;
    let action = request.bounds.action()?;
    let booking = match account.resource::<Booking>(name) {
        Some(old) if old.is_declared => {
            return Err(invalid(format!("lanternfish.toml has bookings for {name}.")));
        }
        Some(old) => old.clone(),
        None if action.min.and(action.max).is_none() => {
            return Err(invalid("Give a MinCapacity and a MaxCapacity."));
        }
        None => bookings::new(function, caller.control.store_clock.now()),
    };
    bookings::edit(caller, account, booking, |booking, provisioned| {
        let is_suspended = request.suspended_state.as_ref().and_then(|it| it.scheduled_scaling_suspended);
        booking.is_suspended = is_suspended.unwrap_or(booking.is_suspended);
        add_tags(&mut booking.tags, &Tag::list(&request.tags))?;
        Ok(take_action(booking, &action, provisioned))
    })
}

/// As on AWS, an update keeps what it leaves out, but for its start and end.
fn put_action(caller: &Caller, booking: &mut Booking, request: &Request) -> Result<()> {
    let name = no_longer_than("scheduledActionName", &request.scheduled_action_name, 256)?;
    let old = booking.actions.get(&name);
    let old_timing = old.map(|old| old.timer.timing.clone()).unwrap_or_default();
    let timing = Timing {
        expression: request.schedule.clone().unwrap_or(old_timing.expression),
        time_zone: request.timezone.clone().or(old_timing.time_zone),
        start_unix_ms: milliseconds("startTime", request.start_time)?,
        end_unix_ms: milliseconds("endTime", request.end_time)?,
        ..Timing::default()
    };
    let action = request.scalable_target_action.map(Bounds::action).transpose()?.or(old.cloned());
    let action = action.filter(|it| it.min.or(it.max).is_some() && !name.is_empty());
    let action =
        action.ok_or_else(|| invalid("An action needs a name, and a MinCapacity or a MaxCapacity."))?;
    let mut timer = timers::timer(caller, old.map(|old| &old.timer), &timing)?;
    // Unlike a tick, an action that is overdue when it arrives would come after later ones.
    if old.is_none_or(|old| old.timer != timer) {
        timer.since_unix_ms = booking.through_unix_ms + 1;
        timers::check_runs(&timer)?;
    }
    booking.actions.insert(name, ScheduledAction { timer, ..action });
    Ok(())
}

async fn edit(caller: &Caller, name: &str, change: impl Fn(&mut Booking) -> Result<()>) -> Result<Value> {
    let edit = |account: &mut Account| {
        let booking = find(account, name)?.clone();
        bookings::edit(caller, account, booking, |booking, provisioned| change(booking).map(|()| provisioned))
    };
    caller.edit(edit).await.map(|()| json!({}))
}

fn find<'a>(account: &'a Account, name: &str) -> Result<&'a Booking> {
    let booking = account.resource::<Booking>(name).filter(|booking| !booking.is_declared);
    booking.ok_or_else(|| not_found(format!("No scalable target is registered for function:{name}.")))
}

fn not_found(message: String) -> Error {
    Error::new(StatusCode::NOT_FOUND, "ObjectNotFoundException", message)
}

fn target_arn(caller: &Caller, name: &str) -> String {
    format!("arn:aws:application-autoscaling:{}:{}:scalable-target/{name}", caller.region(), caller.id)
}

fn describe(caller: &Caller, name: &str, booking: &Booking) -> Value {
    let role = "role/aws-service-role/lambda.application-autoscaling.amazonaws.com/AWSServiceRoleForApplicationAutoScaling_LambdaConcurrency";
    json!({
        "ServiceNamespace": "lambda",
        "ResourceId": format!("function:{name}"),
        "ScalableDimension": DIMENSION,
        "ScalableTargetARN": target_arn(caller, name),
        "MinCapacity": booking.min,
        "MaxCapacity": booking.max,
        "RoleARN": format!("arn:aws:iam::{}:{role}", caller.id),
        "CreationTime": seconds(booking.created_unix_ms),
        "SuspendedState": {
            "DynamicScalingInSuspended": false,
            "DynamicScalingOutSuspended": false,
            "ScheduledScalingSuspended": booking.is_suspended,
        },
    })
}

/// `key` is `FUNCTION:QUALIFIER/ACTION`.
fn describe_action(caller: &Caller, key: &str, action: &ScheduledAction) -> Value {
    let ((name, action_name), timer) = (key.split_once('/').unwrap_or_default(), &action.timer);
    let prefix =
        format!("arn:aws:autoscaling:{}:{}:scheduledAction:{}", caller.region(), caller.id, timer.id);
    json!({
        "ScheduledActionName": action_name,
        "ScheduledActionARN": format!("{prefix}:resource/lambda/function:{name}:scheduledActionName/{action_name}"),
        "ServiceNamespace": "lambda",
        "ResourceId": format!("function:{name}"),
        "ScalableDimension": DIMENSION,
        "Schedule": timer.timing.expression,
        "Timezone": timer.timing.time_zone,
        "StartTime": timer.timing.start_unix_ms.map(seconds),
        "EndTime": timer.timing.end_unix_ms.map(seconds),
        "ScalableTargetAction": { "MinCapacity": action.min, "MaxCapacity": action.max },
        "CreationTime": seconds(timer.since_unix_ms),
    })
}
