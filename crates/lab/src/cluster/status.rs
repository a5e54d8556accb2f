//! The parts of `/lanternfish/v1/status` that the lab reads.
//!
//! The lab has its own types for them, so that it can also drive an older build of the platform.

use std::time::Duration;

use model::HostId;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Partition {
    pub epoch: u64,
    pub owner: Option<String>,
    pub live: Option<PartitionStatus>,
}

#[derive(Deserialize)]
pub struct PartitionStatus {
    pub serving: bool,
    pub hosts: Vec<HostStatus>,
}

#[derive(Deserialize)]
pub struct HostStatus {
    pub host: HostId,
    pub condition: String,
    pub seats: u32,
    pub resident: u32,
    pub running: u32,
    pub since_last_lease: Option<Duration>,
}
