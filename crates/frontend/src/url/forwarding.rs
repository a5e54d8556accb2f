//! The `X-Forwarded-` headers, which tell a handler who called and how. Web frameworks believe them, so only
//! a proxy that the operator trusts may supply them.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// Beside `x-forwarded-*`, these are what frameworks commonly take the client's address from.
const OTHER_FORWARDING_HEADERS: [&str; 2] = ["forwarded", "x-real-ip"];

/// The other end of a connection.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    pub uses_tls: bool,
    pub is_trusted_proxy: bool,
}

/// Replaces the forwarding headers, or adds to those of a trusted proxy.
pub fn set_headers(headers: &mut BTreeMap<String, String>, peer: Peer, host: &str) {
    if !peer.is_trusted_proxy {
        headers.retain(|name, _| {
            // WSGI and CGI give `x_forwarded_for` the same name as `x-forwarded-for`.
            let name = name.replace('_', "-");
            !name.starts_with("x-forwarded-") && !OTHER_FORWARDING_HEADERS.contains(&name.as_str())
        });
    }
    let address = peer.address.to_string();
    let chain = headers.entry("x-forwarded-for".into());
    chain.and_modify(|chain| chain.extend([", ", &address])).or_insert(address);

    let scheme = if peer.uses_tls { "https" } else { "http" };
    let scheme = headers.entry("x-forwarded-proto".into()).or_insert_with(|| scheme.into());
    let default_port = if scheme == "https" { 443 } else { 80 };
    let port = host.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    headers.entry("x-forwarded-port".into()).or_insert_with(|| port.unwrap_or(default_port).to_string());
}
