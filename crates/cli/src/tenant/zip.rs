//! Compresses a staged folder.

use std::fs::{self, File};
use std::io::{self, Cursor};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use model::limits;
use rayon::prelude::*;
use zip::write::SimpleFileOptions;
use zip::{DateTime, ZipWriter};

use super::ignore_rules::IGNORE_FILE;

enum Entry {
    File { bytes: u64 },
    EmptyFolder,
    Link(PathBuf),
}

/// Compresses batches of files on all cores. The bytes don't depend on how many there are.
pub fn zip(stage: &Path) -> Result<Vec<u8>> {
    const BATCH_FILES: usize = 8;
    let mut entries = Vec::new();
    list(stage, Path::new(""), &mut entries)?;
    let bytes: u64 =
        entries.iter().map(|it| if let (_, Entry::File { bytes }) = it { *bytes } else { 0 }).sum();
    let (size, most) = (bytes >> 20, limits::UNZIPPED_BYTES >> 20);
    ensure!(
        bytes <= limits::UNZIPPED_BYTES,
        "the code has {size} MiB and may have {most}; list what isn't needed in {IGNORE_FILE}, or use a layer"
    );
    let options = SimpleFileOptions::default().last_modified_time(DateTime::DEFAULT).unix_permissions(0o755);
    let compress = |batch: &[(PathBuf, Entry)]| {
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        for (path, entry) in batch {
            let name = path.to_string_lossy();
            match entry {
                Entry::File { .. } => {
                    zip.start_file(name, options)?;
                    io::copy(&mut File::open(stage.join(path))?, &mut zip)?;
                }
                Entry::EmptyFolder => zip.add_directory(name, options)?,
                Entry::Link(target) => zip.add_symlink(name, target.to_string_lossy(), options)?,
            }
        }
        Ok(zip.finish_into_readable()?)
    };
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for batch in entries.par_chunks(BATCH_FILES).map(compress).collect::<Result<Vec<_>>>()? {
        zip.merge_archive(batch)?;
    }
    Ok(zip.finish()?.into_inner())
}

/// Node goes by real paths, so npm's links to a workspace's members stay links. One that leaves the stage is followed.
fn list(stage: &Path, folder: &Path, entries: &mut Vec<(PathBuf, Entry)>) -> Result<()> {
    let names = fs::read_dir(stage.join(folder))?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort();
    if names.is_empty() && folder.parent().is_some() && !folder.iter().any(|name| name == "node_modules") {
        entries.push((folder.into(), Entry::EmptyFolder));
    }
    for path in names.iter().map(|name| folder.join(name)) {
        let place = stage.join(&path);
        let metadata = place.metadata().with_context(|| format!("reading {}", path.display()))?;
        if let Some(target) = link_within(stage, &path) {
            entries.push((path, Entry::Link(target)));
        } else if metadata.is_dir() {
            list(stage, &path, entries)?;
        } else if metadata.is_file() {
            entries.push((path, Entry::File { bytes: metadata.len() }));
        }
    }
    Ok(())
}

/// The way from a link's folder to what it leads to, if that is in the stage.
fn link_within(stage: &Path, path: &Path) -> Option<PathBuf> {
    let real = Some(stage.join(path)).filter(|place| place.is_symlink())?.canonicalize().ok()?;
    let up = path.parent()?.iter().map(|_| Component::ParentDir);
    Some(up.chain([Component::CurDir]).chain(real.strip_prefix(stage).ok()?.components()).collect())
}
