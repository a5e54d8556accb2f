//! What a sale's record comes to.

use std::collections::HashSet;

use anyhow::Result;

use super::variant::occupancy;
use super::{NEWCOMERS, Sale, Variant};
use crate::functions::Function;
use crate::record::{Entry, Outcome};
use crate::session::{Invokes, Lab};
use crate::stats::{self, Sample};

impl Sale {
    pub(super) async fn report(&self, lab: &Lab, invokes: &Invokes) -> Result<()> {
        let buying = among(&self.checkouts);
        let buyers = invokes.all().filter(&buying);
        for (name, phase) in [("sale", &self.ramp), ("hold", &self.hold)] {
            let waits = stats::added_ms(invokes.due(phase.clone()).filter(&buying));
            lab.report(&format!("{name}_p50_ms"), waits.percentile(50.0));
            lab.report(&format!("{name}_p99_ms"), waits.percentile(99.0));
            lab.report(&format!("{name}_max_ms"), waits.percentile(100.0));
        }
        lab.report("sale_failed_share", stats::share(buyers.clone(), |entry| !entry.succeeded()));
        lab.report("peak_concurrency", stats::peak_concurrency(buyers.clone()));
        // A sandbox's first run may have found it started ahead, and so have waited for nothing.
        let firsts = buyers.clone().filter(|entry| entry.was_cold());
        lab.report("cold_starts", firsts.clone().count() as f64);
        lab.report("cold_p50_ms", stats::added_ms(firsts).percentile(50.0));

        if self.variant.is_none() {
            let used = lab.record().entries().filter(|entry| entry.was_cold()).count();
            lab.report("unused_sandboxes", f64::from(occupancy(lab).await?.1) - used as f64);
        }
        if buyers.clone().any(|entry| !entry.succeeded()) {
            let served = buyers.clone().filter(|entry| entry.succeeded());
            lab.report("served_p99_ms", stats::added_ms(served).percentile(99.0));
            let refused = buyers.filter(|entry| entry.outcome == Outcome::Refused);
            let waits = Sample::of(refused.map(|entry| f64::from(entry.answered_after_us) / 1e3));
            lab.report("refusal_p99_ms", waits.percentile(99.0));
        }

        let mut phases =
            vec![("bystander_quiet", self.quiet.clone()), ("bystander", self.ramp.start..self.hold.end)];
        phases.extend(
            (self.variant == Some(Variant::Teardown)).then(|| ("bystander_teardown", self.aftermath.clone())),
        );
        for (name, phase) in phases {
            let theirs = invokes.due(phase).filter(among(&self.bystanders));
            let warm = stats::added_ms(theirs.clone().filter(|entry| !entry.was_cold()));
            lab.report(&format!("{name}_p50_ms"), warm.percentile(50.0));
            lab.report(&format!("{name}_p99_ms"), warm.percentile(99.0));
            lab.report(&format!("{name}_cold_share"), stats::share(theirs.clone(), Entry::was_cold));
            lab.report(&format!("{name}_failed_share"), stats::share(theirs, |entry| !entry.succeeded()));
        }
        for (name, newcomers) in ["bystander_quiet", "bystander"].iter().zip(self.newcomers.chunks(NEWCOMERS))
        {
            let waits = stats::added_ms(invokes.all().filter(among(newcomers)));
            lab.report(&format!("{name}_cold_p50_ms"), waits.percentile(50.0));
        }
        Ok(())
    }
}

pub fn among(functions: &[Function]) -> impl Fn(&&Entry) -> bool + Clone + use<> {
    let indexes: HashSet<u32> = functions.iter().map(|function| function.index).collect();
    move |entry| indexes.contains(&entry.function)
}
