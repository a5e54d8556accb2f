//! A tenant's container image. Control turns its layers into a list of plain steps, and workers replay those.
//!
//! So only control reads a stranger's tar archives, and it writes nothing to a disk. It follows every link and whiteout in a
//! model of the tree, and counts what the steps will take. A worker reserves that much, and follows no link.

mod convert;
mod file_tree;
mod parts;
#[cfg(test)]
mod tests;
mod unpack;

pub use convert::{Converter, DiskUse};
pub use parts::MAX_PART_BYTES;
use serde::{Deserialize, Serialize};
pub use unpack::{MOUNT_POINTS, PRELOADS_WITH_LIBDL, make_working_directory, unpack};

/// Relative to the root, and through real folders only.
type PlainPath = Vec<u8>;

/// This is a stored format. Each step is in postcard's encoding, after its length in two bytes.
#[derive(Serialize, Deserialize)]
enum Step {
    Folder(PlainPath),
    /// Its contents follow.
    File {
        path: PlainPath,
        bytes: u64,
        modified_unix_s: u32,
        is_executable: bool,
    },
    Symlink {
        path: PlainPath,
        target: Vec<u8>,
    },
    HardLink {
        path: PlainPath,
        original: PlainPath,
    },
    RemoveFile(PlainPath),
    /// It is empty by then.
    RemoveFolder(PlainPath),
}
