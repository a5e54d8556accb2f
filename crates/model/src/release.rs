//! Releases, and the protocol versions that let two adjacent ones run side by side.
//! "Changing a message or a format" in CONTRIBUTING.md has the rules.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

/// Numbers the encodings of messages, the stored formats and the rules that nodes must agree on.
///
/// A link uses the newest that both of its ends speak. Rules and stored formats follow the *cluster version*, which
/// is raised only once every node speaks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// That of 0.2.0, the first release that can run beside another.
    pub const FIRST: Self = Self(9);
    /// Raise this once in each release that changes a message, a stored format or a rule.
    const NEWEST: Self = Self(12);
}

/// That of a cluster which has recorded none.
impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.0`.
    pub number: String,
    /// The newest that it speaks.
    pub protocol: ProtocolVersion,
}

static CURRENT: OnceLock<Release> = OnceLock::new();

impl Release {
    /// That of this program.
    pub fn current() -> &'static Self {
        CURRENT.get_or_init(Self::built)
    }

    fn built() -> Self {
        Self { number: env!("CARGO_PKG_VERSION").into(), protocol: ProtocolVersion::NEWEST }
    }

    /// A release that follows this one and changes nothing, with which upgrades are tested.
    pub fn successor() -> Self {
        let Self { number, protocol } = Self::built();
        Self { number: format!("{number}+next"), protocol: ProtocolVersion(protocol.0 + 1) }
    }

    /// Must come before any call of [`Self::current`].
    pub fn make_current(self) {
        CURRENT.set(self).expect("the release was not read yet");
    }

    /// A release runs beside its predecessor only.
    pub fn oldest_protocol(&self) -> ProtocolVersion {
        ProtocolVersion(self.protocol.0 - 1)
    }

    /// Newest first.
    pub fn protocols(&self) -> impl Iterator<Item = ProtocolVersion> + use<> {
        (self.oldest_protocol().0..=self.protocol.0).rev().map(ProtocolVersion)
    }

    /// Says what to do if this release can't run in a cluster of that version.
    pub fn check_can_join(&self, cluster_version: ProtocolVersion) -> Result<(), String> {
        let advice = match cluster_version {
            _ if self.speaks(cluster_version) => return Ok(()),
            newer if newer > self.protocol => {
                "an upgrade has been finished, so only the newer program can run in it"
            }
            _ => "stop every node for this upgrade, as docs/upgrades.md describes",
        };
        Err(format!("the cluster version is {cluster_version}, and this is release {self}: {advice}"))
    }

    pub fn speaks(&self, version: ProtocolVersion) -> bool {
        (self.oldest_protocol()..=self.protocol).contains(&version)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (protocols {} to {})", self.number, self.oldest_protocol(), self.protocol)
    }
}
