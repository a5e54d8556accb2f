//! One invoke each of many functions whose small zips no worker has seen, one at a time.

use anyhow::Result;

use super::scaled;
use crate::cluster::Shape;
use crate::functions::Spec;
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Stream};
use crate::session::{Lab, Options};
use crate::stats;

const FUNCTIONS_PER_RUNTIME: usize = 120;

pub async fn run(options: &Options) -> Result<Lab> {
    let count = scaled(FUNCTIONS_PER_RUNTIME, options.scale.unwrap_or(1.0), 2);
    let lab = Lab::open(options, Shape::default(), 1).await?;

    for runtime in Runtime::ALL {
        let name = runtime.name();
        let functions = lab.deploy_all(vec![Spec::new(runtime); count]).await?;
        let one_by_one =
            Stream::new(Pace::Sweep { clients: 1, pause_s: 0.1 }, functions.iter().map(Call::to));
        let waits = stats::added_ms(lab.drive(name, one_by_one).await?.all());
        lab.report(&format!("{name}_p50_ms"), waits.percentile(50.0));
        lab.report(&format!("{name}_p99_ms"), waits.percentile(99.0));
    }
    Ok(lab)
}
