//! A sandbox or a template, with the code that it has mounted.

use std::time::Duration;

use linux::cgroup::RunWaits;
use model::{Invocation, TemplateNotes};
use sandbox::{Deadlines, ResponseSink, RunResult};

use super::code::Code;
use crate::backend::{Monitor, Sandbox, Template};
use crate::descriptors::Permit;

pub struct Process {
    pub(super) sandbox: sandbox::Sandbox,
    pub(super) code: Code,
}

pub struct TemplateProcess {
    pub(super) template: sandbox::Template,
    pub(super) code: Code,
    /// Why it is not `SnapStart`'s, though its version has asked for that.
    pub(super) obstacles: Option<String>,
    pub(super) _permit: Permit,
}

impl Sandbox for Process {
    type Monitor = sandbox::Monitor;

    fn set_concurrency_limit(&self, limit: u32) {
        self.sandbox.set_concurrency_limit(limit);
    }

    async fn invoke(&mut self, invocation: &Invocation, deadlines: Deadlines) -> RunResult {
        let _run = self.code.note_run();
        self.sandbox.invoke(invocation, deadlines).await
    }

    async fn invoke_streaming(
        &mut self,
        invocation: &Invocation,
        deadlines: Deadlines,
        sink: &impl ResponseSink,
    ) -> RunResult {
        let _run = self.code.note_run();
        self.sandbox.invoke_streaming(invocation, deadlines, sink).await
    }

    fn is_usable(&mut self) -> bool {
        self.sandbox.is_usable() && !self.code.is_recalled()
    }

    fn monitor(&self) -> Self::Monitor {
        self.sandbox.monitor()
    }

    async fn halt(&self) {
        self.sandbox.halt().await;
    }

    fn shut_down(self) -> Option<impl Future<Output = ()> + 'static> {
        let shutdown = self.sandbox.shut_down()?;
        Some(async move {
            shutdown.await;
            drop(self.code);
        })
    }
}

impl Template for TemplateProcess {
    type Monitor = sandbox::Monitor;

    fn is_usable(&self) -> bool {
        self.template.is_usable() && !self.code.is_recalled()
    }

    fn notes(&self) -> TemplateNotes {
        let (warning, shared_import) = (self.template.warning(), self.template.shared_import());
        TemplateNotes { warning, obstacles: self.obstacles.clone(), shared_import }
    }

    fn monitor(&self) -> Self::Monitor {
        self.template.monitor()
    }
}

impl Monitor for sandbox::Monitor {
    fn memory_bytes(&self) -> u64 {
        self.memory_bytes()
    }

    fn family_share_bytes(&self) -> Option<u64> {
        self.family_share_bytes()
    }

    fn cpu_time(&self) -> Duration {
        self.cpu_time()
    }

    fn init_within_last(&self, window: Duration) -> (Duration, RunWaits) {
        self.init_within_last(window)
    }

    fn tasks(&self) -> u64 {
        self.tasks()
    }

    fn runnable_threads(&self, at_most: usize) -> usize {
        self.runnable_threads(at_most)
    }

    fn kill(&self) {
        self.kill();
    }
}
