//! Finds where a bundle would not do what its TypeScript sources do once `tsc` has built them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use serde_json::Value;

use crate::files;
use crate::tenant::ignore_rules::IGNORE_FILE;

const OWN_LOCATION: [&str; 4] = ["__dirname", "__filename", "import.meta", "require.resolve(\"."];
const MAX_EXTENDED: usize = 16;

/// `inputs` are relative to `folder`.
pub fn check(bundle: &str, inputs: &BTreeSet<PathBuf>, handler: &Path, folder: &Path) -> Result<()> {
    let own_build = format!("or to deploy your own build, list `*.ts` in {IGNORE_FILE}");
    let mut module = handler;
    for line in bundle.lines() {
        // esbuild begins each module, and each table for a computed import, with a comment that names it.
        if let Some(comment) = line.strip_prefix("// ") {
            module = inputs.get(Path::new(comment)).map_or(module, PathBuf::as_path);
            let is_call = ["import(", "require("].iter().any(|call| comment.starts_with(call));
            if let Some((call, file)) = comment.split_once("*\") in ").filter(|_| is_call) {
                bail!(
                    "{file} has a computed {call}*\"), which in a bundle finds only a file's whole name. End the path \
                     with the sources' own extension, {own_build}"
                );
            }
            continue;
        }
        let name = module.display();
        if let Some(word) = use_of_own_location(line) {
            // In the bundle, every module has the handler's folder for its own.
            ensure!(
                module.parent() == handler.parent(),
                "{name} uses `{word}`, which would name the handler's place once they are bundled. Build the path from \
                 `process.env.LAMBDA_TASK_ROOT`, {own_build}"
            );
            if let Some(script) = uncompiled_script(line, &folder.join(module).with_file_name("")) {
                bail!(
                    "{name} names {script}, but only what it imports is compiled. Write that in JavaScript, {own_build}"
                );
            }
        }
        ensure!(
            !line.contains("__decorateClass([") || !wants_metadata(&folder.join(module)),
            "{name} has decorators, and esbuild can't give them the types of `emitDecoratorMetadata`. Turn that off in \
             tsconfig.json if nothing needs them, {own_build}"
        );
    }
    Ok(())
}

/// That includes loading a module whose name is computed, which esbuild leaves to the function.
fn use_of_own_location(line: &str) -> Option<&str> {
    let is_computed = |call: &&str| {
        line.match_indices(*call).any(|(at, _)| {
            let is_method = line[..at].ends_with(|it: char| it == '.' || it.is_alphanumeric())
                || line.ends_with(") {") && ["", "async", "static"].contains(&line[..at].trim());
            !is_method && !line[at + call.len()..].starts_with('"')
        })
    };
    OWN_LOCATION
        .into_iter()
        .find(|name| line.contains(name))
        .or_else(|| ["require(", "import("].into_iter().find(is_computed))
}

/// A path in the line to a script of which the project has only the source.
fn uncompiled_script<'a>(line: &'a str, folder: &Path) -> Option<&'a str> {
    line.split(['"', '`', '}'])
        .map(|text| text.trim_start_matches('/'))
        .find(|text| source_of(Path::new(text), folder).is_some() && !folder.join(text).exists())
}

/// The TypeScript file from which `tsc` would make this script.
pub fn source_of(script: &Path, folder: &Path) -> Option<PathBuf> {
    let sources: &[&str] = match script.extension()?.to_str()? {
        "js" | "jsx" => &["ts", "tsx"],
        "mjs" => &["mts"],
        "cjs" => &["cts"],
        _ => &[],
    };
    sources.iter().map(|it| script.with_extension(it)).find(|it| folder.join(it).exists())
}

fn wants_metadata(module: &Path) -> bool {
    let settings = module.ancestors().map(|folder| folder.join("tsconfig.json")).find(|it| it.is_file());
    settings.and_then(|path| emits_metadata(&path, MAX_EXTENDED)) == Some(true)
}

/// `None` if neither the file nor one that it extends says.
fn emits_metadata(path: &Path, depth: usize) -> Option<bool> {
    let settings: Value = json5::from_str(&files::read(path).ok()?).ok()?;
    settings["compilerOptions"]["emitDecoratorMetadata"].as_bool().or_else(|| {
        let bases =
            settings["extends"].as_array().map_or(std::slice::from_ref(&settings["extends"]), Vec::as_slice);
        bases.iter().rev().filter_map(Value::as_str).find_map(|base| {
            let in_packages = path.ancestors().skip(1).map(|folder| folder.join("node_modules").join(base));
            let places = [path.with_file_name(base)].into_iter().chain(in_packages);
            let mut files =
                places.flat_map(|it| [it.with_added_extension("json"), it.join("tsconfig.json"), it]);
            emits_metadata(&files.find(|it| it.is_file())?, depth.checked_sub(1)?)
        })
    })
}
