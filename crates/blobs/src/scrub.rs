//! Reads all code that is in use, slowly, so that damage is found while it can still be mended and before a start needs it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bucket::{Bucket, Damage};
use catalog::Mirror;
use model::{Catalog, Code, Settings};
use tokio::time::sleep;

use crate::encrypted::{self, EncryptedBlob};

pub fn start(bucket: Bucket, mirror: Mirror, settings: &Settings) {
    tokio::spawn(bucket::scrub::repeat(settings, move || check_all(bucket.clone(), mirror.catalog())));
}

async fn check_all(bucket: Bucket, catalog: Arc<Catalog>) {
    // A set's order is random, so nodes and restarts cover different parts.
    for code in bucket::heaps::compute(move || HashSet::<_>::from_iter(catalog.blobs())).await {
        if let Err(error) = check(&bucket, code).await
            && !bucket::damage::report(&error)
        {
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// Checks the copy that readers use. If there is none, the code has been collected since, or the collector reports it.
async fn check(bucket: &Bucket, code: Code) -> Result<()> {
    let blob = EncryptedBlob::of(code);
    let key = if bucket.size(&blob.key()).await?.is_some() { blob.key() } else { blob.spare().key() };
    for index in 0..blob.chunks() {
        let span = blob.span(index);
        bucket::scrub::pace(span.len() as u64).await;
        let Some(sealed) = bucket.get_range(&key, span.start as u64..span.end as u64).await? else { break };
        let opened = bucket::heaps::compute(move || encrypted::open_chunk(code, index, &sealed)).await;
        opened.with_context(|| Damage::Corrupt(key.clone()))?;
    }
    Ok(())
}
