//! What this node knows of the cluster version. Workers learn it from placement nodes, and the rest from etcd.

use std::sync::atomic::{AtomicU16, Ordering};

use model::{ProtocolVersion, Release};

static LEARNED: AtomicU16 = AtomicU16::new(0);

/// Every node speaks this version, and always will, so its rules and stored formats may be used.
///
/// Nodes learn of a raise at different moments, and again after a restart. So accept the newer form whatever this says.
pub fn cluster_version() -> ProtocolVersion {
    ProtocolVersion(LEARNED.load(Ordering::Relaxed)).max(Release::current().oldest_protocol())
}

pub fn learned_cluster_version() -> Option<ProtocolVersion> {
    Some(ProtocolVersion(LEARNED.load(Ordering::Relaxed))).filter(|version| version.0 > 0)
}

/// Ends the process if the version is newer than this release's. It would follow other rules than its peers, and drop the
/// fields that it does not know from any record that it rewrote. `Mirror::until_version_is_spoken` raises one that is too old.
pub fn learn_cluster_version(version: ProtocolVersion) {
    let release = Release::current();
    if version > release.protocol
        && let Err(reason) = release.check_can_join(version)
    {
        tracing::error!("{reason}");
        std::process::exit(1);
    }
    LEARNED.fetch_max(version.0, Ordering::Relaxed);
}
