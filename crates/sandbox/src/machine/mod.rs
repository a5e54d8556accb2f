//! A worker's means of making sandboxes, and of killing them all.

mod blank;
mod init_process;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream as BlockingStream;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::Context;
pub use blank::Blank;
use controller::{PidLimits, PidReclaim};
use image::Image;
use init::{EgressPolicy, Setup, SpawnRequest, Spawners};
use init_process::read_receipt;
pub(crate) use init_process::{Init, receipt};
use linux::cgroup::{Cgroup, Memory, OwnedCgroup};
use linux::{cgroup, message};
use model::{CodeHash, NodeConfig, Outcome, Runtime, TenantId, Version};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::UnixStream;
use tokio::sync::Semaphore;

use crate::class_archive::ClassArchives;
use crate::compile_cache::CompileCaches;
use crate::freezer::Freezer;
use crate::kernel_memory::KernelMemory;
use crate::kill_order::{KillOrder, KillOrderTable};
use crate::launch::Folders;
use crate::resources::Resources;
use crate::runtime::InstalledRuntime;
use crate::template::Cgroups;
use crate::tmp_space::TmpSpace;
use crate::wait_meter::WaitMeter;
use crate::waiver::{Waiver, Waivers};
use crate::{Accounts, LogWriter, NetworkGrants, Sandbox};

/// Every `mkdir` of a cgroup takes one kernel lock. More builders would only make clones and thaws wait longer for it.
const CGROUP_BUILDERS: usize = 2;

/// A sandbox's among its tenant's others, until its runtime starts. If they could starve it, that would be our failure.
const BUILDING_CPU_WEIGHT: f64 = 100.0;

/// Dropping the last clone, like the death of this process, kills every sandbox.
#[derive(Clone)]
pub struct Machine(Arc<Inner>);

/// A runtime, and the hash of its image unless that is the built-in one.
type ImageKey = (Runtime, Option<CodeHash>);

struct Inner {
    runtimes: Mutex<HashMap<ImageKey, Arc<InstalledRuntime>>>,
    /// Holds our own files for each of those.
    runtime_files_dir: PathBuf,
    region: String,
    /// Inits connect to it for functions that call the platform's API.
    api_listener: TcpListener,
    accounts: Accounts,
    network_grants: Arc<NetworkGrants>,
    spawners: Spawners,
    deadline: OwnedFd,
    kill_orders: Arc<KillOrderTable>,
    cgroup: Arc<OwnedCgroup>,
    /// Holds every clone spawner, and the init of each clone until that clone is built.
    clone_builders: Arc<OwnedCgroup>,
    resources: Arc<Resources>,
    pid_limits: PidLimits,
    workers_on_machine: u64,
    builders: Semaphore,
    spares: Mutex<Vec<Spare>>,
    freezer: Freezer,
    waivers: Arc<Mutex<Waivers>>,
    kernel_memory: KernelMemory,
    tmp_space: Arc<TmpSpace>,
    compile_caches: CompileCaches,
    class_archives: ClassArchives,
    _lock: File,
}

/// A sandbox that a spawner has been asked for. Its init will answer on the channel.
struct Ordered {
    cgroup: Arc<OwnedCgroup>,
    channel: BlockingStream,
    output: BlockingStream,
}

/// One that was ordered ahead. It is alone in a tenant's cgroup, which belongs to no tenant yet.
struct Spare {
    tenant_cgroup: Arc<OwnedCgroup>,
    sandbox: Ordered,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The init began, and failed. Its `timing.start_us` is the time that is billed for it.
    #[error("the function's init failed")]
    Init(Outcome),
    /// Our fault. No tenant code has run.
    #[error("{0:#}")]
    Platform(#[from] anyhow::Error),
}

impl Machine {
    /// Kills whatever an earlier worker with this data directory left, and proves by building a sandbox
    /// that this machine can isolate one. It blocks, for a tenth of a second or so.
    pub fn open(config: &NodeConfig) -> anyhow::Result<Self> {
        Self::open_unexplained(config).context("this machine can't isolate sandboxes")
    }

    fn open_unexplained(config: &NodeConfig) -> anyhow::Result<Self> {
        let dir = state_dir(&config.data_dir);
        fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let lock = File::open(&dir)?;
        lock.try_lock().with_context(|| format!("another worker is using {}", dir.display()))?;

        // Each sandbox takes several descriptors.
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;

        let runtime_files_dir = dir.join("runtime-files");
        // A worker's first life finds none.
        let _ = fs::remove_dir_all(&runtime_files_dir);
        let cgroup = cgroup::make_root(&dir, config.workers_on_machine())?;
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let deadline = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        let rootless = !init::can_give_out_user_ids();
        if rootless {
            tracing::warn!("not root, so all sandboxes share this user's ID; see docs/security.md");
        }
        let setup = Setup {
            ca_bundle: init::find_ca_bundle(),
            scratch: dir,
            cgroup: Cgroup::clone(&cgroup),
            egress: EgressPolicy::new(config),
            rootless,
        };
        let seats = config.node.hosts.len().max(1) * usize::from(config.settings.sandboxes_per_host.max(1));
        let (kill_orders, watch_files) = KillOrderTable::new(Cgroup::clone(&cgroup), seats)?;
        let spawners = init::start(&setup, deadline.as_fd(), &watch_files)?;
        if let Some(lacks) = spawners.guard_protection.lacks() {
            tracing::warn!("on a starved machine the guard may kill runs late, since {lacks}");
        }
        let (numbers, tasks) = cgroup.pid_limits_around(config.workers_on_machine() as u64)?;
        let pid_limits = PidLimits { numbers, tasks, are_numbers_counted: spawners.leave_pid_numbers };
        cgroup.limit_tasks(pid_limits.for_all_tenants(0))?;
        let cores = std::thread::available_parallelism()?.get() as f64 / config.workers_on_machine() as f64;
        let inner = Inner {
            kill_orders,
            spawners,
            runtimes: Mutex::default(),
            class_archives: ClassArchives::new(runtime_files_dir.clone(), &config.settings),
            runtime_files_dir,
            region: config.topology.region.clone(),
            api_listener: listen_on_loopback().context("listening on the loopback interface")?,
            accounts: Accounts::default(),
            network_grants: NetworkGrants::new(setup.egress.clone()),
            deadline,
            resources: Resources::start(cgroup.clone(), pid_limits, config.workers_on_machine())?,
            pid_limits,
            workers_on_machine: config.workers_on_machine() as u64,
            clone_builders: cgroup.add_builders()?,
            kernel_memory: KernelMemory::start(&cgroup, config.workers_on_machine())?,
            freezer: Freezer::start(WaitMeter::start(&cgroup, cores)?),
            waivers: Arc::new(Waivers::new(cores).into()),
            cgroup,
            builders: Semaphore::new(CGROUP_BUILDERS),
            spares: Mutex::default(),
            tmp_space: TmpSpace::start()?,
            compile_caches: CompileCaches::default(),
            _lock: lock,
        };
        let trial = inner.order(TenantId::default())?;
        read_receipt(&trial.channel)??;
        let machine = Self(Arc::new(inner));
        machine.install_offline_runtimes();
        Ok(machine)
    }

    /// A runtime that fails is no reason not to serve the others.
    fn install_offline_runtimes(&self) {
        let install = |runtime| {
            if let Err(error) = image::prepare(runtime).and_then(|image| self.install(runtime, None, image)) {
                tracing::warn!("can't install {runtime}: {error:#}");
            }
        };
        std::thread::scope(|scope| {
            for runtime in Runtime::BUILT_IN.into_iter().filter(|it| image::is_available_offline(*it)) {
                scope.spawn(move || install(runtime));
            }
        });
    }

    /// `added` is the hash by which versions name the image, unless it is the built-in one. It blocks.
    pub fn install(&self, runtime: Runtime, added: Option<CodeHash>, image: Image) -> anyhow::Result<()> {
        let installed = InstalledRuntime::new(runtime, image, &self.0.runtime_files_dir)?;
        self.0.runtimes.lock().expect("nothing here panics").insert((runtime, added), installed.into());
        Ok(())
    }

    pub fn runtime(&self, runtime: Runtime, added: Option<CodeHash>) -> Option<Arc<InstalledRuntime>> {
        self.0.runtimes.lock().expect("nothing here panics").get(&(runtime, added)).cloned()
    }

    /// Returns once the function's init is done. Dropping the future kills the sandbox.
    pub async fn start(
        &self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
    ) -> Result<Sandbox, StartError> {
        self.prepare(version.tenant).await?.start(version, folders, log).await
    }

    /// Whose failure it is that a sandbox could not be built. It is the tenant's if it had reached its own limit on pids.
    pub async fn attribute(&self, tenant: TenantId, error: anyhow::Error) -> StartError {
        let fork_failed = init::BuildCause::of(&error) == init::BuildCause::OutOfPids;
        let inner = self.0.clone();
        let pids = move || inner.resources.tenants.lock().ok()?.get(&tenant)?.upgrade()?.pids().ok();
        // Half is enough, because the tenant may have ended some of its threads since the fork failed.
        if fork_failed
            && let Ok(Some((used, limit))) = tokio::task::spawn_blocking(pids).await
            && used > limit / 2
        {
            let message =
                format!("This account has used all of its {limit} processes and threads on one worker");
            return StartError::Init(Outcome::function_error("Lanternfish.TooManyProcesses", &message));
        }
        StartError::Platform(error)
    }

    /// Builds the part of a sandbox that doesn't depend on the function: cgroups, namespaces and filters.
    pub async fn prepare(&self, tenant: TenantId) -> anyhow::Result<Blank> {
        let inner = self.0.clone();
        let ordered = self.build_cgroups(move || inner.order(tenant)).await?;
        self.await_blank(tenant, ordered, false).await
    }

    /// A template's blank keeps some privileges that no other has, so it is never a spare.
    /// Its clone spawner will take orders on `far_spawner`.
    pub(crate) async fn prepare_template(
        &self,
        tenant: TenantId,
        far_spawner: OwnedFd,
        confines_signals: bool,
    ) -> anyhow::Result<(Blank, Cgroups)> {
        let inner = self.0.clone();
        let order = move || {
            let (tenant_cgroup, _) = inner.tenant_cgroup(tenant, || None)?;
            let cgroups = Cgroups::create(&tenant_cgroup)?;
            let template = Some(Cgroup::clone(&cgroups.template));
            let order = SpawnRequest { cgroup: Cgroup::clone(&cgroups.helpers), template, confines_signals };
            let builders =
                inner.clone_builders.open_membership_files()?.pop().expect("it has a CPU controller");
            inner.wait_for_pids();
            Ok((inner.send_order(&order, cgroups.template.clone())?, cgroups, builders))
        };
        let (ordered, cgroups, builders) = self.build_cgroups(order).await?;
        let blank =
            Blank { init_cgroup: cgroups.helpers.clone(), ..self.await_blank(tenant, ordered, true).await? };
        message::send(&blank.channel, &(), &[far_spawner.as_fd(), builders.as_fd()])
            .context("the blank sandbox is dead")?;
        Ok((blank, cgroups))
    }

    /// Runs work that waits for the kernel's cgroup lock, off the event loop and a few at a time.
    pub(crate) async fn build_cgroups<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let _permit = self.0.builders.acquire().await?;
        let inner = self.0.clone();
        let work = move || {
            inner.wait_for_pids();
            work()
        };
        tokio::task::spawn_blocking(work).await?
    }

    /// Where inits' connections arrive. Each starts with a [greeting](crate::Greeting).
    pub fn api_listener(&self) -> io::Result<TcpListener> {
        self.0.api_listener.try_clone()
    }

    pub fn accounts(&self) -> &Accounts {
        &self.0.accounts
    }

    pub fn network_grants(&self) -> &Arc<NetworkGrants> {
        &self.0.network_grants
    }

    pub(crate) fn kernel_memory(&self) -> &KernelMemory {
        &self.0.kernel_memory
    }

    pub(crate) fn tmp_space(&self) -> &TmpSpace {
        &self.0.tmp_space
    }

    pub(crate) fn waiver_of(&self, tenant: TenantId) -> Waiver {
        Waiver { all: self.0.waivers.clone(), tenant }
    }

    pub(crate) fn freezer(&self) -> &Freezer {
        &self.0.freezer
    }

    async fn await_blank(
        &self,
        tenant: TenantId,
        ordered: Ordered,
        is_template: bool,
    ) -> anyhow::Result<Blank> {
        let Ordered { cgroup, channel, output } = ordered;
        channel.set_nonblocking(true)?;
        let channel = UnixStream::from_std(channel)?;
        let [pidfd, tmp] =
            receipt(&channel).await?.try_into().ok().context("the sandbox did not name its init")?;
        let init = Arc::new(Init::new(pidfd, self.0.spawners.keeper())?);
        Ok(Blank {
            machine: self.clone(),
            tenant,
            is_template,
            init,
            channel,
            output,
            tmp,
            init_cgroup: cgroup.clone(),
            cgroup,
        })
    }

    /// Builds a blank ahead, unless `most` are waiting already. [`prepare`](Self::prepare) gives one to a tenant
    /// that has no sandbox here yet. Any other's would be in the wrong cgroup, and moving it is slower than building.
    pub async fn add_spare(&self, most: usize) -> anyhow::Result<()> {
        if self.0.spares().len() >= most {
            return Ok(());
        }
        let inner = self.0.clone();
        let build = move || {
            let tenant_cgroup = inner.cgroup.add_tenant(inner.pid_limits.for_one_tenant(0))?;
            let sandbox = inner.order_in(&tenant_cgroup)?;
            inner.spares().push(Spare { tenant_cgroup, sandbox });
            Ok(())
        };
        tokio::task::spawn_blocking(build).await?
    }

    pub(crate) fn class_archives(&self) -> &ClassArchives {
        &self.0.class_archives
    }

    pub(crate) fn compile_caches(&self) -> &CompileCaches {
        &self.0.compile_caches
    }

    /// Reads a few small files in `/proc` and `/sys`.
    pub fn memory(&self) -> Memory {
        self.memory_without(0)
    }

    fn memory_without(&self, leftovers: u64) -> Memory {
        let (total, available) = self.0.cgroup.memory_around(leftovers, self.0.workers_on_machine);
        Memory {
            total,
            available,
            sandboxes: self.0.cgroup.total_memory_bytes().saturating_sub(leftovers),
            leftovers,
        }
    }

    /// The same, without the kernel's caches that dead sandboxes have left, such as the names that they looked up. No eviction
    /// frees those, and the kernel drops them at need. `accounted` is what the other sandboxes were just measured to use.
    pub fn memory_without_leftovers(&self, accounted: u64) -> Memory {
        let used = self.0.cgroup.total_memory_bytes();
        let unaccounted = used.saturating_sub(accounted + self.cached_file_bytes());
        self.memory_without(unaccounted.min(self.0.cgroup.kernel_cache_bytes()))
    }

    /// Takes the kernel's caches in an exact reading as free memory, which may be granted to tenants.
    pub fn note_leftovers(&self, memory: Memory) {
        self.0.resources.memory.leftovers.store(memory.leftovers, Ordering::Relaxed);
    }

    /// The tenant that has been waiting for memory which there is none of.
    pub fn starved_tenant(&self) -> Option<controller::Starvation> {
        self.0.resources.memory.starved()
    }

    pub fn cpu(&self) -> controller::CpuReading {
        self.0.resources.cpu.lock().expect("nothing panics while holding it").clone()
    }

    /// What one tenant must give up, while the worker is short of pids.
    pub fn pid_reclaim(&self) -> Option<PidReclaim> {
        self.0.resources.pid_reclaim.lock().expect("nothing panics while holding it").take()
    }

    /// How much of the sandboxes' memory is files that they read, which stay charged after they have gone.
    /// The kernel must visit every busy cgroup to answer.
    pub fn cached_file_bytes(&self) -> u64 {
        self.0.cgroup.cached_file_bytes()
    }

    pub fn guard_protection(&self) -> init::Protection {
        self.0.spawners.guard_protection
    }

    /// Lists a run for the guard, whose [timer](Self::set_guard) must be set no later than `time`. Each seat may have one at once.
    pub fn order_kill(&self, sandbox: &mut Sandbox, time: Duration) -> Rc<KillOrder> {
        sandbox.order_kill(&self.0.kill_orders, time)
    }

    /// The dead man's switch: from this [time](linux::now) until this is called again, the guard carries out [orders](Self::order_kill),
    /// even if this process is stopped. If it can't, or was never given any, it kills every sandbox. New ones can be started afterwards.
    /// It costs one system call.
    pub fn set_guard(&self, time: Option<Duration>) {
        // To the kernel, zero means never.
        let time = time.map_or(Duration::ZERO, |time| time.max(Duration::from_nanos(1)));
        let it_value = time.try_into().unwrap_or(Timespec { tv_sec: i64::MAX, tv_nsec: 0 });
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.0.deadline, TimerfdTimerFlags::ABSTIME, &once)
            .expect("the timer is open and the time is valid");
    }
}

/// Kills what a dead worker left running, and removes its cgroups. Sandboxes' mounts go with their namespaces.
pub fn clean_up(data_dir: &Path) -> anyhow::Result<()> {
    state_dir(data_dir).canonicalize().map_or(Ok(()), |dir| cgroup::remove_recorded(&dir))
}

/// How many of the worker's open files a sandbox needs: its channel, its output and its init's pidfd.
/// Without root, it also needs its network's figures.
pub fn descriptors_per_sandbox() -> u64 {
    if init::can_give_out_user_ids() { 3 } else { 5 }
}

fn listen_on_loopback() -> io::Result<TcpListener> {
    const BACKLOG: i32 = 4096;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

fn state_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("sandboxes")
}

impl Inner {
    /// Takes a spare, or else asks a spawner for an init. It blocks.
    fn order(&self, tenant: TenantId) -> anyhow::Result<Ordered> {
        let (cgroup, spare) = self.tenant_cgroup(tenant, || self.take_spare())?;
        spare.map_or_else(|| self.order_in(&cgroup), Ok)
    }

    /// If tenants have just taken the last ones, some are about to be [taken back](PidReclaim).
    fn wait_for_pids(&self) {
        let needed = self.pid_limits.too_few_to_start();
        let give_up_at = linux::now() + Duration::from_secs(1);
        while self.cgroup.pids().is_ok_and(|(used, limit)| used + needed >= limit)
            && linux::now() < give_up_at
        {
            std::thread::sleep(controller::tuning::ROUND);
        }
    }

    /// A tenant that has no cgroup yet gets that of a spare, and the spare with it, or else a new one.
    fn tenant_cgroup(
        &self,
        tenant: TenantId,
        take_spare: impl FnOnce() -> Option<Spare>,
    ) -> anyhow::Result<(Arc<OwnedCgroup>, Option<Ordered>)> {
        let mut tenants = self.resources.tenants.lock().expect("no builder panics");
        // Dead entries are swept only when the map would otherwise grow.
        if tenants.len() == tenants.capacity() {
            tenants.retain(|_, cgroup| cgroup.strong_count() > 0);
        }
        if let Some(cgroup) = tenants.get(&tenant).and_then(Weak::upgrade) {
            return Ok((cgroup, None));
        }
        let (cgroup, spare) = match take_spare() {
            Some(spare) => (spare.tenant_cgroup, Some(spare.sandbox)),
            None => (self.cgroup.add_tenant(self.pid_limits.for_one_tenant(0))?, None),
        };
        cgroup.limit_tasks(self.resources.first_pid_limit.load(Ordering::Relaxed))?;
        self.resources.memory.grant_to_new(&cgroup);
        tenants.insert(tenant, Arc::downgrade(&cgroup));
        Ok((cgroup, spare))
    }

    fn order_in(&self, tenant: &Arc<OwnedCgroup>) -> anyhow::Result<Ordered> {
        let cgroup = tenant.add_sandbox()?;
        cgroup.set_cpu_weight(BUILDING_CPU_WEIGHT)?;
        self.send_order(
            &SpawnRequest { cgroup: Cgroup::clone(&cgroup), template: None, confines_signals: false },
            cgroup,
        )
    }

    /// `cgroup` is the one that the runtime will be in.
    fn send_order(&self, order: &SpawnRequest, cgroup: Arc<OwnedCgroup>) -> anyhow::Result<Ordered> {
        let (channel, far_channel) = BlockingStream::pair()?;
        let (output, far_output) = init::output::workers_pair()?;
        self.spawners.order(order, far_channel.as_fd(), far_output.as_fd()).context("asking a spawner")?;
        Ok(Ordered { cgroup, channel, output })
    }

    /// The oldest that is alive. The guard kills spares too.
    fn take_spare(&self) -> Option<Spare> {
        let mut spares = self.spares();
        spares.retain(|spare| {
            let hang_up = PollFd::new(&spare.sandbox.channel, PollFlags::RDHUP);
            poll(&mut [hang_up], Some(&Timespec::default())) == Ok(0)
        });
        (!spares.is_empty()).then(|| spares.remove(0))
    }

    fn spares(&self) -> MutexGuard<'_, Vec<Spare>> {
        self.spares.lock().expect("no builder panics")
    }
}
