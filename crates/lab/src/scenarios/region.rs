//! The whole region: every host full, skewed traffic from every tenant, and deploys going on throughout.

use std::ops::Range;

use anyhow::{Context, Result};
use lease::message::HostStatus;
use model::Role;
use rand::Rng;

use super::scaled;
use crate::{
    clock::{self, now_us},
    cluster::Shape,
    cpu,
    faults::Fault,
    functions::{Function, Limit, Spec},
    handlers::Runtime,
    histogram::Histogram,
    load::{Call, Load, Pace, Spread, Stream},
    record::Entry,
    session::{Invokes, Lab, Options, Start},
    stats, traces,
};

// At scale 1.
const TENANTS: usize = 40_000;
const PARTITIONS: usize = 10;
const HOSTS: usize = 3_000;
const SALE: usize = 20_000;
const DEPLOYS_PER_S: f64 = 10.0;

const CELL_PER_S: f64 = 100_000.0;
const MEAN_RUN_S: f64 = 0.3;
const LONGEST_RUN_S: f64 = 5.0;
/// Prime to the trace's 500 rows, so that functions of every popularity are redeployed.
const ALIASED_EVERY: usize = 21;
/// Open-loop loads rise for this long, and what they find while rising is not counted.
const RISE_S: f64 = 5.0;
/// The share of its closed-loop peak at which the cluster is held, unless a rate is given.
const HELD_SHARE: f64 = 0.85;
const LEASES: &str = "lanternfish_warm_lease_seconds";

struct Region {
    lab: Lab,
    scale: f64,
    functions: Vec<Function>,
    traffic: Vec<Call>,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let (hosts, partitions) = (scaled(HOSTS, scale, 6), scaled(PARTITIONS, scale, 1));
    // On one machine, fewer and busier processes share more of their system calls.
    let shape = Shape {
        simulated: true,
        partitions,
        placements: 4,
        frontend_threads: 7,
        dispatchers: 1,
        workers: 6,
        hosts_per_worker: hosts.div_ceil(6),
        ..Shape::default()
    };
    let region = Region::settle(Lab::open(options, shape, 8).await?, scale).await?;
    let rate = match options.rate {
        Some(rate) => rate,
        None => HELD_SHARE * region.peak("peak_per_s", region.traffic.clone(), 1e6 * scale.max(0.02)).await?,
    };
    if region.lab.wants("region") {
        region.hold(rate).await?;
    }
    if region.lab.wants("cell") {
        region.one_cell(CELL_PER_S.min(rate)).await?;
    }
    // Only on request, since tenants stay watched for minutes and the later cases would have to bear it.
    if options.cases.iter().any(|case| case == "consoles") {
        region.consoles(rate).await?;
    }
    if region.lab.wants("sale") {
        region.turmoil(rate).await?;
    }
    if region.lab.wants("restarts") && region.lab.cluster.is_local()? {
        region.restarts(rate / 10.0).await?;
    }
    Ok(region.lab)
}

impl Region {
    /// Deploys a function for each tenant, and fills every seat.
    async fn settle(lab: Lab, scale: f64) -> Result<Self> {
        let placement_bytes =
            async || lab.cluster.metric(Role::Placement, "process_resident_memory_bytes").await;
        let empty_bytes = placement_bytes().await?;
        let partitions = lab.cluster.partitions().await?.len() as u16;
        let spec = |index| Spec {
            limit: Limit::Tenant(50_000),
            aliased: index % ALIASED_EVERY == 0,
            partition: Some(lab.rng().random_range(0..partitions)),
            ..Spec::new(Runtime::Native)
        };
        let functions = lab.deploy_all((0..scaled(TENANTS, scale, 20)).map(spec)).await?;
        let catalog_bytes = placement_bytes().await? - empty_bytes;

        let seats = total(&lab, |host| host.seats).await? as usize;
        let each = seats.div_ceil(functions.len());
        let calls =
            functions.iter().flat_map(|function| vec![Call::to(function).lasting(Spread::fixed(1.0)); each]);
        // Real sandboxes start far more slowly than timers do.
        let clients = (seats / if lab.simulated { 12 } else { 40 }).max(2 * each);
        lab.drive("filling the hosts", Stream::new(Pace::Sweep { clients, pause_s: 0.0 }, calls)).await?;
        let resident = total(&lab, |host| host.resident).await?;
        lab.report("tenants", functions.len() as f64);
        lab.report("hosts", total(&lab, |_| 1).await?);
        lab.report("placement_bytes_per_resident", (placement_bytes().await? - catalog_bytes) / resident);
        lab.report(
            "placement_catalog_mb",
            catalog_bytes / lab.cluster.with_role(Role::Placement)?.len() as f64 / 1e6,
        );

        let mut traffic = traces::skewed_calls(&functions, LONGEST_RUN_S, &mut *lab.rng());
        traces::stretch_runs(&mut traffic, MEAN_RUN_S, &mut *lab.rng());
        Ok(Self { lab, scale, functions, traffic })
    }

    /// What closed loops get out of the cluster, when there are enough of them for `most_per_s`.
    async fn peak(&self, metric: &str, traffic: Vec<Call>, most_per_s: f64) -> Result<f64> {
        // They join in waves: all at once, they would measure a stampede.
        const WAVES: usize = 20;
        let (seconds, clients) = (2.0 * RISE_S, (most_per_s * MEAN_RUN_S) as usize / WAVES);
        let wave = |number| {
            let after_s = RISE_S * number as f64 / WAVES as f64;
            Stream::new(Pace::Closed { clients, seconds: seconds - after_s }, traffic.clone()).after(after_s)
        };
        let invokes = self.lab.drive("finding the peak", Load::of((0..WAVES).map(wave))).await?;
        let per_s = successes_per_s(&invokes, RISE_S + 1.0..seconds);
        self.lab.report(metric, per_s);
        Ok(per_s)
    }

    async fn hold(&self, rate: f64) -> Result<()> {
        let lab = &self.lab;
        let held = RISE_S..RISE_S + lab.stretched(60.0);
        let (invokes, cost) = lab
            .drive_while("the region", rising(rate, held.end, self.traffic.clone()), async |start| {
                tokio::join!(self.cost(start, held.clone()), self.redeploy(start, held.end)).0
            })
            .await?;
        let per_s = successes_per_s(&invokes, held.clone());
        let successes = per_s * (held.end - held.start);
        let theirs = invokes.due(held);
        let waits = stats::added_ms(theirs.clone().filter(|entry| !entry.was_cold()));
        lab.report("invokes_per_s", per_s);
        lab.report("resident", total(lab, |host| host.resident).await?);
        lab.report("cpu_us", cost.cluster_us / successes);
        lab.report("generator_cpu_us", cost.lab_us / successes);
        for (role, used_us) in cost.roles_us {
            lab.report(&format!("{role}_cpu_us"), used_us / successes);
        }
        lab.report("region_lease_p99_us", cost.leases.percentile(99.0) * 1e6);
        lab.report("region_added_p50_ms", waits.percentile(50.0));
        lab.report("region_added_p99_ms", waits.percentile(99.0));
        lab.report(
            "mean_run_ms",
            theirs.clone().map(|entry| f64::from(entry.meant_us)).sum::<f64>() / successes / 1e3,
        );
        lab.report("cold_share", stats::share(theirs.clone(), Entry::was_cold));
        lab.report("failed_share", stats::share(theirs, |entry| !entry.succeeded()));
        Ok(())
    }

    /// One partition at its full rate, with CPU to spare, and then as fast as it will go.
    async fn one_cell(&self, rate: f64) -> Result<()> {
        let lab = &self.lab;
        let in_cell = |(function, _): &(&Function, _)| function.spec.partition == Some(0);
        let traffic: Vec<Call> =
            self.functions.iter().zip(self.traffic.clone()).filter(in_cell).map(|(_, call)| call).collect();
        let held = RISE_S + 2.0..RISE_S + 2.0 + lab.stretched(10.0);
        let (invokes, cost) = lab
            .drive_while("one partition", rising(rate, held.end, traffic.clone()), async |start| {
                self.cost(start, held.clone()).await
            })
            .await?;
        let waits = stats::added_ms(invokes.due(held.clone()).filter(|entry| !entry.was_cold()));
        lab.report("cell_per_s", successes_per_s(&invokes, held));
        lab.report("lease_p50_us", cost.leases.percentile(50.0) * 1e6);
        lab.report("lease_p99_us", cost.leases.percentile(99.0) * 1e6);
        lab.report("added_p50_ms", waits.percentile(50.0));
        lab.report("added_p99_ms", waits.percentile(99.0));

        // With brief runs it is the leases that run out first, not the seats.
        let brief = traffic.into_iter().map(|call| call.lasting(Spread::fixed(0.002))).collect();
        self.peak("cell_peak_per_s", brief, rate / 2.0).await.map(drop)
    }

    /// The same traffic twice: unwatched, and with a console open for each of the busiest tenants.
    async fn consoles(&self, rate: f64) -> Result<()> {
        const CONSOLES: usize = 500;
        let lab = &self.lab;
        let mut busiest: Vec<_> = self.functions.iter().zip(&self.traffic).collect();
        busiest.sort_by(|(_, a), (_, b)| b.weight.total_cmp(&a.weight));
        let held = RISE_S + 2.0..RISE_S + 2.0 + lab.stretched(20.0);
        let watch = async |start: Start, offset_s: f64, function: &Function| {
            let mut since = 0;
            for second in 0..held.end as u32 {
                start.at(f64::from(second) + offset_s).await;
                let path = format!("/lanternfish/v1/figures?since={since}");
                let figures =
                    lab.cluster.api.call(&function.keys, "GET", &path, serde_json::Value::Null).await?;
                since = serde_json::from_value::<model::Figures>(figures)?.counted_until - 4;
            }
            anyhow::Ok(())
        };
        for (case, count) in [("unwatched", 0), ("watched", CONSOLES)] {
            let script = async |start| {
                let watched = busiest.iter().take(count).zip(0..);
                let polls = watched.map(|((it, _), place)| watch(start, f64::from(place) / count as f64, it));
                tokio::try_join!(self.cost(start, held.clone()), futures::future::try_join_all(polls))
            };
            let load = rising(rate, held.end, self.traffic.clone());
            let (invokes, (cost, _)) = lab.drive_while(case, load, script).await?;
            let successes = successes_per_s(&invokes, held.clone()) * (held.end - held.start);
            lab.report(&format!("{case}_lease_p50_us"), cost.leases.percentile(50.0) * 1e6);
            for (role, used_us) in cost.roles_us {
                lab.report(&format!("{case}_{role}_cpu_us"), used_us / successes);
            }
        }
        Ok(())
    }

    /// A sale on top, and at its peak the loss of a worker and then of the sale's owner. On other machines
    /// the lab can inject nothing, so it says when to.
    async fn turmoil(&self, rate: f64) -> Result<()> {
        let lab = &self.lab;
        let peak = scaled(SALE, self.scale, 50) as f64;
        let limit = Limit::Reserved(2 * peak as u32);
        let checkout = lab.deploy(Spec { limit, partition: Some(0), ..Spec::new(Runtime::Native) }).await?;
        let ramp = RISE_S + 2.0..RISE_S + 12.0;
        // The faults wait until the ramp's runs have ended, so that its figure is its own.
        let (worker_s, owner_s, end_s) = (ramp.end + 8.0, ramp.end + 13.0, ramp.end + 20.0);
        let buyer = Call::to(&checkout).lasting(Spread::with_mean(1.0, 0.8, 8.0));
        let sale = Stream::new(Pace::Open(vec![(ramp.start, 0.0), (ramp.end, peak), (end_s, peak)]), [buyer]);
        let (worker, owner) =
            (lab.cluster.names(&[Role::Worker])?.pop().context("no worker")?, lab.cluster.owner(0).await?);

        let load = Load::of([rising(rate - peak, end_s, self.traffic.clone()), sale]);
        let (invokes, faults) = lab
            .drive_while("a sale, and faults", load, async |start| {
                let mut faults = Vec::new();
                for (at_s, victim) in [(worker_s, worker), (owner_s, owner)] {
                    start.at(at_s).await;
                    if lab.cluster.is_local()? {
                        faults.push(lab.inject(Fault::Kill(victim)).await?);
                    } else {
                        lab.progress.say(&format!("Now is the time to kill {victim}."));
                        lab.record()
                            .faults
                            .push(crate::record::Fault { during_us: now_us()..u64::MAX, endpoint: None });
                    }
                }
                Ok(faults)
            })
            .await?;
        lab.heal_all(faults).await?;

        let buyers = invokes.due(ramp).filter(|entry| entry.function == checkout.index);
        lab.report("sale_p99_ms", stats::added_ms(buyers).percentile(99.0));
        let failed = |seconds| invokes.due(seconds).filter(|entry| !entry.succeeded()).count() as f64;
        let slowest = |seconds| {
            stats::added_ms(invokes.due(seconds).filter(|entry| entry.succeeded())).percentile(100.0)
        };
        lab.report("worker_lost_failed", failed(0.0..owner_s - 1.0));
        lab.report("owner_lost_failed", failed(owner_s - 1.0..end_s));
        lab.report("owner_lost_longest_wait_ms", slowest(owner_s - 1.0..end_s));
        lab.report("after_faults_per_s", successes_per_s(&invokes, end_s - 3.0..end_s));
        Ok(())
    }

    /// Under load: a new front-end, then all workers reconnecting at once, then all restarting at once.
    async fn restarts(&self, rate: f64) -> Result<()> {
        const CASE_S: f64 = 7.0;
        let lab = &self.lab;
        lab.cluster.until_serving().await?;
        let (workers, frontends) =
            (lab.cluster.names(&[Role::Worker])?, lab.cluster.names(&[Role::Frontend])?);
        // A pause this long breaks every link to placement.
        let cases = [
            ("new_frontend", vec![Fault::Kill(frontends[0].clone())], 0.0),
            ("workers_reconnect", workers.iter().cloned().map(Fault::Pause).collect(), 2.5),
            ("workers_restart", workers.into_iter().map(Fault::Kill).collect(), 0.0),
        ];
        let end_s = RISE_S + CASE_S * cases.len() as f64;
        let (invokes, ()) = lab
            .drive_while("restarts", rising(rate, end_s, self.traffic.clone()), async |start| {
                for ((case, faults, lasting_s), number) in cases.into_iter().zip(0..) {
                    start.at(RISE_S + CASE_S * f64::from(number)).await;
                    let faults = lab.inject_all(faults).await?;
                    clock::sleep(lasting_s).await;
                    let healed_us = now_us();
                    lab.heal_all(faults).await?;
                    lab.cluster.until_serving().await?;
                    lab.report(&format!("{case}_ms"), (now_us() - healed_us) as f64 / 1e3);
                }
                Ok(())
            })
            .await?;
        lab.report(
            "after_restarts_failed_share",
            stats::share(invokes.due(end_s - 2.0..end_s), |entry| !entry.succeeded()),
        );
        Ok(())
    }

    /// Moves aliases to new code until `end_s`.
    async fn redeploy(&self, start: Start, end_s: f64) {
        const AT_ONCE: usize = 4;
        let aliased: Vec<_> = self.functions.iter().filter(|function| function.spec.aliased).collect();
        let pause_s = AT_ONCE as f64 / (DEPLOYS_PER_S * self.scale).max(1.0);
        let deployer = async |own: &[&Function]| {
            let mut deploys = Vec::new();
            while now_us() < start.plus_us(end_s) {
                let function = own[self.lab.rng().random_range(..own.len())];
                let deploy =
                    async { self.lab.move_alias(function, &self.lab.publish(function).await?).await };
                deploys.push(deploy.await.is_ok());
                start.at(end_s.min(pause_s * deploys.len() as f64)).await;
            }
            deploys
        };
        let deployers = aliased.chunks(aliased.len().div_ceil(AT_ONCE)).map(deployer);
        let deploys = futures::future::join_all(deployers).await.concat();
        self.lab.report("deploys", deploys.len() as f64);
        self.lab.report("deploys_failed_share", stats::share(deploys.iter(), |succeeded| !succeeded));
    }

    async fn cost(&self, start: Start, seconds: Range<f64>) -> Result<Cost> {
        start.at(seconds.start).await;
        let before = Cost::so_far(&self.lab).await?;
        start.at(seconds.end).await;
        Ok(Cost::so_far(&self.lab).await?.since(before))
    }
}

struct Cost {
    cluster_us: f64,
    lab_us: f64,
    /// From the nodes' own metrics, so they are known for other machines too, but leave out sandboxes.
    roles_us: Vec<(Role, f64)>,
    leases: Histogram,
}

impl Cost {
    async fn so_far(lab: &Lab) -> Result<Self> {
        let (cluster_us, lab_us) = (lab.cluster.cpu_us()?, cpu::of_lab_us());
        let mut roles_us = Vec::new();
        for role in [Role::Frontend, Role::Placement, Role::Worker] {
            roles_us.push((role, lab.cluster.metric(role, "process_cpu_seconds_total").await? * 1e6));
        }
        Ok(Self {
            cluster_us,
            lab_us,
            roles_us,
            leases: lab.cluster.histogram(Role::Frontend, LEASES).await?,
        })
    }

    fn since(self, before: Self) -> Self {
        let roles = self.roles_us.into_iter().zip(before.roles_us);
        Self {
            cluster_us: self.cluster_us - before.cluster_us,
            lab_us: self.lab_us - before.lab_us,
            roles_us: roles.map(|((role, after_us), (_, before_us))| (role, after_us - before_us)).collect(),
            leases: self.leases.since(&before.leases),
        }
    }
}

fn rising(per_s: f64, end_s: f64, traffic: Vec<Call>) -> Stream {
    Stream::new(Pace::Open(vec![(0.0, 0.0), (RISE_S - 1.0, per_s), (end_s, per_s)]), traffic)
}

/// By the time of their answers, so that a growing backlog does not pass for throughput.
fn successes_per_s(invokes: &Invokes, seconds: Range<f64>) -> f64 {
    let window = invokes.start.plus_us(seconds.start)..invokes.start.plus_us(seconds.end);
    let answered = invokes.all().filter(|entry| entry.succeeded() && window.contains(&entry.answered_us()));
    answered.count() as f64 / (seconds.end - seconds.start)
}

async fn total(lab: &Lab, of: fn(&HostStatus) -> u32) -> Result<f64> {
    let cells = lab.cluster.partitions().await?.into_iter().filter_map(|partition| partition.live);
    Ok(cells.flat_map(|cell| cell.hosts).map(|host| f64::from(of(&host))).sum())
}
