//! Sandboxes end when they must, whatever becomes of their worker, and leave nothing behind.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use model::Ending;
use rustix::process::{
    Pid, Resource, Signal, WaitOptions, geteuid, getpid, getrlimit, kill_process, waitpid,
};
use serde_json::json;

use crate::bench::{Bench, error_type, eventually, invocation, invoke, result};
use crate::config::config;

pub fn trials() -> Vec<libtest_mimic::Trial> {
    let mut trials = crate::trials![
        destroying_a_sandbox_kills_its_children_and_removes_its_cgroup,
        a_vacated_cgroup_is_used_again_thawed_and_with_its_new_limit,
        a_sandbox_is_not_blamed_for_the_memory_of_the_last,
        an_idle_sandbox_is_frozen_measured_and_woken,
        an_idle_sandbox_is_frozen_only_once_it_uses_cpu,
        a_sandbox_that_dies_while_idle_is_noticed,
        a_sandboxs_memory_includes_its_sockets_and_what_the_worker_holds_for_it,
        a_sandboxs_memory_includes_a_reply_that_it_has_half_sent,
        the_switch_kills_all_and_then_lets_more_start,
        a_killed_run_is_the_platforms_failure_unless_its_tenant_could_have_killed_it,
        the_switch_works_while_the_worker_is_stopped,
        the_switch_works_while_its_guard_is_stopped_too,
        a_killed_worker_takes_its_sandboxes_and_cgroups_with_it,
        a_new_worker_kills_what_the_last_ones_guard_could_not,
        a_new_worker_does_not_wait_until_the_last_ones_cgroups_are_removed,
        a_second_worker_in_one_directory_is_refused,
        a_worker_that_cannot_isolate_says_why,
        a_worker_without_root_has_a_guard_whose_memory_is_locked,
        a_worker_without_root_sees_that_a_run_waits_for_a_core,
        a_worker_without_root_kills_only_the_sandbox_that_hoards_locks,
        a_worker_without_root_kills_a_sandbox_that_hoards_sockets,
    ];
    let cannot_run = !geteuid().is_root() || !kernel_reports_exit_status();
    let privileged = crate::trials![a_slow_death_is_the_platforms_failure_only_if_it_was_killed];
    trials.extend(privileged.into_iter().map(|trial| trial.with_ignored_flag(cannot_run)));
    trials
}

/// Starts a child that can be recognized from outside by the name in the event. It also keeps using CPU, so it gets frozen.
const LEAVES_A_CHILD: &str = "import subprocess, threading, time
def tick():
    while True: time.sleep(0.05)
threading.Thread(target=tick, daemon=True).start()
def handler(name, context):
    subprocess.Popen([name, '600'], executable='sleep', start_new_session=True)";

pub fn unique_name() -> String {
    model::RequestId::random().to_string()
}

pub fn process_named(name: &str) -> Option<PathBuf> {
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    processes
        .find(|process| fs::read(process.join("cmdline")).is_ok_and(|line| line.starts_with(name.as_bytes())))
}

pub async fn cgroup_of(name: &str) -> PathBuf {
    eventually("the child runs", || process_named(name).is_some()).await;
    let memberships = fs::read_to_string(process_named(name).unwrap().join("cgroup")).unwrap();
    let path = memberships.lines().find_map(|line| line.strip_prefix("0::/")).unwrap();
    let mut candidates =
        ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"].iter().map(|root| Path::new(root).join(path));
    candidates.find(|dir| dir.exists()).unwrap()
}

async fn with_a_child(bench: &Bench, name: &str) -> (sandbox::Sandbox, PathBuf) {
    let mut sandbox = bench.start("app.py", LEAVES_A_CHILD).await;
    result(&invoke(&mut sandbox, json!(name)).await);
    (sandbox, cgroup_of(name).await)
}

pub fn is_frozen(cgroup: &Path) -> bool {
    fs::read_to_string(cgroup.join("cgroup.events")).unwrap().contains("frozen 1")
}

async fn destroying_a_sandbox_kills_its_children_and_removes_its_cgroup(bench: &Bench) {
    let name = unique_name();
    let (sandbox, cgroup) = with_a_child(bench, &name).await;
    eventually("it is frozen", || is_frozen(&cgroup)).await;
    sandbox.destroy().await;
    assert_eq!(process_named(&name), None);
    eventually("the tenant's cgroup is gone", || !cgroup.parent().unwrap().exists()).await;
}

async fn a_vacated_cgroup_is_used_again_thawed_and_with_its_new_limit(bench: &Bench) {
    let hungry = format!("HOARD = b'x' * (150 << 20)\n{LEAVES_A_CHILD}");
    // The janitor may get there first. Those that missed are kept, or their cgroups would be the next to be reused.
    let mut missed = Vec::new();
    for _ in 0..100 {
        bench.memory_mb.set(128);
        let (small, cgroup) = with_a_child(bench, &unique_name()).await;
        eventually("it is frozen", || is_frozen(&cgroup)).await;
        small.destroy().await;
        let events = || fs::read_to_string(cgroup.join("cgroup.events")).unwrap_or_default();
        eventually("it is empty", || !events().contains("populated 1")).await;

        bench.memory_mb.set(256);
        let (mut large, name) = (bench.start("app.py", &hungry).await, unique_name());
        result(&invoke(&mut large, json!(name)).await);
        if cgroup_of(&name).await == cgroup {
            return;
        }
        missed.push(large);
    }
    panic!("no cgroup was used again");
}

async fn a_sandbox_is_not_blamed_for_the_memory_of_the_last(bench: &Bench) {
    let dies = "import os\ndef handler(mb, context):\n    hoard = b'x' * (mb << 20)\n    os._exit(1)";
    for (mb, error) in [(200, "Runtime.OutOfMemory"), (0, "Runtime.ExitError")] {
        let mut sandbox = bench.start("app.py", dies).await;
        assert_eq!(error_type(&invoke(&mut sandbox, json!(mb)).await), error);
        sandbox.destroy().await;
    }
}

async fn an_idle_sandbox_is_frozen_measured_and_woken(bench: &Bench) {
    let (mut sandbox, cgroup) = with_a_child(bench, &unique_name()).await;
    for _ in 0..2 {
        eventually("it is frozen", || is_frozen(&cgroup)).await;
        result(&invoke(&mut sandbox, json!("another")).await);
    }
    assert!((1 << 20..128 << 20).contains(&sandbox.monitor().memory_bytes()));
    let memory = bench.machine.memory();
    assert!(memory.sandboxes > 1 << 20 && memory.available < memory.total, "{memory:?}");
}

async fn an_idle_sandbox_is_frozen_only_once_it_uses_cpu(bench: &Bench) {
    let source = "import subprocess, time
def handler(name, context):
    child = subprocess.Popen([name, '600'], executable='sleep')
    while open(f'/proc/{child.pid}/stat').read().split()[2] != 'S': time.sleep(0.01)";
    let (mut quiet, name) = (bench.start("app.py", source).await, unique_name());
    result(&invoke(&mut quiet, json!(name)).await);
    let cgroup = cgroup_of(&name).await;
    let (_restless, other_cgroup) = with_a_child(bench, &unique_name()).await;
    eventually("one that became idle later is frozen", || is_frozen(&other_cgroup)).await;
    assert!(!is_frozen(&cgroup));

    let child = process_named(&name).unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
    kill_process(Pid::from_raw(child).unwrap(), Signal::TERM).unwrap();
    eventually("it is frozen", || is_frozen(&cgroup)).await;
}

async fn a_sandboxs_memory_includes_its_sockets_and_what_the_worker_holds_for_it(bench: &Bench) {
    let source = "import contextlib, socket
server, kept = socket.create_server(('127.0.0.1', 0)), [socket.create_connection(('127.0.0.1', 902))]
def handler(event, context):
    unread = 0
    while unread < 40 << 20:
        kept.extend([socket.create_connection(server.getsockname()), server.accept()])
        with contextlib.suppress(BlockingIOError):
            while True: unread += kept[-2].send(bytes(1 << 16), socket.MSG_DONTWAIT)";
    let listener = bench.machine.api_listener().unwrap();
    let relay = std::thread::spawn(move || {
        let (mut connection, mut key) = (listener.accept().unwrap().0, sandbox::AccountKey::default());
        connection.read_exact(&mut key).and_then(|()| connection.write_all(&[0])).map(|()| key)
    });
    let mut sandbox = bench.start("app.py", source).await;
    result(&invoke(&mut sandbox, json!({})).await);
    let monitor = sandbox.monitor();
    let least_mb = || monitor.memory_bytes().min(bench.machine.memory().sandboxes) >> 20;
    assert!(least_mb() >= 40);

    let account = bench.machine.accounts().find(&relay.join().unwrap().unwrap()).unwrap();
    assert!(account.hold(100 << 20, async { assert!(least_mb() >= 140) }).await);
    assert!(least_mb() < 140);
}

async fn a_sandboxs_memory_includes_a_reply_that_it_has_half_sent(bench: &Bench) {
    let source = "import os, struct, time
def handler(event, context):
    os.write(3, struct.pack('<II', 1, 6 << 20))
    for _ in range(1500): os.write(3, bytes(4096))
    time.sleep(600)";
    let mut sandbox = bench.start("app.py", source).await;
    let monitor = sandbox.monitor();
    let before = monitor.memory_bytes();

    tokio::select! {
        outcome = invoke(&mut sandbox, json!({})) => panic!("the reply was never counted: {outcome:?}"),
        () = eventually("the reply is counted", || monitor.memory_bytes() > before + (4 << 20)) => {}
    }
}

async fn a_sandbox_that_dies_while_idle_is_noticed(bench: &Bench) {
    let (mut sandbox, cgroup) = with_a_child(bench, &unique_name()).await;
    fs::write(cgroup.join("cgroup.kill"), "1").unwrap();
    eventually("it is unusable", || !sandbox.is_usable()).await;
}

async fn the_switch_kills_all_and_then_lets_more_start(bench: &Bench) {
    let name = unique_name();
    let (mut sandbox, cgroup) = with_a_child(bench, &name).await;
    bench.machine.set_guard(Some(linux::now() + Duration::from_millis(500)));
    bench.machine.set_guard(None);
    eventually("it is frozen", || is_frozen(&cgroup)).await;
    assert!(sandbox.is_usable());

    bench.machine.set_guard(Some(linux::now()));
    eventually("it is dead", || !sandbox.is_usable() && process_named(&name).is_none()).await;
    with_a_child(bench, &name).await;
}

/// From Linux 6.15 on, a pidfd tells how its process ended.
fn kernel_reports_exit_status() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split(|c: char| !c.is_ascii_digit()).map_while(|it| it.parse().ok());
    numbers.take(2).collect::<Vec<u32>>() >= vec![6, 15]
}

/// Kills only init.
fn kill_from_outside(cgroup: &Path) {
    let is_init = |pid: &&str| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.lines().any(|line| line.starts_with("NSpid:") && line.ends_with("\t1"))
    };
    let processes = fs::read_to_string(cgroup.join("cgroup.procs")).unwrap();
    let init = processes.lines().find(is_init).unwrap();
    kill_process(Pid::from_raw(init.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
}

async fn a_killed_run_is_the_platforms_failure_unless_its_tenant_could_have_killed_it(bench: &Bench) {
    let source = format!("{LEAVES_A_CHILD}.wait()");
    // Otherwise its template could have done it.
    let if_confined =
        if linux::landlock::can_confine_signals() { Ending::PlatformError } else { Ending::FunctionError };
    for (with_snap_start, killer, ending) in [
        (None, "guard", Ending::PlatformError),
        (None, "worker", Ending::PlatformError),
        (None, "other", Ending::PlatformError),
        (None, "cgroup", Ending::PlatformError),
        (Some(false), "guard", Ending::PlatformError),
        (Some(false), "worker", Ending::PlatformError),
        (Some(false), "other", Ending::PlatformError),
        (Some(false), "cgroup", Ending::PlatformError),
        (Some(true), "other", if_confined),
        (Some(true), "cgroup", if_confined),
    ] {
        bench.clones_with_snap_start.set(with_snap_start);
        // SnapStart refuses an import that leaves a thread running.
        let source =
            if with_snap_start == Some(true) { source.replace(".start()", "") } else { source.clone() };
        let (mut sandbox, name) = (bench.start("app.py", &source).await, unique_name());
        let monitor = sandbox.monitor();
        let kill = async {
            let cgroup = cgroup_of(&name).await;
            match killer {
                "guard" => bench.machine.set_guard(Some(linux::now())),
                "worker" => monitor.kill(),
                "cgroup" => fs::write(cgroup.join("cgroup.kill"), "1").unwrap(),
                _ => kill_from_outside(&cgroup),
            }
        };
        let (outcome, ()) = tokio::join!(invoke(&mut sandbox, json!(name)), kill);
        assert_eq!(
            outcome.ending, ending,
            "killed by the {killer}; a clone with SnapStart: {with_snap_start:?}; {outcome:?}"
        );
    }
}

async fn a_slow_death_is_the_platforms_failure_only_if_it_was_killed(bench: &Bench) {
    let source = format!(
        "import os, socket\n{LEAVES_A_CHILD}.wait()\n    socket.socket(fileno=3).shutdown(2)\n    time.sleep(0.1)\n    os._exit(1)"
    );
    for (with_snap_start, is_killed) in
        [(None, true), (Some(false), true), (None, false), (Some(false), false)]
    {
        bench.clones_with_snap_start.set(with_snap_start);
        let (mut sandbox, name) = (bench.start("app.py", &source).await, unique_name());
        let kill = async {
            let (cgroup, zombie) = (cgroup_of(&name).await, unique_name());
            // An init can't end until every process in its namespace is reaped, and this one's parent is stopped.
            let namespace = format!("--pid={}/ns/pid", process_named(&name).unwrap().display());
            let sleep = format!("exec -a {zombie} sleep 600");
            let parent = Command::new("nsenter").args([&namespace, "bash", "-c", &sleep]).spawn().unwrap();
            eventually("it has entered", || process_named(&zombie).is_some()).await;
            kill_process(Pid::from_child(&parent), Signal::STOP).unwrap();
            waitpid(Some(Pid::from_child(&parent)), WaitOptions::UNTRACED).unwrap();
            if is_killed {
                kill_from_outside(&cgroup);
            } else {
                let child = process_named(&name).unwrap();
                let child = child.file_name().unwrap().to_str().unwrap().parse().unwrap();
                kill_process(Pid::from_raw(child).unwrap(), Signal::TERM).unwrap();
            }
            parent
        };
        let (outcome, mut parent) = tokio::join!(invoke(&mut sandbox, json!(name)), kill);
        kill_process(Pid::from_child(&parent), Signal::CONT).unwrap();
        parent.wait().unwrap();
        let ending = if is_killed { Ending::PlatformError } else { Ending::FunctionError };
        assert_eq!(outcome.ending, ending, "{with_snap_start:?}: {outcome:?}");
    }
}

async fn the_switch_works_while_the_worker_is_stopped(bench: &Bench) {
    let name = unique_name();
    let (mut worker, _) = start_worker(bench, &name, "stop").await;
    eventually("the child is dead", || process_named(&name).is_none()).await;
    worker.kill().and_then(|()| worker.wait()).unwrap();
    sandbox::clean_up(&bench.dir.join(name)).unwrap();
}

async fn the_switch_works_while_its_guard_is_stopped_too(bench: &Bench) {
    let name = unique_name();
    let (mut worker, _) = start_worker(bench, &name, "stop both").await;
    eventually("the child is dead", || process_named(&name).is_none()).await;
    worker.kill().and_then(|()| worker.wait()).unwrap();
    sandbox::clean_up(&bench.dir.join(name)).unwrap();
}

async fn a_killed_worker_takes_its_sandboxes_and_cgroups_with_it(bench: &Bench) {
    let name = unique_name();
    let (mut worker, cgroup) = start_worker(bench, &name, "wait").await;
    worker.kill().and_then(|()| worker.wait()).unwrap();
    let root = cgroup.ancestors().nth(2).unwrap();
    eventually("all is gone", || process_named(&name).is_none() && !root.exists()).await;
}

async fn a_new_worker_kills_what_the_last_ones_guard_could_not(bench: &Bench) {
    let name = unique_name();
    let (mut worker, cgroup) = start_worker(bench, &name, "wait").await;
    // Otherwise the runtime would see its channel close, and leave by itself.
    eventually("it is frozen", || is_frozen(&cgroup)).await;
    // The guard would undo a SIGSTOP, but not a freeze.
    let helper = only_child_of(Pid::from_child(&worker));
    let fridge = cgroup.ancestors().nth(3).unwrap().join(&name);
    fs::create_dir(&fridge).unwrap();
    for process in [helper, only_child_of(helper)] {
        fs::write(fridge.join("cgroup.procs"), process.to_string()).unwrap();
    }
    fs::write(fridge.join("cgroup.freeze"), "1").unwrap();
    eventually("both have stopped", || is_frozen(&fridge)).await;
    worker.kill().and_then(|()| worker.wait()).unwrap();
    let survived = process_named(&name).is_some();

    let successor = sandbox::Machine::open(&config(&bench.dir.join(&name)));
    let is_gone = process_named(&name).is_none();
    fs::write(fridge.join("cgroup.freeze"), "0").unwrap();
    eventually("the helpers have left", || fs::remove_dir(&fridge).is_ok()).await;
    successor.unwrap();
    assert_eq!((survived, is_gone), (true, true));
}

async fn a_new_worker_does_not_wait_until_the_last_ones_cgroups_are_removed(bench: &Bench) {
    let name = unique_name();
    let (mut worker, _) = start_worker(bench, &name, "wait").await;
    let memberships = fs::read_to_string(process_named(&name).unwrap().join("cgroup")).unwrap();
    // In place of a long backlog, a stranger that is in a version 1 hierarchy alone holds up the removal.
    let legacy = memberships.lines().find_map(|line| line.split_once(":pids:/"));
    let legacy = legacy.map(|(_, path)| Path::new("/sys/fs/cgroup/pids").join(path));
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    legacy.iter().for_each(|dir| fs::write(dir.join("cgroup.procs"), stranger.id().to_string()).unwrap());
    worker.kill().and_then(|()| worker.wait()).unwrap();

    let successor = sandbox::Machine::open(&config(&bench.dir.join(&name)));
    let is_dead = process_named(&name).is_none();
    stranger.kill().and_then(|()| stranger.wait()).unwrap();
    successor.unwrap();
    assert!(is_dead);
    eventually("they are removed", || legacy.iter().all(|dir| !dir.ancestors().nth(2).unwrap().exists()))
        .await;
}

fn only_child_of(parent: Pid) -> Pid {
    let children = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap();
    Pid::from_raw(children.trim().parse().unwrap()).unwrap()
}

async fn a_worker_that_cannot_isolate_says_why(bench: &Bench) {
    let without_networks = r#"echo 0 >/proc/sys/user/max_net_namespaces && exec "$0" worker here wait"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "sh", "-c", without_networks]).arg(std::env::current_exe().unwrap());
    let said = String::from_utf8(command.current_dir(&bench.dir).output().unwrap().stderr).unwrap();
    assert!(said.contains("can't isolate") && said.contains("making namespaces"), "{said}");
}

async fn a_worker_without_root_kills_only_the_sandbox_that_hoards_locks(bench: &Bench) {
    without_root(bench, "meet lock hoarders").await;
}

async fn a_worker_without_root_kills_a_sandbox_that_hoards_sockets(bench: &Bench) {
    without_root(bench, "meet socket hoarders").await;
}

async fn a_worker_without_root_has_a_guard_whose_memory_is_locked(bench: &Bench) {
    without_root(bench, "meet its guard").await;
}

async fn meet_its_guard(bench: &Bench) {
    let may_lock = getrlimit(Resource::Memlock).maximum.is_none_or(|bytes| bytes >= 8 << 20);
    assert!(bench.machine.guard_protection().is_memory_locked || !may_lock);
    let name = unique_name();
    let (mut sandbox, _) = with_a_child(bench, &name).await;
    let _order = bench.machine.order_kill(&mut sandbox, linux::now());
    eventually("it is dead", || process_named(&name).is_none()).await;
}

async fn a_worker_without_root_sees_that_a_run_waits_for_a_core(bench: &Bench) {
    without_root(bench, "meet a starved run").await;
}

async fn starve_a_run(bench: &Bench) {
    let mut sandbox = bench.start("app.py", "def handler(event, context):\n while True: pass").await;
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
    let own = memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let has_cpu = controllers.split(',').any(|controller| controller == "cpu");
        has_cpu.then(|| Path::new("/sys/fs/cgroup").join(controllers).join(path))
    });
    let mut children = fs::read_dir(own.unwrap()).unwrap().map(|entry| entry.unwrap().path());
    let quota = children.find(|path| path.is_dir()).unwrap().join("cpu.cfs_quota_us");
    fs::write(&quota, "5000").unwrap();

    let result = sandbox.invoke(&invocation(json!(0)), linux::now() + Duration::from_secs(5)).await;

    fs::write(&quota, "-1").unwrap();
    let sandbox::RunResult::Ended(verdict) = result else { panic!("it never began") };
    assert_eq!((verdict.outcome.ending, verdict.billed), (Ending::PlatformError, Duration::ZERO));
}

async fn without_root(bench: &Bench, then: &str) {
    const USER: u32 = 0x6fff_fff0;
    let (memberships, name) = (fs::read_to_string("/proc/self/cgroup").unwrap(), unique_name());
    let own = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let is_used = controllers.split(',').any(|it| ["", "cpu", "memory", "pids"].contains(&it));
        let mount = if controllers.is_empty() { "unified" } else { controllers };
        is_used.then(|| Path::new("/sys/fs/cgroup").join(mount).join(path).join(&name))
    };
    let cgroups: Vec<_> = memberships.lines().filter_map(own).collect();
    if cgroups.len() == 1 || !geteuid().is_root() {
        // With only version 2, systemd gives out the cgroups. `make test-vm` runs all of these tests as an ordinary user there.
        return;
    }
    let home = bench.dir.join("home");
    for dir in cgroups.iter().chain([&home]) {
        fs::create_dir(dir).unwrap();
        let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
        files.chain([dir.clone()]).for_each(|path| chown(path, Some(USER), Some(USER)).unwrap());
    }
    fs::set_permissions(&bench.dir, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();

    // By this name the program can be run even if that user can't reach its folder.
    let mut command = Command::new("/proc/self/exe");
    command.args(["worker", "here", then]).current_dir(&home).uid(USER).gid(USER);
    let mut worker = command.stdin(Stdio::piped()).spawn().unwrap();
    cgroups.iter().for_each(|dir| fs::write(dir.join("cgroup.procs"), worker.id().to_string()).unwrap());
    let status = worker.wait().unwrap();

    let is_removed = |dir: &PathBuf| {
        let _ = Command::new("find").arg(dir).args(["-type", "d", "-delete"]).output();
        !dir.exists()
    };
    eventually("its cgroups are removed", || cgroups.iter().all(is_removed)).await;
    assert!(status.success());
}

async fn meet_lock_hoarders(bench: &Bench) {
    let splits_a_lock = "import fcntl, time
file = open('/tmp/split', 'w')
def handler(holes, context):
    fcntl.lockf(file, fcntl.LOCK_EX)
    for hole in range(holes, 0, -1): fcntl.lockf(file, fcntl.LOCK_UN, 1, 2 * hole)
    while not holes and time.process_time() < 1: pass";
    let mut sandboxes = Vec::new();
    // Only the last takes enough memory or CPU to have all of their locks counted.
    for holes in [0, 11_000, 1_000_000] {
        sandboxes.push(bench.start("app.py", splits_a_lock).await);
        invoke(sandboxes.last_mut().unwrap(), json!(holes)).await;
    }
    // The busiest are counted first, so the innocent one has been by then.
    eventually("both hoarders are dead", || sandboxes[1..].iter_mut().all(|it| !it.is_usable())).await;
    result(&invoke(&mut sandboxes[0], json!(0)).await);
}

async fn meet_socket_hoarders(bench: &Bench) {
    const HOARDS: &str = include_str!("../../../../tests/functions/hostile/kernel_memory.py");
    for clones in [None, Some(false)] {
        bench.clones_with_snap_start.set(clones);
        let mut sandbox = bench.start("app.py", HOARDS).await;
        let outcome = invoke(&mut sandbox, json!({"do": "leave_datagrams_unfinished", "with": []})).await;
        assert_eq!(error_type(&outcome), "Runtime.OutOfMemory");
    }
}

async fn a_second_worker_in_one_directory_is_refused(bench: &Bench) {
    let error = sandbox::Machine::open(&config(&bench.dir)).map(drop).unwrap_err();
    assert!(format!("{error:#}").contains("another worker"));
}

/// Returns once the worker's sandbox has a child called `name`.
async fn start_worker(bench: &Bench, name: &str, then: &str) -> (Child, PathBuf) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let mut worker =
        command.args(["worker", name, then]).current_dir(&bench.dir).stdout(Stdio::piped()).spawn().unwrap();
    let cgroup = BufReader::new(worker.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (worker, cgroup.into())
}

pub fn enter_if_worker() {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, role, name, then] = &arguments[..] else { return };
    if role == "worker" && then.starts_with("meet") {
        // The input ends when it has been moved into its cgroups.
        std::io::read_to_string(std::io::stdin()).unwrap();
        Bench::run_in(&std::path::absolute(name).unwrap(), Default::default(), async |bench| {
            match then.as_str() {
                "meet its guard" => meet_its_guard(bench).await,
                "meet a starved run" => starve_a_run(bench).await,
                "meet lock hoarders" => meet_lock_hoarders(bench).await,
                _ => meet_socket_hoarders(bench).await,
            }
        });
        std::process::exit(0);
    } else if role == "worker" {
        Bench::run_in(Path::new(name), Default::default(), async |bench| {
            let (_sandbox, cgroup) = with_a_child(bench, name).await;
            println!("{}", cgroup.display());
            if then == "stop both" {
                let helper = only_child_of(getpid());
                kill_process(only_child_of(helper), Signal::STOP).unwrap();
                kill_process(helper, Signal::STOP).unwrap();
            }
            if then.starts_with("stop") {
                bench.machine.set_guard(Some(linux::now() + Duration::from_millis(500)));
                kill_process(getpid(), Signal::STOP).unwrap();
            }
            std::future::pending().await
        });
    }
}
