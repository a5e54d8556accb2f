//! The third stage: whether a request that has been read may run.
//!
//! In order: its [memory](super::memory) is charged as its body arrives, its tenant's quota of
//! [busy connections](super::busy) is checked, and an HTTP/1.1 invoke waits for its turn. Management calls then wait
//! for one of [the proxy's connections](crate::proxy).

use std::rc::Rc;
use std::time::Duration;

use futures::TryFutureExt;
use http::{StatusCode, Version};
use model::ApiError;
use tokio::time::{Instant, sleep_until, timeout};

use super::connections::{Connection, Running};
use super::memory::{Proof, Reservation};
use super::tuning::{HTTP1_REQUEST_COST, MAX_DEBT_DELAY, MAX_QUEUE_DELAY, REFUSAL_COST, REFUSAL_DELAY};
use super::{Holder, count_shed};

impl Connection {
    /// Charges a request to the tenant that has signed it, unless that tenant is over a quota.
    pub fn admit_signed(&self, signer: Holder, memory: &mut Reservation) -> Result<Running<'_>, ApiError> {
        if !memory.prove(Proof::Signed, signer) {
            return Err(over_budget());
        }
        self.allowance.last_signer.set(Some(signer));
        self.check_room_for(signer)?;
        Ok(self.run_for(signer))
    }

    /// The memory of a call to a public URL is its address's, or a stranger could use up the owner's by not reading.
    pub fn admit_public(&self, owner: Holder, memory: &mut Reservation) -> Result<Running<'_>, ApiError> {
        if !memory.prove(Proof::Public { owner }, memory.holder()) {
            return Err(over_budget());
        }
        self.check_room_for(owner)?;
        Ok(self.keep_open_for(owner))
    }

    fn check_room_for(&self, holder: Holder) -> Result<(), ApiError> {
        if !self.has_room_for(holder) {
            count_shed("busy_connection");
            return Err(ApiError::unavailable(
                "Too many of your connections to this endpoint await answers; retry later or use HTTP/2.",
            ));
        }
        Ok(())
    }

    /// Makes an HTTP/1.1 request wait if the one before it had no turn, or if its connection is rate-limited.
    pub async fn begin_request(&self) -> Result<(), ApiError> {
        if self.is_http2.get() {
            return Ok(());
        }
        let reads = &self.reads;
        reads.delay.set(Duration::ZERO);
        if self.owes_turn.replace(true) || reads.is_rate_limited() {
            let began = Instant::now();
            within(MAX_DEBT_DELAY, reads.turn(Some(reads.signer.get()), HTTP1_REQUEST_COST)).await?;
            reads.delay.set(began.elapsed());
        }
        Ok(())
    }

    /// Returns when the thread has time for a synchronous invoke. One that came by HTTP/2 has had its turn.
    pub async fn admit_invoke(
        &self,
        holder: Holder,
        function_timeout: Duration,
        arrived: Instant,
    ) -> Result<(), ApiError> {
        let max_delay = MAX_QUEUE_DELAY.min(function_timeout / 2);
        self.owes_turn.set(false);
        let scheduler = &self.reads.limits.scheduler;
        if self.is_http2.get() || scheduler.try_turn(HTTP1_REQUEST_COST) {
            return Ok(());
        }
        let time_left = max_delay.saturating_sub(self.reads.delay.get());
        let turn = within(time_left, scheduler.turn(Some(holder), HTTP1_REQUEST_COST)).await;
        if turn.is_err() {
            Box::pin(sleep_until(arrived + rand::random_range(REFUSAL_DELAY))).await;
            self.pace_refusal().await;
        }
        turn
    }

    /// A refusal brings an HTTP/1.1 connection's next request, which is read at once. So only as many leave in one iteration of the
    /// event loop as the next can read without delaying other tenants.
    pub async fn pace_refusal(&self) {
        if !self.is_http2.get() {
            self.owes_turn.set(false);
            Box::pin(self.reads.limits.refusals.turn(self.reads.signer.get(), REFUSAL_COST)).await;
        }
    }
}

/// Refuses a request whose turn does not come in time. It is boxed, so as not to enlarge the future of every invoke.
fn within(max_delay: Duration, turn: impl Future<Output = ()>) -> impl Future<Output = Result<(), ApiError>> {
    Box::pin(timeout(max_delay, turn)).map_err(|_| {
        count_shed("overload");
        ApiError::unavailable("This endpoint has more of your requests than it can serve; retry later.")
    })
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
        let Connection { reads, owes_turn, is_http2, .. } = &*self.connection;
        if !is_http2.get() {
            self.connection.note_http1_answer();
        }
        // A request that was not a synchronous invoke takes its turn afterwards, or leaves that to the next.
        owes_turn.update(|owes| owes && !reads.limits.scheduler.try_turn(HTTP1_REQUEST_COST));
        reads.note_request(self.was_bad);
    }
}

/// It is no 429, since the room depends on what others hold, and the caller may be within all of its own limits.
pub fn over_budget() -> ApiError {
    count_shed("request");
    ApiError::unavailable("Too many of your bytes are in flight at this endpoint; retry later.")
}
