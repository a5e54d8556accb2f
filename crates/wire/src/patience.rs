//! When to refuse what has waited in a queue, after CoDel.
//!
//! A burst is worth a long wait, since it ends. A queue that has outlasted that is overload, where waiting
//! serves no more requests and only makes all of them late.

use std::time::Duration;

use model::Time;

const IN_OVERLOAD: Duration = Duration::from_millis(200);
/// Overload is over when nothing has been refused for this long.
const CALM: Duration = Duration::from_secs(2);

pub struct Patience {
    with_bursts: Duration,
    overloaded_until: Time,
}

impl Patience {
    pub fn new(with_bursts: Duration) -> Self {
        Self { with_bursts, overloaded_until: Time(0) }
    }

    pub fn refuses(&mut self, waited: Duration, now: Time) -> bool {
        let refuses = waited > if now < self.overloaded_until { IN_OVERLOAD } else { self.with_bursts };
        if refuses {
            self.overloaded_until = now + CALM;
        }
        refuses
    }
}

#[test]
fn it_is_long_until_it_runs_out_and_then_short_until_all_is_calm() {
    let mut patience = Patience::new(Duration::from_secs(1));
    let mut refuses = |waited_ms, at_s| {
        patience.refuses(Duration::from_millis(waited_ms), Duration::from_secs(at_s).into())
    };
    assert!(!refuses(900, 1));
    assert!(refuses(1100, 2));
    assert!(refuses(300, 3));
    assert!(refuses(300, 4));
    assert!(!refuses(100, 5));
    assert!(!refuses(900, 6));
}
