//! Templates, as the worker sees them: a runtime that is initialized once, and of which new sandboxes are forks.
//!
//! ```text
//! init                 the template's pid 1; forwards each clone's intercepted calls to that clone's init
//! ├─ template          the tenant's code; forks into the namespaces that it is sent
//! └─ clone spawner
//!    └─ clone's init   pid 1 of one clone; builds its namespaces, makes its connections
//!       └─ clone       a fork of the template
//! ```

mod family;
mod handshake;
mod priming;
mod working_set;

use std::cell::{Cell, RefCell};
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use family::Family;
pub(crate) use family::{Cgroups, FamilyMember, Membership};
use handshake::Destination;
use model::{LogContent, Version};
use tokio::sync::Semaphore;
pub(crate) use working_set::Recorder;
use working_set::WorkingSet;

use crate::helper::FAILED_CHECK;
use crate::launch::Folders;
use crate::machine::Machine;
use crate::{LogWriter, Monitor, Sandbox, StartError, message};

/// A template forks one clone at a time. Until a clone has moved out, it counts towards the template's limit on pids.
const MAX_CONCURRENT_HANDSHAKES: usize = 16;

/// Makes sandboxes of one function version. It is frozen while it is idle. Dropping it kills it, but not its clones.
pub struct Template(Rc<Inner>);

struct Inner {
    machine: Machine,
    version: Version,
    process: RefCell<Sandbox>,
    family: Arc<Family>,
    warning: Option<String>,
    working_set: Arc<WorkingSet>,
    /// The clone spawner's socket. It never blocks.
    spawner: OwnedFd,
    handshakes: Arc<Semaphore>,
    /// A handshake has failed, so the template can't be trusted with another.
    has_failed: Cell<bool>,
    failed_check: RefCell<Option<String>>,
}

#[derive(Debug, thiserror::Error)]
pub enum TemplateError {
    #[error(transparent)]
    Start(#[from] StartError),
    /// The function may still work in ordinary sandboxes. The reason is a phrase, which tenant code may have written.
    #[error("the function can't be cloned safely: {0}")]
    NotCloneable(String),
}

impl Machine {
    /// With `SnapStart` the template imports the handler. Without, it runs no tenant code, and each clone imports it.
    /// If priming loses the template, a second one is built without it, and `on_init` is called for each. Dropping the
    /// future kills the template.
    pub async fn build_template(
        &self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
        on_init: impl Fn(Monitor),
    ) -> Result<Template, TemplateError> {
        if !version.runtime.supports_snap_start() {
            return Err(TemplateError::NotCloneable(format!("{} has no templates", version.runtime.name())));
        }
        if crate::launch::find_extensions(version, folders).is_some() {
            return Err(TemplateError::NotCloneable("it has an extension or a wrapper script".into()));
        }
        let event = if version.snap_start { priming::read_event(folders.code).await } else { Ok(None) };
        let why_unprimed = match event {
            Ok(Some(event)) => {
                let mut primed = self.init_template(version, folders, log.clone(), true, &on_init).await?;
                match primed.prime(event).await {
                    Ok(()) => return Ok(Template(primed.into())),
                    Err(error) => Some(priming::explain(error)?),
                }
            }
            other => other.err(),
        };
        let mut template = self.init_template(version, folders, log, false, &on_init).await?;
        if let Some(reason) = why_unprimed {
            template.warn(format!("The template is not primed, because {reason}."));
        }
        Ok(Template(template.into()))
    }

    /// Returns at the runtime's first `ready`. If it is to be primed, it has only imported the handler by then.
    async fn init_template(
        &self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
        is_primed: bool,
        on_init: impl FnOnce(Monitor),
    ) -> Result<Inner, TemplateError> {
        let launch = async {
            let (spawner, far_spawner) = message::packet_pair()?;
            rustix::io::ioctl_fionbio(&spawner, true)?;
            let (blank, cgroups) = self.prepare_template(version.tenant, far_spawner).await?;
            let family = Family::new(blank.init(), cgroups, version.memory_mb);
            Ok((blank.launch(version, folders, log, is_primed).await?, family, spawner))
        };
        let (mut process, family, spawner) = launch.await.map_err(StartError::Platform)?;
        on_init(process.monitor().in_family(Some(family.as_template())));
        let warning = process.await_template_init().await?;
        if !version.snap_start {
            process.keep_compile_cache(self.compile_caches(), version, Bytes::new());
        }
        Ok(Inner {
            machine: self.clone(),
            version: version.clone(),
            process: process.into(),
            family,
            warning,
            working_set: WorkingSet::new(version.memory_mb),
            spawner,
            handshakes: Semaphore::new(MAX_CONCURRENT_HANDSHAKES).into(),
            has_failed: false.into(),
            failed_check: None.into(),
        })
    }
}

impl Template {
    /// Returns once the clone is ready for an invoke. Many may be under way, and dropping the future kills that clone.
    /// After [`StartError::Platform`], an ordinary start may still succeed. `on_init` is called before the template
    /// is asked to fork, because from then on the tenant's code decides how long the start takes.
    pub async fn start_clone(
        &self,
        log: LogWriter,
        on_init: impl FnOnce(Monitor),
    ) -> Result<Sandbox, StartError> {
        self.start_with(Vec::new(), log, on_init).await
    }

    /// Starts a clone that no invoke is waiting for. It takes longer, and its first invoke is faster by as much.
    pub async fn prewarm_clone(
        &self,
        log: LogWriter,
        on_init: impl FnOnce(Monitor),
    ) -> Result<Sandbox, StartError> {
        self.start_with(self.0.working_set.to_bytes(), log, on_init).await
    }

    async fn start_with(
        &self,
        pages_to_prefetch: Vec<u8>,
        log: LogWriter,
        on_init: impl FnOnce(Monitor),
    ) -> Result<Sandbox, StartError> {
        let began = crate::now();
        let family = self.0.family.clone();
        let destination = self.0.machine.build_cgroups(move || Destination::create(&family)).await?;
        on_init(Monitor::new(destination.cgroup.clone()).in_family(Some(self.0.family.as_clone())));
        let permit = self.0.handshakes.clone().acquire_owned().await.expect("it is never closed");
        if !self.is_usable() {
            return Err(anyhow!("the template has ended").into());
        }
        let inner = self.0.clone();
        let handshake = tokio::task::spawn_local(async move {
            inner.process.borrow().ward().wake();
            let checked = handshake::make_clone(&inner.family, &inner.spawner, destination).await;
            if let Err(error) = &checked {
                inner.retire(error);
            }
            drop(permit);
            if inner.handshakes.available_permits() == MAX_CONCURRENT_HANDSHAKES {
                inner.process.borrow().ward().rest();
            }
            checked
        });
        let clone = handshake.await.context("the worker is stopping")??;

        let version = &self.0.version;
        let account = self.0.machine.accounts().open(version, clone.cgroup.clone());
        // If the write fails the clone is dead, and the read will tell how it died.
        let _ =
            message::send(&clone.channel, &(log.stream().to_string(), pages_to_prefetch, account.key), &[]);
        let ward = self.0.machine.warden().admit(clone.cgroup, version.memory_mb, false);
        let mut sandbox = Sandbox::new(version, clone.init, clone.channel, clone.output, log, ward, account)?;
        sandbox.set_membership(clone.membership);
        // Only a clone that imports the handler itself has a use for the cache.
        let caches = self.0.machine.compile_caches();
        let compile_cache = caches.get(version).filter(|_| !version.snap_start);
        let uses_cache = compile_cache.is_some();
        let offered = sandbox.await_init(compile_cache).await.map_err(StartError::Init)?;
        if uses_cache {
            self.0.process.borrow_mut().keep_compile_cache(caches, version, offered.unwrap_or_default());
        }
        if version.snap_start {
            sandbox.set_restore_duration(crate::now() - began);
            sandbox.set_recorder(self.0.working_set.recorder(clone.pidfd));
        }
        Ok(sandbox)
    }

    /// False once it has died, or has failed to make a clone.
    pub fn is_usable(&self) -> bool {
        !self.0.has_failed.get() && self.0.process.borrow_mut().is_usable()
    }

    /// Names the code that drew random values during init, and says what went wrong with priming. It is in the
    /// function's log too.
    pub fn warning(&self) -> Option<String> {
        self.0.warning.clone()
    }

    /// Why it can't be cloned safely, if one of its clones has failed a check. A new template would do no better.
    pub fn not_cloneable_reason(&self) -> Option<String> {
        self.0.failed_check.borrow().clone()
    }

    /// Its memory includes the pages that clones share with it, and which they keep in use after it has been dropped.
    pub fn monitor(&self) -> Monitor {
        self.0.process.borrow().monitor().in_family(Some(self.0.family.as_template()))
    }
}

impl Inner {
    async fn prime(&mut self, event: Bytes) -> Result<(), TemplateError> {
        let warning = priming::prime(self.process.get_mut(), event).await?;
        self.warning = self.process.get_mut().await_template_init().await?;
        if self.warning.is_some() {
            self.warn("Priming counts as init. A value that the handler does not keep is harmless.".into());
        }
        warning.into_iter().for_each(|warning| self.warn(warning));
        Ok(())
    }

    fn warn(&mut self, text: String) {
        self.process.get_mut().log_writer().write(LogContent::notice(&text));
        self.warning = Some(self.warning.take().map_or(text.clone(), |earlier| format!("{earlier} {text}")));
    }

    fn retire(&self, error: &anyhow::Error) {
        self.has_failed.set(true);
        self.family.kill_template();
        if error.to_string().starts_with(FAILED_CHECK) {
            self.failed_check.borrow_mut().get_or_insert_with(|| error.to_string());
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.family.kill_template();
    }
}
