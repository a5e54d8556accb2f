use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;

use anyhow::Result;
use tar::EntryType::{self, Char, Directory, GNULongName, Link, Regular, Symlink};
use tempfile::TempDir;

use super::*;

/// Its type, its path, and its contents or where it leads.
type Entry<'a> = (EntryType, &'a str, &'a str);

fn header(kind: EntryType, path: &str, bytes: u64) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
    header.set_entry_type(kind);
    header.set_mode(0o4700);
    header.set_size(bytes);
    header.set_mtime(1234);
    header.set_cksum();
    header
}

fn layer(entries: &[Entry]) -> Vec<u8> {
    let mut tar = tar::Builder::new(Vec::new());
    for &(kind, path, text) in entries {
        let (contents, target) = if kind == Regular { (text, "") } else { ("", text) };
        let mut header = header(kind, path, contents.len() as u64);
        header.set_link_name_literal(target).unwrap();
        header.set_cksum();
        tar.append(&header, contents.as_bytes()).unwrap();
    }
    tar.into_inner().unwrap()
}

fn convert(layers: impl IntoIterator<Item = impl Read>) -> Result<Vec<Vec<u8>>> {
    let mut parts = Vec::new();
    let mut converter = Converter::new(100 << 20, |part| {
        parts.push(part);
        Ok(())
    });
    layers.into_iter().try_for_each(|layer| converter.add_layer(layer, &|| false))?;
    drop(converter);
    Ok(parts)
}

/// The folder beside the root has one file, `secret`. Whatever is accepted must unpack.
fn unpacked(layers: &[&[Entry]]) -> Result<(TempDir, PathBuf)> {
    let parts = convert(layers.iter().map(|entries| io::Cursor::new(layer(entries))))?;
    let outside = tempfile::tempdir()?;
    let root = outside.path().join("root");
    fs::write(outside.path().join("secret"), "kept")?;
    unpack(&parts.concat()[..], &root, b"").unwrap_or_else(|error| panic!("{layers:?}: {error:#}"));
    assert_eq!(fs::read_dir(outside.path())?.count(), 2);
    assert_eq!(fs::read_to_string(outside.path().join("secret"))?, "kept");
    Ok((outside, root))
}

#[test]
fn a_device_hides_a_lower_file_and_a_sparse_file_of_pax_is_refused() {
    let (_outside, root) = unpacked(&[&[(Regular, "file", "old")], &[(Char, "file", "")]]).unwrap();
    assert!(!root.join("file").exists());

    let mut tar = tar::Builder::new(Vec::new());
    tar.append_pax_extensions([("GNU.sparse.name", &b"file"[..])]).unwrap();
    tar.append(&header(Regular, "GNUSparseFile.0/file", 0), io::empty()).unwrap();
    let refusal = convert([&tar.into_inner().unwrap()[..]]).unwrap_err();
    assert!(format!("{refusal:#}").contains("sparse file"));
}

#[test]
fn a_hard_link_to_a_device_is_left_out_too_and_later_layers_can_replace_both() {
    let devices = [(Char, "dev/null", ""), (Link, "twin", "dev/null"), (Link, "third", "twin")];
    let (_outside, root) =
        unpacked(&[&devices, &[(Regular, ".wh.dev", ""), (Regular, "third", "new")]]).unwrap();

    assert!(!root.join("twin").exists() && root.join("third").is_file());
}

#[test]
fn layers_are_applied_as_the_specification_says() {
    let lower = [
        (Regular, "./usr/lib/old", "1"),
        (Symlink, "lib", "/usr/lib"),
        (Link, "usr/twin", "lib/old"),
        (Regular, "app/deep/lower", ""),
        (Regular, "was_folder/file", ""),
        (Regular, "gone/file", ""),
    ];
    let upper = [
        (Regular, "lib/old", "2"),
        (Regular, "app/deep/upper", ""),
        (Regular, "app/.wh..wh..opq", ""),
        (Regular, "was_folder", "3"),
        (Regular, ".wh.was_folder", ""),
        (Regular, ".wh.gone", ""),
    ];

    let (_outside, root) = unpacked(&[&lower, &upper]).unwrap();

    let read = |path| fs::read_to_string(root.join(path)).unwrap();
    assert_eq!(["usr/twin", "usr/lib/old", "was_folder"].map(read), ["1", "2", "3"]);
    let exists = ["app/deep/upper", "app/deep/lower", "gone"].map(|path| root.join(path).exists());
    assert_eq!(exists, [true, false, false]);
    assert_eq!(fs::metadata(root.join("usr/twin")).unwrap().mtime(), 1234);
}

#[test]
fn a_hostile_layer_touches_nothing_outside_and_makes_nothing_dangerous() {
    for refused in [
        &[(Regular, "usr/../../escaped", "")][..],
        &[(Link, "stolen", "../secret")],
        &[(Symlink, "up", ".."), (Link, "stolen", "up/secret")],
        &[(Symlink, "loop", "loop"), (Regular, "loop/x", "")],
        &[(Regular, "a/b", ""), (Link, "a", "a/b")],
    ] {
        assert!(unpacked(&[refused]).is_err(), "{refused:?}");
    }

    let (_outside, root) = unpacked(&[&[
        (Symlink, "up", "../.."),
        (Regular, "up/escaped", ""),
        (Regular, "up/.wh.secret", ""),
        (Regular, ".wh...", ""),
        (Char, "device", ""),
        (Symlink, "proc", ".."),
        (Symlink, "run", ".."),
        (Symlink, "etc/hosts", "../../secret"),
    ]])
    .unwrap();

    assert!(!root.join("device").exists());
    assert_eq!(fs::metadata(root.join("escaped")).unwrap().permissions().mode() & 0o7777, 0o755);
    assert!(MOUNT_POINTS.iter().all(|dir| root.join(&dir[1..]).canonicalize().unwrap().ends_with(&dir[1..])));
}

#[test]
fn whatever_is_accepted_unpacks() {
    let mut random = fastrand::Rng::with_seed(1);
    let path = |random: &mut fastrand::Rng, names: &[&str]| {
        Vec::from_iter((0..random.usize(1..4)).map(|_| *random.choice(names).unwrap())).join("/")
    };
    let mut accepted = 0;
    for _ in 0..500 {
        let entries = [(); 6].map(|()| {
            let kind = random.choice([Regular, Directory, Directory, Symlink, Symlink, Link]).unwrap();
            let name = path(&mut random, &["a", "a", "b", "etc", ".wh.a", ".wh..wh..opq"]);
            (kind, name, path(&mut random, &["a", "a", "b", "..", "/"]))
        });
        let entries = entries.each_ref().map(|(kind, path, target)| (*kind, &**path, &**target));
        accepted += usize::from(unpacked(&[&entries[..3], &entries[3..]]).is_ok());
    }
    assert!(accepted > 50, "{accepted}");
}

#[test]
fn a_bomb_is_refused_without_being_read() {
    for (kind, complaint) in [(Regular, "has over"), (GNULongName, "too large")] {
        let header = header(kind, "bomb", 1 << 40);
        let error = convert([header.as_bytes().chain(io::repeat(b'a'))]).unwrap_err();
        assert!(format!("{error:#}").contains(complaint), "{error:#}");
    }
}

#[test]
fn an_abandoned_layer_is_left_though_all_of_it_has_arrived() {
    let layer = zstd::encode_all(&layer(&[(Regular, "again", ""); 100])[..], 1).unwrap();
    let (mut converter, asked) = (Converter::new(100 << 20, |_| Ok(())), std::cell::Cell::new(0));

    assert!(converter.add_layer(&layer[..], &|| asked.replace(asked.get() + 1) > 10).is_err());

    assert!(converter.disk_use().inodes < 50);
}

#[test]
fn a_large_file_spans_parts_which_do_not_depend_on_later_layers() {
    let mut contents = vec![0; MAX_PART_BYTES + 512];
    fastrand::fill(&mut contents);
    let base = [header(Regular, "model", contents.len() as u64).as_bytes(), &contents[..]].concat();
    let [first, second] =
        ["1", "2"].map(|text| convert([&base[..], &layer(&[(Regular, "app", text)])]).unwrap());
    let folder = tempfile::tempdir().unwrap();

    unpack(&first.concat()[..], &folder.path().join("root"), b"").unwrap();

    assert!(fs::read(folder.path().join("root/model")).unwrap() == contents);
    assert!(first.len() == 3 && first.iter().all(|part| part.len() <= MAX_PART_BYTES));
    assert!(first[..2] == second[..2] && first[2] != second[2]);
}
