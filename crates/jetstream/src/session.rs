//! One connection to one server, and the few JetStream calls that we make on it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use async_nats::{
    Auth, AuthError, Client, ConnectOptions, Event, HeaderMap, Message, Request, RequestErrorKind, StatusCode,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use model::Role;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::servers::{Login, within};
use crate::shard::Shard;

/// A connection that is never made again behind our back. A server may come back with another disk,
/// on which sequence numbers mean other messages, so what one session learned is void in the next.
///
/// Calls wait for as long as the session lasts: their callers set the deadlines.
#[derive(Clone)]
pub struct Session {
    client: Client,
    open: watch::Receiver<bool>,
}

/// A message as a stream holds it.
pub struct Stored {
    pub sequence: u64,
    /// By the server's clock.
    pub unix_ms: u64,
    pub subject: String,
    pub payload: Bytes,
    /// For a [copy](Session::append_copy), unless an older release made it.
    pub origin: Option<Origin>,
}

/// Where and when a message was first stored.
#[derive(Clone, Copy, Deserialize)]
pub struct Origin {
    pub server: usize,
    pub sequence: u64,
    pub unix_ms: u64,
}

/// The sequence numbers at a stream's two ends, and its size.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Extent {
    #[serde(rename = "first_seq")]
    pub first: u64,
    #[serde(rename = "last_seq")]
    pub last: u64,
    pub messages: u64,
    pub bytes: u64,
}

impl Extent {
    /// How many messages between the two ends have been deleted or lost.
    pub fn gaps(self) -> u64 {
        (self.last + 1).saturating_sub(self.first.max(1) + self.messages)
    }
}

#[derive(Deserialize)]
struct Info<State> {
    state: State,
    #[serde(default)]
    total: usize,
}

#[derive(Debug, Deserialize, thiserror::Error)]
#[error("{description}")]
struct Refusal {
    err_code: u32,
    description: String,
}

/// Any client may ask a server about itself here, and the answer has the server's time.
pub const CLOCK_SUBJECT: &str = "$SYS.REQ.USER.INFO";
const ORIGIN: &str = "Origin";
/// For each megabyte of a scan.
const SCAN_STEP_TIMEOUT: Duration = Duration::from_secs(20);
const STREAM_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// JetStream's code for a stream that exists with another configuration.
const STREAM_DIFFERS: u32 = 10058;
const STREAM_NOT_FOUND: u32 = 10059;
/// The server counts nanoseconds in 63 bits.
const YEAR_2200_MS: u64 = 7_258_118_400_000;

impl Session {
    pub async fn open(address: SocketAddr, login: &Login, patience: Duration) -> Result<Self> {
        // The library has no switch for reconnecting, so we let it log in only once.
        let used = AtomicBool::new(false);
        let log_in_once = move |_nonce| {
            let again = used.swap(true, Ordering::Relaxed);
            std::future::ready(if again {
                Err(AuthError::new("the session is over"))
            } else {
                Ok(Auth::new())
            })
        };
        let (is_open, open) = watch::channel(true);
        let credential = |name| login.credentials_dir.join(name);
        let client = ConnectOptions::with_auth_callback(log_in_once)
            .max_reconnects(1)
            .require_tls(true)
            .tls_server_name(wire::role_hostname(Role::Nats))
            .add_root_certificates(credential(wire::AUTHORITY_FILE))
            .add_client_certificate(credential(wire::CERTIFICATE_FILE), credential(wire::KEY_FILE))
            .custom_inbox_prefix(&login.inbox_prefix)
            .connection_timeout(patience)
            .ping_interval(Duration::from_secs(1))
            .request_timeout(None)
            .event_callback(move |event| {
                if matches!(event, Event::Disconnected | Event::Closed) {
                    is_open.send_replace(false);
                }
                std::future::ready(())
            })
            .connect(address.to_string())
            .await?;
        Ok(Self { client, open })
    }

    pub fn is_open(&self) -> bool {
        *self.open.borrow()
    }

    pub async fn closed(&self) {
        let _ = self.open.clone().wait_for(|open| !open).await;
    }

    /// The server's clock.
    pub async fn unix_ms(&self) -> Result<u64> {
        let reply = self.client.request(CLOCK_SUBJECT, Bytes::new()).await?;
        unix_ms(&parse::<Value>(&reply.payload)?["server"]["time"])
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the message's sequence number once the stream that listens on `subject` has stored it.
    pub async fn append(&self, subject: String, payload: Bytes) -> Result<u64> {
        self.publish(subject, Request::new().payload(payload)).await
    }

    /// Stores nothing if the stream has taken a message with this ID in the last two minutes.
    pub async fn append_copy(&self, subject: String, id: u64, source: usize, message: Stored) -> Result<u64> {
        let Stored { sequence, unix_ms, payload, origin, .. } = message;
        let Origin { server, sequence, unix_ms } =
            origin.unwrap_or(Origin { server: source, sequence, unix_ms });
        let mut headers = HeaderMap::new();
        headers.insert(async_nats::header::NATS_MESSAGE_ID, id.to_string());
        headers.insert(ORIGIN, json!([server, sequence, unix_ms]).to_string());
        self.publish(subject, Request::new().headers(headers).payload(payload)).await
    }

    async fn publish(&self, subject: String, message: Request) -> Result<u64> {
        #[derive(Deserialize)]
        struct Confirmation {
            seq: u64,
        }
        match self.client.send_request(subject, message).await {
            Err(error) if error.kind() == RequestErrorKind::NoResponders => {
                bail!("its disk is full or damaged")
            }
            reply => Ok(parse::<Confirmation>(&reply?.payload)?.seq),
        }
    }

    async fn api<T: DeserializeOwned>(&self, call: &str, request: &Value) -> Result<T> {
        let body = if request.is_null() { String::new() } else { request.to_string() };
        let reply = self.client.request(format!("$JS.API.{call}"), body.into()).await;
        reply.map_err(Into::into).and_then(|reply| parse(&reply.payload)).with_context(|| call.to_owned())
    }

    pub(crate) async fn make_stream(&self, shard: Shard) -> Result<()> {
        match self.configure_stream("CREATE", shard).await {
            Err(error) if error.downcast_ref().is_some_and(|r: &Refusal| r.err_code == STREAM_DIFFERS) => {
                self.configure_stream("UPDATE", shard).await.map(drop)
            }
            result => result.map(drop),
        }
    }

    /// A server of 0.3.0 has it only if a client creates it. A later one ignores that, and its supervisor does it.
    pub(crate) async fn await_stream(&self, shard: Shard) -> Result<()> {
        let was_ignored = self.configure_stream("CREATE", shard).await?["state"].is_null();
        while was_ignored && self.extent_if_exists(&shard.stream()).await?.is_none() {
            tokio::time::sleep(STREAM_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn configure_stream(&self, verb: &str, shard: Shard) -> Result<Value> {
        self.api(&format!("STREAM.{verb}.{}", shard.stream()), &shard.stream_config()).await
    }

    pub async fn extent(&self, stream: &str) -> Result<Extent> {
        Ok(self.api::<Info<_>>(&format!("STREAM.INFO.{stream}"), &json!({})).await?.state)
    }

    pub async fn extent_if_exists(&self, stream: &str) -> Result<Option<Extent>> {
        unless_not_found(self.extent(stream).await)
    }

    /// Succeeds if there is no such stream.
    pub async fn delete_stream(&self, stream: &str) -> Result<()> {
        unless_not_found(self.api::<Value>(&format!("STREAM.DELETE.{stream}"), &Value::Null).await).map(drop)
    }

    /// The sequence number of the last message that the stream stored, and its time by the server's clock.
    pub async fn last_arrival(&self, stream: &str) -> Result<(u64, u64)> {
        let state = self.api::<Info<Value>>(&format!("STREAM.INFO.{stream}"), &json!({})).await?.state;
        Ok((
            state["last_seq"].as_u64().context("the answer has no sequence number")?,
            unix_ms(&state["last_ts"])?,
        ))
    }

    pub async fn delete(&self, stream: &str, sequence: u64) -> Result<()> {
        let request = json!({ "seq": sequence, "no_erase": true });
        self.api::<Value>(&format!("STREAM.MSG.DELETE.{stream}"), &request).await.map(drop)
    }

    pub async fn purge(&self, stream: &str, which: Value) -> Result<()> {
        self.api::<Value>(&format!("STREAM.PURGE.{stream}"), &which).await.map(drop)
    }

    /// How many messages each matching subject has.
    pub async fn subjects(&self, stream: &str, filter: &str) -> Result<BTreeMap<String, u64>> {
        #[derive(Deserialize)]
        struct State {
            #[serde(default)]
            subjects: BTreeMap<String, u64>,
        }
        let mut subjects = BTreeMap::new();
        loop {
            let request = json!({ "subjects_filter": filter, "offset": subjects.len() });
            let mut page = self.api::<Info<State>>(&format!("STREAM.INFO.{stream}"), &request).await?;
            let known = subjects.len();
            subjects.append(&mut page.state.subjects);
            if subjects.len() >= page.total || subjects.len() == known {
                return Ok(subjects);
            }
        }
    }

    /// The newest message on a subject.
    pub async fn last(&self, stream: &str, subject: &str) -> Result<Option<Bytes>> {
        let reply = self.client.request(format!("$JS.API.DIRECT.GET.{stream}.{subject}"), Bytes::new());
        Ok(stored(reply.await?)?.map(|stored| stored.payload))
    }

    pub async fn at(&self, stream: &str, sequence: u64) -> Result<Option<Bytes>> {
        // This call may have many answers, so the server remembers it until its inbox is closed.
        let request = Request::new()
            .inbox(self.client.new_inbox())
            .payload(json!({ "seq": sequence }).to_string().into());
        let reply = self.client.send_request(format!("$JS.API.DIRECT.GET.{stream}"), request);
        Ok(stored(reply.await?)?.map(|stored| stored.payload))
    }

    /// The next megabyte or so of the messages that match `filter`. It is empty when there are no more.
    pub async fn read(&self, stream: &str, filter: &str, from: Start) -> Result<Vec<Stored>> {
        let mut request = json!({ "next_by_subj": filter, "batch": 1024, "max_bytes": 1 << 20 });
        match from {
            Start::Sequence(sequence) => request["seq"] = sequence.into(),
            Start::UnixMs(time) => {
                request["start_time"] =
                    jiff::Timestamp::from_millisecond(time.min(YEAR_2200_MS) as i64)?.to_string().into();
            }
        }
        let inbox = self.client.new_inbox();
        let mut replies = self.client.subscribe(inbox.clone()).await?;
        let call = format!("$JS.API.DIRECT.GET.{stream}");
        self.client.publish_with_reply(call, inbox, request.to_string().into()).await?;
        let mut messages = Vec::new();
        while let Some(message) = stored(replies.next().await.context("the connection was lost")?)? {
            messages.push(message);
        }
        Ok(messages)
    }

    /// All the messages that match `filter`, which are [read](Self::read) as they are needed.
    pub fn scan(
        &self,
        stream: &'static str,
        filter: String,
        from: Start,
    ) -> impl Stream<Item = Result<Stored>> + Unpin + use<> {
        let step = move |(session, filter, from): (Self, String, Start)| async move {
            let messages = tokio::select! {
                messages = within(SCAN_STEP_TIMEOUT, session.read(stream, &filter, from)) => messages?,
                () = session.closed() => bail!("the connection was lost"),
            };
            let next = messages.last().map(|last| (session, filter, Start::Sequence(last.sequence + 1)));
            Ok(next.map(|next| (stream::iter(messages).map(Ok), next)))
        };
        stream::try_unfold((self.clone(), filter, from), step).try_flatten().boxed()
    }
}

#[derive(Clone, Copy)]
pub enum Start {
    Sequence(u64),
    UnixMs(u64),
}

/// `None` stands for "no such message" and for the end of a batch.
fn stored(message: Message) -> Result<Option<Stored>> {
    match message.status {
        None => {}
        Some(status) if status == StatusCode::NOT_FOUND || status.as_u16() == 204 => return Ok(None),
        Some(status) => bail!("{status} {}", message.description.unwrap_or_default()),
    }
    let header = |name| Some(message.headers.as_ref()?.get(name)?.as_str());
    let sequence = header("Nats-Sequence").context("a message has no sequence number")?.parse()?;
    let time: jiff::Timestamp = header("Nats-Time-Stamp").context("a message has no time")?.parse()?;
    let subject = header("Nats-Subject").context("a message has no subject")?.to_owned();
    let origin = header(ORIGIN).and_then(|it| serde_json::from_str(it).ok());
    let unix_ms = time.as_millisecond() as u64;
    Ok(Some(Stored { sequence, unix_ms, subject, payload: message.payload, origin }))
}

fn unless_not_found<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(|r: &Refusal| r.err_code == STREAM_NOT_FOUND) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

fn unix_ms(time: &Value) -> Result<u64> {
    let time: jiff::Timestamp = time.as_str().context("the answer has no time")?.parse()?;
    Ok(time.as_millisecond().max(0) as u64)
}

fn parse<T: DeserializeOwned>(reply: &[u8]) -> Result<T> {
    #[derive(Deserialize)]
    struct Reply {
        error: Option<Refusal>,
    }
    match serde_json::from_slice::<Reply>(reply)?.error {
        Some(refusal) => Err(refusal.into()),
        None => Ok(serde_json::from_slice(reply)?),
    }
}
