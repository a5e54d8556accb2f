//! Compiles a handler that is written in TypeScript, with esbuild. Like SAM and CDK, it does not check types.

mod checks;
mod enums;
mod order;
mod separate;
mod statements;
mod tokens;
mod waits;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use ignore::WalkBuilder;
use indicatif::ProgressBar;
use serde_json::Value;

use self::checks::source_of;
use self::order::{Order, Plan};
use self::separate::{Format, Parts};
use super::ignore_rules::IGNORE_FILE;
use super::pack::output;
use crate::files;
use crate::output::note;

/// For a project that has not installed one of its own.
const ESBUILD: &str = "esbuild@0.28.2";
/// For the CommonJS files in an ES module's bundle.
const COMMON_JS_NAMES: [&str; 3] = [
    "--banner:js=import { createRequire as __lanternfishCreateRequire } from 'node:module'; \
     const require = __lanternfishCreateRequire(import.meta.url), \
     { dirname: __lanternfish__dirname, filename: __lanternfish__filename } = import.meta;",
    "--define:__dirname=__lanternfish__dirname",
    "--define:__filename=__lanternfish__filename",
];
/// In place of a call of esbuild's helper, which a function lacks once it is sent elsewhere as text, as Puppeteer's are.
const NAMING: &str =
    " ((it, value) => Object.defineProperties(it, { name: { value, configurable: true } }))(";

/// A handler and the project's other sources. Packages are not bundled, because those with native code or data files
/// would break.
pub struct Bundle {
    handler: Handler,
    inputs: BTreeSet<PathBuf>,
}

struct Handler {
    source: PathBuf,
    is_module: bool,
}

/// Bundles the handler, if it is TypeScript.
pub fn compile(folder: &Path, handler: &str, stage: &Path, progress: &ProgressBar) -> Result<Option<Bundle>> {
    let module = handler.rsplit_once('.').map_or(handler, |(module, _)| module);
    let file = |extension: &str| PathBuf::from(format!("./{module}.{extension}"));
    let exists = |extension: &&str| stage.join(file(extension)).exists();
    let Some(extension) = ["ts", "mts", "cts"].into_iter().find(exists) else { return Ok(None) };
    if let Some(compiled) = ["js", "mjs", "cjs"].into_iter().find(exists) {
        return Err(ambiguous(&file(compiled), &file(extension)));
    }
    let is_module = extension == "mts" || (extension == "ts" && has_module_type(stage, &file(extension))?);
    let handler = Handler { source: file(extension), is_module };
    let inputs = run_esbuild(folder, &handler, stage, progress)?;
    Ok(Some(Bundle { handler, inputs }))
}

impl Bundle {
    /// esbuild read the project's own folder. If install scripts have since changed the stage, it runs again on their files.
    pub fn refresh(&self, folder: &Path, stage: &Path, progress: &ProgressBar) -> Result<()> {
        let folder = &folder.canonicalize()?;
        let is_changed = |path: &&PathBuf| {
            let (before, after) = (folder.join(path), stage.join(path));
            // The stage's manifest is saved anew as UTF-8.
            let is_same_text = || files::read(&before).is_ok_and(|it| files::read(&after).ok() == Some(it));
            !path.starts_with("..") && fs::read(&before).ok() != fs::read(&after).ok() && !is_same_text()
        };
        let staged = self.staged_sources(stage)?;
        let Some(changed) = self.inputs.iter().chain(&staged).find(is_changed) else { return Ok(()) };
        let again = || {
            let twin = self.make_twin(folder, stage, &staged)?;
            let inputs = run_esbuild(&twin, &self.handler, stage, progress)?;
            let is_original = |input: &PathBuf| {
                twin.join(input)
                    .canonicalize()
                    .is_ok_and(|it| it.starts_with(folder) && !it.starts_with(stage.with_file_name("")))
            };
            ensure!(!inputs.iter().any(is_original), "an import leads from outside the folder back into it");
            Ok(())
        };
        again().with_context(|| {
            let name = changed.display();
            format!("{name} is out of date, since the project's install scripts change it; run `npm install` first")
        })
    }

    fn staged_sources(&self, stage: &Path) -> Result<Vec<PathBuf>> {
        let bundle = |extension| stage.join(self.handler.source.with_extension(extension));
        let mut outputs = order::parts_of(&bundle("mjs"))?;
        outputs.extend(["mjs", "cjs", "mjs.map", "cjs.map"].map(bundle));
        let mut walk = WalkBuilder::new(stage);
        walk.standard_filters(false).follow_links(true).filter_entry(|it| it.file_name() != "node_modules");
        let paths = walk.build().map(|entry| Ok(entry?.into_path())).collect::<Result<Vec<_>>>()?;
        let sources = paths.iter().filter(|path| path.is_file() && !outputs.contains(path));
        sources.map(|path| Ok(path.strip_prefix(stage)?.into())).collect()
    }

    /// Makes a tree in which the staged files have the project's place, and returns that. The sources and settings from outside
    /// the project are copied to theirs, and all that lies beside them is linked.
    fn make_twin(&self, folder: &Path, stage: &Path, staged: &[PathBuf]) -> Result<PathBuf> {
        let twin = |path: &Path| stage.with_file_name("twin").join(path.strip_prefix("/").unwrap_or(path));
        for path in staged {
            let copy = twin(&folder.join(path));
            fs::create_dir_all(copy.with_file_name(""))?;
            fs::copy(stage.join(path), copy)?;
        }
        let sources = self.inputs.iter().map(|input| folder.join(input).canonicalize());
        let mut sources = sources.collect::<Result<BTreeSet<_>, _>>()?;
        sources.retain(|source| !source.starts_with(folder));
        let folders = sources.iter().flat_map(|source| source.ancestors().skip(1));
        let folders = BTreeSet::from_iter(folders.chain(folder.ancestors()));
        for folder in &folders {
            fs::create_dir_all(twin(folder))?;
            // A folder above may be one that can only be passed through.
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let path = entry.path();
                if folders.contains(&*path) || twin(&path).exists() {
                    continue;
                }
                let is_settings =
                    entry.file_name().to_string_lossy().starts_with("tsconfig") && path.is_file();
                if sources.contains(&path) || is_settings {
                    fs::copy(&path, twin(&path))?;
                } else {
                    symlink(&path, twin(&path))?;
                }
            }
        }
        Ok(twin(folder))
    }
}

/// Writes the bundle into the stage, and returns its sources.
fn run_esbuild(
    folder: &Path,
    Handler { source, is_module }: &Handler,
    stage: &Path,
    progress: &ProgressBar,
) -> Result<BTreeSet<PathBuf>> {
    progress.set_message("Compiling TypeScript");
    let format = if *is_module { Format::Module } else { Format::CommonJs };
    let (folder, bundle, report) = (
        folder.canonicalize()?,
        stage.join(source.with_extension(format.extension())),
        stage.with_file_name("report.json"),
    );
    let compiler = |format| {
        let own = folder.join("node_modules/.bin/esbuild");
        let mut esbuild = Command::new(if own.exists() { &own } else { Path::new("npx") });
        if !own.exists() {
            esbuild.args(["--yes", ESBUILD]);
        }
        esbuild.args(["--platform=node", "--target=node20"]);
        esbuild.args(["--sourcemap", "--keep-names", "--ignore-annotations", "--log-level=warning"]);
        esbuild.args([
            format!("--format={}", if format == Format::Module { "esm" } else { "cjs" }),
            format!("--metafile={}", report.display()),
        ]);
        esbuild.args(["empty-glob", "call-import-namespace"].map(|it| format!("--log-override:{it}=error")));
        esbuild.args(COMMON_JS_NAMES.iter().filter(|_| format == Format::Module));
        // In the project's own folder, where it finds the files that `tsconfig.json` extends.
        esbuild.current_dir(&folder);
        esbuild
    };
    let esbuild = || {
        let mut esbuild = compiler(format);
        esbuild.args(["--bundle", "--packages=external"]);
        esbuild
    };
    order::parts_of(&bundle)?.iter().try_for_each(fs::remove_file)?;
    let mut whole = esbuild();
    whole.arg(source).arg(format!("--outfile={}", bundle.display()));
    let warnings = String::from_utf8_lossy(&output(&mut whole)?.stderr).trim_end().to_owned();
    ensure!(!warnings.contains("Cannot find base config file"), "esbuild failed:\n{warnings}");
    if !warnings.is_empty() {
        progress.suspend(|| note!("{warnings}"));
    }
    let (text, handler) = (fs::read_to_string(&bundle)?, source.strip_prefix(".")?);
    let found = files::read_json::<order::Report>(&report)?;
    let inputs: BTreeSet<_> = found.inputs.keys().map(PathBuf::from).collect();
    checks::check(&text, &inputs, handler, &folder)?;
    inputs.iter().try_for_each(|input| check_input(input, &folder, stage))?;

    if *is_module && !matches!(Order::plan(&text, &found, |_| false), Plan::Whole) {
        // Only its errors tell which modules have an `await` at their top level.
        let mut strict = esbuild();
        strict.args([
            "--supported:top-level-await=false",
            "--log-level=error",
            "--log-limit=0",
            "--color=false",
        ]);
        strict.arg(source).arg(format!("--outfile={}", stage.with_file_name("strict.mjs").display()));
        let errors = String::from_utf8_lossy(&strict.output()?.stderr).into_owned();
        let awaits = |module: &str| errors.contains(&format!("\n    {module}:"));
        match Order::plan(&text, &found, awaits) {
            Plan::Whole => {}
            Plan::Split(order) => order.split(&mut esbuild(), &bundle, &report)?,
            Plan::Separate { handler } => {
                Parts::of(&bundle, &text, &found, handler)?.compile(compiler, &folder, &report, awaits)?
            }
        }
    }
    // That text in a source can't be told from the helper's calls. If the source defines the name, esbuild changes it.
    let has_call = |text: String| {
        [" __name(", "\n__name("].iter().any(|call| text.contains(call)) && !text.contains("__name =")
    };
    let has_name = |input| files::read(&folder.join(input)).is_ok_and(has_call);
    let keeps_helper = inputs.iter().any(has_name);
    let map = Some(bundle.with_added_extension("map")).filter(|map| map.exists());
    for path in order::parts_of(&bundle)?.into_iter().chain(map).chain([bundle]) {
        if path.extension().is_some_and(|extension| extension == "map") {
            make_map_portable(&path, &folder, stage)?;
        } else if !keeps_helper {
            let text = fs::read_to_string(&path)?;
            fs::write(path, text.replace(" __name(", NAMING).replace("\n__name(", &format!("\n{NAMING}")))?;
        }
    }
    Ok(inputs)
}

/// Refuses any script that lies beside its source, in the project or in a package that the project holds.
pub fn check_none_is_compiled(stage: &Path) -> Result<()> {
    let mut walk = WalkBuilder::new(stage);
    walk.standard_filters(false).filter_entry(|it| it.file_name() != "node_modules");
    for entry in walk.sort_by_file_name(Ord::cmp).build() {
        check_has_no_source(entry?.path().strip_prefix(stage)?, stage)?;
    }
    Ok(())
}

fn check_has_no_source(script: &Path, folder: &Path) -> Result<()> {
    source_of(script, folder).map_or(Ok(()), |source| Err(ambiguous(script, &source)))
}

fn check_input(input: &Path, folder: &Path, stage: &Path) -> Result<()> {
    check_has_no_source(input, folder)?;
    if !input.starts_with("..") && folder.join(input).exists() && !stage.join(input).exists() {
        bail!(
            "the handler imports {0}, which is left out; add the line `!{0}` to {IGNORE_FILE}",
            input.display()
        );
    }
    Ok(())
}

fn ambiguous(compiled: &Path, source: &Path) -> anyhow::Error {
    let (compiled, source) = (compiled.display(), source.display());
    anyhow::anyhow!(
        "{compiled} would run in place of {source}, and may be out of date. Delete it, or to deploy your own build, list \
         `*.ts` in {IGNORE_FILE}"
    )
}

/// esbuild names each source by the way from the stage to the project, which differs from one machine to the next.
fn make_map_portable(path: &Path, folder: &Path, stage: &Path) -> Result<()> {
    let (mut map, base) = (files::read_json::<Value>(path)?, path.parent().unwrap_or(stage));
    let from = folder.join(base.strip_prefix(stage)?);
    for source in map["sources"].as_array_mut().into_iter().flatten() {
        let Ok(real) = base.join(source.as_str().unwrap_or_default()).canonicalize() else { continue };
        let way = |(up, shared)| Some(Path::new(&"../".repeat(up)).join(real.strip_prefix(shared).ok()?));
        *source = from.ancestors().enumerate().find_map(way).unwrap_or_default().to_string_lossy().into();
    }
    Ok(fs::write(path, map.to_string())?)
}

/// Node goes by the nearest manifest.
fn has_module_type(stage: &Path, source: &Path) -> Result<bool> {
    let mut manifests = source.ancestors().skip(1).map(|folder| stage.join(folder).join("package.json"));
    let Some(path) = manifests.find(|path| path.exists()) else { return Ok(false) };
    Ok(files::read_json::<Value>(&path)?["type"] == "module")
}
