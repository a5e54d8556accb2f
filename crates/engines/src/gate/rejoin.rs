//! Trading a membership for a new one. A new member has promised nothing, so it can't have forgotten.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use catalog::etcd::connect_to;
use etcd_client::{AlarmAction, AlarmType, Client, Member};
use futures::future::join_all;
use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::client::conn::http1;
use hyper::header::HOST;
use hyper_util::rt::TokioIo;
use model::{Node, NodeConfig, Role};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::audit::{self, State, TIMEOUT};
use super::launch::peer_url;
use super::wal::Log;
use super::{PEER_TIMEOUT, POLL};

/// A leader keeps 5,000 entries for members that are behind. Further back it sends its database instead.
const MAX_LAG: u64 = 2500;
/// How long another node's join may hold up this one's.
const MAX_JOIN_WAIT: Duration = Duration::from_secs(10);

/// The other members, or a quorum of them, as this node sees them from outside.
pub struct Others<'a> {
    config: &'a NodeConfig,
    pub members: Vec<Client>,
}

pub enum Verdict {
    /// Their databases pass every check, and hold the same records.
    Sound,
    /// At least one of them is bad.
    Split(Vec<State>),
}

impl<'a> Others<'a> {
    pub async fn connect(config: &'a NodeConfig) -> Result<Self> {
        let mut members = Vec::new();
        for node in config.topology.with_role(Role::Etcd).filter(|node| node.name != config.node.name) {
            members.push(connect_to(node.address, config).await?);
        }
        Ok(Self { config, members })
    }

    /// Those that commit, if they are a majority of the whole cluster. Fewer may have made their majority with another
    /// machine that has this node's name.
    pub async fn quorum(&self) -> Option<Self> {
        let revisions = join_all(self.members.iter().map(audit::revision_of)).await;
        let answering = self.members.iter().zip(revisions).filter(|(_, revision)| revision.is_some());
        let members: Vec<_> = answering.map(|(member, _)| member.clone()).collect();
        (members.len() > self.cluster_size() / 2).then_some(Self { config: self.config, members })
    }

    pub async fn until_quorum(&self) -> Self {
        loop {
            match self.quorum().await {
                Some(quorum) => return quorum,
                None => sleep(POLL).await,
            }
        }
    }

    fn cluster_size(&self) -> usize {
        self.config.topology.with_role(Role::Etcd).count()
    }

    /// etcd exits if the membership changes while it joins, so this waits for a join that is under way.
    pub async fn let_join_end(&self) {
        let is_other = |member: &&Member| !self.is_me(member) && !member.name().is_empty();
        let until_all_have_started = async {
            while let Ok(list) = self.members[0].clone().member_list().await
                && list.members().iter().filter(is_other).count() < self.cluster_size() - 1
            {
                sleep(POLL).await;
            }
        };
        _ = timeout(MAX_JOIN_WAIT, until_all_have_started).await;
    }

    fn is_me(&self, member: &Member) -> bool {
        member.name() == self.config.node.name || member.peer_urls().contains(&peer_url(&self.config.node))
    }

    /// All are checked, since any may be the leader by the time that a new member is sent a database.
    pub async fn judge(&self) -> Result<Verdict> {
        let mut states = Vec::new();
        let compared = audit::compare(&self.members.iter().collect::<Vec<_>>()).await;
        for (state, member) in compared.into_iter().zip(&self.members) {
            let state = state.context("another member does not answer")?;
            let damage = audit::find_damage(member, &self.config.data_dir).await;
            states.push(damage.context("checking another member's database")?.map_or(state, State::Damaged));
        }
        let is_sound = states.iter().all(|state| state.agrees_with(&states[0]));
        Ok(if is_sound { Verdict::Sound } else { Verdict::Split(states) })
    }

    /// Sees to it that this node will not be sent the bad member's database, and says whether it can go on with `log`, which
    /// is that of a sound disk. Otherwise it must rejoin. Fails if neither is safe.
    pub async fn mend_split(&self, states: &[State], log: Option<Log>) -> Result<bool> {
        let mut ranked: Vec<_> = states.iter().zip(&self.members).collect();
        ranked.sort_by_key(|(state, _)| state.rank());
        let [(worse_state, worse), .., (better_state, better)] = ranked[..] else {
            bail!("etcd needs three members")
        };
        ensure!(!matches!(better_state, State::Damaged(_)), "all of the others are damaged");
        let is_decided = worse_state.rank() < better_state.rank();
        if is_decided {
            audit::pass_lead(worse, better).await?;
        }
        let mut better = better.clone();
        let members = timeout(TIMEOUT, better.member_list()).await??;
        match log.filter(|log| members.members().iter().any(|member| member.id() == log.member)) {
            Some(_) if is_decided => Ok(true),
            Some(log) if timeout(TIMEOUT, better.status()).await??.raft_index() < log.end.index + MAX_LAG => {
                Ok(true)
            }
            None if matches!(worse_state, State::Damaged(_)) => Ok(false),
            _ => bail!("the others hold different records, and nothing shows which of them is right"),
        }
    }

    /// Returns the new ID, and all members as etcd's `--initial-cluster` wants them. Doing this twice does no harm.
    pub async fn replace_me(&self) -> Result<(u64, String)> {
        let (me, mut member) =
            (&self.config.node, self.members.first().context("etcd has no other member")?.clone());
        let url = peer_url(me);
        let is_me = |member: &&Member| self.is_me(member);
        let replace = async {
            let before = member.member_list().await?;
            let others = before.members().iter().filter(|member| !is_me(member)).count();
            // They are fewer than the file's while a cluster grows, or after another node's join was cut short.
            let expected = self.members.len()..self.cluster_size();
            ensure!(expected.contains(&others), "etcd has {others} other members, unlike the cluster file");
            for old in before.members().iter().filter(is_me) {
                for elsewhere in old.peer_urls().iter().filter(|its| **its != url) {
                    let call = TcpStream::connect(elsewhere.trim_start_matches("https://"));
                    let answers = matches!(timeout(PEER_TIMEOUT, call).await, Ok(Ok(_)));
                    ensure!(!answers, "another {} runs at {elsewhere}; switch one of the two off", me.name);
                }
                member.member_remove(old.id()).await?;
            }
            Ok(member.member_add([url.as_str()], None).await?)
        };
        let after = timeout(TIMEOUT, replace).await.context("they didn't answer")??;
        let id = after.member().context("they named no new member")?.id();
        let entry = |member: &Member| {
            let name = if is_me(&member) { me.name.clone() } else { format!("{:x}", member.id()) };
            format!("{name}={}", member.peer_urls().concat())
        };
        Ok((id, after.member_list().iter().map(entry).collect::<Vec<_>>().join(",")))
    }

    /// Adds an entry that changes nothing. A member that has been sent a snapshot takes itself to be far behind until it has
    /// applied one more, and proposes nothing meanwhile. So in an idle cluster a new one might never serve.
    pub async fn extend_log(&self) {
        let list_alarms = async |member: &Client| {
            timeout(PEER_TIMEOUT, member.clone().alarm(AlarmAction::Get, AlarmType::None, None)).await
        };
        join_all(self.members.iter().map(list_alarms)).await;
    }

    /// etcd exits if the member that it asks at start-up hasn't applied its joining yet. A read waits for that.
    pub async fn until_applied(&self) {
        join_all(self.members.iter().map(audit::revision_of)).await;
    }
}

/// As `--initial-cluster` wants them. A member without a leader says this only on its port for peers.
pub async fn members_known_to(peer: &Node, config: &NodeConfig, identity: &wire::Identity) -> Result<String> {
    #[derive(Deserialize)]
    struct Listed {
        id: u64,
        #[serde(rename = "peerURLs")]
        urls: Vec<String>,
    }
    let address = peer.peer_address.context("an etcd node has no peer address")?;
    let stream = identity.connect_to_engine(Role::Etcd, address).await?;
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
    let request = Request::get("/members").header(HOST, address.to_string()).body(String::new())?;
    let body = Limited::new(sender.send_request(request).await?.into_body(), 1 << 16);
    let body = body.collect().await.map_err(anyhow::Error::from_boxed)?;
    let members: Vec<Listed> = serde_json::from_slice(&body.to_bytes())?;
    let entry = |Listed { id, urls }: &Listed| match urls.contains(&peer_url(&config.node)) {
        true => format!("{}={}", config.node.name, urls.concat()),
        false => format!("{id:x}={}", urls.concat()),
    };
    Ok(members.iter().map(entry).collect::<Vec<_>>().join(","))
}
