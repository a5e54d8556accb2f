//! The unfinished events in a backup: a series of the log's own messages, each after its length.
//!
//! Nothing tells which of them ran after the backup was taken. So a restore runs none, and makes each a dead letter that its
//! tenant can redrive. It leaves alone those that the stores still hold. One that they have as finished comes back, since
//! its tenant's deletion may be what finished it.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use catalog::seal::Seal;
use event_log::{
    BatchId, Failure, MessageSize, Progress, Purpose, Record, Replica, Replicas, Shard, Writer, read_saved,
    write_saved,
};
use futures::future::join_all;
use model::{Catalog, Cause, NodeConfig};
use tokio::time::timeout;

use crate::ledger::{Ledger, Part};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A reader that is slower than the log's writers would never reach its end.
const MAX_TIMES_OVERTAKEN: u32 = 100;
const WHY_DEAD: &str = "It was queued when a backup was taken, and may have run since.";

/// The stores that have not failed so far.
pub struct Stores {
    replicas: Replicas,
    usable: Vec<usize>,
    last_failure: String,
}

impl Stores {
    /// `config` is a dispatcher's.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let replicas = Replicas::connect(config)?;
        Ok(Self { usable: (0..replicas.names().len()).collect(), replicas, last_failure: String::new() })
    }

    /// Fails once too few are left to know of every confirmed event.
    pub fn check_majority(&self) -> Result<()> {
        let is_majority = self.usable.len() * 2 > self.replicas.names().len();
        ensure!(is_majority, "too few of the events' stores can be used ({})", self.last_failure);
        Ok(())
    }

    pub async fn reach(&mut self) -> Result<()> {
        self.open(Shard::all().next().expect("there are shards")).await;
        self.check_majority()
    }

    /// Writes what the stores that can be read have for the catalog's tenants. Payloads wait in `scratch`, sealed.
    pub async fn save(
        &mut self,
        catalog: &Catalog,
        seal: &Seal,
        scratch: &Path,
        saved: &mut impl Write,
    ) -> Result<()> {
        for shard in Shard::all() {
            // Whether an event has finished may be told anywhere later, so batches are set aside until all has been read.
            let mut aside = BufWriter::new(tempfile::tempfile_in(scratch)?);
            let ledger = self.read(shard, |batches| write_saved(&mut aside, batches, seal)).await?;
            let mut aside = BufReader::new(aside.into_inner()?);
            aside.rewind()?;
            let (mut message, mut size) = (Vec::new(), MessageSize::default());
            while let Some(batches) = read_saved(&mut aside, seal)? {
                for batch in batches.into_iter().filter_map(|batch| still_needed(batch, &ledger, catalog)) {
                    while !size.try_add(&batch) {
                        write_saved(saved, &std::mem::take(&mut message), seal)?;
                        size = MessageSize::default();
                    }
                    message.push(batch);
                }
            }
            write_saved(saved, &message, seal)?;
        }
        Ok(())
    }

    /// It can be repeated.
    pub async fn restore(&mut self, saved: &mut impl BufRead, seal: &Seal) -> Result<()> {
        // The saved batches' own IDs may have been retired.
        let (writer, mut present) = (Writer::of_new_life(), None::<(Shard, HashSet<_>, u64)>);
        while let Some(records) = read_saved(saved, seal)? {
            let Some(Record::Batch(_, events)) = records.first() else { continue };
            let shard = Shard::of(events.first().context("a saved batch is empty")?.2.target.tenant);
            let (_, held, number) = match present.take().filter(|(last, ..)| *last == shard) {
                Some(same) => present.insert(same),
                None => {
                    let ledger = self.read(shard, |_| Ok(())).await?;
                    present.insert((
                        shard,
                        ledger.unfinished().map(|it| (it.id, it.target.clone())).collect(),
                        0,
                    ))
                }
            };
            self.check_majority()?;
            let mut batches = Vec::new();
            for record in records {
                let Record::Batch(_, mut events) = record else { continue };
                events.retain(|(.., event)| !held.contains(&(event.id, event.target.clone())));
                events.iter_mut().for_each(|(_, progress, _)| make_dead_letter(progress));
                if !events.is_empty() {
                    batches.push(Record::Batch(BatchId { writer, number: *number }, events));
                    *number += 1;
                }
            }
            if !batches.is_empty() {
                self.append(shard, &batches).await?;
            }
        }
        Ok(())
    }

    async fn append(&mut self, shard: Shard, batches: &[Record]) -> Result<()> {
        let append = async |(server, replica): (usize, Replica)| {
            (server, replica.append_and_read_back(Purpose::Add, batches).await)
        };
        for (server, written) in join_all(self.open(shard).await.into_iter().map(append)).await {
            self.unless_failed(server, written);
        }
        self.check_majority()
    }

    /// Gives `take` each batch once. Only its errors end this.
    async fn read(&mut self, shard: Shard, mut take: impl FnMut(&[Record]) -> Result<()>) -> Result<Ledger> {
        let mut ledger = Ledger::new(self.replicas.names().len());
        for (server, replica) in self.open(shard).await {
            let mut reader = Reader { replica, next: 0, last: 0, times_overtaken: 0 };
            while let Some(mut records) = self.unless_failed(server, reader.read_some().await).flatten() {
                records.retain(|record| {
                    let is_new = matches!(record, Record::Batch(id, _) if !ledger.has_seen(*id));
                    ledger.read(server, 0, record, Part::History, Instant::now());
                    is_new
                });
                take(&records)?;
            }
        }
        Ok(ledger)
    }

    async fn open(&mut self, shard: Shard) -> Vec<(usize, Replica)> {
        let open = async |&server: &usize| {
            (
                server,
                timeout(CONNECT_TIMEOUT, self.replicas.open(server, shard)).await.context("no connection"),
            )
        };
        let opened = join_all(self.usable.iter().map(open)).await.into_iter();
        opened.filter_map(|(server, replica)| Some((server, self.unless_failed(server, replica)?))).collect()
    }

    fn unless_failed<T>(&mut self, server: usize, outcome: Result<T>) -> Option<T> {
        if let Err(error) = &outcome {
            self.usable.retain(|&other| other != server);
            self.last_failure = format!("{}: {error:#}", self.replicas.names()[server]);
        }
        outcome.ok()
    }
}

/// How many events a backup has. It fails wherever a restore would fail to read them.
pub fn count(saved: &mut impl BufRead, seal: &Seal) -> Result<usize> {
    let size = |record: &Record| if let Record::Batch(_, events) = record { events.len() } else { 0 };
    let mut count = 0;
    while let Some(batches) = read_saved(saved, seal)? {
        count += batches.iter().map(size).sum::<usize>();
    }
    Ok(count)
}

fn still_needed(batch: Record, ledger: &Ledger, catalog: &Catalog) -> Option<Record> {
    let Record::Batch(id, events) = batch else { return None };
    let events = events.into_iter().map(|(index, _, event)| (index, event));
    let events = Vec::from_iter(events.filter(|(_, it)| catalog.accounts.contains_key(&it.target.tenant)));
    ledger.copy(id, &events).filter(|copy| matches!(copy, Record::Batch(_, events) if !events.is_empty()))
}

fn make_dead_letter(progress: &mut Progress) {
    progress.revision = progress.revision.saturating_add(1);
    let restored = || Box::new(Failure { cause: Cause::Interrupted, error: Some(WHY_DEAD.into()) });
    progress.failure.get_or_insert_with(restored);
}

/// Reads a log that its holder is compacting meanwhile.
struct Reader {
    replica: Replica,
    next: u64,
    last: u64,
    times_overtaken: u32,
}

impl Reader {
    /// `None` at the end.
    async fn read_some(&mut self) -> Result<Option<Vec<Record>>> {
        if self.next == 0 {
            let extent = self.replica.extent().await?;
            (self.next, self.last) = (extent.first.max(1), extent.last);
        }
        if self.next > self.last {
            return Ok(None);
        }
        let (from, entries) = (self.next, self.replica.read(self.next).await?);
        // An entry that the server can't read is stepped over, since the others have it.
        self.next = entries.last().map_or(from, |entry| entry.position) + 1;
        if self.next - from != entries.len() as u64 {
            let extent = self.replica.extent().await?;
            if extent.first > from {
                // What was still needed of the trimmed part has been copied to the end.
                (self.next, self.last) = (self.next.max(extent.first), extent.last);
                self.times_overtaken += 1;
                ensure!(
                    self.times_overtaken < MAX_TIMES_OVERTAKEN,
                    "its log grows faster than it can be read"
                );
            }
        }
        Ok(Some(entries.into_iter().flat_map(|entry| entry.records).collect()))
    }
}
