//! Longer runs than the tests make, and the replay of a seed.

use clap::Parser;
use proof::simulation;
use std::process::ExitCode;

/// Simulates and model-checks the lease protocol.
#[derive(Parser)]
enum Command {
    /// Run seeds on every core until one breaks a promise
    Simulate {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
    /// Run one seed, and print all that happens
    Replay { seed: u64 },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Simulate { from, seeds } => simulation::sweep(from..from.saturating_add(seeds)),
        Command::Replay { seed } => {
            simulation::simulate(seed, true).map_err(|violation| violation.to_string())
        }
    };
    match outcome {
        Ok(tally) => {
            println!("No promise was broken. {tally:?}");
            ExitCode::SUCCESS
        }
        Err(failure) => {
            println!("{failure}");
            ExitCode::FAILURE
        }
    }
}
