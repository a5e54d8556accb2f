//! Sandboxes as isolated Linux processes, with their code from the cache and their output sent to the store.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use blobs::CodeStore;
use blobs::presigned::PresignedReads;
use function_logs::LogSink;
use futures::future::{OptionFuture, join_all, try_join};
use lease::Time;
use model::{
    Invocation, Language, LogContent, NodeConfig, Outcome, RequestId, Revision, Role, RunReport, RunStatus,
    Runtime, TemplateNotes, TenantId, Version,
};
use protocol::Refusal;
use sandbox::{Deadlines, Folders, LogWriter, Machine, NetworkGrants, ResponseSink, TemplateError};
use scheduler::{MemoryReading, StartError};

use super::{Backend, Monitor, Sandbox, Template};
use crate::api_relay;
use crate::code::{self, Cache, Relay, Run, Unpacked};
use crate::descriptors::{Budget, Permit, TemplateQuota};
use crate::runtimes::Runtimes;

const SPARES: usize = 8;
const SPARE_EVERY: Duration = Duration::from_millis(100);
/// About what a sandbox that is starting allocates between two readings of memory.
const START_BYTES: u64 = 16 << 20;
/// Inits that only sleep count too, so there is a bound on what is evicted for them.
const MAX_START_ROOM: u64 = 128 << 20;

pub struct Real {
    seats_per_host: u16,
    machine: Machine,
    runtimes: Rc<Runtimes>,
    code: Rc<Cache<Arc<Relay>>>,
    relay: Arc<Relay>,
    store: CodeStore,
    frontends: api_relay::Frontends,
    /// This worker's share of the machine's.
    cores: usize,
    templates: TemplateQuota,
    logs: LogSink,
    memory_limit: Option<u64>,
    machine_memory: Cell<Option<MemoryReading>>,
}

/// A version's unpacked zips or container image, which the cache keeps for as long as this is held.
#[derive(Clone)]
pub struct Code {
    function: Rc<Unpacked>,
    layers: Option<Rc<Unpacked>>,
}

pub struct Process {
    sandbox: sandbox::Sandbox,
    code: Code,
}

pub struct TemplateProcess {
    template: sandbox::Template,
    code: Code,
    /// Why it is not `SnapStart`'s, though its version has asked for that.
    obstacles: Option<String>,
    _permit: Permit,
}

impl Real {
    /// Returns once the sandboxes of this worker's last life are dead. It does not wait for the store.
    pub fn open(config: &NodeConfig, identity: &wire::Identity) -> Result<Self> {
        let machine = Machine::open(config)?;
        tokio::task::spawn_local(keep_spares(machine.clone()));
        code::start_threads();
        let budget = Budget::of(config);
        budget.optional.apply();
        let frontends = Arc::new(Mutex::new(config.topology.addresses(Role::Frontend).into_iter().collect()));
        api_relay::start(&machine, identity.clone(), frontends.clone(), budget.api_connections)?;
        let cores = std::thread::available_parallelism()?.get() / config.workers_on_machine();
        let cache_limit = config.settings.code_cache_mb << 20;
        let cache_root = config.data_dir.join("code");
        let store = CodeStore::connect(config)?;
        tokio::spawn(store.clone().keep_probing());
        let relay = Relay::new(store.clone(), identity.clone(), config, cache_root.clone());
        Ok(Self {
            seats_per_host: budget.seats_per_host,
            runtimes: Runtimes::open(config, machine.clone(), relay.clone())?,
            store,
            code: Cache::open(cache_root, cache_limit, machine.memory().total, cores, relay.clone())?,
            machine,
            relay,
            frontends,
            cores,
            templates: TemplateQuota::new(budget.templates),
            logs: LogSink::connect(config)?,
            memory_limit: config.settings.worker_memory_mb.map(|mb| mb << 20),
            machine_memory: Cell::default(),
        })
    }

    /// Tells the tenant why its starts are slow, if it has asked for `SnapStart`.
    fn not_cloneable(&self, version: &Arc<Version>, reason: String) -> StartError {
        if version.snap_start {
            let text = format!(
                "This function can't be cloned safely: {reason}. Version {} starts without SnapStart.",
                version.number
            );
            self.log_for(version, None).write(LogContent::notice(&text));
        }
        StartError::NotCloneable(reason)
    }

    async fn start_error(&self, version: &Version, mut error: sandbox::StartError) -> StartError {
        if let sandbox::StartError::Platform(cause) = error {
            error = self.machine.attribute(version.tenant, cause).await;
        }
        match error {
            sandbox::StartError::Init(outcome) => StartError::Init(outcome),
            sandbox::StartError::Platform(error) => {
                tracing::warn!("can't start a sandbox: {error:#}");
                StartError::Platform(Refusal::StartFailed)
            }
        }
    }

    fn log_for(&self, version: &Arc<Version>, cause: Option<RequestId>) -> LogWriter {
        let (logs, owner) = (self.logs.clone(), version.clone());
        let registration = logs.register(owner.log, &owner.function_name);
        LogWriter::new(version, cause, move |entry| {
            let _held = &registration;
            logs.push(owner.log, &owner.function_name, entry);
        })
    }

    /// A template outlives its function's traffic, so it keeps the function registered only until its own lines are stored.
    fn log_for_template(&self, version: &Arc<Version>, cause: Option<RequestId>) -> LogWriter {
        let (logs, owner) = (self.logs.clone(), version.clone());
        LogWriter::new(version, cause, move |entry| {
            let _held = logs.register(owner.log, &owner.function_name);
            logs.push(owner.log, &owner.function_name, entry);
        })
    }

    /// No run begins before a control node knows whom to tell if this worker is lost.
    async fn when_registered(&self, version: &Version, process: Process) -> Process {
        self.logs.register(version.log, &version.function_name).until_acknowledged().await;
        process
    }
}

impl Backend for Real {
    type Code = Code;
    type Template = TemplateProcess;
    type Sandbox = Process;
    type Monitor = sandbox::Monitor;

    async fn fetch(&self, version: &Arc<Version>) -> Result<Code, Refusal> {
        if version.container.is_some() {
            return Ok(Code { function: self.code.get_image(version).await?, layers: None });
        }
        let get = |code| self.code.get_for(version, code);
        let layers = OptionFuture::from(version.layers.as_ref().map(|layers| get(layers.merged)));
        let (function, layers) = try_join(get(version.code), async { layers.await.transpose() }).await?;
        let has_image = self.runtimes.ensure(version.runtime, version.image()).await;
        has_image.then_some(Code { function, layers }).ok_or(Refusal::CodeUnavailable)
    }

    fn is_short_of_disk(&self) -> bool {
        self.code.is_short_of_room_for_standby()
    }

    fn is_store_reachable(&self) -> bool {
        self.relay.has_origin()
    }

    fn prefetch_images(&self, revision: Revision, images: Vec<(Runtime, model::Code)>) {
        self.runtimes.prefetch(revision, images);
    }

    fn presigned_reads(&self) -> Option<&PresignedReads> {
        self.store.presigned()
    }

    fn set_provisioned(&self, versions: &[Arc<Version>]) {
        self.code.set_provisioned(versions);
    }

    async fn until_disk_is_needed(&self) {
        self.code.until_disk_is_needed().await;
    }

    async fn start(
        &self,
        version: &Arc<Version>,
        code: Code,
        template: Option<&TemplateProcess>,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Process, StartError> {
        let _run = template.map_or(&code, |template| &template.code).note_run();
        // A clone has its template's mounts, whatever has been fetched since.
        if let Some(TemplateProcess { template, code, .. }) = template {
            if code.is_recalled() {
                return Err(StartError::TemplateLost);
            }
            let log = self.log_for(version, cause);
            let started = match cause {
                Some(_) => template.start_clone(log, on_init).await,
                None => template.prewarm_clone(log, on_init).await,
            };
            return match started {
                Ok(sandbox) => {
                    Ok(self.when_registered(version, Process { sandbox, code: code.clone() }).await)
                }
                Err(sandbox::StartError::Platform(error)) if !template.is_usable() => {
                    tracing::info!("a template can make no more clones: {error:#}");
                    let reason = template.not_cloneable_reason();
                    Err(reason.map_or(StartError::TemplateLost, |reason| self.not_cloneable(version, reason)))
                }
                Err(error) => Err(self.start_error(version, error).await),
            };
        }
        let start = async {
            let blank = self.machine.prepare(version.tenant).await?;
            on_init(blank.monitor());
            blank.start(version, code.folders(), self.log_for(version, cause)).await
        };
        match start.await {
            Ok(sandbox) => Ok(self.when_registered(version, Process { sandbox, code }).await),
            Err(error) => Err(self.start_error(version, error).await),
        }
    }

    async fn build_template(
        &self,
        version: &Arc<Version>,
        code: Code,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<TemplateProcess, StartError> {
        // A template keeps its code for long, so unlike a start it waits for the bytecode.
        let bytecode =
            version.compiled.iter().filter_map(|it| it.zip).map(|zip| self.code.get(version.tenant, zip));
        let _loaded = join_all(bytecode).await;
        let code = self.fetch(version).await.unwrap_or(code);
        let _run = code.note_run();
        let permit =
            self.templates.take(version.tenant, version.snap_start).ok_or(StartError::TooManyTemplates)?;
        // Only a SnapStart template's init is logged.
        let _held = version.snap_start.then(|| self.logs.register(version.log, &version.function_name));
        let build = async |as_if: &Version| {
            let log = self.log_for_template(version, cause);
            self.machine.build_template(as_if, code.folders(), log, &on_init).await
        };
        let (mut built, mut obstacles) = (build(version).await, None);
        if let Err(TemplateError::NotCloneable(reason)) = &built
            && version.snap_start
            && version.runtime.language().has_exact_templates()
            && let Ok(exact) = build(&Version { snap_start: false, ..Version::clone(version) }).await
        {
            self.not_cloneable(version, reason.clone());
            obstacles = Some(reason.clone());
            built = Ok(exact);
        }
        match built {
            Ok(template) => Ok(TemplateProcess { template, code, obstacles, _permit: permit }),
            Err(TemplateError::NotCloneable(reason)) => Err(self.not_cloneable(version, reason)),
            Err(TemplateError::Start(error)) => Err(self.start_error(version, error).await),
        }
    }

    fn cloned_languages(&self) -> Vec<Language> {
        vec![Language::Python, Language::Node]
    }

    fn cores(&self) -> usize {
        self.cores
    }

    /// One core is left for warm invokes. A start also spends part of its time waiting for the kernel.
    fn start_permits(&self) -> usize {
        self.cores.saturating_sub(1).max(2)
    }

    fn cpu_quotas(&self) -> Vec<(TenantId, f64)> {
        self.machine.cpu_quotas()
    }

    fn network_grants(&self) -> Option<&Arc<NetworkGrants>> {
        Some(self.machine.network_grants())
    }

    fn add_frontend(&self, address: SocketAddr) {
        self.frontends.lock().expect("nothing panics while holding it").insert(address);
    }

    fn serve_peer(&self, peer: wire::Stream) {
        code::serve_peer(self.relay.clone(), peer);
    }

    fn log_failure_in_init(
        &self,
        version: &Arc<Version>,
        id: RequestId,
        outcome: &Outcome,
        waited: Duration,
    ) {
        let mut log = self.log_for(version, Some(id));
        if outcome.timed_out_after_ms.is_some() {
            let seconds = version.timeout_s;
            let text = format!(
                "Task timed out after {seconds}.00 seconds, while its sandbox was still initializing"
            );
            log.write(LogContent::notice(&text));
        }
        log.write(LogContent::Report(RunReport {
            duration_us: waited.as_micros() as u32,
            memory_mb: version.memory_mb,
            status: outcome.platform_failure().map_or(RunStatus::HandlerError, |(status, _)| status),
            ..RunReport::default()
        }));
    }

    async fn save_logs(&self) {
        self.logs.close().await;
    }

    async fn until_logged(&self, run: RequestId) {
        self.logs.until_saved(run).await;
    }

    fn order_kill(&self, process: &mut Process, time: Time) -> Option<std::rc::Rc<sandbox::KillOrder>> {
        Some(self.machine.order_kill(&mut process.sandbox, time.into()))
    }

    fn set_guard(&self, time: Option<Time>) {
        self.machine.set_guard(time.map(Into::into));
    }

    fn memory(&self, payload_bytes: u64, accounted: Option<u64>) -> Option<MemoryReading> {
        let memory @ linux::Memory { total, available, sandboxes, .. } = match accounted {
            Some(accounted) => self.machine.memory_without_leftovers(accounted),
            None => self.machine.memory(),
        };
        let sandboxes = sandboxes + payload_bytes;
        // The reserve is for what running sandboxes may allocate before the next reading.
        let reserve = total / 10;
        let share = total - reserve;
        let under_the_limit = match self.memory_limit.map(|limit| limit as i64 - sandboxes as i64) {
            // Evicting frees no cached file, and the kernel drops those at need.
            Some(over @ ..0) => over.saturating_add_unsigned(self.machine.cached_file_bytes()),
            left => left.unwrap_or(i64::MAX),
        };
        // A worker that holds little is not the cause of its machine's trouble, so it kills nothing.
        let is_to_blame = sandboxes > share / 2;
        let budget = self.memory_limit.map_or(share, |limit| limit.min(share));
        let starved = self.machine.starved_tenant();
        // Other tenants' reservations may be all that is available, so room is made for a starved tenant whatever the reading.
        let machine_free =
            (available as i64 - reserve as i64).min(starved.map_or(i64::MAX, |_| -(reserve as i64) / 4));
        // Grants leave three times this, so only other programs or the worker itself can take it.
        let last_resort = total / 100;
        let free = under_the_limit.min(machine_free);
        let reading = MemoryReading {
            budget,
            // Whatever others have taken, a tenant that holds little is no borrower.
            capacity: sandboxes.saturating_add_signed(free).clamp(budget / 8, budget),
            free,
            critical_shortfall: match starved {
                Some(_) => last_resort,
                None if is_to_blame => last_resort.saturating_sub(available),
                None => 0,
            },
            starved,
            // The other half is for runs.
            max_starts: Some((available / 2 / START_BYTES).clamp(1, u32::MAX.into()) as u32),
            // What lies beyond a limit of the operator's is room too.
            max_start_room: MAX_START_ROOM.min(share / 6).saturating_sub(machine_free.abs_diff(free)),
        };
        self.machine_memory.set(Some(MemoryReading { budget: share, free: machine_free, ..reading }));
        // A tight reading is followed by a more exact one.
        if accounted.is_some() || !reading.is_tight() {
            self.machine.note_leftovers(memory);
            metrics::gauge!("lanternfish_sandbox_memory_bytes").set(sandboxes as f64);
        }
        Some(reading)
    }

    fn pid_reclaim(&self) -> Option<controller::PidReclaim> {
        self.machine.pid_reclaim()
    }

    fn max_seats_per_host(&self) -> u16 {
        self.seats_per_host
    }

    fn machine_memory(&self) -> Option<MemoryReading> {
        self.machine_memory.get()
    }
}

/// Replaces them on a timer, not as they are taken: building then would slow the very start that took one.
async fn keep_spares(machine: Machine) {
    loop {
        if let Err(error) = machine.add_spare(SPARES).await {
            tracing::warn!("can't build a spare sandbox: {error:#}");
        }
        tokio::time::sleep(SPARE_EVERY).await;
    }
}

impl Code {
    fn folders(&self) -> Folders<'_> {
        Folders { code: self.function.path(), layers: self.layers.as_deref().map(Unpacked::path) }
    }

    /// The cache needs its room back.
    fn is_recalled(&self) -> bool {
        self.parts().any(Unpacked::is_recalled)
    }

    fn note_run(&self) -> (Run, Option<Run>) {
        (self.function.note_run(), self.layers.as_deref().map(Unpacked::note_run))
    }

    fn parts(&self) -> impl Iterator<Item = &Unpacked> {
        std::iter::once(&*self.function).chain(self.layers.as_deref())
    }
}

impl Sandbox for Process {
    type Monitor = sandbox::Monitor;

    fn set_concurrency_limit(&self, limit: u32) {
        self.sandbox.set_concurrency_limit(limit);
    }

    async fn invoke(&mut self, invocation: &Invocation, deadlines: Deadlines) -> Outcome {
        let _run = self.code.note_run();
        self.sandbox.invoke(invocation, deadlines).await
    }

    async fn invoke_streaming(
        &mut self,
        invocation: &Invocation,
        deadlines: Deadlines,
        sink: &impl ResponseSink,
    ) -> Outcome {
        let _run = self.code.note_run();
        self.sandbox.invoke_streaming(invocation, deadlines, sink).await
    }

    fn is_usable(&mut self) -> bool {
        self.sandbox.is_usable() && !self.code.is_recalled()
    }

    fn monitor(&self) -> Self::Monitor {
        self.sandbox.monitor()
    }

    async fn halt(&self) {
        self.sandbox.halt().await;
    }

    fn shut_down(self) -> Option<impl Future<Output = ()> + 'static> {
        let shutdown = self.sandbox.shut_down()?;
        Some(async move {
            shutdown.await;
            drop(self.code);
        })
    }
}

impl Template for TemplateProcess {
    type Monitor = sandbox::Monitor;

    fn is_usable(&self) -> bool {
        self.template.is_usable() && !self.code.is_recalled()
    }

    fn notes(&self) -> TemplateNotes {
        let (warning, shared_import) = (self.template.warning(), self.template.shared_import());
        TemplateNotes { warning, obstacles: self.obstacles.clone(), shared_import }
    }

    fn monitor(&self) -> Self::Monitor {
        self.template.monitor()
    }
}

impl Monitor for sandbox::Monitor {
    fn memory_bytes(&self) -> u64 {
        self.memory_bytes()
    }

    fn family_share_bytes(&self) -> Option<u64> {
        self.family_share_bytes()
    }

    fn cpu_time(&self) -> Duration {
        self.cpu_time()
    }

    fn tasks(&self) -> u64 {
        self.tasks()
    }

    fn is_runnable(&self) -> bool {
        self.is_runnable()
    }

    fn kill(&self) {
        self.kill();
    }
}
