//! The calls of CloudWatch Logs that read lines. Each sandbox is a stream of its function's [group](groups).

use axum::Json;
use axum::response::{IntoResponse, Response};
use function_logs::{LogQuery, LogStreamSpan, StoredLine};
use model::{LogLine, is_stream_name, stream_name};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{cursor, groups, pattern, query_of, read_page, read_streams};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{in_range, parse};
use crate::services::Call;

const MAX_LISTED: usize = 50;
const MAX_NAMED_STREAMS: usize = 100;

pub async fn serve(Call { caller, operation, body, .. }: Call) -> Result<Response> {
    let caller = &caller;
    let answer = async {
        match operation.as_str() {
            "FilterLogEvents" => filter_events(caller, parse(&body)?).await,
            "GetLogEvents" => get_events(caller, parse(&body)?).await,
            "DescribeLogGroups" => describe_groups(caller, parse(&body)?).await,
            "DescribeLogStreams" => describe_streams(caller, parse(&body)?).await,
            _ => groups::serve(caller, &operation, &body).await,
        }
    };
    answer.await.map(|answer| Json(answer).into_response()).map_err(rename_bad_input)
}

/// The four calls have most of their fields in common.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Request {
    #[serde(alias = "logGroupIdentifier")]
    log_group_name: String,
    log_group_name_prefix: String,
    log_group_name_pattern: String,
    log_group_identifiers: Vec<String>,
    log_group_class: Option<String>,
    log_stream_name: Option<String>,
    log_stream_names: Vec<String>,
    log_stream_name_prefix: Option<String>,
    start_time: Option<u64>,
    end_time: Option<u64>,
    filter_pattern: String,
    start_from_head: Option<bool>,
    order_by: String,
    descending: bool,
    limit: Option<usize>,
    next_token: Option<String>,
}

impl Request {
    /// `None` if no function has written to the group.
    async fn query(&self, caller: &Caller) -> Result<Option<LogQuery>> {
        let whole_group = query_of(caller, &self.log_group_name).await?;
        in_range("logStreamNames", self.log_stream_names.len(), 0..=MAX_NAMED_STREAMS)?;
        let names = || self.log_stream_names.iter().chain(&self.log_stream_name);
        // A request's ID may stand in for a stream's name.
        let request_id = match Vec::from_iter(names().chain(&self.log_stream_name_prefix))[..] {
            [only] => only.parse().ok(),
            _ => None,
        };
        // A whole name is a prefix of no other, and no name has a colon.
        let exactly = |name: &String| if is_stream_name(name) { name.clone() } else { format!("{name}:") };
        let mut streams = Vec::from_iter(names().map(exactly).chain(self.log_stream_name_prefix.clone()));
        streams.retain(|_| request_id.is_none());
        let pattern = pattern(&self.filter_pattern)?;
        Ok(whole_group.map(|whole_group| LogQuery {
            from_ms: self.start_time,
            until_ms: self.end_time,
            request_id,
            streams,
            pattern,
            limit: self.limit,
            ..whole_group
        }))
    }

    /// A token's direction overrides `startFromHead`.
    fn set_direction(&self, query: &mut LogQuery, from_head_by_default: bool) -> Result<()> {
        let (token, from_head) =
            (self.next_token.as_deref(), self.start_from_head.unwrap_or(from_head_by_default));
        query.is_backward = token.map_or(!from_head, |token| token.starts_with("b/"));
        query.cursor = token.map(|token| cursor(token.trim_start_matches(['b', 'f', '/']))).transpose()?;
        Ok(())
    }

    /// One page of a sorted list. The token is the sort key of the last item, so it survives changes to the list.
    fn page(&self, field: &str, items: impl Iterator<Item = (String, Value)>) -> Result<Value> {
        let limit = in_range("limit", self.limit.unwrap_or(MAX_LISTED), 1..=MAX_LISTED)?;
        let is_past_token = |(key, _): &(String, Value)| {
            self.next_token
                .as_ref()
                .is_none_or(|token| if self.descending { key < token } else { key > token })
        };
        let mut rest = items.filter(is_past_token);
        let (mut keys, page): (Vec<_>, Vec<_>) = rest.by_ref().take(limit).unzip();
        let mut answer = json!({ field: page });
        if rest.next().is_some() {
            answer["nextToken"] = keys.pop().into();
        }
        Ok(answer)
    }
}

async fn filter_events(caller: &Caller, request: Request) -> Result<Value> {
    let Some(mut query) = request.query(caller).await? else { return Ok(json!({ "events": [] })) };
    request.set_direction(&mut query, true)?;
    let direction = if query.is_backward { "b/" } else { "" };
    let mut page = read_page(caller, Some(&request.log_group_name), query).await?;
    if !direction.is_empty() {
        page.lines.reverse();
    }
    let describe = |StoredLine { id, line }| {
        let mut event = describe_event(&line);
        event["eventId"] = Value::String(id);
        event["logStreamName"] = stream_name(line.stream).into();
        event
    };
    let mut answer = json!({ "events": page.lines.into_iter().map(describe).collect::<Vec<_>>() });
    if let Some(next) = page.next {
        answer["nextToken"] = format!("{direction}{next}").into();
    }
    Ok(answer)
}

/// Both tokens are always given. A client knows that it has reached an end when it gets its own token back.
async fn get_events(caller: &Caller, request: Request) -> Result<Value> {
    let name =
        request.log_stream_name.as_ref().ok_or_else(|| Error::malformed("logStreamName", "not be null"))?;
    let query =
        request.query(caller).await?.filter(|query| query.request_id.is_some() || is_stream_name(name));
    let mut query = query.ok_or_else(|| Error::not_found("The specified log stream does not exist."))?;
    // Unlike FilterLogEvents, this call leaves out the end of its range.
    query.until_ms = query.until_ms.map(|end| end.saturating_sub(1));
    request.set_direction(&mut query, false)?;
    let page = read_page(caller, Some(&request.log_group_name), query).await?;
    Ok(json!({
        "events": page.lines.iter().map(|stored| describe_event(&stored.line)).collect::<Vec<_>>(),
        "nextForwardToken": format!("f/{}", page.forward),
        "nextBackwardToken": format!("b/{}", page.backward),
    }))
}

fn describe_event(line: &LogLine) -> Value {
    json!({ "timestamp": line.unix_ms, "ingestionTime": line.unix_ms, "message": line.lambda_text() })
}

async fn describe_groups(caller: &Caller, request: Request) -> Result<Value> {
    in_range("logGroupIdentifiers", request.log_group_identifiers.len(), 0..=MAX_LISTED)?;
    let account = caller.account().await?;
    let is_wanted = |name: &String| {
        let named = &request.log_group_identifiers;
        (named.is_empty() || named.iter().any(|it| groups::name_in(it) == name))
            && name.starts_with(&request.log_group_name_prefix)
            && name.contains(&request.log_group_name_pattern)
    };
    let describe = |name: String| (name.clone(), groups::describe(caller, &account, &name));
    let has_class = |(_, group): &(_, Value)| {
        request.log_group_class.as_ref().is_none_or(|it| group["logGroupClass"] == *it)
    };
    request.page(
        "logGroups",
        groups::names(&account).into_iter().filter(is_wanted).map(describe).filter(has_class),
    )
}

async fn describe_streams(caller: &Caller, request: Request) -> Result<Value> {
    let Some(query) = request.query(caller).await? else { return Ok(json!({ "logStreams": [] })) };
    let group = groups::arn(caller, &request.log_group_name);
    let with_key = |span: LogStreamSpan| match (request.order_by.as_str(), stream_name(span.stream)) {
        ("LastEventTime", name) => (format!("{:020}/{name}", span.last_ms), span),
        (_, name) => (name, span),
    };
    let mut spans: Vec<_> =
        read_streams(caller, &request.log_group_name, query).await?.into_iter().map(with_key).collect();
    spans.sort_by(|(a, _), (b, _)| if request.descending { b.cmp(a) } else { a.cmp(b) });
    let describe = |(key, LogStreamSpan { stream, first_ms, last_ms })| {
        let name = stream_name(stream);
        let stream = json!({
            "logStreamName": name,
            "arn": format!("{group}:log-stream:{name}"),
            "creationTime": first_ms,
            "firstEventTimestamp": first_ms,
            "lastEventTimestamp": last_ms,
            "lastIngestionTime": last_ms,
            "storedBytes": 0,
        });
        (key, stream)
    };
    request.page("logStreams", spans.into_iter().map(describe))
}

/// Lambda has three names for bad input, and CloudWatch Logs has one.
fn rename_bad_input(mut error: Error) -> Error {
    if error.kind == "ValidationException" || error.kind.starts_with("Invalid") {
        error.kind = "InvalidParameterException";
    }
    if error.status == axum::http::StatusCode::CONFLICT {
        error.status = axum::http::StatusCode::BAD_REQUEST;
    }
    error
}
