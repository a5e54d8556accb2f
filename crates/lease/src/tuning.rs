//! The constants that govern cold starts, overload and planned hand-overs. None affects safety. `docs/cold-starts.md`,
//! `docs/overload.md` and `docs/operations.md` show where each applies.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Choosing a host.

/// The owner compares this many hosts for a start ("the power of d choices").
pub const HOST_CHOICES: usize = 4;
/// The owner looks at no more than this many of a version's free seats for one that it may lease.
pub const MAX_SEATS_EXAMINED: usize = 256;
/// It takes a sandbox in the caller's zone if one of this many of a version's most recently used is.
pub const ZONE_CHOICES: usize = 4;
/// What the owner expects a `SnapStart` version's start to lose on a worker that has no template for it.
pub const TEMPLATE_BUILD_TIME: Duration = ms(500);
/// What the owner expects any other version's start to lose there.
pub const RUNTIME_START_TIME: Duration = ms(12);
/// A worker assumes no slower starts than this when it refuses an invoke for the length of a queue. Any tenant can raise the
/// measured mean with slow inits, though those don't delay other tenants.
pub const MAX_EXPECTED_START_TIME: Duration = ms(50);
/// What the owner adds for a host that must evict, since that is a likely cold start for somebody else.
pub const EVICTION_COST: Duration = ms(250);
/// A worker whose scheduling delay exceeds twice the median by this much is chosen last for warm invokes.
pub const SLOW_WORKER_MARGIN: Duration = ms(5);
/// That delay includes how long this much work waits for the worker's cores. So one that loses a fifth of its CPU is slow.
pub const TYPICAL_CPU_TIME: Duration = ms(20);
/// A worker is chosen last for new starts for this long after a start failed by its own fault, unless another succeeds.
pub const FAILING_FOR: Duration = ms(10_000);
/// A host's report of a queue for cores holds for this long, which is a little over two heartbeats.
pub const CORE_QUEUE_LIFE: Duration = ms(60);

// Allowances that follow demand.

/// A pool's allowances are raised to exceed its runs by one part in this many, so that a ramp does not wait for them.
pub const DEMAND_HEADROOM: u64 = 8;
/// The least time between two proposals of demand levels, each of which is a message to every host.
pub const PROPOSAL_INTERVAL: Duration = ms(20);
/// If most hosts have not stored a proposal by then, the owner records in etcd that allowances do not follow demand.
pub const PROPOSAL_TIMEOUT: Duration = ms(100);
/// What a level has beyond the needs of live runs is halved this often.
pub const DEMAND_HALF_LIFE: Duration = ms(10_000);

// Waiting on a worker.

/// An invoke waits for its start to begin for a third of its timeout, within these bounds. It is then refused,
/// and at once if the queue is expected to take nearly that long.
pub const MIN_QUEUE_TIMEOUT: Duration = ms(1000);
pub const MAX_QUEUE_TIMEOUT: Duration = ms(3000);
/// How long an invoke that has `budget` to run may wait for a seat, or for its start to begin.
pub fn queue_timeout(budget: Duration) -> Duration {
    (budget / 3).clamp(MIN_QUEUE_TIMEOUT, MAX_QUEUE_TIMEOUT)
}
/// An invoke that still waits on the platform this near its deadline is refused, so that its caller can say
/// that nothing ran.
pub const REFUSAL_MARGIN: Duration = ms(200);
/// A queued start that no invoke waits for is dropped after this long, unless it is for provisioned concurrency.
pub const UNCLAIMED_START_TIMEOUT: Duration = ms(1000);
/// A worker keeps the large payload of a run that was too late to begin for this long after it has arrived, for its next lease.
pub const EXPIRED_PAYLOAD_LIFE: Duration = ms(3000);

// A run's start permit.

/// A run may begin for this long after its caller's last word. So a caller that loses sight of it answers up to this much later.
pub const PERMIT_TERM: Duration = ms(250);
/// The term doubles with each renewal, up to this.
pub const MAX_PERMIT_TERM: Duration = ms(4000);
/// A permit with less time than this left is renewed first, since the event has yet to reach the runtime.
pub const MIN_PERMIT_LEFT: Duration = ms(50);
/// A run is refused, and frees its sandbox, if its caller leaves a request for a renewal unanswered for this long.
pub const PERMIT_REQUEST_TIMEOUT: Duration = ms(3000);

// Blame for a timeout.

/// Beyond this, the time that an invoke took to reach its worker counts as a delay of the platform's.
pub const ORDINARY_DELAY: Duration = ms(200);
/// The same for its wait for its code, which is part of a cold start.
pub const ORDINARY_CODE_WAIT: Duration = ms(1000);

// Sharing seats, memory and start permits among tenants.

/// What has been idle this long is evicted before anything that has not.
pub const UNUSED_AFTER: Duration = ms(60_000);
/// What has been idle for less than this is evicted only for a tenant that holds less, or is below its fair share.
pub const IN_USE_FOR: Duration = ms(10_000);
/// A tenant may evict sandboxes that others are using for this many runs beyond its fair share, rather than be refused.
pub const SMALL_BURST: u32 = 16;
/// A tenant may hold this much that can't be evicted for each unit that is left for others, so 15/16 at most.
pub const MAX_HELD_PER_AVAILABLE: u64 = 15;
/// A tenant over its fair share that finds no seat may ask again, within its version's retry budget. Each lease that ends adds this
/// many tries. So invokes wait out a stall while seats turn over, and are refused at once behind long runs or in a flood.
pub const SEAT_RETRIES_PER_LEASE: u32 = 4;
/// That budget holds at most this many tries for each of the version's seats.
pub const MAX_SEAT_RETRIES_PER_SEAT: u32 = 32;
/// About what an init allocates before a reading has seen it and an eviction has freed as much.
pub const ROOM_PER_START: u64 = 32 << 20;
/// A start that has held its permit this long no longer counts against other tenants' starts.
pub const MAX_PERMIT_TIME: Duration = ms(1000);
/// A worker builds no more of one tenant's templates at once, since a build needs no invoke and so has no other limit.
pub const MAX_TEMPLATE_BUILDS_PER_TENANT: u32 = 4;
/// The owner compares this many of a full host's seats at a time, when it looks for one to evict.
pub const EVICTION_SAMPLE: usize = 32;
/// A sweep proposes this many of a host's seats for eviction. On 300 hosts they last for 19,000 starts a second.
pub const PROPOSED_VICTIMS: usize = 32;
/// A smaller partition has so few starts that each can have the longest search.
pub const MIN_SEATS_FOR_PROPOSALS: usize = 4000;

// Prewarming and provisioned concurrency.

/// A rising version is kept as many spare sandboxes as its concurrency rose in about this long.
pub const PREWARM_LEAD: Duration = ms(1000);
/// A spare is not ordered from a host whose queue of starts is this long.
pub const MAX_PREWARM_WAIT: Duration = ms(500);
/// Up to this many concurrent runs are not taken for a ramp.
pub const MIN_RAMP: u32 = 3;
/// A ramp is forgotten when its concurrency has reached no new peak for this long.
pub const RAMP_TIMEOUT: Duration = ms(5000);
/// Before an alias moves, its next version gets as many sandboxes as the present one has used in this long.
pub const RECENT_TRAFFIC: Duration = ms(1000);
/// A move of this many concurrent runs is gradual, since each new sandbox's first invoke is costly.
pub const MIN_SHIFTED_RUNS: u32 = 200;
/// For that, and for provisioned concurrency, a version has at most this many starts under way for each host.
pub const MAX_STARTS_PER_HOST: u32 = 2;
/// After a version's start fails, the owner orders no sandbox or template for it for this long.
pub const START_BACKOFF: Duration = ms(2000);
/// How often the owner orders missing provisioned sandboxes, and looks again for a seat after finding none.
pub const PROVISION_INTERVAL: Duration = ms(100);
/// Provisioned sandboxes are replaced once their host has been silent, or out of callers' reach, for this long. Until then invokes wait for them.
pub const STRANDED_AFTER: Duration = ms(1000);
/// Provisioned sandboxes may take this share of a partition's seats.
pub const MAX_PROVISIONED_PERCENT: u64 = 75;
/// A sandbox is stopped after it has idled this long, if its version has more than the function's reserved concurrency.
pub const SURPLUS_KEEP_ALIVE: Duration = ms(200);
/// The same if only several versions together have. It is longer than control waits for a prewarm before it moves an alias.
pub const OVERLAP_KEEP_ALIVE: Duration = ms(4000);
/// The same for a sandbox of a version that its aliases have left. A rollback within this time finds it warm.
pub const LEFT_VERSION_KEEP_ALIVE: Duration = ms(10_000);

// Templates.

/// A version without `SnapStart` gets a template on a worker with this many sandboxes there. The build slows the start
/// beside it, and pays only if several clones follow.
pub const SANDBOXES_BEFORE_TEMPLATE: usize = 4;
/// At least this many workers keep a template for a `SnapStart` version that has no traffic.
pub const MIN_STANDBY_TEMPLATES: usize = 2;
/// It keeps one for each this much of its concurrency limit, so the default limit of 1,000 gets the minimum.
pub const LIMIT_PER_STANDBY_TEMPLATE: u64 = 500;
/// This many versions that share a limit each keep that many. More versions divide the same total among them.
pub const MAX_FULL_STANDBY_VERSIONS: u32 = 4;
/// A tenant's versions without `SnapStart` keep templates too, but only this many, which bounds what it costs by default.
pub const MAX_DEFAULT_STANDBY_VERSIONS: usize = 4;
/// A version whose template has run this much of its import is placed and scaled as a `SnapStart` version is.
pub const MIN_COSTLY_IMPORT: Duration = ms(100);
/// A rising version has a template for each this many runs that it is expected to have a second later.
pub const RUNS_PER_TEMPLATE: u32 = 8;
/// Further templates are dropped after this long without a start, or after the keep-alive if that is shorter. A
/// template that failed on a worker, or was evicted and has no traffic, is not built again for this long either.
pub const TEMPLATE_IDLE_TIMEOUT: Duration = ms(60_000);
/// The wait before another template is ordered doubles with each that fails or is lost, up to this. A version with
/// traffic waits no longer than `TEMPLATE_IDLE_TIMEOUT` after a failure, and `START_BACKOFF` after a loss.
pub const MAX_TEMPLATE_BACKOFF: Duration = ms(900_000);

// An overloaded owner.

/// A caller has at most this many acquires at a partition's owner. It allows 100,000 a second on a round trip of 20 ms.
pub const ACQUIRE_WINDOW: usize = 2048;
/// A caller refuses an acquire that would wait longer than this for its window, or than a third of its timeout.
/// An owner sheds one that has waited this long in its own queue.
pub const MAX_ACQUIRE_DELAY: Duration = ms(1000);
/// It refuses one that has in fact waited this long, or half of its timeout.
pub const MAX_WINDOW_WAIT: Duration = ms(2000);
/// A caller refuses nothing until its queue has been moving for this long.
pub const MIN_RATE_SAMPLE: Duration = ms(200);
/// After this many searches have found no seat for a version, the owner does not search again until its next tick.
pub const MAX_FAILED_SEARCHES: u32 = 2;

// Planned hand-overs.

/// A placement node measures its stalls over this long, and reports to the others as often.
pub const STALL_SAMPLE: Duration = ms(250);
/// A node is starved if it was behind, and stalled for this share of the time, in so many of its last samples.
pub const STARVED_PERCENT: u8 = 15;
pub const MIN_STARVED_SAMPLES: usize = 6;
pub const STARVATION_WINDOW: usize = 8;
/// A host that has been silent for this long keeps its partition from moving. In a sale, some host is often briefly late.
pub const MAX_SILENCE_FOR_HAND_OVER: Duration = ms(500);
/// Another node's report is ignored once it is this old.
pub const NODE_REPORT_LIFE: Duration = ms(1500);
/// A node must have had two partitions more than another for this long, so that one that keeps restarting gets none.
pub const REBALANCE_AFTER: Duration = ms(10_000);
/// An owner must have been cut off for this long, since nodes come back one by one after an outage.
pub const CUT_OFF_AFTER: Duration = ms(5000);
/// A node waits this long for each partition that it owns before a trial, so that the least loaded bids first.
pub const WAIT_PER_OWNED_PARTITION: Duration = ms(1000);
/// A node in a drained zone waits this much longer than any other. A stopping owner waits for 5 s.
pub const WAIT_IN_DRAINED_ZONE: Duration = ms(3000);
/// A trial lasts for this many samples, and each of them must pass.
pub const TRIAL_SAMPLES: usize = 3;
/// The time between the beginnings of a node's trials doubles within these bounds, until it gains a partition.
pub const MIN_TRIAL_BACKOFF: Duration = ms(2000);
pub const MAX_TRIAL_BACKOFF: Duration = ms(30_000);
/// A node that loses a partition, other than a surplus one, accepts no hand-over for a time that doubles within these bounds.
pub const MIN_HOLD_DOWN: Duration = ms(30_000);
pub const MAX_HOLD_DOWN: Duration = ms(600_000);

const _: () = {
    // A node with fewer partitions must finish its trial before the next begins one.
    assert!(TRIAL_SAMPLES as u128 * STALL_SAMPLE.as_millis() < WAIT_PER_OWNED_PARTITION.as_millis());
    assert!(PERMIT_REQUEST_TIMEOUT.as_millis() + MIN_PERMIT_LEFT.as_millis() < MAX_PERMIT_TERM.as_millis());
    assert!(MIN_QUEUE_TIMEOUT.as_millis() <= MAX_QUEUE_TIMEOUT.as_millis());
    // A clone on a full host must be preferred to building a template on one that has room.
    assert!(EVICTION_COST.as_millis() < TEMPLATE_BUILD_TIME.as_millis());
    assert!(IN_USE_FOR.as_millis() < UNUSED_AFTER.as_millis());
    // A prewarm must be able to wait out the queue that it may join.
    assert!(MAX_PREWARM_WAIT.as_millis() < UNCLAIMED_START_TIMEOUT.as_millis());
};
