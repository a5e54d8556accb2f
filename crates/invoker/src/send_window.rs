//! How many bytes of small events may be on their way to one worker. It does no I/O.
//!
//! An event that waits on a link for longer than its lease allows is refused and sent again, which makes the wait longer still.
//! A ping follows those bytes, so its answer tells that they have arrived, and how long they took.

use std::time::Duration;

use lease::Time;

/// The window doubles while bytes arrive sooner than this, so they may take twice as long.
const TARGET_DELAY: Duration = Duration::from_millis(100);
const MIN_BYTES: usize = 64 << 10;
const MAX_BYTES: usize = 8 << 20;
/// Such a payload adds little to its run's own message.
const FREE_BYTES: usize = 1 << 10;

pub struct SendWindow {
    size: usize,
    on_their_way: usize,
    /// When the ping that is out was sent, and how many bytes were ahead of it.
    ping: Option<(Time, usize)>,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { size: MIN_BYTES, on_their_way: 0, ping: None }
    }
}

impl SendWindow {
    pub fn admits(&self, bytes: usize) -> bool {
        bytes <= FREE_BYTES || self.on_their_way < self.size
    }

    pub fn wants_ping(&self) -> bool {
        self.on_their_way >= self.size / 2
    }

    pub fn sent(&mut self, bytes: usize) {
        self.on_their_way += bytes;
    }

    pub fn pinged(&mut self, now: Time) {
        self.ping = Some((now, self.on_their_way));
    }

    pub fn answered(&mut self, now: Time) {
        let Some((sent_at, arrived)) = self.ping.take() else { return };
        let delay = now - sent_at;
        if delay > TARGET_DELAY {
            self.size = self.size.min((arrived as f64 * TARGET_DELAY.div_duration_f64(delay)) as usize);
        } else if arrived >= self.size / 2 {
            self.size = self.size.max(2 * arrived);
        }
        self.size = self.size.clamp(MIN_BYTES, MAX_BYTES);
        self.on_their_way -= arrived;
    }
}
