//! Messages as bytes, with no I/O.
//!
//! A frame opens with a little-endian `u32`: a kind in the low two bits and a number in the rest.
//! The number is the length of the body that follows, except in a ping, which has no body.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The largest encoded message. It leaves room for a whole zip of code.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The most that a bulky message puts on the link before other messages get a turn.
const PART_BYTES: usize = 64 << 10;

const HEADER_BYTES: usize = 4;
const WHOLE: u32 = 0;
const PART: u32 = 1;
const LAST_PART: u32 = 2;
/// Its number is the silence that its sender will put up with, in milliseconds.
const PING: u32 = 3;

fn header(kind: u32, number: usize) -> [u8; HEADER_BYTES] {
    ((number.min((1 << 30) - 1) as u32) << 2 | kind).to_le_bytes()
}

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Messages waiting to be written.
#[derive(Default)]
pub struct Encoder {
    frames: Vec<u8>,
    bulky: VecDeque<Bytes>,
    bulky_bytes: usize,
}

impl Encoder {
    /// Queues a message behind all others that were queued this way.
    pub fn push(&mut self, message: &impl Serialize) -> io::Result<()> {
        let start = self.frames.len();
        self.frames.extend_from_slice(&[0; HEADER_BYTES]);
        let encoded = postcard::to_io(message, &mut self.frames).map(drop).map_err(invalid);
        let length = self.frames.len() - start - HEADER_BYTES;
        if encoded.is_err() || length > MAX_MESSAGE_BYTES {
            self.frames.truncate(start);
            return encoded.and(Err(invalid("the message is too large for a link")));
        }
        self.frames[start..][..HEADER_BYTES].copy_from_slice(&header(WHOLE, length));
        Ok(())
    }

    /// Like [`push`](Self::push), but a large message leaves in parts, which later messages overtake.
    pub fn push_bulky(&mut self, message: &impl Serialize) -> io::Result<()> {
        let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
        let size: usize = size.map_err(invalid)?;
        if size <= PART_BYTES || size > MAX_MESSAGE_BYTES {
            return self.push(message);
        }
        let encoded = postcard::to_io(message, Vec::with_capacity(size)).map_err(invalid)?;
        self.bulky_bytes += encoded.len();
        self.bulky.push_back(encoded.into());
        Ok(())
    }

    pub fn push_ping(&mut self, silence: Duration) {
        self.frames.extend_from_slice(&header(PING, silence.as_millis() as usize));
    }

    pub fn buffered_bytes(&self) -> usize {
        self.frames.len() + self.bulky_bytes
    }

    /// Replaces `batch` with what to write next: all whole messages, and one part of a bulky one.
    pub fn next_batch(&mut self, batch: &mut Vec<u8>) {
        batch.clear();
        // One burst must not pin its memory for the life of the link.
        batch.shrink_to(4 * PART_BYTES);
        std::mem::swap(batch, &mut self.frames);
        let Some(rest) = self.bulky.front_mut() else { return };
        let part = rest.split_to(rest.len().min(PART_BYTES));
        let is_last = rest.is_empty();
        batch.extend_from_slice(&header(if is_last { LAST_PART } else { PART }, part.len()));
        batch.extend_from_slice(&part);
        self.bulky_bytes -= part.len();
        if is_last {
            self.bulky.pop_front();
        }
    }
}

/// Bytes that were read and are not yet messages. It holds little more than what the peer really sent.
#[derive(Default)]
pub struct Decoder {
    unread: BytesMut,
    parts: Vec<u8>,
}

#[derive(Debug, PartialEq)]
pub enum Frame<T> {
    Message(T),
    Ping { silence: Duration },
}

impl Decoder {
    /// The buffer to append to, with room for a read.
    pub fn buffer(&mut self) -> &mut BytesMut {
        if self.unread.capacity() - self.unread.len() < PART_BYTES / 4 {
            self.unread.reserve(PART_BYTES);
        }
        &mut self.unread
    }

    /// The next frame, or `None` until more bytes have come. After an error the link is useless.
    pub fn next_frame<T: DeserializeOwned>(&mut self) -> io::Result<Option<Frame<T>>> {
        while let Some((header, rest)) = self.unread.split_first_chunk::<HEADER_BYTES>() {
            let header = u32::from_le_bytes(*header);
            let (kind, number) = (header & 3, (header >> 2) as usize);
            if kind == PING {
                self.unread.advance(HEADER_BYTES);
                return Ok(Some(Frame::Ping { silence: Duration::from_millis(number as u64) }));
            }
            let earlier = if kind == WHOLE { 0 } else { self.parts.len() };
            if earlier + number > MAX_MESSAGE_BYTES {
                return Err(invalid("the peer's message is too large for a link"));
            }
            let Some(body) = rest.get(..number) else { break };
            if kind != WHOLE {
                self.parts.extend_from_slice(body);
            }
            let message = match kind {
                WHOLE => Some(postcard::from_bytes(body)),
                LAST_PART => Some(postcard::from_bytes(&std::mem::take(&mut self.parts))),
                _ => None,
            };
            self.unread.advance(HEADER_BYTES + number);
            if number > 4 * PART_BYTES {
                // Let go of the allocation that grew to hold this frame.
                self.unread = BytesMut::from(&self.unread[..]);
            }
            if let Some(message) = message {
                return Ok(Some(Frame::Message(message.map_err(invalid)?)));
            }
        }
        Ok(None)
    }
}
