//! CloudWatch Logs' groups. Lines are stored by function, so a group is only a name for a function's log, and a limit on how
//! far back that can be read.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use model::{Account, LogGroup, Tags};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use crate::access;
use crate::caller::Caller;
use crate::error::{Error, Result, within_quota};
use crate::request::parse;

pub const GROUP_PREFIX: &str = "/aws/lambda/";
const HOUR_MS: u64 = 3_600_000;
const RETENTION_DAYS: [u32; 22] =
    [1, 3, 5, 7, 14, 30, 60, 90, 120, 150, 180, 365, 400, 545, 731, 1096, 1827, 2192, 2557, 2922, 3288, 3653];

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Request {
    #[serde(alias = "resourceArn")]
    log_group_name: String,
    retention_in_days: u32,
    /// A map, but a list of keys in `UntagLogGroup`.
    #[serde(alias = "tagKeys")]
    tags: Value,
    kms_key_id: String,
    deletion_protection_enabled: bool,
    log_group_class: Option<String>,
}

pub async fn serve(caller: &Caller, operation: &str, body: &[u8]) -> Result<Value> {
    let request: Request = parse(body)?;
    let name = name_in(&request.log_group_name);
    let tags =
        || Option::<Tags>::deserialize(&request.tags).map(Option::unwrap_or_default).map_err(Error::invalid);
    let edit = async |edit: &(dyn Fn(&mut LogGroup) -> Result<()> + Sync)| {
        let edit = |account: &mut Account| {
            let mut group = find(account, name)?;
            // A longer retention must not bring lines back.
            group.hidden_before_unix_ms = group.oldest_readable(unix_ms());
            edit(&mut group)?;
            save(caller, account, name, group)
        };
        caller.edit(edit).await
    };
    match operation {
        "CreateLogGroup" => {
            let tags = tags()?;
            caller.edit(|account| create(caller, account, &request, &tags)).await
        }
        "DeleteLogGroup" => {
            let deleted =
                || LogGroup { is_deleted: true, hidden_before_unix_ms: unix_ms(), ..LogGroup::default() };
            edit(&|group| Ok(_ = std::mem::replace(group, deleted()))).await
        }
        "PutRetentionPolicy" if !RETENTION_DAYS.contains(&request.retention_in_days) => {
            Err(Error::malformed("retentionInDays", format!("be one of {RETENTION_DAYS:?}")))
        }
        "PutRetentionPolicy" => {
            edit(&|group| Ok(_ = group.retention_days.insert(request.retention_in_days))).await
        }
        "DeleteRetentionPolicy" => edit(&|group| Ok(_ = group.retention_days.take())).await,
        "TagResource" | "TagLogGroup" => edit(&|group| model::add_tags(&mut group.tags, tags()?)).await,
        "UntagResource" | "UntagLogGroup" => {
            let keys = Vec::<String>::deserialize(&request.tags).map_err(Error::invalid)?;
            edit(&|group| Ok(_ = group.tags.extract_if(.., |key, _| keys.contains(key)).count())).await
        }
        "ListTagsForResource" | "ListTagsLogGroup" => {
            Ok(json!({ "tags": find(&*caller.account().await?, name)?.tags }))
        }
        _ => Err(Error::unsupported(format!("CloudWatch Logs' {operation}"))),
    }
}

/// A function's own group can be created too, as a module may declare it after the function.
fn create(caller: &Caller, account: &mut Account, request: &Request, tags: &Tags) -> Result<Value> {
    let name = &request.log_group_name;
    check_name(name)?;
    if !request.kms_key_id.is_empty() || request.deletion_protection_enabled {
        return Err(Error::unsupported("a log group's kmsKeyId or deletionProtectionEnabled"));
    }
    if account.resource::<LogGroup>(name).is_some_and(|group| !group.is_deleted) {
        let message = "The specified log group already exists";
        return Err(Error::new(StatusCode::CONFLICT, "ResourceAlreadyExistsException", message));
    }
    let class = request.log_group_class.clone();
    if class.as_ref().is_some_and(|class| class != "STANDARD" && class != "INFREQUENT_ACCESS") {
        return Err(Error::malformed("logGroupClass", "be STANDARD or INFREQUENT_ACCESS"));
    }
    let mut group = LogGroup { class, ..new_group(account, name) };
    model::add_tags(&mut group.tags, tags.clone())?;
    save(caller, account, name, group)
}

pub fn check_name(name: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._/#-".contains(&byte);
    if !(1..=512).contains(&name.len()) || !name.bytes().all(is_allowed) {
        return Err(Error::malformed("logGroupName", "be 1 to 512 letters, digits and ._/#-"));
    }
    Ok(())
}

fn new_group(account: &Account, name: &str) -> LogGroup {
    let hidden_before_unix_ms =
        account.resource::<LogGroup>(name).map_or(0, |deleted| deleted.hidden_before_unix_ms);
    LogGroup { created_unix_ms: unix_ms(), hidden_before_unix_ms, ..LogGroup::default() }
}

fn find(account: &Account, name: &str) -> Result<LogGroup> {
    match account.resource::<LogGroup>(name) {
        Some(group) if !group.is_deleted => Ok(group.clone()),
        _ if writers(account, name).next().is_some() => Ok(new_group(account, name)),
        _ => Err(Error::not_found("The specified log group does not exist.")),
    }
}

/// Also forgets a deleted group whose lines the cluster no longer has.
fn save(caller: &Caller, account: &mut Account, name: &str, group: LogGroup) -> Result<Value> {
    let is_new = account.resource::<LogGroup>(name).is_none() && !group.is_deleted;
    account.put_resource(name, group);
    let oldest_kept = unix_ms().saturating_sub(u64::from(caller.control.log_retention_hours) * HOUR_MS);
    let is_spent =
        |(_, group): &(_, &LogGroup)| group.is_deleted && group.hidden_before_unix_ms < oldest_kept;
    let spent = account.resources().find(is_spent).map(|(name, _)| name.to_owned());
    spent.map(|name| account.remove_resource::<LogGroup>(&name));
    if is_new {
        within_quota(account.resources::<LogGroup>().count(), model::limits::MAX_FUNCTIONS, "log groups")?;
    }
    Ok(json!({}))
}

/// From a name or an ARN.
fn name_in(identifier: &str) -> &str {
    identifier.split_once(":log-group:").map_or(identifier, |(_, name)| name).trim_end_matches(":*")
}

fn writers<'a>(account: &'a Account, group: &'a str) -> impl Iterator<Item = &'a str> {
    account.functions.values().filter(move |it| it.latest.log_group() == group).map(|it| it.name.as_str())
}

/// The function whose log a group shows. That of a deleted function can still be read as `/aws/lambda/NAME`.
pub fn function_of<'a>(account: &'a Account, identifier: &'a str) -> Result<&'a str> {
    let name = name_in(identifier);
    // Or any key that may deploy one function could keep another's log from being read.
    if let Some(own) = name.strip_prefix(GROUP_PREFIX).filter(|it| account.functions.contains_key(*it)) {
        return Ok(own);
    }
    match writers(account, name).take(2).collect::<Vec<_>>()[..] {
        [only] => Ok(only),
        [] => name
            .strip_prefix(GROUP_PREFIX)
            .ok_or_else(|| Error::not_found("No function writes to that log group")),
        _ => {
            Err(Error::unsupported("reading a group that functions share. Read each one's /aws/lambda/NAME"))
        }
    }
}

pub fn oldest_readable(account: &Account, function: &str) -> u64 {
    let chosen = account.functions.get(function).map(|function| function.latest.log_group());
    let name = chosen.unwrap_or_else(|| format!("{GROUP_PREFIX}{function}"));
    let groups = [name, former_groups_of(function)].map(|name| account.resource::<LogGroup>(&name));
    groups.into_iter().flatten().map(|group| group.oldest_readable(unix_ms())).max().unwrap_or(0)
}

/// Call this before a function is created, changed or deleted, with the group that it will have. If that is another, the lines
/// that are hidden now stay so.
pub fn keep_hidden(
    caller: &Caller,
    account: &mut Account,
    function: &str,
    next: Option<String>,
) -> Result<()> {
    let present = account.functions.get(function).map(|function| function.latest.log_group());
    let [present, next] = [present, next].map(|it| it.unwrap_or_else(|| format!("{GROUP_PREFIX}{function}")));
    let hidden_before_unix_ms = oldest_readable(account, function);
    if present != next && hidden_before_unix_ms > 0 {
        let tombstone = LogGroup { is_deleted: true, hidden_before_unix_ms, ..LogGroup::default() };
        save(caller, account, &former_groups_of(function), tombstone)?;
    }
    Ok(())
}

/// The name of a deleted group that stands for them all. No real group's has a colon.
fn former_groups_of(function: &str) -> String {
    format!("former:{function}")
}

/// The groups that were created, and those of the functions that exist.
pub fn names(account: &Account) -> BTreeSet<String> {
    let created =
        account.resources::<LogGroup>().filter(|(_, group)| !group.is_deleted && access::covers("*"));
    let functions = account.functions.values().filter(|function| access::covers(&function.name));
    functions
        .map(|function| function.latest.log_group())
        .chain(created.map(|(name, _)| name.to_owned()))
        .collect()
}

pub fn describe(caller: &Caller, account: &Account, name: &str) -> Value {
    let (arn, created) =
        (arn(caller, name), account.resource::<LogGroup>(name).filter(|group| !group.is_deleted));
    let mut described = json!({
        "logGroupName": name,
        "arn": format!("{arn}:*"),
        "logGroupArn": arn,
        "logGroupClass": created.and_then(|group| group.class.as_deref()).unwrap_or("STANDARD"),
        "metricFilterCount": 0,
    });
    if let Some(days) =
        created.map_or(Some(caller.control.log_retention_hours.div_ceil(24)), |it| it.retention_days)
    {
        described["retentionInDays"] = json!(days);
    }
    if let Some(group) = created {
        described["creationTime"] = json!(group.created_unix_ms);
    }
    described
}

pub fn arn(caller: &Caller, name: &str) -> String {
    format!("arn:aws:logs:{}:{}:log-group:{}", caller.region(), caller.id, name_in(name))
}
