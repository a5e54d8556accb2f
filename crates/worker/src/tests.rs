//! A worker without its sockets, on the real clock, with simulated sandboxes that a test can meddle with.

mod slow_starts;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use lease::message::*;
use lease::time::GUARD_GRACE;
use model::*;
use tokio::sync::Semaphore;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::*;
use crate::backend::{Failure, Stage};

const HOST: HostId = HostId(7);
const OWNER: PlacementId = PlacementId(0);
const AMPLE: Duration = Duration::from_secs(60);
const BRIEF: Duration = Duration::from_millis(100);

struct Meddled {
    code_arrives: Semaphore,
    turn_comes: Semaphore,
    building_ends: Semaphore,
    init_ends: Semaphore,
    starts: Cell<u32>,
    kill_all_at: Cell<Option<Time>>,
    /// Reported once.
    shortfall: Cell<u64>,
}

impl Backend for Meddled {
    type Sandbox = <Simulated as Backend>::Sandbox;

    async fn start(&self, version: &Arc<Version>, reach: impl Fn(Stage)) -> Result<Self::Sandbox, Failure> {
        self.starts.set(self.starts.get() + 1);
        drop(self.code_arrives.acquire().await);
        reach(Stage::AwaitingTurn);
        drop(self.turn_comes.acquire().await);
        reach(Stage::Building);
        drop(self.building_ends.acquire().await);
        reach(Stage::Init);
        drop(self.init_ends.acquire().await);
        Simulated::new().unwrap().start(version, reach).await
    }

    fn kill_all_at(&self, time: Option<Time>) {
        self.kill_all_at.set(time);
    }

    fn memory_shortfall(&self) -> u64 {
        self.shortfall.take()
    }
}

struct Rig {
    worker: Rc<Worker<Meddled>>,
    heard: Rc<RefCell<Vec<FromHost>>>,
    incarnation: Incarnation,
    serial: Cell<u64>,
}

async fn with_admitted_worker(test: impl AsyncFnOnce(Rig)) {
    let address = ([127, 0, 0, 1], 1).into();
    let node = Node {
        name: "worker".into(),
        role: Role::Worker,
        machine: "here".into(),
        address,
        peer_address: None,
        metrics: address,
        hosts: vec![HostSpec { id: HOST, partition: PartitionId(0) }],
    };
    let backend = Meddled {
        code_arrives: Semaphore::new(1),
        turn_comes: Semaphore::new(1),
        building_ends: Semaphore::new(1),
        init_ends: Semaphore::new(1),
        starts: Cell::default(),
        kill_all_at: Cell::default(),
        shortfall: Cell::default(),
    };
    let worker = Worker::new(&node, &Settings::default(), backend);
    let heard = Rc::<RefCell<Vec<FromHost>>>::default();
    let ears = heard.clone();
    worker.hosts.link_made(
        OWNER,
        Box::new(move |message| {
            if let FromWorker::Host(message) = message {
                ears.borrow_mut().push(message.clone());
            }
        }),
    );
    worker.hosts.tick(true, false);
    let incarnation = heard.borrow()[0].incarnation;
    let rig = Rig { worker, heard, incarnation, serial: Cell::new(0) };
    rig.order(Order::Fence { call: 1, stamp: Time(1) });
    let story = async {
        rig.worker.start_upkeep();
        test(rig).await
    };
    timeout(AMPLE, LocalSet::new().run_until(story)).await.expect("the test is stuck");
}

impl Rig {
    fn order(&self, order: Order) {
        let message = ToHost {
            host: HOST,
            incarnation: Some(self.incarnation),
            partition: PartitionId(0),
            epoch: Epoch(1),
            order,
        };
        self.worker.hosts.handle(OWNER, message);
    }

    fn lease(&self, seat: SeatNumber, version: u64, takes: Duration, budget: Duration) -> Box<Run> {
        self.serial.set(self.serial.get() + 1);
        let request = probe::Request { token: 1, sleep_us: takes.as_micros() as u64, ..Default::default() };
        let lease = Lease {
            epoch: Epoch(1),
            host: HOST,
            incarnation: self.incarnation,
            seat,
            serial: Serial(self.serial.get()),
            version: VersionId(version),
            claim: Claim { tenant: TenantId(1), function: FunctionId(1), reserved: false },
            allowance: 100,
            end: now() + AMPLE,
        };
        let payload = serde_json::to_vec(&request).unwrap().into();
        let start = Some(Arc::new(Version { id: lease.version, timeout_s: 1, ..Version::default() }));
        Box::new(Run {
            ticket: 0,
            lease,
            start,
            budget,
            invocation: Invocation { payload, ..Default::default() },
        })
    }

    /// Says which sandbox answered.
    async fn invoke(&self, seat: SeatNumber, version: u64) -> u64 {
        match self.worker.begin(self.lease(seat, version, Duration::ZERO, AMPLE)).await {
            Reply::Done(_, outcome) => {
                serde_json::from_slice::<probe::Evidence>(&outcome.payload).unwrap().sandbox
            }
            other => panic!("{other:?}"),
        }
    }

    /// What the owner was last told of the seat.
    fn holds(&self, seat: SeatNumber) -> Option<VersionId> {
        let freed = |message: &FromHost| match message.news {
            News::Free { seat: freed, holds, .. } if freed == seat => Some(holds),
            _ => None,
        };
        self.heard.borrow().iter().rev().find_map(freed).expect("the seat was never freed")
    }
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(1)).await;
    }
}

fn is_timeout(reply: &Reply) -> bool {
    matches!(reply, Reply::Done(_, outcome) if outcome.payload == Outcome::timed_out(RequestId::default(), 1).payload)
}

#[tokio::test]
async fn a_sandbox_is_reused_for_its_own_version_only() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        assert_eq!(rig.invoke(0, 1).await, first);
        assert_ne!(rig.invoke(0, 2).await, first);
        assert_eq!(rig.holds(0), Some(VersionId(2)));
    })
    .await;
}

#[tokio::test]
async fn a_run_is_killed_at_its_deadline_and_its_seat_emptied() {
    with_admitted_worker(async |rig| {
        rig.invoke(0, 1).await;
        let reply = rig.worker.begin(rig.lease(0, 1, AMPLE * 2, BRIEF * 5)).await;
        assert!(is_timeout(&reply), "{reply:?}");
        assert_eq!(rig.holds(0), None);
    })
    .await;
}

#[tokio::test]
async fn the_guard_is_set_while_a_run_lives_and_only_then() {
    with_admitted_worker(async |rig| {
        let run = rig.lease(0, 1, BRIEF * 5, AMPLE);
        let (end, guard) = (run.lease.end, &rig.worker.backend.kill_all_at);
        let reply = spawn_local(rig.worker.begin(run));

        until(|| guard.get().is_some()).await;
        assert!((end..=end + GUARD_GRACE).contains(&guard.get().unwrap()));

        reply.await.unwrap();
        until(|| guard.get().is_none()).await;
    })
    .await;
}

#[tokio::test]
async fn an_init_that_outlasts_its_invoke_serves_the_next() {
    with_admitted_worker(async |rig| {
        let slow_init = rig.worker.backend.init_ends.acquire().await;
        assert!(is_timeout(&rig.worker.begin(rig.lease(0, 1, Duration::ZERO, BRIEF)).await));
        assert_eq!(rig.holds(0), Some(VersionId(1)));

        drop(slow_init);

        rig.invoke(0, 1).await;
        assert_eq!(rig.worker.backend.starts.get(), 1);
    })
    .await;
}

#[tokio::test]
async fn a_sandbox_started_ahead_serves_a_lease_that_comes_before_or_after_its_init() {
    with_admitted_worker(async |rig| {
        let version = Arc::new(Version { id: VersionId(1), ..Version::default() });
        rig.serial.set(1);
        for seat in [0, 1] {
            rig.order(Order::Prepare { seat, serial: Serial(1), version: version.clone() });
        }
        rig.invoke(0, 1).await;

        let is_ready = News::Free { seat: 1, serial: Serial(1), holds: Some(VersionId(1)) };
        until(|| rig.heard.borrow().iter().any(|message| message.news == is_ready)).await;
        rig.invoke(1, 1).await;

        assert_eq!(rig.worker.backend.starts.get(), 2);
    })
    .await;
}

#[tokio::test]
async fn an_invoke_that_waits_for_a_start_takes_a_sandbox_that_comes_free_first() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        let slow_init = rig.worker.backend.init_ends.acquire().await;

        let (_, waiting) = tokio::join!(rig.worker.begin(rig.lease(0, 1, BRIEF, AMPLE)), rig.invoke(1, 1));

        assert_eq!(waiting, first);
        drop(slow_init);
        assert_ne!(rig.invoke(0, 1).await, first);
        assert_eq!(rig.worker.backend.starts.get(), 2);
    })
    .await;
}

#[tokio::test]
async fn code_that_does_not_arrive_is_not_blamed_on_the_function() {
    with_admitted_worker(async |rig| {
        let _store_is_down = rig.worker.backend.code_arrives.acquire().await;
        let reply = rig.worker.begin(rig.lease(0, 1, Duration::ZERO, BRIEF)).await;
        assert_eq!(reply, Reply::Refused(0, Refusal::CodeUnavailable));
        assert_eq!(rig.holds(0), None);
    })
    .await;
}

#[tokio::test]
async fn short_of_memory_the_longest_idle_goes_first() {
    with_admitted_worker(async |rig| {
        for seat in [0, 1, 0] {
            rig.invoke(seat, 1).await;
        }

        rig.worker.backend.shortfall.set(1);

        until(|| rig.holds(1).is_none()).await;
        assert_eq!(rig.holds(0), Some(VersionId(1)));
    })
    .await;
}
