//! Reads and edits the imports and exports of a module that esbuild has printed. Each such statement begins a line, and ends one.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use serde_json::json;

use super::tokens::Tokens;

/// A function from what a CommonJS module exports to its namespace, as a bundle has it.
const NAMESPACE: &str = "(it) => { const all = Object.create(Object.getPrototypeOf(Object(it))); \
    for (const name of Object(it) === it ? Object.getOwnPropertyNames(it) : []) \
    if (name !== 'default') Object.defineProperty(all, name, { get: () => it[name], enumerable: {}.propertyIsEnumerable.call(it, name) }); \
    return Object.defineProperty(all, 'default', { value: it, enumerable: true }); }";
const SOURCE_MAP: &str = "//# sourceMappingURL=";

/// `import … "specifier";` or `export * from "specifier";`. esbuild turns other re-exports into an import and an export.
struct Statement {
    /// What lies between the first word and the specifier.
    clause: Range<usize>,
    quoted: Range<usize>,
    specifier: String,
    is_export: bool,
}

fn statements(text: &str) -> impl Iterator<Item = Statement> {
    let starts = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1));
    starts.filter_map(|start| {
        let rest = &text[start..];
        let is_export = rest.starts_with("export * from \"");
        if !is_export && !rest.starts_with("import ") {
            return None;
        }
        let statement = &rest[..rest.find(";\n")?];
        let quote = statement.rfind(" from \"").map_or("import ".len(), |at| at + " from ".len());
        let specifier = serde_json::from_str(&statement[quote..]).ok()?;
        let clause = start + "import ".len()..start + quote;
        Some(Statement { clause, quoted: start + quote..start + statement.len(), specifier, is_export })
    })
}

/// Gives the statements the specifiers that `target` has for them.
pub fn redirect<'a>(text: &str, tokens: &Tokens, target: impl Fn(&str) -> Option<&'a String>) -> String {
    let (mut result, mut copied) = (String::new(), 0);
    for Statement { clause, quoted, specifier, is_export } in statements(text) {
        let Some(name) =
            target(&specifier).filter(|_| clause.start >= copied && tokens.begins_at(text, quoted.start))
        else {
            continue;
        };
        let namespace =
            text[clause.clone()].split_once("* as ").filter(|_| !is_export && name.ends_with(".cjs"));
        if let Some((before, local)) =
            namespace.map(|(before, rest)| (before, rest.trim_end_matches(" from ")))
        {
            // Node's own namespace would have only the names that it can find in the text.
            result += &text[copied..clause.start];
            result += &format!(
                "{before}{{ default as {local}$ }} from {}; var {local} = ({NAMESPACE})({local}$)",
                json!(name)
            );
        } else {
            result += &text[copied..quoted.start];
            result += &json!(name).to_string();
        }
        copied = quoted.end;
    }
    result + &text[copied..]
}

/// Sends the calls of `import` or `require` through a table from specifiers to parts.
pub fn redirect_calls(
    mut text: String,
    tokens: &Tokens,
    call: &str,
    table: &BTreeMap<&String, &String>,
) -> String {
    // It is as long as the call's name, so no column moves.
    let helper = format!("${}", &call[1..]);
    let places: Vec<_> = text.match_indices(&format!("{call}(")).map(|(at, _)| at).collect();
    for at in places {
        let (before, argument) = (&text[..at], &text[at + call.len() + 1..]);
        let is_other_name =
            before.ends_with(|it| is_in_name(it) || it == '#' || it == '.') && !before.ends_with("...");
        // A comment among the arguments puts them on lines of their own.
        let may_be_own = ["\".", "`.", "\n"].iter().any(|start| argument.starts_with(start))
            || table.keys().any(|specifier| argument.starts_with(&json!(specifier).to_string()));
        let is_code = tokens.begins_at(&text, at + call.len() + 1)
            || argument.starts_with('\n') && tokens.begins_at(&text, at);
        if may_be_own && is_code && !is_other_name {
            text.replace_range(at..at + call.len(), &helper);
        }
    }
    let load = match call {
        "import" => format!(
            "!part ? import(name, options) : part.endsWith('.cjs') ? import(part).then((it) => ({NAMESPACE})(it.default)) : import(part)"
        ),
        _ => "require(part ?? name)".into(),
    };
    let table = json!(table);
    append(
        &mut text,
        &format!(
            "function {helper}(name, options) {{ const part = {{ __proto__: null, ...{table} }}[name]; return {load}; }}"
        ),
    );
    text
}

/// Lets Node find the names that `modules` import from a CommonJS part, however that computes them.
pub fn declare_used_names(text: &mut String, part: &str, modules: &Modules) {
    let (mut used, mut known) = (BTreeSet::new(), HashMap::new());
    for module in modules.values() {
        for Statement { clause, specifier, .. } in statements(module).filter(|it| !it.is_export) {
            let is_direct = specifier == part;
            let origin = known.entry(specifier).or_insert_with_key(|it| names(modules, it));
            // Through an `export *`, a name may as well be a package's.
            let is_from_part = |name: &&str| {
                is_direct
                    || origin.unknown.contains(part)
                        && !origin.has(name)
                        && text.split(|it| !is_in_name(it)).any(|word| word == *name)
            };
            used.extend(items(&module[clause]).map(|item| renaming(item).0).filter(is_from_part));
        }
    }
    let is_name = |name: &&&str| name.starts_with(is_in_name) && **name != "default";
    used.iter().filter(is_name).for_each(|name| append(text, &format!("0 && (exports.{name} = 0);")));
}

/// In place of a JSON file's own part: one with the same exports, which takes them from the CommonJS part of that file.
pub fn same_data_as(text: &str, part: &str) -> String {
    let mut result = format!("import data from {};\n", json!(part));
    let mut list = String::new();
    for (index, (_, _, name)) in exports(text).into_iter().enumerate() {
        let key = if name.starts_with('"') { name.into() } else { json!(name).to_string() };
        result += &format!(
            "const item{index} = data{};\n",
            if name == "default" { String::new() } else { format!("[{key}]") }
        );
        list += &format!("  item{index} as {name},\n");
    }
    format!("{result}export {{\n{list}}};\n")
}

fn is_in_name(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_' || letter == '$'
}

fn append(text: &mut String, line: &str) {
    text.insert_str(text.rfind(SOURCE_MAP).unwrap_or(text.len()), &format!("{line}\n"));
}

/// What an import has between its braces, each with its comma.
fn items(clause: &str) -> impl Iterator<Item = &str> {
    let list = clause.split_once('{').and_then(|(_, rest)| rest.split('}').next());
    list.unwrap_or_default().split_inclusive(',')
}

/// Each name that an import binds: the text without which it would not, its name in its origin, and its local one.
fn bindings(clause: &str) -> impl Iterator<Item = (&str, (&str, &str))> {
    let default = clause.split_inclusive(',').next().filter(|it| it.starts_with(is_in_name));
    let default = default.map(|item| (item, ("default", item.split([' ', ',']).next().unwrap_or_default())));
    default.into_iter().chain(items(clause).map(|item| (item, renaming(item))))
}

/// The items of the final `export { … };`, a line each: where the line's text is, the local name, and the exported one.
fn exports(text: &str) -> Vec<(Range<usize>, &str, &str)> {
    let Some(start) = text.rfind("\nexport {\n").map(|at| at + "\nexport {\n".len()) else {
        return Vec::new();
    };
    let lines = text[start..].lines().take_while(|line| line.starts_with("  "));
    let items = lines.map(|line| {
        let (at, (local, exported)) = (line.as_ptr().addr() - text.as_ptr().addr(), renaming(line));
        (at..at + line.len(), local, exported)
    });
    items.filter(|(_, local, _)| !local.is_empty()).collect()
}

/// The two sides of `a as b,`.
fn renaming(item: &str) -> (&str, &str) {
    let item = item.trim().trim_end_matches(',');
    item.split_once(" as ").unwrap_or((item, item))
}

/// Modules' texts, by the specifiers with which they import one another.
type Modules<'a> = HashMap<&'a str, String>;

/// The names that a module exports. Those of a package or of CommonJS are known only as it runs.
#[derive(Default)]
struct Names {
    own: HashSet<String>,
    passed_on: HashSet<String>,
    /// The packages and CommonJS parts whose names it passes on.
    unknown: HashSet<String>,
    /// The module, and those whose names it passes on.
    modules: HashSet<String>,
}

impl Names {
    fn has(&self, name: &str) -> bool {
        self.own.contains(name) || self.passed_on.contains(name)
    }
}

fn names(modules: &Modules, module: &str) -> Names {
    let (mut names, mut pending) = (Names::default(), vec![module.to_owned()]);
    while let Some(next) = pending.pop() {
        let Some(text) = modules.get(next.as_str()) else {
            names.unknown.insert(next);
            continue;
        };
        if names.modules.insert(next.clone()) {
            let exported = exports(text).into_iter().map(|(_, _, name)| name.to_owned());
            match next == module {
                true => names.own.extend(exported),
                false => names.passed_on.extend(exported.filter(|name| name != "default")),
            }
            pending.extend(statements(text).filter(|it| it.is_export).map(|it| it.specifier));
        }
    }
    names
}

/// What a module's `export *` take from the others.
pub fn passed_on(modules: &Modules, module: &str) -> HashSet<String> {
    names(modules, module).passed_on
}

/// Blanks out each name that a module imports and exports again, but that its origin lacks. It is a type, which esbuild can't know
/// from one file. If the name may also be a package's, the origin's source decides. Returns the exports that it removed.
pub fn drop_types<'a>(
    modules: &mut Modules<'a>,
    source_of: impl Fn(&str) -> String,
) -> HashSet<(&'a str, String)> {
    let mut dropped = HashSet::new();
    loop {
        let (mut known, mut blanks) = (HashMap::new(), Vec::new());
        for (module, text) in &*modules {
            let exported = exports(text);
            for Statement { clause, specifier, .. } in statements(text).filter(|it| !it.is_export) {
                let origin = known.entry(specifier).or_insert_with_key(|it| names(modules, it));
                for (item, (name, local)) in bindings(&text[clause]) {
                    let has_as_type = |module: &String| {
                        dropped.iter().any(|(from, it)| from == module && it == name)
                            || exports_type(&source_of(module), name)
                    };
                    let passed_on = Vec::from_iter(exported.iter().filter(|(_, it, _)| *it == local));
                    let is_value = origin.has(name);
                    if passed_on.is_empty()
                        || origin.modules.is_empty()
                        || is_value
                        || name != "default"
                            && !origin.unknown.is_empty()
                            && !origin.modules.iter().any(has_as_type)
                    {
                        continue;
                    }
                    for (line, _, as_name) in passed_on {
                        let at = item.as_ptr().addr() - text.as_ptr().addr();
                        blanks.extend([(*module, at..at + item.len()), (*module, line.clone())]);
                        dropped.insert((*module, as_name.to_string()));
                    }
                }
            }
        }
        if blanks.is_empty() {
            return dropped;
        }
        for (module, place) in blanks {
            let text = modules.get_mut(module).expect("it was just read");
            let blank: String =
                text[place.clone()].bytes().map(|byte| if byte == b'\n' { '\n' } else { ' ' }).collect();
            text.replace_range(place, &blank);
        }
    }
}

fn exports_type(source: &str, name: &str) -> bool {
    source.split("export ").skip(1).any(|rest| {
        let rest = rest.trim_start_matches("declare ");
        let declared =
            ["type ", "interface "].iter().find_map(|word| rest.strip_prefix(word)).unwrap_or(rest);
        // A value in such a list would be among the compiled module's exports.
        let is_listed = declared.starts_with('{')
            && items(declared).any(|item| renaming(item).1.trim_start_matches("type ") == name);
        is_listed || declared.len() < rest.len() && declared.split(|it| !is_in_name(it)).next() == Some(name)
    })
}
