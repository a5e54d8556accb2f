//! The main job. Bystanders send skewed traffic, first alone and then while a checkout that has never run
//! rises evenly to 20,000 concurrent runs in ten seconds, and holds. All share one partition.

mod figures;
mod hostile;
mod options;
mod plot;
mod readings;
mod timings;
mod variants;

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use futures::future::OptionFuture;
use hostile::Hostile;
use model::Role;
pub use options::SaleOptions;
use options::{Change, Checkout, Variant};
use readings::CodeCaches;

use super::scaled;
use crate::clock::now_us;
use crate::cluster::Shape;
use crate::functions::{Function, Limit, Spec};
use crate::handlers::{Handler, Runtime};
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::session::{Lab, Options};
use crate::traces;

// At scale 1.
const PEAK_CONCURRENCY: usize = 20_000;
const HOSTS: usize = 300;
const BYSTANDERS: usize = 500;
const BYSTANDER_INVOKES_PER_S: usize = 5_000;
/// Other tenants' checkouts, which have the same code and limit as the one on sale, and `SnapStart`, but no buyers.
const IDLE_CHECKOUTS: usize = 100;
const BUSY_BYSTANDERS: usize = 4_000;
const BUSY_INVOKES_PER_S: usize = 100_000;

const RAMP_S: f64 = 10.0;
/// The mean run of a busy partition's bystanders, which gives it 30,000 live leases.
const BUSY_MEAN_RUN_S: f64 = 0.3;
const TINY_CHECKOUT_ZIP_BYTES: usize = 20_000_000;
/// A mean of one second makes the arrival rate equal the concurrency. One run in a hundred takes over 4.6 s.
const CHECKOUT_MEAN_S: f64 = 1.0;
const CHECKOUT_SIGMA: f64 = 0.8;
/// Bystanders whose first invoke ever falls in the quiet phase, and as many for the ramp.
const NEWCOMERS: usize = 20;

/// Who takes part in one sale, and when. Times are in seconds from the start of its load.
struct Sale<'a> {
    lab: &'a Lab,
    /// Counted from 1.
    number: u32,
    scale: f64,
    /// Of each checkout.
    peak: usize,
    checkouts: Vec<Function>,
    bystanders: &'a [Function],
    newcomers: Vec<Function>,
    hostile: Option<Hostile>,
    quiet: Range<f64>,
    ramp: Range<f64>,
    hold: Range<f64>,
    /// Empty unless the checkout is torn down.
    aftermath: Range<f64>,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(0.1);
    let (hosts, peak) = (scaled(HOSTS, scale, 2), scaled(PEAK_CONCURRENCY, scale, 1));
    let checkouts = options.sale.changes().map(|change| checkout_spec(options, change, peak));
    let checkouts = checkouts.collect::<Result<Vec<_>>>()?;
    let checkout = checkouts[0];
    let workers = hosts.min(options.sale.workers());
    let per_host = variants::capacity(&options.sale, peak).map(|sandboxes| sandboxes.div_ceil(hosts));
    let settings = Vec::from_iter(per_host.map(|sandboxes| format!("sandboxes_per_host={sandboxes}")));
    let shape = Shape { workers, hosts_per_worker: hosts.div_ceil(workers), settings, ..Shape::default() };
    // A TLS handshake costs the generator several times as much as an invoke.
    let lab = Lab::open(options, shape, if checkout.url { 6 } else { 2 }).await?;

    // A framework's checkout makes an ID at import, which `SnapStart` refuses.
    let handler = if checkout.handler.is_checkout() { Handler::Checkout } else { checkout.handler };
    let idle = Spec { handler, snap_start: checkout.runtime != Runtime::Native, url: false, ..checkout };
    lab.deploy_all(vec![idle; scaled(IDLE_CHECKOUTS, scale, 1)]).await?;
    let bystanders = lab.deploy_all(bystander_specs(&options.sale, scale)).await?;
    if options.sale.has(Variant::BusyPartition) {
        readings::until_code_has_spread(&lab).await?;
    }
    variants::prepare_cluster(&lab).await?;
    // Those tenants stand for ones that deployed long ago, so their gigabytes of code are not still being written out.
    tokio::task::spawn_blocking(rustix::fs::sync).await?;
    for (number, checkout) in (1..).zip(checkouts) {
        let caches = CodeCaches::read(&lab).await?;
        Sale::deploy(&lab, number, scale, checkout, &bystanders).await?.run(caches).await?;
    }
    Ok(lab)
}

fn checkout_spec(options: &Options, change: Option<Change>, peak: usize) -> Result<Spec> {
    let sale = &options.sale;
    let checkout = if change == Some(Change::Node) { Checkout::Node } else { sale.checkout };
    let primed = options.prime || change == Some(Change::Prime);
    let tiny = |runtime| Spec {
        zip_bytes: TINY_CHECKOUT_ZIP_BYTES,
        timeout_s: 30,
        aliased: true,
        ..Spec::new(runtime)
    };
    let spec = match (checkout, sale.has(Variant::Node), sale.has(Variant::Native)) {
        (Checkout::Tiny, false, false) => tiny(Runtime::Python),
        (Checkout::Tiny, true, false) => tiny(Runtime::Node),
        (Checkout::Tiny, false, true) => tiny(Runtime::Native),
        (Checkout::Python, false, false) => Spec::checkout(Runtime::Python),
        (Checkout::Django, false, false) => {
            Spec { handler: Handler::Django, ..Spec::checkout(Runtime::Python) }
        }
        (Checkout::Fastapi, false, false) => {
            Spec { handler: Handler::FastApi, ..Spec::checkout(Runtime::Python) }
        }
        (Checkout::Node, false, false) => Spec::checkout(Runtime::Node),
        (Checkout::Fastify, false, false) => {
            Spec { handler: Handler::Fastify, ..Spec::checkout(Runtime::Node) }
        }
        _ => bail!("the variants node and native each choose the runtime of the tiny checkout"),
    };
    if spec.handler != Handler::Checkout && sale.has(Variant::Url) {
        bail!("the variant url needs --checkout python or --checkout node");
    }
    if primed && !(spec.handler == Handler::Checkout && sale.snapstart) {
        bail!("--prime needs --snapstart, and --checkout python or --checkout node");
    }
    Ok(Spec {
        partition: Some(0),
        limit: Limit::Reserved(2 * peak as u32 + 100),
        snap_start: sale.snapstart,
        primed,
        retry_on_host_loss: sale.retry_on_host_loss || change == Some(Change::RetryOnHostLoss),
        url: sale.has(Variant::Url),
        ..spec
    })
}

/// Every fourth has `SnapStart`, so that its templates compete with the checkout's.
fn bystander_specs(options: &SaleOptions, scale: f64) -> impl Iterator<Item = Spec> {
    let (runtimes, count) = match options.has(Variant::BusyPartition) {
        true => (&[Runtime::Native][..], BUSY_BYSTANDERS),
        false => (&Runtime::ALL[..], BYSTANDERS),
    };
    let runtimes = runtimes.iter().copied().cycle().skip(1).take(scaled(count, scale, 3));
    runtimes.enumerate().map(|(index, runtime)| {
        let snap_start = index % 4 == 3;
        let runtime = if snap_start && runtime == Runtime::Native { Runtime::Python } else { runtime };
        Spec { limit: Limit::Tenant(5000), snap_start, aliased: snap_start, ..in_partition(runtime) }
    })
}

fn in_partition(runtime: Runtime) -> Spec {
    Spec { partition: Some(0), ..Spec::new(runtime) }
}

impl<'a> Sale<'a> {
    async fn deploy(
        lab: &'a Lab,
        number: u32,
        scale: f64,
        checkout: Spec,
        bystanders: &'a [Function],
    ) -> Result<Self> {
        let options = &lab.options.sale;
        let after = |phase: &Range<f64>, seconds| phase.end..phase.end + seconds;
        let warm_up_s = if options.has(Variant::BusyPartition) { 30.0 } else { 10.0 };
        let quiet = after(&(0.0..lab.stretched(warm_up_s)), lab.stretched(15.0));
        let ramp = after(&quiet, RAMP_S);
        let hold = after(&ramp, lab.stretched(if options.has(Variant::AliasMove) { 20.0 } else { 10.0 }));
        let hostile = OptionFuture::from(options.has(Variant::Hostile).then(|| Hostile::deploy(lab, scale)));
        Ok(Self {
            lab,
            number,
            scale,
            peak: scaled(PEAK_CONCURRENCY, scale, 1),
            checkouts: lab.deploy_all(vec![checkout; options.checkouts()]).await?,
            bystanders,
            newcomers: lab.deploy_all(vec![in_partition(Runtime::Python); 2 * NEWCOMERS]).await?,
            hostile: hostile.await.transpose()?,
            aftermath: after(&hold, if options.has(Variant::Teardown) { 10.0 } else { 0.0 }),
            quiet,
            ramp,
            hold,
        })
    }

    /// `caches` is from before the checkouts were deployed.
    async fn run(&self, caches: CodeCaches) -> Result<()> {
        let lab = self.lab;
        let hotfix = self.prepare().await?;
        let sweep = Pace::Sweep { clients: 16, pause_s: 0.0 };
        lab.drive("waking the bystanders", Stream::new(sweep, self.bystanders.iter().map(Call::to))).await?;

        let (invokes, (readings, fault_us)) = lab
            .drive_while("the sale", self.load()?, async |start| {
                let peak_in_s = (start.plus_us(self.hold.start) as f64 - now_us() as f64) / 1e6;
                lab.progress.say(&format!("Sale {} reaches its peak in {peak_in_s:.1} s.", self.number));
                // The readings end before any worker is killed.
                let script = async {
                    Ok((self.take_readings(start, caches).await?, self.interfere(start, hotfix).await?))
                };
                let attack =
                    self.hostile.as_ref().map(|it| it.act(lab, start, self.ramp.start..self.hold.end));
                tokio::join!(script, OptionFuture::from(attack)).0
            })
            .await?;
        self.report_readings(&invokes, &readings).await?;
        self.report_figures(&invokes, fault_us);
        if let Some(path) = &lab.options.sale.plot {
            plot::draw(self, &invokes, &self.numbered(path, "svg"))?;
        }
        if let Some(path) = &lab.options.sale.timings {
            timings::write(self, &invokes, &self.numbered(path, "csv"))?;
        }
        Ok(())
    }

    /// Of several sales, each has a file of its own.
    fn numbered(&self, path: &Path, extension: &str) -> PathBuf {
        match self.lab.options.sale.is_one_sale() {
            true => path.to_owned(),
            false => path.with_extension(format!("{}.{extension}", self.number)),
        }
    }

    fn load(&self) -> Result<Load> {
        let Self { quiet, ramp, hold, .. } = self;
        let mut streams = vec![self.bystander_traffic()];

        let rate = self.peak as f64 / CHECKOUT_MEAN_S;
        let opening_rate = if self.has(Variant::Step) { rate } else { 0.0 };
        let curve = Pace::Open(vec![(ramp.start, opening_rate), (ramp.end, rate), (hold.end, rate)]);
        streams
            .extend(self.checkouts.iter().map(|checkout| Stream::new(curve.clone(), [purchase(checkout)])));

        let one_by_one = |functions: &[Function], phase: &Range<f64>| {
            let pause_s = (phase.end - phase.start) * 0.8 / NEWCOMERS as f64;
            Stream::new(Pace::Sweep { clients: 1, pause_s }, functions.iter().map(Call::to))
                .after(phase.start)
        };
        let (early, late) = self.newcomers.split_at(NEWCOMERS);
        // The early newcomers are called again after the sale, to see whether they kept their sandboxes.
        streams.extend([
            one_by_one(early, quiet),
            one_by_one(late, ramp),
            one_by_one(early, &(hold.end..hold.end)),
        ]);

        if self.has(Variant::Overload) {
            let storm = Stream::steady(4.0 * rate, hold.end - hold.start, [purchase(&self.checkouts[0])]);
            streams.push(storm.after(hold.start));
        }
        streams.extend(self.hostile.as_ref().map(|hostile| hostile.burning(ramp.start..hold.end)));
        let checked =
            if self.has(Variant::Outages) { self.lab.cluster.with_role(Role::Frontend)? } else { Vec::new() };
        let health_checks = checked.into_iter().map(|node| node.ready).collect();
        Ok(Load { real_time: true, health_checks, ..Load::of(streams) })
    }

    fn bystander_traffic(&self) -> Stream {
        let rng = &mut *self.lab.rng();
        let mut calls = traces::skewed_calls(self.bystanders, 5.0, rng);
        if !self.has(Variant::BusyPartition) {
            let rate = scaled(BYSTANDER_INVOKES_PER_S, self.scale, 10) as f64;
            return Stream::steady(rate, self.aftermath.end, calls.into_iter().map(Call::detailed));
        }
        traces::stretch_runs(&mut calls, BUSY_MEAN_RUN_S, rng);
        let rate = scaled(BUSY_INVOKES_PER_S, self.scale, 10) as f64;
        // This traffic needs tens of thousands of sandboxes, so it rises before the quiet phase instead of stepping.
        let curve = vec![(0.0, 0.0), (self.quiet.start * 0.8, rate), (self.aftermath.end, rate)];
        Stream::new(Pace::Open(curve), calls.into_iter().map(Call::detailed))
    }

    fn has(&self, variant: Variant) -> bool {
        self.lab.options.sale.has(variant)
    }

    /// Of several sales, each figure is reported as `saleN_METRIC`, and the highest as `METRIC`.
    fn report(&self, metric: &str, value: f64) {
        if self.lab.options.sale.is_one_sale() {
            self.lab.report(metric, value);
        } else {
            self.lab.report_case(&format!("sale{}", self.number), metric, value);
        }
    }
}

fn purchase(checkout: &Function) -> Call {
    Call::to(checkout).lasting(Spread::with_mean(CHECKOUT_MEAN_S, CHECKOUT_SIGMA, 20.0)).detailed()
}
