//! Lambda's event source mappings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use event_log::{Action, Inquiry};
use model::{
    Account, BrokerAccess, Destination, KafkaTopic, Mapping, MappingSource, Qualifier, ResourceKind,
    SqsQueue, StartingPosition, TopicEnds, TriggerStatus,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Others, Tag, add_tags, function_arn, milliseconds, seconds, statuses, without_nulls};
use crate::caller::Caller;
use crate::error::{Error, Result, within_quota};
use crate::request::{Body, Paging, Path, Query, in_range, no_longer_than};
use crate::{Control, Routes};

/// Each holds connections and asks its broker often, whether or not it has messages.
const MAX_MAPPINGS: usize = 100;
const MAX_FILTERS: usize = 10;
const MAX_BROKERS: usize = 10;
const TOPIC_ENDS_TIMEOUT: Duration = Duration::from_secs(8);
const TOPIC_ENDS_RETRIES: usize = 12;
const TOPIC_ENDS_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than a poller's request for messages lasts.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_FAILURES: &str = "ReportBatchItemFailures";

pub fn routes() -> Routes {
    let all = get(list).post(create);
    Routes::new()
        .route("/2015-03-31/event-source-mappings", all.clone())
        .route("/2015-03-31/event-source-mappings/", all)
        .route("/2015-03-31/event-source-mappings/{uuid}", get(read).put(update).delete(delete))
}

/// What both a creation and an update may set.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Settings {
    function_name: Option<String>,
    enabled: Option<bool>,
    batch_size: Option<u32>,
    maximum_batching_window_in_seconds: Option<u32>,
    filter_criteria: Option<FilterCriteria>,
    function_response_types: Option<Vec<String>>,
    scaling_config: Option<Scaling>,
    source_access_configurations: Option<Vec<Access>>,
    self_managed_kafka_event_source_config: Option<KafkaConfig>,
    #[serde(flatten)]
    others: Others,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Creation {
    event_source_arn: Option<String>,
    self_managed_event_source: Option<SelfManaged>,
    #[serde(default)]
    topics: Vec<String>,
    starting_position: Option<String>,
    starting_position_timestamp: Option<f64>,
    #[serde(default)]
    tags: BTreeMap<String, String>,
    #[serde(flatten)]
    settings: Settings,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct FilterCriteria {
    filters: Option<Vec<Filter>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Filter {
    pattern: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Scaling {
    maximum_concurrency: Option<u32>,
}

#[derive(Deserialize)]
struct Access {
    #[serde(rename = "Type")]
    kind: String,
    #[serde(rename = "URI")]
    uri: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SelfManaged {
    endpoints: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct KafkaConfig {
    consumer_group_id: Option<String>,
    #[serde(flatten)]
    others: Others,
}

impl Creation {
    fn source(&self, uuid: &str, now: u64) -> Result<MappingSource> {
        let kafka = match (&self.event_source_arn, &self.self_managed_event_source) {
            (None, Some(kafka)) => kafka,
            (Some(arn), None) if arn.starts_with("arn:aws:sqs:") => {
                if !self.topics.is_empty()
                    || self.starting_position.is_some()
                    || self.starting_position_timestamp.is_some()
                {
                    return Err(Error::invalid("Topics and StartingPosition are not for SQS."));
                }
                let queue = SqsQueue::parse(arn)
                    .ok_or_else(|| Error::invalid(format!("{arn} is not a queue's ARN.")));
                return queue.map(MappingSource::Sqs);
            }
            (Some(arn), None) => {
                return Err(Error::unsupported(format!(
                    "sources other than SQS and self-managed Kafka, such as {arn}"
                )));
            }
            _ => return Err(Error::invalid("Give either an EventSourceArn or a SelfManagedEventSource.")),
        };
        let brokers = kafka.endpoints.get("KAFKA_BOOTSTRAP_SERVERS").cloned().unwrap_or_default();
        in_range("kafkaBootstrapServers.length", brokers.len(), 1..=MAX_BROKERS)?;
        let name = match &self.topics[..] {
            [name] if model::is_name(&name.replace('.', "-"), 249) => name.clone(),
            _ => {
                return Err(Error::malformed("topics", "have one name of letters, digits, '.', '-' and '_'"));
            }
        };
        let time = milliseconds("startingPositionTimestamp", self.starting_position_timestamp)?;
        let start = match (self.starting_position.as_deref(), time) {
            (Some("TRIM_HORIZON") | None, None) => StartingPosition::TrimHorizon,
            (Some("LATEST"), None) => StartingPosition::Latest(now),
            (Some("AT_TIMESTAMP"), Some(time)) => StartingPosition::AtTimestamp(time),
            _ => {
                return Err(Error::invalid(
                    "StartingPosition is TRIM_HORIZON, LATEST, or AT_TIMESTAMP with its time.",
                ));
            }
        };
        let group = self.settings.group().unwrap_or(uuid);
        Ok(MappingSource::Kafka(KafkaTopic {
            brokers,
            name,
            group: no_longer_than("consumerGroupId", group, 200)?,
            start,
            ends_at_creation: None,
            end_checksums: BTreeMap::new(),
            id_at_creation: None,
        }))
    }
}

impl Settings {
    fn group(&self) -> Option<&str> {
        self.self_managed_kafka_event_source_config
            .as_ref()?
            .consumer_group_id
            .as_deref()
            .filter(|it| !it.is_empty())
    }

    fn apply(&self, caller: &Caller, mapping: &mut Mapping) -> Result<()> {
        // These are what Kafka's mappings do anyway.
        let mut others = self.others.0.clone();
        for (field, default) in [
            ("MaximumRetryAttempts", -1),
            ("MaximumRecordAgeInSeconds", -1),
            ("ParallelizationFactor", 1),
            ("TumblingWindowInSeconds", 0),
        ] {
            others.retain(|name, value| name != field || *value != default);
        }
        Others(others).refuse("an event source mapping")?;
        self.self_managed_kafka_event_source_config
            .iter()
            .try_for_each(|it| it.others.refuse("a Kafka mapping"))?;
        if let Some(name) = &self.function_name {
            mapping.function = super::function_of(caller, name)?;
        }
        mapping.is_enabled = self.enabled.unwrap_or(mapping.is_enabled);
        mapping.batch_size =
            in_range("batchSize", self.batch_size.unwrap_or(mapping.batch_size), 1..=10_000)?;
        let window_s = self.maximum_batching_window_in_seconds.unwrap_or(mapping.window_s);
        mapping.window_s = in_range("maximumBatchingWindowInSeconds", window_s, 0..=300)?;
        mapping.has_default_window &= self.maximum_batching_window_in_seconds.is_none();
        if let Some(criteria) = &self.filter_criteria {
            let patterns =
                criteria.filters.iter().flatten().map(|it| no_longer_than("pattern", &it.pattern, 4096));
            mapping.filters = patterns.collect::<Result<_>>()?;
            in_range("filters.length", mapping.filters.len(), 0..=MAX_FILTERS)?;
            let filters = ::mappings::Filters::parse(&mapping.filters)
                .map_err(|error| Error::invalid(format!("{error:#}")))?;
            if matches!(mapping.source, MappingSource::Kafka(_)) && !filters.are_on_value_only() {
                return Err(Error::invalid("A Kafka mapping can filter only on value."));
            }
        }
        if let Some(types) = &self.function_response_types {
            if types.iter().any(|it| it != REPORT_FAILURES) {
                return Err(Error::malformed("functionResponseTypes", format!("be {REPORT_FAILURES}")));
            }
            mapping.reports_item_failures = !types.is_empty();
        }
        if let Some(Scaling { maximum_concurrency }) = self.scaling_config {
            mapping.max_concurrency =
                maximum_concurrency.map(|it| in_range("maximumConcurrency", it, 2..=1000)).transpose()?;
        }
        if let Some(configurations) = &self.source_access_configurations {
            mapping.access.clear();
            for Access { kind, uri } in configurations {
                let known: BrokerAccess = serde_json::from_value(json!(kind))
                    .map_err(|_| Error::unsupported(format!("{kind} in SourceAccessConfigurations")))?;
                if mapping.access.insert(known, no_longer_than("uri", uri, 600)?).is_some() {
                    return Err(Error::invalid(format!("SourceAccessConfigurations has {kind} twice.")));
                }
            }
        }
        mapping.modified_unix_ms = wire::unix_ms();
        self.check_source(mapping).map_err(Error::invalid)
    }

    fn check_source(&self, mapping: &Mapping) -> Result<(), &'static str> {
        Err(match &mapping.source {
            MappingSource::Sqs(queue)
                if queue.is_fifo() && (mapping.batch_size > 10 || mapping.window_s > 0) =>
            {
                "A FIFO queue's batches have at most 10 messages, and no window."
            }
            MappingSource::Sqs(_) if mapping.batch_size > 10 && mapping.window_s == 0 => {
                "Maximum batch window in seconds must be greater than 0 if maximum batch size is greater than 10."
            }
            MappingSource::Sqs(_) if self.group().is_some() => "A consumer group is only for Kafka.",
            MappingSource::Kafka(_) if mapping.max_concurrency.is_some() => {
                "ScalingConfig is only for SQS. A topic has one run at a time for each partition."
            }
            MappingSource::Kafka(topic) if self.group().is_some_and(|group| group != topic.group) => {
                "A mapping's consumer group can't be changed."
            }
            _ => return Ok(()),
        })
    }
}

async fn create(caller: Caller, Body(request): Body<Creation>) -> Result<(StatusCode, Json<Value>)> {
    let uuid = uuid::Uuid::new_v4().to_string();
    let source = request.source(&uuid, caller.control.store_clock.now())?;
    let name = request
        .settings
        .function_name
        .as_ref()
        .ok_or_else(|| Error::malformed("functionName", "not be null"))?;
    let mut mapping = Mapping {
        function: super::function_of(&caller, name)?,
        batch_size: if matches!(source, MappingSource::Sqs(_)) { 10 } else { 100 },
        has_default_window: matches!(source, MappingSource::Kafka(_)),
        source,
        access: BTreeMap::new(),
        is_enabled: true,
        window_s: 0,
        filters: Vec::new(),
        reports_item_failures: false,
        max_concurrency: None,
        tags: BTreeMap::new(),
        modified_unix_ms: 0,
    };
    request.settings.apply(&caller, &mut mapping)?;
    add_tags(&mut mapping.tags, &Tag::list(&request.tags))?;
    let add = |account: &mut Account, mapping: &Mapping| {
        put(&caller, account, &uuid, mapping)?;
        within_quota(account.resources::<Mapping>().count(), MAX_MAPPINGS, "event source mappings")
    };
    if let MappingSource::Kafka(topic @ KafkaTopic { start: StartingPosition::Latest(_), .. }) =
        &mapping.source
    {
        caller.rehearse(&[], |account| add(account, &mapping)).await?;
        let ends = topic_ends(&caller, &mapping).await?;
        mapping.source = MappingSource::Kafka(topic.clone().with_ends(&ends));
    }
    caller.edit(|account| add(account, &mapping)).await?;
    Ok((StatusCode::ACCEPTED, Json(describe(&caller, &uuid, &mapping, None))))
}

/// Only the brokers can tell which records came before the mapping, and only now.
async fn topic_ends(caller: &Caller, mapping: &Mapping) -> Result<TopicEnds> {
    let inquiry = Inquiry { tenant: caller.id, action: Action::TopicEnds(mapping.clone().into()) };
    let mut cause = None;
    let ask = async {
        // A topic that has just been made may have no leaders for a moment.
        for _ in 0..=TOPIC_ENDS_RETRIES {
            let turn = caller.locks.asking_dispatcher.lock().await;
            cause = Some(
                match caller.control.dispatchers.inquire(&inquiry).await.map(|reply| reply.topic_ends) {
                    Ok(Some(ends)) => return Some(ends),
                    Ok(None) => "they did not answer in time".into(),
                    Err(error) => format!("{error:#}"),
                },
            );
            drop(turn);
            sleep(TOPIC_ENDS_RETRY_INTERVAL).await;
        }
        None
    };
    let ends = timeout(TOPIC_ENDS_TIMEOUT, ask).await.ok().flatten();
    ends.ok_or_else(|| match cause {
        Some(cause) => Error::invalid(format!(
            "LATEST needs the brokers to say where the topic ends: {cause}. Try again once they can be reached, or start from \
             TRIM_HORIZON or AT_TIMESTAMP."
        )),
        None => Error::unavailable("No dispatcher could ask the brokers where the topic ends. Try again."),
    })
}

async fn update(
    caller: Caller,
    Path(uuid): Path<String>,
    Body(settings): Body<Settings>,
) -> Result<(StatusCode, Json<Value>)> {
    let edit = |account: &mut Account| {
        let mut mapping = find(account, &uuid)?.clone();
        settings.apply(&caller, &mut mapping)?;
        put(&caller, account, &uuid, &mapping)?;
        Ok(mapping)
    };
    let mapping = caller.edit(edit).await?;
    let key = queue_key(&uuid, &mapping).filter(|_| !mapping.is_enabled);
    let is_polling = may_be_polling(&caller, key.as_slice()).await;
    let status = is_polling.then(|| TriggerStatus { is_polling, ..TriggerStatus::default() });
    Ok((StatusCode::ACCEPTED, Json(describe(&caller, &uuid, &mapping, status))))
}

/// The keys of the SQS mappings that a change stops, by whatever means: their function's deletion, for one, or their secret's.
pub fn stopped_queues(old: &Account, new: &Account) -> Vec<String> {
    let is_polled = |account: &Account, uuid: &str| {
        account.resource(uuid).is_some_and(|mapping| ::mappings::is_polled(account, mapping))
    };
    let queues = old.resources::<Mapping>().filter_map(|(uuid, it)| Some((uuid, queue_key(uuid, it)?)));
    queues.filter(|(uuid, _)| !is_polled(new, uuid) && is_polled(old, uuid)).map(|(_, key)| key).collect()
}

/// A queue counts a receive even of a message that is given back, so none that is sent after the call may be taken.
/// It gives up if no dispatcher says in time that none will be.
pub async fn until_stopped(caller: &Caller, keys: &[String]) {
    let wait = async {
        while may_be_polling(caller, keys).await {
            sleep(STOP_CHECK_INTERVAL).await;
        }
    };
    _ = timeout(STOP_TIMEOUT, wait).await;
}

async fn may_be_polling(caller: &Caller, keys: &[String]) -> bool {
    let statuses = timeout(STOP_TIMEOUT, statuses(caller, keys.to_vec())).await.ok().flatten();
    statuses.is_none_or(|all| all.iter().any(|it| it.is_polling))
}

fn queue_key(uuid: &str, mapping: &Mapping) -> Option<String> {
    matches!(mapping.source, MappingSource::Sqs(_)).then(|| [Mapping::PREFIX, uuid].concat())
}

/// A mapping can always be switched off, even if its function or its secrets have gone.
fn put(caller: &Caller, account: &mut Account, uuid: &str, mapping: &Mapping) -> Result<()> {
    let is_as_before = |old: &Mapping| (&old.function, &old.access) == (&mapping.function, &mapping.access);
    if mapping.is_enabled || !account.resource(uuid).is_some_and(is_as_before) {
        let Destination { function, qualifier } = &mapping.function;
        let version = account
            .functions
            .get(function)
            .and_then(|it| it.resolve(qualifier.as_ref().unwrap_or(&Qualifier::LATEST), 0));
        if version.is_none() {
            return Err(Error::invalid(format!(
                "Function does not exist: {}",
                function_arn(caller, &mapping.function)
            )));
        }
        ::mappings::check_access(account, mapping).map_err(|error| Error::invalid(format!("{error:#}")))?;
    }
    let host = |it: &Mapping| it.access.get(&BrokerAccess::VirtualHost).cloned();
    let is_twin = |other: &Mapping| match (&other.source, &mapping.source) {
        (MappingSource::Kafka(theirs), MappingSource::Kafka(ours)) => {
            theirs.name == ours.name
                && (theirs.group == ours.group
                    || (other.function == mapping.function && theirs.brokers == ours.brokers))
        }
        (theirs, ours) => {
            theirs == ours && other.function == mapping.function && host(other) == host(mapping)
        }
    };
    if let Some((twin, _)) = account.resources().find(|(other, it)| *other != uuid && is_twin(it)) {
        return Err(Error::conflict(format!(
            "A mapping with this source, and this function or consumer group, already exists. Update or delete {twin}."
        )));
    }
    account.put_resource(uuid, mapping.clone());
    Ok(())
}

async fn read(caller: Caller, Path(uuid): Path<String>) -> Result<Json<Value>> {
    let account = caller.account().await?;
    let mapping = find(&account, &uuid)?;
    let status = statuses(&caller, vec![[Mapping::PREFIX, &uuid].concat()]).await.and_then(|mut it| it.pop());
    Ok(Json(describe(&caller, &uuid, mapping, status)))
}

async fn delete(caller: Caller, Path(uuid): Path<String>) -> Result<(StatusCode, Json<Value>)> {
    let edit = |account: &mut Account| {
        let mapping = find(account, &uuid)?.clone();
        account.remove_resource::<Mapping>(&uuid);
        Ok(mapping)
    };
    let mapping = caller.edit(edit).await?;
    let mut answer = describe(&caller, &uuid, &mapping, None);
    answer["State"] = "Deleting".into();
    Ok((StatusCode::ACCEPTED, Json(answer)))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Search {
    function_name: Option<String>,
    event_source_arn: Option<String>,
}

async fn list(
    caller: Caller,
    Query(search): Query<Search>,
    Query(paging): Query<Paging>,
) -> Result<Json<Value>> {
    let function = search.function_name.map(|name| super::function_of(&caller, &name)).transpose()?;
    let account = caller.account().await?;
    let mut found: Vec<_> = account.resources::<Mapping>().collect();
    found.retain(|(_, mapping)| {
        let has_arn =
            |arn: &String| matches!(&mapping.source, MappingSource::Sqs(queue) if queue.arn() == *arn);
        let has_function = |it: &Destination| {
            it.function == mapping.function.function && (it.qualifier.is_none() || *it == mapping.function)
        };
        search.event_source_arn.as_ref().is_none_or(has_arn) && function.as_ref().is_none_or(has_function)
    });
    let keys = found.iter().map(|(uuid, _)| [Mapping::PREFIX, uuid].concat()).collect();
    let mut statuses = statuses(&caller, keys).await.into_iter().flatten();
    let items = found.into_iter().map(|(uuid, mapping)| (uuid.to_owned(), (uuid, mapping, statuses.next())));
    paging
        .page("EventSourceMappings", items, |(uuid, mapping, status)| {
            describe(&caller, uuid, mapping, status)
        })
        .map(Json)
}

/// Lambda's calls about tags have one route, which takes a function's ARN or a mapping's.
pub async fn serve_tags(
    State(control): State<Arc<Control>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    let path = head.uri.path();
    if !(path.starts_with("/2017-03-31/tags/") && path.replace("%3A", ":").contains(":event-source-mapping:"))
    {
        return Ok(next.run(Request::from_parts(head, body)).await);
    }
    crate::access::require(|_| false)?;
    let Path(resource) = Path::<String>::from_request_parts(&mut head, &()).await?;
    let caller = Caller::from_request_parts(&mut head, &control).await?;
    let uuid = resource.strip_prefix(&arn(&caller, "")).unwrap_or(&resource);
    if head.method == Method::GET {
        return Ok(Json(json!({ "Tags": find(&*caller.account().await?, uuid)?.tags })).into_response());
    }
    let Query(query) = Query::<Vec<(String, String)>>::from_request_parts(&mut head, &()).await?;
    let Body(Tagging { tags }) = Body::from_request(Request::from_parts(head, body), &()).await?;
    let edit = |account: &mut Account| {
        let mut mapping = find(account, uuid)?.clone();
        mapping
            .tags
            .retain(|key, _| !query.iter().any(|(parameter, it)| parameter == "tagKeys" && it == key));
        add_tags(&mut mapping.tags, &Tag::list(&tags))?;
        account.put_resource(uuid, mapping);
        Ok(StatusCode::NO_CONTENT.into_response())
    };
    caller.edit(edit).await
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tagging {
    #[serde(default)]
    tags: BTreeMap<String, String>,
}

fn find<'a>(account: &'a Account, uuid: &str) -> Result<&'a Mapping> {
    account
        .resource(uuid)
        .ok_or_else(|| Error::not_found(format!("No event source mapping has the UUID {uuid}.")))
}

fn arn(caller: &Caller, uuid: &str) -> String {
    format!("arn:aws:lambda:{}:{}:event-source-mapping:{uuid}", caller.region(), caller.id)
}

fn describe(caller: &Caller, uuid: &str, mapping: &Mapping, status: Option<TriggerStatus>) -> Value {
    let state = match &status {
        _ if mapping.is_enabled => "Enabled",
        Some(status) if status.is_polling && matches!(mapping.source, MappingSource::Sqs(_)) => "Disabling",
        _ => "Disabled",
    };
    let result = status.map(|status| match status.last_error {
        Some((_, error)) if status.is_failing => format!("PROBLEM: {error}"),
        _ if status.last_run_unix_ms.is_some() => "OK".into(),
        _ => "No records processed".into(),
    });
    let filters: Vec<_> = mapping.filters.iter().map(|pattern| json!({ "Pattern": pattern })).collect();
    let access: Vec<_> =
        mapping.access.iter().map(|(kind, uri)| json!({ "Type": kind, "URI": uri })).collect();
    let mut answer = json!({
        "UUID": uuid,
        "EventSourceMappingArn": arn(caller, uuid),
        "FunctionArn": function_arn(caller, &mapping.function),
        "BatchSize": mapping.batch_size,
        "MaximumBatchingWindowInSeconds": mapping.window_s,
        "FilterCriteria": (!filters.is_empty()).then(|| json!({ "Filters": filters })),
        "FunctionResponseTypes": Vec::from_iter(mapping.reports_item_failures.then_some(REPORT_FAILURES)),
        "ScalingConfig": mapping.max_concurrency.map(|most| json!({ "MaximumConcurrency": most })),
        "SourceAccessConfigurations": (!access.is_empty()).then_some(access),
        "LastModified": seconds(mapping.modified_unix_ms),
        "LastProcessingResult": result,
        "State": state,
        "StateTransitionReason": "USER_INITIATED",
    });
    match &mapping.source {
        MappingSource::Sqs(queue) => answer["EventSourceArn"] = queue.arn().into(),
        MappingSource::Kafka(topic) => {
            let (position, time) = match topic.start {
                StartingPosition::TrimHorizon => ("TRIM_HORIZON", None),
                StartingPosition::Latest(_) => ("LATEST", None),
                StartingPosition::AtTimestamp(time) => ("AT_TIMESTAMP", Some(seconds(time))),
            };
            (answer["StartingPosition"], answer["StartingPositionTimestamp"]) =
                (position.into(), time.into());
            answer["Topics"] = json!([topic.name]);
            answer["SelfManagedEventSource"] =
                json!({ "Endpoints": { "KAFKA_BOOTSTRAP_SERVERS": topic.brokers } });
            answer["SelfManagedKafkaEventSourceConfig"] = json!({ "ConsumerGroupId": topic.group });
        }
    }
    without_nulls(answer)
}
