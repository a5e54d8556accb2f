//! Keeps triggers' last errors, and mappings' last runs, in etcd, so that they outlast the dispatcher.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use model::{Catalog, TenantId, TriggerStatus};
use schedules::Tick;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::processor::ShardProcessor;
use crate::tuning::{
    NOTE_CHECK_INTERVAL, NOTE_STATE_INTERVAL, NOTE_SWEEP_INTERVAL, NOTE_TIME_INTERVAL, NOTE_TIMEOUT,
    NOTES_AT_ONCE,
};

#[derive(Default)]
pub struct TriggerNotes {
    entries: RefCell<HashMap<Trigger, Entry>>,
    /// Those whose notes differ from what is stored.
    changed: RefCell<HashSet<Trigger>>,
    /// `None` until the stored notes have been read, each time that the shard becomes ours.
    loaded_at: Cell<Option<Instant>>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Trigger {
    tenant: TenantId,
    /// In the account's resources.
    key: Arc<str>,
    /// It tells a schedule from an earlier one of the same name.
    timer_id: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    /// A timer's follows from its calendar. It has one only to show that its last error is over.
    last_run_unix_ms: Option<u64>,
    last_error: Option<(u64, String)>,
    failing_since_unix_ms: Option<u64>,
}

#[derive(Default)]
struct Entry {
    note: Note,
    stored: Note,
    stored_at: Option<Instant>,
}

impl TriggerNotes {
    pub fn queued(&self, tick: &Tick) {
        let trigger = Trigger::of_tick(tick);
        let is_failing = |entry: &Entry| entry.note.failing_since_unix_ms.is_some();
        if self.loaded_at.get().is_none() || self.entries.borrow().get(&trigger).is_some_and(is_failing) {
            self.change(trigger, |it| {
                (it.last_run_unix_ms, it.failing_since_unix_ms) = (Some(tick.due_unix_ms()), None)
            });
        }
    }

    pub fn not_queued(&self, tick: &Tick, cause: String) {
        self.change(Trigger::of_tick(tick), |note| {
            note.last_error = Some((tick.due_unix_ms(), cause));
            note.failing_since_unix_ms.get_or_insert(tick.due_unix_ms());
        });
    }

    /// Waits a while, if the tick's note is due to be stored.
    pub async fn until_stored(&self, tick: &Tick, can_be_stored: impl Fn() -> bool) {
        let (trigger, began) = (Trigger::of_tick(tick), Instant::now());
        while can_be_stored()
            && began.elapsed() < NOTE_TIMEOUT
            && self.entries.borrow().get(&trigger).is_some_and(|entry| entry.is_due(&trigger))
        {
            sleep(NOTE_CHECK_INTERVAL).await;
        }
    }

    /// Adds what is noted to what the trigger's ticker or poller says.
    pub fn complete(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        key: &str,
        mut status: TriggerStatus,
    ) -> TriggerStatus {
        let (trigger, entries) = (Trigger::in_catalog(catalog, tenant, key), self.entries.borrow());
        let note = trigger.and_then(|it| entries.get(&it)).map(|it| it.note.clone()).unwrap_or_default();
        if status.timer_revision.is_some() {
            (status.is_failing, status.failing_since_unix_ms) =
                (note.failing_since_unix_ms.is_some(), note.failing_since_unix_ms);
            // Until the notes have been read, a tick that was dropped would pass for one that has run.
            status.timer_revision = status.timer_revision.filter(|_| self.loaded_at.get().is_some());
        } else {
            let is_untried = status.last_run_unix_ms.is_none() && status.last_error.is_none();
            let is_new = self.loaded_at.get().is_some_and(|at| at.elapsed() < NOTE_STATE_INTERVAL);
            status.is_failing |= note.failing_since_unix_ms.is_some() && is_untried && is_new;
            status.last_run_unix_ms = status.last_run_unix_ms.max(note.last_run_unix_ms);
        }
        status.last_error = status.last_error.or(note.last_error);
        status
    }

    pub async fn keep(&self, processor: &ShardProcessor) {
        let mut swept_at = Instant::now();
        loop {
            if !processor.is_working() {
                self.loaded_at.set(None);
            } else if let Err(error) = self.synchronize(processor, &mut swept_at).await {
                tracing::debug!("can't keep triggers' notes in etcd: {error:#}");
            }
            sleep(if self.loaded_at.get().is_some() { NOTE_CHECK_INTERVAL } else { NOTE_CHECK_INTERVAL / 5 })
                .await;
        }
    }

    async fn synchronize(&self, processor: &ShardProcessor, swept_at: &mut Instant) -> Result<()> {
        let (etcd, mirror, shard) =
            (&processor.services.etcd, &processor.services.mirror, processor.shard.index());
        if !mirror.reaches_etcd() {
            return Ok(());
        }
        if self.loaded_at.get().is_none() {
            let stored = etcd.trigger_notes(shard).await?;
            self.load(stored.iter().map(|it| serde_json::from_slice(it)).collect::<Result<_, _>>()?);
        }
        for ((tenant, key), status) in processor.pollers.statuses() {
            let status = self.complete(&mirror.catalog(), tenant, &key, status);
            let failing_since_unix_ms =
                status.last_error.as_ref().filter(|_| status.is_failing).map(|it| it.0);
            let note = Note {
                last_run_unix_ms: status.last_run_unix_ms,
                last_error: status.last_error,
                failing_since_unix_ms,
            };
            self.change(Trigger { tenant, key: key.into(), timer_id: None }, |it| *it = note);
        }
        let mut writes = self.due();
        if writes.len() < NOTES_AT_ONCE && swept_at.elapsed() > NOTE_SWEEP_INTERVAL {
            let catalog = mirror.catch_up().await?;
            let is_gone =
                |it: &&Trigger| Trigger::in_catalog(&catalog, it.tenant, &it.key).as_ref() != Some(it);
            writes.retain(|(trigger, _)| !is_gone(&trigger));
            let room = NOTES_AT_ONCE - writes.len();
            writes
                .extend(self.entries.borrow().keys().filter(is_gone).take(room).map(|it| (it.clone(), None)));
            if writes.len() < NOTES_AT_ONCE {
                *swept_at = Instant::now();
            }
        }
        if !writes.is_empty() {
            let encode = |(it, note): &(Trigger, Option<Note>)| {
                let name = format!("{}/{}/{}", it.tenant, it.key, it.timer_id.unwrap_or(0));
                (name, note.as_ref().map(|note| serde_json::to_vec(&(it, note)).expect("it is JSON")))
            };
            etcd.put_trigger_notes(shard, writes.iter().map(encode).collect()).await?;
        }
        let mut entries = self.entries.borrow_mut();
        for (trigger, note) in writes {
            match (entries.get_mut(&trigger), note) {
                (Some(entry), Some(note)) => (entry.stored, entry.stored_at) = (note, Some(Instant::now())),
                _ => _ = entries.remove(&trigger),
            }
        }
        Ok(())
    }

    fn load(&self, stored: Vec<(Trigger, Note)>) {
        let mut earlier = self.entries.take();
        self.changed.take();
        for (trigger, stored) in stored {
            let note =
                earlier.remove(&trigger).map_or(stored.clone(), |ours| ours.note.merge(stored.clone()));
            self.entries.borrow_mut().insert(trigger.clone(), Entry { stored, ..Entry::default() });
            self.change(trigger, |it| *it = note);
        }
        for (trigger, ours) in earlier.into_iter().filter(|(_, it)| it.note.last_error.is_some()) {
            self.change(trigger, |it| *it = ours.note);
        }
        self.loaded_at.set(Some(Instant::now()));
    }

    fn change(&self, trigger: Trigger, change: impl FnOnce(&mut Note)) {
        let mut entries = self.entries.borrow_mut();
        let entry = entries.entry(trigger.clone()).or_default();
        change(&mut entry.note);
        if entry.note != entry.stored {
            self.changed.borrow_mut().insert(trigger);
        }
    }

    fn due(&self) -> Vec<(Trigger, Option<Note>)> {
        let (entries, mut changed) = (self.entries.borrow(), self.changed.borrow_mut());
        changed.retain(|it| entries.get(it).is_some_and(|entry| entry.note != entry.stored));
        let due = changed.iter().filter(|it| entries[*it].is_due(it)).take(NOTES_AT_ONCE);
        due.map(|it| (it.clone(), Some(entries[it].note.clone()))).collect()
    }
}

impl Trigger {
    fn of_tick(tick: &Tick) -> Self {
        Self { tenant: tick.tenant(), key: tick.key.clone(), timer_id: tick.timer().map(|it| it.id) }
    }

    fn in_catalog(catalog: &Catalog, tenant: TenantId, key: &str) -> Option<Self> {
        let timer = catalog.accounts.get(&tenant)?.resources.get(key)?.timer();
        Some(Self { tenant, key: key.into(), timer_id: timer.map(|it| it.id) })
    }
}

impl Note {
    /// With what another dispatcher has noted.
    fn merge(self, other: Self) -> Self {
        let last_run_unix_ms = self.last_run_unix_ms.max(other.last_run_unix_ms);
        let failing_since = [self.failing_since_unix_ms, other.failing_since_unix_ms].into_iter();
        Self {
            last_run_unix_ms,
            last_error: self.last_error.max(other.last_error),
            failing_since_unix_ms: failing_since.filter(|since| *since > last_run_unix_ms).min().flatten(),
        }
    }
}

impl Entry {
    fn is_due(&self, trigger: &Trigger) -> bool {
        let (note, stored) = (&self.note, &self.stored);
        let has_flipped = note.failing_since_unix_ms.is_some() != stored.failing_since_unix_ms.is_some();
        let [cause, stored_cause] = [note, stored].map(|it| it.last_error.as_ref().map(|(_, cause)| cause));
        let interval = match has_flipped || cause != stored_cause {
            true if trigger.timer_id.is_some() || stored_cause.is_none() => Duration::ZERO,
            true => NOTE_STATE_INTERVAL,
            false => NOTE_TIME_INTERVAL,
        };
        note != stored && self.stored_at.is_none_or(|at| at.elapsed() >= interval)
    }
}
