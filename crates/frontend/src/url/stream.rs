//! The head of a function URL's streamed response.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response};
use invoker::ResponseStream;

use super::event::{self, OCTET_STREAM};
use crate::streaming::{Framing, StreamBody};

/// The content type by which a runtime says that its stream starts with a JSON prelude of status and headers.
const WITH_PRELUDE: &[u8] = b"application/vnd.awslambda.http-integration-response";
const MAX_PRELUDE_BYTES: usize = 32 << 10;

/// The response holds whatever of the body came with the prelude. `None` if the run fails before that is complete,
/// or it is malformed.
pub async fn respond(
    content_type: Bytes,
    stream: ResponseStream,
) -> Option<(Response<Bytes>, Box<StreamBody>)> {
    let mut body = StreamBody::new(stream, Framing::Raw);
    if content_type != WITH_PRELUDE {
        let content_type = HeaderValue::from_bytes(&content_type).ok().filter(|name| !name.is_empty());
        let response = Response::builder().header(CONTENT_TYPE, content_type.unwrap_or(OCTET_STREAM));
        return Some((response.body(Bytes::new()).ok()?, body));
    }
    let mut searched = 0_usize;
    let has_prelude = |bytes: &[u8]| {
        let start = std::mem::replace(&mut searched, bytes.len()).saturating_sub(event::PRELUDE_END.len());
        memchr::memmem::find(&bytes[start..], &event::PRELUDE_END).is_some()
    };
    let start = body.read_until(MAX_PRELUDE_BYTES, has_prelude).await?;
    Some((event::after_prelude(&start)??, body))
}
