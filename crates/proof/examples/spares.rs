//! What leases fetched ahead save on a network with a round trip of 1.2 ms, and no cost but the network's.
//!
//! `cargo run --release -p proof --example spares -- CALLERS SHELF_MS SEED`. The traffic is a twentieth of the
//! region's, with each function as busy as it is there. Runs are short, which spares the judge.

use std::time::Duration;

use model::TenantId;
use proof::stories::{ms, secs};
use proof::world::{Change, Luck, Name, Node, Setup, Weather, World};

const TRACE: &str = include_str!("../../lab/traces/azure2019.csv");
const FUNCTIONS: usize = 2000;
const GAP_US: f64 = 20.0;
const RUN: Duration = ms(2);
const WARMING: usize = 200_000;
const MEASURED: usize = 100_000;

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().expect("a number")).collect();
    let [callers, shelf_ms, seed] = arguments[..] else { panic!("give CALLERS SHELF_MS SEED") };
    let name = |index: usize| Name { tenant: TenantId(index as u64 + 1), function: "f" };
    let deploy = |name: Name| {
        [Change::Tenant { id: name.tenant, concurrency: 50_000 }, Change::Deploy { name, timeout_s: 10 }]
    };
    let setup = Setup {
        placements: 2,
        workers: 2,
        seats: 8000,
        callers: callers as u16,
        shelf_life: ms(shelf_ms),
        // Each message takes up to 400 µs more.
        weather: Weather { least_latency: Duration::from_micros(400), ..Weather::default() },
        changes: (0..FUNCTIONS).map(name).flat_map(deploy).collect(),
        ..Setup::default()
    };
    let mut world = World::new(setup, Luck::seeded(seed));
    world.wait(secs(5));
    // As in the lab's region, every function has sandboxes to begin with.
    for index in 0..FUNCTIONS {
        (0..4).for_each(|_| _ = world.invoke_at(Node::Caller(0), name(index), RUN));
        world.wait(ms(1));
    }
    world.wait(secs(1));

    let invokes = TRACE.lines().skip(1).filter_map(|line| line.split(',').next()?.parse::<f64>().ok());
    let mut total = 0.0;
    let popularity: Vec<f64> =
        invokes.cycle().take(FUNCTIONS).map(|it| (total += it.max(1.0), total).1).collect();
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut invoke = |world: &mut World| {
        world.wait(Duration::from_micros((-GAP_US * (1.0 - rng.f64()).ln()).round() as u64));
        let draw = rng.f64() * total;
        let function = name(popularity.partition_point(|&sum| sum < draw));
        world.invoke_at(Node::Caller(rng.u16(..callers as u16)), function, RUN)
    };
    (0..WARMING).for_each(|_| _ = invoke(&mut world));
    let (before, cold_before, began) = (world.judge.spares.clone(), world.judge.cold_starts, world.now);
    let calls: Vec<_> = (0..MEASURED).map(|_| invoke(&mut world)).collect();
    let (after, cold, span) =
        (world.judge.spares.clone(), world.judge.cold_starts - cold_before, world.now - began);
    world.wait(secs(1));

    assert!(calls.iter().all(|&call| world.judge.call(call).succeeded()));
    let mut added: Vec<_> = calls.iter().map(|&call| world.judge.call(call).took - RUN).collect();
    added.sort();
    let share = |count: u64| 100.0 * count as f64 / MEASURED as f64;
    println!(
        "{callers} callers, {shelf_ms} ms: {:.1}% found a spare, {:.1} wasted for 100 invokes, {:.0} seats held, \
         {cold} cold starts; added p50 {:?}, p90 {:?}, p99 {:?}",
        share(after.used - before.used),
        share(after.wasted - before.wasted),
        (after.held - before.held).div_duration_f64(span),
        added[MEASURED / 2],
        added[MEASURED * 9 / 10],
        added[MEASURED * 99 / 100],
    );
}
