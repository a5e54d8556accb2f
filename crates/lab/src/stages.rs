//! Where an invoke's added wait went, from the front-end's `Server-Timing` header and the client's own times.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::Entry;
use crate::session::Invokes;

/// The request header that asks a front-end for `Server-Timing`.
pub const TIMING_HEADER: http::HeaderName = http::HeaderName::from_static("x-lanternfish-timing");

/// The parts of an added wait.
pub const STAGES: [&str; 10] =
    ["generator", "client", "frontend", "lease", "network", "queue", "code", "start", "runtime", "handler"];

/// The stages that the platform reports, in microseconds. `docs/functions.md` defines them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerTiming {
    frontend: u32,
    lease: u32,
    network: u32,
    queue: u32,
    code: u32,
    start: u32,
    run: u32,
}

impl ServerTiming {
    pub fn parse(header: &[u8]) -> Option<Self> {
        let mut timing = Self::default();
        for metric in str::from_utf8(header).ok()?.split(',') {
            let (name, ms) = metric.trim().split_once(";dur=")?;
            let stage = match name {
                "frontend" => &mut timing.frontend,
                "lease" => &mut timing.lease,
                "network" => &mut timing.network,
                "queue" => &mut timing.queue,
                "code" => &mut timing.code,
                "start" => &mut timing.start,
                "run" => &mut timing.run,
                _ => continue,
            };
            *stage = (ms.parse::<f64>().ok()? * 1e3).round() as u32;
        }
        Some(timing)
    }

    /// Splits a successful invoke's added wait into the [`STAGES`], in milliseconds.
    pub fn split(self, entry: &Entry) -> [f64; STAGES.len()] {
        let Self { frontend, lease, network, queue, code, start, run } = self;
        let in_platform = frontend + lease + network + queue + code + start + run;
        let less = |whole: u32, part: u32| f64::from(whole) - f64::from(part);
        let parts_us = [
            entry.sent_after_us.into(),
            less(entry.answered_after_us, entry.sent_after_us + in_platform),
            frontend.into(),
            lease.into(),
            network.into(),
            queue.into(),
            code.into(),
            start.into(),
            less(run, entry.run.took_us),
            less(entry.run.took_us, entry.meant_us),
        ];
        parts_us.map(|us| us / 1e3)
    }
}

/// The mean time in each stage, in milliseconds, over the slowest 1% of these invokes that succeeded.
pub(crate) fn of_slowest<'a>(
    invokes: &Invokes,
    entries: impl Iterator<Item = &'a Entry>,
) -> BTreeMap<&'static str, f64> {
    let mut timed: Vec<_> =
        entries.filter_map(|entry| Some((entry, invokes.detail(entry)?.timing?))).collect();
    timed.sort_by(|(a, _), (b, _)| b.added_ms().total_cmp(&a.added_ms()));
    timed.truncate(timed.len().div_ceil(100));
    let mut means = BTreeMap::<&str, f64>::new();
    for (stage, ms) in timed.iter().flat_map(|(entry, timing)| STAGES.into_iter().zip(timing.split(entry))) {
        *means.entry(stage).or_default() += ms / timed.len() as f64;
    }
    means
}

#[test]
fn the_stages_add_up_to_the_added_wait() {
    use crate::record::{Outcome, Run};

    let header =
        b"frontend;dur=0.25, lease;dur=1, network;dur=2, queue;dur=3, code;dur=4, start;dur=5, run;dur=107";
    let entry = Entry {
        outcome: Outcome::Success,
        sent_after_us: 500,
        answered_after_us: 124_000,
        meant_us: 100_000,
        run: Run { took_us: 106_000, ..Run::default() },
        ..Entry::default()
    };
    let parts = ServerTiming::parse(header).unwrap().split(&entry);
    assert_eq!(parts, [0.5, 1.25, 0.25, 1.0, 2.0, 3.0, 4.0, 5.0, 1.0, 6.0]);
    assert_eq!(parts.iter().sum::<f64>(), entry.added_ms());
}
