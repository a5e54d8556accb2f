//! Asynchronous invokes: what is queued, how it is retried, and what is kept when it fails for good.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Account, Function, FunctionId, Qualifier, RequestId, Target, Version, VersionNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// What the 202 said, and what the handler sees on every attempt.
    pub id: RequestId,
    /// Resolved anew for every attempt.
    pub target: Target,
    /// The function that had the target's name when the event was accepted. The event never runs on a later
    /// function of that name. `None` only for an event that was stored before this field existed.
    pub function_id: Option<FunctionId>,
    /// By the stores' clock, like every time from which an age is counted.
    pub accepted_unix_ms: u64,
    pub trace: Option<String>,
    /// How many destinations lie between this event and the one that a client sent.
    pub hops: u8,
    pub payload: Bytes,
}

impl Event {
    /// What it counts against its tenant's backlog: its payload, and the most that we keep beside it. Only a long chain
    /// of invokes makes a trace too long for that allowance.
    pub fn weight(&self) -> u64 {
        let long_trace = self.trace.as_ref().map_or(0, |trace| trace.len().saturating_sub(512));
        (self.payload.len() + long_trace) as u64 + 1024
    }
}

/// Lambda's `EventInvokeConfig`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventPolicy {
    pub retries: Option<u8>,
    pub max_age_s: Option<u32>,
    pub on_success: Option<Destination>,
    pub on_failure: Option<Destination>,
    pub modified_unix_ms: u64,
}

/// Another function of the same tenant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Destination {
    pub function: String,
    pub qualifier: Option<Qualifier>,
}

/// Why an event was given up. The first two have Lambda's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    RetriesExhausted,
    EventAgeExceeded,
    FunctionGone,
    /// Destinations led to one another in a circle.
    RecursiveLoop,
    /// A restore brought it back, and it may have run since the backup. Or, in release 0.1.0, ten of its runs were cut short.
    Interrupted,
    /// The function's init was still going on at the timeout, on every one of many tries.
    InitTimedOut,
    /// It succeeded, but the tenant's quota had no room for the record for its destination, or the record none for a payload.
    DestinationFull,
    /// It succeeded, but its function's role does not allow invoking its destination.
    DestinationDenied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetter {
    pub id: RequestId,
    pub function: String,
    pub qualifier: Option<String>,
    pub accepted_unix_ms: u64,
    pub attempts: u8,
    pub cause: Cause,
    /// The start of the last attempt's error, if there was one.
    pub error: Option<String>,
    /// Only when one is shown.
    pub payload: Option<String>,
}

/// Which of a tenant's dead letters a call is about. Left empty it means all, so a misspelt field is
/// refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeadLetterFilter {
    /// A name or an ARN. With a qualifier it matches only the events that were sent to that alias or version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub function: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<RequestId>,
    /// The `next` of the page before.
    pub next: Option<String>,
    /// For a redrive: send the dead letters of a deleted function to the function that now has its name.
    #[serde(default)]
    pub to_new_function: bool,
}

/// The dead letters that a call listed or acted on, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetterPage {
    pub dead_letters: Vec<DeadLetter>,
    pub next: Option<String>,
    /// How many of the tenant's events are waiting or running.
    pub queued: u64,
    /// Stores that could not be read. What only they hold is missing from this page.
    pub unread_stores: Vec<String>,
    /// How many dead letters a redrive left alone, because their function has been deleted.
    #[serde(default)]
    pub skipped: u64,
}

/// What decides whether an event is tried again, and where its record goes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventTerms {
    pub timeout_s: u32,
    /// That of the alias, or else of the version.
    pub policy: EventPolicy,
    /// The version, if the policy depends on which one runs.
    pub policy_of: Option<VersionNumber>,
    /// When the tenant's last suspension ended.
    pub resumed_unix_ms: u64,
    /// What the tenant's event source mappings may reach.
    pub private_networks: crate::PrivateNetworks,
    /// The version's, if there is a destination and the account has roles, which could forbid it.
    #[serde(default)]
    pub role: Option<String>,
    /// The version's, if it is not the policy's destination for failures. Each gets a record.
    #[serde(default)]
    pub dead_letter_target: Option<Box<Destination>>,
}

impl EventTerms {
    /// For an event that was sent to `target`, and is to run on `version`.
    pub fn of(account: &Account, function: &Function, target: &Target, version: &Version) -> Self {
        let policy = |qualifier: String| function.event_policies.get(&qualifier);
        let qualifier = target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let own = policy(qualifier.to_string());
        let mut chosen = own.or_else(|| policy(version.number.to_string())).cloned().unwrap_or_default();
        let dead_letter_target = version.integrations.dead_letter_target.clone();
        chosen.on_failure = chosen.on_failure.or_else(|| dead_letter_target.clone());
        let has_destination = chosen.on_success.is_some() || chosen.on_failure.is_some();
        Self {
            role: (has_destination && account.has_roles()).then(|| version.role.to_string()),
            dead_letter_target: dead_letter_target
                .filter(|it| chosen.on_failure.as_ref() != Some(it))
                .map(Box::new),
            timeout_s: version.timeout().as_secs() as u32,
            policy: chosen,
            policy_of: own.is_none().then_some(version.number),
            resumed_unix_ms: account.tenant.resumed_unix_ms,
            private_networks: account.tenant.private_networks.clone(),
        }
    }
}
