//! Keeps the order in which an ES project's modules run. Node loads all of a file's imports before its first line, so in one
//! bundle every package would run before `import './env.js'`. Such a project is split into a part for each module. The
//! handler's, and each that is imported later, begins by importing the parts and packages that it needs in Node's order.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::files;
use crate::tenant::pack::output;

/// A part's name begins with its bundle's, and this.
const PART: &str = "-lanternfish-";
const SHARED: &str = "shared-";
const HASH_LENGTH: usize = 8;

/// esbuild's metafile.
#[derive(Deserialize)]
pub struct Report {
    pub inputs: BTreeMap<String, Module>,
    outputs: BTreeMap<String, Module>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Module {
    imports: Vec<Import>,
    inputs: Map<String, Value>,
    entry_point: Option<String>,
    format: Option<String>,
}

#[derive(Deserialize)]
struct Import {
    path: String,
    kind: String,
    #[serde(default)]
    external: bool,
    #[serde(default)]
    with: Map<String, Value>,
}

impl Import {
    /// Data has attributes, and runs nothing.
    fn is_static(&self) -> bool {
        self.kind == "import-statement" && self.with.is_empty()
    }
}

#[derive(Clone, Copy)]
enum Step<'a> {
    Package(&'a str),
    Module(&'a str),
}

/// What must run before each module at which loading begins. The handler's is the first.
pub struct Order<'a>(Vec<(&'a str, Vec<Step<'a>>)>);

impl<'a> Order<'a> {
    /// `None` if the whole bundle has the right order, or if parts would change more than they mend: with a computed import,
    /// or an `import()` of a module whose names are known only as it runs.
    ///
    /// The parts end at the first module that can't be one: it is in a cycle, passes on a package's names, or `awaits`, for which
    /// the next part would not wait. The rest stays in the handler's part, and there must then be no `import()`.
    pub fn of(bundle: &'a str, report: &'a Report, awaits: impl Fn(&str) -> bool) -> Option<Self> {
        let handler = report.outputs.values().find_map(|output| output.entry_point.as_deref())?;
        // The report also lists imports that were only for types. The bundle has the others, under each module's name.
        let (mut packages, mut barrels, mut module) = (HashSet::new(), HashSet::new(), "");
        for line in bundle.lines() {
            module = line.strip_prefix("// ").filter(|it| report.inputs.contains_key(*it)).unwrap_or(module);
            let is_import = ["import ", "} from ", "export * "].iter().any(|start| line.starts_with(start));
            let package = line.rsplit('"').nth(1).filter(|name| is_import && !name.starts_with("node:"));
            packages.extend(package.map(|name| (module, name)));
            // esbuild could not find a package's names through a part of its own.
            barrels.extend(line.trim_start().starts_with("__reExport(").then_some(module));
        }
        let walk = |first| {
            let modules = report.inputs.keys().map(String::as_str);
            let ends = modules.filter(|it| *it != first && (barrels.contains(it) || awaits(it))).collect();
            let (packages, has_finished) = (packages.clone(), HashMap::new());
            let mut walk = Walk { report, packages, ends, has_finished, order: Vec::new() };
            let is_whole = walk.visit(first).is_some();
            walk.order.truncate(walk.order.len() - usize::from(is_whole));
            (walk, is_whole)
        };
        let (Walk { order, packages: later, .. }, is_whole) = walk(handler);
        let is_module = |step: &Step| matches!(step, Step::Module(_));
        if later.is_empty() && order.is_sorted_by_key(is_module) || !is_whole && !order.iter().any(is_module)
        {
            return None;
        }
        let imports = report.inputs.values().flat_map(|module| &module.imports);
        let later = imports.filter(|it| it.kind == "dynamic-import" && !it.external && it.path != handler);
        let later: BTreeSet<_> = later.map(|import| &*import.path).collect();
        let has_no_names = |module: &&str| {
            barrels.contains(module)
                || report.inputs.get(*module).is_none_or(|it| it.format.as_deref() == Some("cjs"))
        };
        // esbuild splits that wrongly.
        let imports_itself =
            |(name, module): (&String, &Module)| module.imports.iter().any(|import| import.path == *name);
        if bundle.contains("__glob({")
            || later.iter().any(has_no_names)
            || report.inputs.iter().any(imports_itself)
        {
            return None;
        }
        let steps = |first| {
            let (walk, is_whole) = walk(first);
            // What a later import shares with the rest would get a part, and run out of turn.
            (is_whole || later.is_empty()).then_some((first, walk.order))
        };
        [handler].into_iter().chain(later.iter().copied()).map(steps).collect::<Option<_>>().map(Self)
    }

    /// Puts the handler's part in the bundle's place, and the others beside it.
    pub fn split(&self, esbuild: &mut Command, bundle: &Path, report: &Path) -> Result<()> {
        let (stem, mut names) = (stem_of(bundle)?, HashMap::new());
        for (first, steps) in &self.0 {
            for step in [Step::Module(first)].iter().chain(steps) {
                if let Step::Module(module) = *step
                    && !names.contains_key(module)
                {
                    let name =
                        if names.is_empty() { stem.into() } else { format!("{stem}{PART}{}", names.len()) };
                    esbuild.arg(format!("{name}=./{module}"));
                    names.insert(module, format!("./{name}.mjs"));
                }
            }
        }
        esbuild.args([
            "--splitting",
            "--out-extension:.js=.mjs",
            &format!("--chunk-names={stem}{PART}{SHARED}[hash]"),
        ]);
        output(esbuild.arg(format!("--outdir={}", bundle.with_file_name("").display())))?;
        let part = |module: &str| names.get(module).map(String::as_str);
        // esbuild imports only the parts whose names a part uses. It must also wait for those that wait for a package.
        let Report { inputs, outputs } = files::read_json(report)?;
        for (path, output) in &outputs {
            let imports = output.inputs.keys().filter_map(|it| inputs.get(it)).flat_map(|it| &it.imports);
            let others =
                imports.filter(|it| it.is_static() && !it.external && !output.inputs.contains_key(&it.path));
            let file = bundle.with_file_name(Path::new(path).file_name().unwrap_or_default());
            begin_with(&file, others.filter_map(|import| part(&import.path)))?;
        }
        for (first, steps) in &self.0 {
            let imports = steps.iter().filter_map(|step| match *step {
                Step::Package(name) => Some(name),
                Step::Module(module) => part(module),
            });
            begin_with(&bundle.with_file_name(&names[first]), imports)?;
        }
        number_shared_parts(bundle, report)
    }
}

/// The imports go on the banner's line, so that the source map still holds.
fn begin_with<'a>(part: &Path, imports: impl Iterator<Item = &'a str>) -> Result<()> {
    let imports: String = imports.map(|name| format!("import {}; ", json!(name))).collect();
    Ok(fs::write(part, fs::read_to_string(part)?.replacen("import ", &(imports + "import "), 1))?)
}

/// Finds the order in which Node would finish modules and packages.
struct Walk<'a> {
    report: &'a Report,
    /// Each module with each package that it loads, unless another has done so.
    packages: HashSet<(&'a str, &'a str)>,
    /// The modules that can't be parts.
    ends: HashSet<&'a str>,
    has_finished: HashMap<&'a str, bool>,
    order: Vec<Step<'a>>,
}

impl<'a> Walk<'a> {
    /// `None` if it meets a cycle, or another end.
    fn visit(&mut self, module: &'a str) -> Option<()> {
        if let Some(has_finished) = self.has_finished.get(module) {
            return has_finished.then_some(());
        }
        self.has_finished.insert(module, false);
        let imports = self.report.inputs.get(module)?.imports.iter();
        for import in imports.filter(|it| it.is_static()) {
            let path = &*import.path;
            if !import.external {
                self.visit(path)?;
            } else if self.packages.contains(&(module, path)) {
                self.packages.retain(|(_, package)| *package != path);
                self.order.push(Step::Package(path));
            }
        }
        if self.ends.contains(module) {
            return None;
        }
        self.has_finished.insert(module, true);
        self.order.push(Step::Module(module));
        Some(())
    }
}

/// Their hashes depend on where the project lies.
fn number_shared_parts(bundle: &Path, report: &Path) -> Result<()> {
    let mark = &format!("{PART}{SHARED}");
    let mut numbers = HashMap::new();
    for hash in files::read(report)?.split(mark).skip(1).filter_map(|rest| rest.get(..HASH_LENGTH)) {
        let next = numbers.len();
        numbers.entry(hash.to_owned()).or_insert(next);
    }
    let rename = |text: &str| {
        let pieces =
            text.split(mark).map(|piece| match piece.get(..HASH_LENGTH).and_then(|it| numbers.get(it)) {
                Some(number) => format!("{number:0HASH_LENGTH$}{}", &piece[HASH_LENGTH..]),
                None => piece.into(),
            });
        pieces.collect::<Vec<_>>().join(mark)
    };
    for path in parts_of(bundle)?.iter().map(PathBuf::as_path).chain([bundle]) {
        let (text, name) =
            (fs::read_to_string(path)?, path.file_name().unwrap_or_default().to_string_lossy());
        fs::remove_file(path)?;
        fs::write(path.with_file_name(rename(&name)), rename(&text))?;
    }
    Ok(())
}

/// With their source maps.
pub fn parts_of(bundle: &Path) -> Result<Vec<PathBuf>> {
    let start = format!("{}{PART}", stem_of(bundle)?);
    let entries = fs::read_dir(bundle.with_file_name(""))?.collect::<Result<Vec<_>, _>>()?;
    let parts = entries.iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(&start));
    Ok(parts.map(|entry| entry.path()).collect())
}

fn stem_of(bundle: &Path) -> Result<&str> {
    bundle.file_stem().and_then(|stem| stem.to_str()).context("the handler's file has no name")
}
