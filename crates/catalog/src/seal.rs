//! Encryption at rest, so that etcd's disks and backups give away no secret.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf;

/// The file in a credentials folder that holds the key. Only the roles that read etcd get it.
pub const SEAL_KEY_FILE: &str = "seal.key";

/// Makes a new cluster's key. It never replaces one, as that would lose all that was sealed with it.
pub fn create_seal_key(folder: &Path) -> Result<()> {
    let path = folder.join(SEAL_KEY_FILE);
    let created = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
    let mut file = created.with_context(|| format!("creating {}", path.display()))?;
    writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
    file.sync_all()?;
    Ok(durable::sync_name(&path)?)
}

/// AES-256-GCM with random nonces. A value opens only under the etcd key that it was sealed for,
/// so whoever can write to etcd can't move one tenant's secrets to another.
pub struct Seal(LessSafeKey, hkdf::Prk);

impl Seal {
    pub fn load(folder: &Path) -> Result<Self> {
        Self::from_file(&folder.join(SEAL_KEY_FILE))
    }

    pub fn from_file(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(model::decode_text(&fs::read(path)?)?);
        let text = read().with_context(|| format!("reading {}", path.display()))?;
        let key = hex::decode(text.trim())
            .ok()
            .and_then(|key| Some((UnboundKey::new(&AES_256_GCM, &key).ok()?, key)));
        let (key, secret) = key.with_context(|| format!("{} must hold 64 hex digits", path.display()))?;
        Ok(Self(LessSafeKey::new(key), hkdf::Salt::new(hkdf::HKDF_SHA256, b"derived seals").extract(&secret)))
    }

    /// A key for one purpose. Random nonces make a key safe for only 2^32 values, which logs would soon use up.
    pub fn derive(&self, purpose: &str) -> Self {
        let purpose = [purpose.as_bytes()];
        let key = self.1.expand(&purpose, &AES_256_GCM).expect("a key is shorter than HKDF's limit");
        Self(LessSafeKey::new(key.into()), self.1.clone())
    }

    pub fn seal(&self, key: &str, mut value: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        self.0
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(key), &mut value)
            .expect("a record is far smaller than the cipher's limit");
        value.extend(nonce);
        value.extend(checksum(key, &value));
        value
    }

    pub fn open(&self, key: &str, sealed: &[u8]) -> Result<Vec<u8>> {
        let unchecked = &sealed[..sealed.len().saturating_sub(CHECKSUM_BYTES)];
        let (body, nonce) = unchecked.split_last_chunk().context("too short to be sealed")?;
        let mut value = body.to_vec();
        let opened = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(key), &mut value);
        let length = opened.map_err(|_| anyhow!("damaged, or sealed with another {SEAL_KEY_FILE}"))?.len();
        value.truncate(length);
        Ok(value)
    }
}

const CHECKSUM_BYTES: usize = 4;

/// Lets etcd's start gate, which must not hold the seal key, tell whether a disk has changed a record.
pub fn is_intact(key: &str, sealed: &[u8]) -> bool {
    sealed.split_last_chunk().is_some_and(|(rest, sum)| checksum(key, rest) == *sum)
}

fn checksum(key: &str, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32c::crc32c_append(crc32c::crc32c(key.as_bytes()), value).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_opens_only_where_it_was_sealed() {
        let folder = tempfile::tempdir().unwrap();
        create_seal_key(folder.path()).unwrap();
        let seal = Seal::load(folder.path()).unwrap();

        let sealed = seal.seal("key/a", b"secret".to_vec());

        assert!(!sealed.windows(6).any(|window| window == b"secret"));
        assert_eq!(seal.open("key/a", &sealed).unwrap(), b"secret");
        assert!(seal.open("key/b", &sealed).is_err());
        assert!(create_seal_key(folder.path()).is_err());
    }
}
