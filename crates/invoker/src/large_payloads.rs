//! Sending a large payload after its run, and not again if the worker has kept it.
//!
//! An event must begin soon after its lease was granted, to have its whole timeout. So if its payload is slow to arrive, it
//! takes a second lease, and that must not bring the payload again.

use std::time::Duration;

use bytes::Bytes;
use lease::Time;
use lease::tuning::EXPIRED_PAYLOAD_LIFE;
use protocol::{Refusal, Run, Ticket, WorkerRequest};
use wire::{Sender, now};

/// A large payload is queued only behind fewer bytes than this, since its run holds a sandbox while it waits.
const MAX_BYTES_AHEAD: usize = 2 << 20;
/// After a link has drained, before it takes a new payload.
const PAUSE: Duration = Duration::from_secs(1);
/// Payloads of up to this size overtake larger ones on a link.
pub const SMALL_PAYLOAD_BYTES: usize = 64 << 10;

/// Those for one worker.
#[derive(Default)]
pub struct LargePayloads {
    /// Those that it may have kept.
    expired: Vec<(SentPayload, Time)>,
    paused_until: Time,
    /// Of all that have been queued.
    total_bytes: usize,
    /// How many of those were ahead of the last ping.
    pinged_bytes: usize,
}

pub struct SentPayload {
    /// Held, so that no other payload can have its address.
    bytes: Bytes,
    ticket: Ticket,
    was_kept: bool,
    /// [`LargePayloads::total_bytes`], up to its end.
    ends_at: usize,
    /// It outlasted its lease, and no ping from behind it has been answered. A run would wait behind it too.
    is_arriving: bool,
}

impl LargePayloads {
    pub fn send(&mut self, link: &Sender<WorkerRequest>, run: Box<Run>, payload: &Bytes) -> SentPayload {
        let ticket = run.ticket;
        let kept = self.expired.extract_if(.., |(it, _)| it.is(payload)).last();
        if let Some((earlier, _)) = &kept {
            link.send(&WorkerRequest::RunWithEarlierPayload(run, payload.len(), earlier.ticket));
        } else {
            link.send(&WorkerRequest::RunAheadOfPayload(run, payload.len()));
            link.send_with_payload(&WorkerRequest::Payload(ticket), payload);
            self.total_bytes += payload.len();
        }
        let ends_at = kept.as_ref().map_or(self.total_bytes, |(earlier, _)| earlier.ends_at);
        SentPayload { bytes: payload.clone(), ticket, was_kept: kept.is_some(), ends_at, is_arriving: false }
    }

    /// Whether a payload may be sent now, on a link that has so many bytes queued.
    pub fn admits(&mut self, payload: &Bytes, queued_bytes: usize) -> bool {
        let is_paused = now() < self.paused_until;
        if is_paused {
            self.pause_until_drained(queued_bytes);
        }
        match self.expired.iter().rfind(|(sent, _)| sent.is(payload)) {
            Some((sent, _)) => !sent.is_arriving,
            None => !is_paused && queued_bytes < MAX_BYTES_AHEAD,
        }
    }

    pub fn wants_ping(&self) -> bool {
        self.expired.iter().any(|(sent, _)| sent.is_arriving)
    }

    pub fn pinged(&mut self, queued_bytes: usize) {
        self.pinged_bytes = self.total_bytes.saturating_sub(queued_bytes);
    }

    pub fn answered(&mut self) {
        for (sent, at) in self.expired.iter_mut().filter(|(sent, _)| sent.is_arriving) {
            (sent.is_arriving, *at) = (sent.ends_at > self.pinged_bytes, now());
        }
    }

    pub fn may_be_kept(&self, payload: &Bytes) -> bool {
        self.expired.iter().any(|(sent, _)| sent.is(payload))
    }

    pub fn note_refused(&mut self, sent: SentPayload, refusal: Refusal, queued_bytes: usize) {
        match refusal {
            // Other payloads delay even a run that brings none by too much.
            Refusal::Expired | Refusal::Stale if sent.was_kept => self.pause_until_drained(queued_bytes),
            Refusal::Expired => {}
            _ => return,
        }
        let is_arriving = sent.ends_at + queued_bytes > self.total_bytes;
        self.expired.push((SentPayload { is_arriving, ..sent }, now()));
    }

    fn pause_until_drained(&mut self, queued_bytes: usize) {
        if queued_bytes > SMALL_PAYLOAD_BYTES {
            self.paused_until = now() + PAUSE;
        }
    }

    pub fn forget_old(&mut self) {
        self.expired.retain(|(sent, at)| sent.is_arriving || now() - *at < EXPIRED_PAYLOAD_LIFE);
    }
}

impl SentPayload {
    fn is(&self, payload: &Bytes) -> bool {
        self.bytes.as_ptr_range() == payload.as_ptr_range()
    }
}
