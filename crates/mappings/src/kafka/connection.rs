//! The calls that a consumer makes of one Kafka broker, each in a version that Kafka 2.4 to 4 has, unless it says otherwise.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use model::KafkaTopic;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use uuid::Uuid;

use super::answers::{self, Commit, Fetched, Metadata, Position};
use super::codec::{Reader, Writer};
use super::sasl;
use crate::access::Credentials;
use crate::budget::Held;
use crate::dial::{Address, Stream, dial, within};
use crate::poller::Poller;
use crate::tuning::{FETCHED_BYTES, KAFKA_TRANSFER_BYTES, LONG_ANSWER_BYTES, MAX_ANSWER_BYTES};

/// A name, a key and a version.
#[derive(Clone, Copy)]
pub struct Api(pub &'static str, pub i16, pub i16);

const FETCH: Api = Api("Fetch", 1, 10);
/// From Kafka 3.1.
const FETCH_BY_ID: Api = Api("Fetch", 1, 13);
const LIST_OFFSETS: Api = Api("ListOffsets", 2, 4);
const METADATA: Api = Api("Metadata", 3, 7);
/// From Kafka 2.8.
const METADATA_WITH_IDS: Api = Api("Metadata", 3, 10);
const API_VERSIONS: Api = Api("ApiVersions", 18, 0);
const OFFSET_COMMIT: Api = Api("OffsetCommit", 8, 6);
const OFFSET_FETCH: Api = Api("OffsetFetch", 9, 5);
const FIND_COORDINATOR: Api = Api("FindCoordinator", 10, 1);
const OFFSET_FOR_LEADER_EPOCH: Api = Api("OffsetForLeaderEpoch", 23, 2);

pub const MADE_ANEW: &str = "the topic has been made anew";

pub const NONE: i32 = -1;
/// In the later versions of calls, the header and each structure end with tagged fields, and a length is written as one more.
const NO_TAGS: i8 = 0;
const EMPTY: i8 = 1;
const ONE_ITEM: i8 = 2;
const READ_UNCOMMITTED: i8 = 0;
const READ_COMMITTED: i8 = 1;
/// The timestamps that stand for a partition's ends.
pub const EARLIEST: i64 = -2;
pub const LATEST: i64 = -1;
/// Unlike that, it does not stop before a transaction that is open.
pub const WRITTEN: i64 = i64::MIN;

/// A broker refuses a call about this unless it leads the partition in that very epoch.
#[derive(Clone, Copy)]
pub struct Partition<'a> {
    pub topic: &'a str,
    /// If it is set, a fetch brings records only from the topic that has this ID.
    pub topic_id: Option<Uuid>,
    pub index: i32,
    pub leader_epoch: i32,
}

impl Partition<'_> {
    /// The partition's other fields follow.
    fn write_to(self, request: Writer) -> Writer {
        request.topic(self.topic, &[self.index], |it, index| it.i32(*index).i32(self.leader_epoch))
    }
}

/// After an error it is out of step, and must be dropped.
pub struct Connection {
    poller: Rc<Poller>,
    address: Address,
    stream: Box<dyn Stream>,
    credentials: Rc<Credentials>,
    calls: i32,
    /// Which of the later calls the broker has, once it has been asked.
    features: Option<Features>,
}

#[derive(Clone, Copy)]
struct Features {
    has_topic_ids: bool,
    fetches_by_id: bool,
}

/// It counts against the tenant's memory.
struct Answer {
    bytes: Vec<u8>,
    _held: Held,
}

impl Answer {
    /// After the call's number.
    fn body(&self) -> Reader<'_> {
        Reader(&self.bytes[size_of::<i32>()..])
    }
}

pub struct FetchAnswer {
    answer: Answer,
    read: ReadFetch,
}

type ReadFetch = for<'a> fn(&mut Reader<'a>) -> Result<Fetched<'a>>;

impl FetchAnswer {
    pub fn fetched(&self) -> Result<Fetched<'_>> {
        (self.read)(&mut self.answer.body())
    }
}

impl Connection {
    /// As on Lambda, any credential means TLS.
    pub async fn open(poller: &Rc<Poller>, address: &Address) -> Result<Self> {
        let credentials = &poller.access().credentials;
        let tls = (!credentials.is_empty()).then(|| credentials.tls()).transpose()?;
        let stream = dial(poller, address, tls.as_ref()).await?;
        let mut connection = Self {
            poller: poller.clone(),
            address: address.clone(),
            stream,
            credentials: credentials.clone(),
            calls: 0,
            features: None,
        };
        if let Some((kind, login)) = &credentials.login {
            sasl::log_in(&mut connection, *kind, login).await?;
        }
        Ok(connection)
    }

    /// Connects again if the mapping's credentials have changed.
    pub async fn follow_credentials(&mut self) -> Result<()> {
        if !Rc::ptr_eq(&self.credentials, &self.poller.access().credentials) {
            *self = Self::open(&self.poller, &self.address).await?;
        }
        Ok(())
    }

    pub async fn call<T>(
        &mut self,
        api: Api,
        body: Writer,
        read: impl FnOnce(&mut Reader) -> Result<T>,
    ) -> Result<T> {
        let answer = self.exchange(api, body).await?;
        read(&mut answer.body()).with_context(|| self.describe(api))
    }

    fn describe(&self, Api(name, ..): Api) -> String {
        format!("{name} at {}", self.address)
    }

    async fn exchange(&mut self, api @ Api(_, key, version): Api, body: Writer) -> Result<Answer> {
        self.calls = self.calls.wrapping_add(1);
        let request =
            Writer::default().i16(key).i16(version).i32(self.calls).text("lanternfish").raw(&body.0);
        let mut held = self.poller.budget.hold();
        let exchange = async {
            let ask = async {
                self.stream.write_all(&Writer::default().bytes(&request.0).0).await?;
                self.stream.flush().await?;
                self.stream.read_u32().await.context("the broker closed the connection")
            };
            let length = within(ask).await? as usize;
            ensure!(
                length <= MAX_ANSWER_BYTES,
                "its answer is too long, or is not Kafka's; does it expect TLS?"
            );
            let _turn = match length >= LONG_ANSWER_BYTES {
                true => {
                    Some(self.poller.transfers.acquire_many(length.min(KAFKA_TRANSFER_BYTES) as u32).await?)
                }
                false => None,
            };
            held.grow(length, FETCHED_BYTES)?;
            let (mut answer, mut filled) = (vec![0; length], 0);
            while filled < length {
                let count = within(async { Ok(self.stream.read(&mut answer[filled..]).await?) }).await?;
                ensure!(count > 0, "the broker closed the connection");
                filled += count;
            }
            ensure!(Reader(&answer).i32()? == self.calls, "its answer is not Kafka's");
            Ok(answer)
        };
        let bytes = exchange.await.with_context(|| self.describe(api))?;
        Ok(Answer { bytes, _held: held })
    }

    async fn features(&mut self) -> Result<Features> {
        if let Some(features) = self.features {
            return Ok(features);
        }
        let versions = self.call(API_VERSIONS, Writer::default(), answers::versions).await?;
        let has = |Api(_, key, version): Api| {
            versions.iter().any(|&(it, lowest, highest)| it == key && (lowest..=highest).contains(&version))
        };
        let features = Features { has_topic_ids: has(METADATA_WITH_IDS), fetches_by_id: has(FETCH_BY_ID) };
        Ok(*self.features.insert(features))
    }

    pub async fn partitions(&mut self, topic: &str) -> Result<Metadata> {
        self.call(METADATA, Writer::default().i32(1).text(topic).i8(0), answers::partitions).await
    }

    /// `None` if the broker has none to give.
    pub async fn topic_id(&mut self, topic: &str) -> Result<Option<Uuid>> {
        if !self.features().await?.has_topic_ids {
            return Ok(None);
        }
        let no_options = [0; 3];
        let request = Writer::default().i8(NO_TAGS).i8(ONE_ITEM).raw(Uuid::nil().as_bytes());
        let request = request.compact_text(topic).i8(NO_TAGS).raw(&no_options).i8(NO_TAGS);
        self.call(METADATA_WITH_IDS, request, answers::topic_id).await
    }

    pub async fn coordinator(&mut self, group: &str) -> Result<Address> {
        self.call(FIND_COORDINATOR, Writer::default().text(group).i8(0), answers::coordinator).await
    }

    pub async fn committed(
        &mut self,
        topic: &KafkaTopic,
        partitions: &[i32],
    ) -> Result<BTreeMap<i32, Commit>> {
        let request =
            Writer::default().text(&topic.group).topic(&topic.name, partitions, |it, index| it.i32(*index));
        self.call(OFFSET_FETCH, request, answers::committed).await
    }

    /// As a consumer that chooses its own partitions, and is no member of the group.
    pub async fn commit(&mut self, topic: &KafkaTopic, offsets: &[(i32, Position)]) -> Result<()> {
        let request = Writer::default().text(&topic.group).i32(NONE).text("");
        let request = request.topic(&topic.name, offsets, |it, (index, at)| {
            it.i32(*index).i64(at.offset).i32(at.leader_epoch).text(&at.metadata())
        });
        self.call(OFFSET_COMMIT, request, answers::commit).await
    }

    /// That of the first record at or after the time, committed or not, in those of the partitions that have one.
    pub async fn offsets_at(
        &mut self,
        partitions: &[Partition<'_>],
        unix_ms: i64,
    ) -> Result<Vec<(i32, i64)>> {
        let topic = partitions.first().map_or("", |it| it.topic);
        let isolation = if unix_ms == LATEST { READ_COMMITTED } else { READ_UNCOMMITTED };
        let unix_ms = if unix_ms == WRITTEN { LATEST } else { unix_ms };
        let request = Writer::default().i32(NONE).i8(isolation);
        let request = request
            .topic(topic, partitions, |request, it| request.i32(it.index).i32(it.leader_epoch).i64(unix_ms));
        self.call(LIST_OFFSETS, request, answers::offsets).await
    }

    /// The offset from which the leaders after that epoch have written.
    pub async fn epoch_end(&mut self, partition: Partition<'_>, epoch: i32) -> Result<Option<i64>> {
        let request = partition.write_to(Writer::default()).i32(epoch);
        self.call(OFFSET_FOR_LEADER_EPOCH, request, answers::epoch_end).await
    }

    pub async fn fetch(
        &mut self,
        partition: Partition<'_>,
        offset: i64,
        (wait, max_bytes): (Duration, i32),
    ) -> Result<FetchAnswer> {
        let (min_bytes, no_session, no_forgotten_topics) = (1, 0, 0);
        let begin = |request: Writer| {
            let request = request.i32(NONE).i32(wait.as_millis() as i32).i32(min_bytes).i32(max_bytes);
            request.i8(READ_COMMITTED).i32(no_session).i32(NONE)
        };
        if let Some(id) = partition.topic_id
            && self.features().await?.fetches_by_id
        {
            let request = begin(Writer::default().i8(NO_TAGS)).i8(ONE_ITEM).raw(id.as_bytes()).i8(ONE_ITEM);
            let request = request.i32(partition.index).i32(partition.leader_epoch).i64(offset);
            let request = request.i32(NONE).i64(NONE.into()).i32(max_bytes).i8(NO_TAGS).i8(NO_TAGS);
            // No forgotten topics, and no rack.
            let request = request.i8(EMPTY).i8(EMPTY).i8(NO_TAGS);
            return self.send_fetch(FETCH_BY_ID, request, answers::fetched_by_id).await;
        }
        let request = partition.write_to(begin(Writer::default())).i64(offset).i64(NONE.into());
        let answer =
            self.send_fetch(FETCH, request.i32(max_bytes).i32(no_forgotten_topics), answers::fetched).await?;
        // An ID is never used again. So if the topic still has it after the fetch, the records are that topic's.
        if partition.topic_id.is_some() && !answer.fetched()?.batches.is_empty() {
            ensure!(self.topic_id(partition.topic).await? == partition.topic_id, MADE_ANEW);
        }
        Ok(answer)
    }

    async fn send_fetch(&mut self, api: Api, request: Writer, read: ReadFetch) -> Result<FetchAnswer> {
        let answer = FetchAnswer { answer: self.exchange(api, request).await?, read };
        answer.fetched().with_context(|| self.describe(api))?;
        Ok(answer)
    }
}
