//! A failure detector for the front-ends that functions' connections are relayed to.
//!
//! A front-end that is paused, or whose machine is lost, closes no socket, and a function would wait on it until its timeout.
//! A relayed connection may rightly be quiet for as long. So while there is any, a link beside it carries heartbeats.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, WeakShared};
use model::ProtocolVersion;
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use wire::Identity;

const REDIAL_INTERVAL: Duration = Duration::from_millis(400);
const HEARTBEATS_FROM: ProtocolVersion = ProtocolVersion(11);

type Watch = LocalBoxFuture<'static, ()>;

#[derive(Default)]
pub struct FrontendWatch {
    watches: RefCell<FxHashMap<SocketAddr, WeakShared<Watch>>>,
}

impl FrontendWatch {
    /// All who wait for one front-end share one link, which closes when none is left.
    pub fn falls_silent(&self, identity: &Identity, address: SocketAddr) -> Shared<Watch> {
        let mut watches = self.watches.borrow_mut();
        let running = watches.get(&address).and_then(WeakShared::upgrade).filter(|it| it.peek().is_none());
        running.unwrap_or_else(|| {
            let task = AbortOnDropHandle::new(spawn_local(until_silent(identity.clone(), address)));
            let watch = task.map(drop).boxed_local().shared();
            watches.extend(watch.downgrade().map(|weak| (address, weak)));
            watch
        })
    }
}

/// A link that is closed or refused is no silence. A front-end does both while it finishes its calls before it stops.
async fn until_silent(identity: Identity, address: SocketAddr) {
    loop {
        if let Err(error) = listen(&identity, address).await
            && matches!(
                error.kind(),
                ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable
            )
        {
            return tracing::warn!(%address, %error, "a front-end is silent; resetting functions' connections to it");
        }
        sleep(REDIAL_INTERVAL).await;
    }
}

async fn listen(identity: &Identity, address: SocketAddr) -> std::io::Result<()> {
    let mut stream = wire::connect_to_shared_port(identity, address).await?;
    if stream.version() < HEARTBEATS_FROM {
        drop(stream);
        return std::future::pending().await;
    }
    // An empty greeting, which names no function.
    stream.write_u16(0).await?;
    wire::exchange_heartbeats(stream).await
}
