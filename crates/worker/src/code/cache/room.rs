//! Sharing the cache's disk among tenants, by the one [`budget`] policy.
//!
//! Evicting code that sandboxes still have *recalls* it: the next sweep destroys the idle ones, and the files stay until
//! the last run has ended. [`super::disk`] bounds that. Code that is loading can't be evicted, so it is bounded here.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use lease::Time;
use lease::budget::{self, Candidate, Reclaimable, Shares};
use model::TenantId;
use tokio::time::Instant;

use super::{Cache, Entry, Name, Recalled, Source, State, remove_later};

/// The kernel's inode and name for an unpacked file. They are charged to the worker's cgroup, and a tenant can pin them.
const MEMORY_PER_FILE: u64 = 1400;
/// A cache that is full of empty files stands for this part of the worker's memory.
const MEMORY_DIVISOR: u64 = 16;

#[derive(Debug, thiserror::Error)]
pub enum NoRoom {
    #[error("the cache has no room for more of this tenant's code; raise code_cache_mb")]
    Cache,
    #[error("runs keep so much code on the disk that this tenant may have no more; raise code_cache_mb")]
    Disk,
    #[error(
        "the worker has too few inodes or too little memory for {0} more of this tenant's files; give it more, or use fewer files"
    )]
    Inodes(u64),
    #[error("evicted code has yet to leave the disk")]
    Yet { bytes: u64 },
    #[error("the tenant's other code has yet to be unpacked")]
    Behind(Name),
}

/// One tenant's bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    /// With what is loading.
    cached: u64,
    loading: u64,
    /// With what is recalled, and zips that are being fetched.
    pub on_disk: u64,
}

impl<S: Source> Cache<S> {
    /// Whether half of it is code that is loading, or that can't be evicted without costing a sandbox or a template.
    pub fn is_half_held(&self) -> bool {
        let entries = self.entries.borrow();
        let held = entries.values().filter(|it| it.has_sandboxes() || matches!(it.state, State::Loading(_)));
        self.used_bytes.get() > self.limit_bytes / 2
            && held.map(|it| it.bytes).sum::<u64>() > self.limit_bytes / 2
    }

    /// What a zip and its files count for: their bytes, or their part of the disk's inodes if that is more. A full cache
    /// stands for half of the inodes, since recalled code may take as many again.
    pub(super) fn charge(&self, bytes: u64, inodes: u64) -> u64 {
        let per_inode = self.limit_bytes.saturating_mul(2).checked_div(self.disk_inodes).unwrap_or(0);
        bytes.max(inodes.saturating_mul(per_inode))
    }

    /// Any function fits with its layers, however small the worker.
    fn charge_for_memory(&self, files: u64) -> u64 {
        let per_file = self.limit_bytes / (self.memory_bytes / MEMORY_DIVISOR / MEMORY_PER_FILE).max(1);
        files.saturating_mul(per_file).min(self.limit_bytes / 5 * 2)
    }

    /// Charges a loading entry for its size, and evicts others until it fits. A refusal for good evicts nothing.
    pub(super) fn reserve(&self, name: Name, bytes: u64, inodes: u64) -> Result<(), NoRoom> {
        let (for_disk, for_memory) = (self.charge(bytes, inodes), self.charge_for_memory(inodes));
        // Many files take seconds to remove, and a tenant's next load should seldom wait for that.
        let (charge, on_disk) = (for_disk.max(for_memory), for_disk.max(for_memory / 2));
        self.change(name, |entry| entry.charge_for_files = self.charge(0, inodes).max(for_memory));
        self.reserve_bytes(name, charge, on_disk).map_err(|refusal| match refusal {
            // A larger cache would not help, since the charge grows with it.
            NoRoom::Cache | NoRoom::Disk if charge > bytes => {
                self.admitted_load_of(name.tenant).map_or(NoRoom::Inodes(inodes), NoRoom::Behind)
            }
            refusal => refusal,
        })
    }

    /// One that has its room, and so waits for no other. Once it has ended, its code can be evicted.
    fn admitted_load_of(&self, tenant: TenantId) -> Option<Name> {
        let is_admitted = |entry: &Entry| entry.bytes > 0 && matches!(entry.state, State::Loading(_));
        self.entries
            .borrow()
            .iter()
            .find(|(name, it)| name.tenant == tenant && is_admitted(it))
            .map(|it| *it.0)
    }

    pub(super) async fn wait_for_load(&self, name: Name) {
        let load = match self.entries.borrow().get(&name) {
            Some(Entry { state: State::Loading(load), .. }) => load.clone(),
            _ => return,
        };
        _ = load.await;
    }

    fn reserve_bytes(&self, name: Name, bytes: u64, on_disk: u64) -> Result<(), NoRoom> {
        self.resize(name, 0);
        let holdings = self.holdings();
        let (own, fair_share) = (holdings[&name.tenant], self.guaranteed_share(&holdings));

        let loading: u64 = holdings.values().map(|holding| holding.loading).sum();
        let available = self.limit_bytes.saturating_sub(loading + bytes);
        // Whatever others are loading, a tenant may load up to its share, or one larger zip while it holds less than that.
        let is_guaranteed = own.loading + bytes <= fair_share || own.loading == 0 && own.cached < fair_share;
        if !is_guaranteed && !budget::leaves_headroom(own.loading + bytes, available) {
            return Err(NoRoom::Cache);
        }
        // What others are loading beyond their shares can't be evicted yet, and an image may take minutes. So the cache
        // is overdrawn by that much, within the disk's bound, and the first load after theirs evicts the excess.
        let others = holdings.iter().filter(|(tenant, _)| **tenant != name.tenant);
        let borrowed: u64 = others.map(|(_, holding)| holding.loading.saturating_sub(fair_share)).sum();
        let shortfall = (self.used_bytes.get() + bytes - borrowed).saturating_sub(self.limit_bytes);
        let victims = self.victims(shortfall, name.tenant, &holdings).ok_or(NoRoom::Cache)?;
        self.reserve_disk(name, on_disk)?;
        victims.into_iter().for_each(|victim| self.forget(victim));
        self.resize(name, bytes);
        metrics::gauge!("lanternfish_code_cache_bytes").set(self.used_bytes.get() as f64);
        Ok(())
    }

    /// The max-min fair share, which tenants with little code hardly lower, and never less than an equal part.
    pub(super) fn guaranteed_share(&self, holdings: &HashMap<TenantId, Holding>) -> u64 {
        let on_disk = holdings.values().map(|holding| holding.on_disk);
        Shares::new(on_disk, self.limit_bytes).fair.max(self.limit_bytes / holdings.len() as u64)
    }

    /// `None` if all that may be evicted for `requester` is too little.
    fn victims(
        &self,
        mut shortfall: u64,
        requester: TenantId,
        holdings: &HashMap<TenantId, Holding>,
    ) -> Option<Vec<Name>> {
        let mut victims = Vec::new();
        let mut candidates = LazyCell::new(|| self.candidates(requester, holdings).into_iter());
        while shortfall > 0 {
            let victim = candidates.next()?;
            shortfall = shortfall.saturating_sub(self.entries.borrow()[&victim].bytes);
            victims.push(victim);
        }
        Some(victims)
    }

    /// All that may be evicted for `requester`, in the order in which it goes.
    pub(super) fn candidates(&self, requester: TenantId, holdings: &HashMap<TenantId, Holding>) -> Vec<Name> {
        let time = |instant: Instant| Time::from(instant - self.opened);
        let (now, requester_holds) = (time(Instant::now()), holdings[&requester].cached);
        let shares = Shares::new(holdings.values().map(|holding| holding.cached), self.limit_bytes);
        let entries = self.entries.borrow();
        let provisioned = self.provisioned.borrow();
        let loaded = entries.iter().filter(|(_, entry)| !matches!(entry.state, State::Loading(_)));
        let candidate = |(&id, entry): (&Name, &Entry)| {
            let item = Reclaimable {
                size: entry.bytes,
                tenant_holds: entry.bytes,
                idle_since: time(entry.idle_since()),
                is_provisioned: entry.has_sandboxes() && provisioned.contains(&id),
                // A template has the code as a sandbox does, and is lost with it.
                is_standby: entry.has_sandboxes(),
            };
            Candidate { id, tenant: id.tenant, item }
        };
        let mut candidates: Vec<_> = loaded.map(candidate).collect();
        budget::line_up(&mut candidates, |tenant| holdings[&tenant].cached);
        let ranked = candidates.into_iter().filter_map(|Candidate { id, tenant, item }| {
            // As with seats, what a tenant holds never keeps it from evicting its own.
            let is_own = tenant == requester && !item.is_provisioned;
            let rank = budget::rank(item, if is_own { 0 } else { requester_holds }, shares, now)?;
            // Within a class, code that no sandbox has goes first, because evicting it costs no cold start.
            Some((rank.class, entries[&id].has_sandboxes(), rank, id))
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., name)| name).collect()
    }

    /// For a disk that is full before the cache is. It costs no sandbox.
    pub(super) fn forget_unused(&self) {
        let is_unused = |entry: &Entry| !entry.has_sandboxes() && !matches!(entry.state, State::Loading(_));
        let unused: Vec<_> =
            self.entries.borrow().iter().filter(|(_, it)| is_unused(it)).map(|(&name, _)| name).collect();
        unused.into_iter().for_each(|name| self.forget(name));
    }

    pub(super) fn forget(&self, name: Name) {
        let Some(entry) = self.entries.borrow_mut().remove(&name) else { return };
        self.used_bytes.set(self.used_bytes.get() - entry.bytes);
        let mut runs = Weak::new();
        if let State::Ready(unpacked) = &entry.state {
            unpacked.is_recalled.set(true);
            runs = Rc::downgrade(&unpacked.runs);
        }
        self.recalled.borrow_mut().push(Recalled {
            tenant: name.tenant,
            bytes: entry.disk_bytes,
            since: Instant::now(),
            files: Arc::downgrade(&entry.files),
            runs,
        });
        remove_later(name.zip_in(&self.root), entry.files);
    }

    fn resize(&self, name: Name, bytes: u64) {
        self.change(name, |entry| {
            self.used_bytes.set(self.used_bytes.get() - entry.bytes + bytes);
            entry.bytes = bytes;
        });
    }

    pub(super) fn holdings(&self) -> HashMap<TenantId, Holding> {
        let mut holdings = HashMap::<_, Holding>::new();
        for (name, entry) in self.entries.borrow().iter() {
            let holding = holdings.entry(name.tenant).or_default();
            holding.cached += entry.bytes;
            holding.on_disk += entry.disk_bytes;
            if let State::Loading(_) = entry.state {
                holding.loading += entry.bytes;
            }
        }
        for recalled in self.recalled.borrow().iter() {
            holdings.entry(recalled.tenant).or_default().on_disk += recalled.bytes;
        }
        holdings
    }
}
