//! Reads one partition, and runs its records in order. As on Lambda, a batch that fails is tried until it succeeds.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use event_source::Delivery;
use model::{Answer, InvokeError};
use serde::Deserialize;
use serde_json::json;
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use super::answers::{Position, Throttled};
use super::codec::Refusal;
use super::connection::{Connection, MADE_ANEW, NONE, Partition};
use super::event::RecordFormat;
use super::fingerprint::Fingerprint;
use super::records::{self, Record};
use super::{Topic, ends};
use crate::Filters;
use crate::batch::{self, Pending};
use crate::poller::{Backoff, Event};
use crate::status::Part;
use crate::tuning::{
    KAFKA_FETCH_BYTES, KAFKA_FETCH_WAIT, KAFKA_MAX_THROTTLE, KAFKA_WINDOW_OVERRUN, MAX_READ_TIME, MIN_BACKOFF,
};

struct Lane {
    topic: Rc<Topic>,
    partition: i32,
    /// `TOPIC-PARTITION`, as events have it.
    name: String,
    format: RecordFormat,
    /// With its epoch.
    leader: Option<(Connection, i32)>,
    /// The offset to fetch, once it is known.
    next: Option<i64>,
    /// The latest epoch whose leader is known to have no unread record before `next`.
    leader_epoch: i32,
    end: i64,
    /// By offset.
    pending: Pending<i64>,
    /// Those that the pending records have passed.
    filters: Rc<Filters>,
    /// The first offset of a batch that has to run again.
    failed: Option<i64>,
    throttled_until: Instant,
    last_read: Option<Fingerprint>,
    first_read: Option<Fingerprint>,
    /// Of the topic that `next` is an offset in. A fetch fails once the name is another topic's.
    topic_id: Option<Uuid>,
    /// Whether the present connection has shown that the partition is the log which that is from.
    is_verified: bool,
    /// Once it has had nothing left to run, no lost dispatcher can be running any of its records.
    has_been_idle: bool,
}

/// Until the poller stops, the partition is gone, or the group's offset is `reset`.
pub async fn run(topic: Rc<Topic>, partition: i32, committed: Option<Position>, reset: CancellationToken) {
    let poller = topic.poller.clone();
    let name = format!("{}-{partition}", topic.spec.name);
    let brokers = json!(topic.spec.brokers.join(","));
    let before =
        format!(r#"{{"eventSource":"SelfManagedKafka","bootstrapServers":{brokers},"records":{{"{name}":"#);
    let (next, leader_epoch) = committed.map_or((None, NONE), |it| (Some(it.offset), it.leader_epoch));
    let mut lane = Lane {
        format: RecordFormat::new(&topic.spec.name, partition),
        topic,
        partition,
        name,
        leader: None,
        next,
        leader_epoch,
        end: 0,
        pending: poller.pending(),
        filters: poller.spec().filters.clone(),
        failed: None,
        throttled_until: Instant::now(),
        last_read: committed.and_then(|it| it.last_read),
        first_read: committed.and_then(|it| it.first_read),
        topic_id: committed.and_then(|it| it.topic_id),
        is_verified: false,
        has_been_idle: false,
    };
    let (mut fetch_backoff, mut run_backoff) = (Backoff::default(), Backoff::default());
    while let Some(gathered) = poller.unless_stopped(reset.run_until_cancelled(lane.gather())).await {
        let Some(gathered) = gathered.filter(|_| lane.topic.existing.borrow().contains(&partition)) else {
            [Part::Read, Part::Run].into_iter().for_each(|part| poller.status.succeeded(part(partition)));
            break;
        };
        match gathered {
            Ok(()) => fetch_backoff = Backoff::default(),
            Err(error) => poller.status.broker_failed(Part::Read(partition), &error),
        }
        if lane.pending.is_empty() {
            poller.pause(fetch_backoff.next()).await;
            continue;
        }
        if !lane.has_been_idle && lane.topic.orphans.get() > 0 {
            poller.unless_stopped(lane.outwait_orphans()).await;
            continue;
        }
        let admission = poller.unless_stopped(poller.admit()).await.flatten();
        let Some(admission) = admission.filter(|_| poller.is_running()) else { break };
        if reset.is_cancelled() || lane.follow_filters() {
            continue;
        }
        let (event, count) = lane.pending.event(poller.spec().mapping.batch_size as usize, &before, "}}");
        match poller
            .deliver(
                admission,
                Event { payload: event, lineage: None },
                &|| poller.is_running(),
                Batch { lane: &mut lane, count, reports_items: poller.reports_items() },
            )
            .await
        {
            0 => (run_backoff, lane.failed) = (Backoff::default(), None),
            failed => {
                lane.failed = lane.pending.ids().next().copied();
                // It may fail for days, and must hold no memory meanwhile that others need.
                lane.keep_only(failed);
                if !lane.pending.held.has_spare_room() {
                    lane.keep_only(0);
                }
                poller.pause(run_backoff.next()).await;
            }
        }
    }
}

impl Lane {
    /// Until the batch is full, or its window has passed since its first record. One that has failed has had its window.
    async fn gather(&mut self) -> Result<()> {
        let (poller, mut opened) = (self.topic.poller.clone(), None::<Instant>);
        if self.failed.is_some() && !self.pending.is_empty() {
            return Ok(());
        }
        while !self.pending.is_full(&poller.spec().mapping) {
            let mut wait = KAFKA_FETCH_WAIT;
            if self.pending.is_empty() {
                opened = None;
                tokio::time::sleep_until(self.throttled_until.into()).await;
                poller.until_room(&self.pending.held).await;
            } else {
                let window =
                    if self.failed.is_some() { Duration::ZERO } else { poller.spec().mapping.window() };
                let age = opened.get_or_insert_with(Instant::now).elapsed();
                wait = wait.min(window.saturating_sub(age));
                // What has already arrived is taken along even with no window.
                let has_more = self.next < Some(self.end) && age < window + KAFKA_WINDOW_OVERRUN;
                if !self.pending.held.has_room()
                    || Instant::now() < self.throttled_until
                    || (wait.is_zero() && !has_more)
                {
                    break;
                }
            }
            let before = self.next;
            self.fetch(wait).await?;
            self.note();
            if self.next == before {
                if wait.is_zero() {
                    break;
                }
                // A broker may ignore the time that it was told to wait.
                tokio::time::sleep(MIN_BACKOFF.min(wait)).await;
            }
        }
        Ok(())
    }

    /// One of them may have these very records. The lane holds no memory meanwhile.
    async fn outwait_orphans(&mut self) {
        self.failed = self.pending.ids().next().copied();
        self.keep_only(0);
        let Topic { poller, orphans, .. } = &*self.topic;
        let wait = async {
            while orphans.get() > 0 {
                tokio::time::sleep(MIN_BACKOFF).await;
            }
        };
        poller.status.waiting("a partition waits for the runs from before a dispatcher was lost", wait).await;
    }

    async fn fetch(&mut self, wait: Duration) -> Result<()> {
        let topic = self.topic.clone();
        let (mut leader, leader_epoch) = self.connect().await?;
        let partition = Partition {
            topic: &topic.spec.name,
            topic_id: self.topic_id,
            index: self.partition,
            leader_epoch,
        };
        if let Err(error) = self.read(&mut leader, partition, wait).await {
            let Throttled(time) = error.downcast()?;
            self.throttled_until = Instant::now() + time.min(KAFKA_MAX_THROTTLE);
        }
        topic.poller.status.succeeded(Part::Read(self.partition));
        self.leader = Some((leader, leader_epoch));
        Ok(())
    }

    /// The lane moves past what it has read only once its filters are known to have been current.
    async fn read(
        &mut self,
        leader: &mut Connection,
        mut partition: Partition<'_>,
        wait: Duration,
    ) -> Result<()> {
        let topic = self.topic.clone();
        if !self.is_verified {
            // Before any offset or record, so that an old topic's never gets a new one's ID.
            partition.topic_id = leader.topic_id(partition.topic).await?;
        }
        let offset = match self.next {
            Some(next) => self.validate(leader, partition, next).await?,
            None => {
                self.topic_id = partition.topic_id;
                match topic.spec.end_at_creation(self.partition) {
                    Some(end) => ends::start(leader, partition, &topic.spec, end).await?,
                    None => ends::oldest(leader, partition).await?,
                }
            }
        };
        (self.next, self.leader_epoch) = (Some(offset), partition.leader_epoch);
        if !self.is_verified && self.is_replaced(leader, partition, offset).await? {
            return self.start_over(leader, partition, offset).await;
        }
        self.is_verified = true;
        self.note();
        let answer = match leader.fetch(partition, offset, (wait, KAFKA_FETCH_BYTES)).await {
            Err(error) if error.downcast_ref() == Some(&Refusal::OFFSET_OUT_OF_RANGE) => {
                return self.start_over(leader, partition, offset).await;
            }
            answer => answer?,
        };
        let fetched = answer.fetched()?;
        // With no ID, only the last record shows that these follow it. After an error, the next connection looks again.
        if let Some(last) = self.last_read.filter(|_| self.topic_id.is_none() && offset > 0)
            && !fetched.batches.is_empty()
        {
            ensure!(last.offset < fetched.end && last.may_be_in(leader, partition).await?, MADE_ANEW);
        }
        self.end = fetched.end;
        topic.note_end(self.partition, fetched.end);
        // Without filters all work adds to the invoke, which bounds it. With them, the time counts from the first record, so
        // that a batch that is slow to unpack still gets on.
        let (has_filters, mut began, mut next) =
            (!topic.poller.spec().mapping.filters.is_empty(), None, offset);
        let read = records::read(fetched, &mut next, |record| {
            let is_late = has_filters && began.get_or_insert_with(Instant::now).elapsed() > MAX_READ_TIME;
            Ok(if self.push(&record)? && !is_late {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        });
        drop(answer);
        if next > offset && topic.poller.current_spec().await.is_some() && !self.follow_filters() {
            self.next = Some(next);
            // What it has passed may all be aborted. The check then finds something to know the log by.
            self.is_verified = self.topic_id.is_some() || self.last_read.is_some();
        }
        read
    }

    /// Reads the last record again. Where there is none to compare, the topic's ID decides. A copy of the topic on other brokers has the
    /// same record and another ID, and is read on.
    async fn is_replaced(
        &mut self,
        leader: &mut Connection,
        partition: Partition<'_>,
        next: i64,
    ) -> Result<bool> {
        let found = match next > 0 {
            true => {
                Fingerprint::at(leader, partition, self.last_read.map_or(next - 1, |it| it.offset)).await?
            }
            false => None,
        };
        let has_same_record = found.zip(self.last_read).map(|(found, read)| found == read);
        let is_shorter = match (found, self.last_read) {
            (None, Some(read)) if next > 0 => {
                ends::is_before(leader, partition, read.offset.saturating_add(1)).await?
            }
            _ => false,
        };
        let has_other_id = partition.topic_id.zip(self.topic_id).is_some_and(|(found, known)| found != known);
        if is_shorter || !has_same_record.unwrap_or(next == 0 || !has_other_id) {
            return Ok(true);
        }
        self.topic_id = partition.topic_id;
        self.last_read = self.last_read.or(found);
        // With no ID, a record that appears where all had expired shows a new topic.
        if self.last_read.is_none()
            && self.topic_id.is_none()
            && (1..=ends::oldest(leader, partition).await?).contains(&next)
        {
            self.last_read = Some(Fingerprint { offset: next - 1, checksum: Fingerprint::OF_NOTHING });
        }
        self.first_read = self.first_read.or(self.last_read);
        Ok(false)
    }

    /// Always fails, so that the tenant is told.
    async fn start_over(
        &mut self,
        leader: &mut Connection,
        partition: Partition<'_>,
        offset: i64,
    ) -> Result<()> {
        let cause = format!("{} no longer has offset {offset} as it was", self.name);
        ensure!(self.pending.is_empty(), cause);
        let oldest = ends::oldest(leader, partition).await?;
        self.next = Some(oldest);
        self.topic_id = partition.topic_id;
        (self.last_read, self.first_read) = (None, None);
        bail!("{cause}, so it is read from {oldest}")
    }

    /// To the latest leader that has been heard of, with its epoch.
    async fn connect(&mut self) -> Result<(Connection, i32)> {
        let cluster = &self.topic.cluster;
        let leader = match self.leader.take() {
            None => cluster.find_leader(self.partition, self.leader_epoch).await?,
            Some((mut connection, epoch)) => match cluster.leader_after(self.partition, epoch) {
                Some(later) => later,
                None => return connection.follow_credentials().await.map(|()| (connection, epoch)),
            },
        };
        let connection = cluster.connect(&leader.address).await.inspect_err(|_| cluster.prefer_another())?;
        self.is_verified = false;
        Ok((connection, leader.epoch))
    }

    /// Detects truncation (KIP-320). After an unclean election the leader may have written before `next`, and the lane goes back there.
    async fn validate(
        &mut self,
        leader: &mut Connection,
        partition: Partition<'_>,
        next: i64,
    ) -> Result<i64> {
        if !(0..partition.leader_epoch).contains(&self.leader_epoch) {
            return Ok(next);
        }
        let end = leader.epoch_end(partition, self.leader_epoch).await?.unwrap_or(next);
        // A topic that was made anew, and has changed its leader since, looks just like this.
        if self.last_read.is_some_and(|it| it.offset >= end) {
            self.first_read.take_if(|_| end == 0);
            self.last_read = self.first_read;
        }
        // The records that were read before run first.
        ensure!(
            end >= next || self.pending.is_empty(),
            "{} has lost its records from offset {end}",
            self.name
        );
        Ok(end.min(next))
    }

    /// Says whether there is room for another record.
    fn push(&mut self, record: &Record) -> Result<bool> {
        self.last_read = Some(Fingerprint::of(record));
        self.first_read = self.first_read.or(self.last_read);
        if self.filters.pass_record(record.value) {
            let json = self.format.json(record)?;
            self.pending.push(record.offset, &json);
        }
        Ok(match &self.pending {
            pending if pending.fills_an_invoke() => false,
            pending if pending.is_full(&self.topic.poller.spec().mapping) => pending.held.has_spare_room(),
            pending => pending.is_empty() || pending.held.has_room(),
        })
    }

    /// The records after the first `count` are fetched again.
    fn keep_only(&mut self, count: usize) {
        if let Some(first) = self.pending.truncate(count) {
            self.next = self.next.min(Some(first));
        }
    }

    /// If the filters have changed, goes back to read the pending records by the new ones, and says so.
    fn follow_filters(&mut self) -> bool {
        let before = std::mem::replace(&mut self.filters, self.topic.poller.spec().filters.clone());
        let have_changed = !Rc::ptr_eq(&before, &self.filters);
        if have_changed {
            self.keep_only(0);
        }
        have_changed
    }

    fn note(&mut self) {
        let Some(next) = self.next else { return };
        let offset = self.pending.ids().next().map_or(next, |first| next.min(*first));
        self.topic.note(self.partition, |it| {
            it.done = Some(Position {
                offset,
                leader_epoch: self.leader_epoch,
                last_read: self.last_read,
                first_read: self.first_read,
                topic_id: self.topic_id,
            })
        });
        // A record that failed may since have been filtered out, have expired, or have run elsewhere.
        let is_idle = self.pending.is_empty() && self.leader.is_some() && offset >= self.end;
        self.has_been_idle |= is_idle && self.throttled_until <= Instant::now();
        if self.failed.take_if(|failed| *failed != offset).is_some() || is_idle {
            self.topic.poller.status.succeeded(Part::Run(self.partition));
        }
    }
}

/// The first of a lane's records, while they run.
struct Batch<'a> {
    lane: &'a mut Lane,
    count: usize,
    reports_items: bool,
}

/// How a handler names a record that failed.
#[derive(Deserialize)]
struct Item {
    partition: String,
    offset: i64,
}

impl Delivery for Batch<'_> {
    /// How many of its records must run again.
    type Outcome = usize;

    /// No broker hands a partition to another: the shard's claim decides that.
    fn extend_after(&self) -> Duration {
        Duration::MAX
    }

    async fn extend(&mut self, _: Duration) {}

    async fn settle(self, answer: Answer) -> usize {
        let (poller, lane) = (self.lane.topic.poller.clone(), self.lane);
        let offsets: Vec<_> = lane.pending.ids().take(self.count).copied().collect();
        let place =
            |item: Item| offsets.binary_search(&item.offset).ok().filter(|_| item.partition == lane.name);
        let failures = batch::failures(&answer.outcome, self.reports_items || poller.reports_items(), place);
        let succeeded =
            failures.as_ref().map_or(0, |places| places.iter().copied().min().unwrap_or(self.count));
        let error = failures.as_ref().err().map_or(batch::SOME_FAILED, String::as_str);
        lane.pending.take(succeeded);
        lane.note();
        poller.status.ran(lane.partition, succeeded, self.count - succeeded, error);
        self.count - succeeded
    }

    async fn release(self, error: InvokeError) -> usize {
        self.lane.topic.poller.status.not_run(self.lane.partition, error);
        self.count
    }
}
