//! Callers without a front-end around them: they acquire leases on links of their own, and take them to the workers.
//!
//! On one machine a region's front-end threads compete for the cores, and their own waits and costs hide the owner's.
//! These need a few threads, which poll. The owner and the workers see the messages that they would from front-ends.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use model::{AuthContext, Invocation, NodeConfig, PartitionId, Role, Seen, Target};
use protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;
use rustc_hash::FxHashMap;
use wire::{Identity, Limits, Receiver, Sender};

use super::{RISE_S, Region};
use crate::clock::{micros, now_us};
use crate::load::Spread;
use crate::probe;
use crate::stats::Sample;

const LIMITS: Limits = Limits { max_buffered_bytes: 64 << 20, silence: Duration::from_secs(5) };
const PARTITION: PartitionId = PartitionId(0);
const CALLERS_PER_THREAD: usize = 22;
/// For the last runs to end.
const DRAIN_TIMEOUT_S: f64 = 15.0;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Poisson arrivals that wait for nothing, with the trace's run times.
    Open { per_s: f64 },
    /// Each caller keeps so many brief invokes under way.
    Closed { per_caller: usize },
}

/// What was seen once the load had risen.
pub struct Leases {
    /// From when each acquire was due until its lease had been read.
    pub waits_us: Sample,
    pub runs_per_s: f64,
    pub cold: u64,
    pub refused: u64,
}

#[derive(Clone)]
struct Plan {
    config: NodeConfig,
    calls: Vec<(Acquire, Spread)>,
    popularity: WeightedAliasIndex<f64>,
    pace: Pace,
    callers: usize,
    threads: usize,
    seconds: f64,
}

#[derive(Default)]
struct Counts {
    waits_us: Vec<u32>,
    runs: u64,
    cold: u64,
    refused: u64,
}

impl Region {
    pub(super) async fn bare_callers(&self, callers: usize, pace: Pace, seconds: f64) -> Result<Leases> {
        let frontend = self.lab.cluster.with_role(Role::Frontend)?.swap_remove(0);
        let machine = cli::Machine::open(&frontend.dir)?;
        let config = machine.config(machine.node(&frontend.name)?);
        let catalog = catalog::Mirror::start(&config).await?.subscribe().borrow().clone();
        let tenants: FxHashMap<_, _> =
            catalog.accounts.values().map(|it| (&it.tenant.name, it.tenant.id)).collect();
        let calls = self.functions.iter().zip(&self.traffic).map(|(function, call)| {
            let key = Seen { id: function.keys.access_key_id.as_str().into(), at: catalog.revision };
            let target = Target {
                tenant: tenants[&function.tenant],
                function: function.name.clone(),
                qualifier: function.spec.aliased.then(|| "live".into()),
            };
            let pass = AuthContext { key: Some(key), ..AuthContext::default() };
            let run_s = if let Pace::Open { .. } = pace { call.run_s } else { Spread::fixed(0.002) };
            (Acquire { ticket: 0, target, pass, seed: 0, refused_by: Vec::new(), is_patient: false }, run_s)
        });
        let popularity = WeightedAliasIndex::new(self.traffic.iter().map(|call| call.weight).collect())?;
        let threads = callers.div_ceil(CALLERS_PER_THREAD);
        let plan = Plan { config, calls: calls.collect(), popularity, pace, callers, threads, seconds };

        let threads = (0..threads).map(|index| {
            let (plan, seed) = (plan.clone(), self.lab.rng().random());
            // As a task, it waits for the thread's links whenever it yields.
            let task = async move || tokio::task::spawn_local(call(plan, index, seed)).await?;
            async { tokio::task::spawn_blocking(move || wire::event_loop()?.block_on(task())).await? }
        });
        let seen = try_join_all(threads).await?;
        let sum = |of: fn(&Counts) -> u64| seen.iter().map(of).sum::<u64>();
        Ok(Leases {
            waits_us: Sample::of(seen.iter().flat_map(|it| &it.waits_us).map(|&wait| wait.into())),
            runs_per_s: sum(|it| it.runs) as f64 / seconds,
            cold: sum(|it| it.cold),
            refused: sum(|it| it.refused),
        })
    }
}

/// One thread's callers.
struct Callers {
    plan: Plan,
    rng: SmallRng,
    owner: Vec<Sender<Request>>,
    workers: FxHashMap<SocketAddr, Sender<WorkerRequest>>,
    counted_us: std::ops::Range<u64>,
    last_ticket: Ticket,
    under_way: FxHashMap<Ticket, Invoke>,
    counts: Counts,
}

struct Invoke {
    caller: usize,
    call: usize,
    due_us: u64,
}

async fn call(plan: Plan, thread: usize, seed: u64) -> Result<Counts> {
    let (identity, topology) = (Identity::load(&plan.config)?, plan.config.topology.clone());
    let (mut owner, mut responses, mut workers, mut replies) = (vec![], vec![], FxHashMap::default(), vec![]);
    for _ in (thread..plan.callers).step_by(plan.threads) {
        let stream = wire::connect(&identity, topology.addresses(Role::Placement)[0]).await?;
        let (sender, receiver) = wire::link(stream, LIMITS);
        owner.push(sender);
        responses.push(receiver);
    }
    for address in topology.addresses(Role::Worker) {
        let (sender, receiver) = wire::link(wire::connect(&identity, address).await?, LIMITS);
        workers.insert(address, sender);
        replies.push(receiver);
    }
    // The first touch of a page can take long, so the room for the waits is touched beforehand.
    let mut waits_us = vec![1; (plan.seconds * 250_000.0) as usize];
    waits_us.clear();
    let start_us = now_us();
    let counted_us = start_us + micros(RISE_S)..start_us + micros(RISE_S + plan.seconds);
    let (rng, counts) = (SmallRng::seed_from_u64(seed), Counts { waits_us, ..Counts::default() });
    let callers = Callers {
        plan,
        rng,
        owner,
        workers,
        counted_us,
        last_ticket: 0,
        under_way: FxHashMap::default(),
        counts,
    };
    let callers = Rc::new(RefCell::new(callers));

    let mut readers = tokio::task::JoinSet::new();
    responses.into_iter().for_each(|it| _ = readers.spawn_local(read_owner(callers.clone(), it)));
    replies.into_iter().for_each(|it| _ = readers.spawn_local(read_worker(callers.clone(), it)));
    let (mut due_us, mut clients) = (start_us as f64, 0);
    loop {
        if let Some(ended) = readers.try_join_next() {
            ended??;
        }
        {
            let (this, now_us) = (&mut *callers.borrow_mut(), now_us());
            let risen = ((now_us - start_us) as f64 / micros(RISE_S - 1.0) as f64).clamp(0.01, 1.0);
            if now_us >= this.counted_us.end {
                ensure!(now_us < this.counted_us.end + micros(DRAIN_TIMEOUT_S), "some invokes got no answer");
                if this.under_way.is_empty() {
                    return Ok(std::mem::take(&mut this.counts));
                }
            } else {
                match this.plan.pace {
                    Pace::Open { per_s } => {
                        while due_us <= now_us as f64 {
                            let caller = this.rng.random_range(..this.owner.len());
                            this.acquire(caller, due_us as u64);
                            due_us += this.rng.sample::<f64, _>(Exp1) * 1e6 * this.plan.threads as f64
                                / (per_s * risen);
                        }
                    }
                    Pace::Closed { per_caller } => {
                        while (clients as f64) < (per_caller * this.owner.len()) as f64 * risen {
                            this.acquire(clients % this.owner.len(), now_us);
                            clients += 1;
                        }
                    }
                }
            }
        }
        tokio::task::yield_now().await;
        // The kernel often queues a thread that we have just woken on our own core.
        std::thread::yield_now();
    }
}

async fn read_owner(callers: Rc<RefCell<Callers>>, mut responses: Receiver<Response>) -> Result<()> {
    loop {
        match responses.recv().await.context("the owner's link broke")? {
            Response::Granted(_, ticket, grant) => callers.borrow_mut().run(ticket, grant),
            Response::Denied(ticket, Denial::NotNow | Denial::Crowded) => callers.borrow_mut().ask(ticket),
            Response::Denied(ticket, _) => callers.borrow_mut().end(ticket, false),
            _ => {}
        }
    }
}

async fn read_worker(callers: Rc<RefCell<Callers>>, mut replies: Receiver<Reply>) -> Result<()> {
    loop {
        match replies.recv_with_payload().await.context("a worker's link broke")? {
            (Reply::Done(ticket, _), payload) => {
                let token = serde_json::from_slice::<probe::Evidence>(&payload).map(|it| it.token).ok();
                ensure!(token == Some(ticket), "run {ticket} was answered with {payload:?}");
                callers.borrow_mut().end(ticket, true);
            }
            (Reply::Refused(ticket, _), _) => callers.borrow_mut().end(ticket, false),
            (other, _) => bail!("a worker sent {other:?}"),
        }
    }
}

impl Callers {
    fn acquire(&mut self, caller: usize, due_us: u64) {
        self.last_ticket += 1;
        let call = self.rng.sample(&self.plan.popularity);
        self.under_way.insert(self.last_ticket, Invoke { caller, call, due_us });
        self.ask(self.last_ticket);
    }

    fn ask(&mut self, ticket: Ticket) {
        let Invoke { caller, call, .. } = self.under_way[&ticket];
        let acquire = Acquire { ticket, seed: self.rng.random(), ..self.plan.calls[call].0.clone() };
        self.owner[caller].send(&Request::Acquire(PARTITION, acquire));
    }

    fn run(&mut self, ticket: Ticket, Grant { lease, worker, start, timeout_s, .. }: Grant) {
        let Invoke { call, due_us, .. } = self.under_way[&ticket];
        if self.counted_us.contains(&due_us) {
            self.counts.waits_us.push((now_us() - due_us) as u32);
            self.counts.cold += u64::from(start.is_some());
        }
        let sleep_us = micros(self.plan.calls[call].1.draw(&mut self.rng));
        let payload = probe::Request { token: ticket, sleep_us, ..probe::Request::default() }.to_json();
        let budget = Duration::from_secs(timeout_s.into());
        let run = Run {
            ticket,
            lease,
            start,
            budget,
            start_by: lease.end,
            permit_until: None,
            invocation: Invocation::default(),
        };
        self.workers[&worker].send_with_payload(&WorkerRequest::Run(Box::new(run)), &payload.into());
    }

    fn end(&mut self, ticket: Ticket, has_run: bool) {
        let (caller, now_us) = (self.under_way.remove(&ticket).expect("it was under way").caller, now_us());
        if self.counted_us.contains(&now_us) {
            *(if has_run { &mut self.counts.runs } else { &mut self.counts.refused }) += 1;
        }
        if matches!(self.plan.pace, Pace::Closed { .. }) && now_us < self.counted_us.end {
            self.acquire(caller, now_us);
        }
    }
}
