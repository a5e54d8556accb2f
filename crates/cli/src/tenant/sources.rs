//! Which of a project's files are deployed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use ignore::WalkBuilder;
use model::Language;

use super::pack::run;
use super::project::{PROJECT_FILE, Project};

/// It has the syntax of `.gitignore` and overrides it, so `!dist` deploys a build's output that git ignores.
pub const IGNORE_FILE: &str = ".lanternfishignore";
/// Hidden files are left out too. Dependencies are installed afresh, for the sandbox's platform.
const LEFT_OUT: [&str; 4] = [PROJECT_FILE, "node_modules", "__pycache__", "venv"];

/// Copies the project's files to `stage`. Returns the files and folders that were left out only because git
/// ignores them.
pub fn copy(folder: &Path, project: &Project, stage: &Path) -> Result<Vec<PathBuf>> {
    let folder = &folder.canonicalize()?;
    let candidates = list(folder, &mut walker(folder))?;
    // Outside a repository only the project's own `.gitignore` files apply.
    let is_in_repository = folder.ancestors().any(|parent| parent.join(".git").exists());
    let mut with_git = walker(folder);
    with_git.git_ignore(true).require_git(is_in_repository);
    with_git.parents(is_in_repository).git_exclude(is_in_repository).git_global(is_in_repository);
    with_git.current_dir(folder);
    if is_in_repository {
        ask_git(folder, &mut with_git, &stage.with_file_name("ignored"))?;
    }
    let mut unignored = list(folder, &mut with_git)?;
    // A custom runtime's program is usually built, and so ignored, but it is the one file that is surely meant.
    unignored.extend((project.runtime.language() == Language::Provided).then(|| "bootstrap".into()));

    for path in candidates.intersection(&unignored) {
        let (source, copy) = (folder.join(path), stage.join(path));
        // Reading a pipe or a device may never end.
        ensure!(
            source.is_dir() || source.is_file(),
            "{} is not a plain file; list it in {IGNORE_FILE}",
            source.display()
        );
        let copied =
            if source.is_dir() { fs::create_dir_all(copy) } else { fs::copy(&source, copy).map(drop) };
        copied.with_context(|| format!("reading {}", source.display()))?;
    }

    let ignored: Vec<_> = candidates.difference(&unignored).collect();
    let outermost = ignored.iter().filter(|path| path.parent().is_some_and(|it| unignored.contains(it)));
    let outermost: Vec<_> = outermost.map(|path| path.to_path_buf()).collect();
    let is_handler = |path: &&PathBuf| is_handler_file(project, path);
    if let Some(handler) = candidates.iter().find(is_handler)
        && !candidates.intersection(&unignored).any(|path| is_handler(&path))
    {
        let cause = outermost.iter().find(|path| handler.starts_with(path)).unwrap_or(handler).display();
        bail!("git ignores the handler, {}; add the line `!{cause}` to {IGNORE_FILE}", handler.display());
    }
    Ok(outermost)
}

/// Adds all that git itself ignores. The walker's own reading of git's files is still needed where git does not look: in an
/// ignored folder that is deployed all the same, beyond a link, and for files that were committed by mistake.
fn ask_git(folder: &Path, walker: &mut WalkBuilder, list_file: &Path) -> Result<()> {
    let git = |arguments: &[&str]| {
        run(Command::new("git").arg("--no-optional-locks").args(arguments).current_dir(folder))
    };
    let prefix = match git(&["rev-parse", "--show-prefix"]) {
        Ok(prefix) => prefix,
        Err(_)
            if !folder
                .ancestors()
                .any(|parent| parent.join(".git").is_file() || parent.join(".git/HEAD").exists()) =>
        {
            return Ok(());
        }
        Err(error) => return Err(error.context("asking git which files it ignores")),
    };
    let status = git(&[
        "status",
        "--porcelain",
        "-z",
        "--no-renames",
        "--ignored=matching",
        "--untracked-files=all",
        ".",
    ])?;
    let ignored = status
        .split('\0')
        .filter_map(|line| line.strip_prefix("!! ")?.strip_prefix(prefix.trim_end_matches('\n')));
    let pattern = |path: &str| {
        let literal = |letter: char| match letter {
            '\n' | '\r' | char::REPLACEMENT_CHARACTER => "*".into(),
            '*' | '?' | '[' | ']' | '{' | '}' | '\\' | ' ' => format!("\\{letter}"),
            _ => letter.to_string(),
        };
        format!("/{}\n", path.chars().map(literal).collect::<String>())
    };
    fs::write(list_file, ignored.filter(|path| !path.is_empty()).map(pattern).collect::<String>())?;
    let ignores_case = git(&["config", "--type=bool", "--default=false", "core.ignoreCase"])?;
    walker.ignore_case_insensitive(ignores_case.trim_end() == "true");
    let excludes = git(&["config", "--type=path", "--default=", "core.excludesFile"])?;
    let excludes = folder
        .ancestors()
        .nth(prefix.matches('/').count())
        .unwrap_or(folder)
        .join(excludes.trim_end_matches('\n'));
    if excludes.is_file() {
        // A pattern that only git understands is in its list too.
        _ = walker.add_ignore(excludes);
    }
    walker.add_ignore(list_file).map_or(Ok(()), |error| Err(error.into()))
}

fn walker(folder: &Path) -> WalkBuilder {
    let mut walker = WalkBuilder::new(folder);
    walker.standard_filters(false).hidden(true).follow_links(true).add_custom_ignore_filename(IGNORE_FILE);
    walker.filter_entry(|entry| !LEFT_OUT.iter().any(|name| entry.file_name() == *name));
    walker
}

/// The paths are relative to `folder`, and each folder sorts before its contents.
fn list(folder: &Path, walker: &mut WalkBuilder) -> Result<BTreeSet<PathBuf>> {
    walker.build().map(|entry| Ok(entry?.path().strip_prefix(folder)?.into())).collect()
}

fn is_handler_file(project: &Project, path: &Path) -> bool {
    let module = project.handler.rsplit_once('.').map_or("", |(module, _)| module);
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("py") => path.with_extension("") == Path::new(&module.replace('.', "/")),
        Some("js" | "mjs" | "cjs" | "ts" | "mts" | "cts") => path.with_extension("") == Path::new(module),
        _ => false,
    }
}
