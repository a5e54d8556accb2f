//! The runtimes that this worker can start.

use std::sync::Arc;

use model::Runtime;
use sandbox::{InstalledRuntime, Machine};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

pub struct Runtimes {
    machine: Machine,
    /// Held while a runtime is installed, so that all the starts that need it share one attempt.
    installing: Mutex<()>,
}

impl Runtimes {
    pub fn new(machine: Machine) -> Self {
        Self { machine, installing: Mutex::default() }
    }

    /// Prepares a built-in runtime that this machine lacked when the worker started.
    pub async fn get(&self, runtime: Runtime) -> Option<Arc<InstalledRuntime>> {
        if let Some(installed) = self.machine.runtime(runtime) {
            return Some(installed);
        }
        let _installing = self.installing.lock().await;
        let machine = self.machine.clone();
        if machine.runtime(runtime).is_none()
            && let Ok(Err(error)) =
                spawn_blocking(move || machine.install(runtime, image::prepare(runtime)?)).await
        {
            tracing::warn!("can't install {runtime}: {error:#}");
        }
        self.machine.runtime(runtime)
    }
}
