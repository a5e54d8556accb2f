//! Typed messages over a stream, written in batches.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use model::{LinkMessage, ProtocolVersion};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::task::yield_now;
use tokio::time::{Instant, Sleep, sleep};

use crate::Stream;
use crate::batching::Pacer;
use crate::frame::{Decoder, Encoder, Frame, PART_BYTES};

/// A batch of this size is worth a packet, and is never held back.
const FULL_BATCH_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The link closes when more than this waits to be written.
    pub max_buffered_bytes: usize,
    /// The link closes when this end has listened for so long and heard nothing. Time for which this
    /// process was paused does not count. The two ends need not agree on it.
    pub silence: Duration,
}

/// Turns a stream into a link. Must be called where [`tokio::task::spawn_local`] works.
///
/// The link lives until it fails, [`Sender::close`] is called or the [`Receiver`] is dropped.
pub fn link<Out: LinkMessage, In: LinkMessage>(
    stream: Stream,
    limits: Limits,
) -> (Sender<Out>, Receiver<In>) {
    let version = stream.version();
    link_over(stream, version, limits)
}

/// As [`link`], over any transport whose ends have agreed on `version`.
pub fn link_over<Out: LinkMessage, In: LinkMessage>(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    version: ProtocolVersion,
    limits: Limits,
) -> (Sender<Out>, Receiver<In>) {
    let mut encoder = Encoder::default();
    let mut pacer = Pacer::new(Instant::now());
    encoder.push_ping(limits.silence, pacer.stamp(Instant::now()));
    let shared = Rc::new(RefCell::new(Shared {
        stream: Some(Box::new(stream)),
        version,
        limits,
        encoder,
        batch: Vec::new(),
        written: 0,
        pacer,
        held_until: None,
        pulse: Pulse { period: beat_period(limits.silence), ..Pulse::default() },
        closed: None,
        writer: None,
        reader: None,
    }));
    tokio::task::spawn_local(drive(shared.clone()));
    let sender = Sender { shared: shared.clone(), message: PhantomData };
    (sender, Receiver { shared, decoder: Decoder::default() })
}

/// The sending half of a link. Sending on a closed link does nothing; the [`Receiver`] says why it closed.
pub struct Sender<Out> {
    shared: Rc<RefCell<Shared>>,
    message: PhantomData<fn(&Out)>,
}

impl<Out: Serialize> Sender<Out> {
    /// Queues a message. It leaves, in order, once the tasks that are ready on this thread have run.
    pub fn send(&self, message: &Out) {
        self.send_with_payload(message, &Bytes::new());
    }

    /// Queues a message with bytes that may be many. If they are, later messages overtake it.
    pub fn send_with_payload(&self, message: &Out, payload: &Bytes) {
        self.shared.borrow_mut().queue(message, payload);
    }
}

impl<Out> Sender<Out> {
    /// The peer knows no variant that was added after this version, and would close the link on reading one.
    pub fn version(&self) -> ProtocolVersion {
        self.shared.borrow().version
    }

    /// How many more bytes may be queued before the link closes for overflow.
    pub fn room(&self) -> usize {
        let shared = self.shared.borrow();
        shared.limits.max_buffered_bytes.saturating_sub(shared.buffered_bytes())
    }

    /// For how long this end has listened and heard nothing, to within a second.
    pub fn silent_for(&self) -> Duration {
        self.shared.borrow().pulse.waited.unwrap_or_default()
    }

    /// When this is true before a send, the message provably never leaves.
    pub fn is_closed(&self) -> bool {
        self.shared.borrow().closed.is_some()
    }

    /// Closes the link. Of what is queued, only as much leaves as the socket takes at once.
    pub fn close(&self) {
        self.shared.borrow_mut().hang_up();
    }
}

impl<Out> Clone for Sender<Out> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), message: PhantomData }
    }
}

/// The receiving half of a link. Dropping it closes the link.
pub struct Receiver<In> {
    shared: Rc<RefCell<Shared>>,
    decoder: Decoder<In>,
}

impl<In: DeserializeOwned> Receiver<In> {
    /// The next message, or why the link closed. Cancelling this loses nothing.
    pub async fn recv(&mut self) -> io::Result<In> {
        Ok(self.recv_with_payload().await?.0)
    }

    pub async fn recv_with_payload(&mut self) -> io::Result<(In, Bytes)> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    fn poll_recv(&mut self, context: &mut Context) -> Poll<io::Result<(In, Bytes)>> {
        let mut shared = self.shared.borrow_mut();
        loop {
            let step = match shared.version.scope(|| self.decoder.next_frame()) {
                Ok(Some(Frame::Message(message, payload))) => return Poll::Ready(Ok((message, payload))),
                // A large payload gives way to other tasks. Small messages must not: they are work that is
                // nearly done, and a busy thread would take on new work faster than it finished the old.
                Ok(Some(Frame::Part)) => return let_others_run(context),
                Ok(Some(Frame::Ping { silence, timestamps })) => {
                    shared.pacer.hear(timestamps, Instant::now());
                    shared.keep_pace_with(silence);
                    continue;
                }
                Ok(None) => ready!(shared.poll_read(context, self.decoder.buffer())),
                Err(error) => Err(error),
            };
            if let Err(error) = step {
                self.decoder = Decoder::default();
                return Poll::Ready(Err(shared.close(error)));
            }
        }
    }
}

impl<In> Drop for Receiver<In> {
    fn drop(&mut self) {
        self.shared.borrow_mut().hang_up();
    }
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

struct Shared {
    /// Taken when the link closes, so that a forgotten `Sender` holds no socket.
    stream: Option<Box<dyn Duplex>>,
    version: ProtocolVersion,
    limits: Limits,
    encoder: Encoder,
    batch: Vec<u8>,
    written: usize,
    pacer: Pacer,
    /// Set while the pacer holds a batch back.
    held_until: Option<Instant>,
    pulse: Pulse,
    closed: Option<io::Error>,
    writer: Option<Waker>,
    reader: Option<Waker>,
}

/// Silence is counted in beats of this process, never read off a clock: a pause of any length is one beat.
#[derive(Default)]
struct Pulse {
    period: Duration,
    spoke: bool,
    /// For how long the receiver has been waiting for a byte, if it is.
    waited: Option<Duration>,
}

/// An idle peer pings on every second beat, and that gap counts as part of a silence that follows it.
fn beat_period(silence: Duration) -> Duration {
    (silence / 4).clamp(Duration::from_millis(5), Duration::from_secs(1))
}

/// Writes what is queued and keeps the pulse, until the link closes.
async fn drive(shared: Rc<RefCell<Shared>>) {
    let mut period = shared.borrow().pulse.period;
    let mut beat = pin!(sleep(period));
    let mut hold = pin!(sleep(Duration::ZERO));
    poll_fn(|context| {
        let mut shared = shared.borrow_mut();
        while shared.pulse.period != period || beat.as_mut().poll(context).is_ready() {
            period = shared.pulse.period;
            beat.as_mut().reset(Instant::now() + period);
            shared.beat();
        }
        let may_write = shared.poll_turn(context, hold.as_mut()).is_ready();
        if may_write && let Poll::Ready(Err(error)) = shared.poll_write(context) {
            shared.close(error);
        }
        shared.writer = Some(context.waker().clone());
        if shared.closed.is_some() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

impl Shared {
    fn buffered_bytes(&self) -> usize {
        self.encoder.buffered_bytes() + self.batch.len() - self.written
    }

    fn queue(&mut self, message: &impl Serialize, payload: &Bytes) {
        if self.closed.is_some() {
            return;
        }
        if let Err(error) = self.version.scope(|| self.encoder.push(message, payload)) {
            self.close(error);
        } else if self.buffered_bytes() > self.limits.max_buffered_bytes {
            self.close(io::Error::new(io::ErrorKind::QuotaExceeded, "the peer is not keeping up"));
        }
        if self.held_until.is_none() || self.buffered_bytes() >= FULL_BATCH_BYTES {
            crate::cork::wake_writer(&mut self.writer);
        }
    }

    /// Pending while the pacer holds the next batch back. A batch that is about to leave may be given timestamps.
    fn poll_turn(&mut self, context: &mut Context, mut hold: Pin<&mut Sleep>) -> Poll<()> {
        if self.written < self.batch.len() || self.buffered_bytes() == 0 {
            return Poll::Ready(());
        }
        let now = Instant::now();
        self.held_until = self.pacer.hold_until(now).filter(|_| self.buffered_bytes() < FULL_BATCH_BYTES);
        if let Some(until) = self.held_until {
            hold.as_mut().reset(until);
            ready!(hold.poll(context));
            self.held_until = None;
        }
        if self.pacer.note_write(now) {
            self.encoder.push_ping(self.limits.silence, self.pacer.stamp(now));
        }
        Poll::Ready(())
    }

    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else { return Poll::Ready(Ok(())) };
        let mut stream = Pin::new(stream);
        loop {
            if self.written == self.batch.len() {
                self.encoder.next_batch(&mut self.batch);
                self.written = 0;
                if self.batch.is_empty() {
                    return stream.poll_flush(context);
                }
            }
            match ready!(stream.as_mut().poll_write(context, &self.batch[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
            self.pulse.spoke = true;
            if self.written == self.batch.len() && self.written > PART_BYTES {
                return let_others_run(context);
            }
        }
    }

    fn poll_read(&mut self, context: &mut Context, buffer: &mut BytesMut) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else {
            return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
        };
        let Poll::Ready(count) = pin!(stream.read_buf(buffer)).poll(context)? else {
            self.pulse.waited.get_or_insert_default();
            self.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.pulse.waited = None;
        Poll::Ready(match count {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the link")),
            _ => Ok(()),
        })
    }

    fn beat(&mut self) {
        if let Some(waited) = &mut self.pulse.waited {
            *waited += self.pulse.period;
            if *waited > self.limits.silence {
                self.close(io::Error::new(io::ErrorKind::TimedOut, "the peer has gone silent"));
            }
        }
        if !std::mem::take(&mut self.pulse.spoke) && self.buffered_bytes() == 0 {
            self.encoder.push_ping(self.limits.silence, self.pacer.stamp(Instant::now()));
        }
    }

    /// Beats often enough for a peer that puts up with less silence than this end does.
    fn keep_pace_with(&mut self, silence: Duration) {
        if beat_period(silence) < self.pulse.period {
            self.pulse.period = beat_period(silence);
            wake(&mut self.writer);
        }
    }

    fn hang_up(&mut self) {
        let _ = self.poll_write(&mut Context::from_waker(Waker::noop()));
        self.close(io::Error::new(io::ErrorKind::ConnectionAborted, "this end closed the link"));
    }

    /// Closes the link, and returns the first reason for which it was closed.
    fn close(&mut self, reason: io::Error) -> io::Error {
        self.stream = None;
        (self.encoder, self.batch, self.written) = Default::default();
        wake(&mut self.writer);
        wake(&mut self.reader);
        let first = self.closed.get_or_insert(reason);
        io::Error::new(first.kind(), first.to_string())
    }
}

/// Resumes once the thread has looked at its sockets and run whatever they woke.
fn let_others_run<T>(context: &mut Context) -> Poll<T> {
    let _ = pin!(yield_now()).poll(context);
    Poll::Pending
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
