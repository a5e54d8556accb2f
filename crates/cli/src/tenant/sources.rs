//! Which of a project's files are deployed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use model::Language;

use super::ignore_rules::{IGNORE_FILE, Rules, Verdict};
use super::node_modules;
use super::project::{PROJECT_FILE, Project};

/// Hidden files are left out too. Dependencies are installed afresh, for the sandbox's platform.
const LEFT_OUT: [&str; 4] = [PROJECT_FILE, node_modules::FOLDER, "__pycache__", "venv"];

/// Of the hidden folders in `node_modules`, these are of no use to a function. Others, such as `.pnpm` and `.prisma`, hold code.
const TOOLS_FOLDERS: [&str; 3] = [".bin", ".cache", ".vite"];

pub struct Copied {
    /// The files and folders that were left out only because git ignores them.
    pub ignored: Vec<PathBuf>,
    /// The project's `node_modules` was included as a whole, and has some packages.
    pub has_own_packages: bool,
}

/// Copies the project's files to `stage`.
pub fn copy(folder: &Path, project: &Project, stage: &Path) -> Result<Copied> {
    let folder = &folder.canonicalize()?;
    let mut listing = Listing { project: folder.clone(), ..Listing::default() };
    listing.unignored.insert(PathBuf::new());
    let around = Rules::around(folder)?;
    listing.add(Path::new(""), None, &around, Contents::Sources)?;
    let links = listing.resolve_links()?;
    let Listing { candidates, mut unignored, .. } = listing;
    let is_package =
        |path: &PathBuf| path.parent() == Some(Path::new(node_modules::FOLDER)) && !is_hidden(path);
    let has_own_packages = around.within(folder)?.includes_by_name(&folder.join(node_modules::FOLDER), true)
        && unignored.iter().any(is_package);
    check_packages_are_included(folder, &around.within(folder)?, &unignored)?;
    // A custom runtime's program is usually built, and so ignored, but it is the one file that is surely meant.
    unignored.extend((project.runtime.language() == Language::Provided).then(|| "bootstrap".into()));

    for path in candidates.intersection(&unignored) {
        let (source, copy) = (folder.join(path), stage.join(path));
        if let Some(target) = links.get(path) {
            let up: PathBuf = path.iter().skip(1).map(|_| "..").collect();
            symlink(up.join(target), copy)?;
            continue;
        }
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
    Ok(Copied { ignored: outermost, has_own_packages })
}

/// The paths are relative to the project, and each folder sorts before its contents.
#[derive(Default)]
struct Listing {
    project: PathBuf,
    /// What would be deployed but for git.
    candidates: BTreeSet<PathBuf>,
    unignored: BTreeSet<PathBuf>,
    /// The real places of the folders that are being listed. Links are followed, and this finds their loops.
    above: Vec<PathBuf>,
    /// Links among installed packages, with the rules in their folders.
    links: Vec<(PathBuf, Rules)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Contents {
    Sources,
    /// What is installed in `node_modules`. A line such as `dist/` or `src/` would break it, so only our own that name that folder apply.
    Packages,
}

type Closed<'a> = Option<(&'a Path, Verdict)>;

impl Listing {
    /// Adds the contents of one of the project's folders. `closed` is the innermost around them that is not deployed.
    fn add(&mut self, folder: &Path, closed: Closed, rules: &Rules, contents: Contents) -> Result<()> {
        let place = &self.project.join(folder);
        let reading = || format!("reading {}", place.display());
        let real = place.canonicalize().with_context(reading)?;
        ensure!(
            !self.above.contains(&real),
            "{} links to a folder that holds it; list it in {IGNORE_FILE}",
            place.display()
        );
        self.above.push(real);
        let rules = match contents {
            Contents::Packages => rules.clone(),
            Contents::Sources if folder.parent().is_some() => rules.entering(place)?,
            Contents::Sources => rules.within(place)?,
        };
        for entry in fs::read_dir(place).with_context(reading)? {
            let name = entry.with_context(reading)?.file_name();
            let (source, path) = (place.join(&name), folder.join(&name));
            let is_folder = source.is_dir();
            let verdict = match contents {
                Contents::Sources => judge_source(&source, is_folder, &rules),
                Contents::Packages => judge_installed(&source, is_folder, &rules),
            };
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
            if is_folder
                && contents == Contents::Packages
                && verdict == Verdict::Deployed
                && source.is_symlink()
            {
                self.links.push((path, rules.clone()));
            } else if is_folder && (verdict != Verdict::LeftOut || rules.includes_something_in(&source)) {
                let inner = if name == node_modules::FOLDER { Contents::Packages } else { contents };
                self.add(&path, closed, &rules, inner)?;
            }
        }
        self.above.pop();
        Ok(())
    }

    /// Node goes by real paths, so a link among packages stays one if what it leads to is deployed. Returns those, each with its
    /// target's path in the project. The others are followed.
    fn resolve_links(&mut self) -> Result<BTreeMap<PathBuf, PathBuf>> {
        // The places in the project of real folders, since `node_modules` may itself be a link, and several may lead to one folder.
        let packages = self.project.join(node_modules::FOLDER).canonicalize();
        let mut places = vec![(self.project.clone(), PathBuf::new())];
        places.extend(packages.map(|real| (real, node_modules::FOLDER.into())));
        let mut kept = BTreeMap::new();
        self.links.sort_by(|(a, _), (b, _)| b.cmp(a));
        while let Some((path, rules)) = self.links.pop() {
            let real = self.project.join(&path).canonicalize()?;
            let mut targets =
                places.iter().filter_map(|(folder, place)| Some(place.join(real.strip_prefix(folder).ok()?)));
            if let Some(target) = targets.find(|target| self.unignored.contains(target)) {
                kept.insert(path, target.join("."));
            } else {
                let is_installed = real.iter().any(|name| name == node_modules::FOLDER);
                self.add(
                    &path,
                    None,
                    &rules,
                    if is_installed { Contents::Packages } else { Contents::Sources },
                )?;
                self.links.sort_by(|(a, _), (b, _)| b.cmp(a));
                places.push((real, path));
            }
        }
        Ok(kept)
    }
}

/// A wide pattern includes nothing of `node_modules`. One that is plainly meant to must not pass in silence.
fn check_packages_are_included(project: &Path, rules: &Rules, deployed: &BTreeSet<PathBuf>) -> Result<()> {
    for line in rules.included().iter().filter_map(|path| path.strip_prefix(project).ok()?.to_str()) {
        let Some((before, _)) =
            line.split_once(node_modules::FOLDER).filter(|_| line.contains(['*', '?', '[']))
        else {
            continue;
        };
        let folder =
            Path::new(before.trim_end_matches('*').trim_end_matches("**/")).join(node_modules::FOLDER);
        let has_packages = fs::read_dir(project.join(&folder))
            .into_iter()
            .flatten()
            .flatten()
            .any(|it| !is_hidden(&it.path()));
        ensure!(
            !has_packages || deployed.contains(&folder),
            "`!{line}` in {IGNORE_FILE} includes nothing of {0}. Write `!{0}` for all of it, or `!{0}/NAME` for one package",
            folder.display()
        );
    }
    Ok(())
}

fn judge_source(source: &Path, is_folder: bool, rules: &Rules) -> Verdict {
    if !LEFT_OUT.iter().any(|name| source.ends_with(name)) {
        rules.judge(source, is_folder)
    } else if rules.includes_by_name(source, is_folder) {
        Verdict::Deployed
    } else {
        Verdict::LeftOut
    }
}

fn judge_installed(source: &Path, is_folder: bool, rules: &Rules) -> Verdict {
    let is_beside_packages = source.parent().is_some_and(|folder| folder.ends_with(node_modules::FOLDER));
    let is_tools = is_beside_packages
        && is_hidden(source)
        && (!is_folder || TOOLS_FOLDERS.iter().any(|name| source.ends_with(name)));
    // An install leaves links to the optional packages that it passed over.
    let is_out = !source.exists()
        || source.ends_with(".git")
        || rules.leaves_out_of(node_modules::FOLDER, source, is_folder)
        || is_tools && !rules.includes_by_name(source, is_folder);
    if is_out { Verdict::LeftOut } else { Verdict::Deployed }
}

fn is_hidden(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}

fn is_handler_file(project: &Project, path: &Path) -> bool {
    let module = project.handler().rsplit_once('.').map_or("", |(module, _)| module);
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("py") => path.with_extension("") == Path::new(&module.replace('.', "/")),
        Some("js" | "mjs" | "cjs" | "ts" | "mts" | "cts") => path.with_extension("") == Path::new(module),
        _ => false,
    }
}
