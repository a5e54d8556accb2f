//! Reads an HTTP/2 connection in turns, and sheds it when its bytes have waited too long.

use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use super::connections::Connection;
use super::frames::NewStreamFilter;
use super::read_queue::ReadQueue;
use super::tuning::*;
use super::{Holder, count_shed};

pub struct Http2Reader {
    queue: ReadQueue,
    /// The bytes at the front of the queue that have had their turn.
    granted_bytes: usize,
    /// What is left of [`UNSCHEDULED_COST`].
    unscheduled_cost: usize,
    wait: Option<Wait>,
    /// When the socket is next emptied into the queue, if the connection is waiting then.
    read_ahead: Pin<Box<Sleep>>,
    /// Drawn at random, so that the connections of a flood are not all shed, and reopened, at the same moment.
    share_of_max_delay: f32,
    /// Its bytes were too old at the last read-ahead. Waiting for the next one lets a quiet connection catch up after a
    /// pause of the whole thread.
    was_overdue: bool,
}

struct Wait {
    turn: LocalBoxFuture<'static, ()>,
    bytes: usize,
    is_as_stranger: bool,
}

impl Http2Reader {
    /// `read` is what the server has already been given of the preface.
    pub fn new(connection: &Connection, read: &[u8]) -> Self {
        let mut queue = ReadQueue::new(connection.reads.limits.queue_memory.open(connection.holder()));
        queue.frames.advance(read, &mut 0, usize::MAX);
        Self {
            queue,
            granted_bytes: 0,
            unscheduled_cost: UNSCHEDULED_COST,
            wait: None,
            read_ahead: Box::pin(sleep(READ_AHEAD_INTERVAL)),
            share_of_max_delay: rand::random_range(0.5..1.0),
            was_overdue: false,
        }
    }

    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Rc<Connection>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let reads = &connection.reads;
        while self.granted_bytes == 0 {
            if connection.must_be_shed.take() && !self.queue.drops_new_streams() {
                self.shed(connection);
            } else if !self.queue.is_empty() {
                self.granted_bytes = ready!(self.poll_turn(socket, connection, cx))?;
            } else if self.queue.drops_new_streams() {
                // The server's buffer may have room for only a few bytes, and dropped bytes never make it grow.
                if ready!(self.queue.poll_chunk(socket, connection, cx))? == 0 {
                    return Poll::Ready(Ok(()));
                }
            } else {
                let start = buffer.filled().len();
                ready!(self.queue.poll_socket(socket, connection, cx, buffer))?;
                let read = &buffer.filled()[start..];
                if read.is_empty() || self.try_turn(connection, read) {
                    reads.delay.set(Duration::ZERO);
                    reads.backlog_since.set(connection.backlog_since());
                    return Poll::Ready(Ok(()));
                }
                self.queue.push(read, connection.backlog_since());
                buffer.set_filled(start);
            }
        }
        // The last requests before a connection was shed may not have looked at their delay yet.
        if !self.queue.drops_new_streams() {
            reads.delay.set(self.queue.delay());
            reads.backlog_since.set(self.queue.backlog_since());
        }
        self.granted_bytes -= self.queue.pop(buffer, self.granted_bytes);
        Poll::Ready(Ok(()))
    }

    /// Present once the connection has been shed.
    pub fn filter(&mut self) -> Option<&mut NewStreamFilter> {
        self.queue.filter.as_mut()
    }

    fn shed(&mut self, connection: &Connection) {
        count_shed("http2_connection");
        self.queue.drop_new_streams();
        connection.ask_to_close();
        self.unscheduled_cost = UNSCHEDULED_COST;
        self.wait = None;
    }

    /// The usual case, in which bytes pass without being queued.
    fn try_turn(&mut self, connection: &Connection, bytes: &[u8]) -> bool {
        let reads = &connection.reads;
        let mut frames = self.queue.frames;
        let mut cost = 0;
        let passes = !self.queue.is_behind()
            && !reads.is_rate_limited()
            && frames.advance(bytes, &mut cost, max_turn_cost(connection)) == bytes.len()
            && reads.limits.scheduler.try_turn(cost);
        if passes {
            self.queue.frames = frames;
            self.unscheduled_cost = self.unscheduled_cost.saturating_sub(cost);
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
        let Self { queue, unscheduled_cost, wait, read_ahead, share_of_max_delay, was_overdue, .. } = self;
        let reads = &connection.reads;
        let holder = reads.signer.get();
        if *unscheduled_cost > 0 {
            let (bytes, cost) = queue.measure_turn(*unscheduled_cost);
            *unscheduled_cost = unscheduled_cost.saturating_sub(cost);
            return Poll::Ready(Ok(bytes));
        }
        let is_as_stranger = matches!(holder, Holder::Stranger(_));
        // Once its first signature has been checked, a connection need not wait behind its address's other new ones.
        wait.take_if(|wait| wait.is_as_stranger && !is_as_stranger);
        let Wait { turn, bytes, .. } = match wait {
            Some(wait) => wait,
            None => {
                let max_cost = max_turn_cost(connection);
                queue.read_ahead(socket, connection, max_cost, cx)?;
                let (bytes, cost) = queue.measure_turn(max_cost);
                // What is left of a connection that was shed is little, and the GOAWAY waits for it.
                let key = (!queue.drops_new_streams()).then_some(holder);
                let connection = connection.clone();
                let turn = async move { connection.reads.turn(key, cost).await }.boxed_local();
                wait.insert(Wait { turn, bytes, is_as_stranger })
            }
        };
        let granted = turn.poll_unpin(cx).map(|()| *bytes);
        // The backlog of a connection that has carried only bad requests may as well stay in the kernel.
        let is_abusive = reads.is_rate_limited() && matches!(connection.holder(), Holder::Stranger(_));
        if !is_abusive && !queue.drops_new_streams() {
            let is_overdue = queue.delay() > max_delay(connection).mul_f32(*share_of_max_delay);
            *was_overdue &= is_overdue;
            while read_ahead.poll_unpin(cx).is_ready() {
                if std::mem::replace(was_overdue, is_overdue) {
                    self.shed(connection);
                    return Poll::Ready(Ok(0));
                }
                let before = queue.bytes();
                queue.read_ahead(socket, connection, usize::MAX, cx)?;
                // A socket that held this much may have been full, with more waiting at the client.
                let was_full = queue.bytes() - before >= FULL_SOCKET_BYTES;
                let interval = if was_full { READ_AHEAD_INTERVAL / 10 } else { READ_AHEAD_INTERVAL };
                read_ahead.as_mut().reset(Instant::now() + jittered(interval));
            }
        }
        wait.take_if(|_| granted.is_ready());
        granted.map(Ok)
    }
}

/// Clients send a refused request again, with a new timeout, so a connection should be shed soon. But each that is shed
/// is reopened, and with hundreds of them a short limit would leave the thread no time for anything else.
fn max_delay(connection: &Connection) -> Duration {
    let waiting = connection.reads.limits.scheduler.waiting() as u32;
    (READ_DELAY_PER_WAITER * waiting).clamp(MIN_READ_DELAY, MAX_QUEUE_DELAY)
}

fn jittered(interval: Duration) -> Duration {
    interval.mul_f32(rand::random_range(0.5..1.5))
}

fn max_turn_cost(connection: &Connection) -> usize {
    let reads = &connection.reads;
    if reads.is_rate_limited() { MAX_RATE_LIMITED_TURN_COST } else { reads.limits.scheduler.max_turn_cost() }
}
