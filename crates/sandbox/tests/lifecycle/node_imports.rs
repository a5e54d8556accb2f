//! The differential test of Node's exact templates. The file of cases says what is compared, and how to add one.

use std::collections::HashSet;
use std::fs;

use model::{Outcome, Secret, Version};
use sandbox::{Folders, Sandbox, StartError};
use serde_json::{Value, json};

use crate::bench::{Bench, eventually, invoke, result};
use crate::node::compiling_source;

const CASES: &str = include_str!("../../../../tests/functions/node_imports/cases.txt");
const SANDBOXES: usize = 3;
const FAILURE: &str = "(failure)";
const LAST_LINE: &str = "the invoke is over";
/// It shares the first line of the handler's file, so that lines keep their numbers.
const PROLOGUE: &str = "const seen = (globalThis.seen ??= {}); ";
const HANDLER: &str = "async () => {
    const answer = {};
    for (const [key, value] of Object.entries(seen)) answer[key] = typeof value === 'function' ? await value() : value;
    console.log('the invoke is over');
    return answer;
}";

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        node_imports_behave_in_clones_as_in_fresh_processes,
        an_exact_template_compiles_the_packages_that_its_clones_will_load,
        a_clone_has_the_young_generation_that_its_import_grew,
    ]
}

async fn node_imports_behave_in_clones_as_in_fresh_processes(bench: &Bench) {
    let mut failures = vec![];
    let only = std::env::var("CASE").unwrap_or_default();
    for case in CASES.split("\n=== ").skip(1).map(Case::parse).filter(|case| case.name.contains(&only)) {
        if let Err(failure) = case.compare(bench).await {
            failures.push(format!("{}: {failure}", case.name));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

async fn an_exact_template_compiles_the_packages_that_its_clones_will_load(bench: &Bench) {
    let (version, code) = bench.deploy("app.js", "Math.random(); module.exports = require('package')");
    fs::create_dir(code.join("node_modules")).unwrap();
    fs::write(code.join("node_modules/package.js"), compiling_source()).unwrap();
    let folders = Folders { code: &code, layers: None };
    let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();

    let compiles = result(&invoke(&mut bench.clone_of(&template).await, json!({})).await);

    assert_eq!(compiles, false);
}

async fn a_clone_has_the_young_generation_that_its_import_grew(bench: &Bench) {
    let source = "const v8 = require('v8'), kept = [];
        const young = () => v8.getHeapSpaceStatistics().find((space) => space.space_name === 'new_space');
        while (young().space_used_size + young().space_available_size < 3e6) kept.push(Array(1000));
        exports.handler = async () => {
            const profiler = new v8.GCProfiler();
            profiler.start();
            for (let count = 0; count < 250; count++) kept.push(Array(1000));
            return [profiler.stop().statistics, require('vm').runInNewContext('typeof gc')];
        }";
    for (options, gc) in [("", "undefined"), ("--expose-gc", "function")] {
        let (mut version, code) = bench.deploy("app.js", source);
        version.environment = serde_json::from_value(json!({"NODE_OPTIONS": options})).unwrap();
        let folders = Folders { code: &code, layers: None };
        let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();
        assert_eq!(template.shared_import().expect("it is an exact template").ended_by, None);

        let seen = result(&invoke(&mut bench.clone_of(&template).await, json!({})).await);

        assert_eq!(seen, json!([[], gc]));
    }
}

pub async fn compare_source(bench: &Bench, source: &str) -> Result<(), String> {
    let (files, variable) = (vec![("app.js", &*source.to_owned().leak())], Some(("NODE_USE_ENV_PROXY", "1")));
    Case { name: "generated", forks: Some(""), options: None, variable, files }.compare(bench).await
}

struct Case {
    name: &'static str,
    forks: Option<&'static str>,
    options: Option<&'static str>,
    variable: Option<(&'static str, &'static str)>,
    /// Names and contents. The first is the handler's.
    files: Vec<(&'static str, &'static str)>,
}

impl Case {
    fn parse(text: &'static str) -> Self {
        let mut parts = text.split("\n--- ");
        let mut head = parts.next().unwrap().lines();
        Self {
            name: head.next().unwrap(),
            forks: head.clone().find_map(|line| line.strip_prefix("forks: ")),
            variable: head.clone().find_map(|line| line.strip_prefix("variable: ")?.split_once('=')),
            options: head.find_map(|line| line.strip_prefix("options: ")),
            files: parts.map(|part| part.split_once('\n').unwrap_or((part, ""))).collect(),
        }
    }

    async fn compare(&self, bench: &Bench) -> Result<(), String> {
        let (version, code) = self.deploy(bench);
        let folders = Folders { code: &code, layers: None };
        let built = bench.machine.build_template(&version, folders, bench.sink(), drop).await;
        let template = built.map_err(|error| format!("{error:?}"))?;
        let ended_by = template.shared_import().expect("it is an exact template").ended_by;
        let ended_by = ended_by.as_deref().unwrap_or("never");
        if !self.forks.map_or(!ended_by.starts_with("its start"), |text| ended_by.contains(text)) {
            return Err(format!("it forked at {ended_by}"));
        }
        let (mut fresh, mut clones) = (vec![], vec![]);
        for _ in 0..SANDBOXES {
            fresh.push(observe(bench, bench.machine.start(&version, folders, bench.sink())).await);
            clones.push(observe(bench, template.start_clone(bench.sink(), drop)).await);
        }
        // A case that is broken by mistake would fail alike in both.
        if fresh[0].get(FAILURE).is_some() != self.name.ends_with("(fails)") {
            return Err(format!("its name ends in (fails) if and only if it does, but it gave {}", fresh[0]));
        }
        let keys = fresh.iter().chain(&clones).flat_map(|seen| seen.as_object().unwrap().keys());
        for key in std::iter::once(FAILURE).chain(keys.map(String::as_str)) {
            let [expected, found] =
                [&fresh, &clones].map(|all| all.iter().map(|seen| &seen[key]).collect::<HashSet<_>>());
            let is_alike = match expected.len() {
                1 => found == expected,
                SANDBOXES => found.union(&expected).count() == 2 * SANDBOXES,
                _ => false,
            };
            if !is_alike {
                return Err(format!("{key} is {found:?}, and in fresh processes {expected:?} ({ended_by})"));
            }
        }
        Ok(())
    }

    fn deploy(&self, bench: &Bench) -> (Version, std::path::PathBuf) {
        let (name, source) = self.files[0];
        let is_es_module = name.ends_with(".mjs") || source.starts_with("import ");
        let export = if is_es_module { "export const handler" } else { "exports.handler" };
        let (mut version, code) = bench.deploy(name, &format!("{PROLOGUE}{source}\n;{export} = {HANDLER}"));
        let variables = self.options.map(|flags| ("NODE_OPTIONS", flags)).into_iter().chain(self.variable);
        let variables = variables.map(|(name, value)| (name.into(), Secret(value.into())));
        std::sync::Arc::make_mut(&mut version.environment).extend(variables);
        for (name, text) in &self.files[1..] {
            let path = code.join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        (version, code)
    }
}

/// What the sandbox saw and printed, or else how it failed.
async fn observe(bench: &Bench, start: impl Future<Output = Result<Sandbox, StartError>>) -> Value {
    let failure = |outcome: &Outcome| {
        let error: Value = serde_json::from_slice(&outcome.payload).unwrap();
        eprintln!("a sandbox that failed had printed {:?}", bench.printed.borrow());
        json!({FAILURE: [error["errorType"], error["errorMessage"]]})
    };
    bench.printed.take();
    let mut sandbox = match start.await {
        Ok(sandbox) => sandbox,
        Err(StartError::Init(outcome)) => return failure(&outcome),
        Err(error) => return json!({FAILURE: error.to_string()}),
    };
    let mut seen = result(&invoke(&mut sandbox, json!({})).await);
    let has_ended = || bench.printed.borrow().last().is_some_and(|(_, line)| line.contains(LAST_LINE));
    eventually("its output has arrived", has_ended).await;
    seen["(output)"] = bench.printed.take().into_iter().map(|(_, line)| line).collect();
    seen
}
