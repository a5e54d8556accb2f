//! `lanternfish events`

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use http::Method;
use model::{DeadLetter, DeadLetterFilter, DeadLetterPage, RequestId};

use crate::api::Api;
use crate::output::{note, say, table, try_line};

const PATH: &str = "/lanternfish/v1/dead-letters";
const HEADINGS: [&str; 5] = ["ID", "FUNCTION", "ACCEPTED", "ATTEMPTS", "CAUSE"];

#[derive(Args)]
pub struct Events {
    #[command(subcommand)]
    command: Command,
    /// Print JSON: one object a line
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// List the events that were given up, oldest first
    #[command(after_help = "Example:\n  lanternfish events list send-tickets")]
    List { function: Option<String> },
    /// Show one, with its payload and its last error
    #[command(after_help = "Example:\n  lanternfish events show 7f3a1c9e-5b1d-4c55-9d0e-2f6b8a4e1d37")]
    Show { id: RequestId },
    /// Queue them again, with the same IDs and a fresh set of attempts
    #[command(after_help = "Example:\n  lanternfish events redrive send-tickets")]
    Redrive {
        #[command(flatten)]
        which: Which,
        /// Send the events of a deleted function to the function that now has its name
        #[arg(long)]
        to_new_function: bool,
    },
    /// Delete them for good
    #[command(after_help = "Example:\n  lanternfish events purge --all")]
    Purge(Which),
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Which {
    /// One event's ID, or a function's name (or NAME:ALIAS) for all of its dead letters
    id_or_function: Option<String>,
    /// Those of every function
    #[arg(long)]
    all: bool,
}

impl Which {
    fn filter(self) -> DeadLetterFilter {
        let id = self.id_or_function.as_ref().and_then(|text| text.parse().ok());
        DeadLetterFilter {
            id,
            function: self.id_or_function.filter(|_| id.is_none()),
            ..DeadLetterFilter::default()
        }
    }
}

impl Events {
    pub async fn run(self) -> Result<()> {
        let api = Api::from_environment()?;
        match self.command {
            Command::List { function } => list(&api, function, self.json).await,
            Command::Show { id } => show(&api.get(&format!("{PATH}/{id}")).await?, self.json),
            Command::Redrive { which, to_new_function } => {
                let filter = DeadLetterFilter { to_new_function, ..which.filter() };
                change(&api, filter, ("redrive", "redriven"), self.json).await
            }
            Command::Purge(which) => change(&api, which.filter(), ("purge", "purged"), self.json).await,
        }
    }
}

async fn list(api: &Api, function: Option<String>, json: bool) -> Result<()> {
    let mut filter = DeadLetterFilter { function, ..DeadLetterFilter::default() };
    let mut rows = Vec::new();
    let last_page = loop {
        let mut page: DeadLetterPage =
            api.get(&format!("{PATH}?{}", serde_urlencoded::to_string(&filter)?)).await?;
        for letter in &page.dead_letters {
            if json {
                try_line(serde_json::to_string(letter)?)?;
            } else {
                rows.push(summary(letter));
            }
        }
        filter.next = page.next.take();
        if filter.next.is_none() {
            break page;
        }
    };
    if !json {
        let dead = rows.len();
        table(HEADINGS, rows);
        note!("{dead} given up; {} of all your functions' events are still queued", last_page.queued);
    }
    if !last_page.unread_stores.is_empty() {
        note!("warning: this list was made without {}", last_page.unread_stores.join(" and "));
    }
    Ok(())
}

fn show(letter: &DeadLetter, json: bool) -> Result<()> {
    if json {
        return Ok(try_line(serde_json::to_string(letter)?)?);
    }
    let details = [("ERROR", letter.error.clone()), ("PAYLOAD", letter.payload.clone())];
    for (heading, value) in HEADINGS.into_iter().zip(summary(letter).map(Some)).chain(details) {
        try_line(format!("{heading:10}{}", value.as_deref().unwrap_or("-")))?;
    }
    Ok(())
}

async fn change(
    api: &Api,
    mut filter: DeadLetterFilter,
    (verb, done): (&str, &str),
    json: bool,
) -> Result<()> {
    let (mut count, mut skipped) = (0, 0);
    loop {
        let page: DeadLetterPage = api.call(Method::POST, &format!("{PATH}/{verb}"), &filter).await?;
        count += page.dead_letters.len();
        skipped += page.skipped;
        filter.next = page.next;
        if filter.next.is_none() {
            break;
        }
    }
    ensure!(
        count > 0 || skipped > 0 || filter.id.is_none(),
        "no dead letter has that ID; see `lanternfish events list`"
    );
    say!("{}", if json { serde_json::json!({ done: count }).to_string() } else { format!("{count} {done}") });
    ensure!(
        skipped == 0,
        "{skipped} not redriven, because their function was deleted; to send them to a new function of the same name, \
         create it and pass --to-new-function"
    );
    Ok(())
}

fn summary(letter: &DeadLetter) -> [String; 5] {
    let accepted = jiff::Timestamp::from_millisecond(letter.accepted_unix_ms as i64).unwrap_or_default();
    let qualifier = letter.qualifier.as_ref().map(|qualifier| format!(":{qualifier}")).unwrap_or_default();
    [
        letter.id.to_string(),
        format!("{}{qualifier}", letter.function),
        format!("{accepted:.0}"),
        letter.attempts.to_string(),
        format!("{:?}", letter.cause),
    ]
}
