//! Handlers get what Lambda gives them, and fail as they would there.

use std::time::Duration;

use model::Invocation;
use sandbox::Deadlines;
use serde_json::json;

use crate::bench::{Bench, TIMEOUT, error_type, eventually, invocation, invoke, result};
use crate::machine::{cgroup_of, unique_name};
use crate::templates::{eval, evaluating};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_kind_of_sandbox:
        every_kind_of_handler_echoes_small_and_large_events,
        a_node_handlers_first_answer_is_the_one_that_counts,
        a_value_that_a_node_handler_returns_does_not_hide_its_callback,
        a_throw_after_the_callback_fails_the_invoke_only_from_node_24_on,
        handlers_see_their_context,
        output_is_attributed_to_the_request_that_printed_it,
        a_thrown_error_leaves_the_sandbox_usable,
        a_run_that_does_not_finish_ends_the_sandbox,
        a_failed_init_is_named_as_lambda_names_it,
        a_run_is_stopped_at_its_end_and_never_begun_after_it,
        an_unfinished_line_is_in_the_tail_of_a_run_that_times_out,
        init_drops_an_event_that_reaches_it_late,
        a_function_cannot_claim_that_its_event_was_dropped,
        a_runtime_that_exits_after_its_error_is_not_used_again,
        shutting_down_the_channel_is_the_functions_error,
        an_event_waits_for_a_runtime_that_has_hung_up_to_ask_again,
        a_node_handler_that_takes_no_callback_need_not_wait_for_its_loop,
        a_file_lock_holds_within_its_sandbox_and_reaches_no_other,
        a_runtime_may_ask_again_for_an_event_that_it_gave_up_waiting_for,
        a_custom_runtime_is_busy_until_it_asks_for_another_event,
        a_stack_trace_has_none_of_the_bootstraps_frames,
        all_that_a_node_handler_writes_is_logged_before_its_reply,
        a_node_invoke_begins_after_the_timers_that_were_due,
    ]
}

/// A custom runtime in Python, with `post(path, body)` and the next `event` and its `request`.
fn custom_runtime(handling: &str) -> String {
    format!(
        "#!/usr/bin/env python3
import http.client, os
api = http.client.HTTPConnection(os.environ['AWS_LAMBDA_RUNTIME_API'])
def post(path, body):
    api.request('POST', '/2018-06-01/runtime/' + path, body)
    api.getresponse().read()
while True:
    api.request('GET', '/2018-06-01/runtime/invocation/next')
    response = api.getresponse()
    event, request = response.read(), 'invocation/' + response.headers['Lambda-Runtime-Aws-Request-Id']
    {handling}"
    )
}

async fn every_kind_of_handler_echoes_small_and_large_events(bench: &Bench) {
    let handlers = [
        ("app.py", "def handler(event, context): return event"),
        ("app.py", "async def handler(event, context): return event"),
        ("app.js", "exports.handler = async (event) => event"),
        ("app.js", "exports.handler = (event, context, done) => { setTimeout(() => done(null, event), 1) }"),
        ("app.mjs", "await null; export const handler = async (event) => event"),
        ("bootstrap", &custom_runtime("post(request + '/response', event)")),
        ("bootstrap", &custom_runtime("post(request + '/response', iter([event[:3], event[3:]]))")),
    ];
    for (file, source) in handlers {
        let mut sandbox = bench.start(file, source).await;
        for event in [json!({"seat": "Ü-14"}), json!("x".repeat(6_000_000)), json!([1])] {
            assert!(result(&invoke(&mut sandbox, event.clone()).await) == event, "{source}");
            assert!(sandbox.is_usable());
        }
    }
}

async fn a_node_handlers_first_answer_is_the_one_that_counts(bench: &Bench) {
    for handler in [
        "async (event, context, done) => { done(null, event) }",
        "async (event, context, done) => { await null; done(null, event); return 'later' }",
        "async (event, context, done) => { setTimeout(done, 1, null, 'later'); return event }",
        "(event, context, done) => { done(null, event); done(null, 'later') }",
        "(event, context, done) => { done(null, event); return new Promise(() => {}) }",
    ] {
        let mut sandbox = bench.start("app.js", &format!("exports.handler = {handler}")).await;
        for number in 0..3 {
            assert_eq!(result(&invoke(&mut sandbox, json!(number)).await), number, "{handler}");
        }
    }
}

async fn a_throw_after_the_callback_fails_the_invoke_only_from_node_24_on(bench: &Bench) {
    let source =
        "exports.handler = (event, context, done) => { done(null, 'sold'); throw new RangeError('late') }";
    let outcome = invoke(&mut bench.start("app.js", source).await, json!({})).await;

    match bench.versions.get().1 {
        "nodejs24.x" => assert_eq!(error_type(&outcome), "RangeError"),
        _ => assert_eq!(result(&outcome), "sold"),
    }
    assert!(bench.printed.borrow().iter().any(|(_, line)| line.contains("RangeError")));
}

async fn a_value_that_a_node_handler_returns_does_not_hide_its_callback(bench: &Bench) {
    let checkout = "function checkout(event, context, done) {
        context.callbackWaitsForEmptyEventLoop = event.waits;
        setTimeout(() => (event.declines ? done(new RangeError('declined')) : done(null, 'sold')), 5);
        return 1;
    }";
    for handler in
        ["(...all) => checkout(...all)", "(event, context, done = null) => checkout(event, context, done)"]
    {
        let mut sandbox = bench.start("app.js", &format!("{checkout}; exports.handler = {handler}")).await;
        for waits in [true, false] {
            let declined = invoke(&mut sandbox, json!({"declines": true, "waits": waits})).await;
            assert_eq!(error_type(&declined), "RangeError", "{handler}");
            assert_eq!(result(&invoke(&mut sandbox, json!({"waits": waits})).await), "sold", "{handler}");
        }
    }
}

async fn handlers_see_their_context(bench: &Bench) {
    let python = "def handler(e, c): return [c.aws_request_id, c.invoked_function_arn, c.client_context.custom, \
        0 < c.get_remaining_time_in_millis() <= 60000]";
    let node = "exports.handler = async (e, c) => [c.awsRequestId, c.invokedFunctionArn, c.clientContext.custom, \
        0 < c.getRemainingTimeInMillis() && c.getRemainingTimeInMillis() <= 60000]";
    for (file, source) in [("app.py", python), ("app.js", node)] {
        let client_context = Some("{\"custom\":\n7}".into());
        let sent = Invocation { qualifier: Some("live".into()), client_context, ..invocation(json!({})) };
        let outcome =
            bench.start(file, source).await.invoke(&sent, linux::now() + TIMEOUT).await.outcome().unwrap();
        let arn = "arn:aws:lambda:local-1:000000000000:function:checkout:live";
        assert_eq!(result(&outcome), json!([sent.request_id, arn, 7, true]));
    }
}

async fn output_is_attributed_to_the_request_that_printed_it(bench: &Bench) {
    let python = "print('init')\ndef handler(event, context): print(event, end='')";
    let node = "console.log('init'); exports.handler = async (event) => console.error(event)";
    for (file, source) in [("app.py", python), ("app.js", node)] {
        let mut sandbox = bench.start(file, source).await;
        let mut expected = vec![(None, "init".to_owned())];
        for number in 0..200 {
            let sent = Invocation { wants_log_tail: number == 9, ..invocation(json!(number)) };
            if let Some(tail) =
                sandbox.invoke(&sent, linux::now() + TIMEOUT).await.outcome().unwrap().log_tail
            {
                let id = sent.request_id;
                let lines: Vec<_> = str::from_utf8(&tail).unwrap().lines().collect();
                assert_eq!(lines[0], format!("START RequestId: {id} Version: $LATEST"));
                assert!(lines[1] == "9" || lines[1].ends_with(&format!("Z\t{id}\tERROR\t9")), "{}", lines[1]);
                assert_eq!(lines[2], format!("END RequestId: {id}"));
            }
            expected.push((Some(sent.request_id), number.to_string()));
        }
        assert_eq!(bench.printed.take(), expected);
    }
}

async fn a_thrown_error_leaves_the_sandbox_usable(bench: &Bench) {
    let cases = [
        ("app.py", "def handler(e, c): raise KeyError('seat')", "KeyError"),
        ("app.py", "def handler(e, c): return object()", "Runtime.MarshalError"),
        ("app.js", "exports.handler = async () => { throw new RangeError('seat') }", "RangeError"),
        ("app.js", "exports.handler = () => new Promise(() => {})", "Runtime.NodeJsExit"),
        ("bootstrap", &custom_runtime(r#"post(request + '/error', '{"errorType": "SoldOut"}')"#), "SoldOut"),
    ];
    for (file, source, expected) in cases {
        let mut sandbox = bench.start(file, source).await;
        for _ in 0..2 {
            assert_eq!(error_type(&invoke(&mut sandbox, json!({})).await), expected);
            assert!(sandbox.is_usable());
        }
    }
}

async fn a_run_that_does_not_finish_ends_the_sandbox(bench: &Bench) {
    let cases = [
        ("app.py", "def handler(e, c): exit(0)", "Runtime.ExitError"),
        ("app.py", "import os\ndef handler(e, c): os.kill(os.getpid(), 9)", "Runtime.ExitError"),
        ("app.py", "def handler(e, c): return len(b'x' * 300_000_000)", "Runtime.OutOfMemory"),
        ("app.py", "def handler(e, c): return 'x' * 7_000_000", "Function.ResponseSizeTooLarge"),
        ("app.js", "exports.handler = async () => process.exit(3)", "Runtime.ExitError"),
        (
            "app.js",
            "exports.handler = async () => { Promise.reject(1) }",
            "Runtime.UnhandledPromiseRejection",
        ),
        ("bootstrap", &custom_runtime("exit(1)"), "Runtime.ExitError"),
        (
            "bootstrap",
            &custom_runtime("post(request + '/response', 'x' * 7_000_000)"),
            "Function.ResponseSizeTooLarge",
        ),
    ];
    for (file, source, expected) in cases {
        let mut sandbox = bench.start(file, source).await;
        assert_eq!(error_type(&invoke(&mut sandbox, json!({})).await), expected, "{source}");
        assert!(!sandbox.is_usable());
        sandbox.destroy().await;
    }
}

async fn a_failed_init_is_named_as_lambda_names_it(bench: &Bench) {
    let cases = [
        ("other.py", "", "Runtime.ImportModuleError"),
        ("app.py", "", "Runtime.HandlerNotFound"),
        ("app.py", "def (", "Runtime.UserCodeSyntaxError"),
        ("app.py", "1 / 0", "ZeroDivisionError"),
        ("other.js", "", "Runtime.ImportModuleError"),
        ("app.js", "", "Runtime.HandlerNotFound"),
        ("app.mjs", "export (", "Runtime.UserCodeSyntaxError"),
        ("other", "", "Runtime.InvalidEntrypoint"),
        ("bootstrap", "#!/bin/sh\nexit 1", "Runtime.ExitError"),
    ];
    for (file, source, expected) in cases {
        assert_eq!(bench.init_error(file, source).await, expected, "{file}: {source}");
    }
}

async fn a_run_is_stopped_at_its_end_and_never_begun_after_it(bench: &Bench) {
    let mut sandbox = bench.start("app.py", "def handler(e, c):\n print(e)\n while e: pass").await;
    let late = sandbox.invoke(&invocation(json!("late")), linux::now()).await;
    assert!(matches!(late, sandbox::RunResult::NeverBegan));
    result(&invoke(&mut sandbox, json!(0)).await);
    assert!(bench.printed.borrow().iter().all(|(_, line)| line == "0"));

    let (spin, end) = (invocation(json!(1)), linux::now() + Duration::from_millis(300));
    let (spinning, stalled) = with_stalls(sandbox.invoke(&spin, end)).await;
    let spinning = spinning.outcome().unwrap();
    // This thread is the worker's loop, and one that has stood still for so long must not blame the function.
    let is_held_up = stalled > Duration::from_millis(200)
        && spinning.ending == model::Ending::PlatformError
        && String::from_utf8_lossy(&spinning.payload).contains("its worker was held up");
    if !is_held_up {
        assert_eq!(error_type(&spinning), "Sandbox.Timedout", "after stalls of {stalled:?}");
    }
    assert!(linux::now() >= end && !sandbox.is_usable());
}

async fn an_unfinished_line_is_in_the_tail_of_a_run_that_times_out(bench: &Bench) {
    let source = "import time\ndef handler(event, context): print('step', 3, end='...'); time.sleep(600)";
    let mut sandbox = bench.start("app.py", source).await;
    let sent = Invocation { wants_log_tail: true, ..invocation(json!({})) };

    let tail = sandbox
        .invoke(&sent, linux::now() + Duration::from_secs(3))
        .await
        .outcome()
        .unwrap()
        .log_tail
        .unwrap();

    assert!(String::from_utf8_lossy(&tail).contains("step 3..."));
}

/// Also returns how long this thread stood still meanwhile, by a count that owes nothing to the worker's.
async fn with_stalls<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut stalled) = (std::pin::pin!(work), Duration::ZERO);
    loop {
        let began = linux::now();
        let done = tokio::time::timeout(Duration::from_millis(5), &mut work).await;
        let turn = linux::now() - began;
        if turn > Duration::from_millis(90) {
            stalled += turn;
        }
        if let Ok(output) = done {
            return (output, stalled);
        }
    }
}

async fn init_drops_an_event_that_reaches_it_late(bench: &Bench) {
    let handlers = [
        ("app.py", "seen = []\ndef handler(e, c): return seen.append(e) or seen".into()),
        ("app.js", "const seen = []; exports.handler = async (e) => seen.push(e) && seen".into()),
        ("bootstrap", custom_runtime("post(request + '/response', b'[%s]' % event)")),
    ];
    for (file, source) in handlers {
        let mut sandbox = bench.start(file, &source).await;
        for length in [1, 3_000_000] {
            let deadlines = Deadlines { start_by: linux::now(), ..(linux::now() + TIMEOUT).into() };
            let late = sandbox.invoke(&invocation(json!("x".repeat(length))), deadlines).await;
            assert!(matches!(late, sandbox::RunResult::NeverBegan), "{file}");
        }
        assert_eq!(result(&invoke(&mut sandbox, json!("in time")).await), json!(["in time"]));
    }
}

async fn a_function_cannot_claim_that_its_event_was_dropped(bench: &Bench) {
    for guess in ["bytes(8)", "sys._getframe(1).f_locals['token']"] {
        let source = format!(
            "import os, struct, sys, time
def handler(e, c): os.write(3, struct.pack('<II8s8x', 9, 8, {guess})); time.sleep(60)"
        );
        let outcome = invoke(&mut bench.start("app.py", &source).await, json!({})).await;
        assert_eq!(error_type(&outcome), "Runtime.InvalidResponse");
    }
}

async fn shutting_down_the_channel_is_the_functions_error(bench: &Bench) {
    for then in ["return 1", "os._exit(0)", "time.sleep(60)"] {
        let source = format!(
            "import os, socket, time\ndef handler(e, c):\n socket.socket(fileno=os.dup(3)).shutdown(socket.SHUT_RDWR)\n {then}"
        );
        let outcome = invoke(&mut bench.start("app.py", &source).await, json!({})).await;
        assert_eq!(outcome.ending, model::Ending::FunctionError, "{then}");
        assert_eq!(error_type(&outcome), "Runtime.InvalidResponse", "{then}");
    }
}

async fn a_runtime_that_exits_after_its_error_is_not_used_again(bench: &Bench) {
    let panics = custom_runtime(r#"post(request + '/error', '{"errorType": "Panic"}'); exit(2)"#);
    let mut sandbox = bench.start("bootstrap", &panics).await;
    assert_eq!(error_type(&invoke(&mut sandbox, json!({})).await), "Panic");
    assert!(!sandbox.is_usable());
}

async fn a_node_invoke_begins_after_the_timers_that_were_due(bench: &Bench) {
    let source = "let cached;
        exports.handler = async (price) => {
            const answer = (cached ??= price);
            setTimeout(() => (cached = null), 50);
            return answer;
        }";
    let mut sandbox = bench.start("app.js", source).await;
    for price in 0..6 {
        assert_eq!(result(&invoke(&mut sandbox, json!(price)).await), price);
        tokio::time::sleep(Duration::from_millis(60)).await;
    }
}

async fn all_that_a_node_handler_writes_is_logged_before_its_reply(bench: &Bench) {
    for stream in ["stdout", "stderr"] {
        let source = format!(
            "exports.handler = async () => void process.{stream}.write(`${{'x'.repeat(999)}}\\n`.repeat(700))"
        );
        let (mut sandbox, sent) = (bench.start("app.js", &source).await, invocation(json!({})));
        result(&sandbox.invoke(&sent, linux::now() + TIMEOUT).await.outcome().unwrap());
        let own = bench.printed.take().into_iter().filter(|(id, _)| *id == Some(sent.request_id));
        assert_eq!(own.map(|(_, text)| text.matches('x').count()).sum::<usize>(), 999 * 700, "{stream}");
    }
}

async fn a_stack_trace_has_none_of_the_bootstraps_frames(bench: &Bench) {
    let (python, node) =
        ("def handler(e, c): raise KeyError", "exports.handler = () => { throw new Error() }");
    for (file, source) in [("app.py", python), ("app.js", node)] {
        let outcome = invoke(&mut bench.start(file, source).await, json!({})).await;
        let error = String::from_utf8_lossy(&outcome.payload);
        assert!(error.contains(file) && !error.contains("bootstrap"), "{error}");
    }
}

async fn a_custom_runtime_is_busy_until_it_asks_for_another_event(bench: &Bench) {
    let answers = "post(request + '/response', event)";
    let mut tidies = bench
        .start("bootstrap", &custom_runtime(&format!("{answers}; os.system('sleep 0.3; echo tidied')")))
        .await;
    assert_eq!(result(&invoke(&mut tidies, json!(1)).await), 1);
    assert!(bench.printed.take().iter().any(|(_, line)| line == "tidied") && tidies.is_usable());

    let mut exits = bench
        .start("bootstrap", &custom_runtime(&format!("{answers}; os.system('sleep 0.3'); exit()")))
        .await;
    assert_eq!(result(&invoke(&mut exits, json!(2)).await), 2);
    assert!(!exits.is_usable());

    let mut hangs =
        bench.start("bootstrap", &custom_runtime(&format!("{answers}; os.system('sleep 600')"))).await;
    assert_eq!(
        result(
            &hangs
                .invoke(&invocation(json!(3)), linux::now() + Duration::from_secs(4))
                .await
                .outcome()
                .unwrap()
        ),
        3
    );
    assert!(!hangs.is_usable());
}

async fn a_runtime_may_ask_again_for_an_event_that_it_gave_up_waiting_for(bench: &Bench) {
    // Init answers `Expect` just before it takes a request up.
    let asks_twice = r#"import socket, subprocess
subprocess.Popen(['NAME', '600'], executable='sleep')
for _ in range(2):
    api.close(); api.request('GET', '/2018-06-01/runtime/invocation/next', headers={'Expect': '100-continue'})
    api.sock.recv(1, socket.MSG_PEEK); os.system('sleep 0.1')
print('asked twice', flush=True)
post('invocation/' + (response := api.getresponse()).headers['Lambda-Runtime-Aws-Request-Id'] + '/response', response.read())
while True:"#;
    let name = unique_name();
    let source = custom_runtime("").replace("while True:", &asks_twice.replace("NAME", &name));
    let mut sandbox = bench.start("bootstrap", &source).await;
    until_idle_sandbox_prints(bench, &name).await;
    assert_eq!(result(&invoke(&mut sandbox, json!("sold")).await), "sold");
}

/// It is idle from its first request for an event, so on a slow machine it is frozen before it gets that far.
async fn until_idle_sandbox_prints(bench: &Bench, child: &str) {
    let freeze = cgroup_of(child).await.join("cgroup.freeze");
    eventually("it has printed", || {
        std::fs::write(&freeze, "0").unwrap();
        !bench.printed.borrow().is_empty()
    })
    .await;
}

async fn a_file_lock_holds_within_its_sandbox_and_reaches_no_other(bench: &Bench) {
    let setup = "import fcntl, os, signal, subprocess, sys, threading
from fcntl import LOCK_EX, LOCK_NB, LOCK_SH
def lock(path, operation, alarm_s=0):
    file = open(path)
    signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
    try: signal.setitimer(signal.ITIMER_REAL, alarm_s); return fcntl.flock(file, operation) or file
    except (BlockingIOError, ZeroDivisionError): return None
def contend(path):
    readers = [lock(path, LOCK_SH), lock(path, LOCK_SH | LOCK_NB)]
    assert all(readers) and not lock(path, LOCK_EX | LOCK_NB)
    child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[readers[0].fileno()])
    readers.clear()
    assert not lock(path, LOCK_EX, alarm_s=0.1), 'the child has it'
    threading.Timer(0.05, child.stdin.close).start()
    kept.append(lock(path, LOCK_EX))
    assert not lock(path, LOCK_SH | LOCK_NB)
    fcntl.flock(kept[-1], fcntl.LOCK_UN)
    return kept.append(lock(path, LOCK_EX | LOCK_NB)) or bool(kept[-1])
kept = []";
    let mut sandboxes =
        [bench.start("app.py", &evaluating(setup)).await, bench.start("app.py", &evaluating(setup)).await];
    for sandbox in &mut sandboxes {
        for path in ["sys.executable", "'/dev/zero'", "open('/tmp/lock', 'w').name"] {
            assert_eq!(
                eval(sandbox, &format!("bool(lock({path}, LOCK_EX | LOCK_NB)) and contend({path})")).await,
                true,
                "{path}"
            );
        }
    }
}

async fn a_node_handler_that_takes_no_callback_need_not_wait_for_its_loop(bench: &Bench) {
    let source = "setInterval(() => {}, 1000);
        exports.handler = (event, context) => { context.callbackWaitsForEmptyEventLoop = false; return { ...event } }";
    let mut sandbox = bench.start("app.js", source).await;
    assert_eq!(result(&invoke(&mut sandbox, json!({"seat": 7})).await), json!({"seat": 7}));
}

async fn an_event_waits_for_a_runtime_that_has_hung_up_to_ask_again(bench: &Bench) {
    // It also shuts down its sending side, which is no hanging up.
    let hangs_up = r#"import socket
api.request('GET', '/2018-06-01/runtime/invocation/next'); api.close()
print('hung up', flush=True); os.system('sleep 1')
api.request('GET', '/2018-06-01/runtime/invocation/next'); api.sock.shutdown(socket.SHUT_WR)
response = api.getresponse(); event = response.read(); api.close()
post('invocation/' + response.headers['Lambda-Runtime-Aws-Request-Id'] + '/response', event)
while True:"#;
    let mut sandbox = bench.start("bootstrap", &custom_runtime("").replace("while True:", hangs_up)).await;
    eventually("it has hung up", || !bench.printed.borrow().is_empty()).await;
    assert_eq!(result(&invoke(&mut sandbox, json!("sold")).await), "sold");
}
