//! The second stage: backpressure. A client's bytes reach the HTTP server only when the thread has time for them.
//!
//! Refusing a request that has been parsed costs half as much as serving it, so a thread can't refuse its way out of
//! a large overload. Not reading costs nothing.
//!
//! - An HTTP/2 connection takes a turn for each batch of requests, as the tenant that last signed one on it. If its
//!   bytes have waited too long, all its unread requests are refused at once with a GOAWAY, as Envoy does.
//! - An HTTP/1.1 connection is always read at once. It has one request at a time, and [that waits](super::requests).
//! - Connections on which most requests are bad share a rate limit.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use fairness::TokenBucket;
use model::Principal;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};
use wire::FairScheduler;

use super::Holder;
use super::connections::Connection;
use super::http2_reader::Http2Reader;
use super::memory::Budget;
use super::tuning::*;

/// How HTTP/2's preface begins. No method that we serve does.
pub(super) const HTTP2_START: &[u8] = b"PRI";

/// What the connections of one thread share.
pub struct ReadLimits {
    /// Connections that have been shed take their turns together, as `None`.
    pub(super) scheduler: Rc<FairScheduler<Option<Holder>>>,
    /// These have a budget of their own, since they are already late.
    pub(super) refusals: Rc<FairScheduler<Holder>>,
    pub(super) queue_memory: Rc<Budget>,
    bad_requests: RefCell<TokenBucket>,
}

impl ReadLimits {
    pub fn start() -> Rc<Self> {
        let bad_requests = TokenBucket::new(BAD_REQUESTS_PER_S, BAD_REQUEST_BURST, Instant::now().into_std());
        let queue_memory = Budget::new(READ_QUEUE_BYTES);
        Rc::new(Self {
            scheduler: FairScheduler::start(),
            refusals: FairScheduler::start(),
            queue_memory,
            bad_requests: bad_requests.into(),
        })
    }

    /// Counts bad requests against the rate limit, and returns how long the next ones must wait.
    fn charge_bad_requests(&self, count: u64) -> Duration {
        let wait =
            self.bad_requests.borrow_mut().reserve(count, MAX_RATE_LIMIT_WAIT, Instant::now().into_std());
        wait.unwrap_or(MAX_RATE_LIMIT_WAIT)
    }
}

/// What a connection's requests and its reader tell each other.
pub struct ReadState {
    pub(super) limits: Rc<ReadLimits>,
    /// Whose turns it takes. Only a signature changes this, since anybody can call a tenant's public URL.
    pub(super) signer: Cell<Holder>,
    bad_request_lead: Cell<u32>,
    /// How long the bytes that were read last had waited, or with HTTP/1.1, the current request.
    pub delay: Cell<Duration>,
    /// HTTP/2 only: [`Connection::backlog_since`], as it was when those bytes left the socket.
    pub(super) backlog_since: Cell<Option<std::time::Instant>>,
}

impl ReadState {
    pub fn new(limits: Rc<ReadLimits>, stranger: Holder) -> Self {
        Self {
            limits,
            signer: Cell::new(stranger),
            bad_request_lead: Cell::new(0),
            delay: Cell::new(Duration::ZERO),
            backlog_since: Cell::new(None),
        }
    }

    pub fn note_signer(&self, principal: Principal) {
        self.signer.set(Holder::Known(principal));
    }

    pub(super) fn note_request(&self, was_bad: bool) {
        self.bad_request_lead.update(|lead| match was_bad {
            true => (lead + 1).min(2 * MAX_BAD_REQUEST_LEAD),
            false => lead.saturating_sub(1),
        });
        if was_bad && self.is_rate_limited() {
            self.limits.charge_bad_requests(1);
        }
    }

    pub(super) fn is_rate_limited(&self) -> bool {
        self.bad_request_lead.get() >= MAX_BAD_REQUEST_LEAD
    }

    pub(super) async fn turn(&self, holder: Option<Holder>, cost: usize) {
        if self.is_rate_limited() && !self.limits.charge_bad_requests(0).is_zero() {
            // Paying in advance keeps the connections that wait from all being read at the same moment.
            sleep(self.limits.charge_bad_requests((cost / HTTP1_REQUEST_COST) as u64)).await;
        }
        self.limits.scheduler.turn(holder, cost).await;
    }
}

/// A client's socket, after TLS, which with HTTP/2 is read only in the connection's turns.
pub struct ScheduledSocket<S> {
    socket: S,
    connection: Rc<Connection>,
    protocol: Protocol,
    /// What was read to learn the protocol, and has not been passed on.
    peeked: Vec<u8>,
}

enum Protocol {
    /// This many bytes have been read, and they are the start of HTTP/2's preface.
    Unknown(usize),
    Http1,
    Http2(Box<Http2Reader>),
}

impl<S: AsyncRead + Unpin> ScheduledSocket<S> {
    pub fn new(socket: S, connection: Rc<Connection>) -> Self {
        Self { socket, connection, protocol: Protocol::Unknown(0), peeked: Vec::new() }
    }

    /// Waits for the client's first bytes.
    pub async fn is_http2(&mut self) -> io::Result<bool> {
        let (mut start, mut length) = ([0; HTTP2_START.len()], 0);
        while matches!(self.protocol, Protocol::Unknown(_))
            && let count @ 1.. = self.read(&mut start[length..]).await?
        {
            length += count;
        }
        self.peeked = start[..length].to_vec();
        Ok(matches!(self.protocol, Protocol::Http2(_)))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> http2::Transport for ScheduledSocket<S> {
    fn take_dropped(&mut self) -> Option<http2::Dropped> {
        let Protocol::Http2(reader) = &mut self.protocol else { return None };
        reader.filter()?.take_dropped()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ScheduledSocket<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, connection, protocol, peeked } = self.get_mut();
        match protocol {
            _ if !peeked.is_empty() => {
                buffer.put_slice(peeked.drain(..peeked.len().min(buffer.remaining())).as_slice());
                Poll::Ready(Ok(()))
            }
            Protocol::Http2(reader) => reader.poll_read(socket, connection, cx, buffer),
            Protocol::Http1 => Pin::new(socket).poll_read(cx, buffer),
            Protocol::Unknown(matched) => {
                let start = buffer.filled().len();
                ready!(Pin::new(socket).poll_read(cx, buffer))?;
                let read = &buffer.filled()[start..];
                if read.iter().zip(&HTTP2_START[*matched..]).any(|(byte, expected)| byte != expected) {
                    *protocol = Protocol::Http1;
                } else if *matched + read.len() < HTTP2_START.len() {
                    *matched += read.len();
                } else {
                    connection.reads.backlog_since.set(connection.backlog_since());
                    let reader = Http2Reader::new(connection, &[&HTTP2_START[..*matched], read].concat());
                    *protocol = Protocol::Http2(Box::new(reader));
                }
                Poll::Ready(Ok(()))
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ScheduledSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
