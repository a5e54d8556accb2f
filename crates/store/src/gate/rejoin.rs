//! Trading a membership for a new one. A new member has promised nothing, so it can't have forgotten.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etcd_client::{Client, Member};
use futures::future::{join_all, select_all};
use model::{Node, NodeConfig, Role};
use tokio::time::{sleep, timeout};

use super::POLL;
use super::launch::peer_url;
use crate::etcd::{connect_to, revision_at};

const PATIENCE: Duration = Duration::from_secs(3);

/// The other members, as this node sees them from outside.
pub struct Others<'a> {
    me: &'a Node,
    members: Vec<Client>,
}

impl<'a> Others<'a> {
    pub async fn connect(config: &'a NodeConfig) -> Result<Self> {
        let mut members = Vec::new();
        for node in config.topology.with_role(Role::Etcd).filter(|node| node.name != config.node.name) {
            members.push(connect_to(node.address, config).await?);
        }
        Ok(Self { me: &config.node, members })
    }

    /// This node isn't running, so a linearizable read proves that both the others are, and agree.
    pub async fn until_they_commit(&self) -> &Client {
        let until_it_answers = async |member: &Client| {
            while !matches!(timeout(PATIENCE, revision_at(member.kv_client())).await, Ok(Ok(_))) {
                sleep(POLL).await;
            }
        };
        let (_, first, _) =
            select_all(self.members.iter().map(|member| Box::pin(until_it_answers(member)))).await;
        &self.members[first]
    }

    /// Returns the new membership as etcd's `--initial-cluster` wants it. Doing this twice does no harm.
    pub async fn replace_me(&self, mut member: Client) -> Result<String> {
        let url = peer_url(self.me);
        let is_me = |member: &&Member| member.name() == self.me.name || member.peer_urls().contains(&url);
        let replace = async {
            let before = member.member_list().await?;
            for old in before.members().iter().filter(is_me) {
                member.member_remove(old.id()).await?;
            }
            let others = before.members().iter().filter(|member| !is_me(member)).count();
            ensure!(others == self.members.len(), "etcd has {others} other members, unlike the cluster file");
            Ok(member.member_add([url.as_str()], None).await?)
        };
        let after = timeout(PATIENCE, replace).await.context("they didn't answer")??;
        // etcd exits if the member that it asks at start-up hasn't applied this yet. A read waits for that.
        join_all(self.members.iter().map(|other| timeout(PATIENCE, revision_at(other.kv_client())))).await;
        let entry = |member: &Member| {
            let name = if is_me(&member) { self.me.name.clone() } else { format!("{:x}", member.id()) };
            format!("{name}={}", member.peer_urls().concat())
        };
        Ok(after.member_list().iter().map(entry).collect::<Vec<_>>().join(","))
    }
}
