//! The third stage: whether a request that has been read may run.
//!
//! In order: its [memory](super::memory) is charged as its body arrives, its tenant's quota of
//! [busy connections](super::busy) is checked, and an HTTP/1.1 invoke waits for its turn. Management calls then wait
//! for one of [the proxy's connections](crate::proxy).

use std::rc::Rc;
use std::time::Duration;

use http::{StatusCode, Version};
use model::ApiError;
use tokio::time::timeout;

use super::connections::{Connection, Running};
use super::memory::{Charge, Standing};
use super::tuning::HTTP1_REQUEST_COST;
use super::{Holder, count_shed};

impl Connection {
    /// Charges a request to the tenant that it has proved to be for, unless that tenant is over a quota.
    pub fn admit_request(&self, holder: Holder, charge: &mut Charge) -> Result<Running<'_>, ApiError> {
        if charge.hand_to(holder) > Standing::Fair {
            return Err(over_budget());
        }
        if !self.has_room_for(holder) {
            count_shed("busy_connection");
            return Err(ApiError::throttled(
                "Rate Exceeded: too many of your connections to this endpoint await answers; retry later or use HTTP/2.",
            ));
        }
        Ok(self.run_for(holder))
    }

    /// Returns when the thread has time for a synchronous invoke. One that came by HTTP/2 has had its turn.
    pub async fn admit_invoke(&self, holder: Holder, function_timeout: Duration) -> Result<(), ApiError> {
        let max_delay = self.reads.note_timeout(function_timeout);
        if self.try_turn() {
            return Ok(());
        }
        let turn = self.reads.limits.scheduler.turn(Some(holder), HTTP1_REQUEST_COST);
        // Boxed, so as not to enlarge the future of every invoke.
        Box::pin(timeout(max_delay, turn)).await.map_err(|_| {
            // Otherwise the thread would spend its time on reading requests only to refuse them.
            self.reads.hold_back();
            count_shed("overload");
            ApiError::unavailable("This endpoint has more of your requests than it can serve; retry later.")
        })
    }

    /// False only for an HTTP/1.1 request that has had no turn, and can't have one now.
    fn try_turn(&self) -> bool {
        self.is_http2.get()
            || self.reads.has_turn.replace(true)
            || self.reads.limits.scheduler.try_turn(HTTP1_REQUEST_COST)
    }
}

/// Counts a request when it is dropped. One that its client cancels is as wasteful as one that is malformed.
pub struct RequestGuard {
    connection: Rc<Connection>,
    was_bad: bool,
}

impl RequestGuard {
    pub fn new(connection: Rc<Connection>, version: Version) -> Self {
        connection.is_http2.set(version == Version::HTTP_2);
        Self { connection, was_bad: true }
    }

    /// Neither our own errors nor a tenant's limits make a request bad.
    pub fn answered(mut self, status: StatusCode) {
        self.was_bad = status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS;
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let reads = &self.connection.reads;
        // A request that was not a synchronous invoke pays afterwards.
        if !self.connection.try_turn() {
            reads.hold_back();
        }
        reads.has_turn.set(false);
        reads.note_request(self.was_bad);
    }
}

pub fn over_budget() -> ApiError {
    count_shed("request");
    ApiError::throttled("Rate Exceeded: too many of your bytes are in flight at this endpoint; retry later.")
}
