//! A caller's opinion of one worker: whether to send without asking, and whether to warn owners off it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use protocol::Request;

use crate::Time;

/// A worker heard from this recently is sent leases without an offer. What is sent to it between its death
/// and the end of this window can't be sent elsewhere, because it may have started (rule 8).
const FRESH: Duration = Duration::from_millis(5);
/// An offer that takes this long to accept is slow.
const SLOW: Duration = Duration::from_millis(25);
const SLOW_IN_A_ROW: u8 = 3;
/// How many prompt answers in a row clear a worker that was slow.
const PROMPT_IN_A_ROW: u8 = 8;

#[derive(Clone, Debug, Default, Hash)]
pub struct Reach {
    heard_at: Option<Time>,
    offered_at: Option<Time>,
    slow_answers: u8,
    /// Zero if the worker is reachable.
    prompt_answers_owed: u8,
    /// It has not answered at all since an offer lapsed or its link broke.
    is_mute: bool,
}

impl Reach {
    /// How often to make an offer to a worker that is not reachable, to learn when it is again.
    pub const PROBE_EVERY: Duration = Duration::from_millis(50);

    pub fn is_reachable(&self) -> bool {
        self.prompt_answers_owed == 0
    }

    pub fn is_mute(&self) -> bool {
        self.is_mute
    }

    pub fn quiet_for(&self, now: Time) -> Duration {
        self.heard_at.map_or(Duration::MAX, |at| now - at)
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.quiet_for(now) < FRESH
    }

    /// True if an offer must be sent. If one is out already, its answer will do for all who wait.
    pub fn offer(&mut self, now: Time) -> bool {
        let is_first = self.offered_at.is_none();
        self.offered_at.get_or_insert(now);
        is_first
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = Some(now);
    }

    pub fn accepted(&mut self, now: Time) {
        self.is_mute = false;
        let Some(offered_at) = self.offered_at.take() else { return };
        if now - offered_at < SLOW {
            self.slow_answers = 0;
            self.prompt_answers_owed = self.prompt_answers_owed.saturating_sub(1);
        } else {
            self.slow_answers = self.slow_answers.saturating_add(1);
            if self.slow_answers >= SLOW_IN_A_ROW || !self.is_reachable() {
                self.prompt_answers_owed = PROMPT_IN_A_ROW;
            }
        }
    }

    /// A call has stopped waiting for the offer that is out.
    pub fn offer_lapsed(&mut self, now: Time) {
        if self.offered_at.is_some_and(|at| now - at >= SLOW) {
            (self.prompt_answers_owed, self.is_mute) = (PROMPT_IN_A_ROW, true);
        }
    }

    /// An offer made while there was no link was never sent.
    pub fn linked(&mut self) {
        self.offered_at = None;
    }

    /// One answer on the next link will clear it.
    pub fn link_lost(&mut self) {
        *self = Self { prompt_answers_owed: 1, is_mute: true, ..Self::default() };
    }
}

/// Which workers a caller warns owners off. One that finds many of them slow is slow itself, and a warning
/// would only add cold starts to its overload (rule 7).
#[derive(Debug, Default)]
pub struct Warnings {
    mute: BTreeSet<SocketAddr>,
    slow: BTreeSet<SocketAddr>,
    given: BTreeSet<SocketAddr>,
}

impl Warnings {
    /// Takes in the opinion of one of so many workers, and returns what owners must be told.
    pub fn revise(&mut self, worker: SocketAddr, reach: &Reach, workers: usize) -> Vec<Request> {
        let was_doubted = self.mute.remove(&worker) | self.slow.remove(&worker);
        if !reach.is_reachable() {
            if reach.is_mute { &mut self.mute } else { &mut self.slow }.insert(worker);
        } else if !was_doubted {
            return Vec::new();
        }
        let are_few = self.slow.len() <= (workers / 10).max(1);
        let due = if are_few { &self.mute | &self.slow } else { self.mute.clone() };
        let given = std::mem::replace(&mut self.given, due);
        let news = |&worker| Request::Reach { worker, reachable: given.contains(&worker) };
        given.symmetric_difference(&self.given).map(news).collect()
    }

    /// What to say on a new link.
    pub fn standing(&self) -> impl Iterator<Item = Request> {
        self.given.iter().map(|&worker| Request::Reach { worker, reachable: false })
    }
}

#[test]
fn a_caller_that_finds_several_workers_slow_warns_only_of_the_mute() {
    let worker = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let warning = |port, reachable| Request::Reach { worker: worker(port), reachable };
    let slow = Reach { prompt_answers_owed: 1, ..Reach::default() };
    let mute = Reach { is_mute: true, ..slow };
    let mut warnings = Warnings::default();

    assert_eq!(warnings.revise(worker(1), &slow, 6), [warning(1, false)]);
    assert_eq!(warnings.revise(worker(2), &slow, 6), [warning(1, true)]);
    assert_eq!(warnings.revise(worker(3), &mute, 6), [warning(3, false)]);
    assert_eq!(warnings.revise(worker(1), &Reach::default(), 6), [warning(2, false)]);
}
