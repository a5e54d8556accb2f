//! A client for an etcd cluster that never waits for one slow member.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use etcd_client::{
    Certificate, Client, ConnectOptions, GetOptions, GetResponse, Identity, KvClient, MaintenanceClient,
    ResponseHeader, TlsOptions, WatchClient,
};
use futures::stream::{FuturesUnordered, StreamExt};
use model::{NodeConfig, Revision, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::seal::Seal;

/// How long a member has to answer before the next one is asked as well.
const HEDGE: Duration = Duration::from_millis(150);
/// How long all members together have. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(3);
/// While no member answers, each is dialled afresh this often. After a cut has healed, TCP may keep an old
/// connection silent for as long again.
const REDIAL_EVERY: Duration = Duration::from_secs(1);

/// The configuration store. Cheap to clone; its connections live on the runtime that made it.
#[derive(Clone)]
pub struct Etcd {
    members: Arc<[Member]>,
    /// The member that last answered first.
    pub(crate) preferred: watch::Sender<usize>,
    pub(crate) seal: Arc<Seal>,
}

impl Etcd {
    /// Connects lazily, so this succeeds while etcd is down.
    pub async fn connect(config: &NodeConfig) -> Result<Self> {
        let seal = Arc::new(Seal::load(&config.credentials_dir)?);
        let mut members = Vec::new();
        for address in config.topology.addresses(Role::Etcd) {
            members.push(Member::connect(address, config).await?);
        }
        anyhow::ensure!(!members.is_empty(), "the topology has no etcd node");
        let preferred = watch::Sender::new(rand::random_range(0..members.len()));
        Ok(Self { members: members.into(), preferred, seal })
    }

    /// The newest revision, linearizably.
    pub async fn revision(&self) -> Result<Revision> {
        self.ask(revision_at).await
    }

    pub(crate) async fn get(&self, key: &str, options: GetOptions) -> Result<GetResponse> {
        let options = &options;
        self.ask(|mut member| async move { member.get(key, Some(options.clone())).await }).await
    }

    /// Asks one member after another, without giving up on the earlier ones, and takes the first answer.
    /// So `request` must be harmless to repeat, even long after this has returned.
    pub(crate) async fn ask<T, F>(&self, request: impl Fn(KvClient) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let (first, size) = (*self.preferred.borrow(), self.members.len());
        let (mut asked, mut next_try) = (0, Instant::now());
        let deadline = next_try + PATIENCE;
        let mut failure = None;
        let mut pending = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((member, outcome)) = pending.next() => match outcome {
                    Ok(answer) => {
                        if member != first {
                            self.preferred.send_replace(member);
                        }
                        return Ok(answer);
                    }
                    Err(error) => {
                        failure = Some(anyhow::Error::new(error));
                        if asked < size {
                            next_try = Instant::now();
                        }
                    }
                },
                () = sleep_until(deadline) => {
                    return Err(failure.unwrap_or_else(|| anyhow!("timed out"))).context("no etcd member answered");
                }
                () = sleep_until(next_try) => {
                    let member = (first + asked) % size;
                    if asked >= size {
                        self.members[member].redial().await?;
                    }
                    let answer = request(self.kv(member));
                    pending.push(async move { (member, answer.await) });
                    asked += 1;
                    // Later rounds are slower: if all members are late, more requests won't help.
                    next_try = Instant::now() + HEDGE * (1 + asked / size) as u32;
                }
            }
        }
    }

    pub(crate) fn kv(&self, member: usize) -> KvClient {
        self.members[member].line().client.kv_client().max_decoding_message_size(usize::MAX)
    }

    pub(crate) fn watcher(&self, member: usize) -> WatchClient {
        self.members[member].line().client.watch_client().max_decoding_message_size(usize::MAX)
    }

    /// A client for each member, with the member's address.
    pub(crate) fn maintenance(&self) -> impl Iterator<Item = (SocketAddr, MaintenanceClient)> {
        self.members.iter().map(|member| (member.address, member.line().client.maintenance_client()))
    }

    /// Stops preferring a member that answers reads but failed at something else.
    pub(crate) fn pass_over(&self, member: usize) {
        self.preferred.send_modify(|preferred| {
            if *preferred == member {
                *preferred = (member + 1) % self.members.len();
            }
        });
    }
}

struct Member {
    address: SocketAddr,
    options: ConnectOptions,
    line: Mutex<Line>,
}

struct Line {
    client: Client,
    dialled_at: Instant,
}

impl Member {
    async fn connect(address: SocketAddr, config: &NodeConfig) -> Result<Self> {
        let options = options(config)?;
        let line = Line { client: dial(address, options.clone()).await?, dialled_at: Instant::now() };
        Ok(Self { address, options, line: line.into() })
    }

    /// Requests that are on the old connection stay there, and may yet be answered.
    async fn redial(&self) -> Result<()> {
        if self.line().dialled_at.elapsed() >= REDIAL_EVERY {
            let client = dial(self.address, self.options.clone()).await?;
            *self.line() = Line { client, dialled_at: Instant::now() };
        }
        Ok(())
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("nothing panics while it is held")
    }
}

pub(crate) async fn connect_to(address: SocketAddr, config: &NodeConfig) -> Result<Client> {
    dial(address, options(config)?).await
}

/// Returns at once: the connection is made when it is first used.
async fn dial(address: SocketAddr, options: ConnectOptions) -> Result<Client> {
    Ok(Client::connect([format!("https://{address}")], Some(options)).await?)
}

/// Each side proves its role.
fn options(config: &NodeConfig) -> Result<ConnectOptions> {
    let read = |name| {
        let path = config.credentials_dir.join(name);
        std::fs::read(&path).with_context(|| format!("reading {}", path.display()))
    };
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(read(wire::AUTHORITY_FILE)?))
        .identity(Identity::from_pem(read(wire::CERTIFICATE_FILE)?, read(wire::KEY_FILE)?))
        .domain_name(wire::role_hostname(Role::Etcd));
    Ok(ConnectOptions::new().with_tls(tls).with_connect_timeout(PATIENCE).with_require_leader(true))
}

/// A linearizable read of nothing, which only a member in touch with a majority answers.
pub(crate) async fn revision_at(mut member: KvClient) -> Result<Revision, etcd_client::Error> {
    let answer = member.get("revision", Some(GetOptions::new().with_count_only())).await?;
    Ok(revision_of(answer.header()))
}

pub(crate) fn revision_of(header: Option<&ResponseHeader>) -> Revision {
    Revision(header.map_or(0, ResponseHeader::revision))
}
