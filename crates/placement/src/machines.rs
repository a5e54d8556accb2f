//! Tells the nodes that connect on tenants' behalf where the cluster's machines are.
//!
//! A machine is added without a restart of the others, so their topologies lack it. But its nodes link to every placement node.

use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;

use model::{LinkMessage, Topology};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use wire::{Sender, Stream};

/// When this node starts, all machines link at once. Each peer then gets a few long messages, and not one for each machine.
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// In the order in which they were noted.
static MACHINES: LazyLock<watch::Sender<Vec<IpAddr>>> = LazyLock::new(Default::default);

/// It goes by the link's source and the peer's certificate, so a node can't close an address that is not its own.
pub fn note_peer(stream: &Stream) {
    let source = stream.socket().peer_addr().map(|it| it.ip());
    note(stream.peer().addresses.iter().copied().chain(source));
}

/// The stores link to no placement node. But one that moves is used only once the others have been restarted.
pub fn note_listed(topology: &Topology) {
    note(topology.nodes.iter().map(|node| node.address.ip()));
}

fn note(addresses: impl Iterator<Item = IpAddr>) {
    MACHINES.send_if_modified(|known| {
        let before = known.len();
        for address in addresses {
            if !known.contains(&address) {
                known.push(address);
            }
        }
        known.len() > before
    });
}

/// Keeps the peer informed until the result is dropped.
pub fn announce<M: LinkMessage + 'static>(
    link: &Sender<M>,
    message: fn(Vec<IpAddr>) -> M,
) -> AbortOnDropHandle<()> {
    let (link, mut machines) = (link.clone(), MACHINES.subscribe());
    AbortOnDropHandle::new(spawn_local(async move {
        let mut told = 0;
        loop {
            let Ok(news) = machines.wait_for(|all| all.len() > told).await.map(|all| all[told..].to_vec())
            else {
                return;
            };
            told += news.len();
            link.send(&message(news));
            sleep(MIN_INTERVAL).await;
        }
    }))
}
