//! Taking requests in no faster than a thread can finish them, and turning the excess away.
//!
//! Most of an invoke's cost comes before it is sent, so a thread that began all that arrived would, in overload,
//! finish none. Instead each connection is read for its share of a lap of the thread's tasks. The rest queues
//! as raw bytes, which take far less memory than requests, and show how long they have waited. Requests that
//! have waited too long are refused. A quiet connection never queues, whatever the others send.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use bytes::{Buf, Bytes};
use model::Time;
use tokio::io::{AsyncRead, ReadBuf};
use wire::{Patience, now};

/// Enough to share a lap's system calls, and few enough to stay in the processor's cache.
const REQUESTS_PER_LAP: usize = 512;
/// A lap is shared among the connections that have this many requests unanswered.
const CROWD: u32 = 8;
const PIECE_BYTES: usize = 8 << 10;
/// The size of a connection's requests is judged from about this many.
const RECENT_REQUESTS: usize = 256;
/// More than a thread gets through before it loses patience. Beyond this, bytes wait in the kernel.
const MOST_QUEUED_BYTES: usize = 64 << 20;
const PATIENCE_WITH_BURSTS: Duration = Duration::from_secs(1);

/// The sum over one thread's connections.
#[derive(Default)]
pub struct Pressure {
    crowds: Cell<usize>,
    queued_bytes: Cell<usize>,
}

/// How one connection's requests come in.
pub struct Intake {
    pressure: Rc<Pressure>,
    unanswered: Cell<u32>,
    recent_bytes: Cell<usize>,
    queue: RefCell<VecDeque<(Time, Bytes)>>,
    /// For how long the bytes that were last read had queued.
    delay: Cell<Duration>,
    patience: RefCell<Patience>,
}

impl Intake {
    pub fn new(pressure: &Rc<Pressure>) -> Self {
        let (unanswered, recent_bytes, queue, delay) = Default::default();
        let patience = Patience::new(PATIENCE_WITH_BURSTS).into();
        Self { pressure: pressure.clone(), unanswered, recent_bytes, queue, delay, patience }
    }

    /// For how long the request that was just read had queued, unless that was too long.
    pub fn admit(&self) -> Option<Duration> {
        let delay = self.delay.get();
        (delay.is_zero() || !self.patience.borrow_mut().refuses(delay, now())).then_some(delay)
    }

    /// This connection's share of a lap. It is a number of requests, so a large upload gets long turns.
    pub fn turn_bytes(&self) -> usize {
        let sharers = if self.is_crowded() { self.pressure.crowds.get().max(1) } else { 1 };
        (self.recent_bytes.get() / RECENT_REQUESTS * REQUESTS_PER_LAP / sharers).max(PIECE_BYTES)
    }

    /// Moves what has arrived to the queue, while the connection waits for its turn.
    pub fn queue_up(&self, socket: &mut (impl AsyncRead + Unpin), cx: &mut Context) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); PIECE_BYTES];
        while self.is_crowded() && self.pressure.queued_bytes.get() < MOST_QUEUED_BYTES {
            let mut piece = ReadBuf::uninit(&mut space);
            if Pin::new(&mut *socket).poll_read(cx, &mut piece)?.is_pending() || piece.filled().is_empty() {
                break;
            }
            self.pressure.queued_bytes.update(|bytes| bytes + piece.filled().len());
            self.queue.borrow_mut().push_back((now(), Bytes::copy_from_slice(piece.filled())));
        }
        Ok(())
    }

    /// Reads from the queue, and says for how long the bytes had waited. `None` if it is empty.
    pub fn dequeue(&self, buffer: &mut ReadBuf) -> Option<Duration> {
        let mut queue = self.queue.borrow_mut();
        let (since, piece) = queue.front_mut()?;
        let (delay, count) = (now() - *since, piece.len().min(buffer.remaining()));
        buffer.put_slice(&piece[..count]);
        piece.advance(count);
        queue.pop_front_if(|(_, piece)| piece.is_empty());
        self.pressure.queued_bytes.update(|bytes| bytes - count);
        Some(delay)
    }

    pub fn discard_queue(&self) {
        let left: usize = self.queue.take().iter().map(|(_, piece)| piece.len()).sum();
        self.pressure.queued_bytes.update(|bytes| bytes - left);
    }

    pub fn count_read(&self, bytes: usize, delay: Duration) {
        self.recent_bytes.update(|recent| recent + bytes);
        self.delay.set(delay);
    }

    pub fn count_request(&self) {
        self.recent_bytes.update(|bytes| bytes - bytes / RECENT_REQUESTS);
        self.unanswered.update(|count| count + 1);
        self.pressure.crowds.update(|crowds| crowds + usize::from(self.unanswered() == CROWD));
    }

    pub fn count_answer(&self) {
        self.pressure.crowds.update(|crowds| crowds - usize::from(self.unanswered() == CROWD));
        self.unanswered.update(|count| count - 1);
    }

    pub fn unanswered(&self) -> u32 {
        self.unanswered.get()
    }

    /// One whose requests are being refused has few unanswered, and many to come.
    fn is_crowded(&self) -> bool {
        self.unanswered() >= CROWD || !self.queue.borrow().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;
    use crate::admission::pacing::{Conduct, Debt, Paced, Verdict};

    const REQUEST_BYTES: usize = 1000;

    /// A connection in good standing, with a crowd of requests under way, whose client has just sent these.
    async fn busy(pressure: &Rc<Pressure>, sent: &[u8]) -> (Rc<Conduct>, Paced<DuplexStream>, Vec<Verdict>) {
        let conduct = Conduct::new(&Debt::default(), pressure);
        (0..64).for_each(|_| conduct.begin().answered(http::StatusCode::OK));
        let crowd = (0..CROWD).map(|_| conduct.begin()).collect();
        let (socket, mut client) = duplex(sent.len());
        client.write_all(sent).await.unwrap();
        (conduct.clone(), Paced::new(socket, conduct), crowd)
    }

    #[tokio::test(flavor = "local")]
    async fn a_backlog_larger_than_the_queue_comes_whole_and_in_order() {
        let pressure = Rc::default();
        let sent: Vec<u8> = (0..251).cycle().take(MOST_QUEUED_BYTES + (1 << 20)).collect();
        let (_, mut socket, _crowd) = busy(&pressure, &sent).await;

        let (mut read, mut most_queued) = (Vec::new(), 0);
        while socket.read_buf(&mut (&mut read).limit(3000)).await.unwrap() > 0 {
            most_queued = most_queued.max(pressure.queued_bytes.get());
        }

        assert!(read == sent);
        assert!((1..MOST_QUEUED_BYTES + PIECE_BYTES).contains(&most_queued));
        assert_eq!(pressure.queued_bytes.get(), 0);
    }

    #[tokio::test(flavor = "local")]
    async fn however_many_connections_are_behind_a_lap_begins_about_as_many_requests() {
        for connections in [1, 4, 32] {
            let (pressure, begun) = (Rc::default(), Rc::new(Cell::new(0)));
            let mut readers = tokio::task::JoinSet::new();
            for _ in 0..connections {
                let (conduct, mut socket, crowd) = busy(&pressure, &vec![0; 2000 * REQUEST_BYTES]).await;
                let begun = begun.clone();
                readers.spawn_local(async move {
                    while socket.read_exact(&mut [0; REQUEST_BYTES]).await.is_ok() {
                        conduct.begin().answered(http::StatusCode::OK);
                        begun.update(|count| count + 1);
                    }
                    drop(crowd);
                });
            }
            while !readers.is_empty() {
                tokio::task::spawn_local(async {}).await.unwrap();
                assert!(begun.take() < 2 * REQUESTS_PER_LAP);
                readers.try_join_next();
            }
        }
    }

    #[tokio::test(flavor = "local")]
    async fn what_has_queued_too_long_is_refused_on_that_connection_alone() {
        let pressure = Rc::<Pressure>::default();
        let (flooder, mut flood, crowd) = busy(&pressure, &[0; 100 * REQUEST_BYTES]).await;
        while pressure.queued_bytes.get() == 0 {
            flood.read_exact(&mut [0; REQUEST_BYTES]).await.unwrap();
        }
        for (since, _) in flooder.intake.queue.borrow_mut().iter_mut() {
            *since = since.earlier_by(2 * PATIENCE_WITH_BURSTS);
        }
        let (neighbour, mut trickle, _) = busy(&pressure, &[0; REQUEST_BYTES]).await;

        flood.read_exact(&mut [0; REQUEST_BYTES]).await.unwrap();
        trickle.read_exact(&mut [0; REQUEST_BYTES]).await.unwrap();

        assert_eq!(flooder.intake.admit(), None);
        assert_eq!(neighbour.intake.admit(), Some(Duration::ZERO));
        drop((flood, crowd));
        assert_eq!((pressure.queued_bytes.get(), pressure.crowds.get()), (0, 0));
    }
}
