//! How a [`Catalog`] is spread over etcd's keys. Every value is JSON, perhaps compressed, and sealed.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result};
use model::*;

use crate::seal::Seal;
use crate::versions::{Detail, Group};
use crate::{compression, versions};

/// The keys of groups of versions begin with this. They sort last, so that a node which needs none stops reading before them.
pub const VERSIONS: &str = "~versions";

/// A record must be applied after the one that contains it, as a version after its function. Both etcd's
/// order of keys and the order of our transactions see to that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Key<'a> {
    /// Rewritten by every change to the account, which puts those changes in one order.
    Tenant(TenantId),
    /// A function without its published versions, which would outgrow one value.
    Function(TenantId, &'a str),
    /// A group of a function's published versions, by its number.
    Versions(TenantId, &'a str, u32),
    /// What front-ends and dispatchers need of that group. The two are always written together.
    Outlines(TenantId, &'a str, u32),
    /// A version that release 0.1.0 published. It moves to its group when any version of that is written.
    Version(TenantId, &'a str, u32),
    Layer(TenantId, &'a str),
    /// Its name may have slashes.
    Resource(TenantId, &'a str),
    /// Written once by control, and from then on by owners.
    Home(TenantId),
    UsedNumbers(TenantId),
    Access(&'a str),
    Domain(&'a str),
    PartitionRecord(PartitionId),
    Allowances(TenantId),
    HostOrder(HostId),
    HostMove(HostId),
    /// All that the operator has added.
    Runtimes,
    StagedRuntimes,
    /// Written before a change is sent, and deleted by it: see [`crate::Etcd::announce`].
    Intent(Principal),
    /// Keeps tenants' names unique. Not mirrored.
    TenantName(&'a str),
    /// Says that a key from a file has been entered, so that it is not entered again once revoked.
    /// Not mirrored.
    Entered(&'a str),
    /// The fingerprint of the backup that is being restored, or null once that is done.
    Restore,
    /// Written once. Sealing makes its value unique, so it tells this cluster from one that is made later at the same
    /// addresses, whose revisions begin again. Not mirrored.
    Incarnation,
    /// Written when the cluster first starts, and by `lanternfish upgrade finish`.
    ClusterVersion,
    /// Puts the changes that belong to no tenant in one order. Not mirrored.
    Operator,
    /// Guards the saving of keys' times of last use. Not mirrored.
    KeyUses,
}

impl fmt::Display for Key<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&with_checksum(&self.path()))
    }
}

/// A deletion has no value to carry a checksum, so every key ends in its own. The mark before it sorts before
/// any character of a path.
pub fn with_checksum(path: &str) -> String {
    format!("{path}#{:08x}", crc32c::crc32c(path.as_bytes()))
}

pub fn is_intact(key: &str) -> bool {
    key.rsplit_once('#').is_some_and(|(path, _)| with_checksum(path) == key)
}

impl<'a> Key<'a> {
    pub fn path(self) -> String {
        match self {
            Self::Tenant(tenant) => format!("tenant/{tenant}"),
            Self::Function(tenant, name) => format!("tenant/{tenant}/function/{name}"),
            Self::Version(tenant, name, number) => format!("tenant/{tenant}/function/{name}/{number}"),
            Self::Outlines(tenant, name, group) => {
                format!("tenant/{tenant}/function/{name}/outlines/{group}")
            }
            Self::Versions(tenant, name, group) => format!("{}{group}", Self::all_versions(tenant, name)),
            Self::Layer(tenant, name) => format!("tenant/{tenant}/layer/{name}"),
            Self::Resource(tenant, name) => format!("tenant/{tenant}/resource/{name}"),
            Self::Home(tenant) => format!("tenant/{tenant}/home"),
            Self::UsedNumbers(tenant) => format!("tenant/{tenant}/used-numbers"),
            Self::Domain(name) => format!("domain/{name}"),
            Self::Access(id) => format!("key/{id}"),
            Self::PartitionRecord(partition) => format!("cell/{partition}"),
            Self::Allowances(tenant) => format!("allowances/{tenant}"),
            Self::HostOrder(host) => format!("host/{host}"),
            Self::HostMove(host) => format!("host/{host}/partition"),
            Self::Runtimes => "runtimes".to_owned(),
            Self::StagedRuntimes => "runtimes/staged".to_owned(),
            Self::Intent(subject) => format!("intent/{subject}"),
            Self::TenantName(name) => format!("name/{name}"),
            Self::Entered(id) => format!("entered/{id}"),
            Self::Restore => "restore".to_owned(),
            Self::Incarnation => "incarnation".to_owned(),
            // It sorts first, so that it is read before any record whose format it governs.
            Self::ClusterVersion => "_cluster-version".to_owned(),
            Self::Operator => "operator".to_owned(),
            Self::KeyUses => "key-uses".to_owned(),
        }
    }

    /// How the key of each of a function's groups begins.
    pub(crate) fn all_versions(tenant: TenantId, name: &str) -> String {
        format!("{VERSIONS}/{tenant}/{name}/")
    }

    /// The function and the numbers of the published versions that the record is about, if it is about any.
    pub(crate) fn published(self) -> Option<(TenantId, &'a str, RangeInclusive<u32>)> {
        match self {
            Self::Version(tenant, name, number) => Some((tenant, name, number..=number)),
            Self::Versions(tenant, name, group) | Self::Outlines(tenant, name, group) => {
                Some((tenant, name, versions::numbers_in(group)))
            }
            _ => None,
        }
    }

    /// `None` for what a catalog doesn't hold.
    pub fn mirrored(text: &'a str) -> Option<Self> {
        let path = text.rsplit_once('#')?.0;
        Some(match path.split('/').collect::<Vec<_>>()[..] {
            ["tenant", tenant] => Self::Tenant(tenant.parse().ok()?),
            ["tenant", tenant, "function", name] => Self::Function(tenant.parse().ok()?, name),
            ["tenant", tenant, "function", name, number] => {
                Self::Version(tenant.parse().ok()?, name, number.parse().ok()?)
            }
            ["tenant", tenant, "function", name, "outlines", group] => {
                Self::Outlines(tenant.parse().ok()?, name, group.parse().ok()?)
            }
            [VERSIONS, tenant, name, group] => {
                Self::Versions(tenant.parse().ok()?, name, group.parse().ok()?)
            }
            ["tenant", tenant, "layer", name] => Self::Layer(tenant.parse().ok()?, name),
            ["tenant", tenant, "resource", ..] => {
                Self::Resource(tenant.parse().ok()?, path.splitn(4, '/').nth(3)?)
            }
            ["tenant", tenant, "home"] => Self::Home(tenant.parse().ok()?),
            ["tenant", tenant, "used-numbers"] => Self::UsedNumbers(tenant.parse().ok()?),
            ["domain", name] => Self::Domain(name),
            ["key", id] => Self::Access(id),
            ["cell", partition] => Self::PartitionRecord(partition.parse().ok()?),
            ["allowances", tenant] => Self::Allowances(tenant.parse().ok()?),
            ["host", host] => Self::HostOrder(host.parse().ok()?),
            ["host", host, "partition"] => Self::HostMove(host.parse().ok()?),
            ["runtimes"] => Self::Runtimes,
            ["runtimes", "staged"] => Self::StagedRuntimes,
            ["intent", subject] => Self::Intent(subject.parse().ok()?),
            ["_cluster-version"] => Self::ClusterVersion,
            ["restore"] => Self::Restore,
            _ => return None,
        })
    }
}

/// Applies one of etcd's records to a catalog.
pub fn put(catalog: &mut Catalog, seal: &Seal, record: &etcd_client::KeyValue) -> Result<()> {
    let text = key_of(record)?;
    let Some(key) = Key::mirrored(text) else { return Ok(()) };
    seal.open(text, record.value())
        .and_then(|json| insert(catalog, key, &json, Revision(record.mod_revision())))
        .with_context(|| format!("reading {text}"))?;
    if key == Key::ClusterVersion {
        wire::learn_cluster_version(catalog.version);
    }
    Ok(())
}

/// A damaged key must not pass for a kind of record that a catalog doesn't hold.
pub fn key_of(record: &etcd_client::KeyValue) -> Result<&str> {
    let key = record.key_str().ok().filter(|key| is_intact(key));
    key.with_context(|| format!("the key {} is damaged", record.key().escape_ascii()))
}

pub fn insert(catalog: &mut Catalog, key: Key, json: &[u8], revision: Revision) -> Result<()> {
    match key {
        Key::Tenant(tenant) => {
            Arc::make_mut(catalog.accounts.entry(tenant).or_default()).tenant = decode(json)?;
            catalog.account_revisions.insert(tenant, revision);
        }
        Key::Function(tenant, name) => {
            let functions = &mut account(catalog, tenant).context("it has no tenant")?.functions;
            let published = functions.get(name).map(|old| old.published.clone()).unwrap_or_default();
            functions.insert(name.to_owned(), Arc::new(Function { published, ..decode(json)? }));
        }
        Key::Version(..) | Key::Versions(..) => {
            set_versions(catalog, key, versions::decode(key, json, Detail::Whole)?)
                .context("it has no function")?;
        }
        Key::Outlines(..) => {}
        Key::Layer(tenant, name) => {
            account(catalog, tenant)
                .context("it has no tenant")?
                .layers
                .insert(name.to_owned(), decode(json)?);
        }
        Key::Resource(tenant, name) => {
            account(catalog, tenant)
                .context("it has no tenant")?
                .resources
                .insert(name.to_owned(), Arc::new(decode::<Resource>(json)?.stored_at(revision)));
        }
        Key::Home(tenant) => {
            account(catalog, tenant).context("it has no tenant")?.moved = Some(decode(json)?)
        }
        Key::UsedNumbers(tenant) => {
            account(catalog, tenant).context("it has no tenant")?.used_numbers = decode(json)?
        }
        Key::Domain(name) => _ = catalog.domains.insert(name.to_owned(), decode(json)?),
        Key::Access(id) => _ = catalog.keys.insert(id.to_owned(), decode(json)?),
        Key::PartitionRecord(partition) => {
            catalog.cells.insert(partition, Arc::new(StoredPartition { cell: decode(json)?, revision }));
        }
        Key::Allowances(tenant) => _ = catalog.allowances.insert(tenant, decode(json)?),
        Key::HostOrder(host) => _ = catalog.host_orders.insert(host, decode(json)?),
        Key::HostMove(host) => _ = catalog.host_moves.insert(host, decode(json)?),
        Key::Runtimes => catalog.runtimes = decode(json)?,
        Key::StagedRuntimes => catalog.staged_runtimes = decode(json)?,
        Key::Intent(subject) => _ = catalog.intents.insert(subject, revision),
        Key::ClusterVersion => catalog.version = decode(json)?,
        Key::Restore => catalog.is_being_restored = decode::<Option<u32>>(json)?.is_some(),
        Key::TenantName(_) | Key::Entered(_) | Key::Incarnation | Key::Operator | Key::KeyUses => {}
    }
    Ok(())
}

/// Applies the deletion of one of etcd's records to a catalog.
pub(crate) fn delete(catalog: &mut Catalog, record: &etcd_client::KeyValue) -> Result<()> {
    match Key::mirrored(key_of(record)?) {
        Some(Key::Tenant(tenant)) => {
            catalog.accounts.remove(&tenant);
            catalog.account_revisions.remove(&tenant);
        }
        Some(Key::Function(tenant, name)) => {
            account(catalog, tenant).map(|account| account.functions.remove(name));
        }
        Some(key @ (Key::Version(..) | Key::Versions(..) | Key::Outlines(..))) => {
            set_versions(catalog, key, Group::new());
        }
        Some(Key::Layer(tenant, name)) => {
            account(catalog, tenant).map(|account| account.layers.remove(name));
        }
        Some(Key::Resource(tenant, name)) => {
            account(catalog, tenant).map(|account| account.resources.remove(name));
        }
        Some(Key::Home(tenant)) => _ = account(catalog, tenant).map(|account| account.moved.take()),
        Some(Key::UsedNumbers(tenant)) => {
            account(catalog, tenant).map(|account| std::mem::take(&mut account.used_numbers));
        }
        Some(Key::Domain(name)) => _ = catalog.domains.remove(name),
        Some(Key::Access(id)) => _ = catalog.keys.remove(id),
        Some(Key::PartitionRecord(partition)) => _ = catalog.cells.remove(&partition),
        Some(Key::Allowances(tenant)) => _ = catalog.allowances.remove(&tenant),
        Some(Key::HostOrder(host)) => _ = catalog.host_orders.remove(&host),
        Some(Key::HostMove(host)) => _ = catalog.host_moves.remove(&host),
        Some(Key::Runtimes) => catalog.runtimes = Arc::default(),
        Some(Key::StagedRuntimes) => catalog.staged_runtimes = Arc::default(),
        Some(Key::Intent(subject)) => _ = catalog.intents.remove(&subject),
        Some(Key::ClusterVersion) => {}
        Some(Key::Restore) => catalog.is_being_restored = false,
        Some(Key::TenantName(_) | Key::Entered(_) | Key::Incarnation | Key::Operator | Key::KeyUses)
        | None => {}
    }
    Ok(())
}

/// `None` if the catalog lacks their function.
pub(crate) fn set_versions(catalog: &mut Catalog, key: Key, group: Group) -> Option<()> {
    let (tenant, name, numbers) = key.published()?;
    function(catalog, tenant, name).map(|function| versions::replace(function, numbers, group))
}

fn account(catalog: &mut Catalog, tenant: TenantId) -> Option<&mut Account> {
    catalog.accounts.get_mut(&tenant).map(Arc::make_mut)
}

pub(crate) fn function<'a>(
    catalog: &'a mut Catalog,
    tenant: TenantId,
    name: &str,
) -> Option<&'a mut Function> {
    account(catalog, tenant)?.functions.get_mut(name).map(Arc::make_mut)
}

/// serde's message can quote the value, which may be a secret, so only the position is kept.
pub fn decode<T: serde::de::DeserializeOwned>(record: &[u8]) -> Result<T> {
    serde_json::from_slice(&compression::decompress(record)?)
        .map_err(|error| anyhow::anyhow!("unknown format at byte {}", error.column()))
}
