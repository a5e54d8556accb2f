//! Joins a sandbox's output into lines and records, each writer's apart from the others'.

use model::LogLevel;
use model::limits::LOG_EVENT_BYTES;

use super::frames::{Frames, Writer};

/// A runtime starts a record with this byte and a letter for its level, and replaces the record's own line
/// breaks with the other byte. Neither occurs in UTF-8.
const RECORD_MARK: u8 = 0xff;
const RECORD_LINE_BREAK: u8 = 0xfe;
/// In place of a level's first letter, for a record that the runtime has formatted completely.
const NO_LEVEL: u8 = b'-';

/// Past either bound, the oldest unfinished line is passed on as it is.
const MAX_UNFINISHED_LINES: usize = 256;
const MAX_UNFINISHED_BYTES: usize = LOG_EVENT_BYTES + LOG_EVENT_BYTES / 2;

/// A line, or a record of several.
pub struct Line<'a> {
    /// Only a record that lacks Lambda's prefix has one.
    pub level: Option<LogLevel>,
    /// With the last line break, if it has one.
    pub bytes: &'a [u8],
}

#[derive(Default)]
pub struct LineJoiner {
    frames: Frames,
    /// The oldest first.
    unfinished: Vec<Unfinished>,
}

struct Unfinished {
    writer: Writer,
    bytes: Vec<u8>,
    /// Set if the bytes continue a record, to that record's level.
    record: Option<Option<LogLevel>>,
}

impl Line<'_> {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(self.bytes.strip_suffix(b"\n").unwrap_or(self.bytes)).into_owned()
    }
}

impl LineJoiner {
    pub fn take(&mut self, bytes: &[u8], mut pass_on: impl FnMut(Line)) {
        self.frames.split(bytes, |writer, bytes| join(&mut self.unfinished, writer, bytes, &mut pass_on));
    }

    /// Passes on every unfinished line.
    pub fn flush(&mut self, mut pass_on: impl FnMut(Line)) {
        self.unfinished.retain_mut(|line| {
            line.finish(&mut pass_on);
            !line.is_over()
        });
    }

    /// Returns one that goes on from here with the unfinished lines. This one keeps only its place among the frames.
    pub fn split_off(&mut self) -> Self {
        Self { frames: self.frames.clone(), unfinished: std::mem::take(&mut self.unfinished) }
    }

    /// Drops these bytes and every unfinished line. Returns how much of that had been printed.
    pub fn discard(&mut self, bytes: &[u8]) -> usize {
        let mut count = self.unfinished.drain(..).map(|line| line.bytes.len()).sum();
        self.frames.split(bytes, |_, bytes| count += bytes.len());
        count
    }
}

fn join(lines: &mut Vec<Unfinished>, writer: Writer, bytes: &[u8], pass_on: &mut impl FnMut(Line)) {
    let index = lines.iter().rposition(|line| line.writer == writer).unwrap_or_else(|| {
        lines.push(Unfinished { writer, bytes: Vec::new(), record: None });
        lines.len() - 1
    });
    lines[index].extend(bytes, pass_on);
    if lines[index].is_over() {
        lines.remove(index);
    } else if bytes.contains(&b'\n') {
        // What is left is a new line, and so the youngest.
        lines[index..].rotate_left(1);
    }
    while lines.len() > MAX_UNFINISHED_LINES
        || lines.iter().map(|line| line.bytes.len()).sum::<usize>() > MAX_UNFINISHED_BYTES
    {
        lines.remove(0).finish(pass_on);
    }
}

impl Unfinished {
    fn is_over(&self) -> bool {
        self.bytes.is_empty() && self.record.is_none()
    }

    fn extend(&mut self, bytes: &[u8], pass_on: &mut impl FnMut(Line)) {
        for piece in bytes.split_inclusive(|byte| *byte == b'\n') {
            self.bytes.extend(piece);
            let is_whole = piece.ends_with(b"\n");
            while self.bytes.len() - usize::from(is_whole) > LOG_EVENT_BYTES {
                let rest = self.bytes.split_off(place_to_split(&self.bytes[..LOG_EVENT_BYTES]));
                self.finish(pass_on);
                self.bytes = rest;
            }
            if is_whole {
                self.finish(pass_on);
            }
        }
    }

    fn finish(&mut self, pass_on: &mut impl FnMut(Line)) {
        let mut line = std::mem::take(&mut self.bytes);
        if line.is_empty() {
            return;
        }
        let is_whole = line.ends_with(b"\n");
        let mut text_start = 0;
        if let Some((mark, level)) = find_record(&line) {
            // Something was printed without a line break, just before the record.
            if mark > 0 {
                pass_on(self.decode(&mut line[..mark]));
            }
            self.record = Some(level);
            text_start = mark + 2;
        }
        pass_on(self.decode(&mut line[text_start..]));
        self.record.take_if(|_| is_whole);
    }

    fn decode<'a>(&self, bytes: &'a mut [u8]) -> Line<'a> {
        if self.record.is_some() {
            bytes.iter_mut().filter(|byte| **byte == RECORD_LINE_BREAK).for_each(|byte| *byte = b'\n');
        }
        Line { level: self.record.flatten(), bytes }
    }
}

/// Between a record's lines, so that a search finds each of them, or else between characters.
fn place_to_split(bytes: &[u8]) -> usize {
    // The last character may go on after these bytes, as may a record's mark.
    let unfinished = bytes.iter().rev().take(3).position(|byte| *byte >= 0xc0).map_or(0, |back| back + 1);
    // A mark and its letter alone would be an empty event.
    memchr::memrchr(RECORD_LINE_BREAK, bytes).filter(|at| *at > 2).unwrap_or(bytes.len() - unfinished)
}

/// Where a record starts in a line, and its level.
fn find_record(line: &[u8]) -> Option<(usize, Option<LogLevel>)> {
    let mark = memchr::memchr(RECORD_MARK, line)?;
    let letter = *line.get(mark + 1)?;
    let level = LogLevel::ALL.into_iter().find(|level| level.name().as_bytes()[0] == letter);
    (level.is_some() || letter == NO_LEVEL).then_some((mark, level))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::frame;

    fn lines_of(output: &[u8], read_bytes: usize) -> Vec<String> {
        let (mut joiner, mut lines) = (LineJoiner::default(), Vec::new());
        output.chunks(read_bytes).for_each(|bytes| joiner.take(bytes, |line| lines.push(line.text())));
        joiner.flush(|line| lines.push(line.text()));
        lines
    }

    #[test]
    fn each_writers_line_is_joined_however_the_output_is_read() {
        let mut output = Vec::new();
        frame(&mut output, 7, b"seat ");
        output.extend(b"a child's \xfd12 ");
        frame(&mut output, 8, b"row 2\nand then");
        frame(&mut output, 7, b"14\n");
        output.extend(b"line\n");

        for read_bytes in 1..=output.len() {
            let expected = ["row 2", "seat 14", "a child's \u{fffd}12 line", "and then"];
            assert_eq!(lines_of(&output, read_bytes), expected);
        }
    }

    #[test]
    fn any_mix_of_marks_gives_the_same_lines_however_it_is_read() {
        let pieces: [&[u8]; 8] =
            [b"\xfd", b"\xfd000000070003", b"000000080001", b"\xff", b"E", b"\xfe", b"\n", b"\xc3"];
        for mix in 0..8_usize.pow(5) {
            let output = [0, 3, 6, 9, 12].map(|shift| pieces[mix >> shift & 7]).concat();
            assert_eq!(lines_of(&output, 1), lines_of(&output, output.len()), "{output:x?}");
        }
    }

    #[test]
    fn a_long_record_is_split_between_its_lines_however_it_is_read() {
        let lines = Vec::from_iter((0..25_000).map(|seat| format!("{seat:.<100}")));
        let text = Vec::from_iter(lines.iter().map(String::as_bytes)).join(&RECORD_LINE_BREAK);
        let output = [b"\xffI", &text[..], b"\n"].concat();

        let events = lines_of(&output, 1);

        assert_eq!(events.len(), 3);
        assert!(events.concat() == lines.join("\n"));
        assert!(events.iter().flat_map(|event| event.trim().lines()).eq(&lines));
        assert!(events.iter().all(|event| event.len() <= LOG_EVENT_BYTES));
        for read_bytes in [1001, 2048, output.len()] {
            assert!(lines_of(&output, read_bytes) == events, "{read_bytes}");
        }
    }

    #[test]
    fn unfinished_lines_are_bounded_and_none_is_lost() {
        for length in [1, 60_000] {
            let (mut joiner, mut passed_on) = (LineJoiner::default(), 0);
            for writer in 1..=1000 {
                let mut output = Vec::new();
                frame(&mut output, writer, &vec![b'x'; length]);
                joiner.take(&output, |line| passed_on += line.bytes.len());
            }
            assert!(1000 * length - passed_on <= MAX_UNFINISHED_BYTES.min(MAX_UNFINISHED_LINES * length));
            joiner.flush(|line| passed_on += line.bytes.len());
            assert_eq!(passed_on, 1000 * length);
        }
    }
}
