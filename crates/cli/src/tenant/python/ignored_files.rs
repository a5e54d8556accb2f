//! Takes ignored files out of a package that was built from a folder. A build knows nothing of `.lanternfishignore`, and
//! most pack what git ignores too. It still sees those files, since it may need a README that nobody wants deployed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use ignore::WalkBuilder;

use super::installed::Installed;
use super::local_copies::{LocalCopies, is_build_base};
use crate::tenant::ignore_rules::{IGNORE_FILE, Rules, Verdict};
use crate::tenant::pack::SCRATCH_PREFIX;

/// Returns the sources of what it took out, but for hidden files. What the build wrote after it `began` stays, as a file of
/// its version does. So does what is still the same in the folder that `build_altered` fills, after altering those sources.
pub fn remove(
    package: &Installed,
    project: &Path,
    stage: &Path,
    copies: &LocalCopies,
    began: SystemTime,
    build_altered: impl Fn(&Path, &[&Path]) -> Result<PathBuf>,
) -> Result<Vec<PathBuf>> {
    let Some(folder) = package.source.as_ref().filter(|_| package.is_from_folder) else {
        return Ok(Vec::new());
    };
    let folder = &folder.canonicalize()?;
    let top = if folder.starts_with(project) { project } else { folder };
    let (sources, mut ignored, mut is_any_left) = (files_by_name(folder), BTreeMap::new(), false);
    let mut judge = Judge { rules: [(top.into(), Rules::around(top)?.within(top)?)].into() };
    let is_rewritten = |source: &Path| {
        anyhow::Ok((began..=SystemTime::now()).contains(&copies.built_from(source).metadata()?.modified()?))
    };
    'files: for path in package.files()? {
        let (Some(name), Ok(bytes)) = (path.file_name(), fs::read(stage.join(&path))) else { continue };
        let shared =
            |source: &Path| source.iter().rev().zip(path.iter().rev()).take_while(|(a, b)| a == b).count();
        let mut same: Vec<_> = sources.get(name).into_iter().flatten().collect();
        same.retain(|source| fs::read(source).is_ok_and(|it| it == bytes));
        let rank = |source: &Path| (Reverse(shared(source)), source.iter().count());
        let best = same.iter().map(|source| rank(source)).min();
        for source in same.into_iter().filter(|source| Some(rank(source)) == best) {
            // `src` may be ignored just because its package is installed.
            let packed: Vec<_> =
                source.ancestors().take(shared(source)).take_while(|it| *it != top).collect();
            if !is_rewritten(source)? && judge.leaves_out(&packed)? {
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
    let copied = copied_files(package, stage, (top, folder), &mut judge, is_rewritten)?;
    if !copied.is_empty() {
        // The bytes may be the same by chance. Then altering the ignored files changes nothing.
        let built = build_altered(folder, &Vec::from_iter(copied.values().flatten().map(PathBuf::as_path)));
        let is_copy = |path: &Path| {
            built.as_ref().ok().and_then(|it| fs::read(it.join(path)).ok()) != fs::read(stage.join(path)).ok()
        };
        if let Some((path, sources)) = copied.iter().find(|(path, _)| is_copy(path)) {
            let source = sources[0].strip_prefix(top).unwrap_or(&sources[0]).display();
            bail!(
                "the build of the package {} copies {source}, which is ignored, to {}. If it may be deployed, add the line `!{source}` to {}",
                package.name,
                path.display(),
                top.join(IGNORE_FILE).display()
            );
        }
    }
    ensure!(
        is_any_left || ignored.is_empty(),
        "every file of the package {} is ignored. To ignore only its folder, give that folder's whole path, as in `/libs/`",
        package.name
    );
    Ok(ignored.into_values().map(|source| source.strip_prefix(project).unwrap_or(source).into()).collect())
}

/// The package's files whose bytes only ignored files have, under any name, each with those files. `folder` is the package's, in `top`.
fn copied_files(
    package: &Installed,
    stage: &Path,
    (top, folder): (&Path, &Path),
    judge: &mut Judge,
    is_rewritten: impl Fn(&Path) -> Result<bool>,
) -> Result<BTreeMap<PathBuf, Vec<PathBuf>>> {
    let mut by_size = HashMap::<_, Vec<_>>::new();
    // Compilers keep their output in such folders.
    let is_cached = |file: &PathBuf| {
        file.ancestors().skip(1).take_while(|it| *it != top).any(|it| it.join("CACHEDIR.TAG").exists())
    };
    for file in files_in(top) {
        by_size.entry(file.metadata()?.len()).or_default().push(file);
    }
    let mut same = BTreeMap::new();
    // A folder may be ignored just because the package that it holds is installed.
    let mut holders = BTreeSet::from_iter(folder.ancestors());
    for path in package.files()? {
        let Ok(bytes) = fs::read(stage.join(&path)) else { continue };
        let mut sources: Vec<_> = by_size.get(&(bytes.len() as u64)).into_iter().flatten().collect();
        sources.retain(|source| fs::read(source).is_ok_and(|it| it == bytes) && !is_cached(source));
        let is_own = |source: &&&PathBuf| {
            source.ends_with(&path)
                || !bytes.is_empty() && path.ends_with("__init__.py") && source.ends_with("__init__.py")
        };
        holders.extend(sources.iter().filter(is_own).flat_map(|source| source.ancestors().skip(1)));
        if !bytes.trim_ascii().is_empty() {
            same.insert(path, sources);
        }
    }
    let mut copied = BTreeMap::new();
    'files: for (path, sources) in same {
        let mut ignored = Vec::new();
        for source in sources {
            if is_rewritten(source)? {
                continue;
            }
            let places: Vec<_> = source.ancestors().take_while(|it| !holders.contains(it)).collect();
            if !judge.leaves_out(&places)? {
                continue 'files;
            }
            ignored.push(source.clone());
        }
        copied.extend((!ignored.is_empty()).then_some((path, ignored)));
    }
    Ok(copied)
}

fn files_by_name(folder: &Path) -> HashMap<OsString, Vec<PathBuf>> {
    let mut files = HashMap::<_, Vec<_>>::new();
    for file in files_in(folder) {
        files.entry(file.file_name().unwrap_or_default().into()).or_default().push(file);
    }
    files
}

fn files_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let mut walk = WalkBuilder::new(folder);
    walk.standard_filters(false).follow_links(true).sort_by_file_name(Ord::cmp).filter_entry(|it| {
        ![".git", "node_modules"].iter().any(|name| it.file_name() == *name)
            && !it.path().join("pyvenv.cfg").exists()
            && !it.file_name().to_string_lossy().starts_with(SCRATCH_PREFIX)
            && !is_build_base(it.path())
    });
    walk.build().flatten().map(|entry| entry.into_path()).filter(|path| path.is_file())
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
