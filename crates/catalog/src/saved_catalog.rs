//! What a front-end needs of the catalog to let invokes in and serve functions' calls, on its own disk, so that it can start while etcd is down.
//!
//! The copy may be of any age, or from before a restore. So it is given revision 0, which has the owner check every key and
//! URL that is found in it (rule 9).

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use model::{
    AccessKey, Account, Catalog, Function, Home, NodeConfig, Resource, Resources, Revision, Tenant, TenantId,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::Mirror;
use crate::layout::decode;
use crate::seal::Seal;

const FILE: &str = "catalog";
/// The pause between two looks at the catalog is this, and a second for each MB of the copy.
const MIN_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Saved {
    keys: Vec<(String, Arc<AccessKey>)>,
    /// With only those functions that have URLs, or whose own invokes may be restricted. The owner knows the others.
    accounts: Vec<(Tenant, Option<Home>, Vec<Function>)>,
    #[serde(default)]
    domains: BTreeMap<String, TenantId>,
    /// Roles, their policies, and secrets.
    #[serde(default)]
    resources: BTreeMap<TenantId, Resources>,
    /// By these an owner can show that an account's copy is current. A copy without them has no secrets but certificates.
    #[serde(default)]
    account_revisions: BTreeMap<TenantId, Revision>,
    #[serde(default)]
    version: model::ProtocolVersion,
}

impl Saved {
    fn of(catalog: &Catalog) -> Self {
        let outline = |it: &Version| {
            Arc::new(Version {
                timeout_s: it.timeout_s,
                role: it.role.clone(),
                integrations: it.integrations.clone(),
                ..Version::default()
            })
        };
        let for_urls = |function: &Arc<Function>| Function {
            name: function.name.clone(),
            latest: outline(&function.latest),
            published: (function.published.iter().filter(|(_, it)| rights(it) != rights(&function.latest)))
                .map(|(number, version)| (*number, outline(version)))
                .collect(),
            urls: function.urls.clone(),
            tags: function.tags.clone().extract_if(.., |key, _| key.starts_with("lanternfish:")).collect(),
            policies: function.policies.clone(),
            ..Function::default()
        };
        let account = |account: &Arc<Account>| {
            let has_roles = account.has_roles();
            let functions = account.functions.values().filter(|it| {
                has_roles || it.versions().any(|version| rights(version).1.is_some()) || !it.urls.is_empty()
            });
            let Tenant { id, partition, log, is_suspended, generations, .. } = account.tenant;
            (
                Tenant { id, partition, log, is_suspended, generations, ..Tenant::default() },
                account.moved.clone(),
                functions.map(for_urls).collect(),
            )
        };
        let resources = |account: &Arc<Account>| {
            let mut resources = account.resources.clone();
            resources.retain(|_, it| {
                use Resource::*;
                matches!(**it, IamRole(_) | IamPolicy(_) | StoredSecret(_) | SecretValue(_))
            });
            (account.tenant.id, resources)
        };
        Self {
            domains: catalog.domains.iter().map(|(name, owner)| (name.clone(), *owner)).collect(),
            resources: catalog
                .accounts
                .values()
                .filter(|account| !account.resources.is_empty())
                .map(resources)
                .collect(),
            account_revisions: catalog.account_revisions.clone().into_iter().collect(),
            version: catalog.version,
            keys: catalog.keys.iter().map(|(id, key)| (id.clone(), key.clone())).collect(),
            accounts: catalog.accounts.values().map(account).collect(),
        }
    }
}

fn rights(version: &Version) -> (&str, &Option<model::FunctionPatterns>) {
    (&version.role, &version.integrations.boundary)
}

pub(crate) fn read(config: &NodeConfig) -> Result<Catalog> {
    let sealed = fs::read(config.data_dir.join(FILE)).context("reading the saved catalog")?;
    let Saved { keys, accounts, domains, resources, account_revisions, version } =
        decode(&Seal::load(&config.credentials_dir)?.open(FILE, &sealed)?)?;
    wire::learn_cluster_version(version);
    let account = |(tenant, moved, functions): (Tenant, _, Vec<Function>)| {
        let functions = functions.into_iter().map(|it| (it.name.clone(), Arc::new(it))).collect();
        let resources = resources.get(&tenant.id).cloned().unwrap_or_default();
        (tenant.id, Arc::new(Account { tenant, moved, functions, resources, ..Account::default() }))
    };
    let accounts = accounts.into_iter().map(account).collect();
    let (keys, domains) = (keys.into_iter().collect(), domains.into_iter().collect());
    let account_revisions = account_revisions.into_iter().collect();
    Ok(Catalog {
        revision: Revision(0),
        version,
        account_revisions,
        keys,
        accounts,
        domains,
        ..Catalog::default()
    })
}

/// Keeps the copy up to date, on a thread of its own. A disk that fails or hangs only leaves it old.
pub(crate) fn keep(config: &NodeConfig, mirror: Mirror) -> Result<()> {
    let (seal, path) = (Seal::load(&config.credentials_dir)?, config.data_dir.join(FILE));
    let (mut revision, mut written) = (Revision(0), Vec::new());
    let mut save = move |catalog: Arc<Catalog>| {
        if catalog.revision > revision {
            let json = serde_json::to_vec(&Saved::of(&catalog)).expect("it is JSON");
            if json != written
                && let Err(error) = durable::replace(&path, &seal.seal(FILE, json.clone()))
            {
                tracing::warn!("can't save the catalog for a start without etcd: {error}");
                return Duration::from_secs(60);
            }
            (revision, written) = (catalog.revision, json);
        }
        MIN_PAUSE + Duration::from_micros(written.len() as u64)
    };
    thread::Builder::new().name("saved-catalog".into()).spawn(move || {
        loop {
            thread::sleep(save(mirror.catalog()));
        }
    })?;
    Ok(())
}
