//! What the worker holds for a sandbox outside of it, such as a relayed connection.
//!
//! The kernel charges that memory to the worker, and keeps it for as long as any of the tenant's processes has the other
//! end. So it is held under the sandbox's account, which counts it as the sandbox's, limits it, and ends with the sandbox.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use init::AccountKey;
use linux::cgroup::OwnedCgroup;
use model::{CallingFunction, Version};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

pub struct Account {
    pub function: CallingFunction,
    cgroup: Arc<OwnedCgroup>,
    /// Where its outbound connections are made. Only a template's differs from `cgroup`.
    pub(crate) init_cgroup: Arc<OwnedCgroup>,
    /// A permit for each byte of the limit on the sandbox's own memory.
    allowance: Semaphore,
    closed: CancellationToken,
    was_used: AtomicBool,
}

impl Account {
    pub fn has_run(&self) -> bool {
        self.cgroup.runs.load(Ordering::Relaxed) > 0
    }

    /// Runs `work`, which may use this much memory, until it or the sandbox ends. Returns false if that is over the limit.
    pub async fn hold(&self, bytes: u32, work: impl Future<Output = ()>) -> bool {
        let Ok(_permits) = self.allowance.try_acquire_many(bytes) else { return false };
        let _charge = self.cgroup.charge(bytes.into());
        self.closed.run_until_cancelled(work).await;
        true
    }
}

/// Those of all live sandboxes.
#[derive(Clone, Default)]
pub struct Accounts(Arc<Mutex<HashMap<AccountKey, Arc<Account>>>>);

impl Accounts {
    pub fn find(&self, key: &AccountKey) -> Option<Arc<Account>> {
        self.lock().get(key).cloned().inspect(|account| account.was_used.store(true, Ordering::Relaxed))
    }

    pub(crate) fn open(
        &self,
        version: &Version,
        cgroup: Arc<OwnedCgroup>,
        init_cgroup: Arc<OwnedCgroup>,
    ) -> OpenAccount {
        let (function, allowance) =
            (CallingFunction::of(version), Semaphore::new((version.memory_mb as usize) << 20));
        let key = rand::random();
        self.lock().insert(
            key,
            Account {
                function,
                cgroup,
                init_cgroup,
                allowance,
                closed: Default::default(),
                was_used: false.into(),
            }
            .into(),
        );
        OpenAccount { key, accounts: self.clone() }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<AccountKey, Arc<Account>>> {
        self.0.lock().expect("nothing panics while holding it")
    }
}

/// The sandbox owns this. Dropping it cancels all that is held under the account.
pub(crate) struct OpenAccount {
    pub key: AccountKey,
    accounts: Accounts,
}

impl OpenAccount {
    /// Whether its init has ever asked the worker for anything.
    pub fn was_used(&self) -> bool {
        self.accounts.lock().get(&self.key).is_none_or(|account| account.was_used.load(Ordering::Relaxed))
    }
}

impl Drop for OpenAccount {
    fn drop(&mut self) {
        let account = self.accounts.lock().remove(&self.key);
        account.inspect(|account| account.closed.cancel());
    }
}
