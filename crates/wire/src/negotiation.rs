//! Agreeing on a link's protocol version, by TLS's ALPN. The listener picks the first of its own that the caller offers.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};

use model::{ProtocolVersion, Release, Role};

const PREFIX: &str = "lanternfish/";
/// Encryption is dropped after the handshake. Offered only within one machine.
const LOCAL_SUFFIX: &str = "+local";
/// Peers that share no version keep dialling, so that is logged only this often.
const WARNING_PERIOD_S: u64 = 10;

/// Best first.
pub(crate) fn offer(release: &Release, same_machine: bool) -> Vec<Vec<u8>> {
    let suffixes: &[&str] = if same_machine { &[LOCAL_SUFFIX, ""] } else { &[""] };
    let names =
        |version| suffixes.iter().map(move |suffix| format!("{PREFIX}{version}{suffix}").into_bytes());
    release.protocols().flat_map(names).collect()
}

/// The version that was agreed, and whether encryption is dropped.
pub(crate) fn agreed(name: &[u8]) -> Option<(ProtocolVersion, bool)> {
    let name = str::from_utf8(name).ok()?.strip_prefix(PREFIX)?;
    Some((ProtocolVersion(name.trim_end_matches(LOCAL_SUFFIX).parse().ok()?), name.ends_with(LOCAL_SUFFIX)))
}

/// Says plainly, and logs, if a handshake failed for want of a common version.
pub(crate) fn explain(error: io::Error, role: Role, peer: SocketAddr) -> io::Error {
    use rustls::{AlertDescription, Error};
    let Some(Error::NoApplicationProtocol | Error::AlertReceived(AlertDescription::NoApplicationProtocol)) =
        error.get_ref().and_then(|cause| cause.downcast_ref())
    else {
        return error;
    };
    // An etcd node's gate and its server take turns on one port, so each hears from the other's callers.
    if role == Role::Etcd {
        return error;
    }
    let why = format!(
        "the peer shares no protocol version with this node's release, {}. Only adjacent releases can run side by side: \
         see docs/upgrades.md",
        Release::current()
    );
    static LAST_WARNED: AtomicU64 = AtomicU64::new(0);
    let period = crate::unix_s() / WARNING_PERIOD_S;
    if LAST_WARNED.swap(period, Ordering::Relaxed) != period {
        tracing::warn!(%peer, "{why}");
    }
    io::Error::new(io::ErrorKind::Unsupported, why)
}
