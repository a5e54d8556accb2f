//! A worker backend with timers in place of processes, for tests of scale. Whatever a function's code, its
//! sandboxes behave as the lab's handlers do (see [`crate::probe`]), and echo any other payload.
//!
//! The rest of the worker, its scheduler included, is the code that ships. Start times are constants here, so
//! they say nothing about real cold starts.

mod alarms;
mod guard;

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alarms::Alarms;
use guard::Guard;
use lease::Time;
use model::{Invocation, Language, NodeConfig, Outcome, Runtime, Version};
use protocol::Refusal;
use sandbox::{Deadlines, RunResult};
use scheduler::{MemoryReading, StartError};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::sleep;
use wire::now;
use worker::backend::{Backend, CodeSource, Logs, Monitor, Readings, Sandbox, Starts, Template};

use crate::probe::{self, Receipt, Witness};

/// A real partition has about this many.
const CORES_PER_HOST: usize = 8;
/// As on a real worker, one core is left for warm invokes.
const START_PERMITS_PER_HOST: usize = CORES_PER_HOST - 1;
const CLONE_TIME: Duration = Duration::from_millis(12);
const TEMPLATE_BUILD_TIME: Duration = Duration::from_millis(400);
/// A run notices this often whether it has been killed.
const KILL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub async fn run_worker(config: NodeConfig) -> anyhow::Result<()> {
    metrics::gauge!("lanternfish_simulated_sandboxes").set(1);
    worker::run_with(config, |config, _| {
        Ok(Simulated { alarms: Alarms::start()?, guard: Rc::default(), hosts: config.node.hosts.len() })
    })
    .await
}

struct Simulated {
    alarms: Rc<Alarms>,
    guard: Rc<Guard>,
    hosts: usize,
}

/// Stands in for a template, and for the monitor of a sandbox.
#[derive(Clone, Default)]
struct NoProcess {
    is_killed: Arc<AtomicBool>,
}

struct Timer {
    alarms: Rc<Alarms>,
    witness: Witness,
    timeout_s: u32,
    timed_out: bool,
    monitor: NoProcess,
    guard: Rc<Guard>,
    firings_at_start: u64,
}

impl Timer {
    /// `None` if it is too late to begin.
    async fn run(&mut self, invocation: &Invocation, deadlines: Deadlines) -> Option<Outcome> {
        let request = serde_json::from_slice::<probe::Request>(&invocation.payload);
        let Some(request) = request.ok().filter(|request| request.token != 0) else {
            return Some(Outcome::success(invocation.payload.clone()));
        };
        let began = now();
        let (mut time, start_by, end) = (began, Time::from(deadlines.start_by), Time::from(deadlines.end));
        if time >= start_by.min(end) {
            return None;
        }
        let mut evidence = self.witness.begin(&request, time.0);
        let wake = end.min(time + Duration::from_micros(request.sleep_us));
        while time < wake {
            self.alarms.sleep_until(wake.min(time + KILL_CHECK_INTERVAL)).await;
            time = now();
            self.guard.catch_up(time);
            if self.is_killed() {
                return Some(Outcome::unknown("The sandbox was killed"));
            }
        }
        if time < end {
            evidence.end_us = time.0;
            if let Some(lab) = request.report_to {
                let fingerprint = probe::fingerprint(invocation.request_id, &request.pad);
                if let Err(error) = Box::pin(report(lab, Receipt { token: request.token, fingerprint })).await
                {
                    return Some(Outcome::function_error("Probe.NotReported", &error.to_string()));
                }
            }
            return Some(Outcome::success(evidence.to_json().into()));
        }
        self.timed_out = true;
        Some(Outcome::timed_out(invocation.request_id, self.timeout_s).after(end - began))
    }

    fn is_killed(&self) -> bool {
        self.guard.firings.get() != self.firings_at_start || self.monitor.is_killed.load(Ordering::Relaxed)
    }
}

impl Backend for Simulated {
    fn set_guard(&self, time: Option<Time>) {
        self.guard.set(time, now());
    }
}

impl CodeSource for Simulated {
    type Code = ();

    async fn fetch(&self, _: &Arc<Version>) -> Result<(), Refusal> {
        Ok(())
    }
}

impl Starts for Simulated {
    type Template = NoProcess;
    type Sandbox = Timer;
    type Monitor = NoProcess;

    async fn start(
        &self,
        version: &Arc<Version>,
        (): (),
        template: Option<&NoProcess>,
        _: Option<model::RequestId>,
        on_init: impl FnOnce(NoProcess),
    ) -> Result<Timer, StartError> {
        let monitor = NoProcess::default();
        on_init(monitor.clone());
        let usual = if template.is_some() { CLONE_TIME } else { start_time(version.runtime) };
        sleep(usual.mul_f64(rand::random_range(0.8..1.4))).await;
        let stamp = version.environment.get(probe::STAMP_VARIABLE).and_then(|stamp| stamp.0.parse().ok());
        let witness = Witness::new(stamp.unwrap_or(0), rand::random());
        Ok(Timer {
            alarms: self.alarms.clone(),
            witness,
            timeout_s: version.timeout_s,
            timed_out: false,
            monitor,
            guard: self.guard.clone(),
            firings_at_start: self.guard.firings.get(),
        })
    }

    async fn build_template(
        &self,
        _: &Arc<Version>,
        (): (),
        _: Option<model::RequestId>,
        on_init: impl FnOnce(NoProcess),
    ) -> Result<NoProcess, StartError> {
        on_init(NoProcess::default());
        sleep(TEMPLATE_BUILD_TIME).await;
        Ok(NoProcess::default())
    }
}

impl Logs for Simulated {}

impl Readings for Simulated {
    fn cores(&self) -> usize {
        CORES_PER_HOST * self.hosts.max(1)
    }

    fn start_permits(&self) -> usize {
        START_PERMITS_PER_HOST * self.hosts.max(1)
    }

    fn memory(&self, _: u64, _: Option<u64>) -> Option<MemoryReading> {
        None
    }
}

impl Template for NoProcess {
    type Monitor = Self;

    fn is_usable(&self) -> bool {
        true
    }

    fn monitor(&self) -> Self {
        self.clone()
    }
}

impl Monitor for NoProcess {
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// A simulated start counts as using the CPU all the time.
    fn cpu_time(&self) -> Duration {
        now().into()
    }

    fn kill(&self) {
        self.is_killed.store(true, Ordering::Relaxed);
    }
}

/// The targets for `lanternfish-lab run cold`. Real sandboxes take about a quarter less, on a quiet machine.
fn start_time(runtime: Runtime) -> Duration {
    Duration::from_millis(match runtime.language() {
        Language::Provided | Language::Other => 10,
        Language::Python => 25,
        Language::Node => 50,
        Language::Java => 300,
    })
}

impl Sandbox for Timer {
    type Monitor = NoProcess;

    async fn invoke(&mut self, invocation: &Invocation, deadlines: Deadlines) -> RunResult {
        let began = now();
        match self.run(invocation, deadlines).await {
            Some(outcome) => RunResult::billed_in_full(outcome, now() - began),
            None => RunResult::NeverBegan,
        }
    }

    fn is_usable(&mut self) -> bool {
        !self.timed_out && !self.is_killed()
    }

    fn monitor(&self) -> NoProcess {
        self.monitor.clone()
    }
}

/// Once this returns the kernel has the receipt, and delivers it even if the worker is killed.
async fn report(lab: SocketAddr, receipt: Receipt) -> std::io::Result<()> {
    static CONNECTION: Mutex<Option<(SocketAddr, TcpStream)>> = Mutex::const_new(None);
    let mut connection = CONNECTION.lock().await;
    let mut stream = match connection.take() {
        Some((address, stream)) if address == lab => stream,
        _ => TcpStream::connect(lab).await?,
    };
    stream.set_nodelay(true)?;
    stream.write_all(&receipt.to_bytes()).await?;
    *connection = Some((lab, stream));
    Ok(())
}
