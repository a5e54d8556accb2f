//! What a worker does unasked: it beats, clears away dead sandboxes, and evicts when memory runs short.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use lease::time::HEARTBEAT;
use tokio::task::spawn_local;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::Worker;
use crate::backend::{Backend, Sandbox};
use crate::seat::Occupant;

const WEIGH_EVERY: Duration = Duration::from_millis(200);
/// Only a retry is lost if a lease finds the dead sandbox first.
const SWEEP_EVERY: Duration = Duration::from_secs(2);
/// So that one round of evictions doesn't hold up invokes and heartbeats.
const MOST_EVICTED_AT_ONCE: usize = 64;

impl<B: Backend> Worker<B> {
    pub fn start_upkeep(self: &Rc<Self>) {
        spawn_local(self.clone().beat());
        spawn_local(self.clone().sweep());
        spawn_local(self.clone().watch_memory());
    }

    async fn beat(self: Rc<Self>) {
        let mut beats = interval(HEARTBEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            beats.tick().await;
            self.guard.relax(&self.backend);
            self.hosts.tick(self.has_room.get(), self.backend.is_backlogged());
        }
    }

    async fn sweep(self: Rc<Self>) {
        let hosts = self.hosts.ids();
        for &host in hosts.iter().cycle() {
            sleep(SWEEP_EVERY / hosts.len() as u32).await;
            self.hosts.bury_the_dead(host);
        }
    }

    async fn watch_memory(self: Rc<Self>) {
        loop {
            let shortfall = self.backend.memory_shortfall();
            let evicted = if shortfall > 0 { self.evict(shortfall).await } else { 0 };
            if evicted == 0 {
                self.has_room.set(shortfall == 0);
            }
            // The kernel may take a moment to free what the dead held, and we would evict for it twice.
            if evicted < MOST_EVICTED_AT_ONCE {
                sleep(WEIGH_EVERY).await;
            }
        }
    }

    /// Destroys those that have been idle longest, up to about `bytes`, and says how many.
    async fn evict(&self, mut bytes: u64) -> usize {
        let mut dying = Vec::new();
        for (_, host, seat) in self.hosts.idle().into_iter().take(MOST_EVICTED_AT_ONCE) {
            if let Some(Occupant::Ready(_, sandbox)) = self.hosts.evict(host, seat) {
                bytes = bytes.saturating_sub(sandbox.memory_bytes());
                dying.push(sandbox.destroy());
            }
            if bytes == 0 {
                break;
            }
        }
        metrics::counter!("lanternfish_sandboxes_evicted_for_memory_total").increment(dying.len() as u64);
        join_all(dying).await.len()
    }
}
