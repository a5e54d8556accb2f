//! Clean copies of the folders that a list names as packages. setuptools builds inside such a folder and never clears
//! `build/lib`, so a wheel that is built in place has every file that an earlier one had.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqwest::Url;

use super::pyproject::own_folders;
use super::requirements::{expand_variables, local_path, location_of};
use crate::tenant::pack::SCRATCH_PREFIX;

/// Each copy is at its original's path beneath `root`, so paths from one to another still hold.
pub struct LocalCopies {
    root: PathBuf,
    folders: BTreeSet<PathBuf>,
}

impl LocalCopies {
    pub fn new(root: PathBuf) -> Self {
        Self { root, folders: BTreeSet::new() }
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
                let link = self.copy_of(&entry.path());
                if link.symlink_metadata().is_err() {
                    symlink(entry.path(), link)?;
                }
            }
        }
        Ok(())
    }

    pub fn holds(&self, folder: &Path) -> bool {
        folder.starts_with(&self.root)
    }

    /// Makes a path or a message name the originals.
    pub fn to_originals(&self, text: &str) -> String {
        text.replace(&*self.root.to_string_lossy(), "")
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
    Some((location, project.join(path).canonicalize().ok().filter(|it| it.is_dir())?))
}

fn copy_sources(from: &Path, to: &Path, package: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    let entries = fs::read_dir(from)?.collect::<Result<Vec<_>, _>>()?;
    let is_build_base = from.ends_with("build")
        || entries.iter().any(|it| it.file_name().to_string_lossy().starts_with("bdist."));
    for entry in entries {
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
            symlink(source, copy)?;
        } else if kind.is_file() {
            fs::copy(source, copy)?;
        } else if kind.is_dir() && !is_output {
            copy_sources(&source, &copy, package)?;
        }
    }
    Ok(())
}
