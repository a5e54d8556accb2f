//! Passing messages, which are never stored. They go by every server, so that any two nodes that each
//! reach a majority hear one another.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use async_nats::Message;
use futures::{FutureExt, Stream, StreamExt, stream};
use jetstream::StoreClock;
use jetstream::servers::{Server, Servers, within};
use jetstream::session::Session;
use model::{
    DeadLetterPage, LinkMessage, NodeConfig, ProtocolVersion, Qualifier, Release, RequestId, TenantId,
};
use serde::{Deserialize, Serialize};

use crate::{Shard, Slot};

const HEARTBEATS: &str = "dispatcher.heartbeat";
const ASK_AGAIN: Duration = Duration::from_secs(2);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub struct Bus {
    pub(super) servers: Servers,
}

/// A dispatcher's sign of life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub name: String,
    /// The shards that it holds, each with its large backlogs once it has read the log.
    pub shards: Vec<(Shard, Option<Backlogs>)>,
    /// Of the shards that it works on.
    pub depths: Vec<(Shard, Depth)>,
    /// The shards that it does not hold, and whose logs it has read so that it can take over at once.
    pub followed: Vec<Shard>,
    /// How much of the cluster it can reach, in thousandths.
    pub connectivity: u16,
    /// It leaves the shards to dispatchers that can reach more.
    pub standing_by: bool,
    /// For each shard that it works on, how many servers have all of the log.
    #[serde(default)]
    pub whole_replicas: Vec<(Shard, u8)>,
    /// How many of each lane it is still running, in the shards that it has given up.
    #[serde(default)]
    pub finishing_lanes: Vec<(model::MappingLane, u32)>,
    /// The same for each tenant's runs in its unreserved concurrency.
    #[serde(default)]
    pub finishing_runs: Vec<(TenantId, u32)>,
    /// The tenants whose events, over all front-ends, are ahead of their rate, and by how many milliseconds.
    #[serde(default)]
    pub write_debts: Vec<(TenantId, u32)>,
}

/// How many events a shard holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Depth {
    pub queued: u64,
    pub dead: u64,
    /// Of both together.
    pub weight: u64,
    /// The tenant with the most that are queued.
    pub longest: Option<(TenantId, u64)>,
}

/// Sums of [`Event::weight`](model::Event::weight).
type Backlogs = Vec<(TenantId, u64)>;

/// A call about a tenant's dead letters or triggers. It may arrive twice, or long after it was answered, so one that changes
/// anything names each letter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    pub tenant: TenantId,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    List(Search),
    /// With its payload.
    Show(RequestId),
    /// Queues them again, with the same IDs and a fresh set of attempts.
    Redrive {
        letters: Vec<LetterRef>,
        to_new_function: bool,
    },
    Purge(Vec<LetterRef>),
    /// How the schedules, rules and mappings with these keys in [`model::Resources`] are doing.
    Triggers(Vec<String>),
    /// Where the partitions of a Kafka mapping that is about to be made end.
    TopicEnds(Box<model::Mapping>),
}

/// A field that is `None` matches every dead letter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub function: Option<String>,
    pub qualifier: Option<Qualifier>,
    pub id: Option<RequestId>,
    /// The `next` of the page before.
    pub next: Option<String>,
}

/// A dead letter as it was listed. If its event is redriven and fails again, that is another one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LetterRef {
    pub slot: Slot,
    pub revision: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    pub page: DeadLetterPage,
    /// Those on the page, in its order, or else those that have been redriven or purged.
    pub letters: Vec<LetterRef>,
    /// Whether a letter that was named had already been redriven or purged.
    pub came_too_late: bool,
    /// In the order in which they were asked for.
    pub triggers: Vec<model::TriggerStatus>,
    /// `None` if the brokers have not answered yet.
    #[serde(default)]
    pub topic_ends: Option<model::TopicEnds>,
}

#[derive(Serialize, Deserialize)]
struct Answer(Result<Reply, String>);

model::link_messages!(Heartbeat, Inquiry, Answer);

/// The way back to whoever sent an [`Inquiry`].
pub struct Responder {
    session: Session,
    inbox: async_nats::Subject,
}

impl Responder {
    pub async fn answer(self, answer: Result<Reply, String>) {
        let _ = self.session.client().publish(self.inbox, encode(&Answer(answer))).await;
    }
}

impl Bus {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        Ok(Self { servers: Servers::connect(config)? })
    }

    pub fn follow_clock(&self) -> StoreClock {
        StoreClock::follow(&self.servers)
    }

    /// Says whether it went out by a majority of the servers.
    pub fn announce(&self, heartbeat: &Heartbeat) -> bool {
        let send = |session: &Session| {
            matches!(session.client().publish(HEARTBEATS, encode(heartbeat)).now_or_never(), Some(Ok(())))
        };
        self.servers.iter().filter_map(Server::current).filter(send).count() >= self.servers.majority()
    }

    /// Each is heard once for each server, a dispatcher's own among them.
    pub fn heartbeats(&self) -> impl Stream<Item = Heartbeat> + Unpin + use<> {
        let read = |(_, message): (_, Message)| decode(&message.payload).ok();
        self.listen(HEARTBEATS.to_owned()).filter_map(move |heard| std::future::ready(read(heard)))
    }

    /// Asks whichever dispatcher holds the tenant's shard, waiting out a change of hands.
    pub async fn inquire(&self, inquiry: &Inquiry) -> Result<Reply> {
        let ask = async {
            let (mut servers, mut is_repeated) = (self.servers.iter().cycle(), false);
            loop {
                if let Some(session) = servers.next().and_then(Server::current) {
                    let subject = inquiry_subject(Shard::of(inquiry.tenant));
                    let reply = session.client().request(subject, encode(inquiry));
                    if let Ok(Ok(reply)) = tokio::time::timeout(ASK_AGAIN, reply).await {
                        let Answer(answer) = decode(&reply.payload)?;
                        let reply = answer.map_err(|reason| anyhow!(reason))?;
                        ensure!(
                            !(is_repeated && reply.came_too_late),
                            "an earlier copy may have taken effect"
                        );
                        return Ok(reply);
                    }
                    is_repeated = true;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        within(INQUIRY_TIMEOUT, ask).await
    }

    pub fn inquiries(&self, shard: Shard) -> impl Stream<Item = (Inquiry, Responder)> + Unpin + use<> {
        let read = |(session, message): (_, Message)| {
            Some((decode(&message.payload).ok()?, Responder { session, inbox: message.reply? }))
        };
        self.listen(inquiry_subject(shard)).filter_map(move |heard| std::future::ready(read(heard)))
    }

    /// All that is said on a subject, on every server, through all their restarts.
    fn listen(&self, subject: String) -> impl Stream<Item = (Session, Message)> + Unpin + use<> {
        let subscribe = |(server, subject): (Server, String)| async move {
            let session = server.session().await;
            let messages = session.client().subscribe(subject.clone()).await;
            let over = session.clone();
            let messages = stream::iter(messages).flatten().map(move |message| (session.clone(), message));
            // Ends only when the session is known to be over, or the same one would be tried again.
            let end = stream::once(async move { over.closed().await }).filter_map(async |()| None);
            Some((messages.chain(end), (server, subject)))
        };
        let on =
            |server: &Server| stream::unfold((server.clone(), subject.clone()), subscribe).flatten().boxed();
        stream::select_all(self.servers.iter().map(on))
    }
}

fn inquiry_subject(shard: Shard) -> String {
    format!("dispatcher.inquiry.{}", shard.index())
}

/// There is no handshake, so a message is in the version that every node speaks, and begins with its number.
fn encode(message: &impl LinkMessage) -> bytes::Bytes {
    let version = wire::cluster_version();
    version.scope(|| postcard::to_stdvec(&(version, message))).expect("messages can be encoded").into()
}

fn decode<T: LinkMessage>(bytes: &[u8]) -> Result<T> {
    let (version, message): (ProtocolVersion, _) = postcard::take_from_bytes(bytes)?;
    ensure!(Release::current().speaks(version), "a message is of protocol version {version}");
    Ok(version.scope(|| postcard::from_bytes(message))?)
}
