//! The differential tests, on imports that are generated from a grammar. Steps that pass alone may fail together.
//!
//! Each line of a grammar is `symbol: text`, and `<symbol>` in a text stands for any of that symbol's. A symbol's first
//! text must not lead back to it. `PROGRAMS=1000` tries more programs than usual.

use rand::prelude::*;

use crate::bench::Bench;
use crate::{exact_starts, node_imports};

const USUAL_PROGRAMS: u64 = 25;
const STEPS: usize = 6;
const MAX_DEPTH: usize = 4;

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version: generated_python_imports_are_cloned_exactly, generated_node_imports_are_cloned_exactly]
}

async fn generated_python_imports_are_cloned_exactly(bench: &Bench) {
    for source in programs(include_str!("python.txt")) {
        exact_starts::compare_source(bench, &source)
            .await
            .unwrap_or_else(|fault| panic!("{source}\n{fault}"));
    }
}

async fn generated_node_imports_are_cloned_exactly(bench: &Bench) {
    for source in programs(include_str!("node.txt")) {
        node_imports::compare_source(bench, &source)
            .await
            .unwrap_or_else(|fault| panic!("{source}\n{fault}"));
    }
}

fn programs(grammar: &str) -> impl Iterator<Item = String> {
    let count = std::env::var("PROGRAMS").map_or(USUAL_PROGRAMS, |count| count.parse().unwrap());
    let outline = format!("<start>{}", "\n<step>".repeat(STEPS));
    (0..count).map(move |seed| expand(grammar, &outline, 0, &mut StdRng::seed_from_u64(seed)))
}

fn expand(grammar: &str, text: &str, depth: usize, random: &mut StdRng) -> String {
    let mut parts = text.split('<');
    let mut expanded = parts.next().unwrap().to_owned();
    for (symbol, rest) in parts.map(|part| part.split_once('>').unwrap()) {
        let texts =
            Vec::from_iter(grammar.lines().filter_map(|line| line.strip_prefix(symbol)?.strip_prefix(": ")));
        let chosen = if depth < MAX_DEPTH { texts.choose(random).unwrap() } else { texts[0] };
        expanded += &(expand(grammar, chosen, depth + 1, random) + rest);
    }
    expanded
}
