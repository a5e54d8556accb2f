//! Random faults and changes, bunched so that they fall inside one another's recovery.

use std::time::Duration;

use model::{HostOrder, PartitionId};

use super::{GREEDY, PATIENT};
use crate::world::{Change, Fault, Node, World};

const LENGTH: Duration = Duration::from_secs(20);
/// From a hiccup to longer than any lease.
const SPANS: [u64; 6] = [20, 400, 2500, 6000, 6000, MAX_FAULT.as_millis() as u64];
pub const MAX_FAULT: Duration = Duration::from_secs(14);

pub type Blow = fn(&mut World);

pub const BLOWS: [Blow; 17] = [
    kill,
    restart,
    pause,
    split,
    isolate,
    cut,
    lag,
    break_link,
    deafen,
    usurp,
    schism,
    evict,
    change,
    stall_a_change,
    operate,
    move_tenant,
    move_host,
];

/// Returns the number of blows struck.
pub fn rage(world: &mut World, has_stops: bool, has_scale_ins: bool) -> u64 {
    // Each storm has only some kinds of blow. With all of them at once, too little is running to go wrong.
    let mut blows: Vec<Blow> = BLOWS.into_iter().filter(|_| world.luck.percent(40)).collect();
    blows.extend([change as Blow, world.luck.pick(&BLOWS)]);
    blows.extend(if has_stops { &[stop as Blow; 2][..] } else { &[] });
    blows.extend(if has_scale_ins { &[scale_in as Blow; 2][..] } else { &[] });
    let gaps = world.luck.pick::<&[u64]>(&[&[5, 100, 1000], &[5, 400, 4000], &[0, 0, 20, 3000]]);
    let calm = world.luck.span(&[500, 3000, 3000]);
    world.run_for(calm);

    let (end, mut struck) = (world.now + LENGTH, 0);
    while world.now < end && world.judge.verdict.is_none() {
        world.luck.pick(&blows)(world);
        struck += 1;
        let gap = world.luck.span(gaps);
        world.run_for(gap);
    }
    struck
}

fn kill(world: &mut World) {
    let fault = world.luck.pick(&[Fault::Kill, Fault::PowerOff])(process(world), span(world));
    world.inflict(fault);
}

fn restart(world: &mut World) {
    let fault = Fault::Kill(worker(world), world.luck.span(&[50]));
    world.inflict(fault);
}

/// The worker may or may not have finished its runs, and left its roster, when it exits.
fn stop(world: &mut World) {
    let (worker, grace) = (worker(world), world.luck.span(&[50, 500, 3000]));
    world.inflict(Fault::Stop(worker));
    world.run_for(grace);
    let fault = Fault::Kill(worker, span(world));
    world.inflict(fault);
}

/// The same for most workers at once, and often with the loss of a placement node soon afterwards.
fn scale_in(world: &mut World) {
    let leavers: Vec<_> =
        (0..world.setup.workers).map(Node::Worker).filter(|_| world.luck.percent(60)).collect();
    leavers.iter().for_each(|&worker| world.inflict(Fault::Stop(worker)));
    let grace = world.luck.span(&[50, 500, 3000]);
    world.run_for(grace);
    for worker in leavers {
        let fault = Fault::Kill(worker, span(world));
        world.inflict(fault);
    }
    if world.luck.percent(50) {
        let fault = Fault::Kill(placement(world), span(world));
        world.inflict(fault);
    }
}

fn pause(world: &mut World) {
    let fault = Fault::Pause(node(world), span(world));
    world.inflict(fault);
}

/// Two sides, with some nodes on neither.
fn split(world: &mut World) {
    let mut sides = [vec![], vec![], vec![]];
    for node in world.setup.nodes() {
        sides[world.luck.pick(&[0, 0, 1, 1, 2])].push(node);
    }
    let [one, other, _] = sides;
    separate(world, one, other);
}

fn isolate(world: &mut World) {
    let victim = node(world);
    let spared = world.luck.pick(&[0, 30, 60]);
    let others = world.setup.nodes().filter(|&node| node != victim && !world.luck.percent(spared)).collect();
    separate(world, vec![victim], others);
}

fn cut(world: &mut World) {
    let (one, other) = neighbours(world);
    separate(world, vec![one], vec![other]);
}

fn separate(world: &mut World, one: Vec<Node>, other: Vec<Node>) {
    let (span, (forth, back)) = (span(world), world.luck.pick(&[(true, true), (true, false), (false, true)]));
    if forth {
        world.inflict(Fault::Cut(one.clone(), other.clone(), span));
    }
    if back {
        world.inflict(Fault::Cut(other, one, span));
    }
}

fn lag(world: &mut World) {
    let (from, to) = neighbours(world);
    let fault = Fault::Lag { from, to, by: world.luck.span(&[50, 500, 3000]), span: span(world) };
    world.inflict(fault);
}

fn break_link(world: &mut World) {
    let (one, other) = neighbours(world);
    world.inflict(Fault::Break(one, other));
}

fn deafen(world: &mut World) {
    let fault = Fault::Deafen(placement(world), span(world));
    world.inflict(fault);
}

/// Often the owner does not hear of it and carries on, which in time makes a chain of them.
fn usurp(world: &mut World) {
    let partition = partition(world);
    if world.luck.percent(70) {
        let fault = Fault::Deafen(world.owner(partition), span(world));
        world.inflict(fault);
    }
    let usurper = Node::Placement(world.luck.below(world.setup.placements.into()) as u16);
    world.inflict(Fault::Usurp(usurper, partition));
}

/// The owner goes on unawares, with some of the workers and callers, for long enough to do harm.
fn schism(world: &mut World) {
    let (partition, span) = (partition(world), world.luck.up_to(MAX_FAULT));
    let owner = world.owner(partition);
    let rivals: Vec<_> = world.setup.placement_nodes().filter(|&node| node != owner).collect();
    let followers = world.setup.worker_nodes().chain(world.setup.caller_nodes());
    let loyal = followers.filter(|_| world.luck.percent(50)).collect();
    let usurper = world.luck.pick(&rivals);
    world.inflict(Fault::Deafen(owner, span));
    world.inflict(Fault::Cut(rivals, loyal, span));
    world.inflict(Fault::Usurp(usurper, partition));
}

/// The owner sees a change, but what it writes in return lands late, and it may never see that.
fn stall_a_change(world: &mut World) {
    let (owner, delay) = (placement(world), world.luck.span(&[100, 3000]));
    world.inflict(Fault::Cut(vec![owner], vec![Node::Etcd], delay));
    world.luck.pick(&[change, change, operate, move_tenant, move_host])(world);
    if world.luck.percent(50) {
        world.run_for(delay / 2);
        let fault = Fault::Deafen(owner, span(world));
        world.inflict(fault);
    }
}

fn evict(world: &mut World) {
    let (worker, span) = (worker(world), world.luck.span(&[0, 2500]));
    world.inflict(Fault::Crowd(worker, span));
    world.inflict(Fault::Evict(worker));
}

fn change(world: &mut World) {
    let luck = &mut world.luck;
    let (name, timeout_s) = (luck.pick(&GREEDY), luck.pick(&[1, 2, 4, 8]));
    let changes = [
        Change::Deploy { name, timeout_s },
        Change::Deploy { name, timeout_s },
        Change::Deploy { name: PATIENT, timeout_s },
        Change::Reserve(name, None),
        Change::Reserve(name, Some(luck.pick(&[0, 1, 1, 2]))),
        Change::Reserve(name, Some(luck.pick(&[1, 3, 8]))),
        Change::Tenant { id: name.tenant, concurrency: luck.pick(&[1, 2, 4, 9]) },
        Change::Provision(name, luck.pick(&[0, 2])),
        Change::Delete(name),
    ];
    let change = luck.pick(&changes);
    world.change(change);
}

fn operate(world: &mut World) {
    let hosts: Vec<_> = world.setup.hosts().map(|host| host.id).collect();
    let host = world.luck.pick(&hosts);
    match world.etcd.catalog.host_orders.get(&host) {
        Some(HostOrder::Retire) => {}
        Some(HostOrder::Drain) => world.change(Change::HostCommand(host, None)),
        None if world.luck.percent(70) => world.change(Change::HostCommand(host, Some(HostOrder::Drain))),
        None => {
            let fault = Fault::Retire(world.setup.worker_of(host), span(world));
            world.inflict(fault);
        }
    }
}

fn move_tenant(world: &mut World) {
    let name = world.luck.pick(&[PATIENT, GREEDY[0], GREEDY[2]]);
    let change = Change::MoveTenant(name.tenant, partition(world));
    world.change(change);
}

fn move_host(world: &mut World) {
    let hosts: Vec<_> = world.setup.hosts().map(|host| host.id).collect();
    let change = Change::MoveHost(world.luck.pick(&hosts), partition(world));
    world.change(change);
}

fn span(world: &mut World) -> Duration {
    world.luck.span(&SPANS)
}

/// Two nodes that talk to each other, in either order.
fn neighbours(world: &mut World) -> (Node, Node) {
    let (placement, worker, caller) = (placement(world), worker(world), caller(world));
    let pairs = [
        (placement, worker),
        (placement, worker),
        (placement, caller),
        (placement, Node::Etcd),
        (caller, worker),
    ];
    let (one, other) = world.luck.pick(&pairs);
    world.luck.pick(&[(one, other), (other, one)])
}

fn node(world: &mut World) -> Node {
    if world.luck.percent(15) { Node::Etcd } else { process(world) }
}

fn process(world: &mut World) -> Node {
    world.luck.pick(&[placement, placement, worker, worker, caller])(world)
}

/// An owner, more often than not.
fn placement(world: &mut World) -> Node {
    let (partition, any) = (partition(world), world.luck.below(world.setup.placements.into()) as u16);
    if world.luck.percent(60) { world.owner(partition) } else { Node::Placement(any) }
}

fn worker(world: &mut World) -> Node {
    Node::Worker(world.luck.below(world.setup.workers.into()) as u16)
}

fn caller(world: &mut World) -> Node {
    Node::Caller(world.luck.below(world.setup.callers.into()) as u16)
}

fn partition(world: &mut World) -> PartitionId {
    PartitionId(world.luck.below(world.setup.partitions.into()) as u16)
}
