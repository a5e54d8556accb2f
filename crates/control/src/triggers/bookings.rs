//! Booked capacity: checks that there is room for a booking, and changes provisioned concurrency when its times come.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use model::{Account, Booking, Destination, Provisioned, Qualifier, VersionNumber};
use schedules::scaling::{catch_up, forecast};

use super::invalid;
use crate::Control;
use crate::caller::Caller;
use crate::error::Result;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub const MAX_BOOKINGS: usize = 100;
pub const MAX_ACTIONS: usize = 200;

pub fn new(function: Destination, now: u64) -> Booking {
    Booking {
        function,
        min: 0,
        max: 0,
        actions: [].into(),
        is_suspended: false,
        is_declared: false,
        standing: None,
        through_unix_ms: now,
        forecast: Vec::new(),
        last_run_unix_ms: None,
        last_error: None,
        tags: [].into(),
        created_unix_ms: now,
    }
}

/// Stores what `change` makes of a booking, if there is room for it. `change` also returns what the provisioned concurrency
/// that it is given becomes.
pub fn edit(
    caller: &Caller,
    account: &mut Account,
    mut booking: Booking,
    change: impl FnOnce(&mut Booking, u32) -> Result<u32>,
) -> Result<()> {
    let (now, before) = (caller.control.store_clock.now_at_least(), provisioned(account, &booking.function));
    let caught_up = catch_up(&mut booking, before, now);
    let wanted = change(&mut booking, caught_up)?;
    if booking.actions.len() > MAX_ACTIONS {
        return Err(invalid(format!("An alias may have {MAX_ACTIONS} scheduled actions.")));
    }
    let old = account
        .resource::<Booking>(&name(&booking.function))
        .map(|old| old.forecast.clone())
        .unwrap_or_default();
    booking.forecast = forecast(&booking, wanted);
    // Whatever books no more than before is allowed, so that a tenant can always back out.
    let level_before =
        |time| old.iter().rfind(|(since, _)| *since <= time).map_or(before, |(_, level)| *level);
    let steps: Vec<_> = [(now, wanted)].into_iter().chain(booking.forecast.iter().copied()).collect();
    let level_now =
        |time| steps.iter().rfind(|(since, _)| *since <= time).map_or(wanted, |(_, level)| *level);
    if steps.iter().chain(&old).any(|&(time, _)| level_now(time) > level_before(time)) {
        check_room(&caller.control, account, &booking.function, &steps).map_err(invalid)?;
    }
    store(account, booking, wanted, now);
    if account.resources::<Booking>().count() > MAX_BOOKINGS {
        return Err(invalid(format!("An account may have bookings for {MAX_BOOKINGS} aliases.")));
    }
    Ok(())
}

/// Whether an alias can have these levels from these times on: within its limit, and within its partition's seats, beside all
/// that is provisioned or booked for the same times.
pub fn check_room(
    control: &Control,
    account: &Account,
    ours: &Destination,
    steps: &[(u64, u32)],
) -> Result<(), String> {
    let catalog = control.mirror.catalog();
    let reserved = |function: &str| account.functions.get(function).and_then(|it| it.reserved_concurrency);
    let shares_limit = |function: &str| {
        function == ours.function || (reserved(function), reserved(&ours.function)) == (None, None)
    };
    let limit = limit(account, &ours.function);
    let mut within_limit = Demand::default();
    within_limit.add(account, Some(ours), shares_limit);
    within_limit.check(steps, limit.into()).map_err(|(when, wanted, free)| {
        let whose = if reserved(&ours.function).is_some() { "function's reserved" } else { "account's unreserved" };
        format!("From {when} {wanted} sandboxes would be booked, but the {whose} concurrency of {limit} has room for {free}.")
    })?;

    let mut in_partition = Demand::default();
    in_partition.add(account, Some(ours), |_| true);
    for other in catalog
        .accounts
        .values()
        .filter(|it| it.home() == account.home() && it.tenant.id != account.tenant.id)
    {
        in_partition.add(other, None, |_| true);
    }
    let seats = control.seats.of(catalog.cell(account.home()).cell.roster.iter().copied());
    in_partition.check(steps, seats * lease::tuning::MAX_PROVISIONED_PERCENT / 100).map_err(|(when, wanted, free)| {
        format!("From {when} {wanted} sandboxes would be booked, but the cluster has room for {free}. Ask the operator to add workers.")
    })
}

/// Provisioned concurrency over time.
#[derive(Default)]
struct Demand {
    now: i64,
    changes: Vec<(u64, i64)>,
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
                let mut level = i64::from(provisioned(account, &booking.function));
                let change = |&(time, next): &(u64, u32)| {
                    (time, i64::from(next) - std::mem::replace(&mut level, next.into()))
                };
                self.changes.extend(booking.forecast.iter().map(change));
            }
        }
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

/// Every control node does this. A booking says how far it has got, so only one takes each action.
pub async fn take_due_actions(control: Arc<Control>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (catalog, now) = (control.mirror.catalog(), control.store_clock.now_at_least());
        let find = move || {
            let accounts = catalog
                .accounts
                .values()
                .filter(|it| !it.resources.is_empty() && first_due(it, now).is_some());
            accounts.map(|it| it.tenant.id).collect::<Vec<_>>()
        };
        let take = |account: &mut Account| {
            // Lower ones first, since they may make the room for the others.
            let mut due: Vec<_> = account
                .resources::<Booking>()
                .filter(|(_, it)| is_due(it, now))
                .map(|(_, it)| it.clone())
                .collect();
            due.sort_by_key(|it| it.forecast[0].1 > provisioned(account, &it.function));
            for mut booking in due.into_iter().take(MAX_ACTIONS_AT_ONCE) {
                let before = provisioned(account, &booking.function);
                let wanted = catch_up(&mut booking, before, now);
                store(account, booking, wanted, now);
            }
            Ok(())
        };
        let control = &control;
        let take_for = async |tenant| {
            if let Err(error) = Caller::for_operator(control, tenant).save(&[], take).await {
                tracing::warn!(%tenant, "can't take a scheduled action: {}", error.message);
            }
        };
        let tenants = tokio::task::spawn_blocking(find).await.unwrap_or_default();
        futures::future::join_all(tenants.into_iter().map(take_for)).await;
    }
}

/// Each writes two records, and etcd takes 128 in a transaction.
const MAX_ACTIONS_AT_ONCE: usize = 50;

fn first_due(account: &Account, now: u64) -> Option<&Booking> {
    account.resources::<Booking>().map(|(_, booking)| booking).find(|booking| is_due(booking, now))
}

fn is_due(booking: &Booking, now: u64) -> bool {
    booking.forecast.first().is_some_and(|(time, _)| *time <= now)
}

/// Provisions as much of `wanted` as the limit still allows, and notes in the booking if that is less.
fn store(account: &mut Account, mut booking: Booking, wanted: u32, now: u64) {
    let (ours, before) = (booking.function.clone(), provisioned(account, &booking.function));
    let mut level = before;
    if wanted != before && has_published_version(account, &ours) {
        let shares_limit = |it: &&Arc<model::Function>| {
            it.name == ours.function
                || (it.reserved_concurrency, account.functions[&ours.function].reserved_concurrency)
                    == (None, None)
        };
        let all: u64 = account
            .functions
            .values()
            .filter(shares_limit)
            .flat_map(|it| it.provisioned.values())
            .map(|it| u64::from(it.sandboxes))
            .sum();
        let free = u64::from(limit(account, &ours.function)).saturating_sub(all - u64::from(before));
        level = wanted.min((free as u32).max(before));
        let function = Arc::make_mut(account.functions.get_mut(&ours.function).expect("it has a version"));
        match level {
            0 => function.provisioned.remove(&qualifier(&ours)),
            sandboxes => function
                .provisioned
                .insert(qualifier(&ours), Provisioned { sandboxes, modified_unix_ms: now }),
        };
    }
    if level != wanted {
        let cause = if has_published_version(account, &ours) {
            "the concurrency limit has no room for more"
        } else {
            NO_VERSION
        };
        booking.last_error = Some((now, format!("{level} of {wanted} sandboxes were provisioned: {cause}")));
    }
    booking.forecast = forecast(&booking, level);
    account.put_resource(&name(&ours), booking);
}

pub const NO_VERSION: &str = "there is no such alias or published version";

pub fn has_published_version(account: &Account, ours: &Destination) -> bool {
    let version = || account.functions.get(&ours.function)?.resolve(ours.qualifier.as_ref()?, u32::MAX);
    version().is_some_and(|version| version.number != VersionNumber::Latest)
}

fn limit(account: &Account, function: &str) -> u32 {
    let reserved = account.functions.get(function).and_then(|it| it.reserved_concurrency);
    reserved.unwrap_or_else(|| account.unreserved_concurrency())
}

pub fn provisioned(account: &Account, ours: &Destination) -> u32 {
    let function = account.functions.get(&ours.function);
    function.and_then(|it| it.provisioned.get(&qualifier(ours))).map_or(0, |it| it.sandboxes)
}

pub fn name(ours: &Destination) -> String {
    format!("{}:{}", ours.function, qualifier(ours))
}

fn qualifier(ours: &Destination) -> String {
    ours.qualifier.as_ref().unwrap_or(&Qualifier::LATEST).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bookings_compete_only_while_they_overlap() {
        let others = || Demand { now: 10, changes: vec![(5000, 70), (9000, -70)] };

        assert!(others().check(&[(1000, 90), (5000, 20), (9000, 90)], 100).is_ok());
        assert_eq!(
            others().check(&[(1000, 90), (6000, 0)], 100),
            Err(("1970-01-01T00:00:05Z".into(), 90, 20))
        );
    }
}
