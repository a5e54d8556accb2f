//! Builds a Go or Rust project into one static program.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde_json::Value;

use super::pack::run;

pub fn build_go(folder: &Path, stage: &Path, progress: &ProgressBar) -> Result<()> {
    progress.set_message("Building with go");
    let mut module_file = None;
    if !folder.join("go.sum").exists() && !folder.join("vendor").exists() && !is_in_go_workspace(folder)? {
        let copy = stage.with_file_name("go.mod");
        fs::copy(folder.join("go.mod"), &copy)?;
        module_file = Some(format!("-modfile={}", copy.display()));
        run(Command::new("go").args(["mod", "tidy"]).args(&module_file).current_dir(folder))?;
    }
    let mut go = Command::new("go");
    go.arg("build").args(module_file);
    go.args(["-trimpath", "-buildvcs=false", "-ldflags=-s", "-tags=lambda.norpc", "-o"]);
    go.envs([("GOOS", "linux"), ("CGO_ENABLED", "0")]);
    run(go.arg(stage.join("bootstrap")).current_dir(folder))?;
    Ok(())
}

fn is_in_go_workspace(folder: &Path) -> Result<bool> {
    Ok(!["", "off"].contains(&run(Command::new("go").args(["env", "GOWORK"]).current_dir(folder))?.trim()))
}

/// The one that `cargo run` would choose.
fn rust_program(folder: &Path) -> Result<String> {
    let listing =
        run(Command::new("cargo").args(["metadata", "--no-deps", "--format-version=1"]).current_dir(folder))?;
    let (listing, manifest) =
        (serde_json::from_str::<Value>(&listing)?, folder.canonicalize()?.join("Cargo.toml"));
    let mut packages = listing["packages"].as_array().into_iter().flatten();
    let package = packages.find(|it| it["manifest_path"].as_str() == manifest.to_str());
    let package =
        package.context("Cargo.toml has no package; deploy from the folder of the workspace's member")?;
    let programs = package["targets"].as_array().into_iter().flatten().filter(|it| it["kind"][0] == "bin");
    let names: Vec<_> = programs.filter_map(|target| target["name"].as_str()).collect();
    let name = package["default_run"].as_str().or((names.len() == 1).then(|| names[0]));
    Ok(name.context("the package needs exactly one program, or `default-run` in Cargo.toml")?.into())
}

pub fn build_rust(folder: &Path, stage: &Path, progress: &ProgressBar) -> Result<()> {
    progress.set_message("Building with cargo");
    let mut cargo = Command::new("cargo");
    // Static, as the workers' C library may be older than this machine's.
    cargo.args([
        "rustc",
        "--release",
        &format!("--bin={}", rust_program(folder)?),
        "--message-format=json-render-diagnostics",
        "--",
        "-Ctarget-feature=+crt-static",
    ]);
    let messages = run(cargo.current_dir(folder))?;
    let executable =
        |line| Some(serde_json::from_str::<Value>(line).ok()?["executable"].as_str()?.to_owned());
    let program = messages.lines().rev().find_map(executable).context("cargo built no program")?;
    fs::copy(program, stage.join("bootstrap"))?;
    Ok(())
}
