//! One thread of the generator: it makes invokes, verifies their answers, and notes both.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::process::Command;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::uri::{Authority, PathAndQuery};
use http::{HeaderValue, Request};
use rand::distr::{Alphanumeric, Distribution, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sigv4::Signer;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use wire::Deadlines;

use super::client::{Client, Lost, Reply};
use super::{Call, Counts, Harvest, Plan, Tally, Target, pace};
use crate::clock::{self, micros, now_us};
use crate::order::{CheckoutAnswer, Order};
use crate::probe;
use crate::record::{Detail, Entry, Outcome, Run};
use crate::stages::TIMING_HEADER;

/// How long past a function's timeout a client waits before it calls the invoke unanswered.
const GRACE: Duration = Duration::from_secs(3);
const MAX_IN_FLIGHT: usize = 500_000;
const MAX_KINDS_OF_FAILURE: usize = 30;
/// Pads are cut from one random text, at one of this many offsets.
const PAD_OFFSETS: usize = 4096;

pub struct Lane {
    pub plan: Arc<Plan>,
    /// This lane's place among the plan's lanes.
    pub share: usize,
    client: Client,
    text: String,
    tally: Arc<Tally>,
    in_flight: Cell<usize>,
    deadlines: OnceCell<Deadlines>,
    rng: RefCell<SmallRng>,
    /// By function.
    routes: Vec<Route>,
    harvest: RefCell<Harvest>,
}

struct Route {
    path: PathAndQuery,
    url_host: Option<Authority>,
    signer: Signer,
    patience: Duration,
}

pub fn run(plan: Arc<Plan>, share: usize, start_us: u64, tally: Arc<Tally>) -> Result<Harvest> {
    let number = plan.first_lane + share as u32;
    let mut seeds = SmallRng::seed_from_u64(plan.seed ^ u64::from(number) << 40);
    let calls = plan.load.streams.iter().flat_map(|stream| &stream.calls);
    let longest_pad = calls.map(|call| call.pad_bytes.most as usize).max().unwrap_or(0);
    let route = |target: &Target| {
        Ok(Route {
            path: target.path_and_query.parse()?,
            url_host: target.url_host.as_deref().map(str::parse).transpose()?,
            signer: Signer::new(&target.keys, &plan.region),
            patience: Duration::from_secs(target.timeout_s.into()) + GRACE,
        })
    };
    // Growing it later, or touching its pages for the first time, would stall the lane for milliseconds, and
    // the wait would count against the platform.
    let mut entries = std::hint::black_box(vec![Entry::default(); plan.invokes_per_lane()]);
    entries.clear();
    let lane = Rc::new(Lane {
        client: Client::new(&plan, share, start_us)?,
        text: Alphanumeric.sample_string(&mut seeds, longest_pad + PAD_OFFSETS),
        in_flight: Cell::new(0),
        deadlines: OnceCell::new(),
        rng: SmallRng::from_rng(&mut seeds).into(),
        routes: plan.targets.iter().map(route).collect::<Result<_>>()?,
        harvest: Harvest { lane: number, entries, ..Harvest::default() }.into(),
        plan,
        share,
        tally,
    });

    if lane.plan.load.real_time {
        run_at_real_time_priority();
    }
    let streams = (0..lane.plan.load.streams.len())
        .map(|index| pace::follow(lane.clone(), index, start_us, SmallRng::from_rng(&mut seeds)));
    event_loop(Duration::from_micros(lane.plan.batch_window_us.into()))?.block_on(async {
        let sending =
            futures::future::join(lane.client.connect_ahead(), futures::future::try_join_all(streams));
        tokio::select! {
            (_, sent) = sending => sent?,
            never = lane.client.check_health(&lane.plan) => never,
        };
        // Every invoke in flight holds the lane.
        while Rc::strong_count(&lane) > 1 {
            clock::sleep(0.01).await;
        }
        anyhow::Ok(())
    })?;
    Ok(lane.harvest.take())
}

/// The loop wakes at most once in `window`, and so sends fewer and fuller packets. With none, it does so only when it is nearly full.
fn event_loop(window: Duration) -> std::io::Result<LocalRuntime> {
    thread_local!(static WOKE_AT: Cell<Instant> = Cell::new(Instant::now()));
    if window.is_zero() {
        return wire::event_loop();
    }
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(move || std::thread::sleep(window.saturating_sub(WOKE_AT.get().elapsed())));
    builder.on_thread_unpark(|| WOKE_AT.set(Instant::now()));
    builder.enable_all().build_local(LocalOptions::default())
}

/// Applies to the calling thread. It needs root, and the run goes on without it.
fn run_at_real_time_priority() {
    static WARNED: Once = Once::new();
    if !take_real_time_priority() {
        WARNED.call_once(|| {
            eprintln!("The generator runs at ordinary priority, so a busy machine may delay it.")
        });
    }
}

/// Returns whether the calling thread now has it.
pub fn take_real_time_priority() -> bool {
    let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
    let chrt = Command::new("chrt").args(["--fifo", "--pid", "1", &thread]).output();
    chrt.is_ok_and(|chrt| chrt.status.success())
}

impl Lane {
    pub fn is_cut_short(&self) -> bool {
        self.plan.load.ends_with_script && self.tally.script_has_ended.load(Relaxed)
    }

    fn counts(&self) -> &Counts {
        &self.tally.counts[self.share / self.plan.machines % self.tally.counts.len()]
    }

    pub fn sample<T>(&self, distribution: impl Distribution<T>) -> T {
        self.rng.borrow_mut().sample(distribution)
    }

    /// Makes one invoke, with no retry, and says whether it succeeded.
    pub async fn invoke(&self, stream: usize, call: usize, due_us: u64) -> bool {
        let call = &self.plan.load.streams[stream].calls[call];
        let (mut entry, request) = self.draw(call, due_us);
        let since_due_us = || now_us().saturating_sub(due_us) as u32;
        let patience = self.routes[entry.function as usize].patience;
        entry.sent_after_us = since_due_us();
        self.counts().sent.fetch_add(1, Relaxed);
        self.in_flight.update(|count| count + 1);
        let deadlines = self.deadlines.get_or_init(Deadlines::start);
        let reply = deadlines.within(patience, pin!(self.send(call, &mut entry, &request))).await;
        self.in_flight.update(|count| count - 1);
        entry.answered_after_us = since_due_us();

        match reply.unwrap_or_else(|| Err(Lost::Unanswered("silence".into()))) {
            Ok(Reply { event_id: Some(id), .. }) if request.report_to.is_some() => {
                entry.outcome = Outcome::Accepted { fingerprint: probe::fingerprint(id, &request.pad) };
            }
            Ok(reply) => match self.verify(call, &request, &reply) {
                Ok(run) => (entry.outcome, entry.run) = (Outcome::Success, run),
                Err(outcome) => self.fail(&mut entry, outcome, reply.summary()),
            },
            Err(Lost::NotSent(why)) => self.fail(&mut entry, Outcome::NotSent, why),
            Err(Lost::Unanswered(why)) => self.fail(&mut entry, Outcome::Unanswered, why),
        }
        let went_well = matches!(entry.outcome, Outcome::Success | Outcome::Accepted { .. });
        if went_well { &self.counts().succeeded } else { &self.counts().failed }.fetch_add(1, Relaxed);
        self.harvest.borrow_mut().entries[entry.token as u32 as usize] = entry;
        went_well
    }

    fn draw(&self, call: &Call, due_us: u64) -> (Entry, probe::Request<'_>) {
        let (rng, harvest) = (&mut *self.rng.borrow_mut(), &mut *self.harvest.borrow_mut());
        let token = u64::from(harvest.lane) << 32 | harvest.entries.len() as u64;
        let sleep_us = micros(call.run_s.draw(rng));
        let pad = &self.text[rng.random_range(..PAD_OFFSETS)..][..call.pad_bytes.draw(rng) as usize];
        let entry =
            Entry { token, function: call.function, due_us, meant_us: sleep_us as u32, ..Entry::default() };
        harvest.entries.push(entry);
        (entry, probe::Request { token, sleep_us, echo: call.echo, report_to: call.event, pad: pad.into() })
    }

    /// Like a load balancer, passes over front-ends that refuse the connection.
    async fn send(
        &self,
        call: &Call,
        entry: &mut Entry,
        request: &probe::Request<'_>,
    ) -> Result<Reply, Lost> {
        if self.in_flight.get() > self.plan.load.clients.max_in_flight.unwrap_or(MAX_IN_FLIGHT) {
            return Err(Lost::NotSent("the generator has too many invokes in flight".into()));
        }
        let mut tries_left = self.plan.endpoints.len();
        loop {
            let endpoint = self.client.choose();
            entry.endpoint = endpoint as u16;
            tries_left -= 1;
            match self.client.send(endpoint, self.sign(call, endpoint, request)).await {
                Err(Lost::NotSent(_)) if tries_left > 0 => {}
                result => return result,
            }
        }
    }

    fn sign(&self, call: &Call, endpoint: usize, probe: &probe::Request) -> Request<Bytes> {
        let Route { path, url_host, signer, .. } = &self.routes[call.function as usize];
        let mut body = probe.to_json();
        if call.order {
            Order::new(probe.token).add_to(&mut body);
        }
        let mut request = Request::new(());
        *request.method_mut() = http::Method::POST;
        *request.uri_mut() = self.client.uri(endpoint, url_host.as_ref(), path);
        if url_host.is_some() {
            request
                .headers_mut()
                .insert(http::header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        if call.detailed {
            request.headers_mut().insert(TIMING_HEADER, HeaderValue::from_static("1"));
        }
        if probe.report_to.is_some() {
            request.headers_mut().insert("x-amz-invocation-type", HeaderValue::from_static("Event"));
        }
        signer.sign(&mut request, &body);
        request.map(|()| body.into())
    }

    fn verify(&self, call: &Call, request: &probe::Request, reply: &Reply) -> Result<Run, Outcome> {
        match reply.status {
            200 if reply.function_error => return Err(Outcome::Failed),
            200 => {}
            // This is how a function URL says that the function failed, or may have run.
            502 if self.routes[call.function as usize].url_host.is_some() => return Err(Outcome::Failed),
            404 => return Err(Outcome::NotFound),
            429 if String::from_utf8_lossy(&reply.body).contains("ConcurrentInvocation") => {
                return Err(Outcome::Throttled);
            }
            _ => return Err(Outcome::Refused),
        }
        if let Some((_, answer)) = &self.plan.load.peer {
            return (reply.body == answer.as_bytes()).then(Run::default).ok_or(Outcome::WrongAnswer);
        }
        let evidence: probe::Evidence = serde_json::from_slice(&reply.body).or(Err(Outcome::WrongAnswer))?;
        let probe::Evidence { token, digest, stamp, sandbox, run, previous, start_us, end_us, pad } =
            evidence;
        let echo = if request.echo { &*request.pad } else { "" };
        if (token, digest, &*pad) != (request.token, probe::digest(&request.pad), echo) {
            return Err(Outcome::WrongAnswer);
        }
        if call.order || call.detailed {
            let answer: CheckoutAnswer = serde_json::from_slice(&reply.body).or(Err(Outcome::WrongAnswer))?;
            if call.order {
                Order::new(token).verify(&answer).or(Err(Outcome::WrongAnswer))?;
            }
            if call.detailed {
                let CheckoutAnswer { cpu_before_us, cpu_after_us, .. } = answer;
                let detail = Detail {
                    timing: reply.timing,
                    cpu_before_us,
                    cpu_us: cpu_after_us.saturating_sub(cpu_before_us),
                };
                self.harvest.borrow_mut().details.push((token, detail));
            }
        }
        Ok(Run {
            sandbox,
            previous,
            start_us,
            took_us: end_us.saturating_sub(start_us) as u32,
            number: run,
            stamp,
        })
    }

    fn fail(&self, entry: &mut Entry, outcome: Outcome, why: String) {
        entry.outcome = outcome;
        let failures = &mut self.harvest.borrow_mut().failures;
        let kind = format!("{outcome:?}: {why}");
        let room = failures.len() < MAX_KINDS_OF_FAILURE || failures.contains_key(&kind);
        *failures.entry(if room { kind } else { format!("{outcome:?}") }).or_default() += 1;
    }
}
