//! How a secret is spread over an account's records.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use model::{Account, Secret, SecretValue, SecretVersion, StoredSecret};

use crate::CURRENT;

/// A larger value gets a record of its own once its version is not current.
const MAX_INLINE_VALUE_BYTES: usize = 512;

pub fn value_of<'a>(account: &'a Account, secret: &str, version: &'a SecretVersion) -> Option<&'a Secret> {
    match version.value.0.is_empty() {
        true => account.resource::<SecretValue>(&key(secret, version)).map(|it| &it.0),
        false => Some(&version.value),
    }
}

pub fn store(account: &mut Account, mut secret: StoredSecret) {
    let mut unused = keys_of_values(account, &secret.name);
    for version in &mut secret.versions {
        let key = key(&secret.name, version);
        if version.stages.contains(CURRENT) {
            version.value = value_of(account, &secret.name, version).cloned().unwrap_or_default();
        } else if version.value.0.len() > MAX_INLINE_VALUE_BYTES {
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
