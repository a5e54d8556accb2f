//! Code that a catalog found in the bucket, and so may not collect.
//!
//! An etcd that replaces a lost one names none of the old tenants' code, and a backup that does may yet be restored. So before
//! a catalog collects anything, it records in the bucket which blobs were there that it did not name.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use bucket::Bucket;

use crate::encrypted::BlobName;

const PREFIX: &str = "inherited-code";

/// The blobs that the catalog of this incarnation must leave alone. If it has no record yet, they are all of `unused`.
pub async fn load_or_record(
    bucket: &Bucket,
    incarnation: &[u8],
    unused: &[BlobName],
) -> Result<HashSet<BlobName>> {
    let folder = format!("{PREFIX}/{}", hex::encode(package::hash(incarnation).0));
    let (records, mut inherited) = (bucket.list(&folder).await?, HashSet::new());
    if records.is_empty() {
        let (names, sum) = (unused.concat(), crc32c::crc32c(unused.as_flattened()));
        bucket.put_unique(move |attempt| format!("{folder}/{attempt}-{sum}"), names.into()).await?;
        inherited.extend(unused);
    }
    for key in records.iter().map(|record| record.location.as_ref()) {
        let names = bucket.get(key).await?.with_context(|| format!("{key} is missing"))?;
        ensure!(key.ends_with(&format!("-{}", crc32c::crc32c(&names))), "{key} is damaged; delete it");
        inherited.extend(names.as_chunks().0);
    }
    Ok(inherited)
}

/// For the end of a restore, whose catalog takes over the code that it names. The next collection records the rest again.
pub async fn forget(bucket: &Bucket) -> Result<()> {
    for record in bucket.list(PREFIX).await? {
        bucket.delete(record.location.as_ref()).await?;
    }
    Ok(())
}
