//! The runtimes that this worker can start: the built-in ones, and those that an operator has added.
//!
//! An updated runtime is fetched and unpacked while the old one serves. Then new sandboxes get the new image, and old
//! sandboxes end when they are next idle.

use std::cell::{Cell, RefCell};
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use image::AddedImages;
use model::{AddedRuntime, AddedRuntimes, NodeConfig, RUNTIMES_REVISION_GAUGE, Revision, Runtime};
use sandbox::{InstalledRuntime, Machine};
use store::nats::{CodeStore, RuntimeList};
use tokio::sync::{Mutex, OnceCell};
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a restarted worker waits for the store, before it goes by the list that it saved.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Runtimes {
    machine: Machine,
    store: CodeStore,
    images: AddedImages,
    /// The newest list of added runtimes that has been seen, and the file that keeps it for the next start.
    added: RefCell<Arc<AddedRuntimes>>,
    added_file: PathBuf,
    /// Of that list, if it came from the store.
    revision: Cell<Revision>,
    /// Until there is a list, any built-in image may be one that was replaced, so nothing is started.
    has_list: OnceCell<()>,
    /// Held while a runtime is installed, so that all the starts that need it share one attempt.
    installing: Mutex<()>,
}

impl Runtimes {
    /// Follows the list of added runtimes from now on.
    pub fn open(config: &NodeConfig, machine: Machine, store: CodeStore) -> Result<Rc<Self>> {
        let this = Rc::new(Self {
            machine,
            store,
            images: AddedImages::new(config.data_dir.join("runtimes"))?,
            added: RefCell::default(),
            added_file: config.data_dir.join("runtimes.json"),
            revision: Cell::default(),
            has_list: OnceCell::new(),
            installing: Mutex::default(),
        });
        spawn_local(this.clone().follow());
        Ok(this)
    }

    /// Waits for a runtime that is not installed yet.
    pub async fn get(self: &Rc<Self>, runtime: Runtime) -> Option<Arc<InstalledRuntime>> {
        if !self.has_list.initialized() || self.machine.runtime(runtime).is_none() {
            // In a task of its own, so that the lock is held to the end even if this start is given up.
            let this = self.clone();
            if let Ok(Err(error)) = spawn_local(async move { this.install_missing(runtime).await }).await {
                tracing::warn!("can't install {runtime}: {error:#}");
            }
        }
        self.machine.runtime(runtime)
    }

    async fn install_missing(&self, runtime: Runtime) -> Result<()> {
        self.has_list.get_or_init(|| self.read_first_list()).await;
        // A runtime that is ready must not wait while another one is installed.
        if self.machine.runtime(runtime).is_some() {
            return Ok(());
        }
        let _installing = self.installing.lock().await;
        if self.machine.runtime(runtime).is_some() {
            return Ok(());
        }
        if !Runtime::BUILT_IN.contains(&runtime) {
            self.read_list().await;
        }
        let (added, machine) = (self.added.borrow().get(&runtime).cloned(), self.machine.clone());
        match added {
            Some(added) => self.install(runtime, added).await,
            None if !Runtime::BUILT_IN.contains(&runtime) => Ok(()),
            None => spawn_blocking(move || machine.install(runtime, image::prepare(runtime)?)).await?,
        }
    }

    async fn follow(self: Rc<Self>) {
        self.has_list.get_or_init(|| self.read_first_list()).await;
        loop {
            let installing = self.installing.lock().await;
            if let Err(error) = self.install_added().await {
                tracing::warn!("{error:#}");
            }
            drop(installing);
            sleep(POLL_INTERVAL).await;
            self.read_list().await;
        }
    }

    /// Asks most of the store's servers, then the disk, then any server. Without all three there is no code to run either.
    async fn read_first_list(&self) {
        let saved = fs::read(&self.added_file).ok().and_then(|json| serde_json::from_slice(&json).ok());
        loop {
            let next_try = sleep(FIRST_READ_TIMEOUT);
            if let Ok(Ok(list)) = timeout(FIRST_READ_TIMEOUT, self.store.newest_runtime_list()).await {
                self.adopt(list).await;
                break;
            }
            if let Some(saved) = saved {
                self.added.replace(saved);
                break;
            }
            if let Ok(list) = self.store.runtime_list().await {
                self.adopt(list).await;
                break;
            }
            next_try.await;
        }
        let (images, added) = (self.images.clone(), self.added.borrow().clone());
        added.keys().for_each(|runtime| self.machine.uninstall(*runtime));
        // Only now is it certain that no sandbox uses an older image.
        if let Ok(Err(error)) = spawn_blocking(move || images.keep_only(&added)).await {
            tracing::warn!("can't delete replaced images: {error:#}");
        }
    }

    async fn read_list(&self) {
        // A store that is out of reach is reported elsewhere, and what is installed goes on serving.
        if let Ok(list) = self.store.runtime_list().await
            && list.revision > self.revision.get()
        {
            self.adopt(list).await;
        }
    }

    async fn adopt(&self, RuntimeList { revision, runtimes }: RuntimeList) {
        self.revision.set(revision);
        self.added.replace(runtimes.clone());
        let file = self.added_file.clone();
        // A file that a crash has cut short is not valid JSON, and counts as missing.
        let save = move || fs::write(file, serde_json::to_vec(&runtimes)?);
        if let Ok(Err(error)) = spawn_blocking(save).await {
            tracing::warn!("can't save the list of runtimes: {error}");
        }
    }

    async fn install_added(&self) -> Result<()> {
        let (revision, runtimes) = (self.revision.get(), self.added.borrow().clone());
        let mut outcome = Ok(());
        for (runtime, added) in runtimes.iter() {
            let installed = self.install(*runtime, added.clone()).await;
            outcome = outcome.and(installed.with_context(|| format!("can't install {runtime}")));
        }
        outcome.map(|()| metrics::gauge!(RUNTIMES_REVISION_GAUGE).set(revision.0 as f64))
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
