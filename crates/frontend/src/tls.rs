//! The certificate that tenants see.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// An operator may put a chain and its key in the credentials folder. Without them the node shows its own
/// certificate, which clients can check against the cluster's authority.
const PUBLIC_FILES: [&str; 2] = ["public.pem", "public.key"];
const OWN_FILES: [&str; 2] = [wire::CERTIFICATE_FILE, wire::KEY_FILE];

pub fn acceptor(credentials_dir: &Path) -> anyhow::Result<TlsAcceptor> {
    let files = if credentials_dir.join(PUBLIC_FILES[0]).exists() { PUBLIC_FILES } else { OWN_FILES };
    let [chain, key] = files.map(|name| credentials_dir.join(name));
    let reading = |path: &Path| format!("reading {}", path.display());
    let certificates = CertificateDer::pem_file_iter(&chain).and_then(Iterator::collect);
    let certificates = certificates.with_context(|| reading(&chain))?;
    let key = PrivateKeyDer::from_pem_file(&key).with_context(|| reading(&key))?;
    let mut config = rustls::ServerConfig::builder_with_provider(wire::crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
