//! The main job. Bystanders send skewed traffic, first alone and then while a checkout that no worker has
//! seen rises evenly to 20,000 concurrent runs in ten seconds, and holds. All share one partition.

mod figures;
mod plot;
mod variant;

use std::ops::Range;

use anyhow::Result;
use model::Role;
pub use variant::Variant;

use super::scaled;
use crate::cluster::Shape;
use crate::functions::{Function, Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::session::{Lab, Options};
use crate::traces;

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

/// Who takes part, and when. Times are in seconds from the start of the load.
struct Sale {
    variant: Option<Variant>,
    /// Of each checkout.
    peak: usize,
    checkouts: Vec<Function>,
    bystanders: Vec<Function>,
    newcomers: Vec<Function>,
    quiet: Range<f64>,
    ramp: Range<f64>,
    hold: Range<f64>,
    /// Empty unless the checkout is torn down.
    aftermath: Range<f64>,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let (scale, variant) = (options.scale.unwrap_or(0.1), options.variant);
    let (hosts, peak) = (scaled(HOSTS, scale, 2), scaled(PEAK_CONCURRENCY, scale, 1));
    let workers = hosts.min(10);
    let seats = variant.and_then(|variant| variant.seats(peak)).map(|seats| seats.div_ceil(hosts));
    let settings = Vec::from_iter(seats.map(|seats| format!("sandboxes_per_host={seats}")));
    let shape = Shape { workers, hosts_per_worker: hosts.div_ceil(workers), settings, ..Shape::default() };
    let lab = Lab::open(options, shape, 2).await?;

    let sale = Sale::deploy(&lab, scale, peak).await?;
    let next_version = sale.set_the_scene(&lab).await?;
    let sweep = Pace::Sweep { clients: 16, pause_s: 0.0 };
    lab.drive("waking the bystanders", Stream::new(sweep, sale.bystanders.iter().map(Call::to))).await?;

    let (invokes, (fetched, cpu_us)) = lab
        .drive_while("the sale", sale.load(&lab, scale), async |start| {
            start.at(sale.ramp.start - 0.2).await;
            let before = (lab.cluster.metric(Role::Worker, ORIGIN_BYTES).await?, lab.cluster.cpu_us()?);
            // Read before any worker is killed. The newcomers' small zips are counted against the checkout.
            start.at(sale.ramp.end - 0.2).await;
            let fetched = lab.cluster.metric(Role::Worker, ORIGIN_BYTES).await? - before.0;
            sale.interfere(&lab, start, next_version).await?;
            Ok((fetched, before.1))
        })
        .await?;
    let successes =
        invokes.due(sale.ramp.start..sale.aftermath.end).filter(|entry| entry.succeeded()).count();
    lab.report("cpu_us", (lab.cluster.cpu_us()? - cpu_us) / successes as f64);
    lab.report("origin_fetches", fetched / (sale.checkouts.len() * CHECKOUT_ZIP_BYTES) as f64);
    sale.report(&lab, &invokes).await?;
    if let Some(path) = &options.plot {
        plot::draw(&sale, &invokes, path)?;
    }
    Ok(lab)
}

impl Sale {
    async fn deploy(lab: &Lab, scale: f64, peak: usize) -> Result<Self> {
        let variant = lab.options.variant;
        let spec = Spec { partition: Some(0), ..Spec::new(Runtime::Python) };
        let checkout = Spec {
            runtime: variant.map_or(Runtime::Python, Variant::runtime),
            limit: Limit::Reserved(2 * peak as u32 + 100),
            timeout_s: 30,
            zip_bytes: CHECKOUT_ZIP_BYTES,
            aliased: true,
            ..spec
        };
        let sales = if variant == Some(Variant::TwoSales) { 2 } else { 1 };
        let runtimes = Runtime::ALL.into_iter().cycle().skip(1).take(scaled(BYSTANDERS, scale, 3));
        let bystanders = runtimes.map(|runtime| Spec { runtime, limit: Limit::Tenant(5000), ..spec });

        let after = |phase: &Range<f64>, seconds| phase.end..phase.end + seconds;
        let quiet = after(&(0.0..lab.stretched(10.0)), lab.stretched(15.0));
        let ramp = after(&quiet, RAMP_S);
        let hold = after(&ramp, lab.stretched(10.0));
        Ok(Self {
            variant,
            peak,
            checkouts: lab.deploy_all(vec![checkout; sales]).await?,
            bystanders: lab.deploy_all(bystanders).await?,
            newcomers: lab.deploy_all(vec![spec; 2 * NEWCOMERS]).await?,
            aftermath: after(&hold, if variant == Some(Variant::Teardown) { 10.0 } else { 0.0 }),
            quiet,
            ramp,
            hold,
        })
    }

    fn load(&self, lab: &Lab, scale: f64) -> Load {
        let Self { quiet, ramp, hold, .. } = self;
        let traffic = traces::skewed_calls(&self.bystanders, 5.0, &mut *lab.rng());
        let rate = self.peak as f64 / CHECKOUT_MEAN_S;
        let opening_rate = if self.variant == Some(Variant::Step) { rate } else { 0.0 };
        let curve = Pace::Open(vec![(ramp.start, opening_rate), (ramp.end, rate), (hold.end, rate)]);
        let one_by_one = |functions: &[Function], phase: &Range<f64>| {
            let pause_s = (phase.end - phase.start) * 0.8 / NEWCOMERS as f64;
            Stream::new(Pace::Sweep { clients: 1, pause_s }, functions.iter().map(Call::to))
                .after(phase.start)
        };
        let mut streams = vec![Stream::steady(
            scaled(BYSTANDER_INVOKES_PER_S, scale, 10) as f64,
            self.aftermath.end,
            traffic,
        )];
        streams
            .extend(self.checkouts.iter().map(|checkout| Stream::new(curve.clone(), [purchase(checkout)])));
        streams.push(one_by_one(&self.newcomers[..NEWCOMERS], quiet));
        streams.push(one_by_one(&self.newcomers[NEWCOMERS..], ramp));
        if self.variant == Some(Variant::Overload) {
            let storm = Stream::steady(4.0 * rate, hold.end - hold.start, [purchase(&self.checkouts[0])]);
            streams.push(storm.after(hold.start));
        }
        Load::of(streams)
    }
}

fn purchase(checkout: &Function) -> Call {
    Call::to(checkout).lasting(Spread::with_mean(CHECKOUT_MEAN_S, CHECKOUT_SIGMA, 20.0))
}
