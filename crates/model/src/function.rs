//! Functions, their immutable versions, and the aliases that point at them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    AddedRuntimes, CodeHash, EventPolicy, FunctionId, FunctionUrl, JsonLogging, Layers, LogId, Policy,
    Runtime, Secret, TenantId, VersionId,
};

/// At the root of a package, this file holds the event with which a `SnapStart` template is primed.
pub const PRIMING_EVENT_FILE: &str = "priming-event.json";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Function {
    pub id: FunctionId,
    pub name: String,
    pub reserved_concurrency: Option<u32>,
    pub latest: Arc<Version>,
    pub published: BTreeMap<u32, Arc<Version>>,
    /// Numbers are never used twice, even after a version is deleted.
    pub last_published: u32,
    pub aliases: BTreeMap<String, Alias>,
    pub tags: BTreeMap<String, String>,
    /// In the order of their aliases.
    #[serde(default)]
    pub urls: Vec<FunctionUrl>,
    /// Whether it may run any number of times in one chain of invokes.
    #[serde(default)]
    pub allows_recursion: bool,
    /// By alias or version. The function's own has the empty key.
    #[serde(default)]
    pub policies: BTreeMap<String, Policy>,
    /// By qualifier.
    #[serde(default)]
    pub event_policies: BTreeMap<String, EventPolicy>,
    /// By qualifier.
    #[serde(default)]
    pub provisioned: BTreeMap<String, Provisioned>,
}

impl Function {
    /// With the value `true`, it says that the function is idempotent, and that a synchronous invoke should
    /// run once more if its host is lost.
    pub const RETRY_ON_HOST_LOSS_TAG: &str = "lanternfish:retry-on-host-loss";

    pub fn retries_on_host_loss(&self) -> bool {
        self.tags.get(Self::RETRY_ON_HOST_LOSS_TAG).is_some_and(|value| value == "true")
    }

    /// The version that an invoke should run. `seed` picks a side of a weighted alias.
    pub fn resolve(&self, qualifier: &Qualifier, seed: u32) -> Option<&Arc<Version>> {
        match qualifier {
            Qualifier::Version(number) => self.version(*number),
            Qualifier::Alias(name) => self.version(self.aliases.get(name)?.pick(seed)),
        }
    }

    pub fn version(&self, number: VersionNumber) -> Option<&Arc<Version>> {
        match number {
            VersionNumber::Latest => Some(&self.latest),
            VersionNumber::Published(number) => self.published.get(&number),
        }
    }

    /// Divides sandboxes among the versions that a qualifier leads to, as its invokes are divided.
    pub fn share_out(&self, qualifier: &Qualifier, sandboxes: u32) -> Vec<(&Arc<Version>, u32)> {
        let canary = match qualifier {
            Qualifier::Alias(name) => self.aliases.get(name).and_then(|alias| alias.canary),
            Qualifier::Version(_) => None,
        };
        let parts = canary.map_or(0, |canary| canary.parts_per_million);
        let tried = (u64::from(sandboxes) * u64::from(parts)).div_ceil(1_000_000) as u32;
        // The highest roll of the seed picks the main version, and the lowest the canary.
        let shares = [(999_999, sandboxes - tried), (0, tried)].into_iter().filter(|&(_, share)| share > 0);
        shares.filter_map(|(seed, share)| Some((self.resolve(qualifier, seed)?, share))).collect()
    }

    /// `$LATEST` first, then the published ones, oldest to newest.
    pub fn versions(&self) -> impl Iterator<Item = &Arc<Version>> {
        std::iter::once(&self.latest).chain(self.published.values())
    }
}

/// Sandboxes that are kept initialized whether or not they are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provisioned {
    pub sandboxes: u32,
    pub modified_unix_ms: u64,
}

/// All that a worker needs to start a sandbox, and all that Lambda's API tells of it.
///
/// A node may hold millions, so what is rare is boxed, and text is shared or inline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    pub id: VersionId,
    pub tenant: TenantId,
    pub log: LogId,
    pub function_name: SmolStr,
    pub number: VersionNumber,
    pub runtime: Runtime,
    /// The runtime's image, unless that is the built-in one. It is never stored: a placement node fills it in.
    #[serde(default)]
    pub image: Option<Box<Code>>,
    pub handler: SmolStr,
    /// For a container image it has the digest, and names only the worker's folder.
    pub code: Code,
    #[serde(default)]
    pub container: Option<Arc<crate::Container>>,
    #[serde(default)]
    pub layers: Option<Arc<Layers>>,
    /// At most one for each of [`Self::uploads`]. This is derived data, so it may be added after a version is published.
    #[serde(default)]
    pub compiled: Vec<Compiled>,
    pub timeout_s: u32,
    pub memory_mb: u32,
    pub tmp_mb: u32,
    /// Whether this version's sandboxes are cloned from a template that has imported the handler. It is true only
    /// for a version that was published with the SnapStart setting, and so never for `$LATEST`.
    #[serde(default)]
    pub snap_start: bool,
    /// The SnapStart setting itself (`ApplyOn` is `PublishedVersions`). Only the control plane reads it.
    #[serde(default)]
    pub snap_start_on_publish: bool,
    /// Changes after a version is published. Owners and workers don't read it.
    #[serde(default)]
    pub state: VersionState,
    /// `None` for the text format.
    #[serde(default)]
    pub json_logging: Option<JsonLogging>,
    #[serde(default)]
    pub integrations: Arc<crate::Integrations>,
    pub environment: Arc<BTreeMap<String, Secret>>,
    pub role: SmolStr,
    pub description: SmolStr,
    pub revision_id: String,
    pub modified_unix_ms: u64,
}

impl Version {
    /// `lanternfish deploy` puts these in a version's description. Access and second runs are set for an alias or a function,
    /// so a command that moves an alias has no other way to learn what the code was deployed for.
    pub const PRIVATE_MARK: &str = "[no public URL]";
    pub const PUBLIC_MARK: &str = "[public URL]";
    pub const IDEMPOTENT_MARK: &str = "[may run twice]";

    /// Whether an alias that moves between versions with these descriptions would open code to strangers. A version with no
    /// mark was not deployed, or was deployed before there were marks.
    pub fn is_more_private(from: &str, to: &str) -> bool {
        let only = |mark, this: &str, other: &str| this.contains(mark) && !other.contains(mark);
        only(Self::PRIVATE_MARK, to, from) || only(Self::PUBLIC_MARK, from, to)
    }

    pub fn is_less_idempotent(from: &str, to: &str) -> bool {
        from.contains(Self::IDEMPOTENT_MARK) && !to.contains(Self::IDEMPOTENT_MARK)
    }

    /// Whether its templates run its import, or some of it. Such templates are ordered by the owner, ahead of the traffic.
    pub fn shares_import(&self) -> bool {
        self.snap_start || self.runtime.language().has_exact_templates()
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    pub fn image(&self) -> Option<Code> {
        self.image.as_deref().copied()
    }

    pub fn image_in(&self, runtimes: &AddedRuntimes) -> Option<Code> {
        runtimes.get(&self.runtime).map(|added| added.archive)
    }

    /// The ID by which owners and workers know this version. It differs for each image, so sandboxes and templates do too.
    pub fn id_in_grants(&self, runtimes: &AddedRuntimes) -> VersionId {
        let bits = |image: Option<Code>| image.map_or(0, |it| u64::from_le_bytes(it.hash.0.as_chunks().0[0]));
        VersionId(self.id.0 ^ bits(self.image()) ^ bits(self.image_in(runtimes)))
    }

    pub fn container_image(&self) -> Option<&crate::ContainerImage> {
        self.container.as_ref()?.image.as_ref()
    }

    /// The blobs that the tenant supplied: the code and the layers, or a container image's parts.
    pub fn uploads(&self) -> impl Iterator<Item = Code> {
        let parts = self.container_image().into_iter().flat_map(|image| image.parts.iter().copied());
        parts
            .chain(self.container.is_none().then_some(self.code))
            .chain(self.layers.as_ref().map(|it| it.merged))
    }

    /// The uploads that are to be given bytecode, and have not been yet.
    pub fn awaiting_bytecode(&self) -> impl Iterator<Item = Code> {
        /// A smaller zip holds about a millisecond of compiling at most. Leaving it alone keeps small deploys quick.
        const MIN_ZIP_BYTES: u64 = 2048;
        self.uploads().filter(|upload| {
            self.runtime.language() == crate::Language::Python
                && upload.zip_bytes >= MIN_ZIP_BYTES
                && self.compiled_from(*upload).is_none()
        })
    }

    pub fn compiled_from(&self, upload: Code) -> Option<&Compiled> {
        self.compiled.iter().find(|compiled| compiled.is_of(upload, self.runtime))
    }
}

/// What the API reports of a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VersionState {
    #[default]
    Active,
    /// No template is known to have been built yet. After this time it stays so only while one is being built.
    Pending { until_unix_ms: u64 },
    /// No worker had a template when it was last asked for, and none is known to have been built.
    Unbuilt,
    /// Its sandboxes start the ordinary way, for this reason.
    FellBack(String),
    /// Its init has never been seen to succeed, and failed with this error.
    InitFailed(String),
    /// Its runtime or its first container image has yet to be downloaded. This is the only state in which it can't be invoked.
    AwaitingRuntime,
    /// Its sandboxes are clones, and this says what they may repeat.
    ActiveWithWarning(String),
    /// No worker had room for its template, so its init is not known to succeed.
    NoRoom,
}

/// The result of compiling an uploaded zip's sources for a runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Compiled {
    pub upload: CodeHash,
    pub runtime: Runtime,
    /// The upload's files and their bytecode, which workers fetch in its place. `None` if there was nothing to compile.
    pub zip: Option<Code>,
}

impl Compiled {
    pub fn is_of(&self, upload: Code, runtime: Runtime) -> bool {
        (self.upload, self.runtime) == (upload.hash, runtime)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Code {
    pub hash: CodeHash,
    pub zip_bytes: u64,
    /// Opens the stored zip.
    pub key: CodeKey,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CodeKey(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Debug for CodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(secret)")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Alias {
    pub version: VersionNumber,
    pub canary: Option<Canary>,
    /// The versions that it had before, newest last, for rolling back.
    #[serde(default)]
    pub history: Vec<VersionNumber>,
    pub description: String,
    pub revision_id: String,
}

/// A second version, which gets a share of an alias's invokes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Canary {
    pub version: VersionNumber,
    pub parts_per_million: u32,
    /// The `f64` that the client gave, if that is more exact. Terraform compares it with what it reads back.
    #[serde(default, with = "crate::OnlyInRecords")]
    pub weight_bits: Option<u64>,
}

impl Alias {
    /// A digest of its random revision ID.
    pub fn revision_key(&self) -> u64 {
        self.revision_id.bytes().fold(0, |key: u64, byte| key.wrapping_mul(31).wrapping_add(byte.into()))
    }

    fn pick(&self, seed: u32) -> VersionNumber {
        match self.canary {
            Some(canary) if seed % 1_000_000 < canary.parts_per_million => canary.version,
            _ => self.version,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VersionNumber {
    #[default]
    Latest,
    Published(u32),
}

impl fmt::Display for VersionNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => f.write_str("$LATEST"),
            Self::Published(number) => number.fmt(f),
        }
    }
}

/// What may follow a function's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Qualifier {
    Version(VersionNumber),
    Alias(String),
}

impl Qualifier {
    pub const LATEST: Self = Self::Version(VersionNumber::Latest);
}

impl From<&str> for Qualifier {
    fn from(text: &str) -> Self {
        match text.parse() {
            Ok(number) => Self::Version(VersionNumber::Published(number)),
            Err(_) if text == "$LATEST" => Self::LATEST,
            Err(_) => Self::Alias(text.to_owned()),
        }
    }
}

impl fmt::Display for Qualifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Version(number) => number.fmt(f),
            Self::Alias(name) => name.fmt(f),
        }
    }
}
