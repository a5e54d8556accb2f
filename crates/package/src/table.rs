//! Reading a zip's table of contents without holding it. With 100,000 long names, it would take hundreds of megabytes.

use std::hash::{BuildHasher, RandomState};

use zip::read::Config;
use zip::unstable::read::ZipIterable;

use crate::{Chunks, File, PackageError, bad_path, contained, corrupt};

pub struct Table(ZipIterable<Chunks>);

impl Table {
    pub fn open(zip: &Chunks) -> Result<Self, PackageError> {
        ZipIterable::try_new(zip.clone(), Config::default()).map(Self).map_err(corrupt)
    }

    /// Files, links and folders, in the zip's order.
    pub fn entries(&mut self) -> Result<impl Iterator<Item = Result<File, PackageError>>, PackageError> {
        Ok(self.0.files().map_err(corrupt)?.enumerate().map(|(index, entry)| {
            let entry = entry.map_err(corrupt)?;
            let name = entry.name().map_err(corrupt)?;
            let path = contained(&name).ok_or_else(|| bad_path(&name))?;
            Ok(File { path, index, entry: entry.into() })
        }))
    }
}

/// Stands for a path. It has 128 bits and a secret key, so nobody can make two paths collide.
pub type PathHash = [u64; 2];

#[derive(Default)]
pub struct PathHasher(RandomState);

impl PathHasher {
    pub fn hash(&self, path: &str) -> PathHash {
        [0_u8, 1].map(|half| self.0.hash_one((half, path)))
    }
}
