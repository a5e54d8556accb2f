//! Whether what is booked and provisioned fits functions' limits and a partition's seats.

use std::collections::{BTreeMap, HashMap};

use jiff::Timestamp;
use model::{Account, Booking, Catalog, Destination};
use schedules::FORECAST_STEPS;

use super::bookings::{booked, follow_provisioning, limit, provisioned};
use crate::Control;
use crate::error::{Error, Result};

/// Whether an alias can have these levels from these times on: within its limit, and within its partition's seats, beside all
/// that is provisioned or booked for the same times.
pub fn check_room(
    control: &Control,
    account: &Account,
    ours: &Destination,
    steps: &[(u64, u32)],
) -> Result<(), String> {
    let check = |steps: &[_], recurring| check_against(control, account, ours, steps, recurring);
    // The first step is the present.
    if steps.len() <= 1 + FORECAST_STEPS {
        return check(steps, Recurring::ThenAtPeak);
    }
    // Two recurring bookings may take turns for ever, so they are compared only as far as they are forecast.
    check(steps, Recurring::AsForecast)?;
    check(&then_at_peak(steps), Recurring::LeftOut)
}

/// How the other bookings count whose forecasts are cut off.
#[derive(Clone, Copy, Default)]
enum Recurring {
    #[default]
    AsForecast,
    ThenAtPeak,
    LeftOut,
}

/// Beyond a forecast that is cut off, the highest level of its later half may come again at any time.
fn then_at_peak(steps: &[(u64, u32)]) -> Vec<(u64, u32)> {
    let (known, later) = steps.split_at(FORECAST_STEPS);
    let peak = known[FORECAST_STEPS / 2..].iter().map(|(_, level)| *level).max().unwrap_or(0);
    known.iter().copied().chain(later.iter().map(|&(time, level)| (time, level.max(peak)))).collect()
}

fn check_against(
    control: &Control,
    account: &Account,
    ours: &Destination,
    steps: &[(u64, u32)],
    recurring: Recurring,
) -> Result<(), String> {
    let catalog = control.mirror.catalog();
    let reserved = |function: &str| account.functions.get(function).and_then(|it| it.reserved_concurrency);
    let shares_limit = |function: &str| {
        function == ours.function || (reserved(function), reserved(&ours.function)) == (None, None)
    };
    let limit = limit(account, &ours.function);
    let mut within_limit = Demand { recurring, ..Demand::default() };
    within_limit.add(account, Some(ours), shares_limit);
    within_limit.check(steps, limit.into()).map_err(|(when, wanted, free)| {
        let whose = if reserved(&ours.function).is_some() { "function's reserved" } else { "account's unreserved" };
        format!("From {when} {wanted} sandboxes would be booked, but the {whose} concurrency of {limit} has room for {free}.")
    })?;

    let mut in_partition = Demand { recurring, ..Demand::default() };
    in_partition.add(account, Some(ours), |_| true);
    neighbours(&catalog, account).for_each(|other| in_partition.add(other, None, |_| true));
    in_partition.check(steps, capacity(control, &catalog, account)).map_err(|(when, wanted, free)| {
        format!("From {when} {wanted} sandboxes would be booked, but the cluster has room for {free}. Ask the operator to add workers.")
    })
}

/// For every change that a tenant makes, and for its moves. Fails if that takes seats which another tenant has booked. Says whether
/// it takes seats, and so must not race with another change that does.
pub fn check_seats(control: &Control, catalog: &Catalog, old: &Account, new: &mut Account) -> Result<bool> {
    let (before, after) = (old.without_parts_shared_with(new), new.without_parts_shared_with(old));
    let sum = |it: &Account| -> u64 {
        it.functions.values().flat_map(|it| it.provisioned.values()).map(|it| u64::from(it.sandboxes)).sum()
    };
    let provisions_more = sum(&after) > sum(&before);
    follow_provisioning(old, new);
    // A tenant can always leave a partition that has no hosts left.
    let brings_demand = new.tenant.partition != old.tenant.partition
        && (sum(new) > 0 || new.resources::<Booking>().next().is_some())
        && capacity(control, catalog, old) > 0;
    // A booking has been through `check_room`.
    if !brings_demand && (after.resources::<Booking>().next().is_some() || !provisions_more) {
        let books = |(_, it): (_, &Booking)| it.forecast.iter().any(|(_, level)| *level > 0);
        return Ok(provisions_more || after.resources().any(books));
    }
    let (mut theirs, mut all) = (Demand::default(), Demand::default());
    all.add(new, None, |_| true);
    for other in neighbours(catalog, new) {
        all.add(other, None, |_| true);
        for (_, booking) in other.resources::<Booking>() {
            theirs.now += i64::from(provisioned(other, &booking.function));
            theirs.add_booking(other, booking);
        }
    }
    let (capacity, theirs) = (capacity(control, catalog, new) as i64, theirs.levels());
    let is_booked = |time| theirs.range(..=time).next_back().is_some_and(|(_, level)| *level > 0);
    match all
        .levels()
        .into_iter()
        .filter(|(time, _)| is_booked(*time))
        .map(|(_, level)| level - capacity)
        .max()
    {
        Some(excess @ 1..) => Err(Error::invalid(format!(
            "That would provision {excess} more sandboxes than the partition has room for, beside what other accounts have booked. Ask the operator to add workers."
        ))),
        _ => Ok(true),
    }
}

fn neighbours<'a>(catalog: &'a Catalog, account: &Account) -> impl Iterator<Item = &'a Account> {
    let accounts = catalog.accounts.values().map(AsRef::as_ref);
    accounts.filter(|it: &&Account| {
        it.tenant.partition == account.tenant.partition && it.tenant.id != account.tenant.id
    })
}

/// The seats of the account's partition that may be provisioned.
fn capacity(control: &Control, catalog: &Catalog, account: &Account) -> u64 {
    let seats = control.seats.of(catalog.cell(account.tenant.partition).cell.roster.iter().copied());
    seats * lease::tuning::MAX_PROVISIONED_PERCENT / 100
}

/// Provisioned concurrency over time.
#[derive(Default)]
struct Demand {
    now: i64,
    changes: Vec<(u64, i64)>,
    recurring: Recurring,
}

impl Demand {
    fn add(&mut self, account: &Account, except: Option<&Destination>, counts: impl Fn(&str) -> bool) {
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
    fn add_booking(&mut self, account: &Account, booking: &Booking) {
        let mut level = i64::from(booked(account, booking));
        self.now += level - i64::from(provisioned(account, &booking.function));
        let change =
            |&(time, next): &(u64, u32)| (time, i64::from(next) - std::mem::replace(&mut level, next.into()));
        let is_cut_off = booking.forecast.len() > FORECAST_STEPS;
        match self.recurring {
            Recurring::ThenAtPeak if is_cut_off => {
                self.changes.extend(then_at_peak(&booking.forecast).iter().map(change))
            }
            Recurring::LeftOut if is_cut_off => self.changes.extend([(0, 0)].iter().map(change)),
            _ => self.changes.extend(booking.forecast.iter().map(change)),
        }
    }

    /// From each time on.
    fn levels(mut self) -> BTreeMap<u64, i64> {
        self.changes.sort_unstable();
        let apply = |(time, change)| {
            self.now += change;
            (time, self.now)
        };
        [(0, 0)].into_iter().chain(self.changes).map(apply).collect()
    }

    /// Fails with the first time at which `steps` don't fit, their level then, and the room.
    fn check(mut self, steps: &[(u64, u32)], capacity: u64) -> Result<(), (String, u32, i64)> {
        let ours: HashMap<_, _> = steps.iter().copied().collect();
        self.changes.extend(steps.iter().map(|(time, _)| (*time, 0)));
        self.changes.sort_unstable();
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
