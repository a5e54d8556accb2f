//! Being one node. A role that has work to finish listens for SIGTERM itself; the others just die of it.

mod allocator;
pub mod etcd;
mod metric_help;
pub mod nats;
mod readiness;
mod telemetry;
mod version;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use model::{NodeConfig, Release, Role};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getpgid, getpgrp, getppid, getrlimit, set_parent_process_death_signal,
    setrlimit,
};

pub use self::version::NodeVersion;
use crate::machine::{Machine, presence};

/// What a worker node runs. The lab passes one with simulated sandboxes, which so stay out of the shipped program.
pub type WorkerRole = fn(NodeConfig) -> LocalBoxFuture<'static, Result<()>>;

pub async fn run(machine: &Machine, name: &str, worker: WorkerRole) -> Result<()> {
    let node = machine.node(name)?;
    let config = machine.config(node);
    telemetry::start_logging();
    machine.make_private()?;
    machine.check_can_start()?;
    presence::hold(&machine.dir, node, &machine.fingerprint(node)?)?;
    std::fs::create_dir_all(&config.data_dir)
        .with_context(|| format!("creating {}", config.data_dir.display()))?;
    if matches!(node.role, Role::Frontend | Role::Control) {
        linux::Spool::use_folder(config.data_dir.clone());
    }
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;
    if let Err(error) = linux::shorten_time_slice() {
        tracing::warn!(%error, "can't shorten the time slice, so cold starts will delay warm invokes more");
    }
    tracing::info!(node = name, version = Release::current().number, "starting");

    if !node.role.is_engine() {
        allocator::configure(node.role);
        grow_descriptor_table(most_files).context("growing the table of file descriptors")?;
        telemetry::serve_metrics(&config)?;
    }
    let reporter = wire::may_report_usage(node.role).then(|| usage::Reporter::start(&config)).transpose()?;
    let outcome = match node.role {
        Role::Control => control::run(config).await,
        Role::Dispatcher => dispatcher::run(config).await,
        Role::Etcd => become_engine("etcd", None, etcd::prepare(machine, &config)).await,
        Role::Nats => become_engine("nats-server", Some(nats::THRIFT), nats::prepare(machine, &config)).await,
        Role::Frontend => frontend::run(config).await,
        Role::Placement => placement::run(config).await,
        Role::Worker => worker(config).await,
    };
    if let Some(reporter) = reporter {
        reporter.stop().await;
    }
    outcome
}

/// The kernel doubles the table whenever it is full, and every thread that needs a descriptor then waits some 30 ms for
/// RCU. That would happen just as sandboxes or connections multiply. This size takes 512 KB.
fn grow_descriptor_table(limit: Option<u64>) -> std::io::Result<()> {
    const SIZE: u64 = 1 << 16;
    let highest = limit.map_or(SIZE, |limit| limit.min(SIZE)) - 1;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32)?;
    Ok(())
}

/// Waits for the start gate, and then replaces this process, so that the node's pid is the engine's own.
async fn become_engine(
    name: &str,
    environment: Option<(&str, &str)>,
    gate: impl Future<Output = Result<Vec<OsString>>>,
) -> Result<()> {
    let program = engine_path(name)?;
    let arguments = gate.await?;
    // etcd refuses to start if a variable and a flag both give the same setting.
    let failure = Command::new(&program).args(arguments).env_clear().envs(environment).exec();
    Err(failure).with_context(|| format!("running {}", program.display()))
}

/// Starts `lanternfish node monitor`, which stays beside the engine that this process is about to become.
fn start_companion(machine: &Machine, config: &NodeConfig) -> Result<()> {
    let mut companion = Command::new(crate::files::this_program()?);
    companion.args(["node", "monitor", &config.node.name, "--dir"]).arg(&machine.dir).spawn()?;
    Ok(())
}

/// Makes a companion die with its engine, and returns the engine's pid unless it has died already.
fn tie_to_engine() -> Result<Option<Pid>> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // The engine may have died before that call, and left us to a parent of another process group.
    Ok(getppid().filter(|parent| getpgid(Some(*parent)).ok() == Some(getpgrp())))
}

/// Only the engines that ship beside this program will do: the gate reads their disks.
pub fn engine_path(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} is missing; `make build` puts it there", path.display());
    Ok(path)
}
