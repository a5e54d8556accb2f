//! A row is one series' counts in one minute, hour or day. Its encoding is a stored format.

use std::collections::BTreeMap;
use std::ops::Range;

use model::{Qualifier, TenantId, VersionNumber};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::counts::{Counts, SparseCounts};
use crate::tuning::{SHARDS, TENANT_SHARDS};

/// Part of the stored format. Tenants' IDs have twelve digits.
const FIRST_BOOKKEEPER: u64 = 1 << 62;
const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub series: Series,
    /// The start of its period, in Unix seconds.
    pub time: u64,
    pub counts: Counts,
    /// How many runs were under way at each of the minute's samples. Unlike peaks, these add up across workers. They are
    /// dropped when the minute is [settled](settle).
    pub running: SparseCounts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Series {
    pub tenant: TenantId,
    /// Empty for counts that belong only to the account.
    pub function: SmolStr,
    /// As the client named it.
    pub qualifier: Option<Qualifier>,
    /// The one that ran.
    pub version: Option<VersionNumber>,
}

impl Series {
    pub(crate) fn of_account(tenant: TenantId) -> Self {
        Self { tenant, ..Self::default() }
    }

    /// Whether both lie in one scope of that [level](crate::Scope::level).
    fn shares_scope(&self, other: &Self, level: usize) -> bool {
        (level < 1 || self.function == other.function)
            && (level < 2 || self.qualifier == other.qualifier)
            && (level < 3 || self.version == other.version)
    }
}

impl Row {
    pub fn add(&mut self, other: &Self) {
        self.counts.add(&other.counts);
        self.running.add(&other.running);
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() - size_of::<Counts>() + self.counts.memory_bytes() + self.running.heap_bytes()
    }
}

/// Sorts rows, and adds up those of one series and time.
pub fn merge(rows: &mut Vec<Row>) {
    rows.sort_by(|a, b| (&a.series, a.time).cmp(&(&b.series, b.time)));
    rows.dedup_by(|next, kept| {
        let is_same = next.time == kept.time && next.series == kept.series;
        if is_same {
            kept.add(next);
        }
        is_same
    });
}

/// Turns the samples of one tenant's merged rows into peaks. A scope's peak is not the sum of its parts' peaks, so each
/// row takes the peak of every scope that it lies in.
pub fn settle(rows: &mut [Row]) {
    for level in 0..4 {
        for scope in rows.chunk_by_mut(|a, b| a.series.shares_scope(&b.series, level)) {
            let mut samples = Samples::default();
            samples.add(scope);
            let peaks = BTreeMap::from_iter(samples.peaks());
            for row in scope {
                // A brief run can fall between two samples.
                let peak = peaks.get(&row.time).copied().unwrap_or((row.counts.invocations > 0).into());
                row.counts.peaks[level] = row.counts.peaks[level].max(peak);
            }
        }
    }
    rows.iter_mut().for_each(|row| row.running = SparseCounts::default());
}

/// The sum of some rows' samples, by minute.
#[derive(Default)]
pub struct Samples(BTreeMap<u64, SparseCounts>);

impl Samples {
    pub fn add(&mut self, rows: &[Row]) {
        for row in rows.iter().filter(|row| !row.running.is_empty()) {
            self.0.entry(row.time).or_default().add(&row.running);
        }
    }

    pub fn peaks(&self) -> impl Iterator<Item = (u64, u32)> {
        self.0.iter().map(|(time, running)| (*time, running.max().try_into().unwrap_or(u32::MAX)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resolution {
    Minute,
    Hour,
    /// Its rows have only each account's totals.
    Day,
}

impl Resolution {
    pub const fn seconds(self) -> u64 {
        match self {
            Self::Minute => 60,
            Self::Hour => HOUR_S,
            Self::Day => DAY_S,
        }
    }

    pub const fn retention_s(self) -> u64 {
        match self {
            Self::Minute => 15 * DAY_S,
            Self::Hour | Self::Day => 458 * DAY_S,
        }
    }

    pub fn floor(self, time: u64) -> u64 {
        time - time % self.seconds()
    }

    /// A table holds the rows of one such window.
    pub(crate) fn window(self, time: u64) -> Range<u64> {
        let length = match self {
            Self::Minute => HOUR_S,
            Self::Hour => DAY_S,
            Self::Day => 32 * DAY_S,
        };
        let start = time - time % length;
        start..start + length
    }

    /// Takes a settled row.
    pub(crate) fn roll_up(self, row: &Row) -> Row {
        let mut rolled = Row { time: self.floor(row.time), ..row.clone() };
        if self == Self::Day {
            rolled.series = Series::of_account(row.series.tenant);
            rolled.counts.durations = Default::default();
        }
        rolled
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard(u8);

impl Shard {
    /// It has only [postings](crate::reconciliation).
    pub const BOOKS: Self = Self(TENANT_SHARDS as u8);

    pub fn of(tenant: TenantId) -> Self {
        if tenant == Self::BOOKS.bookkeeper() {
            Self::BOOKS
        } else {
            Self((tenant.0 % TENANT_SHARDS as u64) as u8)
        }
    }

    /// The made-up tenant whose rows are this shard's postings.
    pub fn bookkeeper(self) -> TenantId {
        TenantId(FIRST_BOOKKEEPER + self.index() as u64)
    }

    pub fn of_tenants() -> impl Iterator<Item = Self> {
        Self::all().take(TENANT_SHARDS)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..SHARDS as u8).map(Self)
    }

    pub fn index(self) -> usize {
        usize::from(self.0) % SHARDS
    }
}
