//! Carries the connections that sandboxes make to the platform's API on to a front-end.
//!
//! It reads only the [`CallingFunction`] that starts each one, and never parses a tenant's HTTP. It has a thread of
//! its own, so that handshakes and large payloads don't hold up the worker's invokes.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::future::select_ok;
use model::{CallingFunction, FairShare, TenantId, TokenBucket};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use wire::{Identity, Stream};

/// A lone tenant gets half of the capacity.
const CONNECTIONS: FairShare = FairShare { capacity: 8192, guaranteed: 16 };
/// For each tenant, since every connection costs this worker and a front-end a TLS handshake.
const NEW_CONNECTIONS_PER_SECOND: u64 = 500;
const MAX_CONNECT_DELAY: Duration = Duration::from_secs(5);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// The next front-end is tried as well if one has not answered in this time.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub fn start(
    listener: std::net::TcpListener,
    identity: Identity,
    frontends: Vec<SocketAddr>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let serve = async move || {
        let listener = TcpListener::from_std(listener).expect("an event loop is running");
        let relay = Rc::new(Relay { identity, frontends, quotas: RefCell::default() });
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
    frontends: Vec<SocketAddr>,
    quotas: RefCell<Quotas>,
}

impl Relay {
    async fn serve(self: Rc<Self>, mut sandbox: TcpStream) {
        let mut greeting = [0; CallingFunction::BYTES];
        let Ok(Ok(_)) = timeout(GREETING_TIMEOUT, sandbox.read_exact(&mut greeting)).await else { return };
        let tenant = CallingFunction::from_bytes(&greeting).tenant;
        let Some(delay) = self.quotas.borrow_mut().open(tenant, Instant::now()) else {
            return metrics::counter!("lanternfish_api_connections_refused_total").increment(1);
        };
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let relay = async {
            sandbox.set_nodelay(true)?;
            let mut frontend = self.connect().await?;
            frontend.write_all(&greeting).await?;
            copy_bidirectional(&mut sandbox, &mut frontend).await
        };
        if let Err(error) = relay.await {
            tracing::debug!(%tenant, %error, "a function's connection to the API failed");
        }
        self.quotas.borrow_mut().close(tenant);
    }

    async fn connect(&self) -> io::Result<Stream> {
        let mut frontends = self.frontends.clone();
        frontends.shuffle(&mut rand::rng());
        let attempt = async |(turn, address): (u32, SocketAddr)| {
            if turn > 0 {
                sleep(ATTEMPT_INTERVAL * turn).await;
            }
            wire::connect_to_shared_port(&self.identity, address).await
        };
        if frontends.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(select_ok((0..).zip(frontends).map(|each| Box::pin(attempt(each)))).await?.0)
    }
}

#[derive(Default)]
struct Quotas {
    total: u64,
    tenants: FxHashMap<TenantId, Quota>,
}

struct Quota {
    open: u64,
    rate: TokenBucket,
}

impl Quotas {
    /// Returns how long the connection must wait, or `None` if it is refused.
    fn open(&mut self, tenant: TenantId, now: Instant) -> Option<Duration> {
        // Idle entries are swept only when the map would otherwise grow.
        if self.tenants.len() == self.tenants.capacity() {
            self.tenants.retain(|_, quota| quota.open > 0 || !quota.rate.is_full(now));
        }
        let rate = TokenBucket::new(NEW_CONNECTIONS_PER_SECOND, Duration::from_secs(1), now);
        let quota = self.tenants.entry(tenant).or_insert(Quota { open: 0, rate });
        if !CONNECTIONS.admits(quota.open, self.total) {
            return None;
        }
        let delay = quota.rate.reserve(1, MAX_CONNECT_DELAY, now)?;
        quota.open += 1;
        self.total += 1;
        Some(delay)
    }

    fn close(&mut self, tenant: TenantId) {
        self.tenants.entry(tenant).and_modify(|quota| quota.open -= 1);
        self.total -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_connects_too_often_or_holds_too_many_leaves_room_for_others() {
        let (mut quotas, start) = (Quotas::default(), Instant::now());
        let mut flood = |now| std::iter::from_fn(|| quotas.open(TenantId(1), now)).count();

        let at_once = flood(start);
        let later = flood(start + Duration::from_secs(60));

        assert!((3000..3010).contains(&at_once), "one second's burst, and five seconds' wait");
        assert_eq!(at_once + later, 4096);
        assert_eq!(quotas.open(TenantId(2), start), Some(Duration::ZERO));
        quotas.close(TenantId(1));
        quotas.close(TenantId(1));
        assert!(quotas.open(TenantId(1), start + Duration::from_secs(120)).is_some());
    }
}
