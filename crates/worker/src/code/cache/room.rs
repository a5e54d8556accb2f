//! Sharing the cache's disk among tenants, by the one [`budget`] policy.
//!
//! Evicting code that sandboxes still have *recalls* it: the next sweep destroys the idle ones, and the files stay until
//! the last run has ended. Recalled code and code that is loading can't be evicted, so they are what a tenant has committed.

use std::collections::HashMap;
use std::rc::Rc;

use lease::Time;
use lease::budget::{self, Candidate, Reclaimable, Shares};
use model::TenantId;
use tokio::time::Instant;

use super::{Cache, Entry, Name, Recalled, Source, State, remove_later};

#[derive(Debug, thiserror::Error)]
#[error("the cache has no room for more of this tenant's code; raise code_cache_mb")]
pub struct NoRoom;

/// One tenant's bytes.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// With what is loading.
    cached: u64,
    loading: u64,
    recalled: u64,
}

impl Holding {
    fn committed(&self) -> u64 {
        self.loading + self.recalled
    }
}

impl<S: Source> Cache<S> {
    /// What a zip and its files count for: their bytes, or their part of the disk's inodes if that is more. A full cache
    /// stands for half of the inodes, since recalled code may take as many again.
    pub(super) fn charge(&self, bytes: u64, inodes: u64) -> u64 {
        let per_inode = self.limit_bytes.saturating_mul(2).checked_div(self.disk_inodes).unwrap_or(0);
        bytes.max(inodes.saturating_mul(per_inode))
    }

    /// Charges a loading entry for its size, and evicts others until it fits. A refusal evicts nothing.
    pub(super) fn reserve(&self, name: Name, bytes: u64) -> Result<(), NoRoom> {
        self.resize(name, 0);
        self.recalled.borrow_mut().retain(|recalled| recalled.code.strong_count() > 0);
        let holdings = self.holdings();
        let (own, fair_share) = (holdings[&name.tenant], self.guaranteed_share(&holdings));

        let committed: u64 = holdings.values().map(Holding::committed).sum();
        let available = self.limit_bytes.saturating_sub(committed + bytes);
        // Whatever others have committed, a tenant may commit up to its share, or one larger zip while it holds less than that.
        let is_guaranteed =
            own.committed() + bytes <= fair_share || own.committed() == 0 && own.cached < fair_share;
        if !is_guaranteed && !budget::leaves_headroom(own.committed() + bytes, available) {
            return Err(NoRoom);
        }
        let shortfall = (self.used_bytes.get() + bytes).saturating_sub(self.limit_bytes);
        if shortfall > 0 {
            let victims = self.victims(shortfall, name.tenant, holdings).ok_or(NoRoom)?;
            victims.into_iter().for_each(|victim| self.forget(victim));
        }
        self.resize(name, bytes);
        metrics::gauge!("lanternfish_code_cache_bytes").set(self.used_bytes.get() as f64);
        Ok(())
    }

    /// The max-min fair share, which tenants with little code hardly lower, and never less than an equal part.
    fn guaranteed_share(&self, holdings: &HashMap<TenantId, Holding>) -> u64 {
        let on_disk = holdings.values().map(|holding| holding.cached + holding.recalled);
        Shares::new(on_disk, self.limit_bytes).fair.max(self.limit_bytes / holdings.len() as u64)
    }

    /// `None` if all that may be evicted for `requester` is too little.
    fn victims(
        &self,
        mut shortfall: u64,
        requester: TenantId,
        holdings: HashMap<TenantId, Holding>,
    ) -> Option<Vec<Name>> {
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
            Some((rank.class, entries[&id].has_sandboxes(), rank, id, item.size))
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_unstable();
        let mut victims = Vec::new();
        for (.., name, size) in ranked {
            victims.push(name);
            shortfall = shortfall.saturating_sub(size);
            if shortfall == 0 {
                return Some(victims);
            }
        }
        None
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
        remove_later(name.zip_in(&self.root));
        if let State::Ready(unpacked) = &entry.state
            && entry.has_sandboxes()
        {
            unpacked.is_recalled.set(true);
            let code = Rc::downgrade(unpacked);
            self.recalled.borrow_mut().push(Recalled { tenant: name.tenant, bytes: entry.bytes, code });
        }
    }

    fn resize(&self, name: Name, bytes: u64) {
        self.change(name, |entry| {
            self.used_bytes.set(self.used_bytes.get() - entry.bytes + bytes);
            entry.bytes = bytes;
        });
    }

    fn holdings(&self) -> HashMap<TenantId, Holding> {
        let mut holdings = HashMap::<_, Holding>::new();
        for (name, entry) in self.entries.borrow().iter() {
            let holding = holdings.entry(name.tenant).or_default();
            holding.cached += entry.bytes;
            if let State::Loading(_) = entry.state {
                holding.loading += entry.bytes;
            }
        }
        for recalled in self.recalled.borrow().iter() {
            holdings.entry(recalled.tenant).or_default().recalled += recalled.bytes;
        }
        holdings
    }
}
