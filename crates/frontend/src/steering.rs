//! Steers functions' calls away from a front-end that is cut off. They pass through no load balancer that would do so.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::Mirror;
use model::{Role, Time};
use wire::PeerLinks;

/// Nothing but another event shows that the stores are in reach again.
const AVOID_AFTER_UNSTORED_EVENT: Duration = Duration::from_secs(5);

/// These are shared by all threads, as the mirror and the queue of events are.
static HAS_FAILED_CALL: AtomicBool = AtomicBool::new(false);
static LACKS_STORES_UNTIL: AtomicU64 = AtomicU64::new(0);

pub struct Steering {
    mirror: Mirror,
}

impl Steering {
    pub fn new(mirror: Mirror) -> Self {
        Self { mirror }
    }

    /// Whether another front-end may do better.
    pub fn is_cut_off(&self) -> bool {
        let lacks_etcd = !self.mirror.reaches_etcd();
        // Most calls need no etcd, so that counts only once a call has failed since it was last found in reach.
        let seems_behind = HAS_FAILED_CALL.fetch_and(lacks_etcd, Relaxed) && lacks_etcd;
        seems_behind || self.lacks_owners() || wire::now() < Time(LACKS_STORES_UNTIL.load(Relaxed))
    }

    pub fn lacks_owners(&self) -> bool {
        let links = PeerLinks::to(Role::Placement);
        links.linked == 0 && links.not_running < links.all
    }
}

/// For a function's call that gets 503.
pub fn note_failed_call() {
    HAS_FAILED_CALL.store(true, Relaxed);
}

pub fn note_unstored_event() {
    LACKS_STORES_UNTIL.store((wire::now() + AVOID_AFTER_UNSTORED_EVENT).0, Relaxed);
}
