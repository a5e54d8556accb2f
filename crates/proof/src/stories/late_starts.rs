//! No run begins after its client was answered (rule 10). The judge checks every start for that.

use super::cast::*;

fn slow_to_start() -> World {
    World::selling(Setup { init_time: secs(1), cloned_languages: Vec::new(), ..workers(3) }, 6, 10)
}

fn worker_with_checkout(world: &World, except: &[Node]) -> Node {
    let (_, version) = CHECKOUT.resolve(&world.etcd.catalog.accounts[&TOLLGATE]).unwrap();
    let has_it = |node: &Node| !except.contains(node) && world.workers[node].has_invoke_of(version.id);
    [A, B, C].into_iter().find(has_it).unwrap()
}

#[test]
fn a_run_that_waits_for_its_sandbox_never_begins_once_its_link_has_broken() {
    for is_worker_told in [true, false] {
        let mut world = slow_to_start();
        let checkout = world.buy(ms(1));
        let worker = worker_with_checkout(&world, &[]);

        world.sever(|port| (port.node, port.peer) == (worker, CALLER), is_worker_told);
        world.sever(|port| (port.node, port.peer) == (CALLER, worker), true);

        assert_eq!(world.outcome(checkout), Ok(PlatformError));
        world.wait(secs(10));
        assert_eq!(world.judge.call(checkout).host(), None);
    }
}

#[test]
fn an_answer_waits_for_a_permit_that_is_on_its_way() {
    for lag in [ms(150), ms(400)] {
        for breaks_after in (900..1600).step_by(50).map(ms) {
            let mut world = slow_to_start();
            world.buy(secs(5));
            let worker = worker_with_checkout(&world, &[]);
            world.lag(CALLER, worker, lag);
            world.wait(breaks_after);

            world.sever(|port| (port.node, port.peer) == (CALLER, worker), true);

            world.wait(secs(3));
        }
    }
}

#[test]
fn a_run_begins_over_a_link_that_is_slower_than_a_permit_is_long() {
    let mut world = slow_to_start();
    let checkout = world.buy(ms(1));

    world.lag(CALLER, worker_with_checkout(&world, &[]), ms(700));

    assert_eq!(world.outcome(checkout), Ok(Success));
}

#[test]
fn neither_of_two_runs_begins_once_the_other_has_answered() {
    for pause in (1000..1500).step_by(20).chain([3000]).map(ms) {
        let mut world = slow_to_start();
        world.change(Change::RetryOnHostLoss(CHECKOUT));
        world.wait(secs(1));
        let checkout = world.buy(ms(1));
        let first = worker_with_checkout(&world, &[]);

        world.inflict(Fault::Pause(first, pause));
        world.wait(ms(500));
        world.lag(CALLER, worker_with_checkout(&world, &[first]), ms(150));

        assert_eq!(world.outcome(checkout), Ok(Success));
        world.wait(secs(5));
    }
}

#[test]
fn a_permit_does_not_outlast_the_deadline() {
    for init_time in (2000..2800).step_by(20).map(ms) {
        let mut world = World::selling(Setup { init_time, cloned_languages: Vec::new(), ..workers(1) }, 2, 3);
        world.buy(secs(5));
        // The worker's own count of the timeout begins this much later.
        world.lag(CALLER, A, ms(400));
        world.buy(ms(1));

        world.lag(CALLER, A, ms(180));

        world.wait(secs(5));
    }
}

#[test]
fn a_run_that_reached_its_worker_late_causes_no_429_once_its_caller_is_answered() {
    let mut world = World::selling(workers(1), 1, 3);
    world.inflict(Fault::Lag { from: CALLER, to: A, by: ms(70), span: secs(1) });
    let overrun = world.buy(FOR_GOOD);
    while world.judge.call(overrun).answer.is_none() {
        world.wait(ms(1));
    }

    assert_eq!(world.try_to_buy(), Ok(Success));
}
