//! Carries the connections that sandboxes make to the platform's API on to a front-end, and tells inits
//! whether they may connect to an address.
//!
//! It reads only the greeting that starts each one, and never parses a tenant's HTTP. It has a thread of its own, so that
//! handshakes and large payloads don't hold up the worker's invokes. A connection's memory is held under its sandbox's
//! [account](sandbox::Account), and its work is done within its tenant's [`thread_share`].

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fairness::FairShare;
use futures::future::select_ok;
use model::CallingFunction;
use rand::seq::SliceRandom;
use rustix::net::sockopt;
use sandbox::{Account, Accounts, Greeting, Machine, NetworkGrants, thread_share};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::io::{InspectReader, InspectWriter};
use wire::{Identity, Stream};

use crate::descriptors::Quota;
use crate::frontend_watch::{FrontendWatches, Watch};
use crate::relayed_connections::{Connection, Connections};

/// The size of each of a connection's four socket buffers. The kernel would otherwise let them grow to megabytes.
const BUFFER_BYTES: usize = 64 << 10;
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an init is kept waiting for word from its tenant's owner. It then asks again.
const OWNER_TIMEOUT: Duration = Duration::from_secs(1);
/// The next front-end is tried as well if one has not answered in this time.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Inits' questions are brief. So many take files from the worker's reserve, and need no room among a tenant's calls.
const QUESTIONS: FairShare = FairShare { capacity: 32, guaranteed: 2 };

pub type Frontends = Arc<Mutex<BTreeSet<SocketAddr>>>;

pub fn start(
    machine: &Machine,
    identity: Identity,
    frontends: Frontends,
    share: FairShare,
) -> io::Result<()> {
    let (listener, accounts) = (machine.api_listener()?, machine.accounts().clone());
    let grants = machine.network_grants().clone();
    listener.set_nonblocking(true)?;
    // Accepted sockets inherit these. Without the last, a closed one would keep the bytes that the tenant never reads.
    limit_buffers(&listener)?;
    sockopt::set_tcp_nodelay(&listener, true)?;
    sockopt::set_socket_linger(&listener, Some(Duration::ZERO))?;
    let serve = async move || {
        let listener = TcpListener::from_std(listener).expect("an event loop is running");
        let relay = Rc::new(Relay {
            identity,
            frontends,
            watches: FrontendWatches::default(),
            accounts,
            grants,
            connections: Connections::new(share),
            questions: Quota::new(QUESTIONS),
        });
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(tokio::task::spawn_local(relay.clone().serve(socket))),
                Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
            }
        }
    };
    let run = move || wire::event_loop().expect("a starting worker can make an event loop").block_on(serve());
    std::thread::Builder::new().name("api-relay".into()).spawn(run).map(drop)
}

struct Relay {
    identity: Identity,
    frontends: Frontends,
    watches: FrontendWatches,
    accounts: Accounts,
    grants: Arc<NetworkGrants>,
    connections: Connections,
    questions: Quota,
}

impl Relay {
    async fn serve(self: Rc<Self>, mut sandbox: TcpStream) {
        let mut greeting = [[0; 16]; 2];
        let Ok(Ok(_)) = timeout(GREETING_TIMEOUT, sandbox.read_exact(greeting.as_flattened_mut())).await
        else {
            return;
        };
        let Greeting { key, destination } = Greeting::decode(greeting);
        let Some(account) = self.accounts.find(&key) else { return };
        let tenant = account.function.tenant;
        let is_admitted = match destination {
            Some(address) => {
                let permit = async { self.questions.take(tenant).or_else(|| self.connections.take(tenant)) };
                match thread_share(tenant).run(permit).await {
                    Some(_permit) => work_for(&account, self.answer(sandbox, &account, address)).await,
                    None => false,
                }
            }
            None => {
                let watched = account.clone();
                let open = async { self.connections.open(tenant, move || watched.has_run()) };
                match thread_share(tenant).run(open).await {
                    Some(connection) => tokio::select! {
                        is_admitted = work_for(&account, self.copy(sandbox, &account.function, &connection)) => is_admitted,
                        () = connection.evicted() => true,
                    },
                    None => false,
                }
            }
        };
        metrics::counter!("lanternfish_api_connections_refused_total").increment((!is_admitted).into());
    }

    async fn answer(&self, mut init: TcpStream, account: &Account, address: IpAddr) -> io::Result<()> {
        let is_permitted = timeout(OWNER_TIMEOUT, self.grants.permits(account, address)).await??;
        init.write_u8(is_permitted.into()).await
    }

    async fn copy(
        &self,
        mut sandbox: TcpStream,
        caller: &CallingFunction,
        connection: &Connection,
    ) -> io::Result<()> {
        // The function's `connect` returns when its init has read this.
        sandbox.write_u8(0).await?;
        // A connection that never carries a request costs no handshake, and takes none of a front-end's.
        if sandbox.peek(&mut [0]).await? == 0 {
            return Ok(());
        }
        let (watch, mut frontend) = self.connect().await?;
        limit_buffers(frontend.socket())?;
        let greeting = serde_json::to_vec(&CallingFunction { watch: Some(watch.id), ..caller.clone() })?;
        let length = u16::try_from(greeting.len()).map_err(io::Error::other)?;
        frontend.write_all(&[&length.to_be_bytes(), &greeting[..]].concat()).await?;
        let sandbox = InspectReader::new(sandbox, |_| connection.note_request());
        let mut sandbox = InspectWriter::new(sandbox, |_| connection.note_response());
        let copy =
            copy_bidirectional_with_sizes(&mut sandbox, &mut frontend, BUFFER_BYTES / 2, BUFFER_BYTES / 2);
        tokio::select! {
            copied = copy => return copied.map(drop),
            () = watch.falls_silent() => {}
        }
        // With a reset, the kernel drops a request that it has yet to deliver.
        sockopt::set_socket_linger(frontend.socket(), Some(Duration::ZERO))?;
        Err(io::ErrorKind::TimedOut.into())
    }

    async fn connect(&self) -> io::Result<(Rc<Watch>, Stream)> {
        let mut frontends =
            Vec::from_iter(self.frontends.lock().expect("nothing panics while holding it").clone());
        frontends.shuffle(&mut rand::rng());
        let attempt = async |(turn, address): (u32, SocketAddr)| {
            if turn > 0 {
                sleep(ATTEMPT_INTERVAL * turn).await;
            }
            let stream = wire::connect_to_shared_port(&self.identity, address).await?;
            io::Result::Ok((self.watches.linked_to(&self.identity, address).await?, stream))
        };
        if frontends.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(select_ok((0..).zip(frontends).map(|each| Box::pin(attempt(each)))).await?.0)
    }
}

/// Returns false if the sandbox has no memory for another connection.
async fn work_for(account: &Account, work: impl Future<Output = io::Result<()>>) -> bool {
    let tenant = account.function.tenant;
    let in_turn = async {
        if let Err(error) = thread_share(tenant).run(work).await {
            tracing::debug!(%tenant, %error, "an init's connection failed");
        }
    };
    account.hold(4 * BUFFER_BYTES as u32, in_turn).await
}

fn limit_buffers(socket: impl AsFd) -> io::Result<()> {
    // The kernel doubles what it is asked for.
    sockopt::set_socket_send_buffer_size(&socket, BUFFER_BYTES / 2)?;
    Ok(sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES / 2)?)
}
