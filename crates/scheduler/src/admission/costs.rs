//! What a version's runs have lately needed of the CPU.

use lease::Time;

use super::tuning::*;

#[derive(Clone, Debug)]
pub struct Costs {
    /// The mean number of threads that still wanted a core when their run was no longer [brief](BRIEF).
    weight: f64,
    /// The same, over those runs alone that had any.
    width: f64,
    /// A sandbox's first run may load and compile much, which says nothing of how fast a queue will move.
    first_runs: MeanCost,
    later_runs: MeanCost,
    /// The mean seconds of CPU that a run used after it had been seen asleep.
    after_sleep_s: f64,
    /// The mean seconds of CPU of the last few runs that ended. Unlike the above, long ones that are under way don't move it.
    usual_s: Option<f64>,
    /// For how long they slept.
    asleep_s: f64,
    longest_sleep_s: f64,
    first_end: Option<Time>,
    measured_at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct MeanCost {
    cpu_s: f64,
    runs: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            weight: FIRST_WEIGHT,
            width: 1.0,
            first_runs: MeanCost::default(),
            later_runs: MeanCost::default(),
            after_sleep_s: 0.0,
            usual_s: None,
            asleep_s: 0.0,
            longest_sleep_s: 0.0,
            first_end: None,
            measured_at: Time(0),
        }
    }
}

impl Costs {
    /// For how many runnable threads a run counts until it has been sampled.
    pub fn weight(&self) -> f64 {
        in_steps(self.weight)
    }

    /// The same, where even brief runs must take turns. Each counts for the part of a round of samples that it would fill.
    pub fn weight_under_pressure(&self) -> f64 {
        let before_sleep_s = self.settled_s() - self.hidden_s();
        in_steps(self.weight.max((before_sleep_s / QUICK_ROUND.as_secs_f64()).min(1.0)))
    }

    pub fn width(&self) -> f64 {
        self.width
    }

    /// The seconds of CPU of a run in a sandbox that has run before, or zero if that is not known.
    pub fn settled_s(&self) -> f64 {
        // Runs that time out, or come seldom, may all be first runs.
        let has_no_second_runs =
            self.first_end.is_some_and(|end| self.measured_at - end >= SECOND_RUN_WITHIN);
        if has_no_second_runs { self.mean_s() } else { self.later_runs.mean_s() }
    }

    /// For how long a run would compute if it had the cores to itself, or zero if that is not known.
    pub fn unhindered_s(&self) -> f64 {
        self.mean_s() / self.width
    }

    /// The higher of the two estimates of that, for where too low a one would make runs time out.
    pub fn longest_s(&self) -> f64 {
        self.mean_s().max(self.usual_s.unwrap_or(0.0)) / self.width
    }

    /// For how long its next run would compute, if that is like those that have ended lately.
    pub fn usual_s(&self) -> Option<f64> {
        let under_way_s = Some(self.unhindered_s()).filter(|&seconds| seconds > 0.0);
        self.usual_s.map(|usual_s| usual_s / self.width).or(under_way_s)
    }

    pub fn asleep_s(&self) -> f64 {
        self.asleep_s
    }

    /// A run is still asleep. If the earlier ones had long been computing by now, their pace is not for runs like this.
    pub fn note_sleep(&mut self, slept_s: f64) {
        if slept_s > OVERSLEPT_AFTER * self.longest_sleep_s + BRIEF.as_secs_f64() {
            self.after_sleep_s /= 2.0;
        }
    }

    /// For how many threads an event counts until it has been sampled. Events can wait, so they get no benefit of the doubt.
    pub fn weight_of_event(&self) -> f64 {
        if self.usual_s.is_none() { self.weight().ceil() } else { self.weight() }
    }

    /// How long a run would take if it had the cores to itself.
    pub fn needed_s(&self) -> f64 {
        self.asleep_s + self.longest_s()
    }

    fn mean_s(&self) -> f64 {
        if self.later_runs.runs > 0.0 { self.later_runs } else { self.first_runs }.mean_s()
    }

    /// Whether a run that has used so many seconds of CPU is unlike the others, so that nothing says when it will end.
    pub fn is_outlier(&self, cpu_s: f64) -> bool {
        cpu_s >= self.usual_s.map_or(MAX_DELAY_S, |usual_s| MIN_OUTLIER_S.max(OUTLIER_FACTOR * usual_s))
    }

    pub fn note_end(&mut self, cpu_s: f64, asleep_s: f64, now: Time) {
        self.first_end.get_or_insert(now);
        approach(&mut self.asleep_s, asleep_s);
        approach(&mut self.longest_sleep_s, 0.0);
        self.longest_sleep_s = self.longest_sleep_s.max(asleep_s);
        approach(self.usual_s.get_or_insert(cpu_s), cpu_s);
    }

    /// The seconds of CPU for which a run is paced, because they may come when it has stopped counting as load.
    pub fn hidden_s(&self) -> f64 {
        match self.after_sleep_s {
            ..MIN_HIDDEN_S => 0.0,
            // A sample may come late in a run, and miss some.
            after_sleep_s => self.settled_s().clamp(after_sleep_s, 2.0 * after_sleep_s),
        }
    }

    /// A run had so many runnable threads when it was first sampled, or none because it was brief.
    pub fn note_threads(&mut self, threads: f64) {
        approach(&mut self.weight, threads);
        if threads > 0.0 {
            approach(&mut self.width, threads);
        }
    }

    pub fn note_cpu(&mut self, cpu_s: f64, runs: f64, is_first_run: bool, now: Time) {
        self.measured_at = now;
        let mean = if is_first_run { &mut self.first_runs } else { &mut self.later_runs };
        let kept = (COST_WINDOW / (mean.runs + runs)).min(1.0);
        mean.cpu_s = (mean.cpu_s + cpu_s) * kept;
        mean.runs = (mean.runs + runs) * kept;
    }

    pub fn note_cpu_after_sleep(&mut self, cpu_s: f64, was_cut_short: bool) {
        let cpu_s = if was_cut_short { (2.0 * cpu_s).max(self.after_sleep_s) } else { cpu_s };
        approach(&mut self.after_sleep_s, cpu_s);
    }

    /// A version that is refused for its cost would otherwise never get to show that it has become cheaper.
    pub fn forget_if_old(&mut self, now: Time) {
        if now - self.measured_at >= COST_MEMORY {
            *self = Self { weight: self.weight, usual_s: self.usual_s, measured_at: now, ..Self::default() };
        }
    }
}

impl MeanCost {
    fn mean_s(self) -> f64 {
        if self.runs > 0.0 { self.cpu_s / self.runs } else { 0.0 }
    }
}

/// Moves a moving average. It reaches zero, since arithmetic on the tiniest numbers is slow.
pub fn approach(average: &mut f64, sample: f64) {
    const NEGLIGIBLE: f64 = 1e-6;
    let moved = *average + (sample - *average) * GAIN;
    *average = if moved < NEGLIGIBLE { 0.0 } else { moved };
}

/// Rounds down, so that sums of weights are exact and those of sleeping runs are nothing.
fn in_steps(weight: f64) -> f64 {
    const STEPS: f64 = 64.0;
    f64::from((weight * STEPS) as u32) / STEPS
}
