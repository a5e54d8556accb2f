//! Several zips as one.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;

use bytes::Bytes;
use zip::write::SimpleFileOptions;
use zip::{DateTime, ZipWriter};

use crate::{Package, PackageError, corrupt, parent};

impl Package {
    /// A zip of what unpacking each in turn into one folder would leave. Files are not inflated on the way.
    pub fn merge(packages: &[Self]) -> Result<Bytes, PackageError> {
        let merged = concatenate(packages.iter())?;
        // One zip's link may stand where another has a folder, and together they may be too large.
        Self::open(merged.clone())?;
        Ok(merged)
    }

    /// As [`Self::merge`], with the higher limits of [`Self::open_stored`].
    pub fn with_bytecode(&self, bytecode: &[Self]) -> Result<Bytes, PackageError> {
        let merged = concatenate(std::iter::once(self).chain(bytecode))?;
        Self::open_stored(merged.clone().into())?;
        Ok(merged)
    }
}

fn concatenate<'a>(packages: impl Iterator<Item = &'a Package>) -> Result<Bytes, PackageError> {
    let (mut files, mut empty_folders) = (BTreeMap::new(), BTreeSet::new());
    for package in packages {
        files.extend(package.files.iter().map(|file| (file.path.as_str(), (package, file))));
        empty_folders.extend(package.folders.iter().map(String::as_str));
    }
    for path in files.keys() {
        empty_folders.remove(parent(path));
    }
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default().last_modified_time(DateTime::DEFAULT);
    for path in empty_folders {
        zip.add_directory(path, options).map_err(corrupt)?;
    }
    for (path, (package, file)) in files {
        let mut reader = package.reader();
        let written = match file.is_link {
            true => zip.add_symlink(path, String::from_utf8_lossy(&reader.link_target(file)?), options),
            false => {
                zip.raw_copy_file_rename(reader.archive.by_index_raw(file.index).map_err(corrupt)?, path)
            }
        };
        written.map_err(corrupt)?;
    }
    Ok(zip.finish().map_err(corrupt)?.into_inner().into())
}
