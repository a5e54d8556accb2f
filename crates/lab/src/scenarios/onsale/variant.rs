//! The ways in which a sale can be harder, or easier, than the plain one.

use anyhow::{Result, ensure};
use model::Role;
use serde_json::{Value, json};

use super::Sale;
use crate::clock::{self, now_us};
use crate::faults::Fault;
use crate::functions::{Limit, Spec, Version};
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Spread, Stream};
use crate::session::{Lab, Start};

const PROVISIONING_PATIENCE_S: f64 = 300.0;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Variant {
    /// The checkout is written for Node.
    Node,
    /// The checkout is a native program.
    Native,
    /// Buyers arrive at the full rate from the first moment.
    Step,
    /// Every seat already holds another tenant's idle sandbox.
    FullHosts,
    /// At the peak the alias moves to new code: a second stampede, and a step.
    AliasMove,
    /// Two tenants each have a sale of the full size.
    TwoSales,
    /// A worker dies at the peak.
    WorkerDies,
    /// The partition's owner dies at the peak.
    OwnerDies,
    /// The date was known, and the tenant provisioned for it.
    Provisioned,
    /// The cell has seats for half the sale, and at the peak each buyer comes five times over.
    Overload,
    /// The checkout is deleted after the sale, so all its sandboxes go at once.
    Teardown,
}

impl Variant {
    pub(super) fn runtime(self) -> Runtime {
        match self {
            Self::Node => Runtime::Node,
            Self::Native => Runtime::Native,
            _ => Runtime::Python,
        }
    }

    /// How many seats the whole cell has, if not the usual. The bystanders need about a quarter of the peak.
    pub(super) fn seats(self, peak: usize) -> Option<usize> {
        match self {
            Self::FullHosts => Some(peak * 3 / 2),
            Self::Overload => Some(peak * 3 / 4),
            _ => None,
        }
    }
}

impl Sale {
    /// Returns the version to which the alias is to move, if it is.
    pub(super) async fn set_the_scene(&self, lab: &Lab) -> Result<Option<Version>> {
        match self.variant {
            Some(Variant::AliasMove) => return lab.publish(&self.checkouts[0]).await.map(Some),
            Some(Variant::FullHosts) => fill_hosts(lab).await?,
            Some(Variant::Provisioned) => self.provision(lab).await?,
            _ => {}
        }
        Ok(None)
    }

    pub(super) async fn interfere(
        &self,
        lab: &Lab,
        start: Start,
        next_version: Option<Version>,
    ) -> Result<()> {
        start.at(self.hold.start).await;
        if let Some(version) = next_version {
            return lab.move_alias(&self.checkouts[0], &version).await;
        }
        let victim = match self.variant {
            Some(Variant::WorkerDies) => lab.cluster.names(&[Role::Worker])?.swap_remove(0),
            Some(Variant::OwnerDies) => lab.cluster.owner(0).await?,
            Some(Variant::Teardown) => {
                start.at(self.aftermath.start + 0.1).await;
                return lab.delete(&self.checkouts[0]).await;
            }
            _ => return Ok(()),
        };
        let fault = lab.inject(Fault::Kill(victim)).await?;
        start.at(self.hold.end).await;
        lab.heal(fault).await?;
        lab.cluster.until_serving().await
    }

    async fn provision(&self, lab: &Lab) -> Result<()> {
        let (checkout, began_us) = (&self.checkouts[0], now_us());
        let path = format!("/2019-09-30/functions/{}/provisioned-concurrency?Qualifier=live", checkout.name);
        // Concurrency wanders about its mean, so a tenant would leave a margin.
        let request = json!({ "ProvisionedConcurrentExecutions": self.peak * 11 / 10 });
        lab.cluster.api.call(&checkout.keys, "PUT", &path, request).await?;
        let waited_s = || (now_us() - began_us) as f64 / 1e6;
        while lab.cluster.api.call(&checkout.keys, "GET", &path, Value::Null).await?["Status"] != "READY" {
            ensure!(waited_s() < PROVISIONING_PATIENCE_S, "the provisioned concurrency never became ready");
            clock::sleep(0.1).await;
        }
        lab.report("provisioning_s", waited_s());
        Ok(())
    }
}

async fn fill_hosts(lab: &Lab) -> Result<()> {
    let (seats, _) = occupancy(lab).await?;
    let spec = Spec { partition: Some(0), limit: Limit::Tenant(seats), ..Spec::new(Runtime::Native) };
    let squatters = lab.deploy_all(vec![spec; 10]).await?;
    let calls = squatters.iter().map(|function| Call::to(function).lasting(Spread::fixed(8.0)));
    let rate = f64::from(seats) * 1.05 / 8.0;
    lab.drive("filling the hosts", Stream::new(Pace::Open(vec![(0.0, rate), (8.0, rate)]), calls)).await?;
    let (seats, resident) = occupancy(lab).await?;
    lab.report("full_seats_share", f64::from(resident) / f64::from(seats));
    Ok(())
}

/// The cell's seats, and how many of them hold a sandbox.
pub(super) async fn occupancy(lab: &Lab) -> Result<(u32, u32)> {
    let hosts = lab.cluster.partitions().await?.swap_remove(0).live.into_iter().flat_map(|live| live.hosts);
    Ok(hosts.fold((0, 0), |(seats, resident), host| (seats + host.seats, resident + host.resident)))
}
