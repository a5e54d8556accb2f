//! Erasing the lines that end sooner than their segment: by their group's deletion or retention, or by the cluster's
//! retention where a neighbour's is longer.
//!
//! Every merge leaves them out. The [`Pruner`] finds the segments that need a merge for that alone.

use std::sync::Arc;

use anyhow::Result;
use model::{LogContent, LogEntry};

use crate::batch::{Batch, Times, encode};
use crate::chain::Chain;
use crate::limits::{GroupLimits, Rules};
use crate::segment::{Index, Segment};
use crate::shard::Position;
use crate::storage::Storage;

/// Keeps an erased entry's place, since the lines after it are numbered by theirs.
pub const ERASED: LogEntry =
    LogEntry { unix_ms: 0, request_id: None, stream: None, content: LogContent::Start };

/// Says whether it erased anything. A batch that has nothing left has [`Times::NONE`].
pub fn erase_ended(batch: &mut Batch, rules: &Rules, is_past_retention: bool) -> bool {
    if !is_past_retention {
        let limits = rules.of_function(batch.log, &batch.function);
        if !limits.is_some_and(|it| it.ended_since(&GroupLimits::default(), false).overlaps(batch.times)) {
            return false;
        }
    }
    let (mut entries, mut has_erased) = (batch.entries(), false);
    batch.times = Times::NONE;
    for entry in entries.iter_mut().filter(|entry| **entry != ERASED) {
        if batch.time_for_limits(entry.unix_ms)
            < rules.limit(batch.log, entry.stream).oldest(is_past_retention)
        {
            (*entry, has_erased) = (ERASED, true);
        } else {
            batch.times = batch.times.union(Times::of(entry));
        }
    }
    batch.entries = encode(&entries).into();
    has_erased
}

/// Goes along a chain, one segment at a time, and starts again if the rules have changed meanwhile.
#[derive(Default)]
pub struct Pruner {
    /// The last finished pass, and the end of the chain then.
    applied: (Rules, Position),
    /// This pass, and how far it has come.
    applying: (Rules, Position),
    /// The segments up to here have been thinned, or can't be read.
    thinned: Position,
}

impl Pruner {
    /// Takes one step, in which it may have `rewrite` merge a segment. False if there was nothing to do.
    pub async fn step<F: Future<Output = Result<()>>>(
        &mut self,
        storage: &Arc<Storage>,
        rules: &Rules,
        chain: &tokio::sync::watch::Sender<Chain>,
        rewrite: impl FnOnce(Segment) -> F,
    ) -> Result<bool> {
        let unless_damaged = |outcome: Result<()>| match outcome {
            Err(error) if !bucket::damage::report(&error) => Err(error),
            _ => Ok(true),
        };
        let past = storage.past_retention(rules);
        let unthinned = chain.borrow().since(self.thinned).iter().find(|it| !it.is_thinned).copied();
        if let Some(segment) = unthinned.filter(|it| it.bounds.last <= past) {
            unless_damaged(rewrite(segment).await)?;
            self.thinned = segment.bounds.last;
            return Ok(true);
        }

        let next = chain.borrow().since(self.applying.1).first().copied();
        let Some(segment) = next else {
            self.applied = self.applying.clone();
            let has_changed = !Arc::ptr_eq(&rules.tenants, &self.applied.0.tenants);
            if has_changed {
                self.applying = (rules.clone(), Position::default());
            }
            return Ok(has_changed);
        };
        let check = async {
            if self.may_have_ended_lines(storage, segment).await? { rewrite(segment).await } else { Ok(()) }
        };
        unless_damaged(check.await).inspect(|_| self.applying.1 = segment.bounds.last)
    }

    async fn may_have_ended_lines(&self, storage: &Arc<Storage>, segment: Segment) -> Result<bool> {
        let rules = self.applying.0.clone();
        let applied = (segment.bounds.last <= self.applied.1).then(|| self.applied.0.clone());
        if rules.tenants.is_empty() && !segment.is_thinned {
            return Ok(false);
        }
        // Not through the cache of indexes, which a pass would fill.
        let look = storage.scan(segment, segment.index_range(), move |seal, fetched| {
            let index: Index = fetched.decode(seal, &segment.index_range())?;
            let none = GroupLimits::default();
            Ok(index.times().any(|(log, function, times)| {
                let times = Times { last_ms: times.last_ms.max(segment.bounds.last.unix_ms()), ..times };
                let limits = rules.of_function(log, function).unwrap_or(&none);
                let earlier = applied.as_ref().map(|it| it.of_function(log, function).unwrap_or(&none));
                // Nothing says by which rules a predecessor thinned it.
                (segment.is_thinned && earlier.is_none())
                    || limits.ended_since(earlier.unwrap_or(&none), segment.is_thinned).overlaps(times)
            }))
        });
        look.await
    }
}
