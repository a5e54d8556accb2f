//! HTTP clients that trust only what they are told to.

use std::path::Path;

use anyhow::{Context, Result, bail};
pub use health::plain_http;
use reqwest::{Certificate, ClientBuilder};
use trust::Trust;

use crate::files;

/// For front-ends. It trusts the bundle, or else the machine's authorities.
pub fn for_api(bundle: Option<&Path>) -> Result<ClientBuilder> {
    let read = |bundle: &Path| {
        let trust = Trust::nothing().and_pem(files::read(bundle)?.as_ref());
        trust.with_context(|| format!("reading {}", bundle.display()))
    };
    let mut tls = bundle.map(read).transpose()?.unwrap_or_else(Trust::machine).client();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(plain_http().tls_backend_preconfigured(tls))
}

/// For the cluster's own nodes.
pub fn trusting(bundle: &Path) -> Result<ClientBuilder> {
    let certificates = Certificate::from_pem_bundle(files::read(bundle)?.as_ref());
    let certificates = certificates.with_context(|| format!("reading {}", bundle.display()))?;
    if certificates.is_empty() {
        bail!(
            "{} has no certificate in PEM; a line must be exactly -----BEGIN CERTIFICATE-----",
            bundle.display()
        );
    }
    Ok(plain_http().tls_certs_only(certificates))
}
