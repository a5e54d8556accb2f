//! Reads every table, slowly, so that damage is found while a backup still has it.

use std::sync::Arc;

use anyhow::Result;
use rand::seq::SliceRandom;

use crate::row::Shard;
use crate::store::{Folder, Store};

pub async fn check_all(store: Arc<Store>) {
    // So that nodes and restarts cover different parts.
    let mut shards = Vec::from_iter(Shard::all());
    shards.shuffle(&mut rand::rng());
    for shard in shards {
        _ = check(&store, shard).await.inspect_err(|error| _ = bucket::damage::report_if_corrupt(error));
    }
}

async fn check(store: &Arc<Store>, shard: Shard) -> Result<()> {
    for entry in store.snapshot(shard).await?.manifest.entries.clone() {
        bucket::scrub::pace(entry.table.bytes).await;
        // Compaction deletes no table that the newest manifest names.
        if let Err(error) = store.fetch_whole(shard, Folder::Tables, entry.table).await
            && store.snapshot(shard).await?.manifest.entries.contains(&entry)
        {
            bucket::damage::report(&error);
        }
    }
    Ok(())
}
