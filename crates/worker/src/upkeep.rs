//! What a worker does unasked: it sends heartbeats, clears away dead sandboxes, renews its leases on private networks, and watches its runs, memory and pids.

use std::rc::Rc;
use std::time::Duration;

use lease::time::HEARTBEAT;
use protocol::{FromWorker, MAX_TENANTS_IN_QUESTION};
use tokio::task::spawn_local;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::backend::Backend;
use crate::effects::Entry;
use crate::{Worker, now};

/// An invoke that finds a dead sandbox first only waits for another, so there is no hurry.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// So that no step of a sweep holds up invokes and heartbeats.
const SWEPT_PER_STEP: usize = 400;
/// A worker with very many sandboxes takes longer over a sweep, so that its cost does not grow with their number.
const MIN_SWEEP_PAUSE: Duration = Duration::from_millis(100);

impl<B: Backend> Worker<B> {
    pub fn start_upkeep(self: &Rc<Self>) {
        spawn_local(self.clone().send_heartbeats());
        spawn_local(self.clone().sweep());
        spawn_local(self.clone().sample_runs());
        spawn_local(self.clone().watch_memory());
        spawn_local(self.clone().watch_pids());
        spawn_local(self.clone().ask_for_networks());
        let worker = self.clone();
        spawn_local(async move { worker.run_queues.release_on_timer().await });
    }

    async fn send_heartbeats(self: Rc<Self>) {
        let mut beats = interval(HEARTBEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let gauge = metrics::gauge!("lanternfish_worker_delay_seconds");
        let is_failing = metrics::gauge!("lanternfish_worker_failing");
        let held_runs = metrics::gauge!("lanternfish_worker_runs_awaiting_cores");
        let mut delay = Duration::ZERO;
        loop {
            // A moving average of how late this timer is. The cap lets a worker recover soon after a pause.
            delay = (delay * 7 + beats.tick().await.elapsed().min(4 * HEARTBEAT)) / 8;
            gauge.set(delay);
            self.tend_watchdog();
            self.schedule(|scheduler, now, out| {
                scheduler.set_store_reachable(self.backend.is_store_reachable());
                scheduler.set_short_of_disk(self.backend.is_short_of_disk());
                scheduler.set_cpu(&self.backend.cpu());
                is_failing.set(u8::from(scheduler.is_failing(now)));
                scheduler.tick(delay, now, out);
                held_runs.set(scheduler.held_runs() as f64);
            });
        }
    }

    /// Every placement node is asked, and each answers for the tenants that it owns.
    async fn ask_for_networks(self: Rc<Self>) {
        let Some(grants) = self.backend.network_grants() else { return };
        spawn_local(grants.clone().enforce());
        loop {
            for tenants in grants.next_question().await.chunks(MAX_TENANTS_IN_QUESTION) {
                let question =
                    FromWorker::AskForNetworks { stamp: linux::now().into(), tenants: tenants.into() };
                self.state.borrow().placements.values().for_each(|send| send(&question));
            }
        }
    }

    async fn sweep(self: Rc<Self>) {
        loop {
            self.backend.set_provisioned(&self.state.borrow().scheduler.provisioned_versions());
            let ids: Vec<_> = self.state.borrow().entries.keys().copied().collect();
            let steps = ids.chunks(SWEPT_PER_STEP);
            let pause = (SWEEP_INTERVAL / (steps.len() as u32 + 1)).max(MIN_SWEEP_PAUSE);
            let rest = async || {
                // A cold start that waits for evicted code to leave the disk can't wait for seconds.
                let needed = async {
                    sleep(MIN_SWEEP_PAUSE).await;
                    self.backend.until_disk_is_needed().await;
                };
                _ = timeout(pause, needed).await;
            };
            rest().await;
            for ids in steps {
                rest().await;
                self.step(|state, out| {
                    for &id in ids.iter().filter(|id| state.entries.get_mut(id).is_some_and(Entry::is_dead)) {
                        state.scheduler.died(id, now(), out);
                    }
                });
            }
        }
    }
}
