//! Sending a large payload after its run, and not again if the worker has kept it.
//!
//! An event must begin soon after its lease was granted, to have its whole timeout. So if its payload is slow to arrive, it
//! takes a second lease, and that must not bring the payload again.

use bytes::Bytes;
use lease::Time;
use lease::tuning::EXPIRED_PAYLOAD_LIFE;
use protocol::{Run, Ticket, WorkerRequest};
use wire::{Sender, now};

/// A large payload is queued only behind fewer bytes than this, since its run holds a sandbox while it waits.
const MAX_BYTES_AHEAD: usize = 2 << 20;
/// Payloads of up to this size overtake larger ones on a link.
pub const SMALL_PAYLOAD_BYTES: usize = 64 << 10;

/// Those for one worker.
#[derive(Default)]
pub struct LargePayloads {
    /// Those that it may have kept.
    expired: Vec<(SentPayload, Time)>,
    paused_until: Time,
}

pub struct SentPayload {
    /// Held, so that no other payload can have its address.
    bytes: Bytes,
    ticket: Ticket,
    was_kept: bool,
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
        }
        SentPayload { bytes: payload.clone(), ticket, was_kept: kept.is_some() }
    }

    /// Whether a payload may be sent now, on a link that has so many bytes queued.
    pub fn admits(&mut self, payload: &Bytes, queued_bytes: usize) -> bool {
        let is_paused = now() < self.paused_until;
        if is_paused {
            self.pause_until_drained(queued_bytes);
        }
        !is_paused && queued_bytes < MAX_BYTES_AHEAD || self.may_be_kept(payload)
    }

    pub fn may_be_kept(&self, payload: &Bytes) -> bool {
        self.expired.iter().any(|(sent, _)| sent.is(payload))
    }

    pub fn note_expired(&mut self, sent: SentPayload, queued_bytes: usize) {
        // Other payloads delay even a run that brings none by too much.
        if sent.was_kept {
            self.pause_until_drained(queued_bytes);
        }
        self.expired.push((sent, now()));
    }

    fn pause_until_drained(&mut self, queued_bytes: usize) {
        if queued_bytes > SMALL_PAYLOAD_BYTES {
            self.paused_until = now() + EXPIRED_PAYLOAD_LIFE;
        }
    }

    pub fn forget_old(&mut self) {
        self.expired.retain(|(_, at)| now() - *at < EXPIRED_PAYLOAD_LIFE);
    }
}

impl SentPayload {
    fn is(&self, payload: &Bytes) -> bool {
        self.bytes.as_ptr_range() == payload.as_ptr_range()
    }
}
