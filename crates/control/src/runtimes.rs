//! The runtimes that functions may name.
//!
//! A built-in runtime that this machine lacks is prepared when a function first names it, and the function is
//! `Pending` meanwhile. This happens only after `make up`, where all nodes share one machine and so one cache of images. `make build`
//! and `make dist` bring every runtime with them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytecode::Python;
use catalog::versions::Batch;
use model::{Account, AddedRuntimes, Runtime, TenantId, Version, VersionState};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::Control;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::lambda::state;

/// How often the catalog is searched while this machine lacks a runtime or a version is waiting, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(30);

/// The runtime of this name, and the state of `$LATEST` when it is given that runtime.
pub async fn choose(control: &Control, name: &str) -> Result<(Runtime, VersionState)> {
    let added = control.catalog().await?.runtimes.clone();
    let known: BTreeSet<_> = image::built_in().into_iter().chain(added.keys().copied()).collect();
    let Some(&runtime) = known.iter().find(|runtime| runtime.name() == name) else {
        let known = known.iter().map(Runtime::name).collect::<Vec<_>>().join(", ");
        return Err(Error::invalid(format!(
            "The runtime {name} is not supported. Use one of {known}. An operator can add another from an OCI image, \
             with `lanternfish runtime add`."
        )));
    };
    let state = if is_ready(&added, runtime) { VersionState::Active } else { VersionState::AwaitingRuntime };
    Ok((runtime, state))
}

/// For compiling bytecode, which is the same for all releases of one version of Python.
pub async fn python(control: &Control, runtime: Runtime) -> anyhow::Result<Python> {
    if image::is_available_offline(runtime) {
        return Ok(Python {
            runtime,
            image: spawn_blocking(move || image::prepare(runtime)).await??,
            is_added: false,
        });
    }
    let all_added = control.mirror.catalog().runtimes.clone();
    let added = all_added
        .get(&runtime)
        .map(|added| added.archive)
        .with_context(|| format!("{runtime} is not here yet"))?;
    if let Some(image) = control.added_images.find(added.hash) {
        return Ok(Python { runtime, image, is_added: true });
    }
    let (images, archive) = (control.added_images.clone(), control.code.get(added).await?);
    let kept: Vec<_> = all_added.values().map(|added| added.archive.hash).collect();
    let unpack = move || images.keep_only(&kept).and_then(|()| images.unpack(added.hash, &archive));
    Ok(Python { runtime, image: spawn_blocking(unpack).await??, is_added: true })
}

fn is_ready(added: &AddedRuntimes, runtime: Runtime) -> bool {
    added.contains_key(&runtime) || image::is_available_offline(runtime)
}

/// Runs until it is dropped.
pub async fn prepare_in_background(control: Arc<Control>) {
    let mut preparing: HashMap<Runtime, JoinHandle<()>> = HashMap::new();
    let mut tenants = catalog::FlaggedTenants::new(|account| account.versions().any(|it| is_waiting(it)));
    loop {
        let catalog = control.mirror.catalog();
        let accounts = tenants.in_catalog(&catalog).iter().map(|tenant| &catalog.accounts[tenant]);
        let waiting = accounts.flat_map(|account| account.versions()).filter(|it| is_waiting(it));
        let waiting: BTreeSet<_> = waiting.map(|version| (version.tenant, version.runtime)).collect();
        let added = catalog.runtimes.clone();
        drop(catalog);
        preparing.retain(|_, task| !task.is_finished());
        for &(tenant, runtime) in &waiting {
            if is_ready(&added, runtime) {
                activate(&control, tenant, runtime).await;
            } else {
                preparing.entry(runtime).or_insert_with(|| tokio::spawn(prepare(runtime)));
            }
        }
        let is_idle = waiting.is_empty() && image::built_in().into_iter().all(image::is_available_offline);
        sleep(if is_idle { IDLE_INTERVAL } else { BUSY_INTERVAL }).await;
    }
}

async fn prepare(runtime: Runtime) {
    if let Ok(Err(error)) = spawn_blocking(move || image::prepare(runtime)).await {
        tracing::warn!("{error:#}");
        sleep(RETRY_DELAY).await;
    }
}

/// A failure is logged where it happens, and the next round tries again.
async fn activate(control: &Arc<Control>, tenant: TenantId, runtime: Runtime) {
    let is_due = |version: &Version| is_waiting(version) && version.runtime == runtime;
    let edit = |account: &mut Account| {
        let (before, mut batch) = (account.clone(), Batch::default());
        let fits = |it: &&mut Arc<Version>| batch.admits(&before.functions[&*it.function_name], it);
        let functions = account.functions.values_mut().filter(|it| it.versions().any(|it| is_due(it)));
        let versions =
            functions.map(Arc::make_mut).flat_map(|it| it.published.values_mut().chain([&mut it.latest]));
        for version in versions.filter(|it| is_due(it)).filter(fits).map(Arc::make_mut) {
            version.state = VersionState::Active;
            version.state = state::initial(version);
        }
        Ok(())
    };
    _ = Caller::for_operator(control, tenant).save(&[], edit).await;
}

fn is_waiting(version: &Version) -> bool {
    version.state == VersionState::AwaitingRuntime && version.container.is_none()
}
