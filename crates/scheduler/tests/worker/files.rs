//! What a worker evicts when its open files are short.

use lease::tuning::IN_USE_FOR;
use scheduler::{RunEnd, SandboxId};

use crate::rig::*;

/// Returns the small tenant's sandbox. The large one has ten, of which so many are running.
fn beside_a_large_tenant(running: u16) -> (Rig, SandboxId) {
    let mut rig = Rig::new();
    let small = rig.run_and_finish(10, &version(1, 1), MB);
    rig.wait(IN_USE_FOR);
    (0..10).for_each(|seat| _ = rig.run(seat, &version(2, 2), MB));
    (running..10).for_each(|seat| _ = rig.finish(seat, RunEnd::Reusable));
    (rig, small)
}

fn evicts_for_last_start(rig: &mut Rig, is_awaited: bool) -> bool {
    let id = rig.starts.last().unwrap().id;
    rig.step(|scheduler, now, out| scheduler.evict_for_start(id, 1, is_awaited, now, out))
}

#[test]
fn only_borrowed_sandboxes_of_a_version_at_rest_go_before_a_start_needs_them() {
    for (running, evicted) in [(0, 3), (1, 0)] {
        let (mut rig, small) = beside_a_large_tenant(running);

        rig.step(|scheduler, now, out| scheduler.evict_excess(3, now, out));

        assert!(rig.destroyed.len() == evicted && !rig.destroyed.contains(&small));
    }
}

#[test]
fn an_invoke_takes_the_files_of_a_large_version_that_is_at_work_and_a_prewarm_does_not() {
    let (mut rig, small) = beside_a_large_tenant(1);
    rig.invoke(11, &version(3, 3));

    assert!(!evicts_for_last_start(&mut rig, false) && evicts_for_last_start(&mut rig, true));

    assert!(rig.destroyed.len() == 1 && !rig.destroyed.contains(&small));
}

#[test]
fn a_borrower_takes_no_files_from_a_tenant_within_its_share() {
    let (mut rig, _) = beside_a_large_tenant(10);
    rig.invoke(11, &version(2, 2));

    assert!(!evicts_for_last_start(&mut rig, true) && rig.destroyed.is_empty());
}
