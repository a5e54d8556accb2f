//! Sandboxes as isolated Linux processes, with their code from the cache and their output sent to the store.

mod code;
mod logs;
mod process;
mod readings;
mod starts;

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use blobs::CodeStore;
use controller::MemoryReading;
use function_logs::LogSink;
use lease::Time;
use model::{NodeConfig, Role};
use process::Process;
use sandbox::{Machine, NetworkGrants};

use super::Backend;
use crate::api_relay;
use crate::code::{Cache, Relay};
use crate::descriptors::{Budget, TemplateQuota};
use crate::runtimes::Runtimes;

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

impl Real {
    /// Returns once the sandboxes of this worker's last life are dead. It does not wait for the store.
    pub fn open(config: &NodeConfig, identity: &wire::Identity) -> Result<Self> {
        let machine = Machine::open(config)?;
        tokio::task::spawn_local(starts::keep_spares(machine.clone()));
        crate::code::start_threads();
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
}

impl Backend for Real {
    fn network_grants(&self) -> Option<&Arc<NetworkGrants>> {
        Some(self.machine.network_grants())
    }

    fn add_frontend(&self, address: SocketAddr) {
        self.frontends.lock().expect("nothing panics while holding it").insert(address);
    }

    fn order_kill(&self, process: &mut Process, time: Time) -> Option<std::rc::Rc<sandbox::KillOrder>> {
        Some(self.machine.order_kill(&mut process.sandbox, time.into()))
    }

    fn set_guard(&self, time: Option<Time>) {
        self.machine.set_guard(time.map(Into::into));
    }
}
