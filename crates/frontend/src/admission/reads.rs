//! The second stage: backpressure. A client's bytes reach the HTTP server only when the thread has time for them.
//!
//! Refusing a request that has been parsed costs half as much as serving it, so a thread can't refuse its way out of
//! a large overload. Not reading costs nothing.
//!
//! - An HTTP/2 connection takes a turn for each batch of requests, as the tenant that last signed one on it. If its
//!   bytes have waited too long, all its unread requests are refused at once with a GOAWAY, as Envoy does.
//! - An HTTP/1.1 connection has one request at a time, and that [takes the turn](super::requests), as its own
//!   tenant. The connection's reads wait only while it is [held back](ReadState::hold_back).
//! - Connections on which most requests are bad share a rate limit.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use model::{Principal, TokenBucket};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};
use wire::FairScheduler;

use super::Holder;
use super::connections::Connection;
use super::http2_reader::Http2Reader;
use super::memory::Budget;
use super::tuning::*;

/// How HTTP/2's preface begins. No method that we serve does.
const HTTP2_START: &[u8] = b"PRI";

/// What the connections of one thread share.
pub struct ReadLimits {
    /// Connections that are opening or closing take their turns together, as `None`.
    pub(super) scheduler: Rc<FairScheduler<Option<Holder>>>,
    pub(super) queue_memory: Rc<Budget>,
    bad_requests: RefCell<TokenBucket>,
}

impl ReadLimits {
    pub fn start() -> Rc<Self> {
        let bad_requests = TokenBucket::new(BAD_REQUESTS_PER_S, BAD_REQUEST_BURST, Instant::now().into_std());
        let queue_memory = Budget::new(READ_QUEUE_BYTES);
        Rc::new(Self { scheduler: FairScheduler::start(), queue_memory, bad_requests: bad_requests.into() })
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
    /// How long the bytes that were read last had waited.
    pub delay: Cell<Duration>,
    pub(super) max_delay: Cell<Duration>,
    is_held_back: Cell<bool>,
    /// HTTP/1.1 only: the current request, or the next if there is none, has had its turn.
    pub(super) has_turn: Cell<bool>,
}

impl ReadState {
    pub fn new(limits: Rc<ReadLimits>, stranger: Holder) -> Self {
        Self {
            limits,
            signer: Cell::new(stranger),
            bad_request_lead: Cell::new(0),
            delay: Cell::new(Duration::ZERO),
            max_delay: Cell::new(MAX_QUEUE_DELAY),
            is_held_back: Cell::new(false),
            has_turn: Cell::new(false),
        }
    }

    pub fn note_signer(&self, principal: Principal) {
        self.signer.set(Holder::Known(principal));
    }

    /// Notes the timeout of a function that was invoked, and returns how long its invokes may wait for a turn.
    pub(super) fn note_timeout(&self, timeout: Duration) -> Duration {
        let max_delay = MAX_QUEUE_DELAY.min(timeout / 2);
        self.max_delay.update(|shortest| shortest.min(max_delay));
        max_delay
    }

    pub(super) fn note_request(&self, was_bad: bool) {
        self.bad_request_lead.update(|lead| match was_bad {
            true => (lead + 1).min(2 * MAX_BAD_REQUEST_LEAD),
            false => lead.saturating_sub(1),
        });
        if was_bad && self.is_rate_limited() {
            self.limits.charge_bad_requests(1);
            self.hold_back();
        }
    }

    /// Makes an HTTP/1.1 connection wait for a turn before each request is read, until a turn needs no wait.
    pub(super) fn hold_back(&self) {
        self.is_held_back.set(true);
    }

    pub(super) fn is_rate_limited(&self) -> bool {
        self.bad_request_lead.get() >= MAX_BAD_REQUEST_LEAD
    }

    async fn turn(&self, holder: Option<Holder>, cost: usize) {
        if self.is_rate_limited() && !self.limits.charge_bad_requests(0).is_zero() {
            // Paying in advance keeps the connections that wait from all being read at the same moment.
            sleep(self.limits.charge_bad_requests((cost / HTTP1_REQUEST_COST) as u64)).await;
        }
        self.limits.scheduler.turn(holder, cost).await;
    }
}

/// A client's socket, after TLS, which is read only in the connection's turns.
pub struct ScheduledSocket<S> {
    socket: S,
    connection: Rc<Connection>,
    protocol: Protocol,
}

enum Protocol {
    /// This many bytes have been read, and they are the start of HTTP/2's preface.
    Unknown(usize),
    Http1(Option<LocalBoxFuture<'static, ()>>),
    Http2(Box<Http2Reader>),
}

impl<S> ScheduledSocket<S> {
    pub fn new(socket: S, connection: Rc<Connection>) -> Self {
        Self { socket, connection, protocol: Protocol::Unknown(0) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ScheduledSocket<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, connection, protocol } = self.get_mut();
        match protocol {
            Protocol::Http2(reader) => reader.poll_read(socket, connection, cx, buffer),
            Protocol::Http1(turn) => poll_read_http1(socket, connection, turn, cx, buffer),
            Protocol::Unknown(matched) => {
                let start = buffer.filled().len();
                ready!(Pin::new(socket).poll_read(cx, buffer))?;
                let read = &buffer.filled()[start..];
                if read.iter().zip(&HTTP2_START[*matched..]).any(|(byte, expected)| byte != expected) {
                    *protocol = Protocol::Http1(None);
                } else if *matched + read.len() < HTTP2_START.len() {
                    *matched += read.len();
                } else {
                    let reader = Http2Reader::new(connection, &[&HTTP2_START[..*matched], read].concat());
                    *protocol = Protocol::Http2(Box::new(reader));
                }
                Poll::Ready(Ok(()))
            }
        }
    }
}

fn poll_read_http1(
    socket: &mut (impl AsyncRead + Unpin),
    connection: &Rc<Connection>,
    turn: &mut Option<LocalBoxFuture<'static, ()>>,
    cx: &mut Context,
    buffer: &mut ReadBuf,
) -> Poll<io::Result<()>> {
    let reads = &connection.reads;
    if !reads.is_held_back.get() {
        return Pin::new(socket).poll_read(cx, buffer);
    }
    if !reads.has_turn.get() {
        let had_to_wait = turn.is_some();
        let next_turn = || next_turn(connection, Some(reads.signer.get()), HTTP1_REQUEST_COST);
        ready!(turn.get_or_insert_with(next_turn).poll_unpin(cx));
        *turn = None;
        reads.has_turn.set(true);
        reads.is_held_back.set(had_to_wait);
    }
    let mut limited =
        ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(MAX_HELD_BACK_READ_BYTES)));
    ready!(Pin::new(socket).poll_read(cx, &mut limited))?;
    let length = limited.filled().len();
    buffer.advance(length);
    Poll::Ready(Ok(()))
}

pub(super) fn next_turn(
    connection: &Rc<Connection>,
    holder: Option<Holder>,
    cost: usize,
) -> LocalBoxFuture<'static, ()> {
    let connection = connection.clone();
    async move { connection.reads.turn(holder, cost).await }.boxed_local()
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
