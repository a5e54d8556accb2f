//! Ends runs whose leases have lapsed, and keeps the kernel's timer set, so that no run outlives its lease even if this
//! process is stopped (rule 6).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use lease::Time;
use lease::time::GUARD_GRACE;
use protocol::Lease;
use rustc_hash::FxHashMap;
use sandbox::{KILL_ORDER_TIMEOUT, KillOrder};
use scheduler::SandboxId;
use tokio::task::spawn_blocking;

use crate::backend::{Backend, Monitor};
use crate::{Worker, now};

/// Times are rounded down to this, so that the timer is seldom set.
const STEP_US: u64 = 100_000;

type Runs = Rc<RefCell<FxHashMap<SandboxId, WatchedRun>>>;

#[derive(Default)]
pub struct Watchdog {
    runs: Runs,
    set_for: Cell<Option<Time>>,
}

struct WatchedRun {
    lease: Lease,
    /// The latest that the lease has had. The host forgets when a lease lapsed, once it is renewing others again.
    expiry: Time,
    is_killed: bool,
    order: Option<Rc<KillOrder>>,
}

/// Hold it for as long as the run's code may be working on its payload.
pub struct Watch {
    runs: Runs,
    sandbox: SandboxId,
    /// The lease's, when the watch began. The run must not start after it.
    pub expiry: Time,
}

impl<B: Backend> Worker<B> {
    pub fn watch(&self, lease: &Lease, sandbox: SandboxId, body: &mut B::Sandbox) -> Watch {
        let Watchdog { runs, set_for } = &self.guard;
        let expiry = self.state.borrow().scheduler.expiry(lease);
        let order = self.backend.order_kill(body, kill_time(expiry));
        runs.borrow_mut().insert(sandbox, WatchedRun { lease: *lease, expiry, is_killed: false, order });
        if set_for.get().is_none_or(|set_for| kill_time(expiry) < set_for) {
            set_for.set(Some(kill_time(expiry)));
            self.backend.set_guard(set_for.get());
        }
        Watch { runs: runs.clone(), sandbox, expiry }
    }

    /// Kills the runs whose leases have lapsed, and puts the timer back for those that have ended or been renewed.
    /// Doing so only now and then saves each a system call.
    pub fn tend_watchdog(&self) {
        let (state, now) = (self.state.borrow(), now());
        let mut earliest = None::<Time>;
        for (id, run) in self.guard.runs.borrow_mut().iter_mut() {
            let expiry = run.expiry.max(state.scheduler.expiry(&run.lease));
            if std::mem::replace(&mut run.expiry, expiry) != expiry
                && let Some(order) = &run.order
            {
                order.postpone(kill_time(expiry).into());
            }
            earliest = Some(earliest.map_or(expiry, |earliest| earliest.min(expiry)));
            // A run that reaches its lease's end has timed out, and its sandbox sees to that.
            if ((expiry..run.lease.end).contains(&now) || state.scheduler.is_forfeited(&run.lease))
                && !std::mem::replace(&mut run.is_killed, true)
                && let Some(monitor) = state.entries.get(id).and_then(|entry| entry.monitor.clone())
            {
                metrics::counter!("lanternfish_runs_fenced_total").increment(1);
                spawn_blocking(move || monitor.kill());
            }
        }
        let kill_at = earliest.map(kill_time);
        if self.guard.set_for.replace(kill_at) != kill_at {
            self.backend.set_guard(kill_at);
        }
    }
}

fn kill_time(expiry: Time) -> Time {
    Time((expiry + (GUARD_GRACE - KILL_ORDER_TIMEOUT)).0 / STEP_US * STEP_US)
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.runs.borrow_mut().remove(&self.sandbox);
    }
}
