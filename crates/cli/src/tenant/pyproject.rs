//! A Python project's dependencies, if it lists them in `pyproject.toml`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::files;

pub const FILE: &str = "pyproject.toml";
/// Both list every package with its `name` and `version`.
const LOCK_FILES: [&str; 2] = ["uv.lock", "poetry.lock"];

/// Each has the syntax of `requirements.txt`.
pub struct Dependencies {
    pub requirements: String,
    /// The versions in the project's lock file, if it has one.
    pub constraints: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Pyproject {
    project: Metadata,
    tool: toml::Table,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    dependencies: Vec<String>,
    dynamic: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Lock {
    package: Vec<LockedPackage>,
}

#[derive(Deserialize)]
struct LockedPackage {
    name: String,
    version: Option<String>,
}

/// `None` if the folder has no such file, or it lists no dependencies.
pub fn dependencies(folder: &Path) -> Result<Option<Dependencies>> {
    let Pyproject { project, tool } = read(folder, FILE)?;
    let has = |(name, key): (&str, &str)| tool.get(name).is_some_and(|table| table.get(key).is_some());
    // pip would look for such packages on its own index, where a stranger may have published the same name.
    let has_other_sources = [("uv", "sources"), ("uv", "index"), ("poetry", "source")].into_iter().any(has);
    let is_listed_elsewhere = project.dynamic.iter().any(|field| field == "dependencies")
        || (project.dependencies.is_empty() && has(("poetry", "dependencies")));
    ensure!(
        !has_other_sources && !is_listed_elsewhere,
        "{FILE} has dependencies or sources that pip can't read; export them to requirements.txt"
    );
    if project.dependencies.is_empty() {
        return Ok(None);
    }
    let mut versions = BTreeMap::<String, Vec<String>>::new();
    for file in LOCK_FILES {
        for LockedPackage { name, version } in read::<Lock>(folder, file)?.package {
            versions.entry(name).or_default().extend(version);
        }
    }
    // A package that is locked at several versions, for several Pythons, is left for pip to choose.
    let pinned = versions.iter().filter(|(_, versions)| versions.len() == 1);
    let constraints = pinned.map(|(name, versions)| format!("{name}=={}\n", versions[0])).collect();
    Ok(Some(Dependencies { requirements: project.dependencies.join("\n"), constraints }))
}

fn read<T: DeserializeOwned + Default>(folder: &Path, name: &str) -> Result<T> {
    let path = folder.join(name);
    if !path.exists() {
        return Ok(T::default());
    }
    toml::from_str(&files::read(&path)?).with_context(|| format!("in {}", path.display()))
}
