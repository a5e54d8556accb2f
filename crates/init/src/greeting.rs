//! What an init sends first on each connection to its worker. The worker answers with one byte, or hangs up if it can't.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use crate::AccountKey;

/// If an outbound connection takes longer than this from when init asked, init asks again before it keeps it.
pub const PERMIT_LIFETIME: Duration = Duration::from_secs(1);

pub struct Greeting {
    pub key: AccountKey,
    /// Asks only whether the sandbox may connect there, and the answer is 1 if so. Without one, the connection is for the platform's API.
    pub destination: Option<IpAddr>,
}

impl Greeting {
    pub fn encode(&self) -> [[u8; 16]; 2] {
        let address = match self.destination {
            Some(IpAddr::V4(ip)) => ip.to_ipv6_mapped(),
            Some(IpAddr::V6(ip)) => ip,
            None => Ipv6Addr::UNSPECIFIED,
        };
        [self.key, address.octets()]
    }

    pub fn decode([key, address]: [[u8; 16]; 2]) -> Self {
        let address = Some(IpAddr::from(address)).filter(|ip| !ip.is_unspecified());
        Self { key, destination: address.map(|ip| ip.to_canonical()) }
    }
}
