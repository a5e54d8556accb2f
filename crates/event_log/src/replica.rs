//! One server's copy of one shard's log.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use catalog::seal::Seal;
use futures::{Stream, StreamExt};
use jetstream::servers::{Servers, within};
use jetstream::session::{Extent, Session, Start, Stored};
use model::NodeConfig;
use serde_json::json;
use wire::report_failure;

use crate::{Purpose, Record, Shard, record};

const TIMEOUT: Duration = Duration::from_secs(10);

/// The servers, numbered as in the topology.
#[derive(Clone)]
pub struct Replicas(Servers, Arc<Seal>);

impl Replicas {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        Ok(Self(Servers::connect(config)?, Seal::load(&config.credentials_dir)?.into()))
    }

    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|server| server.name.to_string()).collect()
    }

    /// Waits for as long as the server is down.
    pub async fn open(&self, server: usize, shard: Shard) -> Replica {
        Replica {
            session: self.0[server].session().await,
            store: self.0[server].name.clone(),
            shard,
            seal: self.1.clone(),
        }
    }
}

/// It lasts for one connection, and so do the positions that it tells. A trim can therefore never reach
/// a disk other than the one that was read.
#[derive(Clone)]
pub struct Replica {
    session: Session,
    store: Arc<str>,
    shard: Shard,
    seal: Arc<Seal>,
}

/// One message of the log.
pub struct Entry {
    pub position: u64,
    pub records: Vec<Record>,
}

impl Replica {
    pub async fn extent(&self) -> Result<Extent> {
        within(TIMEOUT, self.session.extent(&self.shard.stream())).await
    }

    /// The positions of new entries, as they are stored. Some may be missed.
    pub async fn news(&self) -> Result<impl Stream<Item = u64> + Unpin + use<>> {
        let position = |news: async_nats::Message| news.headers?.get("Nats-Sequence")?.as_str().parse().ok();
        let news = self.session.client().subscribe(self.shard.news_subject()).await?;
        Ok(news.filter_map(move |news| std::future::ready(position(news))))
    }

    /// The next megabyte or so. There is nothing both at the end and at an entry that can't be read.
    pub async fn read(&self, from: u64) -> Result<Vec<Entry>> {
        let (stream, subject) = (self.shard.stream(), self.shard.subjects());
        let messages = within(TIMEOUT, self.session.read(&stream, &subject, Start::Sequence(from))).await?;
        let entry = |message: Stored| {
            Ok(Entry { position: message.sequence, records: self.decode(&message.payload)? })
        };
        messages.into_iter().map(entry).collect()
    }

    /// The records at a position: none if they are gone or damaged.
    pub async fn fetch(&self, position: u64) -> Result<Vec<Record>> {
        let message = within(TIMEOUT, self.session.at(&self.shard.stream(), position)).await?;
        message.map_or(Ok(Vec::new()), |message| self.decode(&message))
    }

    fn decode(&self, message: &[u8]) -> Result<Vec<Record>> {
        Ok(record::decode(message, &self.seal)?.unwrap_or_else(|| {
            self.report_failure("read_events", anyhow!("a message is damaged"));
            Vec::new()
        }))
    }

    /// Returns their position once they are synced to disk.
    pub async fn append(&self, purpose: Purpose, records: &[Record]) -> Result<u64> {
        let message = record::encode(records, &self.seal);
        within(TIMEOUT, self.session.append(self.shard.subject(purpose), message)).await
    }

    /// The same with a check, since a damaged server may confirm what it does not keep.
    pub async fn append_and_read_back(&self, purpose: Purpose, records: &[Record]) -> Result<u64> {
        let position = self.append(purpose, records).await?;
        ensure!(self.fetch(position).await? == records, "the copy at {position} can't be read back");
        Ok(position)
    }

    /// Deletes all that comes before `position`.
    pub async fn trim(&self, position: u64) -> Result<()> {
        // To JetStream, a purge up to 0 means all of it.
        if position > 1 {
            within(TIMEOUT, self.session.purge(&self.shard.stream(), json!({ "seq": position }))).await?;
        }
        Ok(())
    }

    /// Logs and counts a failure to read, repair or trim this replica.
    pub fn report_failure(&self, task: &'static str, error: anyhow::Error) {
        report_failure(task, &self.store, &error.context(format!("shard {}", self.shard.index())));
    }

    pub async fn closed(&self) {
        self.session.closed().await;
    }
}
