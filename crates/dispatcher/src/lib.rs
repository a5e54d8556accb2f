//! The dispatcher runs queued events through the same leases and limits as synchronous invokes.
//!
//! Dispatchers divide the queue's shards among themselves ([`claims`]). For each shard that it holds, a
//! dispatcher has a [`processor`]: a [`ledger`] of the unfinished events, fed by one [`replica_sync`] for each
//! server, and a [`schedule`] that says whose [`attempt`] comes next. All of it is rebuilt from the log,
//! so any dispatcher may die at any time. If two hold a shard at once, an event may run twice; none is
//! lost. The shard's [`ticker`] adds the events that its tenants' schedules call for, and its
//! [`mappings::Pollers`] run the messages of their queues and topics.

mod attempt;
pub mod backup;
mod bodies;
mod claims;
mod connectivity;
mod dead_letters;
mod destination;
mod ledger;
mod policy;
mod processor;
mod record_quota;
mod replica_sync;
mod schedule;
mod ticker;
mod trigger_notes;
mod tuning;
mod write_rates;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Instant;

use catalog::{Etcd, Mirror};
use claims::{Claims, Stance};
use event_log::{BacklogLimits, Bus, EventQueue, Heartbeat, Replicas, Shard};
use futures::StreamExt;
use invoker::Invoker;
use model::NodeConfig;
use processor::ShardProcessor;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::MissedTickBehavior;

/// What all of a dispatcher's processors share.
struct Services {
    config: NodeConfig,
    mirror: Mirror,
    etcd: Etcd,
    invoker: Invoker,
    replicas: Replicas,
    bus: Bus,
    queue: EventQueue,
    reaches_etcd: Cell<bool>,
}

pub async fn run(config: NodeConfig) -> anyhow::Result<()> {
    let mirror = Mirror::start(&config).await?;
    mirror.until_version_is_spoken(&config).await?;
    let services = Rc::new(Services {
        etcd: mirror.writer(&config).await?,
        mirror,
        invoker: Invoker::new(&config, &wire::Identity::load(&config)?),
        replicas: Replicas::connect(&config)?,
        // Connections of its own, so that heartbeats never wait behind a log that is being read.
        bus: Bus::connect(&config)?,
        queue: EventQueue::connect(&config)?,
        reaches_etcd: Cell::new(true),
        config,
    });
    let mut etcd_probes = pin!(connectivity::probe_etcd(&services.mirror, &services.reaches_etcd));
    let mut claims = Claims::new(services.config.node.name.clone());
    let mut processors = BTreeMap::new();
    let mut heartbeats = services.bus.heartbeats();
    let mut ticks = tokio::time::interval(claims::HEARTBEAT);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut terminate = signal(SignalKind::terminate())?;
    loop {
        tokio::select! {
            biased;
            _ = terminate.recv() => break,
            _ = ticks.tick() => {
                let now = Instant::now();
                claims.review(now);
                follow_claims(&claims, &mut processors, &services, now);
                announce(&mut claims, &processors, &services);
                metrics::gauge!(model::READY_GAUGE).set(u8::from(claims.takes_part(now)));
                metrics::gauge!("lanternfish_dispatcher_standing_by").set(u8::from(claims.is_standing_by()));
                let fewest = Shard::all().map(|shard| claims.whole_replicas(shard)).min();
                metrics::gauge!("lanternfish_event_fewest_whole_replicas").set(fewest.unwrap_or(0));
            }
            Some(heartbeat) = heartbeats.next() => claims.heard(heartbeat, Instant::now()),
            () = &mut etcd_probes => {}
        }
    }
    usage::hurry();
    tracing::info!("stopping, once every run has ended and been noted");
    processors.values().for_each(|processor| processor.work_until(Instant::now()));
    let claimed: Vec<_> = Shard::all().filter(|&shard| claims.stance(shard) != Stance::Away).collect();
    let stopped_at = Instant::now();
    while !processors.values().all(|processor| processor.is_closed() || processor.is_settled()) {
        // The claims are kept until the log tells of every run.
        let shards = claimed.iter().filter(|_| stopped_at.elapsed() < claims::LAPSE);
        services.bus.announce(&Heartbeat {
            name: services.config.node.name.clone(),
            shards: shards.map(|&shard| (shard, None)).collect(),
            standing_by: true,
            ..finishing(&processors)
        });
        ticks.tick().await;
    }
    Ok(())
}

fn follow_claims(
    claims: &Claims,
    processors: &mut BTreeMap<Shard, Rc<ShardProcessor>>,
    services: &Rc<Services>,
    now: Instant,
) {
    processors.retain(|_, processor| !processor.is_closed());
    for shard in Shard::all() {
        let holds = claims.stance(shard) == Stance::Holding;
        let follows = claims.should_follow(shard, processors.get(&shard).is_some_and(|it| it.is_follower()));
        if holds || follows {
            let processor =
                processors.entry(shard).or_insert_with(|| ShardProcessor::open(shard, services.clone()));
            if holds && !processor.is_working() && !claims.is_handed_over(shard) {
                processor.pollers.expect_orphaned_runs();
            }
            processor.pollers.set_lanes_elsewhere(claims.others().flat_map(|it| &it.finishing_lanes));
            let runs = claims.others().flat_map(|it| &it.finishing_runs).copied();
            processor.shared_runs().set_elsewhere(runs.filter(|(tenant, _)| Shard::of(*tenant) == shard));
        }
        match processors.get(&shard) {
            Some(processor) if holds => processor.hold_until(now + claims::LAPSE, claims.starts_until()),
            Some(processor) if follows && processor.is_follower() => processor.keep_open(),
            Some(processor) => processor.work_until(now),
            None => {}
        }
    }
}

/// The part of a heartbeat that says what is still running in the shards that have been given up.
fn finishing(processors: &BTreeMap<Shard, Rc<ShardProcessor>>) -> Heartbeat {
    let given_up = || processors.values().filter(|processor| !processor.is_working());
    Heartbeat {
        finishing_lanes: given_up().flat_map(|processor| processor.pollers.lanes()).collect(),
        finishing_runs: given_up().flat_map(|processor| processor.shared_runs().counts()).collect(),
        ..Heartbeat::default()
    }
}

fn announce(claims: &mut Claims, processors: &BTreeMap<Shard, Rc<ShardProcessor>>, services: &Services) {
    let large = BacklogLimits::new(&services.config.settings).reported_over();
    let backlogs = |shard| processors.get(&shard)?.ledger.borrow().backlogs_over(large);
    let claimed = Shard::all().filter(|&shard| claims.stance(shard) != Stance::Away);
    let shards = claimed.map(|shard| (shard, backlogs(shard))).collect();
    let working = processors.values().filter(|processor| processor.is_working());
    let whole = working.clone().map(|it| (it.shard, it.ledger.borrow().whole_replicas(Instant::now()) as u8));
    let depths = working.map(|processor| (processor.shard, processor.ledger.borrow().depth())).collect();
    let followed = Vec::from_iter(processors.values().filter(|it| it.is_warm()).map(|it| it.shard));
    metrics::gauge!("lanternfish_dispatcher_shards_followed").set(followed.len() as f64);
    let heartbeat = Heartbeat {
        name: services.config.node.name.clone(),
        shards,
        depths,
        followed,
        connectivity: connectivity::measure(&services.invoker, services.reaches_etcd.get()),
        standing_by: claims.is_standing_by(),
        whole_replicas: whole.collect(),
        write_debts: processors
            .values()
            .flat_map(|it| it.write_rates.borrow_mut().debts(Instant::now()))
            .collect(),
        ..finishing(processors)
    };
    if !services.bus.announce(&heartbeat) {
        claims.lapse();
    }
}
