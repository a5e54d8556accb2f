//! Model checking: every order in which a few things can happen to a small [`World`].
//!
//! The state machines hold real times, so a search that let time flow freely would never meet the same
//! state twice. A scope therefore either stops time and tries every interleaving of messages, or lets time
//! pass in a few long strides, between which it tries every sequence of faults.

#[cfg(test)]
mod lying_owner;
mod scopes;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

pub use scopes::SCOPES;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::judge::Promise;
use crate::world::{Change, Event, Fault, Name, Node, World};

pub struct Scope {
    start: World,
    /// Each may be made once, at any point.
    moves: Vec<Move>,
    /// How many of them one history may hold.
    most_moves: usize,
    /// Messages may overtake one another and the moves. Otherwise all are delivered after each move.
    interleaved: bool,
}

#[derive(Clone, Debug)]
enum Move {
    Invoke(Node, Name, Duration),
    Change(Change),
    Inflict(Fault),
    InflictAll(Vec<Fault>),
    /// A timer goes off.
    Fire(Event),
    /// Time passes, and with it all that is due.
    Wait(Duration),
}

#[derive(Clone, Debug, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality is that of the hashes")]
pub struct State {
    world: World,
    /// One bit for each move.
    made: u32,
    is_over: bool,
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        fingerprint(self) == fingerprint(other)
    }
}

fn fingerprint(state: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(state)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Make(usize),
    Fire(Event),
    /// Nothing more goes wrong, so all must come right.
    Settle,
}

/// Returns the number of distinct states, or prints the trace of a history that breaks a promise.
pub fn check(scope: Scope) -> Result<usize, String> {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker =
        scope.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    if let Some(path) = checker.discovery(KEPT) {
        let scope = checker.model();
        let mut state = scope.init_states().remove(0);
        Arc::make_mut(&mut state.world.setup).traced = true;
        path.into_actions().into_iter().for_each(|action| scope.take(&mut state, action));
        return Err(state.world.judge.verdict.expect("a path replays").to_string());
    }
    checker.discovery(SERVED).map(|_| checker.unique_state_count()).ok_or("no invoke ever succeeded".into())
}

const KEPT: &str = "every promise is kept";
const SERVED: &str = "an invoke succeeds";

impl Model for Scope {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { world: self.start.clone(), made: 0, is_over: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_over || state.world.judge.verdict.is_some() {
            return;
        }
        actions.extend(pending(&state.world).map(Action::Fire));
        if (state.made.count_ones() as usize) < self.most_moves {
            let is_open = |&index: &usize| {
                state.made & (1 << index) == 0 && self.moves[index].is_possible(&state.world)
            };
            actions.extend((0..self.moves.len()).filter(is_open).map(Action::Make));
        }
        if actions.is_empty() {
            actions.push(Action::Settle);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.take(&mut state, action);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| state.world.judge.verdict.is_none()),
            Property::sometimes(SERVED, |scope: &Self, state: &State| {
                state.world.judge.calls[scope.start.judge.calls.len()..].iter().any(|call| call.succeeded())
            }),
        ]
    }
}

impl Scope {
    pub fn deeper(self, by: usize) -> Self {
        Self { most_moves: self.most_moves + by, ..self }
    }

    fn take(&self, State { world, made, is_over }: &mut State, action: Action) {
        match action {
            Action::Make(index) => {
                *made |= 1 << index;
                match self.moves[index].clone() {
                    Move::Invoke(caller, name, runs_for) => _ = world.invoke_at(caller, name, runs_for),
                    Move::Change(change) => world.change(change),
                    Move::Inflict(fault) => world.inflict(fault),
                    Move::InflictAll(faults) => faults.into_iter().for_each(|fault| world.inflict(fault)),
                    Move::Fire(event) => world.fire(event),
                    Move::Wait(span) => world.run_for(span),
                }
                if !self.interleaved {
                    flush(world);
                }
            }
            Action::Fire(event) => world.fire(event),
            Action::Settle => {
                *is_over = true;
                world.eventually(Duration::from_secs(30), Promise::NothingLeaks, World::unfinished_business);
            }
        }
    }
}

impl Move {
    fn is_possible(&self, world: &World) -> bool {
        match *self {
            Self::Invoke(node, ..) | Self::Fire(Event::Tick(node)) => world.is_running(node),
            _ => true,
        }
    }
}

/// The messages that could arrive, and the work that could be done, without any time passing.
fn pending(world: &World) -> impl Iterator<Item = Event> {
    let due = world.agenda.iter().take_while(|&(at, _)| at <= world.now).map(|(_, event)| event);
    due.filter(|&event| world.possible_at(event) <= world.now)
}

fn flush(world: &mut World) {
    world.run_for(Duration::ZERO);
}
