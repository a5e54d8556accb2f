//! The controller's constants. `journal/cpu-quotas.md` and `journal/memory-grants.md` have the runs behind them.

use std::time::Duration;

/// How often busy tenants are sampled.
pub const ROUND: Duration = Duration::from_millis(25);

/// Lambda's ratio. Smaller functions may still use one whole core, if no other tenant wants it.
pub(crate) const MB_PER_CORE: f64 = 1769.0;

/// With the kernel's usual 100 ms, a tenant with a quota would take every core for the first part of each period.
pub const QUOTA_PERIOD: Duration = Duration::from_millis(20);
/// The time constant of the moving averages of CPU usage.
pub(crate) const SMOOTHING_TIME: Duration = Duration::from_millis(60);
/// A tenant that wants no more cores than this counts with only its mean over the time below. The kernel's weights serve
/// such a burst well, and it is over before a quota could fall, let alone rise again.
pub(crate) const SMALL_BURST: f64 = 2.5;
pub(crate) const SUSTAINED_TIME: Duration = Duration::from_secs(1);
/// The part of the cores that is shared among tenants, however much the platform and other programs use.
pub(crate) const MIN_CAPACITY: f64 = 0.75;
/// No quota is above this part of the capacity. It would free little, and still delay its tenant's bursts.
pub(crate) const MAX_QUOTA: f64 = 0.875;
/// No quota is below this part of the capacity, so a tenant that uses less never gets one.
pub(crate) const MIN_QUOTA: f64 = 1.0 / 32.0;
/// Nor is any below this part of what the other tenants leave unused, however much they seem about to need.
pub(crate) const MIN_PART_OF_UNUSED: f64 = 0.25;
/// A tenant that has started no clone for this long is left only the part of the capacity below to grow into.
pub(crate) const STEADY_AFTER: Duration = Duration::from_secs(5);
pub(crate) const STEADY_ROOM: f64 = 0.125;
/// A quota falls at once, and takes this long to rise by the whole capacity.
pub(crate) const QUOTA_RISE_TIME: Duration = Duration::from_secs(4);
/// A tenant that uses this part of its quota is taken to want more.
pub(crate) const SATURATED_ABOVE: f64 = 0.8;
/// A quota ends when its tenant has not wanted more for this long.
pub(crate) const QUOTA_HOLD_TIME: Duration = Duration::from_secs(1);
/// Setting a quota visits every cgroup on the machine, so a change of less than this part is not made.
pub(crate) const MIN_QUOTA_CHANGE: f64 = 0.1;
/// While this part of the cores is idle and there is no quota, tenants' CPU is not sampled.
pub(crate) const QUIET_ABOVE_IDLE: f64 = 0.5;
/// The time constant of the figures by which owners avoid a slow machine.
pub(crate) const SLOWDOWN_TIME: Duration = Duration::from_millis(300);
/// The kernel counts stolen time in ticks, so on a machine that is less busy than this one tick would mean too much.
pub(crate) const MIN_CORES_FOR_STEAL: f64 = 0.5;

// These five are parts of a worker's memory.
/// Granted to nobody. It is for the worker itself, and for what no cgroup is charged for.
pub const FLOOR: f64 = 0.03;
/// Kept from borrowers, for tenants that are within their reservations.
pub(crate) const HEADROOM: f64 = 0.04;
/// Any tenant's share is at least this, whatever its concurrency limit.
pub(crate) const SMALL_TENANT: f64 = 0.125;
/// With less than this available, the kernel is told whose processes to kill should the worker run out.
pub(crate) const NEAR_OOM: f64 = 0.25;
/// Credit is a multiple of this, since every change is a system call.
pub(crate) const CREDIT_STEP: f64 = 1.0 / 128.0;
/// An idle small tenant's credit, in bytes. It lasts until the next round has seen that tenant wake.
pub(crate) const WAKING_CREDIT: u64 = 16 << 20;
/// A tenant's reservation is its peak of the last [`PEAK_LIFETIME`], times this.
pub(crate) const PEAK_MARGIN: f64 = 1.25;
pub(crate) const PEAK_LIFETIME: Duration = Duration::from_secs(10);
/// The part of what is free that unused reservations may take.
pub(crate) const MAX_RESERVED: f64 = 0.75;
/// The rest is divided in these proportions, where an idle tenant has 1. Newcomers together count as one active tenant.
pub(crate) const ACTIVE_WEIGHT: u64 = 16;
pub(crate) const WAITING_WEIGHT: u64 = 64;
/// No grant is lowered to less than this above what an active tenant holds, so that its system calls don't fail.
pub(crate) const MIN_SLACK: u64 = 4 << 20;
/// The same for an idle tenant, and the least by which a grant is raised.
pub(crate) const MIN_STEP: u64 = 1 << 20;
/// Long enough for the scheduler to have read the memory, and evicted.
pub(crate) const STARVED_AFTER: Duration = Duration::from_millis(200);
/// The most that a neighbour gives up in one step, for each run of a tenant that is owed memory. It is the default `MemorySize`.
pub(crate) const STEP_PER_RUN: u64 = 128 << 20;
/// The tenant that wants more counts as this much larger, so that of two alike the steady one lives.
pub(crate) const STARVED_HANDICAP: f64 = 4.0 / 3.0;
/// How many times as far as others a tenant may pass its grant, while a neighbour is to lose a run for it.
pub(crate) const OWED_OVERSHOOT_FACTOR: u64 = 4;
/// In bytes. A tenant that is faster only waits.
pub(crate) const FASTEST_GROWTH_PER_NS: u64 = 10;
pub(crate) const MIN_MEMORY_ROUND: Duration = Duration::from_millis(2);
pub(crate) const MAX_MEMORY_ROUND: Duration = Duration::from_millis(100);

/// Pids are short when less than this part of all tenants' limit is free. Up to twice as many are then taken back.
pub(crate) const PID_RESERVE_DIVISOR: u64 = 16;
/// The tenant from which they were taken can't have them again for this long.
pub(crate) const PID_CAP_LIFETIME: Duration = Duration::from_secs(10);
