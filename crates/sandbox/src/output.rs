//! What a sandbox prints: cut into lines, attributed to requests, and limited in rate.

use std::cell::RefCell;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{io, mem};

use model::{RequestId, limits};
use tokio::io::Interest;

use crate::inlet::{self, Inlet};

/// Longer lines are split.
const CHUNK_BYTES: usize = 64 << 10;
/// More than the socket holds, so that one read empties it.
const READ_BYTES: usize = 2 * CHUNK_BYTES;
const BURST_BYTES: f64 = 8e6;
const BYTES_PER_SECOND: f64 = 1e6;
/// Charged on top of a line's text, so that empty lines are not free.
const LINE_COST_BYTES: usize = 64;
/// Even throwing output away takes the worker's time, so a flood is read slowly.
const FLOOD_PAUSE: Duration = Duration::from_millis(1);

/// Called on the worker's loop, so it must not block.
pub type OutputSink = Rc<dyn Fn(Output<'_>)>;

/// The request is the latest to have begun. There is none during init.
#[derive(Debug, PartialEq)]
pub enum Output<'a> {
    Line { request_id: Option<RequestId>, text: &'a str },
    Dropped { request_id: Option<RequestId>, bytes: u64 },
}

/// A sandbox's standard output and error.
pub(crate) struct Log {
    inlet: Inlet,
    lines: RefCell<Lines>,
}

impl Log {
    /// The worker's end and the sandbox's. Never a pipe: its ends share a lock that a writer can be made to
    /// sleep with, and the worker's loop would then sleep too, `O_NONBLOCK` or not.
    pub fn pair() -> io::Result<(UnixStream, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        // The kernel doubles this, and lets the last write go over.
        rustix::net::sockopt::set_socket_send_buffer_size(&theirs, CHUNK_BYTES / 2)?;
        inlet::refuse_descriptors(&ours);
        Ok((ours, theirs))
    }

    /// Reads in the background until the last writer is gone.
    pub fn follow(socket: UnixStream, sink: OutputSink) -> io::Result<Rc<Self>> {
        socket.set_nonblocking(true)?;
        let inlet = Inlet::new(socket.into())?;
        let log = Rc::new(Self { inlet, lines: RefCell::new(Lines::new(sink)) });
        tokio::task::spawn_local(log.clone().read_to_end());
        Ok(log)
    }

    pub fn begin(&self, request_id: RequestId, wants_tail: bool) {
        let mut lines = self.lines.borrow_mut();
        lines.flush();
        // As on Lambda, the first tail also has what init printed.
        let earlier = lines.tail.take().unwrap_or_default();
        lines.tail = wants_tail.then_some(earlier);
        lines.request_id = Some(request_id);
    }

    /// Takes in all that was printed before now.
    pub fn catch_up(&self) {
        // Most often there is nothing. Any other error will reach the background reader.
        let _ = self.read();
        self.lines.borrow_mut().flush();
    }

    /// Returns the end of what this run printed, if it was wanted.
    pub fn end(&self) -> Vec<u8> {
        self.catch_up();
        let mut tail = self.lines.borrow_mut().tail.take().unwrap_or_default();
        if tail.last().is_some_and(|last| *last != b'\n') {
            tail.push(b'\n');
        }
        tail
    }

    async fn read_to_end(self: Rc<Self>) {
        while let Ok(1..) = self.inlet.socket().async_io(Interest::READABLE, |_| self.read()).await {
            if self.lines.borrow().dropped_bytes > 0 {
                tokio::time::sleep(FLOOD_PAUSE).await;
            } else {
                tokio::task::yield_now().await;
            }
        }
        self.lines.borrow_mut().flush();
    }

    fn read(&self) -> io::Result<usize> {
        thread_local!(static CHUNK: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]));
        CHUNK.with_borrow_mut(|chunk| {
            let length = self.inlet.read(chunk)?;
            self.lines.borrow_mut().take(&chunk[..length], Instant::now());
            Ok(length)
        })
    }
}

struct Lines {
    sink: OutputSink,
    request_id: Option<RequestId>,
    unfinished: Vec<u8>,
    tail: Option<Vec<u8>>,
    allowance_bytes: f64,
    refilled: Instant,
    dropped_bytes: u64,
}

impl Lines {
    fn new(sink: OutputSink) -> Self {
        Self {
            sink,
            request_id: None,
            unfinished: Vec::new(),
            tail: Some(Vec::new()),
            allowance_bytes: BURST_BYTES,
            refilled: Instant::now(),
            dropped_bytes: 0,
        }
    }

    fn take(&mut self, bytes: &[u8], now: Instant) {
        if let Some(tail) = &mut self.tail {
            tail.extend(&bytes[bytes.len().saturating_sub(limits::LOG_TAIL_BYTES)..]);
            tail.drain(..tail.len().saturating_sub(limits::LOG_TAIL_BYTES));
        }
        let earned = (now - mem::replace(&mut self.refilled, now)).as_secs_f64() * BYTES_PER_SECOND;
        self.allowance_bytes = BURST_BYTES.min(self.allowance_bytes + earned);

        // After a drop, wait for enough to show a stretch of lines and not one here and there.
        let least = if self.dropped_bytes > 0 { CHUNK_BYTES as f64 } else { 0.0 };
        if self.allowance_bytes < least {
            self.dropped_bytes += (mem::take(&mut self.unfinished).len() + bytes.len()) as u64;
            return;
        }
        self.report_dropped();
        for piece in bytes.split_inclusive(|byte| *byte == b'\n') {
            self.unfinished.extend(piece);
            if piece.ends_with(b"\n") || self.unfinished.len() >= CHUNK_BYTES {
                self.finish_line();
            }
        }
    }

    fn flush(&mut self) {
        if !self.unfinished.is_empty() {
            self.finish_line();
        }
        self.report_dropped();
    }

    fn finish_line(&mut self) {
        let line = &self.unfinished;
        if self.allowance_bytes < 0.0 {
            self.dropped_bytes += line.len() as u64;
        } else {
            let text = String::from_utf8_lossy(line.strip_suffix(b"\n").unwrap_or(line));
            self.allowance_bytes -= (text.len() + LINE_COST_BYTES) as f64;
            (self.sink)(Output::Line { request_id: self.request_id, text: &text });
        }
        self.unfinished.clear();
        self.unfinished.shrink_to(1024);
    }

    fn report_dropped(&mut self) {
        if let bytes @ 1.. = mem::take(&mut self.dropped_bytes) {
            (self.sink)(Output::Dropped { request_id: self.request_id, bytes });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn every_byte_of_a_flood_is_either_kept_or_counted() {
        let totals = Rc::new((Cell::new(0), Cell::new(0)));
        let (kept, dropped) = &*totals.clone();
        let mut lines = Lines::new(Rc::new(move |output| match output {
            Output::Line { text, .. } => totals.0.update(|kept| kept + text.len() as u64 + 1),
            Output::Dropped { bytes, .. } => totals.1.update(|dropped| dropped + bytes),
        }));
        let (chunk, start) = ("a line of twenty by\n".repeat(3000), Instant::now());
        for millisecond in 0..1000 {
            lines.take(chunk.as_bytes(), start + Duration::from_millis(millisecond));
        }
        lines.flush();

        assert_eq!(kept.get() + dropped.get(), 1000 * chunk.len() as u64);
        assert!((kept.get() as f64) < BURST_BYTES + BYTES_PER_SECOND);
    }
}
