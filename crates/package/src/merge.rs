//! Several zips as one.

use std::collections::BTreeMap;
use std::io::Cursor;

use bytes::Bytes;
use zip::write::SimpleFileOptions;
use zip::{DateTime, ZipWriter};

use crate::{Package, PackageError, corrupt};

impl Package {
    /// A zip of what unpacking each in turn into one folder would leave. Files are not inflated on the way.
    pub fn merge(packages: &[Self]) -> Result<Bytes, PackageError> {
        let mut files = BTreeMap::new();
        for package in packages {
            files.extend(package.files.iter().map(|entry| (&entry.path, (package, entry))));
        }
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        let options = SimpleFileOptions::default().last_modified_time(DateTime::DEFAULT);
        for (path, (package, entry)) in files {
            let (name, mut archive) = (path.to_string_lossy(), package.archive.clone());
            let written = match entry.is_link {
                true => {
                    zip.add_symlink(name, String::from_utf8_lossy(&entry.link_target(&mut archive)?), options)
                }
                false => zip.raw_copy_file_rename(archive.by_index_raw(entry.index).map_err(corrupt)?, name),
            };
            written.map_err(corrupt)?;
        }
        let merged = Bytes::from(zip.finish().map_err(corrupt)?.into_inner());
        // One zip's link may stand where another has a folder, and together they may be too large.
        Self::open(merged.clone())?;
        Ok(merged)
    }
}
