//! Installs a Python project's packages with uv, for the function's Python and platform. They come from where the user's
//! pip would take them.

mod cache;
mod clashes;
mod ignored_files;
mod installed;
mod local_copies;
mod other_sources;
mod pip_settings;
mod pyproject;
mod requirements;

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::SystemTime;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use model::Runtime;

pub use self::cache::CachedPackages;
pub use self::clashes::check_no_clash;
use self::installed::Installed;
use self::local_copies::{LocalCopies, needs_copy};
use self::other_sources::OtherSources;
use self::pip_settings::PipSettings;
use self::requirements::Requirements;
use super::pack::{note_left_out, output, run};
use crate::output::note;

/// uv's other variables would choose packages differently from pip.
const KEPT_VARIABLES: [&str; 3] = ["UV_CACHE_DIR", "UV_HTTP_TIMEOUT", "UV_NO_CACHE"];
/// How often packages are installed anew, without a release that does not support the function's Python.
const MAX_ATTEMPTS: usize = 20;

pub fn install(folder: &Path, runtime: Runtime, stage: &Path, progress: &ProgressBar) -> Result<()> {
    match install_once(folder, runtime, stage, progress, true) {
        // A package names the original of a folder that the list names too.
        Err(error) if format!("{error:#}").contains("conflicting URLs") => {
            install_once(folder, runtime, stage, progress, false)
        }
        done => done,
    }
}

fn install_once(
    folder: &Path,
    runtime: Runtime,
    stage: &Path,
    progress: &ProgressBar,
    from_copies: bool,
) -> Result<()> {
    let folder = &folder.canonicalize()?;
    let list = |option, text: &str| list_arguments(stage, option, text);
    let (mut wanted, mut arguments, mut is_unlocked) = (folder.join(requirements::FILE), Vec::new(), false);
    if !wanted.exists() {
        let Some(dependencies) = pyproject::dependencies(folder)? else { return Ok(()) };
        (wanted, is_unlocked) = (stage.with_file_name(requirements::FILE), true);
        fs::write(&wanted, dependencies)?;
    }
    progress.set_message("Installing Python packages");
    let requirements = Requirements::read(&wanted)?;
    let program = &image::uv()?;
    let pip = PipSettings::read(folder, &requirements, default_index(program)?)?;
    if is_unlocked && let Some(versions) = pyproject::locked_versions(folder, &pip)? {
        arguments.extend(list("constraints", &versions)?);
        is_unlocked = false;
    }

    let scratch = &stage.with_file_name("sources");
    fs::create_dir_all(scratch)?;
    let mut fetch = install_command(program, runtime, folder, scratch);
    pip.apply_network(&mut fetch);
    let mut others = OtherSources::new(&pip, fetch, scratch);
    if !requirements.names_source() {
        others.add_project(folder)?;
        for line in requirements.direct() {
            others.add_direct(line, folder)?;
        }
        // A lock says where each package came from.
        if is_unlocked {
            others.add_users_settings()?;
        }
    }
    // Hashes rule a stranger's package out, but there are none for the tools that build one.
    let build_constraints = list("build-constraints", &others.build_constraints())?;
    if !requirements.has_hashes {
        arguments.extend(list("constraints", &others.constraints())?);
    }
    let mut copies = LocalCopies::new(stage.with_file_name("copies"));
    let mut redirect = |list: String| if from_copies { copies.redirect(&list, folder) } else { Ok(list) };
    arguments.extend(list("constraints", &redirect(requirements.constraints.join("\n"))?)?);
    let mut lines = redirect(requirements.for_uv())?;
    if requirements.includes_remote_list()
        && pip.has("index-url")
        && !pip.is_on("no-index")
        && !others.has_index()
    {
        // uv refuses two lists that name different indexes. The variable alone would silently override a remote list's.
        lines += "\n--index-url ${UV_INDEX_URL}";
    }
    arguments.extend(list("requirements", &lines)?);
    let mut install = install_command(program, runtime, folder, stage);
    install.args(build_constraints);
    // The stage is in the project only if the user's cache folder can't be written, which uv would take as an error.
    install.args((stage.starts_with(folder) || pip.has("no-cache-dir")).then_some("--no-cache"));
    pip.apply(&mut install);
    match (others.has_index(), requirements.has_hashes) {
        (false, _) => pip.apply_sources(&mut install, folder),
        (true, true) => pip.apply_sources(install.arg("--only-binary=:all:"), folder),
        (true, false) => _ = install.arg("--no-index"),
    }

    copies.make()?;
    let began = SystemTime::now();
    let reinstall = copy_of(&install);
    install.args(arguments);
    let done = install_supported(install, pip.is_on("prefer-binary"), runtime, stage);
    let done = done.map_err(|error| anyhow!(copies.to_originals(&format!("{error:#}"))));
    let done = done.map_err(|error| match format!("{error:#}").contains("Failed to download and build") {
        true => error.context(
            "a package could not be built; `--only-binary NAME` in requirements.txt takes its newest wheel",
        ),
        false => error,
    });
    let done = done.map_err(|error| others.explain(error, requirements.has_hashes))?;
    for line in String::from_utf8_lossy(&done.stderr).lines().filter(|line| is_for_the_user(line)) {
        progress.suspend(|| note!("{line}"));
    }
    let mut installed = Installed::all_in(stage)?;
    let sources = installed
        .iter()
        .filter(|it| it.is_from_folder)
        .filter_map(|it| it.source.as_ref()?.canonicalize().ok());
    rebuild(sources.collect(), copy_of(&reinstall), &mut copies)?;
    for source in installed.iter_mut().filter_map(|package| package.source.as_mut()) {
        *source = copies.to_originals(&source.to_string_lossy()).into();
    }
    for package in &installed {
        let again = |source: &Path, files: &[&Path]| build_altered(source, files, &reinstall, stage);
        let removed = ignored_files::remove(package, folder, stage, &copies, began, again)?;
        note_left_out(&format!("is ignored in {}", package.name), &removed, progress);
    }
    Installed::all_in(stage)?.iter().try_for_each(|package| package.forget_local_source(&copies))?;
    // uv leaves its lock behind, unless the list was empty.
    if stage.join(".lock").exists() {
        fs::remove_file(stage.join(".lock"))?;
    }

    if !requirements.names_source() && !requirements.has_hashes {
        others.check(&installed)?;
    }
    for Installed { name, version, is_direct, is_for_this_machine, .. } in installed {
        ensure!(
            is_direct || !is_for_this_machine,
            "{name} {version} has no wheel for {runtime}, and what was compiled here may need libraries that a function \
             lacks. Require a release that has one, or add `--only-binary {name}` to {} for the newest such",
            requirements::FILE
        );
    }
    Ok(())
}

/// Replaces the packages that uv built in their own folders, because another package named them.
fn rebuild(folders: BTreeSet<PathBuf>, mut uv: Command, copies: &mut LocalCopies) -> Result<()> {
    if folders.iter().all(|folder| !needs_copy(folder) || copies.holds(folder)) {
        return Ok(());
    }
    copies.clear()?;
    // The others too, since removing one's stale module may remove another's file of that name.
    for folder in folders {
        let original = PathBuf::from(copies.to_originals(&folder.to_string_lossy()));
        if needs_copy(&original) {
            uv.arg(copies.add(original)?.as_str());
        } else {
            uv.arg(original);
        }
    }
    copies.make()?;
    output(uv.args(["--no-deps", "--reinstall"])).map(drop)
}

/// Builds a package from a copy in which some files are a line longer. Returns where it is installed, which is not in the stage.
fn build_altered(folder: &Path, files: &[&Path], uv: &Command, stage: &Path) -> Result<PathBuf> {
    let scratch = tempfile::tempdir_in(stage.with_file_name(""))?.keep();
    let (target, mut copies) = (scratch.join("stage"), LocalCopies::new(scratch.join("copies")));
    let copy = copies.add(folder.into())?;
    copies.make()?;
    BTreeSet::from_iter(files).into_iter().try_for_each(|file| copies.add_line(file))?;
    fs::create_dir(&target)?;
    let mut uv = copy_with(uv, |argument| if argument == stage { target.as_os_str() } else { argument });
    output(uv.args(["--no-deps", copy.as_str()]))?;
    Ok(target)
}

/// Saves a list beside the stage. Returns the arguments that give it to uv.
fn list_arguments(stage: &Path, option: &str, text: &str) -> Result<Vec<OsString>> {
    // uv warns of an empty list, but needs one of requirements.
    if text.is_empty() && option != "requirements" {
        return Ok(Vec::new());
    }
    let folder = tempfile::tempdir_in(stage.with_file_name(""))?.keep();
    let path = folder.join(format!("{option}.txt"));
    fs::write(&path, text)?;
    Ok(vec![format!("--{option}").into(), path.into()])
}

/// uv disregards the upper bound of a release's `Requires-Python`. pip passes over such a release, and so does this.
fn install_supported(
    mut uv: Command,
    prefers_wheels: bool,
    runtime: Runtime,
    stage: &Path,
) -> Result<Output> {
    let python = image::python_release(runtime).unwrap_or(runtime.version()).parse()?;
    let mut reason = None;
    for _ in 0..MAX_ATTEMPTS {
        let wheels_only = prefers_wheels.then(|| output(copy_of(&uv).arg("--only-binary=:all:")));
        let done = match (wheels_only.filter(Result::is_ok).unwrap_or_else(|| output(&mut uv)), &reason) {
            (Err(error), Some(reason)) => return Err(error.context(String::clone(reason))),
            (done, _) => done?,
        };
        let mut unsupported = Installed::all_in(stage)?;
        unsupported.retain(|package| !package.supports(&python));
        let Some(Installed { name, version, .. }) = unsupported.first() else { return Ok(done) };
        reason.get_or_insert(format!("{name} {version} does not support {runtime}"));
        let excluded: String =
            unsupported.iter().map(|it| format!("{}!={}\n", it.name, it.version)).collect();
        uv.args(list_arguments(stage, "constraints", &excluded)?);
        fs::remove_dir_all(stage)?;
        fs::create_dir(stage)?;
    }
    bail!("{}, nor do the releases before it; require one that does", reason.unwrap_or_default())
}

fn install_command(program: &Path, runtime: Runtime, folder: &Path, stage: &Path) -> Command {
    let mut uv = Command::new(program);
    for (name, _) in env::vars_os() {
        if name.to_str().is_some_and(|name| name.starts_with("UV_") && !KEPT_VARIABLES.contains(&name)) {
            uv.env_remove(name);
        }
    }
    uv.current_dir(folder).args(["pip", "install", "--target"]).arg(stage);
    uv.args(["--no-config", "--project"]).arg(stage);
    uv.args(["--color=never", "--system-certs", "--link-mode=copy", "--no-editable"]);
    // A pip that a build runs by itself, as setuptools' does, would escape our constraints.
    uv.envs([("PIP_NO_INDEX", "1"), ("PIP_FIND_LINKS", "")]);
    // Or a folder's wheel would come from the cache, though its sources have changed.
    uv.arg("--refresh");
    // As pip does. uv would stay with the first index that has any release of a package, however old.
    uv.arg("--index-strategy=unsafe-best-match");

    // An added runtime may have any patch release, and is taken to have the C library of Lambda's own images.
    let (version, glibc) =
        image::python_release(runtime).map_or((runtime.version(), "2_34"), |it| (it, "2_40"));
    uv.arg(format!("--python-version={version}"));
    uv.arg(format!("--python-platform={}-manylinux_{glibc}", env::consts::ARCH));
    // This one only builds the packages that have no wheel.
    let has_own = run(Command::new(runtime.name()).arg("--version").current_dir(folder)).is_ok();
    uv.args(["--no-python-downloads", "--python", if has_own { runtime.name() } else { "python3" }]);
    uv
}

fn copy_of(command: &Command) -> Command {
    copy_with(command, |argument| argument)
}

fn copy_with<'a>(command: &'a Command, change: impl Fn(&'a OsStr) -> &'a OsStr) -> Command {
    let mut copy = Command::new(command.get_program());
    copy.args(command.get_args().map(change))
        .current_dir(command.get_current_dir().unwrap_or(Path::new(".")));
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => copy.env(name, value),
            None => copy.env_remove(name),
        };
    }
    copy
}

/// The one that pip and uv use when nothing is configured.
fn default_index(program: &Path) -> Result<String> {
    let help = run(Command::new(program).args(["pip", "install", "-h"]))?;
    let find = || {
        Some(format!(
            "https:{}",
            help.split_once("--default-index")?.1.split_once("<https:")?.1.split_once('>')?.0
        ))
    };
    find().context("uv's help names no default index")
}

fn is_for_the_user(line: &str) -> bool {
    line.starts_with("warning:") && !line.contains("does not contain any dependencies")
}
