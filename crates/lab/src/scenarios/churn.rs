//! One worker, and more functions than it has seats. They are invoked in turn, so once the worker is full each
//! invoke evicts one sandbox and starts another. Some of the kernel's work for that grows with their number.

use anyhow::Result;

use super::scaled;
use crate::clock::now_us;
use crate::cluster::Shape;
use crate::functions::Spec;
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Stream};
use crate::session::{Lab, Options};
use crate::stats;

const SEATS: usize = 4000;
const HOSTS: usize = 10;
const CLIENTS: usize = 16;

pub async fn run(options: &Options) -> Result<Lab> {
    let per_host = scaled(SEATS / HOSTS, options.scale.unwrap_or(1.0), 2);
    let settings = vec![format!("sandboxes_per_host={per_host}")];
    let shape = Shape { workers: 1, hosts_per_worker: HOSTS, settings, ..Shape::default() };
    let lab = Lab::open(options, shape, 1).await?;

    let seats = per_host * HOSTS;
    let functions = lab.deploy_all(vec![Spec::new(Runtime::Native); seats * 3 / 2]).await?;
    let (first, rest) = functions.split_at(seats);
    for (name, functions) in [("filling", first), ("evicting", &[rest, &first[..seats / 2]].concat())] {
        let in_turn =
            Stream::new(Pace::Sweep { clients: CLIENTS, pause_s: 0.0 }, functions.iter().map(Call::to));
        let began_us = now_us();
        let invokes = lab.drive(name, in_turn).await?;
        let starts = invokes.all().filter(|entry| entry.was_cold()).count();
        lab.report(&format!("{name}_starts_per_s"), starts as f64 * 1e6 / (now_us() - began_us) as f64);
        lab.report(&format!("{name}_p99_ms"), stats::added_ms(invokes.all()).percentile(99.0));
    }
    Ok(lab)
}
