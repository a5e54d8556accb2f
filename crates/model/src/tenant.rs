//! Tenants, and the keys that prove who is calling.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{KeyTerms, LogId, PartitionId, PrivateNetworks, QuotaUsage, TenantId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenant {
    pub id: TenantId,
    pub name: String,
    /// A tenant lives in one cell, so that one owner counts all its limits. This is the one that the operator
    /// chose; while a move is under way, [`Account::home`](crate::Account::home) is still the last.
    pub partition: PartitionId,
    /// The most runs at once, over all its functions.
    pub concurrency: u32,
    pub log: LogId,
    #[serde(default)]
    pub usage: QuotaUsage,
    /// While it is, nothing of the tenant's starts to run, and only an operator can change its account.
    #[serde(default)]
    pub is_suspended: bool,
    /// When its last suspension ended. The age of a queued event is counted from no earlier than this.
    #[serde(default)]
    pub resumed_unix_ms: u64,
    #[serde(default)]
    pub private_networks: PrivateNetworks,
    #[serde(default)]
    pub deletion: Option<Deletion>,
    #[serde(default, with = "crate::OnlyInRecords")]
    pub generations: crate::Generations,
}

impl Tenant {
    /// Only the record of its ID and name is left, and another tenant may have that name.
    pub fn is_deleted(&self) -> bool {
        self.deletion == Some(Deletion::Done)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deletion {
    /// Some of its data may be left. There is no way back.
    Begun,
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessKey {
    pub holder: Principal,
    pub secret: Secret,
    pub created_unix_ms: u64,
    #[serde(default)]
    pub terms: KeyTerms,
    #[serde(default)]
    pub last_used_unix_ms: Option<u64>,
}

impl AccessKey {
    /// With no limits.
    pub fn new(holder: Principal, secret: Secret, created_unix_ms: u64) -> Self {
        Self { holder, secret, created_unix_ms, terms: KeyTerms::default(), last_used_unix_ms: None }
    }
}

/// Both halves of a key, as a client holds them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPair {
    pub access_key_id: String,
    pub secret_access_key: Secret,
}

/// Text that must never reach a log.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}

/// How a front-end tells control whose signature it checked.
pub const PRINCIPAL_HEADER: &str = "x-lanternfish-principal";
/// And with which key, since the front-end may not have heard of its revocation.
pub const KEY_HEADER: &str = "x-lanternfish-key";
/// The scheme and host that the client called, for links back to them.
pub const ORIGIN_HEADER: &str = "x-lanternfish-origin";
/// How many milliseconds a call has waited at its front-end.
pub const WAITED_HEADER: &str = "x-lanternfish-waited";
/// On control's response, it asks whether the call's client is still waiting. On a front-end's next request, it says yes.
pub const STILL_WAITING_HEADER: &str = "x-lanternfish-still-waiting";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Principal {
    Tenant(TenantId),
    Operator,
}

impl TenantId {
    /// Stands for the operator in questions to an owner. No tenant has it.
    pub const OPERATOR: Self = Self(0);
    /// Stands for every tenant in questions to an owner.
    pub const ALL: Self = Self(u64::MAX);
}

impl fmt::Display for Principal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tenant(tenant) => tenant.fmt(f),
            Self::Operator => f.write_str("operator"),
        }
    }
}

impl FromStr for Principal {
    type Err = <TenantId as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "operator" { Ok(Self::Operator) } else { text.parse().map(Self::Tenant) }
    }
}
