//! Finds the times from which counts are missing, by double-entry bookkeeping.
//!
//! A node debits a random amount in one batch, and credits it in another. Both are ordinary rows, of a tenant that can't exist, so
//! they are resent, counted once, rolled up and backed up like any others. A minute whose accounts don't balance lacks a batch.
//!
//! - A running node always has one debit open, which it credits with its next shipment, in the next minute, or as it stops.
//! - Each batch of counts is debited in its own shard, and credited in [`Shard::BOOKS`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;
use rangemap::RangeSet;
use smol_str::{SmolStr, ToSmolStr};

use crate::Periods;
use crate::counts::Counts;
use crate::luck;
use crate::reader::{Selection, plan};
use crate::row::{Resolution, Row, Series, Shard};
use crate::store::Store;
use crate::tuning::{FETCHES_AT_ONCE, LONGEST_RUN_S, OVERDUE_AFTER_S};

/// The account for running nodes. The others are named by their shards' numbers.
const NODES: &str = "nodes";

/// One amount, for one account and minute.
pub struct Posting {
    account: SmolStr,
    pub minute: u64,
    amount: u64,
}

impl Posting {
    pub fn for_node(now: u64) -> Self {
        Self::new(NODES.into(), now)
    }

    pub fn for_batch(shard: Shard, now: u64) -> Self {
        Self::new(account_of(shard), now)
    }

    fn new(account: SmolStr, now: u64) -> Self {
        Self { account, minute: Resolution::Minute.floor(now), amount: luck::rng().random_range(1..1 << 32) }
    }

    pub fn debit(&self, kept_in: Shard) -> Row {
        self.row(kept_in, Counts { invocations: self.amount, ..Counts::default() })
    }

    pub fn credit(&self) -> Row {
        self.row(Shard::BOOKS, Counts { errors: self.amount, ..Counts::default() })
    }

    fn row(&self, shard: Shard, counts: Counts) -> Row {
        let series = Series { function: self.account.clone(), ..Series::of_account(shard.bookkeeper()) };
        Row { series, time: self.minute, counts, ..Row::default() }
    }
}

fn account_of(shard: Shard) -> SmolStr {
    shard.index().to_smolstr()
}

/// Whether the series is one of those that postings have.
pub fn is_posting(Series { tenant, function, qualifier, version }: &Series) -> bool {
    *tenant == Shard::of(*tenant).bookkeeper()
        && (function == NODES || Shard::all().any(|shard| account_of(shard) == *function))
        && qualifier.is_none()
        && version.is_none()
}

pub fn is_nodes_debit(Row { series, counts, .. }: &Row) -> bool {
    is_posting(series) && series.function == NODES && counts.invocations > 0
}

impl Store {
    /// The times at which nodes had counts that may belong to this range and these shards, and that the bucket lacks.
    pub async fn gaps(self: &Arc<Self>, shards: Vec<Shard>, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        let now = (self.clock)();
        // A node may die a little after its last debit's minute, and a run is counted in the minute in which it began.
        let near = Periods::widen(range.start.saturating_sub(60)..range.end + LONGEST_RUN_S, now);
        let due = near.start..near.end.min(Resolution::Minute.floor(now.saturating_sub(OVERDUE_AFTER_S)));
        let accounts: Arc<[_]> = shards.iter().copied().map(account_of).chain([NODES.into()]).collect();
        let balances_in = |shard: Shard| {
            let (accounts, plan) = (accounts.clone(), plan(due.clone(), Resolution::Hour));
            let selection = Selection::of(shard.bookkeeper(), None, due.clone(), Resolution::Hour);
            self.fold(selection, Vec::new(), move |balances, rows| {
                for Row { series, time, counts, .. } in rows {
                    let account = accounts.iter().position(|it| *it == series.function);
                    // One side of a posting may be rolled up before the other.
                    let resolution = plan.iter().find(|(_, part)| part.contains(time));
                    balances.extend(account.zip(resolution).map(|(account, (resolution, _))| {
                        let start = resolution.floor(*time);
                        (
                            (account, start, start + resolution.seconds()),
                            counts.invocations.wrapping_sub(counts.errors),
                        )
                    }));
                }
                Ok(())
            })
        };
        let reads = stream::iter([shards, vec![Shard::BOOKS]].concat()).map(balances_in);
        let mut sums = BTreeMap::<_, u64>::new();
        for (key, balance) in reads.buffered(FETCHES_AT_ONCE).try_concat().await? {
            sums.entry(key).and_modify(|sum| *sum = sum.wrapping_add(balance)).or_insert(balance);
        }
        sums.retain(|_, sum| *sum != 0);
        Ok(RangeSet::from_iter(sums.into_keys().map(|(_, start, end)| start..end)).into_iter().collect())
    }
}
