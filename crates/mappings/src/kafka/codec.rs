//! The primitive types of Kafka's protocol. No length that a broker sends is believed before its bytes have arrived.

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut};

const CUT_SHORT: &str = "the broker's answer is not Kafka's: it ends too soon";
/// Each item of a list takes far more memory than it may take bytes.
const MAX_ITEMS: i32 = 100_000;
const MAX_VARINT_BYTES: usize = 10;

#[derive(Default)]
pub struct Writer(pub Vec<u8>);

impl Writer {
    pub fn i8(mut self, value: i8) -> Self {
        self.0.put_i8(value);
        self
    }

    pub fn i16(mut self, value: i16) -> Self {
        self.0.put_i16(value);
        self
    }

    pub fn i32(mut self, value: i32) -> Self {
        self.0.put_i32(value);
        self
    }

    pub fn i64(mut self, value: i64) -> Self {
        self.0.put_i64(value);
        self
    }

    pub fn text(self, text: &str) -> Self {
        self.i16(text.len() as i16).raw(text.as_bytes())
    }

    /// As the later versions of calls have it.
    pub fn compact_text(mut self, text: &str) -> Self {
        let mut length = text.len() + 1;
        while length >= 0x80 {
            self.0.put_u8(length as u8 | 0x80);
            length >>= 7;
        }
        self.i8(length as i8).raw(text.as_bytes())
    }

    pub fn bytes(self, bytes: &[u8]) -> Self {
        self.i32(bytes.len() as i32).raw(bytes)
    }

    pub fn raw(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// A list of one topic, with a list of its partitions.
    pub fn topic<T>(self, name: &str, partitions: &[T], write: impl Fn(Self, &T) -> Self) -> Self {
        partitions.iter().fold(self.i32(1).text(name).i32(partitions.len() as i32), write)
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn i8(&mut self) -> Result<i8> {
        self.0.try_get_i8().ok().context(CUT_SHORT)
    }

    pub fn i16(&mut self) -> Result<i16> {
        self.0.try_get_i16().ok().context(CUT_SHORT)
    }

    pub fn i32(&mut self) -> Result<i32> {
        self.0.try_get_i32().ok().context(CUT_SHORT)
    }

    pub fn i64(&mut self) -> Result<i64> {
        self.0.try_get_i64().ok().context(CUT_SHORT)
    }

    /// Zigzag-encoded, as in Protocol Buffers.
    #[inline]
    pub fn varint(&mut self) -> Result<i64> {
        let bits = self.unsigned_varint()?;
        Ok((bits >> 1) as i64 ^ -((bits & 1) as i64))
    }

    #[inline]
    fn unsigned_varint(&mut self) -> Result<u64> {
        let mut bits = 0_u64;
        for (index, &byte) in self.0.iter().enumerate().take(MAX_VARINT_BYTES) {
            bits |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.0 = &self.0[index + 1..];
                return Ok(bits);
            }
        }
        bail!("a number has no end")
    }

    /// A negative length stands for null.
    pub fn take(&mut self, length: i64) -> Result<Option<&'a [u8]>> {
        let Ok(length) = usize::try_from(length) else { return Ok(None) };
        self.0.split_off(..length).context(CUT_SHORT).map(Some)
    }

    /// Null is empty, here and in the next.
    pub fn text(&mut self) -> Result<&'a str> {
        let length = self.i16()?;
        Ok(str::from_utf8(self.take(length.into())?.unwrap_or_default())?)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.i32()?;
        Ok(self.take(length.into())?.unwrap_or_default())
    }

    pub fn varint_bytes(&mut self) -> Result<Option<&'a [u8]>> {
        let length = self.varint()?;
        self.take(length)
    }

    /// That of a list or a text, in the later versions of calls. Null is -1.
    pub fn compact_length(&mut self) -> Result<i64> {
        Ok(i64::from(u32::try_from(self.unsigned_varint()?)?) - 1)
    }

    pub fn compact_bytes(&mut self) -> Result<Option<&'a [u8]>> {
        let length = self.compact_length()?;
        self.take(length)
    }

    pub fn skip_tagged_fields(&mut self) -> Result<()> {
        for _ in 0..self.unsigned_varint()? {
            let (_tag, length) = (self.unsigned_varint()?, self.unsigned_varint()?);
            self.take(length.try_into()?)?;
        }
        Ok(())
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let count = self.i32()?;
        ensure!(count <= MAX_ITEMS, "the broker's answer has too long a list");
        (0..count).map(|_| item(self)).collect()
    }

    /// Of structures, each of which ends with its tagged fields.
    pub fn compact_list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let count = self.compact_length()?;
        ensure!(count <= MAX_ITEMS.into(), "the broker's answer has too long a list");
        (0..count).map(|_| item(self).and_then(|item| self.skip_tagged_fields().map(|()| item))).collect()
    }

    /// The counterpart of [`Writer::topic`].
    pub fn topic<T>(&mut self, partition: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        ensure!(self.i32()? == 1, "the broker's answer is not about one topic");
        self.text()?;
        self.list(partition)
    }

    pub fn error_code(&mut self) -> Result<()> {
        match self.i16()? {
            0 => Ok(()),
            code => Err(Refusal(code).into()),
        }
    }
}

/// One of Kafka's error codes.
#[derive(Debug, PartialEq)]
pub struct Refusal(pub i16);

impl Refusal {
    pub const OFFSET_OUT_OF_RANGE: Self = Self(1);
    pub const UNKNOWN_TOPIC: Self = Self(3);
}

impl std::error::Error for Refusal {}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let cause = match self.0 {
            1 => "the offset is out of range",
            3 => "the topic does not exist",
            5 | 6 | 74 | 75 => "the partition has no leader, or a new one",
            14..=16 => "the consumer group's coordinator is not ready",
            22 | 25 | 27 => "other consumers are in the consumer group; stop them, or use another group",
            29 => "the topic's ACLs do not allow it",
            30 => "the consumer group's ACLs do not allow it",
            33 => "the broker does not offer that SASL mechanism",
            35 => "the broker is older than Kafka 2.4",
            58 => "the username or password is wrong",
            100 | 103 => "the topic has been deleted, or made anew",
            _ => "the broker refused",
        };
        write!(f, "{cause} (Kafka's error {})", self.0)
    }
}
