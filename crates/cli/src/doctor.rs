//! `lanternfish doctor`: tries, on this machine, what its nodes will need to do.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use model::{Node, Role, Runtime};
use rustix::process::{Resource, getrlimit};
use sandbox::Protection;

use crate::fan_out::ask_all;
use crate::machine::Machine;
use crate::output::say;
use crate::plan::{Plan, Ports, Secrets};
use crate::{local, node};

const MIN_FREE_GIB: u64 = 2;
/// Every change and every event waits for one.
const SLOWEST_SYNC: Duration = Duration::from_millis(25);

/// Checks the machine whose folder is `dir`, or, if there is none, that `lanternfish up` would work there.
pub async fn run(dir: &Path) -> Result<()> {
    enter_own_cgroup()?;
    let dir = std::path::absolute(dir)?;
    let nearest = dir.ancestors().find(|folder| folder.exists()).unwrap_or(&dir);
    let scratch =
        tempfile::tempdir_in(nearest).with_context(|| format!("writing in {}", nearest.display()))?;
    let machine = if Machine::is_in(&dir) { Machine::open(&dir)? } else { rehearsal(scratch.path())? };
    let first = |role| machine.nodes().find(|node| node.role == role);
    let mut report = Report::default();

    for (role, program) in [(Role::Etcd, "etcd"), (Role::Nats, "nats-server")] {
        if first(role).is_some() {
            report.need(program, node::engine_path(program).and_then(|path| version_of(&path)));
        }
    }
    report.need("credentials", credentials(&machine));
    report.need("ports", ports(&machine));
    report.need("disk space", free_space(scratch.path()));
    report.want("disk speed", sync_time(scratch.path()));
    if first(Role::Worker).or(first(Role::Placement)).is_some() {
        report.want("clock", clock_source(Path::new("/sys/devices/system/clocksource/clocksource0")));
    }
    if let Some(worker) = first(Role::Worker) {
        let built = isolation(&machine, worker, scratch.path());
        let protection = built.as_ref().ok().copied();
        report.need("sandboxes", built.map(|_| "built one, with its namespaces, cgroups and filter".into()));
        if let Some(protection) = protection {
            report.want("guard", guard(protection));
        }
        report.want("runtimes", runtimes());
        report.want("open files", open_files(worker, machine.settings.sandboxes_per_host));
        report.want("kernel limits", kernel_limits());
        report.want("core dumps", core_dumps());
        report.want("root", root());
    }
    if first(Role::Control).is_some() {
        let python = image::find(Runtime::PYTHON).context("the default Python has not been prepared");
        let compiler = python.and_then(|image| {
            bytecode::check_compiler(&bytecode::Python { runtime: Runtime::PYTHON, image, is_added: false })
        });
        report.want("bytecode", compiler.map(|()| "Python code is compiled at upload".to_owned()));
    }
    if let Some(node) = machine.bucket_user() {
        report.need("bucket", bucket::diagnose(&machine.config(node)).await);
    }
    report.want("other machines", other_machines(&machine).await);
    ensure!(report.problems == 0, "{} problem(s) would keep nodes from running here", report.problems);
    Ok(())
}

/// Where a worker would get a cgroup from systemd, this command starts again in one. Its shell's can hold no sandbox.
fn enter_own_cgroup() -> Result<()> {
    const HAS_ENTERED: &str = "LANTERNFISH_DOCTOR_HAS_CGROUP";
    if !linux::cgroup::is_managed_by_systemd() || std::env::var_os(HAS_ENTERED).is_some() {
        return Ok(());
    }
    let mut again = linux::in_own_cgroup(&crate::files::this_program()?);
    Err(again.args(std::env::args_os().skip(1)).env(HAS_ENTERED, "1").exec()).context("running systemd-run")
}

#[derive(Default)]
struct Report {
    problems: u32,
}

impl Report {
    fn need(&mut self, what: &str, finding: Result<String>) {
        self.problems += u32::from(finding.is_err());
        Self::print(what, finding, "PROBLEM");
    }

    fn want(&self, what: &str, finding: Result<String>) {
        Self::print(what, finding, "warning");
    }

    fn print(what: &str, finding: Result<String>, failure: &str) {
        match finding {
            Ok(detail) => say!("ok       {what:14}  {detail}"),
            Err(error) => say!("{failure}  {what:14}  {error:#}"),
        }
    }
}

/// The folder that `up` would write, with no node started.
fn rehearsal(dir: &Path) -> Result<Machine> {
    let file = local::default_file();
    Plan::make(&file, dir, Ports::FreeHere)?.write_machine(&file.machines[0].name, &Secrets::open(dir)?, dir)
}

fn version_of(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").output();
    let output = output.with_context(|| format!("can't run {}", program.display()))?;
    ensure!(output.status.success(), "{} fails: {}", program.display(), output.status);
    Ok(String::from_utf8_lossy(&output.stdout).lines().next().unwrap_or_default().into())
}

fn runtimes() -> Result<String> {
    let built_in = image::built_in();
    let missing = built_in.iter().filter(|runtime| !image::is_available_offline(**runtime));
    let missing = missing.map(Runtime::name).collect::<Vec<_>>().join(", ");
    ensure!(
        missing.is_empty(),
        "{missing} would be downloaded on first use; `lanternfish runtime prepare` does it now"
    );
    Ok(format!("all {} are on this machine", built_in.len()))
}

fn credentials(machine: &Machine) -> Result<String> {
    machine.nodes().try_for_each(|node| wire::Identity::load(&machine.config(node)).map(drop))?;
    let lost = machine.lost_nodes().join(", ");
    ensure!(lost.is_empty(), "those of {lost} are still here; starting or restarting any node removes them");
    Ok(format!("for {} node(s)", machine.nodes().count()))
}

/// A node that runs is welcome to its ports.
fn ports(machine: &Machine) -> Result<String> {
    for (node, entry) in machine.nodes().zip(machine.manifest()?.nodes) {
        if entry.is_running() || entry.outside_pid.is_some() {
            continue;
        }
        for address in [node.address, node.metrics].into_iter().chain(node.peer_address) {
            TcpListener::bind(address).with_context(|| format!("{} can't listen on {address}", node.name))?;
        }
    }
    Ok("free, or in use by their own nodes".into())
}

fn free_space(dir: &Path) -> Result<String> {
    let disk = rustix::fs::statvfs(dir)?;
    let free = (disk.f_bavail * disk.f_frsize) >> 30;
    ensure!(free >= MIN_FREE_GIB, "less than {MIN_FREE_GIB} GiB is free");
    Ok(format!("{free} GiB free"))
}

fn sync_time(dir: &Path) -> Result<String> {
    let mut file = tempfile::tempfile_in(dir)?;
    let mut time_one = |_| {
        let began = Instant::now();
        file.write_all(&[0; 4096]).and_then(|()| file.sync_data()).map(|()| began.elapsed())
    };
    let mut times = (0..21).map(&mut time_one).collect::<Result<Vec<_>, _>>()?;
    times.sort();
    let median = times[times.len() / 2];
    ensure!(median <= SLOWEST_SYNC, "a sync takes {median:.1?}; the stores need a faster disk");
    Ok(format!("a sync takes {median:.1?}"))
}

/// Leases end by this machine's clock. A hypervisor's own clock stands still while its guest is paused, and the counter of
/// timer interrupts always does.
fn clock_source(sysfs: &Path) -> Result<String> {
    let read =
        |name| std::fs::read_to_string(sysfs.join(name)).context("can't tell which clock source is in use");
    let (current, available) = (read("current_clocksource")?, read("available_clocksource")?);
    let remedy = match available.split_whitespace().any(|source| source == "tsc") {
        true => "boot with clocksource=tsc, or stop its nodes first",
        false => "stop its nodes first",
    };
    let current = current.trim();
    ensure!(
        current == "tsc",
        "{current} may stand still if this machine is paused, which would prolong leases; {remedy}"
    );
    Ok("tsc, the processor's own counter".into())
}

/// Builds a sandbox as a worker does when it starts, but from a folder that no running worker uses.
fn isolation(machine: &Machine, worker: &Node, scratch: &Path) -> Result<Protection> {
    let config = model::NodeConfig { data_dir: scratch.join("worker"), ..machine.config(worker) };
    let built = sandbox::Machine::open(&config).map(|sandboxes| sandboxes.guard_protection());
    let cleaned = sandbox::clean_up(&config.data_dir);
    built.and_then(|protection| cleaned.map(|()| protection))
}

fn guard(protection: Protection) -> Result<String> {
    let oom_killer = match protection.is_spared_by_oom_killer {
        true => "the OOM killer spares it",
        false => "the OOM killer may end it, and every sandbox with it",
    };
    if let Some(lacks) = protection.lacks() {
        bail!("on a starved machine it may kill runs late, since {lacks}; {oom_killer}");
    }
    Ok(format!("its memory is locked, and it has real-time priority; {oom_killer}"))
}

fn open_files(worker: &Node, seats: u16) -> Result<String> {
    let each = sandbox::descriptors_per_sandbox() + u64::from(sandbox::DESCRIPTORS_PER_MAILBOX);
    let needed = each * worker.hosts.len() as u64 * u64::from(seats) + 1000;
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(limit >= needed, "a full worker needs {needed}, and `ulimit -Hn` allows {limit}");
    Ok(format!("{limit} allowed, {needed} needed"))
}

/// The kernel shares these among all tenants without regard to cgroups, so the worker's own limits must be reached first.
fn kernel_limits() -> Result<String> {
    const HIGHEST_PID_MAX: u64 = 1 << 22;
    let read = |name: &str| {
        let text = std::fs::read_to_string(Path::new("/proc/sys").join(name.replace('.', "/"))).ok()?;
        text.split_whitespace().next()?.parse::<u64>().ok()
    };
    let machine = rustix::system::sysinfo();
    let pages = machine.totalram * u64::from(machine.mem_unit) / rustix::param::page_size() as u64;
    let wanted =
        [("kernel.pid_max", HIGHEST_PID_MAX), ("net.ipv4.tcp_mem", pages), ("net.ipv4.udp_mem", pages)];
    let too_low = wanted.into_iter().filter(|&(name, least)| read(name).is_some_and(|value| value < least));
    let too_low = too_low.map(|(name, _)| name).collect::<Vec<_>>().join(", ");
    ensure!(too_low.is_empty(), "one tenant could use up {too_low}; see \"Sizing\" in docs/operations.md");
    Ok("pid numbers and socket memory are not scarce".into())
}

/// A sandbox's limit keeps its dumps from files and pipes, but not from a socket.
fn core_dumps() -> Result<String> {
    let pattern = std::fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap_or_default();
    ensure!(
        !pattern.starts_with('@'),
        "kernel.core_pattern names a socket, which tenants' crashes would reach"
    );
    Ok("tenants' crashes reach no program on the machine".into())
}

fn root() -> Result<String> {
    let why = "without it all sandboxes share your user ID, which is fit only for your own code";
    ensure!(rustix::process::geteuid().is_root(), why);
    Ok("each sandbox gets its own user ID".into())
}

async fn other_machines(machine: &Machine) -> Result<String> {
    let others = machine.topology.nodes.iter().filter(|node| node.machine != machine.name);
    let mut doors: Vec<(&str, SocketAddr)> = others.map(|node| (&*node.machine, node.metrics)).collect();
    doors.sort();
    doors.dedup_by_key(|(name, _)| *name);
    // A refusal comes from the machine itself, so it shows the way to be open before any node runs.
    let knock = async |&(name, address): &(&str, SocketAddr)| {
        let answer =
            tokio::time::timeout(Duration::from_secs(3), tokio::net::TcpStream::connect(address)).await;
        match answer.map(|answer| answer.map_err(|error| error.kind())) {
            Ok(Ok(_) | Err(std::io::ErrorKind::ConnectionRefused)) => None,
            _ => Some(format!("{name} ({address})")),
        }
    };
    let silent: Vec<_> = ask_all(doors.iter().map(knock)).await.into_iter().flatten().collect();
    if !silent.is_empty() {
        bail!("no answer from {}; is it off, or behind a firewall?", silent.join(", "));
    }
    Ok(format!("{} within reach", doors.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_stops_with_its_machine_gets_a_warning_and_the_remedy_that_exists() {
        let check = |current: &str, available: &str| {
            let sysfs = tempfile::tempdir().unwrap();
            std::fs::write(sysfs.path().join("current_clocksource"), current).unwrap();
            std::fs::write(sysfs.path().join("available_clocksource"), available).unwrap();
            clock_source(sysfs.path()).map_err(|warning| warning.to_string())
        };

        assert!(check("tsc\n", "tsc kvm-clock \n").is_ok());
        assert!(check("kvm-clock\n", "kvm-clock tsc \n").unwrap_err().contains("clocksource=tsc"));
        assert!(!check("xen\n", "xen \n").unwrap_err().contains("clocksource=tsc"));
    }
}
