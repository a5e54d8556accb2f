//! In a bundle, all that follows a module with a top-level `await` waits for it. Node runs that module's later siblings at once, and
//! they would lack a secret that it fetches. So separate parts are loaded in stages, each of which ends with such a module.

use std::collections::{HashMap, HashSet};

/// What each part's import statements load, in their order: parts and packages.
pub type Imports = HashMap<String, Vec<String>>;

/// What to import in each stage before the handler's part.
pub fn stages<'a>(imports: &'a Imports, handler: &'a str, awaiting: &HashSet<&str>) -> Vec<Vec<&'a str>> {
    let mut walk = Walk {
        imports,
        awaiting,
        path: Vec::new(),
        seen: HashSet::new(),
        ready: Vec::new(),
        stages: Vec::new(),
        cycle_top: None,
        must_wait: false,
    };
    walk.visit(handler);
    walk.stages
}

struct Walk<'a, 'b> {
    imports: &'a Imports,
    awaiting: &'b HashSet<&'b str>,
    /// The modules whose imports are being followed.
    path: Vec<&'a str>,
    seen: HashSet<&'a str>,
    /// Importing these in order runs all that has finished since the last stage.
    ready: Vec<&'a str>,
    stages: Vec<Vec<&'a str>>,
    /// The outermost place in `path` that a cycle leads back to. Until that has finished, a stage would enter the cycle elsewhere.
    cycle_top: Option<usize>,
    must_wait: bool,
}

impl<'a> Walk<'a, '_> {
    fn visit(&mut self, module: &'a str) {
        if !self.seen.insert(module) {
            let place = self.path.iter().position(|it| *it == module);
            self.cycle_top = self.cycle_top.into_iter().chain(place).min();
            return;
        }
        let (ready_before, stages_before) = (self.ready.len(), self.stages.len());
        self.path.push(module);
        self.imports.get(module).into_iter().flatten().for_each(|import| self.visit(import));
        self.path.pop();
        self.ready.truncate(if self.stages.len() == stages_before { ready_before } else { 0 });
        self.ready.push(module);
        self.cycle_top.take_if(|top| *top >= self.path.len());
        self.must_wait |= self.awaiting.contains(module);
        if self.must_wait && self.cycle_top.is_none() && !self.path.is_empty() {
            self.must_wait = false;
            self.stages.push(std::mem::take(&mut self.ready));
        }
    }
}

#[test]
fn a_stage_ends_after_each_await_but_not_inside_a_cycle() {
    let graph = [("index", "env db load a z"), ("db", "orm"), ("load", "sdk"), ("a", "b c"), ("b", "a")];
    let imports = graph.map(|(name, loads)| (name.into(), loads.split(' ').map(Into::into).collect())).into();
    assert_eq!(
        stages(&imports, "index", &["index", "load", "b"].into()),
        [vec!["env", "db", "load"], vec!["a"]]
    );
}
