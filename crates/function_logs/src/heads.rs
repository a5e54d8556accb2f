//! Where each shard's log ends, as the control nodes remember it apart from the bucket.
//!
//! A segment names the one before it, so a listing shows every gap except one at the end. A holder therefore tells the other
//! control nodes of each new segment before it shows or confirms the lines, and a successor asks them. Each also keeps a copy on its disk.
//! While one of them does not answer, etcd is told in its place, and a successor that can't ask them all asks etcd.
//! In case all those copies are lost, workers save the [`Receipt`] for their last lines, and show it to every control node that they link to.
//! A head that turns up only after a successor has gone on without its segment is announced in the shard's logs.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use anyhow::Result;
use catalog::Etcd;
use catalog::seal::Seal;
use model::NodeConfig;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wire::report_failure;

use crate::batch::encode;
use crate::messages::{Reply, Request};
use crate::router::{Router, call_each_once};
use crate::shard::{Position, Shard};
use crate::storage::Storage;
use crate::tuning::{
    FIRST_HEAD_TIMEOUT, HEADS_EXCHANGE_INTERVAL, HEADS_SAVE_INTERVAL, LINK_SILENCE, REMEMBERED_TAKEOVERS,
    SHARDS,
};

/// The end of a committed segment. A later holder's is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub epoch: Position,
    pub position: Position,
}

/// A head, with proof that a control node gave it. A worker that has been broken into can't make one up, and so fail reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub shard: Shard,
    pub head: Head,
    proof: Vec<u8>,
}

impl Receipt {
    pub fn new(storage: &Storage, shard: Shard) -> Self {
        let unproven = Self { shard, head: storage.heads.of(shard), proof: Vec::new() };
        Self { proof: unproven.seal(storage).seal("", Vec::new()), ..unproven }
    }

    /// Raises the head, unless this is forged or about another bucket.
    pub fn redeem(&self, storage: &Storage) {
        if self.seal(storage).open("", &self.proof).is_ok() {
            storage.heads.raise(self.shard, self.head);
        }
    }

    fn seal(&self, storage: &Storage) -> Seal {
        let (bucket, Head { epoch, position }) = (storage.bucket.location(), self.head);
        storage.seal.derive(&format!("receipt/{}/{epoch}/{position}/{bucket}", self.shard.index()))
    }
}

/// The latest for each shard. Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct Receipts(Mutex<[Option<Receipt>; SHARDS]>);

impl Receipts {
    pub fn keep(&self, receipt: &Receipt) {
        let kept = &mut self.0.lock().expect("nothing panics while it is held")[receipt.shard.index()];
        if kept.as_ref().is_none_or(|kept| kept.head < receipt.head) {
            *kept = Some(receipt.clone());
        }
    }

    pub fn all(&self) -> Vec<Receipt> {
        self.0.lock().expect("nothing panics while it is held").iter().flatten().cloned().collect()
    }
}

#[derive(Default)]
pub struct Heads {
    /// Its location. Saved heads that are about another bucket say nothing.
    bucket: String,
    known: watch::Sender<[Head; SHARDS]>,
    pub peers: OnceLock<Arc<Router>>,
    pub etcd: OnceLock<Etcd>,
    /// This node's latest.
    takeovers: [Mutex<VecDeque<Takeover>>; SHARDS],
}

struct Takeover {
    epoch: Position,
    /// Up to here, earlier holders' segments are in its chain, or in a gap of it, or have been announced.
    accounted_for: Position,
    /// Where they are now known to have ended.
    earlier_end: Position,
}

impl Heads {
    pub fn new(bucket: &str) -> Self {
        Self { bucket: bucket.into(), ..Self::default() }
    }

    pub fn of(&self, shard: Shard) -> Head {
        self.known.borrow()[shard.index()]
    }

    pub fn all(&self) -> Vec<Head> {
        self.known.borrow().to_vec()
    }

    pub fn merge(&self, heads: &[Head]) {
        Shard::all().zip(heads).for_each(|(shard, head)| self.raise(shard, *head));
    }

    /// Returns the position from which a new holder goes on.
    pub fn take_over(&self, shard: Shard, epoch: Position, listed_end: Position) -> Position {
        let mut takeovers = self.takeovers(shard);
        let end = listed_end.max(self.of(shard).position);
        takeovers.truncate(REMEMBERED_TAKEOVERS - 1);
        takeovers.push_front(Takeover { epoch, accounted_for: end, earlier_end: end });
        end
    }

    /// The end of segments that this node did not know of when it took the shard over.
    pub fn missed(&self, shard: Shard) -> Option<Position> {
        self.takeovers(shard)
            .iter()
            .filter(|it| it.earlier_end > it.accounted_for)
            .map(|it| it.earlier_end)
            .min()
    }

    pub fn mark_announced(&self, shard: Shard, missed: Position) {
        self.takeovers(shard)
            .iter_mut()
            .filter(|it| it.earlier_end == missed)
            .for_each(|it| it.accounted_for = missed);
    }

    fn takeovers(&self, shard: Shard) -> MutexGuard<'_, VecDeque<Takeover>> {
        self.takeovers[shard.index()].lock().expect("nothing panics while it is held")
    }

    pub fn raise(&self, shard: Shard, head: Head) {
        let mut takeovers = self.takeovers(shard);
        for later in takeovers.iter_mut().filter(|it| it.epoch > head.epoch) {
            later.earlier_end = later.earlier_end.max(head.position);
        }
        self.known.send_if_modified(|known| {
            let old = known[shard.index()];
            known[shard.index()] = old.max(head);
            old < head
        });
    }

    /// Afterwards every control node that answers knows what this one did, and this one what they did. Says whether all answered.
    pub async fn exchange(&self) -> bool {
        let Some(peers) = self.peers.get() else { return true };
        let mut all_answered = true;
        for reply in peers.call_all(&Request::Heads(self.all())).await {
            match reply {
                Reply::Heads(theirs) => self.merge(&theirs),
                _ => all_answered = false,
            }
        }
        all_answered
    }

    /// Finds out all that is known of the shards' ends. A node that has just started gives the workers time to link.
    pub async fn recall(&self) {
        if !self.exchange().await
            && let Some(etcd) = self.etcd.get()
            && let Ok(Ok(records)) = timeout(LINK_SILENCE, etcd.log_heads()).await
        {
            records.iter().for_each(|record| self.merge_encoded(record));
        }
        if let Some(peers) = self.peers.get() {
            peers.until_all_have_dialled().await;
        }
    }

    /// The same for a command, which has no links. Says whether any control node answered.
    pub async fn ask_as_command(&self, config: &NodeConfig, etcd: &Etcd) -> Result<bool> {
        let mut has_answer = false;
        for reply in call_each_once(config, &Request::Heads(Vec::new())).await? {
            if let Reply::Heads(theirs) = reply {
                self.merge(&theirs);
                has_answer = true;
            }
        }
        etcd.log_heads().await?.iter().for_each(|record| self.merge_encoded(record));
        Ok(has_answer)
    }

    /// For a shard that has had a holder. A node that knows nothing of it has lost its disk, and those who do know may be slow.
    pub async fn until_known(&self, shard: Shard) {
        if self.peers.get().is_some() {
            let mut known = self.known.subscribe();
            _ = timeout(FIRST_HEAD_TIMEOUT, known.wait_for(|it| it[shard.index()] != Head::default())).await;
        }
    }

    /// Anti-entropy, for a node that is away while a shard is written. `name` is this node's.
    pub async fn keep_exchanging(&self, name: &str) {
        let mut delivered = [Head::default(); SHARDS];
        loop {
            let heads = *self.known.borrow();
            let is_delivered = match (self.exchange().await, self.etcd.get()) {
                (false, Some(etcd)) if heads != delivered => {
                    etcd.put_log_heads(name, self.encode(&heads)).await.is_ok()
                }
                (all_answered, _) => all_answered,
            };
            if is_delivered {
                delivered = heads;
            }
            sleep(HEADS_EXCHANGE_INTERVAL).await;
        }
    }

    /// What is damaged or about another bucket says nothing.
    pub fn merge_encoded(&self, encoded: &[u8]) {
        if let Ok((sum, heads)) = postcard::from_bytes::<(u32, _)>(encoded)
            && checksum(&heads, &self.bucket) == sum
        {
            self.merge(&heads);
        }
    }

    fn encode(&self, heads: &[Head; SHARDS]) -> Vec<u8> {
        encode(&(checksum(heads, &self.bucket), heads))
    }

    pub async fn keep_saving(&self, file: PathBuf) {
        let mut changes = self.known.subscribe();
        loop {
            let (heads, file) = (*changes.borrow_and_update(), file.clone());
            let contents = self.encode(&heads);
            let save = move || {
                // It is overwritten in place, so a full disk can't fail this.
                let Ok(mut existing) = File::options().write(true).open(&file) else {
                    return durable::replace(&file, &contents);
                };
                existing.write_all(&contents).and_then(|()| existing.sync_data())
            };
            if heads != [Head::default(); SHARDS]
                && let Ok(Err(error)) = spawn_blocking(save).await
            {
                report_failure("store_logs", "disk", &error.into());
            }
            sleep(HEADS_SAVE_INTERVAL).await;
            _ = changes.changed().await;
        }
    }
}

fn checksum(heads: &[Head; SHARDS], bucket: &str) -> u32 {
    crc32c::crc32c(&encode(&(heads, bucket)))
}
