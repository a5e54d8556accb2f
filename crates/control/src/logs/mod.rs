//! Reading functions' logs: by our own route here, and by CloudWatch Logs' calls in [`cloudwatch`].
//!
//! Logs go by a function's name, and outlive the function.

pub mod cloudwatch;
pub mod groups;
mod membership;

use std::str::FromStr;

use axum::Json;
use axum::routing::get;
use function_logs::{LogPage, LogPattern, LogQuery, LogStreamSpan, StoredLine};
use model::{Account, RequestId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Routes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{Path, Query, no_longer_than, plain_name};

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
    /// Plain text to find in a message, a level or a request's ID, in any case.
    #[serde(default)]
    search: String,
    /// Whether the read starts with the last page, and goes back.
    #[serde(default)]
    newest: bool,
    /// Whether to include START, END and REPORT.
    #[serde(default)]
    reports: bool,
    limit: Option<usize>,
    next: Option<String>,
    /// For following: the `arrived` of the first page of the last read, or empty.
    arrived_since: Option<String>,
}

async fn lines(
    caller: Caller,
    Path(function): Path<String>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Value>> {
    let query = LogQuery {
        function,
        from_ms: wanted.from,
        until_ms: wanted.until,
        request_id: wanted.request_id,
        pattern: pattern(&wanted.pattern)?,
        with_reports: wanted.reports,
        limit: wanted.limit,
        search: no_longer_than("search", &wanted.search, 1024)?,
        is_backward: wanted.newest,
        cursor: wanted.next.as_deref().map(cursor).transpose()?,
        arrived_since: wanted
            .arrived_since
            .as_deref()
            .filter(|it| !it.is_empty())
            .map(cursor)
            .transpose()?
            .unwrap_or_default(),
        ..LogQuery::default()
    };
    let page = read_page(&caller, None, query).await?;
    let describe = |StoredLine { id, line }| {
        json!({
            "id": id,
            "time": model::log_time(line.unix_ms),
            "unix_ms": line.unix_ms,
            "request_id": line.request_id,
            "level": line.level,
            "message": line.message,
        })
    };
    let lines: Vec<_> = page.lines.into_iter().map(describe).collect();
    let (next, arrived) = (page.next.map(|it| it.to_string()), page.arrived.to_string());
    Ok(Json(json!({ "lines": lines, "next": next, "arrived": arrived })))
}

fn pattern(text: &str) -> Result<String> {
    no_longer_than("filterPattern", text, 1024)?.parse::<LogPattern>().map_err(Error::invalid)?;
    Ok(text.into())
}

fn cursor<T: FromStr>(token: &str) -> Result<T> {
    token.parse().map_err(|_| Error::invalid("The token for the next page is not valid"))
}

/// For all of a group's lines that the key may see. `None` if no function has written to it.
async fn query_of(caller: &Caller, group: &str) -> Result<Option<LogQuery>> {
    let account = caller.recent_account(|subject| caller.is(subject)).await?;
    let functions = membership::functions_of(&account, group)?;
    let mut covered = functions.iter().filter(|function| crate::access::covers(function));
    Ok(covered.next().or(functions.first()).map(|first| LogQuery {
        function: first.to_string(),
        also: covered.map(|function| (function.to_string(), Default::default())).collect(),
        with_reports: true,
        ..LogQuery::default()
    }))
}

async fn read_page(caller: &Caller, group: Option<&str>, query: LogQuery) -> Result<LogPage> {
    let query = in_own_log(caller, group, query).await?;
    read(caller, group, &query, caller.control.logs.read(query.clone()), |page| page.lines.is_empty()).await
}

async fn read_streams(caller: &Caller, group: &str, query: LogQuery) -> Result<Vec<LogStreamSpan>> {
    let query = in_own_log(caller, Some(group), query).await?;
    read(caller, Some(group), &query, caller.control.logs.streams(query.clone()), Vec::is_empty).await
}

async fn in_own_log(caller: &Caller, group: Option<&str>, mut query: LogQuery) -> Result<LogQuery> {
    plain_name("functionName", &query.function, 64)?;
    crate::access::check_function(&query.function)?;
    // A client that follows a log must not cancel slow changes.
    let account = caller.recent_account(|_| false).await?;
    membership::restrict(&mut query, &account, group);
    Ok(LogQuery { log: account.tenant.log, ..query })
}

/// Runs a scan, when no other of this tenant's is running.
async fn read<T>(
    caller: &Caller,
    group: Option<&str>,
    query: &LogQuery,
    scan: impl Future<Output = anyhow::Result<T>>,
    is_empty: fn(&T) -> bool,
) -> Result<T> {
    let _turn = caller.locks.reading_logs.lock().await;
    caller.check_key().await?;
    let found = scan.await.map_err(|cause| Error::unavailable(cause.to_string()))?;
    // No lines and no function is most likely a misspelt name.
    if is_empty(&found) && query.cursor.is_none() && !exists(caller, group, &query.function).await? {
        let (log, function) = (query.log, query.function.clone());
        let (groups, also) = (query.groups.clone(), query.also.clone());
        let any_line = LogQuery {
            log,
            function,
            groups,
            also,
            with_reports: true,
            limit: Some(1),
            ..LogQuery::default()
        };
        if caller.control.logs.read(any_line).await.is_ok_and(|page| page.lines.is_empty()) {
            return Err(Error::not_found(format!("Function not found: {}", query.function)));
        }
    }
    Ok(found)
}

/// Asks etcd only before it says no, so that logs can be read while etcd is down.
async fn exists(caller: &Caller, group: Option<&str>, function: &str) -> Result<bool> {
    let has_it = |account: &Account| {
        account.functions.contains_key(function)
            || group.is_some_and(|it| groups::is_created(account, groups::name_in(it)))
    };
    let is_known = caller.account_in(&caller.control.mirror.catalog()).is_ok_and(|account| has_it(account));
    Ok(is_known || has_it(&*caller.account().await?))
}
