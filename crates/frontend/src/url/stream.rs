//! The head of a function URL's streamed response.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method, Response, StatusCode};

use super::event::{self, OCTET_STREAM};
use crate::streaming::StreamBody;

/// The content type by which a runtime says that its stream starts with a JSON prelude of status and headers.
const WITH_PRELUDE: &[u8] = b"application/vnd.awslambda.http-integration-response";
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

/// RFC 9110, sections 6.4.1 and 15.3.6.
fn has_body(method: &Method, status: StatusCode) -> bool {
    let is_tunnel = method == Method::CONNECT && status.is_success();
    !(method == Method::HEAD || is_tunnel || matches!(status.as_u16(), 204 | 205 | 304))
}

async fn read_head(content_type: Bytes, body: &mut StreamBody) -> Option<Response<Bytes>> {
    if content_type != WITH_PRELUDE {
        let content_type = HeaderValue::from_bytes(&content_type).ok().filter(|name| !name.is_empty());
        let response = Response::builder().header(CONTENT_TYPE, content_type.unwrap_or(OCTET_STREAM));
        return response.body(Bytes::new()).ok();
    }
    let mut searched = 0_usize;
    let has_prelude = |bytes: &[u8]| {
        let start = std::mem::replace(&mut searched, bytes.len()).saturating_sub(event::PRELUDE_END.len());
        memchr::memmem::find(&bytes[start..], &event::PRELUDE_END).is_some()
    };
    let start = body.read_until(MAX_PRELUDE_BYTES, has_prelude).await?;
    event::after_prelude(&start)?
}
