//! How many seats, and how much memory, a partition has. A worker that is short of open files offers fewer seats than is set, and only
//! owners hear of that.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use model::{HostId, Settings};

use crate::owners::Owners;

/// So that tenants' calls can't keep the owners busy.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

pub struct Seats {
    per_host: u32,
    reported: Mutex<HashMap<HostId, Reported>>,
    refreshed: tokio::sync::Mutex<Option<Instant>>,
}

struct Reported {
    seats: u32,
    worker: Option<SocketAddr>,
    memory_mb: u32,
}

impl Seats {
    pub fn new(per_host: u16) -> Self {
        Self { per_host: per_host.into(), reported: Mutex::default(), refreshed: None.into() }
    }

    /// As of the last [`refresh`](Self::refresh).
    pub fn of(&self, hosts: impl Iterator<Item = HostId>) -> u64 {
        let reported = self.reported.lock().expect("nothing here panics");
        hosts.map(|host| u64::from(reported.get(&host).map_or(self.per_host, |it| it.seats))).sum()
    }

    /// The most that these hosts' workers may give to sandboxes. `None` unless each has said.
    pub fn memory_mb_of(&self, hosts: impl Iterator<Item = HostId>, settings: &Settings) -> Option<u64> {
        let reported = self.reported.lock().expect("nothing here panics");
        let memory = |host| {
            let Reported { worker, memory_mb, .. } = *reported.get(&host).filter(|it| it.memory_mb > 0)?;
            // Without a limit, a machine's workers each tell of all its memory.
            Some(((worker?.ip(), settings.worker_memory_mb.and(worker)), u64::from(memory_mb)))
        };
        Some(hosts.map(memory).collect::<Option<HashMap<_, _>>>()?.values().sum())
    }

    pub async fn refresh(&self, owners: &Owners) {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_some_and(|at| at.elapsed() < MIN_REFRESH_INTERVAL) {
            return;
        }
        let partitions = owners.status().await.into_iter().flat_map(|(_, partitions)| partitions);
        // An owner knows of no seats on a host that it has yet to hear from.
        let hosts = partitions.flat_map(|it| it.hosts).filter(|it| it.seats > 0);
        let hosts = hosts
            .map(|it| (it.host, Reported { seats: it.seats, worker: it.worker, memory_mb: it.memory_mb }));
        self.reported.lock().expect("nothing here panics").extend(hosts);
        *refreshed = Some(Instant::now());
    }
}
