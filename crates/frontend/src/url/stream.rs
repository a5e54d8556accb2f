//! The head of a function URL's streamed response.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method, Response, StatusCode};
use model::limits;

use super::event::{self, OCTET_STREAM};
use crate::body::Upload;
use crate::streaming::{STREAM_BYTES, StreamBody};

/// The content type by which a runtime says that its stream starts with a JSON prelude of status and headers.
const WITH_PRELUDE: &[u8] = b"application/vnd.awslambda.http-integration-response";
/// A shell script's runtime that names no content type sends this one. It may have a prelude all the same.
const CURLS_DEFAULT: &[u8] = b"application/x-www-form-urlencoded";
const MAX_PRELUDE_BYTES: usize = 32 << 10;

/// Returns the response, with whatever of its body came with the prelude, and the rest of the body if it can have one.
/// `None` if the run fails before the response can be sent, or the prelude is malformed.
pub async fn respond(
    method: &Method,
    content_type: Bytes,
    mut body: Box<StreamBody>,
) -> Option<(Response<Bytes>, Option<Box<StreamBody>>)> {
    match read_head(content_type, &mut body).await {
        Some(response) if has_body(method, response.status()) => Some((response, Some(body))),
        // A response that is complete once its head is sent can't break off, so it must wait for the run to end.
        // Its client would also find the run's slot still taken.
        head => {
            let succeeded = body.discard().await;
            Some((head.filter(|_| succeeded)?.map(|_| Bytes::new()), None))
        }
    }
}

/// The response with all of its body. `None` if the run fails, or the body is too large for a result or for the memory.
pub async fn collect(
    head: Response<Bytes>,
    mut body: Box<StreamBody>,
    upload: &mut Upload<'_>,
) -> Option<Response<Bytes>> {
    let mut fits = true;
    let is_too_large = |rest: &[u8]| {
        let length = head.body().len() + rest.len();
        fits = length <= limits::RESPONSE_BYTES && upload.hold(STREAM_BYTES + length).is_ok();
        !fits
    };
    let rest = body.read_until(usize::MAX, is_too_large).await?;
    fits.then(|| head.map(|start| [start, rest].concat().into()))
}

/// RFC 9110, sections 6.4.1 and 15.3.6.
pub fn has_body(method: &Method, status: StatusCode) -> bool {
    let is_tunnel = method == Method::CONNECT && status.is_success();
    !(method == Method::HEAD || is_tunnel || matches!(status.as_u16(), 204 | 205 | 304))
}

async fn read_head(content_type: Bytes, body: &mut StreamBody) -> Option<Response<Bytes>> {
    if content_type != WITH_PRELUDE {
        return without_prelude(&content_type, Bytes::new());
    }
    let mut searched = 0_usize;
    let has_prelude = |bytes: &[u8]| {
        let start = std::mem::replace(&mut searched, bytes.len()).saturating_sub(event::PRELUDE_END.len());
        memchr::memmem::find(&bytes[start..], &event::PRELUDE_END).is_some()
    };
    let start = body.read_until(MAX_PRELUDE_BYTES, has_prelude).await?;
    event::after_prelude(&start)?
}

/// The response for a stream that the runtime has collected. `None` if its prelude is malformed.
pub fn collected(content_type: &[u8], bytes: Bytes) -> Option<Response<Bytes>> {
    match content_type {
        WITH_PRELUDE => event::after_prelude(&bytes)?,
        CURLS_DEFAULT if let Some(response) = event::after_prelude(&bytes) => response,
        _ => without_prelude(content_type, bytes),
    }
}

fn without_prelude(content_type: &[u8], body: Bytes) -> Option<Response<Bytes>> {
    let content_type = HeaderValue::from_bytes(content_type).ok().filter(|name| !name.is_empty());
    Response::builder().header(CONTENT_TYPE, content_type.unwrap_or(OCTET_STREAM)).body(body).ok()
}
