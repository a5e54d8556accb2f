//! One tenant's record of limits stays small, and holds up no other tenant's changes (rules 4, 9).

use std::sync::Arc;

use model::{Account, Function, FunctionId, Tenant, TenantId, limits};

use super::cast::*;

const SCRATCH: Name = Name { tenant: TOLLGATE, function: "scratch" };

#[test]
fn deleted_functions_do_not_pile_up_in_the_record_during_a_long_run() {
    let mut world = World::selling(workers(3), 1, 900);
    world.occupy();

    for _ in 0..20 {
        churn(&mut world);
    }

    let record = &world.etcd.catalog.allowances[&TOLLGATE];
    assert!(record.reserved.len() <= 2 && record.moving.len() <= 2, "{record:?}");
}

#[test]
fn the_timeout_of_a_deleted_function_stays_on_record_while_it_runs() {
    let mut world = World::selling(workers(3), 1, 900);
    world.occupy();

    world.change(Change::Delete(CHECKOUT));
    churn(&mut world);
    assert_eq!(world.etcd.catalog.allowances[&TOLLGATE].longest_timeout_s(), 900);

    world.restart_all_but(FIRST);
    world.wait(secs(2));
    assert_eq!(world.etcd.catalog.allowances.get(&TOLLGATE), None);
}

#[test]
fn a_change_that_waits_for_its_record_delays_no_other_tenants() {
    let mut world = World::selling(workers(3), 1, 30);
    let neighbour = Name { tenant: TenantId(4), function: "thumbnail" };
    world.change(Change::Tenant { id: neighbour.tenant, concurrency: 10 });
    world.change(Change::Deploy { name: neighbour, timeout_s: 3 });
    world.wait(secs(3));
    world.inflict(Fault::Cut(vec![FIRST], vec![Node::Etcd], FOR_GOOD));

    world.reserve(Some(8));
    world.change(Change::Deploy { name: neighbour, timeout_s: 3 });
    world.wait(ms(10));

    assert!(world.judge.history.has_acknowledged(neighbour.tenant));
    assert!(!world.judge.history.has_acknowledged(TOLLGATE));
}

#[test]
fn a_change_that_waits_for_its_record_keeps_no_sandbox_of_another_tenants_deleted_function() {
    let mut world = World::selling(workers(3), 1, 30);
    let neighbour = Name { tenant: TenantId(4), function: "thumbnail" };
    world.change(Change::Tenant { id: neighbour.tenant, concurrency: 10 });
    world.change(Change::Deploy { name: neighbour, timeout_s: 3 });
    world.wait(secs(3));
    world.invoke_at(CALLER, neighbour, ms(1));
    world.wait(secs(1));
    assert_eq!(world.sandboxes(), 1);
    world.inflict(Fault::Cut(vec![FIRST], vec![Node::Etcd], FOR_GOOD));

    world.reserve(Some(8));
    world.change(Change::Delete(neighbour));
    world.wait(ms(1500));

    assert!(!world.judge.history.has_acknowledged(TOLLGATE));
    assert_eq!(world.sandboxes(), 0);
}

#[test]
fn the_records_of_the_largest_accounts_are_written_in_pieces_that_etcd_accepts() {
    let mut world = World::selling(workers(3), 1, 30);
    let tenants = [10, 11, 12].map(TenantId);
    world.commit(|catalog| catalog.accounts.extend(tenants.map(|id| (id, Arc::new(largest_account(id))))));

    world.wait(secs(3));

    assert!(world.is_acknowledged());
}

/// Creates, reserves and deletes a function, with time for the owner to record each step.
fn churn(world: &mut World) {
    let deploy = Change::Deploy { name: SCRATCH, timeout_s: 3 };
    for change in [deploy, Change::Reserve(SCRATCH, Some(0)), Change::Delete(SCRATCH)] {
        world.change(change);
        world.wait(ms(50));
    }
}

fn largest_account(id: TenantId) -> Account {
    let function = |number: u64| {
        let id = FunctionId(id.0 << 32 | number);
        let function =
            Function { id, name: number.to_string(), reserved_concurrency: Some(0), ..Function::default() };
        (function.name.clone(), Arc::new(function))
    };
    let functions = (0..limits::MAX_FUNCTIONS as u64).map(function).collect();
    Account { tenant: Tenant { id, ..Tenant::default() }, functions, ..Account::default() }
}
