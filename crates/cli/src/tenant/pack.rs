//! From a project's folder to a zip. The same sources give the same bytes, so a deploy that changes
//! nothing publishes nothing.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use model::{Language, PRIMING_EVENT_FILE};
use package::{Package, PackageError};
use serde_json::Value;
use tempfile::TempDir;

use super::ignore_rules::IGNORE_FILE;
use super::project::Project;
use super::sources::Copied;
use super::zip::zip;
use super::{java, native, node_modules, npm, python, sources, typescript};
use crate::files;
use crate::output::note;

pub const SCRATCH_PREFIX: &str = ".lanternfish-";

pub fn pack(folder: &Path, project: &Project, progress: &ProgressBar) -> Result<Vec<u8>> {
    let scratch = scratch_folder(folder)?;
    let stage = &scratch.path().canonicalize()?.join("stage");
    fs::create_dir(stage)?;
    let mut packages = None;
    match project.runtime.language() {
        Language::Provided if native::go_module(folder).is_some() => {
            native::build_go(folder, stage, progress)?
        }
        Language::Provided if folder.join("Cargo.toml").exists() => {
            native::build_rust(folder, stage, progress)?
        }
        Language::Java => {
            copy_sources(folder, project, stage, progress)?;
            java::check_handler(stage, project)?;
        }
        Language::Other => _ = copy_sources(folder, project, stage, progress)?,
        Language::Provided => {
            ensure!(
                folder.join("bootstrap").exists(),
                "the folder needs go.mod, Cargo.toml or a program named bootstrap"
            );
            copy_sources(folder, project, stage, progress)?;
            check_script(&folder.join("bootstrap"))?;
        }
        Language::Python => {
            packages = python_packages(folder, project, stage, progress)?;
            copy_sources(folder, project, stage, progress)?;
        }
        Language::Node => {
            let Copied { has_own_packages, .. } = copy_sources(folder, project, stage, progress)?;
            // This must not see the bundle, but esbuild's own errors are reported first.
            let checked = typescript::check_none_is_compiled(stage);
            let bundle = typescript::compile(folder, project.handler(), stage, progress)?;
            checked?;
            npm::save_manifest(folder, stage)?;
            let packages = node_modules::packages_in(stage)?;
            if has_own_packages {
                node_modules::check_none_is_missing(stage)?;
                progress.suspend(|| {
                    note!(
                        "Packed node_modules as it is, and installed nothing, as {IGNORE_FILE} includes it."
                    )
                });
            } else {
                let included = node_modules::SetAside::take(stage)?;
                npm::install(folder, project.runtime, stage, progress)?;
                included.put_back(stage)?;
            }
            node_modules::check_none_is_cut_off(folder, stage, &packages, has_own_packages)?;
            bundle.iter().try_for_each(|bundle| bundle.refresh(folder, stage, progress))?;
        }
    }
    check_priming_event(stage, project, progress)?;
    progress.set_message("Packing");
    let own = zip(stage)?;
    let Some(packages) = packages else { return Ok(own) };
    let own = open(own)?;
    own.iter().try_for_each(|own| python::check_no_clash(own, &packages))?;
    let parts: Vec<_> = [Some(packages), own].into_iter().flatten().collect();
    Ok(Package::merge(&parts)?.into())
}

/// Leaves the stage empty, so that the zip is the same whether or not they were cached.
fn python_packages(
    folder: &Path,
    project: &Project,
    stage: &Path,
    progress: &ProgressBar,
) -> Result<Option<Package>> {
    let cached = python::CachedPackages::of(folder, project.runtime)?;
    if let Some(packages) = cached.as_ref().and_then(python::CachedPackages::read) {
        return Ok(Some(packages));
    }
    python::install(folder, project.runtime, stage, progress)?;
    let zip = zip(stage)?;
    // Without the cache the next deploy is only slower.
    _ = cached.map(|cached| cached.keep(stage, &zip));
    fs::remove_dir_all(stage).and_then(|()| fs::create_dir(stage))?;
    open(zip)
}

fn open(zip: Vec<u8>) -> Result<Option<Package>> {
    match Package::open(zip.into()) {
        Err(PackageError::Empty) => Ok(None),
        opened => Ok(Some(opened?)),
    }
}

/// Not under the shared temporary folder. npm and Node look for settings, packages and programs in every folder above
/// their own, where any user of the machine could then put some.
fn scratch_folder(project: &Path) -> Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(SCRATCH_PREFIX).permissions(fs::Permissions::from_mode(0o700));
    let cache = std::env::home_dir().map(|home| home.join(".cache/lanternfish"));
    let in_cache = cache.and_then(|it| fs::create_dir_all(&it).and_then(|()| builder.tempdir_in(it)).ok());
    in_cache.map_or_else(|| builder.tempdir_in(project), Ok).context("making a folder to pack in")
}

fn copy_sources(folder: &Path, project: &Project, stage: &Path, progress: &ProgressBar) -> Result<Copied> {
    let copied = sources::copy(folder, project, stage)?;
    note_left_out("git ignores", &copied.ignored, progress);
    Ok(copied)
}

pub fn note_left_out(what: &str, ignored: &[PathBuf], progress: &ProgressBar) {
    const MAX_NAMED: usize = 10;
    if !ignored.is_empty() {
        let mut names: Vec<_> = ignored.iter().take(MAX_NAMED).map(|path| path.to_string_lossy()).collect();
        names.extend((ignored.len() > MAX_NAMED).then(|| "...".into()));
        let names = names.join(", ");
        progress.suspend(|| note!("Left out what {what}: {names}. `!NAME` in {IGNORE_FILE} includes one."));
    }
}

fn check_priming_event(stage: &Path, project: &Project, progress: &ProgressBar) -> Result<()> {
    let path = stage.join(PRIMING_EVENT_FILE);
    if !path.exists() {
        return Ok(());
    }
    if project.snap_start {
        files::read_json::<Value>(&path).with_context(|| format!("{PRIMING_EVENT_FILE} is not JSON"))?;
    } else {
        progress.suspend(|| note!("{PRIMING_EVENT_FILE} has no effect without `snap_start = true`."));
    }
    Ok(())
}

/// The kernel would look for an interpreter named `bash\r`, or see no `#!` at all.
fn check_script(path: &Path) -> Result<()> {
    let bytes = fs::read(path).context("reading bootstrap")?;
    let Some(script) = model::decode_text(&bytes).ok().filter(|text| text.starts_with("#!")) else {
        return Ok(());
    };
    ensure!(
        bytes.starts_with(b"#!") && script.split('\n').next().is_some_and(|line| !line.contains('\r')),
        "bootstrap has a byte order mark or CRLF line ends, so Linux can't run it; save it as plain UTF-8 with LF"
    );
    Ok(())
}

/// Quiet unless it fails.
pub fn run(command: &mut Command) -> Result<String> {
    Ok(String::from_utf8_lossy(&output(command)?.stdout).into())
}

pub fn output(command: &mut Command) -> Result<Output> {
    // Packages' install and build scripts have no use for the tenant's key.
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"] {
        command.env_remove(name);
    }
    let program = Path::new(command.get_program()).file_name().unwrap_or_default().display().to_string();
    let done = command.output().with_context(|| format!("running {program}; is it installed?"))?;
    let complaint = if done.stderr.is_empty() { &done.stdout } else { &done.stderr };
    ensure!(done.status.success(), "{program} failed:\n{}", String::from_utf8_lossy(complaint).trim_end());
    Ok(done)
}
