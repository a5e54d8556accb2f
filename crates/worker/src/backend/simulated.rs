//! Timers in place of processes, for tests of scale. Whatever a function's code, its sandboxes behave as
//! the lab's handlers do (see [`model::probe`]), and echo any other payload.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use model::probe::{self, Receipt, Witness};
use model::{Invocation, Outcome, Runtime, Version};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::alarms::Alarms;
use super::{Backend, Failure, Sandbox, Stage};
use crate::now;

pub struct Simulated {
    alarms: Rc<Alarms>,
}

impl Simulated {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self { alarms: Alarms::start()? })
    }
}

pub struct Timer {
    alarms: Rc<Alarms>,
    witness: Witness,
    timeout_s: u32,
    timed_out: bool,
}

impl Backend for Simulated {
    type Sandbox = Timer;

    async fn start(&self, version: &Arc<Version>, reach: impl Fn(Stage)) -> Result<Timer, Failure> {
        reach(Stage::Init);
        sleep(start_time(version.runtime).mul_f64(rand::random_range(0.8..1.4))).await;
        let stamp = version.environment.get(probe::STAMP_VARIABLE).and_then(|stamp| stamp.0.parse().ok());
        let witness = Witness::new(stamp.unwrap_or(0), rand::random());
        Ok(Timer { alarms: self.alarms.clone(), witness, timeout_s: version.timeout_s, timed_out: false })
    }

    /// Timers stop when their process does, and a run that wakes after its end has timed out.
    fn kill_all_at(&self, _: Option<Time>) {}

    fn memory_shortfall(&self) -> u64 {
        0
    }
}

/// The targets for `lanternfish-lab run cold`. Real sandboxes take about a quarter less, on a quiet machine.
fn start_time(runtime: Runtime) -> Duration {
    Duration::from_millis(match runtime {
        Runtime::Provided => 10,
        Runtime::Python => 25,
        Runtime::Node => 50,
    })
}

impl Sandbox for Timer {
    async fn invoke(&mut self, invocation: &Invocation, end: Time) -> Outcome {
        let request = serde_json::from_slice::<probe::Request>(&invocation.payload);
        let Some(request) = request.ok().filter(|request| request.token != 0) else {
            return Outcome::success(invocation.payload.clone());
        };
        let mut time = now();
        if time < end {
            let mut evidence = self.witness.begin(&request, time.0);
            let wake = end.min(time + Duration::from_micros(request.sleep_us));
            if time < wake {
                self.alarms.sleep_until(wake).await;
                time = now();
            }
            if time < end {
                evidence.end_us = time.0;
                if let Some(lab) = request.report_to {
                    let fingerprint = probe::fingerprint(invocation.request_id, &request.pad);
                    if let Err(error) =
                        Box::pin(report(lab, Receipt { token: request.token, fingerprint })).await
                    {
                        return Outcome::function_error("Probe.NotReported", &error.to_string());
                    }
                }
                return Outcome::success(evidence.to_json().into());
            }
        }
        self.timed_out = true;
        Outcome::timed_out(invocation.request_id, self.timeout_s)
    }

    fn is_usable(&mut self) -> bool {
        !self.timed_out
    }

    fn memory_bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }

    async fn destroy(self) {}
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
