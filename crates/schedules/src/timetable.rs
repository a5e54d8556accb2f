//! Which ticks of one shard's timers come next. It is rebuilt from the catalog and a [`TickCheckpoint`].

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use model::{Account, Catalog, LaggingTenants, TenantId, TickCheckpoint, Timer, TriggerStatus};

use crate::tuning::{CATCH_UP_MS, MAX_CHECKPOINT_LAG_MS};
use crate::{Calendar, Tick};

type Key = (TenantId, Arc<str>);

pub struct Timetable {
    catalog: Arc<Catalog>,
    /// Where the last holder of the shard got to.
    resumes_from: TickCheckpoint,
    lagged: LaggingTenants,
    resumed_at: u64,
    entries: HashMap<Key, Entry>,
    /// Each timer's next tick is in one of these two, so it has one at a time under way.
    waiting: BTreeSet<(u64, Key)>,
    taken: BTreeSet<(u64, Key)>,
    /// Every tick up to this has been taken, or is waiting.
    now: u64,
}

struct Entry {
    timer: Timer,
    calendar: Calendar,
    next: Option<u64>,
}

impl Timetable {
    /// For a shard that has none, as after a restore. Nothing says which old ticks have run, so only recent ones are made up for.
    pub fn first_checkpoint(now: u64) -> TickCheckpoint {
        TickCheckpoint {
            through_unix_ms: now.saturating_sub(CATCH_UP_MS),
            revision: model::Revision(i64::MAX),
        }
    }

    pub fn new(checkpoint: Option<(TickCheckpoint, LaggingTenants)>, now: u64) -> Self {
        let (resumes_from, lagged) =
            checkpoint.unwrap_or((Self::first_checkpoint(now), LaggingTenants::new()));
        Self {
            catalog: Arc::default(),
            resumes_from,
            lagged,
            resumed_at: now,
            entries: HashMap::new(),
            waiting: BTreeSet::new(),
            taken: BTreeSet::new(),
            now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_work(&self, catalog: &Catalog, now: u64) -> bool {
        catalog.revision != self.catalog.revision || self.is_due(now)
    }

    pub fn is_due(&self, now: u64) -> bool {
        self.waiting.first().is_some_and(|(due, _)| *due <= now)
    }

    /// Takes in the changes to those tenants' timers.
    pub fn follow(&mut self, catalog: Arc<Catalog>, now: u64, is_ours: impl Fn(TenantId) -> bool) {
        let (old, none) = (std::mem::replace(&mut self.catalog, catalog.clone()), Arc::<Account>::default());
        let gone = old.accounts.keys().filter(|id| is_ours(**id) && !catalog.accounts.contains_key(*id));
        let ours = catalog.accounts.iter().filter(|(id, _)| is_ours(**id));
        for (&tenant, after) in ours.chain(gone.map(|id| (id, &none))) {
            let before = old.accounts.get(&tenant).unwrap_or(&none);
            if Arc::ptr_eq(before, after) {
                continue;
            }
            for key in before.resources.keys().filter(|key| !after.resources.contains_key(*key)) {
                self.remove(&(tenant, key.as_str().into()));
            }
            for (key, resource) in &after.resources {
                let is_shared = before.resources.get(key).is_some_and(|old| Arc::ptr_eq(old, resource));
                if let Some(timer) = resource.timer().filter(|_| !is_shared) {
                    self.put((tenant, key.as_str().into()), timer, now);
                }
            }
        }
    }

    /// Each must come back to [`Self::finish`], or the checkpoint stays behind it.
    pub fn take_due(&mut self, now: u64) -> Vec<Tick> {
        self.now = now;
        let mut ticks = Vec::new();
        while self.is_due(now) {
            let Some((mut due, key)) = self.waiting.pop_first() else { break };
            let entry = self.entries.get_mut(&key).expect("a tick goes with its timer");
            let first_due = due;
            if due + CATCH_UP_MS < self.resumed_at {
                due = entry.calendar.last_until(self.resumed_at - CATCH_UP_MS).unwrap_or(due);
                entry.next = Some(due);
            }
            ticks.push(Tick {
                account: self.catalog.accounts[&key.0].clone(),
                key: key.1.clone(),
                due_unix_ms: due,
                follows_gap: due != first_due,
                scheduled_unix_ms: entry.calendar.scheduled_time(due),
            });
            self.taken.insert((due, key));
        }
        ticks
    }

    /// The tick's events have been stored, or given up.
    pub fn finish(&mut self, tick: Tick) {
        let taken = (tick.due_unix_ms, (tick.tenant(), tick.key.clone()));
        // A timer that has replaced the tick's own may be due at the same time.
        let is_current = self.entries.get(&taken.1).map(|entry| &entry.timer) == tick.timer();
        if is_current && self.taken.remove(&taken) {
            let (due, key) = taken;
            let entry = self.entries.get_mut(&key).expect("a tick goes with its timer");
            entry.next = entry.calendar.next_after(due);
            self.waiting.extend(entry.next.map(|next| (next, key)));
        }
    }

    /// Tenants that lag far behind are listed apart, so that they hold the checkpoint back for nobody else.
    pub fn checkpoint(&self) -> (TickCheckpoint, LaggingTenants) {
        let (mut through_unix_ms, mut lagging) = (self.now, LaggingTenants::new());
        for pending in [&self.waiting, &self.taken] {
            let mut pending = pending.iter().peekable();
            while let Some((due, (tenant, _))) =
                pending.next_if(|(due, _)| due + MAX_CHECKPOINT_LAG_MS < self.now)
            {
                lagging.entry(*tenant).and_modify(|it| *it = (due - 1).min(*it)).or_insert(due - 1);
            }
            through_unix_ms = pending.next().map_or(through_unix_ms, |(due, _)| through_unix_ms.min(due - 1));
        }
        (TickCheckpoint { through_unix_ms, revision: self.catalog.revision }, lagging)
    }

    pub fn status(&self, tenant: TenantId, key: &str) -> Option<TriggerStatus> {
        let entry = self.entries.get(&(tenant, key.into()))?;
        Some(TriggerStatus {
            timer_revision: Some(entry.timer.revision),
            pending_unix_ms: entry.next,
            ..TriggerStatus::default()
        })
    }

    fn put(&mut self, key: Key, timer: &Timer, now: u64) {
        if self.entries.get(&key).is_some_and(|entry| entry.timer == *timer) {
            return;
        }
        self.remove(&key);
        // Control has refused what this would.
        let Ok(calendar) = Calendar::new(timer) else { return };
        let is_covered = timer.revision <= self.resumes_from.revision;
        let through = self.lagged.get(&key.0).unwrap_or(&self.resumes_from.through_unix_ms);
        // That time is by the clock of the operator's machine, which may be fast.
        let before_restore = timer.restored_unix_ms.map_or(0, |it| it.min(now).saturating_sub(CATCH_UP_MS));
        let next = calendar.next_after(before_restore.max(if is_covered { *through } else { 0 }));
        self.waiting.extend(next.map(|next| (next, key.clone())));
        self.entries.insert(key, Entry { timer: timer.clone(), calendar, next });
    }

    fn remove(&mut self, key: &Key) {
        if let Some(next) = self.entries.remove(key).and_then(|entry| entry.next) {
            self.waiting.remove(&(next, key.clone()));
            self.taken.remove(&(next, key.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use model::{Destination, RequestId, Revision, Rule, TickTarget, Timing};

    use super::*;

    const MINUTE: u64 = 60_000;
    const START: u64 = 30_000_000 * MINUTE;

    /// The next revision, which has a rule that ticks each minute from `since`.
    fn with_rule(catalog: &Catalog, name: &str, since_minute: u64) -> Arc<Catalog> {
        let mut catalog = Catalog { revision: Revision(catalog.revision.0 + 1), ..catalog.clone() };
        let timer = Timer {
            id: name.len() as u64,
            timing: Timing { expression: "rate(1 minute)".into(), ..Timing::default() },
            since_unix_ms: START + since_minute * MINUTE,
            revision: catalog.revision,
            ..Timer::default()
        };
        let function = Destination { function: name.into(), qualifier: None };
        let target = TickTarget { function, input: None, max_age_s: None, retries: None };
        let targets = [("1".into(), target)].into();
        let rule =
            Rule { timer, targets, targeted_unix_ms: None, role: None, description: None, tags: [].into() };
        Arc::make_mut(catalog.accounts.entry(TenantId(0)).or_default()).put_resource(name, rule);
        Arc::new(catalog)
    }

    fn resume(
        catalog: &Arc<Catalog>,
        checkpoint: Option<(TickCheckpoint, LaggingTenants)>,
        minute: u64,
    ) -> Timetable {
        let mut timetable = Timetable::new(checkpoint, START + minute * MINUTE);
        timetable.follow(catalog.clone(), START + minute * MINUTE, |_| true);
        timetable
    }

    /// Stores all that is due, and gives each tick's function, minute and ID.
    fn run(timetable: &mut Timetable, minute: u64) -> Vec<(String, u64, RequestId)> {
        let mut stored = Vec::new();
        loop {
            let ticks = timetable.take_due(START + minute * MINUTE);
            if ticks.is_empty() {
                return stored;
            }
            for tick in ticks {
                let event = tick.offers("here").remove(0).event;
                stored.push((event.target.function, (tick.due_unix_ms - START) / MINUTE, event.id));
                timetable.finish(tick);
            }
        }
    }

    fn minutes(ticks: &[(String, u64, RequestId)], name: &str) -> Vec<u64> {
        ticks.iter().filter(|tick| tick.0 == name).map(|tick| tick.1).collect()
    }

    #[test]
    fn a_successor_stores_an_unfinished_tick_with_the_same_id() {
        let catalog = with_rule(&Catalog::default(), "a", 0);
        let mut first = resume(&catalog, None, 0);
        assert_eq!(minutes(&run(&mut first, 1), "a"), [0, 1]);
        let unfinished = first.take_due(START + 2 * MINUTE).remove(0);

        let ticks = run(&mut resume(&catalog, Some(first.checkpoint()), 3), 3);

        assert_eq!(minutes(&ticks, "a"), [2, 3]);
        assert_eq!(ticks[0].2, unfinished.offers("here")[0].event.id);
        assert_ne!(ticks[0].2, ticks[1].2);
    }

    #[test]
    fn a_tick_that_waits_is_left_to_the_successor_and_repeats_no_other_tenants() {
        let mut catalog = Catalog::clone(&with_rule(&Catalog::default(), "a", 0));
        let mut other = Account::clone(&with_rule(&Catalog::default(), "bb", 1).accounts[&TenantId(0)]);
        other.tenant.id = TenantId(1);
        catalog.accounts.insert(TenantId(1), other.into());
        let catalog = Arc::new(catalog);
        let mut first = resume(&catalog, None, 0);
        let _waiting = first.take_due(START);
        assert_eq!(minutes(&run(&mut first, 2), "bb"), [1, 2]);

        let ticks = run(&mut resume(&catalog, Some(first.checkpoint()), 3), 3);

        assert_eq!((minutes(&ticks, "a"), minutes(&ticks, "bb")), (vec![0, 1, 2, 3], vec![3]));
    }

    #[test]
    fn a_checkpoint_does_not_cover_a_timer_that_its_writer_had_not_heard_of() {
        let old = with_rule(&Catalog::default(), "a", 0);
        let mut cut_off = resume(&old, None, 0);
        run(&mut cut_off, 5);

        let ticks = run(&mut resume(&with_rule(&old, "bb", 4), Some(cut_off.checkpoint()), 6), 6);

        assert_eq!((minutes(&ticks, "a"), minutes(&ticks, "bb")), (vec![6], vec![4, 5, 6]));
    }

    #[test]
    fn after_a_long_stop_the_last_hour_is_made_up_for_and_one_tick_before_it() {
        let catalog = with_rule(&Catalog::default(), "a", 0);
        let mut first = resume(&catalog, None, 0);
        run(&mut first, 0);

        let after_stop = run(&mut resume(&catalog, Some(first.checkpoint()), 10_000), 10_000);
        let after_restore = run(&mut resume(&catalog, None, 10_000), 10_000);

        assert_eq!(minutes(&after_stop, "a"), Vec::from_iter(9940..=10_000));
        assert_eq!(after_restore, after_stop[1..]);
    }

    #[test]
    fn a_restore_makes_up_for_the_last_hour_however_long_its_cluster_has_been_up() {
        let (mut restored, now) = (Catalog::clone(&with_rule(&Catalog::default(), "a", 0)), 10_000);
        for resource in Arc::make_mut(restored.accounts.get_mut(&TenantId(0)).unwrap()).resources.values_mut()
        {
            let stored = model::Resource::clone(resource).restored_at(START + now * MINUTE);
            *resource = stored.stored_at(restored.revision).into();
        }
        let restored = Arc::new(restored);
        let mut waiting = resume(&Arc::default(), None, 5000);
        waiting.follow(restored.clone(), START + now * MINUTE, |_| true);
        let first = (Timetable::first_checkpoint(START + 5000 * MINUTE), LaggingTenants::new());

        for mut timetable in [waiting, resume(&restored, Some(first), now)] {
            assert_eq!(minutes(&run(&mut timetable, now), "a"), Vec::from_iter(now - 59..=now));
        }
    }

    #[test]
    fn a_timer_that_is_replaced_or_deleted_leaves_no_tick_behind() {
        let old = with_rule(&Catalog::default(), "a", 0);
        let mut timetable = resume(&old, None, 0);
        let under_way = timetable.take_due(START).remove(0);

        timetable.follow(with_rule(&old, "a", 3), START, |_| true);
        timetable.finish(under_way);
        assert_eq!(minutes(&run(&mut timetable, 4), "a"), [3, 4]);

        timetable.follow(Arc::default(), START, |_| true);
        assert!(run(&mut timetable, 9).is_empty() && timetable.is_empty());
    }
}
