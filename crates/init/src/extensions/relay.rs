//! For a function with extensions, init passes on everything between the worker and the runtime, and so follows the
//! sandbox's life: init, each invoke, and the shutdown. The worker hears that the sandbox is ready only when the extensions
//! are done too, because it may be frozen after that. The worker checks what arrives as it checks any runtime's replies.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, Once};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use linux::message;
use model::limits;
use rustix::event::{PollFd, PollFlags};
use rustix::process::{Signal, kill_process};

use super::output_tap::OutputTap;
use super::{Extensions, lock};
use crate::bridge::Interposed;
use crate::channel::{self, Event, Kind, SHUTDOWN_TIMEOUT, Token};
use crate::copier::wait_for_any;
use crate::telemetry::{Status, Stream};

/// The worker refuses a longer reply.
const MAX_HELD_BYTES: usize = limits::RESPONSE_BYTES + size_of::<Token>();
/// An error waits for the extensions only until this long before the deadline, so that it does not become a timeout.
const DEADLINE_MARGIN: Duration = Duration::from_millis(200);
/// The parts of a shutdown that go to the runtime after `SIGTERM`, and then to the last telemetry.
const TERMINATION_TIMEOUT: Duration = Duration::from_millis(500);
const LAST_DELIVERY_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Relay {
    worker: UnixStream,
    runtime: UnixStream,
    output: OutputTap,
    extensions: Arc<Extensions>,
    /// The token and the deadline of the init or the invoke that is under way.
    work: Mutex<Option<(Token, Instant)>>,
    /// Held while a reply is written to the worker.
    writing: Mutex<()>,
    ending: Once,
}

impl Relay {
    pub fn start(sockets: Interposed, extensions: Arc<Extensions>) -> io::Result<Arc<Self>> {
        let init_deadline = extensions.telemetry.began + limits::INIT_TIMEOUT - DEADLINE_MARGIN;
        let this = Arc::new(Self {
            worker: sockets.worker.channel,
            runtime: sockets.tenant.channel,
            output: OutputTap::new(sockets.worker.output, extensions.telemetry.clone()),
            extensions,
            work: Mutex::new(Some((Token::NONE, init_deadline))),
            writing: Mutex::default(),
            ending: Once::new(),
        });
        this.follow(sockets.tenant.output, Stream::Function)?;
        this.spawn(|this| this.pass_replies().or_else(|_| this.worker.shutdown(Shutdown::Write)))?;
        this.spawn(|this| this.pass_events().or_else(|_| this.runtime.shutdown(Shutdown::Write)))?;
        this.spawn(|this| {
            let error = this.extensions.wait_for_failure();
            this.fail(Kind::Fatal, &error.payload, this.token())
        })?;
        Ok(this)
    }

    /// Lets the runtime start once every external extension has registered, and watches for them to end.
    pub fn supervise(self: &Arc<Self>, jail: UnixStream) -> io::Result<()> {
        self.spawn(move |this| {
            let (_, mut processes) = message::receive_bytes(&jail, &mut [0])?;
            let output = processes.pop().ok_or(io::ErrorKind::UnexpectedEof)?;
            this.follow(output.into(), Stream::Extension)?;
            this.spawn(move |this| this.watch(processes))?;
            this.extensions.wait_until_registered();
            message::send_bytes(&jail, &[0], &[])
        })
    }

    fn follow(self: &Arc<Self>, output: File, stream: Stream) -> io::Result<()> {
        let source = self.output.add(output, stream);
        self.spawn(move |this| this.output.follow(&source))
    }

    /// An error means that a socket has closed, and so that the sandbox is ending.
    fn spawn(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let this = self.clone();
        thread::Builder::new().spawn(move || work(&this)).map(drop)
    }

    fn watch(&self, processes: Vec<OwnedFd>) -> io::Result<()> {
        let mut living: Vec<_> = processes.iter().map(|it| Some(PollFd::new(it, PollFlags::IN))).collect();
        while living.iter().any(Option::is_some) {
            if let Some(index) = wait_for_any(&living).iter().position(|has_ended| *has_ended) {
                living[index] = None;
                let name = &self.extensions.external[index];
                self.extensions.fail(name, "Extension.Crash", &format!("The extension {name} has exited"));
            }
        }
        Ok(())
    }

    fn token(&self) -> Token {
        lock(&self.work).map_or(Token::NONE, |(token, _)| token)
    }

    fn pass_events(&self) -> io::Result<()> {
        let mut worker = BufReader::new(&self.worker);
        // Before init is over, only Node's compile cache can come.
        while !worker.fill_buf()?.is_empty() && !self.extensions.state().is_initialized {
            (&self.runtime).write_all(worker.buffer())?;
            worker.consume(worker.buffer().len());
        }
        loop {
            let mut recorder = Recorder { source: &mut worker, bytes: Vec::new() };
            let event = Event::read(&mut recorder)?;
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let deadline =
                Instant::now() + Duration::from_millis(event.deadline_ms).saturating_sub(unix_time);
            if recorder.bytes == channel::SHUTDOWN {
                self.ending.call_once(|| self.shut_down("spindown", Instant::now() + SHUTDOWN_TIMEOUT));
                return Ok(());
            }
            if event.token != Token::NONE {
                *lock(&self.work) = Some((event.token, deadline - DEADLINE_MARGIN));
                self.extensions.telemetry.begin_invoke(&event, deadline - DEADLINE_MARGIN);
                self.extensions.announce_invoke(&event);
            }
            (&self.runtime).write_all(&recorder.bytes)?;
        }
    }

    fn pass_replies(&self) -> io::Result<()> {
        loop {
            let mut header = [0; channel::REPLY_HEADER_BYTES];
            (&self.runtime).read_exact(&mut header)?;
            let (Some(kind), rest_bytes) = channel::read_reply_header(&header) else {
                // The header is enough for the worker to say what is wrong, and to end the sandbox.
                let _writing = lock(&self.writing);
                self.output.catch_up()?;
                return (&self.worker).write_all(&header);
            };
            if rest_bytes > MAX_HELD_BYTES {
                let error = channel::response_too_large(limits::RESPONSE_BYTES);
                return self.fail(Kind::Fatal, &error.payload, self.token());
            }
            let mut rest = vec![0; rest_bytes];
            (&self.runtime).read_exact(&mut rest)?;
            let (body, token) = rest.split_last_chunk().expect("the length counts the token");
            self.pass_reply(kind, body, Token::from(*token))?;
        }
    }

    fn pass_reply(&self, kind: Kind, body: &[u8], token: Token) -> io::Result<()> {
        let is_initialized = self.extensions.state().is_initialized;
        match kind {
            Kind::Ready if !is_initialized => self.end_init(body, token),
            Kind::Ready if self.finish_invoke(&Status::Success)? => self.reply(kind, body, token),
            Kind::Ready => Ok(()),
            // The result stands, whatever the extensions go on to do.
            Kind::Result | Kind::EarlyResult => {
                self.extensions.telemetry.note_response(body.len());
                self.reply(Kind::EarlyResult, body, token)?;
                if kind == Kind::Result { self.pass_reply(Kind::Ready, &[], token) } else { Ok(()) }
            }
            Kind::Chunk => {
                self.extensions.telemetry.note_response(body.len());
                self.reply(kind, body, token)
            }
            Kind::Error if self.finish_invoke(&Status::of_error(body))? => self.reply(kind, body, token),
            Kind::Error | Kind::Fatal => self.fail(Kind::Fatal, body, token),
            Kind::Exited => self.fail(kind, body, token),
            _ => self.reply(kind, body, token),
        }
    }

    fn end_init(&self, body: &[u8], token: Token) -> io::Result<()> {
        self.output.catch_up()?;
        self.extensions.telemetry.note_runtime_done(&Status::Success);
        if self.extensions.function.holds_event_loop {
            (&self.runtime).write_all(&channel::HAS_EXTENSION)?;
        }
        if !self.extensions.wait_until_idle(None) {
            return Ok(());
        }
        *lock(&self.work) = None;
        self.extensions.telemetry.report(&Status::Success);
        let has_any = self.extensions.has_any();
        self.reply(if has_any { Kind::ReadyWithExtensions } else { Kind::Ready }, body, token)
    }

    /// The runtime is done. Waits for the extensions, and returns whether the sandbox can take another invoke.
    fn finish_invoke(&self, status: &Status) -> io::Result<bool> {
        self.output.catch_up()?;
        self.extensions.telemetry.note_runtime_done(status);
        let deadline = lock(&self.work).map(|(_, deadline)| deadline);
        let is_ready = self.extensions.wait_until_idle(deadline);
        if is_ready {
            *lock(&self.work) = None;
            self.extensions.telemetry.report(status);
        }
        Ok(is_ready)
    }

    /// Sends the reply that ends the sandbox. Only the first counts.
    fn fail(&self, kind: Kind, body: &[u8], token: Token) -> io::Result<()> {
        let mut sent = Ok(());
        self.ending.call_once(|| {
            // While the sandbox is idle, the worker must hear at once, or it would send another invoke.
            let work = *lock(&self.work);
            if let Some((_, deadline)) = work {
                let status = if kind == Kind::Exited { Status::Exited } else { Status::of_error(body) };
                let _ = self.output.catch_up();
                self.extensions.telemetry.note_runtime_done(&status);
                self.extensions.telemetry.report(&status);
                self.shut_down("failure", deadline.min(Instant::now() + SHUTDOWN_TIMEOUT));
            }
            sent = self.reply(kind, body, token);
        });
        sent
    }

    fn shut_down(&self, reason: &str, deadline: Instant) {
        let (extensions, within) = (&self.extensions, |time| deadline.min(Instant::now() + time));
        if !extensions.has_any() {
            return;
        }
        for (signal, wait) in [(Signal::TERM, Duration::ZERO), (Signal::KILL, TERMINATION_TIMEOUT)] {
            if !extensions.wait_until(Some(within(wait)), |state| state.runtime_has_ended).runtime_has_ended {
                // This fails only if it has just ended.
                let _ = kill_process(extensions.runtime, signal);
            }
        }
        // These fail only if the worker is gone.
        let _ = self.output.catch_up();
        extensions.telemetry.deliver_by(within(LAST_DELIVERY_TIMEOUT));
        extensions.announce_shutdown(reason, deadline);
        let _ = self.output.catch_up();
    }

    /// The worker takes what has been printed by the time of a reply for that run's.
    fn reply(&self, kind: Kind, body: &[u8], token: Token) -> io::Result<()> {
        let _writing = lock(&self.writing);
        self.output.pass_on_unread()?;
        channel::write_reply(&self.worker, kind, body, token)
    }
}

/// Keeps a copy of what is read through it.
struct Recorder<R> {
    source: R,
    bytes: Vec<u8>,
}

impl<R: Read> Read for Recorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        self.bytes.extend(&buffer[..length]);
        Ok(length)
    }
}
