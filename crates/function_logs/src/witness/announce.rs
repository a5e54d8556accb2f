//! Writes the notices that are due to functions' logs.

use catalog::Mirror;
use futures::future::join_all;
use futures::{StreamExt, stream};
use model::LogEntry;
use ring::digest::{SHA256, digest};
use tokio::time::sleep;

use super::everyone::Silences;
use super::{LOSSES_AT_ONCE, LastLeases, Life, Notices, RETURNED};
use crate::batch::{Batch, Source, encode, shipments};
use crate::messages::{FunctionLog, Reply, Request};
use crate::service::Node;
use crate::shard::Shard;
use crate::tuning::WITNESS_TICK;

const MISSED: &str =
    "the bucket has lost or hidden some objects, so lines from just before this time may be missing";

impl Notices {
    /// Says whether all are stored.
    pub(super) async fn store(&self, node: &Node, source: Source) -> bool {
        let batch = |(log, function): &FunctionLog| {
            let hash = digest(&SHA256, &encode(&(self.id, self.text == RETURNED, log, function)));
            let number = u64::from_le_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes"));
            Batch::new(*log, function, number >> 1, &[LogEntry::notice(self.unix_ms, self.text)])
        };
        let mut appends = Vec::new();
        for shard in Shard::all() {
            let batches = self.functions.iter().filter(|(log, _)| Shard::of(*log) == shard).map(batch);
            appends.extend(
                shipments(batches).map(|payload| node.call(Request::Append { shard, source }, payload)),
            );
        }
        join_all(appends).await.iter().all(|reply| matches!(reply, Reply::Stored(..)))
    }
}

/// What fails is tried again at the next tick.
pub async fn keep_announcing(node: Node, mirror: Mirror, leases: LastLeases) {
    let mut silences = Silences::default();
    for tick in 0.. {
        sleep(WITNESS_TICK).await;
        leases.look_up(&node.witness, node.witness.overdue(tick)).await;
        let due = stream::iter(node.witness.tick())
            .map(|(source, life)| announce(&node, &mirror, &leases, source, life));
        let unlisted = due.buffered(LOSSES_AT_ONCE).collect::<Vec<_>>().await;
        silences.announce(&node, &mirror, unlisted.into_iter().flatten().collect()).await;
        announce_missed_segments(&node, &mirror).await;
        node.witness.save().await;
    }
}

/// Gives back a life that is lost, and whose whole list no node has.
async fn announce(
    node: &Node,
    mirror: &Mirror,
    leases: &LastLeases,
    source: Source,
    mut life: Life,
) -> Option<(Source, Life)> {
    let replies = node.router.call_all(&Request::Liveness { source, life: life.id }).await;
    if life.has_returned()
        || node.witness.confirm(source, &life, &replies)
            && leases.complete_list(&node.witness, source, &mut life, &mirror.catalog()).await
    {
        let Some(notices) = life.notices((node.store.storage.clock)()) else { return Some((source, life)) };
        if notices.store(node, source).await {
            node.witness.mark_announced(source, &life);
        }
    }
    None
}

async fn announce_missed_segments(node: &Node, mirror: &Mirror) {
    let storage = &node.store.storage;
    for shard in Shard::all() {
        let Some(end) = storage.heads.missed(shard) else { continue };
        let mut functions = all_functions(mirror);
        functions.retain(|(log, _)| Shard::of(*log) == shard && end > storage.horizon());
        let notices = Notices { text: MISSED, unix_ms: end.unix_ms(), id: [end.0, 0], functions };
        if notices.store(node, Source::worker("bucket/lost")).await {
            storage.heads.mark_announced(shard, end);
        }
    }
}

pub(super) fn all_functions(mirror: &Mirror) -> Vec<FunctionLog> {
    let mut functions = Vec::new();
    for account in mirror.catalog().tenants() {
        functions.extend(account.functions.keys().map(|name| (account.tenant.log, name.clone())));
    }
    functions
}
