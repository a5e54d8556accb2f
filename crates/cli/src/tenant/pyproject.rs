//! A Python project's dependencies, if it lists them in `pyproject.toml`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use ignore::overrides::OverrideBuilder;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::files;

pub const FILE: &str = "pyproject.toml";
/// All list every package with its `name` and `version`.
const LOCK_FILES: [&str; 3] = ["uv.lock", "poetry.lock", "pdm.lock"];
const EXPORT: &str =
    "which pip can't read; export the dependencies to requirements.txt, with their index or hashes";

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
    /// Poetry's and PDM's: one expression, or one for each group.
    #[serde(alias = "marker")]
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
    if let Some(file) = find_other_sources(folder, names_sources)? {
        bail!("{} names other sources of packages, {EXPORT}", file.display());
    }
    let has_lock = |parent: &&Path| LOCK_FILES.iter().any(|file| parent.join(file).exists());
    let lock_folder =
        own_folders(folder).filter(has_lock).find(|parent| *parent == folder || is_member(folder, parent));
    // A lock says where each package came from.
    ensure!(
        lock_folder.is_some() || !user_names_sources()?,
        "uv's settings name other sources of packages, {EXPORT}"
    );
    let mut constraints = String::new();
    for file in LOCK_FILES {
        let packages = read::<Lock>(lock_folder.unwrap_or(folder), file)?.package;
        for package in &packages {
            let is_forked =
                packages.iter().any(|other| other.name == package.name && other.version != package.version);
            let line = package.constraint(is_forked).with_context(|| format!("in {file}"))?;
            // pip obeys options in this file too.
            let is_plain = !line.trim_end().contains(char::is_control)
                && !line.split_whitespace().any(|it| it.starts_with('-'));
            ensure!(is_plain, "{file} has a malformed package: {line:?}");
            constraints += &line;
        }
    }
    Ok(Some(Dependencies { requirements: project.dependencies.join("\n"), constraints }))
}

/// Fails if the list has left out where the packages that it names come from.
pub fn check_exported(folder: &Path) -> Result<()> {
    let Some(lines) = unsourced_requirements(folder, is_source_or_hash)? else { return Ok(()) };
    // Those that pip looks for on its index, and not at a URL or a path.
    let is_name = |line: &&String| line.starts_with(char::is_alphanumeric) && !line.contains('/');
    let wanted: Vec<_> = lines.iter().filter(is_name).map(|line| package_name(line)).collect();
    // To build a folder or an archive, pip runs tools from its index.
    if wanted.is_empty() && lines.iter().all(|line| line.ends_with(".whl")) {
        return Ok(());
    }
    check_not_redirected(folder, &wanted)
}

/// Whether the project says where every package comes from. Hashes are not enough for tools, since pip checks none of theirs.
pub fn names_index(folder: &Path) -> Result<bool> {
    Ok(folder.join("requirements.txt").exists()
        && unsourced_requirements(folder, is_source_option)?.is_none())
}

/// Fails if pip would build the package in `source` with `tools` that should come from elsewhere.
pub fn check_build(folder: &Path, source: &Path, tools: &[String]) -> Result<()> {
    // Another pip would build that, without asking.
    if let Some(tool) = tools.iter().find(|tool| tool.contains('/') && !tool.contains(".whl")) {
        bail!("its tool {tool} has to be built too, with tools that can't be checked");
    }
    let wanted: Vec<_> = tools.iter().map(|tool| package_name(tool)).collect();
    for project in [source, folder] {
        if let Some(file) = find_other_sources(&project.canonicalize()?, |it| redirects(it, &wanted))? {
            bail!("{} names other sources of packages; name your index in requirements.txt", file.display());
        }
    }
    Ok(())
}

/// Checks all that pip says it has installed, which includes what the listed packages depend on. It takes only
/// wheels from its index, so none of their code has run.
pub fn check_installed(folder: &Path, report: &Path) -> Result<()> {
    if folder.join("requirements.txt").exists()
        && unsourced_requirements(folder, is_source_or_hash)?.is_none()
    {
        return Ok(());
    }
    if !report.exists() {
        let Some(file) = find_other_sources(&folder.canonicalize()?, names_sources)? else { return Ok(()) };
        bail!(
            "{} names other sources of packages, and only pip 22.2 or later can be checked",
            file.display()
        );
    }
    let report = files::read_json::<serde_json::Value>(report)?;
    let (mut wanted, mut projects) = (vec![], vec![folder.to_owned()]);
    for package in report["install"].as_array().context("pip's report lists no packages")? {
        let url = package["download_info"]["url"].as_str().unwrap_or_default();
        if package["is_direct"] != true {
            wanted.extend(package["metadata"]["name"].as_str().map(package_name));
        } else if let Some(path) = url.strip_prefix("file://") {
            projects.push(percent_decode_str(path).decode_utf8_lossy().as_ref().into());
        }
    }
    projects.retain(|project| project.is_dir() && !wanted.is_empty());
    projects.iter().try_for_each(|project| check_not_redirected(project, &wanted))
}

fn check_not_redirected(folder: &Path, wanted: &[String]) -> Result<()> {
    match find_other_sources(&folder.canonicalize()?, |settings| redirects(settings, wanted))? {
        Some(file) => bail!(
            "{} names other sources of packages; export the dependencies with their index or hashes",
            file.display()
        ),
        None => Ok(()),
    }
}

fn is_source_option(word: &str) -> bool {
    ["-i", "-f", "--index-url", "--extra-index-url", "--no-index", "--find-links"]
        .iter()
        .any(|it| word.starts_with(it))
}

/// Once it has one hash, pip demands one of every package.
fn is_source_or_hash(word: &str) -> bool {
    is_source_option(word) || word.starts_with("--hash")
}

/// The requirements in `requirements.txt` and in the files that it includes. `None` if an option there says where their
/// packages come from.
fn unsourced_requirements(folder: &Path, says_where: fn(&str) -> bool) -> Result<Option<Vec<String>>> {
    let (mut lists, mut lines) = (vec![folder.join("requirements.txt").canonicalize()?], vec![]);
    let mut next = 0;
    while let Some(list) = lists.get(next).cloned() {
        next += 1;
        for line in String::from_utf8_lossy(&fs::read(&list)?).lines() {
            let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
            if words.iter().any(|word| says_where(word)) {
                return Ok(None);
            }
            let line = words.join(" ");
            let included = line.strip_prefix("--requirement").or(line.strip_prefix("-r"));
            let included = included.map(|name| list.with_file_name(name.trim_matches([' ', '=', '"', '\''])));
            match included.and_then(|path| path.canonicalize().ok()) {
                Some(path) if lists.contains(&path) => {}
                Some(path) => lists.push(path),
                None => lines
                    .extend(line.split(';').next().filter(|it| !it.is_empty()).map(|it| it.trim().into())),
            }
        }
    }
    Ok(Some(lines))
}

/// Whether a tool's settings would take any of these packages from elsewhere than pip does.
fn redirects(settings: &toml::Table, wanted: &[String]) -> bool {
    let is_wanted = |name: &str| wanted.contains(&package_name(name));
    let is_elsewhere =
        |index: &toml::Value| index.get("url").unwrap_or(index).as_str().is_some_and(|url| !is_pips(url));
    settings.iter().any(|(key, value)| match (key.as_str(), value.as_table()) {
        ("pip", Some(pip)) => redirects(pip, wanted),
        ("sources", Some(packages)) => packages.keys().any(|name| is_wanted(name)),
        ("dependencies", Some(packages)) => {
            packages.iter().any(|(name, it)| is_wanted(name) && has_location(it))
        }
        ("index-strategy", _) => false,
        _ => is_source(key) && one_or_many(value).iter().any(is_elsewhere),
    })
}

fn package_name(requirement: &str) -> String {
    let name = requirement.chars().take_while(|it| it.is_alphanumeric() || "-_.".contains(*it));
    name.filter(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase()).collect()
}

/// The folder and those above it, as far as its repository goes and they have its owner. Anybody can write in `/tmp`.
fn own_folders(folder: &Path) -> impl Iterator<Item = &Path> {
    let top = folder.ancestors().find(|parent| parent.join(".git").exists());
    let owner = |path: &Path| path.metadata().ok().map(|it| it.uid());
    let is_private = |path: &Path| path.metadata().is_ok_and(|it| it.mode() & 0o1002 != 0o1002);
    folder.ancestors().take_while(move |parent| {
        *parent == folder
            || top.is_none_or(|top| parent.starts_with(top))
                && owner(parent) == owner(folder)
                && is_private(parent)
    })
}

fn is_member(folder: &Path, root: &Path) -> bool {
    let Pyproject { tool, .. } = read(root, FILE).unwrap_or_default();
    let is_in = |list| {
        let patterns = tool.get("uv")?.get("workspace")?.get(list)?.as_array()?;
        let mut globs = OverrideBuilder::new(root);
        for pattern in patterns {
            globs.add(&format!("/{}", pattern.as_str()?.trim_start_matches("./"))).ok()?;
        }
        Some(globs.build().ok()?.matched(folder, true).is_whitelist())
    };
    is_in("members") == Some(true) && is_in("exclude") != Some(true)
}

/// pip would look for a package from another source on its own index, where a stranger may have published the same name.
fn find_other_sources(
    folder: &Path,
    names_sources: impl Fn(&toml::Table) -> bool,
) -> Result<Option<PathBuf>> {
    for parent in own_folders(folder) {
        let Pyproject { tool, .. } = read(parent, FILE)?;
        let tools: &[&str] = if parent == folder { &["uv", "poetry", "pdm", "rye"] } else { &["uv"] };
        let in_hatch = tool.get("hatch").is_some_and(|hatch| hatch.to_string().contains("_INDEX"));
        let found = [
            (FILE, in_hatch || tools.iter().filter_map(|it| tool.get(*it)?.as_table()).any(&names_sources)),
            ("uv.toml", names_sources(&read(parent, "uv.toml")?)),
            ("pdm.toml", read::<toml::Table>(parent, "pdm.toml")?.contains_key("pypi")),
        ];
        if let Some((file, _)) = found.iter().find(|(_, names_sources)| *names_sources) {
            return Ok(Some(parent.join(file)));
        }
    }
    Ok(None)
}

fn user_names_sources() -> Result<bool> {
    let variables = ["UV_INDEX", "UV_DEFAULT_INDEX", "UV_INDEX_URL", "UV_EXTRA_INDEX_URL", "UV_FIND_LINKS"];
    let in_variable = variables.iter().any(|name| env::var(name).is_ok_and(|index| !is_pips(&index)));
    let settings =
        env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".config")));
    let in_file = |folder: PathBuf| read(&folder, "uv/uv.toml").map(|it| names_sources(&it));
    Ok(in_variable || in_file("/etc".into())? || settings.map_or(Ok(false), in_file)?)
}

fn is_pips(index: &str) -> bool {
    let pips = env::var("PIP_INDEX_URL").unwrap_or_default();
    let index = index.trim_end_matches('/');
    index == pips.trim_end_matches('/') || Some(index) == DEFAULT_INDEX.as_deref()
}

/// The one that pip uses when nothing is configured. If pip can't say, a project that names an index is refused.
static DEFAULT_INDEX: LazyLock<Option<String>> = LazyLock::new(|| {
    let mut pip = Command::new("python3");
    // In the project's folder, a `pip.py` of its own would be run.
    pip.args(["-m", "pip", "--isolated", "install", "--help"]).current_dir("/");
    let help = pip.env("PIP_CONFIG_FILE", "/dev/null").env("COLUMNS", "400").output().ok()?.stdout;
    let help = String::from_utf8_lossy(&help);
    Some(help.split_once("Package Index (default ")?.1.split_once(')')?.0.to_owned())
});

/// Whether a tool's settings say where any package comes from.
fn names_sources(settings: &toml::Table) -> bool {
    settings.iter().any(|(key, value)| match (key.as_str(), value.as_table()) {
        ("pip", Some(pip)) => names_sources(pip),
        ("dependencies", Some(packages)) => packages.values().any(has_location),
        _ => is_source(key),
    })
}

fn is_source(key: &str) -> bool {
    ["index", "source", "find-links"].iter().any(|word| key.contains(word))
}

fn has_location(package: &toml::Value) -> bool {
    one_or_many(package)
        .iter()
        .any(|it| ["path", "file", "git", "url", "source"].iter().any(|key| it.get(key).is_some()))
}

fn one_or_many(value: &toml::Value) -> &[toml::Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

impl LockedPackage {
    fn constraint(&self, is_forked: bool) -> Result<String> {
        let name = &self.name;
        if let Some(source) = &self.source {
            // The project itself, or another in its workspace. No index may stand in for one.
            if source.contains_key("virtual") || source.contains_key("editable") {
                return Ok(format!("{name}<0\n"));
            }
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
