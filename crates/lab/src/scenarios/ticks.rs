//! 100,000 schedules: a steady flow of ticks, then 40,000 in one second, and then a flow while a dispatcher is killed, paused and
//! cut off. Each schedule runs once, and its handler reports to the lab.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use jiff::Timestamp;
use model::Role;
use serde_json::json;

use super::scaled;
use crate::clock::{self, micros, now_us};
use crate::cluster::Shape;
use crate::faults::Fault;
use crate::functions::{Function, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Stream};
use crate::probe;
use crate::receipts::Collector;
use crate::session::{Lab, Options};
use crate::stats::{self, Sample};

const TENANTS: usize = 400;
const SCHEDULES: usize = 100_000;
const BURST: usize = 40_000;
const STEADY_PER_S: usize = 600;
const CALLS_AT_ONCE: usize = 128;
/// In seconds from the first tick.
const STEADY: Range<u64> = 0..10;
const BURST_AT: u64 = 11;
const FAULTS: [(&str, Range<u64>); 3] = [("kill", 25..31), ("pause", 37..43), ("cut", 49..55)];
/// How long after the last tick those that have not run count as lost.
const DRAIN_TIMEOUT_S: f64 = 30.0;
const LATENESS: &str = "lanternfish_tick_lateness_seconds";

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let shape = Shape {
        simulated: true,
        separate_machines: true,
        hosts_per_worker: scaled(20, scale, 2),
        ..Shape::default()
    };
    let lab = Lab::open(options, shape, 1).await?;
    ensure!(lab.simulated, "only simulated sandboxes report their events' runs to the lab");
    let collector = Collector::start(&lab).await?;
    let functions = lab.deploy_all(vec![Spec::new(Runtime::Python); scaled(TENANTS, scale, 16)]).await?;
    let bystander = lab.deploy(Spec::new(Runtime::Python)).await?;
    lab.drive("warming", Stream::steady(200.0, 1.0, [Call::to(&bystander)])).await?;
    let faults: Vec<_> = FAULTS.into_iter().filter(|(kind, _)| lab.wants(kind)).collect();
    let burst = scaled(BURST, scale, 100);
    let flowing = STEADY.chain(faults.iter().flat_map(|(_, seconds)| seconds.clone()));
    let mut due_s: Vec<_> =
        flowing.flat_map(|second| vec![second; scaled(STEADY_PER_S, scale, 16)]).collect();
    due_s.extend(vec![BURST_AT; burst]);

    // Those that will not run come first, and show how long it will take to make the others.
    let idle = scaled(SCHEDULES, scale, 0).saturating_sub(due_s.len()).max(due_s.len() / 4);
    let began_us = now_us();
    create(&lab, &functions, &collector, (due_s.len()..).zip(vec![wire::unix_s() + 86_400; idle])).await?;
    let per_s = idle as f64 * 1e6 / (now_us() - began_us) as f64;
    lab.report("created_per_s", per_s);
    let first_unix_s = wire::unix_s() + (1.5 * due_s.len() as f64 / per_s) as u64 + 5;
    let first_us = now_us() + (first_unix_s * 1000 - wire::unix_ms()) * 1000;
    let at_us = |second: u64| first_us + micros(second as f64);
    create(&lab, &functions, &collector, due_s.iter().map(|second| first_unix_s + second).enumerate())
        .await?;
    ensure!(now_us() < first_us, "the schedules were not all made before the first was due");

    let before = lab.cluster.histogram(Role::Dispatcher, LATENESS).await?;
    clock::sleep_until(at_us(BURST_AT) - micros(0.5)).await;
    let steady = lab.cluster.histogram(Role::Dispatcher, LATENESS).await?.since(&before);
    lab.report("accept_p99_ms", steady.percentile(99.0) * 1e3);
    let queued = async || lab.cluster.metric(Role::Dispatcher, "lanternfish_ticks_total").await;
    let all = queued().await? + burst as f64;
    let until_queued = async {
        while queued().await? < all && now_us() < at_us(FAULTS[0].1.start) {
            clock::sleep(0.05).await;
        }
        lab.report("burst_accept_ms", now_us().saturating_sub(at_us(BURST_AT)) as f64 / 1e3);
        Ok(())
    };
    let beside = async {
        if lab.wants("bystander") {
            let invokes = lab.drive("burst", Stream::steady(200.0, 3.0, [Call::to(&bystander)])).await?;
            lab.report("bystander_p99_ms", stats::added_ms(invokes.all()).percentile(99.0));
        }
        anyhow::Ok(())
    };
    tokio::try_join!(until_queued, beside)?;

    let victim = lab.cluster.names(&[Role::Dispatcher])?.remove(0);
    for (kind, seconds) in &faults {
        let fault = match *kind {
            "kill" => Fault::Kill(victim.clone()),
            "pause" => Fault::Pause(victim.clone()),
            _ => Fault::cut(std::slice::from_ref(&victim), &lab.cluster.names(&Role::ALL)?),
        };
        if lab.can_inject(&fault)? {
            // While a second's ticks are being stored.
            clock::sleep_until(at_us(seconds.start + 1) + micros(0.03)).await;
            let injected = lab.inject(fault).await?;
            clock::sleep_until(at_us(seconds.end)).await;
            lab.heal(injected).await?;
        }
    }
    let give_up_us = at_us(due_s.iter().copied().max().unwrap_or(0)) + micros(DRAIN_TIMEOUT_S);
    while collector.receipts().len() < due_s.len() && now_us() < give_up_us {
        clock::sleep(0.1).await;
    }

    let receipts = std::mem::take(&mut *collector.receipts());
    let late_ms = |seconds: &Range<u64>| {
        let due = due_s.iter().zip(1..).filter(|(second, _)| seconds.contains(second));
        Sample::of(due.map(|(&second, token)| {
            receipts.get(&token).map_or(f64::INFINITY, |it| (it.first_us as f64 - at_us(second) as f64) / 1e3)
        }))
    };
    lab.report("start_p99_ms", late_ms(&STEADY).percentile(99.0));
    lab.report("burst_start_max_ms", late_ms(&(BURST_AT..BURST_AT + 1)).percentile(100.0));
    for (kind, seconds) in &faults {
        lab.report_case(kind, "fault_start_max_ms", late_ms(seconds).percentile(100.0));
    }
    lab.report("repeated_share", stats::share(receipts.values(), |receipt| receipt.runs > 1));
    let lost = (1..=due_s.len() as u64).filter(|token| !receipts.contains_key(token)).count();
    let changed = receipts.values().filter(|receipt| receipt.fingerprint.is_none()).count();
    for (metric, count, what) in
        [("lost", lost, "ticks never ran"), ("changed", changed, "ticks had two IDs")]
    {
        lab.report(metric, count as f64);
        if count > 0 {
            lab.lose(count, what);
        }
    }
    Ok(lab)
}

/// Each schedule is a number and a time. Its token is one more than its number.
async fn create(
    lab: &Lab,
    functions: &[Function],
    collector: &Collector,
    schedules: impl Iterator<Item = (usize, u64)>,
) -> Result<()> {
    let create = async |(number, unix_s): (usize, u64)| {
        let function = &functions[number % functions.len()];
        let input = probe::Request {
            token: number as u64 + 1,
            report_to: Some(collector.address),
            ..Default::default()
        };
        let request = json!({
            "ScheduleExpression": Timestamp::from_second(unix_s as i64)?.strftime("at(%FT%T)").to_string(),
            "FlexibleTimeWindow": { "Mode": "OFF" },
            "Target": { "Arn": function.name, "RoleArn": "lab", "Input": String::from_utf8(input.to_json())? },
        });
        lab.cluster
            .api
            .call(&function.keys, "POST", &format!("/schedules/tick-{number}"), request)
            .await
            .map(drop)
    };
    // One tenant's changes take turns, so more calls at once would only wait, until they were refused.
    let at_once = CALLS_AT_ONCE.min(2 * functions.len());
    futures::stream::iter(schedules).map(create).buffer_unordered(at_once).try_collect().await
}
