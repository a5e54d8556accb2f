//! The bytes of an HTTP/2 connection that wait for their turn.
//!
//! They wait here and not in the kernel, because only then can we tell how long they have waited. They wait as
//! bytes, because a parsed request takes twenty times the memory and has already cost half of an invoke.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::Instant;

use super::connections::Connection;
use super::frames::{Frames, NewStreamFilter};
use super::memory::Charge;
use super::tuning::READ_CHUNK_BYTES;

pub struct ReadQueue {
    chunks: VecDeque<Chunk>,
    bytes: usize,
    charge: Charge,
    /// Since when bytes have been left in the socket for want of memory. They are taken to be that old.
    behind_since: Option<Instant>,
    /// The position of the first chunk in the connection's frames.
    pub frames: Frames,
    pub filter: Option<NewStreamFilter>,
}

struct Chunk {
    bytes: Bytes,
    /// When it was taken from the socket, and [`Connection::backlog_since`] at that time.
    read: Instant,
    backlog_since: Option<std::time::Instant>,
}

impl ReadQueue {
    pub fn new(charge: Charge) -> Self {
        Self {
            chunks: VecDeque::new(),
            bytes: 0,
            charge,
            behind_since: None,
            frames: Frames::at_preface(),
            filter: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, bytes: &[u8], backlog_since: Option<std::time::Instant>) {
        let chunk: Bytes = self.filter.as_mut().map_or_else(|| bytes.to_vec(), |it| it.apply(bytes)).into();
        if !chunk.is_empty() {
            self.bytes += chunk.len();
            self.charge.set(self.bytes);
            let read = self.behind_since.unwrap_or_else(Instant::now);
            self.chunks.push_back(Chunk { bytes: chunk, read, backlog_since });
        }
    }

    /// Takes what has arrived, until the queue has `max_bytes` or the holder has used its share of memory.
    pub fn read_ahead(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Connection,
        max_bytes: usize,
        cx: &mut Context,
    ) -> io::Result<()> {
        while self.bytes < max_bytes {
            self.charge.hand_to(connection.reads.signer.get());
            if !self.charge.is_fair() {
                self.behind_since.get_or_insert_with(Instant::now);
                break;
            }
            if matches!(self.poll_chunk(socket, connection, cx)?, Poll::Pending | Poll::Ready(0)) {
                break;
            }
        }
        Ok(())
    }

    /// Reads once into the queue, and returns how many bytes the socket gave.
    pub fn poll_chunk(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Connection,
        cx: &mut Context,
    ) -> Poll<io::Result<usize>> {
        let mut space = [MaybeUninit::uninit(); READ_CHUNK_BYTES];
        let mut chunk = ReadBuf::uninit(&mut space);
        ready!(self.poll_socket(socket, connection, cx, &mut chunk))?;
        self.push(chunk.filled(), connection.backlog_since());
        Poll::Ready(Ok(chunk.filled().len()))
    }

    pub fn poll_socket(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        connection: &Connection,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(socket).poll_read(cx, buffer);
        if read.is_pending() {
            self.behind_since = None;
            connection.note_nothing_to_read();
        }
        read
    }

    pub fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// The length and the cost of the next turn.
    pub fn measure_turn(&self, max_cost: usize) -> (usize, usize) {
        let mut frames = self.frames;
        let mut cost = 0;
        let lengths = self.chunks.iter().map(|chunk| frames.advance(&chunk.bytes, &mut cost, max_cost));
        (lengths.take_while(|&length| length > 0).sum(), cost)
    }

    /// How long the oldest bytes have waited.
    pub fn delay(&self) -> Duration {
        self.chunks.front().map_or(Duration::ZERO, |chunk| chunk.read.elapsed())
    }

    pub fn backlog_since(&self) -> Option<std::time::Instant> {
        self.chunks.front()?.backlog_since
    }

    /// Moves up to `max_bytes` of the first chunk to `buffer`, and returns how many.
    pub fn pop(&mut self, buffer: &mut ReadBuf, max_bytes: usize) -> usize {
        let Some(Chunk { bytes: chunk, .. }) = self.chunks.front_mut() else { return 0 };
        let length = chunk.len().min(buffer.remaining()).min(max_bytes);
        self.frames.advance(&chunk[..length], &mut 0, usize::MAX);
        buffer.put_slice(&chunk[..length]);
        chunk.advance(length);
        self.chunks.pop_front_if(|chunk| chunk.bytes.is_empty());
        self.bytes -= length;
        self.charge.set(self.bytes);
        length
    }

    /// Discards every request that the server has not begun to read, now and from now on.
    pub fn drop_new_streams(&mut self) {
        self.filter = Some(NewStreamFilter::starting_at(self.frames));
        self.bytes = 0;
        self.charge.set(0);
        for chunk in std::mem::take(&mut self.chunks) {
            self.push(&chunk.bytes, chunk.backlog_since);
        }
    }

    pub fn drops_new_streams(&self) -> bool {
        self.filter.is_some()
    }
}
