//! An owner that is asked for more leases than it can grant. Nothing here matters to safety: to the protocol, a
//! queued acquire is a message that is late.
//!
//! Reading and refusing an acquire costs an owner a third as much as granting it, so the excess must not reach it.
//! Each caller has a [window](AcquireWindow) of unanswered acquires, and the rest wait at the caller. Both there
//! and [at the owner](AcquireQueue) the queue is fair, so only tenants that ask for more than an equal share wait,
//! and only they are refused.

use std::time::Duration;

use model::{FairQueue, PartitionId, TenantId};

use crate::message::{Acquire, Ticket};
use crate::tuning::{MAX_ACQUIRE_DELAY, MIN_RATE_SAMPLE};
use crate::{CallerId, Time};

/// One caller's flow control towards one partition's owner. It reads the clock only when the window is full.
#[derive(Clone, Debug, Hash)]
pub struct AcquireWindow {
    slots: usize,
    taken: usize,
    waiting: FairQueue<TenantId, Ticket>,
    /// Since when the owner has been responding while acquires wait here, and to how many.
    progress: Option<(Time, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Admission {
    /// The acquire has a slot, which must be [released](AcquireWindow::release).
    Send,
    /// A later `release` will give it one.
    Wait,
    Refuse,
}

impl AcquireWindow {
    pub fn new(slots: usize) -> Self {
        Self { slots, taken: 0, waiting: FairQueue::default(), progress: None }
    }

    /// An acquire is refused if the queue is too long for the time that it has left, and its tenant has at least an
    /// equal share of the queue. A queue that is not moving, as during a takeover, refuses nothing: it is bounded by
    /// the callers' memory for invokes.
    pub fn admit(
        &mut self,
        tenant: TenantId,
        ticket: Ticket,
        time_left: Duration,
        now: impl FnOnce() -> Time,
    ) -> Admission {
        // A quiet tenant may overdraw the window by an eighth, so that it need not wait for a flood's next response.
        let is_quiet = || !self.waiting.is_empty() && self.waiting.backlog(tenant) == 0;
        if self.taken < self.slots || self.taken < self.slots + self.slots / 8 && is_quiet() {
            self.taken += 1;
            return Admission::Send;
        }
        let now = now();
        if let Some((since, served)) = self.progress
            && now - since >= MIN_RATE_SAMPLE
        {
            let max_delay = MAX_ACQUIRE_DELAY.min(time_left / 3);
            let max_len = (f64::from(served) * max_delay.div_duration_f64(now - since)) as usize;
            if self.waiting.len() > max_len && self.waiting.backlog(tenant) > max_len / self.waiting.keys() {
                return Admission::Refuse;
            }
        }
        self.waiting.push(tenant, 1, ticket);
        Admission::Wait
    }

    /// Frees a slot, or passes it on to the acquire that is returned.
    pub fn release(&mut self, is_wanted: impl Fn(Ticket) -> bool) -> Option<Ticket> {
        if self.taken > self.slots {
            self.taken -= 1;
            return None;
        }
        let next = std::iter::from_fn(|| self.waiting.pop()).find(|&ticket| is_wanted(ticket));
        if next.is_none() {
            self.taken -= 1;
            self.progress = None;
        }
        next
    }

    /// The owner has responded to an acquire that had a slot.
    pub fn count_response(&mut self, now: impl FnOnce() -> Time) {
        if self.waiting.is_empty() {
            return;
        }
        let now = now();
        let (since, served) = self.progress.get_or_insert((now, 0));
        *served += 1;
        // The older half of the sample is forgotten, so that the rate follows the owner's.
        if now - *since > 2 * MAX_ACQUIRE_DELAY {
            *since = *since + (now - *since) / 2;
            *served /= 2;
        }
    }

    /// The rate so far says nothing about a new owner.
    pub fn owner_changed(&mut self) {
        self.progress = None;
    }
}

/// The acquires that an owner has read and has had no time for. Callers' windows bound it. Its times are those of
/// the node's awake clock, so that a pause is not taken for an overload.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct AcquireQueue {
    /// A tenant's acquires stay in order, whichever callers they come from. Otherwise a later one could take the last
    /// slot of a limit, and an earlier one get a false 429. An entry is emptied when its caller's link breaks.
    queue: FairQueue<TenantId, Option<Box<QueuedAcquire>>>,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct QueuedAcquire {
    pub caller: CallerId,
    pub partition: PartitionId,
    pub acquire: Acquire,
    pub queued_at: Time,
}

impl AcquireQueue {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, queued: QueuedAcquire) {
        self.queue.push(queued.acquire.target.tenant, 1, Some(Box::new(queued)));
    }

    pub fn pop(&mut self) -> Option<QueuedAcquire> {
        std::iter::from_fn(|| self.queue.pop()).find_map(|entry| Some(*entry?))
    }

    /// A lease for one of its acquires would take a slot and reach nobody.
    pub fn forget(&mut self, caller: CallerId) {
        for entry in self.queue.iter_mut() {
            entry.take_if(|queued| queued.caller == caller);
        }
    }
}
