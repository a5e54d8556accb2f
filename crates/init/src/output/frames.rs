//! A frame says which thread wrote some of a sandbox's output. `runtimes/README.md` has the layout.

use std::io::Write;

/// It does not occur in UTF-8.
const MARK: u8 = 0xfd;
/// The mark, and in hexadecimal the writer's eight digits and the length's four.
const HEADER_BYTES: usize = 13;
/// The kernel never splits a write of this size, so nothing can land inside a frame.
const MAX_FRAME_BYTES: usize = 16 << 10;

/// A thread's ID, or a number that init has chosen above all of those.
pub type Writer = u32;
/// The writer of all that is in no frame.
pub const UNKNOWN_WRITER: Writer = 0;

/// Appends the frames for these bytes.
pub fn frame(output: &mut Vec<u8>, writer: Writer, bytes: &[u8]) {
    for part in bytes.chunks(MAX_FRAME_BYTES) {
        output.push(MARK);
        write!(output, "{writer:08x}{:04x}", part.len()).expect("a vector grows");
        output.extend(part);
    }
}

/// Adds nothing to the log.
pub const EMPTY_FRAME: &[u8; HEADER_BYTES] = b"\xfd000000000000";

#[derive(Clone, Default)]
pub struct Frames {
    /// What may be the start of a header.
    header: Vec<u8>,
    writer: Writer,
    /// Of the current frame.
    unread_bytes: usize,
}

impl Frames {
    /// Passes on every byte that is not in a header, with its writer.
    pub fn split(&mut self, mut bytes: &[u8], mut pass_on: impl FnMut(Writer, &[u8])) {
        while let Some(&first) = bytes.first() {
            let length = if self.unread_bytes > 0 {
                let length = self.unread_bytes.min(bytes.len());
                self.unread_bytes -= length;
                pass_on(self.writer, &bytes[..length]);
                length
            } else if if self.header.is_empty() { first == MARK } else { first.is_ascii_hexdigit() } {
                self.extend_header(first);
                1
            } else if self.header.is_empty() {
                let length = memchr::memchr(MARK, bytes).unwrap_or(bytes.len());
                pass_on(UNKNOWN_WRITER, &bytes[..length]);
                length
            } else {
                pass_on(UNKNOWN_WRITER, &self.header);
                self.header.clear();
                0
            };
            bytes = &bytes[length..];
        }
    }

    fn extend_header(&mut self, byte: u8) {
        self.header.push(byte);
        if self.header.len() == HEADER_BYTES {
            let digits = self.header.drain(..).filter_map(|byte| char::from(byte).to_digit(16));
            let number = digits.fold(0, |number, digit| number << 4 | u64::from(digit));
            (self.writer, self.unread_bytes) = ((number >> 16) as Writer, (number as u16).into());
        }
    }
}
