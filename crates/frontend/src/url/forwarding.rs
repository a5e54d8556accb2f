//! The `X-Forwarded-` headers, which tell a handler who called and how. Web frameworks believe them, so only
//! a proxy that the operator trusts may supply them.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// Proxies and CDNs name the client's address or scheme in headers whose names contain one of these, such as `x-forwarded-for`,
/// `true-client-ip` and `cf-connecting-ip`. Libraries try a list of them, and believe the first that they find.
#[rustfmt::skip]
const FORWARDING_NAMES: [&str; 22] = [
    "forwarded", "client-ip", "clientip", "connecting-ip", "real-ip", "remote-ip", "remote-addr", "originating-ip",
    "appengine-user-ip", "proxyuser-ip", "azure-socketip", "cf-pseudo-ipv4", "envoy-external-address", "cloudfront-viewer-address",
    "cf-visitor", "front-end-https", "x-url-scheme", "x-arr-ssl", "connection-ip", "x-original-host", "x-original-url",
    "x-rewrite-url",
];

/// The other end of a connection.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    pub uses_tls: bool,
    pub is_trusted_proxy: bool,
}

/// Replaces the forwarding headers, or adds to those of a trusted proxy.
pub fn set_headers(headers: &mut BTreeMap<String, String>, peer: Peer, host: &str) {
    headers.retain(|name, _| {
        // WSGI, CGI and PHP give `x_forwarded_for` or `x.forwarded.for` the same name as `x-forwarded-for`.
        let usual = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "-");
        // A proxy sets only these, and may pass the others on from its client.
        let is_from_proxy = usual == *name && (name == "forwarded" || name.starts_with("x-forwarded-"));
        let is_misspelt_trace = usual == "x-amzn-trace-id" && usual != *name;
        let is_forwarding = matches!(usual.as_str(), "x-host" | "x-scheme")
            || FORWARDING_NAMES.iter().any(|part| usual.contains(part));
        !is_misspelt_trace && (!is_forwarding || peer.is_trusted_proxy && is_from_proxy)
    });
    let address = peer.address.to_string();
    let chain = headers.entry("x-forwarded-for".into());
    chain.and_modify(|chain| chain.extend([", ", &address])).or_insert(address);

    let scheme = if peer.uses_tls { "https" } else { "http" };
    let scheme = headers.entry("x-forwarded-proto".into()).or_insert_with(|| scheme.into());
    let default_port = if scheme == "https" { 443 } else { 80 };
    let port = host.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    headers.entry("x-forwarded-port".into()).or_insert_with(|| port.unwrap_or(default_port).to_string());
}
