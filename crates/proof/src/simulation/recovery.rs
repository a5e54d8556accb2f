//! What must be true some time after the last fault, with no help from anyone.

use super::{GREEDY, PATIENT, storm::LONGEST_FAULT};
use crate::{
    judge::Promise,
    world::{Change, Name, Node, Setup, Weather, World},
};
use lease::message::Condition;
use model::{HostOrder, InvokeError};
use std::{sync::Arc, time::Duration};

/// Long enough for a link to be given up, or for a run's longest timeout and a takeover after it.
const PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub fn expect(world: &mut World) {
    world.setup = Arc::new(Setup { weather: Weather::default(), ..(*world.setup).clone() });
    for (host, order) in world.etcd.catalog.host_orders.clone() {
        if order == HostOrder::Drain {
            world.change(Change::Order(host, None));
        }
    }
    eventually(world, LONGEST_FAULT + PATIENCE, Promise::ServiceResumes, is_out_of_service);
    world.dismiss_clients();
    eventually(world, PATIENCE, Promise::NothingLeaks, leak);
    eventually(world, PATIENCE, Promise::ServiceResumes, is_out_of_service);
    for name in [PATIENT].into_iter().chain(GREEDY) {
        fill(world, name);
    }
}

fn eventually(
    world: &mut World,
    within: Duration,
    promise: Promise,
    complaint: fn(&World) -> Option<String>,
) {
    let end = world.now + within;
    while world.judge.verdict.is_none()
        && let Some(complaint) = complaint(world)
    {
        if world.now >= end {
            world.judge.condemn(promise, complaint);
        }
        world.run_for(LOOK_EVERY);
    }
}

fn is_out_of_service(world: &World) -> Option<String> {
    if !world.is_calm() {
        return Some("a node has not come back".into());
    }
    let statuses = world.statuses();
    let serving = statuses.iter().filter(|status| status.serving).flat_map(|status| &status.hosts);
    let hosts = serving.filter(|host| host.condition == Condition::Serving).count();
    let is_whole =
        statuses.len() == usize::from(world.setup.partitions) && hosts == world.setup.hosts().count();
    let unacknowledged = !world.judge.history.is_all_acknowledged();
    (!is_whole || unacknowledged)
        .then(|| format!("changes are unacknowledged: {unacknowledged}; {statuses:?}"))
}

fn leak(world: &World) -> Option<String> {
    let catalog = &world.etcd.catalog;
    let statuses = world.statuses();
    let call = world.callers.values().flat_map(|caller| caller.calls()).next();
    let slot = statuses.iter().flat_map(|status| &status.hosts).find(|host| host.running > 0);
    let roster = catalog.cells.values().find(|stored| !stored.cell.past_rosters.is_empty());
    let record = catalog.allowances.values().find(|record| !record.moving.is_empty());
    None.or(call.map(|call| format!("{call} has no answer")))
        .or(slot.map(|host| format!("a slot is still taken: {host:?}")))
        .or(roster.map(|stored| format!("an old roster is still recorded: {stored:?}")))
        .or(record.map(|record| format!("an old allowance is still recorded: {record:?}")))
}

/// A function can use all of its limit, as far as one host has seats for it, and no more.
fn fill(world: &mut World, name: Name) {
    let account = world.etcd.catalog.accounts[&name.tenant].clone();
    let (Some((function, _)), None) = (name.resolve(&account), &world.judge.verdict) else { return };
    let limit = function.reserved_concurrency.unwrap_or(account.unreserved_concurrency());
    let fits = limit.min(world.setup.seats.into());
    let invoke = |world: &mut World| world.invoke_at(Node::Caller(0), name, Duration::from_millis(400));
    let calls: Vec<_> = (0..fits).map(|_| invoke(world)).collect();
    world.run_for(Duration::from_millis(200));
    let excess = (fits == limit && world.judge.verdict.is_none()).then(|| invoke(world));
    world.run_for(Duration::from_millis(800));

    let failed = calls.into_iter().find(|&call| !world.judge.call(call).succeeded());
    let let_through = excess.filter(|&call| {
        let answer = &world.judge.call(call).answer;
        !matches!(answer, Some(Err(InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit)))
    });
    if let Some(call) = failed.or(let_through) {
        let evidence =
            format!("{call} of {name}, whose limit is {limit}, got {:?}", world.judge.call(call).answer);
        world.judge.condemn(Promise::ServiceResumes, evidence);
    }
}
