//! An operator's word, good for one start. It lies on the node's disk, so losing the disk loses it too, and an old copy
//! of the disk brings it back.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Result, bail, ensure};
use wire::unix_ms;

use super::disk::{self, Disk};
use super::wal::Position;

/// A permit that overrules the gate lapses, so that an old copy of the disk can't use it.
const TRUST_LIFE_MS: u64 = 10 * 60 * 1000;
const LOCK_TRIES: u32 = 20;
/// Left by a node that waits at its gate, if etcd dies of a disk that looks sound. A permit must see the disk as the gate does.
/// It lies in the member's folder, so that it goes when that is replaced.
pub(super) const FAILED_TRIAL_FILE: &str = "FAILED-TRIAL";

#[derive(Clone, Copy)]
pub enum Permit {
    /// The cluster is new, so an empty disk is not a lost one. It counts only if both other members are new as well,
    /// and until this member's log has an entry.
    Bootstrap,
    /// Start without comparing disks, unless the other two commit. If this disk is old, changes that were acknowledged
    /// may be lost. It counts only for the log as it was when it was given.
    TrustDisk,
    /// This disk is lost, and only one member runs: take this node's old membership back, and be filled from that
    /// member. Changes that were acknowledged while that member was out are lost.
    TrustPeer,
}

impl Permit {
    pub(super) const ALL: [Self; 3] = [Self::Bootstrap, Self::TrustDisk, Self::TrustPeer];

    pub fn grant(self, data_dir: &Path) -> Result<()> {
        let folder = data_dir.display();
        if let Self::Bootstrap = self {
            ensure!(!disk::member_dir(data_dir).exists(), "{folder} was bootstrapped before");
        }
        // The lock of the gate's trial can outlast its process for a moment.
        let is_free = (0..LOCK_TRIES).any(|tries| {
            thread::sleep(Duration::from_millis(if tries == 0 { 0 } else { 100 }));
            !disk::is_in_use(data_dir)
        });
        ensure!(is_free, "this node is past its gate");
        let failed_trial = fs::read_to_string(disk::member_dir(data_dir).join(FAILED_TRIAL_FILE));
        let disk = failed_trial.map_or_else(|_| Disk::examine(data_dir), Disk::Damaged);
        match (self, &disk) {
            (Self::TrustDisk, Disk::Empty | Disk::New) => bail!("{folder} holds no etcd data"),
            (Self::TrustDisk, Disk::Damaged(why)) => bail!("{folder} is damaged: {why}"),
            (Self::TrustPeer, Disk::Sound { .. }) => bail!("{folder} is sound, so use `trust-disk`"),
            _ => {}
        }
        fs::create_dir_all(data_dir)?;
        Ok(disk::write(data_dir, self.file_name(), &serde_json::to_vec(&(disk.position(), unix_ms()))?)?)
    }

    pub(super) fn is_for(self, disk: &Disk, data_dir: &Path) -> bool {
        let Ok(permit) = fs::read(data_dir.join(self.file_name())) else { return false };
        match self {
            Self::Bootstrap => disk::has_no_entries(data_dir),
            Self::TrustDisk | Self::TrustPeer => serde_json::from_slice::<(Option<Position>, u64)>(&permit)
                .is_ok_and(|(end, granted)| {
                    end == disk.position() && unix_ms().abs_diff(granted) < TRUST_LIFE_MS
                }),
        }
    }

    pub(super) fn spend(self, data_dir: &Path) -> io::Result<()> {
        disk::remove(data_dir, self.file_name())
    }

    fn file_name(self) -> &'static str {
        match self {
            Self::Bootstrap => "BOOTSTRAP",
            Self::TrustDisk => "TRUST-DISK",
            Self::TrustPeer => "TRUST-PEER",
        }
    }
}
