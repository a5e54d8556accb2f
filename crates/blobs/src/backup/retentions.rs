//! A record, outside etcd, of how long each log group's lines are kept. A backup may have a shorter retention, by which a restore
//! would otherwise erase lines at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use bucket::Bucket;
use catalog::seal::Seal;
use catalog::{Change, Etcd, Mirror};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use model::{Account, Catalog, LogGroup, LogId, TenantId};
use wire::{report_failure, unix_ms};

/// Beneath it is a folder for each tenant, whose last object counts.
const RETENTIONS: &str = "log-retentions";
const INTERVAL: Duration = Duration::from_secs(1);
/// Well within what etcd takes in one transaction.
const GROUPS_PER_WRITE: usize = 50;

/// A stored format: by name, the retention and the removed retention of each group that has either.
type Retentions = BTreeMap<String, (Option<u32>, Option<u32>)>;

/// For a control node.
pub async fn keep_recording(bucket: Bucket, seal: Seal, mirror: Mirror) {
    let (mut known, mut changed) = (OrdMap::<_, std::sync::Arc<Account>>::new(), BTreeSet::new());
    loop {
        tokio::time::sleep(INTERVAL).await;
        let accounts = mirror.catalog().accounts.clone();
        changed.extend(known.diff(&accounts).filter_map(|change| match change {
            DiffItem::Add(tenant, new) => new.resources::<LogGroup>().next().map(|_| *tenant),
            DiffItem::Update { old, new } => (retentions_of(old.1) != retentions_of(new.1)).then_some(*new.0),
            DiffItem::Remove(..) => None,
        }));
        known = accounts;
        // An old copy of the catalog must not replace a newer record.
        while let Some(tenant) = changed.first()
            && let Ok(catalog) = mirror.catch_up().await
            && !catalog.is_being_restored
        {
            if let Some(account) = catalog.accounts.get(tenant)
                && let Err(error) = record(&bucket, &seal, account).await
            {
                report_failure("store_logs", "bucket", &error);
                break;
            }
            changed.pop_first();
        }
    }
}

async fn record(bucket: &Bucket, seal: &Seal, account: &Account) -> Result<()> {
    let (tenant, retentions) = (account.tenant.id, retentions_of(account));
    let (keys, recorded) = read(bucket, seal, tenant).await?;
    if recorded.as_ref().map_or(keys.is_empty() && retentions.is_empty(), |it| *it == retentions) {
        return Ok(());
    }
    let last = keys.last().and_then(|key| key.rsplit('/').next()?.split('.').next()?.parse::<u64>().ok());
    let (folder, serial) = (folder_of(tenant), unix_ms().max(last.unwrap_or(0) + 1));
    let sealed = seal.seal(&folder, serde_json::to_vec(&retentions)?);
    bucket.put_unique(move |attempt| format!("{folder}/{serial:020}.{attempt}"), sealed.into()).await?;
    for key in keys {
        bucket.delete(&key).await?;
    }
    Ok(())
}

/// Gives each group of a restored catalog its recorded retention, where that is the longer. Returns how many those were.
pub(super) async fn lengthen(
    etcd: &Etcd,
    catalog: &Catalog,
    bucket: &Bucket,
    seal: &Seal,
    cluster_hours: u32,
) -> Result<usize> {
    let (objects, mut count) = (bucket.list(RETENTIONS).await?, 0);
    let folders =
        BTreeSet::from_iter(objects.iter().filter_map(|it| Some(it.location.as_ref().rsplit_once('/')?.0)));
    for (tenant, saved) in
        catalog.accounts.iter().filter(|(tenant, _)| folders.contains(&*folder_of(**tenant)))
    {
        let Some(recorded) = read(bucket, seal, *tenant).await?.1 else { continue };
        let (mut account, mut seen) = (Account::clone(saved), catalog.revision);
        for groups in lengthened(saved, &recorded, cluster_hours).chunks(GROUPS_PER_WRITE) {
            let before = account.clone();
            groups.iter().for_each(|(name, group)| account.put_resource(name, group.clone()));
            seen =
                etcd.commit(Change::account(seen, &before, &account)).await?.context(super::INTERFERENCE)?;
            count += groups.len();
        }
    }
    Ok(count)
}

fn lengthened(saved: &Account, recorded: &Retentions, cluster_hours: u32) -> Vec<(String, LogGroup)> {
    let hours = |group: &LogGroup| {
        let kept = 24 * group.kept_days().unwrap_or(0);
        if group.retention_days.is_some() { kept } else { kept.max(cluster_hours) }
    };
    // A group that the record lacks was deleted since, or never had a retention. One that was removed is in it.
    let lengthen = |(name, &(retention_days, removed_retention_days)): (&String, _)| {
        let old = saved.resource::<LogGroup>(name).cloned();
        let old = old.unwrap_or(LogGroup { created_unix_ms: unix_ms(), ..LogGroup::default() });
        let new = LogGroup { retention_days, removed_retention_days, is_deleted: false, ..old.clone() };
        (hours(&new) > hours(&old)).then_some((name.clone(), new))
    };
    recorded.iter().filter_map(lengthen).collect()
}

/// The keys of a tenant's records, and the last one's contents unless it is damaged or another cluster's.
async fn read(bucket: &Bucket, seal: &Seal, tenant: TenantId) -> Result<(Vec<String>, Option<Retentions>)> {
    let folder = folder_of(tenant);
    let keys = Vec::from_iter(bucket.list(&folder).await?.into_iter().map(|it| it.location.to_string()));
    let Some(last) = keys.last() else { return Ok((keys, None)) };
    let sealed = bucket.get(last).await?.unwrap_or_default();
    Ok((keys, seal.open(&folder, &sealed).ok().and_then(|json| serde_json::from_slice(&json).ok())))
}

/// Of each group that has one.
pub(super) fn days_by_log(catalog: &Catalog) -> Vec<(LogId, u32)> {
    let mut all = Vec::new();
    for account in catalog.accounts.values() {
        let days = account.resources::<LogGroup>().filter_map(|(_, group)| group.kept_days());
        all.extend(days.map(|days| (account.tenant.log, days)));
    }
    all
}

fn retentions_of(account: &Account) -> Retentions {
    let groups = account.resources::<LogGroup>().filter(|(_, group)| group.kept_days().is_some());
    groups.map(|(name, it)| (name.to_owned(), (it.retention_days, it.removed_retention_days))).collect()
}

fn folder_of(tenant: TenantId) -> String {
    format!("{RETENTIONS}/{tenant}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retention_that_was_removed_since_the_backup_is_lengthened_and_that_of_a_deleted_group_is_not() {
        let mut saved = Account::default();
        for name in ["deleted", "removed"] {
            saved.put_resource(name, LogGroup { retention_days: Some(3), ..LogGroup::default() });
        }
        let recorded = Retentions::from([("removed".into(), (None, Some(3)))]);

        let names = Vec::from_iter(lengthened(&saved, &recorded, 7 * 24).into_iter().map(|(name, _)| name));

        assert_eq!(names, ["removed"]);
    }
}
