//! Who is calling, and the one way in which a tenant's account changes.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use model::operations::Effect;
use model::{Account, Catalog, Code, InvokeError, PartitionId, Principal, Revision, Tenant, TenantId};
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::error::{Error, Result, unavailable};
use crate::keys::{self, check_unrevoked, signing_key};
use crate::liveness::arrival;
use crate::quotas::{Enforcement, Metered, Quotas};
use crate::triggers::mappings::{stopped_queues, until_stopped};
use crate::{Control, access};

/// A tenant's calls in progress on one node. More get 429, except deletions, which have as many places again.
const MAX_CALLS: usize = 64;
/// How often the wait for an owner's confirmation may start again. In all it must stay
/// within the 45 s that a front-end waits.
const MAX_EXTENSIONS: u32 = 3;
/// A change that takes longer, as when its front-end is paused, lets the tenant's next one begin. They may then race.
const MAX_WRITING_TURN: Duration = Duration::from_secs(1);
const END_DOUBT_INTERVAL: Duration = Duration::from_millis(500);

/// A tenant, for the length of one call.
pub struct Caller {
    pub control: Arc<Control>,
    pub id: TenantId,
    pub locks: Arc<TenantLocks>,
    /// The key that signed the call, if that was the tenant's.
    pub signed_with: Option<String>,
    /// The scheme and host that the client called.
    pub origin: Option<String>,
    enforcement: Enforcement,
    /// As the front-end announced it.
    pub body_bytes: u64,
    upload_turn: tokio::sync::Mutex<UploadTurn>,
}

#[derive(Default)]
struct UploadTurn {
    of_tenant: Option<OwnedMutexGuard<()>>,
    of_large_uploads: Option<OwnedSemaphorePermit>,
}

/// A change that has been worked out, the account as it would leave it, and the answer to give.
pub struct Plan<T> {
    pub metered: Metered,
    pub account: Account,
    answer: T,
}

/// A change that etcd has, and that the tenant's owner may not have yet.
pub struct Saved<T> {
    revision: Revision,
    /// `None` if the tenant has ever been moved, since it may have changed hands between our reading and our writing.
    settled_in: Option<PartitionId>,
    /// The keys of the SQS mappings whose last polls the answer must wait for.
    stopped_queues: Vec<String>,
    answer: T,
}

impl Caller {
    /// With every change that has been acknowledged, and every one in doubt that will ever be saved.
    pub async fn account(&self) -> Result<Arc<Account>> {
        self.account_in(&*self.settled_catalog().await?).cloned()
    }

    /// See [`Control::recent_catalog`].
    pub async fn recent_account(&self, is_relevant: impl Fn(Principal) -> bool) -> Result<Arc<Account>> {
        match self.control.recent_catalog(is_relevant).await.accounts.get(&self.id) {
            Some(account) => Ok(account.clone()),
            None => self.account().await,
        }
    }

    pub async fn settled_catalog(&self) -> Result<Arc<Catalog>> {
        self.control.settled_catalog(|subject| self.is(subject)).await
    }

    pub fn is(&self, subject: Principal) -> bool {
        subject == Principal::Tenant(self.id)
    }

    /// Saves what `edit` makes of the account, and returns once new invokes see it (rule 9).
    /// `edit` runs again if another node changes the account first.
    pub async fn edit<T>(&self, edit: impl Fn(&mut Account) -> Result<T>) -> Result<T> {
        self.confirm(self.save_or_settle(&[], edit).await?).await
    }

    /// As [`Self::save`], with the refusals of [`Self::settle`].
    pub async fn save_or_settle<T>(
        &self,
        uploads: &[Code],
        edit: impl Fn(&mut Account) -> Result<T>,
    ) -> Result<Saved<T>> {
        loop {
            match self.save(uploads, &edit).await {
                Ok(saved) => return Ok(saved),
                Err(error) => self.settle(error, &edit).await?,
            }
        }
    }

    /// The account as `edit` would leave it, or the refusal that saving would give.
    pub async fn rehearse<T>(
        &self,
        uploads: &[Code],
        edit: impl Fn(&mut Account) -> Result<T>,
    ) -> Result<Account> {
        loop {
            let plan = self.plan(&*self.control.catalog().await?, uploads, &edit);
            match plan.map(|plan| plan.account) {
                Ok(account) => return Ok(account),
                Err(error) => self.settle(error, &edit).await?,
            }
        }
    }

    /// Makes a 404 or 409 from `edit` as sure as a change, since a client takes it to mean that its earlier try has taken
    /// effect, or never will. Saving the account unchanged keeps a commit that is still in doubt from landing, and the owner
    /// must then have caught up. Returns `Ok` if the account has changed meanwhile so that `edit` should be tried again.
    pub async fn settle<T>(&self, error: Error, edit: impl Fn(&mut Account) -> Result<T>) -> Result<()> {
        if !matches!(error.status, StatusCode::NOT_FOUND | StatusCode::CONFLICT) {
            return Err(error);
        }
        let unconfirmed = "Nothing was changed, but invokes may not see an earlier change yet; retry later";
        // A tenant's writes go one at a time, so a long line of overdue calls must not make one each.
        self.locks.owners_outage.check(arrival()).map_err(|cause| unavailable(unconfirmed, &cause))?;
        let mut saved = self.save(&[], |account| Ok(edit(&mut account.clone()).err())).await?;
        let Some(refusal) = saved.answer.take() else { return Ok(()) };
        self.confirm_saved(saved.settled_in, saved.revision)
            .await
            .map_err(|cause| unavailable(unconfirmed, &cause))?;
        Err(refusal)
    }

    /// The first half of [`Self::edit`]. `uploads` are the zips that were stored for it.
    pub async fn save<T>(
        &self,
        uploads: &[Code],
        edit: impl Fn(&mut Account) -> Result<T>,
    ) -> Result<Saved<T>> {
        let plan = |catalog: &Catalog| {
            let Plan { metered, account, answer } = self.plan(catalog, uploads, &edit)?;
            let settled_in = account.moved.is_none().then_some(account.tenant.partition);
            let stopped = stopped_queues(self.account_in(catalog)?, &account);
            Ok((metered.change, (metered.delay, settled_in, stopped, answer)))
        };
        let turn = self.locks.writing.lock().await;
        let mut transaction = pin!(self.control.transact(plan));
        let committed = match timeout(MAX_WRITING_TURN, &mut transaction).await {
            Ok(committed) => committed,
            Err(_) => {
                drop(turn);
                transaction.await
            }
        };
        if committed.as_ref().is_err_and(|error| error.is_in_doubt) {
            self.end_doubt();
        }
        let (revision, (delay, settled_in, stopped_queues, answer)) = committed?;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(Saved { revision, settled_in, stopped_queues, answer })
    }

    /// Works out a change within the tenant's quotas, and commits nothing.
    pub fn plan<T>(
        &self,
        catalog: &Catalog,
        uploads: &[Code],
        edit: impl Fn(&mut Account) -> Result<T>,
    ) -> Result<Plan<T>> {
        let old = self.account_in(catalog)?;
        self.check_may_change(old)?;
        if self.enforcement == Enforcement::Refuse {
            Quotas::check_rates(&old.tenant.usage, !uploads.is_empty())?;
        }
        let mut account = Account::clone(old);
        let answer = edit(&mut account)?;
        crate::lambda::check_provisioned_are_published(old, &account)?;
        // The platform's own changes only carry out what has been booked.
        let takes_seats = (self.enforcement != Enforcement::Exempt
            || account.tenant.partition != old.tenant.partition)
            && crate::triggers::check_seats(&self.control, catalog, old, &mut account)?;
        let mut metered =
            self.control.quotas.meter(catalog, (old, &mut account), uploads, self.enforcement)?;
        if takes_seats {
            metered.change.guard_seats(account.tenant.partition);
        }
        Ok(Plan { metered, account, answer })
    }

    /// The second half of [`Self::edit`].
    pub async fn confirm<T>(&self, saved: Saved<T>) -> Result<T> {
        self.confirm_saved(saved.settled_in, saved.revision)
            .await
            .map_err(|cause| unavailable("The change is saved, but invokes may not see it yet", &cause))?;
        until_stopped(self, &saved.stopped_queues).await;
        Ok(saved.answer)
    }

    async fn confirm_saved(&self, settled_in: Option<PartitionId>, revision: Revision) -> anyhow::Result<()> {
        match settled_in {
            Some(partition) => self.confirm_in(partition, revision).await,
            None => self.confirm_all().await,
        }
    }

    async fn confirm_in(&self, partition: PartitionId, revision: Revision) -> anyhow::Result<()> {
        self.locks.owners_outage.wait(arrival(), self.control.confirm_in(partition, self.id, revision)).await
    }

    /// A commit that got no answer stays valid until the tenant's record is next written. So this writes it as soon as it
    /// can, and the change does not take effect long afterwards if the client never reads it back.
    fn end_doubt(&self) {
        let platform = Self::for_operator(&self.control, self.id);
        tokio::spawn(async move {
            // One task does for all of the doubts that arose before it took the turn.
            if platform.locks.is_in_doubt.swap(true, Ordering::Relaxed) {
                return;
            }
            let _turn = platform.locks.ending_doubt.lock().await;
            platform.locks.is_in_doubt.store(false, Ordering::Relaxed);
            while platform.touch().await.is_err_and(|error| error.status.is_server_error()) {
                sleep(END_DOUBT_INTERVAL).await;
            }
        });
    }

    /// Saves the account unchanged.
    pub async fn touch(&self) -> Result<()> {
        let touch = |catalog: &Catalog| Ok((self.plan(catalog, &[], |_| Ok(()))?.metered.change, ()));
        self.control.transact(touch).await.map(drop)
    }

    /// Waits until no other call of the tenant's is uploading to this node, and few others' if `bytes` are many. This call
    /// then keeps the turn until it ends, or until [`Self::end_upload`].
    pub async fn begin_upload(&self, bytes: u64) {
        let mut turn = self.upload_turn.lock().await;
        if turn.of_tenant.is_none() {
            turn.of_tenant = Some(self.locks.uploading.clone().lock_owned().await);
        }
        if turn.of_large_uploads.is_none() && bytes > crate::LARGE_UPLOAD_BYTES {
            turn.of_large_uploads = self.control.large_uploads.clone().acquire_owned().await.ok();
        }
    }

    pub async fn end_upload(&self) {
        *self.upload_turn.lock().await = UploadTurn::default();
    }

    /// Returns once the tenant's owner has all that was saved before this call.
    pub async fn confirm_all(&self) -> anyhow::Result<()> {
        let catalog = self.control.catalog().await.map_err(|error| anyhow::anyhow!(error.message))?;
        let account = catalog.accounts.get(&self.id).context("the tenant is gone")?;
        self.confirm_in(account.home(), catalog.revision).await
    }

    /// It may be out of date, which matters only to the fields that can change. It needs etcd only if the tenant is new.
    pub async fn tenant(&self) -> Result<Tenant> {
        match self.control.mirror.catalog().accounts.get(&self.id) {
            Some(account) => Ok(account.tenant.clone()),
            None => Ok(self.account().await?.tenant.clone()),
        }
    }

    /// For a read that must work while etcd is down.
    pub async fn check_key(&self) -> Result<()> {
        let Some(key) = &self.signed_with else { return Ok(()) };
        keys::check_despite_outage(&self.control, self.id, key).await
    }

    /// Checks the key again, since a call can wait its turn until after that has been revoked.
    pub fn account_in<'a>(&self, catalog: &'a Catalog) -> Result<&'a Arc<Account>> {
        self.signed_with.iter().try_for_each(|key| check_unrevoked(catalog, key))?;
        catalog.accounts.get(&self.id).ok_or_else(|| Error::forbidden("The account does not exist"))
    }

    /// A suspended tenant can still read its account. An operator can still change it.
    pub fn check_may_change(&self, account: &Account) -> Result<()> {
        if (account.tenant.is_suspended || account.tenant.deletion.is_some())
            && self.enforcement != Enforcement::Exempt
        {
            return Err(Error::forbidden(InvokeError::TenantSuspended));
        }
        Ok(())
    }

    pub fn region(&self) -> &str {
        &self.control.topology.region
    }

    /// Fails with 429 if the tenant has too many calls in progress.
    pub fn admit(control: &Arc<Control>, id: TenantId, head: &Parts) -> Result<Self> {
        let (enforcement, max_calls) = match access::admitted(head)?.effect {
            Effect::Removes => (Enforcement::SlowDown, 2 * MAX_CALLS),
            Effect::Reads | Effect::Changes => (Enforcement::Refuse, MAX_CALLS),
        };
        let caller = Self { enforcement, ..Self::for_operator(control, id) };
        // Less the reference in `TenantLockTable`.
        if Arc::strong_count(&caller.locks) - 1 > max_calls {
            return Err(Error::throttled("Rate Exceeded: too many management calls at once."));
        }
        Ok(caller)
    }

    /// Never throttled, or whoever floods with a tenant's key could keep the operator from stopping them.
    pub fn for_operator(control: &Arc<Control>, id: TenantId) -> Self {
        let mut tenant_locks = control.tenant_locks.0.lock().expect("nothing panics while it holds this");
        Self {
            control: control.clone(),
            id,
            locks: tenant_locks.entry(id).or_default().clone(),
            signed_with: None,
            origin: None,
            enforcement: Enforcement::Exempt,
            body_bytes: 0,
            upload_turn: Default::default(),
        }
    }
}

impl Control {
    /// Each new owner must outwait the last before it confirms anything, and on a starved machine they can
    /// follow one another. That is progress, so it earns more time than a partition that nobody claims.
    pub async fn confirm_in(
        &self,
        partition: PartitionId,
        tenant: TenantId,
        revision: Revision,
    ) -> anyhow::Result<()> {
        let epoch = || self.mirror.catalog().cell(partition).cell.epoch;
        let mut extensions = 0..MAX_EXTENSIONS;
        loop {
            let before = epoch();
            let confirmed = self.owners.confirm(partition, tenant, revision).await;
            if confirmed.is_ok() || epoch() == before || extensions.next().is_none() {
                return confirmed;
            }
        }
    }
}

impl FromRequestParts<Arc<Control>> for Caller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, control: &Arc<Control>) -> Result<Self> {
        match principal(parts)? {
            Principal::Tenant(id) => {
                let signed_with = signing_key(&parts.headers).map(str::to_owned);
                let origin =
                    parts.headers.get(model::ORIGIN_HEADER).and_then(|it| Some(it.to_str().ok()?.to_owned()));
                let length = parts.headers.get(axum::http::header::CONTENT_LENGTH);
                let body_bytes = length.and_then(|it| it.to_str().ok()?.parse().ok()).unwrap_or(0);
                Ok(Self { signed_with, origin, body_bytes, ..Self::admit(control, id, parts)? })
            }
            Principal::Operator => Err(Error::forbidden(
                "An operator's key has no functions. Make a tenant with `lanternfish tenant create`.",
            )),
        }
    }
}

/// Proof that the caller holds an operator's key.
pub struct Operator(pub Arc<Control>);

impl FromRequestParts<Arc<Control>> for Operator {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, control: &Arc<Control>) -> Result<Self> {
        let effect = access::admitted(parts)?.effect;
        match principal(parts)? {
            Principal::Operator => {
                match signing_key(&parts.headers) {
                    // Status is wanted most while etcd is down.
                    Some(key) if effect == Effect::Reads => {
                        keys::check_despite_outage(control, TenantId::OPERATOR, key).await?
                    }
                    Some(key) => check_unrevoked(&*control.catalog().await?, key)?,
                    None => {}
                }
                Ok(Self(control.clone()))
            }
            Principal::Tenant(_) => Err(access::needs_operator()),
        }
    }
}

pub fn principal(parts: &Parts) -> Result<Principal> {
    let header = parts.headers.get(model::PRINCIPAL_HEADER).and_then(|value| value.to_str().ok());
    header.and_then(|text| text.parse().ok()).ok_or_else(|| Error::forbidden("The call is not signed"))
}

/// One for each tenant that has called.
#[derive(Default)]
pub struct TenantLockTable(Mutex<HashMap<TenantId, Arc<TenantLocks>>>);

/// Where a tenant's calls wait for one another, so that its flood takes one place in the shared queues.
#[derive(Default)]
pub struct TenantLocks {
    writing: tokio::sync::Mutex<()>,
    owners_outage: wire::Outage,
    pub code_stores_outage: wire::Outage,
    is_in_doubt: AtomicBool,
    ending_doubt: tokio::sync::Mutex<()>,
    pub reading_figures: tokio::sync::Mutex<()>,
    pub asking_dispatcher: tokio::sync::Mutex<()>,
    pub reading_history: tokio::sync::Mutex<()>,
    pub reading_logs: tokio::sync::Mutex<()>,
    pub resolving_image: tokio::sync::Mutex<()>,
    pub pulling_image: tokio::sync::Mutex<()>,
    uploading: Arc<tokio::sync::Mutex<()>>,
}
