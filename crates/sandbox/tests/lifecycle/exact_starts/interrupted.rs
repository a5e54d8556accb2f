//! Python's template may fork in the middle of any stand-in. Its clones must then be right, or there must be none.

use std::time::{SystemTime, UNIX_EPOCH};

use sandbox::Folders;
use serde_json::json;

use crate::bench::{Bench, invoke, result};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version: a_fork_at_any_line_of_a_stand_in_leaves_no_placeholder]
}

async fn a_fork_at_any_line_of_a_stand_in_leaves_no_placeholder(bench: &Bench) {
    let (mut version, code) = bench.deploy("app.py", include_str!("interrupted.py"));
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let mut cloned = 0;
    for point in 0.. {
        version.environment = serde_json::from_value(json!({"POINT": point.to_string()})).unwrap();
        let folders = Folders { code: &code, layers: None };
        let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();
        let ended_by = template.shared_import().unwrap().ended_by;
        if ended_by.as_ref().is_some_and(|reason| reason.contains("it was interrupted as it")) {
            continue;
        }
        let (began, mut answers) = (now().floor(), Vec::new());
        for _ in 0..2 {
            answers.push(result(&invoke(&mut bench.clone_of(&template).await, json!({})).await));
        }

        let list = |clone: usize, name: &str| answers[clone][name].as_array().unwrap().iter();
        let all_differ = list(0, "drawn").zip(list(1, "drawn")).all(|(first, second)| first != second);
        let all_current = list(0, "times").all(|time| (began - 1.0..now()).contains(&time.as_f64().unwrap()));
        assert!(all_differ && all_current, "at point {point}: {answers:?}");
        let lines = bench.printed.take();
        assert!(lines.len() == 2 && !lines[0].1.contains("\t197"), "at point {point}: {lines:?}");
        let Some(reason) = ended_by else { break };
        assert!(reason.ends_with("is interrupted"), "at point {point}: {reason}");
        cloned += 1;
    }
    assert!(cloned > 100, "only {cloned} places were tried");
}
