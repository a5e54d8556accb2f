//! Replicas whose links have ended. Each may be the only copy of its counts, so it waits for the bucket on this node's disk.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use crate::luck;
use crate::messages::Replication;
use crate::table::encode;

const FOLDER: &str = "orphaned-counts";

/// Its encoding is a stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Orphan {
    pub worker: String,
    pub replica: Replication,
}

impl Orphan {
    pub fn new_file(data_dir: &Path) -> PathBuf {
        data_dir.join(FOLDER).join(format!("{:016x}", luck::rng().random::<u64>()))
    }

    /// Those that an earlier life of this node has left, with any whose writing was cut short.
    pub fn files(data_dir: &Path) -> Vec<PathBuf> {
        let entries = fs::read_dir(data_dir.join(FOLDER)).into_iter().flatten().flatten();
        let mut files = Vec::from_iter(entries.map(|entry| entry.path()));
        files.sort();
        files
    }

    pub fn write(&self, file: &Path) -> Result<()> {
        let folder = file.parent().context("the file has no folder")?;
        fs::create_dir_all(folder)?;
        durable::sync_name(folder)?;
        let encoded = encode(self);
        Ok(durable::replace(file, &[&crc32c::crc32c(&encoded).to_le_bytes(), &encoded[..]].concat())?)
    }

    pub fn read(file: &Path) -> Result<Self> {
        let contents = fs::read(file)?;
        let (sum, encoded) = contents.split_first_chunk().context("it is cut short")?;
        ensure!(crc32c::crc32c(encoded).to_le_bytes() == *sum, "it is damaged");
        Ok(postcard::from_bytes(encoded)?)
    }
}
