//! Where the owner sends a version whose invokes wait for cores.

use std::time::Duration;

use lease::tuning::CORE_QUEUE_LIFE;
use model::{InvokeError, TenantId};
use protocol::Denial;

use crate::rig::Rig;

#[test]
fn other_hosts_go_first_then_those_whose_queues_have_room_and_then_it_is_refused_at_once() {
    let mut rig = Rig::new(2, 2, 400, Duration::from_secs(600));
    let [checkout, mail] = rig.add_tenant(TenantId(1), 1000).add_functions(TenantId(1), 2)[..] else {
        panic!()
    };
    let (first, sandbox) = rig.begin_run(checkout).unwrap();
    rig.finish(first, sandbox);

    rig.report_core_queue(first, false);
    let (second, _) = rig.begin_run(checkout).unwrap();
    assert_ne!(second.host, first.host, "a start elsewhere is better than an idle sandbox without a core");

    rig.report_core_queue(second, true);
    assert_eq!(rig.begin_run(checkout).unwrap().0.host, first.host);

    rig.report_core_queue(first, true);
    assert_eq!(rig.acquire(checkout), Err(Denial::Because(InvokeError::OutOfCapacity)));
    rig.invoke(mail);

    rig.wait(CORE_QUEUE_LIFE);
    rig.invoke(checkout);
}

#[test]
fn nobodys_sandbox_is_evicted_to_dodge_a_queue_that_has_room() {
    let mut rig = Rig::new(2, 2, 16, Duration::from_secs(600));
    let checkout = rig.add_tenant(TenantId(1), 1000).add_functions(TenantId(1), 1)[0];
    let neighbours = rig.add_tenant(TenantId(2), 1000).add_functions(TenantId(2), 31);
    let (first, sandbox) = rig.begin_run(checkout).unwrap();
    neighbours.iter().for_each(|&neighbour| rig.invoke(neighbour));
    rig.finish(first, sandbox);

    rig.report_core_queue(first, false);

    assert_eq!(rig.begin_run(checkout).unwrap().0.host, first.host);
    assert!(neighbours.iter().all(|&neighbour| rig.seats_of(neighbour) == 1));
}

#[test]
fn nothing_is_started_to_dodge_queues_that_most_hosts_have() {
    let mut rig = Rig::new(3, 3, 400, Duration::from_secs(600));
    let checkout = rig.add_tenant(TenantId(1), 1000).add_functions(TenantId(1), 1)[0];
    let first = rig.begin_run(checkout).unwrap();
    rig.report_core_queue(first.0, true);
    let second = rig.begin_run(checkout).unwrap();
    for (lease, sandbox) in [first, second] {
        rig.finish(lease, sandbox);
        rig.report_core_queue(lease, false);
    }

    rig.begin_run(checkout).unwrap();

    assert_eq!(rig.seats_of(checkout), 2);
}

#[test]
fn a_worker_that_loses_half_of_its_cpu_gets_no_part_of_a_sale_that_the_others_have_room_for() {
    let mut rig = Rig::new(4, 4, 400, Duration::from_secs(600));
    let checkout = rig.add_tenant(TenantId(1), 4000).add_functions(TenantId(1), 1)[0];
    rig.slow_down(0, 1.0);

    for _ in 0..120 {
        rig.begin_run(checkout).unwrap();
        rig.wait(Duration::from_millis(10));
    }

    assert_eq!(rig.runs_by_host()[0], 0);
}
