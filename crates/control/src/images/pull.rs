//! Streams one image from its registry into the bucket, a part at a time. Nothing is written to this node's disk.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use image::container::Converter;
use model::{Account, Code, CodeKey, ContainerImage, PinnedImage, TenantId, limits};
use oci::{ImageUri, Registry};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::NotStored;
use super::registry::{self, Access};
use crate::Control;
use crate::caller::Caller;
use crate::error::unavailable;

const MIN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(15);

/// Dropping it gives the pull up.
pub struct Pull(AbortOnDropHandle<Result<Pulled>>);

pub struct Pulled {
    /// Stands for the whole image. No blob has its name.
    pub code: Code,
    pub image: ContainerImage,
    _stored: Option<StoredParts>,
}

/// When it is dropped they are charged as an upload, and those that no version has by then count as unused code.
struct StoredParts {
    control: Arc<Control>,
    tenant: TenantId,
    parts: Vec<Code>,
}

impl Pull {
    pub fn start(control: &Arc<Control>, tenant: TenantId, source: PinnedImage) -> Self {
        let caller = Caller::for_operator(control, tenant);
        Self(AbortOnDropHandle::new(tokio::spawn(pull_with_retries(caller, source))))
    }

    /// Dropping this leaves the pull running.
    pub async fn result(&mut self) -> Result<Pulled> {
        (&mut self.0).await?
    }
}

/// It tries again while the registry is unavailable, for [`MAX_TIMEOUT`] or for as long as the account is suspended.
async fn pull_with_retries(caller: Caller, source: PinnedImage) -> Result<Pulled> {
    let (mut began, mut backoff) = (Instant::now(), MIN_BACKOFF);
    loop {
        let result = find_or_pull(&caller, source.clone()).await;
        if caller.control.mirror.catalog().accounts.get(&caller.id).is_some_and(|it| it.tenant.is_suspended) {
            began = Instant::now();
        }
        match result {
            Err(error) if error.is::<oci::Unavailable>() && began.elapsed() < MAX_TIMEOUT => {
                sleep(backoff).await
            }
            result => return result,
        }
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
}

async fn find_or_pull(caller: &Caller, source: PinnedImage) -> Result<Pulled> {
    // A rollback must not wait behind the account's other pulls.
    if let Some(pulled) = find_whole(caller, &*caller.account().await.map_err(NotStored)?, &source).await {
        return Ok(pulled);
    }
    let _turn = caller.locks.pulling_image.lock().await;
    let account = caller.account().await.map_err(NotStored)?;
    if let Some(pulled) = find_whole(caller, &account, &source).await {
        return Ok(pulled);
    }
    if let Some(wait) = account.tenant.usage.upload_bytes.retry_after(wire::unix_ms()) {
        sleep(wait).await;
    }
    let retention = Duration::from_secs(caller.control.settings.unused_code_retention_s);
    // No version names the parts yet, so they would be collected after the retention.
    let allowed = (retention / 2).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
    let pulled = caller.control.pulls.run(|| timeout(allowed, pull(caller, source.clone()))).await;
    pulled.with_context(|| format!("it took over {} s", allowed.as_secs()))?
}

async fn pull(caller: &Caller, source: PinnedImage) -> Result<Pulled> {
    let (control, account) = (&caller.control, caller.account().await.map_err(NotStored)?);
    let access = Access::new(control, &account, &source.uri.parse::<ImageUri>()?.pinned(source.digest))?;
    let mut stored = StoredParts { control: control.clone(), tenant: caller.id, parts: Vec::new() };
    let (sender, parts) = mpsc::channel(1);
    let (in_use, max_bytes) = (account.zips(), limits::IMAGE_BYTES.min(control.settings.code_cache_mb << 20));
    let convert =
        access.on_own_thread(move |registry| convert(&registry, source, max_bytes, in_use, &sender));
    let ((), image) = tokio::try_join!(biased; stored.store_all(&account, parts), convert)?;
    let zip_bytes = crate::quotas::zip_bytes(&image.parts);
    let code = Code { hash: image.source.digest, zip_bytes, key: CodeKey(rand::random()) };
    Ok(Pulled { code, image, _stored: Some(stored) })
}

async fn find_whole(caller: &Caller, account: &Account, source: &PinnedImage) -> Option<Pulled> {
    let pulled = find_stored(account, source)?;
    // Deploying what is already there is the way to mend it.
    let is_broken = caller.control.code.lacks_or_has_damaged_any(pulled.image.parts.clone()).await;
    (!is_broken).then_some(pulled)
}

/// It must be from the same repository, or a limited key could get another function's image by serving a copy of its manifest.
fn find_stored(account: &Account, source: &PinnedImage) -> Option<Pulled> {
    let uri: ImageUri = source.uri.parse().ok()?;
    let mut images = account.versions().filter_map(|it| Some((it.code, it.container_image()?)));
    let (code, image) =
        images.find(|(_, it)| it.source.digest == source.digest && uri.is_repository_of(&it.source.uri))?;
    Some(Pulled { code, image: ContainerImage { source: source.clone(), ..image.clone() }, _stored: None })
}

/// Sends on each part once. It blocks.
fn convert(
    registry: &Registry,
    source: PinnedImage,
    max_bytes: u64,
    mut in_use: HashSet<Code>,
    new_parts: &mpsc::Sender<(Code, Bytes)>,
) -> Result<ContainerImage> {
    let (manifest, mut parts) = (registry::manifest(registry)?, Vec::new());
    let compressed = manifest.layers.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add);
    anyhow::ensure!(compressed <= max_bytes, "the image has over {max_bytes} bytes");
    let mut converter = Converter::new(max_bytes, |part: Vec<u8>| {
        let code = blobs::encrypted::describe(&part, in_use.iter().copied());
        let is_first = !parts.contains(&code);
        parts.push(code);
        in_use.insert(code);
        if is_first {
            new_parts.blocking_send((code, part.into())).map_err(|_| std::io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    });
    for (number, layer) in (1..).zip(&manifest.layers) {
        let added =
            registry.layer(layer).and_then(|layer| converter.add_layer(layer, &|| new_parts.is_closed()));
        added.map_err(|error| registry.explain(error)).with_context(|| format!("layer {number}"))?;
    }
    let disk = converter.disk_use();
    drop(converter);
    let (command, environment) = (manifest.command, manifest.environment);
    Ok(ContainerImage { source, command, environment, parts, disk_bytes: disk.bytes, inodes: disk.inodes })
}

impl StoredParts {
    async fn store_all(&mut self, account: &Account, mut parts: mpsc::Receiver<(Code, Bytes)>) -> Result<()> {
        let in_use = account.zips();
        while let Some((code, part)) = parts.recv().await {
            if in_use.iter().all(|it| it.hash != code.hash) {
                self.parts.push(code);
                self.control.quotas.check_parts(account, &self.parts).map_err(NotStored)?;
            }
            let stored = self.control.code.put_and_mend(code, part, &in_use).await;
            stored.map_err(|cause| {
                NotStored(unavailable("The image could not be stored; retry later", &cause))
            })?;
        }
        Ok(())
    }
}

impl Drop for StoredParts {
    fn drop(&mut self) {
        let (platform, parts) =
            (Caller::for_operator(&self.control, self.tenant), std::mem::take(&mut self.parts));
        if !parts.is_empty() {
            tokio::spawn(async move { _ = platform.save(&parts, |_| Ok(())).await });
        }
    }
}
