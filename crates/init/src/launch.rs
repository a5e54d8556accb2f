//! What the worker tells an init, to make a blank sandbox one function's.

use std::collections::BTreeMap;
use std::path::PathBuf;

use model::TenantId;
use serde::{Deserialize, Serialize};

use crate::PlatformAccess;

/// Goes straight to the sandbox's init, never through a spawner: the environment holds secrets.
#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub tenant: TenantId,
    /// Each is a folder on this machine, and where it appears in the sandbox.
    pub mounts: Vec<(PathBuf, PathBuf)>,
    /// A folder on this machine that is to be the whole of its root.
    pub container: Option<PathBuf>,
    pub memory_mb: u32,
    /// In bytes. It may include room for `/tmp`.
    pub memory_limit: u64,
    pub tmp_mb: u32,
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub working_directory: PathBuf,
    pub environment: BTreeMap<String, String>,
    pub function_arn: String,
    pub platform_access: PlatformAccess,
    /// The program speaks Lambda's Runtime API to init, and not our own protocol to the worker.
    pub uses_runtime_api: bool,
    /// The runtime is one of ours, and so is known to load the preloaded library. Any other prints to a pipe, which it can open by
    /// name without that, and its kills don't wait for init, where a signal could interrupt them.
    pub loads_our_library: bool,
    /// What a template finds on a descriptor. A variable would stay in its clones' `/proc/self/environ`.
    pub template_mode: Option<String>,
    /// The names of its extensions, if init is to serve the Extensions API.
    pub extensions: Option<Vec<String>>,
}

/// Lambda's limit.
pub const MAX_EXTENSIONS: usize = 10;
/// Beneath the layers' folder.
pub const EXTENSIONS_DIR: &str = "extensions";

/// Random, and known only to the worker and to the sandbox's init.
pub type AccountKey = [u8; 16];

/// The folders of an image that a sandbox sees, if the image has them. Each is a mount, which every clone copies.
pub const IMAGE_DIRS: [&str; 3] = ["/usr", "/etc", "/var/lang"];
