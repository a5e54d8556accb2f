//! When an idle sandbox's keep-alive begins, and so when it is stopped.

mod rig;

use std::time::Duration;

use rig::{CHECKOUT, KEEP_ALIVE, Rig, THUMBNAIL};

/// Longer than the owner takes to sweep every host.
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_keep_alive_begins_when_a_run_ends() {
    let mut rig = Rig::new();
    rig.invoke(CHECKOUT);
    rig.wait(KEEP_ALIVE / 2);

    rig.invoke(CHECKOUT);

    assert_keep_alive_begins_now(&mut rig);
}

#[test]
fn or_when_a_lease_comes_back_unused() {
    let mut rig = Rig::new();
    rig.invoke(CHECKOUT);
    rig.wait(KEEP_ALIVE / 2);

    let lease = rig.acquire(CHECKOUT).lease;
    rig.give_back(lease);

    assert_keep_alive_begins_now(&mut rig);
}

#[test]
fn a_sandbox_that_is_spared_eviction_does_not_go_early() {
    let mut rig = Rig::new();
    rig.invoke(CHECKOUT);

    // The start is refused before it has evicted the sandbox in its way.
    rig.invoke_and_be_refused(THUMBNAIL);

    assert_keep_alive_begins_now(&mut rig);
}

#[test]
fn a_sandbox_that_was_started_ahead_is_kept_from_when_it_is_ready() {
    let mut rig = Rig::new();
    rig.provision(CHECKOUT, 1);
    rig.wait(SECOND);
    rig.provision(CHECKOUT, 0);

    rig.wait(2 * KEEP_ALIVE);
    rig.start_ends();

    assert_keep_alive_begins_now(&mut rig);
}

#[track_caller]
fn assert_keep_alive_begins_now(rig: &mut Rig) {
    rig.wait(KEEP_ALIVE - SECOND);
    assert_eq!(rig.holds(), Some(CHECKOUT), "it was stopped early");
    rig.wait(2 * SECOND);
    assert_eq!(rig.holds(), None, "it outlived its keep-alive");
}
