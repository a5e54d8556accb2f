//! Reads an image from an OCI registry, which is a stranger's. All calls here block, so make them on a thread of their own.

mod client;
mod digest;
mod proxy;
mod uri;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, ensure};
use bytes::{Buf, Bytes};
use model::{CodeHash, ContainerCommand, Secret};
use oci_spec::distribution::Reference;
use ring::digest::SHA256;
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;
pub use uri::ImageUri;

use crate::client::Client;
use crate::digest::DigestCheck;
use crate::proxy::Proxy;

pub const ARCHITECTURE: &str = if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" };
/// Docker's own limit is 127.
const MAX_LAYERS: usize = 256;

/// Says whether an address may be connected to. It is asked again every second for as long as a connection lasts.
/// A refusal counts as [`Denied`], unless it is marked [`Unavailable`].
pub type EgressCheck = Arc<dyn Fn(SocketAddr) -> Result<()> + Send + Sync>;

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Credentials {
    pub username: String,
    pub password: Secret,
    /// An authority to trust beside the machine's, in PEM.
    pub certificate: Option<String>,
}

/// The registry has refused the credentials, or the caller has refused an address.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Denied(pub String);

/// In an error's context, it says that the same call may succeed later.
#[derive(Debug, thiserror::Error)]
#[error("the registry can't be reached")]
pub struct Unavailable;

pub struct Manifest {
    /// That of the manifest for this machine's architecture.
    pub digest: CodeHash,
    /// Lowest first.
    pub layers: Vec<Layer>,
    pub command: ContainerCommand,
    pub environment: BTreeMap<String, Secret>,
}

#[derive(Deserialize)]
pub struct Layer {
    digest: String,
    #[serde(rename = "size")]
    pub bytes: u64,
}

pub struct Registry {
    client: Client,
    reference: Reference,
    driver: Driver,
}

impl Registry {
    /// Logs in. Like `crane`, it falls back on plain HTTP at a private address, but not with credentials.
    /// Without `egress` the registry is trusted, and is reached through any proxy that the environment names.
    pub fn connect(
        uri: &ImageUri,
        credentials: Option<&Credentials>,
        egress: Option<EgressCheck>,
        cancelled: CancellationToken,
    ) -> Result<Self> {
        let (reference, anonymous) = (&uri.reference, Credentials::default());
        let connect = |scheme: &str| {
            let driver = Driver::start(egress.clone(), cancelled.clone())?;
            let (origin, proxy) =
                (format!("{scheme}://{}", reference.resolve_registry()), driver.proxy.as_ref());
            let credentials = credentials.unwrap_or(&anonymous);
            let client = Client::new(&origin, reference.repository(), credentials, proxy.map(|it| it.url()))?;
            driver.run(client.greet())?;
            anyhow::Ok(Self { client, reference: reference.clone(), driver })
        };
        if uri.is_plain_http {
            return connect("http");
        }
        connect("https").or_else(|error| {
            let may_fall_back =
                error.chain().any(is_not_tls) && uri.is_at_private_address() && credentials.is_none();
            if may_fall_back { connect("http") } else { Err(error) }
        })
    }

    pub fn manifest(&self) -> Result<Manifest> {
        let parse =
            |bytes: &[u8]| serde_json::from_slice::<ManifestFile>(bytes).context("reading its manifest");
        let mut bytes = match self.reference.digest() {
            Some(digest) => self.read_checked("manifests", digest)?,
            None => self.read("manifests", self.reference.tag().unwrap_or("latest"))?,
        };
        if let Some(index) = parse(&bytes)?.manifests {
            let is_ours = |it: &Platform| (&*it.os, &*it.architecture) == ("linux", ARCHITECTURE);
            let entry = index.iter().find(|entry| entry.platform.as_ref().is_some_and(is_ours));
            let entry = entry.with_context(|| format!("its index has no image for linux/{ARCHITECTURE}"))?;
            bytes = self.read_checked("manifests", &entry.digest)?;
        }
        let ManifestFile { config, layers, .. } = parse(&bytes)?;
        let (config, layers) = config.zip(layers).context("its manifest is not an OCI or Docker image's")?;
        ensure!((1..=MAX_LAYERS).contains(&layers.len()), "an image has 1 to {MAX_LAYERS} layers");
        let file: ConfigFile = serde_json::from_slice(&self.read_checked("blobs", &config.digest)?)
            .context("reading its configuration")?;
        let (os, architecture) =
            (file.os.as_deref().unwrap_or("linux"), file.architecture.as_deref().unwrap_or(ARCHITECTURE));
        ensure!(
            (os, architecture) == ("linux", ARCHITECTURE),
            "it is for {os}/{architecture}; build it for linux/{ARCHITECTURE}"
        );
        let config = file.config.unwrap_or_default();
        let variables = config.env.iter().flatten().filter_map(|it| it.split_once('='));
        Ok(Manifest {
            digest: CodeHash(ring::digest::digest(&SHA256, &bytes).as_ref().try_into()?),
            layers,
            environment: variables.map(|(name, value)| (name.into(), Secret(value.into()))).collect(),
            command: ContainerCommand {
                entry_point: config.entrypoint.unwrap_or_default(),
                command: config.cmd.unwrap_or_default(),
                working_directory: config.working_dir.unwrap_or_default(),
            },
        })
    }

    /// Still compressed. Only its last read shows whether it matches its digest.
    pub fn layer(&self, layer: &Layer) -> Result<impl Read + '_> {
        let check = DigestCheck::new(&layer.digest)?;
        let answer = self.driver.run(self.client.get(&format!("blobs/{}", layer.digest)))?;
        Ok(LayerReader { answer, check, piece: Bytes::new(), bytes_left: layer.bytes, driver: &self.driver })
    }

    fn read(&self, kind: &str, name: &str) -> Result<Bytes> {
        self.driver
            .run(async { anyhow::Ok(self.client.get(&format!("{kind}/{name}")).await?.bytes().await?) })
    }

    fn read_checked(&self, kind: &str, digest: &str) -> Result<Bytes> {
        let mut check = DigestCheck::new(digest)?;
        let bytes = self.read(kind, digest)?;
        check.update(&bytes);
        check.finish().map(|()| bytes)
    }

    /// Marks an error from reading a layer as [`Unavailable`], if that was its cause. Readers of archives drop the mark.
    pub fn explain(&self, error: Error) -> Error {
        let lacks_mark = self.driver.was_unavailable.get() && !error.is::<Unavailable>();
        if lacks_mark { error.context(Unavailable) } else { error }
    }
}

/// Whether the client's error is the network's, and says nothing of the image.
fn is_transient(error: &Error) -> bool {
    error.downcast_ref::<reqwest::Error>().is_some_and(|error| !error.is_redirect() && !error.is_builder())
}

/// Whether the server answered a handshake with something other than TLS.
fn is_not_tls(error: &(dyn std::error::Error + 'static)) -> bool {
    // An `io::Error` leaves what it wraps out of the chain of sources.
    match error.downcast_ref().and_then(io::Error::get_ref) {
        Some(wrapped) => is_not_tls(wrapped),
        None => {
            error.downcast_ref() == Some(&rustls::Error::from(rustls::InvalidMessage::InvalidContentType))
        }
    }
}

/// An index has `manifests`, and an image's own manifest the others.
#[derive(Deserialize)]
struct ManifestFile {
    manifests: Option<Vec<Descriptor>>,
    config: Option<Descriptor>,
    layers: Option<Vec<Layer>>,
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
struct Platform {
    os: String,
    architecture: String,
}

/// Any field may be null.
#[derive(Deserialize)]
struct ConfigFile {
    os: Option<String>,
    architecture: Option<String>,
    config: Option<Config>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Config {
    env: Option<Vec<String>>,
    entrypoint: Option<Vec<String>>,
    cmd: Option<Vec<String>>,
    working_dir: Option<String>,
}

struct LayerReader<'a> {
    answer: reqwest::Response,
    check: DigestCheck,
    piece: Bytes,
    bytes_left: u64,
    driver: &'a Driver,
}

impl Read for LayerReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() {
            let Some(piece) = self.driver.run(self.answer.chunk()).map_err(io::Error::other)? else {
                return self.check.clone().finish().map(|()| 0).map_err(io::Error::other);
            };
            self.check.update(&piece);
            let left = self.bytes_left.checked_sub(piece.len() as u64);
            self.bytes_left = left.ok_or_else(|| io::Error::other("it is larger than the manifest says"))?;
            self.piece = piece;
        }
        (&mut self.piece).reader().read(buffer)
    }
}

/// Runs the client and its proxy on the calling thread.
struct Driver {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    proxy: Option<Arc<Proxy>>,
    cancelled: CancellationToken,
    was_unavailable: Cell<bool>,
}

impl Driver {
    fn start(egress: Option<EgressCheck>, cancelled: CancellationToken) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let proxy = egress.map(|egress| runtime.block_on(Proxy::start(egress))).transpose()?;
        Ok(Self { runtime: Some(runtime), proxy, cancelled, was_unavailable: false.into() })
    }

    fn run<T, E: Into<Error>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T> {
        self.proxy.iter().for_each(|proxy| proxy.renew_allowance());
        let runtime = self.runtime.as_ref().expect("it has not been dropped");
        let result = runtime
            .block_on(self.cancelled.run_until_cancelled(work))
            .ok_or_else(|| anyhow!("it was given up"))?;
        // The client sees only that the proxy has hung up.
        result.map_err(|error| {
            let error = match (self.proxy.as_ref().and_then(|it| it.take_failure()), error.into()) {
                (_, error) if !is_transient(&error) => error,
                (Some(failure), _) => failure,
                (None, error) => error.context(Unavailable),
            };
            self.was_unavailable.set(error.is::<Unavailable>());
            error
        })
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        // Otherwise it would wait for any name that is being looked up.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
