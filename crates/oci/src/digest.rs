//! Checks bytes against the digest that named them.

use anyhow::{Result, bail, ensure};
use ring::digest::{Context, SHA256, SHA384, SHA512};

#[derive(Clone)]
pub struct DigestCheck {
    digest: String,
    hash: Context,
}

impl DigestCheck {
    /// Once this has passed, the digest is safe in a URL.
    pub fn new(digest: &str) -> Result<Self> {
        let is_hex = |text: &str| text.bytes().all(|it| it.is_ascii_hexdigit());
        let algorithm = match digest.split_once(':').filter(|(_, hash)| is_hex(hash)) {
            Some(("sha256", _)) => &SHA256,
            Some(("sha384", _)) => &SHA384,
            Some(("sha512", _)) => &SHA512,
            _ => bail!("it names a part by a malformed or unknown digest"),
        };
        Ok(Self { digest: digest.into(), hash: Context::new(algorithm) })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.hash.update(bytes);
    }

    pub fn finish(self) -> Result<()> {
        let found = format!(":{}", hex::encode(self.hash.finish()));
        ensure!(
            self.digest.ends_with(&found),
            "what the registry sent does not match the digest {}",
            self.digest
        );
        Ok(())
    }
}
