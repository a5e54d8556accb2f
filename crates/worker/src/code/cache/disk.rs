//! Keeping all code that is on the disk within twice the cache: what is cached, what is recalled or being removed, and
//! zips that are being fetched.
//!
//! A run can keep its code for 15 minutes, and a tenant can start one in any code that it has. So each tenant is held to a
//! part of what the others leave (a dynamic threshold), and however many take all that they may, room is left for the next.

use std::time::Duration;

use fairness::DynamicThreshold;
use model::TenantId;
use tokio::time::{Instant, sleep};

use super::room::NoRoom;
use super::{Cache, Name, Recalled, Source};

/// And never more than the cache, so that one tenant's runs leave room for all others' shares.
const TENANT_PART: DynamicThreshold = DynamicThreshold::ratio(3, 2);
/// The idle sandboxes of recalled code should be gone by then, even on a busy worker.
const LEAVES_WITHIN: Duration = Duration::from_secs(3);
/// Very many files take a slow disk many seconds to remove or to unpack. One that takes this long has probably hung.
pub(super) const MAX_WAIT_FOR_FILES: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Bytes on the disk, as one tenant sees them.
struct Usage {
    own: u64,
    others: u64,
}

impl Usage {
    fn part(&mut self, is_own: bool) -> &mut u64 {
        if is_own { &mut self.own } else { &mut self.others }
    }

    fn fits(&self, limit_bytes: u64) -> bool {
        self.own <= limit_bytes
            && TENANT_PART.allows(self.own, self.own + self.others, limit_bytes.saturating_mul(2))
    }
}

impl Recalled {
    fn is_on_disk(&self) -> bool {
        self.files.strong_count() > 0
    }

    fn is_leaving(&self) -> bool {
        self.is_on_disk()
            && match self.runs.strong_count() {
                0 => self.since.elapsed() < MAX_WAIT_FOR_FILES,
                1 => self.since.elapsed() < LEAVES_WITHIN,
                _ => false,
            }
    }
}

impl<S: Source> Cache<S> {
    /// Lets a loading entry write `bytes` in all. If evicting would make room for that, it evicts, and says to wait.
    pub(super) fn reserve_disk(&self, name: Name, bytes: u64) -> Result<(), NoRoom> {
        let Err(mut usage) = self.take_disk(name, bytes) else { return Ok(()) };
        // What is leaving already does not lessen the evictions, because other loads may be waiting for that room.
        let mut victims = Vec::new();
        for victim in self.candidates_for_disk(name.tenant) {
            if usage.fits(self.limit_bytes) {
                break;
            }
            *usage.part(victim.tenant == name.tenant) -= self.entries.borrow()[&victim].disk_bytes;
            victims.push(victim);
        }
        for leaving in self.recalled.borrow().iter().filter(|recalled| recalled.is_leaving()) {
            *usage.part(leaving.tenant == name.tenant) -= leaving.bytes;
        }
        if !usage.fits(self.limit_bytes) {
            return Err(NoRoom::Disk);
        }
        victims.into_iter().for_each(|victim| self.forget(victim));
        Err(NoRoom::Yet { bytes })
    }

    /// Returns true when it has reserved `bytes`, or false when all that was leaving has gone or has turned out to stay.
    pub(super) async fn wait_for_disk(&self, name: Name, bytes: u64) -> bool {
        let began = Instant::now();
        let is_awaited = |recalled: &Recalled| recalled.since <= began && recalled.is_leaving();
        loop {
            let is_reserved = self.take_disk(name, bytes).is_ok();
            if is_reserved || !self.recalled.borrow().iter().any(is_awaited) {
                return is_reserved;
            }
            self.needs_disk.notify_waiters();
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns while a load is waiting for the idle sandboxes of recalled code to be destroyed.
    pub async fn until_disk_is_needed(&self) {
        self.needs_disk.notified().await;
    }

    /// In the order of eviction. Running code would free nothing, and a tenant beyond its share takes only from larger ones.
    fn candidates_for_disk(&self, requester: TenantId) -> Vec<Name> {
        let holdings = self.holdings();
        let (own, share) = (holdings[&requester].on_disk, self.guaranteed_share(&holdings));
        let may_take_from = |tenant| tenant == requester || own < holdings[&tenant].on_disk.max(share);
        let mut candidates = self.candidates(requester, &holdings);
        candidates.retain(|name| may_take_from(name.tenant) && !self.entries.borrow()[name].is_running());
        candidates
    }

    /// Reserves room that is free now. The error is what there would be if `name` had `bytes`.
    fn take_disk(&self, name: Name, bytes: u64) -> Result<(), Usage> {
        self.recalled.borrow_mut().retain(Recalled::is_on_disk);
        let more = bytes.saturating_sub(self.entries.borrow()[&name].disk_bytes);
        let mut usage = Usage { own: more, others: 0 };
        for (tenant, holding) in self.holdings() {
            *usage.part(tenant == name.tenant) += holding.on_disk;
        }
        if more > 0 && !usage.fits(self.limit_bytes) {
            return Err(usage);
        }
        self.change(name, |entry| entry.disk_bytes += more);
        Ok(())
    }
}
