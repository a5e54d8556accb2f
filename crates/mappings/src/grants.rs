//! A poller's lease on its tenant's private networks.
//!
//! As on a worker, it comes from the tenant's owner and not from the catalog. A withdrawal is acknowledged once that owner
//! has it, whether or not this dispatcher reaches etcd, and the owner answers while etcd is down.

use std::cell::RefCell;
use std::collections::HashSet;
use std::net::IpAddr;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use model::PrivateNetworks;
use tokio::time::{sleep, timeout};

use crate::poller::Poller;
use crate::tuning::{GRANT_ANSWER_TIMEOUT, GRANT_LEASE, GRANT_MAX_AGE, GRANT_RENEWAL_INTERVAL};

#[derive(Default)]
pub struct Grants {
    /// The owner's last answer, and when it was asked for.
    lease: RefCell<Option<(Instant, PrivateNetworks)>>,
    /// The private addresses that the poller has been let connect to.
    permitted: RefCell<HashSet<IpAddr>>,
}

/// Once it has permitted an address, the poller's tasks are aborted if that is withdrawn.
pub async fn permit(poller: &Rc<Poller>, ip: IpAddr) -> Result<()> {
    if !poller.links.egress.needs_grant(ip) {
        return Ok(());
    }
    // A refusal always rests on a new answer, so a grant works at once.
    if !is_leased(poller, ip, GRANT_MAX_AGE) {
        renew(poller).await?;
        ensure!(
            is_leased(poller, ip, GRANT_MAX_AGE),
            "{ip} is in a private network that the operator has not granted to this account"
        );
    }
    let mut permitted = poller.grants.permitted.borrow_mut();
    if permitted.is_empty() {
        tokio::task::spawn_local(enforce(Rc::downgrade(poller)));
    }
    permitted.insert(ip);
    Ok(())
}

async fn enforce(poller: Weak<Poller>) {
    loop {
        sleep(GRANT_RENEWAL_INTERVAL).await;
        let Some(poller) = poller.upgrade() else { return };
        _ = renew(&poller).await;
        if !poller.grants.permitted.borrow().iter().all(|&ip| is_leased(&poller, ip, GRANT_LEASE)) {
            return poller.abort();
        }
    }
}

fn is_leased(poller: &Poller, ip: IpAddr, max_age: Duration) -> bool {
    poller.grants.lease.borrow().as_ref().is_some_and(|(asked_at, networks)| {
        asked_at.elapsed() < max_age && poller.links.egress.is_granted(ip, networks)
    })
}

async fn renew(poller: &Poller) -> Result<()> {
    let asked_at = Instant::now();
    let terms = timeout(GRANT_ANSWER_TIMEOUT, poller.terms()).await;
    let networks =
        terms.ok().context("the platform can't confirm the account's private networks")??.private_networks;
    let mut lease = poller.grants.lease.borrow_mut();
    if lease.as_ref().is_none_or(|(before, _)| *before <= asked_at) {
        *lease = Some((asked_at, networks));
    }
    Ok(())
}
