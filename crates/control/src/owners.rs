//! Questions for the placement nodes. All are asked, since only they know which owns a partition.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use function_logs::AskOwners;
use futures::future::BoxFuture;
use model::{
    Epoch, FunctionId, HostId, NodeConfig, PartitionId, PlacementId, Revision, Role, Seen, TenantId,
    TenantMetrics, Topology, VersionId,
};
use protocol::{
    AliasMove, Answer, HostLeases, InitCheck, PartitionStatus, PrewarmProgress, Query, TemplateState, Ticket,
    WorkerHosts,
};
use tokio::sync::broadcast;
use tokio::time::timeout;

/// Long enough for a partition to fail over.
const CONFIRM_WITHIN: Duration = Duration::from_secs(8);
/// A question is lost on a node that is not linked, or not yet the owner.
const ASK_AGAIN: Duration = Duration::from_millis(100);
const STATUS_WITHIN: Duration = Duration::from_millis(500);
const LINK: wire::Limits = wire::Limits { max_buffered_bytes: 1 << 20, silence: Duration::from_secs(2) };

/// Returns once every new lease in the cluster reflects `revision`. It takes a control node's credentials.
pub async fn confirm_everywhere(config: &NodeConfig, revision: Revision) -> anyhow::Result<()> {
    let owners = Owners::link(&config.topology, &wire::Identity::load(config)?);
    let confirm = |id| owners.confirm(PartitionId(id), TenantId::ALL, revision);
    futures::future::try_join_all((0..config.topology.partitions).map(confirm)).await.map(drop)
}

#[derive(Clone)]
pub struct Owners {
    /// Has a receiver for each link that is up.
    queries: broadcast::Sender<Query>,
    statuses: broadcast::Sender<(PlacementId, Vec<PartitionStatus>)>,
    counts: broadcast::Sender<(VersionId, u32)>,
    templates: broadcast::Sender<(VersionId, TemplateState)>,
    prewarming: broadcast::Sender<(MoveSubject, PrewarmProgress)>,
    init_checks: broadcast::Sender<(VersionId, InitCheck)>,
    figures: broadcast::Sender<(Ticket, Arc<TenantMetrics>)>,
    applied: broadcast::Sender<(PartitionId, TenantId, Revision)>,
    checked_keys: broadcast::Sender<(Ticket, bool)>,
    leases: broadcast::Sender<(Ticket, Vec<HostLeases>)>,
}

/// A move that took another's answer would have two questions on their way, and the owner would take the second for a prompt one.
#[derive(Clone, Debug, PartialEq)]
struct MoveSubject(VersionId, Option<u64>);

impl Owners {
    fn unlinked() -> Self {
        Self {
            queries: broadcast::Sender::new(4096),
            statuses: broadcast::Sender::new(256),
            counts: broadcast::Sender::new(4096),
            templates: broadcast::Sender::new(4096),
            prewarming: broadcast::Sender::new(4096),
            init_checks: broadcast::Sender::new(4096),
            figures: broadcast::Sender::new(4096),
            applied: broadcast::Sender::new(4096),
            checked_keys: broadcast::Sender::new(4096),
            leases: broadcast::Sender::new(1024),
        }
    }

    pub fn link(topology: &Topology, identity: &wire::Identity) -> Self {
        let owners = Self::unlinked();
        for (node, address) in (0..).map(PlacementId).zip(topology.addresses(Role::Placement)) {
            let (owners, identity) = (owners.clone(), identity.clone());
            tokio::task::spawn_local(async move {
                let session = async |sender, receiver| owners.converse(node, sender, receiver).await;
                wire::keep_linked(&identity, address, LINK, session).await
            });
        }
        owners
    }

    /// Returns once every new lease of the tenant in the partition reflects `revision`.
    pub async fn confirm(
        &self,
        partition: PartitionId,
        tenant: TenantId,
        revision: Revision,
    ) -> anyhow::Result<()> {
        let mut answers = self.applied.subscribe();
        let is_ours = |(of, whose, applied)| (of, whose) == (partition, tenant) && applied >= revision;
        let keep_asking = async {
            loop {
                _ = self.queries.send(Query::Applied { partition, tenant, revision });
                let answer = async { while !answers.recv().await.is_ok_and(is_ours) {} };
                if timeout(ASK_AGAIN, answer).await.is_ok() {
                    return;
                }
            }
        };
        let confirmed = timeout(CONFIRM_WITHIN, keep_asking).await;
        confirmed.with_context(|| format!("no owner of partition {partition} confirmed revision {revision}"))
    }

    /// Waits for as long as no owner of the tenant answers.
    pub async fn is_revoked(&self, tenant: TenantId, key: Seen) -> bool {
        let ticket = rand::random();
        loop {
            let query = Query::CheckKey { ticket, tenant, key: key.clone() };
            if let Some(is_revoked) = self.ask_about(ticket, query, &self.checked_keys).await {
                return is_revoked;
            }
        }
    }

    /// The node bids once, if it is linked and the partition is still in that epoch.
    pub fn ask_to_take_over(&self, partition: PartitionId, epoch: Epoch, node: PlacementId) {
        _ = self.queries.send(Query::TakeOver { partition, epoch, node });
    }

    /// How many of a version's sandboxes are initialized. With no owner to say, none count.
    pub async fn initialized(&self, partition: PartitionId, version: VersionId) -> u32 {
        self.ask_about(version, Query::Initialized { partition, version }, &self.counts).await.unwrap_or(0)
    }

    /// The best state of any of a version's templates, unless no owner answers in time.
    pub async fn template(&self, partition: PartitionId, version: VersionId) -> Option<TemplateState> {
        self.ask_about(version, Query::Template { partition, version }, &self.templates).await
    }

    /// Starts some of the sandboxes that an alias's next version needs. Returns whether to ask again.
    pub async fn prewarm(&self, partition: PartitionId, alias_move: AliasMove) -> PrewarmProgress {
        let query = Query::Prewarm { partition, alias_move };
        self.ask_about(MoveSubject(alias_move.to, alias_move.shifts_at), query, &self.prewarming)
            .await
            .unwrap_or_default()
    }

    /// Starts a sandbox of a version, unless it has one.
    pub async fn check_init(
        &self,
        partition: PartitionId,
        tenant: TenantId,
        function: FunctionId,
        version: VersionId,
    ) -> InitCheck {
        let query = Query::CheckInit { partition, tenant, function, version };
        self.ask_about(version, query, &self.init_checks).await.unwrap_or(InitCheck::Pending)
    }

    async fn ask_about<S: Clone + PartialEq, T: Clone>(
        &self,
        subject: S,
        query: Query,
        answers: &broadcast::Sender<(S, T)>,
    ) -> Option<T> {
        let mut answers = answers.subscribe();
        _ = self.queries.send(query);
        let ours = async {
            loop {
                match answers.recv().await {
                    Ok((about, answer)) if about == subject => return answer,
                    _ => {}
                }
            }
        };
        timeout(STATUS_WITHIN, ours).await.ok()
    }

    /// The owner's figures for a tenant, or another node's while there is no owner.
    pub async fn figures(&self, tenant: TenantId, since: u64) -> anyhow::Result<Arc<TenantMetrics>> {
        let (mut answers, ticket, mut best) = (self.figures.subscribe(), rand::random(), None);
        let mut awaited = self.queries.send(Query::TenantMetrics { ticket, tenant, since }).unwrap_or(0);
        let gather = async {
            while awaited > 0 {
                if let Ok((answered, figures)) = answers.recv().await
                    && answered == ticket
                {
                    awaited = if figures.from_owner { 0 } else { awaited - 1 };
                    best = Some(figures);
                }
            }
        };
        _ = timeout(STATUS_WITHIN, gather).await;
        best.context("no placement node answers, or they watch as many tenants as they can")
    }

    /// What each node that answers in time says that it owns.
    pub async fn status(&self) -> Vec<(PlacementId, Vec<PartitionStatus>)> {
        let mut statuses = self.statuses.subscribe();
        let asked = self.queries.send(Query::Status).unwrap_or(0);
        let mut answers = std::collections::BTreeMap::new();
        let gather = async {
            while answers.len() < asked {
                answers.extend(statuses.recv().await);
            }
        };
        _ = timeout(STATUS_WITHIN, gather).await;
        answers.into_iter().collect()
    }

    async fn converse(
        &self,
        node: PlacementId,
        link: wire::Sender<Query>,
        mut answers: wire::Receiver<Answer>,
    ) {
        let mut queries = self.queries.subscribe();
        loop {
            tokio::select! {
                query = queries.recv() => match query {
                    Ok(Query::TakeOver { node: heir, .. }) if heir != node => {}
                    query => query.iter().for_each(|query| link.send(query)),
                },
                answer = answers.recv() => match answer {
                    Ok(Answer::Applied { partition, tenant, revision }) => {
                        _ = self.applied.send((partition, tenant, revision));
                    }
                    Ok(Answer::Initialized { version, sandboxes }) => _ = self.counts.send((version, sandboxes)),
                    Ok(Answer::Template { version, state }) => _ = self.templates.send((version, state)),
                    Ok(Answer::Prewarm { version, progress, shifts_at }) => _ = self.prewarming.send((MoveSubject(version, shifts_at), progress)),
                    Ok(Answer::InitChecked { version, state }) => _ = self.init_checks.send((version, state)),
                    Ok(Answer::Status(partitions)) => _ = self.statuses.send((node, partitions)),
                    Ok(Answer::TenantMetrics(ticket, figures)) => _ = self.figures.send((ticket, figures)),
                    Ok(Answer::KeyChecked { ticket, is_revoked }) => _ = self.checked_keys.send((ticket, is_revoked)),
                    Ok(Answer::RecentLeases(ticket, hosts)) => _ = self.leases.send((ticket, hosts)),
                    Ok(Answer::Machines(addresses)) => _ = model::learn_added_machines(&addresses),
                    Err(_closed) => return,
                },
            }
        }
    }
}

impl AskOwners for Owners {
    fn last_leases(&self) -> BoxFuture<'_, Vec<(HostId, IpAddr, Duration)>> {
        Box::pin(async {
            let partitions = self.status().await.into_iter().flat_map(|(_, partitions)| partitions);
            let hosts = partitions.flat_map(|partition| partition.hosts);
            hosts.filter_map(|it| Some((it.host, it.worker?.ip(), it.since_last_lease?))).collect()
        })
    }

    fn recent_leases(&self, hosts: WorkerHosts, within: Duration) -> BoxFuture<'_, Vec<HostLeases>> {
        Box::pin(async move {
            let (mut answers, ticket, mut all) = (self.leases.subscribe(), rand::random(), Vec::new());
            let mut awaited = self.queries.send(Query::RecentLeases { ticket, hosts, within }).unwrap_or(0);
            let gather = async {
                while awaited > 0 {
                    if let Ok((answered, hosts)) = answers.recv().await
                        && answered == ticket
                    {
                        all.extend(hosts);
                        awaited -= 1;
                    }
                }
            };
            _ = timeout(STATUS_WITHIN, gather).await;
            all
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_move_does_not_take_the_answer_to_another_move_to_its_version() {
        let (owners, to) = (Owners::unlinked(), VersionId(7));
        let alias_move = AliasMove {
            tenant: TenantId(1),
            function: FunctionId(1),
            from: [None; 2],
            canary_parts_per_million: 0,
            to,
            parts_per_million: 1_000_000,
            shifts_at: Some(1),
        };
        let progress = PrewarmProgress { is_under_way: true, is_large: true };
        let answer =
            |shifts_at| owners.prewarming.send((MoveSubject(to, Some(shifts_at)), progress)).unwrap();
        let mut question = pin!(owners.prewarm(PartitionId(0), alias_move));
        assert!(poll!(&mut question).is_pending());

        answer(2);
        assert!(poll!(&mut question).is_pending());

        answer(1);
        assert_eq!(question.await, progress);
    }
}
