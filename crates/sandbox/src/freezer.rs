//! A thread that freezes idle sandboxes, and caps those that take too much CPU.
//!
//! These all wait for kernel locks, so they are kept off the worker's loop. A sandbox that is in steady use
//! costs that loop two atomic writes an invoke.
//!
//! A thaw waits for the kernel's cgroup lock, which a burst of starts can hold for a long time. Most idle sandboxes are
//! blocked on their channel anyway, so one is frozen only when it is seen to use CPU, or has been idle for a minute.
//!
//! A thread freezes only once its system call has returned. A sandbox whose calls go on for long is killed instead.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use linux::cgroup::{OpenFiles, OwnedCgroup};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::Monitor;
use crate::wait_meter::WaitMeter;

/// A sandbox that never stops running is frozen on the second round that finds it idle.
const ROUND: Duration = Duration::from_millis(400);
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A template and its seven forkers each use up to one core, and its newest clones run in its cgroup for a moment.
const MIN_TEMPLATE_CORES: f64 = 9.0;
const CAP_PERIOD: Duration = Duration::from_millis(100);
/// A sandbox that has its cap can seem to use this much more, because of where the measurements fall in the periods.
const CAP_TOLERANCE: f64 = 1.1;

// A sandbox's states. Each round takes an idle one a step further, and an invoke makes it busy again.
const BUSY: u8 = 0;
const IDLE: u8 = 1;
/// It has been found idle in two rounds, and used no CPU between them.
const QUIET: u8 = IDLE + 2;
/// After this many rounds it is frozen anyway, and never measured again.
const FROZEN: u8 = 150;
const KILLED: u8 = FROZEN + 1;

/// Enough to read or write all of a usual `/tmp`.
const MAX_CPU_WHILE_FREEZING: Duration = Duration::from_millis(500);
const KILL_TIMEOUT: Duration = Duration::from_secs(10);

/// Measuring a sandbox costs 15 µs, so quiet ones take turns. Each is measured in every round while there are no more than this.
const QUIET_MEASURED_PER_ROUND: usize = 100;

const THAW_PENDING: u64 = u64::MAX;

pub struct Freezer {
    requests: Sender<Request>,
    wait_meter: WaitMeter,
}

/// The queue holds at most one of each for a sandbox.
enum Request {
    Admit(Record),
    Thaw(Arc<Shared>),
}

/// A sandbox's side of the arrangement. It starts out busy.
pub struct FreezerHandle {
    shared: Arc<Shared>,
    freezer: Sender<Request>,
}

struct Shared {
    cgroup: Arc<OwnedCgroup>,
    state: AtomicU8,
    /// By [`now`](linux::now), or else [`THAW_PENDING`].
    thawed_at_us: AtomicU64,
}

struct Record {
    shared: Weak<Shared>,
    /// Its CPU time in the first round that found it idle.
    used_when_idle: Duration,
    /// Its CPU time when it was told to freeze, until all of its threads have.
    used_before_freezing: Option<Duration>,
    workers_loop: Handle,
    /// A template is frozen whenever it is idle, because making a clone needs the cgroup lock anyway.
    is_template: bool,
    cores: f64,
    measured: Option<(Instant, Duration)>,
}

impl Freezer {
    pub fn start(wait_meter: WaitMeter) -> Self {
        let (sender, requests) = mpsc::channel();
        let thread = std::thread::Builder::new().name("warden".into());
        thread.spawn(move || make_rounds(&requests)).expect("a starting worker can make a thread");
        Self { requests: sender, wait_meter }
    }

    /// The sandbox's CPU cap follows its memory.
    pub fn admit(&self, cgroup: Arc<OwnedCgroup>, memory_mb: u32, is_template: bool) -> FreezerHandle {
        // It has now been shown to work.
        cgroup.set_reusable(true);
        self.wait_meter.admit(&cgroup);
        let shared = Arc::new(Shared { cgroup, state: BUSY.into(), thawed_at_us: 0.into() });
        let cores =
            controller::cores_for_memory(memory_mb).max(if is_template { MIN_TEMPLATE_CORES } else { 0.0 });
        let freezer_handle = FreezerHandle { shared, freezer: self.requests.clone() };
        freezer_handle.ask(Request::Admit(Record {
            shared: Arc::downgrade(&freezer_handle.shared),
            used_when_idle: Duration::ZERO,
            used_before_freezing: None,
            workers_loop: Handle::current(),
            is_template,
            cores,
            measured: None,
        }));
        freezer_handle
    }
}

impl FreezerHandle {
    /// There is no need to wait for the thaw: an event sits in the channel until then.
    pub fn wake(&self) {
        if self.shared.state.swap(BUSY, Relaxed) == FROZEN {
            self.shared.thawed_at_us.store(THAW_PENDING, Relaxed);
            self.ask(Request::Thaw(self.shared.clone()));
        }
    }

    pub fn is_thawing(&self) -> bool {
        self.shared.thawed_at_us.load(Relaxed) == THAW_PENDING
    }

    pub fn was_killed(&self) -> bool {
        self.shared.state.load(Relaxed) == KILLED
    }

    pub fn rest(&self) {
        self.shared.state.store(IDLE, Relaxed);
    }

    pub fn monitor(&self) -> Monitor {
        Monitor::new(self.shared.cgroup.clone())
    }

    pub fn cgroup(&self) -> &Arc<OwnedCgroup> {
        &self.shared.cgroup
    }

    /// How much of the time since `began` it has spent waiting to be thawed.
    pub fn time_frozen_since(&self, began: Duration) -> Duration {
        Duration::from_micros(self.shared.thawed_at_us.load(Relaxed)).min(linux::now()).saturating_sub(began)
    }

    /// Returns when every process has been sent `SIGKILL`, which may be never. The kernel's own way is quicker, but waits
    /// for its cgroup lock.
    pub async fn kill_all(&self) {
        self.shared.kill_all().await;
    }

    fn ask(&self, request: Request) {
        self.freezer.send(request).expect("the warden outlives its wards");
    }
}

/// One thread does both the freezing and the thawing, so a thaw can't overtake its freeze.
fn make_rounds(requests: &Receiver<Request>) {
    let (mut records, open_files) = (Vec::new(), OpenFiles::of_this_process());
    let (mut next_round, mut rounds) = (Instant::now(), 0);
    loop {
        match requests.recv_timeout(next_round.saturating_duration_since(Instant::now())) {
            Ok(request) => serve(request, &mut records),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        open_files.set_enabled(crate::optional_files::cache_fits_beside(records.len()));
        let now = Instant::now();
        if now >= next_round {
            next_round = now + ROUND;
            open_files.close_unused(linux::now());
            records.retain(|record| record.shared.strong_count() > 0);
            let turns =
                records.iter().filter(|it| it.is_quiet()).count().div_ceil(QUIET_MEASURED_PER_ROUND).max(1);
            rounds += 1;
            for index in 0..records.len() {
                complain(records[index].visit(now, (index + rounds) % turns == 0));
                requests.try_iter().for_each(|request| serve(request, &mut records));
            }
        }
    }
}

fn serve(request: Request, records: &mut Vec<Record>) {
    match request {
        Request::Admit(record) => records.push(record),
        Request::Thaw(shared) => complain(shared.thaw()),
    }
}

fn complain(result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::warn!("can't control a sandbox: {error:#}");
    }
}

impl Shared {
    async fn kill_all(&self) {
        /// Threads that wait for that lock must not fill the pool.
        static LOCK_WAITERS: Semaphore = Semaphore::const_new(8);
        let (cgroup, same) = (self.cgroup.clone(), self.cgroup.clone());
        // What is this slow to die may leave more behind than we can see.
        cgroup.set_reusable(false);
        let at_once = async {
            let permit = LOCK_WAITERS.acquire().await;
            spawn_blocking(move || (cgroup.kill(), permit).0).await
        };
        tokio::select! {
            Ok(Ok(())) = at_once => {}
            Ok(Ok(())) = spawn_blocking(move || same.kill_each()) => {}
            else => std::future::pending().await,
        }
    }

    fn thaw(&self) -> anyhow::Result<()> {
        self.cgroup.set_frozen(false)?;
        self.thawed_at_us.store(linux::now().as_micros() as u64, Relaxed);
        Ok(())
    }
}

impl Record {
    fn is_quiet(&self) -> bool {
        self.shared.upgrade().is_some_and(|shared| (QUIET..FROZEN).contains(&shared.state.load(Relaxed)))
    }

    fn watch_freezing(&mut self, shared: Arc<Shared>) -> anyhow::Result<()> {
        let Some(before) = self.used_before_freezing else { return Ok(()) };
        if shared.cgroup.has_frozen()? {
            self.used_before_freezing = None;
        } else if shared.cgroup.cpu_time()? > before + MAX_CPU_WHILE_FREEZING {
            // There it can't come between an invoke's finding the sandbox usable and waking it.
            self.workers_loop.spawn(async move {
                if shared.state.compare_exchange(FROZEN, KILLED, Relaxed, Relaxed).is_ok() {
                    let _ = tokio::time::timeout(KILL_TIMEOUT, shared.kill_all()).await;
                }
            });
        }
        Ok(())
    }

    fn visit(&mut self, round: Instant, is_its_turn: bool) -> anyhow::Result<()> {
        let Some(shared) = self.shared.upgrade() else { return Ok(()) };
        let state = shared.state.load(Relaxed);
        // The last try may have failed.
        if state == BUSY && shared.thawed_at_us.load(Relaxed) == THAW_PENDING {
            shared.thaw()?;
        }
        let is_due = self.measured.is_none_or(|(then, _)| round >= then + MEASURE_EVERY);
        if state == FROZEN {
            return self.watch_freezing(shared);
        }
        if state == KILLED || (state == BUSY && !is_due) {
            return Ok(());
        }
        if !is_its_turn && (QUIET..FROZEN - 1).contains(&state) {
            // The exchange fails if an invoke has come meanwhile.
            _ = shared.state.compare_exchange(state, state + 1, Relaxed, Relaxed);
            return Ok(());
        }
        let (now, used) = (Instant::now(), shared.cgroup.cpu_time()?);
        if state == IDLE {
            self.used_when_idle = used;
        }
        let next =
            if used > self.used_when_idle || (self.is_template && state > IDLE) { FROZEN } else { state + 1 };
        // The exchange fails if an invoke has come meanwhile.
        if state != BUSY
            && shared.state.compare_exchange(state, next, Relaxed, Relaxed).is_ok()
            && next == FROZEN
        {
            shared.cgroup.set_frozen(true)?;
            // That may have waited for the kernel's lock, while the sandbox ran on.
            self.used_before_freezing = Some(shared.cgroup.cpu_time()?);
        } else if !is_due {
            return Ok(());
        }

        // Setting a quota walks every cgroup on the machine, so only a sandbox seen to need one gets it.
        if let Some((then, used_then)) = self.measured.replace((now, used))
            && used.saturating_sub(used_then) > (now - then).mul_f64(self.cores * CAP_TOLERANCE)
        {
            shared.cgroup.set_reusable(false);
            shared.cgroup.limit_cpu(Some(self.cores), CAP_PERIOD)?;
        }
        Ok(())
    }
}
