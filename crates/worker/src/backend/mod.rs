//! All that the worker asks of sandboxes. Another kind of isolation, a microVM say, would plug in here.

mod real;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blobs::presigned::PresignedReads;
use controller::PidReclaim;
use lease::Time;
use model::{Invocation, Language, Outcome, RequestId, Revision, Runtime, TenantId, Version};
use protocol::Refusal;
pub use real::Real;
use sandbox::{Deadlines, NetworkGrants, ResponseSink};
use scheduler::{MemoryReading, StartError};

#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait Backend: 'static {
    type Code;
    type Template: Template<Monitor = Self::Monitor>;
    type Sandbox: Sandbox<Monitor = Self::Monitor>;
    type Monitor: Monitor;

    /// Gets a version's code onto this machine. It is called again for every start, so must be quick if the code
    /// is here already.
    async fn fetch(&self, version: &Arc<Version>) -> Result<Self::Code, Refusal>;

    fn is_store_reachable(&self) -> bool {
        true
    }

    fn is_short_of_disk(&self) -> bool {
        false
    }

    /// Starts installing the added images that a placement node has listed.
    fn prefetch_images(&self, _: Revision, _: Vec<(Runtime, model::Code)>) {}

    /// `Some` if it needs placement nodes to presign its reads of the bucket.
    fn presigned_reads(&self) -> Option<&PresignedReads> {
        None
    }

    /// Names all the versions that have provisioned sandboxes here, whose code is to be kept. Replaces the last call.
    fn set_provisioned(&self, _: &[Arc<Version>]) {}

    /// Returns while a fetch is waiting for idle sandboxes that are no longer usable to be destroyed.
    async fn until_disk_is_needed(&self) {
        std::future::pending().await
    }

    /// Makes a sandbox, as a clone if there is a template. `on_init` is called when the function's own code begins
    /// to run. Dropping the future destroys the sandbox. [`StartError::NotCloneable`] condemns the template.
    /// `cause` is the request that waits for it, if one does.
    async fn start(
        &self,
        version: &Arc<Version>,
        code: Self::Code,
        template: Option<&Self::Template>,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Self::Sandbox, StartError>;

    /// Makes a template, which has run some of the import only if the version [shares that](Version::shares_import).
    async fn build_template(
        &self,
        version: &Arc<Version>,
        code: Self::Code,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Self::Template, StartError>;

    /// How many cores its sandboxes can count on.
    fn cores(&self) -> usize;

    /// How many starts may use the CPU at once.
    fn start_permits(&self) -> usize;

    /// The tenants that are throttled for using more than their shares, and to how many cores.
    fn cpu_quotas(&self) -> Vec<(TenantId, f64)> {
        Vec::new()
    }

    /// The languages for which a template is worth building even without `snap_start`.
    fn cloned_languages(&self) -> Vec<Language> {
        Vec::new()
    }

    /// `None` if its sandboxes have no network.
    fn network_grants(&self) -> Option<&Arc<NetworkGrants>> {
        None
    }

    /// Functions' own calls may go there from now on.
    fn add_frontend(&self, _: SocketAddr) {}

    /// Answers another worker's request for code. Hanging up sends it elsewhere.
    fn serve_peer(&self, _peer: wire::Stream) {}

    /// Logs an invoke that waited this long for an init, which failed or was too slow.
    fn log_failure_in_init(&self, _: &Arc<Version>, _: RequestId, _: &Outcome, _waited: Duration) {}

    /// Called before an orderly stop.
    async fn save_logs(&self) {}

    /// Returns once what the run printed would outlast this process.
    async fn until_logged(&self, _run: RequestId) {}

    /// Lets the guard kill this sandbox alone at that time. `None` if it can only kill them all.
    fn order_kill(&self, _: &mut Self::Sandbox, _: Time) -> Option<std::rc::Rc<sandbox::KillOrder>> {
        None
    }

    /// Has overdue runs killed from this time on, even if this process is stopped. Replaces the last call.
    fn set_guard(&self, time: Option<Time>);

    /// `None` if sandboxes take no memory. The worker's `payload_bytes` count as theirs. `accounted` is the sum of all
    /// sandboxes' figures, if they were just measured. It tells their memory from the caches that dead ones have left.
    fn memory(&self, payload_bytes: u64, accounted: Option<u64>) -> Option<MemoryReading>;

    /// As many as it has open files for.
    fn max_seats_per_host(&self) -> u16 {
        u16::MAX
    }

    /// What one tenant must give up, while the machine is short of pids.
    fn pid_reclaim(&self) -> Option<PidReclaim> {
        None
    }

    /// The last of the readings of memory, but without `worker_memory_mb`, which is no hard limit.
    fn machine_memory(&self) -> Option<MemoryReading> {
        None
    }
}

/// Dropping one leaves its clones alive.
pub trait Template: 'static {
    type Monitor;

    fn is_usable(&self) -> bool;

    fn notes(&self) -> model::TemplateNotes {
        model::TemplateNotes::default()
    }

    fn monitor(&self) -> Self::Monitor;
}

/// Dropping one kills it.
#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait Sandbox: 'static {
    type Monitor;

    /// False once it has died or been left in a doubtful state. Its code may be running even so.
    fn is_usable(&mut self) -> bool;

    fn monitor(&self) -> Self::Monitor;

    /// Its tenant's, for all functions together.
    fn set_concurrency_limit(&self, _: u32) {}

    /// Returns by the end, and never hands over the payload after the start-by time. A timeout [after](Outcome::after) no
    /// time at all is proof that the code never saw it.
    async fn invoke(&mut self, invocation: &Invocation, deadlines: Deadlines) -> Outcome;

    /// The same, but the response may go to `sink` in chunks instead of being in the outcome.
    async fn invoke_streaming(
        &mut self,
        invocation: &Invocation,
        deadlines: Deadlines,
        _sink: &impl ResponseSink,
    ) -> Outcome {
        self.invoke(invocation, deadlines).await
    }

    /// Returns when none of its code can run again, which may be long before it is gone.
    async fn halt(&self) {}

    /// Destroys an idle one. If it has extensions, they may finish until the future ends or is dropped.
    fn shut_down(self) -> Option<impl Future<Output = ()> + 'static>
    where
        Self: Sized,
    {
        None::<std::future::Ready<()>>
    }
}

/// Observes or kills a sandbox from outside, while a start or an invoke has the sandbox itself.
pub trait Monitor: Clone + Send + 'static {
    /// Without what it shares with its template.
    fn memory_bytes(&self) -> u64;

    /// For a template or a clone, its share of the memory of that template and all of its clones, living or dead.
    fn family_share_bytes(&self) -> Option<u64> {
        None
    }

    fn cpu_time(&self) -> Duration;

    /// Its processes and threads.
    fn tasks(&self) -> u64 {
        0
    }

    /// Whether it is running or waits for a core. It may block.
    fn is_runnable(&self) -> bool {
        false
    }

    /// It may block.
    fn kill(&self);
}
