//! Booked capacity: stores bookings, and changes provisioned concurrency when their times come.

use std::sync::Arc;
use std::time::Duration;

use model::{Account, Booking, Destination, Provisioned, Qualifier, VersionNumber};
use schedules::scaling::{catch_up, forecast, horizon};

use super::invalid;
use super::room::check_room;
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
    let (now, before) = (caller.control.store_clock.now(), booked(account, &booking));
    let caught_up = catch_up(&mut booking, before, now);
    let wanted = change(&mut booking, caught_up)?;
    if booking.actions.len() > MAX_ACTIONS {
        return Err(invalid(format!("An alias may have {MAX_ACTIONS} scheduled actions.")));
    }
    let stored = account.resource::<Booking>(&name(&booking.function));
    let old = stored.map(|old| old.forecast.clone()).unwrap_or_default();
    booking.forecast = forecast(&booking, wanted);
    // Whatever books no more than before is allowed, so that a tenant can always back out.
    let level_before =
        |time| old.iter().rfind(|(since, _)| *since <= time).map_or(before, |(_, level)| *level);
    let steps: Vec<_> = [(now, wanted)].into_iter().chain(booking.forecast.iter().copied()).collect();
    let level_now =
        |time| steps.iter().rfind(|(since, _)| *since <= time).map_or(wanted, |(_, level)| *level);
    // A forecast that is cut off does not show all that new times do.
    let has_new_times = horizon(&booking.forecast).is_some()
        && booking.actions.iter().any(|(name, it)| {
            stored
                .and_then(|old| old.actions.get(name))
                .map_or(it.min > Some(0), |old| old.timer != it.timer || old.min < it.min || old.max < it.max)
        });
    if has_new_times || steps.iter().chain(&old).any(|&(time, _)| level_now(time) > level_before(time)) {
        check_room(&caller.control, account, &booking, (now, wanted)).map_err(invalid)?;
    }
    store(account, booking, wanted, now);
    if account.resources::<Booking>().count() > MAX_BOOKINGS {
        return Err(invalid(format!("An account may have bookings for {MAX_BOOKINGS} aliases.")));
    }
    Ok(())
}

/// For when the tenant has set or deleted an alias's provisioned concurrency. That is then what a declared booking which is in
/// force goes back to, and what the forecast starts from.
pub fn follow_provisioning(old: &Account, new: &mut Account) {
    let is_stale = |(name, it): &(&str, &Booking)| {
        configuration(old, &it.function) != configuration(new, &it.function)
            && old.resource(name) == Some(*it)
    };
    for mut booking in Vec::from_iter(new.resources().filter(is_stale).map(|(_, it)| it.clone())) {
        booking.standing = booking.standing.map(|_| provisioned(new, &booking.function));
        booking.forecast = forecast(&booking, booked(new, &booking));
        new.put_resource(&name(&booking.function), booking);
    }
}

/// Every control node does this. A booking says how far it has got, so only one takes each action.
pub async fn take_due_actions(control: Arc<Control>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (catalog, now) = (control.mirror.catalog(), control.store_clock.now());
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
                .filter(|(_, it)| is_due(account, it, now))
                .map(|(_, it)| it.clone())
                .collect();
            due.sort_by_key(|it| {
                it.forecast
                    .first()
                    .is_none_or(|(time, level)| *time > now || *level > provisioned(account, &it.function))
            });
            let mut bytes = 0;
            for mut booking in due.into_iter().take(MAX_ACTIONS_AT_ONCE) {
                if bytes > MAX_BYTES_AT_ONCE {
                    break;
                }
                let records = (
                    &booking,
                    account
                        .functions
                        .get(&booking.function.function)
                        .map(|it| (&it.aliases, &it.policies, &it.latest)),
                );
                bytes += serde_json::to_vec(&records).map_or(0, |json| json.len());
                let before = booked(account, &booking);
                // What the tenant has taken away meanwhile, as by deleting the alias, is not gone back to.
                booking.standing = booking.standing.map(|it| it.min(provisioned(account, &booking.function)));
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
/// Of the records that one tenant's round rewrites. It bounds the transaction, and the calendars that are searched on the
/// thread that serves everybody's calls.
const MAX_BYTES_AT_ONCE: usize = 100 << 10;

fn first_due(account: &Account, now: u64) -> Option<&Booking> {
    account.resources::<Booking>().map(|(_, booking)| booking).find(|booking| is_due(account, booking, now))
}

fn is_due(account: &Account, booking: &Booking, now: u64) -> bool {
    booking.forecast.first().is_some_and(|(time, _)| *time <= now)
        || possible(account, &booking.function, booked(account, booking))
            > provisioned(account, &booking.function)
}

/// What the alias should have now. It has less if the last action found no room, or no published version.
pub fn booked(account: &Account, booking: &Booking) -> u32 {
    let owed = if booking.is_declared || booking.last_error.is_some() { booking.min } else { 0 };
    provisioned(account, &booking.function).max(owed)
}

/// As much of `wanted` as the limit allows. Less is always possible.
fn possible(account: &Account, ours: &Destination, wanted: u32) -> u32 {
    let before = provisioned(account, ours);
    if wanted <= before || !has_published_version(account, ours) {
        return wanted.min(before);
    }
    let reserved = account.functions[&ours.function].reserved_concurrency;
    let sharing = account.functions.values();
    let sharing =
        sharing.filter(|it| it.name == ours.function || (it.reserved_concurrency, reserved) == (None, None));
    let all: u64 = sharing.flat_map(|it| it.provisioned.values()).map(|it| u64::from(it.sandboxes)).sum();
    let free = u64::from(limit(account, &ours.function)).saturating_sub(all - u64::from(before));
    wanted.min((free as u32).max(before))
}

/// Provisions as much of `wanted` as is possible, and notes in the booking if that is less.
fn store(account: &mut Account, mut booking: Booking, wanted: u32, now: u64) {
    let (ours, level) = (booking.function.clone(), possible(account, &booking.function, wanted));
    if level != provisioned(account, &ours) {
        let function =
            Arc::make_mut(account.functions.get_mut(&ours.function).expect("it has or gets sandboxes"));
        match level {
            0 => function.provisioned.remove(&qualifier(&ours)),
            sandboxes => function
                .provisioned
                .insert(qualifier(&ours), Provisioned { sandboxes, modified_unix_ms: now }),
        };
    }
    booking.last_error = None;
    if level != wanted {
        let cause = if has_published_version(account, &ours) {
            "the concurrency limit has no room for more"
        } else {
            NO_VERSION
        };
        booking.last_error = Some((now, format!("{level} of {wanted} sandboxes were provisioned: {cause}")));
    }
    booking.forecast = forecast(&booking, wanted);
    account.put_resource(&name(&ours), booking);
}

pub const NO_VERSION: &str = "there is no such alias or published version";

pub fn has_published_version(account: &Account, ours: &Destination) -> bool {
    let version = || account.functions.get(&ours.function)?.resolve(ours.qualifier.as_ref()?, u32::MAX);
    version().is_some_and(|version| version.number != VersionNumber::Latest)
}

pub fn limit(account: &Account, function: &str) -> u32 {
    let reserved = account.functions.get(function).and_then(|it| it.reserved_concurrency);
    reserved.unwrap_or_else(|| account.unreserved_concurrency())
}

pub fn provisioned(account: &Account, ours: &Destination) -> u32 {
    configuration(account, ours).map_or(0, |it| it.sandboxes)
}

fn configuration(account: &Account, ours: &Destination) -> Option<Provisioned> {
    account.functions.get(&ours.function)?.provisioned.get(&qualifier(ours)).copied()
}

pub fn name(ours: &Destination) -> String {
    format!("{}:{}", ours.function, qualifier(ours))
}

fn qualifier(ours: &Destination) -> String {
    ours.qualifier.as_ref().unwrap_or(&Qualifier::LATEST).to_string()
}

#[cfg(test)]
mod tests {
    use model::{Alias, Function};

    use super::*;

    #[test]
    fn a_booking_ends_on_an_alias_that_an_older_release_left_provisioned_on_latest() {
        let function = Function {
            name: "checkout".into(),
            aliases: [("live".into(), Alias { version: VersionNumber::Latest, ..Alias::default() })].into(),
            provisioned: [("live".into(), Provisioned { sandboxes: 2, modified_unix_ms: 0 })].into(),
            ..Function::default()
        };
        let old = Account { functions: [("checkout".into(), function.into())].into(), ..Account::default() };
        let live = Destination { function: "checkout".into(), qualifier: Some("live".into()) };

        for wanted in [1, 0] {
            let mut account = old.clone();
            store(&mut account, new(live.clone(), 0), wanted, 0);

            assert_eq!(provisioned(&account, &live), wanted);
            assert!(crate::lambda::check_provisioned_are_published(&old, &account).is_ok());
        }
    }
}
