//! Longer runs than the tests make, and the replay of a seed.

use std::process::ExitCode;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use proof::checking::{SCOPES, check};
use proof::simulation::{simulate, sweep};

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
    /// Visit every state of each small scope, or of the one named
    Check {
        #[arg(value_parser = PossibleValuesParser::new(SCOPES.iter().map(|(name, _)| name)))]
        scope: Option<String>,
        /// How many of a scope's moves one history may hold, beyond what the tests allow
        #[arg(long, default_value_t = 1)]
        deeper: usize,
    },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Simulate { from, seeds } => {
            sweep(from..from.saturating_add(seeds)).map(|tally| println!("{tally:?}"))
        }
        Command::Replay { seed } => simulate(seed, true).map(drop).map_err(|violation| violation.to_string()),
        Command::Check { scope: wanted, deeper } => {
            let mut scopes =
                SCOPES.iter().filter(|(name, _)| wanted.as_ref().is_none_or(|wanted| wanted == name));
            scopes.try_for_each(|(name, scope)| {
                check(scope().deeper(deeper)).map(|states| println!("{name}: {states} states"))
            })
        }
    };
    println!("{}", outcome.as_ref().map_or_else(String::as_str, |()| "No promise was broken."));
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[test]
fn a_misspelt_scope_is_no_pass() {
    let is_taken = |scope| Command::try_parse_from(["lanternfish-proof", "check", scope]).is_ok();
    assert!(is_taken("takeover") && !is_taken("take-over"));
}
