//! The cluster's certificate authority.

use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::Context;
use model::{Node, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

/// The authority's certificate. It is public, and in every node's credentials folder.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// A node's certificate, good for serving and for calling.
pub const CERTIFICATE_FILE: &str = "node.pem";
/// A node's private key, as PKCS #8.
pub const KEY_FILE: &str = "node.key";
const AUTHORITY_KEY_FILE: &str = "ca.key";

pub(crate) const NODE_SUFFIX: &str = ".node.lanternfish.internal";

/// A name in the certificate of every node of this role, and of no other. Engines admit clients by it.
pub fn role_hostname(role: Role) -> String {
    format!("{role}.role.lanternfish.internal")
}

/// A name in the certificate of this node alone.
pub fn node_hostname(name: &str) -> String {
    format!("{name}{NODE_SUFFIX}")
}

/// Signs the certificates of one cluster. No node needs its key.
pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Opens the authority kept in `dir`, making it if there is none.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        if !dir.join(AUTHORITY_FILE).exists() {
            create_authority(dir)?;
        }
        let read = |name| {
            let path = dir.join(name);
            std::fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))
        };
        let certificate = read(AUTHORITY_FILE)?;
        let issuer = Issuer::from_ca_cert_pem(&certificate, KeyPair::from_pem(&read(AUTHORITY_KEY_FILE)?)?)?;
        Ok(Self { certificate, issuer })
    }

    /// Writes [`AUTHORITY_FILE`], [`CERTIFICATE_FILE`] and a new [`KEY_FILE`] into `dir`.
    ///
    /// The common name is the role. The other names are the node's own, [`role_hostname`], its IP
    /// addresses and the loopback's. NATS takes the first that it knows.
    pub fn issue(&self, node: &Node, dir: &Path) -> anyhow::Result<()> {
        let mut names = vec![node_hostname(&node.name), role_hostname(node.role)];
        let addresses = [Some(node.address), node.peer_address].into_iter().flatten();
        for name in addresses.map(|a| a.ip().to_string()).chain(["127.0.0.1".into(), "localhost".into()]) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, node.role.name());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        write_private(dir, AUTHORITY_FILE, &self.certificate)?;
        write_private(dir, KEY_FILE, &key.serialize_pem())?;
        write_private(dir, CERTIFICATE_FILE, &params.signed_by(&key, &self.issuer)?.pem())
    }
}

fn create_authority(dir: &Path) -> anyhow::Result<()> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Lanternfish cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = new_key()?;
    // The certificate goes last: its presence says that the authority is complete.
    write_private(dir, AUTHORITY_KEY_FILE, &key.serialize_pem())?;
    write_private(dir, AUTHORITY_FILE, &params.self_signed(&key)?.pem())
}

/// Replaces a file atomically and durably, readable by its owner alone.
fn write_private(dir: &Path, name: &str, contents: &str) -> anyhow::Result<()> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let draft = dir.join(format!("{name}.new"));
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(draft, dir.join(name))?;
        std::fs::File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("writing {}", dir.join(name).display()))
}

/// rcgen's default is P-384, with which a handshake costs several times as much.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
