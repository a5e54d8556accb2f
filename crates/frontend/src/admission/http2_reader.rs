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
use super::read_queue::ReadQueue;
use super::reads::next_turn;
use super::tuning::*;
use super::{Holder, count_shed};

pub struct Http2Reader {
    queue: ReadQueue,
    /// The bytes at the front of the queue that have had their turn.
    granted_bytes: usize,
    wait: Option<Wait>,
    /// When the socket is next emptied into the queue, if the connection is waiting then.
    read_ahead: Pin<Box<Sleep>>,
    /// Drawn at random, so that the connections of a flood are not all shed, and reopened, at the same moment.
    share_of_max_delay: f32,
}

struct Wait {
    turn: LocalBoxFuture<'static, ()>,
    bytes: usize,
}

impl Http2Reader {
    /// `read` is what the server has already been given of the preface.
    pub fn new(connection: &Connection, read: &[u8]) -> Self {
        let mut queue = ReadQueue::new(connection.reads.limits.queue_memory.open(connection.holder()));
        queue.frames.advance(read, &mut 0, usize::MAX);
        Self {
            queue,
            granted_bytes: 0,
            wait: None,
            read_ahead: Box::pin(sleep(READ_AHEAD_INTERVAL)),
            share_of_max_delay: rand::random_range(0.5..1.0),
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
        // The last requests before a connection was shed may not have looked at their delay yet.
        if !self.queue.drops_new_streams() {
            reads.delay.set(self.queue.delay());
        }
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
        let Self { queue, wait, read_ahead, share_of_max_delay, .. } = self;
        let reads = &connection.reads;
        let holder = reads.signer.get();
        let Wait { turn, bytes } = match wait {
            Some(wait) => wait,
            None => {
                let max_cost = max_turn_cost(connection);
                queue.read_ahead(socket, holder, max_cost, cx)?;
                let (bytes, cost) = queue.measure_turn(max_cost);
                // What is left of a connection that was shed is little, and the GOAWAY waits for it.
                let key = (!queue.drops_new_streams()).then_some(holder);
                wait.insert(Wait { turn: next_turn(connection, key, cost), bytes })
            }
        };
        let granted = turn.poll_unpin(cx).map(|()| *bytes);
        // The backlog of a connection that has carried no tenant's request may as well stay in the kernel.
        if matches!(connection.holder(), Holder::Known(_)) && !queue.drops_new_streams() {
            if queue.delay() > reads.max_delay.get().mul_f32(*share_of_max_delay) {
                count_shed("http2_connection");
                queue.drop_new_streams();
                connection.ask_to_close();
                *wait = None;
                return Poll::Ready(Ok(0));
            }
            while read_ahead.poll_unpin(cx).is_ready() {
                let before = queue.bytes();
                queue.read_ahead(socket, holder, usize::MAX, cx)?;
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

fn jittered(interval: Duration) -> Duration {
    interval.mul_f32(rand::random_range(0.5..1.5))
}

fn max_turn_cost(connection: &Connection) -> usize {
    match connection.holder() {
        _ if connection.reads.is_rate_limited() => MAX_RATE_LIMITED_TURN_COST,
        Holder::Stranger(_) => MAX_UNIDENTIFIED_TURN_COST,
        Holder::Known(_) => connection.reads.limits.scheduler.max_turn_cost(),
    }
}
