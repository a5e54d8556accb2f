//! Which dispatcher holds which shard. They agree by heartbeats alone, with no lock and no etcd: a
//! moment's disagreement costs only a repeated run or a short wait.
//!
//! A shard's queued events start only once its log has been read. So whoever is next in line for a long log follows it
//! meanwhile, as a warm standby, and a holder that is healthy hands it over only when that one has read it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use event_log::{Heartbeat, Shard};

use crate::attempt::LONG_RUN;
use crate::connectivity::Standby;

pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// A dispatcher that has not heard itself for this long stops, a little before the others give up on it.
pub const LAPSE: Duration = Duration::from_millis(1000);
const SILENCE: Duration = Duration::from_millis(1500);
/// How long a newcomer listens before it believes that a shard is free.
const LISTENING: Duration = Duration::from_millis(500);
/// The weight from which a log takes too long to read at a takeover. It is followed until it has half of that.
const LONG_LOG: u64 = 32 << 20;

pub struct Claims {
    me: String,
    /// Every live dispatcher, this one included: when it was last heard, and what it said.
    live: BTreeMap<String, (Instant, Heartbeat)>,
    standby: Standby,
    listening_since: Option<Instant>,
    reviewed: Option<Instant>,
    stances: BTreeMap<Shard, Stance>,
    /// Among the other dispatchers.
    last_holders: BTreeMap<Shard, String>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stance {
    Away,
    Holding,
    /// Starts nothing, but keeps the claim until the log tells of every run: as finished, or as long.
    LeavingAt(Instant),
}

impl Claims {
    pub fn new(me: String) -> Self {
        Self {
            me,
            live: BTreeMap::new(),
            standby: Standby::default(),
            listening_since: None,
            reviewed: None,
            stances: BTreeMap::new(),
            last_holders: BTreeMap::new(),
        }
    }

    pub fn stance(&self, shard: Shard) -> Stance {
        self.stances.get(&shard).copied().unwrap_or(Stance::Away)
    }

    /// Whether this dispatcher is next in line for a shard with a long log.
    pub fn should_follow(&self, shard: Shard, is_following: bool) -> bool {
        let Some(holder) = self.other_holder(shard) else { return is_following };
        // A holder that is leaving tells no weight.
        let is_long =
            weight(holder, shard).map_or(is_following, |it| it >= LONG_LOG >> u8::from(is_following));
        is_long
            && [None, Some(holder)]
                .into_iter()
                .any(|gone| self.dealt(shard, gone).is_some_and(|it| it.name == self.me))
    }

    pub fn takes_part(&self, now: Instant) -> bool {
        self.listening_since.is_some_and(|since| now >= since + LISTENING)
    }

    /// No event starts after this, since a dispatcher that does not hear itself may be unable to note a run.
    pub fn starts_until(&self) -> Option<Instant> {
        self.live.get(&self.me).map(|(heard, _)| *heard + LONG_RUN)
    }

    pub fn is_standing_by(&self) -> bool {
        self.standby.is_on
    }

    /// As the shard's holder says, which may be a dispatcher that the operator has removed and left running.
    pub fn whole_replicas(&self, shard: Shard) -> u8 {
        let said = self.heartbeats().flat_map(|it| &it.whole_replicas);
        said.filter(|(it, _)| *it == shard).map(|(_, count)| *count).max().unwrap_or(0)
    }

    /// Whether the shard's last holder is still there to say what it is running.
    pub fn is_handed_over(&self, shard: Shard) -> bool {
        self.last_holders.get(&shard).is_some_and(|name| self.live.contains_key(name))
    }

    pub fn others(&self) -> impl Iterator<Item = &Heartbeat> {
        self.heartbeats().filter(|it| it.name != self.me)
    }

    pub fn heard(&mut self, heartbeat: Heartbeat, now: Instant) {
        if heartbeat.name == self.me {
            self.listening_since.get_or_insert(now);
        } else {
            self.last_holders
                .extend(heartbeat.shards.iter().map(|(shard, _)| (*shard, heartbeat.name.clone())));
        }
        self.live.insert(heartbeat.name.clone(), (now, heartbeat));
    }

    /// Gives everything up, and starts again as a newcomer.
    pub fn lapse(&mut self) {
        self.listening_since = None;
        self.stances.clear();
    }

    /// Decides each shard's stance anew. Call it once a heartbeat.
    pub fn review(&mut self, now: Instant) {
        let was_paused = self.reviewed.replace(now).is_some_and(|last| now > last + LAPSE);
        if was_paused || self.live.get(&self.me).is_none_or(|(heard, _)| now > *heard + LAPSE) {
            self.lapse();
        }
        self.live.retain(|_, (heard, _)| now < *heard + SILENCE);
        if self.takes_part(now) {
            let best = self.live.values().map(|(_, heartbeat)| heartbeat.connectivity).max();
            self.standby.update(best > Some(self.live[&self.me].1.connectivity), now);
            self.stances = Shard::all().map(|shard| (shard, self.next_stance(shard, now))).collect();
        }
    }

    /// Shards are dealt in the order of names to the live dispatchers that are not standing by, or to all if all are.
    fn dealt(&self, shard: Shard, gone: Option<&Heartbeat>) -> Option<&Heartbeat> {
        let live = || self.heartbeats().filter(|it| gone.is_none_or(|gone| gone.name != it.name));
        let all_stand_by = live().all(|it| it.standing_by);
        let active: Vec<_> = live().filter(|it| all_stand_by || !it.standing_by).collect();
        Some(active[shard.index().checked_rem(active.len())?])
    }

    fn other_holder(&self, shard: Shard) -> Option<&Heartbeat> {
        self.heartbeats().find(|it| it.name != self.me && it.shards.iter().any(|(held, _)| *held == shard))
    }

    fn heartbeats(&self) -> impl Iterator<Item = &Heartbeat> {
        self.live.values().map(|(_, heartbeat)| heartbeat)
    }

    /// A shard is taken only once it has been let go.
    fn next_stance(&self, shard: Shard, now: Instant) -> Stance {
        let (own, next) = (&self.live[&self.me].1, self.dealt(shard, None).expect("this one is live"));
        let is_early =
            !own.standing_by && weight(own, shard) >= Some(LONG_LOG) && !next.followed.contains(&shard);
        let (mine, taken) = (next.name == self.me, self.other_holder(shard).is_some());
        match self.stance(shard) {
            Stance::Away if taken => Stance::Away,
            _ if mine => Stance::Holding,
            Stance::Holding if is_early && !taken => Stance::Holding,
            Stance::Holding => Stance::LeavingAt(now + LONG_RUN + HEARTBEAT),
            leaving @ Stance::LeavingAt(end) if now < end => leaving,
            _ => Stance::Away,
        }
    }
}

fn weight(holder: &Heartbeat, shard: Shard) -> Option<u64> {
    holder.depths.iter().find(|(held, _)| *held == shard).map(|(_, depth)| depth.weight)
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Pair {
        now: Instant,
        dispatchers: [Claims; 2],
        connectivity: [u16; 2],
        weight: u64,
        has_read: bool,
    }

    impl Pair {
        fn new() -> Self {
            let dispatchers = ["a", "b"].map(|me| Claims::new(me.into()));
            Self { now: Instant::now(), dispatchers, connectivity: [1000; 2], weight: 0, has_read: false }
        }

        /// Lets some of them run for three seconds, and says how many shards each of those then holds.
        fn run(&mut self, running: &[usize]) -> Vec<usize> {
            let with = |claims: &Claims, wanted: fn(Stance) -> bool| -> Vec<_> {
                Shard::all().filter(|&shard| wanted(claims.stance(shard))).collect()
            };
            let mut held = Vec::new();
            for _ in 0..30 {
                self.now += HEARTBEAT;
                held.clear();
                for &speaker in running {
                    let claims = &mut self.dispatchers[speaker];
                    claims.review(self.now);
                    held.push(with(claims, |stance| stance == Stance::Holding));
                    let claimed = with(claims, |stance| stance != Stance::Away);
                    let depth = event_log::Depth { queued: 1, dead: 0, weight: self.weight, longest: None };
                    let heartbeat = Heartbeat {
                        name: claims.me.clone(),
                        shards: claimed.into_iter().map(|shard| (shard, None)).collect(),
                        depths: held.last().unwrap().iter().map(|&shard| (shard, depth)).collect(),
                        followed: Shard::all()
                            .filter(|&it| self.has_read && claims.should_follow(it, true))
                            .collect(),
                        connectivity: self.connectivity[speaker],
                        standing_by: claims.is_standing_by(),
                        ..Heartbeat::default()
                    };
                    for &hearer in running {
                        self.dispatchers[hearer].heard(heartbeat.clone(), self.now);
                    }
                }
                let all = held.concat();
                assert!(Shard::all().all(|shard| all.iter().filter(|&&held| held == shard).count() <= 1));
            }
            held.iter().map(Vec::len).collect()
        }
    }

    #[test]
    fn shards_follow_the_living_and_are_never_held_twice() {
        let mut pair = Pair::new();

        assert_eq!(pair.run(&[0]), [8]);
        assert_eq!(pair.run(&[0, 1]), [4, 4]);
        assert_eq!(pair.run(&[1]), [8], "the first is paused");
        assert_eq!(pair.run(&[0, 1]), [4, 4], "and wakes");
    }

    #[test]
    fn a_long_log_is_handed_over_only_once_the_next_holder_has_read_it() {
        let mut pair = Pair { weight: LONG_LOG, ..Pair::new() };
        let followed = |claims: &Claims| Shard::all().filter(|&it| claims.should_follow(it, false)).count();

        assert_eq!(pair.run(&[0]), [8]);
        assert_eq!(pair.run(&[0, 1]), [8, 0]);
        assert_eq!(pair.dispatchers.each_ref().map(followed), [0, 8]);
        pair.has_read = true;
        assert_eq!(pair.run(&[0, 1]), [4, 4]);
        assert_eq!(pair.dispatchers.each_ref().map(followed), [4, 4]);
        pair.weight = 0;
        pair.run(&[0, 1]);
        assert_eq!(pair.dispatchers.each_ref().map(followed), [0, 0]);
    }

    #[test]
    fn shards_move_only_to_a_dispatcher_that_stays_better_connected() {
        let mut pair = Pair::new();
        let mut run_with = |connectivity, running: &[usize]| {
            pair.connectivity = connectivity;
            pair.run(running)
        };
        let both = &[0, 1];

        assert_eq!(run_with([1000, 1000], both), [4, 4]);
        assert_eq!(run_with([0, 1000], both), [4, 4], "one notices an outage before the other");
        assert_eq!([(); 5].map(|()| run_with([0, 0], both)), [[4, 4]; 5], "both are cut off");
        assert_eq!([(); 2].map(|()| run_with([0, 1000], both)), [[4, 4], [0, 8]]);
        assert_eq!(run_with([1000, 1000], both), [0, 8], "a moment's recovery is not enough");
        assert_eq!(run_with([500, 1000], both), [0, 8]);
        assert_eq!(run_with([500, 1000], &[0]), [8], "the better one has died");
        assert_eq!([(); 4].map(|()| run_with([1000, 1000], both))[3], [4, 4]);
    }
}
