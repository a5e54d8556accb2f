//! Compiles each module of an ES project to a part of its own, which Node then loads in its usual order. This is for projects that
//! [esbuild can't split](super::order) in that order.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;
use std::fs;
use std::path::{Component, Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;

use super::order::{PART, Report, stem_of};
use super::tokens::Tokens;
use super::waits::{self, Imports};
use super::{enums, statements};
use crate::files;
use crate::tenant::ignore_rules::IGNORE_FILE;
use crate::tenant::pack::output;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    Module,
    CommonJs,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Statement,
    Import,
    Require,
}

/// A source, in the format that it is compiled to. Only data can have both.
type Unit<'a> = (&'a str, Format);

/// One module's use of another of the project's.
struct Link<'a> {
    way: Way,
    specifier: String,
    to: Unit<'a>,
}

struct Part<'a> {
    /// As another part imports it.
    name: String,
    links: Vec<Link<'a>>,
}

pub struct Parts<'a> {
    bundle: &'a Path,
    handler: Unit<'a>,
    all: BTreeMap<Unit<'a>, Part<'a>>,
}

impl<'a> Parts<'a> {
    /// `text` and `report` are those of the whole bundle.
    pub fn of(bundle: &'a Path, text: &str, report: &'a Report, handler: &'a str) -> Result<Self> {
        let handler = (handler, Format::Module);
        let (stem, mut all, mut pending) = (stem_of(bundle)?, BTreeMap::new(), vec![handler]);
        while let Some(unit @ (source, _)) = pending.pop() {
            if all.contains_key(&unit) {
                continue;
            }
            let links = links_of(source, text, report)?;
            pending.extend(links.iter().map(|link| link.to));
            all.insert(
                unit,
                Part { name: format!("./{stem}{PART}{}.{}", all.len(), unit.1.extension()), links },
            );
        }
        Ok(Self { bundle, handler, all })
    }

    /// Writes the parts beside the bundle, and in its place a file that loads them. `awaiting` are the sources with an `await` at their top level.
    pub fn compile(
        &self,
        esbuild: impl Fn(Format) -> Command,
        folder: &Path,
        report: &Path,
        awaiting: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let (mut imports, mut exports) = (Imports::new(), Vec::new());
        for format in [Format::Module, Format::CommonJs] {
            let units = self.all.iter().filter(|((_, its), _)| *its == format);
            let entry = |((source, _), part): (&Unit, &Part)| {
                format!("{}=./{source}", &part.name[2..part.name.len() - 4])
            };
            let entries: Vec<_> = units.map(entry).collect();
            if entries.is_empty() {
                continue;
            }
            let places = [
                format!("--outdir={}", self.bundle.with_file_name("").display()),
                format!("--out-extension:.js=.{}", format.extension()),
            ];
            output(esbuild(format).args(entries).args(places))?;
            for (path, compiled) in files::read_json::<Report>(report)?.outputs {
                let Some(part) = self.all.values().find(|part| path.ends_with(&part.name[1..])) else {
                    continue;
                };
                let statements = compiled.imports.iter().filter(|import| import.is_static());
                let loaded = statements.map(|import| {
                    self.target(part, Way::Statement, &import.path).unwrap_or(&import.path).into()
                });
                imports.insert(part.name.clone(), loaded.collect());
                if part.name == self.all[&self.handler].name {
                    exports = compiled.exports;
                }
            }
        }

        let (mut modules, mut others) = (HashMap::new(), HashMap::new());
        let (enums_name, mut enums) = (format!("./{}{PART}enums.mjs", stem_of(self.bundle)?), String::new());
        for ((source, format), part) in &self.all {
            let mut text = self.link(part)?;
            if *format == Format::CommonJs {
                others.insert(part.name.as_str(), text);
                continue;
            }
            match self.all.get(&(*source, Format::CommonJs)).filter(|_| source.ends_with(".json")) {
                Some(required) => text = statements::same_data_as(&text, &required.name),
                None => enums::hoist(&mut text, &mut enums, &enums_name),
            }
            modules.insert(part.name.as_str(), text);
        }
        let handler = &self.all[&self.handler].name;
        let source_of = |name: &str| {
            let found = self.all.iter().find(|(_, part)| part.name == name);
            found.and_then(|((source, _), _)| files::read(&folder.join(source)).ok()).unwrap_or_default()
        };
        let dropped = statements::drop_types(&mut modules, source_of);
        exports.retain(|name| !dropped.contains(&(handler.as_str(), name.clone())));
        let has_default = exports.iter().any(|name| name == "default");
        others.iter_mut().for_each(|(name, text)| statements::declare_used_names(text, name, &modules));
        for (name, text) in modules.iter().chain(&others) {
            fs::write(self.bundle.with_file_name(name), text)?;
        }

        let awaiting =
            self.all.iter().filter(|((source, _), _)| awaiting(source)).map(|(_, part)| part.name.as_str());
        let stages = waits::stages(&imports, handler, &awaiting.collect());
        let (mut loader, handler) = (String::new(), json!(handler));
        if !enums.is_empty() {
            fs::write(self.bundle.with_file_name(&enums_name), enums)?;
            writeln!(loader, "import {};", json!(enums_name))?;
        }
        for (index, stage) in stages.iter().enumerate() {
            let name = format!("./{}{PART}stage-{index}.mjs", stem_of(self.bundle)?);
            let text: String = stage.iter().map(|it| format!("import {};\n", json!(it))).collect();
            fs::write(self.bundle.with_file_name(&name), text)?;
            writeln!(loader, "await import({});", json!(name))?;
        }
        if stages.is_empty() {
            writeln!(loader, "export * from {handler};")?;
            loader.extend(has_default.then(|| format!("export {{ default }} from {handler};\n")));
        } else {
            writeln!(loader, "const all = await import({handler});")?;
            exports.extend(statements::passed_on(&modules, &self.all[&self.handler].name));
            for (index, name) in BTreeSet::from_iter(exports).iter().map(|name| json!(name)).enumerate() {
                writeln!(
                    loader,
                    "const export{index} = all[{name}];\nexport {{ export{index} as {name} }};"
                )?;
            }
        }
        fs::remove_file(self.bundle.with_added_extension("map"))?;
        Ok(fs::write(self.bundle, loader)?)
    }

    fn target(&self, part: &Part<'a>, way: Way, specifier: &str) -> Option<&String> {
        let link = part.links.iter().find(|link| link.way == way && link.specifier == specifier)?;
        Some(&self.all.get(&link.to)?.name)
    }

    /// Makes a part name other parts, in place of their sources. No line moves, so its source map still holds.
    fn link(&self, part: &Part<'a>) -> Result<String> {
        let path = self.bundle.with_file_name(&part.name);
        let (mut text, tokens) = (fs::read_to_string(&path)?, Tokens::of(&path)?);
        for (way, call) in [(Way::Import, "import"), (Way::Require, "require")] {
            let links = part.links.iter().filter(|link| link.way == way);
            let table = BTreeMap::from_iter(links.map(|link| (&link.specifier, &self.all[&link.to].name)));
            if !table.is_empty() {
                text = statements::redirect_calls(text, &tokens, call, &table);
            }
        }
        Ok(statements::redirect(&text, &tokens, |specifier| self.target(part, Way::Statement, specifier)))
    }
}

impl Format {
    pub fn extension(self) -> &'static str {
        match self {
            Self::Module => "mjs",
            Self::CommonJs => "cjs",
        }
    }
}

fn links_of<'a>(source: &'a str, bundle: &str, report: &'a Report) -> Result<Vec<Link<'a>>> {
    let own =
        report.inputs.get(source).into_iter().flat_map(|module| &module.imports).filter(|it| !it.external);
    let named = own.filter_map(|import| {
        let way = match import.kind.as_str() {
            "import-statement" => Way::Statement,
            "dynamic-import" => Way::Import,
            "require-call" => Way::Require,
            _ => return None,
        };
        Some((way, import.original.clone().unwrap_or_else(|| import.path.clone()), import.path.as_str()))
    });
    let link = |(way, specifier, input): (Way, String, &'a str)| {
        // Data that is imported with attributes is an input of its own.
        let file = input.split(" with {").next().unwrap_or(input);
        let syntax = report.inputs.get(file).and_then(|module| module.format.as_deref());
        ensure!(
            way != Way::Require || syntax != Some("esm"),
            "{source} loads the ES module {file} with `require`, so the project's modules and packages can't be made to run in order. \
             Use `import`, or to deploy your own build, list `*.ts` in {IGNORE_FILE}"
        );
        let is_script = file.ends_with(".cjs") || file.ends_with(".cts");
        let is_common_js = way == Way::Require || syntax.map_or(is_script, |it| it == "cjs");
        Ok(Link { way, specifier, to: (file, if is_common_js { Format::CommonJs } else { Format::Module }) })
    };
    named.chain(computed(source, bundle, report)).map(link).collect()
}

/// What a module's computed imports may load. Only the bundle lists that, in a table for each:
///
/// ```text
/// // import("./routes/**/*.ts") in src/index.ts
/// var globImport_routes_ts = __glob({
///   "./routes/home.ts": () => …
/// });
/// ```
fn computed<'a>(source: &str, bundle: &str, report: &'a Report) -> Vec<(Way, String, &'a str)> {
    let (mut found, mut way, end) = (Vec::new(), None, format!("\") in {source}"));
    for line in bundle.lines() {
        if let Some(call) = line.strip_prefix("// ").filter(|comment| comment.ends_with(&end)) {
            way = Some(if call.starts_with("require(") { Way::Require } else { Way::Import });
        } else if line.ends_with("});") && !line.starts_with(' ') {
            way = None;
        } else if let (Some(way), Some((key, _))) = (way, line.split_once(": () => "))
            && let Ok(specifier) = serde_json::from_str::<String>(key)
        {
            let file = normalized(&Path::new(source).with_file_name("").join(&specifier));
            let is_it = |input: &&String| input.split(" with {").next().map(Path::new) == Some(&file);
            found.extend(report.inputs.keys().find(is_it).map(|input| (way, specifier, input.as_str())));
        }
    }
    found
}

fn normalized(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in path.components().filter(|part| *part != Component::CurDir) {
        if part == Component::ParentDir && plain.file_name().is_some() {
            plain.pop();
        } else {
            plain.push(part);
        }
    }
    plain
}
