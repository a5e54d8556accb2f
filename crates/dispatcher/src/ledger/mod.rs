//! What a shard's log says, gathered from all its replicas: the unfinished events, and where they are.
//!
//! An event is stored once, in a *batch*. What becomes of it is added in *notes*: [`Record::Progressed`] and
//! [`Record::Finished`]. Amounts are *weights*, as [`Event::weight`] gives them.
//!
//! Payloads stay on the servers, so a backlog costs about 450 bytes of memory an event.

mod retired;
#[cfg(test)]
mod tests;
mod view;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Instant;

use event_log::{BatchId, Depth, Progress, Record, Slot};
use model::{Event, FunctionId, LaggingTenants, RequestId, Target, TenantId, TickCheckpoint};
use retired::Retired;
use view::REPAIR_AFTER;
pub use view::View;

use crate::record_quota::RecordQuota;

const CLEARED_AT_ONCE: usize = 4096;
const LATEST_EVENTS: usize = 8192;

#[derive(Default)]
pub struct Ledger {
    events: BTreeMap<Slot, Unfinished>,
    tenants: HashMap<TenantId, Backlog>,
    weight: u64,
    pub records: RecordQuota,
    retired: Retired,
    ticked: Option<(TickCheckpoint, LaggingTenants)>,
    /// Finished or not. The last holder may have queued ticks among these that its checkpoint does not tell of.
    latest: VecDeque<(RequestId, Slot)>,
    /// Notes about a batch that no replica has shown us yet. `None` says that the event has finished.
    early: HashMap<BatchId, Vec<(Slot, Option<Progress>)>>,
    /// By server, while it is connected.
    views: Vec<Option<View>>,
    /// Events found in the old part of a log. Whether they have finished may be told further on.
    in_doubt: Vec<Slot>,
    /// Those that were in doubt until a majority of the replicas had been read, and are yet to be scheduled.
    cleared: VecDeque<Slot>,
    to_schedule: Vec<Slot>,
    /// When a replica last connected, perhaps with an old or empty disk.
    last_connected: Option<Instant>,
    /// When a replica was last read to its end after that.
    last_caught_up: Option<Instant>,
}

#[derive(Debug)]
pub struct Unfinished {
    pub id: RequestId,
    pub target: Target,
    pub function_id: Option<FunctionId>,
    /// Whether it carries a record for a destination.
    pub is_record: bool,
    pub accepted_unix_ms: u64,
    pub weight: u64,
    pub progress: Progress,
    pub running: bool,
    in_doubt: bool,
}

#[derive(Default)]
pub struct Backlog {
    pub weight: u64,
    pub events: u64,
    pub dead: BTreeSet<DeadKey>,
}

/// When a dead letter was accepted, its ID and its slot. A record that was stored twice differs only in its slot.
pub type DeadKey = (u64, RequestId, Slot);

/// Which part of a replica a record comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    /// It was there when we connected, or when the shard became ours.
    History,
    /// It was added since. These events start at once, however long the history takes to read.
    News,
}

impl Ledger {
    pub fn new(servers: usize) -> Self {
        Self { views: (0..servers).map(|_| None).collect(), ..Self::default() }
    }

    pub fn connected(&mut self, server: usize, now: Instant) {
        self.last_connected = Some(now);
        let batches: BTreeSet<_> = self.events.keys().map(|slot| slot.batch).collect();
        self.views[server] = Some(View::lacking(batches));
    }

    pub fn disconnected(&mut self, server: usize) {
        self.views[server] = None;
        // The end of its history will not come now, and the others may have events that it was first to show.
        if self.is_complete() {
            self.cleared.extend(self.in_doubt.drain(..));
        }
    }

    pub fn view(&mut self, server: usize) -> Option<&mut View> {
        self.views[server].as_mut()
    }

    /// Takes in a record that was found at this position of a server's log.
    pub fn read(&mut self, server: usize, position: u64, record: &Record, part: Part, now: Instant) {
        match record {
            Record::Batch(batch, events) => {
                self.merge_batch(*batch, events, part, now);
                if self.has(*batch)
                    && let Some(view) = self.view(server)
                {
                    view.holds(*batch, position, events);
                }
            }
            Record::Progressed(slot, progress) => self.read_note(server, *slot, Some(progress)),
            Record::Finished(slot) => self.read_note(server, *slot, None),
            Record::Ticked(checkpoint) => _ = self.advance_ticks(*checkpoint, LaggingTenants::new()),
            Record::TickedExcept(checkpoint, lagging) => _ = self.advance_ticks(*checkpoint, lagging.clone()),
            Record::Retired(writer, numbers) => {
                let first_of = |number| Slot { batch: BatchId { writer: *writer, number }, index: 0 };
                if self.retired.extend(*writer, numbers.clone()) {
                    let finished = self.events.range(first_of(numbers.start)..first_of(numbers.end));
                    let finished: Vec<_> = finished.map(|(slot, _)| *slot).collect();
                    finished.into_iter().for_each(|slot| self.remove(slot));
                }
            }
        }
    }

    /// Every confirmed event and every finish is on a majority, so any majority's history is enough.
    pub fn history_read(&mut self, server: usize) {
        if let Some(view) = self.view(server) {
            view.history_read = true;
        }
        if self.is_complete() {
            self.early.retain(|batch, _| !self.retired.contains(*batch));
            let revision = |(slot, event): (&Slot, &Unfinished)| (slot.index, event.progress.revision);
            for view in self.views.iter_mut().flatten().filter(|view| view.history_read) {
                view.refresh_stale(|batch| self.events.range(all_of(batch)).map(revision));
            }
            self.cleared.extend(self.in_doubt.drain(..));
        }
    }

    /// Whether a majority of the replicas has been read, so that no confirmed event can be missing.
    pub fn is_complete(&self) -> bool {
        self.unread().count() * 2 < self.views.len()
    }

    pub fn has_read_old_entries(&self) -> bool {
        self.views.iter().flatten().filter(|view| view.old_entries_read).count() * 2 > self.views.len()
    }

    /// The servers that are down, or whose history is still being read.
    pub fn unread(&self) -> impl Iterator<Item = usize> {
        (0..self.views.len())
            .filter(|&server| !self.views[server].as_ref().is_some_and(|view| view.history_read))
    }

    /// Whether a replica's history has been read, but not all that it held when a replica last connected.
    pub fn must_catch_up(&self, server: usize) -> bool {
        let is_behind = |view: &View| view.history_read && view.read_as_of < self.last_connected;
        self.views[server].as_ref().is_some_and(is_behind)
    }

    /// All that the replica held at `as_of` has now been read.
    pub fn caught_up(&mut self, server: usize, as_of: Instant, now: Instant) {
        if let Some(view) = self.view(server) {
            view.read_as_of = Some(as_of);
            self.last_caught_up = Some(now);
        }
    }

    /// How many replicas are known to hold every unfinished event. Operators replace a disk when all do.
    ///
    /// An event that a replaced disk held may now be on just one other, so no replica counts until each
    /// connected one has been read to its end. Only a batch that was first seen after that, and is likely still
    /// being written, may be absent.
    pub fn whole_replicas(&self, now: Instant) -> usize {
        let connected = || self.views.iter().flatten();
        let is_read = |view: &View| view.history_read && view.read_as_of >= self.last_connected;
        if !self.is_complete() || !connected().all(is_read) {
            return 0;
        }
        let due_by = self.last_caught_up.map_or(now, |time| now.max(time + REPAIR_AFTER));
        connected().filter(|view| view.missing(due_by).next().is_none()).count()
    }

    /// Events that have appeared, or whose time to run has changed. A long history comes a little at a
    /// time, so that it holds up nothing else.
    pub fn take_to_schedule(&mut self) -> Vec<Slot> {
        for slot in self.cleared.drain(..self.cleared.len().min(CLEARED_AT_ONCE)) {
            if let Some(event) = self.events.get_mut(&slot) {
                event.in_doubt = false;
                self.to_schedule.push(slot);
            }
        }
        std::mem::take(&mut self.to_schedule)
    }

    pub fn has_more_to_schedule(&self) -> bool {
        !self.cleared.is_empty()
    }

    pub fn event(&self, slot: Slot) -> Option<&Unfinished> {
        self.events.get(&slot)
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &Unfinished> {
        self.events.values()
    }

    /// Whether the event is known to have come as far as this revision, or to have finished.
    pub fn has_reached(&self, slot: Slot, revision: u32) -> bool {
        self.event(slot)
            .map_or_else(|| self.has_seen(slot.batch), |event| event.progress.revision >= revision)
    }

    pub fn has_seen(&self, batch: BatchId) -> bool {
        self.has(batch) || self.retired.contains(batch)
    }

    /// An event that waits for a run, now or later.
    pub fn waiting(&self, slot: Slot) -> Option<&Unfinished> {
        self.event(slot).filter(|event| !event.running && !event.in_doubt && event.progress.failure.is_none())
    }

    pub fn set_running(&mut self, slot: Slot, running: bool) {
        if let Some(event) = self.events.get_mut(&slot) {
            event.running = running;
        }
    }

    /// Changes an event's progress, and queues a note of it for every replica.
    pub fn progress(&mut self, slot: Slot, change: impl FnOnce(&mut Progress)) -> Option<Record> {
        let mut progress = self.event(slot)?.progress.clone();
        change(&mut progress);
        progress.revision = progress.revision.saturating_add(1);
        self.advance(slot, &progress);
        Some(self.note(Record::Progressed(slot, progress)))
    }

    pub fn finish(&mut self, slot: Slot) -> Record {
        self.remove(slot);
        self.note(Record::Finished(slot))
    }

    pub fn has_unwritten_notes(&self) -> bool {
        self.views.iter().flatten().any(|view| !view.notes.is_empty())
    }

    pub fn backlog(&self, tenant: TenantId) -> Option<&Backlog> {
        self.tenants.get(&tenant)
    }

    /// `None` until the ledger is complete, since any sum might be too low.
    pub fn backlogs_over(&self, weight: u64) -> Option<Vec<(TenantId, u64)>> {
        let weights = self.tenants.iter().map(|(tenant, backlog)| (*tenant, backlog.weight));
        self.is_complete().then(|| weights.filter(|(_, backlog)| *backlog > weight).collect())
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn depth(&self) -> Depth {
        let dead = self.tenants.values().map(|backlog| backlog.dead.len() as u64).sum();
        let queues = self.tenants.iter().map(|(&tenant, it)| (tenant, it.events - it.dead.len() as u64));
        let longest = queues.filter(|&(_, queued)| queued > 0).max_by_key(|&(_, queued)| queued);
        Depth { queued: self.events.len() as u64 - dead, dead, weight: self.weight, longest }
    }

    /// The servers that have a batch, and its position on each.
    pub fn copies(&self, batch: BatchId) -> Vec<(usize, u64)> {
        let copy = |(server, view): (usize, &Option<View>)| Some((server, view.as_ref()?.position(batch)?));
        self.views.iter().enumerate().filter_map(copy).collect()
    }

    /// Whether the event has finished, or is on a majority of the servers.
    pub fn is_safe(&self, slot: Slot) -> bool {
        self.event(slot).is_none() || self.copies(slot.batch).len() * 2 > self.views.len()
    }

    /// A new copy of a batch: those of its events that are unfinished, as they now stand.
    pub fn copy(&self, batch: BatchId, events: &[(u16, Event)]) -> Option<Record> {
        let unfinished = |(index, event): &(u16, Event)| {
            Some((*index, self.event(Slot { batch, index: *index })?.progress.clone(), event.clone()))
        };
        self.has(batch).then(|| Record::Batch(batch, events.iter().filter_map(unfinished).collect()))
    }

    /// Gives up on a batch that no server has. It is not retired, as a disk that has it may turn up.
    pub fn write_off(&mut self, batch: BatchId) -> usize {
        let slots = self.slots(batch);
        slots.iter().for_each(|&slot| self.take_out(slot));
        self.views.iter_mut().flatten().for_each(|view| view.forget(batch));
        slots.len()
    }

    /// What must be written again before a trim, which may take the last copy of it.
    pub fn summary(&self) -> Vec<Record> {
        self.retired.records().into_iter().chain(self.ticked_record()).collect()
    }

    pub fn ticked(&self) -> Option<(TickCheckpoint, LaggingTenants)> {
        self.ticked.clone()
    }

    pub fn latest_events(&self) -> HashMap<RequestId, Slot> {
        self.latest.iter().copied().collect()
    }

    /// Returns false, and does nothing, unless it is later than the last.
    pub fn note_ticked(&mut self, checkpoint: TickCheckpoint, lagging: LaggingTenants) -> bool {
        self.advance_ticks(checkpoint, lagging)
            && self.ticked_record().map(|record| self.note(record)).is_some()
    }

    fn advance_ticks(&mut self, checkpoint: TickCheckpoint, lagging: LaggingTenants) -> bool {
        let is_later = self.ticked.as_ref().is_none_or(|(last, lagged)| {
            (checkpoint, Reverse(lagging.len()), &lagging) > (*last, Reverse(lagged.len()), lagged)
        });
        if is_later {
            self.ticked = Some((checkpoint, lagging));
        }
        is_later
    }

    fn ticked_record(&self) -> Option<Record> {
        self.ticked().map(|(checkpoint, lagging)| match lagging.is_empty() {
            true => Record::Ticked(checkpoint),
            false => Record::TickedExcept(checkpoint, lagging),
        })
    }

    /// Without progress, it says that the event has finished.
    fn read_note(&mut self, server: usize, slot: Slot, progress: Option<&Progress>) {
        if let Some(view) = self.view(server) {
            view.knows(slot, progress.map(|progress| progress.revision));
        }
        if self.has(slot.batch) {
            self.apply(slot, progress);
        } else if !self.retired.contains(slot.batch) {
            self.early.entry(slot.batch).or_default().push((slot, progress.cloned()));
        }
    }

    pub fn merge_batch(
        &mut self,
        batch: BatchId,
        events: &[(u16, Progress, Event)],
        part: Part,
        now: Instant,
    ) {
        if self.retired.contains(batch) {
            return;
        }
        if self.has(batch) {
            // A copy leaves out the events that had finished when it was made.
            for slot in self.slots(batch) {
                match events.binary_search_by_key(&slot.index, |(index, ..)| *index) {
                    Ok(found) => self.advance(slot, &events[found].1),
                    Err(_) => self.remove(slot),
                }
            }
            return;
        }
        self.views.iter_mut().flatten().for_each(|view| view.expect(batch, now));
        for (index, progress, event) in events {
            let slot = Slot { batch, index: *index };
            self.insert(slot, event, part == Part::History);
            self.advance(slot, progress);
        }
        for (slot, progress) in self.early.remove(&batch).unwrap_or_default() {
            self.apply(slot, progress.as_ref());
        }
    }

    fn insert(&mut self, slot: Slot, event: &Event, in_doubt: bool) {
        let Event { id, function_id, accepted_unix_ms, .. } = *event;
        self.latest.truncate(LATEST_EVENTS - 1);
        self.latest.push_front((id, slot));
        let is_record = event.hops > 0;
        if is_record {
            self.records.stored(event);
        }
        let (target, weight, progress) = (event.target.clone(), event.weight(), Progress::default());
        let backlog = self.tenants.entry(target.tenant).or_default();
        backlog.events += 1;
        backlog.weight += weight;
        self.weight += weight;
        let event = Unfinished {
            id,
            target,
            function_id,
            is_record,
            accepted_unix_ms,
            weight,
            progress,
            running: false,
            in_doubt,
        };
        self.events.insert(slot, event);
        // A follower's history has no end.
        if self.in_doubt.len() > 2 * self.events.len() {
            self.in_doubt.retain(|slot| self.events.contains_key(slot));
        }
        if in_doubt { &mut self.in_doubt } else { &mut self.to_schedule }.push(slot);
    }

    /// Queues a change of our own for every replica.
    fn note(&mut self, record: Record) -> Record {
        self.views.iter_mut().flatten().for_each(|view| view.notes.push_back(record.clone()));
        record
    }

    fn apply(&mut self, slot: Slot, progress: Option<&Progress>) {
        match progress {
            Some(progress) => self.advance(slot, progress),
            None => self.remove(slot),
        }
    }

    /// Sets an event's progress, unless we know of later.
    fn advance(&mut self, slot: Slot, progress: &Progress) {
        let event = self.events.get_mut(&slot).filter(|event| event.progress.revision < progress.revision);
        let Some(event) = event else { return };
        event.progress = progress.clone();
        let dead = &mut self.tenants.entry(event.target.tenant).or_default().dead;
        if progress.failure.is_some() {
            dead.insert((event.accepted_unix_ms, event.id, slot));
        } else {
            dead.remove(&(event.accepted_unix_ms, event.id, slot));
            if !event.running && !event.in_doubt {
                self.to_schedule.push(slot);
            }
        }
    }

    /// For an event that has finished. The last of a batch retires it.
    fn remove(&mut self, slot: Slot) {
        let was_there = self.events.contains_key(&slot);
        self.take_out(slot);
        if was_there && !self.has(slot.batch) {
            self.retired.extend(slot.batch.writer, slot.batch.number..slot.batch.number + 1);
            self.views.iter_mut().flatten().for_each(|view| view.forget(slot.batch));
        }
    }

    /// Forgets an event, without saying that it has finished.
    fn take_out(&mut self, slot: Slot) {
        let Some(event) = self.events.remove(&slot) else { return };
        let backlog = self.tenants.get_mut(&event.target.tenant).expect("every event is in a backlog");
        backlog.dead.remove(&(event.accepted_unix_ms, event.id, slot));
        backlog.events -= 1;
        backlog.weight -= event.weight;
        self.weight -= event.weight;
        if event.is_record {
            self.records.finished(event.target.tenant, event.weight);
        }
        if backlog.events == 0 {
            self.tenants.remove(&event.target.tenant);
        }
    }

    fn has(&self, batch: BatchId) -> bool {
        self.events.range(all_of(batch)).next().is_some()
    }

    fn slots(&self, batch: BatchId) -> Vec<Slot> {
        self.events.range(all_of(batch)).map(|(slot, _)| *slot).collect()
    }
}

fn all_of(batch: BatchId) -> RangeInclusive<Slot> {
    Slot { batch, index: 0 }..=Slot { batch, index: u16::MAX }
}
