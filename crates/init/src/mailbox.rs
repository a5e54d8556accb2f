//! The layout of a mailbox: memory that the worker shares with a runtime. `runtimes/native/channel.c` is the other side.
//!
//! The tenant can change any of it at any time. So the worker reads each word at most once, and parses only its own copy.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use crate::channel::{Garbled, Kind, Reply, Token};

pub const MAILBOX_BYTES: usize = 16 << 10;
/// A longer event or reply goes by the channel.
pub const MAX_MESSAGE_BYTES: usize = MAILBOX_BYTES - HEADER_WORDS * size_of::<u32>();
const HEADER_WORDS: usize = 4;

pub struct Slot<'a> {
    /// The futex on which the runtime sleeps. It changes with each event, and is zero only before the first.
    pub sequence: &'a AtomicU32,
    length: &'a AtomicU32,
    deliver_by_us: [&'a AtomicU32; 2],
    message: &'a [AtomicU32],
}

impl<'a> Slot<'a> {
    pub fn new(words: &'a [AtomicU32]) -> Self {
        let ([sequence, length, low, high], message) =
            words.split_first_chunk::<HEADER_WORDS>().expect("a mailbox has a header");
        Self { sequence, length, deliver_by_us: [low, high], message }
    }

    /// An empty event tells the runtime to read the channel. `deliver_by` is by [`now`](linux::now).
    pub fn post(&self, sequence: u32, event: &[u8], deliver_by: Duration) {
        assert!(event.len() <= size_of_val(self.message));
        let ((whole, rest), mut last) = (event.as_chunks(), [0; 4]);
        last[..rest.len()].copy_from_slice(rest);
        for (word, bytes) in self.message.iter().zip(whole.iter().chain([&last])) {
            word.store(u32::from_ne_bytes(*bytes), Relaxed);
        }
        self.set_deliver_by(deliver_by);
        self.length.store(event.len() as u32, Relaxed);
        self.sequence.store(sequence, Release);
    }

    /// The high half is stored first, so a runtime that reads a time as it is put off never finds it earlier than it was.
    pub fn set_deliver_by(&self, deliver_by: Duration) {
        let deliver_by_us = deliver_by.as_micros() as u64;
        self.deliver_by_us[1].store((deliver_by_us >> 32) as u32, Relaxed);
        self.deliver_by_us[0].store(deliver_by_us as u32, Release);
    }

    /// Returns a copy of the message, if it is exactly one result or error for this event.
    pub fn take_reply(&self, token: Token) -> Result<Vec<u8>, Garbled> {
        let length = self.length.load(Acquire) as usize;
        let words = self.message.get(..length.div_ceil(size_of::<u32>())).ok_or(Garbled::UnknownKind)?;
        let mut bytes =
            Vec::from_iter(words.iter().map(|word| word.load(Relaxed).to_ne_bytes())).into_flattened();
        bytes.truncate(length);
        match Reply::parse(&bytes, token)? {
            Some(reply @ Reply { kind: Kind::Result | Kind::Error, .. }) if reply.length == length => {
                Ok(bytes)
            }
            _ => Err(Garbled::UnknownKind),
        }
    }
}
