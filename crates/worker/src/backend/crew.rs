//! A version's sandboxes stand in for one another, so that a few of them do most of the work.
//!
//! A brief run costs mostly in cache misses, and a runtime compiles only what it has run often. So a run takes
//! the sandbox that ran last, and leaves its own in that one's seat. Both seats still hold the version that the
//! owner thinks they do. And when brief runs already fill the cores, the next waits a moment for one to end.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use model::{Invocation, Outcome, Time, VersionId};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::Sandbox;

/// A run that takes longer is not worth waiting for, so this is also how long one waits.
const BRIEF: Duration = Duration::from_millis(1);
/// Runs wait only if a brief one has ended this recently.
const LATELY: Duration = Duration::from_millis(20);
/// Sandboxes that ran before the last so many have left the cache.
const MOST_RECENT: usize = 16;

pub struct Crews<S> {
    cores: usize,
    by_version: RefCell<FxHashMap<VersionId, Weak<Crew<S>>>>,
}

/// Holds a sandbox of its version, though not always the same one.
pub struct Member<S> {
    sandbox: Rc<RefCell<S>>,
    crew: Rc<Crew<S>>,
    /// A new sandbox serves its own first invoke, whose log tail has what init printed.
    is_new: bool,
}

struct Crew<S> {
    cores: usize,
    /// Idle members' sandboxes, the one that ran last at the back.
    recent: RefCell<VecDeque<Weak<RefCell<S>>>>,
    /// When the runs that may yet prove brief began, oldest first.
    young: RefCell<VecDeque<Instant>>,
    last_brief_end: Cell<Option<Instant>>,
    /// Runs that wait for another to end. Each holds a lease, and those are bounded.
    line: RefCell<VecDeque<oneshot::Sender<()>>>,
}

impl<S: Sandbox> Sandbox for Member<S> {
    #[expect(clippy::await_holding_refcell_ref, reason = "the crew leaves a borrowed sandbox alone")]
    async fn invoke(&mut self, invocation: &Invocation, end: Time) -> Outcome {
        let began = self.crew.begin_run().await;
        if !std::mem::take(&mut self.is_new) {
            self.crew.swap_for_latest(&self.sandbox);
        }
        let outcome = self.sandbox.borrow_mut().invoke(invocation, end).await;
        self.crew.end_run(began, &self.sandbox);
        outcome
    }

    fn is_usable(&mut self) -> bool {
        self.sandbox.borrow_mut().is_usable()
    }

    fn memory_bytes(&self) -> u64 {
        self.sandbox.borrow().memory_bytes()
    }

    #[expect(clippy::await_holding_refcell_ref, reason = "the crew leaves a borrowed sandbox alone")]
    async fn halt(&self) {
        self.sandbox.borrow().halt().await;
    }

    async fn destroy(self) {
        Rc::into_inner(self.sandbox).expect("only its member keeps a sandbox").into_inner().destroy().await;
    }
}

impl<S: Sandbox> Crew<S> {
    async fn begin_run(&self) -> Instant {
        let mut now = Instant::now();
        while self.young.borrow_mut().pop_front_if(|began| now - *began >= BRIEF).is_some() {}
        let is_brief = self.last_brief_end.get().is_some_and(|end| now - end < LATELY);
        if is_brief && self.young.borrow().len() >= self.cores {
            let (call, called) = oneshot::channel();
            self.line.borrow_mut().push_back(call);
            let _ = timeout(BRIEF, called).await;
            now = Instant::now();
        }
        self.young.borrow_mut().push_back(now);
        now
    }

    fn swap_for_latest(&self, own: &Rc<RefCell<S>>) {
        let mut recent = self.recent.borrow_mut();
        let Some(latest) = recent.pop_back() else { return };
        let place = recent.iter().rposition(|other| other.as_ptr() == Rc::as_ptr(own));
        let is_usable = |other: &Rc<RefCell<S>>| other.try_borrow_mut().is_ok_and(|mut it| it.is_usable());
        if let Some(other) = latest.upgrade().filter(|other| !Rc::ptr_eq(other, own) && is_usable(other)) {
            other.swap(own);
        }
        // Our sandbox keeps its rank, now in the other's seat.
        if let Some(place) = place {
            recent[place] = latest;
        }
    }

    fn end_run(&self, began: Instant, sandbox: &Rc<RefCell<S>>) {
        let (now, mut young, mut recent) =
            (Instant::now(), self.young.borrow_mut(), self.recent.borrow_mut());
        if let Ok(index) = young.binary_search(&began) {
            young.remove(index);
        }
        if now - began < BRIEF {
            self.last_brief_end.set(Some(now));
        }
        if recent.len() == MOST_RECENT {
            recent.pop_front();
        }
        recent.push_back(Rc::downgrade(sandbox));
        while self.line.borrow_mut().pop_front().is_some_and(|call| call.send(()).is_err()) {}
    }
}

impl<S> Crews<S> {
    pub fn new(cores: usize) -> Self {
        Self { cores: cores.max(1), by_version: RefCell::default() }
    }

    pub fn enlist(&self, version: VersionId, sandbox: S) -> Member<S> {
        let mut crews = self.by_version.borrow_mut();
        let crew = crews.get(&version).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (recent, young, last_brief_end, line) = Default::default();
            let crew = Rc::new(Crew { cores: self.cores, recent, young, last_brief_end, line });
            crews.retain(|_, crew| crew.strong_count() > 0);
            crews.insert(version, Rc::downgrade(&crew));
            crew
        });
        Member { sandbox: Rc::new(RefCell::new(sandbox)), crew, is_new: true }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const VERSION: VersionId = VersionId(1);
    const LONG: Duration = Duration::from_secs(1);

    /// Answers with its number, after as many milliseconds as the payload has bytes.
    struct Numbered {
        number: u8,
        is_alive: bool,
    }

    impl Sandbox for Numbered {
        async fn invoke(&mut self, invocation: &Invocation, _: Time) -> Outcome {
            match invocation.payload.len() as u64 {
                0 => tokio::task::yield_now().await,
                ms => sleep(Duration::from_millis(ms)).await,
            }
            Outcome::success(vec![self.number].into())
        }

        fn is_usable(&mut self) -> bool {
            self.is_alive
        }

        fn memory_bytes(&self) -> u64 {
            0
        }

        async fn destroy(self) {}
    }

    async fn run(member: &mut Member<Numbered>, length: Duration) -> u8 {
        let payload = vec![0; length.as_millis() as usize].into();
        member.invoke(&Invocation { payload, ..Invocation::default() }, Time(0)).await.payload[0]
    }

    async fn run_all(members: &mut [Member<Numbered>], length: Duration) -> Vec<u8> {
        join_all(members.iter_mut().map(|member| run(member, length))).await
    }

    /// Each has run once, in order. Half did so too long ago to be remembered.
    async fn seasoned(crews: &Crews<Numbered>, length: Duration) -> Vec<Member<Numbered>> {
        let mut members = Vec::new();
        for number in 0..2 * MOST_RECENT as u8 {
            let member = members.push_mut(crews.enlist(VERSION, Numbered { number, is_alive: true }));
            assert_eq!(run(member, length).await, number, "a first invoke stays in its own sandbox");
        }
        members
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_brief_runs_uses_as_many_sandboxes_as_there_are_cores() {
        let mut members = seasoned(&Crews::new(2), Duration::ZERO).await;

        let mut used = run_all(&mut members, Duration::ZERO).await;

        used.sort_unstable();
        used.dedup();
        assert_eq!(used, [30, 31]);
    }

    #[tokio::test(start_paused = true)]
    async fn long_runs_wait_only_after_brief_ones_and_then_only_for_a_moment() {
        for (earlier, wait) in [(LONG, Duration::ZERO), (Duration::ZERO, BRIEF)] {
            let mut members = seasoned(&Crews::new(2), earlier).await;
            let began = Instant::now();

            let mut used = run_all(&mut members, LONG).await;

            assert_eq!(began.elapsed(), wait + LONG);
            used.sort_unstable();
            assert_eq!(used, Vec::from_iter(0..members.len() as u8));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_dead_sandbox_nor_another_versions_stands_in() {
        let crews = Crews::new(2);
        let mut members = seasoned(&crews, Duration::ZERO).await;
        members[31].sandbox.borrow_mut().is_alive = false;
        let mut stranger = crews.enlist(VersionId(2), Numbered { number: 99, is_alive: true });
        run(&mut stranger, Duration::ZERO).await;

        assert_eq!(run(&mut members[0], Duration::ZERO).await, 0);
    }
}
