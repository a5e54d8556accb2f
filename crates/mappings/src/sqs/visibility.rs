//! For how long messages are hidden. It does no I/O.
//!
//! A handler may change a message's visibility itself, as one does to back off, and SQS can't be asked whether it has. So a
//! lane sets the visibility before a run, and never after it. During a run it does so only if the time is about to run out.

use std::time::Duration;

use crate::tuning::{SQS_EXTEND_BEFORE, SQS_HOLD_TOLERANCE, SQS_MIN_FIFO_HOLD, SQS_MIN_HOLD, SQS_SLACK};

pub struct Visibility {
    /// The queue's visibility timeout.
    pub of_queue: Duration,
    pub function_timeout: Duration,
    pub is_fifo: bool,
    /// Whether a lane has been late to hide or delete its messages, as on a starved machine.
    pub is_late: bool,
    /// How long the last answer with messages took to arrive.
    pub transfer_time: Duration,
}

impl Visibility {
    /// What a receive asks for, if the batch may be gathered for `window` more.
    pub fn at_receive(&self, window: Duration) -> Duration {
        // Nothing tells how long the next answer will take, and a FIFO batch that has become visible can't run.
        let for_slow_link = (SQS_MIN_HOLD + SQS_SLACK) * u32::from(self.is_fifo);
        let hold = self.step().max(self.needed_for_run() + window).max(for_slow_link);
        Duration::from_secs(hold.as_secs_f64().ceil() as u64 + (2 * self.transfer_time).as_secs())
    }

    /// The time to set before a run, unless `left` is near enough to it. A message that fails comes back after that time.
    pub fn before_run(&self, left: Duration) -> Option<Duration> {
        let wanted = self.step().max(self.needed_for_run());
        let is_too_short = left + SQS_HOLD_TOLERANCE < self.needed_for_run();
        (is_too_short || left > wanted + SQS_HOLD_TOLERANCE).then_some(wanted)
    }

    /// How long a run may go on before its messages, which are hidden for `left`, must be hidden for another step.
    pub fn extend_run_after(&self, left: Duration) -> Duration {
        left - (left / 2).min(SQS_EXTEND_BEFORE + self.slack() / 2)
    }

    /// For how long messages are hidden at a time, while they wait or once their run has outlasted its time.
    pub fn step(&self) -> Duration {
        self.of_queue.max(if self.is_fifo { SQS_MIN_FIFO_HOLD } else { SQS_MIN_HOLD }) + self.slack()
    }

    /// If the queue's timeout covers the function's, as Lambda demands, a run needs no extension. Otherwise a failure would come
    /// back far later than the queue says, so a long run goes on in steps.
    fn needed_for_run(&self) -> Duration {
        if self.of_queue < self.function_timeout {
            return self.step();
        }
        self.function_timeout + 2 * SQS_HOLD_TOLERANCE + SQS_EXTEND_BEFORE + self.slack()
    }

    fn slack(&self) -> Duration {
        SQS_SLACK * u32::from(self.is_late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn visibility(queue_s: u32, function_s: u32) -> Visibility {
        Visibility {
            of_queue: queue_s * SECOND,
            function_timeout: function_s * SECOND,
            is_fifo: false,
            is_late: false,
            transfer_time: Duration::ZERO,
        }
    }

    #[test]
    fn a_run_within_its_timeout_is_never_extended_if_the_queues_timeout_covers_that() {
        for (queue_s, function_s) in [(1, 1), (6, 5), (30, 30), (180, 30), (900, 900)] {
            for (is_fifo, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
                let visibility = Visibility { is_fifo, is_late, ..visibility(queue_s, function_s) };
                for left in (0..10_000).map(|tenths| tenths * SECOND / 10) {
                    let hidden = visibility.before_run(left).unwrap_or(left);
                    assert!(visibility.extend_run_after(hidden) > function_s * SECOND);
                }
            }
        }
    }

    #[test]
    fn a_queue_that_follows_lambdas_advice_keeps_its_own_timeout_and_needs_no_call() {
        let (visibility, window) = (visibility(6 * 30 + 20, 30), 20 * SECOND);

        let hidden = visibility.at_receive(window);

        assert_eq!(hidden, visibility.of_queue);
        assert_eq!([hidden, hidden - window].map(|left| visibility.before_run(left)), [None, None]);
    }

    #[test]
    fn a_batch_that_is_full_early_does_not_stay_hidden_for_its_window() {
        let visibility = visibility(10, 60);

        assert_eq!(visibility.before_run(visibility.at_receive(300 * SECOND)), Some(10 * SECOND));
    }
}
