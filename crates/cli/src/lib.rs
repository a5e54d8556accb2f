//! The commands of the `lanternfish` program. They wire the other crates together and decide nothing themselves.

mod api;
mod doctor;
mod exit;
mod fan_out;
mod files;
mod folder;
mod http_client;
mod keys;
mod local;
mod machine;
mod machine_commands;
mod names;
mod node;
mod operator;
mod output;
mod ownership;
mod plan;
mod settings;
mod tenant;
mod upgrade;

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::{CommandFactory, Parser};

use crate::folder::Folder;
pub use crate::machine::Machine;
pub use crate::node::WorkerRole;

/// Lanternfish Functions: a serverless platform that speaks AWS Lambda's API
#[derive(Parser)]
#[command(name = "lanternfish", version, after_help = exit::HELP)]
enum Command {
    /// Start, or start again, a whole cluster on this machine
    #[command(after_help = "Example:\n  lanternfish up --detach --workers 8")]
    Up(local::Up),
    /// Stop every node that runs from a folder
    Down(Folder),
    #[command(flatten)]
    Function(tenant::FunctionCommand),
    /// Print what a function's handler printed
    #[command(after_help = "Example:\n  lanternfish logs checkout --follow --since 1h")]
    Logs(tenant::Logs),
    /// Print past invokes, errors, throttles, durations and concurrency
    #[command(
        after_help = "Example:\n  lanternfish history checkout:live --since 2027-01-31T09:00Z --until 2027-01-31T10:00Z"
    )]
    History(tenant::History),
    /// Manage access keys
    #[command(subcommand)]
    Key(keys::KeyCommand),
    /// See to the asynchronous invokes that failed for good
    #[command(after_help = "Example:\n  lanternfish events list")]
    Events(tenant::Events),
    /// Show the nodes, the partitions and their hosts
    Status(operator::StatusCommand),
    /// Manage tenants
    #[command(subcommand)]
    Tenant(operator::TenantCommand),
    /// Print each tenant's invokes and GB-seconds
    #[command(after_help = "Example:\n  lanternfish usage --month 2027-01 --json")]
    Usage(operator::Usage),
    /// Grant domains to tenants
    #[command(subcommand)]
    Domain(operator::DomainCommand),
    /// Take a worker out of service, or bring it back
    #[command(subcommand)]
    Worker(operator::WorkerCommand),
    /// Take a whole zone out of service, or bring it back
    #[command(subcommand)]
    Zone(operator::ZoneCommand),
    /// Choose who owns a partition, and which tenants and hosts it has
    #[command(subcommand)]
    Partition(operator::PartitionCommand),
    /// Manage the runtimes in which functions run
    #[command(subcommand)]
    Runtime(operator::RuntimeCommand),
    /// Save the tenants, their keys, functions and code to a file
    Backup(operator::Backup),
    /// Fill a new cluster from a backup
    #[command(
        after_help = "Example:\n  lanternfish restore monday.backup --seal-key old/secrets/seal.key --dir new"
    )]
    Restore(operator::Restore),
    /// Write a folder for each machine of a cluster file
    #[command(after_help = "Example:\n  lanternfish configure cluster.toml --dir my-cluster")]
    Configure(plan::Configure),
    /// Upgrade or roll back a cluster while it serves
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Manage the cluster's certificate authority
    #[command(subcommand)]
    Authority(upgrade::AuthorityCommand),
    /// Check that this machine can run its nodes
    Doctor(Folder),
    /// Act on all the nodes of this machine
    #[command(subcommand)]
    Machine(machine_commands::MachineCommand),
    /// Act on one node of this machine
    #[command(subcommand)]
    Node(machine_commands::NodeCommand),
    /// Print a script that makes a shell complete these commands
    #[command(after_help = "Example:\n  source <(lanternfish completions bash)")]
    Completions { shell: clap_complete::Shell },
}

pub fn main(worker: WorkerRole) -> ExitCode {
    match run(Command::parse(), worker) {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever read a stream of lines from us, `head` perhaps, has seen enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
            ExitCode::SUCCESS
        }
        Err(error) => {
            output::note!("error: {error:#}");
            let (code, advice) = exit::judge(&error);
            advice.inspect(|advice| output::note!("{advice}"));
            code.into()
        }
    }
}

fn run(command: Command, worker: WorkerRole) -> Result<()> {
    let _ = Arc::unwrap_or_clone(wire::crypto_provider()).install_default();
    let runtime = wire::event_loop()?;
    let outcome = runtime.block_on(dispatch(command, worker));
    runtime.shutdown_background();
    outcome
}

async fn dispatch(command: Command, worker: WorkerRole) -> Result<()> {
    match command {
        Command::Up(up) => up.run().await,
        Command::Down(folder) => folder.machine()?.stop(|_| true),
        Command::Function(command) => command.run().await,
        Command::Key(command) => command.run().await,
        Command::Logs(logs) => logs.run().await,
        Command::History(history) => history.run().await,
        Command::Usage(usage) => usage.run().await,
        Command::Events(events) => events.run().await,
        Command::Status(status) => status.run().await,
        Command::Tenant(command) => command.run().await,
        Command::Domain(command) => command.run().await,
        Command::Worker(command) => command.run().await,
        Command::Zone(command) => command.run().await,
        Command::Partition(command) => command.run().await,
        Command::Runtime(command) => command.run().await,
        Command::Backup(backup) => backup.run().await,
        Command::Restore(restore) => restore.run().await,
        Command::Doctor(folder) => doctor::run(&folder.dir).await,
        Command::Configure(configure) => configure.run(),
        Command::Upgrade(command) => command.run().await,
        Command::Authority(command) => command.run().await,
        Command::Machine(command) => command.run().await,
        Command::Node(command) => command.run(worker).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "lanternfish", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}
