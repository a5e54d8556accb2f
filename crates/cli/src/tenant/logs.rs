//! `lanternfish logs`

use std::collections::BTreeSet;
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

const POLL_EVERY: Duration = Duration::from_secs(1);
/// Workers deliver lines independently, so one may turn up after later ones. Following looks back this far.
const LATE_MS: u64 = 10_000;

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
}

#[derive(Deserialize)]
struct Page {
    lines: Vec<Line>,
    next: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    #[serde(skip_serializing)]
    id: String,
    #[serde(skip_serializing)]
    unix_ms: u64,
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
        let mut from =
            if self.follow { Some(self.since.map_or_else(|| unix_ms("10m"), Ok)?) } else { self.since };
        let mut printed = BTreeSet::new();
        loop {
            match self.print_new(&api, &function, from, &mut printed).await {
                outcome if !self.follow => return outcome,
                Err(error) if exit::is_temporary(&error) => note!("still following: {error:#}"),
                outcome => {
                    outcome?;
                    from = from.max(printed.last().map(|(newest, _)| newest.saturating_sub(LATE_MS)));
                    printed.retain(|(time, _)| Some(*time) >= from);
                }
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    async fn print_new(
        &self,
        api: &Api,
        function: &str,
        from: Option<u64>,
        printed: &mut BTreeSet<(u64, String)>,
    ) -> Result<()> {
        let pattern = self.filter.as_deref();
        let mut query = Query {
            from,
            until: self.until,
            request_id: self.request_id,
            pattern,
            reports: self.reports,
            next: None,
        };
        loop {
            let path =
                format!("/lanternfish/v1/functions/{function}/logs?{}", serde_urlencoded::to_string(&query)?);
            let page: Page = api.get(&path).await?;
            for line in page.lines.iter().filter(|line| printed.insert((line.unix_ms, line.id.clone()))) {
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
                return Ok(());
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
