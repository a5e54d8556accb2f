//! The tasks that fetch code, start sandboxes and build templates for the scheduler.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use model::{Version, VersionId};
use scheduler::{SandboxId, StartError};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::backend::{Backend, Monitor, Sandbox, Template};
use crate::effects::Body;
use crate::{Worker, now};

/// An init that uses under 2% of a core for this long, and wants none, is taken to be blocked, and gives its permit back meanwhile.
const BLOCKED_AFTER: Duration = Duration::from_millis(50);
/// It takes the permit again if it wants a core at this many moments in a row.
const SAMPLES_TO_RESUME: u32 = 3;

impl<B: Backend> Worker<B> {
    pub async fn fetch(self: Rc<Self>, version: Arc<Version>) {
        let result = self.backend.fetch(&version).await.map(drop);
        self.schedule(|scheduler, now, out| scheduler.fetched(version.id, result, now, out));
    }

    pub async fn start(
        self: Rc<Self>,
        id: SandboxId,
        version: Arc<Version>,
        template: Option<Rc<B::Template>>,
    ) {
        let start = async |code| {
            let on_init = |monitor| self.init_began(id, monitor);
            let cause = self.state.borrow().request_awaiting(version.id, id);
            let sandbox = self.backend.start(&version, code, template.as_deref(), cause, on_init).await?;
            Ok((sandbox.monitor(), Body::Idle(Box::new(sandbox))))
        };
        self.run_start(id, &version, if template.is_some() { "clone" } else { "ordinary" }, start).await;
    }

    pub async fn build_template(self: Rc<Self>, id: SandboxId, version: Arc<Version>) {
        let build = async |code| {
            let on_init = |monitor| self.init_began(id, monitor);
            let cause = self.state.borrow().request_awaiting(version.id, id);
            let template = self.backend.build_template(&version, code, cause, on_init).await?;
            self.state.borrow_mut().scheduler.set_template_notes(version.id, template.notes());
            Ok((template.monitor(), Body::Template(Rc::new(template))))
        };
        self.run_start(id, &version, "template", build).await;
    }

    async fn run_start(
        self: &Rc<Self>,
        id: SandboxId,
        version: &Arc<Version>,
        kind: &'static str,
        start: impl AsyncFnOnce(B::Code) -> Result<(B::Monitor, Body<B>), StartError>,
    ) {
        let began = Instant::now();
        let start = async { start(self.backend.fetch(version).await.map_err(StartError::Platform)?).await };
        let result = tokio::select! {
            biased;
            result = start => result,
            never = self.release_permit_while_blocked(id, version.id) => never,
        };
        let labels = [("runtime", version.runtime.to_string()), ("kind", kind.to_owned())];
        match result {
            Ok(_) => {
                metrics::histogram!("lanternfish_sandbox_start_seconds", &labels).record(began.elapsed())
            }
            Err(_) => metrics::counter!("lanternfish_sandbox_start_failures_total", &labels).increment(1),
        }
        self.step(|state, out| {
            let Some(entry) = state.entries.get_mut(&id) else { return };
            let bytes = result.map(|(monitor, body)| {
                entry.body = body;
                state.scheduler.note_start_cpu(id, monitor.cpu_time(), now());
                entry.monitor.insert(monitor).memory_bytes()
            });
            state.scheduler.started(id, bytes, now(), out);
        });
    }

    fn init_began(self: &Rc<Self>, id: SandboxId, monitor: B::Monitor) {
        let state = &mut *self.state.borrow_mut();
        state.entries.entry(id).and_modify(|entry| entry.monitor = Some(monitor));
        state.scheduler.init_began(id);
    }

    async fn release_permit_while_blocked<Never>(
        self: &Rc<Self>,
        id: SandboxId,
        version: VersionId,
    ) -> Never {
        let monitor = || self.state.borrow().entries.get(&id)?.monitor.clone();
        // A starved init uses as little CPU. To begin more for that would starve them all, for as long as invokes kept coming.
        // But one that no invoke awaits, such as a prewarm, must not keep out one that is needed.
        let needs_cpu = async || {
            let (monitor, is_awaited) =
                (monitor(), self.state.borrow().request_awaiting(version, id).is_some());
            is_awaited
                && spawn_blocking(|| monitor.is_some_and(|it| it.runnable_threads(1) > 0))
                    .await
                    .unwrap_or(false)
        };
        // One that downloads is runnable now and then too.
        let keeps_needing_cpu = async || {
            for _ in 0..SAMPLES_TO_RESUME {
                sleep(BLOCKED_AFTER / SAMPLES_TO_RESUME).await;
                if !needs_cpu().await {
                    return false;
                }
            }
            true
        };
        let (mut before, mut blocked_at, mut has_resumed) = (None, None::<Instant>, false);
        loop {
            // A tenant may have thousands that hang, so those are looked at less and less often.
            sleep(blocked_at.map_or(BLOCKED_AFTER, |at| (at.elapsed() / 4).max(BLOCKED_AFTER))).await;
            let now_used = monitor().map(|it| it.cpu_time());
            let Some((before, used)) = std::mem::replace(&mut before, now_used).zip(now_used) else {
                continue;
            };
            let may_be_blocked = has_resumed || used < before + BLOCKED_AFTER / 50;
            if blocked_at.is_none() && may_be_blocked && !needs_cpu().await {
                blocked_at = Some(Instant::now());
                self.schedule(|scheduler, now, out| scheduler.init_blocked(id, now, out));
            } else if blocked_at.is_some() && used > before && keeps_needing_cpu().await {
                (blocked_at, has_resumed) = (None, true);
                self.state.borrow_mut().scheduler.init_resumed(id);
            }
        }
    }
}
