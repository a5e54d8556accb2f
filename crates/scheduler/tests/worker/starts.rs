//! Who gets the start permits, and who is refused when there are far too few.

use lease::tuning::{MAX_PERMIT_TIME, MAX_QUEUE_TIMEOUT, MAX_TEMPLATE_BUILDS_PER_TENANT};
use model::{TenantId, VersionId};
use protocol::{HostCommand, Refusal};
use scheduler::{Failure, RunEnd};

use crate::rig::*;

fn stampede(rig: &mut Rig, seats: std::ops::Range<u16>, tenant: u64, id: u64) {
    seats.for_each(|seat| rig.invoke(seat, &version(tenant, id)));
}

fn is_starting(rig: &Rig, id: u64) -> bool {
    rig.starts.iter().any(|start| start.version == VersionId(id))
}

#[test]
fn a_stampede_starts_no_more_at_once_than_there_are_permits() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..20, 1, 1);
    assert_eq!(rig.starts.len(), PERMITS);

    (0..10).for_each(|_| rig.end_starts_after(ms(20)));

    assert_eq!(rig.assigned.len(), 20);
}

#[test]
fn a_bystander_does_not_wait_behind_one_or_two_stampedes() {
    for stampedes in [1, 2] {
        let mut rig = Rig::new();
        (0..stampedes).for_each(|it| stampede(&mut rig, 10 * it..10 * it + 10, it.into(), it.into()));

        rig.invoke(99, &version(9, 9));

        assert!(is_starting(&rig, 9));
    }
}

#[test]
fn a_new_version_gets_the_next_permit_behind_its_tenants_stampede_of_which_none_is_refused() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..500, 1, 1);
    rig.invoke(500, &version(1, 2));

    rig.end_start(0, Ok(MB));
    assert!(is_starting(&rig, 2));

    (0..250).for_each(|_| rig.end_starts_after(ms(10)));
    assert_eq!((rig.assigned.len(), rig.failed.len()), (501, 0));
}

#[test]
fn the_last_few_spares_start_one_at_a_time_unless_they_are_provisioned() {
    for (is_provisioned, at_once) in [(false, 1), (true, 2)] {
        let (mut rig, checkout) = (Rig::new(), version(1, 1));
        for seat in 0..10 {
            rig.prewarm(seat, &checkout, is_provisioned);
            rig.end_start(0, Ok(MB));
        }

        (10..12).for_each(|seat| rig.prewarm(seat, &checkout, is_provisioned));
        assert_eq!(rig.starts.len(), at_once);

        rig.end_start(0, Ok(MB));
        assert_eq!(rig.starts.len(), 1);
    }
}

#[test]
fn the_spares_for_an_alias_move_get_half_of_the_permits_and_a_ramps_get_fewer() {
    for (runs, at_once) in [(0, 4), (50, 1)] {
        let (mut rig, checkout) = (Rig::with_permits(8), version(1, 1));
        (0..runs).for_each(|seat| _ = rig.run(seat, &checkout, MB));
        for seat in 100..150 {
            rig.prewarm(seat, &checkout, false);
            rig.end_start(0, Ok(MB));
        }

        (150..156).for_each(|seat| rig.prewarm(seat, &checkout, false));

        assert_eq!(rig.starts.len(), at_once);
    }
}

#[test]
fn a_start_that_an_invoke_waits_for_goes_before_a_prewarm() {
    let mut rig = Rig::new();
    (0..10).for_each(|seat| rig.prewarm(seat, &version(1, 1), false));
    rig.invoke(10, &version(1, 2));

    rig.end_start(0, Ok(MB));

    assert!(is_starting(&rig, 2));
}

#[test]
fn an_init_keeps_its_permit_until_it_blocks() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..10, 1, 1);
    rig.wait(ms(900));
    assert_eq!(rig.starts.len(), PERMITS);

    let blocked = rig.starts[0].id;
    rig.step(|scheduler, now, out| scheduler.init_blocked(blocked, now, out));

    assert_eq!(rig.starts.len(), PERMITS + 1);
}

#[test]
fn a_throttled_tenants_starts_leave_every_permit_to_others() {
    let mut rig = Rig::new();
    rig.step(|scheduler, _, _| scheduler.set_cpu(&with_quota(Some(0.5))));
    stampede(&mut rig, 0..10, 1, 1);
    assert_eq!(rig.starts.len(), PERMITS);

    stampede(&mut rig, 10..20, 2, 2);

    assert_eq!(rig.starts.len(), 2 * PERMITS);
}

#[test]
fn a_throttled_tenant_has_a_permit_for_each_core_of_its_quota() {
    let mut rig = Rig::with_permits(8);
    rig.step(|scheduler, _, _| scheduler.set_cpu(&with_quota(Some(2.5))));
    stampede(&mut rig, 0..10, 1, 1);
    assert_eq!(rig.starts.len(), 3);

    rig.step(|scheduler, _, _| scheduler.set_cpu(&with_quota(None)));
    rig.wait(ms(1));

    assert_eq!(rig.starts.len(), 8);
}

#[test]
fn a_long_wait_for_code_does_not_count_as_queueing() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..2, 1, 1);
    rig.store_is_down = true;
    rig.invoke(9, &version(1, 2));
    rig.wait(MAX_QUEUE_TIMEOUT);
    rig.step(|scheduler, now, out| scheduler.fetched(VersionId(2), Ok(()), now, out));

    rig.wait(MAX_QUEUE_TIMEOUT - ms(100));
    assert!(rig.failed.is_empty());

    rig.wait(ms(100));
    assert_eq!(rig.failed[&9], Failure::Refused(Refusal::NoRoom));
}

#[test]
fn inits_that_never_end_hold_up_only_their_own_tenant() {
    let mut rig = Rig::new();
    (0..5).for_each(|tenant| stampede(&mut rig, 10 * tenant..10 * tenant + 10, tenant.into(), tenant.into()));
    rig.wait(5 * MAX_PERMIT_TIME);
    assert_eq!(rig.starts.len(), 5 * PERMITS);

    (90..95).for_each(|seat| rig.prewarm(seat, &version(9, 9), true));

    assert_eq!(rig.starts.len(), 6 * PERMITS);
}

#[test]
fn a_prewarm_does_not_wait_behind_another_tenants_stampede() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..10, 1, 1);

    rig.prewarm(99, &version(9, 9), true);

    assert!(is_starting(&rig, 9));
}

#[test]
fn a_tenant_builds_only_a_few_templates_at_once_and_its_invokes_do_not_wait_for_the_rest() {
    let mut rig = Rig::new();
    for id in 0..20 {
        rig.order(HostCommand::BuildTemplate(python(1, id, true)));
        for blocked in rig.starts.clone() {
            rig.step(|scheduler, now, out| scheduler.init_blocked(blocked.id, now, out));
        }
    }
    assert_eq!(rig.starts.len(), MAX_TEMPLATE_BUILDS_PER_TENANT as usize);

    (0..2).for_each(|seat| rig.invoke(seat, &python(1, 19, true)));

    assert!(rig.kinds_of_starts().ends_with(&[Kind::Ordinary; 2]));
}

#[test]
fn when_slow_inits_fall_far_behind_a_newcomer_is_refused_at_once_and_evicts_nothing() {
    let mut rig = Rig::new();
    let neighbour = rig.run_and_finish(99, &version(2, 2), MB);
    stampede(&mut rig, 0..60, 1, 1);
    (0..5).for_each(|_| rig.end_starts_after(ms(400)));

    rig.invoke(99, &version(1, 1));

    assert_eq!(rig.failed[&99], Failure::Refused(Refusal::NoRoom));
    assert_eq!(rig.run(99, &version(2, 2), MB), neighbour);
}

#[test]
fn but_not_if_short_runs_keep_the_queue_moving() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..60, 1, 1);
    rig.end_starts_after(ms(400));
    for seat in 0..10 {
        rig.wait(ms(5));
        rig.finish(seat, RunEnd::Reusable);
    }

    rig.invoke(99, &version(1, 1));

    assert!(rig.failed.is_empty());
}

#[test]
fn nor_if_its_version_has_a_sandbox_that_may_soon_be_free() {
    let mut rig = Rig::new();
    rig.run(999, &version(999, 999), MB);
    (0..300).for_each(|id| rig.invoke(id as u16, &version(id, id)));
    (0..3).for_each(|_| rig.end_starts_after(ms(400)));

    rig.invoke(998, &version(999, 999));
    let sandbox = rig.finish(999, RunEnd::Reusable);

    assert_eq!(rig.assigned.get(&998), Some(&sandbox));
}

#[test]
fn of_too_many_versions_the_excess_is_refused_at_once_and_the_rest_succeed() {
    for tenants in [1, 500] {
        let mut rig = Rig::new();
        stampede(&mut rig, 900..940, 999, 999);
        (0..20).for_each(|_| rig.end_starts_after(ms(20)));
        rig.assigned.clear();

        (0..500).for_each(|id| rig.invoke(id as u16, &version(id % tenants, id)));
        let refused = rig.failed.len();
        (0..150).for_each(|_| rig.end_starts_after(ms(20)));

        assert!(refused > 0 && rig.assigned.len() > 50, "{refused} were refused");
        assert_eq!((rig.failed.len(), rig.assigned.len()), (refused, 500 - refused));
    }
}

#[test]
fn one_tenants_many_versions_do_not_get_a_neighbours_start_refused() {
    let mut rig = Rig::new();
    stampede(&mut rig, 900..940, 1, 999);
    (0..20).for_each(|_| rig.end_starts_after(ms(100)));
    (0..500).for_each(|id| rig.invoke(id as u16, &version(1, id)));

    (600..603).for_each(|id| rig.invoke(id as u16, &version(2, id)));

    assert!((600..603).all(|seat| !rig.failed.contains_key(&seat)));
}

#[test]
fn one_tenants_slow_inits_do_not_get_a_neighbours_starts_refused() {
    let mut rig = Rig::new();
    stampede(&mut rig, 0..60, 1, 1);
    (0..8).for_each(|_| rig.end_starts_after(ms(450)));

    (60..80).for_each(|seat| rig.invoke(seat, &version(2, seat.into())));

    assert!((60..80).all(|seat| !rig.failed.contains_key(&seat)));
}

#[test]
fn a_tenants_slow_template_builds_do_not_keep_its_permits_from_its_invokes() {
    let mut rig = Rig::new();
    (0..4).for_each(|id| rig.order(HostCommand::BuildTemplate(python(1, id, true))));

    rig.invoke(0, &version(1, 99));
    rig.wait(MAX_PERMIT_TIME);

    assert!(is_starting(&rig, 99));
}

/// For the first tenant.
fn with_quota(quota: Option<f64>) -> controller::CpuReading {
    let tenants = vec![controller::TenantCpu { tenant: TenantId(1), used: 0.0, quota }];
    controller::CpuReading { tenants, ..Default::default() }
}
