//! The small commands: `list`, `alias`, `rollback`, `limit` and `delete`.

use std::io::{self, IsTerminal};

use anyhow::{Result, bail, ensure};
use clap::Args;
use http::Method;
use indicatif::HumanBytes;
use model::Version;
use serde::Deserialize;
use serde_json::{Value, json};

use super::host_loss::set_retry;
use super::lambda::{self, Alias, Configuration, FUNCTIONS, Target, UrlConfig, all_pages};
use super::url::Url;
use crate::api::{Api, Refusal, plain_name};
use crate::output::{Output, note, say, table};

#[derive(Args)]
pub struct List {
    /// List this function's versions, aliases and URLs
    #[arg(value_parser = plain_name)]
    function: Option<String>,
    #[command(flatten)]
    output: Output,
}

impl List {
    pub async fn run(self) -> Result<()> {
        let api = Api::from_environment()?;
        let Some(name) = self.function else {
            let functions: Vec<Configuration> = all_pages(&api, FUNCTIONS, "Functions").await?;
            return self.output.print(&functions, || match functions.is_empty() {
                true => note!("There are no functions yet; `lanternfish init` starts one."),
                false => print_versions("FUNCTION", functions.iter().map(|it| (&it.function_name, it))),
            });
        };
        let versions: Vec<Configuration> =
            all_pages(&api, &format!("{FUNCTIONS}/{name}/versions"), "Versions").await?;
        let aliases: Vec<Alias> = all_pages(&api, &format!("{FUNCTIONS}/{name}/aliases"), "Aliases").await?;
        let path = format!("/2021-10-31/functions/{name}/urls");
        let urls: Vec<UrlConfig> = all_pages(&api, &path, "FunctionUrlConfigs").await?;
        self.output.print(&json!({ "versions": versions, "aliases": aliases, "urls": urls }), || {
            print_versions("VERSION", versions.iter().map(|it| (&it.version, it)));
            if !aliases.is_empty() {
                say!("");
                table(["ALIAS", "RUNS"], aliases.iter().map(|alias| [alias.name.clone(), alias.route()]));
            }
            for version in &versions {
                version.state_reason.iter().for_each(|reason| note!("Version {}: {reason}", version.version));
            }
            if !urls.is_empty() {
                let target = |arn: &str| arn.split_once(":function:").unwrap_or_default().1.to_owned();
                say!("");
                table(
                    ["TARGET", "URL"],
                    urls.iter().map(|it| [target(&it.function_arn), it.function_url.clone()]),
                );
            }
        })
    }
}

fn print_versions<'a>(heading: &str, rows: impl Iterator<Item = (&'a String, &'a Configuration)>) {
    let row = |(name, version): (&String, &Configuration)| {
        [
            name.clone(),
            version.runtime.clone(),
            format!("{} MB", version.memory_size),
            format!("{} s", version.timeout),
            HumanBytes(version.code_size).to_string(),
            version.snap_start_summary().into(),
            version.last_modified.chars().take("2027-01-01T09:30:00".len()).collect(),
        ]
    };
    table([heading, "RUNTIME", "MEMORY", "TIMEOUT", "CODE", "SNAPSTART", "CHANGED (UTC)"], rows.map(row));
}

#[derive(Args)]
pub struct SetAlias {
    #[arg(value_name = "FUNCTION:ALIAS")]
    target: Target,
    /// A version's number
    version: u32,
    /// Give the version only this share of the alias's invokes
    #[arg(long, value_name = "PERCENT", value_parser = lambda::percent)]
    canary: Option<f64>,
    #[command(flatten)]
    output: Output,
}

impl SetAlias {
    pub async fn run(self) -> Result<()> {
        let Self { target, version, canary, output } = self;
        let api = Api::from_environment()?;
        let (function, name) = (&target.function, target.alias()?);
        let old = Alias::find(&api, function, name).await?;
        let version = Configuration::of(&api, function, &version.to_string()).await?;
        if let Some(old) = &old {
            let (from, to) = (
                Configuration::of(&api, function, &old.function_version).await?.description,
                &version.description,
            );
            if Version::is_more_private(&from, to)
                && Url::of(&api, function, name).require_signatures().await?
            {
                note_restricted("url", &version.version);
            }
            if Version::is_less_idempotent(&from, to) && set_retry(&api, function, false).await? {
                note_restricted("retry_on_host_loss", &version.version);
            }
        }
        let alias = Alias::point(&api, function, name, old, &version.version, canary).await?;
        output.print(&alias, || say!("{target} runs {}.", alias.route()))
    }
}

fn note_restricted(setting: &str, version: &str) {
    match setting {
        "url" => {
            note!("The URL now needs signed requests, as version {version} was not deployed to be public.")
        }
        _ => note!("Turned `{setting}` off, as version {version} was deployed without it."),
    }
}

#[derive(Args)]
pub struct Rollback {
    /// By default, the alias in ./lanternfish.toml
    #[arg(value_name = "FUNCTION:ALIAS")]
    target: Option<Target>,
    #[command(flatten)]
    output: Output,
}

impl Rollback {
    pub async fn run(self) -> Result<()> {
        let target = Target::or_project(self.target)?;
        let path =
            format!("/lanternfish/v1/functions/{}/aliases/{}/rollback", target.function, target.alias()?);
        let answer: Value = match Api::from_environment()?.call(Method::POST, &path, &json!({})).await {
            // Its exit code must not ask for another try.
            Err(error) if Refusal::may_have_changed_something(&error) => bail!(
                "{error}\nAnother rollback could go back one version more. `lanternfish list {}` shows where the alias is, and \
                 `lanternfish alias {target} VERSION` is safe to repeat",
                target.function
            ),
            answer => answer?,
        };
        let alias = Alias::deserialize(&answer)?;
        for setting in answer["Restricted"].as_array().into_iter().flatten().filter_map(Value::as_str) {
            note_restricted(setting, &alias.function_version);
        }
        self.output.print(&alias, || say!("{target} runs {} again.", alias.route()))
    }
}

#[derive(Args)]
pub struct Limit {
    /// Without one, show the account's limit
    #[arg(value_parser = plain_name)]
    function: Option<String>,
    /// Reserve this many concurrent runs, and allow no more. 0 switches the function off
    runs: Option<u32>,
    /// Let the function share the account's unreserved runs again
    #[arg(long, requires = "function", conflicts_with = "runs")]
    remove: bool,
    #[command(flatten)]
    output: Output,
}

impl Limit {
    pub async fn run(self) -> Result<()> {
        const RESERVED: &str = "ReservedConcurrentExecutions";
        let api = Api::from_environment()?;
        let mut reserved = Value::Null;
        if let Some(function) = &self.function {
            let path = |date| format!("/{date}/functions/{function}/concurrency");
            let mut answer: Value = match self.runs {
                Some(runs) => api.call(Method::PUT, &path("2017-10-31"), &json!({ RESERVED: runs })).await?,
                None if self.remove => api.delete(&path("2017-10-31")).await.map(|()| Value::Null)?,
                None => api.get(&path("2019-09-30")).await?,
            };
            reserved = answer[RESERVED].take();
        }
        let settings: Value = api.get("/2016-08-19/account-settings").await?;
        let limits = &settings["AccountLimit"];
        let (total, free) = (&limits["ConcurrentExecutions"], &limits["UnreservedConcurrentExecutions"]);
        self.output.print(&json!({ "reserved": reserved, "account": total, "unreserved": free }), || {
            match (&self.function, reserved.as_u64()) {
                (Some(function), Some(runs)) => {
                    say!("{function} has {runs} concurrent runs of its own, and no more.")
                }
                (Some(function), None) => say!("{function} shares the account's unreserved runs."),
                (None, _) => {}
            }
            say!("The account has {total} concurrent runs, of which {free} are unreserved.");
        })
    }
}

#[derive(Args)]
pub struct Delete {
    /// NAME for the function with all that it has; NAME:ALIAS or NAME:VERSION for only that
    target: Target,
    /// Don't ask first
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    output: Output,
}

impl Delete {
    pub async fn run(self) -> Result<()> {
        let Self { target, yes, output } = self;
        let api = Api::from_environment()?;
        // Lambda deletes a missing alias or version without complaint, which would hide a typing error.
        api.get::<Value>(&format!("{FUNCTIONS}/{target}")).await?;
        if !yes {
            ensure!(io::stdin().is_terminal(), "this can't be undone; add --yes to delete {target}");
            eprint!("Delete {target}? This can't be undone. [y/N] ");
            let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(answer.starts_with(['y', 'Y']), "nothing was deleted");
        }
        let path = match target.qualifier.as_deref().map(model::Qualifier::from) {
            Some(model::Qualifier::Alias(alias)) => {
                format!("{FUNCTIONS}/{}/aliases/{alias}", target.function)
            }
            _ => format!("{FUNCTIONS}/{target}"),
        };
        api.delete(&path).await?;
        output.print(&json!({ "deleted": target.to_string() }), || say!("Deleted {target}."))
    }
}
