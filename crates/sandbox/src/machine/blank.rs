//! A sandbox that is built and has no function yet, and the launch of its runtime.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream as BlockingStream;
use std::sync::Arc;

use anyhow::Context;
use init::PlatformAccess;
use linux::cgroup::OwnedCgroup;
use linux::message;
use model::{TenantId, Version};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use super::{Init, Machine, StartError, receipt};
use crate::class_archive::Sharing;
use crate::launch::{self, Folders, find_extensions};
use crate::{LogWriter, Monitor, Sandbox};

/// A sandbox that is ready for any function of one tenant.
pub struct Blank {
    pub(super) machine: Machine,
    pub(super) tenant: TenantId,
    pub(super) is_template: bool,
    pub(super) init: Arc<Init>,
    pub(super) channel: UnixStream,
    pub(super) output: BlockingStream,
    pub(super) cgroup: Arc<OwnedCgroup>,
    pub(super) init_cgroup: Arc<OwnedCgroup>,
    pub(super) tmp: OwnedFd,
}

impl Blank {
    pub fn monitor(&self) -> Monitor {
        Monitor::new(self.cgroup.clone())
    }

    /// As [`Machine::start`].
    pub async fn start(
        self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
    ) -> Result<Sandbox, StartError> {
        // An extension that answers the invokes itself would not read the cache.
        let has_extensions = find_extensions(version, folders).is_some();
        let machine = self.machine.clone();
        let mut sharing = Sharing::of(machine.class_archives(), version, folders);
        let mut sandbox = self.launch(version, folders, log, |launch| sharing.add_to(launch)).await?;
        let compile_cache = machine.compile_caches().get(version).filter(|_| !has_extensions);
        if let Some(offered) =
            sharing.during(sandbox.await_init(compile_cache)).await.map_err(StartError::Init)?
        {
            sandbox.keep_compile_cache(machine.compile_caches(), version, offered);
        }
        sandbox.class_archive = sharing.finish(machine, version, folders);
        if !has_extensions && !launch::uses_runtime_api(version) {
            sandbox.allow_mailbox();
        }
        Ok(sandbox)
    }

    pub(crate) fn init(&self) -> Arc<Init> {
        self.init.clone()
    }

    /// Starts the runtime, and does not wait for it.
    pub(crate) async fn launch(
        mut self,
        version: &Version,
        folders: Folders<'_>,
        log: LogWriter,
        adjust: impl FnOnce(&mut init::Launch),
    ) -> anyhow::Result<Sandbox> {
        assert_eq!(version.tenant, self.tenant, "a blank sandbox belongs to one tenant");
        let machine = &self.machine.0;
        let account = machine.accounts.open(version, self.cgroup.clone(), self.init_cgroup);
        let access = PlatformAccess { relay: machine.api_listener.local_addr()?, key: account.key };
        machine.tmp_space.admit(self.tmp, &self.cgroup, version)?;
        let memory_limit = machine.tmp_space.first_limit(&self.cgroup, version);
        let mut launch = if version.container.is_some() {
            launch::describe_container(version, folders, &machine.region, access, memory_limit)?
        } else {
            let runtime = self.machine.runtime(version.runtime, version.image().map(|image| image.hash));
            let runtime = runtime.with_context(|| format!("this machine lacks {}", version.runtime))?;
            launch::describe(version, folders, &runtime, &machine.region, access, memory_limit)?
        };
        launch::log_to(&mut launch, log.stream(), version);
        adjust(&mut launch);
        self.channel.write_all(&message::encode(&launch)).await.context("the blank sandbox is dead")?;
        self.init.keep_network_figures(receipt(&self.channel).await?);

        if !self.is_template {
            let cgroup = self.cgroup.clone();
            // If this fails, only the tenant's own sandboxes suffer.
            tokio::task::spawn_blocking(move || cgroup.set_cpu_weight(1.0));
        }
        machine.kernel_memory.admit(&self.cgroup, Some(&self.init), version.memory_mb);
        let freezer_handle = machine.freezer.admit(self.cgroup, version.memory_mb, self.is_template);
        let sandbox =
            Sandbox::new(version, self.init, self.channel, self.output, log, freezer_handle, account)?;
        Ok(sandbox.with_waiver(self.machine.waiver_of(version.tenant)))
    }
}
