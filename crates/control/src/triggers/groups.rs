//! EventBridge Scheduler's groups, and their tags.

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use model::{Account, Schedule, ScheduleGroup};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Tag, add_tags, check_name, describe_tags, invalid, page, seconds};
use crate::Routes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{Body, Path, Query, no_longer_than};

/// Every account has it. It is stored only once it has tags.
pub const DEFAULT_GROUP: &str = "default";
/// Within what etcd takes in one transaction.
const DELETIONS_AT_ONCE: usize = 100;

pub fn routes() -> Routes {
    Routes::new()
        .route("/schedule-groups", get(list))
        .route("/schedule-groups/{name}", get(read).post(create).delete(delete))
        .route("/tags/{arn}", get(list_tags).post(tag).delete(untag))
}

pub fn find(account: &Account, name: &str) -> Result<ScheduleGroup> {
    let group =
        account.resource(name).cloned().or_else(|| (name == DEFAULT_GROUP).then(ScheduleGroup::default));
    group.ok_or_else(|| Error::not_found(format!("Schedule group {name} does not exist.")))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    #[serde(default)]
    tags: Vec<Tag>,
    client_token: Option<String>,
}

async fn create(
    caller: Caller,
    Path(name): Path<String>,
    Body(request): Body<Request>,
) -> Result<Json<Value>> {
    check_name("name", &name)?;
    let client_token = request.client_token.map(|it| no_longer_than("clientToken", &it, 64)).transpose()?;
    let mut group =
        ScheduleGroup { client_token, created_unix_ms: wire::unix_ms(), ..ScheduleGroup::default() };
    add_tags(&mut group.tags, &request.tags)?;
    let edit = |account: &mut Account| {
        match find(account, &name) {
            Ok(old) if old.client_token.is_some() && old.client_token == group.client_token => {}
            Ok(_) => {
                let message = format!("Schedule group {name} already exists.");
                return Err(Error::new(StatusCode::CONFLICT, "ConflictException", message));
            }
            Err(_) => account.put_resource(&name, group.clone()),
        }
        Ok(Json(json!({ "ScheduleGroupArn": arn(&caller, &name) })))
    };
    caller.edit(edit).await
}

async fn read(caller: Caller, Path(name): Path<String>) -> Result<Json<Value>> {
    Ok(Json(describe(&caller, &name, &find(&*caller.account().await?, &name)?)))
}

/// With its schedules. The group goes last, so that a call that was cut short can be made again.
async fn delete(caller: Caller, Path(name): Path<String>) -> Result<Json<Value>> {
    if name == DEFAULT_GROUP {
        return Err(invalid("The default group can't be deleted."));
    }
    let prefix = format!("{name}/");
    let delete_some = |account: &mut Account| {
        find(account, &name)?;
        let within = account.resources::<Schedule>().filter(|(name, _)| name.starts_with(&prefix));
        let names: Vec<_> = within.take(DELETIONS_AT_ONCE).map(|(name, _)| name.to_owned()).collect();
        names.iter().for_each(|name| _ = account.remove_resource::<Schedule>(name));
        Ok(names.len() < DELETIONS_AT_ONCE && account.remove_resource::<ScheduleGroup>(&name))
    };
    while !caller.edit(delete_some).await? {}
    Ok(Json(json!({})))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Search {
    #[serde(default)]
    name_prefix: String,
    next_token: Option<String>,
    max_results: Option<usize>,
}

async fn list(caller: Caller, Query(search): Query<Search>) -> Result<Json<Value>> {
    let (account, default) = (caller.account().await?, ScheduleGroup::default());
    let mut groups = std::collections::BTreeMap::from([(DEFAULT_GROUP, &default)]);
    groups.extend(account.resources::<ScheduleGroup>());
    let found = groups.into_iter().filter(|(name, _)| name.starts_with(&search.name_prefix));
    let describe = |name: &str, group| describe(&caller, name, group);
    page("ScheduleGroups", (&search.next_token, search.max_results), found, describe).map(Json)
}

async fn list_tags(caller: Caller, Path(arn): Path<String>) -> Result<Json<Value>> {
    Ok(Json(describe_tags(&find(&*caller.account().await?, name_in(&caller, &arn)?)?.tags)))
}

async fn tag(caller: Caller, Path(arn): Path<String>, Body(request): Body<Request>) -> Result<Json<Value>> {
    edit(&caller, &arn, |group| add_tags(&mut group.tags, &request.tags)).await
}

async fn untag(
    caller: Caller,
    Path(arn): Path<String>,
    Query(query): Query<Vec<(String, String)>>,
) -> Result<Json<Value>> {
    let untag = |group: &mut ScheduleGroup| {
        group.tags.retain(|key, _| !query.iter().any(|(parameter, it)| parameter == "TagKeys" && it == key));
        Ok(())
    };
    edit(&caller, &arn, untag).await
}

async fn edit(
    caller: &Caller,
    arn: &str,
    change: impl Fn(&mut ScheduleGroup) -> Result<()>,
) -> Result<Json<Value>> {
    let name = name_in(caller, arn)?;
    let edit = |account: &mut Account| {
        let mut group = find(account, name)?;
        change(&mut group)?;
        account.put_resource(name, group);
        Ok(Json(json!({})))
    };
    caller.edit(edit).await
}

fn describe(caller: &Caller, name: &str, group: &ScheduleGroup) -> Value {
    let created = seconds(group.created_unix_ms);
    json!({
        "Arn": arn(caller, name),
        "Name": name,
        "State": "ACTIVE",
        "CreationDate": created,
        "LastModificationDate": created,
    })
}

fn arn(caller: &Caller, name: &str) -> String {
    model::schedule_group_arn(caller.region(), caller.id, name)
}

fn name_in<'a>(caller: &Caller, group_arn: &'a str) -> Result<&'a str> {
    let name = group_arn.strip_prefix(&arn(caller, ""));
    name.ok_or_else(|| invalid(format!("{group_arn} is not a schedule group of this account.")))
}
