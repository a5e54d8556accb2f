//! `lanternfish deploy`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use clap::Args;
use http::{Method, Request, Uri};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use model::Version;
use serde_json::json;

use super::host_loss::{set_retry, turn_retry_on};
use super::lambda::{self, Alias, Configuration, FUNCTIONS, ROLE, if_found};
use super::pack;
use super::project::{Access, PROJECT_FILE, Project};
use super::trial::{self, Trial};
use super::triggers;
use super::url::{self, Url};
use super::variables::{self, Wanted};
use crate::api::{Api, Refusal, plain_name};
use crate::output::{Output, note, say};

/// Longer than any init may take. After this the deploy fails, and the alias stays.
const TEMPLATE_TIMEOUT: Duration = Duration::from_secs(20 * 60);
const TEMPLATE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PULL_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DESCRIPTION_CHARS: usize = 256;

#[derive(Args)]
pub struct Deploy {
    /// Holds lanternfish.toml
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// Move this alias, not the one in lanternfish.toml
    #[arg(long, value_parser = plain_name)]
    alias: Option<String>,
    /// Give the new version only this share of the alias's invokes
    #[arg(long, value_name = "PERCENT", value_parser = lambda::percent)]
    canary: Option<f64>,
    /// Remove an environment variable. The alias otherwise keeps those that lanternfish.toml does not list
    #[arg(long, value_name = "NAME")]
    unset: Vec<String>,
    #[command(flatten)]
    output: Output,
}

impl Deploy {
    pub async fn run(self) -> Result<()> {
        let project = Project::read(&self.folder)?;
        if let Some(name) = self.unset.iter().find(|name| project.environment.contains_key(*name)) {
            bail!("{PROJECT_FILE} sets {name}; remove it there too");
        }
        let mut api = Api::from_environment()?;
        let (name, alias) = (&project.name, self.alias.as_ref().unwrap_or(&project.alias));
        let progress = ProgressBar::new_spinner()
            .with_style(ProgressStyle::with_template("{spinner} {msg} ({elapsed})")?)
            .with_finish(ProgressFinish::AndClear);
        progress.enable_steady_tick(Duration::from_millis(100));
        api.progress = Some(progress.clone());

        let alias_at_start = Alias::find(&api, name, alias).await?;
        ensure!(
            alias_at_start.as_ref().is_none_or(|it| it.function_version != "$LATEST"),
            "{name}:{alias} points at $LATEST, so an upload would go live untried, with nothing to roll back to. Pin it first: \
             `aws lambda publish-version --function-name {name}`, and then `lanternfish alias {name}:{alias} VERSION`"
        );
        if project.url == Some(Access::Signed) {
            url::check_latest_is_not_public(&api, name).await?;
        }
        triggers::check(&api, &project, alias).await?;
        let zip =
            if project.image.is_some() { Vec::new() } else { pack::pack(&self.folder, &project, &progress)? };
        progress.set_message(match &project.image {
            Some(image) => format!("Pulling {image}"),
            None => format!("Uploading {}", HumanBytes(zip.len() as u64)),
        });
        let address = Url::of(&api, name, alias);
        let opens_url = alias_at_start.is_some()
            && project.url == Some(Access::Public)
            && address.is_tighter_than(Access::Public).await?;
        let wanted = Wanted { alias, set: &project.environment, unset: &self.unset };
        let latest = upload(&api, &project, wanted, &zip, opens_url).await?;
        let latest = wait_for_pull(&api, latest).await?;
        let size = HumanBytes(latest.code_size);
        let names =
            latest.environment.variables.keys().map(String::as_str).filter(|it| *it != variables::CHOICES);
        let kept: Vec<_> = names.filter(|name| !project.environment.contains_key(*name)).collect();
        if !kept.is_empty() {
            let names = kept.join(", ");
            progress.suspend(|| {
                note!(
                    "Kept variables that {PROJECT_FILE} does not list: {names}. `--unset NAME` removes one."
                );
            });
        }
        progress.set_message("Publishing");
        let expected = json!({ "RevisionId": latest.revision_id });
        let published: Configuration =
            api.call(Method::POST, &format!("{FUNCTIONS}/{name}/versions"), &expected).await?;
        let published = wait_while_pending(&api, published, &progress).await?;
        if let Some(reason) = &published.state_reason {
            progress.suspend(|| note!("Version {}: {reason}", published.version));
        }
        ensure!(
            published.state != "Failed",
            "{name}:{alias} was not moved. `lanternfish invoke {name}:{} --logs` runs the init again, and shows its output",
            published.version
        );
        let how_to_move = format!(
            "`lanternfish alias {name}:{alias} {}` moves it. Then deploy again, to apply the file's URL and schedule",
            published.version
        );
        let is_live = alias_at_start.as_ref().is_some_and(|it| it.function_version == published.version);
        // No state of a template shows that a sandbox starts: it may have given way before the init, or its clones may fail.
        let trial = match published.state.as_str() {
            "Pending" => Trial::Unknown("it is still pending"),
            _ if is_live => Trial::Started,
            _ => {
                progress.set_message("Starting it");
                trial::run(&api, &published).await?
            }
        };
        match trial {
            Trial::Started => {}
            Trial::Failed(log) => {
                bail!("{name}:{alias} was not moved, as version {} does not start:\n{log}", published.version)
            }
            Trial::Unknown(reason) => {
                bail!(
                    "{name}:{alias} was not moved, as the new version is not known to start: {reason}. \
                     The command's earlier changes stand, and {how_to_move}"
                )
            }
        }
        ensure!(
            Alias::find(&api, name, alias).await? == alias_at_start,
            "{name}:{alias} was changed during this deploy, and was left as it is. {how_to_move}"
        );
        let closed_url = match project.url {
            None => address.close().await?,
            Some(Access::Signed) => address.require_signatures().await.map(|_| None)?,
            Some(Access::Public) => None,
        };
        if let Some(url) = &closed_url {
            progress.suspend(|| note!("Closed {url}, as {PROJECT_FILE} has no `url`."));
        }
        progress.finish_and_clear();
        // Second runs stop before the alias moves and start after it, as only one side may be idempotent.
        if !project.retry_on_host_loss && set_retry(&api, name, false).await? {
            note!("Turned `retry_on_host_loss` off, as {PROJECT_FILE} does not set it.");
        }
        let moved = Alias::point(&api, name, alias, alias_at_start, &published.version, self.canary).await;
        let moved = moved.map_err(|error| {
            error.context(format!("{name}:{alias} may not have moved, which `lanternfish list {name}` shows"))
        })?;
        let url = finish(&api, &project, &moved).await.with_context(|| {
            format!(
                "{name}:{alias} was moved, and runs {}, but the deploy is unfinished; run it again",
                moved.route()
            )
        })?;

        let version = &published.version;
        // A deploy neither waits for a template nor needs one.
        let template = api
            .get::<serde_json::Value>(&format!("/lanternfish/v1/functions/{name}:{version}/template"))
            .await;
        let template = template.unwrap_or_default();
        let summary = json!({
            "function": name,
            "version": version,
            "alias": alias,
            "zip_bytes": zip.len(),
            "url": url,
            "closed_url": closed_url,
            "kept_variables": kept,
            "snap_start": published.snap_start_summary(),
            "state_reason": published.state_reason,
            "template": template,
        });
        self.output.print(&summary, || {
            let snap_start = match published.snap_start_summary() {
                "off" => String::new(),
                state => format!(", SnapStart {state}"),
            };
            say!("Deployed version {version} ({size}{snap_start}). {name}:{alias} runs {}.", moved.route());
            template["summary"]
                .as_str()
                .filter(|_| published.snap_start_summary() != "on")
                .inspect(|summary| say!("{summary}"));
            url.inspect(|url| say!("{url}"));
        })
    }
}

/// The steps that follow the alias's move. Returns its URL.
async fn finish(api: &Api, project: &Project, moved: &Alias) -> Result<Option<String>> {
    if project.retry_on_host_loss {
        turn_retry_on(api, &project.name).await?;
    }
    triggers::declare(api, project, &moved.name).await?;
    let Some(access) = project.url else { return Ok(None) };
    let address = Url::of(api, &project.name, &moved.name);
    if !moved.additional_weights.is_empty() && address.is_tighter_than(access).await? {
        let old = &moved.function_version;
        note!(
            "The URL was not opened, as it would serve version {old} too. A deploy without --canary opens it."
        );
        return Ok(None);
    }
    address.open(moved, access, project.streaming).await
}

/// Makes `$LATEST` what the project says. Each step names the revision that the last one left, so two
/// deploys at once can't publish one's code with the other's settings.
async fn upload(
    api: &Api,
    project: &Project,
    wanted: Wanted<'_>,
    zip: &[u8],
    opens_url: bool,
) -> Result<Configuration> {
    let function = format!("{FUNCTIONS}/{}", project.name);
    let mut settings = json!({
        "Description": describe(project, "", false),
        "Role": project.role.as_deref().unwrap_or(ROLE),
        "Timeout": project.timeout_s,
        "MemorySize": project.memory_mb,
        "Layers": project.layers,
        "SnapStart": { "ApplyOn": if project.snap_start { "PublishedVersions" } else { "None" } },
    });
    let (package_type, mut code) = if let Some(image) = &project.image {
        settings["ImageConfig"] = json!({ "Command": project.command });
        ("Image", json!({ "ImageUri": image }))
    } else {
        settings["Runtime"] = json!(project.runtime);
        settings["Handler"] = json!(project.handler);
        ("Zip", json!({ "ZipFile": BASE64_STANDARD.encode(zip) }))
    };
    let Some(old) = if_found::<Configuration>(api.get(&format!("{function}/configuration")).await)? else {
        settings["Environment"] =
            json!({ "Variables": wanted.merge(Default::default(), Default::default())? });
        settings["FunctionName"] = json!(project.name);
        settings["PackageType"] = json!(package_type);
        settings["Code"] = code;
        return api.call(Method::POST, FUNCTIONS, &settings).await.map_err(variables::explain);
    };
    let variables =
        wanted.merge(old.environment.variables, variables::by_alias(api, &project.name).await?)?;
    settings["Environment"] = json!({ "Variables": variables });
    settings["Description"] = json!(describe(project, &old.description, opens_url));
    settings["RevisionId"] = json!(old.revision_id);
    let configured: Configuration = api
        .call(Method::PUT, &format!("{function}/configuration"), &settings)
        .await
        .map_err(variables::explain)?;
    if project.role.is_none() && old.role != configured.role {
        let say = || note!("The new version lacks the role {}, as {PROJECT_FILE} has no `role`.", old.role);
        api.progress.as_ref().map_or_else(say, |progress| progress.suspend(say));
    }
    // An upload would give the code this key's limits.
    if configured.code_sha256 == BASE64_STANDARD.encode(package::hash(zip).0)
        && !has_lost_code(api, &function).await?
    {
        return Ok(configured);
    }
    code["RevisionId"] = json!(configured.revision_id);
    api.call(Method::PUT, &format!("{function}/code"), &code).await
}

/// Whether the cluster can't read a function's zip, which uploading it again mends.
async fn has_lost_code(api: &Api, function: &str) -> Result<bool> {
    let described: serde_json::Value = api.get(function).await?;
    let Some(link) = described["Code"]["Location"].as_str() else { return Ok(false) };
    let download = api.send(Request::get(link.parse::<Uri>()?.path()).body(Bytes::new())?).await;
    // On a slow link it may time out, which says nothing of the zip.
    Ok(download.is_err_and(|error| error.is::<Refusal>()))
}

/// The cluster gives up a pull that takes too long.
async fn wait_for_pull(api: &Api, updated: Configuration) -> Result<Configuration> {
    let (revision_id, mut latest) = (updated.revision_id.clone(), updated);
    while latest.last_update_status == "InProgress" {
        tokio::time::sleep(PULL_POLL_INTERVAL).await;
        latest = Configuration::of(api, &latest.function_name, "$LATEST").await?;
    }
    ensure!(latest.revision_id == revision_id, "{} was changed during this deploy", latest.function_name);
    ensure!(latest.last_update_status != "Failed", "{}", latest.last_update_status_reason);
    Ok(latest)
}

/// Returns the version as it is when it is no longer pending, or when the time is up.
async fn wait_while_pending(
    api: &Api,
    mut version: Configuration,
    progress: &ProgressBar,
) -> Result<Configuration> {
    let path = format!("{FUNCTIONS}/{}:{}/configuration", version.function_name, version.version);
    let deadline = Instant::now() + TEMPLATE_TIMEOUT;
    // A version that was published before may have another state by now, so it is read at least once.
    while version.snap_start_summary() != "off" || version.state == "Pending" {
        version = api.get(&path).await?;
        if version.state != "Pending" || Instant::now() >= deadline {
            break;
        }
        progress.set_message(version.state_reason.clone().unwrap_or_default());
        tokio::time::sleep(TEMPLATE_POLL_INTERVAL).await;
    }
    Ok(version)
}

/// Keeps what the tenant has written in the description, and marks what the code is deployed for.
fn describe(project: &Project, old: &str, opens_url: bool) -> String {
    let is_public = project.url == Some(Access::Public);
    // A function that has always been public needs no mark, and a rollback to a version without one then closes nothing.
    let was_private =
        opens_url || [Version::PRIVATE_MARK, Version::PUBLIC_MARK].iter().any(|mark| old.contains(mark));
    let marks = [
        (Version::PRIVATE_MARK, !is_public),
        (Version::PUBLIC_MARK, is_public && was_private),
        (Version::IDEMPOTENT_MARK, project.retry_on_host_loss),
    ];
    let own = marks.iter().fold(old.to_owned(), |text, (mark, _)| text.replace(mark, ""));
    let wanted: String =
        marks.iter().filter(|(_, applies)| *applies).map(|(mark, _)| format!(" {mark}")).collect();
    let own: String = own.trim().chars().take(MAX_DESCRIPTION_CHARS - wanted.len()).collect();
    (own + &wanted).trim().into()
}
