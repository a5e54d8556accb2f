//! The worker role: it runs sandboxes for one or many logical hosts, on one event loop.
//!
//! [`lease::Host`] makes every decision about a lease, and this crate carries it out. An invoke arrives in
//! `links`, is seen through by `run`, and reaches its sandbox by way of a `backend`.

mod backend;
mod code;
mod cold;
mod guard;
mod hosts;
mod links;
mod run;
mod seat;
mod stopping;
mod upkeep;
mod waiting;

use std::cell::Cell;
use std::rc::{Rc, Weak};

use anyhow::Result;
use backend::{Backend, Real, Simulated};
use guard::Guard;
use hosts::Hosts;
use model::{Node, NodeConfig, Settings};
use seat::{Occupant, Start};
use waiting::Waiting;
use wire::now;

/// Serves until it fails or gets SIGTERM. Must be called where [`tokio::task::spawn_local`] works.
pub async fn run(config: NodeConfig) -> Result<()> {
    let identity = wire::Identity::load(&config)?;
    // Bound first: a second worker of the same name must fail before it clears away the first's sandboxes.
    let listener = wire::Listener::bind(&identity, config.node.address)?;
    let NodeConfig { node, settings, .. } = &config;
    metrics::gauge!("lanternfish_simulated_sandboxes").set(u8::from(settings.simulated_sandboxes));
    if settings.simulated_sandboxes {
        links::serve(Worker::new(node, settings, Simulated::new()?), &config, &identity, listener).await
    } else {
        let backend = Real::open(&config, &identity)?;
        links::serve(Worker::new(node, settings, backend), &config, &identity, listener).await
    }
}

struct Worker<B: Backend> {
    backend: B,
    hosts: Hosts<B::Sandbox>,
    waiting: Waiting<B::Sandbox>,
    guard: Guard,
    /// False while memory is short and no idle sandbox is left to evict.
    has_room: Cell<bool>,
    owed: stopping::Owed,
    tasks: wire::Tasks,
    runs: metrics::Counter,
}

impl<B: Backend> Worker<B> {
    fn new(node: &Node, settings: &Settings, backend: B) -> Rc<Self> {
        Rc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let starter = move |host, seat, serial, version| {
                metrics::counter!("lanternfish_sandboxes_started_ahead_total").increment(1);
                let worker = this.upgrade()?;
                let ended = move |is_ready| worker.hosts.prepared(host, seat, serial, is_ready);
                Some(Occupant::Starting(Start::begin(this.upgrade()?, version, None, ended)))
            };
            let hosts = Hosts::new(node, settings.sandboxes_per_host, Box::new(starter));
            let runs = metrics::counter!("lanternfish_worker_runs_total");
            let (guard, owed, tasks) = Default::default();
            Self {
                backend,
                hosts,
                waiting: Waiting::new(),
                guard,
                has_room: Cell::new(true),
                owed,
                tasks,
                runs,
            }
        })
    }
}

#[cfg(test)]
mod tests;
