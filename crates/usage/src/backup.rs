//! History in backups. A backup has each shard's manifest. The tables that it names never change, so they are files in a folder
//! that backups share, sealed as in the bucket.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use bucket::{Bucket, Damage};
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use model::NodeConfig;

use crate::compaction::{Round, split_by_hour};
use crate::lineage::{Relation, relate};
use crate::manifest::{Entry, Manifest, StoredManifest};
use crate::row::{Resolution, Shard};
use crate::store::{Folder, Store};
use crate::table::{Table, WholeTable, encode};
use crate::tuning::{FETCHES_AT_ONCE, INTAKE_PER_ROUND, READ_ATTEMPTS};

pub struct HistoryBackup {
    pub(crate) store: Arc<Store>,
    pub(crate) folder: PathBuf,
}

impl HistoryBackup {
    /// The folder must exist.
    pub fn new(config: &NodeConfig, folder: &Path) -> Result<Self> {
        let clock = Box::new(|| wire::unix_ms() / 1000);
        let store = Store::new(Bucket::open(config)?, Seal::load(&config.credentials_dir)?, clock);
        Ok(Self { store, folder: folder.into() })
    }

    #[cfg(test)]
    pub async fn save(&self) -> Result<Vec<u8>> {
        Ok(self.save_what_is_sound().await?.0)
    }

    /// Copies the tables that the folder lacks. Returns the manifests, and the keys of the objects that were left out because
    /// they are damaged or lost. A restored cluster warns of their minutes.
    pub async fn save_what_is_sound(&self) -> Result<(Vec<u8>, Vec<String>)> {
        let (mut manifests, mut all_left_out) = (Vec::new(), Vec::new());
        for shard in Shard::all() {
            // Compaction may delete a table before it has been copied.
            let mut saved = self.save_shard(shard).await;
            for _ in 1..READ_ATTEMPTS {
                if !saved.as_ref().is_ok_and(|(_, left_out)| left_out.is_empty()) {
                    saved = self.save_shard(shard).await;
                }
            }
            let (manifest, left_out) = saved?;
            manifests.push(StoredManifest::V1(manifest));
            all_left_out.extend(left_out);
        }
        Ok((encode(&manifests), all_left_out))
    }

    /// Intake is made into tables, so that a restore takes effect with one write.
    async fn save_shard(&self, shard: Shard) -> Result<(Manifest, Vec<String>)> {
        let (store, snapshot, mut left_out) = (&self.store, self.store.snapshot(shard).await?, Vec::new());
        let mut manifest = Manifest { absorbed: Default::default(), ..snapshot.manifest.clone() };
        for tables in Vec::from_iter(snapshot.unabsorbed()).chunks(INTAKE_PER_ROUND) {
            let (intake, now) = (store.fetch_intake(shard, tables.to_vec()).await?, (store.clock)());
            let corrupt = tables.iter().filter(|table| intake.iter().all(|it| it.table != **table));
            left_out.extend(corrupt.map(|table| Folder::Intake.key(shard, table.name())));
            let (ledger, hours) = split_by_hour(&store.seal, snapshot.epoch, intake, manifest.ledger, now)?;
            manifest.ledger = ledger;
            for (hour, whole) in hours {
                self.write(&whole)?;
                let (resolution, window) = (Resolution::Minute, Resolution::Minute.window(hour));
                manifest.entries.push(Entry { table: whole.table, resolution, window, is_settled: false });
            }
        }
        let keep = async |Entry { table, .. }: &Entry| {
            if self.read(*table, &store.seal).is_err() {
                return self.write(&store.fetch_whole(shard, Folder::Tables, *table).await?);
            }
            // A file that is older than the oldest backup is then needed by none.
            Ok(File::open(self.path_of(*table))?.set_modified(SystemTime::now())?)
        };
        let unless_kept = async |entry: &Entry| match keep(entry).await {
            // Compaction deletes no table that the newest manifest names.
            Err(error)
                if error.is::<Damage>() && store.snapshot(shard).await?.manifest.entries.contains(entry) =>
            {
                Ok(vec![entry.table])
            }
            kept => kept.map(|()| Vec::new()),
        };
        let copies = stream::iter(manifest.entries.iter().rev()).map(unless_kept);
        let lost = copies.buffer_unordered(FETCHES_AT_ONCE).try_concat().await?;
        manifest.entries.retain(|entry| !lost.contains(&entry.table));
        left_out.extend(lost.iter().map(|table| Folder::Tables.key(shard, table.name())));
        Ok((manifest, left_out))
    }

    /// Fails if [`restore`](Self::restore) would lack a table.
    pub async fn check(&self, manifests: &[u8], old_seal: &Seal) -> Result<()> {
        let wanted = self.wanted(manifests).await?;
        let mut entries = wanted.iter().flat_map(|(_, manifest)| &manifest.entries);
        entries.try_for_each(|entry| self.read(entry.table, old_seal).map(drop))
    }

    /// If it is cut short, run it again. `old_seal` is that of the cluster that was saved.
    pub async fn restore(&self, manifests: &[u8], old_seal: &Seal) -> Result<()> {
        for (shard, saved) in self.wanted(manifests).await? {
            self.merge(shard, &saved, old_seal).await?;
        }
        Ok(())
    }

    /// Control nodes may be compacting the shard. A round stands if no other has begun by its end.
    async fn merge(&self, shard: Shard, saved: &Manifest, old_seal: &Seal) -> Result<()> {
        let attempt = async || {
            let mut round = Round::begin(&self.store, shard).await?;
            let Some(present) = round.parent() else { return round.finish().await.map(|_| false) };
            let relation = self.relate(shard, saved, present)?;
            if matches!(relation, Relation::Newer | Relation::Diverged) {
                round.clear();
            }
            if relation != Relation::Contained {
                round.adopt(self.put_tables(shard, round.epoch, saved.clone(), old_seal).await?);
            }
            let (epoch, is_done) = (round.epoch, !round.finish().await?);
            anyhow::Ok(is_done && self.store.epochs(shard, Folder::Claims).await?.last() == Some(&epoch))
        };
        let mut failures = 1..READ_ATTEMPTS;
        loop {
            match attempt().await {
                Ok(true) => return Ok(()),
                Err(error) if failures.next().is_none() => return Err(error),
                _ => {}
            }
        }
    }

    async fn put_tables(
        &self,
        shard: Shard,
        epoch: u64,
        mut manifest: Manifest,
        old_seal: &Seal,
    ) -> Result<Manifest> {
        let put = async |entry: &mut Entry| {
            let whole = self.read_for(epoch, entry.table, old_seal)?;
            entry.table = self.store.put(shard, Folder::Tables, &whole).await?;
            anyhow::Ok(())
        };
        stream::iter(&mut manifest.entries)
            .map(put)
            .buffer_unordered(FETCHES_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(manifest)
    }

    /// The shards of which the bucket lacks some of the backup's counts, in the order in which to restore them.
    async fn wanted(&self, manifests: &[u8]) -> Result<Vec<(Shard, Manifest)>> {
        let mut wanted = Vec::new();
        for (shard, StoredManifest::V1(saved)) in Shard::all().zip(postcard::from_bytes::<Vec<_>>(manifests)?)
        {
            if saved.entries.is_empty() {
                continue;
            }
            match self.relate(shard, &saved, &self.store.snapshot(shard).await?.manifest)? {
                Relation::Contained => {}
                // The books must be those of the history whose counts are kept.
                Relation::Diverged if wanted.is_empty() => {}
                _ => wanted.push((shard, saved)),
            }
        }
        // The books go first, so that a restore that was cut short comes to the same decision.
        wanted.reverse();
        Ok(wanted)
    }

    /// Only the books may have diverged, as they do whenever a cluster runs. They hold no tenant's counts.
    fn relate(&self, shard: Shard, saved: &Manifest, present: &Manifest) -> Result<Relation> {
        let relation = relate(saved, present, (self.store.clock)());
        ensure!(
            relation != Relation::Diverged || shard == Shard::BOOKS,
            "the bucket's history shares counts with the backup's, and each may have others, so they can't be added up. \
             To take the backup's, first move usage/ out of {} while the control nodes are stopped",
            self.store.bucket.location()
        );
        Ok(relation)
    }

    fn read(&self, table: Table, seal: &Seal) -> Result<WholeTable> {
        self.read_for(table.epoch, table, seal)
    }

    /// Checks every part, and gives the table as this cluster's round of `epoch` would write it.
    fn read_for(&self, epoch: u64, table: Table, seal: &Seal) -> Result<WholeTable> {
        let read = || {
            let contents = fs::read(self.path_of(table))?;
            ensure!(contents.len() as u64 == table.bytes, "it is damaged");
            WholeTable { table, contents: contents.into() }.reseal(seal, &self.store.seal, epoch)
        };
        read().with_context(|| format!("reading {}", self.path_of(table).display()))
    }

    fn write(&self, whole: &WholeTable) -> Result<()> {
        durable::replace_shared(&self.path_of(whole.table), &whole.contents)?;
        self.read(whole.table, &self.store.seal).map(drop)
    }

    fn path_of(&self, table: Table) -> PathBuf {
        self.folder.join(format!("history-{}", table.name()))
    }
}
