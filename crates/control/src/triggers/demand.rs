//! Provisioned concurrency over time, summed over aliases and their bookings.

use std::collections::{BTreeMap, HashMap};

use jiff::Timestamp;
use model::{Account, Booking, Destination};
use schedules::scaling::{cycle, horizon, then_at_peak};

use super::bookings::{booked, provisioned};

/// The first time at which a booking does not fit, its level then, and the room.
type Shortage = (String, u32, i64);

#[derive(Clone, Default)]
pub struct Demand<'a> {
    pub now: i64,
    changes: Vec<(u64, i64)>,
    /// The bookings whose forecasts are cut off, with their present levels. Their changes have yet to be added.
    recurring: Vec<(&'a Booking, u32)>,
}

impl<'a> Demand<'a> {
    pub fn add(&mut self, account: &'a Account, except: Option<&Destination>, counts: impl Fn(&str) -> bool) {
        let functions =
            account.functions.values().filter(|it| !it.provisioned.is_empty() && counts(&it.name));
        self.now +=
            functions.flat_map(|it| it.provisioned.values()).map(|it| i64::from(it.sandboxes)).sum::<i64>();
        self.now -= except.map_or(0, |ours| i64::from(provisioned(account, ours)));
        for (_, booking) in account.resources::<Booking>() {
            if Some(&booking.function) != except && counts(&booking.function.function) {
                self.add_booking(account, booking);
            }
        }
    }

    /// Adds what it wants beyond what is provisioned now.
    pub fn add_booking(&mut self, account: &Account, booking: &'a Booking) {
        let level = booked(account, booking);
        self.now += i64::from(level) - i64::from(provisioned(account, &booking.function));
        match horizon(&booking.forecast) {
            Some(_) => self.recurring.push((booking, level)),
            None => self.add_steps(level, &booking.forecast),
        }
    }

    /// Recurring bookings whose peaks don't fit together may still take turns for ever.
    pub fn check_booking(
        self,
        ours: &'a Booking,
        present: (u64, u32),
        capacity: u64,
    ) -> Result<(), Shortage> {
        self.clone().check(&[vec![present], then_at_peak(ours)].concat(), capacity).or_else(|shortage| {
            let (others, steps) = self.in_turns_with(ours, present.1).ok_or(shortage)?;
            others.check(&[vec![present], steps].concat(), capacity)
        })
    }

    /// The bookings that share a cycle with ours, which their forecasts cover, count beyond that at the peak of their sum.
    /// Returns all the others' demand, and our steps.
    fn in_turns_with(mut self, ours: &'a Booking, level: u32) -> Option<(Self, Vec<(u64, u32)>)> {
        let (mut shared, mut end) = (cycle(ours)?, horizon(&ours.forecast)?);
        let mut join = |other: &Booking| {
            let sooner = horizon(&other.forecast)?.min(end);
            (shared, end) = (shared.with(&cycle(other)?).filter(|it| it.seen_unix_ms() < sooner)?, sooner);
            Some(())
        };
        let partners = Vec::from_iter(self.recurring.extract_if(.., |(it, _)| join(it).is_some()));
        partners.first()?;
        let known =
            |it: &Booking| Vec::from_iter(it.forecast.iter().copied().filter(|(time, _)| *time < end));
        let peak = |it: Self| it.levels().range(shared.settled_unix_ms()..).map(|(_, level)| *level).max();
        let mut sum = Self { now: level.into(), ..Self::default() };
        sum.add_steps(level, &known(ours));
        let our_peak = peak(sum.clone())?;
        for (partner, level) in partners {
            sum.now += i64::from(level);
            sum.add_steps(level, &known(partner));
            self.add_steps(level, &[known(partner), vec![(end, 0)]].concat());
        }
        self.changes.push((end, peak(sum)? - our_peak));
        Some((self, [known(ours), vec![(end, our_peak as u32)]].concat()))
    }

    fn add_steps(&mut self, mut level: u32, steps: &[(u64, u32)]) {
        let change = |&(time, next): &(u64, u32)| {
            (time, i64::from(next) - i64::from(std::mem::replace(&mut level, next)))
        };
        self.changes.extend(steps.iter().map(change));
    }

    fn sort_changes(&mut self) {
        for (booking, level) in std::mem::take(&mut self.recurring) {
            self.add_steps(level, &then_at_peak(booking));
        }
        self.changes.sort_unstable();
    }

    /// From each time on.
    pub fn levels(mut self) -> BTreeMap<u64, i64> {
        self.sort_changes();
        let apply = |(time, change)| {
            self.now += change;
            (time, self.now)
        };
        [(0, 0)].into_iter().chain(self.changes).map(apply).collect()
    }

    fn check(mut self, steps: &[(u64, u32)], capacity: u64) -> Result<(), Shortage> {
        let ours: HashMap<_, _> = steps.iter().copied().collect();
        self.changes.extend(steps.iter().map(|(time, _)| (*time, 0)));
        self.sort_changes();
        let mut level = 0;
        for together in self.changes.chunk_by(|one, next| one.0 == next.0) {
            let time = together[0].0;
            self.now += together.iter().map(|(_, change)| change).sum::<i64>();
            level = ours.get(&time).copied().unwrap_or(level);
            let free = (capacity as i64 - self.now).max(0);
            if i64::from(level) > free {
                return Err((
                    format!("{:.0}", Timestamp::from_millisecond(time as i64).unwrap_or_default()),
                    level,
                    free,
                ));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bookings_compete_only_while_they_overlap() {
        let others = || Demand { now: 10, changes: vec![(5000, 70), (9000, -70)], ..Demand::default() };

        assert!(others().check(&[(1000, 90), (5000, 20), (9000, 90)], 100).is_ok());
        assert_eq!(
            others().check(&[(1000, 90), (6000, 0)], 100),
            Err(("1970-01-01T00:00:05Z".into(), 90, 20))
        );
    }
}
