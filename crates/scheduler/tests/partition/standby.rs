//! How many templates a version keeps while it has no traffic.

use std::time::Duration;

use lease::tuning::TEMPLATE_IDLE_TIMEOUT;
use model::{Runtime, TenantId, VersionId};

use crate::rig::Rig;

const WORKERS: usize = 12;
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_version_keeps_templates_in_proportion_to_its_limit() {
    let mut rig = partition();
    let small = snap_start_functions(&mut rig, 1, 1000, 1)[0];
    let large = snap_start_functions(&mut rig, 2, 4000, 1)[0];
    let huge = snap_start_functions(&mut rig, 3, 20_000, 1)[0];

    rig.wait(2 * TEMPLATE_IDLE_TIMEOUT);

    assert_eq!([small, large, huge].map(|version| rig.templates_of(version)), [2, 8, WORKERS]);
}

#[test]
fn a_reservation_takes_the_place_of_the_tenants_limit() {
    let mut rig = partition();
    let checkout = snap_start_functions(&mut rig, 1, 20_000, 1)[0];
    rig.wait(SECOND);

    rig.reserve(checkout, 1500);
    rig.wait(TEMPLATE_IDLE_TIMEOUT + SECOND);
    assert_eq!(rig.templates_of(checkout), 3);

    rig.reserve(checkout, 0);
    rig.wait(SECOND);
    assert_eq!(rig.templates_of(checkout), 0);
}

#[test]
fn many_versions_that_share_a_limit_share_its_templates() {
    let mut rig = partition();
    let versions = snap_start_functions(&mut rig, 1, 6000, 16);

    rig.wait(2 * TEMPLATE_IDLE_TIMEOUT);

    assert!(versions.iter().all(|&version| rig.templates_of(version) == 3));
}

#[test]
fn an_init_that_hangs_does_so_on_two_workers_only() {
    let mut rig = partition();
    rig.hanging_inits.push(VersionId(1));
    let checkout = snap_start_functions(&mut rig, 1, 20_000, 1)[0];

    rig.wait(SECOND);
    assert_eq!(rig.templates_of(checkout), 2);

    rig.end_hanging_inits();
    rig.wait(SECOND);
    assert_eq!(rig.templates_of(checkout), WORKERS);
}

#[test]
fn with_no_setting_only_a_tenants_newest_and_reserved_functions_keep_templates() {
    let mut rig = partition();
    let versions = rig.add_tenant(TenantId(1), 4000).add_functions_in(Runtime::PYTHON, TenantId(1), 6);
    let copies = |rig: &Rig| versions.iter().map(|&it| rig.templates_of(it)).collect::<Vec<_>>();
    rig.wait(2 * TEMPLATE_IDLE_TIMEOUT);
    assert_eq!(copies(&rig), [0, 0, 8, 8, 8, 8]);

    rig.reserve(versions[0], 3000);
    rig.wait(2 * TEMPLATE_IDLE_TIMEOUT);

    assert_eq!(copies(&rig), [6, 0, 0, 2, 2, 2]);
}

#[test]
fn neighbours_code_keeps_no_templates_from_a_version_that_expects_a_burst() {
    let mut rig = partition();
    rig.fill_disks();
    let versions = [(1, 1000), (2, 4000)].map(|(tenant, limit)| {
        rig.add_tenant(TenantId(tenant), limit).add_functions_in(Runtime::PYTHON, TenantId(tenant), 1)[0]
    });

    rig.wait(5 * SECOND);

    assert_eq!(versions.map(|version| rig.templates_of(version)), [0, 8]);
}

#[test]
fn templates_are_built_again_when_their_version_is_given_bytecode() {
    let mut rig = partition();
    let checkout = rig.add_tenant(TenantId(1), 10).add_functions_in(Runtime::PYTHON, TenantId(1), 1)[0];
    let first = rig.template_ids();

    rig.enlarge_code(checkout);
    rig.add_bytecode(checkout);
    rig.wait(5 * SECOND);

    assert_eq!((first.len(), rig.templates_of(checkout)), (2, 2));
    assert!(rig.template_ids().iter().all(|id| !first.contains(id)));
}

#[test]
fn a_version_has_its_templates_while_it_awaits_its_bytecode() {
    let mut rig = partition();
    let checkout = rig.add_tenant(TenantId(1), 4000).add_functions_in(Runtime::PYTHON, TenantId(1), 1)[0];

    rig.enlarge_code(checkout);
    rig.wait(2 * TEMPLATE_IDLE_TIMEOUT);

    assert_eq!(rig.templates_of(checkout), 8);
}

fn partition() -> Rig {
    Rig::new(WORKERS, 2 * WORKERS as u32, 10, Duration::from_secs(600))
}

fn snap_start_functions(rig: &mut Rig, tenant: u64, concurrency: u32, count: usize) -> Vec<VersionId> {
    let versions = rig.add_tenant(TenantId(tenant), concurrency).add_functions(TenantId(tenant), count);
    rig.publish_with_snap_start(&versions);
    versions
}
