//! The calls of CloudWatch that read metrics.

use std::collections::BTreeSet;
use std::ops::Range;

use axum::http::request::Parts;
use axum::response::Response;
use ciborium::Value;
use model::Qualifier;
use usage::{Counts, Periods, Query, Scope};

use super::bad_request;
use super::metric::{self, METRICS, Metric, NAMESPACE, Statistic};
use super::protocol::{Fields, Protocol, list, optional, structure, time};
use super::{check_count, gaps, metric_data, read, read_one};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::services::Call;

const METRICS_PER_PAGE: usize = 500;
/// A metric is listed for this long after its last data.
const LISTED_FOR_S: u64 = 14 * 86_400;

pub async fn serve(Call { caller, operation, request_id, body, .. }: Call, head: &Parts) -> Result<Response> {
    let protocol = Protocol::of(head);
    let request = protocol.decode(&body)?;
    let answer = match operation.as_str() {
        "GetMetricStatistics" => get_statistics(&caller, Fields(&request)).await,
        "GetMetricData" => metric_data::get(&caller, Fields(&request)).await,
        "ListMetrics" => list_metrics(&caller, Fields(&request)).await,
        _ => Err(Error::unsupported(format!("CloudWatch's {operation}"))),
    };
    Ok(protocol.encode(&operation, &request_id, &answer?))
}

async fn get_statistics(caller: &Caller, request: Fields<'_>) -> Result<Value> {
    let metric = Metric::parse(request, request.text("Unit")?)?;
    let periods = periods(request, time_range(request)?, caller)?;
    check_count(&periods)?;
    let statistics = |field, most, are_percentiles| {
        let parse = |name| match Statistic::parse(name)? {
            statistic if matches!(statistic, Statistic::Percentile(_)) == are_percentiles => {
                Ok((name, statistic))
            }
            _ => {
                Err(Error::invalid("Percentiles belong in ExtendedStatistics, and all others in Statistics."))
            }
        };
        BTreeSet::from_iter(request.texts(field, most)?).into_iter().map(parse).collect::<Result<Vec<_>>>()
    };
    let (plain, extended) =
        (statistics("Statistics", 5, false)?, statistics("ExtendedStatistics", 10, true)?);
    if plain.is_empty() && extended.is_empty() {
        let message = "Give Statistics or ExtendedStatistics.";
        return Err(bad_request("InvalidParameterCombinationException", message));
    }
    let (mut points, mut label) = (Vec::new(), request.text("MetricName")?.map(String::from));
    if let Some(metric) = metric {
        let describe = |(start, counts): (u64, Counts)| {
            metric.value(Statistic::Sum, &counts)?;
            let value = |&(name, statistic)| (name, optional(metric.value(statistic, &counts)));
            let percentiles = (!extended.is_empty()).then(|| structure(extended.iter().map(value)));
            let rest = [
                ("Timestamp", time(start)),
                ("Unit", metric.unit().into()),
                ("ExtendedStatistics", optional(percentiles)),
            ];
            Some(structure(plain.iter().map(value).chain(rest)))
        };
        let range = periods.range.clone();
        let query = Query { scope: metric.scope.clone(), periods, with_percentiles: !extended.is_empty() };
        points.extend(read_one(caller, query).await?.into_iter().filter_map(describe));
        // The answer has no other place for a warning.
        if !gaps(caller, range).await?.is_empty() {
            label = label.map(|name| format!("{name}. {}", metric_data::MAY_BE_SHORT));
        }
    }
    Ok(structure([("Label", optional(label)), ("Datapoints", list(points))]))
}

/// The token names the last metric that was given, so paging survives metrics that come and go.
async fn list_metrics(caller: &Caller, request: Fields<'_>) -> Result<Value> {
    let (namespace, wanted_name) = (request.text("Namespace")?, request.text("MetricName")?);
    let filter = |it| Ok((Fields(it).required("Name", Fields::text)?, Fields(it).text("Value")?));
    let filters = metric::dimensions(request)?.iter().map(filter).collect::<Result<Vec<_>>>()?;
    let age = match request.text("RecentlyActive")? {
        None => LISTED_FOR_S,
        Some("PT3H") => 3 * 3600,
        Some(_) => return Err(Error::invalid("The parameter RecentlyActive must be PT3H.")),
    };
    let (usage, mut scopes) = (&caller.control.usage, BTreeSet::new());
    if namespace.is_none_or(|namespace| namespace == NAMESPACE) {
        let range = Periods::widen(usage.now().saturating_sub(age)..usage.now() + 3600, usage.now());
        for series in read(caller, usage.series(caller.id, range)).await?.into_keys() {
            let function = Some(series.function).filter(|name| !name.is_empty());
            let version = series.version.filter(|_| matches!(series.qualifier, Some(Qualifier::Alias(_))));
            let resource =
                Scope { function: function.clone(), qualifier: Some(series.qualifier), version: None };
            let all = [
                Scope::default(),
                Scope { function, ..Scope::default() },
                Scope { version, ..resource.clone() },
                resource,
            ];
            scopes.extend(all.iter().map(metric::dimensions_of));
        }
    }
    let passes = |dimensions: &Vec<(&str, String)>| {
        let has = |(name, value): &(&str, Option<&str>)| {
            dimensions.iter().any(|it| it.0 == *name && value.is_none_or(|value| value == it.1))
        };
        filters.iter().all(has)
    };
    let names =
        || METRICS.iter().map(|(name, _)| *name).filter(|name| wanted_name.is_none_or(|it| it == *name));
    let key = |dimensions: &[(&str, String)], name: &str| {
        dimensions.iter().map(|(_, value)| format!("{value}/")).chain([name.to_owned()]).collect::<String>()
    };
    let all = scopes
        .iter()
        .filter(|it| passes(it))
        .flat_map(|it| names().map(move |name| (key(it, name), name, it)));
    let after = request.text("NextToken")?.unwrap_or_default();
    let mut rest: Vec<_> = all.filter(|(key, ..)| **key > *after).collect();
    rest.sort_unstable();
    let next = (rest.len() > METRICS_PER_PAGE).then(|| rest[METRICS_PER_PAGE - 1].0.clone());
    let describe = |(_, name, dimensions): (_, &str, &Vec<(&str, String)>)| {
        let describe = |(name, value): &(&str, String)| {
            structure([("Name", (*name).into()), ("Value", value.clone().into())])
        };
        let dimensions = list(dimensions.iter().map(describe));
        structure([("Namespace", NAMESPACE.into()), ("MetricName", name.into()), ("Dimensions", dimensions)])
    };
    let metrics = list(rest.into_iter().take(METRICS_PER_PAGE).map(describe));
    Ok(structure([("Metrics", metrics), ("NextToken", optional(next))]))
}

pub fn time_range(request: Fields) -> Result<Range<u64>> {
    let (start, end) =
        (request.required("StartTime", Fields::time)?, request.required("EndTime", Fields::time)?);
    super::time_range(start as u64, end.ceil() as u64)
}

/// CloudWatch's periods of under a minute give minutes, as they do for any metric of standard resolution.
pub fn periods(request: Fields, range: Range<u64>, caller: &Caller) -> Result<Periods> {
    let seconds = match request.required("Period", Fields::number)? {
        1 | 5 | 10 | 20 | 30 => 60,
        seconds => seconds,
    };
    super::periods(range, seconds, caller.control.usage.now())
}
