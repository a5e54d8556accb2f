//! Writing to etcd. Every write is a compare-and-swap, which makes it safe to send to several members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use etcd_client::{
    Compare, CompareOp, DeleteOptions, KeyValue, KvClient, Txn, TxnOp, TxnOpResponse, TxnResponse,
};
use model::*;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use wire::GIVE_UP_AFTER;

use crate::compression;
use crate::etcd::{Etcd, revision_of};
use crate::etcd_space::is_full;
use crate::layout::{self, Key};
use crate::versions::{self, Group};

/// One transaction. It commits only if what it guards is still as its author saw it.
pub struct Change {
    /// The key that competing changes also write, with our value for it. Of two that race, it lets one commit.
    guard: (String, Vec<u8>),
    /// The guard must not have been written after this.
    seen: Revision,
    /// Whose reads must not miss it.
    subject: Principal,
    /// The wait for a full etcd counts from this. It outlasts a recovery that must wait for a new member to serve.
    pub asked_at: Instant,
    also_if: Vec<Compare>,
    writes: Vec<Write>,
    /// Of each published version that it adds or alters.
    version_sizes: Vec<u64>,
}

enum Write {
    Put(String, Vec<u8>),
    /// Most changes are made only to be measured, so this is encoded late.
    PutGroup(String, Group),
    PutOutlines(String, Group),
    Delete(String),
    DeleteBeneath(String),
}

impl Write {
    /// What a put stores, before it is sealed.
    fn value(&self) -> Vec<u8> {
        match self {
            Self::Put(key, json) if matches!(Key::mirrored(key), Some(Key::Versions(..))) => {
                compression::compress(json)
            }
            Self::Put(_, json) => json.clone(),
            Self::PutGroup(_, group) => compression::compress(&encode(group)),
            Self::PutOutlines(_, group) => compression::compress(&encode(&versions::outlines(group))),
            Self::Delete(_) | Self::DeleteBeneath(_) => Vec::new(),
        }
    }
}

impl Change {
    /// Fails to commit if the tenant's name or ID is taken.
    pub fn new_tenant(tenant: &Tenant) -> Self {
        let mut change = Self::guarded_by(Key::TenantName(&tenant.name), &tenant.id, Revision(0));
        change.also_if.push(Compare::version(Key::Tenant(tenant.id).to_string(), CompareOp::Equal, 0));
        change.put(Key::Tenant(tenant.id), tenant);
        change.subject = Principal::Tenant(tenant.id);
        change
    }

    /// Turns `old`, as it was at `seen`, into `new`. Fails to commit if the account has changed since.
    pub fn account(seen: Revision, old: &Account, new: &Account) -> Self {
        let tenant = new.tenant.id;
        let mut change = Self::guarded_by(Key::Tenant(tenant), &new.tenant, seen);
        if new.tenant.is_deleted() && !old.tenant.is_deleted() {
            change.writes.push(Write::Delete(Key::TenantName(&new.tenant.name).to_string()));
        }
        if let (None, Some(home)) = (&old.moved, &new.moved) {
            change.put(Key::Home(tenant), home);
        }
        if old.used_numbers != new.used_numbers {
            let is_empty = *new.used_numbers == UsedNumbers::default();
            change.set(Key::UsedNumbers(tenant), (!is_empty).then_some(&new.used_numbers));
        }
        for (name, layer) in differences(&old.layers, &new.layers) {
            change.set(Key::Layer(tenant, name), layer);
        }
        for (name, resource) in differences(&old.resources, &new.resources) {
            change.set(Key::Resource(tenant, name), resource);
        }
        for (name, function) in differences(&old.functions, &new.functions) {
            let key = Key::Function(tenant, name);
            let Some(function) = function else {
                change.writes.push(Write::Delete(key.to_string()));
                change.writes.push(Write::DeleteBeneath(key.path() + "/"));
                change.writes.push(Write::DeleteBeneath(Key::all_versions(tenant, name)));
                continue;
            };
            change.put(key, &Function { published: BTreeMap::new(), ..function.clone() });
            let before = old.functions.get(name).cloned().unwrap_or_default();
            change.set_versions(tenant, name, &before.published, &function.published);
        }
        change
    }

    /// Rewrites every group that differs.
    fn set_versions(&mut self, tenant: TenantId, name: &str, old: &Group, new: &Group) {
        let (mut groups, key_of) =
            (BTreeSet::new(), |number: &u32| Key::Version(tenant, name, *number).to_string());
        for (number, version) in differences(old, new) {
            groups.insert(versions::group_of(*number));
            self.version_sizes.extend(version.map(|it| (key_of(number).len() + encode(it).len()) as u64));
        }
        for group in groups {
            let numbers = versions::numbers_in(group);
            // Nothing says which of them still have records of their own.
            self.writes.extend(old.range(numbers.clone()).map(|(number, _)| Write::Delete(key_of(number))));
            let [whole, outlines] =
                [Key::Versions, Key::Outlines].map(|key| key(tenant, name, group).to_string());
            let group = Group::from_iter(new.range(numbers).map(|(number, it)| (*number, it.clone())));
            self.writes.extend(match group.is_empty() {
                true => [Write::Delete(whole), Write::Delete(outlines)],
                false => [Write::PutGroup(whole, group.clone()), Write::PutOutlines(outlines, group)],
            });
        }
    }

    /// Starts a change that belongs to no tenant. Fails to commit if there was another since `seen`.
    pub fn operator(seen: Revision) -> Self {
        Self::guarded_by(Key::Operator, &(), seen)
    }

    /// Rewrites keys, with new times of last use. Fails to commit if any has been revoked.
    pub fn key_uses(seen: Revision, keys: &[(&str, AccessKey)]) -> Self {
        let mut change = Self::guarded_by(Key::KeyUses, &(), seen);
        change.require_no_restore_since(seen);
        for (id, key) in keys {
            change.require_key(id);
            change.set_access_key(id, Some(key));
        }
        change
    }

    /// Adds an access key unless it has ever been added in this way.
    pub fn enter_key_once(id: &str, key: &AccessKey) -> Self {
        let mut change = Self::guarded_by(Key::Entered(id), &(), Revision(0));
        change.set_access_key(id, Some(key));
        change
    }

    /// Gives the cluster its [`Key::Incarnation`], unless it has one.
    pub fn first_incarnation() -> Self {
        Self::guarded_by(Key::Incarnation, &(), Revision(0))
    }

    /// Fails to commit if it has been written since `seen`.
    pub fn cluster_version(seen: Revision, version: ProtocolVersion) -> Self {
        Self::guarded_by(Key::ClusterVersion, &version, seen)
    }

    /// One step of the restore of the backup with this fingerprint. `None` ends the restore.
    pub fn restore(seen: Revision, backup: Option<u32>) -> Self {
        Self::guarded_by(Key::Restore, &backup, seen)
    }

    /// Fails to commit if any tenant has been created or changed since `seen`.
    pub fn require_same_tenants(&mut self, seen: Revision) {
        self.also_if.push(Compare::mod_revision("tenant/", CompareOp::Less, seen.0 + 1).with_prefix());
    }

    /// Fails to commit if a restore has begun, gone on or ended since `seen`.
    pub fn require_no_restore_since(&mut self, seen: Revision) {
        self.also_if.push(Compare::mod_revision(Key::Restore.to_string(), CompareOp::Less, seen.0 + 1));
    }

    /// Fails to commit if another change that books the partition's seats has come first. No mirror holds the key.
    pub fn guard_seats(&mut self, partition: PartitionId) {
        let key = layout::with_checksum(&format!("seats/{partition}"));
        self.also_if.push(Compare::mod_revision(&*key, CompareOp::Less, self.seen.0 + 1));
        self.writes.push(Write::Put(key, encode(&())));
    }

    /// Fails to commit if this access key has been revoked.
    pub fn require_key(&mut self, id: &str) {
        self.also_if.push(Compare::version(Key::Access(id).to_string(), CompareOp::Greater, 0));
    }

    pub fn put_record(&mut self, key: &str, json: Vec<u8>) {
        self.writes.push(Write::Put(key.to_owned(), json));
    }

    /// Makes [`Self::enter_key_once`] pass over this key.
    pub fn mark_entered(&mut self, id: &str) {
        self.put(Key::Entered(id), &());
    }

    /// `None` revokes.
    pub fn set_access_key(&mut self, id: &str, key: Option<&AccessKey>) {
        self.set(Key::Access(id), key);
    }

    pub fn set_domain(&mut self, name: &str, owner: Option<TenantId>) {
        self.set(Key::Domain(name), owner.as_ref());
    }

    pub fn set_host_order(&mut self, host: HostId, order: Option<HostOrder>) {
        self.set(Key::HostOrder(host), order.as_ref());
    }

    pub fn set_runtimes(&mut self, runtimes: &AddedRuntimes) {
        self.put(Key::Runtimes, runtimes);
    }

    pub fn set_staged_runtimes(&mut self, runtimes: &AddedRuntimes) {
        self.put(Key::StagedRuntimes, runtimes);
    }

    pub fn move_host(&mut self, host: HostId, partition: PartitionId) {
        self.put(Key::HostMove(host), &partition);
    }

    /// Replaces the tenant's record in a change that [`Self::account`] made.
    pub fn set_tenant(&mut self, tenant: &Tenant) {
        self.guard = (Key::Tenant(tenant.id).to_string(), encode(tenant));
    }

    /// The size in JSON of each item that this change adds or alters, with its key. The guard is left out.
    pub fn record_sizes(&self) -> impl Iterator<Item = u64> {
        let records = self.writes.iter().filter_map(|write| match write {
            Write::Put(key, value) => Some((key.len() + value.len()) as u64),
            _ => None,
        });
        records.chain(self.version_sizes.iter().copied())
    }

    /// What it adds to etcd's history besides: a version is written with the others of its group.
    pub fn group_bytes(&self) -> u64 {
        let groups = self.writes.iter().filter(|write| !matches!(write, Write::Put(..)));
        groups.map(|write| write.value().len() as u64).sum()
    }

    fn guarded_by(key: Key, value: &impl Serialize, seen: Revision) -> Self {
        let subject =
            if let Key::Tenant(tenant) = key { Principal::Tenant(tenant) } else { Principal::Operator };
        Self {
            guard: (key.to_string(), encode(value)),
            seen,
            subject,
            asked_at: Instant::now(),
            also_if: Vec::new(),
            writes: Vec::new(),
            version_sizes: Vec::new(),
        }
    }

    fn put(&mut self, key: Key, value: &impl Serialize) {
        self.writes.push(Write::Put(key.to_string(), encode(value)));
    }

    fn set(&mut self, key: Key, value: Option<&impl Serialize>) {
        match value {
            Some(value) => self.put(key, value),
            None => self.writes.push(Write::Delete(key.to_string())),
        }
    }
}

impl Etcd {
    /// Records the intent to commit a change that was worked out from `catalog`, and ties the change to that record. A
    /// commit that gets no answer may land at any later time, and only this lets every reader know of it, and
    /// [`Self::cancel`] it.
    ///
    /// Changes that compete share one intent. One member's word is enough, since a wrong one only makes the commit fail.
    pub async fn announce(&self, change: &mut Change, catalog: &Catalog) -> Result<()> {
        let key = &*Key::Intent(change.subject).to_string();
        let announced = match catalog.intents.get(&change.subject) {
            Some(announced) => announced.0,
            None => {
                // Or a late copy would leave an intent behind that the change has already deleted.
                let is_unchanged =
                    Compare::mod_revision(&*change.guard.0, CompareOp::Less, change.seen.0 + 1);
                let create = Txn::new()
                    .when([is_unchanged, Compare::version(key, CompareOp::Equal, 0)])
                    .and_then([TxnOp::put(key, self.seal.seal(key, encode(&())), None)])
                    .or_else([TxnOp::get(key, None)]);
                let answer = self.send(&create, change.asked_at).await?;
                match &answer.op_responses()[..] {
                    [TxnOpResponse::Get(found)] => found.kvs().first().map_or(-1, KeyValue::mod_revision),
                    _ => revision_of(answer.header()).0,
                }
            }
        };
        change.also_if.push(Compare::mod_revision(key, CompareOp::Equal, announced));
        change.writes.push(Write::Delete(key.to_owned()));
        Ok(())
    }

    /// Keeps the changes that share this intent from committing, unless one has. A full etcd allows this.
    pub async fn cancel(&self, subject: Principal, announced: Revision) -> Result<()> {
        let key = &*Key::Intent(subject).to_string();
        let is_the_same = Compare::mod_revision(key, CompareOp::Equal, announced.0);
        let delete = Txn::new().when([is_the_same]).and_then([TxnOp::delete(key, None)]);
        self.send(&delete, Instant::now()).await.map(drop)
    }

    /// The revision at which the change committed, or `None` if it lost a race and never will.
    /// After an error it may have committed, or may yet.
    pub async fn commit(&self, change: Change) -> Result<Option<Revision>> {
        let Change { guard: (guard, value), seen, asked_at, mut also_if, writes, .. } = change;
        let value = self.seal.seal(&guard, value);
        // A search for our write need not go back beyond this, into history that may have been compacted.
        let before = if seen == Revision(0) { self.revision().await? } else { seen };
        if let Some(incarnation) = self.incarnation.get() {
            also_if.push(Compare::value(Key::Incarnation.to_string(), CompareOp::Equal, &**incarnation));
        }
        also_if.push(Compare::mod_revision(&*guard, CompareOp::Less, seen.0 + 1));
        let mut operations = vec![TxnOp::put(&*guard, &*value, None)];
        operations.extend(writes.iter().map(|write| match write {
            Write::Put(key, _) | Write::PutGroup(key, _) | Write::PutOutlines(key, _) => {
                TxnOp::put(&**key, self.seal.seal(key, write.value()), None)
            }
            Write::Delete(key) => TxnOp::delete(&**key, None),
            Write::DeleteBeneath(prefix) => {
                TxnOp::delete(&**prefix, Some(DeleteOptions::new().with_prefix()))
            }
        }));
        let transaction = Txn::new().when(also_if).and_then(operations);

        let answer = self.send(&transaction, asked_at).await?;
        // The transaction is in every member's log now, but only two members together can say what came of it.
        let claimed = revision_of(answer.header());
        if answer.succeeded()
            && let Ok(Some(write)) = self.get(&guard, claimed).await?
            && write.value() == value
        {
            return Ok(Some(Revision(write.mod_revision())));
        }
        self.find_write(&guard, &value, before).await
    }

    /// One member's answer. An etcd that is full is waited for, since control nodes are then making room.
    async fn send(&self, transaction: &Txn, asked_at: Instant) -> Result<TxnResponse> {
        let was_full = &watch::Sender::new(false);
        let send = |mut member: KvClient| async move {
            let answer = member.txn(transaction.clone()).await;
            was_full.send_modify(|was_full| *was_full |= answer.as_ref().is_err_and(is_full));
            Ok(answer?)
        };
        let keep_sending = async {
            loop {
                let answer = self.ask_one(send).await;
                if answer.is_ok() || !*was_full.borrow() {
                    return answer;
                }
            }
        };
        let stays_full = async {
            sleep_until(asked_at + GIVE_UP_AFTER).await;
            _ = was_full.subscribe().wait_for(|was_full| *was_full).await;
        };
        tokio::select! {
            biased;
            answer = keep_sending => answer,
            () = stays_full => bail!("etcd is full"),
        }
    }

    /// A transaction that is said to have failed may have lost the race to a copy of itself, or have failed on a damaged
    /// member alone. Sealing makes each value unique, so the guard's history tells.
    async fn find_write(&self, key: &str, value: &[u8], after: Revision) -> Result<Option<Revision>> {
        let mut found = loop {
            if let Ok(newest) = self.get(key, self.revision().await?).await? {
                break newest;
            }
        };
        loop {
            match found {
                Some(write) if write.value() == value => return Ok(Some(Revision(write.mod_revision()))),
                Some(write) if write.mod_revision() - 1 > after.0 && write.version() > 1 => {
                    found = self.get(key, Revision(write.mod_revision() - 1)).await??;
                }
                _ => return Ok(None),
            }
        }
    }

    /// Whether the write committed. After an error it may have, or may yet.
    pub async fn swap_cell(&self, partition: PartitionId, write: &PartitionWrite) -> Result<bool> {
        let key = Key::PartitionRecord(partition);
        let mut change = Change::guarded_by(key, &write.cell, write.replaces);
        change.also_if.push(Compare::mod_revision(key.to_string(), CompareOp::Equal, write.replaces.0));
        for (tenant, allowances) in &write.allowances {
            change.set(Key::Allowances(*tenant), allowances.as_ref());
        }
        for (tenant, home) in &write.homes {
            change.put(Key::Home(*tenant), home);
        }
        Ok(self.commit(change).await?.is_some())
    }

    /// The partition's epoch at some moment during this call.
    pub async fn read_epoch(&self, partition: PartitionId) -> Result<Epoch> {
        let key = &Key::PartitionRecord(partition).to_string();
        let read = |mut member: KvClient| async move {
            match member.get(&**key, None).await?.kvs().first() {
                Some(record) => {
                    Ok(layout::decode::<PartitionRecord>(&self.seal.open(key, record.value())?)?.epoch)
                }
                None => Ok(Epoch(0)),
            }
        };
        Ok(self.ask_two(read, Epoch::eq).await?[0])
    }
}

/// The entries to put (`Some`) and to delete (`None`).
fn differences<'a, K: Ord, V: Eq>(
    old: &'a BTreeMap<K, Arc<V>>,
    new: &'a BTreeMap<K, Arc<V>>,
) -> impl Iterator<Item = (&'a K, Option<&'a V>)> {
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    let removed = old.keys().filter(|key| !new.contains_key(key));
    changed.map(|(key, value)| (key, Some(&**value))).chain(removed.map(|key| (key, None)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the model's maps have keys that JSON allows")
}
