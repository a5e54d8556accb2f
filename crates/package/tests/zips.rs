use std::fs;
use std::io::{Cursor, Write};
use std::os::unix::fs::PermissionsExt;

use package::{Chunks, Package, PackageError};
use zip::write::SimpleFileOptions;

/// A name like `a -> b` makes a link.
fn zip_of(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default().unix_permissions(0o600);
    for (name, content) in files {
        if let Some((link, target)) = name.split_once(" -> ") {
            zip.add_symlink(link, target, options).unwrap();
        } else {
            zip.start_file(name, options).unwrap();
            zip.write_all(content).unwrap();
        }
    }
    zip.finish().unwrap().into_inner()
}

fn check(zip: Vec<u8>) -> Result<(), PackageError> {
    Package::open(zip.into())?.verify()
}

/// Rewrites the size that the table of contents gives for the first file.
fn claim_size(mut zip: Vec<u8>, size: u32) -> Vec<u8> {
    let header = zip.windows(4).position(|bytes| bytes == b"PK\x01\x02").unwrap();
    zip[header + 24..header + 28].copy_from_slice(&size.to_le_bytes());
    zip
}

#[test]
fn files_folders_and_links_are_unpacked_for_anyone_to_read() {
    let zip = zip_of(&[("./app.py", b"one"), ("lib\\deep/util.py", b"two"), ("bin/run -> ../app.py", b"")]);
    let disk = tempfile::tempdir().unwrap();
    let root = disk.path().join("code");

    Package::open(zip.into()).unwrap().unpack(&root, 2).unwrap();

    assert_eq!(fs::read(root.join("lib/deep/util.py")).unwrap(), b"two");
    assert_eq!(fs::read(root.join("bin/run")).unwrap(), b"one");
    assert_eq!(fs::metadata(root.join("app.py")).unwrap().permissions().mode() & 0o7777, 0o755);
}

#[test]
fn a_merged_zip_keeps_links_empty_folders_and_any_name() {
    let first = zip_of(&[("empty/", b""), ("café.py", b"one"), ("link -> café.py", b""), ("same", b"old")]);
    let packages = [first, zip_of(&[("same", b"new")])].map(|zip| Package::open(zip.into()).unwrap());
    let disk = tempfile::tempdir().unwrap();
    let root = disk.path().join("code");

    Package::open(Package::merge(&packages).unwrap()).unwrap().unpack(&root, 1).unwrap();

    assert!(root.join("empty").is_dir());
    assert_eq!(fs::read(root.join("link")).unwrap(), b"one");
    assert_eq!(fs::read(root.join("same")).unwrap(), b"new");
}

#[test]
fn files_are_unpacked_as_their_chunks_arrive_and_a_missing_chunk_is_an_error() {
    const CHUNK_BYTES: usize = 10_000;
    let noise: Vec<u8> = (0..5_000_u32).flat_map(|number| package::hash(&number.to_le_bytes()).0).collect();
    let zip = zip_of(&[("early", b"here"), ("late", &noise)]);
    let (sender, chunks) = Chunks::channel(zip.len() as u64, CHUNK_BYTES);
    for (index, chunk) in zip.chunks(CHUNK_BYTES).enumerate().filter(|(index, _)| *index != 5) {
        sender.send(index, chunk.to_vec().into());
    }
    let disk = tempfile::tempdir().unwrap();
    let root = disk.path().join("code");

    std::thread::scope(|scope| {
        let unpacking = scope.spawn(|| Package::open_stored(chunks).unwrap().unpack(&root, 1));
        while !root.join("late").exists() {
            assert!(!unpacking.is_finished());
            std::thread::yield_now();
        }
        assert_eq!(fs::read(root.join("early")).unwrap(), b"here");
        drop(sender);
        assert!(unpacking.join().unwrap().is_err());
    });
}

#[test]
fn paths_that_escape_are_refused() {
    for name in ["../up", "a/../../up", "/etc/passwd", "..\\up", "a\0b", ".", &"n".repeat(256)] {
        assert!(matches!(check(zip_of(&[(name, b"x")])), Err(PackageError::BadPath(_))), "{name:?}");
    }
}

#[test]
fn nothing_is_written_through_a_link() {
    let zip = zip_of(&[("out -> /etc", b""), ("out/cron.d/job", b"x")]);
    assert!(matches!(check(zip), Err(PackageError::BadPath(_))));
}

#[test]
fn nothing_is_written_through_a_link_that_comes_later() {
    let zip = zip_of(&[("out/cron.d/job", b"x"), ("out -> /etc", b"")]);
    assert!(matches!(check(zip), Err(PackageError::BadPath(_))));
}

#[test]
fn the_last_file_of_a_name_wins() {
    let mut zip = zip_of(&[("one", b"first"), ("./one -> /etc/passwd", b""), ("two", b"last")]);
    // The writer refuses to use a name twice.
    while let Some(at) = zip.windows(3).position(|bytes| bytes == b"two") {
        zip[at..at + 3].copy_from_slice(b"one");
    }
    let (package, disk) = (Package::open(zip.into()).unwrap(), tempfile::tempdir().unwrap());

    package.unpack(&disk.path().join("code"), 1).unwrap();

    assert_eq!(fs::read(disk.path().join("code/one")).unwrap(), b"last");
    assert_eq!(package.files().map(|file| package.read(file).unwrap()).collect::<Vec<_>>(), [b"last"]);
}

#[test]
fn a_bomb_is_refused_whether_or_not_it_admits_its_size() {
    let zip = zip_of(&[("zeros", &[0; 1 << 20])]);
    assert!(matches!(check(claim_size(zip.clone(), 300_000_000)), Err(PackageError::TooLarge)));
    assert!(matches!(check(claim_size(zip, 10)), Err(PackageError::Corrupt(_))));
}

#[test]
fn files_that_share_their_bytes_are_refused() {
    let padding: Vec<u8> =
        (0..10_000_u32).flat_map(|number| package::hash(&number.to_le_bytes()).0).collect();
    let mut zip = zip_of(&[("a", b"x"), ("b", b"x"), ("padding", &padding)]);
    // Inflating stops where its stream ends, but merging layers would copy all that each claims.
    let headers: Vec<_> = (0..zip.len()).filter(|at| zip[*at..].starts_with(b"PK\x01\x02")).collect();
    for header in &headers[..2] {
        zip[header + 20..header + 24].copy_from_slice(&300_000_u32.to_le_bytes());
    }
    assert!(matches!(check(zip), Err(PackageError::Corrupt(_))));
}

#[test]
fn damage_anywhere_is_an_error_or_harmless_but_never_a_panic() {
    let zip = zip_of(&[("app.py", b"def handler(event, context): return event"), ("l -> app.py", b"")]);
    let mut refused = 0;
    for at in 0..zip.len() {
        assert!(check(zip[..at].to_vec()).is_err());
        let mut damaged = zip.clone();
        damaged[at] ^= 0xff;
        refused += usize::from(check(damaged).is_err());
    }
    assert!(refused > 50);
}

#[test]
fn an_empty_file_counts_as_taking_room_on_the_disk() {
    let size = |files: &[(&str, &[u8])]| Package::open(zip_of(files).into()).unwrap().unpacked_bytes();
    assert_eq!(size(&[("a", b""), ("b", b"")]), size(&[("a", b"1"), ("b", b"2")]));
}

#[test]
fn an_empty_zip_is_refused() {
    assert!(matches!(check(zip_of(&[])), Err(PackageError::Empty)));
}

#[test]
fn a_table_of_contents_that_would_take_far_more_memory_than_its_size_is_refused() {
    // The folder's entry comes so many times, each with so many empty extra fields.
    let verify = |repeats: usize, fields: usize| {
        let mut zip = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
        zip.start_file("f", zip::write::SimpleFileOptions::default()).unwrap();
        zip.add_directory("d/", zip::write::SimpleFileOptions::default()).unwrap();
        let plain = zip.finish().unwrap().into_inner();
        let entries: Vec<_> = (0..plain.len()).filter(|&at| plain[at..].starts_with(b"PK\x01\x02")).collect();
        let mut folder = plain[entries[1]..][..46 + "d/".len()].to_vec();
        folder[30..32].copy_from_slice(&(4 * fields as u16).to_le_bytes());
        folder.extend(b"\x34\x12\0\0".repeat(fields));
        let mut zip = [&plain[..entries[1]], &folder.repeat(repeats)].concat();

        let (count, start, end) = (1 + repeats as u64, entries[0] as u64, zip.len() as u64);
        zip.extend(b"PK\x06\x06\x2c\0\0\0\0\0\0\0\x2d\0\x2d\0\0\0\0\0\0\0\0\0");
        zip.extend([count, count, end - start, start].map(u64::to_le_bytes).concat());
        zip.extend([&b"PK\x06\x07\0\0\0\0"[..], &end.to_le_bytes(), b"\x01\0\0\0"].concat());
        zip.extend([&b"PK\x05\x06\0\0\0\0"[..], &[0xff; 12], b"\0\0"].concat());
        Package::open(zip.into()).unwrap().verify()
    };

    verify(1000, 4).unwrap();
    assert!(verify(40, 16_000).is_err());
    assert!(verify(250_000, 0).is_err());
}
