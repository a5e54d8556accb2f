//! The main job. Bystanders send skewed traffic, first alone and then while a checkout that no worker has
//! seen rises evenly to 20,000 concurrent runs in ten seconds, and holds. All share one partition.

use std::collections::HashSet;

use anyhow::Result;
use model::Role;

use super::scaled;
use crate::{
    cluster::Shape,
    functions::{Function, Limit, Spec},
    handlers::Runtime,
    load::{Call, Load, Pace, Spread, Stream},
    record::Entry,
    session::{Lab, Options},
    stats, traces,
};

// At scale 1.
const PEAK_CONCURRENCY: usize = 20_000;
const HOSTS: usize = 300;
const BYSTANDERS: usize = 500;
const BYSTANDER_INVOKES_PER_S: usize = 5_000;

const RAMP_S: f64 = 10.0;
const CHECKOUT_ZIP_BYTES: usize = 20_000_000;
/// A mean of one second makes the arrival rate equal the concurrency. One run in a hundred takes over 4.6 s.
const CHECKOUT_MEAN_S: f64 = 1.0;
const CHECKOUT_SIGMA: f64 = 0.8;
/// Bystanders whose first invoke ever falls in the quiet phase, and as many for the ramp.
const NEWCOMERS: usize = 20;
const ORIGIN_BYTES: &str = "lanternfish_code_origin_bytes_total";

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(0.1);
    let hosts = scaled(HOSTS, scale, 2);
    let workers = hosts.min(10);
    let shape = Shape { workers, hosts_per_worker: hosts.div_ceil(workers), ..Shape::default() };
    let lab = Lab::open(options, shape, 2).await?;

    let peak = scaled(PEAK_CONCURRENCY, scale, 1);
    let spec = Spec { partition: Some(0), ..Spec::new(Runtime::Python) };
    let limit = Limit::Reserved(2 * peak as u32 + 100);
    let checkout = lab
        .deploy(Spec { limit, timeout_s: 30, zip_bytes: CHECKOUT_ZIP_BYTES, aliased: true, ..spec })
        .await?;
    let mixed = Runtime::ALL.into_iter().cycle().skip(1).map(|runtime| Spec {
        runtime,
        limit: Limit::Tenant(5000),
        ..spec
    });
    let bystanders = lab.deploy_all(mixed.take(scaled(BYSTANDERS, scale, 3))).await?;
    let newcomers = lab.deploy_all(vec![spec; 2 * NEWCOMERS]).await?;

    let (settle_s, quiet_s, hold_s) = (lab.stretched(10.0), lab.stretched(15.0), lab.stretched(10.0));
    let (quiet, opens_s) = (settle_s..settle_s + quiet_s, settle_s + quiet_s);
    let (ramp, sale) = (opens_s..opens_s + RAMP_S, opens_s..opens_s + RAMP_S + hold_s);

    let traffic = traces::skewed_calls(&bystanders, 5.0, &mut *lab.rng());
    lab.drive(
        "waking the bystanders",
        Stream::new(Pace::Sweep { clients: 16, pause_s: 0.0 }, bystanders.iter().map(Call::to)),
    )
    .await?;
    let rate = peak as f64 / CHECKOUT_MEAN_S;
    let buyer = Call::to(&checkout).lasting(Spread::with_mean(CHECKOUT_MEAN_S, CHECKOUT_SIGMA, 20.0));
    let one_by_one = |functions: &[Function], seconds: f64| {
        Stream::new(
            Pace::Sweep { clients: 1, pause_s: seconds * 0.8 / NEWCOMERS as f64 },
            functions.iter().map(Call::to),
        )
    };
    let load = Load::of([
        Stream::steady(scaled(BYSTANDER_INVOKES_PER_S, scale, 10) as f64, sale.end, traffic),
        Stream::new(Pace::Open(vec![(ramp.start, 0.0), (ramp.end, rate), (sale.end, rate)]), [buyer]),
        one_by_one(&newcomers[..NEWCOMERS], quiet_s).after(quiet.start),
        one_by_one(&newcomers[NEWCOMERS..], RAMP_S).after(ramp.start),
    ]);
    let (invokes, (fetches, cpu_us)) = lab
        .drive_while("the sale", load, async |start| {
            start.at(opens_s - 0.2).await;
            Ok((lab.cluster.metric(Role::Worker, ORIGIN_BYTES).await?, lab.cluster.cpu_us()?))
        })
        .await?;
    let successes = invokes.due(sale.clone()).filter(|entry| entry.succeeded()).count();
    lab.report("cpu_us", (lab.cluster.cpu_us()? - cpu_us) / successes as f64);
    // The newcomers' small zips are counted against the checkout too.
    let fetched = lab.cluster.metric(Role::Worker, ORIGIN_BYTES).await? - fetches;
    lab.report("origin_fetches", fetched / CHECKOUT_ZIP_BYTES as f64);

    let buying = |entry: &&Entry| entry.function == checkout.index;
    let buyers = invokes.all().filter(buying);
    let ramp_waits = stats::added_ms(invokes.due(ramp.clone()).filter(buying));
    lab.report("sale_p50_ms", ramp_waits.percentile(50.0));
    lab.report("sale_p99_ms", ramp_waits.percentile(99.0));
    lab.report("sale_failed_share", stats::share(buyers.clone(), |entry| !entry.succeeded()));
    lab.report("peak_concurrency", stats::peak_concurrency(buyers.clone()));
    lab.report("cold_starts", buyers.clone().filter(|entry| entry.was_cold()).count() as f64);
    lab.report("cold_p50_ms", stats::added_ms(buyers.filter(|entry| entry.was_cold())).percentile(50.0));

    let among = |functions: &[Function]| {
        let indexes: HashSet<u32> = functions.iter().map(|function| function.index).collect();
        move |entry: &&Entry| indexes.contains(&entry.function)
    };
    for (name, phase, newcomers) in
        [("bystander_quiet", quiet, &newcomers[..NEWCOMERS]), ("bystander", sale, &newcomers[NEWCOMERS..])]
    {
        let theirs = invokes.due(phase).filter(among(&bystanders));
        let warm = stats::added_ms(theirs.clone().filter(|entry| !entry.was_cold()));
        lab.report(&format!("{name}_p99_ms"), warm.percentile(99.0));
        lab.report(&format!("{name}_cold_share"), stats::share(theirs, Entry::was_cold));
        lab.report(
            &format!("{name}_cold_p50_ms"),
            stats::added_ms(invokes.all().filter(among(newcomers))).percentile(50.0),
        );
    }
    Ok(lab)
}
