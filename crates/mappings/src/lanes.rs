//! Counts each mapping's lanes over all of its pollers, here and on other dispatchers.
//!
//! A poller that stops finishes its runs. Its successor starts at once, but leaves out the lanes that are still taken. That
//! keeps a queue's `MaximumConcurrency` and a partition's order, and lets no long run hold up the other lanes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use model::MappingLane;

use crate::supervisor::lock;
use crate::tuning::MAX_ANNOUNCED_LANES;

#[derive(Default)]
pub struct Lanes {
    here: Mutex<HashMap<MappingLane, u32>>,
    elsewhere: Mutex<HashMap<MappingLane, u32>>,
}

/// Counts as a lane until it is dropped.
pub struct LanePermit(Arc<Lanes>, MappingLane);

impl Lanes {
    pub fn try_take(self: &Arc<Self>, lane: MappingLane, limit: u32) -> Option<LanePermit> {
        (self.count(&lane) < limit).then(|| {
            *lock(&self.here).entry(lane.clone()).or_default() += 1;
            LanePermit(self.clone(), lane)
        })
    }

    pub fn here(&self) -> Vec<(MappingLane, u32)> {
        lock(&self.here)
            .iter()
            .take(MAX_ANNOUNCED_LANES)
            .map(|(lane, count)| (lane.clone(), *count))
            .collect()
    }

    pub fn set_elsewhere<'a>(&self, lanes: impl Iterator<Item = &'a (MappingLane, u32)>) {
        let mut elsewhere = HashMap::new();
        lanes.for_each(|(lane, count)| *elsewhere.entry(lane.clone()).or_default() += count);
        *lock(&self.elsewhere) = elsewhere;
    }

    fn count(&self, lane: &MappingLane) -> u32 {
        [&self.here, &self.elsewhere].into_iter().filter_map(|it| lock(it).get(lane).copied()).sum()
    }
}

impl LanePermit {
    pub fn is_within(&self, limit: u32) -> bool {
        self.0.count(&self.1) <= limit
    }
}

impl Drop for LanePermit {
    fn drop(&mut self) {
        let mut here = lock(&self.0.here);
        match here.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = here.remove(&self.1),
        }
    }
}
