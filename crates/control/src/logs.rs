//! What handlers printed: by our own route, and by CloudWatch Logs' FilterLogEvents.
//!
//! Logs go by a function's name, and outlive the function.

use axum::Json;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use model::{Account, RequestId};
use serde::Deserialize;
use serde_json::{Value, json};
use store::nats::{LogPage, LogQuery, StoredLine};

use crate::Routes;
use crate::caller::Caller;
use crate::error::{Error, Result, unavailable};
use crate::request::{Path, Query, no_longer_than, parse, plain_name};

pub fn routes() -> Routes {
    Routes::new().route("/lanternfish/v1/functions/{function}/logs", get(lines))
}

#[derive(Deserialize)]
struct Wanted {
    from: Option<u64>,
    until: Option<u64>,
    request_id: Option<RequestId>,
    #[serde(default)]
    pattern: String,
    limit: Option<usize>,
    next: Option<String>,
}

async fn lines(
    caller: Caller,
    Path(function): Path<String>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Value>> {
    let page = read(&caller, &function, wanted).await?;
    let describe = |StoredLine { id, line }| {
        let time = jiff::Timestamp::from_millisecond(line.unix_ms as i64).unwrap_or_default();
        json!({
            "id": id,
            "time": format!("{time:.3}"),
            "unix_ms": line.unix_ms,
            "request_id": line.request_id,
            "message": line.message,
        })
    };
    let lines: Vec<_> = page.lines.into_iter().map(describe).collect();
    Ok(Json(json!({ "lines": lines, "next": page.next.map(|next| next.to_string()) })))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Filter {
    #[serde(default, alias = "logGroupIdentifier")]
    log_group_name: String,
    #[serde(default)]
    log_stream_names: Vec<RequestId>,
    log_stream_name_prefix: Option<RequestId>,
    start_time: Option<u64>,
    end_time: Option<u64>,
    #[serde(default)]
    filter_pattern: String,
    limit: Option<usize>,
    next_token: Option<String>,
}

/// A function's group is `/aws/lambda/NAME`, and each request is a stream, named by its ID.
pub async fn filter_log_events(caller: &Caller, body: &[u8]) -> Result<Response> {
    let mut filter: Filter = parse(body)?;
    let group = filter.log_group_name.split_once("/aws/lambda/").map(|(_, name)| name.trim_end_matches(":*"));
    let function = group.ok_or_else(|| Error::not_found("A function's log group is /aws/lambda/NAME"))?;
    if filter.log_stream_names.len() > 1 {
        return Err(Error::invalid("Name at most one log stream, which is a request ID"));
    }
    let wanted = Wanted {
        from: filter.start_time,
        until: filter.end_time,
        request_id: filter.log_stream_names.pop().or(filter.log_stream_name_prefix),
        pattern: filter.filter_pattern,
        limit: filter.limit,
        next: filter.next_token,
    };
    let page = read(caller, function, wanted).await?;
    let describe = |StoredLine { id, line }| {
        json!({
            "eventId": id,
            "logStreamName": line.request_id.map_or("none".to_owned(), |id| id.to_string()),
            "timestamp": line.unix_ms,
            "ingestionTime": line.unix_ms,
            "message": line.message,
        })
    };
    let mut answer = json!({ "events": page.lines.into_iter().map(describe).collect::<Vec<_>>() });
    if let Some(next) = page.next {
        answer["nextToken"] = next.to_string().into();
    }
    Ok(Json(answer).into_response())
}

async fn read(caller: &Caller, function: &str, wanted: Wanted) -> Result<LogPage> {
    plain_name("functionName", function, 64)?;
    let after = wanted.next.as_deref().map(str::parse).transpose();
    let query = LogQuery {
        log: caller.tenant().await?.log,
        function: function.to_owned(),
        from_ms: wanted.from,
        until_ms: wanted.until,
        request_id: wanted.request_id,
        pattern: no_longer_than("filterPattern", &wanted.pattern, 1024)?.parse().map_err(Error::invalid)?,
        limit: wanted.limit,
        after: after.map_err(|_| Error::invalid("The token for the next page is not valid"))?,
    };
    let _turn = caller.desk.reading_logs.lock().await;
    let page = caller.control.logs.read(&query).await;
    let page = page.map_err(|cause| unavailable("Too few log stores can be reached", &cause))?;
    // No lines and no function is most likely a misspelt name.
    if page.lines.is_empty() && !exists(caller, function).await? {
        return Err(Error::not_found(format!("Function not found: {function}")));
    }
    Ok(page)
}

/// Asks etcd only before it says no, so that logs can be read while etcd is down.
async fn exists(caller: &Caller, function: &str) -> Result<bool> {
    let has_it = |account: &Account| account.functions.contains_key(function);
    let is_known = caller.account_in(&caller.control.mirror.catalog()).is_ok_and(|account| has_it(account));
    Ok(is_known || has_it(&*caller.account().await?))
}
