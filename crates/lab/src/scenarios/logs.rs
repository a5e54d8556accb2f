//! How many lines the control nodes and the bucket take, how soon a line can be read, and how fast one is found.
//!
//! The lab prints through the workers' own `LogSink`, with no sandbox. Each line is of another run of a random
//! function, so nearly every line is a batch of its own, which is the worst case.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use function_logs::LogSink;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use model::{LogContent, LogEntry, LogId, LogStream, NodeConfig, RequestId, Role};
use rand::prelude::*;
use serde_json::Value;

use super::scaled;
use super::versions::new_tenant;
use crate::clock;
use crate::cluster::Shape;
use crate::faults::Fault;
use crate::functions::{Function, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Stream};
use crate::session::{Lab, Options};
use crate::stats::{self, Sample};

const FUNCTIONS: usize = 40_000;
const LINES_PER_S: f64 = 500_000.0;
const TENANTS_AT_ONCE: usize = 16;
const SINKS: usize = 16;
const SECONDS: f64 = 60.0;
/// One more function prints so many lines meanwhile, with times that span an hour.
const SEARCHED_LINES: usize = 1_000_000;
const HOUR_MS: u64 = 3_600_000;
const SEARCHES: u64 = 10;
const CHECKED_FUNCTIONS: usize = 200;
const CHECKS_AT_ONCE: usize = 16;
/// This case leaves one of the two control nodes, to show what the second adds.
const ONE_CONTROL: &str = "one_control";
const CPU_SECONDS: &str = "process_cpu_seconds_total";

struct Log {
    id: LogId,
    function: Function,
    printed: AtomicU64,
}

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let lab = Lab::open(options, Shape { simulated: true, ..Shape::default() }, 1).await?;
    let machine = cli::Machine::open(&lab.cluster.node("control-0")?.dir)?;
    let configs =
        |role| Vec::from_iter(machine.nodes().filter(|it| it.role == role).map(|it| machine.config(it)));
    if lab.was_named(ONE_CONTROL) {
        lab.inject_all([Fault::Kill("control-1".into())]).await?;
    }
    let wanted = 2 + scaled(FUNCTIONS, scale, 1);
    let functions =
        lab.deploy_all(vec![Spec::new(Runtime::Native); wanted.min(2 + CHECKED_FUNCTIONS)]).await?;
    // A log that is never read needs only a tenant, so those borrow the others' names.
    let etcd = catalog::Etcd::connect(&configs(Role::Control)[0]).await?;
    let unread = stream::iter(functions.len()..wanted).map(|_| new_tenant(&etcd));
    let unread: Vec<_> = unread.buffer_unordered(TENANTS_AT_ONCE).try_collect().await?;
    let catalog = catalog::Mirror::start(&configs(Role::Control)[0]).await?.catch_up().await?;
    let ids: rustc_hash::FxHashMap<_, _> =
        catalog.accounts.values().map(|it| (&it.tenant.name, it.tenant.log)).collect();
    let ids = functions.iter().map(|it| ids[&it.tenant]).chain(unread.iter().map(|(tenant, _)| tenant.log));
    let log = |(id, function)| Log { id, function, printed: 0.into() };
    let logs: Arc<[Log]> = ids.zip(functions.iter().cycle().cloned()).map(log).collect();
    let (tailed, searched) = (&logs[0], &logs[1]);
    let connect = |(number, worker): (usize, &NodeConfig)| {
        LogSink::connect(&NodeConfig {
            data_dir: worker.data_dir.join(format!("lab-{number}")),
            ..worker.clone()
        })
    };
    let sinks =
        (0..SINKS).zip(configs(Role::Worker).iter().cycle()).map(connect).collect::<Result<Vec<_>>>()?;
    let _registrations = Vec::from_iter(
        sinks.iter().flat_map(|sink| logs.iter().map(|log| sink.register(log.id, &log.function.name))),
    );

    let seconds = lab.stretched(SECONDS);
    let lines = (options.rate.unwrap_or(LINES_PER_S * scale) * seconds) as u64;
    let searched_lines = scaled(SEARCHED_LINES, options.stretch.min(1.0), 1000) as u64;
    let (began, hour_ago_ms, cpu_before) =
        (Instant::now(), wire::unix_ms() - HOUR_MS, of_controls(&lab, CPU_SECONDS).await?);
    let printers = sinks.iter().cloned().map(|sink| {
        let (logs, mut rng) = (logs.clone(), SmallRng::from_rng(&mut *lab.rng()));
        tokio::task::spawn_blocking(move || {
            let (mut done, mut share) = (0, 0.0);
            while share < 1.0 {
                std::thread::sleep(Duration::from_millis(5));
                share = (began.elapsed().as_secs_f64() / seconds).min(1.0);
                while done < (lines as f64 * share) as u64 / SINKS as u64 {
                    logs[rng.random_range(2..logs.len())].print(&sink, wire::unix_ms());
                    done += 1;
                }
                while logs[1].printed.load(Relaxed) < (searched_lines as f64 * share) as u64 {
                    logs[1].print(&sink, hour_ago_ms + (HOUR_MS as f64 * share) as u64);
                }
            }
        })
    });
    let invokes = Stream::new(Pace::Closed { clients: 1, seconds }, [Call::to(&tailed.function)]);
    let (printed, delays, invokes) = tokio::join!(
        try_join_all(printers),
        tail(&lab, tailed, &sinks[0], seconds),
        lab.drive("printing", invokes)
    );
    printed?;
    for sink in &sinks {
        while !sink.flush().await {
            ensure!(began.elapsed().as_secs_f64() < seconds + 120.0, "the last lines were not confirmed");
        }
    }
    let total = logs.iter().map(|log| log.printed.load(Relaxed)).sum::<u64>() as f64;
    let printed_per_s = total / began.elapsed().as_secs_f64();
    lab.report("control_cpu_us_per_line", (of_controls(&lab, CPU_SECONDS).await? - cpu_before) * 1e6 / total);
    lab.report("control_memory_mb", of_controls(&lab, "process_resident_memory_bytes").await? / 1e6);
    lab.report("bytes_per_line", of_controls(&lab, "lanternfish_log_stored_bytes_total").await? / total);
    lab.report("takeovers", of_controls(&lab, "lanternfish_log_takeovers_total").await?);
    lab.report("invoke_p99_ms", stats::added_ms(invokes?.all()).percentile(99.0));
    let delays = delays?;
    lab.report("tail_p50_ms", delays.percentile(50.0));
    lab.report("tail_max_ms", delays.percentile(100.0));

    for (metric, parameter, length) in
        [("find_request_max_ms", "request_id", 36), ("search_text_max_ms", "search", 18)]
    {
        let mut slowest = Duration::ZERO;
        for number in (0..SEARCHES).map(|tenth| tenth * searched_lines / SEARCHES) {
            let (asked, id) = (Instant::now(), searched.request(number).to_string());
            let found =
                searched.count(&lab, &format!("from={hour_ago_ms}&{parameter}={}", &id[..length])).await?;
            ensure!(found == 1, "request {id} has {found} lines");
            slowest = slowest.max(asked.elapsed());
        }
        lab.report(metric, slowest.as_secs_f64() * 1e3);
    }
    let check = async |log: &Log| {
        let (found, printed) = (log.count(&lab, "pattern=order").await?, log.printed.load(Relaxed));
        let is_told = async || anyhow::Ok(log.count(&lab, "pattern=dropped").await? > 0);
        ensure!(
            found == printed || (found < printed && is_told().await?),
            "a log has {found} of {printed} lines"
        );
        Ok((found, printed))
    };
    let checks = stream::iter(&logs[2..]).take(CHECKED_FUNCTIONS).map(check).buffer_unordered(CHECKS_AT_ONCE);
    let (kept, expected): (Vec<u64>, Vec<u64>) = checks.try_collect().await?;
    let (kept, expected) = (kept.iter().sum::<u64>(), expected.iter().sum::<u64>());
    lab.report("dropped_share", 1.0 - kept as f64 / expected as f64);
    lab.report("lines_per_s", printed_per_s * kept as f64 / expected as f64);
    Ok(lab)
}

/// The times from printing a line until it has been read.
async fn tail(lab: &Lab, log: &Log, sink: &LogSink, seconds: f64) -> Result<Sample> {
    let (began, mut delays) = (Instant::now(), Vec::new());
    while began.elapsed().as_secs_f64() < seconds - 1.0 {
        let (printed, now_ms) = (Instant::now(), wire::unix_ms());
        log.print(sink, now_ms);
        while log.count(lab, &format!("from={now_ms}")).await? == 0 {
            clock::sleep(0.02).await;
        }
        delays.push(printed.elapsed().as_secs_f64() * 1e3);
    }
    Ok(Sample::of(delays.into_iter()))
}

/// The sum over the control nodes that run.
async fn of_controls(lab: &Lab, metric: &str) -> Result<f64> {
    if lab.was_named(ONE_CONTROL) {
        return lab.cluster.metric_of(&lab.cluster.node("control-0")?, metric).await;
    }
    lab.cluster.metric(Role::Control, metric).await
}

impl Log {
    /// The ID of the run that prints the line of this number.
    fn request(&self, number: u64) -> RequestId {
        let bits: u128 = SmallRng::seed_from_u64(self.id.0.wrapping_add(number)).random();
        format!("{bits:032x}").parse().expect("32 hex digits are a UUID")
    }

    /// Prints about 105 bytes.
    fn print(&self, sink: &LogSink, unix_ms: u64) {
        let (number, order, buyer): (_, u64, u32) =
            (self.printed.fetch_add(1, Relaxed), rand::random(), rand::random());
        let text = format!(
            r#"{{"level":"INFO","message":"seats held","order":"{order:016x}","buyer":{buyer},"seats":{},"ms":{}}}"#,
            order % 8,
            buyer % 300
        );
        let (request_id, content) = (Some(self.request(number)), LogContent::Text { level: None, text });
        sink.push(
            self.id,
            &self.function.name,
            LogEntry { unix_ms, request_id, stream: Some(LogStream::default()), content },
        );
    }

    /// How many lines a read has, over all its pages.
    async fn count(&self, lab: &Lab, query: &str) -> Result<u64> {
        let (mut lines, mut next) = (0, Some(String::new()));
        while let Some(token) = next {
            let path = format!("/lanternfish/v1/functions/{}/logs?{query}{token}", self.function.name);
            let page = lab.cluster.api.call(&self.function.keys, "GET", &path, Value::Null).await?;
            lines += page["lines"].as_array().context("a page of the log has no lines")?.len() as u64;
            next = page["next"].as_str().map(|token| format!("&next={token}"));
        }
        Ok(lines)
    }
}
