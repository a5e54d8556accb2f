//! CloudWatch Logs' groups. Lines are stored by function, so a group is only a name for [some of a function's
//! lines](super::membership), and a limit on how long they are kept.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use function_logs::LogQuery;
use model::{Account, LogGroup, Tags};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use super::membership::{date_departures, groups_of, is_needed, restrict_to_members, writers};
pub use super::membership::{keep_groups_of_versions, keep_hidden, stored_limits};
use crate::access;
use crate::caller::Caller;
use crate::error::{Error, Result, within_quota};
use crate::request::parse;

pub const GROUP_PREFIX: &str = "/aws/lambda/";
const HOUR_MS: u64 = 3_600_000;
const FORGOTTEN_PER_CHANGE: usize = 4;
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
    let (now, hours) = (caller.control.store_clock.now_at_least(), caller.control.log_retention_hours);
    let edit = async |edit: &(dyn Fn(&mut LogGroup) -> Result<()> + Sync)| {
        let has_lines = is_left_behind(caller, name).await?;
        let edit = |account: &mut Account| {
            let mut group = find(account, name, has_lines)?;
            // A longer retention must not bring lines back.
            group.hidden_before_unix_ms = group.oldest_readable(now);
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
            let deleted = || LogGroup {
                is_deleted: true,
                hidden_before_unix_ms: caller.control.store_clock.now(),
                ..LogGroup::default()
            };
            edit(&|group| Ok(_ = std::mem::replace(group, deleted()))).await
        }
        "PutRetentionPolicy" if !RETENTION_DAYS.contains(&request.retention_in_days) => {
            Err(Error::malformed("retentionInDays", format!("be one of {RETENTION_DAYS:?}")))
        }
        "PutRetentionPolicy" => {
            let put = |group: &mut LogGroup| {
                if group.retention_days.is_none() {
                    let hours = hours.max(24 * group.removed_retention_days.unwrap_or(0));
                    let ended = now.saturating_sub(u64::from(hours) * HOUR_MS);
                    group.hidden_before_unix_ms = group.hidden_before_unix_ms.max(ended);
                }
                (group.retention_days, group.removed_retention_days) =
                    (Some(request.retention_in_days), None);
                Ok(())
            };
            edit(&put).await
        }
        "DeleteRetentionPolicy" => {
            let remove = |group: &mut LogGroup| {
                group.removed_retention_days = group.kept_days();
                Ok(_ = group.retention_days.take())
            };
            edit(&remove).await
        }
        "TagResource" | "TagLogGroup" => edit(&|group| model::add_tags(&mut group.tags, tags()?)).await,
        "UntagResource" | "UntagLogGroup" => {
            let keys = Vec::<String>::deserialize(&request.tags).map_err(Error::invalid)?;
            edit(&|group| Ok(_ = group.tags.extract_if(.., |key, _| keys.contains(key)).count())).await
        }
        "ListTagsForResource" | "ListTagsLogGroup" => {
            let has_lines = is_left_behind(caller, name).await?;
            Ok(json!({ "tags": find(&*caller.account().await?, name, has_lines)?.tags }))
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
    if is_created(account, name) {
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

pub(super) fn is_created(account: &Account, name: &str) -> bool {
    account.resource::<LogGroup>(name).is_some_and(|group| !group.is_deleted)
}

/// Whether the group exists only by the lines that functions have left in it.
async fn is_left_behind(caller: &Caller, name: &str) -> Result<bool> {
    if find(&*caller.account().await?, name, false).is_ok() {
        return Ok(false);
    }
    let look = async {
        let Some(query) = super::query_of(caller, name).await? else { return Ok(false) };
        let mut any_line =
            super::in_own_log(caller, Some(name), LogQuery { limit: Some(1), ..query }).await?;
        restrict_to_members(&mut any_line, &*caller.account().await?, name);
        let read = caller.control.logs.read(any_line.clone());
        let page = super::read(caller, Some(name), &any_line, read, |_| false).await?;
        Ok::<_, Error>(!page.lines.is_empty())
    };
    look.await.or_else(|error| if error.status == StatusCode::NOT_FOUND { Ok(false) } else { Err(error) })
}

fn find(account: &Account, name: &str, has_lines: bool) -> Result<LogGroup> {
    match account.resource::<LogGroup>(name) {
        Some(group) if !group.is_deleted => Ok(group.clone()),
        _ if has_lines || writers(account, name).next().is_some() => Ok(new_group(account, name)),
        _ => Err(Error::not_found("The specified log group does not exist.")),
    }
}

/// Also forgets some deleted groups whose lines the cluster no longer has.
pub(super) fn save(caller: &Caller, account: &mut Account, name: &str, group: LogGroup) -> Result<Value> {
    let is_new = account.resource::<LogGroup>(name).is_none_or(|old| old.is_deleted) && !group.is_deleted;
    account.put_resource(name, group);
    date_departures(account, FORGOTTEN_PER_CHANGE);
    let oldest_kept = unix_ms().saturating_sub(u64::from(caller.control.log_retention_hours) * HOUR_MS);
    let is_spent = |(name, group): &(&str, &LogGroup)| {
        group.is_deleted && group.hidden_before_unix_ms < oldest_kept && !is_needed(account, name, group)
    };
    let spent = account.resources().filter(is_spent).map(|(name, _)| name.to_owned());
    for name in Vec::from_iter(spent.take(FORGOTTEN_PER_CHANGE)) {
        account.remove_resource::<LogGroup>(&name);
    }
    if is_new {
        check_quota(account)?;
    }
    Ok(json!({}))
}

fn check_quota(account: &Account) -> Result<()> {
    let count = account.resources::<LogGroup>().filter(|(_, group)| !group.is_deleted).count();
    within_quota(count, model::limits::MAX_FUNCTIONS, "log groups")
}

/// From a name or an ARN.
pub(super) fn name_in(identifier: &str) -> &str {
    identifier.split_once(":log-group:").map_or(identifier, |(_, name)| name).trim_end_matches(":*")
}

/// The groups that were created, and those of the functions that exist.
pub fn names(account: &Account) -> BTreeSet<String> {
    let created =
        account.resources::<LogGroup>().filter(|(_, group)| !group.is_deleted && access::covers("*"));
    let functions = account.functions.values().filter(|function| access::covers(&function.name));
    functions
        .flat_map(|function| groups_of(function))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_groups_that_exist_count_towards_the_quota() {
        let mut account = Account::default();
        for number in 0..=model::limits::MAX_FUNCTIONS {
            account.put_resource(&number.to_string(), LogGroup::default());
        }
        assert!(check_quota(&account).is_err());

        account.put_resource("0", LogGroup { is_deleted: true, ..LogGroup::default() });
        assert!(check_quota(&account).is_ok());
    }
}
