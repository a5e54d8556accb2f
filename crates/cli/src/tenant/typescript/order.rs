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
pub const PART: &str = "-lanternfish-";
const SHARED: &str = "shared-";
const HASH_LENGTH: usize = 8;

/// esbuild's metafile.
#[derive(Deserialize)]
pub struct Report {
    pub inputs: BTreeMap<String, Module>,
    pub outputs: BTreeMap<String, Module>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Module {
    pub imports: Vec<Import>,
    pub exports: Vec<String>,
    inputs: Map<String, Value>,
    entry_point: Option<String>,
    pub format: Option<String>,
}

#[derive(Deserialize)]
pub struct Import {
    pub path: String,
    /// The specifier that the source has.
    pub original: Option<String>,
    pub kind: String,
    #[serde(default)]
    pub external: bool,
    #[serde(default)]
    with: Map<String, Value>,
}

impl Import {
    /// Data has attributes, and runs nothing.
    pub fn is_static(&self) -> bool {
        self.kind == "import-statement" && self.with.is_empty()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Step<'a> {
    Package(&'a str),
    Module(&'a str),
}

/// What must run before each module at which loading begins. The handler's is the first.
pub struct Order<'a>(Vec<(&'a str, Vec<Step<'a>>)>);

pub enum Plan<'a> {
    /// The whole bundle has the right order.
    Whole,
    Split(Order<'a>),
    /// Splitting would change what the project means. That is so with a cycle, a computed import, an `import()` of a module whose
    /// names are known only as it runs, or a module that passes on a package's names, or that `awaits`, for which the next part would not wait.
    Separate {
        handler: &'a str,
    },
}

impl<'a> Order<'a> {
    pub fn plan(bundle: &'a str, report: &'a Report, awaits: impl Fn(&str) -> bool) -> Plan<'a> {
        let Some(handler) = report.outputs.values().find_map(|output| output.entry_point.as_deref()) else {
            return Plan::Whole;
        };
        // The report also lists imports that were only for types. The bundle has the others, under each module's name.
        let (mut packages, mut barrels, mut module) = (HashSet::new(), HashSet::new(), "");
        let mut loaded = Vec::new();
        for line in bundle.lines() {
            module = line.strip_prefix("// ").filter(|it| report.inputs.contains_key(*it)).unwrap_or(module);
            let is_import = ["import ", "} from ", "export * "].iter().any(|start| line.starts_with(start));
            let package = line.rsplit('"').nth(1).filter(|name| is_import && !name.starts_with("node:"));
            packages.extend(package.map(|name| (module, name)));
            loaded.extend(package.filter(|name| !loaded.contains(name)));
            // esbuild could not find a package's names through a part of its own.
            barrels.extend(line.trim_start().starts_with("__reExport(").then_some(module));
        }
        let walk = |first| {
            let modules = report.inputs.keys().map(String::as_str);
            let ends = modules.filter(|it| *it != first && (barrels.contains(it) || awaits(it))).collect();
            let (packages, has_finished) = (packages.clone(), HashMap::new());
            let mut walk = Walk { report, packages, ends, has_finished, order: Vec::new(), can_split: true };
            walk.visit(first);
            walk.order.pop();
            walk
        };
        let Walk { order, packages: later, .. } = walk(handler);
        // It loads all packages first, and prints those of a module that `import()` reaches out of turn.
        if later.is_empty() && order.starts_with(&Vec::from_iter(loaded.into_iter().map(Step::Package))) {
            return Plan::Whole;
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
            return Plan::Separate { handler };
        }
        let steps = |first| Some(walk(first)).filter(|walk| walk.can_split).map(|walk| (first, walk.order));
        let steps = [handler].into_iter().chain(later.iter().copied()).map(steps).collect::<Option<_>>();
        steps.map_or(Plan::Separate { handler }, |steps| Plan::Split(Self(steps)))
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
    /// It has met no cycle, and none of `ends`.
    can_split: bool,
}

impl<'a> Walk<'a> {
    fn visit(&mut self, module: &'a str) {
        if let Some(has_finished) = self.has_finished.get(module) {
            self.can_split &= has_finished;
            return;
        }
        self.has_finished.insert(module, false);
        let imports = self.report.inputs.get(module).into_iter().flat_map(|module| &module.imports);
        for import in imports.filter(|it| it.is_static()) {
            let path = &*import.path;
            if !import.external {
                self.visit(path);
            } else if self.packages.contains(&(module, path)) {
                self.packages.retain(|(_, package)| *package != path);
                self.order.push(Step::Package(path));
            }
        }
        self.can_split &= !self.ends.contains(module);
        self.has_finished.insert(module, true);
        self.order.push(Step::Module(module));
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

pub fn stem_of(bundle: &Path) -> Result<&str> {
    bundle.file_stem().and_then(|stem| stem.to_str()).context("the handler's file has no name")
}
