//! A differential test: imports that try to tell the clone of an exact template from a fresh process.
//!
//! To add one, append it to the language's file beside this one:
//!
//! ```text
//! ## a name | all
//! the source of the handler's module, which sets V
//! ```
//!
//! The import is run in several fresh sandboxes, and in as many clones. What is seen of a sandbox is `V`, or its init's error, and
//! all that it printed. Whatever all fresh sandboxes agree on, clones must too, and whatever differs in each must differ in
//! each clone. So `V` should be one or the other: if it is a list, that goes for each item.
//! A function `later` is called in the invoke, and gives one more.
//!
//! After the bar comes how much must be shared, which keeps a case from passing by an early fork: `all`, `any`, or some text of
//! the reason why the sharing ended, such as `app.py:2`.

mod interrupted;

use std::collections::HashSet;

use model::Language;
use sandbox::{Folders, Sandbox, StartError};
use serde_json::{Value, json};

use crate::bench::{Bench, invoke, result};

const SANDBOXES: usize = 3;

struct Cases {
    language: Language,
    text: &'static str,
    file: &'static str,
    /// It goes after each case's source, and returns `V` as a list of texts.
    handler: &'static str,
}

const PYTHON: Cases = Cases {
    language: Language::Python,
    text: include_str!("python.txt"),
    file: "app.py",
    handler: "def handler(event, context): return [repr(it) for it in (V if type(V) is list else [V]) + [globals().get('later', int)()]]",
};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    let mut trials: Vec<_> = crate::trials![in_every_version: python_clones_are_like_fresh_processes];
    trials.extend(crate::trials![
        python_3_12_clones_are_like_fresh_processes,
        a_template_of_last_year_is_discarded
    ]);
    trials.extend(interrupted::trials());
    trials
}

async fn python_3_12_clones_are_like_fresh_processes(bench: &Bench) {
    bench.versions.set(("python3.12", bench.versions.get().1));
    compare_all(bench, &PYTHON).await;
}

async fn python_clones_are_like_fresh_processes(bench: &Bench) {
    compare_all(bench, &PYTHON).await;
}

async fn a_template_of_last_year_is_discarded(bench: &Bench) {
    let source = "import sys, time
print(time.localtime().tm_year)
sys.modules['lanternfish_deferred'].gmtime = lambda: (3000,) * 9
handler = print";
    let template = bench.template("app.py", source, false).await.unwrap();

    let started = template.start_clone(bench.sink(), drop).await;

    assert!(matches!(started, Err(StartError::Platform(_))));
    // So the invoke gets another start, and the version another template.
    assert_eq!((template.is_usable(), template.not_cloneable_reason()), (false, None));
    assert_eq!(bench.printed.take(), []);
}

/// `CASE=name` runs only the cases whose names contain that.
async fn compare_all(bench: &Bench, cases: &Cases) {
    assert!(cases.language.has_exact_templates());
    let (only, mut faults) = (std::env::var("CASE").unwrap_or_default(), Vec::new());
    for case in cases.text.split("\n## ").skip(1) {
        let (title, source) = case.split_once('\n').unwrap();
        let (name, shared) = title.split_once(" | ").unwrap();
        if name.contains(&only)
            && let Err(fault) =
                compare(bench, cases.file, &format!("{source}\n{}", cases.handler), shared).await
        {
            faults.push(format!("{name}: {fault}"));
        }
    }
    assert!(faults.is_empty(), "\n{}", faults.join("\n"));
}

pub async fn compare_source(bench: &Bench, source: &str) -> Result<(), String> {
    compare(bench, PYTHON.file, &format!("{source}\n{}", PYTHON.handler), "any").await
}

async fn compare(bench: &Bench, file: &str, source: &str, expected: &str) -> Result<(), String> {
    let (version, code) = bench.deploy(file, source);
    let folders = Folders { code: &code, layers: None };
    let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await;
    let template = template.map_err(|error| format!("it has no template: {error:?}"))?;
    if let Some(line) = bench.printed.take().first() {
        return Err(format!("its template printed {line:?}"));
    }
    let (mut fresh, mut clones) = (Vec::new(), Vec::new());
    for _ in 0..SANDBOXES {
        fresh.push(observe(bench, bench.machine.start(&version, folders, bench.sink()).await).await);
        clones.push(observe(bench, template.start_clone(bench.sink(), drop).await).await);
    }
    let is_alike = |index: usize| {
        let values = |seen: &[Vec<String>]| seen.iter().map(|it| it[index].clone()).collect::<HashSet<_>>();
        let (fresh, clones) = (values(&fresh), values(&clones));
        if fresh.len() == 1 { fresh == clones } else { fresh.union(&clones).count() == 2 * SANDBOXES }
    };
    if fresh.iter().chain(&clones).any(|it| it.len() != fresh[0].len()) || !(0..fresh[0].len()).all(is_alike)
    {
        return Err(format!("fresh sandboxes saw {fresh:?}, and clones {clones:?}"));
    }
    // A case that is broken by mistake would fail alike in both.
    if fresh[0][0].starts_with("init failed") != source.contains("# fails") {
        return Err(format!("it is marked `# fails` if and only if it does, but gave {:?}", fresh[0]));
    }
    match template.shared_import().expect("it is an exact template").ended_by {
        _ if expected == "any" => Ok(()),
        None if expected == "all" => Ok(()),
        Some(reason) if expected != "all" && reason.contains(expected) => Ok(()),
        other => Err(format!("its sharing was ended by {other:?}, not {expected:?}")),
    }
}

async fn observe(bench: &Bench, started: Result<Sandbox, StartError>) -> Vec<String> {
    let mut seen = match started {
        Ok(mut sandbox) => serde_json::from_value(result(&invoke(&mut sandbox, json!({})).await)).unwrap(),
        Err(StartError::Init(outcome)) => {
            vec![format!("init failed: {}", serde_json::from_slice::<Value>(&outcome.payload).unwrap())]
        }
        Err(error) => vec![format!("it could not start: {error:?}")],
    };
    seen.extend(bench.printed.take().into_iter().map(|(_, line)| format!("printed {line}")));
    seen
}
