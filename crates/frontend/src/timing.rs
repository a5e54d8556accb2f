//! The `Server-Timing` header, which tells a caller who asks for it where an invoke's time went.

use std::time::{Duration, Instant};

use http::{HeaderMap, HeaderName, HeaderValue};
use model::WorkerTiming;

const REQUEST_HEADER: HeaderName = HeaderName::from_static("x-lanternfish-timing");
pub const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

pub fn is_wanted(headers: &HeaderMap) -> bool {
    headers.contains_key(REQUEST_HEADER)
}

/// The moments in the life of one invoke at the front-end.
pub struct Moments {
    pub arrived: Instant,
    pub asked_for_lease: Instant,
    pub sent_to_worker: Instant,
    pub answered: Instant,
}

pub fn header(moments: Moments, worker: WorkerTiming) -> HeaderValue {
    let Moments { arrived, asked_for_lease, sent_to_worker, answered } = moments;
    let [total, queue, code, start] = [worker.total_us, worker.queue_us, worker.code_us, worker.start_us]
        .map(|us| Duration::from_micros(us.into()));
    let stages = [
        ("frontend", asked_for_lease - arrived),
        ("lease", sent_to_worker - asked_for_lease),
        ("network", (answered - sent_to_worker).saturating_sub(total)),
        ("queue", queue),
        ("code", code),
        ("start", start),
        ("run", total.saturating_sub(queue + code + start)),
    ];
    let text = stages.map(|(name, time)| format!("{name};dur={}", time.as_micros() as f64 / 1e3)).join(", ");
    let mut header = HeaderValue::try_from(text).expect("names and numbers are ASCII");
    // It never repeats, so this keeps it out of HTTP/2's header table.
    header.set_sensitive(true);
    header
}
