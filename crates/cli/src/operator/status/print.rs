//! A status as tables, for people.

use std::collections::BTreeMap;

use model::api::{BucketStatus, TenantSummary};
use serde::Serialize;

use super::{HostRow, NodeRow, PartitionRow, Status};
use crate::output::{say, table};

impl Status {
    pub(super) fn print(&self) {
        let node = |node: &NodeRow| {
            let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
            let release = node.release.clone().unwrap_or("-".into());
            [node.name.clone(), node.machine.clone(), pid, word(&node.state), release, self.work_of(node)]
        };
        table(["NODE", "MACHINE", "PID", "STATE", "RELEASE", ""], self.nodes.iter().map(node));
        self.cluster_version.inspect(|version| say!("Cluster version: {version}"));
        say!("");
        if let Some(error) = &self.error {
            return say!("Partitions are unknown: {error}");
        }
        let partition = |row: &PartitionRow| {
            let hosts = || self.hosts.iter().filter(|host| host.partition == row.id);
            let serving = hosts().filter(|host| host.is_serving()).count();
            let busiest = row.busiest.iter().take(3).map(|it| format!("{} ({})", it.tenant, it.running));
            [
                row.id.to_string(),
                row.owner.clone().unwrap_or("-".into()),
                row.epoch.to_string(),
                if row.serving { "serving" } else { "not serving" }.into(),
                format!("{serving} of {}", hosts().count()),
                row.tenants.to_string(),
                row.running.to_string(),
                row.load.map_or("-".into(), |load| format!("{load:.1}x")),
                busiest.collect::<Vec<_>>().join(", "),
            ]
        };
        let heading =
            ["PARTITION", "OWNER", "EPOCH", "STATE", "HOSTS", "TENANTS", "RUNNING", "LOAD", "BUSIEST"];
        table(heading, self.partitions.iter().map(partition));
        self.moves().for_each(|what| say!("Moving: {what}"));
        for name in self.removed_workers() {
            say!(
                "{name} has left the cluster file, and its hosts are still on a roster; drain or retire it."
            );
        }
        self.bucket.iter().for_each(print_bucket);
    }

    /// Hosts are summed by worker, as there may be thousands.
    fn work_of(&self, node: &NodeRow) -> String {
        let hosts: Vec<_> = self.hosts.iter().filter(|host| host.worker == node.name).collect();
        if hosts.is_empty() {
            return String::new();
        }
        let mut conditions = BTreeMap::<String, u32>::new();
        for host in &hosts {
            *conditions.entry(host.condition.as_ref().map_or("unknown".into(), word)).or_default() += 1;
        }
        let conditions: Vec<_> = conditions.iter().map(|(name, count)| format!("{count} {name}")).collect();
        let (resident, running) = hosts.iter().fold((0, 0), |sum, h| (sum.0 + h.resident, sum.1 + h.running));
        format!("hosts: {}; sandboxes: {resident}, {running} running", conditions.join(", "))
    }

    fn moves(&self) -> impl Iterator<Item = String> {
        let tenants = self.moving_tenants.iter().filter_map(
            |TenantSummary { name, partition, moving_from, .. }| {
                Some(format!("tenant {name}, from partition {} to {partition}", (*moving_from)?))
            },
        );
        let hosts = self.hosts.iter().filter_map(|HostRow { id, partition, moving_to, .. }| {
            Some(format!("host {id}, from partition {partition} to {}", (*moving_to)?))
        });
        tenants.chain(hosts)
    }
}

fn print_bucket(BucketStatus { location, error, missing_code, damaged, migrating }: &BucketStatus) {
    say!("\nBucket {location}: {}", error.as_deref().unwrap_or("ok"));
    if *missing_code > 0 {
        say!("It lacks {missing_code} zip(s) that are in use; see docs/bucket.md");
    }
    damaged.iter().for_each(|key| say!("Damaged or missing within the last hour: {key}"));
    migrating.iter().for_each(|(what, left)| say!("Migrating {what} to it: {left} left"));
}

/// An enum's name as `--json` gives it.
fn word(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().replace('"', "")
}
