//! Signed management calls, as a tenant or as the operator.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use model::KeyPair;
use serde_json::Value;
use sigv4::Signer;

use crate::clock;

const TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Api {
    pub region: String,
    /// `host:port` of each front-end.
    pub endpoints: Vec<String>,
    client: Client<HttpConnector, Full<Bytes>>,
    turn: AtomicUsize,
    pinned: OnceLock<usize>,
}

/// What came promptly of a node's readiness probe, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Probe {
    Ready,
    NotReady,
    Silent,
}

/// An answer other than 2xx.
#[derive(Debug)]
pub struct Refusal {
    pub status: u16,
    body: String,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.status, self.body)
    }
}

impl std::error::Error for Refusal {}

impl Api {
    pub fn new(region: String, endpoints: Vec<String>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Self { region, endpoints, client, turn: AtomicUsize::new(0), pinned: OnceLock::new() }
    }

    /// From now on, calls go through this front-end alone.
    pub fn pin(&self, endpoint: usize) {
        self.pinned.get_or_init(|| endpoint);
    }

    /// Makes a call through the front-end whose turn it is. Only what surely had no effect is sent again.
    pub async fn call(&self, keys: &KeyPair, method: &str, path: &str, body: Value) -> Result<Value> {
        self.call_with(keys, method, path, &[], body).await
    }

    pub async fn call_with(
        &self,
        keys: &KeyPair,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: Value,
    ) -> Result<Value> {
        let body = Bytes::from(if body.is_null() { String::new() } else { body.to_string() });
        let attempts = async {
            loop {
                match self.call_once(keys, method, path, headers, body.clone()).await {
                    Err(error) if had_no_effect(&error) => clock::sleep(0.05).await,
                    result => return result,
                }
            }
        };
        let result = async { tokio::time::timeout(TIMEOUT, attempts).await? }.await;
        result.with_context(|| format!("{method} {path}"))
    }

    async fn call_once(
        &self,
        keys: &KeyPair,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: Bytes,
    ) -> Result<Value> {
        let turn = self.pinned.get().copied().unwrap_or_else(|| self.turn.fetch_add(1, Ordering::Relaxed));
        let host = &self.endpoints[turn % self.endpoints.len()];
        let request = http::Request::builder().method(method).uri(format!("http://{host}{path}"));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let mut request = request.header("content-type", "application/json").body(body.clone().into())?;
        let target = headers.iter().find(|(name, _)| *name == "x-amz-target").map_or("", |it| it.1);
        let service = model::SERVICES.iter().find(|service| service.has(path, target));
        Signer::new(keys, &self.region)
            .for_service(service.map_or("lambda", |it| it.name))
            .sign(&mut request, &body);
        let answer = self.send(request).await?;
        Ok(if answer.is_empty() { Value::Null } else { serde_json::from_str(&answer)? })
    }

    /// An unsigned GET, such as of a node's metrics. It keeps no connection, which the node could lose before the next.
    pub async fn get(&self, url: &str) -> Result<String> {
        let request = http::Request::get(url).header("connection", "close").body(Full::default())?;
        tokio::time::timeout(TIMEOUT, self.send(request)).await?.with_context(|| format!("GET {url}"))
    }

    pub async fn probe(&self, url: &str) -> Probe {
        match tokio::time::timeout(PROBE_TIMEOUT, self.get(url)).await {
            Ok(Ok(_)) => Probe::Ready,
            Ok(Err(error)) if error.is::<Refusal>() => Probe::NotReady,
            _ => Probe::Silent,
        }
    }

    /// A GET of a public function URL, through the first front-end. Returns the body before it has arrived.
    pub async fn browse(&self, host: &str, path: &str) -> Result<hyper::body::Incoming> {
        let request = http::Request::get(format!("http://{}{path}", self.endpoints[0])).header("host", host);
        let response = self.client.request(request.body(Full::default())?).await?;
        anyhow::ensure!(response.status().is_success(), "GET {host}{path}: {}", response.status());
        Ok(response.into_body())
    }

    async fn send(&self, request: http::Request<Full<Bytes>>) -> Result<String> {
        let (head, body) = self.client.request(request).await?.into_parts();
        let body = String::from_utf8_lossy(&body.collect().await?.to_bytes()).into_owned();
        if head.status.is_success() {
            Ok(body)
        } else {
            Err(Refusal { status: head.status.as_u16(), body }.into())
        }
    }
}

fn had_no_effect(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|refusal: &Refusal| refusal.status == 429)
        || error.downcast_ref().is_some_and(hyper_util::client::legacy::Error::is_connect)
}
