//! The record that a destination gets when an event has ended, in Lambda's format.

use model::{
    Answer, Cause, Destination, Ending, Event, EventPolicy, FunctionId, Qualifier, RequestId, Target, limits,
};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

/// Stands for a destination that did not exist when its record was made. No function has this ID.
pub const NO_FUNCTION: FunctionId = FunctionId(0);

/// How an event ended.
pub struct Report<'a> {
    pub failure: Option<Cause>,
    pub runs: u8,
    pub answer: Option<&'a Answer>,
}

/// The payloads are embedded as text. Parsing them would round large integers and some decimals.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Record {
    version: &'static str,
    timestamp: String,
    request_context: Value,
    request_payload: Box<RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    response_context: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    response_payload: Option<Box<RawValue>>,
}

impl Report<'_> {
    /// An event that carries the record, if the policy has a destination for it. It has no function ID yet.
    pub fn for_destination(
        &self,
        event: &Event,
        policy: &EventPolicy,
        region: &str,
        now_ms: u64,
    ) -> Option<Event> {
        let destination = if self.failure.is_some() { &policy.on_failure } else { &policy.on_success };
        let Destination { function, qualifier } = destination.clone()?;
        Some(Event {
            id: RequestId::random(),
            target: Target { tenant: event.target.tenant, function, qualifier },
            function_id: Some(NO_FUNCTION),
            accepted_unix_ms: now_ms,
            trace: event.trace.clone(),
            hops: event.hops.saturating_add(1),
            payload: serde_json::to_vec(&self.record(event, region)).expect("it is JSON").into(),
        })
    }

    fn record(&self, event: &Event, region: &str) -> Record {
        let Target { tenant, function, qualifier } = &event.target;
        let qualifier = qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let response_context = |Answer { version, outcome }: &Answer| {
            let mut context = json!({ "statusCode": 200, "executedVersion": version.to_string() });
            if outcome.ending != Ending::Success {
                context["functionError"] = json!("Unhandled");
            }
            context
        };
        Record {
            version: "1.0",
            timestamp: format!("{:.3}", jiff::Timestamp::now()),
            request_context: json!({
                "requestId": event.id,
                "functionArn": model::function_arn(region, *tenant, function, Some(qualifier)),
                "condition": self.failure.map_or(json!("Success"), |cause| json!(cause)),
                "approximateInvokeCount": self.runs,
            }),
            request_payload: embed(&event.payload),
            response_context: self.answer.map(response_context),
            response_payload: self.answer.map(|answer| embed(&answer.outcome.payload)),
        }
    }
}

/// JSON is kept byte for byte, and anything else becomes a string. Records nest as destinations chain, so a
/// payload that is too large for an event is left out.
fn embed(payload: &[u8]) -> Box<RawValue> {
    let fits = |bytes: usize| bytes <= limits::ASYNC_REQUEST_BYTES;
    let raw = |value: Value| to_raw_value(&value).expect("it is JSON");
    let as_text =
        || raw(if payload.is_empty() { Value::Null } else { json!(String::from_utf8_lossy(payload)) });
    let embedded = fits(payload.len()).then(|| serde_json::from_slice(payload).unwrap_or_else(|_| as_text()));
    let embedded = embedded.filter(|embedded| fits(embedded.get().len()));
    embedded.unwrap_or_else(|| raw(json!({ "omittedBytes": payload.len() })))
}

#[test]
fn json_is_embedded_byte_for_byte_and_nothing_grows_past_the_limit() {
    let exact = r#"{"z": 123456789012345678901234567890, "a": [1.10, 1e400, -0, "\ud800"], "z": 2}"#;

    assert_eq!(embed(exact.as_bytes()).get(), exact);
    assert_eq!(embed(b"").get(), "null");
    assert_eq!(embed(b"not\njson").get(), r#""not\njson""#);
    assert_eq!(embed(&[0xff; 500_000]).get(), r#"{"omittedBytes":500000}"#);
}
