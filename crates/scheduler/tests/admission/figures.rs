//! A flood of one kind of handler, and what came of it.

use std::ops::Range;

use crate::machine::*;

pub const FLOOD: Range<f64> = 4.0..24.0;
pub const END: f64 = 30.0;

#[derive(Clone, Copy, Debug)]
pub struct Flood {
    pub cores: usize,
    /// The part of the CPU that other guests leave.
    pub delivered: f64,
    pub handler: Handler,
    pub timeout_s: u32,
    /// The load, over the capacity. It is a half before and afterwards.
    pub times: f64,
    /// The load is divided among so many tenants, and each one's among so many functions.
    pub tenants: u64,
    pub functions: u64,
    /// Nothing has run before the flood.
    pub is_sudden: bool,
}

#[derive(Debug)]
pub struct Figures {
    pub goodput: f64,
    /// Of those that began.
    pub timed_out: f64,
    pub refused: usize,
    pub refusal_p99: f64,
    pub served_p99: f64,
    /// From the end of the flood to the last invoke that failed.
    pub recovery: f64,
}

pub fn flood(handler: Handler, times: f64) -> Flood {
    Flood {
        cores: 2,
        delivered: 1.0,
        handler,
        timeout_s: 3,
        times,
        tenants: 1,
        functions: 1,
        is_sudden: false,
    }
}

impl Flood {
    /// Other traffic must use versions from 1,000 on.
    pub fn run(self, seed: u64, others: &[Traffic]) -> (Figures, Machine) {
        let mut machine = Machine::new(self.cores, seed);
        machine.speed *= self.delivered;
        let count = self.tenants * self.functions;
        let capacity = machine.speed / self.handler.computes / count as f64;
        let before = if self.is_sudden { 0.0 } else { 0.5 };
        let mut traffic = others.to_vec();
        for id in 0..count {
            let (version, handler) = (function(id % self.tenants, id, self.timeout_s), self.handler);
            for (during, times) in [(0.0..FLOOD.start, before), (FLOOD, self.times), (FLOOD.end..END, 0.5)] {
                traffic.push(Traffic {
                    version: version.clone(),
                    handler,
                    per_s: times * capacity,
                    during,
                    is_event: false,
                });
            }
        }
        machine.run_until(END + f64::from(self.timeout_s.min(10)), &traffic);
        let own: Vec<_> = machine.records.iter().filter(|it| it.version.0 < count).copied().collect();
        (Figures::of(&own, machine.speed, FLOOD.start), machine)
    }
}

impl Figures {
    pub fn of(records: &[Record], cores: f64, from: f64) -> Self {
        let waits = |end| -> Vec<_> {
            records
                .iter()
                .filter(|it| (from..FLOOD.end).contains(&it.sent) && it.end == end)
                .map(|it| it.wait)
                .collect()
        };
        let [served, refused, timed_out] = [End::Served, End::Refused, End::TimedOut].map(waits);
        // The first seconds fill the pipeline of handlers that sleep.
        let steady = from + 2.0..FLOOD.end;
        let useful = records.iter().filter(|it| it.end == End::Served && steady.contains(&it.ended));
        let failed = records.iter().filter(|it| it.end != End::Served);
        Self {
            goodput: useful.map(|it| it.cpu).sum::<f64>() / (cores * (steady.end - steady.start)),
            timed_out: timed_out.len() as f64 / (served.len() + timed_out.len()) as f64,
            refused: refused.len(),
            refusal_p99: p99(refused),
            served_p99: p99(served),
            recovery: failed.map(|it| it.sent - FLOOD.end).fold(0.0, f64::max),
        }
    }
}

pub fn p99(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() * 99 / 100).copied().unwrap_or(0.0)
}

/// The kinds of flood that the journal compares designs on.
pub fn kinds(times: f64) -> Vec<(&'static str, Flood)> {
    let plain = flood(computing(0.1), times);
    let with = |handler| Flood { handler, ..plain };
    vec![
        ("100 ms", plain),
        ("5 ms", with(computing(0.005))),
        ("20 ms", with(computing(0.02))),
        ("500 ms", with(computing(0.5))),
        ("2 s", Flood { cores: 8, ..with(computing(2.0)) }),
        ("never run before", Flood { is_sudden: true, ..plain }),
        ("half of the CPU", Flood { delivered: 0.5, ..plain }),
        ("32 cores", Flood { cores: 32, ..plain }),
        ("timeout of 30 s", Flood { timeout_s: 30, ..plain }),
        ("varying cost", with(Handler { varies: true, ..plain.handler })),
        ("then sleeps", with(Handler { sleeps_last: 1.0, ..computing(0.05) })),
        ("sleeps first", with(Handler { sleeps_first: 1.0, ..computing(0.05) })),
        ("4 threads", Flood { cores: 8, ..with(Handler { threads: 4, ..computing(1.0) }) }),
        ("20 functions", Flood { functions: 20, ..plain }),
        ("4 tenants", Flood { tenants: 4, ..plain }),
        ("40 rare functions", Flood { functions: 40, is_sudden: true, ..with(computing(0.3)) }),
        ("2 s on 2 cores", Flood { is_sudden: true, ..with(computing(2.0)) }),
        (
            "sleeps 1.5 s first",
            Flood { is_sudden: true, ..with(Handler { sleeps_first: 1.5, ..computing(0.2) }) },
        ),
        ("between sleeps", with(Handler { sleeps_first: 0.5, sleeps_last: 0.5, ..computing(0.1) })),
        ("24 tenants", Flood { tenants: 24, is_sudden: true, ..with(computing(0.2)) }),
        ("40 tenants", Flood { tenants: 40, ..plain }),
    ]
}

/// `cargo test -p scheduler --test admission -- --ignored --nocapture`
#[test]
#[ignore = "it prints the journal's table"]
fn print_figures() {
    for times in [0.7, 1.0, 3.0, 10.0] {
        for (name, kind) in kinds(times) {
            let (it, machine) = kind.run(1, &[]);
            println!(
                "{times:4} {name:18} goodput {:.2} timed out {:.3} refused {:5} p99 {:.3} served p99 {:.2} recovery {:.1} starts {}",
                it.goodput,
                it.timed_out,
                it.refused,
                it.refusal_p99,
                it.served_p99,
                it.recovery,
                machine.sandboxes_started
            );
        }
    }
}
