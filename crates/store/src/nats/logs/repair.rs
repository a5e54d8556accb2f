//! Gives each server the log batches that only the others have. A server can have lost or missed some only while it was
//! not connected, so the servers are compared whenever one connects.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use futures::future::{join_all, select_all, try_join_all};
use model::LogId;
use tokio::time::sleep;

use super::batch::Batch;
use super::sink::WRITE_PATIENCE;
use super::subject::{Order, Subject};
use crate::nats::report_failure;
use crate::nats::servers::{Server, Servers, within};
use crate::nats::session::{Session, Start};
use crate::nats::wholeness::Wholeness;

const TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const COPIES_AT_ONCE: usize = 32;

pub async fn keep_whole(servers: &Servers, wholeness: &[Wholeness], retention: Duration) {
    loop {
        wholeness.iter().for_each(|it| it.set_logs(false));
        let sessions: Vec<_> = servers.iter().map(Server::current).collect();
        let connects = servers.iter().zip(&sessions).map(|(server, old)| {
            Box::pin(async move {
                if let Some(old) = old {
                    old.closed().await;
                }
                server.session().await
            })
        });
        let repair = async {
            loop {
                let started = tokio::time::Instant::now();
                if repair_all(servers, wholeness, retention).await {
                    std::future::pending::<()>().await;
                }
                sleep(MIN_RETRY_DELAY + started.elapsed()).await;
            }
        };
        tokio::select! {
            biased;
            _ = select_all(connects) => {}
            () = repair => {}
        }
    }
}

/// A connected server, as it was when a repair began.
struct Peer<'a> {
    name: &'a str,
    wholeness: &'a Wholeness,
    session: Session,
    /// Later batches are still on their way to the others.
    last: u64,
    batches_by_subject: BTreeMap<String, u64>,
}

/// Returns whether all connected servers are whole.
async fn repair_all(servers: &Servers, wholeness: &[Wholeness], retention: Duration) -> bool {
    let connected =
        servers.iter().zip(wholeness).filter_map(|(server, it)| Some((server, it, server.current()?)));
    let peers = connected.map(|(server, wholeness, session)| async move {
        let survey =
            async { Ok((session.extent("LOGS").await?.last, session.subjects("LOGS", "log.>").await?)) };
        let surveyed = tokio::select! {
            surveyed = within(TIMEOUT, survey) => surveyed,
            () = session.closed() => return Err(()),
        };
        let (last, batches_by_subject) =
            surveyed.map_err(|error| report_failure("repair_logs", &server.name, &error))?;
        Ok(Peer { name: &server.name, wholeness, session, last, batches_by_subject })
    });
    let Ok(peers) = try_join_all(peers).await else { return false };
    let logs = logs_that_differ(&peers);
    if !logs.is_empty() {
        sleep(WRITE_PATIENCE).await;
    }
    let (logs, peers) = (&logs, &peers);
    let fill = async |target: &Peer<'_>| {
        for &log in logs {
            if let Err(error) = fill(target, peers, log, retention).await {
                report_failure("repair_logs", target.name, &error);
                return false;
            }
        }
        target.wholeness.set_logs(true);
        true
    };
    join_all(peers.iter().filter(|peer| !peer.wholeness.has_logs()).map(fill)).await.into_iter().all(|it| it)
}

/// A log is taken to be alike on all servers if they all have as many batches of each function and size.
fn logs_that_differ(peers: &[Peer]) -> BTreeSet<LogId> {
    let mut counts = BTreeMap::<Subject, Vec<u64>>::new();
    for (index, peer) in peers.iter().enumerate() {
        for (subject, batches) in &peer.batches_by_subject {
            if let Some(subject) = Subject::parse(subject) {
                let counts = counts.entry(Subject { order: Order::OnTime, ..subject });
                counts.or_insert_with(|| vec![0; peers.len()])[index] += batches;
            }
        }
    }
    let differ = counts.iter().filter(|(_, counts)| counts.iter().any(|count| *count != counts[0]));
    differ.map(|(subject, _)| subject.log).collect()
}

async fn fill(target: &Peer<'_>, peers: &[Peer<'_>], log: LogId, retention: Duration) -> Result<()> {
    // Older copies first, since batches that are stored in order of age are the cheapest to trim.
    let scans = |peer: &Peer| {
        [Order::Late, Order::OnTime]
            .map(|order| peer.session.scan("LOGS", format!("{}.>", order.prefix(log)), Start::Sequence(1)))
    };
    let mut held = HashSet::new();
    for mut messages in scans(target) {
        while let Some(message) = messages.try_next().await? {
            held.extend(Batch::decode(&message.payload).map(|batch| batch.id));
        }
    }
    for source in peers.iter().filter(|peer| peer.name != target.name) {
        for messages in scans(source) {
            let earlier =
                messages.try_take_while(|message| std::future::ready(Ok(message.sequence <= source.last)));
            let missing = earlier.try_filter_map(|message| {
                let subject = Subject::parse(&message.subject).filter(|it| it.covers(&message.payload));
                let batch = Batch::decode(&message.payload).filter(|batch| !batch.has_expired(retention));
                let copy = subject.zip(batch).filter(|(_, batch)| held.insert(batch.id));
                let copy = copy.map(|(subject, batch)| {
                    (
                        Subject { order: Order::Late, ..subject }.to_string(),
                        batch.id ^ log.0,
                        message.payload.clone(),
                    )
                });
                std::future::ready(Ok(copy))
            });
            // Every control node does this at the same time.
            let store = |(subject, id, payload)| async move {
                within(TIMEOUT, target.session.append_once(subject, id, payload)).await.map(drop)
            };
            let copied = missing.try_for_each_concurrent(COPIES_AT_ONCE, store).await;
            copied.with_context(|| format!("copying from {}", source.name))?;
        }
    }
    Ok(())
}
