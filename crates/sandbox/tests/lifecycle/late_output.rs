//! What a run prints is filed under it, even if the worker has not read it by the run's deadline.

use std::time::Duration;

use model::{Ending, Invocation};
use serde_json::json;

use crate::bench::{Bench, TIMEOUT, eventually, invocation};

const LINES: usize = 3000;
const ALLOWED: Duration = Duration::from_secs(2);
const SOURCE: &str = "import time
def handler(event, context):
    print('seat\\n' * event['lines'], end='')
    time.sleep(event['sleep'])";

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![
        unread_lines_outlast_a_timeout,
        unread_lines_do_not_go_to_the_next_invoke,
        why_a_program_cannot_be_run_is_logged
    ]
}

async fn unread_lines_outlast_a_timeout(bench: &Bench) {
    let mut sandbox = bench.start("app.py", SOURCE).await;
    let run = invocation(json!({"lines": LINES, "sleep": 600}));
    use_up_share(bench).await;

    assert_ne!(sandbox.invoke(&run, linux::now() + ALLOWED).await.outcome().unwrap().ending, Ending::Success);
    sandbox.destroy().await;

    eventually("every line is logged", || lines_of(bench, &run) == LINES).await;
}

async fn unread_lines_do_not_go_to_the_next_invoke(bench: &Bench) {
    let mut sandbox = bench.start("app.py", SOURCE).await;
    let first = invocation(json!({"lines": LINES, "sleep": 0}));
    let next = Invocation { wants_log_tail: true, ..invocation(json!({"lines": 0, "sleep": 0})) };
    use_up_share(bench).await;

    assert_eq!(
        sandbox.invoke(&first, linux::now() + ALLOWED).await.outcome().unwrap().ending,
        Ending::Success
    );
    let tail = sandbox.invoke(&next, linux::now() + TIMEOUT).await.outcome().unwrap().log_tail.unwrap();

    assert!(!String::from_utf8_lossy(&tail).contains("seat"));
    eventually("every line is logged", || lines_of(bench, &first) == LINES).await;
}

async fn why_a_program_cannot_be_run_is_logged(bench: &Bench) {
    assert_eq!(bench.init_error("bootstrap", "#!/bin/missing").await, "Runtime.InvalidEntrypoint");

    assert!(bench.printed.take().iter().any(|(_, line)| line.contains("Couldn't run /var/task/bootstrap")));
}

/// Leaves the tenant in debt for longer than [`ALLOWED`], so that none of its output is read.
async fn use_up_share(bench: &Bench) {
    let until = fairness::thread_cpu_time() + ALLOWED / 2;
    sandbox::thread_share(bench.tenant.get()).in_turn(|| while fairness::thread_cpu_time() < until {}).await;
}

fn lines_of(bench: &Bench, run: &Invocation) -> usize {
    bench.printed.borrow().iter().filter(|(id, line)| *id == Some(run.request_id) && line == "seat").count()
}
