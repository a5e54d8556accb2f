//! A runtime as this worker starts it: its image, and our own files for its language, which appear in `/var/runtime`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use image::Image;
use init::{IMAGE_DIRS, RUNTIME_DIR, native};
use linux::confined_command;
use model::{Language, Runtime};

macro_rules! source {
    ($path:literal) => {
        ($path, include_bytes!(concat!("../../../runtimes/", $path)))
    };
}

const PYTHON_FILES: &[(&str, &[u8])] = &[
    source!("awslambdaric/__init__.py"),
    source!("awslambdaric/lambda_context.py"),
    source!("bootstrap.py"),
    source!("lanternfish_connections.py"),
    source!("lanternfish_deferred.py"),
    source!("lanternfish_deferred_logs.py"),
    source!("lanternfish_deferred_numpy.py"),
    source!("lanternfish_exact.py"),
    source!("lanternfish_logging.py"),
    source!("lanternfish_priming.py"),
    source!("lanternfish_probes.py"),
    source!("lanternfish_randomness.py"),
    source!("lanternfish_runtime_api.py"),
    source!("lanternfish_template.py"),
    source!("lanternfish_threads.py"),
    source!("snapshot_restore_py.py"),
    ("_lanternfish_exact.so", native::PYTHON_EXACT),
    ("_lanternfish_runtime.so", native::PYTHON_RUNTIME),
    ("_lanternfish_template.so", native::PYTHON),
];
const NODE_FILES: &[(&str, &[u8])] = &[
    source!("bootstrap.cjs"),
    source!("node/callers.cjs"),
    source!("node/clock.cjs"),
    source!("node/compile-ahead.cjs"),
    source!("node/compile-cache.cjs"),
    source!("node/connections.cjs"),
    source!("node/exact.cjs"),
    source!("node/heap.cjs"),
    source!("node/lookups.cjs"),
    source!("node/math-random.cjs"),
    source!("node/module-bodies.cjs"),
    source!("node/precompile.cjs"),
    source!("node/priming.cjs"),
    source!("node/randomness.cjs"),
    source!("node/renewal.cjs"),
    source!("node/runtime-api.cjs"),
    source!("node/safe-points.cjs"),
    source!("node/streaming.cjs"),
    source!("node/template.cjs"),
    source!("node/tiering.cjs"),
    ("node/addon.node", native::NODE_ADDON),
    ("node/cloning.node", native::NODE_CLONING),
];
/// Given a source's name and text, prints its bytecode in hexadecimal.
const COMPILE_PYTHON: &str = "
import _frozen_importlib_external as importing, os, sys
print(importing._code_to_timestamp_pyc(compile(os.fsencode(sys.argv[2]), sys.argv[1], 'exec')).hex())";

pub struct InstalledRuntime {
    pub image: Image,
    /// Each is a folder on this machine, and where it appears in a sandbox.
    pub(crate) mounts: Vec<(PathBuf, PathBuf)>,
    /// What a sandbox runs. `None` if the function brings that.
    pub(crate) program: Option<PathBuf>,
    pub(crate) library_dirs: Vec<&'static str>,
}

impl InstalledRuntime {
    /// Writes our files into a new folder beneath `parent`. It blocks.
    pub fn new(runtime: Runtime, image: Image, parent: &Path) -> Result<Self> {
        let own_dir = parent.join(format!("{runtime}-{:08x}", rand::random::<u32>()));
        let (program, runtime_dir) = match runtime.language() {
            Language::Python => {
                write_files(&own_dir, PYTHON_FILES)?;
                compile_python(runtime, &image, &own_dir)?;
                open_to_all(&own_dir)?;
                (Some(image.find_program(runtime.name())?), Some(own_dir))
            }
            Language::Node => {
                write_files(&own_dir, NODE_FILES)?;
                open_to_all(&own_dir)?;
                (Some(image.find_program("node")?), Some(own_dir))
            }
            Language::Java | Language::Other => {
                let bootstrap = Path::new(RUNTIME_DIR).join("bootstrap");
                image.locate(&bootstrap).context("the image has no /var/runtime/bootstrap")?;
                (Some(bootstrap), image.locate(RUNTIME_DIR))
            }
            Language::Provided => (None, None),
        };
        let image_dirs = IMAGE_DIRS.iter().filter_map(|dir| Some((image.locate(dir)?, dir.into())));
        let mounts = image_dirs.chain(runtime_dir.map(|dir| (dir, RUNTIME_DIR.into()))).collect();
        let library_dirs = image.library_dirs().collect();
        Ok(Self { image, mounts, program, library_dirs })
    }
}

/// Replaces each of our sources in the folder with its bytecode.
fn compile_python(runtime: Runtime, image: &Image, folder: &Path) -> Result<()> {
    for (name, source) in PYTHON_FILES.iter().filter(|(name, _)| name.ends_with(".py")) {
        let mut python = confined_command(image, runtime.name())?;
        let printed = image::run(python.args(["-ISBc", COMPILE_PYTHON, name, str::from_utf8(source)?]))?;
        fs::write(folder.join(format!("{name}c")), hex::decode(printed.trim())?)?;
        fs::remove_file(folder.join(name))?;
    }
    Ok(())
}

fn write_files(folder: &Path, files: &[(&str, &[u8])]) -> Result<()> {
    for (name, contents) in files {
        let path = folder.join(name);
        fs::create_dir_all(path.parent().unwrap_or(folder))?;
        fs::write(path, contents)?;
    }
    Ok(())
}

/// Each sandbox has a user ID of its own, and the worker's umask must not matter.
fn open_to_all(path: &Path) -> std::io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(0o755))?;
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| open_to_all(&entry?.path()))?;
    }
    Ok(())
}
