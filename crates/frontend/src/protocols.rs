//! HTTP/1.1 and HTTP/2, between a connection's bytes and the [`Gateway`].

use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;

use futures::TryFutureExt;
use futures::future::{AbortHandle, Abortable};
use http::header::{CONNECTION, HeaderValue};
use http::{Request, Response, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use wire::Tasks;

use crate::admission::connections::Connection;
use crate::admission::reads::ScheduledSocket;
use crate::admission::refusal::linger;
use crate::admission::requests::RequestGuard;
use crate::body::{Download, Incoming};
use crate::gateway::Gateway;
use crate::url::FromHandler;

const MAX_HEADER_BYTES: usize = 32 << 10;
pub const MAX_HTTP1_HEADER_BYTES: usize = 2 * MAX_HEADER_BYTES;
const HTTP2_LIMITS: http2::Limits = http2::Limits {
    streams: 8192,
    header_bytes: MAX_HEADER_BYTES as u32,
    stream_window: 1 << 20,
    // More than a connection can have queued. Otherwise bodies would wait at the client, where we can't see how long.
    connection_window: 16 << 20,
};

pub struct Protocols {
    gateway: Rc<Gateway>,
    http1: http1::Builder,
    streams: Tasks,
    /// Those of [shared connections](Connection::is_shared), whose futures are of another type.
    abortable_streams: Tasks,
}

impl Protocols {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        let mut http1 = http1::Builder::new();
        http1.max_buf_size(MAX_HTTP1_HEADER_BYTES).header_read_timeout(None);
        Self { gateway, http1, streams: Tasks::default(), abortable_streams: Tasks::default() }
    }

    pub async fn converse(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
        connection: &Rc<Connection>,
    ) -> io::Result<()> {
        let mut socket = ScheduledSocket::new(socket, connection.clone());
        let is_http2 = tokio::select! {
            biased;
            is_http2 = socket.is_http2() => is_http2?,
            () = time_to_leave(connection) => return Ok(()),
        };
        if is_http2 {
            let accept = |request, responder| self.start_stream(connection, request, responder);
            let mut server = pin!(http2::Connection::new(socket, HTTP2_LIMITS, accept));
            return match serve(server.as_mut(), |server| server.get_mut().graceful_shutdown(), connection)
                .await
            {
                // We move no more bytes, but the client may still be reading.
                Err(_) if server.is_lingering() => server.await,
                ended => ended?,
            };
        }
        let service = service_fn(|request: Request<_>| {
            let (guard, connection) =
                (RequestGuard::new(connection.clone(), request.version()), connection.clone());
            let request = self.gateway.date(&connection, request.map(Incoming::Left));
            self.gateway.clone().serve(connection.clone(), request).map_ok(move |mut response| {
                count(guard, &response);
                if connection.is_leaving.get() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        });
        let server = self.http1.serve_connection(TokioIo::new(&mut socket), service);
        let ended = serve(pin!(server), |server| server.graceful_shutdown(), connection).await?;
        if ended.as_ref().is_err_and(hyper::Error::is_parse) {
            linger(socket).await?;
        }
        ended.map_err(io::Error::other)
    }

    fn start_stream(
        &self,
        connection: &Rc<Connection>,
        request: Request<http2::RequestBody>,
        responder: http2::Responder,
    ) {
        let guard = RequestGuard::new(connection.clone(), request.version());
        let (task, registration) = connection.is_shared().then(AbortHandle::new_pair).unzip();
        let (gateway, connection) = (self.gateway.clone(), connection.clone());
        let request = gateway.date(&connection, request.map(Incoming::Right));
        let answer = move || async move {
            let mut response = gateway.serve(connection, request).await?;
            count(guard, &response);
            if let Some(task) = task {
                response.body_mut().give_way_by(task);
            }
            io::Result::Ok(response)
        };
        match registration {
            Some(registration) => {
                self.abortable_streams.spawn(Abortable::new(responder.respond(answer), registration))
            }
            None => self.streams.spawn(responder.respond(answer)),
        }
    }
}

/// A handler's own 4xx is the result of an invoke that ran, and not a refusal.
fn count(guard: RequestGuard, response: &Response<Download>) {
    let is_from_handler = response.extensions().get::<FromHandler>().is_some();
    guard.answered(if is_from_handler { StatusCode::OK } else { response.status() });
}

async fn serve<S: Future>(
    mut server: Pin<&mut S>,
    shut_down: impl FnOnce(Pin<&mut S>),
    connection: &Connection,
) -> io::Result<S::Output> {
    tokio::select! {
        biased;
        ended = server.as_mut() => return Ok(ended),
        () = time_to_leave(connection) => shut_down(server.as_mut()),
    }
    tokio::select! {
        biased;
        ended = server => Ok(ended),
        () = connection.stalled() => Err(io::ErrorKind::TimedOut.into()),
    }
}

async fn time_to_leave(connection: &Connection) {
    tokio::select! {
        () = connection.idle_too_long() => {}
        () = connection.asked_to_close() => {}
    }
}
