//! A browser's first visit: one HTTP/1.1 request on a new TLS connection, with a full handshake.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use http::Request;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsConnector;

use super::client::{Lost, Reply, connect};
use super::http1;

/// How to verify the front-ends' certificates.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trust {
    pub authority_pem: Vec<u8>,
    /// The name in each endpoint's certificate.
    pub names: Vec<String>,
}

pub struct Connector {
    tls: TlsConnector,
    name: ServerName<'static>,
}

impl Connector {
    pub fn new(trust: &Trust, endpoint: usize) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&trust.authority_pem).flatten());
        let mut config = ClientConfig::builder_with_provider(wire::crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.resumption = Resumption::disabled();
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self { tls: Arc::new(config).into(), name: trust.names[endpoint].clone().try_into()? })
    }

    pub async fn send(&self, address: &str, request: Request<Bytes>) -> Result<Reply, Lost> {
        let handshake = async { self.tls.connect(self.name.clone(), connect(address).await?).await };
        let mut stream = handshake.await.map_err(|error| Lost::NotSent(error.to_string()))?;
        Ok(http1::exchange(&mut stream, &request).await?.0)
    }
}
