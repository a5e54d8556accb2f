//! Runtime images: the pinned root file systems in which functions run. `docs/runtimes.md` describes them.
//!
//! A built-in image is assembled from the packages in `runtimes/images/`, and kept in a cache that every cluster on
//! the machine shares. All calls here block.

mod added;
mod archive;
mod build;
mod cache;
pub mod container;
mod download;
mod java;
mod python_tools;
mod recipe;
mod system;
mod tree;

use std::path::{Path, PathBuf};
use std::process::Command;

pub use added::{AddedImages, flatten};
use anyhow::{Context, Result, ensure};
pub use cache::{built_in, export, find, is_available_offline, prepare, progress};
pub use python_tools::{export_uv, pip, python_release, uv};
pub use tree::{BUNDLED_CA_CERTIFICATES, LANGUAGE_COMMANDS, MACHINE_FILES_DIR, MACHINE_FILES_LINK};

/// Where AWS's images, Docker's and Debian's keep their programs.
pub const PROGRAM_DIRS: [&str; 3] = ["/var/lang/bin", "/usr/local/bin", "/usr/bin"];
const LIBRARY_DIRS: [&str; 5] = [
    "/var/lang/lib",
    "/usr/lib/x86_64-linux-gnu",
    "/usr/lib/aarch64-linux-gnu",
    "/usr/local/lib",
    "/usr/lib64",
];
const DYNAMIC_LOADERS: [&str; 2] = ["/lib64/ld-linux-x86-64.so.2", "/lib/ld-linux-aarch64.so.1"];

/// An unpacked image. Nothing in its folder ever changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Image {
    root: PathBuf,
}

impl Image {
    /// One that has been unpacked in this folder.
    pub fn at(root: &Path) -> Self {
        Self { root: root.into() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where a path of the image is on this machine, if it exists. Links are followed as they are in a sandbox.
    pub fn locate(&self, path: impl AsRef<Path>) -> Option<PathBuf> {
        tree::resolve(&self.root, path.as_ref()).ok().filter(|path| path.exists())
    }

    /// The path that a program has in a sandbox.
    pub fn find_program(&self, name: &str) -> Result<PathBuf> {
        let mut paths = PROGRAM_DIRS.iter().map(|dir| Path::new(dir).join(name));
        paths.find(|path| self.locate(path).is_some()).with_context(|| format!("the image has no {name}"))
    }

    /// The folders of shared libraries that it has, in the order in which to search them.
    pub fn library_dirs(&self) -> impl Iterator<Item = &'static str> {
        LIBRARY_DIRS.into_iter().filter(|dir| self.locate(dir).is_some())
    }

    /// Runs one of the image's programs outside any sandbox, with the image's own libraries. It is only for built-in images.
    pub fn command(&self, name: &str) -> Result<Command> {
        let loader = DYNAMIC_LOADERS.iter().find_map(|path| self.locate(path));
        let libraries = std::env::join_paths(self.library_dirs().filter_map(|dir| self.locate(dir)))?;
        let mut command = Command::new(loader.context("the image must use glibc")?);
        command.args(["--inhibit-cache", "--library-path"]).arg(libraries);
        command.args(self.locate(self.find_program(name)?));
        Ok(command)
    }
}

/// Returns what the program printed. If it fails, the error has the end of that.
pub fn run(command: &mut Command) -> Result<String> {
    const MAX_LINES: usize = 10;
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("running {program}; is it installed?"))?;
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    let complaints = format!("{printed}{}", String::from_utf8_lossy(&output.stderr));
    let lines: Vec<_> = complaints.lines().collect();
    let last_lines = lines[lines.len().saturating_sub(MAX_LINES)..].join("\n");
    ensure!(output.status.success(), "{program} failed ({}):\n{last_lines}", output.status);
    Ok(printed)
}
