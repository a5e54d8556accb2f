//! Clean copies of the folders that a list names as packages. setuptools builds inside such a folder and never clears
//! `build/lib`, so a wheel that is built in place has every file that an earlier one had.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use reqwest::Url;

use super::pyproject::{self, Pyproject, own_folders};
use super::requirements::{expand_variables, local_path, location_of};
use crate::tenant::pack::{SCRATCH_PREFIX, run};

/// These keep nothing between builds, so they build in place. Hatch's choice of files also depends on the folder's path.
const STATELESS_BACKENDS: [&str; 5] = ["flit_core.", "hatchling.", "pdm.backend", "poetry.core.", "uv_build"];

/// Each copy is at its original's path beneath `root`, so paths from one to another still hold.
pub struct LocalCopies {
    root: PathBuf,
    folders: BTreeSet<PathBuf>,
}

impl LocalCopies {
    pub fn new(root: PathBuf) -> Self {
        Self { root, folders: BTreeSet::new() }
    }

    pub fn clear(&mut self) -> Result<()> {
        self.folders.clear();
        Ok(fs::create_dir_all(&self.root).and_then(|()| fs::remove_dir_all(&self.root))?)
    }

    /// Adds the folders that a list of requirements names, and returns the list with the copies in their place.
    pub fn redirect(&mut self, list: &str, project: &Path) -> Result<String> {
        let mut lines = Vec::new();
        for line in list.lines() {
            lines.push(match named_folder(line, project) {
                Some((location, folder)) => {
                    let (before, after) = line.split_at(location.as_ptr().addr() - line.as_ptr().addr());
                    let after = after[location.len()..].replacen(';', " ;", 1);
                    format!("{before}{}{after}", self.add(folder)?)
                }
                None => line.into(),
            });
        }
        Ok(lines.join("\n"))
    }

    /// Returns where its copy will be.
    pub fn add(&mut self, folder: PathBuf) -> Result<Url> {
        let copy = self.copy_of(&folder);
        self.folders.insert(folder);
        Url::from_file_path(copy).ok().context("the path is not absolute")
    }

    /// Links stand in for what lies around the folders, since a build may read `../README.md` or ask git for a version.
    pub fn make(&self) -> Result<()> {
        let folders = &self.folders;
        for folder in folders.iter().filter(|folder| !self.copy_of(folder).exists()) {
            copy_sources(folder, &self.copy_of(folder), folder)
                .with_context(|| format!("copying {}", folder.display()))?;
        }
        for parent in folders.iter().flat_map(|folder| own_folders(folder).skip(1)) {
            let is_copied = folders.iter().any(|folder| parent.starts_with(folder));
            for entry in fs::read_dir(parent).into_iter().flatten().flatten().filter(|_| !is_copied) {
                let (original, copy) = (entry.path(), self.copy_of(&entry.path()));
                if copy.symlink_metadata().is_err() && !is_build_base(&original) {
                    link(&original, &copy)?;
                }
            }
        }
        Ok(())
    }

    /// Fails for a file that the copy has only by a link to its folder, as that is the original.
    pub fn add_line(&self, original: &Path) -> Result<()> {
        let copy = self.copy_of(original);
        ensure!(self.holds(&copy.with_file_name("").canonicalize()?), "{} has no copy", original.display());
        let (bytes, permissions) = (fs::read(&copy)?, copy.metadata()?.permissions());
        // It may be a link itself.
        fs::remove_file(&copy)?;
        fs::write(&copy, [&bytes, &b"\n"[..]].concat())?;
        Ok(fs::set_permissions(copy, permissions)?)
    }

    pub fn holds(&self, folder: &Path) -> bool {
        folder.starts_with(&self.root)
    }

    /// Makes a path or a message name the originals.
    pub fn to_originals(&self, text: &str) -> String {
        text.replace(&*self.root.to_string_lossy(), "")
    }

    /// The file's copy, if the build had one.
    pub fn built_from(&self, original: &Path) -> PathBuf {
        Some(self.copy_of(original)).filter(|copy| copy.exists()).unwrap_or_else(|| original.into())
    }

    fn copy_of(&self, original: &Path) -> PathBuf {
        self.root.join(original.strip_prefix("/").unwrap_or(original))
    }
}

/// The part of a requirement that names a folder, and that folder.
fn named_folder<'a>(line: &'a str, project: &Path) -> Option<(&'a str, PathBuf)> {
    let requirement = line.split(';').next()?.split(" --").next()?;
    let location = location_of(requirement).split(['[', '#']).next()?.trim();
    let expanded = expand_variables(location);
    let is_path = (expanded.contains('/') || expanded.starts_with('.')) && !expanded.starts_with("git+");
    let path = local_path(&expanded).filter(|_| is_path && !line.starts_with('-'))?;
    Some((location, project.join(path).canonicalize().ok().filter(|it| it.is_dir() && needs_copy(it))?))
}

pub fn needs_copy(folder: &Path) -> bool {
    let settings: Pyproject = pyproject::read(folder, pyproject::FILE).unwrap_or_default();
    !settings.build_backend().is_some_and(|name| STATELESS_BACKENDS.iter().any(|it| name.starts_with(it)))
}

/// Whether setuptools has built a wheel in it.
pub fn is_build_base(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|it| it.file_name().to_string_lossy().starts_with("bdist.") && it.path().is_dir())
}

/// A submodule's `.git` is a file that holds only for its own folder. The copy gets what a linked work tree has.
fn link(original: &Path, copy: &Path) -> Result<()> {
    if !original.ends_with(".git") || !original.is_file() {
        return Ok(symlink(original, copy)?);
    }
    let ask = |flag| {
        let mut git = Command::new("git");
        run(git.args(["rev-parse", "--path-format=absolute", flag]).current_dir(original.with_file_name("")))
    };
    fs::create_dir(copy)?;
    fs::write(copy.join("commondir"), ask("--git-common-dir")?)?;
    let own = PathBuf::from(ask("--git-dir")?.trim_end());
    Ok(["HEAD", "index"].iter().try_for_each(|name| fs::copy(own.join(name), copy.join(name)).map(drop))?)
}

fn copy_sources(from: &Path, to: &Path, package: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    let is_build_base =
        is_build_base(from) || from == package.join("build") && !from.join("__init__.py").exists();
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (name, source, kind) = (entry.file_name(), entry.path(), entry.file_type()?);
        let (copy, name) = (to.join(&name), name.to_string_lossy());
        let is_output = is_build_base && ["lib", "bdist", "temp"].contains(&name.split('.').next().unwrap_or_default())
            // That of an unpacked source distribution lists its data files.
            || name.ends_with(".egg-info") && !package.join("PKG-INFO").exists()
            || name == "__pycache__"
            || name.starts_with(SCRATCH_PREFIX)
            || ["pyvenv.cfg", "CACHEDIR.TAG"].iter().any(|mark| source.join(mark).exists());
        if kind.is_symlink() {
            let outside = source.canonicalize().ok().filter(|target| !target.starts_with(package));
            symlink(outside.map_or_else(|| fs::read_link(&source), Ok)?, copy)?;
        } else if [".git", "node_modules"].contains(&&*name) {
            link(&source, &copy)?;
        } else if kind.is_file() {
            fs::copy(source, &copy)?;
            // So that what the build writes can be told from what it was given.
            fs::File::open(copy)?.set_modified(SystemTime::now() - Duration::from_hours(1))?;
        } else if kind.is_dir() && !is_output {
            copy_sources(&source, &copy, package)?;
        }
    }
    Ok(())
}
