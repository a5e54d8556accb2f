//! What starts functions at set times. Times are by the stores' clock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Destination, Resource, Revision, TenantId};

/// One of EventBridge Scheduler's. Its name is `GROUP/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schedule {
    pub timer: Timer,
    pub target: TickTarget,
    pub role: String,
    pub description: String,
    /// Once its last tick has been queued.
    pub deletes_itself: bool,
    /// Of the call that created it, so that a repeat of that call succeeds.
    pub client_token: Option<String>,
    pub created_unix_ms: u64,
    pub modified_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScheduleGroup {
    pub tags: BTreeMap<String, String>,
    pub client_token: Option<String>,
    pub created_unix_ms: u64,
}

/// One of EventBridge's scheduled rules.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rule {
    pub timer: Timer,
    /// By ID.
    pub targets: BTreeMap<String, TickTarget>,
    /// When it last got a target after having none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub targeted_unix_ms: Option<u64>,
    pub role: Option<String>,
    pub description: Option<String>,
    pub tags: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TickTarget {
    pub function: Destination,
    /// JSON, in place of the standard event.
    pub input: Option<String>,
    /// A tick that has not been queued by this age never is.
    pub max_age_s: Option<u32>,
    /// How often a tick is offered again after the queue has refused it.
    pub retries: Option<u32>,
}

/// A [`Timing`] that is in force. It is replaced whenever the timing changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timer {
    /// Random, and kept for as long as the schedule exists. A tick's ID follows from this and its time.
    pub id: u64,
    pub timing: Timing,
    /// No tick is earlier.
    pub since_unix_ms: u64,
    /// At which it was first stored. Zero until it has been read back from etcd.
    pub revision: Revision,
    /// The last tick of the timers that it has replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_tick_unix_ms: Option<u64>,
    /// When it was restored from a backup, which does not say which of its ticks have run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timing {
    /// `at(…)`, `rate(…)` or `cron(…)`.
    pub expression: String,
    /// `None` is UTC.
    pub time_zone: Option<String>,
    pub start_unix_ms: Option<u64>,
    pub end_unix_ms: Option<u64>,
    /// Every tick is put off by the same part of this, which differs from one schedule to the next.
    pub window_minutes: Option<u32>,
    pub is_disabled: bool,
}

/// Says of a shard that the timers which were stored up to `revision` have had all their ticks up to a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TickCheckpoint {
    pub through_unix_ms: u64,
    pub revision: Revision,
}

/// The tenants that a [`TickCheckpoint`] does not hold for, each with the earlier time that does.
pub type LaggingTenants = BTreeMap<TenantId, u64>;

/// What the dispatcher that runs a schedule or a mapping knows of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggerStatus {
    /// That of the timer that the dispatcher knows.
    pub timer_revision: Option<Revision>,
    /// That timer's first tick that has yet to be queued.
    pub pending_unix_ms: Option<u64>,
    /// A mapping's last run.
    pub last_run_unix_ms: Option<u64>,
    /// How many messages a mapping's broker has waiting.
    pub lag: Option<u64>,
    /// With its time.
    pub last_error: Option<(u64, String)>,
    /// Whether it has not got past that error yet.
    pub is_failing: bool,
    /// No tick from this one on has been queued.
    #[serde(default)]
    pub failing_since_unix_ms: Option<u64>,
    /// Whether a mapping, even one that has been disabled or deleted, may still take a message from its broker.
    #[serde(default)]
    pub is_polling: bool,
}

impl Resource {
    pub fn timer(&self) -> Option<&Timer> {
        match self {
            Self::Schedule(Schedule { timer, .. }) | Self::Rule(Rule { timer, .. }) => Some(timer),
            _ => None,
        }
    }

    /// No checkpoint of the cluster that it is restored into has covered its timer.
    pub fn restored_at(mut self, unix_ms: u64) -> Self {
        if let Self::Schedule(Schedule { timer, .. }) | Self::Rule(Rule { timer, .. }) = &mut self {
            (timer.revision, timer.restored_unix_ms) = (Revision(0), Some(unix_ms));
        }
        self
    }

    /// Gives a new timer its revision. So too one from a backup, whose revision may be another cluster's.
    pub fn stored_at(mut self, revision: Revision) -> Self {
        if let Self::Schedule(Schedule { timer, .. }) | Self::Rule(Rule { timer, .. }) = &mut self
            && (timer.revision == Revision(0) || timer.revision > revision)
        {
            timer.revision = revision;
        }
        self
    }
}

/// A row of `GET /lanternfish/v1/triggers`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TriggerSummary {
    /// `schedule`, `rule`, `sqs`, `kafka` or `booking`.
    pub kind: String,
    pub name: String,
    /// Each is `NAME` or `NAME:QUALIFIER`.
    pub functions: Vec<String>,
    /// An expression, a queue or a topic.
    pub source: String,
    pub state: String,
    pub last_run_unix_ms: Option<u64>,
    pub next_run_unix_ms: Option<u64>,
    pub lag: Option<u64>,
    pub last_error: Option<String>,
    pub last_error_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TriggerPage {
    pub triggers: Vec<TriggerSummary>,
    pub next: Option<String>,
    /// No dispatcher answered, so last runs, lags and errors are missing.
    pub is_partial: bool,
}

/// `PUT /lanternfish/v1/functions/NAME:ALIAS/triggers`: what `lanternfish.toml` says. It replaces what the file said before.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredTriggers {
    pub schedule: Option<String>,
    pub time_zone: Option<String>,
    pub bookings: Vec<crate::DeclaredBooking>,
    /// Only says whether it would be accepted.
    pub is_trial: bool,
}
