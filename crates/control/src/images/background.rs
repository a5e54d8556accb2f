//! Pulls that have outlasted their calls. The node that pulls holds a lease in the version's record, so one whose node has
//! died is taken over by another. A lease's end is also its fencing token: whoever finds a later one than it wrote has lost it.
//!
//! Nodes' clocks may differ by more than a lease lasts. So a lease has expired only for a node that has watched it go
//! unrenewed for that long.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use model::{Account, ImagePull, PinnedImage, PullState, TenantId, Version, VersionId};
use tokio::time::{Instant, sleep, timeout};

use super::pull::Pull;
use super::{NotStored, failure, install};
use crate::Control;
use crate::caller::Caller;
use crate::error::{Error, Result};

const LEASE: Duration = Duration::from_secs(15);
const RENEW_INTERVAL: Duration = Duration::from_secs(5);
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// A transaction in etcd holds a limited number of records, and an image's can be large.
const MAX_VERSIONS_PER_CHANGE: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Lease {
    until_unix_ms: u64,
}

impl Lease {
    pub fn from_now(control: &Control) -> Self {
        Self { until_unix_ms: control.store_clock.now() + LEASE.as_millis() as u64 }
    }

    pub fn state(self) -> PullState {
        PullState::Leased { until_unix_ms: self.until_unix_ms }
    }

    fn check(self, account: &Account, source: &PinnedImage) -> Result<()> {
        match in_progress(account).get(source) {
            Some(end) if *end > self.until_unix_ms => {
                Err(Error::conflict("Another node has taken the lease"))
            }
            _ => Ok(()),
        }
    }

    /// Replaces it with a new one, unless another node has.
    async fn renew(self, platform: &Caller, source: &PinnedImage) -> Result<Self> {
        let until_unix_ms = Self::from_now(&platform.control).until_unix_ms.max(self.until_unix_ms + 1);
        let new = Self { until_unix_ms };
        let replace = |account: &mut Account| {
            self.check(account, source)?;
            change_waiting(account, source, |version| set_state(version, source, new.state()))
        };
        platform.save(&[], replace).await.map(|_| new)
    }
}

/// The account's images that are being pulled, each with the end of its lease.
pub fn in_progress(account: &Account) -> HashMap<&PinnedImage, u64> {
    let mut leases = HashMap::new();
    for pull in account.versions().filter_map(|version| version.container.as_ref()?.pull.as_ref()) {
        if let PullState::Leased { until_unix_ms } = pull.state {
            let end = leases.entry(&pull.source).or_default();
            *end = until_unix_ms.max(*end);
        }
    }
    leases
}

/// Runs until it is dropped.
pub async fn take_over_expired(control: Arc<Control>) {
    let mut tenants = catalog::FlaggedTenants::new(|account| !in_progress(account).is_empty());
    let mut first_seen = HashMap::<(TenantId, PinnedImage, u64), Instant>::new();
    loop {
        sleep(SEARCH_INTERVAL).await;
        let (catalog, seen_before) = (control.mirror.catalog(), std::mem::take(&mut first_seen));
        for &tenant in tenants.in_catalog(&catalog) {
            let leases = in_progress(&catalog.accounts[&tenant]);
            for (source, end) in leases {
                let lease = (tenant, source.clone(), end);
                let since = seen_before.get(&lease).copied().unwrap_or_else(Instant::now);
                first_seen.insert(lease, since);
                if since.elapsed() < LEASE {
                    continue;
                }
                let (expired, platform) =
                    (Lease { until_unix_ms: end }, Caller::for_operator(&control, tenant));
                if let Ok(lease) = expired.renew(&platform, source).await {
                    let pull = Pull::start(&control, tenant, source.clone());
                    tokio::spawn(see_through(control.clone(), tenant, source.clone(), pull, lease));
                }
            }
        }
    }
}

/// Saves the pull's result in the versions that wait for it. If our own stores fail, the lease expires and it begins again.
/// An image is the same whoever has pulled it, but only the lease's holder may record a failure.
pub(super) async fn see_through(
    control: Arc<Control>,
    tenant: TenantId,
    source: PinnedImage,
    mut pull: Pull,
    mut lease: Lease,
) {
    let (platform, source) = (Caller::for_operator(&control, tenant), &source);
    let result = loop {
        if let Ok(result) = timeout(RENEW_INTERVAL, pull.result()).await {
            break result;
        }
        match lease.renew(&platform, source).await {
            Ok(renewed) => lease = renewed,
            Err(error) if error.status == axum::http::StatusCode::NOT_FOUND => return,
            Err(_) => {}
        }
    };
    if let Err(Some(NotStored(error))) = result.as_ref().map_err(anyhow::Error::downcast_ref)
        && error.status.is_server_error()
    {
        return;
    }
    let finish = |version: &mut Version| match &result {
        Ok(pulled) => {
            // The new ID keeps the old image's sandboxes from being used again.
            version.id = VersionId(rand::random());
            install(version, pulled.code, &pulled.image);
        }
        Err(error) => set_state(version, source, failure(error)),
    };
    let record = |account: &mut Account| {
        if result.is_err() {
            lease.check(account, source)?;
        }
        change_waiting(account, source, finish)
    };
    while platform.save(&[], record).await.is_ok() {}
}

/// Changes the first few versions that wait for `source`. Fails with 404 if none does.
fn change_waiting(account: &mut Account, source: &PinnedImage, change: impl Fn(&mut Version)) -> Result<()> {
    let waits = |it: &Version| it.container.as_ref().and_then(|it| it.pull_in_progress()) == Some(source);
    let functions = account.functions.values_mut().filter(|it| it.versions().any(|it| waits(it)));
    let versions =
        functions.map(Arc::make_mut).flat_map(|it| it.published.values_mut().chain([&mut it.latest]));
    let waiting = Vec::from_iter(versions.filter(|it| waits(it)).take(MAX_VERSIONS_PER_CHANGE));
    if waiting.is_empty() {
        return Err(Error::not_found("No version waits for the image"));
    }
    waiting.into_iter().map(Arc::make_mut).for_each(change);
    Ok(())
}

fn set_state(version: &mut Version, source: &PinnedImage, state: PullState) {
    Arc::make_mut(version.container.get_or_insert_default()).pull =
        Some(ImagePull { source: source.clone(), state });
}
