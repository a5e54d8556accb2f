//! Whether what is booked and provisioned fits functions' limits, and a partition's seats and memory.

use model::{Account, Booking, Catalog, Language, Qualifier};

use super::bookings::{follow_provisioning, limit, provisioned};
use super::demand::Demand;
use crate::Control;
use crate::error::{Error, Result};

/// A little less than the sandbox of an empty handler takes, with the kernel's part. What a function's own code adds is not known
/// until it has run. See `journal/bugs/booking_ignores_memory.md`.
const LEAST_SANDBOX_MB: u64 = 1;
const LEAST_JAVA_SANDBOX_MB: u64 = 24;

/// Whether a booking can have its `present` level from that time on, and then its forecast: within its alias's limit, and within
/// its partition's seats and memory, beside all that is provisioned or booked for the same times.
pub fn check_room(
    control: &Control,
    account: &Account,
    booking: &Booking,
    present: (u64, u32),
) -> Result<(), String> {
    let ours = &booking.function;
    let catalog = control.mirror.catalog();
    let reserved = |function: &str| account.functions.get(function).and_then(|it| it.reserved_concurrency);
    let shares_limit = |function: &str| {
        function == ours.function || (reserved(function), reserved(&ours.function)) == (None, None)
    };
    let limit = limit(account, &ours.function);
    let mut within_limit = Demand::default();
    within_limit.add(account, Some(ours), shares_limit);
    within_limit.check_booking(booking, present, limit.into()).map_err(|(when, wanted, free)| {
        let whose = if reserved(&ours.function).is_some() { "function's reserved" } else { "account's unreserved" };
        format!("From {when} {wanted} sandboxes would be booked, but the {whose} concurrency of {limit} has room for {free}.")
    })?;

    let mut in_partition = Demand::default();
    in_partition.add(account, Some(ours), |_| true);
    neighbours(&catalog, account).for_each(|other| in_partition.add(other, None, |_| true));
    in_partition.check_booking(booking, present, capacity(control, &catalog, account)).map_err(|(when, wanted, free)| {
        format!("From {when} {wanted} sandboxes would be booked, but the cluster has room for {free}. Ask the operator to add workers.")
    })?;

    let version = account
        .functions
        .get(&ours.function)
        .and_then(|it| it.resolve(ours.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), 0));
    let is_java = version.is_some_and(|it| it.runtime.language() == Language::Java);
    let Some(memory_mb) = memory_mb(control, &catalog, account).filter(|_| is_java) else { return Ok(()) };
    let mut of_java = Demand::default();
    of_java.add(account, Some(ours), |function| is_all_java(account, function));
    neighbours(&catalog, account)
        .for_each(|other| of_java.add(other, None, |function| is_all_java(other, function)));
    of_java.check_booking(booking, present, memory_mb / LEAST_JAVA_SANDBOX_MB).map_err(|(when, wanted, free)| {
        format!("From {when} {wanted} sandboxes would be booked, but the workers' memory has room for at most {free} of Java's. Ask the operator to add workers.")
    })
}

fn is_all_java(account: &Account, function: &str) -> bool {
    let function = account.functions.get(function);
    function.is_some_and(|it| it.versions().all(|version| version.runtime.language() == Language::Java))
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

/// How many sandboxes may be provisioned in the account's partition.
fn capacity(control: &Control, catalog: &Catalog, account: &Account) -> u64 {
    let seats = control.seats.of(catalog.cell(account.tenant.partition).cell.roster.iter().copied());
    let in_memory = memory_mb(control, catalog, account).map_or(u64::MAX, |mb| mb / LEAST_SANDBOX_MB);
    in_memory.min(seats * lease::tuning::MAX_PROVISIONED_PERCENT / 100)
}

fn memory_mb(control: &Control, catalog: &Catalog, account: &Account) -> Option<u64> {
    let cell = catalog.cell(account.tenant.partition);
    control.seats.memory_mb_of(cell.cell.roster.iter().copied(), &control.settings)
}
