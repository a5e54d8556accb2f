//! `lanternfish history`

use anyhow::Result;
use clap::Args;
use jiff::{SpanRelativeTo, Timestamp, Unit};
use serde::{Deserialize, Serialize};

use super::lambda::Target;
use super::unix_ms;
use crate::api::Api;
use crate::output::{Output, note, table};

const DEFAULT_RANGE_S: u64 = 3600;

#[derive(Args)]
pub struct History {
    /// Such as checkout, or checkout:live for the invokes that named it so. By default, the whole account
    function: Option<Target>,
    /// How long ago, such as 15m or 2d, or a time, such as 2027-01-31T09:00Z. By default, an hour before the end
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// In the same forms as --since. By default, now
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    until: Option<u64>,
    /// The time that each line covers, such as 1m or 1h. By default, one that gives up to 60 lines
    #[arg(long, value_name = "LENGTH", value_parser = seconds)]
    period: Option<u64>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Query {
    from: u64,
    until: u64,
    function: Option<String>,
    qualifier: Option<String>,
    period: Option<u64>,
}

#[derive(Deserialize)]
struct Answer {
    points: Vec<Point<i64>>,
    total: Figures,
    #[serde(default)]
    gaps: Gaps,
}

/// The times from which some counts are missing.
#[derive(Default, Deserialize)]
pub struct Gaps(Vec<Gap>);

#[derive(Deserialize)]
struct Gap {
    from: i64,
    until: i64,
}

impl Gaps {
    pub fn warn(&self) -> Result<()> {
        for gap in &self.0 {
            let (from, until) = (Timestamp::from_second(gap.from)?, Timestamp::from_second(gap.until)?);
            note!(
                "These figures may be too low: counts that a node had between {from} and {until} are missing."
            );
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct Point<Time> {
    time: Time,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize, Deserialize)]
struct Figures {
    invokes: u64,
    errors: u64,
    throttles: u64,
    unserved: u64,
    unknown_outcomes: u64,
    cold_starts: u64,
    concurrency: u64,
    gb_seconds: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
}

impl History {
    pub async fn run(self) -> Result<()> {
        let until = self.until.unwrap_or_else(wire::unix_ms).div_ceil(1000);
        let query = Query {
            from: self.since.map_or(until.saturating_sub(DEFAULT_RANGE_S), |ms| ms / 1000),
            until,
            qualifier: self.function.as_ref().and_then(|it| Some(it.qualifier.as_ref()?.to_string())),
            function: self.function.map(|target| target.function),
            period: self.period,
        };
        let path = format!("/lanternfish/v1/history?{}", serde_urlencoded::to_string(&query)?);
        let Answer { points, total, gaps } = Api::from_environment()?.get(&path).await?;
        gaps.warn()?;
        let with_text =
            |Point { time, figures }| Ok(Point { time: Timestamp::from_second(time)?.to_string(), figures });
        let mut points = points.into_iter().map(with_text).collect::<Result<Vec<_>>>()?;
        if self.output.json {
            return points.iter().try_for_each(|point| self.output.print(point, || ()));
        }
        if points.is_empty() {
            note!(
                "Nothing was invoked by that name in that time. A run is counted some seconds after it ends."
            );
            return Ok(());
        }
        points.push(Point { time: "total".into(), figures: total });
        let heading = [
            "TIME",
            "INVOKES",
            "ERRORS",
            "THROTTLES",
            "503S",
            "UNKNOWN",
            "COLD",
            "CONCURRENCY",
            "P50_MS",
            "P99_MS",
            "MAX_MS",
            "GB_SECONDS",
        ];
        table(heading, points.into_iter().map(row));
        Ok(())
    }
}

fn row(Point { time, figures: it }: Point<String>) -> [String; 12] {
    let [invokes, errors, throttles, unserved, unknown, cold, concurrency] = [
        it.invokes,
        it.errors,
        it.throttles,
        it.unserved,
        it.unknown_outcomes,
        it.cold_starts,
        it.concurrency,
    ]
    .map(|count| count.to_string());
    let [p50, p99, max] =
        [it.p50_ms, it.p99_ms, it.max_ms].map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.1}")));
    let gb_seconds = format!("{:.3}", it.gb_seconds);
    [time, invokes, errors, throttles, unserved, unknown, cold, concurrency, p50, p99, max, gb_seconds]
}

/// A bare number is in seconds, as CloudWatch's periods are.
fn seconds(text: &str) -> Result<u64> {
    let of_span =
        || Ok(text.parse::<jiff::Span>()?.total((Unit::Second, SpanRelativeTo::days_are_24_hours()))? as u64);
    text.parse().or_else(|_| of_span())
}
