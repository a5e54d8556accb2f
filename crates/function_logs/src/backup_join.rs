//! Gives a shard that is in use whatever it lacks of a backup: lines that it has erased, lost, damaged or never had.
//!
//! A batch keeps its position, so it goes into the shard's segment that spans it. That segment gets a twin, which takes its place as the
//! result of a merge does. So no segment is deleted here, and a join that is cut short can be made again.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bucket::Damage;
use catalog::seal::Seal;

use crate::batch::Batch;
use crate::chain::Chain;
use crate::ledger::Ledger;
use crate::segment::{Fetched, Segment, SegmentWriter};
use crate::shard::{Position, Shard};
use crate::storage::Storage;
use crate::tuning::MAX_JOINED_RAW_BYTES;

#[derive(Debug, thiserror::Error)]
#[error(
    "the bucket has logs of its own, which can't be joined with the backup's. To keep the bucket's, pass --without-logs. To get the \
     backup's, stop the cluster, move logs/ out of the bucket, empty the nodes' folders in data/, and restore again"
)]
pub struct OtherLogs;

/// A stretch of positions in which the backup has segments. It is one of the shard's own, or lies where the shard has none.
pub struct Piece {
    range: Range<Position>,
    own: Option<Segment>,
    saved: Vec<Segment>,
}

/// Fails with [`OtherLogs`] if one would be too large for a segment.
pub fn pieces(own: &Chain, saved: &Chain) -> Result<Vec<Piece>> {
    let within = |range: &Range<Position>| {
        Vec::from_iter(saved.since(range.start).iter().take_while(|it| it.bounds.after < range.end).copied())
    };
    let mut pieces = Vec::new();
    for &segment in &own.segments {
        let range = segment.bounds.after..segment.bounds.last;
        let saved = within(&range);
        ensure!(saved.iter().map(|it| it.raw_bytes).sum::<u64>() <= MAX_JOINED_RAW_BYTES, OtherLogs);
        pieces.extend((!saved.is_empty()).then_some(Piece { range, own: Some(segment), saved }));
    }
    for hole in own.missing().chain([own.head()..Position(u64::MAX)]) {
        for segment in within(&hole) {
            // What had expired before the backup is no gap.
            let after = Some(segment.bounds.after).filter(|after| *after > saved.floor).unwrap_or_default();
            let range = after.max(hole.start)..segment.bounds.last.min(hole.end);
            pieces.push(Piece { range, own: None, saved: vec![segment] });
        }
    }
    Ok(pieces)
}

/// Reads a backup's segments.
pub struct Files<'a> {
    pub read: &'a dyn Fn(Segment) -> Result<Fetched>,
    pub seal: &'a Seal,
}

/// False if a damaged segment has lines that are not in the backup, and so stays as it is.
pub async fn join(storage: &Arc<Storage>, shard: Shard, saved: &Chain, files: Files<'_>) -> Result<bool> {
    let listing = storage.list(shard).await?;
    let epoch = listing.segments.iter().map(|it| it.epoch).max().unwrap_or_default();
    let mut is_whole = true;
    for piece in pieces(&Chain::choose(&listing), saved)? {
        let own = match piece.own {
            Some(segment) => sound(storage, segment).await?,
            None => None,
        };
        if own.is_some() && piece.needed_files().is_empty() {
            continue;
        }
        if own.is_none() && piece.own.is_some() && !piece.is_all_saved() {
            is_whole = false;
        } else if let Some(joined) = piece.joined(own, &storage.seal, &files, epoch)? {
            // A directory would say that the twin lacks the lines too.
            for directory in listing.directories.iter().filter(|it| it.overlaps(&piece.range)) {
                storage.bucket.delete(&directory.key()).await?;
            }
            storage.put(&joined, true).await?;
        }
    }
    // A holder that is running then starts again from the bucket.
    let newest = storage.newest_epoch(shard).await?.max(epoch);
    storage.claim(shard, newest.next(0)).await?;
    Ok(is_whole)
}

async fn sound(storage: &Storage, segment: Segment) -> Result<Option<Fetched>> {
    match storage.fetch_whole(segment).await.and_then(|whole| whole.check(&storage.seal).map(|()| whole)) {
        Err(error) if matches!(error.downcast_ref(), Some(Damage::Corrupt(_))) => Ok(None),
        whole => whole.map(Some),
    }
}

impl Piece {
    /// None, if the shard has the very segment that was saved.
    pub fn needed_files(&self) -> &[Segment] {
        match (self.own, &self.saved[..]) {
            (Some(own), [saved]) if (own.bounds, own.raw_bytes) == (saved.bounds, saved.raw_bytes) => &[],
            _ => &self.saved,
        }
    }

    fn is_all_saved(&self) -> bool {
        let follow = |end, it: &Segment| (it.bounds.after <= end).then_some(it.bounds.last);
        self.saved.iter().try_fold(self.range.start, follow) >= Some(self.range.end)
    }

    /// `None` if `own` lacks nothing.
    fn joined(
        &self,
        own: Option<Fetched>,
        seal: &Seal,
        files: &Files,
        epoch: Position,
    ) -> Result<Option<Fetched>> {
        let id = |it: &Batch| (it.log, it.function.clone(), it.position, it.source, it.number, it.is_reports);
        let (mut batches, mut ledger, mut has_changed) = (Vec::new(), Ledger::default(), own.is_none());
        if let Some(own) = &own {
            batches = own.batches(seal)?.collect::<Result<_>>()?;
            ledger = own.decode(seal, &own.segment.ledger_range())?;
        }
        let places = HashMap::<_, _>::from_iter(batches.iter().map(id).zip(0..));
        for &segment in &self.saved {
            let whole = (files.read)(segment)?;
            if own.is_none() {
                ledger.extend(&whole.decode(files.seal, &segment.ledger_range())?);
            }
            for batch in whole.batches(files.seal)? {
                let batch = batch?;
                match places.get(&id(&batch)) {
                    // Erasing a line shortens its batch.
                    Some(&place) if batch.bytes() > Batch::bytes(&batches[place]) => batches[place] = batch,
                    None if self.range.start < batch.position && batch.position <= self.range.end => {
                        batches.push(batch)
                    }
                    _ => continue,
                }
                has_changed = true;
            }
        }
        // Above the twin that a holder may be writing just now.
        let level = self.own.map_or(self.saved[0].level, |it| it.level + 2);
        Ok(has_changed.then(|| {
            batches.sort_by(|a, b| (a.log, &a.function, a.position).cmp(&(b.log, &b.function, b.position)));
            let mut writer = SegmentWriter::new(seal, self.saved[0].shard, epoch, self.range.clone(), level);
            batches.into_iter().for_each(|batch| writer.push(batch));
            writer.finish(&ledger)
        }))
    }
}
