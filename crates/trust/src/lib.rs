//! Which certificates to accept from a server outside the cluster: a broker, a registry, the bucket's store, or a front-end as
//! the command sees it. Every such client takes its TLS settings from here, so that all accept the same.

mod verifier;

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::WantsClientCert;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};

/// Trusted certificates. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust {
    certificates: Arc<Vec<CertificateDer<'static>>>,
    /// The same, as authorities.
    roots: Arc<RootCertStore>,
}

impl Trust {
    pub fn nothing() -> Self {
        Self { certificates: Arc::default(), roots: RootCertStore::empty().into() }
    }

    /// Reads the machine's authorities, or those that `SSL_CERT_FILE` and `SSL_CERT_DIR` name. There may be none.
    pub fn machine() -> Self {
        let (certificates, mut roots) =
            (rustls_native_certs::load_native_certs().certs, RootCertStore::empty());
        roots.add_parsable_certificates(certificates.iter().cloned());
        Self { certificates: certificates.into(), roots: roots.into() }
    }

    /// Adds all of a bundle's certificates.
    pub fn and_pem(mut self, pem: &[u8]) -> Result<Self> {
        for certificate in certificates_in(pem)? {
            Arc::make_mut(&mut self.roots).add(certificate.clone())?;
            Arc::make_mut(&mut self.certificates).push(certificate);
        }
        Ok(self)
    }

    /// For a client that has no certificate of its own.
    pub fn client(self) -> ClientConfig {
        self.builder().with_no_client_auth()
    }

    pub fn builder(self) -> ConfigBuilder<ClientConfig, WantsClientCert> {
        let provider = wire::crypto_provider();
        let verifier =
            verifier::Verifier { trust: self, algorithms: provider.signature_verification_algorithms };
        ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
    }
}

/// At least one.
pub fn certificates_in(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    let certificates = certificates.ok().filter(|all| !all.is_empty());
    certificates.context("it has no certificate in PEM; a line must be exactly -----BEGIN CERTIFICATE-----")
}
