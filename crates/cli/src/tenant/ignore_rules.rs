//! The patterns of `.lanternfishignore` and of git's files. They are read here, because the `ignore` crate's own walker
//! goes on without a file that it can't decode or open.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use unicode_normalization::UnicodeNormalization;

use super::pack::run;
use crate::files;

/// It has the syntax of `.gitignore` and overrides it, so `!dist` deploys a build's output that git ignores.
pub const IGNORE_FILE: &str = ".lanternfishignore";

type List = Rc<Gitignore>;

/// The lists that apply in one folder. In each, later ones override earlier ones.
#[derive(Clone, Default)]
pub struct Rules {
    own: Vec<List>,
    /// Those of our own syntax in the repository's folders above the project.
    inherited: Vec<List>,
    gits: Vec<List>,
    /// The paths that follow a `!` in `own`.
    included: Vec<PathBuf>,
    /// Each link or nested repository on the way here, where it really is, and the rules that apply there.
    elsewhere: Vec<Rc<(PathBuf, PathBuf, Rules)>>,
    ignores_case: bool,
    has_asked_git: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Deployed,
    LeftOut,
    IgnoredByGit,
}

impl Rules {
    /// Those that apply to a project from outside it. Outside a repository there are none.
    pub fn around(folder: &Path) -> Result<Self> {
        let mut rules = Self::default();
        let Some(top) = folder.ancestors().find(|parent| parent.join(".git").exists()) else {
            return Ok(rules);
        };
        if folder.ancestors().any(|parent| parent.join(".git").is_file() || parent.join(".git/HEAD").exists())
        {
            rules.ask_git(folder).context("asking git which files it ignores")?;
        }
        let parents: Vec<_> =
            folder.ancestors().skip(1).take_while(|parent| parent.starts_with(top)).collect();
        let mut rules = parents.into_iter().rev().try_fold(rules, |rules, parent| rules.within(parent))?;
        rules.inherited = std::mem::take(&mut rules.own);
        rules.included.clear();
        Ok(rules)
    }

    /// Adds the lists that a folder holds.
    pub fn within(&self, folder: &Path) -> Result<Self> {
        let mut rules = self.clone();
        let path = folder.join(IGNORE_FILE);
        if let Some(text) = read_list(&path)? {
            let patterns = text.split(['\r', '\n']).map(own_pattern).collect::<Result<Vec<_>>>();
            let included = patterns.iter().flatten().filter_map(|pattern| pattern.strip_prefix('!'));
            rules.included.extend(included.map(|it| composed(&folder.join(it.trim_start_matches('/')))));
            let list = patterns.and_then(|patterns| self.compile(folder, patterns, false));
            rules.own.push(list.with_context(|| format!("in {}", path.display()))?);
        }
        rules.add_gits(folder, &folder.join(".gitignore"))?;
        Ok(rules)
    }

    /// Adds what git ignores in a folder that it does not enter from here: one beyond a link, or another repository.
    pub fn entering(&self, folder: &Path) -> Result<Self> {
        let mut rules = self.clone();
        if folder.is_symlink() || folder.join(".git").exists() {
            let real = folder.canonicalize()?;
            let theirs = Self::around(&real)?;
            rules.elsewhere.push((composed(folder), real, theirs).into());
        }
        rules.within(folder)
    }

    pub fn judge(&self, path: &Path, is_folder: bool) -> Verdict {
        let path = &composed(path);
        let is_ignored_there = |(folder, real, rules): &(PathBuf, PathBuf, Rules)| {
            let is_listed =
                |it: &Path| self.own.iter().any(|list| list.matched(real.join(it), is_folder).is_ignore());
            path.strip_prefix(folder).is_ok_and(is_listed)
                || path
                    .strip_prefix(folder)
                    .is_ok_and(|it| rules.judge(&real.join(it), is_folder) != Verdict::Deployed)
        };
        let ignores = |lists: &[List]| {
            let mut matches = lists.iter().rev().map(|list| list.matched(path, is_folder));
            matches.find(|found| !found.is_none()).map(|found| found.is_ignore())
        };
        let is_hidden = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
        match ignores(&self.own) {
            Some(false) => Verdict::Deployed,
            Some(true) => Verdict::LeftOut,
            None if is_hidden => Verdict::LeftOut,
            None if ignores(&self.inherited).or_else(|| ignores(&self.gits)) == Some(true) => {
                Verdict::IgnoredByGit
            }
            None if self.elsewhere.iter().any(|it| is_ignored_there(it)) => Verdict::IgnoredByGit,
            None => Verdict::Deployed,
        }
    }

    /// Whether a line of the project's own that spells out `folder` leaves this path out.
    pub fn leaves_out_of(&self, folder: &str, path: &Path, is_folder: bool) -> bool {
        let mut matches = self.own.iter().rev().map(|list| list.matched(composed(path), is_folder));
        matches.find(|found| !found.is_none()).is_some_and(|found| {
            found.is_ignore() && found.inner().is_some_and(|line| line.original().contains(folder))
        })
    }

    /// The paths that follow a `!`, with their wildcards.
    pub fn included(&self) -> &[PathBuf] {
        &self.included
    }

    /// Whether a `!` includes this folder, or all that is in it, by its name. `!*/` names none.
    pub fn includes_by_name(&self, path: &Path, is_folder: bool) -> bool {
        let name = path.file_name().unwrap_or_default();
        let has_all_in_it = || {
            let pattern = self.includes(&path.join("-"), true).unwrap_or_default();
            is_folder && pattern.parent().is_some_and(|folder| folder.ends_with(name))
        };
        self.includes(path, is_folder).is_some_and(|pattern| pattern.ends_with(name)) || has_all_in_it()
    }

    /// The pattern after the `!` that includes this path, joined to its list's folder.
    fn includes(&self, path: &Path, is_folder: bool) -> Option<PathBuf> {
        let matched = |list: &'_ List| {
            let pattern = list.matched(composed(path), is_folder).inner()?.original();
            Some(pattern.strip_prefix('!').map(|it| list.path().join(it.trim_start_matches('/'))))
        };
        self.own.iter().rev().find_map(matched)?
    }

    /// Whether a `!` includes this path by naming `folder`, which holds it. `!*.json` names none.
    pub fn includes_from(&self, folder: &Path, path: &Path, is_folder: bool) -> bool {
        self.includes(path, is_folder).is_some_and(|it| it.with_file_name("").starts_with(composed(folder)))
    }

    pub fn includes_something_in(&self, folder: &Path) -> bool {
        let folder = composed(folder);
        self.included.iter().any(|path| path.parent().is_some_and(|parent| parent.starts_with(&folder)))
    }

    /// Adds all that git itself ignores. Our own reading of git's files is still needed where git does not look: in an
    /// ignored folder that is deployed all the same, beyond a link, and for files that were committed by mistake.
    fn ask_git(&mut self, folder: &Path) -> Result<()> {
        let git = |arguments: &str| {
            let said = run(Command::new("git")
                .arg("--no-optional-locks")
                .args(arguments.split(' '))
                .current_dir(folder))?;
            anyhow::Ok(said.trim_end_matches('\n').to_owned())
        };
        let prefix = git("rev-parse --show-prefix")?;
        let status = git("status --porcelain -z --no-renames --ignored=matching --untracked-files=all .")?;
        let ignored = status.split('\0').filter_map(|line| line.strip_prefix("!! ")?.strip_prefix(&prefix));
        let pattern = |path: &str| {
            let literal = |letter: char| match letter {
                '\n' | '\r' | char::REPLACEMENT_CHARACTER => "*".into(),
                '*' | '?' | '[' | ']' | '{' | '}' | '\\' | ' ' => format!("\\{letter}"),
                _ => letter.to_string(),
            };
            format!("/{}", path.chars().map(literal).collect::<String>())
        };
        self.gits.push(self.compile(folder, ignored.filter(|path| !path.is_empty()).map(pattern), false)?);
        self.has_asked_git = true;
        self.ignores_case = git("config --type=bool --default=false core.ignoreCase")? == "true";

        let top = folder.ancestors().nth(prefix.matches('/').count()).unwrap_or(folder);
        let named =
            Some(git("config --type=path --default= core.excludesFile")?).filter(|path| !path.is_empty());
        let users = named.map(|path| top.join(path)).or_else(ignore::gitignore::gitconfig_excludes_path);
        let lists: Vec<PathBuf> =
            users.into_iter().chain([folder.join(git("rev-parse --git-path info/exclude")?)]).collect();
        lists.iter().filter(|list| list.is_file()).try_for_each(|list| self.add_gits(top, list))
    }

    fn add_gits(&mut self, root: &Path, path: &Path) -> Result<()> {
        if let Some(text) = read_list(path)? {
            // What a pattern matches that only git understands is in git's own answer.
            let list = self.compile(root, text.lines(), self.has_asked_git);
            self.gits.push(list.with_context(|| format!("in {}", path.display()))?);
        }
        Ok(())
    }

    fn compile(
        &self,
        root: &Path,
        patterns: impl IntoIterator<Item: AsRef<str>>,
        skips_invalid: bool,
    ) -> Result<List> {
        let mut list = GitignoreBuilder::new(composed(root));
        list.case_insensitive(self.ignores_case)?;
        for pattern in patterns {
            let pattern = &*String::from_iter(pattern.as_ref().nfc());
            let pattern = if pattern.ends_with("\\ ") {
                pattern
            } else {
                pattern.trim_end_matches([' ', '\t', '\u{a0}'])
            };
            if let Err(error) = list.add_line(None, pattern)
                && !skips_invalid
            {
                return Err(error.into());
            }
        }
        Ok(list.build()?.into())
    }
}

/// Editors write an accented letter as one character, and macOS often names files with two.
fn composed(path: &Path) -> PathBuf {
    String::from_iter(path.to_string_lossy().nfc()).into()
}

fn read_list(path: &Path) -> Result<Option<String>> {
    if !path.is_symlink() && !path.exists() {
        return Ok(None);
    }
    ensure!(path.is_file(), "{} is not a plain file", path.display());
    files::read(path).map(Some)
}

/// To git, an indented line, `./secrets.json`, `keys\live.pem`, a name in quotes and one with a comment after it all match
/// nothing. Their writers meant them to.
fn own_pattern(line: &str) -> Result<String> {
    // Files that were joined keep their byte order marks.
    let line = line.trim_start_matches('\u{feff}').trim_start();
    ensure!(
        line.starts_with('#') || !line.replace("\\ ", "").replace('\t', " ").contains(" #"),
        "put the comment in {line} on a line of its own"
    );
    ensure!(!line.starts_with(['"', '\'']), "write {line} without its quotes");
    let has_windows_path = line.split('\\').skip(1).any(|rest| {
        rest.is_empty()
            || rest.starts_with(|it: char| it.is_alphanumeric() || "._".contains(it))
            || rest.starts_with("*.")
    });
    ensure!(line.starts_with('#') || !has_windows_path, "write {line} with / between its folders");
    let (negation, pattern) = line.split_at(usize::from(line.starts_with('!')));
    Ok(pattern.strip_prefix("./").map_or_else(|| line.into(), |path| format!("{negation}/{path}")))
}
