//! Deletes segments that are past every retention in their shard. Any node may, with no claim and no write first, so a full bucket empties.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use bytes::Bytes;
use model::MAX_CLOCK_SKEW_MS;
use wire::report_failure;

use crate::directory::Directory;
use crate::limits::Rules;
use crate::segment::Segment;
use crate::shard::{Position, Shard, join_numbers, parse_numbers};
use crate::storage::Storage;
use crate::tuning::{DELETION_DELAY, EXPIRY_INTERVAL, RULES_INTERVAL, SHARDS, SWEEP_INTERVAL};

/// A marker says how far segments have been deleted. Without it they would seem lost once the retention was raised.
const MARKER_PREFIX: &str = "expired-";
/// By then the holder has dropped a segment from its chain, and the reads that had it have ended.
const GRACE_MS: u64 = 2 * MAX_CLOCK_SKEW_MS + (SWEEP_INTERVAL.as_secs() + DELETION_DELAY.as_secs()) * 1000;

pub async fn expire_forever(storage: Arc<Storage>) {
    loop {
        // At first this also gives the clock time to hear from other machines.
        tokio::time::sleep(SWEEP_INTERVAL).await;
        for shard in Shard::all() {
            if let Err(error) = expire(&storage, shard).await {
                report_failure("expire_logs", "bucket", &error);
            }
        }
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}

/// Keeps the horizon on this node's disk too, since a full bucket takes deletions and refuses their marker.
pub fn remember_horizon(storage: Arc<Storage>, file: PathBuf) -> impl Future<Output = ()> {
    let saved = std::fs::read_to_string(&file).ok().and_then(|text| parse_numbers::<SHARDS>(&text));
    for (past, saved) in storage.past_horizons.iter().zip(saved.unwrap_or_default()) {
        past.store(if Position(saved).unix_ms() <= wire::unix_ms() { saved } else { 0 }, Relaxed);
    }
    async move {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL / 2).await;
            for (past, shard) in storage.past_horizons.iter().zip(Shard::all()) {
                past.fetch_max(storage.horizon_by(&(storage.rules)(shard)).0, Relaxed);
            }
            let horizons = storage.past_horizons.each_ref().map(|past| past.load(Relaxed));
            _ = tokio::fs::write(&file, join_numbers(horizons)).await;
        }
    }
}

pub async fn expire(storage: &Storage, shard: Shard) -> Result<()> {
    let objects = storage.bucket.list(&shard.segments()).await?;
    let names = || objects.iter().filter_map(|object| object.location.filename());
    let expired_by = |rules: &Rules| {
        let until = Position::at(storage.horizon_by(rules).unix_ms().saturating_sub(GRACE_MS));
        let segments = names().filter_map(|name| Segment::parse(shard, name));
        Vec::from_iter(segments.filter(|segment| segment.bounds.last <= until))
    };
    let (listed_ms, mut rules) = ((storage.clock)(), (storage.rules)(shard));
    if expired_by(&rules).is_empty() {
        return Ok(());
    }
    // A restore brings old segments, whose groups only rules from after the listing are sure to know.
    for _ in 0..3 {
        if rules.as_of_ms < listed_ms {
            tokio::time::sleep(RULES_INTERVAL).await;
        }
        rules = (storage.rules)(shard);
    }
    let expired = if rules.as_of_ms >= listed_ms { expired_by(&rules) } else { Vec::new() };
    let Some(last) = expired.iter().map(|segment| segment.bounds.last).max() else { return Ok(()) };
    for segment in expired {
        storage.delete(&segment.key()).await?;
    }
    let directories = names().filter_map(|name| Directory::parse(shard, name));
    for directory in Vec::from_iter(directories.filter(|directory| directory.last <= last)) {
        storage.bucket.delete(&directory.key()).await?;
    }
    storage.bucket.put(&marker(shard, last), Bytes::new()).await?;
    for older in Vec::from_iter(names().filter_map(parse_marker).filter(|position| *position < last)) {
        storage.bucket.delete(&marker(shard, older)).await?;
    }
    Ok(())
}

pub fn marker(shard: Shard, position: Position) -> String {
    format!("{}/{MARKER_PREFIX}{position}", shard.segments())
}

pub fn parse_marker(name: &str) -> Option<Position> {
    name.strip_prefix(MARKER_PREFIX)?.parse().ok()
}
