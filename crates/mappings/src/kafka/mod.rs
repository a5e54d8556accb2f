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
pub mod records;
mod sasl;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use answers::{Commit, Position};
use anyhow::Result;
use cluster::{Cluster, Offsets, partitions_of};
use connection::{Connection, LATEST, NONE, WRITTEN};
use model::{KafkaTopic, StartingPosition};
use tokio::time::sleep;

use crate::lanes::LanePermit;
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
    starts: RefCell<Option<Offsets>>,
    partitions: RefCell<BTreeMap<i32, Progress>>,
    /// The partitions that it had when last asked. One that is made anew may have fewer.
    existing: RefCell<Vec<i32>>,
    /// How many runs a lost dispatcher may have left behind.
    orphans: Cell<u32>,
}

/// Offsets in one partition.
#[derive(Default)]
struct Progress {
    /// Every record before this has succeeded, or was filtered out.
    done: Option<Position>,
    committed: Option<Position>,
    must_recommit: bool,
    end: i64,
    end_seen_at: Option<Instant>,
    has_lane: bool,
    /// Kept until the lane's last offset has been committed, so that the next poller goes on from there.
    permit: Option<LanePermit>,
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
            self.starts.replace(Some(self.find_starts(all, &offsets).await?));
        }
        for (index, permit) in new {
            let start = || {
                Some(Position {
                    offset: *self.starts.borrow().as_ref()?.get(&index)?,
                    leader_epoch: NONE,
                    last_read: None,
                    first_read: None,
                    topic_id: None,
                })
            };
            let committed = offsets.get(&index).map(|it| it.position);
            let (done, permit) = (committed.or_else(start), Some(permit));
            let progress = Progress {
                done,
                committed,
                must_recommit: true,
                has_lane: true,
                permit,
                ..Progress::default()
            };
            self.partitions.borrow_mut().insert(index, progress);
            let topic = self.clone();
            self.poller.spawn(async move {
                lane::run(topic.clone(), index, done).await;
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

    async fn commit(&self, coordinator: &mut Connection) -> Result<()> {
        let uncommitted = |(index, it): (&i32, &Progress)| {
            let is_due = it.must_recommit || it.done != it.committed;
            Some((*index, it.done.filter(|_| is_due && self.existing.borrow().contains(index))?))
        };
        let noted: Vec<_> = self.partitions.borrow().iter().filter_map(uncommitted).collect();
        let mut offsets = noted.clone();
        if !offsets.is_empty() && !self.poller.is_running() {
            // The shard's next holder may be further on by now, or the tenant may have set the group back.
            let indexes: Vec<_> = offsets.iter().map(|(index, _)| *index).collect();
            let stored = coordinator.committed(&self.spec, &indexes).await?;
            offsets.retain(|(index, ours)| {
                stored.get(index).is_none_or(|it| it.is_ours && it.position.offset < ours.offset)
            });
        }
        if !offsets.is_empty() {
            coordinator.commit(&self.spec, &offsets).await?;
        }
        for (index, offset) in noted {
            let mut partitions = self.partitions.borrow_mut();
            partitions.entry(index).and_modify(|it| (it.committed, it.must_recommit) = (Some(offset), false));
        }
        for progress in self.partitions.borrow_mut().values_mut() {
            progress.permit.take_if(|_| !progress.has_lane && progress.done == progress.committed);
        }
        Ok(())
    }

    fn note_end(&self, partition: i32, end: i64) {
        self.note(partition, |it| (it.end, it.end_seen_at) = (end, Some(Instant::now())));
    }

    fn note(&self, partition: i32, change: impl FnOnce(&mut Progress)) {
        let mut partitions = self.partitions.borrow_mut();
        change(partitions.entry(partition).or_default());
        let lag =
            |it: &Progress| it.end.saturating_sub(it.done.map_or(it.end, |done| done.offset)).max(0) as u64;
        self.poller.status.set_lag(partitions.values().map(lag).fold(0, u64::saturating_add));
    }
}
