//! The runtimes that this worker can start: the built-in ones, and those that an operator has added.
//!
//! An updated runtime is fetched and unpacked while the old one serves. Then new sandboxes get the new image, and old
//! sandboxes end when they are next idle.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use image::AddedImages;
use model::{AddedRuntime, NodeConfig, RUNTIMES_REVISION_GAUGE, Revision, Runtime};
use sandbox::{InstalledRuntime, Machine};
use store::nats::CodeStore;
use tokio::sync::Mutex;
use tokio::task::{spawn_blocking, spawn_local};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Runtimes {
    machine: Machine,
    store: CodeStore,
    images: AddedImages,
    /// Of the newest list of added runtimes that has been seen.
    revision: Cell<Revision>,
    /// Held while a runtime is installed, so that all the starts that need it share one attempt.
    installing: Mutex<()>,
}

impl Runtimes {
    /// Follows the list of added runtimes from now on.
    pub fn open(config: &NodeConfig, machine: Machine, store: CodeStore) -> Result<Rc<Self>> {
        let images = AddedImages::new(config.data_dir.join("runtimes"))?;
        let this =
            Rc::new(Self { machine, store, images, revision: Cell::default(), installing: Mutex::default() });
        spawn_local(this.clone().follow());
        Ok(this)
    }

    /// Waits for a runtime that is not installed yet.
    pub async fn get(self: &Rc<Self>, runtime: Runtime) -> Option<Arc<InstalledRuntime>> {
        if self.machine.runtime(runtime).is_none() {
            // In a task of its own, so that the lock is held to the end even if this start is given up.
            let this = self.clone();
            if let Ok(Err(error)) = spawn_local(async move { this.install_missing(runtime).await }).await {
                tracing::warn!("can't install {runtime}: {error:#}");
            }
        }
        self.machine.runtime(runtime)
    }

    async fn install_missing(&self, runtime: Runtime) -> Result<()> {
        let _installing = self.installing.lock().await;
        if self.machine.runtime(runtime).is_some() {
            return Ok(());
        }
        if !Runtime::BUILT_IN.contains(&runtime) {
            return self.install_added().await;
        }
        let machine = self.machine.clone();
        spawn_blocking(move || machine.install(runtime, image::prepare(runtime)?)).await?
    }

    async fn follow(self: Rc<Self>) {
        // After a restart, the sooner the list is read, the fewer sandboxes get an image that has been replaced.
        while self.store.runtime_list().await.is_err() {
            tokio::time::sleep(FIRST_POLL_INTERVAL).await;
        }
        loop {
            let installing = self.installing.lock().await;
            if let Err(error) = self.install_added().await {
                tracing::warn!("{error:#}");
            }
            drop(installing);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn install_added(&self) -> Result<()> {
        // A store that is out of reach is reported elsewhere, and what is installed goes on serving.
        let Ok(list) = self.store.runtime_list().await else { return Ok(()) };
        if list.runtimes.is_empty() || list.revision < self.revision.get() {
            return Ok(());
        }
        if self.revision.replace(list.revision) == Revision::default() {
            // Only now is it certain that no sandbox uses an older image.
            let (images, current) = (self.images.clone(), list.runtimes.clone());
            spawn_blocking(move || images.keep_only(&current)).await??;
        }
        let mut outcome = Ok(());
        for (runtime, added) in list.runtimes.iter() {
            let installed = self.install(*runtime, added.clone()).await;
            outcome = outcome.and(installed.with_context(|| format!("can't install {runtime}")));
        }
        outcome.map(|()| metrics::gauge!(RUNTIMES_REVISION_GAUGE).set(list.revision.0 as f64))
    }

    async fn install(&self, runtime: Runtime, added: AddedRuntime) -> Result<()> {
        let image = match self.images.find(&added) {
            Some(image) => image,
            None => {
                let (images, archive) = (self.images.clone(), self.store.get(added.archive).await?);
                spawn_blocking(move || images.unpack(&added, &archive)).await??
            }
        };
        if self.machine.runtime(runtime).is_some_and(|installed| installed.image == image) {
            return Ok(());
        }
        let machine = self.machine.clone();
        spawn_blocking(move || machine.install(runtime, image)).await?
    }
}
