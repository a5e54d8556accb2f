//! The scopes: each is small enough to search, and aimed at one part of the protocol.

use std::time::Duration;

use model::{HostId, HostOrder, PartitionId};

use super::{Move, Scope};
use crate::stories::{CHECKOUT, FIRST, SECOND, ms, secs};
use crate::world::{Change, Event, Fault, Node, Setup, World};

type Named = (&'static str, fn() -> Scope);

pub const SCOPES: &[Named] = &[
    ("slot", racing_for_a_slot),
    ("link", racing_a_broken_link),
    ("takeover", racing_a_takeover),
    ("restart", racing_a_restart),
    ("changes", racing_changes),
    ("move", racing_a_move),
    ("faults", faults_in_any_order),
    ("scale-in", scaling_in),
    ("zone", losing_a_zone),
];

const WORKER: Node = Node::Worker(0);
const CALLER: Node = Node::Caller(0);

fn racing_for_a_slot() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(1),
        invoke(0),
        Move::Inflict(Fault::Evict(WORKER)),
        Move::Inflict(Fault::Kill(Node::Caller(1), secs(1))),
    ];
    races(Setup { placements: 1, workers: 2, callers: 2, ..Setup::default() }, 3, moves)
}

fn racing_a_broken_link() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(0),
        Move::Inflict(Fault::Break(WORKER, FIRST)),
        Move::Fire(Event::Upkeep),
        Move::Fire(Event::Tick(WORKER)),
        Move::Inflict(Fault::Break(CALLER, WORKER)),
        Move::Inflict(Fault::Break(CALLER, FIRST)),
    ];
    races(Setup { placements: 1, workers: 1, callers: 1, ..Setup::default() }, 4, moves)
}

fn racing_a_takeover() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(0),
        Move::Inflict(Fault::Usurp(SECOND, PartitionId(0))),
        Move::Fire(Event::Tick(SECOND)),
        Move::Change(Change::Deploy { name: CHECKOUT, timeout_s: 1 }),
    ];
    races(Setup { placements: 2, workers: 1, callers: 1, ..Setup::default() }, 3, moves)
}

fn racing_a_restart() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(0),
        Move::Inflict(Fault::Kill(WORKER, Duration::ZERO)),
        Move::Fire(Event::Upkeep),
        Move::Fire(Event::Tick(WORKER)),
        Move::Fire(Event::Tick(FIRST)),
    ];
    races(Setup { placements: 1, workers: 1, callers: 1, ..Setup::default() }, 4, moves)
}

fn racing_changes() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(0),
        Move::Change(Change::Deploy { name: CHECKOUT, timeout_s: 2 }),
        Move::Change(Change::Reserve(CHECKOUT, Some(0))),
        Move::Change(Change::Reserve(CHECKOUT, None)),
        Move::Change(Change::Delete(CHECKOUT)),
    ];
    races(Setup { placements: 1, workers: 1, callers: 1, ..Setup::default() }, 3, moves)
}

fn racing_a_move() -> Scope {
    let moves = vec![
        invoke(0),
        invoke(0),
        Move::Change(Change::MoveTenant(CHECKOUT.tenant, PartitionId(1))),
        Move::Change(Change::Deploy { name: CHECKOUT, timeout_s: 1 }),
    ];
    let mut scope =
        races(Setup { partitions: 2, placements: 2, workers: 2, callers: 1, ..Setup::default() }, 3, moves);
    // Admitting a host makes the owner ask etcd, and it lets a tenant go only just after an answer.
    scope.start.inflict(Fault::Kill(WORKER, ms(1)));
    scope.start.wait(ms(150));
    scope
}

/// Each caller can reach only one of the two placement nodes, so a deposed owner always has a customer.
fn faults_in_any_order() -> Scope {
    let mut start = World::selling(Setup { placements: 2, workers: 2, ..Setup::default() }, 1, 1);
    start.separate(&[Node::Caller(0)], &[SECOND], secs(5));
    let cut = |one, other| Move::Inflict(Fault::Cut(vec![one], other, secs(5)));
    let moves = vec![
        Move::Invoke(CALLER, CHECKOUT, secs(5)),
        Move::Invoke(Node::Caller(1), CHECKOUT, ms(100)),
        Move::Wait(ms(500)),
        Move::Wait(ms(2100)),
        Move::Inflict(Fault::Usurp(SECOND, PartitionId(0))),
        cut(Node::Etcd, vec![FIRST]),
        cut(SECOND, vec![WORKER]),
        Move::Inflict(Fault::Pause(WORKER, secs(5))),
        Move::Inflict(Fault::Kill(WORKER, ms(10))),
        Move::Change(Change::Deploy { name: CHECKOUT, timeout_s: 1 }),
        Move::Change(Change::HostCommand(HostId(0), Some(HostOrder::Drain))),
    ];
    Scope { start, moves, most_moves: 5, interleaved: false }
}

/// Two of three workers are asked to stop, which takes them off the roster unless they have runs. They may come back, to
/// an owner that has been deposed or to its successor.
fn scaling_in() -> Scope {
    let mut start = World::selling(Setup { placements: 2, workers: 3, ..Setup::default() }, 1, 6);
    start.run_for(secs(2));
    start.separate(&[Node::Caller(0)], &[SECOND], secs(8));
    let leavers = vec![Node::Worker(1), Node::Worker(2)];
    let at_once = |fault: fn(Node) -> Fault| Move::InflictAll(leavers.iter().copied().map(fault).collect());
    let moves = vec![
        Move::Invoke(CALLER, CHECKOUT, secs(5)),
        Move::Invoke(Node::Caller(1), CHECKOUT, ms(100)),
        at_once(Fault::Stop),
        at_once(|worker| Fault::Kill(worker, ms(10))),
        Move::Wait(ms(200)),
        Move::Wait(ms(2100)),
        Move::Inflict(Fault::Usurp(SECOND, PartitionId(0))),
        Move::InflictAll(vec![
            Fault::Deafen(FIRST, secs(5)),
            Fault::Cut(vec![SECOND], leavers.clone(), secs(5)),
        ]),
    ];
    Scope { start, moves, most_moves: 5, interleaved: false }
}

/// Every slot is held by a run that outlasts a lease's term, one of them in the owner's zone. The waits end before and
/// after its slot is given away, and the faults before and after that too.
fn losing_a_zone() -> Scope {
    let mut start = World::selling(Setup { zones: 3, placements: 2, drift: true, ..Setup::default() }, 3, 50);
    (0..3).for_each(|_| _ = start.buy(secs(28)));
    let (zone, others) = start.setup.split_at_zone_of(FIRST);
    let moves = vec![
        Move::Invoke(CALLER, CHECKOUT, secs(1)),
        Move::Invoke(Node::Caller(1), CHECKOUT, secs(1)),
        Move::Wait(ms(20_500)),
        Move::Wait(ms(4000)),
        Move::Inflict(Fault::Cut(others, zone, secs(26))),
        Move::Inflict(Fault::Cut(vec![FIRST, SECOND], vec![WORKER], secs(21))),
        Move::Inflict(Fault::Pause(WORKER, secs(26))),
        Move::Inflict(Fault::Pause(FIRST, secs(22))),
    ];
    Scope { start, moves, most_moves: 4, interleaved: false }
}

/// One function with a limit of one, and a warm sandbox.
fn races(setup: Setup, most_moves: usize, moves: Vec<Move>) -> Scope {
    let mut start = World::selling(setup, 1, 1);
    start.invoke_at(CALLER, CHECKOUT, Duration::ZERO);
    start.run_for(ms(1));
    Scope { start, moves, most_moves, interleaved: true }
}

fn invoke(caller: u16) -> Move {
    Move::Invoke(Node::Caller(caller), CHECKOUT, Duration::ZERO)
}

#[test]
fn no_state_of_any_scope_breaks_a_promise() {
    for (name, scope) in SCOPES.iter().filter(|(name, _)| *name != "zone") {
        super::check(scope()).unwrap_or_else(|violation| panic!("{name}: {violation}"));
    }
}

/// It is a test of its own so that `sabotage` can run it alone.
#[test]
fn no_state_of_a_lost_zone_breaks_a_promise() {
    super::check(losing_a_zone()).unwrap();
}
