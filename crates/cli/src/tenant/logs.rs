//! `lanternfish logs`

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use jiff::Timestamp;
use model::RequestId;
use serde::{Deserialize, Serialize};

use super::lambda::Target;
use crate::api::Api;
use crate::exit;
use crate::output::{note, try_line};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// They take 35 MB.
const BATCHES_IN_GENERATION: usize = 900_000;

#[derive(Args)]
pub struct Logs {
    /// All its versions share one log. By default, the function in ./lanternfish.toml
    function: Option<Target>,
    /// Keep printing new lines. Starts ten minutes back unless --since says otherwise
    #[arg(long, short, conflicts_with = "until")]
    follow: bool,
    /// How long ago, such as 15m or 2h, or a time, such as 2027-01-31T09:00Z
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    since: Option<u64>,
    /// In the same forms as --since
    #[arg(long, value_name = "TIME", value_parser = unix_ms)]
    until: Option<u64>,
    /// Only what one invoke printed
    #[arg(long, value_name = "ID")]
    request_id: Option<RequestId>,
    /// Only lines that have all these words, or that match a pattern such as '{ $.seats > 2 }'
    #[arg(long, value_name = "WORDS")]
    filter: Option<String>,
    /// Also print each run's START, END and REPORT, with its duration and memory
    #[arg(long)]
    reports: bool,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Serialize)]
struct Query<'a> {
    from: Option<u64>,
    until: Option<u64>,
    request_id: Option<RequestId>,
    pattern: Option<&'a str>,
    reports: bool,
    next: Option<String>,
    arrived_since: Option<String>,
}

#[derive(Deserialize)]
struct Page {
    lines: Vec<Line>,
    next: Option<String>,
    arrived: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(skip_serializing)]
    id: String,
    time: String,
    request_id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    level: Option<String>,
    message: String,
}

/// The IDs of the lines that have been printed, since each store delivers a line separately, at any time. A line's age
/// says nothing of whether it has been printed: a worker that was cut off sends lines of any age.
///
/// The IDs in a batch are consecutive, so one bitmap holds up to 128. When a generation is full, the one before it is dropped.
#[derive(Default)]
struct Printed {
    current: HashMap<u128, u128>,
    previous: HashMap<u128, u128>,
}

impl Printed {
    /// Returns whether the line is new.
    fn insert(&mut self, id: &str) -> Result<bool> {
        let id = u128::from_str_radix(id, 16).context("a line's ID is not a number")?;
        let (key, bit) = (id / 128, 1 << (id % 128));
        if self.current.len() == BATCHES_IN_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        let bits = self.current.entry(key).or_insert_with(|| self.previous.get(&key).copied().unwrap_or(0));
        Ok(std::mem::replace(bits, *bits | bit) & bit == 0)
    }
}

impl Logs {
    pub async fn run(self) -> Result<()> {
        let function = Target::or_project(self.function.clone())?.function;
        let api = Api::from_environment()?;
        let from =
            if self.follow { Some(self.since.map_or_else(|| unix_ms("10m"), Ok)?) } else { self.since };
        let mut query = Query {
            from,
            until: self.until,
            request_id: self.request_id,
            pattern: self.filter.as_deref(),
            reports: self.reports,
            next: None,
            arrived_since: self.follow.then(String::new),
        };
        let mut printed = Printed::default();
        loop {
            match self.print_new(&api, &function, query.clone(), &mut printed).await {
                outcome if !self.follow => return outcome.map(drop),
                Err(error) if exit::is_temporary(&error) => note!("still following: {error:#}"),
                outcome => query.arrived_since = outcome?,
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Returns how far the stores had come when the first page was read.
    async fn print_new(
        &self,
        api: &Api,
        function: &str,
        mut query: Query<'_>,
        printed: &mut Printed,
    ) -> Result<Option<String>> {
        let mut arrived = None;
        loop {
            let path =
                format!("/lanternfish/v1/functions/{function}/logs?{}", serde_urlencoded::to_string(&query)?);
            let page: Page = api.get(&path).await?;
            for line in &page.lines {
                if !printed.insert(&line.id)? {
                    continue;
                }
                let text = match self.json {
                    true => serde_json::to_string(line)?,
                    false => format!(
                        "{} {} {}{}",
                        line.time,
                        line.request_id.as_deref().unwrap_or("-"),
                        line.level.as_ref().map_or(String::new(), |level| format!("{level} ")),
                        line.message.trim_end_matches('\r')
                    ),
                };
                try_line(text)?;
            }
            (query.next, arrived) = (page.next, arrived.or(page.arrived));
            if query.next.is_none() {
                return Ok(arrived);
            }
        }
    }
}

fn unix_ms(text: &str) -> Result<u64> {
    let time = match text.parse::<jiff::Span>() {
        Ok(ago) => Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).checked_sub(ago)?.timestamp(),
        Err(_) => text.parse()?,
    };
    Ok(time.as_millisecond().max(0) as u64)
}
