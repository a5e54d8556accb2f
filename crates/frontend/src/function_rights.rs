//! What a calling function may do. Our catalog may be old, so the tenant's owner or etcd must agree before a call succeeds or
//! is refused. A right that was withdrawn, and a suspension, thus hold at every front-end.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use model::{
    Account, ApiError, AuthContext, CallingFunction, Catalog, FunctionName, FunctionPatterns, Generations,
    InvokeError, SeenGenerations, Target, TenantId, Version,
};
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use crate::directory::Directory;
use crate::links::Links;

/// A call that would read more bytes of policies than this is judged by another thread, so that it holds up no invoke.
const IN_PLACE_POLICY_BYTES: usize = 8 << 10;
/// A catalog that has not been shown to be current by then may be cut off from etcd.
const CATCH_UP_HEAD_START: Duration = Duration::from_millis(50);

/// Keeps each tenant to one other thread.
pub type Turns = RefCell<FxHashMap<TenantId, Arc<Mutex<()>>>>;

/// The only source of [`Rights`].
pub struct RightsLookup<'a> {
    pub caller: &'a CallingFunction,
    pub directory: &'a Directory,
    pub links: &'a Links,
    pub turns: &'a Turns,
    pub region: &'a str,
}

impl RightsLookup<'_> {
    /// The owner checks the pass before the invoke runs or is queued.
    pub async fn pass_to_invoke(&self, arn: &str) -> Result<AuthContext, ApiError> {
        let judge = async |catalog: &Catalog| {
            let rights = self.rights_in(catalog)?;
            let pass = pass(catalog, &rights.account, false);
            rights.check_may_invoke(arn.to_owned()).await.map(|()| pass)
        };
        if let Ok(pass) = judge(&self.directory.catalog()).await {
            return Ok(pass);
        }
        judge(&*self.directory.current_for(self.caller.tenant, self.links).await.ok_or_else(unsure)?).await
    }

    /// Its account has every acknowledged change to secrets and rights.
    pub async fn for_secrets(&self) -> Result<Rights, ApiError> {
        let tenant = self.caller.tenant;
        let despite_other_changes = async {
            tokio::time::sleep(CATCH_UP_HEAD_START).await;
            let catalog = self.directory.catalog();
            // Creating a function is not counted, so the counts vouch only for a caller that the catalog has.
            let rights = self.rights_in(&catalog).ok().filter(Rights::has_callers_version)?;
            let target = Target { tenant, function: self.caller.name.clone(), qualifier: None };
            match self
                .links
                .authorize(rights.account.home(), &target, &pass(&catalog, &rights.account, true))
                .await
            {
                Ok(_) => Some(Ok(rights)),
                Err(error @ InvokeError::TenantSuspended) => Some(Err(ApiError::forbidden(error))),
                Err(_) => None,
            }
        };
        tokio::select! {
            catalog = self.directory.current_for(tenant, self.links) => self.rights_in(&*catalog.ok_or_else(unsure)?),
            Some(rights) = despite_other_changes => rights,
        }
    }

    fn rights_in(&self, catalog: &Catalog) -> Result<Rights, ApiError> {
        let account = catalog.accounts.get(&self.caller.tenant).ok_or_else(unsure)?.clone();
        if account.tenant.is_suspended {
            return Err(ApiError::forbidden(InvokeError::TenantSuspended));
        }
        let turn = self.turns.borrow_mut().entry(self.caller.tenant).or_default().clone();
        let source_arn = model::unqualified_arn(self.region, self.caller.tenant, &self.caller.name);
        Ok(Rights { account, caller: self.caller.clone(), source_arn, turn })
    }
}

fn pass(catalog: &Catalog, account: &Account, reads_secrets: bool) -> AuthContext {
    let Generations { rights, secrets } = account.tenant.generations;
    let seen = SeenGenerations { rights, secrets: reads_secrets.then_some(secrets), at: catalog.revision };
    AuthContext { generations: Some(seen.into()), ..AuthContext::default() }
}

fn unsure() -> ApiError {
    ApiError::unavailable("The calling function's rights can't be looked up just now; retry.")
}

pub struct Rights {
    pub account: Arc<Account>,
    caller: CallingFunction,
    source_arn: String,
    turn: Arc<Mutex<()>>,
}

impl Rights {
    pub async fn check_may_invoke(self, arn: String) -> Result<(), ApiError> {
        let check = move |rights: &Self| match rights.may(iam::INVOKE, &arn) {
            true => Ok(()),
            false => Err(ApiError::forbidden(format!(
                "The role of {}, or the limited key that deployed it, does not allow lambda:InvokeFunction on {arn}. \
                 In an account that has roles, a new function needs one for that.",
                rights.caller.name
            ))),
        };
        self.judge(1, check).await
    }

    /// Runs `work`, which calls [`Self::may`] about so many times.
    pub async fn judge<T: Send + 'static>(
        self,
        decisions: usize,
        work: impl FnOnce(&Self) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let roles = self.version().map(|it| it.role.as_str()).into_iter().chain([self.caller.role.as_str()]);
        let bytes: usize = roles.map(|role| iam::bytes_per_decision(&self.account, role)).sum();
        if decisions * bytes <= IN_PLACE_POLICY_BYTES {
            return work(&self);
        }
        let turn = self.turn.clone().lock_owned().await;
        let work = move || {
            let _turn = turn;
            work(&self)
        };
        tokio::task::spawn_blocking(work).await.map_err(ApiError::unavailable)?
    }

    /// Whether an IAM action is allowed both to the code as it was deployed, and to its version as it is now. So a change
    /// takes rights from running code, and gives it none.
    pub fn may(&self, action: &str, resource: &str) -> bool {
        let Self { account, caller, source_arn, .. } = self;
        let is_in_boundary = |boundary: &FunctionPatterns| {
            action == iam::INVOKE
                && FunctionName::parse(resource).is_some_and(|callee| boundary.covers(callee.name))
        };
        let allows = |role: &str, boundary: &Option<FunctionPatterns>| {
            boundary.iter().all(is_in_boundary)
                && iam::role_allows(account, iam::Assumed { role_arn: role, source_arn }, action, resource)
        };
        let is_allowed_now = match self.version() {
            Some(version) => allows(&version.role, &version.integrations.boundary),
            // It has been deleted, or a saved catalog has left it out because nothing restricts it.
            None => !account.has_roles(),
        };
        // A deleted role is forgotten once no version names it, and must not then pass for one that was never created.
        is_allowed_now
            && (!caller.has_created_role || iam::is_created(account, &caller.role))
            && allows(&caller.role, &caller.boundary)
    }

    fn has_callers_version(&self) -> bool {
        self.version()
            .is_some_and(|it| it.role == self.caller.role && it.integrations.boundary == self.caller.boundary)
    }

    /// A version that is gone goes by `$LATEST`.
    fn version(&self) -> Option<&Version> {
        let function = self.account.functions.get(&self.caller.name)?;
        Some(function.version(self.caller.version).unwrap_or(&function.latest))
    }
}
