//! A model of an image's files, without their contents. Each change yields the steps that make it on a disk.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};

use super::{PlainPath, Step};

/// Files, links and folders in all layers. With the next limit, it bounds the model to about 200 MB.
const MAX_ENTRIES: u64 = 500_000;
/// Of all names and links' targets.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// Names looked up. Chains of links could otherwise make a small layer take hours.
const MAX_LOOKUPS: u64 = 200 * MAX_ENTRIES;
const MAX_NAME_BYTES: usize = 255;
/// XFS holds no longer link.
const MAX_PATH_BYTES: usize = 1023;
const MAX_DEPTH: usize = 100;
const MAX_LINKS_FOLLOWED: usize = 40;
/// ext4's limit for one file.
const MAX_HARD_LINKS: usize = 65_000;

/// The names from the root to an entry. None is a link but perhaps the last.
pub type Names = Vec<Rc<[u8]>>;
type Folder = BTreeMap<Rc<[u8]>, Node>;

#[derive(Default)]
pub struct FileTree {
    root: Folder,
    /// The number of the layer that is being applied.
    pub layer: usize,
    /// For the caller to take.
    pub steps: Vec<Step>,
    pub entries: u64,
    text_bytes: usize,
    lookups: u64,
}

struct Node {
    /// The last that wrote it, or anything in it.
    layer: usize,
    kind: Kind,
}

enum Kind {
    Folder(Folder),
    /// Shared by its hard links.
    File(Rc<()>),
    Symlink(Rc<[u8]>),
    /// A device or a pipe. It is not made, but it replaces what was there, and a hard link may name it.
    Omitted,
}

impl FileTree {
    /// Follows links as a sandbox would, except in the last name. The result need not exist.
    pub fn resolve(&mut self, path: &[u8]) -> Result<Names> {
        let names_in = |path: &[u8]| -> Names {
            path.rsplit(|byte| *byte == b'/').filter(|it| !matches!(*it, b"" | b".")).map(Rc::from).collect()
        };
        check_text(path)?;
        let (mut remaining, mut resolved, mut links) = (names_in(path), Names::new(), 0..MAX_LINKS_FOLLOWED);
        ensure!(remaining.iter().all(|name| **name != *b".."), "it leads out of the image");
        let mut folders = vec![Some(&self.root)];
        while let Some(name) = remaining.pop() {
            self.lookups += 1;
            ensure!(self.lookups <= MAX_LOOKUPS, "the image's links are too tangled");
            match folders[resolved.len()].and_then(|folder| folder.get(&name)).map(|node| &node.kind) {
                _ if *name == *b".." => {
                    resolved.pop();
                    folders.truncate(resolved.len() + 1);
                }
                Some(Kind::Symlink(target)) if !remaining.is_empty() => {
                    links.next().context("its links form a loop")?;
                    remaining.extend(names_in(target));
                    if target.starts_with(b"/") {
                        resolved.clear();
                        folders.truncate(1);
                    }
                }
                found => {
                    folders.push(if let Some(Kind::Folder(folder)) = found { Some(folder) } else { None });
                    resolved.push(name);
                }
            }
        }
        ensure!(resolved.len() <= MAX_DEPTH, "it is over {MAX_DEPTH} folders deep");
        ensure!(resolved.iter().all(|name| name.len() <= MAX_NAME_BYTES), "a name in it is too long");
        check_text(&joined(&resolved)).map(|()| resolved)
    }

    pub fn add_folder(&mut self, path: &[Rc<[u8]>]) -> Result<()> {
        if matches!(self.find(path), Some(Kind::Folder(_))) {
            return self.make_folders(path).map(drop);
        }
        self.replace(path, Kind::Folder(Folder::new()), Step::Folder)
    }

    /// The file's step is the last of those that this yields.
    pub fn add_file(&mut self, path: &[Rc<[u8]>], step: impl FnOnce(PlainPath) -> Step) -> Result<()> {
        self.replace(path, Kind::File(Rc::default()), step)
    }

    pub fn add_symlink(&mut self, path: &[Rc<[u8]>], target: &[u8]) -> Result<()> {
        ensure!(!target.is_empty(), "it is a link to nothing");
        check_text(target)?;
        self.text_bytes += target.len();
        self.replace(path, Kind::Symlink(target.into()), |path| Step::Symlink { path, target: target.into() })
    }

    pub fn add_omitted(&mut self, path: &[Rc<[u8]>]) -> Result<()> {
        self.insert(path, Kind::Omitted)
    }

    pub fn add_hard_link(&mut self, path: &[Rc<[u8]>], original: &[u8]) -> Result<()> {
        let original = self.resolve(original)?;
        match self.find(&original) {
            Some(_) if original == path => Ok(()),
            Some(Kind::Symlink(target)) => self.add_symlink(path, &target.clone()),
            Some(Kind::Omitted) => self.add_omitted(path),
            Some(Kind::File(links)) if !original.starts_with(path) => {
                ensure!(Rc::strong_count(links) < MAX_HARD_LINKS, "its file has too many hard links");
                let step = |path| Step::HardLink { path, original: joined(&original) };
                self.replace(path, Kind::File(links.clone()), step)
            }
            _ => bail!("it is a hard link to no file of the image"),
        }
    }

    /// A whiteout: removes what lower layers have at `name` in the folder, or with no name, all that they have in it.
    pub fn hide(&mut self, folder: &[Rc<[u8]>], name: Option<&[u8]>) -> Result<()> {
        let mut found = Some(&mut self.root);
        for name in folder {
            found = found.and_then(|folder| folder.get_mut(name)?.folder());
        }
        let mut removal = Removal { below_layer: self.layer, path: folder.to_vec(), steps: &mut self.steps };
        self.lookups += found.map_or(0, |folder| removal.apply(folder, name));
        ensure!(self.lookups <= MAX_LOOKUPS, "the image has too many whiteouts");
        Ok(())
    }

    fn find(&self, path: &[Rc<[u8]>]) -> Option<&Kind> {
        let (name, parents) = path.split_last()?;
        let mut folder = &self.root;
        for parent in parents {
            let Kind::Folder(inner) = &folder.get(parent)?.kind else { return None };
            folder = inner;
        }
        Some(&folder.get(name)?.kind)
    }

    fn replace(&mut self, path: &[Rc<[u8]>], kind: Kind, step: impl FnOnce(PlainPath) -> Step) -> Result<()> {
        self.insert(path, kind).map(|()| self.steps.push(step(joined(path))))
    }

    fn insert(&mut self, path: &[Rc<[u8]>], kind: Kind) -> Result<()> {
        let (name, parents) = path.split_last().context("it would replace the root")?;
        let (layer, mut steps) = (self.layer, Vec::new());
        let folder = self.make_folders(parents)?;
        Removal { below_layer: usize::MAX, path: parents.to_vec(), steps: &mut steps }
            .apply(folder, Some(name));
        folder.insert(name.clone(), Node { layer, kind });
        self.steps.extend(steps);
        self.entries += 1;
        self.text_bytes += path.iter().map(|name| name.len()).sum::<usize>();
        ensure!(self.entries <= MAX_ENTRIES, "the image has over {MAX_ENTRIES} files and folders");
        ensure!(self.text_bytes <= MAX_TEXT_BYTES, "the image's paths take over {MAX_TEXT_BYTES} bytes");
        Ok(())
    }

    fn make_folders(&mut self, path: &[Rc<[u8]>]) -> Result<&mut Folder> {
        let mut folder = &mut self.root;
        for (depth, name) in path.iter().enumerate() {
            let node = folder.entry(name.clone()).or_insert_with(|| {
                let path = joined(&path[..=depth]);
                self.entries += 1;
                self.text_bytes += path.len();
                self.steps.push(Step::Folder(path));
                Node { layer: self.layer, kind: Kind::Folder(Folder::new()) }
            });
            node.layer = self.layer;
            folder = node.folder().context("its path leads through a file")?;
        }
        Ok(folder)
    }
}

impl Node {
    fn folder(&mut self) -> Option<&mut Folder> {
        if let Kind::Folder(folder) = &mut self.kind { Some(folder) } else { None }
    }
}

struct Removal<'a> {
    below_layer: usize,
    path: Names,
    steps: &'a mut Vec<Step>,
}

impl Removal<'_> {
    /// To one name in the folder at `self.path`, or to all. Returns how many it looked at.
    fn apply(&mut self, folder: &mut Folder, only: Option<&[u8]>) -> u64 {
        let names: Names = only.map_or_else(|| folder.keys().cloned().collect(), |name| vec![name.into()]);
        let mut lookups = names.len() as u64;
        for name in names {
            let Some(node) = folder.get_mut(&name) else { continue };
            self.path.push(name.clone());
            let within = node.folder().map(|inner| self.apply(inner, None));
            if node.layer < self.below_layer {
                let step = if within.is_some() { Step::RemoveFolder } else { Step::RemoveFile };
                if !matches!(node.kind, Kind::Omitted) {
                    self.steps.push(step(joined(&self.path)));
                }
                folder.remove(&name);
            }
            self.path.pop();
            lookups += within.unwrap_or(0);
        }
        lookups
    }
}

fn joined(names: &[Rc<[u8]>]) -> PlainPath {
    names.join(&b'/')
}

fn check_text(path: &[u8]) -> Result<()> {
    ensure!(
        path.len() <= MAX_PATH_BYTES && !path.contains(&0),
        "a path has a NUL or over {MAX_PATH_BYTES} bytes"
    );
    Ok(())
}
