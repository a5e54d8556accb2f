//! The placement role: sockets, etcd and a clock around [`lease::Placement`], which makes every decision.
//!
//! The main thread has the state machine, and never waits while it holds it. Most of a lease's cost is socket calls, so in a
//! large cluster the links to callers and workers are dealt out to `threads`, which trade batches with it.

mod balancing;
mod catch_up;
mod gauges;
mod links;
mod live_workers;
mod machines;
mod mailbox;
mod node;
mod routes;
mod sessions;
mod threads;
mod tuning;
mod watches;

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use balancing::Balancing;
use catalog::Mirror;
use lease::time::OWNER_TICK;
use model::{NodeConfig, READY_GAUGE, Role};
use node::Node;
use threads::LinkThreads;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_local;
use tokio::time::{MissedTickBehavior, interval};
use wire::{BusyPoller, Identity, Listener};

pub async fn run(config: NodeConfig) -> anyhow::Result<()> {
    let identity = Identity::load(&config)?;
    let mirror = Mirror::start(&config).await?;
    mirror.until_version_is_spoken(&config).await?;
    let mut changes = mirror.subscribe();
    let (inbox, poller) = (Arc::default(), BusyPoller::start(tuning::MIN_POLLED_MESSAGES_PER_S));
    let thread_count = threads::count(&config);
    let (link_threads, routes) = LinkThreads::start(&config, thread_count, &inbox, &poller)?;
    let catalog = changes.borrow_and_update().clone();
    let node = Node::new(&config, catalog, mirror.writer(&config).await?, routes)?;
    spawn_local(node.clone().decide(inbox, poller.clone(), thread_count == 0));
    machines::note_listed(&config.topology);
    let mut listener = Listener::bind(&identity, config.node.address)?;
    spawn_local(gauges::publish(node.clone(), config.topology.partitions));
    spawn_local(watches::keep(node.clone()));
    let balancing = Balancing::start(node.clone(), mirror.clone(), &config.topology, &identity);
    metrics::gauge!(READY_GAUGE).set(1);

    let _requests_may_always_come = poller.expect_message();
    let topology = Rc::new(config.topology);
    let mut ticks = interval(OWNER_TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut terminate = signal(SignalKind::terminate())?;
    let mut stopped = pin!(async {
        terminate.recv().await;
        tracing::info!("stopping, once other nodes own this one's partitions");
        metrics::gauge!(READY_GAUGE).set(0);
        balancing.hand_everything_over().await;
    });
    loop {
        tokio::select! {
            () = &mut stopped => return Ok(()),
            _ = ticks.tick() => {
                balancing.tick();
                node.tick(topology.partitions).await;
            }
            changed = changes.changed() => {
                changed.context("the mirror of etcd stopped")?;
                let catalog = changes.borrow_and_update().clone();
                node.observe(catalog);
            }
            (role, stream) = listener.accept() => {
                machines::note_peer(&stream);
                match role {
                    Role::Worker | Role::Frontend | Role::Dispatcher => link_threads.deal(stream),
                    Role::Control => _ = spawn_local(sessions::control(node.clone(), stream)),
                    Role::Placement => _ = spawn_local(balancing.clone().listen(topology.clone(), stream)),
                    Role::Etcd | Role::Nats => {}
                }
            }
        }
    }
}
