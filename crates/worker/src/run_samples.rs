//! Tells the scheduler which runs want a core, and what they have used.

use std::rc::Rc;

use scheduler::{RunEnd, RunSample, SandboxId};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::backend::{Backend, Monitor};
use crate::effects::State;
use crate::{Worker, now};

impl<B: Backend> Worker<B> {
    pub async fn sample_runs(self: Rc<Self>) {
        loop {
            let (monitors, interval) = {
                let State { scheduler, entries, .. } = &mut *self.state.borrow_mut();
                let (requests, interval) = scheduler.samples_due(now());
                let monitor = |id| entries.get(&id)?.monitor.clone();
                let monitors = requests.into_iter().filter_map(|it| Some((it, monitor(it.sandbox)?)));
                (monitors.collect::<Vec<_>>(), interval)
            };
            let next_round = sleep(interval);
            if !monitors.is_empty() {
                // A tenant chooses how many threads there are to look at.
                let read = || {
                    monitors
                        .into_iter()
                        .map(|(request, it)| (request, sample(&it, request.max_threads)))
                        .collect()
                };
                let samples: Vec<_> = spawn_blocking(read).await.unwrap_or_default();
                self.schedule(|scheduler, now, out| scheduler.sampled(&samples, now, out));
            }
            next_round.await;
        }
    }
}

impl<B: Backend> State<B> {
    /// To be called just before the scheduler is told that the run in this sandbox has finished.
    pub fn note_run_cpu(&mut self, id: SandboxId, end: RunEnd, now: lease::Time) {
        let cpu_time = || self.entries[&id].monitor.as_ref().map(Monitor::cpu_time).unwrap_or_default();
        self.scheduler.note_run_cpu(id, cpu_time, end, now);
    }
}

fn sample(monitor: &impl Monitor, max_threads: usize) -> RunSample {
    RunSample { runnable_threads: monitor.runnable_threads(max_threads), cpu_time: monitor.cpu_time() }
}
