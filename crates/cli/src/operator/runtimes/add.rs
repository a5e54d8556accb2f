//! `lanternfish runtime add`. Like a backup, it calls the stores directly, because an image is too large for a front-end.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blobs::CodeStore;
use catalog::{Change, Mirror};
use clap::Args;
use model::{
    AddedRuntime, AddedRuntimes, MAX_IMAGE_BYTES, Node, NodeConfig, RUNTIMES_REVISION_GAUGE, Revision, Role,
    Runtime,
};
use sandbox::InstalledRuntime;

use super::source;
use crate::fan_out::{self, ask_all};
use crate::folder::Folder;
use crate::output::{note, say};
use crate::plan::Plan;

const INSTALL_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A worker that is silent for this long is not waited for.
const MAX_SILENCE: Duration = Duration::from_secs(3);
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Add {
    /// The name that functions give as their Runtime, such as python3.12
    runtime: Runtime,
    /// REGISTRY/NAME:TAG or REGISTRY/NAME@DIGEST, after http:// if the registry has no TLS; or the folder of an OCI layout
    image: String,
    /// For a private registry
    #[arg(long, value_name = "USER:PASSWORD", env = "LANTERNFISH_REGISTRY_LOGIN", hide_env_values = true)]
    login: Option<String>,
    #[command(flatten)]
    folder: Folder,
}

impl Add {
    pub async fn run(self) -> Result<()> {
        let Self { runtime, image, login, folder: Folder { dir } } = self;
        let scratch = tempfile::tempdir()?;
        let config = Plan::read(&dir)?.act_as_control(&dir, scratch.path())?;
        let store = CodeStore::connect(&config)?;

        let pulled = tokio::task::spawn_blocking({
            let image = image.clone();
            move || source::pull(&image, login)
        });
        let pulled = pulled.await?.with_context(|| format!("pulling {image}"))?;
        note!("Unpacking");
        // A worker will do the same, so an image that passes can be installed.
        let check = move |image| InstalledRuntime::new(runtime, image, tempfile::tempdir()?.path()).map(drop);
        let archive = tokio::task::spawn_blocking(move || image::flatten(pulled.layers, check)).await?;
        let archive = archive.with_context(|| format!("{image} can't serve as {runtime}"))?;
        ensure!(archive.len() as u64 <= MAX_IMAGE_BYTES, "the image has more than 1 GiB, compressed");

        note!("Storing {} MB", archive.len() >> 20);
        let code = blobs::encrypted::describe(&archive, []);
        store.put(code, archive.into()).await?;
        let source = format!("{}@{}", image.split('@').next().unwrap_or_default(), pulled.digest);
        let added = AddedRuntime { source: source.clone(), archive: code };

        // The old image serves until the workers have the new one, so that no start has to wait for it.
        let mirror = Mirror::start(&config).await?;
        let staged = record(&config, &mirror, |_, staged| _ = staged.insert(runtime, added.clone())).await?;
        note!("Waiting for the workers");
        wait_for_workers(&config, staged).await?;
        let switch = |runtimes: &mut AddedRuntimes, staged: &mut AddedRuntimes| {
            staged.remove(&runtime);
            runtimes.insert(runtime, added);
        };
        let switched = record(&config, &mirror, switch).await?;
        control::confirm_everywhere(&config, switched)
            .await
            .context("the change is saved, but invokes may still get the old image")?;
        say!("{runtime} is now {source}.");
        Ok(())
    }
}

/// Edits the runtimes that are in use, and those that are staged.
async fn record(
    config: &NodeConfig,
    mirror: &Mirror,
    edit: impl FnOnce(&mut AddedRuntimes, &mut AddedRuntimes),
) -> Result<Revision> {
    let (etcd, catalog) = (mirror.writer(config).await?, mirror.catch_up().await?);
    anyhow::ensure!(!catalog.is_being_restored, "a restore of this cluster has not finished");
    let (mut runtimes, mut staged) = ((*catalog.runtimes).clone(), (*catalog.staged_runtimes).clone());
    edit(&mut runtimes, &mut staged);
    let mut change = Change::operator(catalog.revision);
    change.set_runtimes(&runtimes);
    change.set_staged_runtimes(&staged);
    change.require_no_restore_since(catalog.revision);
    etcd.commit(change).await?.context("another operator's change came first; try again")
}

/// A worker that does not answer will install the runtime when it is back.
async fn wait_for_workers(config: &NodeConfig, revision: Revision) -> Result<()> {
    let http = fan_out::client(crate::http_client::plain_http().timeout(METRICS_TIMEOUT))?;
    let is_behind = async |node: &Node| -> reqwest::Result<bool> {
        let metrics = http.get(format!("http://{}/metrics", node.metrics)).send().await?.text().await?;
        let gauge = metrics.lines().find(|line| line.starts_with(RUNTIMES_REVISION_GAUGE));
        let installed = gauge.and_then(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        Ok(installed.is_none_or(|installed| installed < revision.0 as f64))
    };
    let deadline = Instant::now() + INSTALL_TIMEOUT;
    let mut waiting: Vec<_> =
        config.topology.with_role(Role::Worker).map(|worker| (worker, Instant::now())).collect();
    while let Some((first, _)) = waiting.first() {
        ensure!(
            Instant::now() < deadline,
            "{} has not installed the image, so the runtime is unchanged; see its log",
            first.name
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut answers = ask_all(waiting.iter().map(|(worker, _)| is_behind(worker))).await.into_iter();
        waiting.retain_mut(|(worker, heard_at)| match answers.next() {
            Some(Ok(is_behind)) => {
                *heard_at = Instant::now();
                is_behind
            }
            _ if heard_at.elapsed() < MAX_SILENCE => true,
            _ => {
                note!("{} does not answer, and will install it when it is back", worker.name);
                false
            }
        });
    }
    Ok(())
}
