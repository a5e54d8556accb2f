//! Reading each client in turns, and slowly from those whose requests are mostly refused.
//!
//! A refusal costs nearly as much as an invoke, no concurrency limit bounds refusals, and one HTTP/2
//! connection can bring thousands at once. So a connection must earn the right to be read freely, and all
//! that have lost it share a fraction of their thread. Their backlog waits in the kernel, at their own end.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::{JoinHandle, spawn_local, yield_now};
use tokio::time::{Instant, sleep_until};

use crate::admission::intake::{Intake, Pressure};

/// What a new or offending connection may send before the thread's other tasks have had their turn.
const SMALLEST_TURN_BYTES: usize = 4 << 10;
/// A connection offends once its refusals lead its successes by this many. Twice as many are remembered.
const OFFENDING_LEAD: u32 = 32;
/// Together, a thread's offenders get 10,000 prompt refusals a second, and a burst of 500.
const REFUSAL_COST: Duration = Duration::from_micros(100);
const CREDIT: Duration = Duration::from_millis(50);
const MOST_DEBT: Duration = Duration::from_secs(1);
/// Keeps offenders that have waited from all being read at once.
const TURN_COST: Duration = Duration::from_millis(1);

/// The time until which one thread's offenders have used up their share.
#[derive(Clone, Default)]
pub struct Debt(Rc<Cell<Option<Instant>>>);

impl Debt {
    fn add(&self, cost: Duration) {
        let now = Instant::now();
        self.0.update(|until| Some((until.unwrap_or(now).max(now) + cost).min(now + MOST_DEBT)));
    }

    fn due(&self) -> Option<Instant> {
        self.0.get().filter(|until| *until > Instant::now() + CREDIT).map(|until| until - CREDIT)
    }
}

/// How one connection has behaved.
pub struct Conduct {
    pub intake: Intake,
    debt: Debt,
    refusals_ahead: Cell<u32>,
    turn_bytes: Cell<usize>,
}

impl Conduct {
    pub fn new(debt: &Debt, pressure: &Rc<Pressure>) -> Rc<Self> {
        let (refusals_ahead, turn_bytes) = (Cell::new(0), Cell::new(SMALLEST_TURN_BYTES));
        Rc::new(Self { intake: Intake::new(pressure), debt: debt.clone(), refusals_ahead, turn_bytes })
    }

    pub fn begin(self: &Rc<Self>) -> Verdict {
        self.intake.count_request();
        Verdict { conduct: self.clone(), was_wasted: true }
    }

    fn offends(&self) -> bool {
        self.refusals_ahead.get() >= OFFENDING_LEAD
    }

    fn lengthen_turn(&self) {
        self.turn_bytes
            .update(|bytes| if self.offends() { SMALLEST_TURN_BYTES } else { bytes.saturating_mul(2) });
    }
}

/// Counts a request when dropped. One that its client cancels is as wasteful as one that is refused.
pub struct Verdict {
    conduct: Rc<Conduct>,
    was_wasted: bool,
}

impl Verdict {
    /// Errors of ours are not held against the client.
    pub fn answered(mut self, status: http::StatusCode) {
        self.was_wasted = status.is_client_error();
    }
}

impl Drop for Verdict {
    fn drop(&mut self) {
        let conduct = &self.conduct;
        conduct.intake.count_answer();
        conduct.refusals_ahead.update(|ahead| match self.was_wasted {
            true => (ahead + 1).min(2 * OFFENDING_LEAD),
            false => ahead.saturating_sub(1),
        });
        if self.was_wasted && conduct.offends() {
            conduct.debt.add(REFUSAL_COST);
        }
        if !self.was_wasted || conduct.offends() {
            conduct.lengthen_turn();
        }
    }
}

/// A socket that is read as fast as its client's conduct and its thread's load allow.
pub struct Paced<S> {
    socket: S,
    conduct: Rc<Conduct>,
    read_this_turn: usize,
    /// What the load allowed when this turn began.
    share_bytes: usize,
    /// A task of its own: the server polls again and again within one turn, which would end a bare yield.
    pause: Option<JoinHandle<()>>,
}

impl<S> Paced<S> {
    pub fn new(socket: S, conduct: Rc<Conduct>) -> Self {
        Self { socket, conduct, read_this_turn: 0, share_bytes: SMALLEST_TURN_BYTES, pause: None }
    }
}

async fn wait_for_turn(conduct: Rc<Conduct>) {
    yield_now().await;
    if conduct.offends()
        && let Some(due) = conduct.debt.due()
    {
        conduct.debt.add(TURN_COST);
        sleep_until(due).await;
    }
    // A long upload earns longer turns as it goes. A crowd of requests must first show a success.
    if conduct.intake.unanswered() < OFFENDING_LEAD {
        conduct.lengthen_turn();
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, conduct, read_this_turn, share_bytes, pause } = self.get_mut();
        let (intake, earned_bytes) = (&conduct.intake, conduct.turn_bytes.get());
        if *read_this_turn >= earned_bytes.min(*share_bytes) {
            (*read_this_turn, *pause) = (0, Some(spawn_local(wait_for_turn(conduct.clone()))));
        }
        // A wait that the client has brought on itself is no sign of overload.
        let is_trusted = earned_bytes > *share_bytes;
        if let Some(waiting) = pause {
            if is_trusted {
                intake.queue_up(socket, cx)?;
            }
            ready!(Pin::new(waiting).poll(cx))?;
            *pause = None;
        }
        if *read_this_turn == 0 {
            *share_bytes = intake.turn_bytes();
        }

        let filled = buffer.filled().len();
        let read =
            with_at_most(earned_bytes - *read_this_turn, buffer, |buffer| match intake.dequeue(buffer) {
                Some(delay) => Poll::Ready(Ok(delay)),
                None => Pin::new(socket).poll_read(cx, buffer).map_ok(|()| Duration::ZERO),
            });
        if read.is_pending() && is_trusted {
            *read_this_turn = 0;
        }
        let (delay, count) = (ready!(read)?, buffer.filled().len() - filled);
        intake.count_read(count, if conduct.offends() { Duration::ZERO } else { delay });
        *read_this_turn += count;
        Poll::Ready(Ok(()))
    }
}

fn with_at_most<T>(bytes: usize, buffer: &mut ReadBuf, read: impl FnOnce(&mut ReadBuf) -> T) -> T {
    if bytes >= buffer.remaining() {
        return read(buffer);
    }
    let mut limited = ReadBuf::new(buffer.initialize_unfilled_to(bytes));
    let result = read(&mut limited);
    let count = limited.filled().len();
    buffer.advance(count);
    result
}

impl<S> Drop for Paced<S> {
    fn drop(&mut self) {
        self.conduct.intake.discard_queue();
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<S> {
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

#[cfg(test)]
mod tests {
    use http::StatusCode;
    use tokio::io::AsyncReadExt;

    use super::*;

    /// How long it takes to read so many requests of 100 bytes from a client that never lets up.
    async fn serve(debt: &Debt, requests: u32, status: impl Fn(u32) -> Option<StatusCode>) -> Duration {
        let (conduct, began) = (Conduct::new(debt, &Rc::default()), Instant::now());
        let mut socket = Paced::new(tokio::io::repeat(0), conduct.clone());
        for request in 0..requests {
            socket.read_exact(&mut [0; 100]).await.unwrap();
            let verdict = conduct.begin();
            if let Some(status) = status(request) {
                verdict.answered(status);
            }
        }
        began.elapsed()
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn floods_share_one_rate_and_hold_up_nobody_else() {
        let debt = Debt::default();
        let (refused, cancelled, at_its_limit) = tokio::join!(
            serve(&debt, 10_000, |_| Some(StatusCode::FORBIDDEN)),
            serve(&debt, 10_000, |_| None),
            serve(&debt, 10_000, |n| Some(if n % 2 == 0 {
                StatusCode::OK
            } else {
                StatusCode::TOO_MANY_REQUESTS
            })),
        );
        assert!(refused.max(cancelled) > Duration::from_millis(1900), "{refused:?} {cancelled:?}");
        assert_eq!(at_its_limit, Duration::ZERO);
    }

    #[tokio::test(flavor = "local", start_paused = true)]
    async fn a_few_hundred_refusals_come_at_once() {
        assert_eq!(
            serve(&Debt::default(), 500, |_| Some(StatusCode::TOO_MANY_REQUESTS)).await,
            Duration::ZERO
        );
    }
}
