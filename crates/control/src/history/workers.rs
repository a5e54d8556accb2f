//! Which workers there are, and when each last got a lease and so may have counts that it has not sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::Mirror;
use model::{Role, Topology};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::owners::Owners;

/// While a worker is silent every read of history needs the answer, so one is used for this long.
const REUSE_FOR: Duration = Duration::from_secs(5);

/// A worker is added without a restart of this node, so the topology may lack it. But it gets no lease until it is on a roster.
pub fn worker_names(mirror: Mirror, topology: &Topology) -> usage::WorkerNames {
    let listed = BTreeSet::from_iter(topology.with_role(Role::Worker).map(|node| node.name.clone()));
    Box::new(move || {
        let (catalog, mut names) = (mirror.catalog(), listed.clone());
        let hosts = catalog.cells.values().flat_map(|stored| &stored.cell.roster);
        names.extend(hosts.map(|host| host.worker_name()));
        names.into_iter().collect()
    })
}

pub fn lease_ages(owners: Owners) -> usage::LeaseAges {
    let last = Mutex::new(None::<(Instant, BTreeMap<String, Duration>)>);
    let shared = Arc::new((owners, last));
    Box::new(move || {
        let shared = shared.clone();
        Box::pin(async move {
            let (owners, last) = &*shared;
            let mut last = last.lock().await;
            let (asked, ages) = match last.take().filter(|(asked, _)| asked.elapsed() < REUSE_FOR) {
                Some(recent) => last.insert(recent),
                None => {
                    let mut ages = BTreeMap::new();
                    let partitions = owners.status().await.into_iter().flat_map(|(_, partitions)| partitions);
                    for host in partitions.flat_map(|partition| partition.hosts) {
                        if let Some(age) = host.since_last_lease {
                            ages.entry(host.host.worker_name())
                                .and_modify(|least| *least = age.min(*least))
                                .or_insert(age);
                        }
                    }
                    last.insert((Instant::now(), ages))
                }
            };
            ages.iter().map(|(worker, age)| (worker.clone(), (*age + asked.elapsed()).as_secs())).collect()
        })
    })
}
