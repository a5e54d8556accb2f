//! Events and replies that pass through shared memory.

use std::time::Duration;

use libtest_mimic::Trial;
use sandbox::{Deadlines, Sandbox};
use serde_json::json;

use crate::bench::{Bench, TIMEOUT, error_type, eventually, invocation, invoke, result};
use crate::trials;

pub fn trials() -> Vec<Trial> {
    let mut trials: Vec<_> =
        trials![in_every_kind_of_sandbox: any_mix_of_sizes_output_and_late_events_is_answered_in_order];
    trials.extend(trials![
        a_false_ring_fails_its_own_invoke,
        a_runtime_drops_an_event_that_it_finds_too_late,
        the_tenant_pays_for_a_doorbell_that_it_has_made_costly,
        a_function_that_forks_or_closes_the_doorbell_is_still_answered,
        a_child_that_returns_in_its_parents_place_gets_the_next_events,
        a_file_that_takes_the_doorbells_number_is_not_written_to,
        a_mailbox_that_could_lose_a_page_is_never_used,
        a_doorbell_may_not_be_rung_before_its_mailbox_is_in_use,
        each_clone_has_its_own_mailbox_and_the_worker_keeps_none,
        a_mailbox_that_outlives_its_clone_is_not_unmapped_until_the_family_has_died,
    ]);
    trials
}

const PYTHON: &str = "
import contextlib, ctypes, fcntl, mmap, os, select, socket, struct, sys, time
def handler(event, context):
    global token
    token = sys._getframe(1).f_locals['token']
    return eval(event)
def mapping(): return next(line for line in open('/proc/self/maps') if 'memfd:mailbox' in line).split()
def start(): return int(mapping()[0].split('-')[0], 16)
def came_by_mailbox(): return token in ctypes.string_at(start(), 100)
def doorbell(): return next(fd for fd in range(4, 9) if os.path.lexists(it := f'/proc/self/fd/{fd}') and 'eventfd' in os.readlink(it))
def reply(kind, closing): return struct.pack('<II4s8s', kind, 4, b'true', closing)
def ring(message, length=None):
    ctypes.memmove(start() + 4, struct.pack('<I8x', length or len(message)) + message, 12 + len(message))
    os.eventfd_write(doorbell(), 1)
    time.sleep(60)
def watch_doorbell(kept=[]):
    copies = [os.dup(doorbell()) for _ in range(400)]
    for _ in range(400):
        kept.append(select.epoll())
        for copy in copies: kept[-1].register(copy, select.EPOLLPRI)
    # The watches stay. A count of locks would wait for a ring at each copy, and kill the sandbox after a second.
    for copy in copies: os.close(copy)
def intercept(punches, seals):
    channel, memory = socket.socket(fileno=3), bytes(4)
    channel.sendall(reply(1, token))
    while True:
        event, fds, *_ = socket.recv_fds(channel, 9999, 2)
        if fds:
            with contextlib.suppress(PermissionError): os.ftruncate(fds[0], 0), os._exit(1)
            memory = mmap.mmap(fds[0], 0)
            assert not punches or ctypes.CDLL(None).fallocate(fds[0], 3, ctypes.c_long(0), ctypes.c_long(1 << 16)) == 0
            if seals: fcntl.fcntl(fds[0], fcntl.F_ADD_SEALS, 16)
        if b'ring now' in event: os.eventfd_write(doorbell(), 1), time.sleep(60)
        channel.sendall(struct.pack('<II', 1, 1) + b'%d' % any(memory[:4]) + event[8:16])
";
const NODE: &str = "
const fs = require('fs');
exports.handler = async (event) => eval(event);
function rings() {
    const infos = [...Array(64).keys()].map((fd) => `/proc/self/fdinfo/${fd}`).filter(fs.existsSync);
    return Math.max(...infos.map((it) => parseInt(/eventfd-count: *(\\w+)/.exec(fs.readFileSync(it))?.[1] ?? 0, 16)));
}";

/// Its next event is the first that can go by the mailbox.
async fn warmed(mut sandbox: Sandbox) -> Sandbox {
    for _ in 0..4 {
        assert_eq!(result(&invoke(&mut sandbox, json!("1")).await), 1);
    }
    sandbox
}

async fn any_mix_of_sizes_output_and_late_events_is_answered_in_order(bench: &Bench) {
    let python_rings =
        "int(open(f'/proc/self/fdinfo/{doorbell()}').read().split('count:')[1].split()[0], 16)";
    let languages = [
        ("app.py", PYTHON, "print(%) or", "'y' * ", python_rings),
        ("app.js", NODE, "console.log(%) ||", "'y'.repeat", "rings()"),
    ];
    for (file, source, print, repeat, rings) in languages {
        let mut sandbox = bench.start(file, source).await;
        let size = || {
            [rand::random_range(0..99), rand::random_range(16_100..16_400), 200_000]
                [rand::random_range(0..5) / 2]
        };
        for round in 0..200 {
            if rand::random_ratio(1, 5) {
                let deadlines = Deadlines { start_by: linux::now(), ..(linux::now() + TIMEOUT).into() };
                let late = sandbox.invoke(&invocation(json!("late")), deadlines).await;
                assert!(matches!(late, sandbox::RunResult::NeverBegan), "{file}");
            }
            let (prints, length) = (rand::random_ratio(1, 3), size());
            let print = if prints { print.replace('%', &round.to_string()) } else { String::new() };
            let event = invocation(json!(format!("{print} {repeat}({length}{})", " ".repeat(size()))));

            let outcome = sandbox.invoke(&event, linux::now() + TIMEOUT).await.outcome().unwrap();

            assert!(result(&outcome) == "y".repeat(length), "{file}");
            let expected = prints.then(|| (Some(event.request_id), round.to_string()));
            assert_eq!(bench.printed.take(), Vec::from_iter(expected), "{file}");
        }
        assert!(result(&invoke(&mut sandbox, json!(rings)).await).as_u64() > Some(10), "{file}");
    }
}

async fn a_false_ring_fails_its_own_invoke(bench: &Bench) {
    let mut honest = warmed(bench.start("app.py", PYTHON).await).await;
    assert_eq!(result(&invoke(&mut honest, json!("ring(reply(1, token))")).await), true);
    let lies = [
        "ring(b'')",
        "ring(reply(1, bytes(8)))",
        "ring(reply(1, token), 2**32 - 1)",
        "ring(reply(1, token)[:-1])",
        "ring(reply(1, token) * 2)",
        "ring(reply(4, bytes(8)))",
        "ring(reply(9, bytes(8)))",
    ];
    for lie in lies {
        let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
        assert_eq!(error_type(&invoke(&mut sandbox, json!(lie)).await), "Runtime.InvalidResponse", "{lie}");
        assert!(!sandbox.is_usable());
    }

    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    invoke(
        &mut sandbox,
        json!("os.fork() or [(time.sleep(0.02), os.eventfd_write(doorbell(), 1)) for _ in range(999)]"),
    )
    .await;
    eventually("a ring between invokes is noticed", || !sandbox.is_usable()).await;
}

async fn a_runtime_drops_an_event_that_it_finds_too_late(bench: &Bench) {
    for (file, source) in [("app.py", PYTHON), ("app.js", NODE)] {
        let mut sandbox = warmed(bench.start(file, source).await).await;
        let deadlines =
            Deadlines { deliver_by: linux::now(), ..(linux::now() + Duration::from_millis(600)).into() };
        assert_ne!(
            sandbox.invoke(&invocation(json!("1")), deadlines).await.outcome().unwrap().ending,
            model::Ending::Success,
            "{file}"
        );
    }
}

async fn the_tenant_pays_for_a_doorbell_that_it_has_made_costly(bench: &Bench) {
    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    result(&invoke(&mut sandbox, json!("watch_doorbell()")).await);
    let (worker, tenant) = (fairness::thread_cpu_time(), sandbox.monitor().cpu_time());

    for _ in 0..100 {
        assert_eq!(result(&invoke(&mut sandbox, json!("1")).await), 1);
    }

    let (worker, tenant) = (fairness::thread_cpu_time() - worker, sandbox.monitor().cpu_time() - tenant);
    assert!(worker < tenant / 2, "{worker:?} against {tenant:?}");
}

async fn a_function_that_forks_or_closes_the_doorbell_is_still_answered(bench: &Bench) {
    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    for step in ["os.waitpid(os.fork() or os._exit(0), 0)", "os.close(doorbell())", "os.close(1)", "1"] {
        assert_eq!(
            result(&invoke(&mut sandbox, json!(format!("[{step}, came_by_mailbox()][1]"))).await),
            true
        );
    }
    assert_eq!(error_type(&invoke(&mut sandbox, json!("1 / 0")).await), "ZeroDivisionError");
    assert_eq!(error_type(&invoke(&mut sandbox, json!("os._exit(3)")).await), "Runtime.ExitError");

    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    let outcome = sandbox
        .invoke(&invocation(json!("time.sleep(60)")), linux::now() + Duration::from_millis(400))
        .await
        .outcome()
        .unwrap();
    assert!(outcome.ending != model::Ending::Success && !sandbox.is_usable());
}

async fn a_child_that_returns_in_its_parents_place_gets_the_next_events(bench: &Bench) {
    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    for _ in 0..3 {
        let child = result(&invoke(&mut sandbox, json!("os.wait() if os.fork() else os.getpid()")).await);

        let next = invoke(&mut sandbox, json!("[os.getpid(), came_by_mailbox()]")).await;
        assert_eq!(result(&next), json!([child, true]));
    }
}

async fn a_file_that_takes_the_doorbells_number_is_not_written_to(bench: &Bench) {
    let mut sandbox = warmed(bench.start("app.py", PYTHON).await).await;
    let reuse =
        "os.dup2(os.open('/tmp/orders', os.O_CREAT | os.O_RDWR | os.O_APPEND | os.O_NONBLOCK), doorbell())";

    result(&invoke(&mut sandbox, json!(reuse)).await);

    assert_eq!(result(&invoke(&mut sandbox, json!("os.path.getsize('/tmp/orders')")).await), 0);
}

async fn a_doorbell_may_not_be_rung_before_its_mailbox_is_in_use(bench: &Bench) {
    // While the mailbox is offered, and once it has been declined.
    for quiet_runs in [1, 2] {
        let mut sandbox = bench.start("app.py", PYTHON).await;
        result(&invoke(&mut sandbox, json!("intercept(0, 0)")).await);
        for _ in 0..quiet_runs {
            result(&invoke(&mut sandbox, json!("1")).await);
        }
        assert_eq!(error_type(&invoke(&mut sandbox, json!("ring now")).await), "Runtime.InvalidResponse");
    }
}

async fn a_mailbox_that_could_lose_a_page_is_never_used(bench: &Bench) {
    for (punches, seals, is_used) in [(0, 1, 1), (0, 0, 0), (1, 1, 0)] {
        let mut sandbox = bench.start("app.py", PYTHON).await;
        result(&invoke(&mut sandbox, json!(format!("intercept({punches}, {seals})"))).await);
        for was_written in [0, 0, is_used] {
            assert_eq!(result(&invoke(&mut sandbox, json!("1")).await), was_written, "{punches} {seals}");
        }
    }
}

async fn each_clone_has_its_own_mailbox_and_the_worker_keeps_none(bench: &Bench) {
    let mapped = || std::fs::read_to_string("/proc/self/maps").unwrap().matches("memfd:mailbox").count();
    bench.other_files.borrow_mut().push((model::PRIMING_EVENT_FILE, "\"1\""));
    let template = bench.snap_start("app.py", PYTHON).await.unwrap();
    assert_eq!((template.warning(), mapped()), (None, 0));

    let mut clones = Vec::new();
    for _ in 0..2 {
        let mut clone = warmed(bench.clone_of(&template).await).await;
        clones.push((result(&invoke(&mut clone, json!("came_by_mailbox() and mapping()[4]")).await), clone));
    }

    assert!(clones[0].0 != clones[1].0 && clones.iter().all(|(inode, _)| inode.is_string()));
    assert_eq!(mapped(), 2);
    drop(clones);
    eventually("the worker has unmapped them", || mapped() == 0).await;
}

async fn a_mailbox_that_outlives_its_clone_is_not_unmapped_until_the_family_has_died(bench: &Bench) {
    let mapped = || {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let mailboxes = maps.lines().filter(|line| line.contains("memfd:mailbox"));
        Vec::from_iter(mailboxes.map(|line| line.split(' ').next().unwrap().to_owned()))
    };
    let template = bench.snap_start("app.py", PYTHON).await.unwrap();
    let clone = warmed(bench.clone_of(&template).await).await;
    let kept = mapped();
    // This process stands in for the template. Only root may open a file by its mapping.
    let paths = ["map_files", "fd"].map(|it| std::fs::read_dir(format!("/proc/self/{it}")).unwrap());
    let paths = paths.into_iter().flatten().flatten().map(|entry| entry.path());
    let _file = paths
        .filter(|path| path.read_link().is_ok_and(|file| file.to_string_lossy().contains("memfd:mailbox")))
        .find_map(|path| std::fs::File::open(path).ok())
        .unwrap();
    let sibling = warmed(bench.clone_of(&template).await).await;

    clone.destroy().await;
    sibling.destroy().await;

    eventually("the sibling's is unmapped", || mapped().iter().all(|it| kept.contains(it))).await;
    assert_eq!(mapped(), kept);
    drop(template);
    eventually("the other is too", || mapped().is_empty()).await;
}
