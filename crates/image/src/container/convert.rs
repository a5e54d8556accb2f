//! Reads an image's layers as they arrive, and writes the steps that unpack them.

use std::cell::Cell;
use std::io::{self, Read, Write};

use anyhow::{Context, Result, ensure};
use tar::EntryType;

use super::Step;
use super::file_tree::FileTree;
use super::parts::PartWriter;
use crate::archive;

const DISK_BLOCK: u64 = 4096;
/// What a worker adds to an image: mount points, and links to its own files.
const ADDED_INODES: u64 = 16;
/// An entry's headers, which `tar` holds in memory, or what follows an archive's last entry.
const MAX_HEADER_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct DiskUse {
    pub bytes: u64,
    pub inodes: u64,
}

pub struct Converter<F> {
    tree: FileTree,
    output: PartWriter<F>,
    max_bytes: u64,
    /// Files that a later layer replaces count too, as on Lambda.
    disk_bytes: u64,
    /// Of the archives. Entries that make no file cost time all the same.
    read_bytes: u64,
}

impl<F: FnMut(Vec<u8>) -> io::Result<()>> Converter<F> {
    /// `store` is given each part in turn.
    pub fn new(max_bytes: u64, store: F) -> Self {
        let (tree, output) = (FileTree::default(), PartWriter::new(store));
        Self { tree, output, max_bytes, disk_bytes: ADDED_INODES * DISK_BLOCK, read_bytes: 0 }
    }

    /// Reads `layer` to its end, where a reader may find that it does not match its digest. A few of its bytes can stand
    /// for hours of work, so this also stops as soon as it `is_abandoned`.
    pub fn add_layer(&mut self, mut layer: impl Read, is_abandoned: &dyn Fn() -> bool) -> Result<()> {
        self.tree.layer += 1;
        let allowance = Cell::new(MAX_HEADER_BYTES);
        let input = archive::decompress(&mut layer)?;
        let mut tar = tar::Archive::new(Limited { input, allowance: &allowance, is_abandoned });
        for entry in tar.entries()? {
            let mut entry = entry.context("reading its tar archive")?;
            let bytes = entry.size();
            self.read_bytes = (self.read_bytes + MAX_HEADER_BYTES - allowance.get()).saturating_add(bytes);
            self.check_size()?;
            allowance.set(bytes);
            self.add_entry(&mut entry).with_context(|| {
                format!(
                    "at {:?}",
                    String::from_utf8_lossy(&entry.path_bytes()).chars().take(200).collect::<String>()
                )
            })?;
            io::copy(&mut entry, &mut io::sink())?;
            allowance.set(MAX_HEADER_BYTES);
        }
        io::copy(&mut tar.into_inner(), &mut io::sink())?;
        io::copy(&mut layer, &mut io::sink())?;
        Ok(self.output.flush()?)
    }

    pub fn disk_use(&self) -> DiskUse {
        DiskUse { bytes: self.disk_bytes, inodes: self.tree.entries + ADDED_INODES }
    }

    fn add_entry(&mut self, entry: &mut tar::Entry<impl Read>) -> Result<()> {
        if entry.header().entry_type().is_file() {
            let mut extensions = entry.pax_extensions()?.into_iter().flatten().flatten();
            let is_sparse = extensions.any(|it| it.key_bytes().starts_with(b"GNU.sparse."));
            ensure!(!is_sparse, "it is a sparse file in the PAX format; make the layer without `--sparse`");
        }
        let path = self.tree.resolve(&entry.path_bytes())?;
        let Some((name, folder)) = path.split_last() else { return Ok(()) };
        let (header, target) = (entry.header(), entry.link_name_bytes().unwrap_or_default());
        match (name.strip_prefix(b".wh."), header.entry_type()) {
            (Some(b".wh..opq"), _) => self.tree.hide(folder, None)?,
            (Some(hidden), _) => self.tree.hide(folder, Some(hidden))?,
            (_, EntryType::Directory) => self.tree.add_folder(&path)?,
            (_, EntryType::Symlink) => self.tree.add_symlink(&path, &target)?,
            (_, EntryType::Link) => self.tree.add_hard_link(&path, &target)?,
            (_, EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse) => {
                // Python's bytecode may record when its source was modified.
                let modified_unix_s = header.mtime().map_or(0, |time| time.try_into().unwrap_or(0));
                let (bytes, is_executable) = (entry.size(), header.mode()? & 0o111 != 0);
                self.tree.add_file(&path, |path| Step::File {
                    path,
                    bytes,
                    modified_unix_s,
                    is_executable,
                })?;
            }
            (_, EntryType::Char | EntryType::Block | EntryType::Fifo) => self.tree.add_omitted(&path)?,
            _ => {}
        }
        std::mem::take(&mut self.tree.steps).iter().try_for_each(|step| self.write(step, entry))
    }

    fn write(&mut self, step: &Step, contents: &mut impl Read) -> Result<()> {
        self.disk_bytes += match step {
            Step::File { bytes, .. } => bytes.max(&1).next_multiple_of(DISK_BLOCK),
            Step::Folder(_) | Step::Symlink { .. } | Step::HardLink { .. } => DISK_BLOCK,
            Step::RemoveFile(_) | Step::RemoveFolder(_) => 0,
        };
        self.check_size()?;
        let encoded = postcard::to_stdvec(step)?;
        self.output.write_all(&u16::try_from(encoded.len())?.to_le_bytes())?;
        self.output.write_all(&encoded)?;
        if let Step::File { bytes, .. } = *step {
            ensure!(io::copy(&mut contents.take(bytes), &mut self.output)? == bytes, "it is cut short");
        }
        Ok(())
    }

    fn check_size(&self) -> Result<()> {
        let most = self.max_bytes;
        ensure!(self.disk_bytes.max(self.read_bytes) <= most, "unpacked, the image has over {most} bytes");
        Ok(())
    }
}

/// Fails once it has been asked for more than its allowance.
struct Limited<'a, R> {
    input: R,
    allowance: &'a Cell<u64>,
    is_abandoned: &'a dyn Fn() -> bool,
}

impl<R: Read> Read for Limited<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if (self.is_abandoned)() {
            return Err(io::Error::other("it was given up"));
        }
        let count = self.input.read(buffer)?;
        let left = self.allowance.get().checked_sub(count as u64);
        self.allowance.set(left.ok_or_else(|| io::Error::other("a header or the padding is too large"))?);
        Ok(count)
    }
}
