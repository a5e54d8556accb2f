//! How a front-end divides its limit on open files.
//!
//! Links to owners and workers come first, since no invoke runs without them. Of what is left, clients get at least half.

use model::operations::Lane;
use model::{NodeConfig, Role};
use rustix::process::{Resource, getrlimit};

use crate::links::link_thread_count;
use crate::proxy;

/// For the listener, the stores and the logs, and for each thread's event loop.
const FILES_PER_NODE: usize = 64;
const FILES_PER_THREAD: usize = 8;
/// For connections that have been evicted and are not closed yet, and for uploads that are spooled.
const MAX_SPARE_FILES: usize = 256;
/// For every so many connections that a thread may have, one more may wait for it, where its wait is known. Beyond that
/// they wait in the kernel's backlog.
const CONNECTIONS_PER_WAITING: usize = 4;
/// A thread with less room would close ordinary clients' connections, so fewer threads are started.
const MIN_CONNECTIONS: usize = 100;

/// The number of serving threads, and what each may hold.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    pub threads: usize,
    pub connections: usize,
    /// Management calls in flight, in each lane.
    pub calls: usize,
}

#[derive(Clone, Copy)]
struct Needs {
    threads: usize,
    link_threads: usize,
    connections: usize,
    workers_and_placements: usize,
    controls: usize,
}

impl Shares {
    pub fn of(config: &NodeConfig) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let count = |role| config.topology.with_role(role).count();
        let needs = Needs {
            threads: config.settings.frontend_threads.max(1),
            link_threads: link_thread_count(config),
            connections: config.settings.frontend_thread_connections.max(1),
            workers_and_placements: count(Role::Worker) + count(Role::Placement),
            controls: count(Role::Control).max(1),
        };
        let shares = needs.fit_into(files);
        if shares.threads < needs.threads || !needs.is_met_by(shares) {
            tracing::warn!(
                files,
                ?shares,
                "the limit on open files is too low for `frontend_threads`; raise it"
            );
        }
        shares
    }

    /// How many accepted connections may wait for one thread.
    pub fn waiting(self) -> usize {
        self.connections.div_ceil(CONNECTIONS_PER_WAITING)
    }
}

impl Needs {
    fn fit_into(self, files: usize) -> Shares {
        let mut choices = (1..=self.threads).rev().map(|threads| self.divide(files, threads));
        choices.find(|shares| self.is_met_by(*shares)).unwrap_or_else(|| self.divide(files, 1))
    }

    fn is_met_by(self, shares: Shares) -> bool {
        shares.connections >= MIN_CONNECTIONS.min(self.connections)
    }

    fn divide(self, files: usize, threads: usize) -> Shares {
        let link_holders = if self.link_threads > 0 { self.link_threads } else { threads };
        let fixed = FILES_PER_NODE
            + (threads + self.link_threads) * FILES_PER_THREAD
            + link_holders * self.workers_and_placements;
        let each = files.saturating_sub(fixed) / threads;
        // A call may try every control node at once.
        let files_per_call = self.controls * Lane::COUNT;
        let calls = (each / 4 / files_per_call).clamp(proxy::MIN_CALLS, proxy::MAX_CALLS);
        let for_clients = each.saturating_sub(calls * files_per_call + MAX_SPARE_FILES.min(each / 4));
        let connections = for_clients / (CONNECTIONS_PER_WAITING + 1) * CONNECTIONS_PER_WAITING;
        Shares { threads, connections: connections.clamp(1, self.connections), calls }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEEDS: Needs =
        Needs { threads: 32, link_threads: 0, connections: 20_000, workers_and_placements: 9, controls: 2 };

    #[test]
    fn with_ample_files_nothing_is_cut() {
        for files in [1 << 20, usize::MAX] {
            let Shares { threads, connections, calls } = NEEDS.fit_into(files);
            assert_eq!((threads, connections, calls), (32, 20_000, proxy::MAX_CALLS));
        }
    }

    #[test]
    fn links_are_counted_only_for_the_threads_that_hold_them() {
        let region = Needs { link_threads: 11, workers_and_placements: 1000, ..NEEDS };
        assert_eq!(region.fit_into(20_000).threads, 32);
        assert!(Needs { link_threads: 0, ..region }.fit_into(20_000).threads < 20);
    }

    #[test]
    fn every_thread_has_room_for_clients_and_all_fit_into_the_limit() {
        for files in (512..40_000).step_by(97) {
            let shares @ Shares { threads, connections, calls } = NEEDS.fit_into(files);
            let links = NEEDS.workers_and_placements + calls * NEEDS.controls * Lane::COUNT;
            let held = FILES_PER_NODE + threads * (FILES_PER_THREAD + links + connections + shares.waiting());
            assert!(connections >= MIN_CONNECTIONS && held <= files, "{shares:?} of {files}");
        }
    }
}
