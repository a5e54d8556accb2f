//! EventBridge's scheduled rules. There is no event bus, so a rule with a pattern is refused.

use axum::http::StatusCode;
use axum::response::Response;
use model::{Account, Rule, TickTarget, Timer, Timing};
use schedules::{Calendar, rule_arn};
use serde::Deserialize;
use serde_json::{Value, json};

use super::timers::{self, RetryPolicy};
use super::{Others, Tag, add_tags, check_name, describe_tags, function_arn, invalid, json_1_1, page};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{no_longer_than, parse};
use crate::services::Call;

const MAX_TARGETS: usize = 5;

/// The fields of every operation. Each reads its own.
#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct Request {
    #[serde(alias = "Rule")]
    name: String,
    #[serde(rename = "ResourceARN")]
    resource_arn: String,
    event_bus_name: Option<String>,
    schedule_expression: String,
    state: Option<String>,
    description: Option<String>,
    role_arn: Option<String>,
    tags: Vec<Tag>,
    tag_keys: Vec<String>,
    targets: Vec<Target>,
    ids: Vec<String>,
    target_arn: String,
    name_prefix: String,
    next_token: Option<String>,
    limit: Option<usize>,
    /// It is for rules that AWS manages, and there are none.
    #[serde(rename = "Force")]
    _force: bool,
    #[serde(flatten)]
    others: Others,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Target {
    id: String,
    arn: String,
    input: Option<String>,
    #[serde(default)]
    retry_policy: RetryPolicy,
    #[serde(flatten)]
    others: Others,
}

pub async fn serve(Call { caller, operation, body, .. }: Call) -> Result<Response> {
    json_1_1(answer(&caller, &operation, parse(&body)?).await)
}

async fn answer(caller: &Caller, operation: &str, request: Request) -> Result<Value> {
    let default_bus = format!("arn:aws:events:{}:{}:event-bus/default", caller.region(), caller.id);
    if request.event_bus_name.as_ref().is_some_and(|bus| bus != "default" && *bus != default_bus) {
        return Err(Error::unsupported("event buses other than the default"));
    }
    let tagged = request.resource_arn.strip_prefix(&rule_arn(caller.region(), caller.id, ""));
    let name =
        if request.resource_arn.is_empty() { &request.name } else { tagged.unwrap_or(&request.resource_arn) };
    let paging = (&request.next_token, request.limit);
    match operation {
        "PutRule" => put(caller, &request).await,
        "DescribeRule" => Ok(describe(caller, name, find(&*caller.account().await?, name)?)),
        "ListRules" => {
            let account = caller.account().await?;
            let found = account.resources().filter(|(name, _)| name.starts_with(&request.name_prefix));
            page("Rules", paging, found, |name, rule| describe(caller, name, rule))
        }
        "ListRuleNamesByTarget" => {
            let (account, wanted) = (caller.account().await?, &request.target_arn);
            let is_wanted = |target: &TickTarget| function_arn(caller, &target.function) == *wanted;
            let found = account.resources::<Rule>().filter(|(_, rule)| rule.targets.values().any(is_wanted));
            page("RuleNames", paging, found, |name, _| name.into())
        }
        "EnableRule" | "DisableRule" => {
            let switch = |rule: &mut Rule| {
                let timing = Timing { is_disabled: operation == "DisableRule", ..rule.timer.timing.clone() };
                rule.timer = timers::timer(caller, Some(&rule.timer), &timing)?;
                Ok(json!({}))
            };
            edit(caller, name, switch).await
        }
        "DeleteRule" => caller.edit(|account| delete(account, name)).await,
        "PutTargets" => edit(caller, name, |rule| put_targets(caller, rule, &request.targets)).await,
        "RemoveTargets" => {
            let remove = |rule: &mut Rule| {
                // A rule from before release 0.4.0 lacks this.
                rule.targeted_unix_ms = rule.targeted_unix_ms.or((!rule.targets.is_empty()).then_some(0));
                rule.targets.retain(|id, _| !request.ids.contains(id));
                Ok(no_failures())
            };
            edit(caller, name, remove).await
        }
        "ListTargetsByRule" => {
            let account = caller.account().await?;
            page("Targets", paging, find(&account, name)?.targets.iter(), |id, it| {
                describe_target(caller, id, it)
            })
        }
        "ListTagsForResource" => Ok(describe_tags(&find(&*caller.account().await?, name)?.tags)),
        "TagResource" => {
            edit(caller, name, |rule| add_tags(&mut rule.tags, &request.tags).map(|()| json!({}))).await
        }
        "UntagResource" => {
            let untag = |rule: &mut Rule| {
                rule.tags.retain(|key, _| !request.tag_keys.contains(key));
                Ok(json!({}))
            };
            edit(caller, name, untag).await
        }
        _ => Err(Error::unsupported(format!("EventBridge's {operation}"))),
    }
}

async fn put(caller: &Caller, request: &Request) -> Result<Value> {
    let name = &request.name;
    check_name("name", name)?;
    request.others.refuse("a rule, which can only run on a schedule")?;
    let timing = Timing {
        expression: request.schedule_expression.clone(),
        is_disabled: timers::is_disabled(request.state.as_deref())?,
        ..Timing::default()
    };
    let edit = |account: &mut Account| {
        let old = account.resource::<Rule>(name);
        let mut rule = Rule {
            timer: timers::timer(caller, old.map(|old| &old.timer), &timing)?,
            targets: old.map(|old| old.targets.clone()).unwrap_or_default(),
            targeted_unix_ms: old.and_then(|old| old.targeted_unix_ms),
            role: request.role_arn.as_ref().map(|it| no_longer_than("roleArn", it, 1600)).transpose()?,
            description: request
                .description
                .as_ref()
                .map(|it| no_longer_than("description", it, 512))
                .transpose()?,
            tags: old.map(|old| old.tags.clone()).unwrap_or_default(),
        };
        if Calendar::new(&rule.timer).is_ok_and(|calendar| calendar.is_one_time()) {
            return Err(invalid("A rule takes rate() or cron(). For at(), use EventBridge Scheduler."));
        }
        add_tags(&mut rule.tags, &request.tags)?;
        account.put_resource(name, rule);
        timers::check_count(account)
    };
    caller.edit(edit).await?;
    Ok(json!({ "RuleArn": rule_arn(caller.region(), caller.id, name) }))
}

fn delete(account: &mut Account, name: &str) -> Result<Value> {
    if account.resource::<Rule>(name).is_some_and(|rule| !rule.targets.is_empty()) {
        return Err(invalid("Rule can't be deleted since it has targets."));
    }
    account.remove_resource::<Rule>(name);
    Ok(json!({}))
}

/// All of them, or none.
fn put_targets(caller: &Caller, rule: &mut Rule, targets: &[Target]) -> Result<Value> {
    let now = caller.control.store_clock.now();
    // A rate's first tick is at its start, and a rule gets its first target only after that.
    if rule.targets.is_empty() && !targets.is_empty() && rule.targeted_unix_ms.replace(now).is_none() {
        rule.timer = Timer {
            id: rule.timer.id,
            timing: rule.timer.timing.clone(),
            since_unix_ms: now,
            ..Timer::default()
        };
    }
    for Target { id, arn, input, retry_policy, others } in targets {
        check_name("id", id)?;
        others.refuse("a rule's target")?;
        rule.targets.insert(id.clone(), timers::target(caller, arn, input, str::to_owned, *retry_policy)?);
    }
    if rule.targets.len() > MAX_TARGETS {
        let message = format!("A rule may have {MAX_TARGETS} targets.");
        return Err(Error::new(StatusCode::BAD_REQUEST, "LimitExceededException", message));
    }
    Ok(no_failures())
}

fn no_failures() -> Value {
    json!({ "FailedEntryCount": 0, "FailedEntries": [] })
}

async fn edit(caller: &Caller, name: &str, change: impl Fn(&mut Rule) -> Result<Value>) -> Result<Value> {
    let edit = |account: &mut Account| {
        let mut rule = find(account, name)?.clone();
        let answer = change(&mut rule)?;
        account.put_resource(name, rule);
        Ok(answer)
    };
    caller.edit(edit).await
}

fn find<'a>(account: &'a Account, name: &str) -> Result<&'a Rule> {
    account
        .resource(name)
        .ok_or_else(|| Error::not_found(format!("Rule {name} does not exist on EventBus default.")))
}

fn describe(caller: &Caller, name: &str, rule: &Rule) -> Value {
    json!({
        "Name": name,
        "Arn": rule_arn(caller.region(), caller.id, name),
        "ScheduleExpression": rule.timer.timing.expression,
        "State": timers::state(&rule.timer),
        "Description": rule.description,
        "RoleArn": rule.role,
        "EventBusName": "default",
    })
}

fn describe_target(caller: &Caller, id: &str, target: &TickTarget) -> Value {
    let policy = Some(RetryPolicy::of(target)).filter(|policy| *policy != RetryPolicy::default());
    json!({ "Id": id, "Arn": function_arn(caller, &target.function), "Input": target.input, "RetryPolicy": policy })
}
