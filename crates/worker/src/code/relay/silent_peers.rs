//! The peers that have kept a fetch waiting. One may have left the cluster for good, so no fetch waits for it again until it has answered a probe.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::sleep;

const FIRST_PAUSE: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct SilentPeers(Mutex<HashSet<SocketAddr>>);

impl SilentPeers {
    pub fn contains(&self, peer: SocketAddr) -> bool {
        self.0.lock().unwrap().contains(&peer)
    }

    /// Probes it in the background, less and less often, until `probe` says that it has answered.
    pub fn insert<F>(self: &Arc<Self>, peer: SocketAddr, probe: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = bool> + Send,
    {
        if !self.0.lock().unwrap().insert(peer) {
            return;
        }
        let peers = self.clone();
        tokio::spawn(async move {
            let mut pause = FIRST_PAUSE;
            loop {
                sleep(pause).await;
                if probe().await {
                    break;
                }
                pause = (pause * 2).min(MAX_PAUSE);
            }
            peers.0.lock().unwrap().remove(&peer);
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_counts_as_silent_until_it_answers_a_probe() {
    let (peers, peer) = (Arc::<SilentPeers>::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
    let returns_at = tokio::time::Instant::now() + 10 * MAX_PAUSE;

    peers.insert(peer, move || async move { tokio::time::Instant::now() >= returns_at });

    tokio::time::sleep_until(returns_at - FIRST_PAUSE).await;
    assert!(peers.contains(peer));
    sleep(MAX_PAUSE + FIRST_PAUSE).await;
    assert!(!peers.contains(peer));
}
