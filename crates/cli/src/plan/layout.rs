//! Gives each node of a cluster file its addresses, and each worker its hosts.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use model::{HostId, HostSpec, Node, PartitionId, Role, Topology};

use super::file::{ClusterFile, MachineEntry};
use super::ports::Ports;
use crate::names::{plain_name, role_and_number};

/// A node that stays on its machine keeps the ports that it had in `previous`.
pub fn lay_out(file: &ClusterFile, previous: Option<&Topology>, ports: Ports) -> Result<Topology> {
    let old_nodes = previous.map_or(&[][..], |topology| &topology.nodes);
    let mut taken: BTreeSet<SocketAddr> = old_nodes.iter().map(|node| node.metrics).collect();
    let mut nodes = Vec::new();
    for machine in &file.machines {
        machine.check_name()?;
        let ip = machine.resolve()?;
        let mut public_ports = machine.port..=u16::MAX;
        for name in &machine.nodes {
            let (role, number) = role_and_number(name)?;
            let old = old_nodes.iter().find(|old| old.name == *name && old.metrics.ip() == ip);
            let metrics = old.map_or_else(|| ports.take(ip, &taken), |old| Ok(old.metrics))?;
            taken.insert(metrics);
            let beside = |offset| SocketAddr::new(ip, metrics.port() + offset);
            let old_hosts = old_nodes.iter().find(|old| old.name == *name).map_or(&[][..], |old| &old.hosts);
            let node = Node {
                name: name.clone(),
                role,
                machine: machine.name.clone(),
                zone: machine.zone_of(number)?,
                metrics,
                address: match role {
                    Role::Frontend if machine.port != 0 => {
                        SocketAddr::new(ip, public_ports.next().context("out of ports for front-ends")?)
                    }
                    _ => beside(1),
                },
                peer_address: (role == Role::Etcd).then(|| beside(2)),
                hosts: if role == Role::Worker {
                    hosts_of(number, old_hosts, machine, file)?
                } else {
                    Vec::new()
                },
            };
            nodes.push((number, node));
        }
    }
    nodes.sort_by_key(|(number, node)| (node.role, *number));
    let nodes = nodes.into_iter().map(|(_, node)| node).collect();
    let topology = Topology { region: file.region.clone(), partitions: file.partitions, nodes };
    previous.map_or(Ok(()), |previous| check_change(previous, &topology))?;
    check(&topology)?;
    super::zones::check(&topology)?;
    Ok(topology)
}

/// Deals hosts round the partitions, so that losing a worker costs every partition a little. A worker's `old` hosts
/// stay where they are, so its new ones go to partitions that have been added.
fn hosts_of(
    worker: u16,
    old: &[HostSpec],
    machine: &MachineEntry,
    file: &ClusterFile,
) -> Result<Vec<HostSpec>> {
    let count = machine.hosts_per_worker.or(file.hosts_per_worker).unwrap_or(file.partitions);
    ensure!(file.partitions > 0, "a cluster needs a partition");
    ensure!((1..=HostId::PER_WORKER).contains(&count), "a worker has 1 to {} hosts", HostId::PER_WORKER);
    let (worker, count) = (u32::from(worker), u32::from(count));
    let partitions = u32::from(file.partitions);
    let mut hosts: Vec<_> = old.iter().take(count as usize).copied().collect();
    for index in hosts.len() as u32..count {
        let in_turn =
            (0..partitions).map(|step| PartitionId(((worker * count + index + step) % partitions) as u16));
        let emptiest = in_turn.min_by_key(|&it| hosts.iter().filter(|host| host.partition == it).count());
        let id = HostId(worker * u32::from(HostId::PER_WORKER) + index);
        hosts.extend(emptiest.map(|partition| HostSpec { id, partition }));
    }
    Ok(hosts)
}

fn check(topology: &Topology) -> Result<()> {
    let region = &topology.region;
    plain_name(region).map_err(|error| anyhow::anyhow!("the region is {region:?}; {error}"))?;
    for pair in topology.nodes.windows(2) {
        ensure!(pair[0].name != pair[1].name, "{} is listed twice", pair[0].name);
    }
    for role in Role::ALL {
        let count = topology.with_role(role).count();
        match role {
            Role::Etcd => {
                ensure!([3, 5].contains(&count), "a cluster has three etcd nodes or five, not {count}")
            }
            Role::Nats => ensure!(count == 3, "a cluster has three nats nodes, not {count}"),
            _ => ensure!(count > 0, "a cluster needs a {role} node"),
        }
    }
    let served: BTreeSet<_> =
        topology.nodes.iter().flat_map(|node| &node.hosts).map(|h| h.partition).collect();
    ensure!(
        served.len() == usize::from(topology.partitions),
        "only {} of {} partitions would have a host; add workers, or hosts to each worker",
        served.len(),
        topology.partitions
    );
    Ok(())
}

/// Refuses what would strand tenants, or the runs on a host, in a partition that no longer knows them.
fn check_change(old: &Topology, new: &Topology) -> Result<()> {
    // Release 0.1.0 took regions that no client can sign for, and those must be correctable.
    ensure!(
        new.region == old.region || plain_name(&old.region).is_err(),
        "this cluster's region is {}, which its ARNs name",
        old.region
    );
    ensure!(
        new.partitions >= old.partitions,
        "the cluster has {} partitions, and can't lose any",
        old.partitions
    );
    let members = |topology: &Topology| topology.with_role(Role::Etcd).count();
    ensure!(members(new) >= members(old), "the cluster has {} etcd nodes, and can't lose any", members(old));
    for worker in new.with_role(Role::Worker) {
        let Some(before) = old.nodes.iter().find(|node| node.name == worker.name) else { continue };
        ensure!(
            worker.hosts.starts_with(&before.hosts),
            "this would take hosts from {}; drain it and add a worker of another number instead",
            worker.name
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster(workers: &str) -> ClusterFile {
        let text = format!(
            r#"region = "test-1"
            partitions = 2
            [[machine]]
            name = "a"
            address = "192.0.2.1"
            nodes = [{workers}, "etcd-0", "etcd-1", "etcd-2", "nats-0", "nats-1", "nats-2",
                     "control-0", "placement-0", "frontend-0", "frontend-1", "dispatcher-0"]"#
        );
        toml::from_str(&text).unwrap()
    }

    fn refusal(file: &ClusterFile, previous: Option<&Topology>) -> String {
        lay_out(file, previous, Ports::Lowest).unwrap_err().to_string()
    }

    #[test]
    fn changing_the_workers_moves_no_other_node() {
        let before = lay_out(&cluster(r#""worker-0", "worker-1""#), None, Ports::Lowest).unwrap();
        let after = lay_out(&cluster(r#""worker-2", "worker-1""#), Some(&before), Ports::Lowest).unwrap();

        let new: Vec<_> = after.nodes.iter().filter(|node| !before.nodes.contains(node)).collect();
        assert_eq!(new.len(), 1);
        assert_eq!(new[0].hosts.iter().map(|host| host.id.0).collect::<Vec<_>>(), [2000, 2001]);
        assert!(before.nodes.iter().all(|node| node.metrics != new[0].metrics));
    }

    #[test]
    fn a_region_is_a_plain_name_that_never_changes() {
        let mut file = cluster(r#""worker-0""#);
        let before = lay_out(&file, None, Ports::Lowest).unwrap();
        for region in ["test-1 ", "", "eu/west"] {
            file.region = region.into();
            assert!(refusal(&file, None).contains("expected letters"));
        }
        file.region = "test-2".into();
        assert!(refusal(&file, Some(&before)).contains("region is test-1"));
    }

    #[test]
    fn an_added_partition_gets_the_added_hosts() {
        let mut file = ClusterFile { hosts_per_worker: Some(4), ..cluster(r#""worker-0", "worker-1""#) };
        let before = lay_out(&file, None, Ports::Lowest).unwrap();
        file.partitions = 3;
        assert!(refusal(&file, Some(&before)).contains("add workers, or hosts"));

        file.hosts_per_worker = Some(6);
        for worker in lay_out(&file, Some(&before), Ports::Lowest).unwrap().with_role(Role::Worker) {
            assert_eq!(Vec::from_iter(worker.hosts.iter().map(|host| host.partition.0)), [0, 1, 0, 1, 2, 2]);
        }
    }

    #[test]
    fn mistakes_are_named() {
        assert!(refusal(&cluster(r#""worker-0", "worker-0""#), None).contains("twice"));
        assert!(refusal(&cluster(r#""wroker-0""#), None).contains("a role and a number"));
        assert!(refusal(&cluster(r#""worker-0", "etcd-3""#), None).contains("three etcd"));

        let mut file = cluster(r#""worker-0", "worker-1""#);
        let before = lay_out(&file, None, Ports::Lowest).unwrap();
        file.hosts_per_worker = Some(1);
        assert!(refusal(&file, Some(&before)).contains("take hosts from worker-0"));

        let five = lay_out(&cluster(r#""worker-0", "etcd-3", "etcd-4""#), None, Ports::Lowest).unwrap();
        assert!(refusal(&cluster(r#""worker-0""#), Some(&five)).contains("has 5 etcd nodes"));
    }
}
