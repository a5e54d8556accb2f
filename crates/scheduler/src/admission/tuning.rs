//! The constants of admission. `journal/admission.md` has the runs behind them.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// How many runs begin.

/// A tenant may have this many runnable threads for each core that it gets, and one more.
pub const THREADS_PER_CORE: f64 = 2.0;
/// Events begin only below this, so that they take little more than synchronous invokes leave.
pub const THREADS_PER_CORE_FOR_EVENTS: f64 = 1.25;
/// For synchronous invokes, a thread of an event or of an outlier counts as this much of one.
pub const BACKGROUND_WEIGHT: f64 = 0.5;
/// Any run may begin if more of its tenant's cores than this would be idle.
pub const MAX_IDLE_CORES: f64 = 0.2;
/// A version whose new runs count for no more threads than this is light.
pub const LIGHT_WEIGHT: f64 = 0.25;
/// A tenant that can get this much may always have one run, however dear its last ones were.
pub const MIN_CORES_FOR_ANY_RUN: f64 = 0.3;
/// One that gets less may have one that is expected to take this part of its timeout.
pub const LONE_RUN_PER_TIMEOUT: f64 = 0.6;
/// A worker counts on this part of its cores, whatever other programs take. They come and go, and a burst that is small for the
/// machine must not be refused for them.
pub const MIN_CAPACITY: f64 = 1.0 / 3.0;
/// Runs that compute only after a sleep begin as fast as the cores could serve them, times a factor that falls between
/// these two as more of them wait for cores.
pub const FASTEST_PACE: f64 = 1.05;
pub const SLOWEST_PACE: f64 = 0.85;
/// They may get this far ahead of that pace.
pub const MAX_LEAD: Duration = ms(100);
/// They stop only if those that have woken need the cores for so many seconds.
pub const PACED_BACKLOG_S: f64 = 0.4;

// How long the rest wait.

/// An invoke is refused if it is expected to be delayed for this part of its timeout, or for so many seconds.
pub const DELAY_PER_TIMEOUT: f64 = 0.25;
pub const MAX_DELAY_S: f64 = 1.5;
/// A run that needs most of its timeout may be delayed by only this part of the rest, or by so much of the timeout if that is more.
pub const DELAY_PER_SPARE: f64 = 0.4;
pub const MIN_DELAY_PER_TIMEOUT: f64 = 0.1;
/// A burst of long runs may be delayed by this many times their length instead, or by this part of the time that they have to spare.
pub const BURST_DELAY_IN_RUNS: f64 = 1.25;
pub const BURST_DELAY_PER_SPARE: f64 = 0.6;
/// One that is in the queue already stays unless its delay grows to this many times that.
pub const PATIENCE_ONCE_QUEUED: f64 = 4.0 / 3.0;
/// A queue that has kept filling up for this long is cut to so many seconds, or to so many runs' time if that is more.
pub const STANDING_AFTER: Duration = ms(1000);
pub const STANDING_DELAY_S: f64 = 0.5;
pub const STANDING_DELAY_IN_RUNS: f64 = 4.0;
/// A queue from which no run has begun for this long is not moving. If its runs are long, it takes up to twice that.
pub const STUCK_AFTER: Duration = ms(1000);
/// An event waits here only for the samples that may show that there is room.
pub const MAX_EVENT_HOLD: Duration = ms(100);
/// A shorter wait is not worth a start on another host.
pub const MIN_REPORTED_WAIT: Duration = ms(100);

// What is measured.

/// A tenant is short of cores if it was seen to have runnable threads for this part of them, within this long.
pub const PRESSED_ABOVE: f64 = 0.75;
pub const PRESSED_FOR: Duration = ms(250);
/// A run that needs a core for less than this is no burden.
pub const BRIEF: Duration = ms(40);
/// A run that has slept counts again once it has used this much CPU.
pub const AWAKE: Duration = ms(2);
/// One that uses less than this part of a core between its sleeps is only keeping watch.
pub const TRICKLE: f64 = 0.02;
/// An outlier has used this many times the CPU of its version's usual run, and at least so many seconds.
pub const OUTLIER_FACTOR: f64 = 4.0;
pub const MIN_OUTLIER_S: f64 = 0.1;
/// What a version's run counts for before any has been sampled.
pub const FIRST_WEIGHT: f64 = 0.5;
/// The part that each sample has in a moving average.
pub const GAIN: f64 = 1.0 / 8.0;
/// A version's cost is the mean of about this many runs, and is forgotten if none is sampled for this long.
pub const COST_WINDOW: f64 = 24.0;
pub const COST_MEMORY: Duration = ms(10_000);
/// If no sandbox has had a second run this long after a first one ended, first runs' cost is the version's.
pub const SECOND_RUN_WITHIN: Duration = ms(500);
/// A version that has yet to run is taken to be like its tenant's others, but no dearer than this.
pub const MAX_GUESS_S: f64 = 0.25;
/// A run has overslept after this many times the longest recent sleep of its version, and [`BRIEF`] more.
pub const OVERSLEPT_AFTER: f64 = 2.0;
/// Less CPU than this after a sleep is only that of answering.
pub const MIN_HIDDEN_S: f64 = 0.001;
/// How often runs are sampled while any tenant is near its limit, and otherwise.
pub const QUICK_ROUND: Duration = ms(10);
pub const SLOW_ROUND: Duration = ms(25);
/// A sleeping run is sampled again after a quarter of its age, but at least this often.
pub const MAX_SAMPLE_INTERVAL: Duration = ms(1000);
/// Samples a second for each core that is in use, of tenants that are near their limits and of the rest. One costs about 50 µs.
pub const URGENT_SAMPLES_PER_CORE: f64 = 400.0;
pub const SAMPLES_PER_CORE: f64 = 50.0;
/// However few cores there are, a burst of sleeping runs is let in at this rate.
pub const MIN_URGENT_SAMPLES: f64 = 1600.0;

const _: () = {
    // A served invoke is delayed by at most a third of its timeout, and 2 s.
    assert!(
        DELAY_PER_TIMEOUT * PATIENCE_ONCE_QUEUED <= 1.0 / 3.0 && MAX_DELAY_S * PATIENCE_ONCE_QUEUED <= 2.0
    );
    // An event that is held can still have its whole timeout.
    assert!(MAX_EVENT_HOLD.as_millis() < lease::time::LEASE_SLACK.as_millis());
    assert!(BURST_DELAY_PER_SPARE * PATIENCE_ONCE_QUEUED < 1.0);
    assert!(LIGHT_WEIGHT < FIRST_WEIGHT);
};
