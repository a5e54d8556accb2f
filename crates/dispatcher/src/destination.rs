//! The record that a destination gets when an event has ended, in Lambda's format.

use event_log::MAX_EVENT_BYTES;
use model::{
    Answer, Cause, Destination, Ending, Event, EventPolicy, FunctionId, Qualifier, RequestId, Target, limits,
};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

/// Stands for a destination that did not exist when its record was made. No function has this ID.
pub const NO_FUNCTION: FunctionId = FunctionId(0);
/// The rest of an event is for the record's other fields.
const MAX_PAYLOADS_BYTES: usize = MAX_EVENT_BYTES - (4 << 10);
const _: () = assert!(limits::ASYNC_REQUEST_BYTES + limits::RESPONSE_BYTES < MAX_PAYLOADS_BYTES);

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
    /// An event that carries the record, if the policy has a destination for it, and whether that holds both payloads.
    /// It has no function ID yet.
    pub fn for_destination(
        &self,
        event: &Event,
        policy: &EventPolicy,
        region: &str,
        now_ms: u64,
    ) -> Option<(Event, bool)> {
        let destination = if self.failure.is_some() { &policy.on_failure } else { &policy.on_success };
        let Destination { function, qualifier } = destination.clone()?;
        let mut payloads = Embedding { room: MAX_PAYLOADS_BYTES, is_whole: true };
        let record = Event {
            id: RequestId::random(),
            target: Target { tenant: event.target.tenant, function, qualifier },
            function_id: Some(NO_FUNCTION),
            accepted_unix_ms: now_ms,
            trace: event.trace.clone(),
            hops: event.hops.saturating_add(1),
            payload: serde_json::to_vec(&self.record(event, region, &mut payloads))
                .expect("it is JSON")
                .into(),
        };
        Some((record, payloads.is_whole))
    }

    fn record(&self, event: &Event, region: &str, payloads: &mut Embedding) -> Record {
        let Target { tenant, function, qualifier } = &event.target;
        let qualifier = qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let response_context = |Answer { version, outcome }: &Answer| {
            let mut context = json!({ "statusCode": 200, "executedVersion": version.to_string() });
            if outcome.ending != Ending::Success {
                context["functionError"] = json!("Unhandled");
            }
            context
        };
        // The response first, since a dead letter keeps only the request.
        let response_payload = self.answer.map(|answer| payloads.add(&answer.outcome.payload));
        Record {
            version: "1.0",
            timestamp: format!("{:.3}", jiff::Timestamp::now()),
            request_context: json!({
                "requestId": event.id,
                "functionArn": model::function_arn(region, *tenant, function, Some(qualifier)),
                "condition": self.failure.map_or(json!("Success"), |cause| json!(cause)),
                "approximateInvokeCount": self.runs,
            }),
            request_payload: payloads.add(&event.payload),
            response_context: self.answer.map(response_context),
            response_payload,
        }
    }
}

/// Records nest as destinations chain, so a payload may not fit.
struct Embedding {
    room: usize,
    is_whole: bool,
}

impl Embedding {
    /// JSON is kept byte for byte, and anything else becomes a string.
    fn add(&mut self, payload: &[u8]) -> Box<RawValue> {
        let raw = |value: Value| to_raw_value(&value).expect("it is JSON");
        let as_text =
            |_| raw(if payload.is_empty() { Value::Null } else { json!(String::from_utf8_lossy(payload)) });
        let embedded: Box<RawValue> = serde_json::from_slice(payload).unwrap_or_else(as_text);
        if let Some(room) = self.room.checked_sub(embedded.get().len()) {
            self.room = room;
            return embedded;
        }
        self.is_whole = false;
        raw(json!({ "omittedBytes": payload.len() }))
    }
}

#[test]
fn json_is_embedded_byte_for_byte_and_what_does_not_fit_is_told_of() {
    let exact = r#"{"z": 123456789012345678901234567890, "a": [1.10, 1e400, -0, "\ud800"], "z": 2}"#;
    let mut payloads = Embedding { room: 1 << 20, is_whole: true };

    assert_eq!(payloads.add(exact.as_bytes()).get(), exact);
    assert_eq!(payloads.add(b"").get(), "null");
    assert_eq!(payloads.add(b"not\njson").get(), r#""not\njson""#);
    assert!(payloads.is_whole);
    assert_eq!(payloads.add(&[0xff; 500_000]).get(), r#"{"omittedBytes":500000}"#);
    assert!(!payloads.is_whole);
}
