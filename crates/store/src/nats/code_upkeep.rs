//! Repair and garbage collection of the code on one server. Every failure here is reported to the operator.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use model::{Code, Settings};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::code::{self, Blob};
use super::failures::report_failure;
use super::runtime_list;
use super::servers::{Server, Servers, within};
use super::session::Session;
use crate::Mirror;
use crate::parcel::Parcel;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How soon a write that one server missed, though it stayed connected, is repaired.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(60);
/// How often every copy is read back and checked against its hash, besides whenever a server connects.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const MAX_CONCURRENT_REPAIRS: usize = 4;
/// How many rounds, at least, and how many searches for unused zips take place in one retention period.
const ROUNDS_PER_RETENTION: u32 = 8;
const SEARCHES_PER_RETENTION: u32 = 4;

/// How long a zip stays on disk after its last use: the retention, and the waits for one search and two rounds.
pub fn unused_code_lifetime(settings: &Settings) -> Duration {
    let retention = Duration::from_secs(settings.unused_code_retention_s);
    retention + retention / SEARCHES_PER_RETENTION + 2 * retention / ROUNDS_PER_RETENTION
}

pub(super) struct CodeUpkeep<'a> {
    pub servers: &'a Servers,
    pub mirror: &'a Mirror,
    pub server: &'a Server,
    /// How long a zip must go unused before it is deleted.
    pub retention: Duration,
}

/// The zips on one server that nothing uses. Sequence numbers are valid for one session only, and so is this.
#[derive(Default)]
struct Garbage {
    /// By name: when the zip was found to be unused, and the stream's last sequence number at that moment.
    zips: HashMap<String, (Instant, u64)>,
    searched_at: Option<Instant>,
}

impl CodeUpkeep<'_> {
    pub async fn run(self) {
        let is_whole =
            metrics::gauge!("lanternfish_code_store_whole", "store" => self.server.name.to_string());
        loop {
            is_whole.set(0);
            let session = self.server.session().await;
            tokio::select! {
                () = session.closed() => {}
                () = self.maintain(&session, &is_whole) => {}
            }
        }
    }

    async fn maintain(&self, session: &Session, is_whole: &metrics::Gauge) {
        let (mut verified, mut garbage, mut scrubbed_at) =
            (HashSet::new(), Garbage::default(), Instant::now());
        let interval = (self.retention / ROUNDS_PER_RETENTION).min(MAX_ROUND_INTERVAL);
        loop {
            if scrubbed_at.elapsed() >= SCRUB_INTERVAL {
                (verified, scrubbed_at) = (HashSet::new(), Instant::now());
            }
            // An old catalog is good enough to repair by. It can't show that a zip is unused, or that none is missing.
            let newest = self.mirror.catch_up().await;
            let is_current = self.succeeded("collect_code", newest.context("reading the catalog").map(drop));
            let catalog = self.mirror.catalog();
            let runtimes = catalog.runtimes.values().map(|added| added.archive);
            let uploads: HashSet<_> =
                catalog.accounts.values().flat_map(|account| account.zips()).chain(runtimes).collect();
            let compiled = catalog.accounts.values().flat_map(|account| account.compiled_zips());
            let used: HashSet<_> = compiled.chain(uploads.iter().copied()).collect();
            drop(catalog);

            let is_repaired = self.repair_all(session, (&used, &uploads), &mut verified).await && is_current;
            is_whole.set(u8::from(is_repaired));
            let is_collected = is_current && self.collect(session, &used, &mut garbage).await;
            sleep(if is_repaired && is_collected { interval } else { RETRY_DELAY }).await;
        }
    }

    /// Returns whether the server now has a good copy of every zip in use. A zip that is not among the `uploads` only
    /// adds bytecode to one of them, so a failure to repair it is no fault, and the next scrub tries again.
    async fn repair_all(
        &self,
        session: &Session,
        (used, uploads): (&HashSet<Code>, &HashSet<Code>),
        verified: &mut HashSet<Code>,
    ) -> bool {
        verified.retain(|code| used.contains(code));
        let unverified: Vec<_> = used.difference(verified).copied().collect();
        let repair = |code| async move {
            let repaired = self.repair(session, code).await;
            (!uploads.contains(&code) || self.succeeded("repair_code", repaired)).then_some(code)
        };
        let repairs = stream::iter(unverified).map(repair).buffer_unordered(MAX_CONCURRENT_REPAIRS);
        verified.extend(repairs.collect::<Vec<_>>().await.into_iter().flatten());
        verified.len() == used.len()
    }

    async fn repair(&self, session: &Session, code: Code) -> Result<()> {
        let blob = Blob(Parcel::of(code));
        let Err(fault) = within(blob.patience(), code::read(code, session)).await else { return Ok(()) };
        let copy = async {
            ensure!(session.is_open(), "the connection was lost");
            let sealed = code::seal(code, code::read_any(code, self.servers).await?).await?;
            within(blob.patience(), blob.write(session, &sealed)).await
        };
        copy.await.with_context(|| format!("replacing {} ({fault:#})", blob.name()))?;
        tracing::info!(store = %self.server.name, zip = blob.name(), "replaced a copy of code: {fault:#}");
        metrics::counter!("lanternfish_code_repairs_total").increment(1);
        Ok(())
    }

    /// Deletes the zips that were unused in every round of a retention period. An upload of the same zip meanwhile has
    /// higher sequence numbers, and so is spared. Returns whether every step succeeded.
    async fn collect(&self, session: &Session, used: &HashSet<Code>, garbage: &mut Garbage) -> bool {
        let used: HashSet<_> = used.iter().map(|&code| Blob(Parcel::of(code)).name()).collect();
        garbage.zips.retain(|name, _| !used.contains(name));
        let mut is_done = true;
        for (name, (unused_since, last)) in garbage.zips.clone() {
            if unused_since.elapsed() < self.retention {
                continue;
            }
            let its_chunks = json!({ "filter": format!("{name}.*"), "seq": last + 1 });
            let purged = within(REQUEST_TIMEOUT, session.purge("CODE", its_chunks)).await;
            if self.succeeded("collect_code", purged.with_context(|| format!("deleting {name}"))) {
                garbage.zips.remove(&name);
                metrics::counter!("lanternfish_code_deletions_total").increment(1);
            } else {
                is_done = false;
            }
        }
        if garbage.searched_at.is_none_or(|at| at.elapsed() >= self.retention / SEARCHES_PER_RETENTION) {
            is_done &= self.succeeded("collect_code", garbage.search(session, &used).await);
        }
        is_done
    }

    /// Reports the outcome if it is a failure.
    fn succeeded(&self, task: &'static str, outcome: Result<()>) -> bool {
        outcome.inspect_err(|error| report_failure(task, &self.server.name, error)).is_ok()
    }
}

impl Garbage {
    /// Lists every chunk, because an upload that failed may have left any of them.
    async fn search(&mut self, session: &Session, used: &HashSet<String>) -> Result<()> {
        let last = within(REQUEST_TIMEOUT, session.extent("CODE")).await?.last;
        let chunks = within(REQUEST_TIMEOUT, session.subjects("CODE", "code.*.*")).await?;
        let names = chunks
            .keys()
            .filter(|subject| *subject != runtime_list::SUBJECT)
            .filter_map(|subject| Some(subject.rsplit_once('.')?.0));
        for name in names.filter(|name| !used.contains(*name)) {
            self.zips.entry(name.to_owned()).or_insert((Instant::now(), last));
        }
        self.searched_at = Some(Instant::now());
        Ok(())
    }
}
