//! Signed calls to a cluster, as a tenant or as its operator.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures::TryFutureExt;
use http::{Method, Request, Response};
use http_body_util::BodyExt;
use indicatif::ProgressBar;
use model::{KeyPair, Role, Secret};
use reqwest::ClientBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files;
use crate::http_client::{for_api, plain_http, trusting};
use crate::machine::Manifest;
pub use crate::names::plain_name;
use crate::plan::{self, OPERATOR_KEY_FILE, Plan};

const PIECE_BYTES: usize = 256 << 10;

/// The endpoint that last answered this process. It is tried first, so that a command waits for a lost one only once.
static LAST_TO_ANSWER: Mutex<String> = Mutex::new(String::new());

pub struct Api {
    http: reqwest::Client,
    /// Any of them will do.
    endpoints: Vec<String>,
    /// Of those endpoints whose names only the cluster's certificates know.
    addresses: BTreeMap<String, SocketAddr>,
    signer: sigv4::Signer,
    pub access_key_id: String,
    has_made_a_change: AtomicBool,
    /// Is told how a large upload is going.
    pub progress: Option<ProgressBar>,
}

/// An error that the cluster answered with.
#[derive(Debug, thiserror::Error)]
#[error("{message} ({kind})")]
pub struct Refusal {
    /// Such as `ResourceNotFoundException`.
    pub kind: String,
    pub message: String,
}

impl Refusal {
    pub fn is(error: &anyhow::Error, kind: &str) -> bool {
        error.downcast_ref().is_some_and(|refusal: &Self| refusal.kind == kind)
    }

    /// True for any failure of the cluster's, or of a load balancer's, that does not say otherwise.
    pub fn may_have_changed_something(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(|refusal @ Self { kind, .. }| {
            (kind == "ServiceException" || kind.starts_with('5')) && !refusal.says_nothing_was_changed()
        })
    }

    /// Whether the cluster has refused the call itself, so that trying again is of no use.
    pub fn is_final(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(|Self { kind, .. }| {
            !(matches!(kind.as_str(), "ServiceException" | "TooManyRequestsException")
                || kind.starts_with('5'))
        })
    }

    fn says_nothing_was_changed(&self) -> bool {
        self.message.to_lowercase().contains("nothing was changed")
    }
}

#[derive(Debug, thiserror::Error)]
#[error("can't reach {endpoint}: {cause}. Is the cluster up?")]
pub struct Unreachable {
    endpoint: String,
    cause: String,
}

impl Api {
    pub fn new(endpoints: Vec<String>, region: &str, key: &KeyPair) -> Result<Self> {
        let http = match std::env::var_os("AWS_CA_BUNDLE") {
            Some(bundle) => for_api(Some(bundle.as_ref()))?,
            None if endpoints.iter().any(|url| url.starts_with("https:")) => for_api(None)?,
            None => plain_http(),
        };
        Self::over(http, endpoints, region, key)
    }

    fn over(http: ClientBuilder, endpoints: Vec<String>, region: &str, key: &KeyPair) -> Result<Self> {
        Ok(Self {
            http: http.connect_timeout(Duration::from_secs(2)).build()?,
            endpoints,
            addresses: BTreeMap::new(),
            signer: sigv4::Signer::new(key, region),
            access_key_id: key.access_key_id.clone(),
            has_made_a_change: false.into(),
            progress: None,
        })
    }

    /// The tenant that the AWS CLI would be.
    pub fn from_environment() -> Result<Self> {
        let variable = |name| {
            let missing = || format!("{name} is not set; `lanternfish tenant create` prints what to export");
            // A file of exports that was saved with CRLF leaves a carriage return in each value.
            std::env::var(name).ok().map(|value| value.trim().to_owned()).with_context(missing)
        };
        let key = KeyPair {
            access_key_id: variable("AWS_ACCESS_KEY_ID")?,
            secret_access_key: Secret(variable("AWS_SECRET_ACCESS_KEY")?),
        };
        let region =
            variable("AWS_REGION").or_else(|missing| variable("AWS_DEFAULT_REGION").or(Err(missing)))?;
        Self::new(vec![variable("AWS_ENDPOINT_URL")?], &region, &key)
    }

    /// The operator of the cluster that is kept in `dir`. Its calls carry secrets, so they always use TLS.
    pub fn operator(dir: &Path) -> Result<Self> {
        let topology = Plan::read(dir)?.topology;
        let (mut http, mut endpoints) = (trusting(&plan::authority_in(dir))?, Vec::new());
        // One from each zone comes first, since a lost zone's front-ends would each be waited for.
        let (mut frontends, mut zones) =
            (Vec::from_iter(topology.with_role(Role::Frontend)), BTreeSet::new());
        let firsts: Vec<_> = frontends.extract_if(.., |node| zones.insert(node.zone_id())).collect();
        for node in firsts.into_iter().chain(frontends) {
            let host = wire::node_hostname(&node.name);
            http = http.resolve(&host, node.address);
            endpoints.push((format!("https://{host}:{}", node.address.port()), node.address));
        }
        let urls = endpoints.iter().map(|(url, _)| url.clone()).collect();
        let api = Self::over(http, urls, &topology.region, &files::read_json(&dir.join(OPERATOR_KEY_FILE))?)?;
        Ok(Self { addresses: endpoints.into_iter().collect(), ..api })
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        decode(self.send(Request::get(path).body(Bytes::new())?).await?.body())
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        self.send(Request::delete(path).body(Bytes::new())?).await.map(drop)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let request = Request::builder().method(method).uri(path).header("content-type", "application/json");
        decode(self.send(request.body(serde_json::to_vec(body)?.into())?).await?.body())
    }

    /// A call of CloudWatch Logs, all of which only read.
    pub async fn call_logs(&self, operation: &str, body: &serde_json::Value) -> Result<serde_json::Value> {
        let request = Request::post("/").header("x-amz-target", format!("Logs_20140328.{operation}"));
        let request = request.header("content-type", "application/x-amz-json-1.1");
        decode(self.send(request.body(body.to_string().into())?).await?.body())
    }

    /// The request's URI is only a path. An answer that isn't a success becomes a [`Refusal`].
    pub async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let mut failure = anyhow!("no endpoint is known");
        let logs_signer =
            request.headers().contains_key("x-amz-target").then(|| self.signer.for_service("logs"));
        let last_to_answer = || LAST_TO_ANSWER.lock().expect("nothing panics while holding it");
        let mut endpoints = self.endpoints.clone();
        endpoints.sort_by_cached_key(|endpoint| *endpoint != *last_to_answer());
        for endpoint in &endpoints {
            let mut signed = request.clone();
            *signed.uri_mut() = format!("{}{}", endpoint.trim_end_matches('/'), request.uri()).parse()?;
            logs_signer.as_ref().unwrap_or(&self.signer).sign(&mut signed, request.body());
            let mut signed = reqwest::Request::try_from(signed)?;
            if let Some(progress) = self.progress.as_ref().filter(|_| request.body().len() > PIECE_BYTES) {
                signed.headers_mut().insert(http::header::CONTENT_LENGTH, request.body().len().into());
                *signed.body_mut() = Some(showing_progress(request.body().clone(), progress.clone()));
            }
            // A read can be tried again elsewhere, so a paused front-end isn't waited for. The last one gets
            // longer than it waits for a control node itself.
            let is_read = request.method() == Method::GET || logs_signer.is_some();
            let patience = Duration::from_secs(if Some(endpoint) == endpoints.last() { 50 } else { 10 });
            *signed.timeout_mut() = Some(if is_read { patience } else { longest_wait(&request) });
            let cause = match self.http.execute(signed).and_then(read_whole).await {
                Ok(answer) if is_read && is_from_a_busy_proxy(&answer) => {
                    format!("a proxy answered {}", answer.status())
                }
                Ok(answer) => {
                    last_to_answer().clone_from(endpoint);
                    return self.note_changes(is_read, accept(answer));
                }
                Err(error) if error.is_connect() || is_read => anyhow!(error).root_cause().to_string(),
                Err(error) => {
                    return Err(error).context("no answer came, so the call may or may not have worked");
                }
            };
            let endpoint = self.addresses.get(endpoint).map_or(endpoint.clone(), ToString::to_string);
            failure = Unreachable { endpoint, cause }.into();
        }
        Err(failure)
    }

    /// The cluster's "nothing was changed" is true of one call, and a command may have made others before it.
    fn note_changes<T>(&self, is_read: bool, answer: Result<T>) -> Result<T> {
        let has_made_a_change =
            self.has_made_a_change.fetch_or(!is_read && answer.is_ok(), Ordering::Relaxed);
        match &answer {
            Err(error)
                if has_made_a_change
                    && error.downcast_ref().is_some_and(Refusal::says_nothing_was_changed) =>
            {
                answer.context("the command's earlier changes stand, but its last call failed")
            }
            _ => answer,
        }
    }
}

/// A body that says how much of it has been taken for sending.
fn showing_progress(body: Bytes, progress: ProgressBar) -> reqwest::Body {
    let pieces = (0..body.len()).step_by(PIECE_BYTES).map(move |start| {
        let end = body.len().min(start + PIECE_BYTES);
        let share = format!("Uploading: {}%", end * 100 / body.len());
        progress.set_message(if end < body.len() { share } else { "Checking and storing the code".into() });
        Ok::<_, std::convert::Infallible>(hyper::body::Frame::data(body.slice(start..end)))
    });
    reqwest::Body::wrap(http_body_util::StreamBody::new(futures::stream::iter(pieces)))
}

/// A little more than a front-end that is running takes, with time to send the body over a slow line.
fn longest_wait(request: &Request<Bytes>) -> Duration {
    const MAX_CHANGE_S: u64 = 70;
    const MAX_RUN_S: u64 = 900;
    const SLOW_BYTES_PER_S: u64 = 20_000;
    let is_run = request.headers().get("x-amz-invocation-type").is_some_and(|kind| kind == "RequestResponse");
    let sending = request.body().len() as u64 / SLOW_BYTES_PER_S;
    Duration::from_secs(sending + MAX_CHANGE_S + if is_run { MAX_RUN_S } else { 0 })
}

async fn read_whole(answer: reqwest::Response) -> reqwest::Result<Response<Bytes>> {
    let (head, body) = Response::<reqwest::Body>::from(answer).into_parts();
    Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
}

fn is_from_a_busy_proxy(answer: &Response<Bytes>) -> bool {
    let status = answer.status();
    (status.is_server_error() || status == http::StatusCode::TOO_MANY_REQUESTS)
        && !answer.headers().contains_key("x-amzn-errortype")
}

fn accept(answer: Response<Bytes>) -> Result<Response<Bytes>> {
    let (status, headers, body) = (answer.status(), answer.headers(), answer.body());
    if !status.is_success() {
        let kind =
            headers.get("x-amzn-errortype").and_then(|kind| kind.to_str().ok()).unwrap_or(status.as_str());
        let fields: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
        let message = fields["message"].as_str().or(fields["Message"].as_str());
        bail!(Refusal {
            kind: kind.into(),
            message: message.unwrap_or(&String::from_utf8_lossy(body)).into()
        });
    }
    Ok(answer)
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(if body.is_empty() { b"null" } else { body })
        .context("the answer is not as expected")
}

/// What makes this program, the AWS CLI and the SDKs act as a tenant.
pub fn exports(cluster: &Manifest, key: &KeyPair) -> String {
    let mut endpoint = cluster.endpoints[0].clone();
    let address = endpoint.strip_prefix("http://").and_then(|it| it.parse::<std::net::SocketAddr>().ok());
    // Front-ends refuse plain HTTP from other machines by default.
    if let Some(address) = address.filter(|it| !it.ip().is_loopback()) {
        endpoint = format!("https://{address}");
    }
    format!(
        "export AWS_ENDPOINT_URL={} AWS_REGION={region} AWS_DEFAULT_REGION={region}\n\
         export AWS_ACCESS_KEY_ID={} AWS_SECRET_ACCESS_KEY={}",
        endpoint,
        key.access_key_id,
        key.secret_access_key.0,
        region = cluster.region,
    )
}
