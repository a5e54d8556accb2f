//! Asks the owners when each worker last got a lease, and so may have counts that it has not sent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use model::{Role, Topology};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::owners::Owners;

/// While a worker is silent every read of history needs the answer, so one is used for this long.
const REUSE_FOR: Duration = Duration::from_secs(5);

pub fn lease_ages(owners: Owners, topology: &Topology) -> usage::LeaseAges {
    let hosts = topology
        .with_role(Role::Worker)
        .flat_map(|node| node.hosts.iter().map(|it| (it.id, node.name.clone())));
    let last = Mutex::new(None::<(Instant, BTreeMap<String, Duration>)>);
    let shared = Arc::new((owners, BTreeMap::from_iter(hosts), last));
    Box::new(move || {
        let shared = shared.clone();
        Box::pin(async move {
            let (owners, worker_of, last) = &*shared;
            let mut last = last.lock().await;
            let (asked, ages) = match last.take().filter(|(asked, _)| asked.elapsed() < REUSE_FOR) {
                Some(recent) => last.insert(recent),
                None => {
                    let mut ages = BTreeMap::new();
                    let partitions = owners.status().await.into_iter().flat_map(|(_, partitions)| partitions);
                    for host in partitions.flat_map(|partition| partition.hosts) {
                        if let Some((worker, age)) = worker_of.get(&host.host).zip(host.since_last_lease) {
                            ages.entry(worker.clone())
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
