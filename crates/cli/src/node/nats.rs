//! What a NATS node needs beside the stock server. Its own monitor speaks no Prometheus and tells anyone the
//! names of tenants' functions, so it stays on the loopback, and a companion process publishes the figures.
//! The companion is also the [`Supervisor`] of the server's disk.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use engines::nats::Supervisor;
use metrics::gauge;
use model::{Node, NodeConfig, READY_GAUGE};
use serde_json::Value;

use super::{start_companion, telemetry, tie_to_engine};
use crate::machine::Machine;

/// The server caches 8 MB blocks, and lets go of them only when Go collects garbage, so it should do that
/// sooner than usual. A fixed limit would have it collect without end once its indexes outgrew that.
pub const THRIFT: (&str, &str) = ("GOGC", "30");

/// Each of our gauges, and where the monitor has its value.
const FIGURES: [(&str, &str); 6] = [
    ("lanternfish_nats_stored_bytes", "/jetstream/stats/storage"),
    ("lanternfish_nats_memory_bytes", "/mem"),
    ("lanternfish_nats_cpu_percent", "/cpu"),
    ("lanternfish_nats_connections", "/connections"),
    ("lanternfish_nats_slow_consumers", "/slow_consumers"),
    ("lanternfish_nats_messages_received", "/in_msgs"),
];

/// Starts the companion, and returns the server's arguments. The servers are independent of each other, so
/// there is no vote for a start gate to guard.
pub async fn prepare(machine: &Machine, config: &NodeConfig) -> Result<Vec<OsString>> {
    let path = supervisor(config).first_config()?;
    start_companion(machine, config)?;
    Ok(vec!["--config".into(), path.into()])
}

/// Be the companion. It dies with the server.
pub async fn monitor(config: &NodeConfig) -> Result<()> {
    let Some(server) = tie_to_engine()? else { return Ok(()) };
    telemetry::start_logging();
    // The last server's companion was killed with it, but nobody has waited for that one to end.
    let is_taken =
        || wire::listen(config.node.metrics).is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    if is_taken() {
        tracing::warn!("waiting for {} to be free", config.node.metrics);
        while is_taken() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    telemetry::serve_metrics(config)?;
    tokio::task::spawn_local(supervisor(config).watch(server));
    let http = crate::http_client::plain_http().timeout(Duration::from_secs(1)).build()?;
    let get = async |page| {
        let url = format!("http://{}/{page}", monitor_address(&config.node));
        http.get(url).send().await?.error_for_status()?.json::<Value>().await
    };
    let mut pause = Duration::from_millis(20);
    loop {
        // A stream that fails its check is one copy lost, which the others make up for.
        let figures = futures::future::try_join(get("healthz?js-server-only=true"), get("varz")).await;
        gauge!(READY_GAUGE).set(u8::from(figures.is_ok()));
        if let Ok((_, figures)) = figures {
            // Asking often was only so that a start is noticed soon.
            pause = Duration::from_secs(1);
            for (name, pointer) in FIGURES {
                gauge!(name).set(figures.pointer(pointer).and_then(Value::as_f64).unwrap_or(0.0));
            }
        }
        tokio::time::sleep(pause).await;
    }
}

fn supervisor(config: &NodeConfig) -> Supervisor {
    let node = Node { metrics: monitor_address(&config.node), ..config.node.clone() };
    Supervisor::new(NodeConfig { node, ..config.clone() })
}

/// On the node's spare port.
fn monitor_address(node: &Node) -> SocketAddr {
    let ip = if node.address.ip().is_loopback() { node.address.ip() } else { Ipv4Addr::LOCALHOST.into() };
    SocketAddr::new(ip, node.address.port() + 1)
}
