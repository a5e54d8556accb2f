//! An image's name.

use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use model::CodeHash;
use oci_spec::distribution::Reference;

const MAX_BYTES: usize = 600;

/// As Docker writes it, after `http://` if the registry has no TLS.
#[derive(Clone, Debug)]
pub struct ImageUri {
    pub(crate) reference: Reference,
    pub(crate) is_plain_http: bool,
}

impl ImageUri {
    /// The host, and the port if one was given.
    pub fn registry(&self) -> &str {
        self.reference.registry()
    }

    /// With its registry, and with no tag or digest.
    pub fn repository(&self) -> String {
        format!("{}/{}", self.registry(), self.reference.repository())
    }

    pub fn is_repository_of(&self, other: &str) -> bool {
        other.parse().is_ok_and(|other: Self| other.repository() == self.repository())
    }

    pub fn pinned(&self, digest: CodeHash) -> String {
        format!("{}{}@sha256:{digest}", if self.is_plain_http { "http://" } else { "" }, self.repository())
    }

    pub(crate) fn is_at_private_address(&self) -> bool {
        self.registry()
            .split(':')
            .next()
            .and_then(|host| host.parse::<IpAddr>().ok())
            .is_some_and(model::is_private)
    }
}

impl FromStr for ImageUri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(text.len() <= MAX_BYTES, "an image's URI has at most {MAX_BYTES} bytes");
        let plain = text.strip_prefix("http://");
        let reference = plain.or(text.strip_prefix("https://")).unwrap_or(text).parse().ok();
        let reference =
            reference.context("an image is named REGISTRY/NAME:TAG or REGISTRY/NAME@sha256:DIGEST")?;
        Ok(Self { reference, is_plain_http: plain.is_some() })
    }
}
