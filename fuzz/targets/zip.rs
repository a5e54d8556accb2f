//! A zip that control accepts can be unpacked, inside its folder and in the space that it declared.
#![no_main]

use std::fs;
use std::path::Path;

use bytes::Bytes;
use package::Package;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(package) = Package::open(Bytes::copy_from_slice(bytes)) else { return };
    if package.verify().is_err() {
        return;
    }
    let outside = tempfile::tempdir().unwrap();
    let root = outside.path().join("code");
    package.unpack(&root, 2).unwrap();
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 1);
    assert!(size(&root) <= package.unpacked_bytes());
});

fn size(path: &Path) -> u64 {
    match fs::symlink_metadata(path).unwrap() {
        folder if folder.is_dir() => {
            fs::read_dir(path).unwrap().map(|entry| size(&entry.unwrap().path())).sum()
        }
        file => file.len(),
    }
}
