//! One run of the lab: its cluster, its generators, its record and its figures.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::clock::{self, micros, now_us};
use crate::cluster::{Cluster, Shape};
use crate::cpu_quota::CpuQuota;
use crate::load::remote::Generator;
use crate::load::{self, Load, Plan, Tally, Target};
use crate::packages::Packages;
use crate::progress::Progress;
use crate::record::{Detail, Entry, FunctionHistory, Record};
use crate::report::Loss;

#[derive(Clone, clap::Args)]
pub struct Options {
    /// The size of the workload. 1 is the full size; each scenario's default suits one 32-core machine.
    #[arg(long)]
    pub scale: Option<f64>,
    /// Multiplies how long steady phases last.
    #[arg(long, default_value_t = 1.0)]
    pub stretch: f64,
    /// Run only these of a scenario's cases, named as in its metrics.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub cases: Vec<String>,
    /// Invokes a second, for `region` and `leases`, or lines for `logs`. By default `region` finds what the cluster can hold.
    #[arg(long)]
    pub rate: Option<f64>,
    /// Decides the traffic and the faults. Random by default.
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Use this running cluster's `cluster.json`, with `operator.json` beside it, and start none.
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// The nodes, machines or zones of that cluster to which you will cause faults. Only their outages excuse anything.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', requires = "cluster")]
    pub harm: Vec<String>,
    /// Start the cluster with this `lanternfish`, which has its engines beside it. By default, the one beside the lab.
    /// For a scenario with simulated sandboxes, name a `lanternfish-lab`.
    #[arg(long, value_name = "PATH", conflicts_with = "cluster")]
    pub binary: Option<PathBuf>,
    /// For `upgrade`: the older `lanternfish`. By default it is this build, and the lab stands in for the next release.
    #[arg(long, value_name = "PATH", conflicts_with_all = ["cluster", "generators"])]
    pub from: Option<PathBuf>,
    /// The generator's threads on each machine.
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// The generator's threads wake at most once in this long. The delay counts against the platform.
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub batch_window_us: u16,
    /// Share the load with this many `lanternfish-lab generate` on other machines.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub generators: usize,
    /// Where to wait for them.
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7700")]
    pub listen: SocketAddr,
    /// Keep the cluster's files and logs even if the run passes.
    #[arg(long)]
    pub keep: bool,
    /// Change a setting of the cluster that the lab starts, as `lanternfish up --set` does.
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
    /// For `warm`: measure only Python and nginx.
    #[arg(long)]
    pub brief: bool,
    /// With SnapStart, a real checkout has a priming event: a made-up order that costs nothing.
    #[arg(long)]
    pub prime: bool,
    #[command(flatten)]
    pub packages: Packages,
    #[command(flatten)]
    pub sale: crate::scenarios::SaleOptions,
}

pub struct Lab {
    pub options: Options,
    pub cluster: Cluster,
    /// Declared after the cluster, so that they are dropped after it has stopped.
    pub(crate) cpu_quotas: RefCell<Vec<CpuQuota>>,
    pub progress: Progress,
    pub simulated: bool,
    /// The generator's threads on each machine.
    threads: usize,
    generators: Mutex<Vec<Generator>>,
    next_lane: Cell<u32>,
    pub(crate) losses: RefCell<Vec<Loss>>,
    /// By lane, the title and the start of its load.
    pub(crate) loads: RefCell<HashMap<u32, (String, Start)>>,
    cases_offered: RefCell<BTreeSet<String>>,
    targets: RefCell<Vec<Target>>,
    rng: RefCell<SmallRng>,
    pub(crate) record: RefCell<Record>,
    pub(crate) failures: RefCell<BTreeMap<String, u64>>,
    pub(crate) metrics: RefCell<BTreeMap<String, f64>>,
}

/// The invokes of one load.
pub struct Invokes {
    pub start: Start,
    lanes: Vec<Arc<Vec<Entry>>>,
    /// By token.
    details: HashMap<u64, Detail>,
}

/// The moment at which a load began, from which its scenario counts.
#[derive(Clone, Copy)]
pub struct Start(pub u64);

impl Lab {
    /// `threads` is what the scenario's load needs, unless the options say otherwise.
    pub async fn open(options: &Options, mut shape: Shape, threads: usize) -> Result<Self> {
        shape.settings.extend(options.set.iter().cloned());
        let progress = Progress::default();
        let mut generators = Vec::new();
        if options.generators > 0 {
            let listener = TcpListener::bind(options.listen).await?;
            let bar = progress.counting("waiting for generators", options.generators);
            while generators.len() < options.generators {
                generators.push(Generator::accept(&listener).await?);
                bar.inc(1);
            }
        }
        let cluster = match &options.cluster {
            Some(file) => Cluster::attach(file)?,
            None => {
                // The lab takes the same commands, and the workers that it starts have simulated sandboxes.
                let name = if shape.simulated { "lanternfish-lab" } else { "lanternfish" };
                let beside_the_lab = std::env::current_exe()?.with_file_name(name);
                let program = std::path::absolute(options.binary.as_ref().unwrap_or(&beside_the_lab))?;
                let cluster = Cluster::start(&shape, program).await?;
                progress.say(&format!("The cluster serves. The seed is {}.", options.seed));
                cluster
            }
        };
        // A wrong name must not wait to be found until the load has begun.
        crate::afar::named_nodes(cluster.nodes()?, &options.harm)?;
        Ok(Self {
            simulated: cluster.is_simulated().await?,
            threads: options.threads.unwrap_or(threads).max(1),
            generators: generators.into(),
            next_lane: Cell::new(1),
            losses: RefCell::default(),
            loads: RefCell::default(),
            cpu_quotas: RefCell::default(),
            cases_offered: RefCell::default(),
            targets: RefCell::default(),
            rng: SmallRng::seed_from_u64(options.seed).into(),
            record: RefCell::default(),
            failures: RefCell::default(),
            metrics: RefCell::default(),
            options: options.clone(),
            cluster,
            progress,
        })
    }

    /// Runs a load until its last invoke has ended.
    pub async fn drive(&self, title: &str, load: impl Into<Load>) -> Result<Invokes> {
        Ok(self.drive_while(title, load, async |_| Ok(())).await?.0)
    }

    /// Runs a load and, beside it, a script of changes, faults or readings.
    pub async fn drive_while<T>(
        &self,
        title: &str,
        load: impl Into<Load>,
        script: impl AsyncFnOnce(Start) -> Result<T>,
    ) -> Result<(Invokes, T)> {
        let mut generators = self.generators.lock().await;
        let plan = Arc::new(self.plan(load.into(), generators.len() + 1)?);
        try_join_all(generators.iter_mut().map(Generator::compare_clocks)).await?;
        // Time for every lane to get its plan, make room for its record and connect.
        let lead_s =
            if generators.is_empty() { 0.2 } else { 1.0 } * (1.0 + plan.targets.len() as f64 / 10_000.0);
        let start = Start(now_us() + micros(lead_s) + plan.invokes_per_lane() as u64);

        let tally = Arc::new(Tally::default());
        let remote =
            generators.iter_mut().zip(1..).map(|(it, machine)| it.generate(plan.clone(), machine, start.0));
        let work = async {
            tokio::try_join!(
                load::generate(plan.clone(), 0, start.0, tally.clone()),
                try_join_all(remote),
                script(start).inspect(|_| tally.script_has_ended.store(true, Ordering::Relaxed))
            )
        };
        let (mut harvests, remote, result) = self.progress.watching(title, &tally, work).await?;

        let mut record = self.record();
        for (more, clock_error_us) in remote {
            harvests.extend(more);
            record.clock_error_us = record.clock_error_us.max(clock_error_us);
        }
        let (mut lanes, mut details) = (Vec::new(), HashMap::new());
        for harvest in harvests {
            details.extend(harvest.details);
            self.loads.borrow_mut().insert(harvest.lane, (title.into(), start));
            let entries = lanes.push_mut(Arc::new(harvest.entries));
            if plan.load.peer.is_none() {
                record.lanes.insert(harvest.lane, entries.clone());
            }
            for (kind, count) in harvest.failures {
                *self.failures.borrow_mut().entry(format!("[{title}] {kind}")).or_default() += count;
            }
        }
        Ok((Invokes { start, lanes, details }, result))
    }

    fn plan(&self, load: Load, machines: usize) -> Result<Plan> {
        let api = &self.cluster.api;
        let frontends = api.endpoints.iter().take(load.clients.frontends.unwrap_or(usize::MAX));
        let has_urls = self.targets.borrow().iter().any(|target| target.url_host.is_some());
        Ok(Plan {
            trust: has_urls.then(|| self.cluster.trust()).transpose()?,
            endpoints: load
                .peer
                .as_ref()
                .map_or_else(|| frontends.cloned().collect(), |(address, _)| vec![address.clone()]),
            load,
            targets: self.targets.borrow().clone(),
            region: api.region.clone(),
            seed: self.options.seed,
            first_lane: self.next_lane.replace(self.next_lane.get() + (self.threads * machines) as u32),
            lanes_per_machine: self.threads,
            machines,
            batch_window_us: self.options.batch_window_us,
        })
    }

    pub fn report(&self, metric: &str, value: f64) {
        self.metrics.borrow_mut().insert(metric.into(), value);
    }

    /// Reports one case's figure as `CASE_METRIC`, and the highest of all cases as `METRIC`.
    pub fn report_case(&self, case: &str, metric: &str, value: f64) {
        self.report_worst(case, metric, value, f64::max);
    }

    /// The same, for a metric whose worst value may be its lowest.
    pub fn report_worst(&self, case: &str, metric: &str, value: f64, worse: fn(f64, f64) -> f64) {
        self.report(&format!("{case}_{metric}"), value);
        let worst = self.metrics.borrow().get(metric).map_or(value, |worst| worse(*worst, value));
        self.report(metric, worst);
    }

    pub fn wants(&self, case: &str) -> bool {
        self.was_named(case) || self.options.cases.is_empty()
    }

    /// Whether `--cases` has it.
    pub fn was_named(&self, case: &str) -> bool {
        self.cases_offered.borrow_mut().insert(case.into());
        self.options.cases.iter().any(|named| named == case)
    }

    /// A misspelt case would otherwise run nothing, and pass.
    pub(crate) fn check_cases(&self) -> Result<()> {
        let offered = self.cases_offered.borrow();
        match self.options.cases.iter().find(|named| !offered.contains(*named)) {
            Some(unknown) => bail!("this run has no case {unknown}; it has {offered:?}"),
            None => Ok(()),
        }
    }

    /// How long a steady phase lasts that would by default last `seconds`.
    pub fn stretched(&self, seconds: f64) -> f64 {
        seconds * self.options.stretch
    }

    pub fn rng(&self) -> RefMut<'_, SmallRng> {
        self.rng.borrow_mut()
    }

    pub fn record(&self) -> RefMut<'_, Record> {
        self.record.borrow_mut()
    }

    pub(crate) fn enrol(&self, target: Target, history: FunctionHistory) -> u32 {
        let mut targets = self.targets.borrow_mut();
        targets.push(target);
        self.record().functions.push(history);
        targets.len() as u32 - 1
    }
}

impl Invokes {
    pub fn all(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.lanes.iter().flat_map(|lane| lane.iter())
    }

    pub fn detail(&self, entry: &Entry) -> Option<&Detail> {
        self.details.get(&entry.token)
    }

    /// Those that were due in these seconds of the load.
    pub fn due(&self, seconds: std::ops::Range<f64>) -> impl Iterator<Item = &Entry> + Clone {
        let window = self.start.plus_us(seconds.start)..self.start.plus_us(seconds.end);
        self.all().filter(move |entry| window.contains(&entry.due_us))
    }
}

impl Start {
    pub fn plus_us(self, seconds: f64) -> u64 {
        self.0 + micros(seconds)
    }

    pub async fn at(self, seconds: f64) {
        clock::sleep_until(self.plus_us(seconds)).await;
    }
}
