//! A template is cloned only if its clones can't be told from ordinary starts. Anything else causes a fallback.

use std::collections::HashSet;

use model::Version;
use sandbox::{Folders, StartError, TemplateError};
use serde_json::json;

use crate::bench::{Bench, invoke, result};
use crate::templates::{eval, evaluating};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        code_that_runs_before_the_bootstrap_prevents_cloning,
        a_python_draw_prevents_cloning_until_it_is_accepted,
        a_node_draw_prevents_cloning_until_it_is_accepted,
        a_generator_that_was_given_no_seed_differs_in_each_clone,
        each_clone_has_its_own_multiprocessing_key_and_can_start_the_imports_process,
        a_copy_of_the_multiprocessing_key_counts_as_a_draw,
        sqlites_generator_prevents_cloning,
        a_thread_prevents_cloning_even_if_a_fork_handler_starts_it_again,
        no_size_of_nodes_pool_hides_a_thread,
        a_file_that_is_open_in_tmp_prevents_cloning,
        what_a_clone_could_only_imitate_prevents_cloning,
        a_semaphore_and_a_loops_signal_handler_work_in_a_clone,
        a_clone_that_dies_as_it_starts_makes_its_version_fall_back,
        a_clone_without_snap_start_imports_what_an_ordinary_start_does,
    ]
}

pub const ACCEPTS_ALL_PY: &str = "import os; os.environ['LANTERNFISH_ACCEPTED_DRAWS'] = '*'";
pub const ACCEPTS_ALL_JS: &str = "process.env.LANTERNFISH_ACCEPTED_DRAWS = '*';";

pub async fn refusal(bench: &Bench, file: &str, source: &str) -> String {
    match bench.snap_start(file, source).await {
        Err(TemplateError::NotCloneable(reason)) => reason,
        built => panic!("{source}: {:?}", built.map(drop)),
    }
}

async fn assert_refused(bench: &Bench, setup: &str, expected: &str) {
    let reason = refusal(bench, "app.py", &evaluating(setup)).await;
    assert!(reason.contains(expected), "{setup}: {reason}");
}

async fn each_clone_has_its_own_multiprocessing_key_and_can_start_the_imports_process(bench: &Bench) {
    let source = evaluating("import multiprocessing; child = multiprocessing.get_context('fork').Process()");
    let template = bench.snap_start("app.py", &source).await.unwrap();
    let mut keys = HashSet::new();
    for _ in 0..2 {
        let mut clone = bench.clone_of(&template).await;
        assert_eq!(eval(&mut clone, "child.start() or child.join() or child.exitcode").await, 0);
        assert!(keys.insert(eval(&mut clone, "multiprocessing.current_process().authkey.hex()").await));
    }
}

async fn a_copy_of_the_multiprocessing_key_counts_as_a_draw(bench: &Bench) {
    let setup = "import multiprocessing.managers; manager = multiprocessing.managers.BaseManager()";
    assert_refused(bench, setup, "it drew random values during init (app.py:1)").await;

    let accepted = evaluating(&format!("{ACCEPTS_ALL_PY}; {setup}"));
    let template = bench.snap_start("app.py", &accepted).await.unwrap();
    let is_the_same = "manager._authkey == multiprocessing.current_process().authkey";
    assert_eq!(eval(&mut bench.clone_of(&template).await, is_the_same).await, true);
}

async fn code_that_runs_before_the_bootstrap_prevents_cloning(bench: &Bench) {
    bench.other_files.borrow_mut().push(("ids.js", ""));
    for (file, name, value) in [
        ("app.js", "NODE_OPTIONS", "--require /var/task/ids.js"),
        ("app.js", "NODE_OPTIONS", "--no-warnings --import=/var/task/ids.js"),
        ("app.py", "LD_PRELOAD", "libm.so.6"),
        ("app.py", "PYTHONWARNINGS", "error,ignore::urllib3.exceptions.InsecureRequestWarning"),
    ] {
        let source = if file == "app.js" { "exports.handler = () => 1" } else { &evaluating("") };
        for snap_start in [true, false] {
            let (mut version, code) = bench.deploy(file, source);
            std::sync::Arc::make_mut(&mut version.environment)
                .insert(name.into(), model::Secret(value.into()));
            let (version, folders) =
                (Version { snap_start, ..version }, Folders { code: &code, layers: None });
            let built = bench.machine.build_template(&version, folders, bench.sink(), drop).await;
            assert!(
                matches!(built, Err(TemplateError::NotCloneable(reason)) if reason.contains(name)),
                "{value}"
            );
        }
    }
}

async fn a_python_draw_prevents_cloning_until_it_is_accepted(bench: &Bench) {
    let draws = "import uuid\nPREFIX = uuid.uuid4()";
    // The last two have the names of a package with a harmless draw, and of a standard module.
    bench.other_files.borrow_mut().extend([
        ("tickets.py", draws),
        ("botocore.py", draws),
        ("wave.py", draws),
    ]);
    let in_pool = "with __import__('concurrent.futures').futures.ThreadPoolExecutor() as pool: pool.submit(os.urandom, 1)";
    for (setup, place, name) in [
        ("first = random.randint(0, 9)", "app.py:2", "app"),
        ("random.seed(7)", "app.py:2", "app"),
        ("import tempfile; folder = tempfile.mkdtemp()", "app.py:2", "app"),
        ("generator = random.Random(time.time_ns())", "app.py:2", "app"),
        ("pool = os.getrandom(16)", "app.py:2", "app"),
        ("pool = ssl.RAND_bytes(16)", "app.py:2", "app"),
        ("device = open('/dev/urandom', 'rb'); device.read(1)", "/dev/urandom", "/dev/urandom"),
        ("hooks.register_before_snapshot(lambda: os.urandom(8))", "app.py:2", "app"),
        ("import tickets", "tickets.py:2", "tickets"),
        ("import botocore", "botocore.py:2", "botocore"),
        ("import wave", "wave.py:2", "wave"),
        (in_pool, "threading.py", "threading"),
    ] {
        let setup = format!("import os, random, snapshot_restore_py as hooks, ssl, time\n{setup}");
        let reason = refusal(bench, "app.py", &evaluating(&setup)).await;
        assert!(reason.contains(place) && reason.contains(&format!("add {name} to")), "{setup}: {reason}");
        let accepted = format!("{setup}\nos.environ['LANTERNFISH_ACCEPTED_DRAWS'] = 'other,{name}'");
        bench.snap_start("app.py", &evaluating(&accepted)).await.expect(&accepted);
    }

    let harmless = "import multiprocessing, random, secrets, ssl, tempfile; tempfile.gettempdir(); ssl.create_default_context()";
    bench.snap_start("app.py", &evaluating(harmless)).await.unwrap();
}

async fn a_node_draw_prevents_cloning_until_it_is_accepted(bench: &Bench) {
    let in_package =
        "require('vm').runInThisContext('crypto.randomUUID()', '/var/task/node_modules/uuid/v1.js')";
    for (setup, place, name) in [
        ("Math.random()", "app.js:1", "app.js"),
        ("require('crypto').generateKeySync('hmac', { length: 64 })", "app.js:1", "app.js"),
        ("require('fs').openSync('/dev/urandom')", "/dev/urandom", "/dev/urandom"),
        ("require('crypto').createECDH('prime256v1').generateKeys()", "app.js:1", "app.js"),
        ("require('crypto').rng(16)", "app.js:1", "app.js"),
        ("Promise.resolve(16).then(require('crypto').randomBytes)", "callbacks", "callbacks"),
        ("require('vm').runInNewContext('Math.random()')", "a vm context", "vm"),
        (in_package, "uuid", "uuid"),
    ] {
        let source = format!("{setup}; exports.handler = () => 1");
        let reason = refusal(bench, "app.js", &source).await;
        assert!(
            reason.contains(&format!("({place})")) && reason.contains(&format!("add {name} to")),
            "{reason}"
        );
        let accepted = format!("{source}; process.env.LANTERNFISH_ACCEPTED_DRAWS = 'other, {name}'");
        bench.snap_start("app.js", &accepted).await.expect(&accepted);
    }
}

async fn a_generator_that_was_given_no_seed_differs_in_each_clone(bench: &Bench) {
    let setup = "import random\ngenerator = random.Random()";
    let (template, mut drawn) =
        (bench.snap_start("app.py", &evaluating(setup)).await.unwrap(), HashSet::new());
    for _ in 0..3 {
        assert!(drawn.insert(eval(&mut bench.clone_of(&template).await, "generator.random()").await));
    }
}

async fn sqlites_generator_prevents_cloning(bench: &Bench) {
    let setup = "import sqlite3; db = sqlite3.connect('/tmp/seats'); db.execute('create table seats (name)'); db.close()";
    assert_refused(bench, setup, "it drew random values during init (libsqlite3)").await;
}

async fn a_thread_prevents_cloning_even_if_a_fork_handler_starts_it_again(bench: &Bench) {
    let exporter = "import queue, threading
jobs, done = queue.Queue(), queue.Queue()
def work():
    while job := jobs.get(): done.put(job)
def start():
    global thread
    (thread := threading.Thread(target=work, name='exporting', daemon=True)).start()
def stop(): jobs.put(None); thread.join()
start()";
    bench.other_files.borrow_mut().push(("exporter.py", exporter));
    let restarted = "import exporter, os; os.register_at_fork(after_in_child=exporter.start)";
    assert_refused(bench, restarted, "still running (exporting), in exporter. Close it in a hook").await;
    let chain = "import threading\ndef tick(): threading.Timer(0.05, tick).start()\ntick()";
    assert_refused(bench, chain, "it started a thread that is still running").await;

    let with_hooks = "import exporter, snapshot_restore_py as hooks
hooks.register_before_snapshot(exporter.stop); hooks.register_after_restore(exporter.start)";
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(with_hooks)).await.unwrap()).await;
    assert_eq!(eval(&mut clone, "exporter.jobs.put('sold') or exporter.done.get()").await, "sold");
}

async fn no_size_of_nodes_pool_hides_a_thread(bench: &Bench) {
    let resize = "process.env.UV_THREADPOOL_SIZE = 16";
    let start_pool = "await (await import('node:fs/promises')).access('/')";
    let handler = "export const handler = () => 1";
    for start_thread in [
        "new (await import('node:worker_threads')).Worker('setInterval(() => {}, 1000)', { eval: true })",
        // This thread is a native one, as an addon's would be.
        "process.binding('contextify').startSigintWatchdog()",
    ] {
        let source = format!("{start_pool}; {resize}; {start_thread}; {handler}");
        let reason = refusal(bench, "app.mjs", &source).await;
        assert!(reason.starts_with("it started a thread"), "{reason}");
    }

    for setup in
        [format!("{resize}; {start_pool}"), format!("{start_pool}; process.env.UV_THREADPOOL_SIZE = 1")]
    {
        let template = bench.snap_start("app.mjs", &format!("{setup}; {handler}")).await.expect(&setup);
        result(&invoke(&mut bench.clone_of(&template).await, json!({})).await);
    }
}

async fn a_file_that_is_open_in_tmp_prevents_cloning(bench: &Bench) {
    for setup in [
        "import sqlite3; db = sqlite3.connect('/tmp/seats'); db.execute('create table seats (name)')",
        "import os; receipts = os.open('/tmp/seats', os.O_WRONLY | os.O_CREAT, 0o400)",
        "import os; os.mkdir('/tmp/seats'); listing = os.scandir('/tmp/seats')",
    ] {
        assert_refused(bench, setup, "it has a file in /tmp open (/tmp/seats). Close it in a hook").await;
    }
}

async fn what_a_clone_could_only_imitate_prevents_cloning(bench: &Bench) {
    for (setup, expected) in [
        (
            "os.waitid(os.P_PID, os.posix_spawnp('false', ['false'], {}), os.WEXITED | os.WNOWAIT)",
            "not waited for",
        ),
        ("open('/tmp/a', 'w').close(); os.link('/tmp/a', '/tmp/b')", "can't be copied"),
        ("open('/tmp/index', 'w').close(); os.truncate('/tmp/index', 200 << 20)", "can't be copied (index)"),
        ("code = open(__file__); fcntl.flock(code, fcntl.LOCK_SH)", "holds a lock"),
        ("signal.alarm(600)", "set an alarm"),
        ("signal.pthread_sigmask(signal.SIG_BLOCK, [10]); os.kill(os.getpid(), 10)", "signal pending"),
        (
            "udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind(('', 8125)); udp.sendto(b'x', ('127.0.0.1', 8125))",
            "unread data",
        ),
    ] {
        assert_refused(bench, &format!("import fcntl, os, signal, socket\n{setup}"), expected).await;
    }
}

async fn a_semaphore_and_a_loops_signal_handler_work_in_a_clone(bench: &Bench) {
    let setup = "import asyncio, os, signal
seats, counter = os.eventfd(5, os.EFD_SEMAPHORE), os.eventfd(5)
loop = asyncio.new_event_loop(); caught = loop.create_future()
loop.add_signal_handler(signal.SIGUSR1, caught.set_result, 'caught')";
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(setup)).await.unwrap()).await;

    assert_eq!(eval(&mut clone, "[os.eventfd_read(seats), os.eventfd_read(counter)]").await, json!([1, 5]));
    let signal = "os.kill(os.getpid(), signal.SIGUSR1) or loop.run_until_complete(caught)";
    assert_eq!(eval(&mut clone, signal).await, "caught");
}

async fn a_clone_that_dies_as_it_starts_makes_its_version_fall_back(bench: &Bench) {
    // The epoll set goes on watching a descriptor that has been closed, so no clone can make it again.
    let setup = "import os, select
epoll, counter = select.epoll(), os.eventfd(0); os.dup2(counter, 900); epoll.register(900); os.close(900)";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();

    let started = template.start_clone(bench.sink(), drop).await;

    assert!(matches!(started, Err(StartError::Platform(_))) && !template.is_usable());
    assert!(template.not_cloneable_reason().unwrap().contains("exit status 70"));
}

async fn a_clone_without_snap_start_imports_what_an_ordinary_start_does(bench: &Bench) {
    let setup = "import os, sys
with open('/tmp/secrets.py', 'w') as file: file.write('PAYMENTS = \"live\"')
sys.path.insert(0, '/tmp')
import secrets";
    let template = bench.template("app.py", &evaluating(setup), false).await.unwrap();
    assert_eq!(eval(&mut bench.clone_of(&template).await, "secrets.PAYMENTS").await, "live");
}
