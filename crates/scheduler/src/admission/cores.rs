//! How many cores each tenant can get, and how much of them its runs have claimed.

use std::time::Duration;

use controller::CpuReading;
use lease::Time;
use lease::table::Table;
use model::TenantId;

use super::costs::approach;
use super::load::Load;
use super::tuning::*;

#[derive(Clone, Debug, Default)]
pub struct Cores {
    /// What the sandboxes use, and what is idle. It is zero until the first reading.
    capacity: f64,
    used: f64,
    /// By any program.
    in_use: f64,
    tenants: Table<TenantId, Tenant>,
    /// How many of them [are](Tenant::is_busy).
    busy_tenants: u32,
    /// The latest of the tenants'.
    pressed_until: Time,
}

#[derive(Clone, Debug, Default)]
struct Tenant {
    used: f64,
    quota: Option<f64>,
    load: Load,
    /// The mean seconds of CPU of its last few sampled runs, of any version.
    usual_s: f64,
    pressed_until: Time,
    /// When its cores would have done the hidden work of all the runs that have begun.
    paced_until: Time,
}

impl Cores {
    pub fn set_reading(&mut self, reading: &CpuReading) {
        self.used = reading.tenants.iter().map(|tenant| tenant.used).sum();
        self.capacity = (self.used + reading.idle).max(reading.cores * MIN_CAPACITY);
        self.in_use = reading.in_use;
        for tenant in self.tenants.values_mut() {
            tenant.used = 0.0;
            tenant.quota = None;
        }
        for usage in &reading.tenants {
            let tenant = self.tenants.entry(usage.tenant).or_default();
            tenant.used = usage.used;
            tenant.quota = usage.quota;
        }
    }

    pub fn is_measured(&self) -> bool {
        self.capacity > 0.0
    }

    pub fn in_use(&self) -> f64 {
        self.in_use
    }

    /// What the others leave, or else the equal share that the kernel would give it.
    pub fn of(&self, tenant: TenantId) -> f64 {
        let unknown = Tenant::default();
        let tenant = self.tenants.get(&tenant).unwrap_or(&unknown);
        let share = self.capacity / f64::from(self.busy_tenants + u32::from(!tenant.is_busy()));
        share.max(self.capacity - self.used + tenant.used).min(tenant.quota.unwrap_or(f64::INFINITY))
    }

    pub fn load_of(&self, tenant: TenantId) -> Load {
        self.tenants.get(&tenant).map_or(Load::NONE, |tenant| tenant.load)
    }

    pub fn replace_load(&mut self, tenant: TenantId, before: Load, after: Load) {
        let tenant = self.tenants.entry(tenant).or_default();
        self.busy_tenants -= u32::from(tenant.is_busy());
        tenant.load.replace(before, after);
        self.busy_tenants += u32::from(tenant.is_busy());
    }

    pub fn note_end(&mut self, tenant: TenantId, cpu_s: f64) {
        approach(&mut self.tenants.entry(tenant).or_default().usual_s, cpu_s);
    }

    /// The seconds of CPU that a run is taken to need, if nothing is known of its version.
    pub fn guess_s(&self, tenant: TenantId) -> f64 {
        self.tenants.get(&tenant).map_or(0.0, |tenant| tenant.usual_s.min(MAX_GUESS_S))
    }

    /// One of the tenant's runs has been seen to want a core.
    pub fn note_runnable(&mut self, id: TenantId, now: Time) {
        if self.tenants[&id].load.seen >= self.of(id) * PRESSED_ABOVE {
            self.press(id, now + PRESSED_FOR);
        }
    }

    /// Brief runs that take turns are seldom seen waiting, but their tenant is short of cores for as long as it uses them all.
    pub fn note_holding(&mut self, id: TenantId, now: Time) {
        let is_still_pressed = |it: &Tenant| now < it.pressed_until && it.used >= self.of(id) * PRESSED_ABOVE;
        if self.tenants.get(&id).is_some_and(is_still_pressed) {
            self.press(id, now + PRESSED_FOR);
        }
    }

    /// A run begins that is expected to need so many seconds of CPU after a sleep.
    pub fn pace(&mut self, id: TenantId, hidden_s: f64, now: Time) {
        let each_s = hidden_s / self.of(id);
        let backlog = (each_s * self.load_of(id).all / PACED_BACKLOG_S).min(1.0);
        let time = Duration::from_secs_f64(each_s / (FASTEST_PACE - backlog * (FASTEST_PACE - SLOWEST_PACE)));
        let paced_until = &mut self.tenants.entry(id).or_default().paced_until;
        *paced_until = now.max(*paced_until) + time;
        let lead = *paced_until - now;
        if lead > MAX_LEAD {
            self.press(id, now + (lead - MAX_LEAD) + PRESSED_FOR);
        }
    }

    /// In seconds.
    pub fn lead(&self, tenant: TenantId, now: Time) -> f64 {
        self.tenants.get(&tenant).map_or(0.0, |tenant| (tenant.paced_until - now).as_secs_f64())
    }

    pub fn is_ahead_of_pace(&self, tenant: TenantId, now: Time) -> bool {
        self.lead(tenant, now) > MAX_LEAD.as_secs_f64()
    }

    /// Whether it has just been short of cores, or so many others are that it would be.
    pub fn is_pressed(&self, tenant: TenantId, now: Time) -> bool {
        self.may_any_be_pressed(now)
            && (self.tenants.get(&tenant).is_some_and(|tenant| now < tenant.pressed_until)
                || self.of(tenant) < MIN_CORES_FOR_ANY_RUN)
    }

    pub fn may_any_be_pressed(&self, now: Time) -> bool {
        now < self.pressed_until
    }

    /// Whether it matters just now which of its runs are runnable.
    pub fn is_near_limit(&self, id: TenantId) -> bool {
        self.tenants.get(&id).is_some_and(|it| it.load.all.max(it.used) >= self.of(id) * PRESSED_ABOVE)
    }

    pub fn prune(&mut self, now: Time) {
        self.tenants.retain(|_, it| {
            it.load.all > 0.0
                || it.used > 0.0
                || it.quota.is_some()
                || now < it.pressed_until.max(it.paced_until)
        });
    }

    fn press(&mut self, tenant: TenantId, until: Time) {
        let tenant = self.tenants.entry(tenant).or_default();
        tenant.pressed_until = tenant.pressed_until.max(until);
        self.pressed_until = self.pressed_until.max(until);
    }
}

impl Tenant {
    fn is_busy(&self) -> bool {
        self.load.all >= 0.5
    }
}
