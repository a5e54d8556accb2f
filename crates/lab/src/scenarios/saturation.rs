//! A sale outgrows the cores of its only worker, among other tenants. `docs/overload.md` has the rules.
//!
//! The worker has cores of its own, so that the generator and the other nodes are not starved with it.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use model::Role;
use serde_json::{Value, json};

use crate::clock::{self, micros, now_us};
use crate::cluster::Shape;
use crate::cores::{self, Thieves};
use crate::functions::{Function, Spec};
use crate::handlers::{Handler, Runtime};
use crate::load::{Call, Load, Pace, Spread, Stream};
use crate::record::{Entry, Outcome};
use crate::session::{Invokes, Lab, Options};
use crate::stats::{self, Sample};

const TIMEOUT_S: u32 = 3;
/// The mean CPU time of a buyer, of a bystander and of an event.
const BUYER_S: f64 = 0.1;
const BYSTANDER_S: f64 = 0.001;
const EVENT_S: f64 = 0.5;
/// As in AWS's SDKs.
const RETRIES: u8 = 2;
const BYSTANDERS: usize = 12;
const BYSTANDER_INVOKES_PER_CORE_S: f64 = 25.0;
const EVENTS_PER_CORE: usize = 20;
/// Before and after its flood, a sale uses this part of the peak.
const CALM_LOAD: f64 = 0.5;
const BEFORE_S: f64 = 2.0;
const AFTER_S: f64 = 4.0;
/// A buyer who waits longer than this shows that all is not yet back to normal.
const NORMAL_WAIT_MS: f64 = 500.0;
const DRAIN_TIMEOUT_S: f64 = 180.0;

/// Each case's name, its load over the worker's capacity, and the part of its CPU that the worker keeps during the flood.
const CASES: [(&str, f64, f64); 5] =
    [("x1", 1.0, 1.0), ("x2", 2.0, 1.0), ("x5", 5.0, 1.0), ("x10", 10.0, 1.0), ("half", 2.0, 0.5)];

struct Region<'a> {
    lab: &'a Lab,
    cores: Vec<usize>,
    bystanders: Vec<Function>,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let cores = cores::set_aside(options.scale.unwrap_or(0.25))?;
    let settings = vec!["event_retry_ms=1000".into()];
    let shape =
        Shape { frontends: 1, placements: 1, dispatchers: 1, workers: 1, settings, ..Shape::default() };
    let lab = Lab::open(options, shape, 2).await?;
    lab.pin(&lab.cluster.with_role(Role::Worker)?[0], &cores).await?;
    lab.report("cores", cores.len() as f64);

    let region = Region { lab: &lab, cores, bystanders: lab.deploy_all([spec(); BYSTANDERS]).await? };
    region.measure_quiet().await?;
    let peak = region.find_peak().await?;
    for (name, times, kept) in CASES {
        if lab.wants(name) {
            region.flood(name, peak, times, kept).await?;
        }
    }
    if lab.wants("events") {
        region.burst_of_events(peak).await?;
    }
    Ok(lab)
}

fn spec() -> Spec {
    Spec { handler: Handler::Computing, memory_mb: 256, timeout_s: TIMEOUT_S, ..Spec::new(Runtime::Python) }
}

fn buyer(shop: &Function) -> Call {
    Call::to(shop).lasting(Spread::with_mean(BUYER_S, 0.5, 5.0 * BUYER_S))
}

impl Region<'_> {
    async fn measure_quiet(&self) -> Result<()> {
        self.lab.drive("warming", self.bystanding(2.0)).await?;
        let seconds = self.lab.stretched(6.0);
        let (newcomers, first_calls) = self.newcomers(0.0..seconds).await?;
        let invokes = self.drive("quiet", [self.bystanding(seconds), first_calls]).await?;
        self.lab.report("bystander_quiet_p99_ms", self.warm_waits(invokes.all()).percentile(99.0));
        let cold = stats::added_ms(of(&newcomers, invokes.all()));
        self.lab.report("bystander_quiet_cold_p50_ms", cold.percentile(50.0));
        Ok(())
    }

    /// The cores' worth of buyers that a closed loop serves, with nothing beside it.
    async fn find_peak(&self) -> Result<f64> {
        let (shop, seconds) = (self.lab.deploy(spec()).await?, 2.0 + self.lab.stretched(4.0));
        let pace = Pace::Closed { clients: 2 * self.cores.len(), seconds };
        let invokes = self.drive("peak", [Stream::new(pace, [buyer(&shop)])]).await?;
        let peak = useful_cores(&invokes, &shop, 2.0..seconds);
        self.lab.report("peak_per_s", peak / BUYER_S);
        Ok(peak)
    }

    async fn flood(&self, name: &str, peak: f64, times: f64, kept: f64) -> Result<()> {
        let (lab, shop) = (self.lab, self.lab.deploy(spec()).await?);
        let flood = BEFORE_S..BEFORE_S + lab.stretched(10.0);
        let (calm_per_s, flood_per_s) = (CALM_LOAD * peak / BUYER_S, times * kept * peak / BUYER_S);
        let curve = vec![
            (0.0, calm_per_s),
            (flood.start, calm_per_s),
            (flood.start + 0.001, flood_per_s),
            (flood.end, flood_per_s),
            (flood.end + 0.001, calm_per_s),
            (flood.end + AFTER_S, calm_per_s),
        ];
        let sale = Stream::new(Pace::Open(curve), [Call { retries: RETRIES, ..buyer(&shop) }]);
        let (newcomers, first_calls) = self.newcomers(flood.clone()).await?;
        let load = load([sale, self.bystanding(flood.end + AFTER_S), first_calls]);
        let (invokes, ()) = lab
            .drive_while(name, load, async |start| {
                start.at(flood.start).await;
                let _thieves = (kept < 1.0).then(|| Thieves::on(&self.cores)).transpose()?;
                start.at(flood.end).await;
                Ok(())
            })
            .await?;

        let goodput = useful_cores(&invokes, &shop, flood.clone()) / (peak * kept);
        lab.report_worst(name, "goodput_share", goodput, f64::min);
        self.report_buyers(name, &invokes, &shop, flood.clone());
        let failed = invokes.all().filter(|entry| entry.function != shop.index && !entry.succeeded());
        lab.report_case(name, "bystander_failed", failed.count() as f64);
        lab.report_case(name, "bystander_p99_ms", self.warm_waits(invokes.due(flood)).percentile(99.0));
        let cold = stats::added_ms(of(&newcomers, invokes.all()));
        lab.report_case(name, "bystander_cold_p50_ms", cold.percentile(50.0));
        Ok(())
    }

    fn report_buyers(&self, name: &str, invokes: &Invokes, shop: &Function, flood: Range<f64>) {
        let report = |metric, value| self.lab.report_case(name, metric, value);
        let buyers = invokes.due(flood.clone()).filter(|entry| entry.function == shop.index);
        let began =
            buyers.clone().filter(|entry| matches!(entry.outcome, Outcome::Success | Outcome::Failed));
        report("timed_out_share", stats::share(began, |entry| !entry.succeeded()));
        let refused = buyers.clone().filter(|it| matches!(it.outcome, Outcome::Refused | Outcome::Throttled));
        report(
            "refusal_p99_ms",
            Sample::of(refused.map(|it| f64::from(it.answered_after_us) / 1e3)).percentile(99.0),
        );
        report("served_p99_ms", stats::added_ms(buyers.filter(|entry| entry.succeeded())).percentile(99.0));
        let abnormal = invokes.all().filter(|it| it.function == shop.index && it.added_ms() > NORMAL_WAIT_MS);
        let normal_from_us = abnormal.map(|entry| entry.due_us).max().unwrap_or(0);
        report("recovery_s", normal_from_us.saturating_sub(invokes.start.plus_us(flood.end)) as f64 / 1e6);
    }

    /// The tenant of a calm sale sends events for another function all at once. They are not in the record.
    async fn burst_of_events(&self, peak: f64) -> Result<()> {
        let (lab, shop) = (self.lab, self.lab.deploy(spec()).await?);
        let (mailer, count) = (lab.deploy_beside(&shop).await?, EVENTS_PER_CORE * self.cores.len());
        let path = format!("/2015-03-31/functions/{}/invocations", mailer.name);
        let event = json!({ "token": 0, "sleep_us": micros(EVENT_S), "pad": "", "echo": false });
        let headers = [("x-amz-invocation-type", "Event")];
        let send = |_| lab.cluster.api.call_with(&shop.keys, "POST", &path, &headers, event.clone());
        let sale = Stream::steady(CALM_LOAD / 2.0 * peak / BUYER_S, DRAIN_TIMEOUT_S, [buyer(&shop)]);
        let load = Load { ends_with_script: true, ..load([sale, self.bystanding(DRAIN_TIMEOUT_S)]) };
        let (invokes, dead_letters) = lab
            .drive_while("events", load, async |start| {
                start.at(BEFORE_S).await;
                try_join_all((0..count).map(send)).await?;
                let dead_letters = self.dead_letters_once_drained(&shop).await?;
                lab.report("events_drain_s", (now_us() - start.plus_us(BEFORE_S)) as f64 / 1e6);
                Ok(dead_letters)
            })
            .await?;

        lab.report("dead_letters", dead_letters as f64);
        let buyers = invokes.all().filter(|entry| entry.function == shop.index);
        lab.report("events_buyers_failed", buyers.clone().filter(|entry| !entry.succeeded()).count() as f64);
        lab.report("events_buyers_p99_ms", stats::added_ms(buyers).percentile(99.0));
        let failed = of(&self.bystanders, invokes.all()).filter(|entry| !entry.succeeded());
        lab.report_case("events", "bystander_failed", failed.count() as f64);
        lab.report_case("events", "bystander_p99_ms", self.warm_waits(invokes.all()).percentile(99.0));
        Ok(())
    }

    async fn dead_letters_once_drained(&self, tenant: &Function) -> Result<usize> {
        let get = async |query: &str| {
            let path = format!("/lanternfish/v1/dead-letters{query}");
            self.lab.cluster.api.call(&tenant.keys, "GET", &path, Value::Null).await
        };
        let deadline_us = now_us() + micros(DRAIN_TIMEOUT_S);
        let mut page = loop {
            clock::sleep(0.5).await;
            match get("").await? {
                page if page["queued"] == 0 => break page,
                _ => ensure!(now_us() < deadline_us, "the events were not all tried in time"),
            }
        };
        let mut count = 0;
        loop {
            count += page["dead_letters"].as_array().map_or(0, Vec::len);
            let Some(next) = page["next"].as_str() else { return Ok(count) };
            let next: String = next.bytes().map(|byte| format!("%{byte:02X}")).collect();
            page = get(&format!("?next={next}")).await?;
        }
    }

    /// Each has half as many invokes as the one two places before it.
    fn bystanding(&self, seconds: f64) -> Stream {
        let call = |(function, rank)| Call {
            weight: 0.5f64.sqrt().powi(rank),
            ..Call::to(function).lasting(Spread::with_mean(BYSTANDER_S, 0.5, 10.0 * BYSTANDER_S))
        };
        let per_s = BYSTANDER_INVOKES_PER_CORE_S * self.cores.len() as f64;
        Stream::steady(per_s, seconds, self.bystanders.iter().zip(0..).map(call))
    }

    /// New tenants, one of which calls its function for the first time in each second.
    async fn newcomers(&self, during: Range<f64>) -> Result<(Vec<Function>, Stream)> {
        let functions =
            self.lab.deploy_all(vec![spec(); (during.end - during.start).max(1.0) as usize]).await?;
        let first_calls =
            Stream::new(Pace::Sweep { clients: 1, pause_s: 0.8 }, functions.iter().map(Call::to));
        Ok((functions, first_calls.after(during.start)))
    }

    fn warm_waits<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Sample {
        stats::added_ms(of(&self.bystanders, entries).filter(|entry| !entry.was_cold()))
    }

    async fn drive(&self, title: &str, streams: impl IntoIterator<Item = Stream>) -> Result<Invokes> {
        self.lab.drive(title, load(streams)).await
    }
}

fn load(streams: impl IntoIterator<Item = Stream>) -> Load {
    Load { real_time: true, ..Load::of(streams) }
}

fn of<'a>(
    functions: &[Function],
    entries: impl Iterator<Item = &'a Entry>,
) -> impl Iterator<Item = &'a Entry> {
    entries.filter(|entry| functions.iter().any(|function| function.index == entry.function))
}

/// The CPU time of the buyers who were served in these seconds, for each second.
fn useful_cores(invokes: &Invokes, shop: &Function, during: Range<f64>) -> f64 {
    let window = invokes.start.plus_us(during.start)..invokes.start.plus_us(during.end);
    let served = invokes.all().filter(|it| it.function == shop.index && it.succeeded());
    let cpu_us = served.filter(|it| window.contains(&it.answered_us())).map(|it| f64::from(it.meant_us));
    cpu_us.sum::<f64>() / 1e6 / (during.end - during.start)
}
