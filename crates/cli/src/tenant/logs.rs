//! `lanternfish logs`

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use serde::{Deserialize, Serialize};

use crate::api::Api;

#[derive(Args)]
pub struct Logs {
    function: String,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Page {
    lines: Vec<Line>,
    next: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    time: String,
    request_id: Option<String>,
    message: String,
}

impl Logs {
    pub async fn run(self) -> Result<()> {
        let api = Api::from_environment()?;
        let mut query = String::new();
        loop {
            let page: Page =
                api.get(&format!("/lanternfish/v1/functions/{}/logs{query}", self.function)).await?;
            for line in page.lines {
                let text = match self.json {
                    true => serde_json::to_string(&line)?,
                    false => format!(
                        "{} {} {}",
                        line.time,
                        line.request_id.as_deref().unwrap_or("-"),
                        line.message
                    ),
                };
                writeln!(io::stdout(), "{text}")?;
            }
            let Some(next) = page.next else { return Ok(()) };
            query = format!("?next={next}");
        }
    }
}
