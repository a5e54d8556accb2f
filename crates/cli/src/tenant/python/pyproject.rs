//! A Python project's dependencies, if it lists them in `pyproject.toml`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use ignore::overrides::OverrideBuilder;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::pip_settings::PipSettings;
use super::requirements::{name_of, package_name};
use crate::files;

pub const FILE: &str = "pyproject.toml";
/// All list every package with its `name` and `version`.
const LOCK_FILES: [&str; 3] = ["uv.lock", "poetry.lock", "pdm.lock"];
const UNREAD_FILES: [&str; 3] = ["Pipfile.lock", "Pipfile", "pylock.toml"];
const EXPORT: &str =
    "which `deploy` does not read; export the dependencies to requirements.txt, with their index or hashes";

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Pyproject {
    project: Metadata,
    pub tool: toml::Table,
    #[serde(rename = "build-system")]
    build_system: toml::Table,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Metadata {
    name: Option<String>,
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
    /// PDM's, for a package from a repository.
    revision: Option<toml::Value>,
    /// PDM's, for any other that is not from an index.
    #[serde(alias = "url", alias = "git", alias = "hg", alias = "svn", alias = "bzr")]
    path: Option<toml::Value>,
    /// uv's, for a package that is locked at several versions. Any of them may hold.
    #[serde(default, rename = "resolution-markers")]
    resolution_markers: Vec<String>,
    /// Poetry's and PDM's: one expression, or one for each group.
    #[serde(alias = "marker")]
    markers: Option<toml::Value>,
}

impl Pyproject {
    pub fn into_dependencies(self) -> Vec<String> {
        self.project.dependencies
    }

    pub fn build_backend(&self) -> Option<&str> {
        self.build_system.get("build-backend")?.as_str()
    }

    pub fn name(&self) -> Option<&str> {
        self.project.name.as_deref().or_else(|| self.tool.get("poetry")?.get("name")?.as_str())
    }
}

/// In the syntax of `requirements.txt`. `None` if the folder has no such file, or it lists no dependencies.
pub fn dependencies(folder: &Path) -> Result<Option<String>> {
    let Pyproject { project, tool, .. } = read(folder, FILE)?;
    let has = |file: &&str| folder.join(file).exists();
    if let Some(file) = UNREAD_FILES.into_iter().find(has).filter(|_| !LOCK_FILES.iter().any(has)) {
        bail!("the project has a {file}, {EXPORT}");
    }
    let lists_some = |file: &&str| {
        files::read(&folder.join(file)).is_ok_and(|it| {
            it.replace(' ', "").replace("install_requires=[]", "").contains("install_requires")
        })
    };
    if let Some(file) =
        ["setup.cfg", "setup.py"].into_iter().find(lists_some).filter(|_| project.name.is_none())
    {
        bail!("{file} lists dependencies, {EXPORT}");
    }
    let poetrys = tool.get("poetry").and_then(|poetry| poetry.get("dependencies"));
    let in_poetrys_table = poetrys.is_some();
    let has_version = |(name, wanted): (&String, &toml::Value)| {
        name != "python" && (!wanted.is_table() || wanted.get("version").is_some())
    };
    let has_poetrys_versions =
        poetrys.and_then(|it| it.as_table()).is_some_and(|it| it.iter().any(has_version));
    let is_own = |line: &&String| {
        let name = line.trim().split(|it: char| !it.is_alphanumeric() && !"-_.".contains(it)).next();
        name.map(package_name) == project.name.as_deref().map(package_name)
    };
    if let Some(line) = project.dependencies.iter().find(is_own) {
        bail!("{line} in {FILE} names the project itself, {EXPORT}");
    }
    let is_dynamic = project.dynamic.iter().any(|field| field == "dependencies");
    ensure!(
        !(is_dynamic
            || has_poetrys_versions && !LOCK_FILES.iter().any(has)
            || project.dependencies.is_empty() && in_poetrys_table),
        "{FILE} lists its dependencies elsewhere, {EXPORT}"
    );
    Ok((!project.dependencies.is_empty()).then(|| project.dependencies.join("\n")))
}

/// The versions in the lock file of the project or of its workspace, as constraints. `None` if there is no lock.
pub fn locked_versions(folder: &Path, pip: &PipSettings) -> Result<Option<String>> {
    let dependencies = read::<Pyproject>(folder, FILE)?.into_dependencies();
    let direct: Vec<_> = dependencies.iter().filter_map(|line| name_of(line)).map(package_name).collect();
    for parent in enclosing_folders(folder) {
        let lock = LOCK_FILES.iter().map(|file| parent.join(file)).find(|lock| lock.exists());
        if let Some(lock) = lock
            && (parent == folder || is_member(folder, parent)?)
        {
            ensure!(
                own_folders(folder).any(|own| own == parent),
                "{} is not trusted, as its folder has another owner than the project; give them the same, or export \
                 the dependencies to requirements.txt",
                lock.display()
            );
            return constraints(parent, &direct, pip).map(Some);
        }
    }
    Ok(None)
}

fn constraints(folder: &Path, direct: &[String], pip: &PipSettings) -> Result<String> {
    let mut constraints = String::new();
    for file in LOCK_FILES {
        let packages = read::<Lock>(folder, file)?.package;
        for package in &packages {
            let is_forked =
                packages.iter().any(|other| other.name == package.name && other.version != package.version);
            let line = package.constraint(is_forked, direct, pip).with_context(|| format!("in {file}"))?;
            // uv obeys options in this file too.
            let is_plain = !line.trim_end().contains(char::is_control)
                && !line.split_whitespace().any(|it| it.starts_with('-'));
            ensure!(is_plain, "{file} has a malformed package: {line:?}");
            constraints += &line;
        }
    }
    Ok(constraints)
}

/// The folder and those above it, as far as its repository goes and they have its owner.
pub fn own_folders(folder: &Path) -> impl Iterator<Item = &Path> {
    let owner = |path: &Path| path.metadata().ok().map(|it| it.uid());
    enclosing_folders(folder).take_while(move |parent| owner(parent) == owner(folder))
}

/// The same with any owner. Neither goes as far as `/tmp`, where anybody can write.
fn enclosing_folders(folder: &Path) -> impl Iterator<Item = &Path> {
    let top = folder.ancestors().find(|parent| parent.join(".git").exists());
    let is_private = |path: &Path| path.metadata().is_ok_and(|it| it.mode() & 0o1002 != 0o1002);
    folder.ancestors().take_while(move |parent| {
        *parent == folder || top.is_none_or(|top| parent.starts_with(top)) && is_private(parent)
    })
}

fn is_member(folder: &Path, root: &Path) -> Result<bool> {
    let Pyproject { tool, .. } = read(root, FILE)?;
    let is_in = |list| -> Result<bool> {
        let patterns = tool.get("uv").and_then(|uv| uv.get("workspace")?.get(list)?.as_array());
        let mut globs = OverrideBuilder::new(root);
        for pattern in patterns.into_iter().flatten().filter_map(toml::Value::as_str) {
            let glob = format!("/{}", pattern.trim_start_matches("./"));
            globs.add(&glob).with_context(|| format!("in {}", root.join(FILE).display()))?;
        }
        Ok(globs.build()?.matched(folder, true).is_whitelist())
    };
    Ok(is_in("members")? && !is_in("exclude")?)
}

impl LockedPackage {
    /// `direct` are the packages that the project names by a URL or a path.
    fn constraint(&self, is_forked: bool, direct: &[String], pip: &PipSettings) -> Result<String> {
        let name = &self.name;
        if let Some(source) = &self.source {
            // The project itself, or another in its workspace. No index may stand in for one.
            if source.contains_key("virtual") || source.contains_key("editable") {
                return Ok(format!("{name}<0\n"));
            }
            let registry = source.get("registry").and_then(toml::Value::as_str);
            ensure!(
                registry.is_some_and(|url| pip.is_own_index(url)),
                "{name} comes from another source, {EXPORT}"
            );
        }
        let is_named_so = || direct.contains(&package_name(name));
        ensure!(
            self.revision.is_none() && (self.path.is_none() || is_named_so()),
            "{name} comes from another source, {EXPORT}"
        );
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

pub fn read<T: DeserializeOwned + Default>(folder: &Path, name: &str) -> Result<T> {
    let path = folder.join(name);
    if !path.exists() {
        return Ok(T::default());
    }
    toml::from_str(&files::read(&path)?).with_context(|| format!("in {}", path.display()))
}
