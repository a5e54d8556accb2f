//! Evictions on a worker whose open files are too few for its seats. Its owners see free seats, so they would evict too late.

use lease::Time;
use lease::budget::{self, Class, Shares};
use lease::table::Table;
use model::TenantId;

use crate::memory::Candidate;
use crate::{SandboxId, Scheduler, WorkerEffect};

impl Scheduler {
    /// Evicts up to so many that are unused or borrowed, before any start has to ask for room.
    pub fn evict_excess(&mut self, excess: u64, now: Time, out: &mut Vec<WorkerEffect>) {
        let (candidates, shares) = self.candidates_by_count(excess);
        self.make_room_for_starts(excess, candidates, shares, now, out);
    }

    /// Evicts so many, as an owner would for a seat, or else none. Only an invoke's start takes from a version that is at work.
    pub fn evict_for_start(
        &mut self,
        id: SandboxId,
        count: u64,
        is_awaited: bool,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> bool {
        let Some(&start) = self.ledger.processes().get(&id) else { return false };
        let (candidates, shares) = self.candidates_by_count(count);
        let holds = self.processes_of(start.tenant).count() as u64 - 1;
        let ranked = |it: Candidate| {
            let is_own = it.tenant == start.tenant && !it.item.is_provisioned;
            let rank = budget::rank(it.item, if is_own { 0 } else { holds }, shares, now)?;
            let is_allowed = match is_awaited {
                true => is_own || holds < shares.fair || rank.class <= Class::BorrowedInUse,
                false => self.is_surplus(rank, &it),
            };
            let is_of_another_version = self.ledger.processes()[&it.id].version != start.version;
            (is_of_another_version && is_allowed).then_some((rank, it))
        };
        let mut victims: Vec<_> = candidates.into_iter().filter_map(ranked).collect();
        victims.sort_unstable_by_key(|(rank, it)| (*rank, it.id));
        victims.len() as u64 >= count && self.evict_in_turn(victims, count, now, out) >= count
    }

    /// Each process counts as one, and the shares are of all but the `excess`.
    fn candidates_by_count(&self, excess: u64) -> (Vec<Candidate>, Shares) {
        let mut held = Table::<TenantId, u64>::default();
        for process in self.ledger.processes().values() {
            *held.entry(process.tenant).or_default() += 1;
        }
        let mut candidates = self.eviction_candidates();
        candidates.iter_mut().for_each(|it| it.item.size = 1);
        budget::line_up(&mut candidates, |tenant| held[&tenant]);
        let capacity = (self.ledger.processes().len() as u64).saturating_sub(excess);
        (candidates, Shares::new(held.values().copied(), capacity))
    }
}
