//! The helper's pulse, by which a worker tells a stall of its own from one of the whole machine.
//!
//! The helper is an ordinary process, so whatever starves or pauses the machine stops it too. The guard would beat on.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use linux::SharedMemory;

pub(crate) const BEAT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BEAT_GAP_MS: u32 = 150;

/// The times of the last beat, and of the last that was late, in milliseconds that wrap around.
type Beats = [AtomicU32; 2];

pub struct Pulse(SharedMemory);

impl Pulse {
    /// Returns the file for the helper too.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (memory, file) = SharedMemory::create("pulse", size_of::<Beats>())?;
        Ok((Self(memory), file))
    }

    pub(crate) fn map(file: &OwnedFd) -> io::Result<Self> {
        SharedMemory::map(file).map(Self)
    }

    pub(crate) fn beat(&self) {
        let ([last, last_late], now) = (self.beats(), linux::now().as_millis() as u32);
        if now.wrapping_sub(last.load(SeqCst)) > MAX_BEAT_GAP_MS {
            last_late.store(now, SeqCst);
        }
        last.store(now, SeqCst);
    }

    pub fn has_stalled_since(&self, time: Duration) -> bool {
        let (beats, now) = (self.beats().each_ref().map(|word| word.load(SeqCst)), linux::now());
        let [since_beat, since_late_beat] = beats.map(|then| (now.as_millis() as u32).wrapping_sub(then));
        since_beat > MAX_BEAT_GAP_MS || Duration::from_millis(since_late_beat.into()) <= now - time
    }

    fn beats(&self) -> &Beats {
        self.0.words().first_chunk().expect("the file was made for them")
    }
}
