//! Clients of an S3 store: with the cluster's key, or with presigned URLs in place of one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use model::{BucketSettings, KeyPair, NodeConfig};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{ClientOptions, RetryConfig};
use reqwest::{Method, StatusCode, header};
use trust::Trust;

use crate::hedge::Hedger;
use crate::{Error, Result};

/// In the credentials of the nodes that may use the whole bucket.
pub const KEY_FILE: &str = "bucket-key.json";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than the 20 s after which S3 closes an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const URL_LIFETIME: Duration = Duration::from_secs(3600);

/// A client for each endpoint. The key is always given, so none looks for one in the environment or on the network.
pub(crate) fn connect(config: &NodeConfig) -> anyhow::Result<Vec<AmazonS3>> {
    let (settings, path) = (&config.settings.bucket, config.credentials_dir.join(KEY_FILE));
    let read = || anyhow::Ok(serde_json::from_slice::<KeyPair>(&std::fs::read(&path)?)?);
    let key = read().with_context(|| format!("reading {}", path.display()))?;
    let http = http_client(settings)?;
    let client = |endpoint: &String| {
        AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_bucket_name(&settings.name)
            .with_region(&settings.region)
            .with_access_key_id(&key.access_key_id)
            .with_secret_access_key(&key.secret_access_key.0)
            .with_http_connector(Connector(http.clone()))
            .with_disable_bulk_delete(true)
            // The hedger retries, through another endpoint.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .with_context(|| format!("using the bucket at {endpoint}"))
    };
    settings.endpoints.iter().map(client).collect()
}

/// Makes URLs with which a node that has no key can read one object for an hour.
pub struct UrlSigner {
    clients: Vec<AmazonS3>,
    prefix: String,
}

impl UrlSigner {
    pub fn open(config: &NodeConfig) -> anyhow::Result<Self> {
        Ok(Self { clients: connect(config)?, prefix: config.settings.bucket.prefix.clone() })
    }

    /// One for each endpoint. It makes no call to the store.
    pub async fn sign(&self, key: &str) -> anyhow::Result<Vec<String>> {
        let (path, mut urls) = (Path::from(format!("{}/{key}", self.prefix)), Vec::new());
        for client in &self.clients {
            urls.push(client.signed_url(Method::GET, &path, URL_LIFETIME).await?.into());
        }
        Ok(urls)
    }
}

/// Reads by the URLs of a [`UrlSigner`].
#[derive(Clone)]
pub struct SignedReader {
    http: reqwest::Client,
    hedger: Hedger,
}

impl SignedReader {
    pub fn new(settings: &BucketSettings) -> anyhow::Result<Self> {
        Ok(Self { http: http_client(settings)?, hedger: Hedger::default() })
    }

    /// For after an unexpected 404: another of the store's nodes may have the object.
    pub fn prefer_another_endpoint(&self) {
        self.hedger.rotate();
    }

    /// As [`Bucket::get_range`](crate::Bucket::get_range).
    pub async fn get_range(&self, urls: Arc<[String]>, range: Range<u64>) -> Result<Option<Bytes>> {
        if urls.is_empty() || range.is_empty() {
            return Err(Error::Failed("nothing was asked for".into()));
        }
        let (http, endpoints, bytes) = (self.http.clone(), urls.len(), range.end - range.start);
        let range = format!("bytes={}-{}", range.start, range.end - 1);
        let attempt = move |endpoint: usize| {
            let request = http.get(&urls[endpoint]).header(header::RANGE, &range);
            // A URL is a credential, so it is kept out of errors.
            async move {
                let answer = request.send().await.map_err(reqwest::Error::without_url)?;
                match answer.status() {
                    StatusCode::NOT_FOUND => Ok(None),
                    status if !status.is_success() => bail!("it answered {status}"),
                    _ if answer.content_length() > Some(bytes) => bail!("it ignored the range"),
                    _ => Ok(Some(answer.bytes().await.map_err(reqwest::Error::without_url)?)),
                }
            }
        };
        self.hedger.call("get", endpoints, bytes, attempt).await
    }
}

/// Needs no key: any answer will do. Fails if there is none.
pub(crate) async fn check_endpoints(settings: &BucketSettings) -> anyhow::Result<String> {
    let http = http_client(settings)?;
    let calls = settings.endpoints.iter().map(|endpoint| http.head(endpoint).timeout(CONNECT_TIMEOUT).send());
    let (answers, failures): (Vec<_>, Vec<_>) =
        futures::future::join_all(calls).await.into_iter().partition(|answer| answer.is_ok());
    match failures.into_iter().next() {
        Some(Err(error)) if answers.is_empty() => Err(error).context("no endpoint answers"),
        _ => Ok(format!("{} of {} endpoints answer", answers.len(), settings.endpoints.len())),
    }
}

fn http_client(settings: &BucketSettings) -> anyhow::Result<reqwest::Client> {
    let is_plain = settings.endpoints.iter().all(|endpoint| endpoint.starts_with("http://"));
    let trust = if is_plain { Trust::nothing() } else { Trust::machine() };
    reqwest::Client::builder()
        .tls_backend_preconfigured(trust.client())
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        // With HTTP/2 a second attempt would share the connection on which the first is stuck.
        .http1_only()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_TIMEOUT)
        .build()
        .context("making a client for the bucket")
}

#[derive(Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}
