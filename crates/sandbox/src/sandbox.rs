//! One initialized sandbox, as the worker sees it. Nothing that comes out of it is trusted.

mod evidence;

use std::cell::{Cell, RefMut};
use std::future::poll_fn;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::process::ExitStatus;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fairness::Stalls;
use init::channel::{self, CLOSED_CHANNEL_TIMEOUT, Envelope, Garbled, Kind, Reply, SHUTDOWN_TIMEOUT, Token};
use model::{Ending, Invocation, LogContent, Outcome, RunReport, RunStatus, Startup, Version, limits};
use tokio::net::UnixStream;
use tokio::time::timeout;

use crate::account::OpenAccount;
use crate::class_archive::Archive;
use crate::compile_cache::{CompileCaches, KeptCache};
use crate::ending::{End, Evidence, MAX_HOLD_UP, RunResult, Stage, Verdict};
use crate::freezer::FreezerHandle;
use crate::kill_order::{KillOrder, KillOrderTable};
use crate::machine::{Init, StartError};
use crate::mailbox::{Mailbox, Mailboxes, Posted};
use crate::oom::OomCounts;
use crate::output::Log;
use crate::peak_memory::PeakMemory;
use crate::socket::Socket;
use crate::template::{Membership, Mode, Recorder, TemplateError};
use crate::waiver::Waiver;
use crate::worker_thread::thread_stalls;
use crate::{LogWriter, Monitor, OutputWaits, ResponseSink};

const LARGE_REPLY_BYTES: usize = 512 << 10;
/// A result waits for its runtime to ask for another event only until this long before the deadline.
const ANSWER_MARGIN: Duration = Duration::from_millis(100);
/// Text from a template that goes into a warning or an error is cut to this length.
const MAX_REASON_BYTES: usize = 1000;
/// An ordinary sandbox is gone well within this, and then the kernel's cgroup lock need not be taken.
const USUAL_DEATH: Duration = Duration::from_millis(6);
/// A worker that has been stopped needs a turn of its loop to notice what has arrived meanwhile.
const LAST_LOOK: Duration = Duration::from_millis(2);

/// Runs one version of one function, one invoke at a time. Dropping it kills it.
pub struct Sandbox {
    init: Arc<Init>,
    /// Only a clone has one.
    membership: Option<Membership>,
    template_can_kill_init: bool,
    /// Only a clone that shares its import has one, until its first invoke.
    recorder: Option<Recorder>,
    /// How long it took to start, until its first invoke has reported that.
    startup: Option<Startup>,
    peak_memory: PeakMemory,
    oom_counts: OomCounts,
    stalls: Rc<Stalls<Duration>>,
    kill_order: Weak<KillOrder>,
    channel: Socket,
    mailbox: Option<Mailbox>,
    /// What arrived together with an early result, and after it.
    unread: Vec<u8>,
    /// For this run's [`Outcome::stream_type`].
    pub(crate) stream_type: Option<Box<str>>,
    log: Log,
    freezer_handle: FreezerHandle,
    account: OpenAccount,
    waiver: Option<Waiver>,
    /// Held so that the version's next sandbox finds it.
    compile_cache: Option<KeptCache>,
    pub(crate) class_archive: Option<Arc<Archive>>,
    /// Its last reply was in order, and it has not been sent anything since.
    pub(crate) in_step: bool,
    /// Some of the reply that is awaited has arrived.
    is_replying: bool,
    has_extensions: bool,
    pub(crate) timeout_s: u32,
    memory_mb: u32,
}

/// The times are by [`now`](linux::now).
#[derive(Clone, Copy)]
pub struct Deadlines {
    /// The runtime is not given its event from then on.
    pub start_by: Duration,
    /// Nor the rest of one that it has begun to get.
    pub deliver_by: Duration,
    pub end: Duration,
    /// How much of the function's timeout the platform has taken already.
    pub held_up: Duration,
}

impl From<Duration> for Deadlines {
    fn from(end: Duration) -> Self {
        Self { start_by: end, deliver_by: end, end, held_up: Duration::ZERO }
    }
}

/// Why there was no proper reply.
pub(crate) enum Failure {
    OutOfTime {
        /// How long it may have waited for its worker.
        held_up: Duration,
    },
    /// The worker was stopped past the start-by time with only part of the event sent, so it did not send the rest.
    Withdrawn,
    Exited(Option<ExitStatus>),
    Garbled(Garbled),
    /// The function shut down the channel's socket.
    ChannelClosed,
}

impl Sandbox {
    /// Runs the handler, unless it is too late for that.
    /// Unless the sandbox [is usable](Self::is_usable) afterwards, its code may run until it is destroyed.
    pub fn invoke(
        &mut self,
        invocation: &Invocation,
        deadlines: impl Into<Deadlines>,
    ) -> impl Future<Output = RunResult> {
        self.run(invocation, deadlines.into(), OutputWaits::default, async |this, token| {
            this.read_collected(token).await
        })
    }

    /// The same, for an invocation that [accepts a stream](Invocation::accepts_stream). If the sink has been
    /// started, a successful outcome has no payload.
    pub async fn invoke_streaming(
        &mut self,
        invocation: &Invocation,
        deadlines: Deadlines,
        sink: &impl ResponseSink,
    ) -> RunResult {
        let read = async |this: &mut Self, token| this.read_stream(token, sink).await;
        self.run(invocation, deadlines, || sink.waits(), read).await
    }

    async fn run(
        &mut self,
        invocation: &Invocation,
        Deadlines { start_by, deliver_by, end, held_up }: Deadlines,
        output_waits: impl FnOnce() -> OutputWaits,
        read_reply: impl AsyncFnOnce(&mut Self, Token) -> Result<(Kind, Bytes), Failure>,
    ) -> RunResult {
        let id = invocation.request_id;
        if !self.in_step {
            return RunResult::NeverBegan;
        }
        let began = linux::now();
        // An event's deadline leaves room for its start, and its handler gets only the timeout.
        let end = end.min(began + Duration::from_secs(self.timeout_s.into()));
        let Some(allowed) = end.checked_sub(began).filter(|time| time.as_micros() > 0) else {
            return RunResult::NeverBegan;
        };
        self.in_step = false;
        self.freezer_handle.wake();
        let _running = self.freezer_handle.cgroup().count_run(began, allowed);
        let _first_invoke = self.recorder.take().map(|recorder| recorder.first_invoke_began());
        self.log.writer().begin_run(id, invocation.wants_log_tail);

        let has_been_near_limit = self.peak_memory.bytes() > u64::from(self.memory_mb) << 19;
        self.oom_counts.begin_run(self.freezer_handle.cgroup(), has_been_near_limit, began);

        let (token, secret) = (Token::random(), Token::random());
        let mut head = channel::event_head(invocation, token, SystemTime::now() + allowed);
        let times = [start_by.min(end), deliver_by.min(end)];
        let mailbox = self.mailbox.as_mut().filter(|_| !self.freezer_handle.is_thawing());
        let posted = mailbox.and_then(|it| it.post(&mut head, &invocation.payload, times));
        let head = match posted {
            Some(_) => Vec::new(),
            None => Envelope::wrap(&head, &invocation.payload, Some(times), secret),
        };
        // The runtime silently drops an event that it finds too late.
        let late_by = if posted == Some(Posted::PerhapsLate) { Duration::MAX } else { held_up };
        let read = async |this: &mut Self| read_reply(this, token).await;
        let (message, time) = ([&head[..], &invocation.payload], began..end);
        let reply = match self.exchange(message, start_by, time, output_waits, read).await {
            Err(Failure::Withdrawn) => {
                self.log.writer().cancel_run();
                self.init.kill();
                return RunResult::NeverBegan;
            }
            Ok((Kind::Late, body)) if body == secret.as_bytes() => {
                self.log.writer().cancel_run();
                self.freezer_handle.rest();
                return RunResult::NeverBegan;
            }
            Ok((Kind::Result, body)) => Ok(End::Returned(body)),
            Ok((Kind::EarlyResult, body)) => {
                let _charge = self.freezer_handle.cgroup().charge(body.len() as u64);
                Box::pin(self.await_ready(token, end.saturating_sub(ANSWER_MARGIN))).await;
                Ok(End::Returned(body))
            }
            Ok((Kind::Error | Kind::Fatal, body)) => Ok(End::Threw(body)),
            Ok(_) => Err(Failure::Garbled(Garbled::OutOfTurn)),
            Err(failure) => Err(failure),
        };
        let seen = Evidence { late_by, ..self.first_evidence(Stage::Handler(id), reply) };
        let mut verdict = match seen.end {
            End::Returned(_) => crate::judge(seen),
            _ => Box::pin(self.investigate(seen)).await,
        };
        verdict.outcome.stream_type = self.stream_type.take();
        if self.in_step {
            self.freezer_handle.rest();
            self.mailbox.iter_mut().for_each(Mailbox::end_run);
        } else {
            self.init.kill();
        }
        self.log.catch_up(end).await;
        verdict.outcome.log_tail = self.report(&verdict.outcome, began, invocation.wants_log_tail);
        RunResult::Ended(verdict)
    }

    /// The result stands whatever happens now, but the sandbox is used again only if its runtime asks for an event by `end`.
    async fn await_ready(&mut self, token: Token, end: Duration) {
        let (allowed, unread) = (end.saturating_sub(linux::now()), std::mem::take(&mut self.unread));
        let reply = timeout(allowed, self.read_reply_after(unread, token)).await;
        self.in_step &= matches!(reply, Ok(Ok((Kind::Ready, _))));
    }

    /// Sends a message, and reads the reply within `time`.
    async fn exchange(
        &mut self,
        [head, body]: [&[u8]; 2],
        start_by: Duration,
        time: Range<Duration>,
        output_waits: impl FnOnce() -> OutputWaits,
        read_reply: impl AsyncFnOnce(&mut Self) -> Result<(Kind, Bytes), Failure>,
    ) -> Result<(Kind, Bytes), Failure> {
        let (stalls, stalled_while_sending) = (self.stalls.clone(), Cell::new(None));
        let room_for_tmp = self.freezer_handle.cgroup().room_for_tmp();
        self.is_replying = false;
        let stalled_before = stalls.total(time.start);
        let stalled = || stalls.total(linux::now()).saturating_sub(stalled_before);
        {
            let mut exchange = pin!(async {
                // If the write fails the sandbox is dead, and the read will tell how it died.
                if !head.is_empty() {
                    let descriptors = self.mailbox.as_mut().map(Mailbox::bypass).unwrap_or_default();
                    let mut write = pin!(self.channel.write_all(head, body, &descriptors));
                    // Init drops a late event whole, but only if it has passed on none of it.
                    let mut is_partly_sent = false;
                    poll_fn(|context| {
                        if std::mem::replace(&mut is_partly_sent, true)
                            && linux::now() >= start_by
                            && stalled() > MAX_HOLD_UP
                        {
                            return Poll::Ready(Err(Failure::Withdrawn));
                        }
                        write.as_mut().poll(context).map(|_| Ok(()))
                    })
                    .await?;
                }
                stalled_while_sending.set(Some(stalled()));
                read_reply(self).await
            });
            if let Ok(reply) = timeout(time.end.saturating_sub(linux::now()), &mut exchange).await {
                return reply;
            }
            if stalled_while_sending.get().is_some()
                && !stalled().is_zero()
                && let Ok(reply) = timeout(LAST_LOOK, exchange).await
            {
                return reply;
            }
        }
        let waits = output_waits();
        Box::pin(self.log.drain_init()).await;
        if let Some(notice) = waits.notice() {
            self.log.writer().write(LogContent::notice(&notice));
        }
        let stalled = match stalled_while_sending.get() {
            Some(while_sending) if self.has_only_printed_since(time.start, room_for_tmp) => {
                while_sending.max(self.log.stalled_by_last_backlog().saturating_sub(stalled_before))
            }
            _ => stalled(),
        };
        let held_up =
            stalled.max(self.freezer_handle.time_frozen_since(time.start)).max(waits.for_platform());
        Err(Failure::OutOfTime { held_up })
    }

    /// Whether the machine has kept running, and the sandbox has needed the worker for nothing but its output. A stall in which
    /// that found room has then taken none of its time. What it asked for during a recent stall may not have been noticed yet.
    fn has_only_printed_since(&self, began: Duration, room_for_tmp_then: u64) -> bool {
        let now = linux::now();
        !self.is_replying
            && !self.account.was_used()
            && self.freezer_handle.cgroup().room_for_tmp() == room_for_tmp_then
            && self.stalls.last(now).is_none_or(|stall| now > stall.ended + MAX_HOLD_UP)
            && self.kill_order.upgrade().is_some_and(|order| !order.has_guard_stalled_since(began))
    }

    /// It is the tenant's weight when CPU is short.
    pub fn set_concurrency_limit(&self, limit: u32) {
        self.freezer_handle.cgroup().tenant().concurrency_limit.store(limit, Ordering::Relaxed);
    }

    /// False once it has died, failed, or spoken out of turn. It costs no system call while all is well.
    pub fn is_usable(&mut self) -> bool {
        self.in_step = self.in_step
            && !self.freezer_handle.was_killed()
            && !self.freezer_handle.cgroup().killed_by_platform.load(Ordering::SeqCst)
            && self.channel.is_silent()
            && self.mailbox.as_ref().is_none_or(Mailbox::is_silent);
        self.in_step
    }

    pub(crate) fn order_kill(&mut self, table: &Arc<KillOrderTable>, time: Duration) -> Rc<KillOrder> {
        let order = Rc::new(table.place(self.freezer_handle.cgroup(), time));
        self.kill_order = Rc::downgrade(&order);
        order
    }

    pub fn monitor(&self) -> Monitor {
        self.freezer_handle.monitor().in_family(self.membership.as_ref().map(Membership::member))
    }

    /// Returns when none of its code can run again. A tenant can make the rest of its death take seconds,
    /// by leaving the kernel much to free or by starving init, whose exit is what kills the others.
    pub async fn halt(&self) {
        self.init.kill();
        if timeout(USUAL_DEATH, self.init.ended()).await.is_err() {
            tokio::select! {
                () = self.init.ended() => {}
                () = self.freezer_handle.kill_all() => {}
            }
        }
    }

    /// If it is idle and has extensions, returns the future that lets them finish before it is destroyed.
    pub fn shut_down(mut self) -> Option<impl Future<Output = ()>> {
        if !self.has_extensions || !self.is_usable() {
            return None;
        }
        self.freezer_handle.wake();
        Some(async move {
            let end = linux::now() + SHUTDOWN_TIMEOUT;
            let exchange = async {
                self.channel
                    .write_all(&Envelope::wrap(&channel::SHUTDOWN, &[], None, Token::NONE), &[], &[])
                    .await?;
                self.channel.read(&mut Vec::new()).await
            };
            // Init closes the channel when they are done.
            let _ = timeout(SHUTDOWN_TIMEOUT, exchange).await;
            self.init.kill();
            self.log.catch_up(end).await;
            drop(self);
        })
    }

    /// Returns when all of its processes are dead.
    pub async fn destroy(self) {
        let init = self.init.clone();
        init.kill();
        drop(self);
        init.ended().await;
    }

    pub(crate) fn new(
        version: &Version,
        init: Arc<Init>,
        channel: UnixStream,
        output: std::os::unix::net::UnixStream,
        log: LogWriter,
        freezer_handle: FreezerHandle,
        account: OpenAccount,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            init,
            membership: None,
            template_can_kill_init: false,
            recorder: None,
            startup: None,
            peak_memory: PeakMemory::new(freezer_handle.cgroup()),
            oom_counts: OomCounts::new(freezer_handle.cgroup()),
            stalls: thread_stalls(),
            channel: Socket::new(channel)?,
            kill_order: Weak::new(),
            mailbox: None,
            unread: Vec::new(),
            stream_type: None,
            log: Log::follow(output, log, version.tenant)?,
            freezer_handle,
            account,
            waiver: None,
            compile_cache: None,
            class_archive: None,
            in_step: false,
            is_replying: false,
            has_extensions: false,
            timeout_s: version.timeout_s,
            memory_mb: version.memory_mb,
        })
    }

    pub(crate) fn with_waiver(mut self, waiver: Waiver) -> Self {
        self.waiver = Some(waiver);
        self
    }

    pub(crate) fn set_membership(&mut self, membership: Membership, mode: Mode) {
        self.membership = Some(membership);
        self.template_can_kill_init = mode.is_snap_start() && !mode.confines_signals();
        self.allow_mailbox();
    }

    /// For a sandbox with one of our own runtimes. A template never has one, since its clones would share it.
    pub(crate) fn allow_mailbox(&mut self) {
        let group = self
            .membership
            .as_ref()
            .map_or_else(|| Mailboxes::beneath(self.init.clone()), Membership::mailboxes);
        self.mailbox = (!self.has_extensions).then(|| Mailbox::new(self.init.clone(), group));
    }

    pub(crate) fn set_recorder(&mut self, recorder: Recorder) {
        self.recorder = Some(recorder);
    }

    pub(crate) fn set_restore_duration(&mut self, duration: Duration) {
        self.startup = Some(Startup::Restore { duration_us: duration.as_micros() as u32 });
    }

    pub(crate) fn freezer_handle(&self) -> &FreezerHandle {
        &self.freezer_handle
    }

    pub(crate) fn log_writer(&self) -> RefMut<'_, LogWriter> {
        self.log.writer()
    }

    /// Tells a template that has been primed to go on with its init.
    pub(crate) async fn resume_init(&mut self) {
        self.in_step = false;
        self.freezer_handle.wake();
        // If the write fails the sandbox is dead, and the next read will tell how it died.
        let message = Envelope::wrap(&channel::END_OF_PRIMING, &[], None, Token::NONE);
        let _ = self.channel.write_all(&message, &[], &[]).await;
    }

    /// A runtime that uses a compile cache is sent it first. If that is empty, this returns what it offers instead.
    pub(crate) async fn await_init(
        &mut self,
        compile_cache: Option<Bytes>,
    ) -> Result<Option<Bytes>, Outcome> {
        let (began, may_offer) = (linux::now(), compile_cache.as_ref().is_some_and(Bytes::is_empty));
        let reply = self.read_first_reply(compile_cache).await;
        let offered = reply.as_ref().ok().filter(|_| may_offer).map(|(_, body)| body.clone());
        self.end_init(reply, began).await.map(|()| offered)
    }

    pub(crate) fn keep_compile_cache(&mut self, caches: &CompileCaches, version: &Version, offered: Bytes) {
        if self.compile_cache.is_none() {
            self.compile_cache = caches.keep(version, offered, self.freezer_handle.cgroup());
        }
    }

    /// Returns the body of its `ready`, as a phrase. The clone of an exact template is awaited in the same way.
    pub(crate) async fn await_template_init(&mut self) -> Result<String, TemplateError> {
        let began = linux::now();
        match self.read_first_reply(None).await {
            Ok((Kind::NotCloneable, reason)) => Err(TemplateError::NotCloneable(tenant_phrase(&reason))),
            reply => {
                let phrase = reply.as_ref().map(|(_, body)| tenant_phrase(body)).unwrap_or_default();
                Ok(self.end_init(reply, began).await.map(|()| phrase).map_err(StartError::Init)?)
            }
        }
    }

    async fn read_first_reply(&mut self, cache: Option<Bytes>) -> Result<(Kind, Bytes), Failure> {
        let began = linux::now();
        let end = began + limits::init_timeout(self.timeout_s);
        let _running = self.freezer_handle.cgroup().count_run(began, end - began);
        let wrap =
            |bytes: &Bytes| Envelope::wrap(&(bytes.len() as u32).to_le_bytes(), bytes, None, Token::NONE);
        let head = cache.as_ref().map(wrap).unwrap_or_default();
        let body = cache.unwrap_or_default();
        // The sandbox may never read it, and so keep it after its keepers have gone.
        let _charge = self.freezer_handle.cgroup().charge(body.len() as u64);
        let read = async |this: &mut Self| this.read_reply_after(Vec::new(), Token::NONE).await;
        let reply =
            self.exchange([&head, &body], Duration::MAX, began..end, OutputWaits::default, read).await;
        self.log.catch_up(end).await;
        reply
    }

    async fn end_init(
        &mut self,
        reply: Result<(Kind, Bytes), Failure>,
        began: Duration,
    ) -> Result<(), Outcome> {
        let duration_us = (linux::now() - began).as_micros() as u32;
        let reply = match reply {
            Ok((kind @ (Kind::Ready | Kind::ReadyWithExtensions), _)) if self.in_step => {
                self.has_extensions = kind == Kind::ReadyWithExtensions;
                // Init must see each event and reply, to tell the extensions.
                self.mailbox.take_if(|_| self.has_extensions);
                self.freezer_handle.rest();
                self.startup = Some(Startup::Init { duration_us });
                return Ok(());
            }
            Ok((Kind::Fatal, body)) => Ok(End::Threw(body)),
            Ok(_) => Err(Failure::Garbled(Garbled::OutOfTurn)),
            Err(failure) => Err(failure),
        };
        let seen = self.first_evidence(Stage::Init, reply);
        let Verdict { mut outcome, billed, .. } = Box::pin(self.investigate(seen)).await;
        outcome.timing.start_us = billed.as_micros() as u32;
        let status = self.log_ending(&outcome);
        self.log.writer().write(LogContent::InitFailure { duration_us, status });
        outcome.log_tail = self.log.writer().take_tail();
        Err(outcome)
    }

    /// `bytes` is as much of the reply as has been read already.
    pub(crate) async fn read_reply_after(
        &mut self,
        mut bytes: Vec<u8>,
        token: Token,
    ) -> Result<(Kind, Bytes), Failure> {
        let Reply { kind, body, length } = self.read_whole_reply(&mut bytes, token).await?;
        if kind == Kind::Exited {
            // Init always gives a status. `Exited(None)` means that init has ended, and with it all of the tenant's code.
            let status = bytes[body].try_into().map_err(|_| Failure::Garbled(Garbled::UnknownKind))?;
            return Err(Failure::Exited(Some(ExitStatus::from_raw(i32::from_le_bytes(status)))));
        }
        self.in_step = !matches!(kind, Kind::Fatal | Kind::EarlyResult) && length == bytes.len();
        if kind == Kind::EarlyResult {
            self.unread = bytes[length..].to_vec();
        }
        Ok((kind, Bytes::from(bytes).slice(body)))
    }

    /// Reads until `bytes` starts with a whole reply.
    pub(crate) async fn read_whole_reply(
        &mut self,
        bytes: &mut Vec<u8>,
        token: Token,
    ) -> Result<Reply, Failure> {
        loop {
            if let Some(reply) = Reply::parse(bytes, token).map_err(Failure::Garbled)? {
                return Ok(reply);
            }
            self.read_more(bytes, token).await?;
        }
    }

    /// The buffer grows with what arrives, not with what the sandbox says it will send. It counts as the sandbox's
    /// memory, because the rest may never come.
    pub(crate) async fn read_more(&mut self, bytes: &mut Vec<u8>, token: Token) -> Result<(), Failure> {
        if bytes.len() > LARGE_REPLY_BYTES {
            // Address space only. Growing by doubling would stall the worker with long copies.
            bytes.reserve_exact((limits::RESPONSE_BYTES + LARGE_REPLY_BYTES).saturating_sub(bytes.len()));
            tokio::task::yield_now().await;
        }
        let _charge =
            (!bytes.is_empty()).then(|| self.freezer_handle.cgroup().charge(bytes.capacity() as u64));
        let rung = poll_fn(|context| {
            self.mailbox.as_mut().map_or(Poll::Pending, |it| it.poll_reply(context, token))
        });
        let count = tokio::select! {
            biased;
            reply = rung => {
                let reply = if bytes.is_empty() { reply } else { Err(Garbled::OutOfTurn) };
                return reply.map(|reply| *bytes = reply).map_err(Failure::Garbled);
            }
            count = self.channel.read(bytes) => count,
        };
        self.is_replying = true;
        match count {
            Ok(1..) => Ok(()),
            _ => {
                let init_ended = timeout(CLOSED_CHANNEL_TIMEOUT, self.init.ended()).await.is_ok()
                    || self.init.has_begun_to_end();
                Err(if init_ended { Failure::Exited(None) } else { Failure::ChannelClosed })
            }
        }
    }

    /// Logs the end of a run, and returns its tail if it asked for one.
    fn report(&mut self, outcome: &Outcome, began: Duration, wants_tail: bool) -> Option<Bytes> {
        let now = linux::now();
        let status = self.log_ending(outcome);
        let must_measure = wants_tail || !self.in_step;
        let used_mb =
            self.peak_memory.after_run(self.freezer_handle.cgroup(), now - began, must_measure, now);
        self.log.writer().end_run(RunReport {
            duration_us: (now - began).as_micros() as u32,
            memory_mb: self.memory_mb,
            max_memory_used_mb: Some(used_mb.min(self.memory_mb)),
            startup: self.startup.take(),
            status,
            ..RunReport::default()
        })
    }

    /// A runtime logs its own errors, but can't log a timeout or a crash.
    fn log_ending(&self, outcome: &Outcome) -> RunStatus {
        match outcome.platform_failure() {
            Some((status, message)) => {
                self.log.writer().write(LogContent::notice(&message));
                status
            }
            None if outcome.ending == Ending::Success => RunStatus::Success,
            None => RunStatus::HandlerError,
        }
    }
}

/// Makes text that tenant code wrote fit to be part of one line of a message.
pub(crate) fn tenant_phrase(text: &[u8]) -> String {
    String::from_utf8_lossy(&text[..text.len().min(MAX_REASON_BYTES)]).replace(char::is_control, " ")
}
