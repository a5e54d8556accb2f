//! Templates, as the worker sees them: a runtime that is initialized once, and of which new sandboxes are forks.
//!
//! ```text
//! init                 the template's pid 1; forwards each clone's intercepted calls to that clone's init
//! ├─ template          the tenant's code; forks into the namespaces that it is sent
//! └─ clone spawner
//!    └─ clone's init   pid 1 of one clone; builds its namespaces, makes its connections
//!       └─ clone       a fork of the template
//! ```
//!
//! Moving a lone clone into its cgroup waits 15 to 50 ms for the kernel's RCU, several times as long as all else. So a template
//! keeps one *spare*: a clone that has been moved and checked, and that waits for a start to take it.

mod family;
mod handshake;
mod mode;
mod priming;
mod working_set;

use std::cell::{Cell, RefCell};
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use family::Family;
pub(crate) use family::{Cgroups, FamilyMember, Membership};
use handshake::{Checked, Destination};
use init::{BuildCause, BuildError};
use linux::cgroup::OwnedCgroup;
use linux::message;
pub(crate) use mode::Mode;
use model::{LogContent, Outcome, RunStatus, SharedImport, Version};
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_local};
pub(crate) use working_set::Recorder;
use working_set::WorkingSet;

use crate::freezer::FreezerHandle;
use crate::launch::Folders;
use crate::machine::Machine;
use crate::sandbox::tenant_phrase;
use crate::{LogWriter, Monitor, Sandbox, StartError};

/// Until a clone has moved out, it counts towards the template's limit on pids.
const MAX_CONCURRENT_HANDSHAKES: usize = 32;

/// Makes sandboxes of one function version. It is frozen while it is idle. Dropping it kills it, but not its clones.
pub struct Template(Rc<Inner>);

struct Inner {
    machine: Machine,
    version: Arc<Version>,
    process: RefCell<Sandbox>,
    family: Arc<Family>,
    mode: Mode,
    warning: Option<String>,
    shared_import: Option<SharedImport>,
    working_set: Arc<WorkingSet>,
    /// The clone spawner's socket. It never blocks.
    spawner: OwnedFd,
    handshakes: Arc<Semaphore>,
    spare: RefCell<Option<PendingClone>>,
    /// A handshake has failed, so the template can't be trusted with another.
    has_failed: Cell<bool>,
    failed_check: RefCell<Option<String>>,
}

/// A clone whose handshake has begun. If this is dropped, the clone is killed when the handshake ends.
struct PendingClone {
    cgroup: Arc<OwnedCgroup>,
    handshake: JoinHandle<anyhow::Result<(Checked, FreezerHandle)>>,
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
    /// If the first [`Mode`] that is tried fails, a second template is built in a lesser one, and `on_init` is called for
    /// each. Dropping the future kills the template.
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
            // A fallback tells a deploy that the version can start, so that must have been tried.
            if version.snap_start {
                let blank = self.prepare(version.tenant).await.map_err(StartError::Platform)?;
                on_init(blank.monitor());
                blank.start(version, folders, log).await?;
            }
            return Err(TemplateError::NotCloneable("it has an extension or a wrapper script".into()));
        }
        if let Some(variable) = crate::launch::find_preload(version) {
            return Err(TemplateError::NotCloneable(format!("its {variable} loads code before its handler")));
        }
        if !version.snap_start {
            return Ok(Template::with_spare(
                self.init_default_template(version, folders, log, on_init).await?,
            )
            .await);
        }
        let why_unprimed = match priming::read_event(folders.code).await {
            Ok(Some(event)) => {
                let mut primed =
                    self.init_template(version, folders, log.clone(), Mode::AfterPriming, &on_init).await?;
                match primed.prime(event).await {
                    Ok(()) => return Ok(Template::with_spare(primed).await),
                    Err(error) => Some(priming::explain(error)?),
                }
            }
            other => other.err(),
        };
        let mut template = self.init_template(version, folders, log, Mode::AfterImport, &on_init).await?;
        if let Some(reason) = why_unprimed {
            template.warn(format!("The template is not primed, because {reason}."));
        }
        Ok(Template::with_spare(template).await)
    }

    async fn init_default_template(
        &self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
        on_init: impl Fn(Monitor),
    ) -> Result<Inner, TemplateError> {
        let mut shared_import = None;
        if version.runtime.language().has_exact_templates() {
            // The function must seem not to have run. Its clones print what it has printed, and meet its errors themselves.
            match self.init_template(version, folders, log.filtered(|_| false), Mode::Exact, &on_init).await {
                Err(TemplateError::NotCloneable(reason)) => {
                    shared_import =
                        Some(SharedImport { cpu_ms: 0, ended_by: Some(format!("its start, as {reason}")) });
                }
                built => return built,
            }
        }
        let template = self.init_template(version, folders, log, Mode::BeforeImport, &on_init).await?;
        Ok(Inner { shared_import, ..template })
    }

    /// Returns at the runtime's first `ready`. If it is to be primed, it has only imported the handler by then.
    async fn init_template(
        &self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
        mode: Mode,
        on_init: impl FnOnce(Monitor),
    ) -> Result<Inner, TemplateError> {
        let launch = async {
            let (spawner, far_spawner) = message::packet_pair()?;
            rustix::io::ioctl_fionbio(&spawner, true)?;
            let (blank, cgroups) =
                self.prepare_template(version.tenant, far_spawner, mode.confines_signals()).await?;
            self.kernel_memory().admit(&cgroups.helpers, None, version.memory_mb);
            let family = Family::new(blank.init(), cgroups, version.memory_mb, self.freezer());
            let as_template = |launch: &mut _| crate::launch::make_template(launch, mode);
            Ok((blank.launch(version, folders, log, as_template).await?, family, spawner))
        };
        let (mut process, family, spawner) = launch.await.map_err(StartError::Platform)?;
        on_init(process.monitor().in_family(Some(family.as_template())));
        let report = process.await_template_init().await?;
        let shared_import = read_report(&report, process.monitor().cpu_time().as_millis() as u32);
        if mode.takes_compile_cache() {
            process.keep_compile_cache(self.compile_caches(), version, Bytes::new());
        }
        Ok(Inner {
            machine: self.clone(),
            version: version.clone().into(),
            process: process.into(),
            family,
            mode,
            warning: None,
            shared_import: (mode == Mode::Exact).then_some(shared_import),
            working_set: WorkingSet::new(version.memory_mb),
            spawner,
            handshakes: Semaphore::new(MAX_CONCURRENT_HANDSHAKES).into(),
            spare: None.into(),
            has_failed: false.into(),
            failed_check: None.into(),
        })
    }
}

/// Reads the body of an exact template's `ready`. A runtime that has imported twice says how much of its CPU time counts.
fn read_report(report: &str, used_ms: u32) -> SharedImport {
    let counted = report.split_once(" ms;").and_then(|(ms, phrase)| Some((ms.parse().ok()?, phrase)));
    let (cpu_ms, phrase) = counted.unwrap_or((used_ms, report));
    SharedImport { cpu_ms: used_ms.min(cpu_ms), ended_by: (!phrase.is_empty()).then(|| phrase.into()) }
}

impl Template {
    async fn with_spare(inner: Inner) -> Self {
        let template = Self(Rc::new(inner));
        template.0.clone().add_spare().await;
        template
    }

    /// Returns once the clone is ready for an invoke. Many may be under way, and dropping the future kills that clone.
    /// After [`StartError::Platform`], an ordinary start may still succeed. `on_init` is called before the template
    /// is waited for, because from then on the tenant's code decides how long the start takes.
    pub async fn start_clone(
        &self,
        log: LogWriter,
        on_init: impl Fn(Monitor),
    ) -> Result<Sandbox, StartError> {
        self.start_with(Vec::new(), log, on_init).await
    }

    /// Starts a clone that no invoke is waiting for. It takes longer, and its first invoke is faster by as much.
    pub async fn prewarm_clone(
        &self,
        log: LogWriter,
        on_init: impl Fn(Monitor),
    ) -> Result<Sandbox, StartError> {
        self.start_with(self.0.working_set.to_bytes(), log, on_init).await
    }

    async fn start_with(
        &self,
        pages_to_prefetch: Vec<u8>,
        log: LogWriter,
        on_init: impl Fn(Monitor),
    ) -> Result<Sandbox, StartError> {
        let began = linux::now();
        let spare = self.0.spare.take();
        let (mut clone, freezer_handle) = self.0.finish_clone(spare, on_init).await.inspect_err(|_| {
            self.0.spare.take();
        })?;
        clone.membership.begin_sharing();
        freezer_handle.wake();

        let version = &self.0.version;
        let account = self.0.machine.accounts().open(version, clone.cgroup.clone(), clone.cgroup.clone());
        // If the write fails the clone is dead, and the read will tell how it died.
        let _ =
            message::send(&clone.channel, &(log.stream().to_string(), pages_to_prefetch, account.key), &[]);
        let mut sandbox =
            Sandbox::new(version, clone.init, clone.channel, clone.output, log, freezer_handle, account)?
                .with_waiver(self.0.machine.waiver_of(version.tenant));
        sandbox.set_membership(clone.membership, self.0.mode);
        self.0.await_clone(&mut sandbox).await?;
        if self.0.mode.is_snap_start() {
            sandbox.set_restore_duration(linux::now() - began);
        }
        if self.0.mode != Mode::BeforeImport {
            sandbox.set_recorder(self.0.working_set.recorder(clone.pid, clone.cgroup));
        }
        spawn_local(self.0.clone().add_spare());
        Ok(sandbox)
    }

    /// False once it has died, or has failed to make a clone. If its spare has failed a check, it stays true until a start
    /// has received that error, so that the tenant is told.
    pub fn is_usable(&self) -> bool {
        self.0.can_fork() || (self.0.failed_check.borrow().is_some() && self.0.spare.borrow().is_some())
    }

    /// Says what went wrong with priming. It is in the function's log too.
    pub fn warning(&self) -> Option<String> {
        self.0.warning.clone()
    }

    pub fn shared_import(&self) -> Option<SharedImport> {
        self.0.shared_import.clone()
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
    fn can_fork(&self) -> bool {
        !self.has_failed.get() && self.process.borrow_mut().is_usable()
    }

    /// Begins to make a spare if there is none. During a burst it does nothing, because the moves then follow one another closely and don't wait for RCU.
    async fn add_spare(self: Rc<Self>) {
        if self.spare.borrow().is_none()
            && self.handshakes.available_permits() == MAX_CONCURRENT_HANDSHAKES
            && let Ok(destination) = self.add_destination().await
            && let Ok(clone) = self.begin_handshake(destination).await
        {
            self.spare.borrow_mut().get_or_insert(clone);
        }
    }

    /// Returns a clone that has passed its checks: the spare, or else a new one.
    async fn finish_clone(
        self: &Rc<Self>,
        spare: Option<PendingClone>,
        on_init: impl Fn(Monitor),
    ) -> anyhow::Result<(Checked, FreezerHandle)> {
        let _starting = self.family.cgroups.family.count_start();
        let announce = |cgroup| on_init(Monitor::new(cgroup).in_family(Some(self.family.as_clone())));
        if let Some(PendingClone { cgroup, handshake }) = spare {
            announce(cgroup);
            let (clone, freezer_handle) = handshake.await.context("the worker is stopping")??;
            if !clone.has_ended() {
                return Ok((clone, freezer_handle));
            }
        }
        let destination = self.add_destination().await?;
        announce(destination.cgroup.clone());
        self.begin_handshake(destination).await?.handshake.await.context("the worker is stopping")?
    }

    async fn add_destination(&self) -> anyhow::Result<Destination> {
        let (family, machine, version) = (self.family.clone(), self.machine.clone(), self.version.clone());
        let create =
            move || Destination::create(&family, |cgroup| machine.tmp_space().first_limit(cgroup, &version));
        self.machine.build_cgroups(create).await
    }

    async fn begin_handshake(self: &Rc<Self>, destination: Destination) -> anyhow::Result<PendingClone> {
        let permit = self.handshakes.clone().acquire_owned().await.expect("it is never closed");
        ensure!(self.can_fork(), "the template has ended");
        let (inner, cgroup) = (self.clone(), destination.cgroup.clone());
        let handshake = spawn_local(async move {
            inner.process.borrow().freezer_handle().wake();
            let checked = handshake::make_clone(&inner.family, &inner.spawner, destination).await;
            drop(permit);
            if inner.handshakes.available_permits() == MAX_CONCURRENT_HANDSHAKES {
                inner.process.borrow().freezer_handle().rest();
            }
            let (clone, tmp) = checked.inspect_err(|error| inner.retire(error))?;
            inner.machine.tmp_space().admit(tmp, &clone.cgroup, &inner.version)?;
            inner.machine.kernel_memory().admit(&clone.cgroup, Some(&clone.init), inner.version.memory_mb);
            // A hostile template's spare may not be waiting, so it is frozen like any idle sandbox that uses CPU.
            let freezer_handle =
                inner.machine.freezer().admit(clone.cgroup.clone(), inner.version.memory_mb, false);
            freezer_handle.rest();
            Ok((clone, freezer_handle))
        });
        Ok(PendingClone { cgroup, handshake })
    }

    async fn await_clone(&self, clone: &mut Sandbox) -> Result<(), StartError> {
        if self.mode == Mode::Exact {
            return clone.await_template_init().await.map(drop).map_err(|error| match error {
                TemplateError::Start(error) => error,
                TemplateError::NotCloneable(reason) => {
                    self.discard(anyhow!("the template is stale: {reason}"))
                }
            });
        }
        let caches = self.machine.compile_caches();
        let compile_cache = caches.get(&self.version).filter(|_| self.mode.takes_compile_cache());
        let uses_cache = compile_cache.is_some();
        let offered = clone.await_init(compile_cache).await.map_err(|end| self.explain(end))?;
        if uses_cache {
            self.process.borrow_mut().keep_compile_cache(caches, &self.version, offered.unwrap_or_default());
        }
        Ok(())
    }

    async fn prime(&mut self, event: Bytes) -> Result<(), TemplateError> {
        let summary = priming::prime(self.process.get_mut(), event).await?;
        self.process.get_mut().await_template_init().await?;
        self.process.get_mut().log_writer().write(LogContent::notice(&summary));
        Ok(())
    }

    fn warn(&mut self, text: String) {
        self.process.get_mut().log_writer().write(LogContent::notice(&text));
        self.warning = Some(text);
    }

    /// A `SnapStart` clone that dies as it is restored shows that the template holds something that can't be copied. If
    /// an after-restore hook was the cause, an ordinary start does no harm either, because that runs no hooks.
    fn explain(&self, failed_init: Outcome) -> StartError {
        match failed_init.platform_failure() {
            Some((RunStatus::Error(kind), message))
                if self.version.snap_start
                    && ["Runtime.ExitError", "Runtime.OutOfMemory"].contains(&&*kind) =>
            {
                self.discard(BuildError::failed_check(format!(
                    "it died as it started ({})",
                    tenant_phrase(message.as_bytes())
                )))
            }
            _ => StartError::Init(failed_init),
        }
    }

    fn discard(&self, error: anyhow::Error) -> StartError {
        self.retire(&error);
        self.spare.take();
        StartError::Platform(error)
    }

    fn retire(&self, error: &anyhow::Error) {
        self.has_failed.set(true);
        self.family.kill_template();
        if BuildCause::of(error) == BuildCause::FailedCheck {
            self.failed_check.borrow_mut().get_or_insert_with(|| error.to_string());
        }
    }
}

impl Drop for Template {
    fn drop(&mut self) {
        self.0.family.kill_template();
    }
}
