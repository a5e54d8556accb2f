//! The worker role: it runs sandboxes for one or many logical hosts, on one event loop.
//!
//! [`scheduler::Scheduler`] makes every decision about leases, starts and evictions, and `effects` carries them out. An
//! invoke arrives in `links`, is seen through by `run`, and reaches its sandbox by way of a [`backend`].

mod api_relay;
pub mod backend;
mod code;
mod descriptors;
mod effects;
mod following_payloads;
mod frontend_watch;
mod links;
mod memory;
mod outlet;
mod payloads;
mod permits;
mod pids;
mod relayed_connections;
mod run;
mod run_queue;
mod run_samples;
mod runtimes;
mod starts;
mod stopping;
mod upkeep;
mod watchdog;

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::Result;
use backend::{Backend, Real};
use effects::State;
use model::{Node, NodeConfig, Settings};
use protocol::Incarnation;
use run_queue::RunQueues;
use scheduler::{Scheduler, SchedulerConfig};
use watchdog::Watchdog;
use wire::{Identity, now};

/// Serves until it fails or gets SIGTERM. Must be called where [`tokio::task::spawn_local`] works.
pub async fn run(config: NodeConfig) -> Result<()> {
    run_with(config, Real::open).await
}

/// The same, with another kind of sandbox.
pub async fn run_with<B: Backend>(
    config: NodeConfig,
    open: impl FnOnce(&NodeConfig, &Identity) -> Result<B>,
) -> Result<()> {
    let identity = Identity::load(&config)?;
    // Bound first: a second worker of the same name must fail before it clears away the first's sandboxes.
    let listener = wire::Listener::bind(&identity, config.node.address)?;
    let worker = Worker::new(&config.node, &config.settings, open(&config, &identity)?);
    links::serve(worker, &config, &identity, listener).await
}

struct Worker<B: Backend> {
    backend: B,
    state: RefCell<State<B>>,
    run_queues: RunQueues,
    guard: Watchdog,
    stalls: Rc<fairness::Stalls<std::time::Duration>>,
    /// Shares this thread among tenants when invokes come faster than it can pass them on.
    turns: Rc<wire::FairScheduler<model::TenantId>>,
    payloads: payloads::Payloads,
    in_flight: stopping::InFlight,
    tasks: wire::Tasks,
    runs: metrics::Counter,
}

impl<B: Backend> Worker<B> {
    fn new(node: &Node, settings: &Settings, backend: B) -> Rc<Self> {
        let config = SchedulerConfig {
            address: node.address,
            zone: node.zone_id(),
            incarnation: Incarnation(rand::random()),
            hosts: node.hosts.iter().map(|host| host.id).collect(),
            seats_per_host: settings.sandboxes_per_host.min(backend.max_seats_per_host()),
            start_permits: backend.start_permits(),
            cloned_languages: backend.cloned_languages(),
        };
        Rc::new(Self {
            run_queues: RunQueues::new(backend.cores()),
            backend,
            state: RefCell::new(State::new(Scheduler::new(config, now()))),
            guard: Watchdog::default(),
            stalls: sandbox::thread_stalls(),
            turns: wire::FairScheduler::start(),
            payloads: payloads::Payloads::default(),
            in_flight: stopping::InFlight::default(),
            tasks: wire::Tasks::default(),
            runs: metrics::counter!("lanternfish_worker_runs_total"),
        })
    }
}

#[cfg(test)]
mod tests;
