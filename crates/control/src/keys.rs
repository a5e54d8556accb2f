//! Access keys. Tenants and operators manage their own, and an operator may manage a tenant's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use axum::Json;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{delete, get, post};
use catalog::Change;
use model::{AccessKey, Catalog, KeyPair, KeyTerms, Principal, Secret, Seen, TenantId};
use rand::distr::{Alphanumeric, SampleString};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use wire::unix_ms;

use crate::caller::{Caller, Operator, principal};
use crate::error::{Error, Result, unavailable, within_quota};
use crate::liveness::regardless_of_client;
use crate::request::{Body, Path, Query, in_range, no_longer_than};
use crate::{Control, Routes, operator, timestamp};

const MAX_KEYS: usize = 20;
const MAX_FUNCTION_PATTERNS: usize = 50;
/// An owner is asked about a key only if etcd has not answered by then.
const ETCD_HEAD_START: Duration = Duration::from_millis(50);
const CHECK_KEY_WITHIN: Duration = Duration::from_secs(4);

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/keys", get(list).post(create))
        .route("/lanternfish/v1/keys/{id}", delete(revoke))
        .route(model::KEY_USES_PATH, post(save_uses))
}

tokio::task_local! {
    pub static SIGNING_KEY: Option<String>;
}

/// The key that signed the call which this task serves. The platform's own changes have none.
pub fn key_of_this_call() -> Option<String> {
    SIGNING_KEY.try_with(Clone::clone).ok().flatten()
}

/// A front-end that is cut off from etcd vouches for revoked keys. This needs no etcd for a key that is good.
pub async fn refuse_revoked(
    State(control): State<Arc<Control>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let key = signing_key(request.headers());
    if let Some(key) = key.filter(|key| !control.mirror.catalog().keys.contains_key(*key)) {
        check_unrevoked(&*control.catalog().await?, key)?;
    }
    Ok(SIGNING_KEY.scope(key.map(str::to_owned), next.run(request)).await)
}

pub fn signing_key(headers: &HeaderMap) -> Option<&str> {
    headers.get(model::KEY_HEADER)?.to_str().ok()
}

pub fn check_unrevoked(catalog: &Catalog, key: &str) -> Result<()> {
    if catalog.keys.contains_key(key) { Ok(()) } else { Err(revoked()) }
}

/// Our own catalog won't do, as we may be cut off. Only etcd and the holder's owner are sure to know of every revocation
/// that was acknowledged.
pub async fn check_despite_outage(control: &Control, holder: TenantId, key: &str) -> Result<()> {
    let ours = control.mirror.catalog();
    check_unrevoked(&ours, key)?;
    let seen = Seen { id: key.into(), at: ours.revision };
    drop(ours);
    let by_owner = async {
        sleep(ETCD_HEAD_START).await;
        control.owners.is_revoked(holder, seen).await
    };
    tokio::select! {
        Ok(catalog) = control.mirror.catch_up() => check_unrevoked(&catalog, key),
        is_revoked = by_owner => if is_revoked { Err(revoked()) } else { Ok(()) },
        () = sleep(CHECK_KEY_WITHIN) => Err(Error::unavailable("The key can't be checked just now; retry later.")),
    }
}

/// Any owner that has hosts answers for an operator's key, so all of those must hear of its revocation.
async fn confirm_with_all_owners(control: &Control) -> anyhow::Result<()> {
    let catalog = control.mirror.catch_up().await?;
    let with_hosts = catalog.cells.iter().filter(|(_, stored)| !stored.cell.roster.is_empty());
    for partition in with_hosts.map(|(partition, _)| *partition).collect::<Vec<_>>() {
        control.confirm_in(partition, TenantId::OPERATOR, catalog.revision).await?;
    }
    Ok(())
}

pub fn revoked() -> Error {
    Error::forbidden("The key has been revoked")
}

async fn list(holder: Holder) -> Result<Json<Value>> {
    // An operator's revocation of a tenant's key is announced as the operator's own change.
    let is_relevant = |subject| [holder.principal, Principal::Operator].contains(&subject);
    let catalog = holder.control.settled_catalog(is_relevant).await?;
    let mut keys: Vec<_> = holder.keys(&catalog).collect();
    keys.sort_unstable_by_key(|(id, key)| (key.created_unix_ms, *id));
    let describe = |(id, key): (_, &Arc<AccessKey>)| {
        let mut described = json!(key.terms);
        described["access_key_id"] = json!(id);
        described["created"] = json!(timestamp(key.created_unix_ms));
        described["last_used"] = json!(key.last_used_unix_ms.map(timestamp));
        described
    };
    Ok(Json(json!({ "keys": keys.into_iter().map(describe).collect::<Vec<_>>() })))
}

/// The only time that the secret is shown.
async fn create(holder: Holder, Body(terms): Body<KeyTerms>) -> Result<(StatusCode, Json<KeyPair>)> {
    check_terms(&terms, holder.principal)?;
    let plan = |catalog: &Catalog| {
        let (pair, key) = draw(catalog, holder.principal, terms.clone())?;
        within_quota(holder.keys(catalog).count() + 1, MAX_KEYS, "access keys")?;
        Ok((holder.change(catalog, &pair.access_key_id, Some(&key))?, pair))
    };
    let (_, pair) = holder.control.transact(plan).await?;
    Ok((StatusCode::CREATED, Json(pair)))
}

fn check_terms(terms: &KeyTerms, holder: Principal) -> Result<()> {
    if no_longer_than("name", &terms.name, 64)?.contains(char::is_control) {
        return Err(Error::malformed("name", "have no control characters"));
    }
    if terms.expires.is_some_and(|expires| expires <= jiff::Timestamp::now()) {
        return Err(Error::invalid("The key's expiry has already passed"));
    }
    let Some(scope) = &terms.scope else { return Ok(()) };
    if holder == Principal::Operator {
        return Err(Error::invalid("Only a tenant's key can be limited"));
    }
    in_range("the number of actions", scope.actions.len(), 1..=3)?;
    in_range("the number of functions", scope.functions.0.len(), 1..=MAX_FUNCTION_PATTERNS)?;
    let is_pattern =
        |text: &String| text == "*" || model::is_name(text.strip_suffix('*').unwrap_or(text), 64);
    if !scope.functions.0.iter().all(is_pattern) {
        return Err(Error::malformed(
            "functions",
            "be names without qualifiers, each of which may end in '*'",
        ));
    }
    Ok(())
}

/// Front-ends report the keys whose time of last use is stale. That is no client's change, so it is not announced.
async fn save_uses(Operator(control): Operator, Body(ids): Body<BTreeSet<String>>) -> Result<StatusCode> {
    in_range("the number of keys", ids.len(), 0..=model::MAX_KEY_USES)?;
    for _ in 0..crate::MAX_RACES {
        let (catalog, now) = (control.catalog().await?, unix_ms());
        let keys = ids.iter().filter_map(|id| Some((id.as_str(), catalog.keys.get(id)?)));
        let stale = keys.filter(|(_, key)| key.is_last_use_stale(now) && !catalog.is_being_restored);
        let used: Vec<_> = stale
            .map(|(id, key)| (id, AccessKey { last_used_unix_ms: Some(now), ..AccessKey::clone(key) }))
            .collect();
        if used.is_empty() || control.commit(Change::key_uses(catalog.revision, &used)).await?.is_some() {
            break;
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Answers once no new invoke with the key will run (rule 9), and no change that it signed can be saved.
async fn revoke(holder: Holder, Path(id): Path<String>) -> Result<StatusCode> {
    let plan = |catalog: &Catalog| {
        if catalog.keys.get(&id).is_none_or(|key| key.holder != holder.principal) {
            return Err(Error::not_found(format!("Access key not found: {id}")));
        }
        let now = jiff::Timestamp::now();
        let can_make_keys = |key: &AccessKey| key.terms.scope.is_none() && key.check_unexpired(now).is_ok();
        if holder.is_caller && !holder.keys(catalog).any(|(other, key)| *other != id && can_make_keys(key)) {
            return Err(Error::conflict(
                "Revoking your last key that is not limited would lock you out; create another first",
            ));
        }
        Ok((holder.change(catalog, &id, None)?, ()))
    };
    let revoked = holder.control.transact(plan).await;
    // A 404 waits too, since it may answer the retry of a revocation that was saved but not confirmed.
    let is_gone = revoked.as_ref().err().is_none_or(|error| error.status == StatusCode::NOT_FOUND);
    if let Some(tenant) = &holder.tenant
        && is_gone
    {
        let confirm = async {
            if !holder.is_caller {
                let touched = holder.control.transact(|catalog| Ok((touch(tenant, catalog)?, ())));
                regardless_of_client(touched).await.map_err(|error| anyhow!(error.message))?;
            }
            tenant.confirm_all().await
        };
        let on_disk = async {
            if let Ok((revision, ())) = &revoked {
                holder.control.revocations.until_kept(*revision).await;
            }
        };
        let (confirmed, ()) = tokio::join!(confirm, on_disk);
        confirmed
            .map_err(|cause| unavailable("The key is gone, but invokes may not see that yet", &cause))?;
    }
    if holder.tenant.is_none() && is_gone {
        let confirmed = confirm_with_all_owners(&holder.control).await;
        confirmed.map_err(|cause| unavailable("The key is gone, but may still read the status", &cause))?;
    }
    revoked.map(|_| StatusCode::NO_CONTENT)
}

/// Counts against the tenant's rate of changes. It also makes every other change to the account that is under way start
/// again, and so check its key.
fn touch(tenant: &Caller, catalog: &Catalog) -> Result<Change> {
    Ok(tenant.plan(catalog, &[], |_| Ok(()))?.metered.change)
}

/// Makes the key in `operator.json` an operator's key, once. So a new file is the way back in for
/// whoever has lost all keys but still has the machine, and the old file does not undo a revocation.
pub async fn enter_operator_key(control: &Control, credentials: &std::path::Path) -> anyhow::Result<()> {
    let path = credentials.join("operator.json");
    let file = std::fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
    let pair: KeyPair = serde_json::from_slice(&file).ok().context("operator.json is not a key pair")?;
    anyhow::ensure!(model::is_name(&pair.access_key_id, 128), "operator.json has a malformed key ID");
    let key = AccessKey::new(Principal::Operator, pair.secret_access_key, unix_ms());
    control.commit_patiently(|| Change::enter_key_once(&pair.access_key_id, &key)).await;
    Ok(())
}

/// A new key: as its holder is given it, and as etcd keeps it.
pub fn draw(catalog: &Catalog, holder: Principal, mut terms: KeyTerms) -> Result<(KeyPair, AccessKey)> {
    // Or a key could outlive its own expiry through another.
    if let Some(latest) = key_of_this_call().and_then(|signer| catalog.keys.get(&signer)?.terms.expires)
        && *terms.expires.get_or_insert(latest) > latest
    {
        return Err(Error::forbidden(format!(
            "This key expires at {latest}, and can't make one that lasts longer."
        )));
    }
    if let Principal::Tenant(tenant) = holder
        && catalog.accounts.get(&tenant).is_some_and(|account| account.tenant.deletion.is_some())
    {
        return Err(Error::conflict("The tenant is being deleted"));
    }
    let mut random = rand::rng();
    // Not AWS's `AKIA`, or secret scanners would report our keys to AWS.
    let access_key_id = format!("LFAK{}", Alphanumeric.sample_string(&mut random, 16).to_uppercase());
    let secret = Secret(Alphanumeric.sample_string(&mut random, 40));
    let key = AccessKey { terms, ..AccessKey::new(holder, secret.clone(), unix_ms()) };
    Ok((KeyPair { access_key_id, secret_access_key: secret }, key))
}

/// Whose keys a call is about: the caller's, or those of the tenant that an operator names.
struct Holder {
    control: Arc<Control>,
    principal: Principal,
    /// False if an operator acts for a tenant.
    is_caller: bool,
    signed_with: String,
    /// Counts among the tenant's calls in progress.
    tenant: Option<Caller>,
}

impl Holder {
    fn keys<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = (&'a String, &'a Arc<AccessKey>)> {
        catalog.keys.iter().filter(|(_, key)| key.holder == self.principal)
    }

    fn change(&self, catalog: &Catalog, id: &str, key: Option<&AccessKey>) -> Result<Change> {
        // In the transaction, or a thief could trade a key for a new one in the moment after its revocation.
        check_unrevoked(catalog, &self.signed_with)?;
        let mut change = match &self.tenant {
            // A thief could keep the account changing, and so win every race against the operator's revocation.
            Some(_) if !self.is_caller && key.is_none() => Change::operator(catalog.revision),
            Some(tenant) => touch(tenant, catalog)?,
            None => {
                // The key may find its way into a control node's `operator.json`.
                let mut change = Change::operator(catalog.revision);
                change.mark_entered(id);
                change
            }
        };
        change.set_access_key(id, key);
        Ok(change)
    }
}

impl FromRequestParts<Arc<Control>> for Holder {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, control: &Arc<Control>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Whose {
            tenant: Option<String>,
        }
        let Query(Whose { tenant: name }) = Query::from_request_parts(parts, control).await?;
        let principal = match (principal(parts)?, &name) {
            (caller, None) => caller,
            (Principal::Operator, Some(name)) => {
                Principal::Tenant(operator::tenant_named(&*control.catalog().await?, name)?)
            }
            (Principal::Tenant(_), Some(_)) => {
                return Err(Error::forbidden("Only an operator may name a tenant"));
            }
        };
        let tenant = match principal {
            Principal::Tenant(id) if name.is_some() => Some(Caller::for_operator(control, id)),
            Principal::Tenant(id) => Some(Caller::admit(control, id, parts)?),
            Principal::Operator => None,
        };
        let signed_with = signing_key(&parts.headers).unwrap_or_default().to_owned();
        Ok(Self { control: control.clone(), principal, is_caller: name.is_none(), signed_with, tenant })
    }
}
