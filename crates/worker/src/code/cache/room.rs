//! Whose code makes way when the cache is full.

use std::collections::HashMap;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use model::TenantId;
use tokio::time::Instant;

use super::{Cache, Name, Source, State, remove_later};

impl<S: Source> Cache<S> {
    /// Charges an entry for its size, and evicts what has gone unused for longest until all fits.
    /// If that is not enough, it recalls code that is in use.
    pub(super) fn reserve(&self, name: Name, bytes: u64) -> Result<()> {
        self.change(name, |entry| {
            self.used_bytes.set(self.used_bytes.get() - entry.bytes + bytes);
            entry.bytes = bytes;
        });
        self.leaving.borrow_mut().retain(|(unpacked, _)| unpacked.strong_count() > 0);
        while self.exceeds_share(name.tenant, bytes) {
            let oldest = self.oldest_unused(|tenant| tenant == name.tenant);
            self.forget(oldest.context("this tenant's code in use fills its share; raise code_cache_mb")?);
        }
        while self.used_bytes.get() > self.limit_bytes
            && let Some(evicted) = self.oldest_unused(|_| true).or_else(|| self.least_deserving(name.tenant))
        {
            self.forget(evicted);
        }
        metrics::gauge!("lanternfish_code_cache_bytes").set(self.used_bytes.get() as f64);
        ensure!(
            self.used_bytes.get() <= self.limit_bytes,
            "code in use fills the cache; raise code_cache_mb"
        );
        Ok(())
    }

    /// Idle sandboxes keep their code in place. So that one tenant's can't shut everyone else out, it may add
    /// more only while it has less than half of the room that others are not using, or than an equal share.
    fn exceeds_share(&self, tenant: TenantId, adding: u64) -> bool {
        if self.used_bytes.get() <= self.limit_bytes / 2 {
            return false;
        }
        let entries = self.entries.borrow();
        let own: u64 =
            entries.iter().filter(|(name, _)| name.tenant == tenant).map(|(_, entry)| entry.bytes).sum();
        let mut others = self.holdings();
        others.remove(&tenant);
        let left = self.limit_bytes.saturating_sub(others.values().sum());
        // Among the others, this tenant, and one that is yet to come.
        let equal_share = self.limit_bytes / (others.len() as u64 + 2);
        own - adding > equal_share.max(left / 2)
    }

    /// The code in use that should make way: of a tenant that has more than the one who asks, the more it has
    /// and the longer since the code ran. So a hoard goes first, and a sale's code, which always runs, last.
    fn least_deserving(&self, asker: TenantId) -> Option<Name> {
        if self.leaving.borrow().iter().map(|(_, bytes)| bytes).sum::<u64>() > self.limit_bytes / 10 {
            return None;
        }
        let (entries, now) = (self.entries.borrow(), Instant::now());
        let held = self.holdings();
        let scores = entries.iter().filter_map(|(name, entry)| {
            let State::Ready(unpacked) = &entry.state else { return None };
            let bytes = *held.get(&name.tenant).filter(|bytes| **bytes > held[&asker])?;
            Some((u128::from(bytes) * (now - unpacked.last_run.get()).as_micros(), name))
        });
        scores.max().map(|(_, name)| *name)
    }

    fn oldest_unused(&self, among: impl Fn(TenantId) -> bool) -> Option<Name> {
        let entries = self.entries.borrow();
        let unused = entries.iter().filter(|(name, entry)| among(name.tenant) && !entry.is_in_use());
        unused.min_by_key(|(_, entry)| entry.last_used).map(|(name, _)| *name)
    }

    pub(super) fn forget(&self, name: Name) {
        let Some(entry) = self.entries.borrow_mut().remove(&name) else { return };
        self.used_bytes.set(self.used_bytes.get() - entry.bytes);
        remove_later(name.zip_in(&self.root));
        if let State::Ready(unpacked) = entry.state
            && Rc::strong_count(&unpacked) > 1
        {
            unpacked.is_recalled.set(true);
            self.leaving.borrow_mut().push((Rc::downgrade(&unpacked), entry.bytes));
        }
    }

    /// The bytes that each tenant has in use.
    fn holdings(&self) -> HashMap<TenantId, u64> {
        let mut held = HashMap::new();
        for (name, entry) in self.entries.borrow().iter().filter(|(_, entry)| entry.is_in_use()) {
            *held.entry(name.tenant).or_default() += entry.bytes;
        }
        held
    }
}
