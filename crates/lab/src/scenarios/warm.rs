//! An echo over HTTP/1.1: one client for latency, and many for throughput and CPU.
//!
//! The unprefixed figures are Python's. nginx gets the same signed requests from the same generator.

use anyhow::Result;

use super::scaled;
use crate::{
    cluster::Shape,
    cpu,
    functions::Spec,
    handlers::Runtime,
    load::{Call, Load, Pace, Stream},
    nginx::Nginx,
    session::{Lab, Options},
    stats,
};

const CLIENTS: usize = 256;

pub async fn run(options: &Options) -> Result<Lab> {
    let scale = options.scale.unwrap_or(1.0);
    let (threads, clients) = (scaled(4, scale, 1), scaled(CLIENTS, scale, 2));
    let shape = Shape { frontend_threads: threads, workers: 2 * threads, ..Shape::default() };
    let lab = Lab::open(options, shape, threads).await?;

    let functions = lab.deploy_all([Runtime::Python, Runtime::Native, Runtime::Node].map(Spec::new)).await?;
    let echo = |index: usize| {
        let call = Call::to(&functions[index]);
        move |clients, seconds| {
            Load::from(Stream::new(Pace::Closed { clients, seconds }, [call.clone()])).over_http1()
        }
    };
    let cluster_cpu_us = || lab.cluster.cpu_us();
    measure(&lab, "", clients, echo(0), cluster_cpu_us).await?;
    let nginx = Nginx::start(2 * threads).await?;
    measure(
        &lab,
        "nginx_",
        clients,
        |clients, seconds| nginx.aim(echo(0)(clients, seconds)),
        || Ok(nginx.cpu_us()),
    )
    .await?;
    measure(&lab, "native_", clients, echo(1), cluster_cpu_us).await?;
    measure(&lab, "node_", clients, echo(2), cluster_cpu_us).await?;
    Ok(lab)
}

async fn measure(
    lab: &Lab,
    prefix: &str,
    clients: usize,
    load: impl Fn(usize, f64) -> Load,
    cpu_us: impl Fn() -> Result<f64>,
) -> Result<()> {
    let report = |name: &str, value| lab.report(&format!("{prefix}{name}"), value);
    let seconds = lab.stretched(5.0);

    // The first second holds the cold start.
    let serial = lab.drive(&format!("{prefix}serial"), load(1, 1.0 + seconds)).await?;
    let waits = stats::added_ms(serial.due(1.0..1.0 + seconds));
    report("serial_p50_us", waits.percentile(50.0) * 1e3);
    report("serial_p99_us", waits.percentile(99.0) * 1e3);

    lab.drive(&format!("{prefix}warming"), load(clients, lab.stretched(3.0))).await?;
    let before = [cpu_us()?, cpu::of_lab_us(), cpu::of_machine_us()];
    let peak = lab.drive(&format!("{prefix}peak"), load(clients, seconds)).await?;
    let after = [cpu_us()?, cpu::of_lab_us(), cpu::of_machine_us()];
    let successes = peak.all().filter(|entry| entry.succeeded()).count() as f64;
    let [servers_us, generator_us, machine_us] =
        [0, 1, 2].map(|index| (after[index] - before[index]) / successes);
    report("peak_per_s", successes / seconds);
    report("failed_share", stats::share(peak.all(), |entry| !entry.succeeded()));
    report("cpu_us", servers_us);
    report("generator_cpu_us", generator_us);
    // On a quiet machine this shows whether kernel threads did work that `cpu_us` misses.
    report("machine_cpu_us", machine_us - generator_us);
    Ok(())
}
