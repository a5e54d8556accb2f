//! An image as one file, a tar compressed with Zstandard, and the other compressions that layers come in.

use std::fs::{File, Permissions};
use std::io::{BufReader, Cursor, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

const COMPRESSION_LEVEL: i32 = 3;
/// As much as Zstandard allows by default.
const MAX_XZ_MEMORY: u64 = 128 << 20;

pub fn pack(root: &Path, output: impl Write) -> Result<()> {
    let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    let mut tar = tar::Builder::new(encoder);
    tar.follow_symlinks(false);
    tar.sparse(false);
    tar.append_dir_all(".", root)?;
    tar.into_inner()?.finish()?;
    Ok(())
}

/// Tells the compression, if any, by the first bytes.
pub fn decompress<'a>(mut input: impl Read + 'a) -> Result<Box<dyn Read + 'a>> {
    let mut magic = Vec::new();
    input.by_ref().take(5).read_to_end(&mut magic)?;
    let input = BufReader::with_capacity(64 << 10, Cursor::new(magic.clone()).chain(input));
    Ok(match magic[..] {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(input)?),
        [0xfd, b'7', b'z', b'X', b'Z', ..] => {
            let decoder = liblzma::stream::Stream::new_stream_decoder(MAX_XZ_MEMORY, 0)?;
            Box::new(liblzma::bufread::XzDecoder::new_stream(input, decoder))
        }
        _ => Box::new(input),
    })
}

/// The file appears only when it is complete and on the disk.
pub fn write_file(path: &Path, fill: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let draft = NamedTempFile::new_in(path.parent().context("a file is in a folder")?)?;
    fill(draft.as_file())?;
    draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
    Ok(durable::persist(draft, path)?)
}
