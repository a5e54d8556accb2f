//! One task for each link, which feeds what it hears to the node.

use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use lease::CallerId;
use lease::time::PLACEMENT_LINK_SILENCE;
use model::{HostId, PartitionId, Topology};
use protocol::*;
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;
use tokio::time::sleep;
use wire::{Limits, Stream};

use crate::links::{Input, Links};
use crate::live_workers::{self, Listing};
use crate::machines;
use crate::node::Node;
use crate::tuning::MAX_READ_IN_A_ROW;

const LIMITS: Limits = Limits { max_buffered_bytes: 32 << 20, silence: PLACEMENT_LINK_SILENCE };
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub async fn caller(links: &Links, topology: &Topology, stream: Stream) {
    let zone = topology.nodes.iter().find(|it| it.name == stream.peer().name).and_then(model::Node::zone_id);
    let polls_queues = stream.peer().role == model::Role::Dispatcher;
    let (sender, mut receiver) = wire::link(stream, LIMITS);
    let _announcing = polls_queues.then(|| machines::announce(&sender, Response::Machines));
    let _listing = live_workers::announce(&sender);
    let caller = CallerId(links.next_id().0);
    links.callers.borrow_mut().insert(caller, sender);
    links.hear(Input::CallerJoined(caller, zone));
    let mut in_a_row = 0;
    loop {
        in_a_row += 1;
        let request = match receiver.recv().now_or_never() {
            Some(request) => request,
            None => receiver.recv().inspect(|_| in_a_row = 1).await,
        };
        let Ok(request) = request else { break };
        links.hear(Input::Request(caller, request));
        if in_a_row % MAX_READ_IN_A_ROW == 0 {
            tokio::task::yield_now().await;
        }
    }
    links.callers.borrow_mut().remove(&caller);
    links.hear(Input::CallerLost(caller));
}

pub async fn worker(links: &Links, topology: &Topology, stream: Stream) {
    let peer = stream.peer().clone();
    let worker = peer.name.clone();
    let (sender, mut receiver) = wire::link::<ToWorker, FromWorker>(stream, LIMITS);
    let Ok(FromWorker::Hello(hosts)) = receiver.recv().await else { return };
    if !peer.may_present(&hosts, topology) {
        return tracing::warn!(worker, "a worker claims hosts that it was not given");
    }
    let link = links.next_id();
    links.workers.borrow_mut().insert(link, sender.clone());
    links.hear(Input::WorkerJoined(link, hosts.clone()));

    let _announcing = machines::announce(&sender, ToWorker::Machines);
    let mut told_version = None;
    let mut listing = None;
    let partitions: FxHashMap<HostId, PartitionId> =
        hosts.iter().map(|host| (host.id, host.partition)).collect();
    while let Ok(message) = receiver.recv().await
        && !sender.is_closed()
    {
        if let Some(version) =
            wire::learned_cluster_version().filter(|it| told_version.replace(*it) != Some(*it))
        {
            sender.send(&ToWorker::ClusterVersion(version));
        }
        match message {
            FromWorker::Host(message) => {
                let Some(&partition) = partitions.get(&message.host) else { break };
                if let HostEvent::Report(report) = &message.news {
                    listing.get_or_insert_with(|| Listing::new(report.worker));
                }
                links.hear(Input::News(link, partition, message));
            }
            FromWorker::AskForNetworks { stamp, tenants } if tenants.len() <= MAX_TENANTS_IN_QUESTION => {
                links.hear(Input::AskForNetworks(link, stamp, tenants))
            }
            FromWorker::Presign(name) => match links.presigner.sign(name).await {
                Ok(urls) => sender.send(&ToWorker::Presigned(name, urls)),
                Err(error) => tracing::warn!(worker, "can't presign a read: {error:#}"),
            },
            _ => break,
        }
    }
    links.workers.borrow_mut().remove(&link);
    links.hear(Input::WorkerLost(link, hosts));
}

pub async fn control(node: Rc<Node>, stream: Stream) {
    let (sender, mut receiver) = wire::link(stream, LIMITS);
    let _announcing = machines::announce(&sender, Answer::Machines);
    while let Ok(query) = receiver.recv().await {
        match query {
            Query::Applied { partition, tenant, revision } => {
                node.await_applied(partition, tenant, revision, sender.clone())
            }
            Query::Initialized { partition, version } => {
                if let Some(sandboxes) = node.initialized(partition, version) {
                    sender.send(&Answer::Initialized { version, sandboxes });
                }
            }
            Query::Template { partition, version } => {
                if let Some(state) = node.template(partition, version) {
                    sender.send(&Answer::Template { version, state });
                }
            }
            Query::Prewarm { partition, alias_move } => {
                let answer =
                    node.step(|placement, now, out| placement.prewarm_for(partition, alias_move, now, out));
                if let Some(progress) = answer {
                    sender.send(&Answer::Prewarm {
                        version: alias_move.to,
                        progress,
                        shifts_at: alias_move.shifts_at,
                    });
                }
            }
            Query::CheckInit { partition, tenant, function, version } => {
                let of = (tenant, function, version);
                if let Some(state) =
                    node.step(|placement, now, out| placement.check_init(partition, of, now, out))
                {
                    sender.send(&Answer::InitChecked { version, state });
                }
            }
            Query::Status => sender.send(&Answer::Status(node.status())),
            Query::RecentLeases { ticket, hosts, within } => {
                let leases = node.step(|placement, now, _| placement.recent_leases(&hosts, within, now));
                sender.send(&Answer::RecentLeases(ticket, leases));
            }
            Query::TenantMetrics { ticket, tenant, since } => {
                if let Some(figures) = node.watches.borrow_mut().figures(tenant, since) {
                    sender.send(&Answer::TenantMetrics(ticket, figures.into()));
                }
            }
            Query::CheckKey { ticket, tenant, key } => {
                let (node, sender, arrived) = (node.clone(), sender.clone(), wire::now());
                spawn_local(async move {
                    loop {
                        match node
                            .step(|placement, now, out| placement.is_revoked(tenant, &key, arrived, now, out))
                        {
                            Poll::Ready(Some(is_revoked)) => {
                                return sender.send(&Answer::KeyChecked { ticket, is_revoked });
                            }
                            Poll::Ready(None) => return,
                            Poll::Pending => sleep(WITNESS_POLL_INTERVAL).await,
                        }
                    }
                });
            }
            Query::TakeOver { partition, epoch, .. } => {
                node.step(|placement, now, out| placement.take_over(partition, epoch, node.id, now, out));
            }
        }
    }
}
