//! The memory for zips that are on their way to the disk.
//!
//! It has two halves. In the first each tenant may have one load, waiting or under way. The second takes any
//! load, in the order of arrival. So however long the backlogs of others, a tenant waits for one load of each.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use model::TenantId;
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, SemaphorePermit};

const HALF_KB: u32 = 256 << 10;

pub struct LoadingRoom {
    one_each: Semaphore,
    backlogs: Semaphore,
    /// Each tenant's right to a place in `one_each`.
    passes: RefCell<HashMap<TenantId, Arc<Mutex<()>>>>,
}

/// Dropping it frees the memory for the next.
pub struct Place<'a> {
    _memory: SemaphorePermit<'a>,
    _pass: Option<OwnedMutexGuard<()>>,
}

impl Default for LoadingRoom {
    fn default() -> Self {
        let half = || Semaphore::new(HALF_KB as usize);
        Self { one_each: half(), backlogs: half(), passes: RefCell::default() }
    }
}

impl LoadingRoom {
    pub async fn enter(&self, tenant: TenantId, zip_bytes: u64) -> Place<'_> {
        let kilobytes = HALF_KB.min((zip_bytes >> 10) as u32 + 1024);
        let with_pass = async {
            let pass = self.pass_of(tenant).lock_owned().await;
            (self.one_each.acquire_many(kilobytes).await, Some(pass))
        };
        let (memory, pass) = tokio::select! {
            biased;
            place = with_pass => place,
            memory = self.backlogs.acquire_many(kilobytes) => (memory, None),
        };
        Place { _memory: memory.expect("neither half is ever closed"), _pass: pass }
    }

    fn pass_of(&self, tenant: TenantId) -> Arc<Mutex<()>> {
        let mut passes = self.passes.borrow_mut();
        passes.retain(|_, pass| Arc::strong_count(pass) > 1);
        passes.entry(tenant).or_default().clone()
    }
}
