//! What a node tells its operator: logs on standard error, and `/metrics`, `/health`, `/ready` and `/version`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use model::{NodeConfig, READY_GAUGE, Release};
use tracing_subscriber::EnvFilter;

use super::{NodeVersion, allocator, metric_help, readiness};
use crate::machine::{NODE_HEADER, SavedClusterVersion};

const SECONDS: [f64; 17] =
    [1e-4, 2.5e-4, 5e-4, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0, 900.0];
/// Finer, around a lease's target of half a millisecond.
const LEASE_SECONDS: [f64; 33] = [
    5e-5, 1e-4, 1.5e-4, 2e-4, 2.5e-4, 3e-4, 3.5e-4, 4e-4, 4.5e-4, 5e-4, 6e-4, 7e-4, 8e-4, 9e-4, 1e-3, 1.1e-3,
    1.2e-3, 1.3e-3, 1.4e-3, 1.5e-3, 1.6e-3, 1.7e-3, 1.8e-3, 2e-3, 2.5e-3, 3e-3, 5e-3, 0.01, 0.02, 0.05, 0.1,
    0.5, 2.5,
];
/// Histograms keep every sample until they are next swept into their buckets.
const SWEEP: Duration = Duration::from_secs(1);

/// One JSON object a line, or plain text on a terminal. `LANTERNFISH_LOG=debug` shows more.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env("LANTERNFISH_LOG").unwrap_or_else(|_| "info,async_nats=off".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // A full disk must not end a node for want of a log line.
    let logs = logs.log_internal_errors(false);
    if io::stderr().is_terminal() {
        logs.init();
    } else {
        logs.json().flatten_event(true).with_span_list(false).init();
    }
}

/// Serves from a thread of its own, so that a scrape never holds up an invoke.
pub fn serve_metrics(NodeConfig { node, data_dir, .. }: &NodeConfig) -> Result<()> {
    let builder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS)?
        .set_buckets_for_metric(Matcher::Full("lanternfish_warm_lease_seconds".into()), &LEASE_SECONDS);
    let recorder = builder?.install_recorder()?;
    metric_help::describe_all();
    metrics::gauge!(READY_GAUGE).set(0);
    metrics::gauge!("lanternfish_build_info", "role" => node.role.name(), "version" => Release::current().number.as_str())
        .set(1);

    let listener = wire::listen(node.metrics)?.into_std()?;
    let name = [(NODE_HEADER, node.name.clone())];
    let role = node.role;
    let routes = Router::new()
        .route("/metrics", get(scrape))
        .route("/health", get(async || "alive\n"))
        .route("/ready", get(async move |state| (name, ready(state, readiness::obstacle(role)))))
        .route("/version", get(async || Json(NodeVersion::of_this_node())))
        .with_state(recorder.clone());
    let data_dir = data_dir.clone();
    let serve = async move {
        tokio::spawn(sweep(recorder, data_dir));
        axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("metrics".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}

async fn scrape(State(recorder): State<PrometheusHandle>) -> String {
    metrics_process::Collector::default().collect();
    recorder.render()
}

fn ready(State(recorder): State<PrometheusHandle>, obstacle: Option<String>) -> (StatusCode, String) {
    let has_started = recorder.render().lines().any(|line| line.strip_prefix(READY_GAUGE) == Some(" 1"));
    match (has_started, obstacle) {
        (true, None) => (StatusCode::OK, "ready\n".into()),
        (true, Some(reason)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
        (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
    }
}

async fn sweep(recorder: PrometheusHandle, data_dir: PathBuf) {
    loop {
        if let Ok(disk) = rustix::fs::statvfs(&data_dir) {
            metrics::gauge!("lanternfish_disk_free_bytes").set((disk.f_bavail * disk.f_frsize) as f64);
            metrics::gauge!("lanternfish_disk_bytes").set((disk.f_blocks * disk.f_frsize) as f64);
        }
        SavedClusterVersion::beside(&data_dir).update();
        tokio::time::sleep(SWEEP).await;
        recorder.run_upkeep();
        allocator::purge();
    }
}
