//! When a request reached this machine, which is where its timeout starts. It may have lain unread in the kernel.
//!
//! The kernel knows only when a connection's newest bytes came, and a read lets newer ones in. So a [`TimedSocket`] asks
//! before it reads, and adds up how long it has held its client up. With HTTP/2 that is not enough, since other
//! requests may have followed. There, all that was unread after a stall of the thread may be as old as the stall.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::connections::Connection;

/// The longest tick of the kernel's clock. No request is taken to be older than it is.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// A longer gap between heartbeats is a stall.
const MIN_STALL: Duration = Duration::from_millis(250);
/// With fewer bytes unread, neither TCP's first window nor HTTP/2's has stopped the client.
const BLOCKING_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy)]
pub struct Arrival {
    /// It had all come by then.
    pub at: Instant,
    /// How much earlier it may have come, or would have but for our delays.
    pub doubt: Duration,
}

/// What was known when a request's head was parsed.
#[derive(Clone, Copy)]
pub struct HeadTimes {
    /// When it was taken from the socket.
    pub read: Instant,
    /// How long it may have waited before that.
    waited: Duration,
    /// The connection's total, and the thread's.
    held_up: Duration,
    stalled: Duration,
}

pub type Stalls = fairness::Stalls<Instant>;

pub fn watch_stalls() -> Rc<Stalls> {
    Stalls::watch(Instant::now, MIN_STALL)
}

/// A connection's socket, for asking the kernel about it.
#[derive(Clone, Copy)]
pub struct Socket {
    descriptor: RawFd,
    /// Until then the kernel would say that its newest bytes are under a tick old, so the requests of one read share one question.
    fresh_until: Instant,
    last_read: Mark,
    /// What `last_read` was at the last write, and at the last write that a read has followed.
    last_write: Mark,
    answered_write: Mark,
    /// No request that is still to be parsed was sent before this.
    start: Mark,
    /// Set from a stall until the socket is next found empty: the earliest that its bytes may have come.
    backlog_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    /// For how long, by then, the client had been held up by bytes that we had not read.
    held_up: Duration,
}

impl Socket {
    /// Nothing may have been written to it yet.
    pub fn new(socket: &TcpStream) -> Self {
        let descriptor = socket.as_raw_fd();
        let age = linux::tcp_ages(descriptor).map_or(Duration::ZERO, |ages| ages.sent);
        let opened = Mark { at: Instant::now() - age, held_up: Duration::ZERO };
        Self {
            descriptor,
            fresh_until: opened.at,
            last_read: opened,
            last_write: opened,
            answered_write: opened,
            start: opened,
            // It waited to be accepted, which this thread's stalls don't show.
            backlog_since: (age >= MIN_STALL && unread_bytes(socket) > 0).then_some(opened.at),
        }
    }

    pub fn delivery(self) -> linux::TcpDelivery {
        linux::tcp_delivery(self.descriptor).unwrap_or_default()
    }

    pub fn since_last_send(self) -> Duration {
        linux::tcp_ages(self.descriptor).map_or(Duration::ZERO, |ages| ages.sent)
    }

    /// The age of its newest bytes.
    fn unread_for(&mut self, now: Instant) -> Duration {
        if now < self.fresh_until {
            return Duration::ZERO;
        }
        let age = linux::tcp_ages(self.descriptor).map_or(Duration::ZERO, |ages| ages.received);
        self.fresh_until = now + KERNEL_TICK.saturating_sub(age);
        age.saturating_sub(KERNEL_TICK)
    }

    fn before_read(&mut self, socket: &TcpStream, stalls: &Stalls) {
        let now = Instant::now();
        let unread = self.unread_for(now).min(now - self.last_read.at);
        // A busy thread is a little late for every piece of a slow upload, which costs that client nothing.
        let has_held_up = unread >= MIN_STALL || !unread.is_zero() && unread_bytes(socket) >= BLOCKING_BYTES;
        let held_up = self.last_read.held_up + if has_held_up { unread } else { Duration::ZERO };
        self.last_read = Mark { at: now, held_up };
        self.answered_write = self.last_write;

        let stalled = stalls.recent(now);
        if !stalled.is_zero() || unread >= MIN_STALL {
            let since = now - stalled.max(unread);
            self.backlog_since = Some(self.backlog_since.map_or(since, |earlier| earlier.min(since)));
        }
    }
}

fn unread_bytes(socket: &TcpStream) -> u64 {
    rustix::io::ioctl_fionread(socket).unwrap_or(0)
}

impl Connection {
    /// For a request whose head has just been parsed.
    pub fn head_times(&self, stalls: &Stalls, is_http2: bool) -> HeadTimes {
        let now = Instant::now();
        let read = if is_http2 { now - self.reads.delay.get() } else { now };
        let (waited, held_up) = self.socket.get().map_or_else(Default::default, |socket| {
            let waited = match is_http2 {
                true => self.reads.backlog_since.get().map_or(Duration::ZERO, |since| read - since),
                false => socket.last_read.held_up - socket.start.held_up,
            };
            (waited.min(read - socket.start.at), socket.last_read.held_up)
        });
        HeadTimes { read, waited, held_up, stalled: stalls.total(now) }
    }

    /// For a request whose last byte has just been read, and which has not waited for its client since `resumed`. A slow client does not
    /// use up its timeout, but our own delays do.
    pub fn arrival(&self, stalls: &Stalls, head: HeadTimes, resumed: Instant) -> Arrival {
        let now = Instant::now();
        let in_kernel = self.update_socket(|socket| socket.unread_for(now).min(now - socket.start.at));
        let waited = self.reads.delay.get().max(in_kernel.unwrap_or_default());
        let held_up = self.socket.get().map_or(Duration::ZERO, |it| it.last_read.held_up - head.held_up);
        // These overlap, so the longest is taken.
        let since_head = held_up.max(stalls.total(now).saturating_sub(head.stalled)).max(now - resumed);
        Arrival { at: now - waited, doubt: (head.waited + since_head).saturating_sub(waited) }
    }

    /// A pipelined HTTP/1.1 request waits for the one before it by its client's choice.
    pub(super) fn note_http1_answer(&self) {
        self.update_socket(|socket| socket.start = Mark { at: Instant::now(), ..socket.last_read });
    }

    /// A client sends no request before its last messages of the handshake, which answer ours.
    pub fn note_handshake(&self) {
        self.update_socket(|socket| socket.start = socket.answered_write);
    }

    /// For a read above TLS that must wait. TLS itself may empty the socket before it passes anything on.
    pub(super) fn note_nothing_to_read(&self) {
        // A task that has used up its turn is told to wait, though its socket may be full.
        if tokio::task::coop::has_budget_remaining() {
            self.update_socket(|socket| socket.backlog_since = None);
        }
    }

    /// For the bytes that were just read: the earliest that they may have come, if a stall makes that doubtful.
    pub(super) fn backlog_since(&self) -> Option<Instant> {
        self.socket.get()?.backlog_since
    }

    fn update_socket<T>(&self, change: impl FnOnce(&mut Socket) -> T) -> Option<T> {
        let mut socket = self.socket.get()?;
        let result = change(&mut socket);
        self.socket.set(Some(socket));
        Some(result)
    }
}

/// A client's socket, beneath TLS, which notes in its connection how late each read is.
pub struct TimedSocket<S> {
    socket: S,
    connection: Rc<Connection>,
    stalls: Rc<Stalls>,
}

pub trait OverTcp {
    fn tcp(&self) -> &TcpStream;
}

impl OverTcp for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }
}

impl OverTcp for wire::Stream {
    fn tcp(&self) -> &TcpStream {
        self.socket()
    }
}

impl<S> TimedSocket<S> {
    pub fn new(socket: S, connection: &Rc<Connection>, stalls: &Rc<Stalls>) -> Self {
        Self { socket, connection: connection.clone(), stalls: stalls.clone() }
    }

    fn note_write(&self) {
        self.connection.update_socket(|socket| socket.last_write = socket.last_read);
    }
}

impl<S: AsyncRead + OverTcp + Unpin> AsyncRead for TimedSocket<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, connection, stalls } = self.get_mut();
        let before = connection.socket.get();
        if socket.tcp().poll_read_ready(cx).is_ready() {
            connection.update_socket(|times| times.before_read(socket.tcp(), stalls));
        }
        let read = Pin::new(socket).poll_read(cx, buffer);
        if read.is_pending() {
            connection.socket.set(before);
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TimedSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.note_write();
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.note_write();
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
