//! Polls one Kafka topic. Each partition has a [`lane`] that runs one batch at a time, in order.
//!
//! The holder of a shard reads all of a topic's partitions, so it joins no consumer group, and a takeover waits for no
//! rebalance. It only commits offsets under the group's name.

pub mod answers;
mod cluster;
pub mod codec;
mod connection;
pub mod ends;
pub mod event;
mod fingerprint;
mod lane;
mod progress;
pub mod records;
mod sasl;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use answers::{Commit, Position};
use anyhow::Result;
use cluster::{Cluster, Offsets, partitions_of};
use connection::{Connection, LATEST, WRITTEN};
use model::{KafkaTopic, StartingPosition};
use progress::Progress;
use tokio::time::sleep;

use crate::orphans;
use crate::poller::{Backoff, Poller};
use crate::status::Part;
use crate::tuning::{KAFKA_COMMIT_INTERVAL, MAX_ORPHAN_AGE, REFRESH_INTERVAL};

/// What a topic's lanes share.
struct Topic {
    poller: Rc<Poller>,
    spec: KafkaTopic,
    cluster: Cluster,
    /// For partitions that have no committed offset. One that is not among these starts from its stored end, or else
    /// from its oldest record.
    starts: RefCell<Option<BTreeMap<i32, Position>>>,
    partitions: RefCell<BTreeMap<i32, Progress>>,
    /// The partitions that it had when last asked. One that is made anew may have fewer.
    existing: RefCell<Vec<i32>>,
    /// How many runs a lost dispatcher may have left behind.
    orphans: Cell<u32>,
}

pub async fn poll(poller: Rc<Poller>, spec: KafkaTopic) {
    let takeover = orphans::takeover_within(&poller, MAX_ORPHAN_AGE);
    let topic = Rc::new(Topic {
        poller: poller.clone(),
        cluster: Cluster::new(poller.clone(), &spec),
        starts: RefCell::default(),
        spec,
        partitions: RefCell::default(),
        existing: RefCell::default(),
        orphans: Cell::new(takeover.is_some().into()),
    });
    let coordinate = async {
        let mut backoff = Backoff::default();
        while let Err(error) = topic.coordinate(&mut backoff).await {
            poller.status.broker_failed(Part::Broker, &error);
            if topic.is_over() {
                break;
            }
            topic.cluster.prefer_another();
            sleep(backoff.next()).await;
        }
    };
    let follow_orphans = orphans::follow(&poller, takeover.unwrap_or_else(Instant::now), &topic.orphans);
    tokio::join!(coordinate, poller.unless_stopped(topic.watch()), poller.unless_stopped(follow_orphans));
}

impl Topic {
    /// Starts lanes and commits what they have done, until they have all stopped.
    async fn coordinate(self: &Rc<Self>, backoff: &mut Backoff) -> Result<()> {
        let address = self.cluster.ask_any(async |broker| broker.coordinator(&self.spec.group).await).await?;
        let mut coordinator = self.cluster.connect(&address).await?;
        let (mut refresh_at, mut all) = (Instant::now(), Vec::new());
        loop {
            let is_over = self.is_over();
            coordinator.follow_credentials().await?;
            if self.poller.is_running() {
                let is_refresh = Instant::now() >= refresh_at;
                if is_refresh {
                    // Kafka forgets an offset that has not been committed for a week, if its group has no members.
                    self.partitions
                        .borrow_mut()
                        .values_mut()
                        .for_each(|progress| progress.must_recommit = true);
                    all = partitions_of(&self.cluster.metadata(&mut coordinator).await?)?;
                    self.existing.replace(all.clone());
                    // A partition that returns is one of a new topic.
                    self.starts
                        .borrow_mut()
                        .iter_mut()
                        .for_each(|it| it.retain(|index, _| all.contains(index)));
                    refresh_at = Instant::now() + REFRESH_INTERVAL;
                }
                if is_refresh || !self.is_before_start() {
                    self.start_lanes(&mut coordinator, &all).await?;
                }
            }
            // Last, so that partitions are found while commits are refused.
            self.commit(&mut coordinator).await?;
            if is_over {
                return Ok(());
            }
            self.poller.status.succeeded(Part::Broker);
            *backoff = Backoff::default();
            sleep(KAFKA_COMMIT_INTERVAL).await;
        }
    }

    /// Until `AT_TIMESTAMP`'s time has come, earlier records are still being written.
    fn is_before_start(&self) -> bool {
        matches!(self.spec.start, StartingPosition::AtTimestamp(unix_ms) if wire::unix_ms() < unix_ms)
    }

    fn is_over(&self) -> bool {
        !self.poller.is_running() && !self.partitions.borrow().values().any(|it| it.has_lane)
    }

    /// Finds out what lanes can't: that a leader has been replaced, and how far a partition that is held up has fallen behind.
    /// A failure here holds nothing up, so it is not shown.
    async fn watch(&self) {
        for turn in 0_usize.. {
            sleep(REFRESH_INTERVAL).await;
            let is_stale =
                |it: &Progress| it.end_seen_at.is_none_or(|at| at.elapsed() > REFRESH_INTERVAL / 2);
            let stale =
                Vec::from_iter(self.partitions.borrow().iter().filter(|it| is_stale(it.1)).map(|it| *it.0));
            for (partition, end) in self.cluster.offsets_at(&stale, LATEST).await.unwrap_or_default() {
                self.note_end(partition, end);
            }
            let brokers = self.cluster.brokers();
            if brokers.len() > 1
                && let Ok(mut broker) = self.cluster.connect(&brokers[turn % brokers.len()]).await
            {
                _ = self.cluster.metadata(&mut broker).await;
            }
        }
    }

    /// For the partitions that have none, in this poller or in one that is finishing its runs.
    async fn start_lanes(self: &Rc<Self>, coordinator: &mut Connection, all: &[i32]) -> Result<()> {
        if self.poller.is_running() {
            self.partitions.borrow_mut().retain(|_, it| it.has_lane);
        }
        let new = all.iter().filter(|index| !self.partitions.borrow().contains_key(index));
        let mut new: Vec<_> =
            new.filter_map(|&index| Some((index, self.poller.try_take_lane(index, 1)?))).collect();
        if new.is_empty() {
            return Ok(());
        }
        let offsets = coordinator.committed(&self.spec, all).await?;
        if self.is_before_start() {
            new.retain(|(index, _)| offsets.contains_key(index));
        } else if self.starts.borrow().is_none() {
            // Before the offsets, so that an old topic's offset never gets a new one's ID.
            let topic_id = coordinator.topic_id(&self.spec.name).await?;
            let starts = self.find_starts(all, &offsets).await?.into_iter();
            self.starts
                .replace(Some(starts.map(|(index, it)| (index, Position::at(it, topic_id))).collect()));
        }
        for (index, permit) in new {
            let committed = offsets.get(&index).copied();
            let start = committed
                .map(|it| it.position)
                .or_else(|| self.starts.borrow().as_ref()?.get(&index).copied());
            let mut progress = Progress::new(start, committed);
            progress.permit = Some(permit);
            let reset = progress.reset.clone();
            self.partitions.borrow_mut().insert(index, progress);
            let topic = self.clone();
            self.poller.spawn(async move {
                lane::run(topic.clone(), index, start, reset).await;
                topic.partitions.borrow_mut().entry(index).or_default().has_lane = false;
            });
        }
        Ok(())
    }

    /// A `LATEST` mapping from before cluster version 11 has no stored ends. All that it finds is committed in one call, so a
    /// partition that lacks an offset beside others that have one was added later.
    async fn find_starts(&self, all: &[i32], committed: &BTreeMap<i32, Commit>) -> Result<Offsets> {
        let goes_by_time = committed.is_empty() && self.spec.ends_at_creation.is_none();
        let (unix_ms, end) = match self.spec.start {
            StartingPosition::Latest(unix_ms) if goes_by_time => (unix_ms, LATEST),
            StartingPosition::AtTimestamp(unix_ms) => (unix_ms, WRITTEN),
            StartingPosition::Latest(_) | StartingPosition::TrimHorizon => return Ok(Offsets::new()),
        };
        let wanted: Vec<_> = all.iter().copied().filter(|index| !committed.contains_key(index)).collect();
        let mut starts = self.cluster.offsets_at(&wanted, end).await?;
        for (index, offset) in self.cluster.offsets_at(&wanted, unix_ms as i64).await? {
            starts.entry(index).and_modify(|end| *end = offset.min(*end));
        }
        Ok(starts)
    }

    /// Kafka takes any commit for a group that has no members, and has no conditional one. So this reads first: the tenant may
    /// have reset the group, or the shard's next holder may be further on.
    async fn commit(&self, coordinator: &mut Connection) -> Result<()> {
        let due: Vec<_> = self.uncommitted().into_iter().map(|(index, _)| index).collect();
        if !due.is_empty() {
            for (index, stored) in coordinator.committed(&self.spec, &due).await? {
                self.partitions.borrow_mut().entry(index).and_modify(|it| it.note_stored(stored));
            }
        }
        let mut offsets = self.uncommitted();
        offsets.retain(|(index, _)| due.contains(index));
        if !offsets.is_empty() {
            for &(index, position) in &offsets {
                self.partitions.borrow_mut().entry(index).and_modify(|it| it.begin_commit(position));
            }
            coordinator.commit(&self.spec, &offsets).await?;
            for &(index, _) in &offsets {
                self.partitions.borrow_mut().entry(index).and_modify(Progress::finish_commit);
            }
        }
        for progress in self.partitions.borrow_mut().values_mut() {
            if !progress.has_lane && progress.uncommitted().is_none() {
                progress.permit = None;
            }
        }
        Ok(())
    }

    fn uncommitted(&self) -> Vec<(i32, Position)> {
        let (partitions, existing) = (self.partitions.borrow(), self.existing.borrow());
        let due = partitions.iter().filter_map(|(index, it)| Some((*index, it.uncommitted()?)));
        due.filter(|(index, _)| existing.contains(index)).collect()
    }

    fn note_end(&self, partition: i32, end: i64) {
        self.note(partition, |it| (it.end, it.end_seen_at) = (end, Some(Instant::now())));
    }

    fn note(&self, partition: i32, change: impl FnOnce(&mut Progress)) {
        let mut partitions = self.partitions.borrow_mut();
        change(partitions.entry(partition).or_default());
        self.poller.status.set_lag(partitions.values().map(Progress::lag).fold(0, u64::saturating_add));
    }
}
