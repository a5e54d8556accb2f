//! Takes ignored files out of a package that was built from a folder. A build knows nothing of `.lanternfishignore`, and
//! most pack what git ignores too. It still sees those files, since it may need a README that nobody wants deployed.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use ignore::WalkBuilder;

use super::installed::Installed;
use super::local_copies::LocalCopies;
use crate::tenant::ignore_rules::{Rules, Verdict};

/// Returns the sources that only git ignores. What the build wrote after it `began` stays, as a file of its version does.
pub fn remove(
    package: &Installed,
    project: &Path,
    stage: &Path,
    copies: &LocalCopies,
    began: SystemTime,
) -> Result<Vec<PathBuf>> {
    let Some(folder) = package.source.as_ref().filter(|_| package.is_from_folder) else {
        return Ok(Vec::new());
    };
    let folder = &folder.canonicalize()?;
    let top = if folder.starts_with(project) { project } else { folder };
    let (sources, mut ignored_by_git) = (files_by_name(folder), Vec::new());
    let mut judge = Judge { rules: [(top.into(), Rules::around(top)?.within(top)?)].into() };
    package.retain_files(|path| {
        let (Some(name), Ok(bytes)) = (path.file_name(), fs::read(stage.join(path))) else { return Ok(true) };
        let shared =
            |source: &Path| source.iter().rev().zip(path.iter().rev()).take_while(|(a, b)| a == b).count();
        let same =
            sources.get(name).into_iter().flatten().filter(|it| fs::read(it).is_ok_and(|it| it == bytes));
        // Another may be what an earlier build left.
        let Some(source) = same.min_by_key(|it| (Reverse(shared(it)), it.iter().count())) else {
            return Ok(true);
        };
        let modified = copies.built_from(source).metadata()?.modified()?;
        if (began..=SystemTime::now()).contains(&modified) {
            return Ok(true);
        }
        // `src` may be ignored just because its package is installed.
        let packed = source.ancestors().take(shared(source)).take_while(|it| *it != top);
        let verdicts = packed.map(|it| judge.judge(it)).collect::<Result<Vec<_>>>()?;
        let verdict = verdicts.into_iter().flatten().next().unwrap_or(Verdict::Deployed);
        if verdict == Verdict::IgnoredByGit && top != project {
            ignored_by_git.push(source.clone());
        }
        Ok(verdict == Verdict::Deployed)
    })?;
    Ok(ignored_by_git)
}

fn files_by_name(folder: &Path) -> HashMap<OsString, Vec<PathBuf>> {
    let mut walk = WalkBuilder::new(folder);
    walk.standard_filters(false).follow_links(true).sort_by_file_name(Ord::cmp).filter_entry(|it| {
        ![".git", "node_modules"].iter().any(|name| it.file_name() == *name)
            && !it.path().join("pyvenv.cfg").exists()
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
    /// `None` if it goes with its folder.
    fn judge(&mut self, path: &Path) -> Result<Option<Verdict>> {
        let (rules, is_folder) = (self.rules_in(path.parent().unwrap_or(path))?, path.is_dir());
        let is_named = rules.includes(path, is_folder).is_some_and(|it| !is_folder && it.contains('/'));
        Ok(Some(rules.judge(path, is_folder)).filter(|verdict| *verdict != Verdict::Deployed || is_named))
    }

    fn rules_in(&mut self, folder: &Path) -> Result<&Rules> {
        if !self.rules.contains_key(folder) {
            let outer = folder.parent().map(|parent| self.rules_in(parent).cloned()).transpose()?;
            self.rules.insert(folder.into(), outer.unwrap_or_default().entering(folder)?);
        }
        Ok(&self.rules[folder])
    }
}
