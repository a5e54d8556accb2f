//! How a node tells its release.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use model::{Node, ProtocolVersion, Release, Role};
use serde::{Deserialize, Serialize};

use crate::fan_out;
use crate::http_client::trusting;
use crate::plan::{Plan, authority_in};

/// A node's answer to `GET /version`. The next release reads this too, so it may only gain optional fields.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeVersion {
    pub release: Release,
    /// As far as it knows. Stores don't.
    pub cluster_version: Option<ProtocolVersion>,
}

impl NodeVersion {
    pub fn of_this_node() -> Self {
        Self { release: Release::current().clone(), cluster_version: wire::learned_cluster_version() }
    }

    /// Each node of the cluster that is kept in `dir`, with `None` if it is down or of release 0.1.0.
    pub async fn ask_all(dir: &Path) -> Result<Vec<(Node, Option<Self>)>> {
        let topology = Plan::read(dir)?.topology;
        // Only its peers may read a member's list.
        let member = topology.with_role(Role::Etcd).next().context("the cluster has no etcd node")?;
        let authority = authority_in(dir);
        // That port offers HTTP/2, and then hangs up on it.
        let http = trusting(&authority)?.http1_only().timeout(Duration::from_secs(2));
        let issued = wire::Authority::open(&authority.with_file_name(""))?.credentials_for(member)?;
        let identity = reqwest::Identity::from_pem((issued.key + &issued.certificate).as_bytes())?;
        let http = fan_out::client(http.identity(identity))?;
        let ask = async |node: Node| {
            let version = Self::ask(&http, &node).await;
            (node, version)
        };
        Ok(fan_out::ask_all(topology.nodes.into_iter().map(ask)).await)
    }

    async fn ask(http: &reqwest::Client, node: &Node) -> Option<Self> {
        if node.role != Role::Etcd {
            return http.get(format!("http://{}/version", node.metrics)).send().await.ok()?.json().await.ok();
        }
        let page = http.get(format!("https://{}/members", node.peer_address?)).send().await.ok()?;
        let members: Vec<serde_json::Value> = page.json().await.ok()?;
        let urls = members.iter().find(|member| member["name"] == node.name)?["clientURLs"].as_array()?;
        let release = urls.iter().find_map(|url| engines::gate::release_in_url(url.as_str()?))?;
        Some(Self { release, cluster_version: None })
    }
}
