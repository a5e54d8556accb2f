//! The load generator. A [`Load`] describes traffic; *lanes*, one thread each on this machine and on
//! others, carry equal shares of it and note every invoke.

mod client;
mod http1;
mod http2;
mod lane;
mod pace;
pub mod remote;
#[cfg(test)]
mod tests;
mod tls;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
pub use lane::take_real_time_priority;
use model::KeyPair;
use rand::Rng;
use serde::{Deserialize, Serialize};
pub use tls::Trust;

use crate::functions::Function;
use crate::record::{Detail, Entry};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Load {
    pub streams: Vec<Stream>,
    /// One connection for each invoke in flight, in place of HTTP/2.
    pub http1: bool,
    pub clients: Clients,
    /// The URL of each front-end's readiness probe. Like a load balancer, clients leave one alone while that fails.
    pub health_checks: Vec<String>,
    /// Gives each stream lanes of its own, so that the generator's work on one can't delay another.
    pub apart: bool,
    /// Runs the lanes at real-time priority, so that a machine whose cores are all busy does not delay them.
    pub real_time: bool,
    /// On this machine, open streams end as soon as the script beside the load has.
    pub ends_with_script: bool,
    /// For measuring a server that is not Lanternfish: where it is, and the answer that it must give.
    pub peer: Option<(String, String)>,
}

/// How each lane's client differs from the usual one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clients {
    /// It uses only this many of the front-ends.
    pub frontends: Option<usize>,
    /// It leaves this front-end alone from this second of the load on, as a load balancer would a lost one.
    pub abandons: Option<(usize, f64)>,
    /// An invoke that is due while this many are in flight is not sent.
    pub max_in_flight: Option<usize>,
    /// It begins with this many to each front-end.
    pub http2_connections: Option<usize>,
    /// For HTTP/1.1.
    pub never_reuse_connections: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stream {
    /// Seconds from the start of the load.
    pub after_s: f64,
    pub pace: Pace,
    pub calls: Vec<Call>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Pace {
    /// Poisson arrivals that wait for nothing. The rate runs straight between these (second, rate) points.
    Open(Vec<(f64, f64)>),
    /// Each client sends again as soon as it has its answer.
    Closed { clients: usize, seconds: f64 },
    /// Each call is made once, in order, by clients that pause after every answer.
    Sweep { clients: usize, pause_s: f64 },
}

/// One kind of invoke.
#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub function: u32,
    /// How often it is chosen, relative to the stream's other calls.
    pub weight: f64,
    pub run_s: Spread,
    pub pad_bytes: Spread,
    pub echo: bool,
    /// Makes it an event, whose runs are reported to this [collector](crate::receipts).
    pub event: Option<SocketAddr>,
    /// Adds an [order](crate::order), for a real checkout.
    pub order: bool,
    /// Asks where the time went, and keeps a [`Detail`] of each success.
    pub detailed: bool,
    /// In an open stream, a client that fails sends a new invoke up to so many times, after a random backoff.
    pub retries: u8,
}

/// A log-normal distribution with a ceiling.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Spread {
    pub median: f64,
    pub sigma: f64,
    pub most: f64,
}

/// How to invoke one function.
#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    pub keys: KeyPair,
    pub path_and_query: String,
    /// If set, each request goes to this function URL on a new TLS connection.
    pub url_host: Option<String>,
    pub timeout_s: u32,
}

impl Load {
    pub fn of(streams: impl IntoIterator<Item = Stream>) -> Self {
        Self { streams: streams.into_iter().collect(), ..Self::default() }
    }

    pub fn over_http1(self) -> Self {
        Self { http1: true, ..self }
    }
}

impl From<Stream> for Load {
    fn from(stream: Stream) -> Self {
        Self::of([stream])
    }
}

impl Stream {
    pub fn new(pace: Pace, calls: impl IntoIterator<Item = Call>) -> Self {
        Self { after_s: 0.0, pace, calls: calls.into_iter().collect() }
    }

    pub fn steady(per_s: f64, seconds: f64, calls: impl IntoIterator<Item = Call>) -> Self {
        Self::new(Pace::Open(vec![(0.0, per_s), (seconds, per_s)]), calls)
    }

    pub fn after(self, after_s: f64) -> Self {
        Self { after_s, ..self }
    }
}

impl Call {
    /// An echo of about 100 bytes that returns at once.
    pub fn to(function: &Function) -> Self {
        Self {
            function: function.index,
            weight: 1.0,
            run_s: Spread::fixed(0.0),
            pad_bytes: Spread::fixed(40.0),
            echo: true,
            event: None,
            order: function.spec.handler.is_checkout(),
            detailed: false,
            retries: 0,
        }
    }

    pub fn detailed(self) -> Self {
        Self { detailed: true, ..self }
    }

    pub fn lasting(self, run_s: Spread) -> Self {
        Self { run_s, ..self }
    }
}

impl Spread {
    pub const fn fixed(value: f64) -> Self {
        Self { median: value, sigma: 0.0, most: value }
    }

    /// The mean is that before the ceiling applies.
    pub fn with_mean(mean: f64, sigma: f64, most: f64) -> Self {
        Self { median: mean / (sigma * sigma / 2.0).exp(), sigma, most }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> f64 {
        (self.median * (self.sigma * rng.sample::<f64, _>(rand_distr::StandardNormal)).exp()).min(self.most)
    }
}

/// A load, and all else that a machine must know to carry its share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub load: Load,
    /// By [`Call::function`].
    pub targets: Vec<Target>,
    pub region: String,
    pub endpoints: Vec<String>,
    /// Set if any target is a function URL.
    pub trust: Option<Trust>,
    pub seed: u64,
    /// The lanes are numbered from here, so that no token of a run repeats.
    pub first_lane: u32,
    pub lanes_per_machine: usize,
    pub machines: usize,
    pub batch_window_us: u16,
}

impl Plan {
    /// A generous guess, which leaves out closed loops.
    pub fn invokes_per_lane(&self) -> usize {
        let Load { streams, apart, .. } = &self.load;
        let lanes = self.lanes_per_machine * self.machines / if *apart { streams.len() } else { 1 };
        streams.iter().map(|stream| stream.pace.most_invokes()).sum::<usize>() / lanes.max(1)
    }
}

/// What one lane saw.
#[derive(Default, Serialize, Deserialize)]
pub struct Harvest {
    pub lane: u32,
    pub entries: Vec<Entry>,
    /// With their tokens.
    pub details: Vec<(u64, Detail)>,
    /// How often each kind of failure came up, in the server's words.
    pub failures: BTreeMap<String, u64>,
}

/// Live counts for the progress display.
#[derive(Default)]
pub struct Tally {
    /// By lane, so that none writes to another's cache line.
    pub counts: [Counts; 32],
    pub script_has_ended: AtomicBool,
}

#[derive(Default)]
#[repr(align(128))]
pub struct Counts {
    pub sent: AtomicU64,
    pub succeeded: AtomicU64,
    pub failed: AtomicU64,
}

/// Runs one machine's lanes, from `start_us` on its own clock.
pub async fn generate(
    plan: Arc<Plan>,
    machine: usize,
    start_us: u64,
    tally: Arc<Tally>,
) -> Result<Vec<Harvest>> {
    let lanes = (0..plan.lanes_per_machine).map(|thread| {
        let share = thread * plan.machines + machine;
        let (plan, tally) = (plan.clone(), tally.clone());
        let (done, harvest) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || done.send(lane::run(plan, share, start_us, tally)).is_ok());
        async { harvest.await? }
    });
    futures::future::try_join_all(lanes).await
}
