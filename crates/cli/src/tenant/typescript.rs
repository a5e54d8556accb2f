//! Compiles a handler that is written in TypeScript, with esbuild. Like SAM and CDK, it does not check types.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use serde_json::Value;

use crate::files;

/// For a project that has not installed one of its own.
const ESBUILD: &str = "esbuild@0.28.2";

/// The command that bundles the handler with the project's other sources, or `None` if it is not TypeScript.
/// Packages are not bundled, because those with native code or data files would break.
pub fn compiler(folder: &Path, handler: &str, stage: &Path) -> Result<Option<Command>> {
    let module = handler.rsplit_once('.').map_or(handler, |(module, _)| module);
    let file = |extension: &str| PathBuf::from(format!("./{module}.{extension}"));
    let exists = |extension: &&str| stage.join(file(extension)).exists();
    let is_compiled = ["js", "mjs", "cjs"].iter().any(exists);
    let Some(extension) = ["ts", "mts", "cts"].into_iter().find(exists).filter(|_| !is_compiled) else {
        return Ok(None);
    };
    let is_module = extension == "mts" || (extension == "ts" && has_module_type(stage)?);
    let (format, output) = if is_module { ("esm", file("mjs")) } else { ("cjs", file("cjs")) };

    let own = std::path::absolute(folder.join("node_modules/.bin/esbuild"))?;
    let mut esbuild = Command::new(if own.exists() { &own } else { Path::new("npx") });
    if !own.exists() {
        esbuild.args(["--yes", ESBUILD]);
    }
    esbuild
        .arg(file(extension))
        .arg(format!("--outfile={}", output.display()))
        .arg(format!("--format={format}"));
    esbuild.args(["--bundle", "--packages=external", "--platform=node", "--target=node20"]);
    esbuild.args(["--sourcemap", "--log-level=error"]).current_dir(stage);
    Ok(Some(esbuild))
}

fn has_module_type(stage: &Path) -> Result<bool> {
    let path = stage.join("package.json");
    Ok(path.exists() && files::read_json::<Value>(&path)?["type"] == "module")
}
