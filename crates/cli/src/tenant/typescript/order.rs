//! Keeps the order in which an ES project's modules run. Node loads all of a file's imports before its first line, so in one
//! bundle every package would run before `import './env.js'`. Such a project is split into a part for each module, and a
//! loader imports the parts and the packages in turn.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::files;
use crate::tenant::pack::output;

/// A part's name begins with its bundle's, and this.
const PART: &str = "-lanternfish-";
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
    exports: Vec<String>,
    entry_point: Option<String>,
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

/// The loader's source, or `None` if the whole bundle has the right order.
pub fn loader(bundle: &str, report: &Report, export: &str) -> Option<String> {
    let whole = report.outputs.values().find(|output| output.entry_point.is_some())?;
    // The report also lists imports that were only for types. The bundle has the others, under each module's name.
    let (mut packages, mut module) = (HashSet::new(), "");
    for line in bundle.lines() {
        module = line.strip_prefix("// ").filter(|it| report.inputs.contains_key(*it)).unwrap_or(module);
        let is_import = ["import ", "} from ", "export * "].iter().any(|start| line.starts_with(start));
        let package = line.rsplit('"').nth(1).filter(|name| is_import && !name.starts_with("node:"));
        packages.extend(package.map(|name| (module, name)));
    }
    let mut walk = Walk { report, packages, reaches: HashMap::new(), order: Vec::new() };
    walk.visit(whole.entry_point.as_deref()?);
    if walk.order.is_sorted_by_key(|path| path.starts_with("./")) {
        return None;
    }

    let mut imports: Vec<_> = walk.order.iter().map(|path| format!("import({})", json!(path))).collect();
    let handler = imports.pop()?;
    let mut names = whole.exports.clone();
    // It may come from `export *`.
    names.extend((!names.iter().any(|name| name == export)).then(|| export.into()));
    let exports = names.iter().map(|name| json!(name)).enumerate();
    let exports =
        exports.map(|(at, name)| format!("const e{at} = handler[{name}]; export {{ e{at} as {name} }}\n"));
    let lines = imports.iter().map(|import| format!("await {import}\n"));
    Some(lines.chain([format!("const handler = await {handler}\n")]).chain(exports).collect())
}

/// Finds the order in which Node would finish modules and packages. Of a cycle it lists only the module by which that is
/// entered, since importing another first would turn the cycle round.
struct Walk<'a> {
    report: &'a Report,
    /// Each module with each package that it loads, unless another has done so.
    packages: HashSet<(&'a str, &'a str)>,
    /// The earliest unfinished module that each leads back to, numbered as they were begun.
    reaches: HashMap<&'a str, usize>,
    order: Vec<String>,
}

impl<'a> Walk<'a> {
    /// Returns the modules whose cycle is still open.
    fn visit(&mut self, module: &'a str) -> Vec<&'a str> {
        let (number, mut open) = (self.reaches.len(), vec![module]);
        self.reaches.insert(module, number);
        let imports = self.report.inputs.get(module).into_iter().flat_map(|it| &it.imports);
        // Data has attributes, and runs nothing.
        for import in imports.filter(|it| it.kind == "import-statement" && it.with.is_empty()) {
            let path = &*import.path;
            if !import.external {
                if !self.reaches.contains_key(path) {
                    open.extend(self.visit(path));
                }
                self.reaches.insert(module, self.reaches[module].min(self.reaches[path]));
            } else if self.packages.contains(&(module, path)) {
                self.packages.retain(|(_, package)| *package != path);
                self.order.push(path.into());
            }
        }
        if self.reaches[module] == number {
            self.reaches.extend(open.drain(..).map(|member| (member, usize::MAX)));
            // A table for a computed import is no file.
            self.order.extend(self.report.inputs.contains_key(module).then(|| format!("./{module}")));
        }
        open
    }
}

/// Puts the loader in the bundle's place, and the parts beside it.
pub fn split(esbuild: &mut Command, loader: &str, bundle: &Path, report: &Path) -> Result<()> {
    let (source, stem) = (report.with_file_name("loader.js"), stem_of(bundle)?);
    fs::write(&source, loader)?;
    esbuild.stdin(File::open(source)?).args(["--splitting", "--out-extension:.js=.mjs"]);
    esbuild.args([format!("--entry-names={stem}"), format!("--chunk-names={stem}{PART}[hash]")]);
    output(esbuild.arg(format!("--outdir={}", bundle.with_file_name("").display())))?;

    // The hashes depend on where the project lies.
    let mut numbers = HashMap::new();
    for hash in files::read(report)?.split(PART).skip(1).filter_map(|rest| rest.get(..HASH_LENGTH)) {
        let next = numbers.len();
        numbers.entry(hash.to_owned()).or_insert(next);
    }
    let rename = |text: &str| {
        let pieces =
            text.split(PART).map(|piece| match piece.get(..HASH_LENGTH).and_then(|it| numbers.get(it)) {
                Some(number) => format!("{number:0HASH_LENGTH$}{}", &piece[HASH_LENGTH..]),
                None => piece.into(),
            });
        pieces.collect::<Vec<_>>().join(PART)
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
