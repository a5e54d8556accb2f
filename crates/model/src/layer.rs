//! Layers: zips that several functions share, and that a sandbox finds in `/opt`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Code;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layer {
    pub versions: BTreeMap<u32, LayerVersion>,
    /// Numbers are never used twice, so a layer stays on record after its last version is deleted.
    pub last_published: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerVersion {
    pub code: Code,
    pub description: String,
    pub license: String,
    /// Only advice: nothing is refused for them.
    pub runtimes: Vec<String>,
    pub architectures: Vec<String>,
    pub created_unix_ms: u64,
}

/// A function's layers. It keeps them even if they are deleted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layers {
    /// Each one's ARN, and the size of its zip.
    pub parts: Vec<(String, u64)>,
    /// All of them as one zip, so that a cold start has one more fetch and one more mount at most.
    pub merged: Code,
}
