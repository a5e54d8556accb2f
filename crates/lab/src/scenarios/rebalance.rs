//! A busy tenant is moved to another partition, and then half of that partition's hosts are moved away.

use anyhow::{Context, Result};
use model::Role;

use super::scaled;
use crate::clock::now_us;
use crate::cluster::Shape;
use crate::functions::{Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Spread, Stream};
use crate::session::{Lab, Options};
use crate::stats;

// At scale 1.
const HOSTS_PER_PARTITION: usize = 300;
const CONCURRENCY: usize = 20_000;

const WORKERS: usize = 6;
const RUN_S: f64 = 1.0;
const MOVE_AT_S: f64 = 6.0;
const CASE_S: f64 = 12.0;

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let hosts = scaled(HOSTS_PER_PARTITION, scale, WORKERS);
    let shape = Shape {
        simulated: true,
        partitions: 2,
        workers: WORKERS,
        hosts_per_worker: 2 * hosts.div_ceil(WORKERS),
        ..Shape::default()
    };
    let lab = Lab::open(options, shape, scaled(2, scale, 1)).await?;

    let runs = scaled(CONCURRENCY, scale, 20);
    let per_s = runs as f64 / RUN_S;
    let ramp = Pace::Open(vec![(0.0, 0.0), (MOVE_AT_S / 2.0, per_s), (CASE_S, per_s)]);
    let closed_loops = Pace::Closed { clients: runs, seconds: CASE_S };
    let tenant = |name: &str| format!("1 --tenant {name}");
    move_under_load(&lab, "tenant", ramp.clone(), 2 * runs, tenant).await?;
    move_under_load(&lab, "tenant_at_limit", closed_loops, runs, tenant).await?;

    let owned = lab.cluster.partitions().await?.swap_remove(0).live.context("no owner")?.hosts;
    let half: Vec<_> = owned.iter().step_by(2).map(|host| format!("--host {}", host.host)).collect();
    move_under_load(&lab, "hosts", ramp, 2 * runs, |_| format!("1 {}", half.join(" "))).await?;
    Ok(lab)
}

/// `take` makes the arguments of `lanternfish partition take` from the busy tenant's name.
async fn move_under_load(
    lab: &Lab,
    case: &str,
    pace: Pace,
    limit: usize,
    take: impl Fn(&str) -> String,
) -> Result<()> {
    if !lab.wants(case) {
        return Ok(());
    }
    let spec =
        Spec { limit: Limit::Reserved(limit as u32), partition: Some(0), ..Spec::new(Runtime::Native) };
    let function = lab.deploy(spec).await?;
    let load = Stream::new(pace, [Call::to(&function).lasting(Spread::with_mean(RUN_S, 0.5, 3.0))]);
    let operator = lab.cluster.with_role(Role::Control)?.swap_remove(0);

    let (invokes, took_ms) = lab
        .drive_while(case, load, async |start| {
            start.at(MOVE_AT_S).await;
            lab.cluster
                .lanternfish_on(&operator, &format!("partition take {}", take(&function.tenant)))
                .await?;
            Ok((now_us() - start.plus_us(MOVE_AT_S)) as f64 / 1e3)
        })
        .await?;

    let during = invokes.due(MOVE_AT_S..CASE_S);
    let (before, waits) =
        (stats::added_ms(invokes.due(MOVE_AT_S - 2.0..MOVE_AT_S)), stats::added_ms(during.clone()));
    lab.report_case(case, "failed", during.filter(|entry| !entry.succeeded()).count() as f64);
    lab.report_case(case, "before_p99_ms", before.percentile(99.0));
    lab.report_case(case, "p99_ms", waits.percentile(99.0));
    lab.report_case(case, "longest_wait_ms", waits.percentile(100.0));
    lab.report_case(case, "took_ms", took_ms);
    Ok(())
}
