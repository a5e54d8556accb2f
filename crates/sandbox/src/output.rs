//! What a sandbox prints: cut into lines and records, and limited in rate.

use std::cell::{Cell, RefCell, RefMut};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{io, mem};

use fairness::{Stalls, ThreadShare, TokenBucket};
use init::output::{CHUNK_BYTES, Frames, Line, LineJoiner, UNKNOWN_WRITER};
use linux::sys;
use model::{LogContent, TenantId};
use tokio::io::unix::AsyncFd;
use tokio::sync::SetOnce;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::late_output::LateOutput;
use crate::tuning::{LAST_OUTPUT_PAUSE, LAST_OUTPUT_ROUNDS};
use crate::worker_thread::thread_stalls;
use crate::{LogWriter, thread_share};

/// The most that is cut into lines in one turn. Every byte may be a line.
const TURN_BYTES: usize = 2 << 10;
const BYTES_PER_SECOND: u64 = 1_000_000;
const BURST: Duration = Duration::from_secs(8);
/// Charged on top of a line's text, so that empty lines are not free.
const LINE_COST_BYTES: usize = 64;
/// The socket has room for more small writes than this. The kernel charges each up to 1,280 of its [`CHUNK_BYTES`].
const FEW_WRITES: usize = 40;

/// A sandbox's standard output and error. It is read in the background, within the tenant's share of the worker's
/// thread, until this is dropped.
pub(crate) struct Log {
    reader: Rc<Reader>,
    _background: AbortOnDropHandle<()>,
}

struct Reader {
    socket: AsyncFd<OwnedFd>,
    lines: RefCell<Lines>,
    /// While it is set, what is read goes here in place of `lines`.
    late: RefCell<Option<(LateOutput, Lines)>>,
    tenant: TenantId,
    share: Rc<ThreadShare>,
    total_bytes: Cell<u64>,
    stalls: Rc<Stalls<Duration>>,
    stalled_by_last_backlog: Cell<Duration>,
    /// It is set at the end.
    was_reset: SetOnce<bool>,
}

impl Log {
    pub fn follow(socket: UnixStream, writer: LogWriter, tenant: TenantId) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let reader = Rc::new(Reader {
            socket: sys::watch(socket.into())?,
            lines: RefCell::new(Lines::new(writer)),
            late: RefCell::default(),
            tenant,
            share: thread_share(tenant),
            total_bytes: Cell::new(0),
            stalls: thread_stalls(),
            stalled_by_last_backlog: Cell::default(),
            was_reset: SetOnce::new(),
        });
        let background = AbortOnDropHandle::new(spawn_local(reader.clone().read_to_end()));
        Ok(Self { reader, _background: background })
    }

    /// First passes on any unfinished line, so that it comes before whatever is written next.
    pub fn writer(&self) -> RefMut<'_, LogWriter> {
        let mut lines = self.reader.lines.borrow_mut();
        lines.flush();
        RefMut::map(lines, |lines| &mut lines.limiter.writer)
    }

    /// The [total](Stalls::total) of this thread's stalls when so much was last unread that the sandbox may have had to wait.
    pub fn stalled_by_last_backlog(&self) -> Duration {
        self.reader.stalled_by_last_backlog.get()
    }

    /// Waits for init to end, and says whether it was [killed](init::output::workers_pair).
    pub async fn was_cut_off(&self) -> bool {
        *self.reader.was_reset.wait().await
    }

    /// Takes in all that was printed before now, for the current request. What the tenant's share does not allow by `end`
    /// is cut into lines in the background.
    pub async fn catch_up(&self, end: Duration) {
        let reader = &self.reader;
        // Most often there is nothing.
        if let unread @ 1.. = reader.unread_bytes() {
            let goal = reader.total_bytes.get() + unread;
            let read = async {
                while reader.total_bytes.get() < goal
                    && let Ok(1..) = reader.share.in_turn(|| reader.read()).await
                {}
            };
            if Box::pin(timeout(end.saturating_sub(linux::now()), read)).await.is_err() {
                reader.set_unread_aside();
            }
        }
        if let Some((late, lines)) = reader.late.take() {
            spawn_local(lines.take_late(late, reader.share.clone()));
        }
        reader.lines.borrow_mut().flush();
    }

    /// For a sandbox that is about to be killed, and then caught up with. If the socket is full, init holds more output, which would die with it.
    pub async fn drain_init(&self) {
        for _ in 0..LAST_OUTPUT_ROUNDS {
            if self.reader.unread_bytes() == 0 {
                return;
            }
            self.reader.set_unread_aside();
            sleep(LAST_OUTPUT_PAUSE).await;
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let reader = &self.reader;
        let set_aside =
            reader.late.take().map_or(0, |(late, _)| late.bytes().len() as u64 + late.dropped_bytes);
        let _ = reader.read();
        let mut lines = reader.lines.borrow_mut();
        lines.limiter.dropped_bytes += set_aside + reader.unread_bytes();
        lines.flush();
    }
}

impl Reader {
    /// Any error will reach the background reader.
    fn unread_bytes(&self) -> u64 {
        rustix::io::ioctl_fionread(&self.socket).unwrap_or(0)
    }

    /// It only copies what the socket holds, so it needs no turn.
    fn set_unread_aside(&self) {
        let begin = || (LateOutput::new(self.tenant), self.lines.borrow_mut().split_off());
        self.late.borrow_mut().get_or_insert_with(begin);
        let goal = self.total_bytes.get() + self.unread_bytes();
        while self.total_bytes.get() < goal && matches!(self.read(), Ok(1..)) {}
    }

    async fn read_to_end(self: Rc<Self>) {
        while let Ok(mut ready) = self.socket.readable().await {
            match self.share.in_turn(|| ready.try_io(|_| self.read())).await {
                Ok(Ok(0) | Err(_)) => return,
                // A short read emptied the socket, which saves asking again.
                Ok(Ok(..TURN_BYTES)) => ready.clear_ready(),
                _ => {}
            }
        }
    }

    fn read(&self) -> io::Result<usize> {
        thread_local!(static CHUNK: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]));
        CHUNK.with_borrow_mut(|chunk| {
            let mut lines = self.lines.borrow_mut();
            let room = if lines.limiter.refill(Instant::now()) { TURN_BYTES } else { CHUNK_BYTES };
            let read = rustix::io::read(&self.socket, &mut chunk[..room]);
            if let Ok(0) | Err(rustix::io::Errno::CONNRESET) = read {
                _ = self.was_reset.set(read.is_err());
            }
            let length = read?;
            if may_have_filled_socket(&chunk[..length]) {
                self.stalled_by_last_backlog.set(self.stalls.total(linux::now()));
            }
            self.total_bytes.update(|total| total + length as u64);
            if let Some((late, _)) = &mut *self.late.borrow_mut() {
                late.add(&chunk[..length]);
                lines.joiner.discard(&chunk[..length]);
                lines.limiter.charge(length);
            } else {
                lines.take(&chunk[..length]);
            }
            Ok(length)
        })
    }
}

/// Given what one read has returned. A short one has emptied the socket. A frame is one write, and any other byte may be one.
fn may_have_filled_socket(bytes: &[u8]) -> bool {
    bytes.len() >= TURN_BYTES || {
        let mut writes = 0;
        Frames::default()
            .split(bytes, |writer, part| writes += if writer == UNKNOWN_WRITER { part.len() } else { 1 });
        writes > FEW_WRITES
    }
}

struct Lines {
    joiner: LineJoiner,
    limiter: RateLimiter,
}

/// It counts what it drops.
struct RateLimiter {
    writer: LogWriter,
    bytes: TokenBucket,
    refilled: Instant,
    dropped_bytes: u64,
}

impl Lines {
    fn new(writer: LogWriter) -> Self {
        let refilled = Instant::now();
        let bytes = TokenBucket::new(BYTES_PER_SECOND, BURST, refilled);
        let limiter = RateLimiter { writer, bytes, refilled, dropped_bytes: 0 };
        Self { joiner: LineJoiner::default(), limiter }
    }

    fn split_off(&mut self) -> Self {
        Self { joiner: self.joiner.split_off(), ..Self::new(self.limiter.writer.for_late_lines()) }
    }

    async fn take_late(mut self, late: LateOutput, share: Rc<ThreadShare>) {
        for bytes in late.bytes().chunks(TURN_BYTES) {
            share.in_turn(|| self.take(bytes)).await;
        }
        self.limiter.dropped_bytes += late.dropped_bytes;
        self.flush();
    }

    fn take(&mut self, bytes: &[u8]) {
        if self.limiter.is_keeping() {
            self.limiter.report_dropped();
            self.joiner.take(bytes, |line| self.limiter.write(line));
        } else {
            self.limiter.dropped_bytes += self.joiner.discard(bytes) as u64;
        }
    }

    fn flush(&mut self) {
        self.joiner.flush(|line| self.limiter.write(line));
        self.limiter.report_dropped();
    }
}

impl RateLimiter {
    /// Returns whether the next bytes will be kept.
    fn refill(&mut self, now: Instant) -> bool {
        self.refilled = now;
        self.is_keeping()
    }

    /// After a drop, it waits for enough allowance to show a stretch of lines and not one here and there.
    fn is_keeping(&self) -> bool {
        self.bytes.has(if self.dropped_bytes > 0 { CHUNK_BYTES as u64 } else { 0 }, self.refilled)
    }

    fn write(&mut self, line: Line) {
        if !self.bytes.has(0, self.refilled) {
            self.dropped_bytes += line.bytes.len() as u64;
            return;
        }
        let text = line.text();
        self.charge(text.len() + LINE_COST_BYTES);
        self.writer.write(LogContent::Text { level: line.level, text });
    }

    fn charge(&mut self, bytes: usize) {
        self.bytes.take(bytes as u64, self.refilled);
    }

    fn report_dropped(&mut self) {
        if let bytes @ 1.. = mem::take(&mut self.dropped_bytes) {
            let notice = format!("{bytes} bytes were dropped: they were printed too fast");
            self.writer.write(LogContent::notice(&notice));
        }
    }
}

#[cfg(test)]
mod tests {
    use model::{LogEntry, LogLevel, LogLine, Version};

    use super::*;

    fn read(print: impl FnOnce(&mut Lines)) -> Vec<LogLine> {
        let written = Rc::new(RefCell::new(Vec::new()));
        let list = written.clone();
        let store = move |entry: LogEntry| list.borrow_mut().extend(entry.into_lines());
        let mut lines = Lines::new(LogWriter::new(&Version::default(), None, store));
        print(&mut lines);
        lines.flush();
        written.take()
    }

    #[test]
    fn every_byte_of_a_flood_is_either_kept_or_counted() {
        let (chunk, start) = ("a line of twenty by\n".repeat(3000), Instant::now());
        let written = read(|lines| {
            for ms in 0..1000 {
                lines.limiter.refill(start + Duration::from_millis(ms));
                lines.take(chunk.as_bytes());
            }
        });

        let (mut kept, mut dropped) = (0, 0);
        for LogLine { message, .. } in written {
            match message.strip_prefix("[lanternfish] ") {
                Some(notice) => dropped += notice.split(' ').next().unwrap().parse::<usize>().unwrap(),
                None => kept += message.len() + 1,
            }
        }
        assert_eq!(kept + dropped, 1000 * chunk.len());
        assert!((kept as u64) < (BURST.as_secs() + 1) * BYTES_PER_SECOND);
    }

    #[test]
    fn a_socket_that_has_refused_a_write_is_known_to_have_been_full() {
        use std::io::{Read, Write};

        for (bytes, is_framed) in [1, 30, 300, 3000].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut reader, mut writer) = init::output::pair().unwrap();
            writer.set_nonblocking(true).unwrap();
            let mut write = vec![b'.'; bytes];
            if is_framed {
                let text = mem::take(&mut write);
                init::output::frame(&mut write, 7, &text);
            }
            while writer.write(&write).is_ok() {}

            let mut chunk = [0; TURN_BYTES];
            let length = reader.read(&mut chunk).unwrap();
            assert!(may_have_filled_socket(&chunk[..length]), "{bytes} {is_framed}");
        }
    }

    #[test]
    fn a_long_line_is_split_between_characters() {
        let line = "é€🎟x".repeat(250_000);
        for read_bytes in [1, 1001, TURN_BYTES] {
            let written =
                read(|lines| line.as_bytes().chunks(read_bytes).for_each(|bytes| lines.take(bytes)));

            assert!(written.into_iter().map(|line| line.message).collect::<String>() == line, "{read_bytes}");
        }
    }

    #[test]
    fn a_record_is_kept_whole_and_apart_from_an_unfinished_line() {
        let written = read(|lines| lines.take(b"loading...\xffWone\xfetwo\nplain\n"));

        let written: Vec<_> = written.iter().map(|line| (line.level, line.message.as_str())).collect();
        assert_eq!(written, [(None, "loading..."), (Some(LogLevel::Warn), "one\ntwo"), (None, "plain")]);
    }
}
