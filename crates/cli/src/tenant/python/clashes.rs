//! Refuses a project whose own files would run in place of a package's, as the leftovers of `pip install -t .` do.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use package::Package;

use super::requirements::package_name;
use crate::tenant::ignore_rules::IGNORE_FILE;

pub fn check_no_clash(own: &Package, packages: &Package) -> Result<()> {
    let files: BTreeMap<_, _> = packages.files().map(|file| (file.path(), file)).collect();
    let modules: BTreeSet<_> = files.keys().filter_map(|path| module_of(path)).collect();
    let releases: BTreeMap<_, _> = files.keys().filter_map(|path| release_of(path)).collect();
    for file in own.files() {
        let path = file.path();
        let is_other_module = module_of(path).is_some_and(|module| modules.contains(&module))
            && !files.get(path).is_some_and(|theirs| own.has_same(file, packages, theirs));
        let is_other_release = release_of(path)
            .is_some_and(|(name, version)| releases.get(&name).is_some_and(|wanted| *wanted != version));
        ensure!(
            !is_other_module && !is_other_release,
            "the project's {} clashes with one of its packages, and may be out of date. Delete the project's copy of \
             that package, or list it in {IGNORE_FILE}",
            path.display()
        );
    }
    Ok(())
}

/// The module that a source file defines. The scripts in `bin` are none, and name the Python that installed them.
fn module_of(path: &Path) -> Option<PathBuf> {
    let is_module = path.extension()? == "py" && !path.starts_with("bin");
    let module = if path.ends_with("__init__.py") { path.parent()?.into() } else { path.with_extension("") };
    is_module.then_some(module)
}

/// The name and version of the package whose metadata the file is part of.
fn release_of(path: &Path) -> Option<(String, &str)> {
    let (name, version) = path.iter().next()?.to_str()?.strip_suffix(".dist-info")?.rsplit_once('-')?;
    Some((package_name(name), version))
}
