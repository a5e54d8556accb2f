//! A package's priming event is run in its `SnapStart` template, and can't cost the version its clones.

use std::collections::HashSet;

use model::{PRIMING_EVENT_FILE, Version};
use sandbox::{Folders, LogWriter, Template};
use serde_json::{Value, json};

use crate::bench::{Bench, invoke, result};
use crate::exact_copies::{ACCEPTS_ALL_JS, ACCEPTS_ALL_PY};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    let in_every_version: Vec<_> = crate::trials![in_every_version:
        every_style_of_handler_is_primed_before_the_hooks_and_can_tell,
        a_handler_that_throws_or_ruins_its_template_is_still_cloned,
        work_that_priming_left_ends_in_the_template_and_can_tell,
        no_kind_of_work_that_priming_left_runs_in_a_clone,
        a_handler_that_leaves_work_in_a_queue_is_not_primed,
        the_timeout_of_a_request_that_has_ended_does_not_prevent_priming,
        a_handler_that_draws_is_primed_only_if_that_is_accepted,
    ];
    let others = crate::trials![
        only_snap_start_templates_are_primed,
        a_slow_handler_is_called_once_and_one_that_hangs_is_not_primed,
        an_event_that_is_not_json_or_is_a_link_is_not_used,
        only_the_first_call_is_logged_and_not_as_an_invoke,
    ];
    in_every_version.into_iter().chain(others).collect()
}

/// Each handler answers with the events that it was primed with, how many it had seen when its hook ran, and whether it is
/// being primed now.
const PYTHON_STATE: &str = "import os, snapshot_restore_py
seen, at_hook = [], []
snapshot_restore_py.register_before_snapshot(lambda: at_hook.append(len(seen)))
def answer(event):
    if is_priming := 'LANTERNFISH_PRIMING' in os.environ: seen.append(event)
    return [seen, at_hook, is_priming]
";
const NODE_STATE: &str = "const [seen, atHook] = [[], []];
lanternfish.registerBeforeSnapshot(() => atHook.push(seen.length));
function answer(event) {
  const isPriming = 'LANTERNFISH_PRIMING' in process.env;
  if (isPriming) seen.push(event);
  return [seen, atHook, isPriming];
}
";

fn python_handler(while_priming: &str) -> String {
    format!(
        "{PYTHON_STATE}def handler(event, context):
    if answer(event)[2]: {while_priming}
    return answer(event)"
    )
}

fn node_handler(while_priming: &str) -> String {
    format!(
        "{NODE_STATE}exports.handler = async (event) => {{ if (answer(event)[2]) {{ {while_priming} }} return answer(event) }}"
    )
}

async fn primed(bench: &Bench, file: &str, source: &str) -> Template {
    bench.other_files.replace(vec![(PRIMING_EVENT_FILE, r#""warm up""#)]);
    bench.snap_start(file, source).await.expect(source)
}

async fn first_answer(bench: &Bench, template: &Template) -> Value {
    result(&invoke(&mut bench.clone_of(template).await, json!("real")).await)
}

async fn every_style_of_handler_is_primed_before_the_hooks_and_can_tell(bench: &Bench) {
    for (file, handler) in [
        ("app.py", "def handler(event, context): return answer(event)"),
        (
            "app.py",
            "import asyncio\nasync def handler(event, _): return await asyncio.sleep(0.001, answer(event))",
        ),
        ("app.js", "exports.handler = async (event) => answer(event)"),
        (
            "app.js",
            "exports.handler = (event, _, done) => void setTimeout(() => done(null, answer(event)), 1)",
        ),
        (
            "app.js",
            "exports.handler = awslambda.streamifyResponse(async (event, out) => { out.write(answer(event)); out.end() })",
        ),
    ] {
        let state = if file == "app.py" { PYTHON_STATE } else { NODE_STATE };
        let template = primed(bench, file, &format!("{state}{handler}")).await;

        let answer = first_answer(bench, &template).await;
        let calls = answer[0].as_array().unwrap().len();
        assert!(calls > 0, "{handler}");
        assert_eq!(answer, json!([vec!["warm up"; calls], [calls], false]), "{handler}");
        assert_eq!(template.warning(), None);
    }
}

async fn only_snap_start_templates_are_primed(bench: &Bench) {
    bench.other_files.replace(vec![(PRIMING_EVENT_FILE, "{}")]);
    for (file, source) in [("app.py", python_handler("pass")), ("app.js", node_handler(""))] {
        let template = bench.template(file, &source, false).await.unwrap();
        assert_eq!(first_answer(bench, &template).await[0], json!([]));
        assert_eq!(result(&invoke(&mut bench.start(file, &source).await, json!(1)).await)[0], json!([]));
    }
}

async fn a_handler_that_throws_or_ruins_its_template_is_still_cloned(bench: &Bench) {
    let child = "priming would have prevented cloning: it started a process";
    for (file, while_priming, warning) in [
        ("app.py", "raise ValueError('sold out')", "priming failed (ValueError: sold out)"),
        ("app.py", "os._exit(3)", "not primed, because priming failed (Runtime.ExitError"),
        ("app.py", "len(seen) > 1 or __import__('subprocess').Popen(['sleep', '600'])", child),
        (
            "app.py",
            "len(seen) > 1 or __import__('threading').Timer(600, print).start()",
            "priming would have prevented cloning: it started a thread",
        ),
        ("app.js", "throw new RangeError('sold out')", "priming failed (RangeError: sold out)"),
        ("app.js", "setTimeout(() => {}, 600_000)", "prevented cloning: it left a timer"),
        ("app.js", "Promise.reject('stray')", "priming failed (Runtime.UnhandledPromiseRejection: stray)"),
        ("app.js", "seen.length > 1 || require('child_process').spawn('sleep', ['600'])", child),
    ] {
        let source =
            if file == "app.py" { python_handler(while_priming) } else { node_handler(while_priming) };
        let template = primed(bench, file, &source).await;

        assert_eq!(first_answer(bench, &template).await[1], json!([0]), "{while_priming}");
        assert!(template.warning().unwrap().contains(warning), "{:?}", template.warning());
        let is_logged = |text| bench.printed.borrow().iter().any(|(_, line)| line.contains(text));
        assert!(is_logged(warning) && !is_logged("Primed with"), "{:?}", bench.printed);
        bench.printed.take();
    }
}

async fn work_that_priming_left_ends_in_the_template_and_can_tell(bench: &Bench) {
    let python = "import asyncio, os
tasks, could_tell = [], []
async def later(delay): could_tell.append(await asyncio.sleep(delay) or 'LANTERNFISH_PRIMING' in os.environ)
async def handler(event, context):
    if event != 'real': tasks.append(asyncio.create_task(later(DELAY)))
    return [len(tasks), could_tell]";
    let node = "let [timers, couldTell] = [0, []];
exports.handler = async (event) => {
  if (event !== 'real') timers++, setTimeout(() => couldTell.push('LANTERNFISH_PRIMING' in process.env), DELAY * 1000);
  return [timers, couldTell];
}";
    for (file, source) in [("app.py", python), ("app.js", node)] {
        let template = primed(bench, file, &source.replace("DELAY", "0.3")).await;
        let answer = first_answer(bench, &template).await;
        let calls = answer[0].as_u64().unwrap() as usize;
        assert_eq!((&answer[1], template.warning()), (&json!(vec![true; calls]), None), "{file}");
    }

    let template = primed(bench, "app.py", &python.replace("DELAY", "600")).await;
    assert_eq!(first_answer(bench, &template).await[0], 0);
    assert!(template.warning().unwrap().contains("it left an asyncio task running (later)"));
}

/// Each handler charges in the background. Only the real order may be charged.
async fn no_kind_of_work_that_priming_left_runs_in_a_clone(bench: &Bench) {
    let python = "import asyncio, os
loop, charged = asyncio.new_event_loop(), []
def charge(order): 'LANTERNFISH_PRIMING' in os.environ or charged.append(order)
async def charge_soon(order): charge(await asyncio.sleep(0.3, order))
def handler(order, context):
    START
    while order == 'real' and order not in charged: loop.run_until_complete(asyncio.sleep(0.01))
    return charged";
    let node = "const charged = [], { access } = require('fs/promises'), { setTimeout: sleep } = require('timers/promises');
const charge = (order) => process.env.LANTERNFISH_PRIMING || charged.push(order), pbkdf2 = require('util').promisify(require('crypto').pbkdf2);
process.env.LANTERNFISH_ACCEPTED_DRAWS = 'clock:app.js';
const repeat = async (step) => { for (const end = Date.now() + 500; Date.now() < end; ) await step() };
let latest, ofImport = setTimeout(() => charge(latest), 500);
exports.handler = async (order) => {
  START;
  while (order === 'real' && !charged.includes(order)) await sleep(10);
  return charged;
}";
    for (file, start) in [
        ("app.py", "loop.create_task(charge_soon(order))"),
        ("app.py", "asyncio.set_event_loop(loop); loop.call_later(0.3, charge, order)"),
        ("app.py", "loop.call_soon(charge, order)"),
        ("app.js", "clearTimeout(ofImport); ofImport = setTimeout(charge, 500, order)"),
        ("app.js", "clearTimeout(ofImport); setTimeout(charge, 500, order).unref()"),
        ("app.js", "clearTimeout(ofImport); AbortSignal.timeout(500).onabort = () => charge(order)"),
        (
            "app.js",
            "latest = 'warm up'; if (order === 'real') sleep(600).then(() => charge(order)); else ofImport.refresh()",
        ),
        ("app.js", "clearTimeout(ofImport); repeat(() => access('/')).then(() => charge(order))"),
        (
            "app.js",
            "clearTimeout(ofImport); repeat(() => pbkdf2('', '', 1, 8, 'sha256')).then(() => charge(order))",
        ),
        (
            "app.js",
            "clearTimeout(ofImport); repeat(() => new Promise(setImmediate)).then(() => charge(order))",
        ),
    ] {
        let source = if file == "app.py" { python } else { node }.replace("START", start);
        let template = primed(bench, file, &source).await;
        assert_eq!(
            (first_answer(bench, &template).await, template.warning()),
            (json!(["real"]), None),
            "{start}"
        );
    }
}

async fn a_handler_that_leaves_work_in_a_queue_is_not_primed(bench: &Bench) {
    for (queue, add, count) in [
        ("queue.Queue()", "put(order)", "qsize()"),
        ("queue.SimpleQueue()", "put(order)", "qsize()"),
        ("asyncio.Queue()", "put_nowait(order)", "qsize()"),
        ("logging.handlers.BufferingHandler(99)", "emit(order)", "buffer.__len__()"),
    ] {
        let source = format!(
            "import asyncio, logging.handlers, queue
orders = {queue}
def handler(order, context): orders.{add}; return orders.{count}
handler('of the import', None)"
        );
        let template = primed(bench, "app.py", &source).await;
        assert_eq!(first_answer(bench, &template).await, 2, "{queue}");
        assert!(template.warning().unwrap().contains("it left work in a queue"));

        let leaves_nothing = primed(bench, "app.py", &format!("{source}\nhandler = lambda *_: 0")).await;
        assert_eq!(leaves_nothing.warning(), None);
    }
}

async fn the_timeout_of_a_request_that_has_ended_does_not_prevent_priming(bench: &Bench) {
    let source = "require('http').createServer((_, response) => response.end('sold')).listen(8000);
        exports.handler = async () => (await fetch('http://127.0.0.1:8000', { signal: AbortSignal.timeout(600_000) })).text()";
    let template = primed(bench, "app.js", source).await;
    assert_eq!((first_answer(bench, &template).await, template.warning()), (json!("sold"), None));
}

async fn a_slow_handler_is_called_once_and_one_that_hangs_is_not_primed(bench: &Bench) {
    let slow = python_handler("__import__('time').sleep(1.1); return");
    let template = primed(bench, "app.py", &slow).await;
    assert_eq!((&first_answer(bench, &template).await[1], template.warning()), (&json!([1]), None));

    let (version, code) = bench.deploy("app.py", &python_handler("__import__('time').sleep(600)"));
    let version = Version { snap_start: true, timeout_s: 1, ..version };
    let folders = Folders { code: &code, layers: None };
    let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();
    assert_eq!(first_answer(bench, &template).await[1], json!([0]));
    assert!(template.warning().unwrap().contains("timed out after 1.00 seconds"));
}

async fn an_event_that_is_not_json_or_is_a_link_is_not_used(bench: &Bench) {
    let secret = bench.dir.join("secret.json");
    std::fs::write(&secret, r#""a file of the worker's""#).unwrap();
    for is_link in [false, true] {
        let (version, code) = bench.deploy("app.py", &python_handler("pass"));
        let path = code.join(PRIMING_EVENT_FILE);
        if is_link { std::os::unix::fs::symlink(&secret, path) } else { std::fs::write(path, "{'a': 1}") }
            .unwrap();
        let (version, folders) =
            (Version { snap_start: true, ..version }, Folders { code: &code, layers: None });
        let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();

        assert_eq!(first_answer(bench, &template).await[0], json!([]));
        assert!(template.warning().unwrap().contains("priming-event.json can't be read as JSON"));
    }
}

async fn only_the_first_call_is_logged_and_not_as_an_invoke(bench: &Bench) {
    bench.other_files.replace(vec![(PRIMING_EVENT_FILE, "{}")]);
    let (version, code) = bench.deploy("app.py", "print('imported')\ndef handler(*_): print('called')");
    let (version, folders) = (Version { snap_start: true, ..version }, Folders { code: &code, layers: None });
    let (waiting_request, (sender, entries)) = (model::RequestId::random(), std::sync::mpsc::channel());
    let log = LogWriter::new(&version, Some(waiting_request), move |entry| drop(sender.send(entry)));

    let _template = bench.machine.build_template(&version, folders, log, drop).await.unwrap();

    let lines: Vec<_> = entries.try_iter().flat_map(model::LogEntry::into_lines).collect();
    let [imported, called, notice] = &lines[..] else { panic!("{lines:?}") };
    assert_eq!((imported.message.as_str(), called.message.as_str()), ("imported", "called"));
    assert_ne!(called.request_id, Some(waiting_request));
    assert!(notice.message.contains("Primed with priming-event.json"), "{notice:?}");
}

async fn a_handler_that_draws_is_primed_only_if_that_is_accepted(bench: &Bench) {
    let python = "import random, secrets, uuid
def handler(event, context):
    return [random.random(), secrets.token_hex(), uuid.uuid4().hex, uuid.uuid1().node]";
    let node = "const crypto = require('crypto');
// The handler is on line 3.
exports.handler = async () => [Math.random(), crypto.randomUUID(), crypto.randomInt(2 ** 47), crypto.randomBytes(9)]";
    for (file, source, accepts) in [("app.py", python, ACCEPTS_ALL_PY), ("app.js", node, ACCEPTS_ALL_JS)] {
        let warning = primed(bench, file, source).await.warning().unwrap();
        assert!(
            warning.contains(&format!("prevented cloning: it drew random values during init ({file}:3")),
            "{warning}"
        );
        let template = primed(bench, file, &format!("{accepts}\n{source}")).await;

        let mut values = HashSet::new();
        for _ in 0..3 {
            values.extend(first_answer(bench, &template).await.as_array().unwrap().iter().cloned());
        }
        assert_eq!(values.len(), 3 * 4, "{values:?}");
        assert_eq!(template.warning(), None);
    }
}
