//! Reads an OCI image from a registry or from a folder in the OCI layout, and checks every part against its digest.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::StatusCode;
use http::header::{ACCEPT, WWW_AUTHENTICATE};
use reqwest::{Client, RequestBuilder, Response};
use ring::digest::{self, SHA256};
use serde::Deserialize;
use serde_json::Value;

use crate::output::note;

const MANIFEST_TYPES: &str = "application/vnd.oci.image.index.v1+json, application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json, application/vnd.docker.distribution.manifest.v2+json";
const ARCHITECTURE: &str = if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" };
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_MANIFEST_BYTES: u64 = 4 << 20;

pub struct Pulled {
    /// That of the manifest for this machine's architecture.
    pub digest: String,
    /// Temporary files, lowest layer first.
    pub layers: Vec<File>,
}

/// An index has `manifests`, and an image's own manifest has `layers`.
#[derive(Deserialize)]
struct Manifest {
    #[serde(default)]
    manifests: Vec<Descriptor>,
    #[serde(default)]
    layers: Vec<Descriptor>,
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    size: u64,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
struct Platform {
    architecture: String,
}

enum Source {
    Layout(PathBuf),
    Registry(Registry),
}

pub async fn pull(image: &str, login: Option<String>) -> Result<Pulled> {
    let (mut source, mut reference) = Source::parse(image, login)?;
    let (digest, manifest) = loop {
        let (digest, file) = source.fetch("manifests", &reference, MAX_MANIFEST_BYTES).await?;
        let manifest: Manifest = serde_json::from_reader(file).context("reading its manifest")?;
        if !manifest.layers.is_empty() {
            break (digest, manifest);
        }
        let fits =
            |entry: &Descriptor| entry.platform.as_ref().is_none_or(|it| it.architecture == ARCHITECTURE);
        let entry = manifest.manifests.into_iter().find(fits);
        reference = entry.with_context(|| format!("it has no image for {ARCHITECTURE}"))?.digest;
        ensure!(reference.starts_with("sha256:"), "its digests are not SHA-256");
    };
    let mut layers = Vec::new();
    for layer in &manifest.layers {
        note!("Fetching layer {} of {} ({} MB)", layers.len() + 1, manifest.layers.len(), layer.size >> 20);
        ensure!(layer.digest.starts_with("sha256:"), "its digests are not SHA-256");
        layers.push(source.fetch("blobs", &layer.digest, layer.size).await?.1);
    }
    Ok(Pulled { digest, layers })
}

impl Source {
    /// Also returns the tag or digest to begin with.
    fn parse(image: &str, login: Option<String>) -> Result<(Self, String)> {
        if Path::new(image).join("index.json").exists() {
            return Ok((Self::Layout(image.into()), "index.json".into()));
        }
        let (scheme, rest) = image.split_once("://").unwrap_or(("https", image));
        let (host, name) =
            rest.split_once('/').context("give REGISTRY/NAME:TAG, or a folder with an index.json")?;
        let (name, digest) = name.split_once('@').map_or((name, None), |(name, digest)| (name, Some(digest)));
        let (name, tag) = name.split_once(':').unwrap_or((name, "latest"));
        let http = Client::builder().connect_timeout(STALL_TIMEOUT).read_timeout(STALL_TIMEOUT).build()?;
        let registry =
            Registry { http, repository: format!("{scheme}://{host}/v2/{name}"), login, token: None };
        Ok((Self::Registry(registry), digest.unwrap_or(tag).into()))
    }

    /// Returns a manifest's or a blob's digest, and a temporary file that holds it.
    async fn fetch(&mut self, kind: &str, reference: &str, max_bytes: u64) -> Result<(String, File)> {
        let mut file = tempfile::tempfile()?;
        match self {
            Self::Layout(folder) => {
                let path = folder.join(reference.replace("sha256:", "blobs/sha256/"));
                let source = File::open(&path).with_context(|| format!("reading {}", path.display()))?;
                std::io::copy(&mut source.take(max_bytes), &mut file)?;
            }
            Self::Registry(registry) => {
                let mut answer = registry.get(&format!("{kind}/{reference}")).await?;
                while let Some(chunk) = answer.chunk().await? {
                    file.write_all(&chunk)?;
                    ensure!(file.stream_position()? <= max_bytes, "{reference} is larger than it should be");
                }
            }
        }
        let digest = digest_of(&mut file)?;
        ensure!(!reference.contains(':') || digest == reference, "{reference} does not match its digest");
        Ok((digest, file))
    }
}

/// Leaves the file at its start.
fn digest_of(file: &mut File) -> Result<String> {
    let mut hash = digest::Context::new(&SHA256);
    let mut buffer = vec![0; 1 << 20];
    file.rewind()?;
    while let length @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..length]);
    }
    file.rewind()?;
    Ok(format!("sha256:{}", hex::encode(hash.finish())))
}

struct Registry {
    http: Client,
    repository: String,
    login: Option<String>,
    token: Option<String>,
}

impl Registry {
    async fn get(&mut self, path: &str) -> Result<Response> {
        let mut answer = self.request(path).send().await?;
        if answer.status() == StatusCode::UNAUTHORIZED
            && let Some(challenge) = answer.headers().get(WWW_AUTHENTICATE)
            && let Some(parameters) = challenge.to_str()?.strip_prefix("Bearer ")
        {
            self.token = Some(self.ask_for_token(parameters).await.context("logging in")?);
            answer = self.request(path).send().await?;
        }
        Ok(answer.error_for_status()?)
    }

    fn request(&self, path: &str) -> RequestBuilder {
        let request = self.http.get(format!("{}/{path}", self.repository)).header(ACCEPT, MANIFEST_TYPES);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => self.with_login(request),
        }
    }

    /// Most registries want a token even for a public image. `challenge` is like `realm="URL",service="NAME"`.
    async fn ask_for_token(&self, challenge: &str) -> Result<String> {
        let parameters =
            challenge.split("\",").filter_map(|pair| pair.trim().trim_end_matches('"').split_once("=\""));
        let (realm, query): (Vec<_>, Vec<_>) = parameters.partition(|(name, _)| *name == "realm");
        let request = self.http.get(realm.first().context("the registry names no realm")?.1).query(&query);
        let answer: Value = self.with_login(request).send().await?.error_for_status()?.json().await?;
        Ok(answer["token"].as_str().or(answer["access_token"].as_str()).context("no token was given")?.into())
    }

    fn with_login(&self, request: RequestBuilder) -> RequestBuilder {
        match self.login.as_ref().and_then(|login| login.split_once(':')) {
            Some((user, password)) => request.basic_auth(user, Some(password)),
            None => request,
        }
    }
}
