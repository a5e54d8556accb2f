//! Traffic with the skew of a real platform's (see `traces/README.md`).

use rand::Rng;
use rand_distr::weighted::WeightedAliasIndex;

use crate::functions::Function;
use crate::load::{Call, Spread};

const TRACE: &str = include_str!("../traces/azure2019.csv");
/// The trace has no payloads. Most are small, and one in a hundred is over 2 KB.
const PAD_BYTES: Spread = Spread { median: 200.0, sigma: 1.0, most: 100_000.0 };
/// The 99th percentile of a normal distribution, in standard deviations.
const P99_DEVIATIONS: f64 = 2.326;

/// Gives each function the popularity and run times of one in the trace, starting from the busiest.
///
/// Beyond 500 functions the trace repeats, since multiplying its rates would make one giant function.
/// Every draw disturbs the popularities, so no two seeds have the same traffic.
pub fn skewed_calls(functions: &[Function], longest_run_s: f64, rng: &mut impl Rng) -> Vec<Call> {
    let parse =
        |line: &str| -> Vec<f64> { line.split(',').map(|cell| cell.parse().expect("a number")).collect() };
    let rows: Vec<_> = TRACE.lines().skip(1).map(parse).collect();
    let calls = functions.iter().zip(rows.iter().cycle()).map(|(function, row)| {
        let (invokes, median_ms, p99_ms) = (row[0].max(1.0), row[1].max(1.0), row[2].max(1.0));
        let sigma = (p99_ms / median_ms).ln() / P99_DEVIATIONS;
        Call {
            weight: Spread { median: invokes, sigma: 0.3, most: f64::MAX }.draw(rng),
            run_s: Spread { median: median_ms / 1e3, sigma, most: longest_run_s },
            pad_bytes: PAD_BYTES,
            ..Call::to(function)
        }
    });
    calls.collect()
}

/// Makes all runs longer or shorter in proportion, so that an invoke lasts `mean_s` on average.
pub fn stretch_runs(calls: &mut [Call], mean_s: f64, rng: &mut impl Rng) {
    const DRAWS: usize = 200_000;
    let popularity =
        WeightedAliasIndex::new(calls.iter().map(|call| call.weight).collect()).expect("some are called");
    // The ceilings stay where they are, so one pass falls short.
    for _ in 0..4 {
        let total_s: f64 = (0..DRAWS).map(|_| calls[rng.sample(&popularity)].run_s.draw(rng)).sum();
        calls.iter_mut().for_each(|call| call.run_s.median *= mean_s * DRAWS as f64 / total_s);
    }
}
