//! Which thread holds a serving thread's links to owners and workers.

use std::time::{Duration, Instant};

use futures::FutureExt;
use invoker::{Invoker, LinkThread, Relayed, SharedInvoker, StreamSender};
use model::{
    Answer, AuthContext, Authorized, Invocation, InvokeError, NodeConfig, PartitionId, Revision, Role,
    Target, TenantId,
};
use wire::Identity;

/// With fewer workers and placement nodes, crossing threads costs more than the packets that it saves.
const MIN_PEERS_TO_SHARE: usize = 24;
/// A link thread does about a quarter of an invoke's work.
const THREADS_PER_LINK_THREAD: usize = 3;

pub enum Links {
    Own(Invoker),
    Shared(SharedInvoker),
}

/// The serving threads take these in turn. If there are none, each has links of its own.
pub fn spawn_link_threads(config: &NodeConfig) -> anyhow::Result<Vec<LinkThread>> {
    let identity = Identity::load(config)?;
    let spawn = |index| Ok(LinkThread::spawn(format!("link-{index}"), config, &identity)?);
    (0..link_thread_count(config)).map(spawn).collect()
}

pub fn link_thread_count(NodeConfig { topology, settings, .. }: &NodeConfig) -> usize {
    let peers = topology.with_role(Role::Worker).count() + topology.with_role(Role::Placement).count();
    let is_worthwhile = peers >= MIN_PEERS_TO_SHARE && settings.frontend_threads >= THREADS_PER_LINK_THREAD;
    let by_default =
        if is_worthwhile { settings.frontend_threads.div_ceil(THREADS_PER_LINK_THREAD) } else { 0 };
    settings.frontend_link_threads.unwrap_or(by_default)
}

impl Links {
    pub fn new(config: &NodeConfig, identity: &Identity, link_thread: Option<LinkThread>) -> Self {
        match link_thread {
            Some(thread) => Self::Shared(thread.connect()),
            None => Self::Own(Invoker::new(config, identity)),
        }
    }

    /// See [`Invoker::invoke`].
    #[expect(clippy::too_many_arguments, reason = "they are those of `Invoker::invoke`")]
    pub fn invoke(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        stream: Option<&StreamSender>,
        relayed: Relayed,
        arrived: Instant,
        timeout_hint: Duration,
    ) -> impl Future<Output = (Result<Answer, InvokeError>, Duration)> {
        match self {
            Self::Own(it) => it
                .invoke(partition, target, pass, invocation, stream, relayed, arrived, timeout_hint)
                .left_future(),
            Self::Shared(it) => it
                .invoke(partition, target, pass, invocation, stream, relayed, arrived, timeout_hint)
                .right_future(),
        }
    }

    /// See [`Invoker::account_revision`].
    pub async fn account_revision(
        &self,
        partition: PartitionId,
        tenant: TenantId,
    ) -> Result<Revision, InvokeError> {
        match self {
            Self::Own(invoker) => invoker.account_revision(partition, tenant).await,
            Self::Shared(invoker) => invoker.account_revision(partition, tenant).await,
        }
    }

    /// See [`Invoker::authorize`].
    pub async fn authorize(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
    ) -> Result<Authorized, InvokeError> {
        match self {
            Self::Own(invoker) => invoker.authorize(partition, target, pass).await,
            Self::Shared(invoker) => invoker.authorize(partition, target, pass).await,
        }
    }
}
