//! An owner that is asked for more leases than it can grant. Nothing here matters to safety: to the protocol, a
//! queued acquire is a message that is late.
//!
//! The owner keeps reading its links, and puts the acquires that it has no time for in a fair queue, so only the
//! tenants that ask for more than an equal share wait. When that backlog is more than a burst, it sheds those that
//! have waited. Callers then throttle the tenants that were shed, since even refusing an acquire costs the owner time.

use model::{FairQueue, InvokeError, PartitionId, TenantId};

use crate::message::{Acquire, Denial, Response};
use crate::table::Table;
use crate::tuning::{
    ACQUIRES_PER_EXTRA_TOKEN, MAX_ACQUIRE_BACKLOG, MAX_ACQUIRE_DELAY, OVERLOAD_MEMORY, THROTTLE_TIME,
};
use crate::{CallerId, Time};

/// Its times are those of the node's awake clock, so that a pause is not taken for an overload.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct AcquireQueue {
    /// An entry is emptied when its caller's link breaks.
    queue: FairQueue<TenantId, Option<QueuedAcquire>>,
    /// When the queue was last empty, and how many it has served since.
    since: Time,
    served: u64,
    overloaded_until: Time,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct QueuedAcquire {
    pub caller: CallerId,
    pub partition: PartitionId,
    pub acquire: Acquire,
    pub queued_at: Time,
}

pub(crate) enum Next {
    Serve(QueuedAcquire),
    Shed(QueuedAcquire),
}

impl AcquireQueue {
    /// Since when acquires have been waiting, if any are.
    pub fn waiting_since(&self) -> Option<Time> {
        (!self.queue.is_empty()).then_some(self.since)
    }

    pub fn push(&mut self, queued: QueuedAcquire) {
        if self.queue.is_empty() {
            self.since = queued.queued_at;
            self.served = 0;
        }
        self.queue.push(queued.acquire.target.tenant, 1, Some(queued));
    }

    pub fn pop(&mut self, now: Time) -> Option<Next> {
        let queued = std::iter::from_fn(|| self.queue.pop()).flatten().next()?;
        let waited = now - queued.queued_at;
        if waited > MAX_ACQUIRE_DELAY
            && (now < self.overloaded_until || waited > MAX_ACQUIRE_BACKLOG || self.is_beyond_a_burst(now))
        {
            self.overloaded_until = now + OVERLOAD_MEMORY;
            return Some(Next::Shed(queued));
        }
        self.served += 1;
        Some(Next::Serve(queued))
    }

    /// A lease for one of its acquires would take a slot and reach nobody.
    pub fn forget(&mut self, caller: CallerId) {
        for entry in self.queue.iter_mut() {
            entry.take_if(|queued| queued.caller == caller);
        }
    }

    /// Whether the queue would take too long to serve, at the rate that it has had so far.
    fn is_beyond_a_burst(&self, now: Time) -> bool {
        (now - self.since).as_micros() * self.queue.len() as u128
            > MAX_ACQUIRE_BACKLOG.as_micros() * u128::from(self.served)
    }
}

/// A caller's adaptive throttle (Google's SRE book, "Handling Overload"). For a while after an owner has shed one of
/// a tenant's acquires, the caller sends only a few more of them than the owner serves, and refuses the rest itself.
#[derive(Clone, Debug, Default, Hash)]
pub struct Throttle {
    tenants: Table<TenantId, Tokens>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Tokens {
    /// An acquire takes [`ACQUIRES_PER_EXTRA_TOKEN`] of these, and one that is served earns one more than that.
    parts: u32,
    until: Time,
}

impl Throttle {
    pub const DENIAL: Denial = Denial::Because(InvokeError::Overloaded);

    /// Whether to send an acquire. The clock is read only for a tenant that has been shed.
    pub fn admits(&mut self, tenant: TenantId, now: impl FnOnce() -> Time) -> bool {
        let Some(tokens) = self.tenants.get_mut(&tenant) else { return true };
        if now() >= tokens.until {
            self.tenants.remove(&tenant);
            return true;
        }
        let left = tokens.parts.checked_sub(ACQUIRES_PER_EXTRA_TOKEN);
        tokens.parts = left.unwrap_or(tokens.parts);
        left.is_some()
    }

    pub fn note_response(&mut self, tenant: TenantId, response: &Response, now: impl FnOnce() -> Time) {
        if matches!(response, Response::Denied(_, Self::DENIAL)) {
            self.tenants.entry(tenant).or_default().until = now() + THROTTLE_TIME;
        } else if let Some(tokens) = self.tenants.get_mut(&tenant) {
            tokens.parts = tokens.parts.saturating_add(ACQUIRES_PER_EXTRA_TOKEN + 1);
        }
    }
}
