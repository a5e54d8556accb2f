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
use tokio::time::{Instant, Sleep, sleep};
use wire::FairScheduler;

use super::connections::Connection;
use super::memory::Budget;
use super::read_queue::ReadQueue;
use super::tuning::*;
use super::{Holder, count_shed};

/// How HTTP/2's preface begins. No method that we serve does.
const HTTP2_START: &[u8] = b"PRI";

/// What the connections of one thread share.
pub struct ReadLimits {
    /// Connections that are opening or closing take their turns together, as `None`.
    pub scheduler: Rc<FairScheduler<Option<Holder>>>,
    queue_memory: Rc<Budget>,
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
    pub limits: Rc<ReadLimits>,
    /// Whose turns it takes. Only a signature changes this, since anybody can call a tenant's public URL.
    signer: Cell<Holder>,
    bad_request_lead: Cell<u32>,
    /// How long the bytes that were read last had waited.
    pub delay: Cell<Duration>,
    max_delay: Cell<Duration>,
    is_held_back: Cell<bool>,
    /// HTTP/1.1 only: the current request, or the next if there is none, has had its turn.
    pub has_turn: Cell<bool>,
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
    pub fn note_timeout(&self, timeout: Duration) -> Duration {
        let max_delay = MAX_QUEUE_DELAY.min(timeout / 2);
        self.max_delay.update(|shortest| shortest.min(max_delay));
        max_delay
    }

    pub fn note_request(&self, was_bad: bool) {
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
    pub fn hold_back(&self) {
        self.is_held_back.set(true);
    }

    fn is_rate_limited(&self) -> bool {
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
                    let reads = &connection.reads;
                    let mut queue = ReadQueue::new(reads.limits.queue_memory.open(reads.signer.get()));
                    queue.frames.advance(&[&HTTP2_START[..*matched], read].concat(), &mut 0, usize::MAX);
                    *protocol =
                        Protocol::Http2(Box::new(Http2Reader { queue, granted_bytes: 0, wait: None }));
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

fn next_turn(
    connection: &Rc<Connection>,
    holder: Option<Holder>,
    cost: usize,
) -> LocalBoxFuture<'static, ()> {
    let connection = connection.clone();
    async move { connection.reads.turn(holder, cost).await }.boxed_local()
}

fn max_turn_cost(connection: &Connection) -> usize {
    match connection.holder() {
        _ if connection.reads.is_rate_limited() => MAX_RATE_LIMITED_TURN_COST,
        Holder::Stranger(_) => MAX_UNIDENTIFIED_TURN_COST,
        Holder::Known(_) => connection.reads.limits.scheduler.max_turn_cost(),
    }
}

struct Http2Reader {
    queue: ReadQueue,
    /// The bytes at the front of the queue that have had their turn.
    granted_bytes: usize,
    wait: Option<Wait>,
}

struct Wait {
    turn: LocalBoxFuture<'static, ()>,
    bytes: usize,
    read_ahead: Pin<Box<Sleep>>,
}

impl Http2Reader {
    fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Rc<Connection>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let reads = &connection.reads;
        while self.granted_bytes == 0 {
            if self.queue.is_empty() {
                let start = buffer.filled().len();
                ready!(Pin::new(&mut *socket).poll_read(cx, buffer))?;
                let read = &buffer.filled()[start..];
                if read.is_empty() || self.try_turn(connection, read) {
                    reads.delay.set(Duration::ZERO);
                    return Poll::Ready(Ok(()));
                }
                self.queue.push(read);
                buffer.set_filled(start);
            } else {
                self.granted_bytes = ready!(self.poll_turn(socket, connection, cx))?;
            }
        }
        reads.delay.set(self.queue.delay());
        self.granted_bytes -= self.queue.pop(buffer, self.granted_bytes);
        Poll::Ready(Ok(()))
    }

    /// The usual case, in which bytes pass without being queued.
    fn try_turn(&mut self, connection: &Connection, bytes: &[u8]) -> bool {
        let reads = &connection.reads;
        let mut frames = self.queue.frames;
        let mut cost = 0;
        let passes = !self.queue.drops_new_streams()
            && !reads.is_rate_limited()
            && frames.advance(bytes, &mut cost, max_turn_cost(connection)) == bytes.len()
            && reads.limits.scheduler.try_turn(cost);
        if passes {
            self.queue.frames = frames;
        }
        passes
    }

    /// Returns how many bytes may be read, which is none if the queue has been shed.
    fn poll_turn(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Rc<Connection>,
        cx: &mut Context,
    ) -> Poll<io::Result<usize>> {
        let Self { queue, wait, .. } = self;
        let reads = &connection.reads;
        let holder = reads.signer.get();
        let Wait { turn, bytes, read_ahead } = match wait {
            Some(wait) => wait,
            None => {
                let max_cost = max_turn_cost(connection);
                queue.read_ahead(socket, holder, max_cost, cx)?;
                let (bytes, cost) = queue.measure_turn(max_cost);
                // What is left of a connection that was shed is little, and the GOAWAY waits for it.
                let key = (!queue.drops_new_streams()).then_some(holder);
                let read_ahead = Box::pin(sleep(READ_AHEAD_INTERVAL));
                wait.insert(Wait { turn: next_turn(connection, key, cost), bytes, read_ahead })
            }
        };
        let granted = turn.poll_unpin(cx).map(|()| *bytes);
        // The backlog of a connection that has carried no tenant's request may as well stay in the kernel.
        if matches!(connection.holder(), Holder::Known(_)) && !queue.drops_new_streams() {
            if queue.delay() > reads.max_delay.get() {
                count_shed("http2_connection");
                queue.drop_new_streams();
                connection.ask_to_close();
                *wait = None;
                return Poll::Ready(Ok(0));
            }
            if granted.is_ready() && queue.delay() > READ_AHEAD_INTERVAL / 10 {
                queue.read_ahead(socket, holder, usize::MAX, cx)?;
            }
            while granted.is_pending() && read_ahead.poll_unpin(cx).is_ready() {
                read_ahead.as_mut().reset(Instant::now() + READ_AHEAD_INTERVAL);
                queue.read_ahead(socket, holder, usize::MAX, cx)?;
            }
        }
        wait.take_if(|_| granted.is_ready());
        granted.map(Ok)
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
