//! Responses that are sent while their handlers are still writing them.

pub mod event_stream;

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use invoker::{Credit, Part, ResponseStream};
use lease::window::WINDOW_BYTES;
use model::{ApiError, Ending, Outcome, RequestId, Target};

use crate::admission::Holder;
use crate::body::Upload;
use crate::invoke::{Order, log_failure};

/// What a stream is charged for as long as it lasts: its window, and as much again for a prelude, an error and framing.
pub const STREAM_BYTES: usize = 2 * WINDOW_BYTES;

/// Reserves a stream's memory before the run, so that a tenant who has too many gets 503 rather than broken streams.
pub fn open(order: &mut Order, upload: &mut Upload) -> Result<ResponseStream, ApiError> {
    let held = upload.hold(STREAM_BYTES + order.invocation.payload.len());
    held.map_err(|refusal| crate::invoke::counted(&order.target, refusal))?;
    let (sender, stream) = invoker::response_stream(&order.target, order.arrived);
    order.invocation.accepts_stream = true;
    order.stream = Some(Box::new(sender));
    Ok(stream)
}

#[derive(Clone, Copy)]
pub enum Framing {
    /// InvokeWithResponseStream's, whose last event says how the run ended.
    EventStream,
    /// A function URL's, which has no way to report a failure but to break off.
    Raw,
}

pub struct StreamBody {
    /// `None` after the end.
    stream: Option<ResponseStream>,
    framing: Framing,
    request_id: RequestId,
    target: Target,
    pub tenant: Holder,
    /// How the run ended, once all of the stream has been read.
    pub ending: Option<Ending>,
}

impl StreamBody {
    pub fn new(stream: ResponseStream, framing: Framing, order: &Order) -> Box<Self> {
        Box::new(Self {
            stream: Some(stream),
            framing,
            request_id: order.invocation.request_id,
            target: order.target.clone(),
            tenant: order.holder(),
            ending: None,
        })
    }

    /// See [`ResponseStream::run_ended`].
    pub fn run_ended(&self) -> Option<impl Future<Output = ()> + use<>> {
        self.stream.as_ref().map(ResponseStream::run_ended)
    }

    /// An error makes the server reset an HTTP/2 stream, or close an HTTP/1.1 connection without the last chunk.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Option<io::Result<Bytes>>> {
        let Some(stream) = &mut self.stream else { return Poll::Ready(None) };
        Poll::Ready(match (ready!(stream.poll_next(context)), self.framing) {
            (Part::Chunk(chunk, credit), framing) => {
                let bytes =
                    if let Framing::Raw = framing { chunk } else { event_stream::payload_chunk(&chunk) };
                Some(Ok(Bytes::from_owner(InFlight { bytes, _credit: credit })))
            }
            (Part::End(outcome), framing) => {
                (self.stream, self.ending) = (None, Some(outcome.ending));
                count_ending(&outcome);
                if outcome.ending == Ending::PlatformError {
                    log_failure(self.request_id, &self.target, &String::from_utf8_lossy(&outcome.payload));
                }
                match (framing, outcome.ending) {
                    (Framing::EventStream, _) => Some(Ok(event_stream::invoke_complete(&outcome))),
                    (Framing::Raw, Ending::Success) => None,
                    (Framing::Raw, _) => Some(Err(io::Error::other("the run failed in mid-stream"))),
                }
            }
        })
    }

    /// Collects raw bytes until `is_enough` says so or the stream ends. `None` if the run fails, or they pass `limit`.
    pub async fn read_until(
        &mut self,
        limit: usize,
        mut is_enough: impl FnMut(&[u8]) -> bool,
    ) -> Option<Bytes> {
        let mut bytes = BytesMut::new();
        while !is_enough(&bytes) {
            let Some(chunk) = poll_fn(|context| self.poll_next(context)).await else { break };
            bytes.extend_from_slice(&chunk.ok().filter(|_| bytes.len() <= limit)?);
        }
        Some(bytes.freeze())
    }

    /// Drops the rest of the stream.
    pub async fn discard(&mut self) {
        while poll_fn(|context| self.poll_next(context)).await.is_some() {}
    }
}

/// The server drops a chunk when it has written it, so its own buffers count towards the window too.
struct InFlight {
    bytes: Bytes,
    _credit: Credit,
}

impl AsRef<[u8]> for InFlight {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn count_ending(outcome: &Outcome) {
    let ending = match outcome.ending {
        Ending::Success => "success",
        Ending::FunctionError => "function_error",
        Ending::PlatformError => "platform_error",
    };
    metrics::counter!("lanternfish_frontend_invokes_total", "ending" => ending).increment(1);
}
