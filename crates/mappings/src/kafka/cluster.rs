//! A topic's brokers, and which of them leads each partition.
//!
//! A broker that is cut off from Kafka's controller goes on saying that it leads, and answers fetches with nothing. So no one
//! broker is trusted for long: they are asked in turn, and the latest leader epoch wins.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::KafkaTopic;
use tokio::time::timeout;

use super::answers::{Leader, Metadata};
use super::connection::{Connection, Partition};
use crate::dial::Address;
use crate::poller::Poller;
use crate::tuning::{KAFKA_HEDGE_DELAY, KAFKA_MAX_BROKERS, KAFKA_MAX_PARTITIONS};

/// By partition.
pub type Offsets = BTreeMap<i32, i64>;

pub struct Cluster {
    poller: Rc<Poller>,
    topic: String,
    bootstrap: Vec<Address>,
    /// The other brokers, as last heard of.
    others: RefCell<Vec<Address>>,
    /// Among all of those, the one to ask first.
    preferred: Cell<usize>,
    leaders: RefCell<BTreeMap<i32, Leader>>,
}

impl Cluster {
    pub fn new(poller: Rc<Poller>, topic: &KafkaTopic) -> Self {
        // Control has checked them.
        let bootstrap = topic.brokers.iter().filter_map(|it| Address::parse(it).ok()).collect();
        let (others, preferred, leaders) = Default::default();
        Self { poller, topic: topic.name.clone(), bootstrap, others, preferred, leaders }
    }

    pub async fn connect(&self, address: &Address) -> Result<Connection> {
        Connection::open(&self.poller, address).await
    }

    pub fn brokers(&self) -> Vec<Address> {
        [&self.bootstrap[..], &self.others.borrow()].concat()
    }

    /// Tries each broker once, and the next too while one is silent. If all fail, the error is the first one's.
    pub async fn ask_any<T>(&self, ask: impl AsyncFn(&mut Connection) -> Result<T>) -> Result<T> {
        let (brokers, first, ask) = (&self.brokers(), self.preferred.get(), &ask);
        let mut untried = (first..first + brokers.len()).map(|turn| async move {
            (turn, async { ask(&mut self.connect(&brokers[turn % brokers.len()]).await?).await }.await)
        });
        let (mut asked, mut failures) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            asked.extend(untried.next());
            match timeout(KAFKA_HEDGE_DELAY, asked.next()).await {
                Ok(Some((turn, Ok(answer)))) => {
                    self.preferred.set(turn % brokers.len());
                    return Ok(answer);
                }
                Ok(Some((turn, Err(error)))) => _ = failures.insert(turn, error),
                Ok(None) => {
                    return Err(failures.into_values().next().context("there is no bootstrap broker")?);
                }
                Err(_silent) => {}
            }
        }
    }

    /// For when a broker's answer has led to a failure.
    pub fn prefer_another(&self) {
        self.preferred.update(|index| index + 1);
    }

    /// Asks one broker, and remembers what is news.
    pub async fn metadata(&self, broker: &mut Connection) -> Result<Metadata> {
        let metadata = broker.partitions(&self.topic).await?;
        let others = metadata.brokers.iter().filter(|it| !self.bootstrap.contains(it));
        self.others.replace(others.take(KAFKA_MAX_BROKERS).cloned().collect());
        for (index, leader) in metadata.leaders.range(0..KAFKA_MAX_PARTITIONS as i32) {
            if let Some(leader) = leader.as_ref().filter(|it| self.leader_after(*index, it.epoch).is_none()) {
                self.leaders.borrow_mut().insert(*index, leader.clone());
            }
        }
        Ok(metadata)
    }

    /// The partition's leader, if one of a later epoch has been heard of.
    pub fn leader_after(&self, partition: i32, epoch: i32) -> Option<Leader> {
        self.leaders.borrow().get(&partition).filter(|it| it.epoch > epoch).cloned()
    }

    /// Asks afresh. A leader from before `epoch` is believed only if no broker knows better, as when the topic was made anew.
    pub async fn find_leader(&self, partition: i32, epoch: i32) -> Result<Leader> {
        self.leaders.borrow_mut().remove(&partition);
        let ask = async |broker: &mut Connection| {
            let leader = self.metadata(broker).await?.leaders.remove(&partition).flatten();
            let leader = leader.with_context(|| format!("{}-{partition} has no leader", self.topic))?;
            ensure!(leader.epoch >= epoch, "the broker names an old leader");
            Ok(leader)
        };
        self.ask_any(ask).await.or_else(|error| self.leader_after(partition, i32::MIN).ok_or(error))
    }

    /// At the latest leader that has been heard of.
    pub fn locate(&self, index: i32) -> Result<(Address, Partition<'_>)> {
        let leader = self.leader_after(index, i32::MIN);
        let Leader { address, epoch } =
            leader.with_context(|| format!("{}-{index} has no leader", self.topic))?;
        Ok((address, Partition { topic: &self.topic, topic_id: None, index, leader_epoch: epoch }))
    }

    /// As [`Connection::offsets_at`], with one call to each of those partitions' leaders.
    pub async fn offsets_at(&self, partitions: &[i32], unix_ms: i64) -> Result<Offsets> {
        let mut left = partitions.iter().map(|&index| self.locate(index)).collect::<Result<Vec<_>>>()?;
        let mut offsets = Offsets::new();
        while let Some((address, _)) = left.first().cloned() {
            let led: Vec<_> = left.extract_if(.., |(at, _)| *at == address).map(|(_, it)| it).collect();
            let found = self.connect(&address).await?.offsets_at(&led, unix_ms).await?;
            offsets.extend(found.into_iter().filter(|(index, _)| partitions.contains(index)));
        }
        Ok(offsets)
    }
}

/// A topic's partitions, unless it has too many.
pub fn partitions_of(metadata: &Metadata) -> Result<Vec<i32>> {
    let count = metadata.leaders.len();
    ensure!(
        count <= KAFKA_MAX_PARTITIONS,
        "the topic has {count} partitions, and may have {KAFKA_MAX_PARTITIONS}"
    );
    Ok(metadata.leaders.keys().copied().collect())
}
