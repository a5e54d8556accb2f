//! Two levels of CPU priority among tenants, chosen by a token bucket for each.
//!
//! As on Lambda, a function's memory buys its CPU. A tenant may use more than its sandboxes have bought, but is then in
//! debt, and runs at idle priority until the debt is paid. So the excess comes only from CPU that nobody else wants.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::cgroup::OwnedCgroup;

/// Every tenant may use this much, so that one busy sandbox or one cold start never costs it its priority.
const MIN_ALLOWED_CORES: f64 = 1.1;
/// A debt is never more than is paid off in this long, so using an idle machine costs a tenant little later.
const MAX_DEBT_TIME: Duration = Duration::from_secs(2);

/// Knows the tenants that have a sandbox awake, or that are in debt.
#[derive(Default)]
pub struct CpuPriorities(HashMap<PathBuf, Tenant>);

struct Tenant {
    cgroup: Arc<OwnedCgroup>,
    /// By the sandboxes that have been counted in this round.
    bought_cores: f64,
    /// When its CPU time was last read, and what that was.
    measured: Option<(Instant, Duration)>,
    /// In CPU time.
    debt: Duration,
}

impl CpuPriorities {
    /// Called in each round, for each sandbox that is not frozen.
    pub fn count(&mut self, sandbox: &Arc<OwnedCgroup>, bought_cores: f64) {
        let cgroup = sandbox.tenant();
        let new =
            || Tenant { cgroup: cgroup.clone(), bought_cores: 0.0, measured: None, debt: Duration::ZERO };
        self.0.entry(cgroup.name().into()).or_insert_with(new).bought_cores += bought_cores;
    }

    /// `between_tenants` is called after each, so that more urgent work need not wait for all of them.
    pub fn end_round(&mut self, mut between_tenants: impl FnMut()) {
        self.0.retain(|_, tenant| {
            let is_awake = tenant.bought_cores > 0.0;
            if let Err(error) = tenant.review(Instant::now()) {
                tracing::warn!("can't set a tenant's CPU priority: {error:#}");
            }
            between_tenants();
            is_awake || !tenant.debt.is_zero()
        });
    }
}

impl Tenant {
    fn review(&mut self, now: Instant) -> anyhow::Result<()> {
        let allowed_cores = std::mem::take(&mut self.bought_cores).max(MIN_ALLOWED_CORES);
        let used = self.cgroup.cpu_time()?;
        let Some((then, used_then)) = self.measured.replace((now, used)) else { return Ok(()) };
        let paid = (now - then).mul_f64(allowed_cores);
        let debt = (self.debt + used.saturating_sub(used_then)).saturating_sub(paid);
        if debt.is_zero() != self.debt.is_zero() {
            self.cgroup.set_idle_priority(!debt.is_zero())?;
        }
        self.debt = debt.min(MAX_DEBT_TIME.mul_f64(allowed_cores));
        Ok(())
    }
}
