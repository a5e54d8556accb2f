//! Builds a Go or Rust project into one static program.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde_json::Value;

use super::pack::run;

/// The top of the Go module whose program is in this folder.
pub fn go_module(folder: &Path) -> Option<PathBuf> {
    let mut entries = fs::read_dir(folder).ok()?.flatten();
    let has_sources = entries.any(|entry| entry.path().extension().is_some_and(|it| it == "go"));
    let folder = folder.canonicalize().ok()?;
    let top = folder.ancestors().find(|it| it.join("go.mod").exists())?;
    (top == folder || has_sources).then(|| top.into())
}

pub fn build_go(folder: &Path, stage: &Path, progress: &ProgressBar) -> Result<()> {
    progress.set_message("Building with go");
    let (top, mut module_file) = (go_module(folder).context("go.mod is gone")?, None);
    if !top.join("go.sum").exists() && !top.join("vendor").exists() && !is_in_go_workspace(folder)? {
        let copy = stage.with_file_name("go.mod");
        fs::copy(top.join("go.mod"), &copy)?;
        module_file = Some(format!("-modfile={}", copy.display()));
        run(Command::new("go").args(["mod", "tidy"]).args(&module_file).current_dir(folder))?;
    }
    let mut go = Command::new("go");
    go.arg("build").args(module_file);
    // A flag here would replace the one in GOFLAGS.
    let theirs = run(Command::new("go").args(["env", "GOFLAGS"]).current_dir(folder))?;
    let is_unset = |flag: &&str| flag.split('=').next().is_some_and(|name| !theirs.contains(name));
    go.args(
        ["-trimpath", "-buildvcs=false", "-ldflags=-s", "-tags=lambda.norpc"].into_iter().filter(is_unset),
    );
    let cpu = if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" };
    go.envs([("GOOS", "linux"), ("GOARCH", cpu), ("CGO_ENABLED", "0")]);
    run(go.arg("-o").arg(stage.join("bootstrap")).current_dir(folder))?;
    Ok(())
}

fn is_in_go_workspace(folder: &Path) -> Result<bool> {
    Ok(!["", "off"].contains(&run(Command::new("go").args(["env", "GOWORK"]).current_dir(folder))?.trim()))
}

/// The one that `cargo run` would choose.
fn rust_program(folder: &Path, listing: &Value) -> Result<String> {
    let manifest = folder.canonicalize()?.join("Cargo.toml");
    let mut packages = listing["packages"].as_array().into_iter().flatten();
    let package = packages.find(|it| it["manifest_path"].as_str() == manifest.to_str());
    let package =
        package.context("Cargo.toml has no package; deploy from the folder of the workspace's member")?;
    let programs = package["targets"].as_array().into_iter().flatten().filter(|it| it["kind"][0] == "bin");
    let names: Vec<_> = programs.filter_map(|target| target["name"].as_str()).collect();
    let name = package["default_run"].as_str().or((names.len() == 1).then(|| names[0]));
    Ok(name.context("the package needs exactly one program, or `default-run` in Cargo.toml")?.into())
}

/// Obeys the project's lock, and leaves none behind where there was none.
pub fn build_rust(folder: &Path, stage: &Path, progress: &ProgressBar) -> Result<()> {
    progress.set_message("Building with cargo");
    let locate = ["locate-project", "--workspace", "--message-format=plain"];
    let manifest = run(Command::new("cargo").args(locate).current_dir(folder))?;
    let manifest = Path::new(manifest.trim_end_matches('\n'));
    // Another member's deploy must not see a lock that is about to be removed.
    let _turn = fs::File::open(manifest).inspect(|file| _ = file.lock())?;
    let lock = manifest.with_extension("lock");
    let is_locked = lock.exists();
    let built = run_cargo(folder, stage, is_locked);
    if !is_locked {
        _ = fs::remove_file(lock);
    }
    built
}

fn run_cargo(folder: &Path, stage: &Path, is_locked: bool) -> Result<()> {
    // Nothing is kept from an earlier build. cargo judges files by their times and packages by their names, and so can take
    // an old or another project's program for this one's.
    let target = stage.with_file_name("target");
    let command = |name: &str| {
        let mut cargo = Command::new("cargo");
        cargo.arg(name).args(is_locked.then_some("--locked")).current_dir(folder);
        cargo.env("CARGO_TARGET_DIR", &target).env("CARGO_BUILD_BUILD_DIR", &target);
        cargo
    };
    let listing = run(command("metadata").args(["--no-deps", "--format-version=1"]))?;
    let program = rust_program(folder, &serde_json::from_str(&listing)?)?;
    let mut cargo = command("rustc");
    // Static, as the workers' C library may be older than this machine's.
    cargo.args([
        "--release",
        &format!("--bin={program}"),
        "--message-format=json-render-diagnostics",
        "--",
        "-Ctarget-feature=+crt-static",
    ]);
    let messages = run(&mut cargo)?;
    let executable =
        |line| Some(serde_json::from_str::<Value>(line).ok()?["executable"].as_str()?.to_owned());
    let program = messages.lines().rev().find_map(executable).context("cargo built no program")?;
    fs::copy(program, stage.join("bootstrap"))?;
    Ok(())
}
