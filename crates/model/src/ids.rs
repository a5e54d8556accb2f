//! One type for each kind of name, so that they can't be mixed up.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl FromStr for $name {
            type Err = <$inner as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

id! {
    /// Also the twelve-digit account number in the tenant's ARNs.
    TenantId(u64), "{:012}"
}
id! {
    /// Random, so a function that is deleted and made again is a different function.
    FunctionId(u64), "{}"
}
id! {
    /// Names one immutable pairing of code and configuration. It is random, and `$LATEST` gets a new one
    /// with every change, so a sandbox can be matched to an invoke by this alone.
    VersionId(u64), "{}"
}
id! {
    /// Where a tenant's log lines are stored. It is random and never shown, so a worker can write only to the
    /// logs of tenants that it has served, and relay API calls only for them.
    LogId(u64), "{}"
}
id! {
    /// A logical host. One worker presents one or many.
    HostId(u32), "{}"
}

impl HostId {
    /// The hosts of `worker-3` are 3000, 3001 and so on, whichever other workers come and go.
    pub const PER_WORKER: u16 = 1000;

    pub fn worker_name(self) -> String {
        format!("{}-{}", crate::Role::Worker, self.0 / u32::from(Self::PER_WORKER))
    }
}

id! {
    /// A placement partition, and with it a cell: its hosts and its tenants.
    PartitionId(u16), "{}"
}
id! {
    /// A placement node's position among the placement nodes of the [`Topology`](crate::Topology).
    PlacementId(u16), "{}"
}
id! {
    /// Rises whenever a partition changes owner. Zero means that it has never had one.
    Epoch(u64), "{}"
}
id! {
    /// A point in etcd's single history of changes.
    Revision(i64), "{}"
}
id! {
    /// What the client sees as `x-amzn-RequestId` and the handler as its request ID.
    RequestId(uuid::Uuid), "{}"
}

impl RequestId {
    pub fn random() -> Self {
        Self(uuid::Uuid::new_v4())
    }

    /// Random bits that stay the same for one request, for choices that a retry should repeat.
    pub fn seed(self) -> u32 {
        self.0.as_fields().0
    }
}

/// The SHA-256 of a zip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodeHash(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for CodeHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}
