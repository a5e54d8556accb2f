//! Sandboxes as isolated Linux processes, with their code from the cache and their output sent to the store.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{OptionFuture, try_join};
use futures::{FutureExt, TryFutureExt};
use lease::Time;
use lease::message::Refusal;
use model::{Invocation, LogLine, NodeConfig, Outcome, TenantId, Version};
use sandbox::{Blank, Folders, Machine, Output, StartError};
use store::nats::{CodeStore, LogSink};

use super::crew::{Crews, Member};
use super::turns::Turns;
use super::{Backend, Failure, Sandbox, Stage};
use crate::code::{self, Cache, Relay, Unpacked};

const SPARES: usize = 8;
const SPARE_EVERY: Duration = Duration::from_millis(100);

pub struct Real {
    machine: Machine,
    code: Rc<Cache<Arc<Relay>>>,
    relay: Arc<Relay>,
    turns: Turns,
    crews: Crews<Process>,
    logs: LogSink,
    memory_limit: Option<u64>,
}

pub struct Process {
    sandbox: sandbox::Sandbox,
    code: Rc<Unpacked>,
    layers: Option<Rc<Unpacked>>,
}

impl Real {
    /// Returns once the sandboxes of this worker's last life are dead. It does not wait for the store.
    pub fn open(config: &NodeConfig, identity: &wire::Identity) -> Result<Self> {
        let machine = Machine::open(config)?;
        tokio::task::spawn_local(keep_spares(machine.clone()));
        let cores = std::thread::available_parallelism()?.get() / config.workers_on_machine();
        let cache_limit = config.settings.code_cache_mb << 20;
        let cache_root = config.data_dir.join("code");
        let relay = Relay::new(CodeStore::connect(config)?, identity.clone(), config, cache_root.clone());
        Ok(Self {
            machine,
            code: Cache::open(cache_root, cache_limit, cores, relay.clone())?,
            relay,
            turns: Turns::new(cores),
            crews: Crews::new(cores),
            logs: LogSink::connect(config)?,
            memory_limit: config.settings.worker_memory_mb.map(|mb| mb << 20),
        })
    }

    async fn blank_for(&self, tenant: TenantId) -> Result<Blank, Failure> {
        Ok(self.machine.prepare(tenant).await.map_err(StartError::Platform)?)
    }

    fn log_for(&self, version: &Arc<Version>) -> Rc<dyn Fn(Output)> {
        let (logs, version) = (self.logs.clone(), version.clone());
        Rc::new(move |output| {
            let (request_id, message) = match output {
                Output::Line { request_id, text } => (request_id, text.to_owned()),
                Output::Dropped { request_id, bytes } => (
                    request_id,
                    format!("[lanternfish] {bytes} bytes were dropped: they were printed too fast"),
                ),
            };
            let unix_ms = wire::unix_ms();
            logs.push(version.log, &version.function_name, LogLine { unix_ms, request_id, message });
        })
    }
}

impl Backend for Real {
    type Sandbox = Member<Process>;

    async fn start(&self, version: &Arc<Version>, reach: impl Fn(Stage)) -> Result<Self::Sandbox, Failure> {
        let get = |code| self.code.get_for(version, code);
        let layers = OptionFuture::from(version.layers.as_ref().map(|layers| get(layers.merged)));
        let fetch = try_join(get(version.code), async { layers.await.transpose() });
        let mut fetch = pin!(fetch.map_err(|_logged| Failure::Refused(Refusal::CodeUnavailable)));
        let ((code, layers), blank) = tokio::select! {
            biased;
            code = &mut fetch => (code?, None),
            // A blank needs no code, so it is built while that is on its way.
            Ok(turn) = self.turns.take(version) => {
                try_join(fetch, self.blank_for(version.tenant).map_ok(Some).inspect(|_| drop(turn))).await?
            }
        };
        reach(Stage::AwaitingTurn);
        let turn = self.turns.take(version).await?;
        reach(Stage::Building);
        let blank = if let Some(blank) = blank { blank } else { self.blank_for(version.tenant).await? };
        reach(Stage::Init);
        let folders = Folders { code: code.path(), layers: layers.as_deref().map(Unpacked::path) };
        let sandbox = turn.end_with(blank.start(version, folders, self.log_for(version))).await?;
        Ok(self.crews.enlist(version.id, Process { sandbox, code, layers }))
    }

    fn is_backlogged(&self) -> bool {
        self.turns.are_used_up()
    }

    fn serve_peer(&self, peer: wire::Stream) {
        code::serve_peer(self.relay.clone(), peer);
    }

    async fn save_logs(&self) {
        self.logs.flush().await;
    }

    fn kill_all_at(&self, time: Option<Time>) {
        self.machine.kill_all_at(time.map(Into::into));
    }

    fn memory_shortfall(&self) -> u64 {
        let memory = self.machine.memory();
        metrics::gauge!("lanternfish_sandbox_memory_bytes").set(memory.sandboxes as f64);
        // The reserve is for what running sandboxes may take before the next look.
        let too_little_left = (memory.total / 10).saturating_sub(memory.available);
        let over_the_limit = match self.memory_limit.and_then(|limit| memory.sandboxes.checked_sub(limit)) {
            // Evicting frees no cached file, and the kernel drops those at need.
            Some(excess) => excess.saturating_sub(self.machine.cached_file_bytes()),
            None => 0,
        };
        too_little_left.max(over_the_limit)
    }
}

impl From<StartError> for Failure {
    fn from(error: StartError) -> Self {
        match error {
            StartError::Init(outcome) => Self::Init(outcome),
            StartError::Platform(error) => {
                tracing::warn!("can't start a sandbox: {error:#}");
                Self::Refused(Refusal::StartFailed)
            }
        }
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

impl Process {
    fn folders(&self) -> impl Iterator<Item = &Unpacked> {
        std::iter::once(&*self.code).chain(self.layers.as_deref())
    }
}

impl Sandbox for Process {
    async fn invoke(&mut self, invocation: &Invocation, end: Time) -> Outcome {
        self.folders().for_each(Unpacked::note_run);
        self.sandbox.invoke(invocation, end.into()).await
    }

    fn is_usable(&mut self) -> bool {
        self.sandbox.is_usable() && !self.folders().any(Unpacked::is_recalled)
    }

    fn memory_bytes(&self) -> u64 {
        self.sandbox.memory_bytes()
    }

    async fn halt(&self) {
        self.sandbox.halt().await;
    }

    async fn destroy(self) {
        self.sandbox.destroy().await;
    }
}
