//! Reads every segment, slowly, so that damage is found while a backup still has it.

use std::sync::Arc;

use bucket::Damage;
use rand::seq::SliceRandom;

use crate::chain::Chain;
use crate::shard::Shard;
use crate::storage::Storage;

pub async fn check_all(storage: Arc<Storage>) {
    // So that nodes and restarts cover different parts.
    let mut shards = Vec::from_iter(Shard::all());
    shards.shuffle(&mut rand::rng());
    for shard in shards {
        let Ok(listing) = storage.list(shard).await else { continue };
        let chain = Chain::choose(&listing);
        for end in chain.gaps().filter(|end| *end > storage.horizon()) {
            bucket::damage::report(&Damage::Missing(format!("{}/{end}", shard.segments())).into());
        }
        for segment in chain.segments {
            bucket::scrub::pace(segment.bytes).await;
            if let Err(error) = storage.scan(segment, 0..segment.bytes, |seal, whole| whole.check(seal)).await
            {
                bucket::damage::report_if_corrupt(&error);
            }
        }
    }
}
