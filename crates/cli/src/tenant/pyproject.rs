//! A Python project's dependencies, if it lists them in `pyproject.toml`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::files;

pub const FILE: &str = "pyproject.toml";
/// Both list every package with its `name` and `version`.
const LOCK_FILES: [&str; 2] = ["uv.lock", "poetry.lock"];
const PYPI: &str = "https://pypi.org/simple";
const EXPORT: &str = "which pip can't read; export the dependencies to requirements.txt";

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
    source: Option<toml::Table>,
    /// uv's, for a package that is locked at several versions. Any of them may hold.
    #[serde(default, rename = "resolution-markers")]
    resolution_markers: Vec<String>,
    /// Poetry's: one expression, or one for each group.
    markers: Option<toml::Value>,
}

/// `None` if the folder has no such file, or it lists no dependencies.
pub fn dependencies(folder: &Path) -> Result<Option<Dependencies>> {
    let folder = &folder.canonicalize()?;
    let Pyproject { project, tool } = read(folder, FILE)?;
    let in_poetrys_table = tool.get("poetry").is_some_and(|poetry| poetry.get("dependencies").is_some());
    let is_dynamic = project.dynamic.iter().any(|field| field == "dependencies");
    ensure!(
        !(is_dynamic || project.dependencies.is_empty() && in_poetrys_table),
        "{FILE} lists its dependencies elsewhere, {EXPORT}"
    );
    if project.dependencies.is_empty() {
        return Ok(None);
    }
    // pip would look for a package from another source on its own index, where a stranger may have published the same name.
    let mut lock_folder = None;
    for parent in folder.ancestors() {
        let Pyproject { tool, .. } = read(parent, FILE)?;
        let uv = tool.get("uv").and_then(toml::Value::as_table).cloned().unwrap_or_default();
        let is_ours = parent == folder || uv.contains_key("workspace");
        let has_sources = names_sources(&uv)
            || names_sources(&read(parent, "uv.toml")?)
            || is_ours
                && ["poetry", "pdm", "rye"]
                    .iter()
                    .filter_map(|it| tool.get(*it)?.as_table())
                    .any(names_sources);
        ensure!(
            !has_sources,
            "the settings in {} name other sources of packages, {EXPORT}",
            parent.display()
        );
        if is_ours && LOCK_FILES.iter().any(|file| parent.join(file).exists()) {
            lock_folder.get_or_insert(parent);
        }
    }
    let mut constraints = String::new();
    for file in LOCK_FILES {
        let packages = read::<Lock>(lock_folder.unwrap_or(folder), file)?.package;
        for package in &packages {
            let is_forked =
                packages.iter().any(|other| other.name == package.name && other.version != package.version);
            constraints += &package.constraint(is_forked).with_context(|| format!("in {file}"))?;
        }
    }
    Ok(Some(Dependencies { requirements: project.dependencies.join("\n"), constraints }))
}

/// Whether a tool's settings say where any package comes from.
fn names_sources(settings: &toml::Table) -> bool {
    let is_source = |key: &str| ["index", "source", "find-links"].iter().any(|word| key.contains(word));
    let has_location = |package: &toml::Value| {
        let alternatives = package.as_array().map_or(std::slice::from_ref(package), Vec::as_slice);
        alternatives
            .iter()
            .any(|it| ["path", "file", "git", "url", "source"].iter().any(|key| it.get(key).is_some()))
    };
    settings.iter().any(|(key, value)| match (key.as_str(), value.as_table()) {
        ("pip", Some(pip)) => names_sources(pip),
        ("dependencies", Some(packages)) => packages.values().any(has_location),
        _ => is_source(key),
    })
}

impl LockedPackage {
    fn constraint(&self, is_forked: bool) -> Result<String> {
        let name = &self.name;
        if let Some(source) = &self.source {
            // The project itself, or another in its workspace. No index may stand in for one.
            if source.contains_key("virtual") || source.contains_key("editable") {
                return Ok(format!("{name}<0\n"));
            }
            let pips = std::env::var("PIP_INDEX_URL").unwrap_or_default();
            let is_pips =
                |index: &str| [PYPI, pips.trim_end_matches('/')].contains(&index.trim_end_matches('/'));
            let registry = source.get("registry").and_then(toml::Value::as_str);
            ensure!(registry.is_some_and(is_pips), "{name} comes from another source, {EXPORT}");
        }
        let Some(version) = &self.version else { return Ok(String::new()) };
        if !is_forked {
            return Ok(format!("{name}=={version}\n"));
        }
        let poetrys =
            self.markers.as_ref().and_then(|markers| markers.get("main").unwrap_or(markers).as_str());
        let markers = self.resolution_markers.iter().map(String::as_str).chain(poetrys);
        let markers: Vec<_> = markers.map(|marker| format!("({marker})")).collect();
        ensure!(!markers.is_empty(), "{name} has several versions, {EXPORT}");
        Ok(format!("{name}=={version}; {}\n", markers.join(" or ")))
    }
}

fn read<T: DeserializeOwned + Default>(folder: &Path, name: &str) -> Result<T> {
    let path = folder.join(name);
    if !path.exists() {
        return Ok(T::default());
    }
    toml::from_str(&files::read(&path)?).with_context(|| format!("in {}", path.display()))
}
