//! Private networks, which a tenant's functions reach only if the operator has granted them.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;
use std::sync::{LazyLock, RwLock};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

static PRIVATE_RANGES: LazyLock<[IpNet; 7]> = LazyLock::new(|| {
    [
        "10.0.0.0/8",
        "100.64.0.0/10",
        "172.16.0.0/12",
        "192.168.0.0/16",
        "198.18.0.0/15",
        "fc00::/7",
        "fec0::/10",
    ]
    .map(|range| range.parse().expect("a valid network"))
});

pub fn is_private(ip: IpAddr) -> bool {
    PRIVATE_RANGES.iter().any(|range| range.contains(&ip.to_canonical()))
}

/// The cluster's machines that this node has heard of since it started. Its topology may be older than they are.
static ADDED_MACHINES: RwLock<BTreeSet<IpAddr>> = RwLock::new(BTreeSet::new());

/// Returns whether any of them is news.
pub fn learn_added_machines(addresses: &[IpAddr]) -> bool {
    let mut known = ADDED_MACHINES.write().expect("nothing panics while holding it");
    let before = known.len();
    known.extend(addresses.iter().map(IpAddr::to_canonical));
    known.len() > before
}

pub fn is_added_machine(ip: IpAddr) -> bool {
    ADDED_MACHINES.read().expect("nothing panics while holding it").contains(&ip.to_canonical())
}

/// Those that one tenant has been granted, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrivateNetworks(Vec<IpNet>);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NetworkError {
    #[error("A network is written like 10.20.0.0/16, fd12:3456::/32 or 10.20.0.5")]
    Malformed,
    #[error("{0} is ambiguous. Write {network} for the network, or {address} for one address", network = .0.trunc(), address = .0.addr())]
    HasHostBits(IpNet),
    #[error(
        "{0} has no private address. Public addresses need no grant, and link-local and loopback ones can't be granted"
    )]
    NotPrivate(IpNet),
    #[error("A tenant may have {} private networks", PrivateNetworks::MAX)]
    TooMany,
    #[error("The tenant has not been granted {0}")]
    NotGranted(IpNet),
    #[error(
        "{network} would stay open as part of {wider}. Grant the parts of {wider} that the tenant is to keep, and withdraw {wider}"
    )]
    WithinWider { network: IpNet, wider: IpNet },
}

impl PrivateNetworks {
    const MAX: usize = 64;

    pub fn grant(&mut self, network: &str) -> Result<(), NetworkError> {
        let network = parse(network)?;
        if !PRIVATE_RANGES.iter().any(|range| range.contains(&network) || network.contains(range)) {
            return Err(NetworkError::NotPrivate(network));
        }
        match self.0.binary_search(&network) {
            Ok(_) => {}
            Err(_) if self.0.len() >= Self::MAX => return Err(NetworkError::TooMany),
            Err(place) => self.0.insert(place, network),
        }
        Ok(())
    }

    /// Undoes those grants, and leaves narrower ones.
    pub fn withdraw(&mut self, networks: &[String]) -> Result<(), NetworkError> {
        let mut withdrawn = Vec::new();
        for network in networks {
            let network = parse(network)?;
            let place = self.0.binary_search(&network).map_err(|_| self.check_is_closed(network));
            withdrawn.push(match place {
                Ok(place) => self.0.remove(place),
                Err(closed) => return closed.and(Err(NetworkError::NotGranted(network))),
            });
        }
        withdrawn.into_iter().try_for_each(|network| self.check_is_closed(network))
    }

    pub fn contains(&self, ip: IpAddr) -> bool {
        self.0.iter().any(|network| network.contains(&ip.to_canonical()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn check_is_closed(&self, network: IpNet) -> Result<(), NetworkError> {
        let wider = self.0.iter().find(|wider| wider.contains(&network));
        wider.map_or(Ok(()), |&wider| Err(NetworkError::WithinWider { network, wider }))
    }
}

impl fmt::Display for PrivateNetworks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let networks: Vec<_> = self.0.iter().map(IpNet::to_string).collect();
        f.write_str(&if networks.is_empty() { "none".into() } else { networks.join(", ") })
    }
}

fn parse(text: &str) -> Result<IpNet, NetworkError> {
    // `ipnet` alone would accept leading zeros, which other tools read as octal.
    let address = text.split('/').next().and_then(|address| address.parse::<IpAddr>().ok());
    let network =
        address.and_then(|address| if text.contains('/') { text.parse().ok() } else { Some(address.into()) });
    let network: IpNet = network.ok_or(NetworkError::Malformed)?;
    if network == network.trunc() { Ok(network) } else { Err(NetworkError::HasHostBits(network)) }
}
