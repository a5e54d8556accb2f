//! The constants of schedules' ticks and triggers' notes.

use std::time::Duration;

/// How often the clock and the catalog are looked at.
pub const TICK_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub const TICK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How many ticks are started or finished before the shard's other work, and the heartbeats, get the thread.
pub const TICKS_AT_ONCE: usize = 512;

pub const NOTE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// etcd takes 128 writes in a transaction.
pub const NOTES_AT_ONCE: usize = 100;
/// A trigger's first error is stored at once, as is the start or end of a series of dropped ticks. Other changes of state wait
/// for the first of these after the note's last write, and mere changes of time for the second.
pub const NOTE_STATE_INTERVAL: Duration = Duration::from_secs(30);
pub const NOTE_TIME_INTERVAL: Duration = Duration::from_secs(600);
/// How often the notes of deleted triggers are looked for.
pub const NOTE_SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// How long a dropped tick waits for its note to be stored before the checkpoint may pass it.
pub const NOTE_TIMEOUT: Duration = Duration::from_secs(30);
