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
