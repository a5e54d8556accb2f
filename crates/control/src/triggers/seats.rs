//! How many seats a partition has. A worker that is short of open files offers fewer than is set, and only owners hear of that.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use model::HostId;

use crate::owners::Owners;

/// So that tenants' calls can't keep the owners busy.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

pub struct Seats {
    per_host: u32,
    reported: Mutex<HashMap<HostId, u32>>,
    refreshed: tokio::sync::Mutex<Option<Instant>>,
}

impl Seats {
    pub fn new(per_host: u16) -> Self {
        Self { per_host: per_host.into(), reported: Mutex::default(), refreshed: None.into() }
    }

    /// As of the last [`refresh`](Self::refresh).
    pub fn of(&self, hosts: impl Iterator<Item = HostId>) -> u64 {
        let reported = self.reported.lock().expect("nothing here panics");
        hosts.map(|host| u64::from(*reported.get(&host).unwrap_or(&self.per_host))).sum()
    }

    pub async fn refresh(&self, owners: &Owners) {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_some_and(|at| at.elapsed() < MIN_REFRESH_INTERVAL) {
            return;
        }
        let partitions = owners.status().await.into_iter().flat_map(|(_, partitions)| partitions);
        // An owner knows of no seats on a host that it has yet to hear from.
        let hosts = partitions.flat_map(|it| it.hosts).filter(|it| it.seats > 0);
        self.reported.lock().expect("nothing here panics").extend(hosts.map(|it| (it.host, it.seats)));
        *refreshed = Some(Instant::now());
    }
}
