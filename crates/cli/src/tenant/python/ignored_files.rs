//! Takes ignored files out of a package that was built from a folder. A build knows nothing of `.lanternfishignore`, and
//! most pack what git ignores too. It still sees those files, since it may need a README that nobody wants deployed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use ignore::WalkBuilder;

use super::installed::Installed;
use super::local_copies::{LocalCopies, is_build_base};
use crate::tenant::ignore_rules::{Rules, Verdict};

/// Returns the sources of what it took out, but for hidden files. What the build wrote after it `began` stays, as a file of
/// its version does. So does what is still the same in the folder that `build_altered` fills, after altering those sources.
pub fn remove(
    package: &Installed,
    project: &Path,
    stage: &Path,
    copies: &LocalCopies,
    began: SystemTime,
    build_altered: impl FnOnce(&Path, &[&Path]) -> Result<PathBuf>,
) -> Result<Vec<PathBuf>> {
    let Some(folder) = package.source.as_ref().filter(|_| package.is_from_folder) else {
        return Ok(Vec::new());
    };
    let folder = &folder.canonicalize()?;
    let top = if folder.starts_with(project) { project } else { folder };
    let (sources, mut ignored, mut is_any_left) = (files_by_name(folder), BTreeMap::new(), false);
    let mut judge = Judge { rules: [(top.into(), Rules::around(top)?.within(top)?)].into() };
    'files: for path in package.files()? {
        let (Some(name), Ok(bytes)) = (path.file_name(), fs::read(stage.join(&path))) else { continue };
        let shared =
            |source: &Path| source.iter().rev().zip(path.iter().rev()).take_while(|(a, b)| a == b).count();
        let mut same: Vec<_> = sources.get(name).into_iter().flatten().collect();
        same.retain(|source| fs::read(source).is_ok_and(|it| it == bytes));
        let rank = |source: &Path| (Reverse(shared(source)), source.iter().count());
        let best = same.iter().map(|source| rank(source)).min();
        for source in same.into_iter().filter(|source| Some(rank(source)) == best) {
            let modified = copies.built_from(source).metadata()?.modified()?;
            // `src` may be ignored just because its package is installed.
            let packed: Vec<_> =
                source.ancestors().take(shared(source)).take_while(|it| *it != top).collect();
            if !(began..=SystemTime::now()).contains(&modified) && judge.leaves_out(&packed)? {
                ignored.insert(path, source.as_path());
                continue 'files;
            }
        }
        // A script or a compiled module has no source of its name.
        is_any_left |= best.is_some();
    }
    let is_shown = |path: &PathBuf| !path.iter().any(|name| name.as_encoded_bytes().starts_with(b"."));
    if ignored.keys().any(is_shown)
        && let Ok(built) = build_altered(folder, &Vec::from_iter(ignored.values().copied()))
    {
        let before = ignored.len();
        ignored.retain(|path, _| fs::read(built.join(path)).ok() != fs::read(stage.join(path)).ok());
        is_any_left |= ignored.len() < before;
    }
    package.remove_files(|path| ignored.contains_key(path))?;
    ignored.retain(|path, _| is_shown(path));
    ensure!(
        is_any_left || ignored.is_empty(),
        "every file of the package {} is ignored. To ignore only its folder, give that folder's whole path, as in `/libs/`",
        package.name
    );
    Ok(ignored.into_values().map(|source| source.strip_prefix(project).unwrap_or(source).into()).collect())
}

fn files_by_name(folder: &Path) -> HashMap<OsString, Vec<PathBuf>> {
    let mut walk = WalkBuilder::new(folder);
    walk.standard_filters(false).follow_links(true).sort_by_file_name(Ord::cmp).filter_entry(|it| {
        ![".git", "node_modules"].iter().any(|name| it.file_name() == *name)
            && !it.path().join("pyvenv.cfg").exists()
            && !is_build_base(it.path())
    });
    let mut files = HashMap::<_, Vec<_>>::new();
    for entry in walk.build().flatten().filter(|entry| entry.path().is_file()) {
        files.entry(entry.file_name().into()).or_default().push(entry.into_path());
    }
    files
}

struct Judge {
    rules: HashMap<PathBuf, Rules>,
}

impl Judge {
    /// `places` are a file and some of the folders around it, innermost first.
    fn leaves_out(&mut self, places: &[&Path]) -> Result<bool> {
        for place in places {
            if self.rules_in(place.parent().unwrap_or(place))?.judge(place, place.is_dir())
                != Verdict::Deployed
            {
                let file = places[0];
                return Ok(!self.rules_in(file.parent().unwrap_or(file))?.includes_from(place, file, false));
            }
        }
        Ok(false)
    }

    fn rules_in(&mut self, folder: &Path) -> Result<&Rules> {
        if !self.rules.contains_key(folder) {
            let outer = folder.parent().map(|parent| self.rules_in(parent).cloned()).transpose()?;
            self.rules.insert(folder.into(), outer.unwrap_or_default().entering(folder)?);
        }
        Ok(&self.rules[folder])
    }
}
