//! The figures that come from a sale's record alone.

use std::collections::{BTreeMap, HashSet};

use super::options::Variant;
use super::{NEWCOMERS, Sale};
use crate::clock::SECOND_US;
use crate::functions::Function;
use crate::record::{Entry, Outcome};
use crate::session::Invokes;
use crate::stages;
use crate::stats::{self, Sample};

const WINDOW_S: usize = 5;
/// A function that was called this recently should still have its sandbox.
const RECENTLY_US: u64 = 60 * SECOND_US;
/// An invoke that was sent this long before a fault had most likely begun its first run.
const UNDER_WAY_US: u64 = 100_000;

impl Sale<'_> {
    pub(super) fn report_figures(&self, invokes: &Invokes, fault_us: Option<u64>) {
        self.report_buyers(invokes);
        self.report_bystanders(invokes);
        self.report_newcomers(invokes);
        let during = invokes.due(self.ramp.start..self.hold.end);
        let lateness = Sample::of(during.map(|entry| f64::from(entry.sent_after_us) / 1e3));
        self.report("generator_late_p99_ms", lateness.percentile(99.0));
        self.report("generator_late_max_ms", lateness.percentile(100.0));
        if let Some(fault_us) = fault_us.filter(|_| self.checkouts[0].spec.retry_on_host_loss) {
            self.report_second_runs(invokes, fault_us);
        }
        if let Some(hostile) = &self.hostile {
            let its = invokes.all().filter(|entry| entry.function == hostile.burner.index);
            let ran = its.filter(|entry| matches!(entry.outcome, Outcome::Success | Outcome::Failed));
            self.report("hostile_runs", ran.count() as f64);
            self.report("hostile_calls", hostile.accepted_calls.get().into());
        }
    }

    fn report_buyers(&self, invokes: &Invokes) {
        let buying = among(&self.checkouts);
        for (name, phase) in [("sale", &self.ramp), ("hold", &self.hold)] {
            let waits = stats::added_ms(invokes.due(phase.clone()).filter(&buying));
            self.report(&format!("{name}_p50_ms"), waits.percentile(50.0));
            self.report(&format!("{name}_p99_ms"), waits.percentile(99.0));
            self.report(&format!("{name}_max_ms"), waits.percentile(100.0));
        }
        let mut worst_ms = f64::NAN;
        for second in (0..(self.hold.end - self.ramp.start).round() as usize).step_by(WINDOW_S) {
            let from_s = self.ramp.start + second as f64;
            let window = invokes.due(from_s..from_s + WINDOW_S as f64).filter(&buying);
            let p99_ms = stats::added_ms(window).percentile(99.0);
            self.report(&format!("window_{second:02}s_p99_ms"), p99_ms);
            worst_ms = worst_ms.max(p99_ms);
        }
        self.report("window_p99_ms", worst_ms);
        self.report_slowest("slowest", invokes, invokes.due(self.ramp.clone()).filter(&buying));
        self.report_slowest("hold_slowest", invokes, invokes.due(self.hold.clone()).filter(&buying));

        let buyers = invokes.all().filter(&buying);
        let failed = |entry: &Entry| !entry.succeeded();
        self.report("sale_failed_share", stats::share(buyers.clone(), failed));
        self.report(
            "ramp_failed_share",
            stats::share(invokes.due(self.ramp.clone()).filter(&buying), failed),
        );
        self.report("peak_concurrency", stats::peak_concurrency(buyers.clone()));
        // A sandbox's first run may have found it prewarmed, and so have waited for nothing.
        let firsts = buyers.clone().filter(|entry| entry.was_cold());
        self.report("cold_starts", firsts.clone().count() as f64);
        self.report("cold_p50_ms", stats::added_ms(firsts).percentile(50.0));

        if buyers.clone().any(failed) {
            let served = buyers.clone().filter(|entry| entry.succeeded());
            self.report("served_p99_ms", stats::added_ms(served).percentile(99.0));
            self.report(
                "refused_share",
                stats::share(buyers.clone(), |entry| entry.outcome == Outcome::Refused),
            );
            let refused = buyers.filter(|entry| entry.outcome == Outcome::Refused);
            let waits = Sample::of(refused.map(|entry| f64::from(entry.answered_after_us) / 1e3));
            self.report("refusal_p50_ms", waits.percentile(50.0));
            self.report("refusal_p99_ms", waits.percentile(99.0));
        }
    }

    fn report_bystanders(&self, invokes: &Invokes) {
        let during = self.ramp.start..self.hold.end;
        let mut phases = vec![("bystander_quiet", self.quiet.clone()), ("bystander", during)];
        phases.extend(self.has(Variant::Teardown).then(|| ("bystander_teardown", self.aftermath.clone())));
        for (name, phase) in phases {
            let theirs = invokes.due(phase).filter(among(self.bystanders));
            let warm = theirs.clone().filter(|entry| !entry.was_cold());
            self.report_slowest(&format!("{name}_slowest"), invokes, warm.clone());
            let warm = stats::added_ms(warm);
            self.report(&format!("{name}_p50_ms"), warm.percentile(50.0));
            self.report(&format!("{name}_p99_ms"), warm.percentile(99.0));
            self.report(&format!("{name}_cold_share"), stats::share(theirs.clone(), Entry::was_cold));
            self.report(&format!("{name}_failed_share"), stats::share(theirs, |entry| !entry.succeeded()));
        }
        let early = invokes.due(0.0..self.quiet.start).filter(among(self.bystanders));
        self.report("bystander_warm_up_failed_share", stats::share(early, |entry| !entry.succeeded()));
    }

    fn report_newcomers(&self, invokes: &Invokes) {
        let mut visits = BTreeMap::<u32, Vec<&Entry>>::new();
        for entry in invokes.all().filter(among(&self.newcomers)) {
            visits.entry(entry.function).or_default().push(entry);
        }
        visits.values_mut().for_each(|entries| entries.sort_by_key(|entry| entry.due_us));
        for (name, newcomers) in ["bystander_quiet", "bystander"].iter().zip(self.newcomers.chunks(NEWCOMERS))
        {
            let firsts =
                newcomers.iter().filter_map(|function| visits.get(&function.index)?.first().copied());
            self.report(&format!("{name}_cold_p50_ms"), stats::added_ms(firsts).percentile(50.0));
        }

        let kept = visits.values().filter_map(|entries| match entries[..] {
            [first, second]
                if first.succeeded() && second.due_us.saturating_sub(first.answered_us()) < RECENTLY_US =>
            {
                Some(second.succeeded() && second.run.sandbox == first.run.sandbox)
            }
            _ => None,
        });
        self.report("warm_sandboxes_checked", kept.clone().count() as f64);
        self.report("warm_sandboxes_lost", kept.filter(|kept| !kept).count() as f64);
    }

    fn report_slowest<'a>(&self, name: &str, invokes: &Invokes, entries: impl Iterator<Item = &'a Entry>) {
        for (stage, ms) in stages::of_slowest(invokes, entries) {
            self.report(&format!("{name}_{stage}_ms"), ms);
        }
    }

    /// Buyers who were under way at the fault, and whose answer came from a run that began after it.
    fn report_second_runs(&self, invokes: &Invokes, fault_us: u64) {
        let served = invokes.all().filter(among(&self.checkouts)).filter(|entry| entry.succeeded());
        let again =
            served.filter(|entry| entry.sent_us() + UNDER_WAY_US < fault_us && entry.began_us() > fault_us);
        self.report("second_runs", again.clone().count() as f64);
        let delays = Sample::of(again.map(|entry| (entry.began_us() - fault_us) as f64 / 1e3));
        self.report("second_run_p50_ms", delays.percentile(50.0));
        self.report("second_run_max_ms", delays.percentile(100.0));
    }
}

pub fn among(functions: &[Function]) -> impl Fn(&&Entry) -> bool + Clone + use<> {
    let indexes: HashSet<u32> = functions.iter().map(|function| function.index).collect();
    move |entry| indexes.contains(&entry.function)
}
