//! Links from which a zip can be downloaded with no further signature, in place of Lambda's presigned S3 URLs.
//!
//! A link is signed with the access key that asked for it. So it stops working when that key is revoked.

use model::{CodeHash, Secret};
use ring::hmac;

/// The path of every link begins with this, and goes on with `/HASH/KEY/EXPIRY/SIGNATURE`.
pub const CODE_LINK_PREFIX: &str = "/lanternfish/v1/code";
/// As on Lambda.
const LIFETIME_S: u64 = 600;

/// A link that has been parsed, and not yet checked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CodeLink<'a> {
    pub access_key_id: &'a str,
    expires_unix_s: u64,
    signed: &'a str,
    signature: &'a str,
}

impl<'a> CodeLink<'a> {
    pub fn make_path(zip: CodeHash, access_key_id: &str, secret: &Secret, now_unix_s: u64) -> String {
        let signed = format!("{CODE_LINK_PREFIX}/{zip}/{access_key_id}/{}", now_unix_s + LIFETIME_S);
        format!("{signed}/{}", hex::encode(hmac::sign(&key(secret), signed.as_bytes())))
    }

    pub fn parse(path: &'a str) -> Option<Self> {
        let parts: Vec<_> = path.strip_prefix(CODE_LINK_PREFIX)?.splitn(5, '/').collect();
        let ["", _zip, access_key_id, expiry, signature] = parts[..] else { return None };
        let signed = &path[..path.len() - signature.len() - 1];
        Some(Self { access_key_id, expires_unix_s: expiry.parse().ok()?, signed, signature })
    }

    pub fn is_valid(&self, secret: &Secret, now_unix_s: u64) -> bool {
        let matches = |tag: Vec<u8>| hmac::verify(&key(secret), self.signed.as_bytes(), &tag).is_ok();
        now_unix_s <= self.expires_unix_s && hex::decode(self.signature).is_ok_and(matches)
    }
}

/// The prefix keeps it apart from the keys that Signature Version 4 derives, which begin with `AWS4`.
fn key(secret: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, format!("LINK{}", secret.0).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_valid_only_unchanged_with_its_own_key_and_for_ten_minutes() {
        let secret = Secret("secret".into());
        let path = CodeLink::make_path(CodeHash([0x11; 32]), "KEY", &secret, 1000);
        let is_valid = |path: &str, secret, now| CodeLink::parse(path).unwrap().is_valid(secret, now);

        assert!(is_valid(&path, &secret, 1600));
        assert!(!is_valid(&path, &secret, 1601));
        assert!(!is_valid(&path.replace("/1600/", "/9600/"), &secret, 1000));
        assert!(!is_valid(&path.replace("/1111", "/2222"), &secret, 1000));
        assert!(!is_valid(&path, &Secret("other".into()), 1000));
    }
}
