//! The packages that uv has put in a folder.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pep440_rs::{Version, VersionSpecifiers};

use super::local_copies::LocalCopies;
use super::requirements::{local_path, package_name};
use crate::files;

pub struct Installed {
    pub name: String,
    pub version: String,
    /// It was named by a URL or a path, and not looked up on an index.
    pub is_direct: bool,
    pub source: Option<PathBuf>,
    /// Its source is a folder as it is, and not a commit or an archive.
    pub is_from_folder: bool,
    pub is_for_this_machine: bool,
    pythons: Option<VersionSpecifiers>,
    metadata: PathBuf,
}

impl Installed {
    pub fn all_in(stage: &Path) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for entry in fs::read_dir(stage)? {
            let path = entry?.path();
            let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".dist-info"));
            let Some((name, version)) = stem.and_then(|stem| stem.rsplit_once('-')) else { continue };
            let origin = path.join("direct_url.json");
            let origin =
                origin.exists().then(|| files::read_json::<serde_json::Value>(&origin)).transpose()?;
            // A wheel from an index can have such a tag inside too. uv notes which ones it built.
            let was_built = path.join("uv_build.json").exists();
            all.push(Self {
                name: package_name(name),
                version: version.into(),
                is_direct: origin.is_some(),
                is_from_folder: origin.as_ref().is_some_and(|origin| origin.get("dir_info").is_some()),
                source: origin.and_then(|origin| local_path(origin["url"].as_str()?)),
                is_for_this_machine: was_built
                    && fields(&path.join("WHEEL"), "Tag")?.iter().any(|tag| tag.contains("-linux_")),
                pythons: fields(&path.join("METADATA"), "Requires-Python")?
                    .first()
                    .and_then(|it| it.parse().ok()),
                metadata: path.clone(),
            });
        }
        Ok(all)
    }

    /// Removes what uv noted of the file or folder that it came from, whose path and times differ between deploys.
    pub fn forget_local_source(&self, copies: &LocalCopies) -> Result<()> {
        const NOTES: [&str; 2] = ["direct_url.json", "uv_cache.json"];
        if self.source.is_none() {
            return Ok(());
        }
        let (record, metadata) = (self.metadata.join("RECORD"), self.metadata.join("METADATA"));
        if let Ok(text) = fs::read_to_string(&metadata) {
            fs::write(&metadata, copies.to_originals(&text))?;
        }
        let mut kept = String::new();
        for line in files::read(&record)?.lines() {
            match line
                .split_once(".dist-info/")
                .and_then(|(name, rest)| Some((name, rest.split_once(',')?.0)))
            {
                Some((name, "METADATA")) => kept += &format!("{name}.dist-info/METADATA,,\n"),
                Some((_, file)) if NOTES.contains(&file) => {}
                _ => kept += &format!("{line}\n"),
            }
        }
        fs::write(&record, kept)?;
        let notes = NOTES.map(|name| self.metadata.join(name));
        Ok(notes.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?)
    }

    /// Its files, but for its metadata. Their paths are relative to the stage.
    pub fn files(&self) -> Result<Vec<PathBuf>> {
        let record = files::read(&self.metadata.join("RECORD"))?;
        let paths = record.lines().map(recorded_path);
        Ok(paths.filter(|path| !self.metadata.with_file_name(path).starts_with(&self.metadata)).collect())
    }

    pub fn remove_files(&self, is_unwanted: impl Fn(&Path) -> bool) -> Result<()> {
        let (record, mut kept) = (self.metadata.join("RECORD"), String::new());
        for line in files::read(&record)?.lines() {
            let path = recorded_path(line);
            let file = self.metadata.with_file_name(&path);
            if !is_unwanted(&path) {
                kept += &format!("{line}\n");
            } else {
                fs::remove_file(&file)?;
                let stage = self.metadata.parent();
                let folders = file.ancestors().skip(1).take_while(|folder| Some(*folder) != stage);
                folders.for_each(|folder| _ = fs::remove_dir(folder));
            }
        }
        Ok(fs::write(&record, kept)?)
    }

    pub fn supports(&self, python: &Version) -> bool {
        self.pythons.as_ref().is_none_or(|pythons| pythons.contains(python))
    }
}

/// The last two fields are a hash and a size. A path with a comma is in quotes.
fn recorded_path(line: &str) -> PathBuf {
    line.rsplitn(3, ',').last().unwrap_or_default().trim_matches('"').replace("\"\"", "\"").into()
}

/// The values of a field in one of a wheel's own files. A description, in any encoding, may follow the fields.
pub fn fields(file: &Path, name: &str) -> Result<Vec<String>> {
    let bytes = fs::read(file)?;
    let text = String::from_utf8_lossy(&bytes);
    let head = text.lines().take_while(|line| !line.is_empty());
    Ok(head.filter_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().into())).collect())
}
