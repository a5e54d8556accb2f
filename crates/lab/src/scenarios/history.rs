//! What counting a run costs, and how soon and how fast the counts are read.
//!
//! The lab counts through a worker's own code, with no sandbox. A tenant's share of the runs falls with its rank, as in
//! Zipf's law. Every tenant's usage must then equal the lab's record.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catalog::{Etcd, Mirror};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Role, Tenant, Version, VersionId};
use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};
use serde_json::Value;

use super::scaled;
use super::versions::{config_of, new_tenant};
use crate::clock;
use crate::cluster::Shape;
use crate::functions::Spec;
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Stream};
use crate::session::{Lab, Options};
use crate::stats;

const TENANTS: usize = 40_000;
const RUNS_PER_S: f64 = 1e6;
const SECONDS: f64 = 60.0;
const MEMORY_MB: u32 = 1024;
const READS: usize = 10;

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let lab = Lab::open(options, Shape { simulated: true, ..Shape::default() }, 1).await?;
    let (busiest, control) = (lab.deploy(Spec::new(Runtime::Native)).await?, config_of(&lab, Role::Control)?);
    let neighbour = lab.deploy(Spec::new(Runtime::Native)).await?;
    let catalog = Mirror::start(&control).await?.catch_up().await?;
    let first =
        catalog.accounts.values().find(|it| it.tenant.name == busiest.tenant).context("it is gone")?;
    let (etcd, mut tenants) = (Etcd::connect(&control).await?, vec![first.tenant.clone()]);
    let others = stream::iter(1..scaled(TENANTS, scale, 2)).map(|_| new_tenant(&etcd)).buffer_unordered(64);
    tenants.extend(others.map_ok(|(tenant, _)| tenant).try_collect::<Vec<_>>().await?);

    let folder = tempfile::tempdir()?;
    let worker = model::NodeConfig { data_dir: folder.path().into(), ..config_of(&lab, Role::Worker)? };
    let _reporter = usage::Reporter::start(&worker)?;
    let control_cpu_s = || lab.cluster.metric(Role::Control, "process_cpu_seconds_total");
    let (cpu_before, from) = (control_cpu_s().await?, wire::unix_s() - 3600);
    let (rate, seconds) = (options.rate.unwrap_or(RUNS_PER_S * scale), lab.stretched(SECONDS));
    let (tenants, rng) = (Arc::<[Tenant]>::from(tenants), SmallRng::from_rng(&mut *lab.rng()));
    let counting = tenants.clone();
    let counted = tokio::task::spawn_blocking(move || count(&counting, rate, seconds, rng));
    let invokes = lab
        .drive("counting", Stream::new(Pace::Closed { clients: 1, seconds }, [Call::to(&neighbour)]))
        .await?;
    lab.report("invoke_p99_ms", stats::added_ms(invokes.all()).percentile(99.0));
    let (record, counting) = counted.await??;
    let runs = record.iter().map(|(runs, _)| runs).sum::<u64>() as f64;
    lab.report("counting_ns_per_run", counting.as_secs_f64() * 1e9 / runs);
    lab.report("reporting_ns_per_run", reporter_cpu_ns()? / runs);
    lab.report("control_ns_per_run", (control_cpu_s().await? - cpu_before) * 1e9 / runs);

    let (ended, range) = (Instant::now(), format!("from={from}&until={}", wire::unix_s() + 3600));
    let expected: HashMap<_, _> =
        tenants.iter().map(|it| it.name.clone()).zip(record.iter().copied()).collect();
    loop {
        let (asked, path) = (Instant::now(), format!("/lanternfish/v1/usage?{range}"));
        let answer = lab.cluster.api.call(&lab.cluster.operator, "GET", &path, Value::Null).await?;
        let describe = |it: &Value| {
            let ms = (it["gb_seconds"].as_f64()? * 1e3).round() as u64;
            Some((it["tenant"].as_str()?.to_owned(), (it["invokes"].as_u64()?, ms)))
        };
        let found: HashMap<_, _> =
            answer["tenants"].as_array().into_iter().flatten().filter_map(describe).collect();
        if expected.iter().all(|(tenant, counts)| found.get(tenant) == Some(counts)) {
            lab.report("usage_ms", asked.elapsed().as_secs_f64() * 1e3);
            break;
        }
        ensure!(ended.elapsed().as_secs() < 60, "usage differs from the record of the runs");
        clock::sleep(1.0).await;
    }
    lab.report("exact_after_s", ended.elapsed().as_secs_f64());
    lab.report(
        "control_memory_mb",
        lab.cluster.metric(Role::Control, "process_resident_memory_bytes").await? / 1e6,
    );

    let mut slowest = Duration::ZERO;
    for _ in 0..READS {
        let (asked, path) = (Instant::now(), format!("/lanternfish/v1/history?{range}&period=60"));
        let answer = lab.cluster.api.call(&busiest.keys, "GET", &path, Value::Null).await?;
        ensure!(
            answer["total"]["invokes"] == record[0].0,
            "the busiest tenant's history differs from its usage"
        );
        slowest = slowest.max(asked.elapsed());
    }
    lab.report("history_max_ms", slowest.as_secs_f64() * 1e3);
    Ok(lab)
}

/// Gives each tenant's runs and their milliseconds, and the CPU time that counting took.
fn count(
    tenants: &[Tenant],
    rate: f64,
    seconds: f64,
    mut rng: SmallRng,
) -> Result<(Vec<(u64, u64)>, Duration)> {
    let version = |tenant: &Tenant| Version {
        id: VersionId(rand::random()),
        tenant: tenant.id,
        log: tenant.log,
        function_name: "checkout".into(),
        memory_mb: MEMORY_MB,
        ..Version::default()
    };
    let (versions, live) = (Vec::from_iter(tenants.iter().map(version)), "live".into());
    let (ranks, run_ms) = (Zipf::new(tenants.len() as f64, 1.0)?, LogNormal::new(50_f64.ln(), 1.5)?);
    let (began, mut record, mut counting) = (Instant::now(), vec![(0, 0); tenants.len()], Duration::ZERO);
    for step in 1..=(seconds * 100.0) as u32 {
        let draw = |_| (ranks.sample(&mut rng) as usize - 1, run_ms.sample(&mut rng).min(900e3) as u64);
        let (runs, before) =
            (Vec::from_iter((0..(rate / 100.0).ceil() as usize).map(draw)), fairness::thread_cpu_time());
        for &(tenant, ms) in &runs {
            let duration = Duration::from_millis(ms);
            let run = usage::Run { duration, billed: duration, is_error: false, is_cold: false };
            usage::count_run(&versions[tenant], Some(&live), run);
        }
        counting += fairness::thread_cpu_time() - before;
        runs.iter().for_each(|&(tenant, ms)| record[tenant] = (record[tenant].0 + 1, record[tenant].1 + ms));
        std::thread::sleep((Duration::from_millis(10) * step).saturating_sub(began.elapsed()));
    }
    Ok((record, counting))
}

fn reporter_cpu_ns() -> Result<f64> {
    for thread in std::fs::read_dir("/proc/self/task")? {
        let read = |name| std::fs::read_to_string(thread.as_ref().ok()?.path().join(name)).ok();
        if read("comm").as_deref() == Some("usage\n") {
            return read("schedstat")
                .and_then(|it| it.split(' ').next()?.parse().ok())
                .context("it has no CPU time");
        }
    }
    anyhow::bail!("the reporter's thread is gone")
}
