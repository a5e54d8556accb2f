//! Opening a cluster whose version is older than the previous release's.
//!
//! This release can't run beside such a cluster's nodes, and writes formats that they can't read. So a node waits until none of
//! them runs, and then raises the version. An old node that was only out of reach exits when it sees the new version.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use model::{Node, NodeConfig, Release, Role, Topology};
use serde::Deserialize;
use tokio::time::sleep;

use crate::{Change, Mirror};

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Mirror {
    /// Returns at once unless the cluster is too old. A role must call this before it reads or writes any stored data.
    pub async fn until_version_is_spoken(&self, config: &NodeConfig) -> Result<()> {
        let oldest = Release::current().oldest_protocol();
        while let Some(version) = wire::learned_cluster_version().filter(|version| *version < oldest) {
            // The revision is read first, so that the change fails if another node has raised the version since.
            let catalog = self.catalog();
            if let Some(name) = running_old_node(&config.topology).await {
                tracing::warn!(
                    "the cluster version is {version}, and {name} runs a release that is too old for this one. Stop every \
                     node for this upgrade, as docs/upgrades.md describes"
                );
            } else if catalog.version < oldest {
                match self
                    .writer(config)
                    .await?
                    .commit(Change::cluster_version(catalog.revision, oldest))
                    .await
                {
                    Ok(_) if self.catch_up().await.is_ok() => continue,
                    Ok(_) => {}
                    Err(error) => tracing::warn!("can't raise the cluster version yet: {error:#}"),
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }
}

/// Old workers and stores do no harm, since they write nothing by themselves.
async fn running_old_node(topology: &Topology) -> Option<&str> {
    #[derive(Deserialize)]
    struct VersionPage {
        release: Release,
    }
    let is_old = async |node: &Node| {
        let page = health::page(node.metrics, "version", ASK_TIMEOUT).await.ok();
        let page = page.and_then(|text| serde_json::from_str::<VersionPage>(&text).ok());
        page.is_some_and(|page| page.release.protocol < Release::current().oldest_protocol())
    };
    let nodes = Vec::from_iter(
        topology.nodes.iter().filter(|node| node.role != Role::Worker && !node.role.is_engine()),
    );
    let answers = join_all(nodes.iter().copied().map(is_old)).await;
    nodes.into_iter().zip(answers).find(|(_, is_old)| *is_old).map(|(node, _)| node.name.as_str())
}
