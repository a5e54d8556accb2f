//! Ports for new nodes. Each node gets a run of them, and is known here by the first.

use std::collections::BTreeSet;
use std::io::Read;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail};

use crate::files;

/// For its metrics, its service, and etcd's peers or NATS's monitor.
const PER_NODE: u16 = 3;
/// Both end below the ports that the kernel lends to outgoing connections, so a dead node's stay free.
const ON_A_MACHINE_OF_ITS_OWN: Range<u16> = 9100..9997;
const AMONG_OTHER_CLUSTERS: Range<u16> = 10_000..32_768;

#[derive(Clone, Copy)]
pub enum Ports {
    /// The lowest that the cluster doesn't use, so that a firewall rule can cover them.
    Lowest,
    /// Any that are free on this machine, even of other clusters that are starting at this moment.
    FreeHere,
}

impl Ports {
    pub(super) fn take(self, ip: IpAddr, taken: &BTreeSet<SocketAddr>) -> Result<SocketAddr> {
        match self {
            Self::Lowest => {
                let mut all = ON_A_MACHINE_OF_ITS_OWN.step_by(PER_NODE.into()).map(|port| (ip, port).into());
                all.find(|first| !taken.contains(first)).with_context(|| format!("{ip} has too many nodes"))
            }
            Self::FreeHere => take_in_turn(ip, taken),
        }
    }
}

/// A port that was free a moment ago proves nothing: another cluster may have picked it and not yet bound
/// it. So all of a user's clusters share a cursor, and no port is offered twice until all have been.
fn take_in_turn(ip: IpAddr, taken: &BTreeSet<SocketAddr>) -> Result<SocketAddr> {
    let user = rustix::process::getuid().as_raw();
    let mut shared = files::lock(format!("/tmp/lanternfish-next-port-{user}").as_ref())?;
    let mut cursor = [0; 2];
    let cursor =
        shared.read_exact(&mut cursor).map_or_else(|_| rand::random(), |()| u16::from_le_bytes(cursor));
    let runs = AMONG_OTHER_CLUSTERS.len() as u16 / PER_NODE;
    for run in (0..runs).map(|step| (cursor % runs + step) % runs) {
        let first = AMONG_OTHER_CLUSTERS.start + run * PER_NODE;
        let is_free = |port| TcpListener::bind((ip, port)).is_ok();
        if !taken.contains(&(ip, first).into()) && (first..first + PER_NODE).all(is_free) {
            shared.write_all_at(&(run + 1).to_le_bytes(), 0)?;
            return Ok((ip, first).into());
        }
    }
    bail!("no ports in {AMONG_OTHER_CLUSTERS:?} are free on {ip}")
}
