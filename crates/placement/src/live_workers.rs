//! Tells callers which workers there are, as those come and go. A caller's topology has only the ones that it started with.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use model::ProtocolVersion;
use protocol::Response;
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use wire::Sender;

const ANNOUNCED_FROM: ProtocolVersion = ProtocolVersion(12);
/// After a takeover all workers report at once. Each caller then gets a few long messages, and not one for each worker.
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// How many links stand for each. A worker's new link may come before its old one is known to be dead.
static WORKERS: LazyLock<watch::Sender<OrdMap<SocketAddr, usize>>> = LazyLock::new(Default::default);

/// Keeps a worker that has reported to this node on the list, until it is dropped with that worker's link.
pub struct Listing(SocketAddr);

impl Listing {
    pub fn new(worker: SocketAddr) -> Self {
        WORKERS.send_modify(|workers| *workers.entry(worker).or_default() += 1);
        Self(worker)
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        WORKERS.send_modify(|workers| {
            if let Some(links @ 2..) = workers.remove(&self.0) {
                workers.insert(self.0, links - 1);
            }
        });
    }
}

/// Keeps the caller informed until the result is dropped. The first message is sent even if the list is empty.
pub fn announce(link: &Sender<Response>) -> Option<AbortOnDropHandle<()>> {
    let (link, mut workers) = (link.clone(), WORKERS.subscribe());
    let is_understood = link.version() >= ANNOUNCED_FROM;
    let announcing = async move {
        let mut told = OrdMap::new();
        loop {
            let current = workers.borrow_and_update().clone();
            let (mut joined, mut left) = (Vec::new(), Vec::new());
            for change in told.diff(&current) {
                match change {
                    DiffItem::Add(&worker, _) => joined.push(worker),
                    DiffItem::Remove(&worker, _) => left.push(worker),
                    DiffItem::Update { .. } => {}
                }
            }
            link.send(&Response::Workers { joined, left });
            told = current;
            sleep(MIN_INTERVAL).await;
            _ = workers.changed().await;
        }
    };
    is_understood.then(|| AbortOnDropHandle::new(spawn_local(announcing)))
}
