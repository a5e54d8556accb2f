//! The folder that holds the code of any number of backups. Each blob is a file, named and sealed as in the bucket.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use bucket::Damage;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use model::Code;
use tokio::task::spawn_blocking;

use crate::CodeStore;
use crate::encrypted::{self, EncryptedBlob};

pub(super) const BLOBS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct CodeFolder(pub PathBuf);

impl CodeFolder {
    /// Copies the blobs that are missing or damaged here, and returns how many those were, and those that the bucket has
    /// lost. The others get a new time of modification, so a file that is older than the oldest backup is needed by none.
    pub(super) async fn fill(&self, store: &CodeStore, blobs: HashSet<Code>) -> Result<(usize, Vec<Code>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        durable::sync_name(&self.0)?;
        let mut blobs = Vec::from_iter(blobs);
        // The new ones go first, since the bucket keeps them for only so long once they are unused.
        blobs.sort_by_cached_key(|code| self.has(*code));
        let keep = async |code| {
            if self.read(code).await.is_ok() {
                File::open(self.path_of(code))?.set_modified(SystemTime::now())?;
                return Ok((0, None));
            }
            let (folder, zip) = match store.get(code).await {
                // Servers that are down may have code that has yet to be migrated.
                Err(error)
                    if error.downcast_ref().is_some_and(|it| {
                        matches!(it, Damage::Corrupt(_)) || store.old().has_most_servers()
                    }) =>
                {
                    return Ok((0, Some(code)));
                }
                zip => (self.clone(), zip?),
            };
            spawn_blocking(move || folder.write(code, &zip)).await??;
            self.read(code).await.map(|_| (1, None))
        };
        let copied: Vec<_> =
            stream::iter(blobs).map(keep).buffer_unordered(BLOBS_AT_ONCE).try_collect().await?;
        Ok((copied.iter().map(|it| it.0).sum(), copied.iter().filter_map(|it| it.1).collect()))
    }

    pub(super) fn has(&self, code: Code) -> bool {
        self.path_of(code).exists()
    }

    /// Opened, and checked against its hash.
    pub(super) async fn read(&self, code: Code) -> Result<Bytes> {
        let path = self.path_of(code);
        let zip = spawn_blocking(move || encrypted::open(code, &fs::read(path)?)).await?;
        zip.with_context(|| format!("reading {}", self.path_of(code).display()))
    }

    fn write(&self, code: Code, zip: &[u8]) -> Result<()> {
        Ok(durable::replace_shared(&self.path_of(code), &encrypted::seal(code, zip))?)
    }

    fn path_of(&self, code: Code) -> PathBuf {
        self.0.join(hex::encode(EncryptedBlob::of(code).name))
    }
}
