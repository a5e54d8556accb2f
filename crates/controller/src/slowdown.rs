//! By how much a machine slows whatever runs on it, because its cores are crowded or its hypervisor takes them.

use std::time::Duration;

use crate::tuning::{MIN_CORES_FOR_STEAL, SLOWDOWN_TIME};

/// Moving averages, in cores.
#[derive(Debug, Default)]
pub struct Slowdown {
    busy: f64,
    stolen: f64,
    runnable_per_core: f64,
}

impl Slowdown {
    /// `stolen` cores wanted to run and were not let.
    pub fn observe(&mut self, elapsed: Duration, busy: f64, stolen: f64, runnable_per_core: f64) {
        let gain = 1.0 - (-elapsed.div_duration_f64(SLOWDOWN_TIME)).exp();
        self.busy += (busy - self.busy) * gain;
        self.stolen += (stolen - self.stolen) * gain;
        self.runnable_per_core += (runnable_per_core - self.runnable_per_core) * gain;
    }

    /// For how long a thread waits, for each second that it computes.
    pub fn wait_per_second(&self) -> f64 {
        self.runnable_per_core.max(1.0) * (1.0 + self.stolen / self.busy.max(MIN_CORES_FOR_STEAL)) - 1.0
    }
}

#[test]
fn a_crowd_and_a_hypervisor_slow_a_machine_and_mere_use_does_not() {
    let wait = |busy, stolen, runnable_per_core| {
        let mut slowdown = Slowdown::default();
        slowdown.observe(20 * SLOWDOWN_TIME, busy, stolen, runnable_per_core);
        (slowdown.wait_per_second() * 10.0).round() / 10.0
    };
    assert_eq!([wait(7.5, 0.0, 0.95), wait(0.01, 0.01, 0.0)], [0.0, 0.0]);
    assert_eq!([wait(2.0, 2.0, 0.5), wait(8.0, 0.0, 2.0), wait(4.0, 4.0, 2.0)], [1.0, 1.0, 3.0]);
}
