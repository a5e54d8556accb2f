//! Large payloads, which follow their runs on a caller's link.

use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use lease::Time;
use lease::tuning::EXPIRED_PAYLOAD_LIFE;
use protocol::{Reply, Ticket};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use wire::Sender;

use crate::now;

/// A run gives up its slot if its caller is silent for this long in the middle of the payload.
const MAX_SILENCE: Duration = Duration::from_secs(3);
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Those of one link. Dropping it ends the waits for them.
#[derive(Default)]
pub struct FollowingPayloads {
    due: FxHashMap<Ticket, oneshot::Sender<Bytes>>,
    held: FxHashMap<Ticket, Weak<FollowingPayload>>,
}

pub struct FollowingPayload {
    bytes: Shared<oneshot::Receiver<Bytes>>,
    link: Sender<Reply>,
}

impl FollowingPayloads {
    pub fn expect(&mut self, ticket: Ticket, link: &Sender<Reply>) -> Rc<FollowingPayload> {
        let (sender, bytes) = oneshot::channel();
        self.due.insert(ticket, sender);
        self.list(ticket, Rc::new(FollowingPayload { bytes: bytes.shared(), link: link.clone() }))
    }

    /// Gives a run the payload of an earlier one, if something still holds that.
    pub fn reuse(&mut self, ticket: Ticket, earlier: Ticket) -> Option<Rc<FollowingPayload>> {
        let payload = self.held.remove(&earlier)?.upgrade()?;
        Some(self.list(ticket, payload))
    }

    /// That of a run which was refused is dropped.
    pub fn deliver(&mut self, ticket: Ticket, payload: Bytes) {
        if let Some(run) = self.due.remove(&ticket) {
            let _ = run.send(payload);
        }
    }

    fn list(&mut self, ticket: Ticket, payload: Rc<FollowingPayload>) -> Rc<FollowingPayload> {
        // Dead entries are swept only when the map would otherwise grow.
        if self.held.len() == self.held.capacity() {
            self.held.retain(|_, payload| payload.strong_count() > 0);
        }
        self.held.insert(ticket, Rc::downgrade(&payload));
        payload
    }
}

impl FollowingPayload {
    /// For an event that was too late to begin. Its payload may still be arriving, for longer than any one lease lasts.
    pub async fn keep_for_next_lease(self: Rc<Self>) {
        if self.receive(now() + MAX_TRANSFER_TIME).await.is_some() {
            sleep(EXPIRED_PAYLOAD_LIFE).await;
        }
    }

    /// `None` if it is not whole by the deadline, or if its link closes or falls silent.
    pub async fn receive(&self, deadline: Time) -> Option<Bytes> {
        loop {
            match timeout(POLL_INTERVAL.min(deadline - now()), self.bytes.clone()).await {
                Ok(bytes) => return bytes.ok(),
                Err(_) if now() >= deadline || self.link.silent_for() >= MAX_SILENCE => return None,
                Err(_) => {}
            }
        }
    }
}
