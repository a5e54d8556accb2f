//! The cluster's certificate authority.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use model::{HostSpec, Node, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

/// The authority's certificate. It is public, and in every node's credentials folder.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// A node's certificate, good for serving and for calling.
pub const CERTIFICATE_FILE: &str = "node.pem";
/// A node's private key, as PKCS #8.
pub const KEY_FILE: &str = "node.key";
const AUTHORITY_KEY_FILE: &str = "ca.key";
/// The new authority's key, during a rotation.
const NEXT_KEY_FILE: &str = "next-ca.key";
const PEM_END: &str = "-----END CERTIFICATE-----";

pub(crate) const NODE_SUFFIX: &str = ".node.lanternfish.internal";
pub(crate) const HOSTS_SUFFIX: &str = ".hosts.lanternfish.internal";

/// A name in the certificate of every node of this role, and of no other. Engines admit clients by it.
pub fn role_hostname(role: Role) -> String {
    format!("{role}.role.lanternfish.internal")
}

/// A name in the certificate of this node alone.
pub fn node_hostname(name: &str) -> String {
    format!("{name}{NODE_SUFFIX}")
}

/// A name in a worker's certificate that stands for its hosts. It is a digest, since there may be hundreds.
pub(crate) fn hosts_hostname(hosts: &[HostSpec]) -> String {
    let list = String::from_iter(hosts.iter().map(|host| format!("{}:{} ", host.id, host.partition)));
    hex::encode(&digest(&SHA256, list.as_bytes()).as_ref()[..20]) + HOSTS_SUFFIX
}

/// Signs the certificates of one cluster. No node needs its key.
pub struct Authority {
    dir: PathBuf,
    /// The contents of [`AUTHORITY_FILE`]: the signer's certificate, and during a rotation one more that nodes trust.
    certificates: Vec<String>,
    issuer: Issuer<'static, KeyPair>,
    key_file: &'static str,
}

/// The stages of replacing an authority. Nodes that are one stage apart accept one another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rotation {
    Settled,
    TrustingNew,
    SigningWithNew,
}

/// The contents of a node's [`AUTHORITY_FILE`], [`CERTIFICATE_FILE`] and [`KEY_FILE`].
#[derive(Serialize, Deserialize)]
pub struct Credentials {
    pub authorities: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        write_private(dir, AUTHORITY_FILE, &self.authorities)?;
        write_private(dir, KEY_FILE, &self.key)?;
        write_private(dir, CERTIFICATE_FILE, &self.certificate)
    }
}

impl Authority {
    /// Opens the authority kept in `dir`, making it if there is none.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        if !dir.join(AUTHORITY_FILE).exists() {
            // The certificate goes last: its presence says that the authority is complete.
            write_private(dir, AUTHORITY_FILE, &create_authority(dir, AUTHORITY_KEY_FILE)?)?;
        }
        let read = |name| {
            let path = dir.join(name);
            std::fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))
        };
        let bundle = read(AUTHORITY_FILE)?;
        let signer = CertificateDer::from_pem_slice(bundle.as_bytes())?;
        let certificates = bundle.split_inclusive(PEM_END).filter(|pem| pem.ends_with(PEM_END));
        let certificates = certificates.map(|pem| format!("{}\n", pem.trim())).collect();
        for key_file in [NEXT_KEY_FILE, AUTHORITY_KEY_FILE].into_iter().filter(|name| dir.join(name).exists())
        {
            let key = KeyPair::from_pem(&read(key_file)?)?;
            if signer.windows(key.public_key_raw().len()).any(|part| part == key.public_key_raw()) {
                let issuer = Issuer::from_ca_cert_der(&signer, key)?;
                return Ok(Self { dir: dir.into(), certificates, issuer, key_file });
            }
        }
        bail!("{} is missing, or is not the key of {AUTHORITY_FILE}", dir.join(AUTHORITY_KEY_FILE).display())
    }

    pub fn rotation(&self) -> Rotation {
        match (self.certificates.len(), self.key_file) {
            (1, _) => Rotation::Settled,
            (_, AUTHORITY_KEY_FILE) => Rotation::TrustingNew,
            _ => Rotation::SigningWithNew,
        }
    }

    /// Goes on to the next stage. Replacing [`AUTHORITY_FILE`] is what does so, and so a crash leaves one stage or the other.
    pub fn advance(self) -> anyhow::Result<Self> {
        let (dir, mut certificates) = (&self.dir, self.certificates.clone());
        let forget_old_key = || durable::rename(&dir.join(self.key_file), &dir.join(AUTHORITY_KEY_FILE));
        match self.rotation() {
            Rotation::Settled => {
                forget_old_key()?;
                certificates.push(create_authority(dir, NEXT_KEY_FILE)?);
            }
            Rotation::TrustingNew => {
                ensure!(dir.join(NEXT_KEY_FILE).exists(), "{} is missing", dir.join(NEXT_KEY_FILE).display());
                certificates.reverse();
            }
            Rotation::SigningWithNew => certificates.truncate(1),
        }
        write_private(dir, AUTHORITY_FILE, &certificates.concat())?;
        if certificates.len() == 1 {
            forget_old_key()?;
        }
        Self::open(dir)
    }

    /// Writes new [`Credentials`] into `dir`.
    pub fn issue(&self, node: &Node, dir: &Path) -> anyhow::Result<()> {
        self.credentials_for(node)?.write(dir)
    }

    /// The common name is the role. The other names are the node's own, [`role_hostname`], its IP
    /// addresses and the loopback's, and one for a worker's hosts. NATS takes the first that it knows.
    pub fn credentials_for(&self, node: &Node) -> anyhow::Result<Credentials> {
        let mut names = vec![node_hostname(&node.name), role_hostname(node.role)];
        let addresses = [Some(node.address), node.peer_address].into_iter().flatten();
        for name in addresses.map(|a| a.ip().to_string()).chain(["127.0.0.1".into(), "localhost".into()]) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        names.extend((node.role == Role::Worker).then(|| hosts_hostname(&node.hosts)));
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, node.role.name());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authorities: self.certificates.concat(), certificate, key: key.serialize_pem() })
    }
}

/// Saves a new authority's key, and returns its certificate.
fn create_authority(dir: &Path, key_file: &str) -> anyhow::Result<String> {
    let mut params = CertificateParams::default();
    // Some clients find an issuer by its name alone.
    let name = format!("Lanternfish cluster authority {:08x}", rand::random::<u32>());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = new_key()?;
    write_private(dir, key_file, &key.serialize_pem())?;
    Ok(params.self_signed(&key)?.pem())
}

/// Replaces a file atomically and durably, readable by its owner alone.
fn write_private(dir: &Path, name: &str, contents: &str) -> anyhow::Result<()> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        durable::replace(&dir.join(name), contents.as_bytes())
    };
    write().with_context(|| format!("writing {}", dir.join(name).display()))
}

/// rcgen's default is P-384, with which a handshake costs several times as much.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
