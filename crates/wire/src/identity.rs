//! Who this node is, who its peers are, and which of them may call it.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Context;
use model::{NodeConfig, Release, Role};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_parser::extensions::GeneralName;

use crate::credentials::{
    AUTHORITY_FILE, CERTIFICATE_FILE, HOSTS_SUFFIX, KEY_FILE, NODE_SUFFIX, hosts_hostname, role_hostname,
};
use crate::negotiation;

/// Every link that the cluster has. A listener turns away any other.
pub(crate) fn may_call(caller: Role, callee: Role) -> bool {
    use Role::*;
    matches!(
        (caller, callee),
        (Frontend | Worker | Control, Control)
            | (Worker, Frontend)
            | (Etcd, Etcd)
            | (Frontend | Dispatcher | Control | Worker | Placement, Placement)
            | (Frontend | Dispatcher | Worker, Worker)
    )
}

/// These roles also send their counts to control nodes.
pub fn may_report_usage(role: Role) -> bool {
    matches!(role, Role::Frontend | Role::Dispatcher | Role::Worker)
}

/// The cryptography behind all of the program's TLS.
pub fn crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it is small and quick to build")]
    let mut provider = rustls::crypto::ring::default_provider();
    // rustls picks P-384 whenever both ends have it, and it costs more than all the rest of a handshake.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    Arc::new(provider)
}

/// A node's credentials. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Identity(Arc<Inner>);

struct Inner {
    role: Role,
    listed: HashMap<SocketAddr, (Role, String)>,
    remote: (TlsConnector, TlsAcceptor),
    local: (TlsConnector, TlsAcceptor),
    to_engine: TlsConnector,
}

impl Identity {
    /// Reads what [`Authority::issue`](crate::Authority::issue) left in the node's credentials folder.
    pub fn load(config: &NodeConfig) -> anyhow::Result<Self> {
        Self::load_as(config, Release::current())
    }

    /// As [`Self::load`], speaking the protocol versions of `release`.
    pub fn load_as(config: &NodeConfig, release: &Release) -> anyhow::Result<Self> {
        let dir = &config.credentials_dir;
        let reading = |name| move || format!("reading {}", dir.join(name).display());
        let certificate = |name| CertificateDer::from_pem_file(dir.join(name)).with_context(reading(name));
        let key = PrivateKeyDer::from_pem_file(dir.join(KEY_FILE)).with_context(reading(KEY_FILE))?;
        let chain = vec![certificate(CERTIFICATE_FILE)?];
        let mut roots = RootCertStore::empty();
        // There are two while the authority is being replaced.
        let authorities = CertificateDer::pem_file_iter(dir.join(AUTHORITY_FILE));
        for authority in authorities.with_context(reading(AUTHORITY_FILE))? {
            roots.add(authority.with_context(reading(AUTHORITY_FILE))?)?;
        }
        let roots = Arc::new(roots);

        let provider = crypto_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .with_context(reading(AUTHORITY_FILE))?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        // A ticket would follow the handshake, where a local peer expects plain bytes.
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        let speaking = |protocols: Vec<Vec<u8>>| {
            let (mut client, mut server) = (client.clone(), server.clone());
            client.alpn_protocols = protocols;
            server.alpn_protocols = client.alpn_protocols.clone();
            (Arc::new(client).into(), Arc::new(server).into())
        };
        Ok(Self(Arc::new(Inner {
            role: config.node.role,
            listed: config.topology.nodes.iter().map(|it| (it.address, (it.role, it.name.clone()))).collect(),
            remote: speaking(negotiation::offer(release, false)),
            local: speaking(negotiation::offer(release, true)),
            to_engine: speaking(Vec::new()).0,
        })))
    }

    /// Plain TLS, to a port of a stock server that must prove its role.
    pub async fn connect_to_engine(
        &self,
        role: Role,
        address: SocketAddr,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<>> {
        let name = ServerName::try_from(role_hostname(role)).map_err(io::Error::other)?;
        self.0.to_engine.connect(name, TcpStream::connect(address).await?).await
    }

    pub(crate) fn role(&self) -> Role {
        self.0.role
    }

    pub(crate) fn tls(&self, same_machine: bool) -> &(TlsConnector, TlsAcceptor) {
        if same_machine { &self.0.local } else { &self.0.remote }
    }

    /// By the topology that this node started with.
    pub(crate) fn role_at(&self, address: SocketAddr) -> Option<Role> {
        self.0.listed.get(&address).map(|&(role, _)| role)
    }

    /// The name that whoever answers at `address` must prove, so that no node can pose as another.
    /// Workers and front-ends join without the others being told, so an unknown address must prove the `role` that is called.
    /// So must a worker's, since addresses are used again. [`may_answer_at`](Self::may_answer_at) checks the rest.
    pub(crate) fn expected_at(&self, address: SocketAddr, role: Role) -> io::Result<ServerName<'static>> {
        let name = match self.0.listed.get(&address) {
            Some((Role::Worker, _)) => role_hostname(Role::Worker),
            Some((_, name)) => format!("{name}{NODE_SUFFIX}"),
            None => role_hostname(role),
        };
        ServerName::try_from(name).map_err(io::Error::other)
    }

    /// Another node than the listed one may answer only if its certificate was issued for that machine's address.
    pub(crate) fn may_answer_at(&self, address: SocketAddr, peer: &Peer) -> bool {
        // Every certificate names 127.0.0.1.
        let has_succeeded_it = address.ip() != Ipv4Addr::LOCALHOST && peer.addresses.contains(&address.ip());
        self.0.listed.get(&address).is_none_or(|(_, name)| *name == peer.name || has_succeeded_it)
    }
}

/// The other end of a stream, as its certificate names it.
#[derive(Clone, Debug, PartialEq)]
pub struct Peer {
    pub role: Role,
    /// Its name in the topology.
    pub name: String,
    /// Its machine's in the cluster file, and the loopback's. It may call from another.
    pub addresses: Vec<IpAddr>,
    /// Stands for a worker's hosts. Releases up to 0.3 issued none.
    hosts_name: Option<String>,
}

impl Peer {
    /// Whether this worker was given these hosts, by its certificate or by our topology. Either may be the older.
    pub fn may_present(&self, hosts: &[model::HostSpec], topology: &model::Topology) -> bool {
        let listed = topology.nodes.iter().find(|node| node.name == self.name);
        let is_listed = listed.is_some_and(|node| hosts.iter().all(|host| node.hosts.contains(host)));
        let is_certified = self.hosts_name.as_ref().is_none_or(|name| *name == hosts_hostname(hosts));
        is_listed || is_certified && hosts.iter().all(|host| topology.may_present(&self.name, host.id))
    }

    /// Reads a certificate that the handshake has verified.
    pub(crate) fn named_in(certificate: &CertificateDer) -> Option<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let (mut names, mut addresses) = (Vec::new(), Vec::new());
        for name in &certificate.subject_alternative_name().ok()??.value.general_names {
            match *name {
                GeneralName::DNSName(name) => names.push(name),
                GeneralName::IPAddress(bytes) => {
                    addresses.extend(<[u8; 4]>::try_from(bytes).map(IpAddr::from));
                    addresses.extend(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
                }
                _ => {}
            }
        }
        Some(Self {
            addresses,
            role: Role::ALL.into_iter().find(|role| names.contains(&role_hostname(*role).as_str()))?,
            name: names.iter().find_map(|name| name.strip_suffix(NODE_SUFFIX))?.to_owned(),
            hosts_name: names.iter().find(|name| name.ends_with(HOSTS_SUFFIX)).map(|name| name.to_string()),
        })
    }
}
