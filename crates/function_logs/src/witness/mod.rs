//! Says in a function's log that a worker which may have had its lines was lost.
//!
//! A worker that loses its disk or never starts again can't say so itself. So before a function first runs, the worker tells every
//! control node, by messages that don't wait for the bucket. Any of them may write the notices, and the ledger keeps one of each.
//!
//! Those lists are only in memory, and a worker that is cut off goes on starting functions. So a control node saves which workers
//! are running, and asks the owners for whom a silent one has had leases. If no node has a whole list, [`everyone`] is told.

mod announce;
mod everyone;
mod leases;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

pub use self::announce::keep_announcing;
pub use self::leases::{AskOwners, LastLeases};
use crate::batch::Source;
use crate::messages::{FunctionLog, Liveness, Printing, Reply};
use crate::state_file::StateFile;
use crate::tuning::{LOST_AFTER_TICKS, OVERDUE_AFTER_TICKS, WAL_ROTATION_INTERVAL, WITNESS_TICK};

const LOST: &str =
    "a worker that ran this function was lost, so the last lines that it printed there may be missing";
const SILENT: &str =
    "a worker that ran this function is out of reach, so the last lines that it printed there may be missing";
const RETURNED: &str = "the worker that was out of reach is back, and has kept this function's lines";
/// Of each worker, and of each of its lives.
const MAX_LIVES: usize = 4;
const MAX_FUNCTIONS: usize = 50_000;
const LOSSES_AT_ONCE: usize = 64;

pub struct Witness {
    /// Each worker's latest lives, by the source of their notices.
    workers: Mutex<BTreeMap<Source, VecDeque<Life>>>,
    file: StateFile,
}

/// A stored format: each life, and whether it needs no more notices.
type Saved = Vec<(Source, u64, bool)>;

#[derive(Clone, Default)]
struct Life {
    id: u64,
    address: Option<IpAddr>,
    /// `None` if this node has not heard from it since it restarted.
    listed_ms: Option<u64>,
    /// The same by this node's clock.
    heard_ms: u64,
    first_heard_ms: u64,
    unanswered_lookups: u32,
    functions: BTreeSet<FunctionLog>,
    /// Its latest lease, as far as the owners were asked.
    leased_ms: u64,
    /// Those that the next life has seen to.
    recovered: BTreeSet<FunctionLog>,
    /// Those that were told of its silence, and the `listed_ms` of then.
    told: Option<(u64, BTreeSet<FunctionLog>)>,
    /// Since its silence was announced, it has been heard, or is known to have stopped in order.
    is_back: bool,
    is_replaced: bool,
    /// It stopped in order, or another node has seen to it.
    is_settled: bool,
    /// This node has written its notices.
    is_announced: bool,
    /// Counted, so that a pause of this node is not taken for the worker's silence.
    silent_ticks: u32,
}

/// One text for several functions.
struct Notices {
    text: &'static str,
    unix_ms: u64,
    /// Every control node gives the same, so the ledger keeps one of each.
    id: [u64; 2],
    functions: Vec<FunctionLog>,
}

impl Witness {
    pub fn open(path: PathBuf) -> Self {
        let ((file, saved), mut workers) =
            (StateFile::open::<Saved>(path), BTreeMap::<_, VecDeque<_>>::new());
        for (source, id, is_settled) in saved {
            workers.entry(source).or_default().push_back(Life { id, is_settled, ..Life::default() });
        }
        Self { workers: workers.into(), file }
    }

    pub async fn save(&self) {
        let lives = || {
            let workers = self.lock();
            let lives = workers.iter().flat_map(|(source, lives)| lives.iter().map(|life| (*source, life)));

            Saved::from_iter(lives.map(|(source, it)| (source, it.id, it.is_settled || it.is_announced)))
        };
        self.file.save(lives).await;
    }

    /// Returns whether there is something new to [save](Self::save).
    pub fn hear(&self, source: Source, address: Option<IpAddr>, printing: Printing) -> bool {
        let Printing { life: id, listed_ms, functions, recovered, stopped_life } = printing;
        let (mut workers, listed_ms) = (self.lock(), Some(listed_ms));
        let lives = workers.entry(source).or_default();
        if let Some(life) = lives.iter_mut().find(|life| Some(life.id) == stopped_life) {
            (life.is_settled, life.is_back) = (true, true);
        }
        let is_new = lives.iter().all(|life| life.id != id);
        if is_new {
            if let Some(last) = lives.back_mut() {
                extend(&mut last.recovered, recovered);
            }
            lives.iter_mut().for_each(|life| life.is_replaced = true);
            lives.drain(..lives.len().saturating_sub(MAX_LIVES - 1));
            lives.push_back(Life { id, first_heard_ms: wire::unix_ms(), ..Life::default() });
        }
        let Some(life) = lives.iter_mut().find(|life| life.id == id && life.listed_ms <= listed_ms) else {
            return false;
        };
        if life.listed_ms < listed_ms {
            life.functions.clear();
        }
        (life.listed_ms, life.silent_ticks, life.is_settled) = (listed_ms, 0, stopped_life == Some(id));
        (life.is_replaced, life.is_announced, life.is_back) = (false, false, true);
        (life.address, life.heard_ms, life.unanswered_lookups) = (address, wire::unix_ms(), 0);
        extend(&mut life.functions, functions);
        is_new || life.is_settled
    }

    /// [`Reply::Noted`] if this node has no list for that life.
    pub fn liveness(&self, source: Source, id: u64) -> Reply {
        let known =
            self.with(source, id, |it| (it.is_settled || it.listed_ms.is_some()).then(|| it.liveness()));
        known.flatten().map_or(Reply::Noted, Reply::Liveness)
    }

    /// The silent lives to ask the owners about: at each tick at first, and seldom once they have been announced.
    fn overdue(&self, tick: u32) -> Vec<(Source, u64)> {
        let is_overdue = |life: &Life| {
            let is_time = !life.is_announced || tick.is_multiple_of(LOST_AFTER_TICKS);
            !life.is_settled && life.silent_ticks >= OVERDUE_AFTER_TICKS && is_time
        };
        let workers = self.lock();
        let latest = workers.iter().filter_map(|(source, lives)| Some((*source, lives.back()?)));
        latest.filter(|(_, life)| is_overdue(life)).map(|(source, life)| (source, life.id)).collect()
    }

    fn note_lease(&self, source: Source, id: u64, leased_ms: u64) {
        self.with(source, id, |life| {
            let had_list = life.has_whole_list();
            // Otherwise the lease may be the next life's.
            if !life.is_replaced {
                life.leased_ms = life.leased_ms.max(leased_ms);
            }
            life.is_announced &= life.has_whole_list() == had_list;
        });
    }

    /// Returns the lives that may need notices.
    fn tick(&self) -> Vec<(Source, Life)> {
        let mut due = Vec::new();
        for (source, lives) in self.lock().iter_mut() {
            for life in lives {
                life.silent_ticks = life.silent_ticks.saturating_add(1);
                let is_due = life.has_returned() || life.liveness() == Liveness::Lost && !life.is_announced;
                due.extend(is_due.then(|| (*source, life.clone())));
            }
        }
        due
    }

    /// Whether the other control nodes' answers leave a loss to this one to announce. It may only have been cut off.
    fn confirm(&self, source: Source, life: &Life, replies: &[Reply]) -> bool {
        let says = |it| replies.iter().any(|reply| matches!(reply, Reply::Liveness(said) if *said == it));
        let is_alone = !replies.is_empty() && replies.iter().all(|it| matches!(it, Reply::Unavailable));
        let another_has_the_list = life.listed_ms.is_none() && says(Liveness::Lost);
        if says(Liveness::Settled) {
            self.with(source, life.id, |life| life.is_settled = true);
            false
        } else if another_has_the_list || is_alone && !life.is_replaced {
            self.with(source, life.id, |life| (life.silent_ticks, life.is_replaced) = (0, false));
            false
        } else {
            !says(Liveness::Alive)
        }
    }

    /// Notes that the notices for this copy of a life are stored.
    fn mark_announced(&self, source: Source, copy: &Life) {
        self.with(source, copy.id, |life| {
            let is_silent = !copy.has_returned() && !copy.is_replaced;
            let listed_ms = copy.listed_ms.filter(|_| is_silent && copy.has_whole_list());
            life.told = listed_ms.map(|ms| (ms, copy.functions.clone()));
            life.is_announced = !copy.has_returned() && life.silent_ticks >= copy.silent_ticks;
            life.is_back = !life.is_announced || life.is_settled;
        });
    }

    fn with<T>(&self, source: Source, id: u64, action: impl FnOnce(&mut Life) -> T) -> Option<T> {
        self.lock().get_mut(&source)?.iter_mut().find(|life| life.id == id).map(action)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Source, VecDeque<Life>>> {
        self.workers.lock().expect("nothing panics while it is held")
    }
}

fn extend(set: &mut BTreeSet<FunctionLog>, more: Vec<FunctionLog>) {
    let room = MAX_FUNCTIONS - set.len();
    set.extend(more.into_iter().filter(|(_, name)| model::is_name(name, 64)).take(room));
}

impl Life {
    fn liveness(&self) -> Liveness {
        if self.is_settled {
            Liveness::Settled
        } else if self.is_replaced || self.silent_ticks >= LOST_AFTER_TICKS {
            Liveness::Lost
        } else {
            Liveness::Alive
        }
    }

    fn has_returned(&self) -> bool {
        self.told.is_some() && self.is_back
    }

    fn has_whole_list(&self) -> bool {
        let slack_ms = (OVERDUE_AFTER_TICKS * WITNESS_TICK).as_millis() as u64;
        self.listed_ms.is_some_and(|listed_ms| self.leased_ms <= listed_ms.saturating_add(slack_ms))
    }

    /// `None` if everyone must be told. A loss is dated when the worker's next heartbeat was due.
    fn notices(&self, now_ms: u64) -> Option<Notices> {
        let listed_ms = self.listed_ms.filter(|_| self.has_whole_list() || self.has_returned())?;
        Some(match self.told.clone().filter(|_| self.has_returned()) {
            Some((told_ms, told)) => Notices {
                text: RETURNED,
                unix_ms: now_ms,
                id: [self.id, told_ms],
                functions: Vec::from_iter(told),
            },
            None => Notices {
                text: if self.is_replaced { LOST } else { SILENT },
                unix_ms: listed_ms.saturating_add(WAL_ROTATION_INTERVAL.as_millis() as u64).min(now_ms),
                id: [self.id, listed_ms],
                functions: self.functions.difference(&self.recovered).cloned().collect(),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use model::LogId;

    use super::*;

    /// The latest life that stopped in order.
    const STOPPED: u64 = 9;
    const AGREES: &[Reply] = &[Reply::Liveness(Liveness::Lost)];
    const EVERYONE: (&str, &str) = ("", "all");
    const LONG: u32 = 2 * LOST_AFTER_TICKS;

    fn witness() -> Witness {
        Witness::open("none".into())
    }

    fn hear(witness: &Witness, life: u64, listed_ms: u64, functions: &[&str], recovered: &[&str]) {
        let [functions, recovered] =
            [functions, recovered].map(|names| names.iter().map(|it| (LogId(1), it.to_string())).collect());
        let printing = Printing { life, listed_ms, functions, recovered, stopped_life: Some(STOPPED) };
        witness.hear(Source::worker("w"), None, printing);
    }

    /// Checks the notices of so many ticks, each with the names of its functions.
    #[track_caller]
    fn expect(witness: &Witness, ticks: u32, replies: &[Reply], expected: &[(&str, &str)]) {
        let mut told = Vec::new();
        for (source, life) in (0..ticks).flat_map(|_| witness.tick()) {
            if life.has_returned() || witness.confirm(source, &life, replies) {
                let names = |it: &Notices| Vec::from_iter(it.functions.iter().map(|it| &*it.1)).join(" ");
                told.push(
                    life.notices(0).map_or((EVERYONE.0, EVERYONE.1.into()), |it| (it.text, names(&it))),
                );
                witness.mark_announced(source, &life);
            }
        }
        assert_eq!(Vec::from_iter(told.iter().map(|(text, names)| (*text, &**names))), expected);
    }

    #[test]
    fn functions_are_told_once_of_each_long_silence_of_their_worker_and_once_of_its_return() {
        let witness = &witness();
        hear(witness, 1, 1, &["earlier", "busy"], &[]);
        hear(witness, 1, 2, &["busy"], &[]);
        hear(witness, 1, 2, &["new"], &[]);

        expect(witness, LOST_AFTER_TICKS - 1, &[], &[]);
        expect(witness, LONG, AGREES, &[(SILENT, "busy new")]);
        hear(witness, 1, 3, &["busy"], &[]);
        expect(witness, LONG, AGREES, &[(RETURNED, "busy new"), (SILENT, "busy")]);
    }

    #[test]
    fn after_a_restart_only_those_are_told_that_the_workers_disk_had_forgotten() {
        let witness = &witness();
        hear(witness, 1, 1, &["forgotten", "saved"], &[]);

        hear(witness, 2, 2, &["forgotten"], &["saved"]);

        expect(witness, 1, &[Reply::Unavailable], &[(LOST, "forgotten")]);
    }

    #[test]
    fn nobody_is_told_of_a_worker_that_stopped_in_order_while_it_had_no_link() {
        let witness = &witness();
        hear(witness, STOPPED, 1, &["busy"], &[]);

        hear(witness, 1, 2, &[], &[]);

        // Only the next life falls silent, and it has no function.
        expect(witness, LONG, AGREES, &[(SILENT, "")]);
    }

    #[test]
    fn functions_are_told_when_a_silent_worker_turns_out_to_have_stopped_in_order() {
        let witness = &witness();
        let functions = vec![(LogId(1), "busy".into())];
        witness.hear(Source::worker("w"), None, Printing { life: STOPPED, functions, ..Printing::default() });
        expect(witness, LONG, AGREES, &[(SILENT, "busy")]);

        hear(witness, 1, 2, &[], &[]);

        expect(witness, 2, AGREES, &[(RETURNED, "busy")]);
    }

    #[test]
    fn everyone_is_told_once_of_a_silent_worker_that_got_a_lease_after_its_list_was_due() {
        let witness = &witness();
        let lease_at = |ms| witness.overdue(0).into_iter().for_each(|it| witness.note_lease(it.0, it.1, ms));
        hear(witness, 1, 0, &["busy"], &[]);
        expect(witness, OVERDUE_AFTER_TICKS, AGREES, &[]);

        lease_at(WAL_ROTATION_INTERVAL.as_millis() as u64);
        expect(witness, LONG - OVERDUE_AFTER_TICKS, AGREES, &[(SILENT, "busy")]);
        lease_at(100_000);
        expect(witness, LONG, AGREES, &[EVERYONE]);
        lease_at(200_000);
        expect(witness, LONG, AGREES, &[]);
    }

    #[test]
    fn a_lease_of_the_workers_next_life_says_nothing_of_the_last_ones_list() {
        let witness = &witness();
        hear(witness, 1, 0, &["busy"], &[]);
        hear(witness, 2, 50_000, &[], &[]);

        witness.note_lease(Source::worker("w"), 1, 51_000);

        expect(witness, 1, AGREES, &[(LOST, "busy")]);
    }

    #[test]
    fn a_control_node_that_was_cut_off_tells_nobody() {
        let witness = &witness();
        hear(witness, 1, 1, &["busy"], &[]);

        for reply in
            [Reply::Unavailable, Reply::Liveness(Liveness::Alive), Reply::Liveness(Liveness::Settled)]
        {
            expect(witness, LONG, &[reply], &[]);
        }
        expect(witness, LONG, &[], &[]);
    }

    #[tokio::test]
    async fn a_control_node_that_has_restarted_tells_everybody_once_unless_another_has_the_list() {
        let folder = tempfile::tempdir().unwrap();
        let restart = async |witness: Witness| {
            witness.save().await;
            Witness::open(folder.path().join("workers"))
        };
        let first = restart(witness()).await;
        hear(&first, 1, 1, &["busy"], &[]);

        let second = restart(first).await;

        expect(&second, LONG, AGREES, &[]);
        expect(&second, LONG, &[Reply::Noted], &[EVERYONE]);
        expect(&restart(second).await, LONG, &[Reply::Noted], &[]);
    }
}
