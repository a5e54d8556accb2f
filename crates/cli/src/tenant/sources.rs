//! Which of a project's files are deployed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use model::Language;

use super::ignore_rules::{IGNORE_FILE, Rules, Verdict};
use super::project::{PROJECT_FILE, Project};

/// Hidden files are left out too. Dependencies are installed afresh, for the sandbox's platform.
const LEFT_OUT: [&str; 4] = [PROJECT_FILE, "node_modules", "__pycache__", "venv"];

/// Copies the project's files to `stage`. Returns the files and folders that were left out only because git
/// ignores them.
pub fn copy(folder: &Path, project: &Project, stage: &Path) -> Result<Vec<PathBuf>> {
    let folder = &folder.canonicalize()?;
    let is_node = project.runtime.language() == Language::Node;
    let mut listing = Listing { project: folder.clone(), is_node, ..Listing::default() };
    listing.unignored.insert(PathBuf::new());
    listing.add(Path::new(""), None, &Rules::around(folder)?)?;
    let Listing { candidates, mut unignored, .. } = listing;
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

/// The paths are relative to the project, and each folder sorts before its contents.
#[derive(Default)]
struct Listing {
    project: PathBuf,
    is_node: bool,
    /// What would be deployed but for git.
    candidates: BTreeSet<PathBuf>,
    unignored: BTreeSet<PathBuf>,
    /// The real places of the folders that are being listed. Links are followed, and this finds their loops.
    above: Vec<PathBuf>,
}

type Closed<'a> = Option<(&'a Path, Verdict)>;

impl Listing {
    /// Adds the contents of one of the project's folders. `closed` is the innermost around them that is not deployed.
    fn add(&mut self, folder: &Path, closed: Closed, rules: &Rules) -> Result<()> {
        let place = &self.project.join(folder);
        let reading = || format!("reading {}", place.display());
        let real = place.canonicalize().with_context(reading)?;
        ensure!(
            !self.above.contains(&real),
            "{} links to a folder that holds it; list it in {IGNORE_FILE}",
            place.display()
        );
        self.above.push(real);
        let rules = if folder.parent().is_some() { rules.entering(place)? } else { rules.within(place)? };
        for entry in fs::read_dir(place).with_context(reading)? {
            let name = entry.with_context(reading)?.file_name();
            let (source, path) = (place.join(&name), folder.join(&name));
            let is_folder = source.is_dir();
            let verdict = self.judge(&source, is_folder, &rules);
            let closed = match closed {
                _ if verdict == Verdict::LeftOut => Some((&*source, verdict)),
                Some((outer, _)) if rules.includes_from(outer, &source, is_folder) => None,
                Some((_, outer)) if verdict != Verdict::Deployed => Some((&*source, outer)),
                None if verdict != Verdict::Deployed => Some((&*source, verdict)),
                closed => closed,
            };
            let verdict = closed.map_or(Verdict::Deployed, |(_, verdict)| verdict);
            if verdict != Verdict::LeftOut {
                self.candidates.insert(path.clone());
            }
            if verdict == Verdict::Deployed {
                self.candidates.extend(path.ancestors().map(Into::into));
                self.unignored.extend(path.ancestors().map(Into::into));
            }
            if is_folder && (verdict != Verdict::LeftOut || rules.includes_something_in(&source)) {
                self.add(&path, closed, &rules)?;
            }
        }
        self.above.pop();
        Ok(())
    }

    /// A wide pattern, such as `!*/`, includes nothing of [`LEFT_OUT`].
    fn judge(&self, source: &Path, is_folder: bool, rules: &Rules) -> Verdict {
        let pattern = rules.includes(source, is_folder).unwrap_or_default();
        let is_installed = self.is_node
            && source.ends_with("node_modules")
            && source.with_file_name("package.json").exists();
        let is_usually_out = LEFT_OUT.iter().any(|name| source.ends_with(name) && !pattern.ends_with(name));
        if is_installed || is_usually_out { Verdict::LeftOut } else { rules.judge(source, is_folder) }
    }
}

fn is_handler_file(project: &Project, path: &Path) -> bool {
    let module = project.handler().rsplit_once('.').map_or("", |(module, _)| module);
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("py") => path.with_extension("") == Path::new(&module.replace('.', "/")),
        Some("js" | "mjs" | "cjs" | "ts" | "mts" | "cts") => path.with_extension("") == Path::new(module),
        _ => false,
    }
}
