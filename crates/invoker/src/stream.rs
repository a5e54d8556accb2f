//! The receiving end of a streamed response. [`lease::window`] explains the flow control.
//!
//! A [`Call`](lease::Call) ends when the response starts, as if that were the run's outcome. So nothing can retry or
//! hedge a run once any of its response may have reached the client. A relay task sees to the rest of the run.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fairness::TokenBuckets;
use lease::window::{self, TENANT_BYTES_PER_SECOND};
use model::{Answer, Outcome, Tally, Target, TenantId};
use protocol::{Ticket, WorkerRequest};
use tokio::sync::{mpsc, watch};
use tokio::task::yield_now;
use tokio::time::{sleep, sleep_until};
use wire::Sender;

use crate::client_delay::ClientDelay;
use crate::owners::Owners;

/// A larger error is replaced, because nothing has reserved memory for it.
const MAX_ERROR_BYTES: usize = 16 << 10;
const TENANT_BURST: Duration = Duration::from_millis(100);

/// The two ends may be on different threads. Their queues need no bound but the window.
pub fn response_stream(target: &Target, arrived: Instant) -> (StreamSender, ResponseStream) {
    let (parts, receiver) = mpsc::unbounded_channel();
    let is_running = watch::Sender::new(());
    let stream = ResponseStream { parts: receiver, is_running: is_running.subscribe() };
    (StreamSender { parts, _is_running: is_running, target: target.clone(), arrived }, stream)
}

/// Given to an invoke, to let its response be streamed.
#[derive(Clone)]
pub struct StreamSender {
    parts: mpsc::UnboundedSender<Part>,
    /// Nothing is sent on it. It closes when the run has ended.
    _is_running: watch::Sender<()>,
    target: Target,
    arrived: Instant,
}

/// The rest of a response whose [`Outcome::is_streaming`]. If it is dropped, the run goes on without a reader.
pub struct ResponseStream {
    parts: mpsc::UnboundedReceiver<Part>,
    is_running: watch::Receiver<()>,
}

pub enum Part {
    Chunk(Bytes, Credit),
    /// How the run ended. It comes once every chunk's credit has been dropped.
    End(Outcome),
}

/// One chunk's share of the window. Dropping it lets the worker send more.
pub struct Credit {
    bytes: usize,
    relay: mpsc::UnboundedSender<usize>,
}

impl Drop for Credit {
    fn drop(&mut self) {
        let _ = self.relay.send(self.bytes);
    }
}

impl ResponseStream {
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Part> {
        self.parts.poll_recv(context).map(|part| part.unwrap_or_else(|| Part::End(worker_lost())))
    }

    /// Completes when the run has ended or this stream is dropped, however much is still unread.
    pub fn run_ended(&self) -> impl Future<Output = ()> + use<> {
        let mut is_running = self.is_running.clone();
        async move { _ = is_running.changed().await }
    }
}

/// What a worker sends after a response has started.
pub(crate) enum Arrival {
    Chunk(Bytes),
    Done(Outcome),
}

/// One run that may stream. Dropping it tells the worker that nobody is reading.
pub(crate) struct Relay {
    pub sender: StreamSender,
    pub arrivals: mpsc::UnboundedReceiver<Arrival>,
    pub link: Sender<WorkerRequest>,
    pub ticket: Ticket,
    pub sent: Instant,
    /// When to stop waiting for the worker.
    pub deadline: Instant,
}

impl Relay {
    pub async fn run(mut self, owners: Rc<Owners>) {
        let (credits, mut returned) = mpsc::unbounded_channel();
        let Some(outcome) = self.relay_chunks(credits, &mut returned).await else { return };
        let answer = Ok(Answer { version: Default::default(), outcome: outcome.clone() });
        let sent_after: Duration = self.sent - self.sender.arrived;
        owners.tallies.borrow_mut().count(&self.sender.target, || Tally::of(&answer, sent_after));
        usage::count_result(&self.sender.target, &answer);
        let parts = self.sender.parts.clone();
        drop(self);
        // A failure may cut the client's connection, so what came before it is given time to leave.
        while returned.recv().await.is_some() {}
        let _ = parts.send(Part::End(outcome));
    }

    fn return_credit(&self, bytes: usize, client: &mut ClientDelay) -> usize {
        self.link.send(&WorkerRequest::Credit(self.ticket, bytes, client.take(Instant::now())));
        bytes
    }

    /// Returns how the run ended, or `None` if the reader left first.
    async fn relay_chunks(
        &mut self,
        credits: mpsc::UnboundedSender<usize>,
        returned: &mut mpsc::UnboundedReceiver<usize>,
    ) -> Option<Outcome> {
        let mut deadline = std::pin::pin!(sleep_until(self.deadline.into()));
        let mut in_flight = 0;
        let mut owed = 0;
        // Credit that waits for `pace`, because the tenant is over its rate.
        let mut delayed = 0;
        let mut pace = std::pin::pin!(sleep(Duration::ZERO));
        let mut zero_credit = std::pin::pin!(sleep(window::ZERO_CREDIT_INTERVAL));
        let mut client = ClientDelay::default();
        loop {
            if owed >= window::MIN_CREDIT_BYTES && delayed == 0 {
                let bytes = std::mem::take(&mut owed);
                let delay = reserve_bandwidth(self.sender.target.tenant, bytes, Instant::now());
                if delay.is_zero() {
                    in_flight -= self.return_credit(bytes, &mut client);
                } else {
                    delayed = bytes;
                    pace.set(sleep(delay));
                }
            }
            let is_unread = in_flight > owed;
            if !is_unread {
                client.stop(Instant::now());
            }
            tokio::select! {
                biased;
                arrival = self.arrivals.recv() => match arrival {
                    Some(Arrival::Chunk(chunk)) => {
                        let credit = Credit { bytes: window::cost(chunk.len()), relay: credits.clone() };
                        in_flight += credit.bytes;
                        if in_flight > window::WINDOW_BYTES {
                            return Some(Outcome::unknown("Its worker sent more than it was allowed to"));
                        }
                        // A copy, since the chunk would pin the link's whole read buffer for as long as it waited.
                        self.sender.parts.send(Part::Chunk(Bytes::copy_from_slice(&chunk), credit)).ok()?;
                    }
                    Some(Arrival::Done(outcome)) => return Some(with_small_payload(outcome)),
                    None => return Some(worker_lost()),
                },
                Some(bytes) = returned.recv() => owed += bytes,
                () = &mut pace, if delayed > 0 => in_flight -= self.return_credit(std::mem::take(&mut delayed), &mut client),
                () = self.sender.parts.closed() => return None,
                () = &mut deadline => return Some(Outcome::unanswered()),
                // The connection has had its turn to write, so it is the client that has no room.
                () = yield_now(), if is_unread && !client.is_running() => client.start(Instant::now()),
                () = &mut zero_credit, if client.is_running() => {
                    self.return_credit(0, &mut client);
                    zero_credit.set(sleep(window::ZERO_CREDIT_INTERVAL));
                }
            }
        }
    }
}

/// Returns how long to wait before the bytes may be sent.
fn reserve_bandwidth(tenant: TenantId, bytes: usize, now: Instant) -> Duration {
    thread_local! {
        static RATES: RefCell<TokenBuckets<TenantId>> = TokenBuckets::new(TENANT_BYTES_PER_SECOND, TENANT_BURST).into();
    }
    RATES.with_borrow_mut(|rates| rates.of(tenant, now).take(bytes as u64, now))
}

impl Drop for Relay {
    fn drop(&mut self) {
        if !self.arrivals.is_closed() {
            self.link.send(&WorkerRequest::Abandon(self.ticket));
        }
    }
}

fn worker_lost() -> Outcome {
    Outcome::unknown("Its worker was lost, or stopped answering")
}

fn with_small_payload(outcome: Outcome) -> Outcome {
    let payload = match outcome.payload.len() {
        0..=MAX_ERROR_BYTES => Bytes::copy_from_slice(&outcome.payload),
        _ => {
            Outcome::function_error("Runtime.Unknown", "The function's error is too large to pass on").payload
        }
    };
    Outcome { payload, ..outcome }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_over_its_bandwidth_waits_and_its_neighbour_does_not() {
        let now = Instant::now();
        reserve_bandwidth(TenantId(1), TENANT_BYTES_PER_SECOND as usize, now);

        assert_eq!(reserve_bandwidth(TenantId(1), 1, now), Duration::from_secs(1) - TENANT_BURST);
        assert_eq!(reserve_bandwidth(TenantId(2), 1, now), Duration::ZERO);
    }
}
