//! Where versions' invokes wait for cores, by their workers' word. Nothing that is promised rests on it.

use std::time::Duration;

use model::VersionId;
use protocol::CoreQueue;

use super::member::MemberIndex;
use crate::Time;
use crate::table::Table;
use crate::tuning::CORE_QUEUE_LIFE;

/// A host repeats its report with each heartbeat, so one that has ended is simply not renewed.
#[derive(Clone, Debug, Default, Hash)]
pub struct CoreQueues(Table<VersionId, Queues>);

/// One version's, each with when it was reported.
#[derive(Clone, Debug, Default, Hash)]
pub struct Queues(Table<MemberIndex, (CoreQueue, Time)>);

impl CoreQueues {
    pub fn hear(&mut self, host: MemberIndex, queues: Vec<CoreQueue>, now: Time) {
        for queue in queues {
            self.0.entry(queue.version).or_default().0.insert(host, (queue, now));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, Queues(hosts)| {
            hosts.retain(|_, (_, heard)| now - *heard < CORE_QUEUE_LIFE);
            !hosts.is_empty()
        });
    }

    /// `None` unless it has a queue somewhere.
    pub fn of(&self, version: VersionId) -> Option<&Queues> {
        self.0.get(&version)
    }

    pub fn wait(&self, version: VersionId, host: MemberIndex) -> Duration {
        self.of(version).and_then(|queues| queues.at(host)).map_or(Duration::ZERO, |queue| queue.wait)
    }
}

impl Queues {
    pub fn at(&self, host: MemberIndex) -> Option<&CoreQueue> {
        self.0.get(&host).map(|(queue, _)| queue)
    }

    /// How many hosts have one.
    pub fn hosts(&self) -> usize {
        self.0.len()
    }

    pub fn is_any_full(&self) -> bool {
        self.0.values().any(|(queue, _)| queue.is_full)
    }
}
