//! What a node's reporter needs from outside itself. The simulation in the tests has another implementation.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use model::{LinkMessage, ProtocolVersion};
use wire::{Identity, Purpose, Receiver, Sender};

use crate::recorder::{self, Counted};
use crate::spool;
use crate::tuning::LINK_LIMITS;

pub trait Environment {
    fn unix_ms(&self) -> u64;

    fn cluster_version(&self) -> ProtocolVersion;

    /// All that has been counted since the last call.
    fn take_counts(&self) -> Vec<Counted>;

    async fn dial<Out: LinkMessage, In: LinkMessage>(
        &self,
        control: SocketAddr,
        purpose: Purpose,
    ) -> io::Result<(Sender<Out>, Receiver<In>)>;

    /// [`spool::write_snapshot`], without holding up the caller's thread.
    async fn write_snapshot(&self, path: PathBuf, contents: Option<Vec<u8>>) -> Result<()>;
}

/// This process, and the real network.
pub struct Process(pub Identity);

impl Environment for Process {
    fn unix_ms(&self) -> u64 {
        wire::unix_ms()
    }

    fn cluster_version(&self) -> ProtocolVersion {
        wire::cluster_version()
    }

    fn take_counts(&self) -> Vec<Counted> {
        recorder::take_all()
    }

    async fn dial<Out: LinkMessage, In: LinkMessage>(
        &self,
        control: SocketAddr,
        purpose: Purpose,
    ) -> io::Result<(Sender<Out>, Receiver<In>)> {
        let stream = match purpose {
            Purpose::UsageReplica => wire::connect_for_usage_replica(&self.0, control).await?,
            _ => wire::connect_for_usage(&self.0, control).await?,
        };
        Ok(wire::link(stream, LINK_LIMITS))
    }

    async fn write_snapshot(&self, path: PathBuf, contents: Option<Vec<u8>>) -> Result<()> {
        tokio::task::spawn_blocking(move || spool::write_snapshot(&path, contents)).await?
    }
}
