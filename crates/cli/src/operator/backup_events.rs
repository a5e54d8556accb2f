//! The queued events and dead letters in a backup's file.

use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::Result;
use catalog::seal::Seal;
use dispatcher::backup::{Stores, count};
use model::{Catalog, Role};
use tempfile::TempDir;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

use crate::plan::{self, Plan};

/// Backups up to release 0.3 lack it.
const EVENTS_FILE: &str = "events";
/// It is there, and empty, if a majority of the stores was read.
const WHOLE_FILE: &str = "events-are-whole";

/// Only a dispatcher may both read the queue and write to it.
fn connect(dir: &Path, scratch: &Path) -> Result<Stores> {
    Stores::connect(&Plan::read(dir)?.act_as(Role::Dispatcher, dir, scratch)?)
}

/// Adds them to a backup that is in `folder`. Gives their number, and why some may be missing.
pub async fn save(
    dir: &Path,
    backup: &File,
    folder: &Path,
    catalog: &Catalog,
) -> Result<(usize, Option<anyhow::Error>)> {
    let (scratch, seal) = (tempfile::tempdir()?, Seal::from_file(&plan::seal_key_in(dir))?);
    let mut stores = match connect(dir, scratch.path()) {
        Ok(stores) => stores,
        Err(error) => return Ok((0, Some(error))),
    };
    let mut archive = ZipWriter::new_append(backup)?;
    let uncompressed = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    archive.start_file(EVENTS_FILE, uncompressed.large_file(true))?;
    stores.save(catalog, &seal, folder, &mut archive).await?;
    let failure = stores.check_majority().err();
    if failure.is_none() {
        archive.start_file(WHOLE_FILE, uncompressed)?;
    }
    archive.finish()?.sync_all()?;
    Ok((count(&mut events_in(&mut ZipArchive::new(backup)?)?, &seal)?, failure))
}

/// What a restore does with them.
#[derive(Default)]
pub struct SavedEvents {
    dir: PathBuf,
    backup: PathBuf,
    is_wanted: bool,
    pub count: usize,
    pub are_whole: bool,
    checked: Option<(ZipArchive<File>, Stores, TempDir)>,
}

impl SavedEvents {
    pub fn new(dir: &Path, backup: &Path, is_wanted: bool) -> Self {
        Self { dir: dir.into(), backup: backup.into(), is_wanted, ..Self::default() }
    }
}

impl blobs::backup::Events for SavedEvents {
    async fn check(&mut self, seal: &Seal) -> Result<()> {
        let mut archive = ZipArchive::new(File::open(&self.backup)?)?;
        if self.is_wanted && archive.index_for_name(EVENTS_FILE).is_some() {
            self.count = count(&mut events_in(&mut archive)?, seal)?;
            self.are_whole = archive.index_for_name(WHOLE_FILE).is_some();
        }
        if self.count > 0 {
            let scratch = tempfile::tempdir()?;
            let mut stores = connect(&self.dir, scratch.path())?;
            stores.reach().await?;
            self.checked = Some((archive, stores, scratch));
        }
        Ok(())
    }

    async fn restore(&mut self, seal: &Seal) -> Result<()> {
        let Some((archive, stores, _)) = &mut self.checked else { return Ok(()) };
        stores.restore(&mut events_in(archive)?, seal).await
    }
}

fn events_in(archive: &mut ZipArchive<impl Read + Seek>) -> Result<BufReader<impl Read>> {
    Ok(BufReader::new(archive.by_name(EVENTS_FILE)?))
}
