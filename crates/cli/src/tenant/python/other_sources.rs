//! Packages that a project's settings for uv, Poetry, PDM, Rye or Hatch take from somewhere else than pip's index.
//! A stranger may have published the same names there, so they must not be looked up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Error, Result, anyhow, bail};
use ignore::WalkBuilder;
use toml::{Table, Value};

use super::copy_of;
use super::installed::{Installed, fields};
use super::pip_settings::PipSettings;
use super::pyproject::{FILE, Pyproject, own_folders, read};
use super::requirements::{local_path, location_of, name_of, package_name};
use crate::tenant::pack::output;

const TOOLS: [&str; 4] = ["uv", "poetry", "pdm", "rye"];

pub struct OtherSources<'a> {
    pip: &'a PipSettings,
    /// The file that names another index, from which any package may be meant to come.
    index: Option<PathBuf>,
    /// Each with the file that redirects it.
    packages: BTreeMap<String, PathBuf>,
    /// Those of them that are members of a uv workspace.
    members: BTreeSet<String>,
    /// The packages that the list names by a URL or a path.
    direct: BTreeSet<String>,
    visited: BTreeSet<String>,
    /// A uv that can download a package, and a folder for that.
    uv: Command,
    scratch: &'a Path,
}

impl<'a> OtherSources<'a> {
    pub fn new(pip: &'a PipSettings, uv: Command, scratch: &'a Path) -> Self {
        Self {
            pip,
            uv,
            scratch,
            index: None,
            packages: BTreeMap::new(),
            members: BTreeSet::new(),
            direct: BTreeSet::new(),
            visited: BTreeSet::new(),
        }
    }

    pub fn has_index(&self) -> bool {
        self.index.is_some()
    }

    /// Constraints that no release of a redirected package meets, so that uv fetches none.
    pub fn constraints(&self) -> String {
        let forbidden = self.packages.keys().filter(|name| !self.direct.contains(*name));
        forbidden.map(|name| format!("{name}<0\n")).collect()
    }

    /// The same for the tools of a build, which uv looks up on the index even if the list gives their location.
    pub fn build_constraints(&self) -> String {
        self.packages.keys().map(|name| format!("{name}<0\n")).collect()
    }

    /// Adds the cause to uv's error, if that is something that was withheld from it.
    pub fn explain(&self, error: Error, has_hashes: bool) -> Error {
        let said = format!("{error:#}");
        let named = self
            .packages
            .iter()
            .find(|(name, _)| {
                if self.direct.contains(*name) {
                    said.contains(&format!("{name}<0"))
                } else {
                    said.contains(name.as_str())
                }
            })
            .map(|(_, file)| file);
        // uv would tell of our constraint as if the project had it.
        let withheld = withheld_package(&said);
        let file = withheld.and_then(|name| self.packages.get(name)).or(named).or(self.index.as_ref());
        match (withheld, file) {
            (Some(name), _) if self.members.contains(name) || !self.packages.contains_key(name) => anyhow!(
                "{name} is a package of the workspace, and `deploy` does not find those by name. List the project's dependencies in \
                 requirements.txt, with the path to that package's folder in place of its name"
            ),
            (Some(name), Some(file)) => {
                anyhow!("{name} was not looked up on the index").context(refusal(file, has_hashes))
            }
            (_, Some(file)) => error.context(refusal(file, has_hashes)),
            (_, None) => error,
        }
    }

    /// Covers the settings of folders that only another package named, which are known once uv has run.
    pub fn check(mut self, installed: &[Installed]) -> Result<()> {
        for source in installed.iter().filter_map(|package| package.source.as_ref()).filter(|it| it.is_dir())
        {
            self.add_project(source)?;
        }
        for package in installed.iter().filter(|package| !package.is_direct) {
            if let Some(file) = self.packages.get(&package.name).or(self.index.as_ref()) {
                bail!(refusal(file, false));
            }
        }
        Ok(())
    }

    pub fn add_project(&mut self, folder: &Path) -> Result<()> {
        let folder = &folder.canonicalize()?;
        for parent in own_folders(folder) {
            let tools: &[&str] = if parent == folder { &TOOLS } else { &["uv"] };
            self.add_pyproject(&read(parent, FILE)?, tools, &parent.join(FILE));
            self.add_settings(&read(parent, "uv.toml")?, &parent.join("uv.toml"));
            if read::<Table>(parent, "pdm.toml")?.contains_key("pypi") {
                self.index = Some(parent.join("pdm.toml"));
            }
        }
        Ok(())
    }

    /// Adds the settings of a package that a line of the list names by a URL or a path.
    pub fn add_direct(&mut self, line: &str, folder: &Path) -> Result<()> {
        let location = location_of(line);
        let in_location = || {
            let last = location.trim_end_matches('/').rsplit(['/', '=']).next().unwrap_or_default();
            if last.ends_with(".whl") { last.split('-').next().unwrap_or(last) } else { last }
        };
        self.direct.insert(package_name(name_of(line).unwrap_or_else(in_location)));
        let path = local_path(location).and_then(|path| folder.join(path).canonicalize().ok());
        if !self.visited.insert(line.into()) {
            return Ok(());
        }
        let needs = match path
            .filter(|path| path.is_dir() && !location.starts_with("git+") && !location.contains('#'))
        {
            Some(path) => {
                self.add_project(&path)?;
                self.add_name(read(&path, FILE)?)
            }
            None => self.add_download(line, location)?,
        };
        let mut direct =
            needs.iter().filter_map(|need| need.split(';').next()).filter(|need| need.contains('@'));
        direct.try_for_each(|need| self.add_direct(need.trim(), folder))
    }

    /// Has uv unpack an archive or check out a repository, with no index from which a tool could come. Returns what the
    /// package depends on.
    fn add_download(&mut self, line: &str, location: &str) -> Result<Vec<String>> {
        let scratch = tempfile::tempdir_in(self.scratch)?;
        let (list, cache) = (scratch.path().join("list.txt"), scratch.path().join("cache"));
        fs::write(&list, line)?;
        let (address, fragment) = location.split_once('#').unwrap_or((location, ""));
        let address = address.split(['?', '[']).next().unwrap_or_default();
        let is_wheel = address.ends_with(".whl");
        let mut uv = copy_of(&self.uv);
        uv.env_remove("UV_NO_CACHE").args(["--no-index", "--no-deps", "--no-sources"]);
        uv.args((!is_wheel).then_some("--dry-run")).arg("--cache-dir").arg(&cache).arg("-r").arg(list);
        // It fails if the package needs a tool, and by then it has the source. The real install reports any other failure.
        _ = output(&mut uv);

        let subdirectory = fragment.split('&').find_map(|part| part.strip_prefix("subdirectory="));
        let wanted =
            if is_wheel { "METADATA".into() } else { Path::new(subdirectory.unwrap_or_default()).join(FILE) };
        let entries = WalkBuilder::new(&cache).standard_filters(false).build().flatten();
        let Some(file) = entries.filter(|it| it.path().ends_with(&wanted)).min_by_key(|it| it.depth()) else {
            return Ok(Vec::new());
        };
        if is_wheel {
            return fields(file.path(), "Requires-Dist");
        }
        // The rest of a URL may hold a password.
        let name = address.trim_end_matches('/').rsplit('/').next().unwrap_or_default();
        let settings =
            read(&file.path().with_file_name(""), FILE).with_context(|| format!("reading {name}"))?;
        self.add_pyproject(&settings, &TOOLS, Path::new(name));
        Ok(self.add_name(settings))
    }

    /// Notes the name of a package that was given by its location. Returns what it depends on.
    fn add_name(&mut self, settings: Pyproject) -> Vec<String> {
        self.direct.extend(settings.name().map(package_name));
        settings.into_dependencies()
    }

    pub fn add_users_settings(&mut self) -> Result<()> {
        for name in ["UV_INDEX", "UV_DEFAULT_INDEX", "UV_INDEX_URL", "UV_EXTRA_INDEX_URL", "UV_FIND_LINKS"] {
            if env::var(name).is_ok_and(|url| !url.is_empty() && !self.pip.is_own_index(&url)) {
                self.index = Some(name.into());
            }
        }
        let own = env::var_os("XDG_CONFIG_HOME")
            .map(PathBuf::from)
            .or_else(|| Some(env::home_dir()?.join(".config")));
        for folder in own.into_iter().chain(["/etc".into()]) {
            self.add_settings(&read(&folder, "uv/uv.toml")?, &folder.join("uv/uv.toml"));
        }
        Ok(())
    }

    fn add_pyproject(&mut self, Pyproject { tool, .. }: &Pyproject, tools: &[&str], file: &Path) {
        if tool.get("hatch").is_some_and(|hatch| hatch.to_string().contains("_INDEX")) {
            self.index = Some(file.into());
        }
        for settings in tools.iter().filter_map(|name| tool.get(*name)?.as_table()) {
            self.add_settings(settings, file);
        }
    }

    fn add_settings(&mut self, settings: &Table, file: &Path) {
        for (key, value) in settings {
            let is_elsewhere = |index: &Value| {
                index.get("url").unwrap_or(index).as_str().is_some_and(|url| !self.pip.is_own_index(url))
            };
            match (key.as_str(), value.as_table()) {
                ("pip", Some(pip)) => self.add_settings(pip, file),
                ("sources" | "dependencies", Some(packages)) => {
                    let redirected = packages.iter().filter(|(_, it)| key == "sources" || has_location(it));
                    self.packages.extend(redirected.map(|(name, _)| (package_name(name), file.into())));
                    let members = packages.iter().filter(|(_, source)| source.get("workspace").is_some());
                    self.members.extend(members.map(|(name, _)| package_name(name)));
                }
                _ if is_source(key) && one_or_many(value).iter().any(is_elsewhere) => {
                    self.index = Some(file.into())
                }
                _ => {}
            }
        }
    }
}

/// The package in uv's complaint about a constraint `NAME<0`.
fn withheld_package(said: &str) -> Option<&str> {
    let words =
        said.split_whitespace().map(|word| word.trim_end_matches([',', '.', '`']).trim_start_matches('`'));
    words.filter_map(|word| word.strip_suffix("<0")).find(|name| package_name(name) == *name)
}

fn refusal(file: &Path, has_hashes: bool) -> String {
    let remedy = match has_hashes {
        true => "name your index in requirements.txt",
        false => "export the dependencies to requirements.txt, with their index or hashes",
    };
    format!("{} names other sources of packages; {remedy}", file.display())
}

fn is_source(key: &str) -> bool {
    key != "index-strategy"
        && !key.starts_with("no-")
        && ["index", "source", "find-links"].iter().any(|word| key.contains(word))
}

fn has_location(package: &Value) -> bool {
    one_or_many(package)
        .iter()
        .any(|it| ["path", "file", "git", "url", "source"].iter().any(|key| it.get(key).is_some()))
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}
