//! A thread that freezes idle sandboxes, caps those that take too much CPU, and sets tenants' CPU priorities.
//!
//! These all wait for kernel locks, so they are kept off the worker's loop. A sandbox that is in steady use
//! costs that loop two atomic writes an invoke.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::Monitor;
use crate::cgroup::OwnedCgroup;
use crate::cpu_priority::CpuPriorities;

/// A sandbox is frozen on the second round that finds it idle.
const ROUND: Duration = Duration::from_millis(400);
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// Lambda's ratio. Smaller functions may still use one whole core, if no other tenant wants it.
const MB_PER_CORE: f64 = 1769.0;

// A sandbox's states. Each round takes an idle one a step further, and an invoke makes it busy again.
const BUSY: u8 = 0;
const IDLE: u8 = 1;
const DROWSY: u8 = 2;
const FROZEN: u8 = 3;

pub struct Warden(Sender<Request>);

/// The queue holds at most one of each for a sandbox.
enum Request {
    Admit(Record),
    Thaw(Arc<Shared>),
}

/// A sandbox's side of the arrangement. It starts out busy.
pub struct Ward {
    shared: Arc<Shared>,
    warden: Sender<Request>,
}

struct Shared {
    cgroup: Arc<OwnedCgroup>,
    state: AtomicU8,
}

struct Record {
    shared: Weak<Shared>,
    memory_mb: u32,
    /// `None` once the cap is in force.
    cores: Option<f64>,
    measured: Option<(Instant, Duration)>,
}

/// How many cores a sandbox with this much memory may keep busy.
pub fn cpu_share(memory_mb: u32) -> f64 {
    (f64::from(memory_mb) / MB_PER_CORE).max(1.0)
}

impl Warden {
    pub fn start() -> Self {
        let (sender, requests) = mpsc::channel();
        let thread = std::thread::Builder::new().name("warden".into());
        thread.spawn(move || make_rounds(&requests)).expect("a starting worker can make a thread");
        Self(sender)
    }

    /// The sandbox's CPU cap follows its memory, but is at least `min_cores`.
    pub fn admit(&self, cgroup: Arc<OwnedCgroup>, memory_mb: u32, min_cores: f64) -> Ward {
        // It has now been shown to work.
        cgroup.set_reusable(true);
        let shared = Arc::new(Shared { cgroup, state: BUSY.into() });
        let cores = Some(cpu_share(memory_mb).max(min_cores));
        let ward = Ward { shared, warden: self.0.clone() };
        ward.ask(Request::Admit(Record {
            shared: Arc::downgrade(&ward.shared),
            memory_mb,
            cores,
            measured: None,
        }));
        ward
    }
}

impl Ward {
    /// There is no need to wait for the thaw: an event sits in the channel until then.
    pub fn wake(&self) {
        if self.shared.state.swap(BUSY, Relaxed) == FROZEN {
            self.ask(Request::Thaw(self.shared.clone()));
        }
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

    pub async fn ran_out_of_memory(&self) -> bool {
        let cgroup = self.shared.cgroup.clone();
        matches!(tokio::task::spawn_blocking(move || cgroup.oom_kills()).await, Ok(Ok(1..)))
    }

    /// Says whether every process has been sent `SIGKILL`.
    pub async fn kill_all(&self) -> bool {
        let cgroup = self.shared.cgroup.clone();
        // What is this slow to die may leave more behind than we can see.
        cgroup.set_reusable(false);
        matches!(tokio::task::spawn_blocking(move || cgroup.kill()).await, Ok(Ok(())))
    }

    fn ask(&self, request: Request) {
        self.warden.send(request).expect("the warden outlives its wards");
    }
}

/// One thread does both the freezing and the thawing, so a thaw can't overtake its freeze.
fn make_rounds(requests: &Receiver<Request>) {
    let mut records = Vec::new();
    let mut priorities = CpuPriorities::default();
    let mut next_round = Instant::now();
    loop {
        match requests.recv_timeout(next_round.saturating_duration_since(Instant::now())) {
            Ok(request) => serve(request, &mut records),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let now = Instant::now();
        if now >= next_round {
            next_round = now + ROUND;
            records.retain(|record| record.shared.strong_count() > 0);
            for index in 0..records.len() {
                complain(records[index].visit(now, &mut priorities));
                requests.try_iter().for_each(|request| serve(request, &mut records));
            }
            priorities.end_round(|| requests.try_iter().for_each(|request| serve(request, &mut records)));
        }
    }
}

fn serve(request: Request, records: &mut Vec<Record>) {
    match request {
        Request::Admit(record) => records.push(record),
        Request::Thaw(shared) => complain(shared.cgroup.set_frozen(false)),
    }
}

fn complain(result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::warn!("can't control a sandbox: {error:#}");
    }
}

impl Record {
    fn visit(&mut self, round: Instant, priorities: &mut CpuPriorities) -> anyhow::Result<()> {
        let Some(shared) = self.shared.upgrade() else { return Ok(()) };
        let deeper = |state| matches!(state, IDLE | DROWSY).then_some(state + 1);
        let state = shared.state.fetch_update(Relaxed, Relaxed, deeper);
        if state == Err(FROZEN) {
            return Ok(());
        }
        priorities.count(&shared.cgroup, f64::from(self.memory_mb) / MB_PER_CORE);
        match state {
            Ok(DROWSY) => shared.cgroup.set_frozen(true)?,
            _ if self.measured.is_some_and(|(then, _)| round < then + MEASURE_EVERY) => return Ok(()),
            _ => {}
        }

        // Setting a quota walks every cgroup on the machine, so only a sandbox seen to need one gets it.
        let (now, used) = (Instant::now(), shared.cgroup.cpu_time()?);
        if let (Some(cores), Some((then, used_then))) = (self.cores, self.measured.replace((now, used)))
            && used.saturating_sub(used_then) > (now - then).mul_f64(cores)
        {
            shared.cgroup.set_reusable(false);
            shared.cgroup.limit_cpu(cores)?;
            self.cores = None;
        }
        Ok(())
    }
}
