//! Passes on what the function and its extensions print, and gives telemetry a copy of each line.

use std::fs::File;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, poll};

use super::lock;
use crate::output::{Frames, LineJoiner, Writer, frame};
use crate::telemetry::{Stream, Telemetry};

/// Added to the writers of the extensions' socket, so that their lines stay apart from the function's.
const EXTENSION_WRITERS: Writer = 1 << 31;

pub struct OutputTap {
    worker: File,
    telemetry: Arc<Telemetry>,
    /// Also held for every write to the worker.
    sources: Mutex<Vec<Source>>,
}

struct Source {
    file: Arc<File>,
    stream: Stream,
    frames: Frames,
    lines: LineJoiner,
}

impl OutputTap {
    pub fn new(worker: File, telemetry: Arc<Telemetry>) -> Self {
        Self { worker, telemetry, sources: Mutex::default() }
    }

    pub fn add(&self, file: File, stream: Stream) -> Arc<File> {
        let (file, frames, lines) = (Arc::new(file), Frames::default(), LineJoiner::default());
        lock(&self.sources).push(Source { file: file.clone(), stream, frames, lines });
        file
    }

    /// Returns when all who could write to this source have gone.
    pub fn follow(&self, file: &File) -> io::Result<()> {
        loop {
            let mut source = [PollFd::new(file, PollFlags::IN | PollFlags::RDHUP)];
            rustix::io::retry_on_intr(|| poll(&mut source, None))?;
            self.pass_on_unread()?;
            if source[0].revents() != PollFlags::IN {
                return Ok(());
            }
        }
    }

    pub fn pass_on_unread(&self) -> io::Result<()> {
        for Source { file, stream, frames, lines } in &mut *lock(&self.sources) {
            let (mut bytes, mut framed) = (vec![0; rustix::io::ioctl_fionread(&*file)? as usize], Vec::new());
            file.as_ref().read_exact(&mut bytes)?;
            let base = if *stream == Stream::Extension { EXTENSION_WRITERS } else { 0 };
            frames.split(&bytes, |writer, bytes| frame(&mut framed, base | writer, bytes));
            crate::copier::send_all(&self.worker, &framed)?;
            lines.take(&bytes, |line| self.telemetry.note_line(*stream, line));
        }
        Ok(())
    }

    /// The same, and the function's unfinished lines count as finished.
    pub fn catch_up(&self) -> io::Result<()> {
        self.pass_on_unread()?;
        for source in lock(&self.sources).iter_mut().filter(|source| source.stream == Stream::Function) {
            source.lines.flush(|line| self.telemetry.note_line(Stream::Function, line));
        }
        Ok(())
    }
}
