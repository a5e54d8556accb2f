use std::fmt::Write as _;

use super::*;

pub fn python() -> Python {
    let runtime = "python3.11".parse().unwrap();
    Python { runtime, image: image::prepare(runtime).unwrap(), is_added: false }
}

fn zip_of(files: &[(&str, &[u8])]) -> Bytes {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (path, content) in files {
        zip.start_file(path, SimpleFileOptions::default()).unwrap();
        zip.write_all(content).unwrap();
    }
    zip.finish().unwrap().into_inner().into()
}

/// A module that is large enough to be compiled, and compresses no better than real code.
fn module() -> Vec<u8> {
    let mut text = String::new();
    (0..300_u64).for_each(|n| _ = writeln!(text, "name_{:x} = {n}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    text.into()
}

fn compile(files: &[(&str, &[u8])], time_allowed: Duration) -> Output {
    let job = Job::new(zip_of(files), python()).unwrap();
    job.run(job.useful_compilers(), Instant::now() + time_allowed).unwrap()
}

/// The names of the `.pyc` files that compiling adds.
fn compiled(files: &[(&str, &[u8])]) -> Vec<String> {
    let Some(zip) = compile(files, Duration::from_secs(100)).zip else { return Vec::new() };
    let package = Package::open(zip).unwrap();
    package.verify().unwrap();
    let paths = package.files().map(|file| file.path().display().to_string());
    paths.filter(|path| files.iter().all(|(given, _)| given != path)).collect()
}

#[test]
fn every_source_that_compiles_gets_bytecode() {
    let too_deep = format!("x = {}1", "-".repeat(100_000));
    let added = compiled(&[
        ("a/broken.py", b"print 'Python 2'"),
        ("a/deep.py", too_deep.as_bytes()),
        ("a/latin.py", b"# coding: latin-1\nx = '\xe9'"),
        ("a/names.py", "é = '\\N{EM DASH}' if 0 is 0 else 1".as_bytes()),
        ("data.txt", b"not Python"),
        ("index.py", &module()),
    ]);

    let expected = ["__pycache__/index", "a/__pycache__/latin", "a/__pycache__/names"];
    assert_eq!(added, expected.map(|name| format!("{name}.cpython-311.pyc")));
}

#[test]
fn a_little_source_is_not_worth_a_second_zip() {
    assert!(compiled(&[("index.py", b"x = 1"), ("data.txt", &module())]).is_empty());
}

#[test]
fn bytecode_that_would_dwarf_the_upload_is_left_out() {
    // The parser folds each line into a different constant of 4 KB.
    let bomb: String = (0..2000).map(|n| format!("x = {}**8, '{n:04}' * 1000\n", 50_000 + n)).collect();

    assert_eq!(
        compiled(&[("a.py", b"x = 1"), ("bomb.py", bomb.as_bytes())]),
        ["__pycache__/a.cpython-311.pyc"]
    );
}

#[test]
fn a_zip_with_no_place_for_bytecode_goes_without() {
    assert!(compiled(&[("index.py", &module()), ("__pycache__", b"a file, not a folder")]).is_empty());
}

#[test]
fn sources_whose_bytecode_has_one_name_do_not_fail_the_job() {
    let added = compiled(&[("a/.py", b"x = 1"), ("a/.py.py", b"x = 2"), ("index.py", &module())]);

    assert!(added.contains(&"__pycache__/index.cpython-311.pyc".into()));
}

#[test]
fn a_name_with_no_room_for_a_suffix_does_not_fail_the_job() {
    let name = format!("{}.py", "a".repeat(252));

    assert!(compiled(&[(&name, &module())]).is_empty());
}

#[test]
fn the_deadline_ends_the_work() {
    let output = compile(&[("index.py", &module())], Duration::ZERO);

    assert!(output.timed_out && output.zip.is_none());
}
