//! Keeps the body of a call from holding up other calls, or its own answer.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{ConnectInfo, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::error::Result;
use crate::liveness::Connection;
use crate::request::{self, BODY_BYTES};

/// A front-end has all of a body before it sends any, so a gap this long means that it is paused or gone.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a front-end that has stalled already. Its other uploads would each keep their turn for the longer time.
const REPEATED_STALL_TIMEOUT: Duration = Duration::from_millis(250);

/// The front-ends that have made no call since one of their bodies stalled.
#[derive(Clone, Default)]
pub struct StalledFrontEnds(Arc<Mutex<BTreeSet<String>>>);

impl StalledFrontEnds {
    fn with<T>(&self, work: impl FnOnce(&mut BTreeSet<String>) -> T) -> T {
        work(&mut self.0.lock().expect("nothing panics while it is held"))
    }
}

/// Gives up a body that stalls, and reads what the call has left of it. A front-end that is still writing when the
/// connection closes can't tell a refusal from a failure of this node.
pub async fn read_to_end(
    State(stalled): State<StalledFrontEnds>,
    ConnectInfo(Connection { frontend, .. }): ConnectInfo<Connection>,
    request: Request,
    next: Next,
) -> Result<Response> {
    stalled.with(|stalled| stalled.remove(&frontend));
    let (parts, body) = request.into_parts();
    let is_small = body.size_hint().upper().is_some_and(|bytes| bytes <= BODY_BYTES as u64);
    let reader = Arc::new(Reader { rest: body.into_data_stream().into(), frontend, stalled });
    let body = Body::from_stream(stream::unfold(reader.clone(), async |reader| {
        let piece = reader.next().await?;
        Some((piece, reader))
    }));
    // Only an upload's body is left for its turn. The others must be out of the way before the front-end can be asked
    // whether its client is still waiting.
    let response = async {
        let may_be_upload = !is_small && matches!(parts.method, Method::POST | Method::PUT);
        let body = if may_be_upload { body } else { request::read(body, BODY_BYTES).await?.into() };
        Ok(next.run(Request::from_parts(parts, body)).await)
    }
    .await;
    while let Some(Ok(_)) = reader.next().await {}
    response
}

struct Reader {
    rest: tokio::sync::Mutex<BodyDataStream>,
    frontend: String,
    stalled: StalledFrontEnds,
}

impl Reader {
    async fn next(&self) -> Option<std::io::Result<Bytes>> {
        let mut rest = self.rest.lock().await;
        let has_stalled = self.stalled.with(|stalled| stalled.contains(&self.frontend));
        match timeout(if has_stalled { REPEATED_STALL_TIMEOUT } else { STALL_TIMEOUT }, rest.next()).await {
            Ok(piece) => Some(piece?.map_err(std::io::Error::other)),
            Err(elapsed) => {
                tracing::warn!(frontend = self.frontend, "gave up a call whose body has stopped arriving");
                self.stalled.with(|stalled| stalled.insert(self.frontend.clone()));
                *rest = Body::empty().into_data_stream();
                Some(Err(elapsed.into()))
            }
        }
    }
}
