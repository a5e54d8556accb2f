//! `lanternfish logs`

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use jiff::Timestamp;
use model::RequestId;
use serde::{Deserialize, Serialize};

use super::lambda::Target;
use crate::api::Api;
use crate::exit;
use crate::output::{note, try_line};

const POLL_EVERY: Duration = Duration::from_millis(500);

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

#[derive(Serialize)]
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
    time: String,
    request_id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    level: Option<String>,
    message: String,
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
            arrived_since: None,
        };
        loop {
            match self.print_new(&api, &function, &mut query).await {
                outcome if !self.follow => return outcome,
                Err(error) if exit::is_temporary(&error) => note!("still following: {error:#}"),
                outcome => outcome?,
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// Advances the query with each page, so that a read which fails goes on where it stopped.
    async fn print_new(&self, api: &Api, function: &str, query: &mut Query<'_>) -> Result<()> {
        loop {
            let path =
                format!("/lanternfish/v1/functions/{function}/logs?{}", serde_urlencoded::to_string(&query)?);
            let page: Page = api.get(&path).await?;
            for line in &page.lines {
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
            query.next = page.next;
            if query.next.is_none() {
                query.arrived_since = page.arrived;
                return Ok(());
            }
        }
    }
}

/// A time, or a length of time before now. "10m", "-10m" and "10 minutes ago" are the same.
pub fn unix_ms(text: &str) -> Result<u64> {
    let time = match text.parse::<jiff::Span>() {
        Ok(ago) => Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).checked_sub(ago.abs())?.timestamp(),
        Err(_) => text.parse()?,
    };
    Ok(time.as_millisecond().max(0) as u64)
}
