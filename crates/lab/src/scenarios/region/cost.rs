//! What the cluster and the generator spend in some seconds of a load.

use std::ops::Range;

use anyhow::Result;
use model::Role;

use crate::cpu;
use crate::histogram::Histogram;
use crate::session::{Lab, Start};

const LEASES: &str = "lanternfish_warm_lease_seconds";
const ROUND_TRIPS: &str = "lanternfish_link_round_trip_seconds";

pub struct Cost {
    pub cluster_us: f64,
    pub lab_us: f64,
    /// From the nodes' own metrics, so they are known for other machines too, but leave out sandboxes.
    pub roles_us: Vec<(Role, f64)>,
    pub leases: Histogram,
    /// On the front-ends' links. They include the time until the other end reads its socket.
    pub round_trips: Histogram,
}

impl Cost {
    pub async fn during(lab: &Lab, start: Start, seconds: Range<f64>) -> Result<Self> {
        start.at(seconds.start).await;
        let before = Self::so_far(lab).await?;
        start.at(seconds.end).await;
        Ok(Self::so_far(lab).await?.since(before))
    }

    async fn so_far(lab: &Lab) -> Result<Self> {
        let (cluster_us, lab_us) = (lab.cluster.cpu_us()?, cpu::of_lab_us());
        let mut roles_us = Vec::new();
        for role in [Role::Frontend, Role::Placement, Role::Worker] {
            roles_us.push((role, lab.cluster.metric(role, "process_cpu_seconds_total").await? * 1e6));
        }
        let leases = lab.cluster.histogram(Role::Frontend, LEASES).await?;
        let round_trips = lab.cluster.histogram(Role::Frontend, ROUND_TRIPS).await?;
        Ok(Self { cluster_us, lab_us, roles_us, leases, round_trips })
    }

    fn since(self, before: Self) -> Self {
        let roles = self.roles_us.into_iter().zip(before.roles_us);
        Self {
            cluster_us: self.cluster_us - before.cluster_us,
            lab_us: self.lab_us - before.lab_us,
            roles_us: roles.map(|((role, after_us), (_, before_us))| (role, after_us - before_us)).collect(),
            leases: self.leases.since(&before.leases),
            round_trips: self.round_trips.since(&before.round_trips),
        }
    }
}
