//! Measures memory for the scheduler, which decides what to evict.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use lease::Time;
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::backend::{Backend, Monitor};
use crate::effects::Body;
use crate::{Worker, now};

/// The worker's reserve of memory must cover what running sandboxes can allocate in this time.
const READING_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel has normally freed a killed sandbox's memory after this long.
const TEARDOWN_TIME: Duration = Duration::from_secs(1);
/// Sandboxes whose extensions are finishing hold no seats, so this bounds them.
const MAX_SHUTDOWNS: usize = 256;

/// Sandboxes that were destroyed while memory was tight. What they still hold counts as free, or others would be
/// evicted for the same shortfall.
pub struct Dying<M> {
    is_memory_tight: bool,
    monitors: VecDeque<(Time, M)>,
    /// Those whose extensions are finishing. They are charged to no tenant, so they are ended before anything is evicted.
    shutdowns: Vec<(AbortOnDropHandle<()>, Option<M>)>,
}

impl<M> Default for Dying<M> {
    fn default() -> Self {
        Self { is_memory_tight: false, monitors: VecDeque::new(), shutdowns: Vec::new() }
    }
}

impl<M> Dying<M> {
    pub fn extend(&mut self, monitor: Option<M>) {
        if self.is_memory_tight {
            self.monitors.extend(monitor.map(|monitor| (now(), monitor)));
        }
    }

    pub fn has_room_for_shutdown(&self) -> bool {
        self.shutdowns.len() < MAX_SHUTDOWNS
    }

    pub fn begin_shutdown(&mut self, shutdown: impl Future<Output = ()> + 'static, monitor: Option<M>) {
        self.shutdowns.push((AbortOnDropHandle::new(spawn_local(shutdown)), monitor));
    }

    fn review_shutdowns(&mut self, is_memory_short: bool) {
        for (_, monitor) in self.shutdowns.extract_if(.., |(task, _)| is_memory_short || task.is_finished()) {
            self.monitors.extend(monitor.map(|monitor| (now(), monitor)));
        }
    }
}

impl<B: Backend> Worker<B> {
    pub async fn watch_memory(self: Rc<Self>) {
        loop {
            let payloads = self.payloads.bytes_by_tenant();
            let payload_bytes = payloads.iter().map(|(_, bytes)| bytes).sum();
            let Some(mut reading) = self.backend.memory(payload_bytes, None) else { return };
            self.state.borrow_mut().dying.review_shutdowns(reading.free < reading.max_start_room as i64);
            let is_tight = scheduler::is_memory_tight(&reading);
            if is_tight {
                let dying = self.measure_sandboxes(reading.free < 0).await;
                let accounted = self.state.borrow().scheduler.measured_bytes() + dying;
                reading = self.backend.memory(payload_bytes, Some(accounted)).unwrap_or(reading);
                let enough = reading.free.max(reading.max_start_room as i64);
                reading.free = reading.free.saturating_add_unsigned(dying).min(enough);
                reading.critical_shortfall = reading.critical_shortfall.saturating_sub(dying);
            }
            let machine = self.backend.machine_memory().unwrap_or(reading);
            self.step(|state, out| {
                state.dying.is_memory_tight = is_tight;
                while state.dying.monitors.pop_front_if(|(since, _)| now() - *since > TEARDOWN_TIME).is_some()
                {
                }
                state.scheduler.measured_payloads(payloads);
                state.scheduler.review_memory(reading, now(), out);
                let hog =
                    (payload_bytes > 0).then(|| state.scheduler.tenant_holding_over(machine.budget / 2));
                self.payloads.note_reading(machine, hog.flatten());
            });
            sleep(READING_INTERVAL).await;
        }
    }

    /// Measures, off the event loop, those that have run since they were last measured. An idle one can grow too, until it
    /// is frozen, so all are measured before anything is evicted. Returns what the dying still hold.
    async fn measure_sandboxes(&self, is_short: bool) -> u64 {
        let (mut living, mut dying) = (Vec::new(), Vec::new());
        {
            let state = &mut *self.state.borrow_mut();
            for (&id, entry) in state.entries.iter_mut().filter(|(_, entry)| is_short || !entry.is_measured) {
                living.extend(entry.monitor.clone().map(|monitor| (id, monitor)));
                entry.is_measured = matches!(entry.body, Body::Idle(_) | Body::Template(_));
            }
            dying.extend(state.dying.monitors.iter().map(|(_, monitor)| monitor.clone()));
        }
        let measure = move || {
            let living = living
                .iter()
                .map(|(id, monitor)| (*id, monitor.memory_bytes(), monitor.family_share_bytes()));
            (living.collect::<Vec<_>>(), dying.iter().map(Monitor::memory_bytes).sum())
        };
        let (living, dying) = spawn_blocking(measure).await.unwrap_or_default();
        let state = &mut *self.state.borrow_mut();
        for (id, own_bytes, family_share) in living {
            state.scheduler.measured(id, own_bytes.max(family_share.unwrap_or(0)));
            // A share can grow while its sandbox is idle. Memory that nobody was charged for would be blamed on others.
            if family_share.is_some() {
                state.entries.entry(id).and_modify(|entry| entry.is_measured = false);
            }
        }
        dying
    }
}
