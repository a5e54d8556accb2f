//! The calls about what starts functions without an invoke. Dispatchers act on them, from the catalog.

pub mod autoscaling;
mod bookings;
pub mod declared;
mod demand;
mod groups;
pub mod mappings;
mod overview;
mod room;
pub mod rules;
mod scheduler;
mod seats;
mod timers;

pub use room::check_seats;
pub use seats::Seats;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use event_log::{Action, Inquiry};
use model::{Destination, FunctionName, TriggerStatus};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::in_range;
use crate::{Control, Routes};

const PAGE: usize = 100;

pub fn routes() -> Routes {
    Routes::new()
        .merge(declared::routes())
        .merge(groups::routes())
        .merge(mappings::routes())
        .merge(overview::routes())
        .merge(scheduler::routes())
}

pub fn start_upkeep(control: &Arc<Control>) {
    tokio::spawn(bookings::take_due_actions(control.clone()));
    tokio::spawn(scheduler::delete_completed(control.clone()));
}

/// From the dispatcher that has the tenant's shard. `keys` are those of the account's resources.
async fn statuses(caller: &Caller, keys: Vec<String>) -> Option<Vec<TriggerStatus>> {
    if keys.is_empty() {
        return Some(Vec::new());
    }
    let _turn = caller.locks.asking_dispatcher.lock().await;
    let inquiry = Inquiry { tenant: caller.id, action: Action::Triggers(keys) };
    Some(caller.control.dispatchers.inquire(&inquiry).await.ok()?.triggers)
}

fn invalid(message: impl std::fmt::Display) -> Error {
    Error::new(StatusCode::BAD_REQUEST, "ValidationException", message)
}

/// In AWS's JSON protocol, which has no 404.
fn json_1_1(answer: Result<Value>) -> Result<Response> {
    let answer = answer.map_err(|mut error| {
        if error.status == StatusCode::NOT_FOUND {
            error.status = StatusCode::BAD_REQUEST;
        }
        error
    })?;
    Ok(([(CONTENT_TYPE, "application/x-amz-json-1.1")], without_nulls(answer).to_string()).into_response())
}

/// The fields of a request that its type does not name.
#[derive(Default, Deserialize)]
struct Others(BTreeMap<String, Value>);

impl Others {
    /// Tools send empty values for settings that were left out, and those pass.
    fn refuse(&self, within: &str) -> Result<()> {
        fn is_empty(value: &Value) -> bool {
            match value {
                Value::Null | Value::Bool(false) => true,
                Value::String(text) => text.is_empty(),
                Value::Array(items) => items.is_empty(),
                Value::Object(fields) => fields.values().all(is_empty),
                _ => false,
            }
        }
        let set = self.0.iter().find(|(_, value)| !is_empty(value));
        set.map_or(Ok(()), |(field, _)| Err(Error::unsupported(format!("{field} in {within}"))))
    }
}

fn check_name(field: &str, name: &str) -> Result<()> {
    if !model::is_name(&name.replace('.', "-"), 64) {
        return Err(Error::malformed(field, "be 1 to 64 letters, digits, '.', '-' and '_'"));
    }
    Ok(())
}

/// One of the caller's own functions, which need not exist yet.
fn function_of(caller: &Caller, arn: &str) -> Result<Destination> {
    let named = FunctionName::parse(arn)
        .ok_or_else(|| Error::unsupported(format!("targets other than functions, such as '{arn}'")))?;
    if named.tenant.is_some_and(|it| it != caller.id) || named.region.is_some_and(|it| it != caller.region())
    {
        return Err(invalid(format!("{arn} is not a function of this account in {}.", caller.region())));
    }
    Ok(Destination { function: named.name.to_owned(), qualifier: named.qualifier })
}

fn function_arn(caller: &Caller, function: &Destination) -> String {
    model::function_arn(caller.region(), caller.id, &function.function, function.qualifier.as_ref())
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tag {
    key: String,
    value: String,
}

impl Tag {
    fn list(tags: &BTreeMap<String, String>) -> Vec<Self> {
        tags.iter().map(|(key, value)| Self { key: key.clone(), value: value.clone() }).collect()
    }
}

fn add_tags(tags: &mut BTreeMap<String, String>, more: &[Tag]) -> Result<()> {
    model::add_tags(tags, more.iter().map(|tag| (tag.key.clone(), tag.value.clone())))
}

fn describe_tags(tags: &BTreeMap<String, String>) -> Value {
    json!({ "Tags": Value::from_iter(tags.iter().map(|(key, value)| json!({ "Key": key, "Value": value }))) })
}

/// One page of `items`, which come in the order of their keys. The token is the last key given.
fn page<K: AsRef<str>, T>(
    field: &str,
    (token, limit): (&Option<String>, Option<usize>),
    items: impl Iterator<Item = (K, T)>,
    describe: impl Fn(&str, T) -> Value,
) -> Result<Value> {
    let limit = in_range("maxResults", limit.unwrap_or(PAGE), 1..=PAGE)?;
    let mut rest = items.filter(|(key, _)| Some(key.as_ref()) > token.as_deref());
    let describe = |(key, item): (K, T)| (describe(key.as_ref(), item), key);
    let (listed, mut keys): (Vec<_>, Vec<_>) = rest.by_ref().take(limit).map(describe).unzip();
    let next = rest.next().and(keys.pop());
    Ok(without_nulls(json!({ field: listed, "NextToken": next.as_ref().map(K::as_ref) })))
}

/// AWS leaves out what is not set.
fn without_nulls(value: Value) -> Value {
    match value {
        Value::Object(fields) => {
            let set = fields.into_iter().filter(|(_, value)| !value.is_null());
            set.map(|(name, value)| (name, without_nulls(value))).collect()
        }
        Value::Array(items) => items.into_iter().map(without_nulls).collect(),
        other => other,
    }
}

/// As AWS's JSON protocols write a time.
fn seconds(unix_ms: u64) -> f64 {
    unix_ms as f64 / 1000.0
}

fn milliseconds(field: &str, unix_s: Option<f64>) -> Result<Option<u64>> {
    const YEAR_3000: f64 = 32_503_680_000.0;
    unix_s.map(|time| Ok((in_range(field, time, 0.0..=YEAR_3000)? * 1000.0).round() as u64)).transpose()
}
