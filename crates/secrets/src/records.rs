//! How a secret is spread over an account's records.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use model::{Account, ProtocolVersion, Secret, SecretValue, SecretVersion, StoredSecret};

use crate::{CURRENT, Result, limit_exceeded};

/// A larger value gets a record of its own once its version is not current.
const MAX_INLINE_VALUE_BYTES: usize = 512;
const OWN_RECORDS_FROM: ProtocolVersion = ProtocolVersion(11);
/// Until then all values share one record.
const MAX_BYTES_DURING_UPGRADE: usize = 768 << 10;

pub fn value_of<'a>(account: &'a Account, secret: &str, version: &'a SecretVersion) -> Option<&'a Secret> {
    match version.value.0.is_empty() {
        true => account.resource::<SecretValue>(&key(secret, version)).map(|it| &it.0),
        false => Some(&version.value),
    }
}

/// For a secret that has just been given a version.
pub fn check_fits(secret: &StoredSecret, cluster: ProtocolVersion) -> Result<()> {
    let bytes: usize = secret.versions.iter().map(|it| it.value.0.len()).sum();
    if cluster < OWN_RECORDS_FROM && bytes > MAX_BYTES_DURING_UPGRADE {
        return Err(limit_exceeded(format!(
            "A secret's versions may take {MAX_BYTES_DURING_UPGRADE} bytes until the operator finishes the cluster's upgrade."
        )));
    }
    Ok(())
}

pub fn store(account: &mut Account, mut secret: StoredSecret, cluster: ProtocolVersion) {
    let mut unused = keys_of_values(account, &secret.name);
    for version in &mut secret.versions {
        let key = key(&secret.name, version);
        if version.stages.contains(CURRENT) {
            version.value = value_of(account, &secret.name, version).cloned().unwrap_or_default();
        } else if version.value.0.len() > MAX_INLINE_VALUE_BYTES && cluster >= OWN_RECORDS_FROM {
            account.put_resource(&key, SecretValue(std::mem::take(&mut version.value)));
        }
        if version.value.0.is_empty() {
            unused.remove(&key);
        }
    }
    unused.iter().for_each(|key| _ = account.remove_resource::<SecretValue>(key));
    account.put_resource(&secret.name.clone(), secret);
}

pub fn remove(account: &mut Account, name: &str) {
    keys_of_values(account, name).iter().for_each(|key| _ = account.remove_resource::<SecretValue>(key));
    account.remove_resource::<StoredSecret>(name);
}

fn keys_of_values(account: &Account, name: &str) -> std::collections::BTreeSet<String> {
    let versions = account.resource::<StoredSecret>(name).into_iter().flat_map(|it| &it.versions);
    versions.filter(|it| it.value.0.is_empty()).map(|it| key(name, it)).collect()
}

/// A version's ID is the client's, and may have any characters.
fn key(secret: &str, version: &SecretVersion) -> String {
    format!("{secret}:{}", BASE64_URL_SAFE_NO_PAD.encode(&version.id))
}
