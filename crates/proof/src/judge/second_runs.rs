//! The one exception to "never twice": a function that has asked to be run again when its host is lost.

use super::{CallId, Judge, Promise, Record};

impl Judge {
    /// The second run has the first one's deadline, and must see every change that the first had to.
    pub fn second_run_begins(&mut self, first: CallId) -> CallId {
        let Record { name, runs_for, arrived, timeouts, floor, .. } = *self.call(first);
        let second = self.arrived(name, runs_for, timeouts.0, arrived);
        let record = self.record(second);
        (record.first_run, record.timeouts, record.floor) = (Some(first), timeouts, floor);
        self.record(first).second_runs.push(second);
        second
    }

    pub(super) fn with_second_runs(&self, call: CallId) -> impl Iterator<Item = &Record> {
        let first = self.call(call);
        [first].into_iter().chain(first.second_runs.iter().map(|&second| self.call(second)))
    }

    /// For a call that has just started to run.
    pub(super) fn check_second_runs(&mut self, call: CallId) {
        let first = self.call(call).first_run.unwrap_or(call);
        let Record { name, floor, ref answer, .. } = *self.call(first);
        let runs = self.with_second_runs(first).filter_map(|record| record.run);
        let versions: Vec<_> = runs.map(|run| run.lease.version).collect();
        let has_asked =
            |account| name.resolve(account).is_some_and(|(function, _)| function.retries_on_host_loss());
        if matches!(answer, Some(Err(_))) {
            self.condemn(
                Promise::TrueAnswers,
                format!("{call} ran after {first} was answered with an error"),
            );
        } else if let [one, other, ref more @ ..] = versions[..]
            && (one != other || !more.is_empty() || !self.history.since(name.tenant, floor).any(has_asked))
        {
            self.condemn(Promise::NeverTwice, format!("{first} ran as versions {versions:?}"));
        }
    }
}
