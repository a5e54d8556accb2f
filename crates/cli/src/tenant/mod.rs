//! What a tenant asks of a cluster, with the key in its environment.

mod deploy;
mod events;
mod history;
mod host_loss;
mod ignore_rules;
mod init;
mod invoke;
mod java;
mod lambda;
mod logs;
mod manage;
mod native;
mod node_modules;
mod npm;
mod npm_lock;
mod pack;
mod project;
mod python;
mod sources;
mod trial;
mod triggers;
mod typescript;
mod url;
mod variables;
mod zip;

use anyhow::Result;
use clap::Subcommand;

pub use self::events::Events;
pub use self::history::{Gaps, History};
pub use self::lambda::{FUNCTIONS, ROLE};
pub use self::logs::{Logs, unix_ms};

#[derive(Subcommand)]
pub enum FunctionCommand {
    /// Start a function in a folder
    #[command(after_help = "Example:\n  lanternfish init node checkout")]
    Init(init::Init),
    /// Pack a folder with its dependencies, publish it as a version, and move an alias to it
    #[command(after_help = "Example:\n  lanternfish deploy --canary 10")]
    Deploy(deploy::Deploy),
    /// Run a function and print its result
    #[command(after_help = "Example:\n  lanternfish invoke checkout:live --data '{\"seats\": 2}' --logs")]
    Invoke(invoke::Invoke),
    /// List the functions, or one's versions, aliases and URLs
    #[command(after_help = "Example:\n  lanternfish list checkout")]
    List(manage::List),
    /// Point an alias at a version
    #[command(after_help = "Example:\n  lanternfish alias checkout:live 7 --canary 10")]
    Alias(manage::SetAlias),
    /// End an alias's canary, or else point it back at the version that it had before
    #[command(after_help = "Example:\n  lanternfish rollback checkout:live")]
    Rollback(manage::Rollback),
    /// Show or set how many runs a function may have at once
    #[command(after_help = "Example:\n  lanternfish limit checkout 20000")]
    Limit(manage::Limit),
    /// List the schedules, queues and bookings, with their last and next runs
    #[command(after_help = "Example:\n  lanternfish triggers nightly-report")]
    Triggers(triggers::Triggers),
    /// Delete a function, an alias or a version
    #[command(after_help = "Example:\n  lanternfish delete checkout:3 --yes")]
    Delete(manage::Delete),
}

impl FunctionCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Init(init) => init.run(),
            Self::Deploy(deploy) => deploy.run().await,
            Self::Invoke(invoke) => invoke.run().await,
            Self::List(list) => list.run().await,
            Self::Alias(alias) => alias.run().await,
            Self::Rollback(rollback) => rollback.run().await,
            Self::Limit(limit) => limit.run().await,
            Self::Triggers(triggers) => triggers.run().await,
            Self::Delete(delete) => delete.run().await,
        }
    }
}
