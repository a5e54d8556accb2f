//! When a request reached this machine, which is where its timeout starts. It may have lain unread in the kernel.
//!
//! The kernel knows only when a connection's newest bytes came. That is not enough for a request that was followed by
//! others, or whose body could not all be sent until we read some. So each thread also notes when it was stalled.

use std::os::fd::RawFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::connections::Connection;

/// The longest tick of the kernel's clock. No request is taken to be older than it is.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// A longer gap between heartbeats is a stall, and what is read this soon after one may have come during it.
const MIN_STALL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Arrival {
    /// It had all come by then.
    pub at: Instant,
    /// How much earlier it may have come.
    pub doubt: Duration,
}

pub type Stalls = fairness::Stalls<Instant>;

pub fn watch_stalls() -> Rc<Stalls> {
    Stalls::watch(Instant::now, MIN_STALL)
}

/// A connection's socket, for asking the kernel about it.
#[derive(Clone, Copy)]
pub struct Socket {
    descriptor: RawFd,
    opened: Instant,
    /// Until then the kernel would say that its newest bytes are under a tick old, so the requests of one read share one question.
    fresh_until: Instant,
}

impl Socket {
    /// Nothing may have been written to it yet.
    pub fn new(descriptor: RawFd) -> Self {
        let age = linux::tcp_ages(descriptor).map_or(Duration::ZERO, |ages| ages.sent);
        let opened = Instant::now() - age;
        Self { descriptor, opened, fresh_until: opened }
    }

    pub fn delivery(self) -> linux::TcpDelivery {
        linux::tcp_delivery(self.descriptor).unwrap_or_default()
    }

    pub fn since_last_send(self) -> Duration {
        linux::tcp_ages(self.descriptor).map_or(Duration::ZERO, |ages| ages.sent)
    }
}

impl Connection {
    /// For a request whose head has just been read: the earliest that a stall can have begun to hold it up.
    pub fn waiting_since(&self, stalls: &Stalls) -> Instant {
        let now = Instant::now();
        let read = if self.is_http2.get() { now - self.reads.delay.get() } else { now };
        match (stalls.last(now).filter(|stall| read < stall.ended + MIN_STALL), self.socket.get()) {
            (Some(_), Some(socket)) if self.is_http2.get() => socket.opened,
            (Some(_), Some(_)) => now - self.unread_for(now),
            _ => read,
        }
    }

    /// For a request whose last byte has just been read. A slow client does not use up its timeout, but our own delays do.
    pub fn arrival(&self, stalls: &Stalls, waiting_since: Instant) -> Arrival {
        let now = Instant::now();
        // A pipelined request waits for the one before it by its client's choice.
        let since_answer = self.last_http1_answer.get().map_or(Duration::MAX, |at| now - at);
        let waited = self.reads.delay.get().max(self.unread_for(now).min(since_answer));
        let stalled = stalls.last(now).map_or(Duration::ZERO, |it| it.ended - it.began.max(waiting_since));
        Arrival { at: now - waited, doubt: stalled.saturating_sub(waited) }
    }

    fn unread_for(&self, now: Instant) -> Duration {
        let Some(socket) = self.socket.get().filter(|socket| socket.fresh_until <= now) else {
            return Duration::ZERO;
        };
        let age = linux::tcp_ages(socket.descriptor).map_or(Duration::ZERO, |ages| ages.received);
        self.socket.set(Some(Socket { fresh_until: now + KERNEL_TICK.saturating_sub(age), ..socket }));
        age.saturating_sub(KERNEL_TICK)
    }
}
