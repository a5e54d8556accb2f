//! How a server is set up: its file and its streams.

use std::time::Duration;

use model::{Node, NodeConfig};
use serde_json::json;

use crate::accounts::accounts;
use crate::shard::Shard;

/// The servers' `max_payload`.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// How long either end waits for the other, at most.
pub const MAX_HANDSHAKE: Duration = Duration::from_secs(8);

/// Which writes a server takes.
#[derive(Clone, Copy, PartialEq)]
pub enum Admits {
    All,
    /// Only those that help to empty a full disk.
    Draining,
    /// Its streams are open, or being opened, but only its supervisor may connect.
    Nobody,
    /// Its streams are closed too.
    Nothing,
}

impl Admits {
    pub fn clients(self) -> bool {
        matches!(self, Self::All | Self::Draining)
    }
}

/// The text of `nats-server`'s configuration file.
pub fn server_config(config: &NodeConfig, admits: Admits) -> String {
    let file = json!({
        "server_name": config.node.name,
        "listen": config.node.address,
        "http": config.node.metrics,
        "max_payload": MAX_MESSAGE_BYTES,
        "tls": {
            "ca_file": config.credentials_dir.join(wire::AUTHORITY_FILE),
            "cert_file": config.credentials_dir.join(wire::CERTIFICATE_FILE),
            "key_file": config.credentials_dir.join(wire::KEY_FILE),
            "verify_and_map": true,
            "timeout": MAX_HANDSHAKE.as_secs(),
        },
        "accounts": accounts(&config.topology, admits),
        "jetstream": {
            "enabled": admits != Admits::Nothing,
            "store_dir": config.data_dir,
            "sync_interval": "always",
            // The default is a share of what is free at each start, so a fuller disk would refuse streams.
            "max_file_store": 1_u64 << 50,
        },
    });
    // NATS's own format is a superset of JSON.
    format!("{file:#}\n")
}

pub fn inbox_prefix(node: &Node) -> String {
    format!("inbox.{}.{}", node.role, node.name)
}

pub fn stream_names() -> impl Iterator<Item = String> {
    Shard::all().map(Shard::stream).chain(["CODE", "LOGS"].map(String::from))
}
