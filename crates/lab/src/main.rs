//! The `lanternfish-lab` program. `crates/lab/README.md` says how to use it.

use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{Parser, Subcommand};
use lab::handlers::Runtime;
use lab::load::remote;
use lab::packages::Packages;
use lab::scenarios::Scenario;
use lab::session::Options;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Puts a Lanternfish cluster under load and faults, and checks every answer against the promises.
#[derive(Parser)]
#[command(
    version,
    after_help = "It also takes every command of `lanternfish`, such as `up` or `machine start`. \
    The workers that it starts that way have simulated sandboxes."
)]
enum Command {
    /// Run a scenario. A broken promise fails the run.
    Run {
        scenario: Scenario,
        #[command(flatten)]
        options: Box<Options>,
        /// Print the result as one line of JSON.
        #[arg(long)]
        json: bool,
    },
    /// Carry a share of the load for a lab on another machine (see `run --generators`).
    Generate {
        /// Where that lab listens.
        #[arg(value_name = "HOST:PORT")]
        lab: String,
    },
    /// Install and zip the real checkouts' packages now, as for a machine that has no network.
    Packages(Packages),
}

fn main() -> Result<ExitCode> {
    sandbox::enter_if_helper();
    let is_for_lanternfish =
        |word: String| !(Command::has_subcommand(&word) || word == "help" || word.starts_with('-'));
    if std::env::args().nth(1).is_some_and(is_for_lanternfish) {
        if let Some(release) = pretended_release() {
            release.make_current();
            return Ok(cli::main(|config| Box::pin(worker::run(config))));
        }
        return Ok(cli::main(|config| Box::pin(lab::simulated::run_worker(config))));
    }
    run_until_signalled()
}

#[tokio::main(worker_threads = 4)]
async fn run_until_signalled() -> Result<ExitCode> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    // Dropping the scenario stops its cluster.
    tokio::select! {
        code = run(Command::parse()) => code,
        _ = terminate.recv() => bail!("terminated"),
        _ = interrupt.recv() => bail!("interrupted"),
    }
}

async fn run(command: Command) -> Result<ExitCode> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;

    match command {
        Command::Generate { lab } => remote::serve(&lab).await.map(|()| ExitCode::SUCCESS),
        Command::Packages(packages) => {
            for runtime in [Runtime::Python, Runtime::Node] {
                println!("{}", packages.zip(runtime).await?.display());
            }
            println!("{}", packages.zip_with_frameworks().await?.display());
            println!("{}", packages.zip_with_fastify().await?.display());
            Ok(ExitCode::SUCCESS)
        }
        Command::Run { scenario, options, json } => {
            let report = scenario.run(&options).await?;
            println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
            Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
    }
}

/// For tests of upgrades: the next release.
fn pretended_release() -> Option<model::Release> {
    std::env::var_os(lab::scenarios::NEXT_RELEASE_VARIABLE).map(|_| model::Release::successor())
}
