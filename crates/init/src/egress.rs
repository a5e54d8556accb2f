//! Where a sandbox may connect to, and from.

use std::io;
use std::net::{IpAddr, SocketAddr};

use ipnet::{IpNet, Ipv6Net};
use model::{NodeConfig, PrivateNetworks};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::ports::Ports;
use crate::{nat64, route};

/// Closed whatever the operator allows: this machine, link-local addresses, clouds' metadata services,
/// multicast, and IPv6 addresses that stand for IPv4 ones.
const NEVER: &str = "0.0.0.0/8 127.0.0.0/8 169.254.0.0/16 100.100.100.200/32 168.63.129.16/32 192.0.0.0/24 \
    224.0.0.0/3 ::/8 2001::/32 2002::/16 fd00:ec2::/32 fd20:ce::254/128 fe80::/10 ff00::/8";

#[derive(Clone, Serialize, Deserialize)]
pub struct EgressPolicy {
    never: Vec<IpNet>,
    nat64_prefixes: Vec<Ipv6Net>,
    /// The machine's own, to which init forwards queries.
    pub name_servers: Vec<SocketAddr>,
    pub source_ports: Option<Ports>,
}

impl EgressPolicy {
    pub fn new(config: &NodeConfig) -> Self {
        let nodes = config.topology.nodes.iter();
        let cluster = nodes.flat_map(|node| [Some(node.address), node.peer_address, Some(node.metrics)]);
        let mut policy = Self::around(cluster.flatten().map(|address| address.ip()));
        policy.nat64_prefixes = [&config.settings.nat64_prefixes[..], &nat64::discover_prefixes()].concat();
        let resolv_conf = std::fs::read_to_string("/etc/resolv.conf").unwrap_or_default();
        let servers =
            resolv_conf.lines().filter_map(|line| line.strip_prefix("nameserver")?.trim().parse().ok());
        policy.name_servers = servers.map(|ip| SocketAddr::new(ip, 53)).collect();
        policy.source_ports = Ports::of_this_machine();
        if policy.source_ports.is_none() {
            tracing::warn!("before Linux 6.3 one tenant can take all source ports; see docs/networks.md");
        }
        policy
    }

    fn around(cluster: impl Iterator<Item = IpAddr>) -> Self {
        let mut never: Vec<IpNet> =
            NEVER.split(' ').map(|net| net.parse().expect("a valid network")).collect();
        never.extend(cluster.map(|ip| IpNet::from(ip.to_canonical())));
        Self {
            never: IpNet::aggregate(&never),
            nat64_prefixes: vec![],
            name_servers: vec![],
            source_ports: None,
        }
    }

    /// Fails with `EACCES` if `destination` is closed to every tenant. The machine's own addresses can change,
    /// so they are looked up each time.
    pub fn check(&self, destination: SocketAddr) -> io::Result<()> {
        let embedded = nat64::embedded_addresses(destination.ip(), &self.nat64_prefixes);
        // A machine behind NAT64 may have no IPv4 routes at all, which is no reason to refuse.
        let is_open = |ip: IpAddr| {
            self.permits(ip)
                && route::leaves_machine((ip, destination.port()).into()).unwrap_or_else(is_unroutable)
        };
        let permitted = self.permits(destination.ip())
            && embedded.into_iter().all(|ip| is_open(ip.into()))
            && route::leaves_machine(destination)?;
        if permitted { Ok(()) } else { Err(Errno::ACCESS.into()) }
    }

    /// For a connection that the platform makes on a tenant's behalf. The error is for that tenant to read.
    pub fn check_for_tenant(
        &self,
        destination: SocketAddr,
        networks: &PrivateNetworks,
    ) -> anyhow::Result<()> {
        let ip = destination.ip();
        anyhow::ensure!(
            !self.permits(ip) || self.is_granted(ip, networks),
            "{ip} is in a private network that the operator has not granted to this account"
        );
        self.check(destination).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => anyhow::anyhow!("{ip} is closed to functions"),
            _ => anyhow::anyhow!("can't reach {ip}: {error}"),
        })
    }

    /// Whether `ip` is, or stands for, a machine that this process has heard of since it started.
    pub fn is_added_machine(&self, ip: IpAddr) -> bool {
        let embedded = nat64::embedded_addresses(ip, &self.nat64_prefixes).into_iter().map(IpAddr::from);
        embedded.chain([ip]).any(model::is_added_machine)
    }

    pub fn needs_grant(&self, ip: IpAddr) -> bool {
        !self.is_granted(ip, &PrivateNetworks::default())
    }

    /// Whether `networks` has each private address that `ip` is, or stands for.
    pub fn is_granted(&self, ip: IpAddr, networks: &PrivateNetworks) -> bool {
        let embedded = nat64::embedded_addresses(ip, &self.nat64_prefixes).into_iter().map(IpAddr::from);
        embedded.chain([ip]).all(|ip| !model::is_private(ip) || networks.contains(ip))
    }

    fn permits(&self, ip: IpAddr) -> bool {
        !self.never.iter().any(|network| network.contains(&ip.to_canonical())) && !model::is_added_machine(ip)
    }
}

fn is_unroutable(error: io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NetworkUnreachable | io::ErrorKind::HostUnreachable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowing_everything_opens_private_ranges_but_not_the_cluster_or_metadata() {
        let policy = EgressPolicy::around(["10.0.0.7".parse().unwrap()].into_iter());
        let permits = |networks: &PrivateNetworks, ip: &str| {
            policy.permits(ip.parse().unwrap()) && policy.is_granted(ip.parse().unwrap(), networks)
        };
        let mut networks = PrivateNetworks::default();
        assert!(permits(&networks, "203.0.113.9") && permits(&networks, "2001:db8::9"));
        assert!(!permits(&networks, "10.0.0.8") && !permits(&networks, "::ffff:10.0.0.8"));

        networks.grant("0.0.0.0/0").unwrap();
        networks.grant("::/0").unwrap();
        assert!(permits(&networks, "10.0.0.8"));
        for ip in
            ["10.0.0.7", "::ffff:127.0.0.1", "169.254.169.254", "fd00:ec2::254", "64:ff9b::a00:7", "::1"]
        {
            assert!(!permits(&networks, ip), "{ip}");
        }
    }
}
