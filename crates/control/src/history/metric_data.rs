//! CloudWatch's GetMetricData. A page is a stretch of time, and its token is the time at which the next one starts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use ciborium::Value;
use usage::{Periods, Query, Scope, Summaries};

use super::bad_request;
use super::cloudwatch::{periods, time_range};
use super::math::{self, TimeSeries};
use super::metric::{Metric, Statistic};
use super::protocol::{Fields, list, missing, optional, structure, time};
use super::{gaps, read};
use crate::caller::Caller;
use crate::error::{Error, Result};

const MAX_QUERIES: usize = 500;
const MAX_DATAPOINTS: u64 = 100_800;
/// Each costs a scan.
const MAX_DIFFERENT_PERIODS: usize = 16;
/// Of expressions that use ones which come after them.
const MAX_EXPRESSION_DEPTH: usize = 8;
pub const MAY_BE_SHORT: &str =
    "These figures may be too low: some of a node's counts from this time are missing.";

/// A query of one metric, rather than an expression.
struct DataQuery<'a> {
    id: &'a str,
    metric: Option<Metric>,
    statistic: Statistic,
    periods: Periods,
}

/// A query whose result is returned.
struct Output<'a> {
    id: &'a str,
    label: &'a str,
}

#[derive(Default)]
struct Queries<'a> {
    metrics: Vec<DataQuery<'a>>,
    /// Each with its ID.
    expressions: Vec<(&'a str, &'a str)>,
    outputs: Vec<Output<'a>>,
}

impl<'a> Queries<'a> {
    fn parse(request: Fields<'a>, caller: &Caller) -> Result<Self> {
        let (range, mut queries, mut ids) = (time_range(request)?, Self::default(), BTreeSet::new());
        for query in request.list("MetricDataQueries", MAX_QUERIES)?.iter().map(Fields) {
            let id = query.required("Id", Fields::text)?;
            if !ids.insert(id) {
                return Err(Error::invalid("Each of the MetricDataQueries must have an Id of its own."));
            }
            let mut label = id;
            if let Some(expression) = query.text("Expression")? {
                queries.expressions.push((id, expression));
            } else {
                let stat = query.required("MetricStat", Fields::structure)?;
                let metric = stat.required("Metric", Fields::structure)?;
                label = metric.required("MetricName", Fields::text)?;
                queries.metrics.push(DataQuery {
                    id,
                    metric: Metric::parse(metric, stat.text("Unit")?)?,
                    statistic: Statistic::parse(stat.required("Stat", Fields::text)?)?,
                    periods: periods(stat, range.clone(), caller)?,
                });
            }
            let label = query.text("Label")?.unwrap_or(label);
            queries.outputs.extend(query.flag("ReturnData")?.unwrap_or(true).then_some(Output { id, label }));
        }
        Ok(queries)
    }

    /// The most that a page could have. An expression has no more than the finest metric.
    fn points_in(&self, page: &Range<u64>) -> u64 {
        let counts = || self.metrics.iter().map(|query| within(&query.periods, page).count());
        counts().sum::<u64>() + self.expressions.len() as u64 * counts().max().unwrap_or(0)
    }

    async fn evaluate(&self, caller: &Caller, page: &Range<u64>) -> Result<HashMap<&'a str, TimeSeries>> {
        let (found, mut results) = (read_page(caller, &self.metrics, page).await?, HashMap::new());
        for DataQuery { id, metric, statistic, periods } in &self.metrics {
            let points = metric.iter().flat_map(|metric| {
                let summaries = &found[&(periods.seconds, metric.scope.clone())];
                summaries.iter().filter_map(|(at, counts)| Some((*at, metric.value(*statistic, counts)?)))
            });
            results.insert(*id, TimeSeries { periods: within(periods, page), points: points.collect() });
        }
        // An expression may use a later one.
        for _ in 0..MAX_EXPRESSION_DEPTH {
            for (id, expression) in &self.expressions {
                if !results.contains_key(id) {
                    let series = math::evaluate(expression, &results)?;
                    results.extend(series.map(|series| (*id, series)));
                    tokio::task::yield_now().await;
                }
            }
        }
        match self.expressions.iter().find(|(id, _)| !results.contains_key(id)) {
            Some((id, _)) => {
                Err(Error::invalid(format!("The expression {id} uses an unknown Id, or depends on itself.")))
            }
            None => Ok(results),
        }
    }
}

pub async fn get(caller: &Caller, request: Fields<'_>) -> Result<Value> {
    let queries = Queries::parse(request, caller)?;
    let whole = queries.metrics.first().ok_or_else(|| missing("MetricStat"))?.periods.range.clone();
    let is_descending = match request.text("ScanBy")? {
        None | Some("TimestampDescending") => true,
        Some("TimestampAscending") => false,
        Some(_) => return Err(Error::invalid("ScanBy must be TimestampDescending or TimestampAscending.")),
    };
    let rest =
        match request.text("NextToken")?.map(|token| token.parse().ok().filter(|it| whole.contains(it))) {
            None => whole,
            Some(Some(time)) if is_descending => whole.start..time,
            Some(Some(time)) => time..whole.end,
            Some(None) => {
                return Err(bad_request("InvalidNextToken", "The token is not from this query."));
            }
        };
    let most = request.number("MaxDatapoints")?.unwrap_or(MAX_DATAPOINTS).min(MAX_DATAPOINTS);
    let page = longest_page(&queries, &rest, is_descending, most);
    let next = (page != rest).then_some(if is_descending { page.start } else { page.end });

    let results = queries.evaluate(caller, &page).await?;
    let is_short = !gaps(caller, page).await?.is_empty();
    let warning = || structure([("Code", "PartialData".into()), ("Value", MAY_BE_SHORT.into())]);
    let describe = |query: &Output| {
        let mut points = Vec::from_iter(results[query.id].points.clone());
        if is_descending {
            points.reverse();
        }
        structure([
            ("Id", query.id.into()),
            ("Label", query.label.into()),
            ("Timestamps", list(points.iter().map(|(at, _)| time(*at)))),
            ("Values", list(points.iter().map(|(_, value)| (*value).into()))),
            ("StatusCode", if next.is_some() || is_short { "PartialData" } else { "Complete" }.into()),
        ])
    };
    Ok(structure([
        ("MetricDataResults", list(queries.outputs.iter().map(describe))),
        ("Messages", list(is_short.then(warning))),
        ("NextToken", optional(next.map(|time| time.to_string()))),
    ]))
}

/// The periods that start within the page.
fn within(Periods { range, seconds }: &Periods, page: &Range<u64>) -> Periods {
    let boundary =
        |time: u64| range.end.min(range.start + time.saturating_sub(range.start).next_multiple_of(*seconds));
    Periods { range: boundary(page.start)..boundary(page.end), seconds: *seconds }
}

/// It has at most so many points, unless it would then have none.
fn longest_page(queries: &Queries, rest: &Range<u64>, is_descending: bool, most: u64) -> Range<u64> {
    let page =
        |length| if is_descending { rest.end - length..rest.end } else { rest.start..rest.start + length };
    let points = |length| queries.points_in(&page(length));
    let (mut fits, mut too_long) = (0, rest.end - rest.start + 1);
    while too_long - fits > 1 {
        let length = fits.midpoint(too_long);
        *(if points(length) <= most { &mut fits } else { &mut too_long }) = length;
    }
    page(if points(fits) == 0 { too_long.min(rest.end - rest.start) } else { fits })
}

/// By the length of the periods, and the scope.
async fn read_page(
    caller: &Caller,
    queries: &[DataQuery<'_>],
    page: &Range<u64>,
) -> Result<BTreeMap<(u64, Scope), Summaries>> {
    let mut scans = BTreeMap::new();
    for DataQuery { metric, periods, statistic, .. } in queries {
        let (_, scopes) = scans.entry(periods.seconds).or_insert((within(periods, page), BTreeMap::new()));
        if let Some(metric) = metric {
            *scopes.entry(metric.scope.clone()).or_default() |= matches!(statistic, Statistic::Percentile(_));
        }
    }
    if scans.len() > MAX_DIFFERENT_PERIODS {
        return Err(Error::invalid(format!(
            "One call may have at most {MAX_DIFFERENT_PERIODS} different periods."
        )));
    }
    let mut found = BTreeMap::new();
    for (seconds, (periods, scopes)) in scans {
        let query = |(scope, with_percentiles)| Query { scope, periods: periods.clone(), with_percentiles };
        let queries = scopes.clone().into_iter().map(query).collect();
        let summaries = read(caller, caller.control.usage.summarize(caller.id, queries)).await?;
        found.extend(scopes.into_keys().map(|scope| (seconds, scope)).zip(summaries));
    }
    Ok(found)
}
