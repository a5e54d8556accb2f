//! Reading the counts of runs and refusals: by our own routes here, and by CloudWatch's calls in [`cloudwatch`].
//!
//! History goes by a function's name, and outlives the function.

pub mod cloudwatch;
mod math;
mod metric;
mod metric_data;
mod protocol;
mod workers;

use std::collections::BTreeMap;
use std::ops::Range;

use axum::Json;
use axum::routing::get;
use model::Qualifier;
use serde::Deserialize;
use serde_json::{Value, json};
use usage::{Counts, Periods, Scope, Summaries};

pub use self::workers::{lease_ages, worker_names};
use crate::Routes;
use crate::caller::{Caller, Operator};
use crate::error::{Error, Result, unavailable};
use crate::request::{Query, plain_name};

/// As for CloudWatch's GetMetricStatistics.
const MAX_PERIODS: u64 = 1440;
/// Unless a period is given, it is the first of these that needs no more than so many points.
const ROUND_PERIODS_S: [u64; 8] = [60, 300, 900, 3600, 3 * 3600, 6 * 3600, 86_400, 7 * 86_400];
const DEFAULT_POINTS: u64 = 60;
/// The end of the year 9999.
const MAX_TIME_S: u64 = 253_402_300_799;

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/history", get(history))
        .route("/lanternfish/v1/history/functions", get(functions))
        .route("/lanternfish/v1/usage", get(usage))
}

#[derive(Deserialize)]
struct Wanted {
    /// In Unix seconds, like every time here.
    from: u64,
    until: u64,
    function: Option<String>,
    qualifier: Option<String>,
    period: Option<u64>,
    points: Option<u64>,
}

async fn history(caller: Caller, Query(wanted): Query<Wanted>) -> Result<Json<Value>> {
    wanted.function.iter().try_for_each(|name| plain_name("function", name, 64))?;
    let qualifier = wanted.qualifier.as_deref().filter(|_| wanted.function.is_some());
    let scope = Scope {
        function: wanted.function.as_deref().map(Into::into),
        qualifier: qualifier.map(|text| Some(Qualifier::from(text))),
        version: None,
    };
    let (range, now) = (time_range(wanted.from, wanted.until)?, caller.control.usage.now());
    let periods = match wanted.period {
        Some(seconds) => periods(range, seconds, now)?,
        None => round_periods(range, wanted.points.unwrap_or(DEFAULT_POINTS).min(MAX_PERIODS), now)?,
    };
    check_count(&periods)?;
    let summaries = read_one(
        &caller,
        usage::Query { scope: scope.clone(), periods: periods.clone(), with_percentiles: true },
    )
    .await?;
    let mut total = Counts::default();
    summaries.values().for_each(|counts| total.add(counts));
    let point = |(time, counts)| with(describe(counts, &scope), "time", time);
    Ok(Json(json!({
        "from": periods.range.start,
        "until": periods.range.end,
        "period": periods.seconds,
        "points": summaries.iter().map(point).collect::<Vec<_>>(),
        "total": describe(&total, &scope),
        "gaps": describe_gaps(gaps(&caller, periods.range).await?),
    })))
}

/// Each function's totals.
async fn functions(caller: Caller, Query(wanted): Query<Wanted>) -> Result<Json<Value>> {
    let usage = &caller.control.usage;
    let range = Periods::widen(time_range(wanted.from, wanted.until)?, usage.now());
    let mut totals = BTreeMap::<_, Counts>::new();
    for (series, counts) in read(&caller, usage.series(caller.id, range)).await? {
        totals.entry(series.function).or_default().add(&counts);
    }
    totals.remove("");
    let scope = Scope { function: Some("".into()), ..Scope::default() };
    let functions = totals.iter().map(|(name, counts)| with(describe(counts, &scope), "name", name.as_str()));
    Ok(Json(json!({ "functions": functions.collect::<Vec<_>>() })))
}

/// Every tenant is listed, and a deleted one if it has counts. No two lines have the same name.
async fn usage(Operator(control): Operator, Query(wanted): Query<Wanted>) -> Result<Json<Value>> {
    let range = Periods::widen(time_range(wanted.from, wanted.until)?, control.usage.now());
    let mut totals = control.usage.usage(range.clone()).await.map_err(out_of_reach)?;
    let gaps = describe_gaps(control.usage.gaps(None, range.clone()).await.map_err(out_of_reach)?);
    let catalog = control.mirror.catalog();
    catalog.tenants().for_each(|account| _ = totals.entry(account.tenant.id).or_default());
    let mut holders = BTreeMap::<&str, usize>::new();
    catalog.accounts.values().for_each(|account| *holders.entry(&account.tenant.name).or_default() += 1);
    let describe = |(id, counts): (_, &Counts)| {
        let name = match catalog.accounts.get(id).map(|account| &account.tenant) {
            Some(it) if it.is_deleted() && holders[&*it.name] > 1 => format!("{} (deleted {id})", it.name),
            Some(it) => it.name.clone(),
            None => format!("{id}"),
        };
        json!({ "tenant": name, "invokes": counts.invocations, "gb_seconds": counts.gb_seconds() })
    };
    let tenants: Vec<_> = totals.iter().map(describe).collect();
    Ok(Json(json!({ "from": range.start, "until": range.end, "tenants": tenants, "gaps": gaps })))
}

/// The times from which counts are missing that may be this tenant's, in this range.
async fn gaps(caller: &Caller, range: Range<u64>) -> Result<Vec<Range<u64>>> {
    read(caller, caller.control.usage.gaps(Some(caller.id), range)).await
}

fn describe_gaps(gaps: Vec<Range<u64>>) -> Value {
    gaps.iter().map(|gap| json!({ "from": gap.start, "until": gap.end })).collect()
}

fn describe(counts: &Counts, scope: &Scope) -> Value {
    let percentile_ms = |percent| counts.durations.percentile_us(percent).map(|us| us.round() / 1000.0);
    json!({
        "invokes": counts.invocations,
        "errors": counts.errors,
        "throttles": counts.throttles,
        "unserved": counts.unserved,
        "unknown_outcomes": counts.unknown_outcomes,
        "cold_starts": counts.cold_starts,
        "concurrency": counts.peak_concurrency(scope),
        "gb_seconds": counts.gb_seconds(),
        "p50_ms": percentile_ms(50.0),
        "p99_ms": percentile_ms(99.0),
        "max_ms": percentile_ms(100.0),
    })
}

fn with(mut object: Value, field: &str, value: impl serde::Serialize) -> Value {
    object[field] = json!(value);
    object
}

fn time_range(from: u64, until: u64) -> Result<Range<u64>> {
    if from >= until {
        return Err(Error::invalid("The start time must be before the end time."));
    }
    if until > MAX_TIME_S {
        return Err(Error::invalid("The end time is after the year 9999. Times are in seconds since 1970."));
    }
    Ok(from..until)
}

fn periods(range: Range<u64>, seconds: u64, now: u64) -> Result<Periods> {
    if seconds == 0 || seconds > MAX_TIME_S || !seconds.is_multiple_of(60) {
        return Err(Error::invalid("The period must be a multiple of 60 seconds."));
    }
    Periods::new(range, seconds, now).ok_or_else(|| {
        Error::invalid(
            "Minutes are kept for 15 days. To start earlier, use a period that is a multiple of an hour.",
        )
    })
}

/// They begin at round times, so that a chart keeps its shape as its range moves.
fn round_periods(range: Range<u64>, points: u64, now: u64) -> Result<Periods> {
    let rounded =
        |seconds: u64| Periods::new(range.start - range.start % seconds.min(3600)..range.end, seconds, now);
    let fitting = ROUND_PERIODS_S.into_iter().filter_map(rounded).find(|it| it.count() <= points + 1);
    let longer = || {
        periods(
            range.clone(),
            (range.end - range.start).div_ceil(points.max(1)).next_multiple_of(86_400),
            now,
        )
    };
    fitting.map_or_else(longer, Ok)
}

fn check_count(periods: &Periods) -> Result<()> {
    // Widening to whole minutes may add one.
    if periods.count() > MAX_PERIODS + 1 {
        let message = format!(
            "You have requested up to {} datapoints, which exceeds the limit of {MAX_PERIODS}. \
             Lengthen the period, or shorten the range.",
            periods.count()
        );
        return Err(bad_request("InvalidParameterCombinationException", message));
    }
    Ok(())
}

async fn read_one(caller: &Caller, query: usage::Query) -> Result<Summaries> {
    let scan = caller.control.usage.summarize(caller.id, vec![query]);
    Ok(read(caller, scan).await?.pop().unwrap_or_default())
}

/// Runs a scan, when no other of this tenant's is running.
async fn read<T>(caller: &Caller, scan: impl Future<Output = anyhow::Result<T>>) -> Result<T> {
    let _turn = caller.locks.reading_history.lock().await;
    caller.check_key().await?;
    scan.await.map_err(|error| match error.downcast::<usage::TooLarge>() {
        Ok(too_large) => bad_request("InvalidParameterCombinationException", too_large),
        Err(cause) => out_of_reach(cause),
    })
}

fn bad_request(kind: &'static str, message: impl std::fmt::Display) -> Error {
    Error::new(axum::http::StatusCode::BAD_REQUEST, kind, message)
}

fn out_of_reach(cause: anyhow::Error) -> Error {
    unavailable("The bucket that holds the history is out of reach, or lacks part of it; retry later", &cause)
}
