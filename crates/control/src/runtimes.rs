//! Prepares a built-in runtime when a function first names it, and keeps the function `Pending` meanwhile.
//!
//! This happens only after `make up`, where all nodes share one machine and so one cache of images. `make build`
//! and `make dist` bring every runtime with them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use model::{Account, Runtime, TenantId, Version, VersionState};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::Control;
use crate::caller::Caller;
use crate::lambda::state;

/// How often the catalog is searched while this machine lacks a runtime or a version is waiting, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(30);
/// A transaction in etcd holds a limited number of records.
const MAX_VERSIONS_PER_CHANGE: usize = 32;

/// The state of `$LATEST` when it is given this runtime.
pub fn initial_state(runtime: Runtime) -> VersionState {
    if image::is_available_offline(runtime) { VersionState::Active } else { VersionState::AwaitingRuntime }
}

/// Runs until it is dropped.
pub async fn prepare_in_background(control: Arc<Control>) {
    let mut preparing: HashMap<Runtime, JoinHandle<()>> = HashMap::new();
    loop {
        let catalog = control.mirror.catalog();
        let waiting =
            catalog.accounts.values().flat_map(|account| account.versions()).filter(|it| is_waiting(it));
        let waiting: BTreeSet<_> = waiting.map(|version| (version.tenant, version.runtime)).collect();
        drop(catalog);
        preparing.retain(|_, task| !task.is_finished());
        for &(tenant, runtime) in &waiting {
            if image::is_available_offline(runtime) {
                activate(&control, tenant, runtime).await;
            } else {
                preparing.entry(runtime).or_insert_with(|| tokio::spawn(prepare(runtime)));
            }
        }
        let is_idle = waiting.is_empty() && Runtime::BUILT_IN.into_iter().all(image::is_available_offline);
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
    let is_ready = |version: &Version| is_waiting(version) && version.runtime == runtime;
    let edit = |account: &mut Account| {
        let functions = account.functions.values_mut().filter(|it| it.versions().any(|it| is_ready(it)));
        let versions =
            functions.map(Arc::make_mut).flat_map(|it| it.published.values_mut().chain([&mut it.latest]));
        for version in versions.filter(|it| is_ready(it)).take(MAX_VERSIONS_PER_CHANGE).map(Arc::make_mut) {
            version.state = VersionState::Active;
            version.state = state::initial(version);
        }
        Ok(())
    };
    _ = Caller::for_operator(control, tenant).save(&[], edit).await;
}

fn is_waiting(version: &Version) -> bool {
    version.state == VersionState::AwaitingRuntime
}
