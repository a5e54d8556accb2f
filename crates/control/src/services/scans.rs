//! Lists and searches, whose cost a tenant chooses. They run on other threads, of which each tenant has one.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::{Account, TenantId};
use tokio::sync::Mutex;

use crate::caller::Caller;
use crate::error::{Error, Result};

/// One for the process, as its pool of threads is.
static TURNS: Mutex<BTreeMap<TenantId, Arc<Mutex<()>>>> = Mutex::const_new(BTreeMap::new());

impl Caller {
    pub async fn scan<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Account) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let account = self.account().await?;
        let turns = TURNS.lock().await.entry(self.id).or_default().clone();
        let turn = turns.lock_owned().await;
        let read = move || {
            let _turn = turn;
            read(&account)
        };
        tokio::task::spawn_blocking(read).await.map_err(Error::unavailable)?
    }
}
