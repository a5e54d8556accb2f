//! A small copy of the lab's sale, on workers that make only so many sandboxes a second. Those that are expected to fail are in the README.

use super::cast::*;

const PEAK: u32 = 100;

/// Buyers rise to the peak in ten seconds, and hold it for ten more. The fault comes at the peak. Returns how many were refused.
fn refused(setup: Setup, starts_per_s: f64, fault: impl Fn(&mut World)) -> usize {
    let init_time = Duration::from_secs_f64(2.0 * f64::from(setup.workers) / starts_per_s);
    let setup = Setup { seats: 264, start_permits: 2, init_time, ..setup };
    let mut world = World::selling(setup, 2 * PEAK + 5, 30);
    let (opening, mut calls) = (world.now, Vec::new());
    for buyer in 0..15 * PEAK {
        let seconds = f64::from(buyer) / f64::from(PEAK);
        let due = if seconds < 5.0 { (20.0 * seconds).sqrt() } else { 5.0 + seconds };
        world.wait(opening + Duration::from_secs_f64(due) - world.now);
        if buyer == 6 * PEAK {
            fault(&mut world);
        }
        calls.push(world.invoke_at(OTHER_CALLER, CHECKOUT, secs(1)));
    }
    calls.into_iter().filter(|&call| world.outcome(call).is_err()).count()
}

fn lose_zone(world: &mut World) {
    world.cut_off_zone_of(FIRST, FOR_GOOD);
}

fn lose_worker_and_owner(world: &mut World) {
    world.inflict(Fault::PowerOff(C, FOR_GOOD));
    world.inflict(Fault::PowerOff(FIRST, FOR_GOOD));
}

#[test]
fn a_sale_that_loses_a_worker_and_its_owner_refuses_nobody() {
    assert_eq!(refused(workers(6), 10.0, lose_worker_and_owner), 0);
}

#[test]
fn nor_does_one_that_loses_a_zone() {
    assert_eq!(refused(three_zones(), 11.0, lose_zone), 0);
}

#[test]
#[should_panic = "more buyers were refused"]
fn nor_does_a_lost_zone_cost_buyers_where_starts_can_hardly_keep_up() {
    let (calm, harmed) = (refused(three_zones(), 9.0, |_| {}), refused(three_zones(), 9.0, lose_zone));

    assert!(harmed <= calm, "{} more buyers were refused", harmed - calm);
}

#[test]
#[should_panic = "buyers were refused"]
fn a_sale_that_needs_sandboxes_twice_as_fast_as_they_are_made_refuses_nobody() {
    assert_eq!(refused(workers(1), 8.5, |_| {}), 0);

    let refused = refused(workers(1), 5.5, |_| {});

    assert!(refused == 0, "{refused} buyers were refused");
}
