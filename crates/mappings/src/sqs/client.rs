//! SQS's JSON protocol, over one connection. Every call goes to the mapping's endpoint: neither a redirect nor the host in a
//! queue's URL is followed.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::header::{CONTENT_TYPE, HOST};
use http::{Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use model::{BrokerAccess, KeyPair, Mapping, MappingSource, SqsQueue};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sigv4::Signer;

use crate::access::Credentials;
use crate::dial::{Address, dial, within};
use crate::poller::Poller;
use crate::spec::Spec;
use crate::tuning::{HELD_BYTES, MAX_ANSWER_BYTES, MAX_ERROR_CHARS, SQS_MAX_VALUES};

pub fn endpoint(queue: &SqsQueue, mapping: &Mapping) -> Result<(Uri, Address)> {
    let aws = || format!("https://sqs.{}.amazonaws.com", queue.region);
    let text = mapping.access.get(&BrokerAccess::VirtualHost).cloned().unwrap_or_else(aws);
    let parse = || {
        let uri: Uri = text.parse().ok()?;
        let default_port = match uri.scheme_str()? {
            "http" => 80,
            "https" => 443,
            _ => return None,
        };
        let address =
            Address::parse(&format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(default_port))).ok()?;
        (!text.contains(['@', '?'])).then_some((uri, address))
    };
    parse().with_context(|| {
        format!("VIRTUAL_HOST must be a URL such as https://sqs.example.net:9324, not '{text}'")
    })
}

/// An answer whose status is not a success, with the start of its body.
#[derive(Debug, thiserror::Error)]
#[error("{0}: {1}")]
pub struct Refusal(StatusCode, String);

impl Refusal {
    /// Whether the same call would only be refused again. SQS gives 400 or 403 for throttling too.
    pub fn is_final(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(|Self(status, body)| {
            matches!(status.as_u16(), 400..=405) && !body.contains("Throttl")
        })
    }
}

pub struct Client {
    poller: Rc<Poller>,
    connection: Option<Connection>,
    /// When the first byte of the last answer came.
    pub answered_at: Instant,
}

struct Connection {
    sender: SendRequest<Full<Bytes>>,
    uri: Uri,
    address: Address,
    credentials: Rc<Credentials>,
    signer: Option<Signer>,
}

impl Client {
    pub fn new(poller: Rc<Poller>) -> Self {
        Self { poller, connection: None, answered_at: Instant::now() }
    }

    async fn connect(&self) -> Result<Connection> {
        let Spec { mapping, credentials, .. } = &*self.poller.access();
        let MappingSource::Sqs(queue) = &mapping.source else { bail!("the mapping has no queue") };
        let (uri, address) = endpoint(queue, mapping)?;
        let signer = credentials.login.as_ref().map(|(_, login)| {
            let key =
                KeyPair { access_key_id: login.username.clone(), secret_access_key: login.password.clone() };
            Signer::new(&key, &queue.region).for_service("sqs")
        });
        let tls = (uri.scheme_str() == Some("https")).then(|| credentials.tls()).transpose()?;
        let (sender, driver) =
            handshake(TokioIo::new(dial(&self.poller, &address, tls.as_ref()).await?)).await?;
        self.poller.spawn(async move { _ = driver.await });
        Ok(Connection { sender, uri, address, credentials: credentials.clone(), signer })
    }

    pub async fn call<T: DeserializeOwned>(&mut self, operation: &str, body: &Value) -> Result<T> {
        let is_usable = |it: &Connection| {
            !it.sender.is_closed() && Rc::ptr_eq(&it.credentials, &self.poller.access().credentials)
        };
        let mut connection = match self.connection.take().filter(is_usable) {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let Connection { sender, uri, address, signer, .. } = &mut connection;
        let body = Bytes::from(body.to_string());
        let mut request = Request::post(uri.path())
            .header(HOST, uri.authority().map_or("", |it| it.as_str()))
            .header(CONTENT_TYPE, "application/x-amz-json-1.0")
            .header("x-amz-target", format!("AmazonSQS.{operation}"))
            .body(Full::new(body.clone()))?;
        signer.iter().for_each(|signer| signer.sign(&mut request, &body));

        let mut held = self.poller.budget.hold();
        let exchange = async {
            let ask = async {
                sender.ready().await?;
                Ok(sender.send_request(request).await?.into_parts())
            };
            let ((head, mut frames), mut answer) = (within(ask).await?, Vec::new());
            self.answered_at = Instant::now();
            while let Some(frame) = within(async { Ok(frames.frame().await.transpose()?) }).await? {
                let data = frame.into_data().unwrap_or_default();
                ensure!(answer.len() + data.len() <= MAX_ANSWER_BYTES, "its answer is too long");
                held.grow(data.len(), HELD_BYTES)?;
                answer.extend_from_slice(&data);
            }
            if !head.status.is_success() {
                let start = String::from_utf8_lossy(&answer[..answer.len().min(MAX_ERROR_CHARS)]);
                bail!(Refusal(head.status, start.into()));
            }
            parse(&answer)
        };
        let answer = exchange.await.with_context(|| format!("{operation} at {address}"))?;
        self.connection = Some(connection);
        Ok(answer)
    }
}

pub fn parse<T: DeserializeOwned>(answer: &[u8]) -> Result<T> {
    ensure!(count_values(answer) <= SQS_MAX_VALUES, "its answer has too many values");
    serde_json::from_slice(answer).context("its answer is not SQS's")
}

/// Roughly, and without parsing them, which takes far more memory than their text.
fn count_values(json: &[u8]) -> usize {
    let (mut count, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Received {
    pub messages: Option<Vec<Message>>,
}

/// It is read as SQS writes it, and written as Lambda does.
#[derive(Deserialize, Serialize)]
#[serde(rename_all(deserialize = "PascalCase", serialize = "camelCase"))]
pub struct Message {
    pub message_id: String,
    pub receipt_handle: String,
    pub body: String,
    #[serde(default)]
    pub attributes: BTreeMap<String, String>,
    #[serde(default)]
    message_attributes: BTreeMap<String, Attribute>,
    #[serde(rename(deserialize = "MD5OfBody"))]
    md5_of_body: Option<String>,
    #[serde(rename(deserialize = "MD5OfMessageAttributes"), skip_serializing_if = "Option::is_none")]
    md5_of_message_attributes: Option<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all(deserialize = "PascalCase", serialize = "camelCase"))]
struct Attribute {
    #[serde(skip_serializing_if = "Option::is_none")]
    string_value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    binary_value: Option<String>,
    /// SQS reserves these two, and never fills them.
    #[serde(skip_deserializing)]
    string_list_values: [(); 0],
    #[serde(skip_deserializing)]
    binary_list_values: [(); 0],
    data_type: String,
}

/// The answer to a call about several messages.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Results {
    pub failed: Option<Vec<Failure>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Failure {
    pub id: String,
    pub code: String,
    #[serde(default)]
    pub sender_fault: bool,
}
