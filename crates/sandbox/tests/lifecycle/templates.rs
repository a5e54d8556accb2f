//! Clones share what their template had at the start, and nothing afterwards.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use model::Invocation;
use sandbox::{StartError, TemplateError};
use serde_json::{Value, json};

use crate::bench::{Bench, TIMEOUT, error_type, eventually, invocation, invoke, result};
use crate::exact_copies::ACCEPTS_ALL_PY;
use crate::machine::{cgroup_of, is_frozen, process_named, unique_name};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        only_with_snap_start_do_clones_share_one_import,
        a_template_without_snap_start_never_runs_a_module_that_shadows_a_standard_one,
        hooks_run_in_lambdas_order_and_their_errors_are_named,
        the_first_invoke_of_a_clone_reports_its_restore_duration,
        clones_do_not_repeat_one_anothers_random_values,
        each_clone_has_its_own_copy_of_files_and_descriptors,
        descriptors_that_were_duplicated_are_still_duplicates_in_a_clone,
        each_clone_has_its_own_processes_and_loopback,
        code_is_immortal_in_a_clone_and_other_objects_are_still_finalized,
        reading_a_value_in_a_clone_leaves_its_reference_count_as_it_was,
        a_prewarmed_clone_has_copied_the_pages_that_an_earlier_one_wrote,
        a_template_that_cannot_be_cloned_says_why,
        a_signal_does_not_interrupt_a_clone_that_asks_to_die_with_its_parent,
        clones_outlive_their_template_and_then_nothing_is_left,
        an_idle_template_is_frozen_while_its_clones_still_connect,
        a_start_takes_the_spare_clone_unless_that_has_died,
        a_start_that_is_abandoned_does_no_harm,
        a_small_template_has_hundreds_of_clones,
        clones_from_a_burst_differ_in_nothing_but_their_random_values_and_leave_no_forker,
    ]
}

/// Runs the event as Python, after `setup` has run at import.
pub fn evaluating(setup: &str) -> String {
    format!("{setup}\ndef handler(event, context): return eval(event)")
}

pub async fn eval(sandbox: &mut sandbox::Sandbox, expression: &str) -> Value {
    result(&invoke(sandbox, json!(expression)).await)
}

async fn only_with_snap_start_do_clones_share_one_import(bench: &Bench) {
    let source = evaluating(&format!(
        "{ACCEPTS_ALL_PY}; import uuid\nID, SEEN = uuid.uuid4().hex, []\nprint('imported', end='')"
    ));
    for (snap_start, imports, kind) in [(true, 1, "snap-start"), (false, 3, "on-demand")] {
        let template = bench.template("app.py", &source, snap_start).await.unwrap();
        let mut ids = HashSet::new();
        for _ in 0..3 {
            let mut clone = bench.clone_of(&template).await;
            ids.insert(eval(&mut clone, "ID").await);
            assert_eq!(eval(&mut clone, "SEEN.append(1) or SEEN").await, json!([1]));
            assert_eq!(eval(&mut clone, "os.environ['AWS_LAMBDA_INITIALIZATION_TYPE']").await, kind);
        }
        assert_eq!((ids.len(), bench.printed.take().len()), (imports, imports));
    }
}

async fn code_is_immortal_in_a_clone_and_other_objects_are_still_finalized(bench: &Bench) {
    let setup = "import gc, sys, weakref
finalized, references = [], []
class Seat:
    def __init__(self): references.append(weakref.ref(self))
    def __del__(self): finalized.append(1)
class Name(str, Seat): pass
def capture(seat): return lambda: seat
held = [Seat(), (Seat(),), {Seat(): 1}, capture(Seat()), lambda seat=Seat(): seat, Seat().__del__, Name()]
Seat.__init__(held[-1])
def make_callback():
    def callback(): pass
    callback.seat = Seat()
    return references.append(weakref.ref(callback)) or callback
def with_keyword(*, seat=Seat()): pass
held += [make_callback(), globals().pop('with_keyword')]
TEXT = str(sys.flags)";
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(setup)).await.unwrap()).await;

    let immortal = "[sys.getrefcount(it) > 1 << 30 for it in (capture, capture.__code__, Seat, TEXT)]";
    let has_immortal_objects = bench.versions.get().0 == "python3.13";
    assert_eq!(eval(&mut clone, immortal).await, json!(vec![has_immortal_objects; 4]));
    let released = "held.clear() or [len(finalized), sum(it() is not None for it in references)]";
    assert_eq!(eval(&mut clone, released).await, json!([9, 0]));
    eval(&mut clone, "[gc.unfreeze(), gc.collect(), sys.intern(TEXT) + '!', gc.collect()]").await;
    let exit = invoke(&mut clone, json!("sys.exit(5)")).await;
    assert!(String::from_utf8_lossy(&exit.payload).contains("exit status 5"), "{exit:?}");
}

/// A count that drifts reaches zero in time, and the object is then freed while it is in use.
async fn reading_a_value_in_a_clone_leaves_its_reference_count_as_it_was(bench: &Bench) {
    let setup = "import sys
class Seat: pass
KEPT = {'price': float('19.99'), 'text': str(sys.flags), 'number': int('9' * 20), 'class': Seat, 'function': lambda: 0}
def read(name):
    value = KEPT[name]
    return len([value for _ in range(1000)])
def drift(name):
    before = sys.getrefcount(KEPT[name])
    for _ in range(100): read(name)
    return sys.getrefcount(KEPT[name]) - before";
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(setup)).await.unwrap()).await;

    assert_eq!(eval(&mut clone, "list(map(drift, KEPT))").await, json!([0, 0, 0, 0, 0]));
}

async fn a_prewarmed_clone_has_copied_the_pages_that_an_earlier_one_wrote(bench: &Bench) {
    const PAGES: u64 = 1000;
    let source = format!(
        "import resource
TABLE = bytearray(b'x' * 4096 * {PAGES})
def handler(event, context):
    before, seen = resource.getrusage(0).ru_minflt, TABLE.count(b'y')
    TABLE[::4096] = b'y' * {PAGES}
    return {{'faults': resource.getrusage(0).ru_minflt - before, 'seen': seen}}"
    );
    let template = bench.snap_start("app.py", &source).await.unwrap();
    let mut clones = vec![bench.clone_of(&template).await];
    assert!(eval(&mut clones[0], "").await["faults"].as_u64() >= Some(PAGES));

    let until_prefetched = async {
        loop {
            let mut clone = template.prewarm_clone(bench.sink(), drop).await.unwrap();
            let answer = eval(&mut clone, "").await;
            assert_eq!(answer["seen"], 0, "it has another clone's data");
            if answer["faults"].as_u64() < Some(PAGES / 4) {
                break;
            }
            clones.push(clone);
        }
    };
    tokio::time::timeout(TIMEOUT, until_prefetched).await.expect("no clone had prefetched its pages");
}

async fn a_template_without_snap_start_never_runs_a_module_that_shadows_a_standard_one(bench: &Bench) {
    let source = "import json\ndef handler(event, context): return json.NAME";
    bench.other_files.borrow_mut().push(("json.py", "print('imported'); NAME = 'mine'"));
    let template = bench.template("app.py", source, false).await.unwrap();
    assert_eq!(bench.printed.take(), []);
    assert_eq!(eval(&mut bench.clone_of(&template).await, "").await, "mine");
}

async fn hooks_run_in_lambdas_order_and_their_errors_are_named(bench: &Bench) {
    let hooks =
        "from snapshot_restore_py import register_before_snapshot as before, register_after_restore as after";
    let source = format!("{hooks}\nRAN = []\nfor n in 1, 2: before(RAN.append, -n); after(RAN.append, n)");
    let template = bench.snap_start("app.py", &evaluating(&source)).await.unwrap();
    for _ in 0..2 {
        assert_eq!(eval(&mut bench.clone_of(&template).await, "RAN").await, json!([-2, -1, 1, 2]));
    }
    assert_eq!(eval(&mut bench.start("app.py", &evaluating(&source)).await, "RAN").await, json!([]));

    for (setup, expected) in
        [("before(int, 'x')", "Runtime.BeforeSnapshotError"), ("1 / 0", "ZeroDivisionError")]
    {
        let built = bench.snap_start("app.py", &evaluating(&format!("{hooks}\n{setup}"))).await;
        let Err(TemplateError::Start(StartError::Init(outcome))) = built else { panic!("{setup}") };
        assert_eq!(error_type(&outcome), expected);
    }
    let template =
        bench.snap_start("app.py", &evaluating(&format!("{hooks}\nafter(int, 'x')"))).await.unwrap();
    let Err(StartError::Init(outcome)) = template.start_clone(bench.sink(), drop).await else { panic!() };
    assert_eq!(error_type(&outcome), "Runtime.AfterRestoreError");
    assert!(template.is_usable());
}

async fn the_first_invoke_of_a_clone_reports_its_restore_duration(bench: &Bench) {
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating("")).await.unwrap()).await;
    for is_first in [true, false] {
        let sent = Invocation { wants_log_tail: true, ..invocation(json!("1")) };
        let tail = clone.invoke(&sent, linux::now() + TIMEOUT).await.outcome().unwrap().log_tail.unwrap();
        assert_eq!(String::from_utf8_lossy(&tail).contains("MB\tRestore Duration: "), is_first);
    }
}

async fn clones_do_not_repeat_one_anothers_random_values(bench: &Bench) {
    let source = "import os, random, secrets, ssl, tempfile, uuid
def draw():
    return [random.random(), uuid.uuid4().hex, uuid.uuid1().node, secrets.token_hex(), ssl.RAND_bytes(16).hex(),
        tempfile.mktemp(), os.environ['AWS_LAMBDA_LOG_STREAM_NAME']]
draw()";
    let template =
        bench.snap_start("app.py", &evaluating(&format!("{ACCEPTS_ALL_PY}\n{source}"))).await.unwrap();
    let mut seen = HashSet::new();
    for _ in 0..20 {
        let mut clone = bench.clone_of(&template).await;
        let values = eval(&mut clone, "draw()").await.as_array().unwrap().clone();
        assert_eq!(eval(&mut clone, "context.log_stream_name").await, values[6]);
        for value in values {
            assert!(seen.insert(value.clone()), "{value} was repeated");
        }
    }
}

async fn each_clone_has_its_own_copy_of_files_and_descriptors(bench: &Bench) {
    let setup = "import asyncio, os, pathlib
os.makedirs('/tmp/a/b'); os.chdir('/tmp/a'); os.symlink('b/log', 'link')
pathlib.Path('b/log').write_text('import\\n'); os.chmod('b/log', 0o640)
code = open(__file__, 'rb', buffering=0); code.read(7)
reader, writer = os.pipe(); os.write(writer, b'x')
output, loop = os.dup(1), asyncio.new_event_loop()";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();
    let mut clones = [bench.clone_of(&template).await, bench.clone_of(&template).await];
    for clone in &mut clones {
        assert_eq!(
            eval(clone, "open('b/log', 'a').write('invoke\\n') and pathlib.Path('link').read_text()").await,
            "import\ninvoke\n"
        );
        assert_eq!(eval(clone, "os.stat('/tmp/a/b/log').st_mode & 0o777").await, 0o640);
        assert_eq!(eval(clone, "code.read(7).decode()").await, "asyncio");
        assert_eq!(
            eval(clone, "[os.read(reader, 9).decode(), os.write(writer, b'left')]").await,
            json!(["x", 4])
        );
        // A thread wakes the loop through its pair of sockets and its epoll set.
        assert_eq!(eval(clone, "loop.run_until_complete(asyncio.to_thread(int, '7'))").await, 7);
        eval(clone, "os.write(output, b'printed')").await;
        assert!(matches!(&bench.printed.take()[..], [(Some(_), line)] if line == "printed"));
    }
}

async fn descriptors_that_were_duplicated_are_still_duplicates_in_a_clone(bench: &Bench) {
    let setup = "import os, select
epoll, counter, code = select.epoll(), os.eventfd(0, os.EFD_NONBLOCK), os.open(__file__, os.O_RDONLY)
other_epoll, other_code = select.epoll(), os.open(__file__, os.O_RDONLY)
epoll_copy, counter_copy, code_copy = select.epoll.fromfd(os.dup(epoll.fileno())), os.dup(counter), os.dup(code)";
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(setup)).await.unwrap()).await;

    eval(&mut clone, "[epoll.register(counter, select.EPOLLIN), os.eventfd_write(counter, 1)]").await;
    assert_eq!(eval(&mut clone, "[len(epoll_copy.poll(0)), len(other_epoll.poll(0))]").await, json!([1, 0]));
    assert_eq!(eval(&mut clone, "os.eventfd_read(counter_copy)").await, 1);
    let read = "[os.read(fd, 7).decode() for fd in (code, code_copy, other_code)]";
    assert_eq!(eval(&mut clone, read).await, json!(["import ", "os, sel", "import "]));
}

async fn each_clone_has_its_own_processes_and_loopback(bench: &Bench) {
    let setup = "import os, signal, socket
kept = []
def serve_and_connect():
    kept.extend([socket.create_server(('127.0.0.1', 8000)), socket.create_server('/tmp/door', family=socket.AF_UNIX)])
    socket.create_connection(('127.0.0.1', 8000)); socket.socket(socket.AF_UNIX).connect('/tmp/door')";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();
    let (mut first, mut second) = (bench.clone_of(&template).await, bench.clone_of(&template).await);
    for clone in [&mut first, &mut second] {
        eval(clone, "serve_and_connect()").await;
        assert_eq!(
            eval(clone, "[int(p) for p in os.listdir('/proc') if p.isdigit()] == [os.getpid()]").await,
            true
        );
    }
    let killed = invoke(&mut first, json!("os.kill(0, signal.SIGKILL)")).await;
    assert_eq!(error_type(&killed), "Runtime.ExitError");
    assert_eq!(
        error_type(&invoke(&mut second, json!("os.kill(-1, signal.SIGKILL)")).await),
        "ProcessLookupError"
    );
    bench.clone_of(&template).await;
}

async fn a_template_that_cannot_be_cloned_says_why(bench: &Bench) {
    let imports =
        "import ctypes, mmap, os, socket, subprocess, tempfile, threading, time; libc = ctypes.CDLL(None)";
    for (setup, expected) in [
        ("threading.Thread(target=time.sleep, args=[600], name='poller').start()", "still running (poller)"),
        (
            "libc.pthread_create(ctypes.byref(ctypes.c_long()), None, libc.pause, None)",
            "native library started a thread",
        ),
        (
            // On some kernels `Popen` returns while the child is still Python.
            "child = subprocess.Popen(['sleep', '600'])
while 'python' in os.readlink(f'/proc/{child.pid}/exe'): os.sched_yield()",
            "a process that is still running (/usr/bin/sleep)",
        ),
        ("pair = socket.socketpair(); pair[0].send(b'x')", "a socket open, with unread data"),
        (
            "query = socket.socket(type=socket.SOCK_DGRAM); query.connect(('127.0.0.53', 53))",
            "looking up a name",
        ),
        ("shared = mmap.mmap(-1, 4096)", "shared memory"),
        ("file = tempfile.TemporaryFile()", "can't be reopened"),
        ("os.mkfifo('/tmp/queue')", "can't be copied (queue)"),
    ] {
        let built = bench.snap_start("app.py", &evaluating(&format!("{imports}\n{setup}"))).await;
        let Err(TemplateError::NotCloneable(reason)) = built else {
            panic!("{setup}: {:?}", built.map(drop))
        };
        assert!(reason.contains(expected), "{reason}");
    }
    let garbage = "import tempfile\ncycle = [tempfile.TemporaryFile()]; cycle.append(cycle); del cycle";
    bench.snap_start("app.py", &evaluating(garbage)).await.unwrap();
}

async fn a_signal_does_not_interrupt_a_clone_that_asks_to_die_with_its_parent(bench: &Bench) {
    let setup = "import ctypes, signal
def count_failures():
    signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    prctl, PR_SET_PDEATHSIG = ctypes.CDLL('libc.so.6').prctl, 1
    failures = sum(prctl(PR_SET_PDEATHSIG, signal.SIGTERM) != 0 for _ in range(500))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return failures";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();

    assert_eq!(eval(&mut bench.clone_of(&template).await, "count_failures()").await, 0);
}

const CONNECTS: &str = "import socket, subprocess
def connect():
    with socket.create_server(('127.0.0.1', 0)) as server: socket.create_connection(server.getsockname())
def leave_child(name): subprocess.Popen([name, '600'], executable='sleep')";

async fn clones_outlive_their_template_and_then_nothing_is_left(bench: &Bench) {
    let (template, name) = (bench.snap_start("app.py", &evaluating(CONNECTS)).await.unwrap(), unique_name());
    let mut clone = bench.clone_of(&template).await;
    eval(&mut clone, &format!("leave_child({name:?})")).await;
    let family = cgroup_of(&name).await.parent().unwrap().to_owned();
    let populated = || {
        let events =
            std::fs::read_dir(&family).unwrap().flatten().map(|child| child.path().join("cgroup.events"));
        events.flat_map(std::fs::read_to_string).filter(|events| events.contains("populated 1")).count()
    };
    eventually("the helpers, the template, the clone and a spare run", || populated() == 4).await;

    drop(template);
    eventually("the template is dead", || populated() == 2).await;
    eval(&mut clone, "connect()").await;
    drop(clone);
    eventually("all is gone", || process_named(&name).is_none() && !family.exists()).await;
}

/// A template is pid 2 in its namespace, and a clone never is.
fn holds_template(cgroup: &Path) -> bool {
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    read(cgroup.join("cgroup.procs")).lines().any(|pid| {
        let status = read(format!("/proc/{pid}/status").into());
        status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with("\t2"))
    })
}

async fn an_idle_template_is_frozen_while_its_clones_still_connect(bench: &Bench) {
    let (template, name) = (bench.snap_start("app.py", &evaluating(CONNECTS)).await.unwrap(), unique_name());
    assert!((1 << 20..128 << 20).contains(&template.monitor().memory_bytes()));
    let mut clone = bench.clone_of(&template).await;
    eval(&mut clone, &format!("leave_child({name:?})")).await;
    eval(&mut clone, "subprocess.Popen('while sleep 0.1; do :; done', shell=True).pid").await;
    let clone_cgroup = cgroup_of(&name).await;
    let family = std::fs::read_dir(clone_cgroup.parent().unwrap()).unwrap();
    // A count of frozen cgroups would not do, because the spare's may be frozen too.
    let template_cgroup = family.flatten().map(|child| child.path()).find(|it| holds_template(it)).unwrap();

    eventually("both are frozen", || is_frozen(&template_cgroup) && is_frozen(&clone_cgroup)).await;
    eval(&mut clone, "connect()").await;
    eval(&mut bench.clone_of(&template).await, "connect()").await;

    bench.machine.set_guard(Some(linux::now()));
    eventually("both are dead", || !template.is_usable() && !clone.is_usable()).await;
}

async fn a_start_takes_the_spare_clone_unless_that_has_died(bench: &Bench) {
    let (template, name) = (bench.snap_start("app.py", &evaluating(CONNECTS)).await.unwrap(), unique_name());
    let mut clones = vec![bench.clone_of(&template).await];
    eval(&mut clones[0], &format!("leave_child({name:?})")).await;
    let first = cgroup_of(&name).await;
    let family = first.parent().unwrap();
    let occupied = || -> HashSet<_> {
        let has_processes =
            |path: &PathBuf| std::fs::read(path.join("cgroup.procs")).is_ok_and(|pids| !pids.is_empty());
        std::fs::read_dir(family).unwrap().flatten().map(|child| child.path()).filter(has_processes).collect()
    };
    eventually("the helpers, the template, the clone and a spare run", || occupied().len() == 4).await;
    let before = occupied();
    // A freeze that was still on its way when the next handshake began would be taken for that handshake's end.
    eventually("the template is at rest", || before.iter().any(|cgroup| is_frozen_template(cgroup))).await;

    clones.push(bench.clone_of(&template).await);
    let name = unique_name();
    eval(&mut clones[1], &format!("leave_child({name:?})")).await;
    let second = cgroup_of(&name).await;
    assert!(before.contains(&second));

    eventually("there is a new spare", || occupied().len() == 5).await;
    let spare = occupied().difference(&before).next().unwrap().clone();
    // Until it has forked, the template may still be frozen from before.
    let members = || std::fs::read_to_string(spare.join("cgroup.procs")).unwrap().lines().count();
    eventually("the template has forked", || members() == 2).await;
    eventually("its handshake has ended", || before.iter().any(|cgroup| is_frozen_template(cgroup))).await;
    let pids = std::fs::read_to_string(spare.join("cgroup.procs")).unwrap();
    std::fs::write(spare.join("cgroup.kill"), "1").unwrap();
    // Older kernels take a process off the cgroup's list as soon as it begins to exit.
    eventually("the spare is dead", || pids.lines().all(|pid| !Path::new("/proc").join(pid).exists())).await;
    assert_eq!(eval(&mut bench.clone_of(&template).await, "1").await, 1);
}

/// A template is the second process of its pid namespace, and a clone never is.
fn is_frozen_template(cgroup: &Path) -> bool {
    let is_template = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with("\t2"))
    };
    is_frozen(cgroup)
        && std::fs::read_to_string(cgroup.join("cgroup.procs")).unwrap().lines().any(is_template)
}

async fn a_start_that_is_abandoned_does_no_harm(bench: &Bench) {
    // The parent's fork handler keeps the process that forks a clone inside `fork`, as a busy machine does.
    let slow_to_leave_fork = "import ctypes, time
linger = ctypes.CFUNCTYPE(None)(lambda: time.sleep(0.1))
ctypes.CDLL(None).__register_atfork(None, linger, None, None)";
    for (setup, starts) in [("", 40), (slow_to_leave_fork, 8)] {
        let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();
        for milliseconds in (0..8).cycle().take(starts) {
            let start = template.start_clone(bench.sink(), drop);
            let _ = tokio::time::timeout(Duration::from_millis(milliseconds), start).await;
        }
        assert_eq!(eval(&mut bench.clone_of(&template).await, "1").await, 1);
    }
}

/// The template is charged for part of each clone, and has a limit on pids.
async fn a_small_template_has_hundreds_of_clones(bench: &Bench) {
    bench.memory_mb.set(128);
    let template = bench.snap_start("app.py", &evaluating("HOARD = b'x' * (100 << 20)")).await.unwrap();
    let mut clones = Vec::new();
    for _ in 0..100 {
        let start = || bench.clone_of(&template);
        clones.extend(<[_; 3]>::from(tokio::join!(start(), start(), start())));
    }
    for clone in &mut clones {
        assert_eq!(eval(clone, "len(HOARD) >> 20").await, 100);
    }
}

async fn clones_from_a_burst_differ_in_nothing_but_their_random_values_and_leave_no_forker(bench: &Bench) {
    const STATE: &str =
        "[os.getpid(), os.getppid(), os.listdir('/proc/self/fd'), len(forks), random.random()]";
    // The ballast makes a fork slow, so that requests queue.
    let setup = "import os, random; ballast = b'x' * (60 << 20); forks = []
os.register_at_fork(after_in_child=lambda: forks.append(1))";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();
    let mut clones = vec![bench.clone_of(&template).await];
    clones.extend(futures::future::join_all((0..40).map(|_| bench.clone_of(&template))).await);

    let (mut states, mut draws) = (HashSet::new(), HashSet::new());
    for clone in &mut clones {
        let mut state = eval(clone, STATE).await;
        draws.insert(state.as_array_mut().unwrap().pop());
        states.insert(state);
    }
    assert_eq!((states.len(), draws.len()), (1, clones.len()), "{states:?}");
    eventually("the template is alone again", || template.monitor().processes() == 1).await;
}
