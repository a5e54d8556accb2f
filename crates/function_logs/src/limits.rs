//! How far back each log group's lines reach. Reads hide what lies beyond, and holders [erase](crate::pruning) it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use model::{LogGroupTag, LogId, LogStream, VersionNumber};
use serde::{Deserialize, Serialize};

use crate::batch::Times;

/// The times of a group's oldest lines, in Unix milliseconds. The default is that of a group with no settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub oldest_ms: u64,
    /// Among those that are past the cluster's retention. `None` unless the group has a retention of its own.
    pub oldest_kept_ms: Option<u64>,
}

impl Limit {
    pub const NOTHING: Self = Self { oldest_ms: u64::MAX, oldest_kept_ms: None };

    pub fn union(self, other: Self) -> Self {
        let kept = self.oldest_kept_ms.into_iter().chain(other.oldest_kept_ms);
        Self { oldest_ms: self.oldest_ms.min(other.oldest_ms), oldest_kept_ms: kept.min() }
    }

    pub fn not_before(self, unix_ms: u64) -> Self {
        let oldest_kept_ms = self.oldest_kept_ms.map(|kept| kept.max(unix_ms));
        Self { oldest_ms: self.oldest_ms.max(unix_ms), oldest_kept_ms }
    }

    pub(crate) fn oldest(self, is_past_retention: bool) -> u64 {
        if is_past_retention { self.oldest_kept_ms.unwrap_or(u64::MAX) } else { self.oldest_ms }
    }
}

/// The limits of one function's streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupLimits {
    pub tagged: BTreeMap<LogGroupTag, Limit>,
    /// For streams with any other tag.
    pub others: Limit,
    /// For streams with no tag: those of some published versions, and the rest.
    pub untagged_versions: BTreeMap<VersionNumber, Limit>,
    pub untagged: Limit,
    /// For the lines that are in no stream. It reaches as far back as any of the function's groups.
    pub notices: Limit,
}

impl GroupLimits {
    pub(crate) fn of(&self, stream: Option<LogStream>) -> Limit {
        let Some(stream) = stream else { return self.notices };
        stream.group().map_or_else(|| self.of_version(stream.version()), |tag| self.of_tag(tag))
    }

    fn of_version(&self, version: VersionNumber) -> Limit {
        self.untagged_versions.get(&version).copied().unwrap_or(self.untagged)
    }

    fn of_tag(&self, tag: LogGroupTag) -> Limit {
        self.tagged.get(&tag).copied().unwrap_or(self.others)
    }

    /// The times of the lines that are within `earlier`, and may no longer be.
    pub(crate) fn ended_since(&self, earlier: &Self, is_past_retention: bool) -> Times {
        let tags = self.tagged.keys().chain(earlier.tagged.keys());
        let pairs = tags.map(|tag| (earlier.of_tag(*tag), self.of_tag(*tag)));
        let versions = self.untagged_versions.keys().chain(earlier.untagged_versions.keys());
        pairs
            .chain(versions.map(|version| (earlier.of_version(*version), self.of_version(*version))))
            .chain([(earlier.untagged, self.untagged), (earlier.notices, self.notices)])
            .map(|(earlier, now)| (earlier.oldest(is_past_retention), now.oldest(is_past_retention)))
            .filter(|(earlier, now)| earlier < now)
            .fold(Times::NONE, |all, (earlier, now)| all.union(Times { first_ms: earlier, last_ms: now - 1 }))
    }
}

/// What a tenant's log groups say about its stored lines.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct TenantLimits {
    pub longest_days: u32,
    pub tagged: BTreeMap<LogGroupTag, Limit>,
    /// For all lines that have no tag.
    pub untagged: Limit,
    /// Present and former functions, each with only the groups that it is known to have had.
    pub functions: BTreeMap<String, GroupLimits>,
}

/// What a catalog that was known to be current said about one shard.
///
/// No later change brings back a line that had ended by then, so these may be acted on however old they are.
#[derive(Clone, Default)]
pub struct Rules {
    /// When that was. While it is zero, the cluster's retention ends nothing.
    pub as_of_ms: u64,
    pub longest_days: u32,
    pub tenants: Arc<HashMap<LogId, Arc<TenantLimits>>>,
}

impl Rules {
    pub fn of_function(&self, log: LogId, function: &str) -> Option<&GroupLimits> {
        self.tenants.get(&log)?.functions.get(function)
    }

    pub fn limit(&self, log: LogId, stream: Option<LogStream>) -> Limit {
        let Some(tenant) = self.tenants.get(&log) else { return Limit::default() };
        let tag = stream.and_then(LogStream::group);
        tag.map_or(tenant.untagged, |tag| tenant.tagged.get(&tag).copied().unwrap_or_default())
    }
}
