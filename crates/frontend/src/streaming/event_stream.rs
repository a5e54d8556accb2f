//! Lambda's InvokeWithResponseStream, which answers in AWS's event stream encoding.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{BufMut, Bytes};
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response};
use model::{ApiError, Ending, Outcome};
use serde_json::json;

use super::{Framing, StreamBody};
use crate::body::Upload;
use crate::gateway::Received;
use crate::invoke::{self, EXECUTED_VERSION, Invokes, Order, off_thread_if_large};

const EVENT_STREAM: HeaderValue = HeaderValue::from_static("application/vnd.amazon.eventstream");
/// Of an error, only this much is passed on as its details.
const MAX_DETAILS_BYTES: usize = 16 << 10;

/// A handler that does not stream has its whole result sent as one chunk.
pub async fn serve(
    invokes: &Invokes,
    mut order: Order,
    upload: &mut Upload<'_>,
) -> Result<Received, ApiError> {
    let stream = super::open(&mut order, upload)?;
    let (answer, _) = invokes.run(&order).await.map_err(|error| invokes.not_run(&order, error))?;
    let mut response = Response::new(Bytes::new());
    response.headers_mut().insert(CONTENT_TYPE, EVENT_STREAM);
    response.headers_mut().insert(EXECUTED_VERSION, invoke::version_header(answer.version));
    let outcome = answer.outcome;
    if outcome.is_streaming {
        return Ok(Received::Streamed(response, StreamBody::new(stream, Framing::EventStream, &order)));
    }
    let result = if outcome.ending == Ending::Success { outcome.payload.clone() } else { Bytes::new() };
    let encode = move |result: Bytes| {
        let chunk = if result.is_empty() { result } else { payload_chunk(&result) };
        Bytes::from([chunk, invoke_complete(&outcome)].concat())
    };
    let unknown = |_| invoke_complete(&Outcome::unknown("Its result could not be encoded"));
    *response.body_mut() = off_thread_if_large(result, encode).await.unwrap_or_else(unknown);
    Ok(Received::Answered(response))
}

/// As [`invoke::result_dropped`].
pub fn result_dropped(response: Response<Bytes>) -> Response<Bytes> {
    response.map(|_| invoke_complete(&invoke::dropped_outcome()))
}

pub fn payload_chunk(payload: &[u8]) -> Bytes {
    message("PayloadChunk", "application/octet-stream", payload)
}

pub fn invoke_complete(outcome: &Outcome) -> Bytes {
    let mut event = json!({});
    if outcome.ending != Ending::Success {
        let details = &outcome.payload[..outcome.payload.len().min(MAX_DETAILS_BYTES)];
        let error: serde_json::Value = serde_json::from_slice(details).unwrap_or_default();
        // Clients take an empty code for success.
        let code = error["errorType"].as_str().filter(|code| !code.is_empty());
        event["ErrorCode"] = code.unwrap_or("Unhandled").into();
        event["ErrorDetails"] = String::from_utf8_lossy(details).into();
    }
    if let Some(tail) = &outcome.log_tail {
        event["LogResult"] = BASE64_STANDARD.encode(tail).into();
    }
    message("InvokeComplete", "application/json", event.to_string().as_bytes())
}

/// Two lengths and their checksum, the headers, the payload, and a checksum of it all.
fn message(event_type: &str, content_type: &str, payload: &[u8]) -> Bytes {
    const STRING_TYPE: u8 = 7;
    const FRAMING_BYTES: usize = 16;
    let mut headers = Vec::with_capacity(128);
    for (name, value) in
        [(":event-type", event_type), (":content-type", content_type), (":message-type", "event")]
    {
        headers.put_u8(name.len() as u8);
        headers.put_slice(name.as_bytes());
        headers.put_u8(STRING_TYPE);
        headers.put_u16(value.len() as u16);
        headers.put_slice(value.as_bytes());
    }
    let length = FRAMING_BYTES + headers.len() + payload.len();
    let mut message = Vec::with_capacity(length);
    message.put_u32(length as u32);
    message.put_u32(headers.len() as u32);
    message.put_u32(crc32fast::hash(&message));
    message.put_slice(&headers);
    message.put_slice(payload);
    message.put_u32(crc32fast::hash(&message));
    message.into()
}
