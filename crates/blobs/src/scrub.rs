//! Reads all code that is in use, slowly, so that damage is found while it can still be mended and before a start needs it.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use bucket::{Bucket, Damage};
use catalog::Mirror;
use model::{Code, Settings};
use tokio::time::sleep;

use crate::encrypted::{self, EncryptedBlob};

const BYTES_PER_S: f64 = 1e6;
/// A smaller read counts for this much.
const MIN_BYTES: usize = 100_000;
/// In units of the retention of unused code, so a day by default.
const PAUSE_BETWEEN_PASSES: u32 = 24;

pub fn start(bucket: Bucket, mirror: Mirror, settings: &Settings) {
    let retention = Duration::from_secs(settings.unused_code_retention_s.clamp(1, 3600));
    tokio::spawn(async move {
        sleep(retention).await;
        loop {
            // A set's order is random, so nodes and restarts cover different parts.
            let catalog = mirror.catalog();
            for code in bucket::heaps::compute(move || HashSet::<_>::from_iter(catalog.uploads())).await {
                if let Err(error) = check(&bucket, code).await
                    && !bucket::damage::report(&error)
                {
                    sleep(Duration::from_secs(1)).await;
                }
            }
            sleep(PAUSE_BETWEEN_PASSES * retention).await;
        }
    });
}

/// Checks the copy that readers use. If there is none, the code has been collected since, or the collector reports it.
async fn check(bucket: &Bucket, code: Code) -> Result<()> {
    let blob = EncryptedBlob::of(code);
    let key = if bucket.size(&blob.key()).await?.is_some() { blob.key() } else { blob.spare().key() };
    for index in 0..blob.chunks() {
        let span = blob.span(index);
        sleep(Duration::from_secs_f64(span.len().max(MIN_BYTES) as f64 / BYTES_PER_S)).await;
        let Some(sealed) = bucket.get_range(&key, span.start as u64..span.end as u64).await? else { break };
        let opened = bucket::heaps::compute(move || encrypted::open_chunk(code, index, &sealed)).await;
        opened.with_context(|| Damage::Corrupt(key.clone()))?;
    }
    Ok(())
}
