use super::*;

const TOLLGATE: TenantId = TenantId(1);
const NEIGHBOUR: TenantId = TenantId(2);
const MILLISECOND: Duration = Duration::from_millis(1);

struct Day {
    schedule: Schedule,
    now: Instant,
    room: Room,
}

impl Day {
    fn with(room: Room) -> Self {
        Self { schedule: Schedule::new(5000), now: Instant::now(), room }
    }

    fn queue(&mut self, tenant: TenantId, function: &str, events: usize, weight: u64) {
        let lane = LaneId { function: function.into(), ..LaneId::default() };
        (0..events).for_each(|_| self.schedule.push(tenant, lane.clone(), Slot::default(), weight, self.now));
    }

    fn next(&mut self) -> Option<Turn> {
        self.schedule.next(self.now, |_, _| self.room)
    }

    /// Counts the starts in a second. Each ends at once as `end` says, or never.
    fn a_second_passes(&mut self, end: Option<End>) -> usize {
        let mut starts = 0;
        for _ in 0..1000 {
            self.now += MILLISECOND;
            while let Some(turn) = self.next() {
                starts += 1;
                if let Some(end) = end {
                    self.schedule.ended(turn, end, self.now);
                }
            }
        }
        starts
    }
}

#[test]
fn with_no_room_each_alias_has_an_events_age_looked_at_in_turn() {
    let mut day = Day::with(Room::Reserved(0));
    for alias in ["live", "test"] {
        let lane = LaneId { qualifier: Some(Qualifier::Alias(alias.into())), ..LaneId::default() };
        (0..2).for_each(|_| day.schedule.push(TOLLGATE, lane.clone(), Slot::default(), 0, day.now));
    }

    let mut try_one = || {
        day.now += Duration::from_secs(1);
        let turn = day.next().unwrap();
        assert!(day.next().is_none());
        let lane = turn.lane.clone();
        day.schedule.ended(turn, End::Throttled, day.now);
        lane
    };

    assert_ne!(try_one(), try_one());
}

#[test]
fn a_million_events_are_one_turn_to_a_neighbour() {
    let mut day = Day::with(Room::Shared(1000));
    day.queue(TOLLGATE, "mail", 1_000_000, 1024);
    day.queue(NEIGHBOUR, "thumbnail", 1, 1024);

    assert_eq!([day.next().unwrap().tenant, day.next().unwrap().tenant], [TOLLGATE, NEIGHBOUR]);
}

#[test]
fn a_backlog_drains_at_its_tenants_pace() {
    let mut day = Day::with(Room::Shared(1000));
    day.queue(TOLLGATE, "mail", 100_000, 1024);

    assert!((4900..5100).contains(&day.a_second_passes(Some(End::Done))));
}

#[test]
fn long_runs_fill_the_limit_without_waiting_for_one_to_end() {
    let mut day = Day::with(Room::Reserved(900));
    day.queue(TOLLGATE, "render", 2000, 1024);

    assert_eq!(day.a_second_passes(None), 900);
}

#[test]
fn a_function_stuck_at_its_limit_is_asked_seldom_and_recovers_at_once() {
    let mut day = Day::with(Room::Reserved(100));
    day.queue(TOLLGATE, "mail", 1000, 1024);
    day.a_second_passes(Some(End::Throttled));

    assert!((1..=2).contains(&day.a_second_passes(Some(End::Throttled))));
    assert_eq!(day.a_second_passes(Some(End::Done)), 1000);
    assert!(day.schedule.tenants.is_empty() && day.schedule.alarms.is_empty());
}

#[test]
fn functions_that_share_a_limit_take_turns_at_it() {
    let mut day = Day::with(Room::Shared(1));
    day.queue(TOLLGATE, "mail", 1000, 1024);
    let mut running = day.next().unwrap();
    day.queue(TOLLGATE, "refund", 1000, 1024);

    let mut order = Vec::new();
    for _ in 0..4 {
        assert!(day.next().is_none());
        day.now += MILLISECOND;
        day.schedule.ended(running, End::Done, day.now);
        running = day.next().unwrap();
        order.push(running.lane.function.to_string());
    }

    assert_eq!(order, ["mail", "refund", "mail", "refund"]);
}

#[test]
fn large_events_that_never_end_leave_memory_for_others() {
    let mut day = Day::with(Room::Shared(20_000));
    day.queue(TOLLGATE, "render", 20_000, 1 << 20);
    assert!(day.a_second_passes(None) <= 256);

    day.queue(NEIGHBOUR, "thumbnail", 100, 1024);

    assert_eq!(day.a_second_passes(None), 100);
}

#[test]
fn a_hundred_tenants_that_arrive_in_turn_leave_memory_for_the_next() {
    let mut day = Day::with(Room::Shared(20_000));
    for tenant in 100..200 {
        day.queue(TenantId(tenant), "render", 300, 1 << 20);
        day.a_second_passes(None);
    }

    day.queue(NEIGHBOUR, "thumbnail", 100, 1024);

    assert_eq!(day.a_second_passes(None), 100);
}
