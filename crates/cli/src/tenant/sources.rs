//! Which of a project's files are deployed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use ignore::WalkBuilder;
use model::Language;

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
    let mut unignored = list(folder, with_git.current_dir(folder))?;
    // A custom runtime's program is usually built, and so ignored, but it is the one file that is surely meant.
    unignored.extend((project.runtime.language() == Language::Provided).then(|| "bootstrap".into()));

    for path in candidates.intersection(&unignored) {
        let (source, copy) = (folder.join(path), stage.join(path));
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
