//! Which of a function's lines belong to which log group.
//!
//! Each stream carries the tag of the group that its version named. Streams of releases up to 0.3 have none, and belong to their
//! published version's group, or else to the earliest group that the function is known to have had.

use std::collections::{BTreeMap, BTreeSet};

use function_logs::{GroupLimits, Limit, LogQuery, TenantLimits};
use model::{Account, Function, LogGroup, LogGroupTag, VersionNumber};
use wire::unix_ms;

use super::groups::{GROUP_PREFIX, is_created, name_in, save};
use crate::caller::Caller;
use crate::error::{Error, Result};

/// Begins the name of a deleted group that is only a record. No real group's name has a colon.
///
/// - `former:FUNCTION:GROUP` says when the function first and last left the group.
/// - `former:FUNCTION` hides untagged lines that were hidden when the function left some group.
const FORMER: &str = "former:";
/// The time of a last departure, until it is noticed that no published version names the group any more.
const STILL_WRITING: u64 = u64::MAX;
/// The time of a first departure, if only published versions have left the group.
const NEVER_LEFT: u64 = u64::MAX;
/// These bound a change and a record. The oldest versions are remembered, since only they can have untagged lines.
const MAX_GROUPS_PER_DELETION: usize = 16;
const MAX_DELETED_VERSIONS: usize = 1000;

/// The functions whose lines a group has, the present writer first. Those of a deleted function can still be
/// read as `/aws/lambda/NAME`.
pub fn functions_of<'a>(account: &'a Account, identifier: &'a str) -> Result<Vec<&'a str>> {
    let name = name_in(identifier);
    let (mut functions, own) = (Vec::from_iter(writers(account, name)), name.strip_prefix(GROUP_PREFIX));
    if let Some(own) = own.filter(|own| account.functions.contains_key(*own)) {
        functions = vec![own];
    } else if functions.len() > 1 {
        return Err(Error::unsupported(
            "reading a group that functions share. Read each one's /aws/lambda/NAME",
        ));
    }
    let former = departures(account, "").filter(|it| it.group == name).map(|it| it.function);
    let former = BTreeSet::from_iter(former.chain(own.filter(|own| model::is_name(own, 64))));
    let present = functions.first().copied();
    functions.extend(former.into_iter().filter(|function| Some(*function) != present));
    if functions.is_empty() && !is_created(account, name) {
        functions.push(own.ok_or_else(|| Error::not_found("No function writes to that log group"))?);
    }
    Ok(functions)
}

/// Leaves out the lines that their groups' deletion or retention hides. With a `group`, also those that another group shows.
pub fn restrict(query: &mut LogQuery, account: &Account, group: Option<&str>) {
    let group = group.map(name_in);
    query.groups = readable_limits(account, &query.function, group);
    for (function, limits) in &mut query.also {
        *limits = readable_limits(account, function, group);
    }
}

/// Also leaves out the lines that a function's own group only shows for another, whose deletion and retention govern them.
pub fn restrict_to_members(query: &mut LogQuery, account: &Account, group: &str) {
    let limits = |function| GroupLimits {
        others: Limit::NOTHING,
        ..limits_of(account, function, unix_ms(), |it| it == group)
    };
    query.groups = limits(&query.function);
    query.also.iter_mut().for_each(|(function, groups)| *groups = limits(function));
}

fn readable_limits(account: &Account, function: &str, group: Option<&str>) -> GroupLimits {
    let (is_own, now) = (group.is_some_and(|group| group == own_group(function)), unix_ms());
    // A function's own group also shows those of its lines that can't be read by their group's name.
    let is_wanted = |name: &str| {
        group.is_none_or(|group| group == name)
            || is_own
                && !(account.functions.contains_key(function)
                    && functions_of(account, name).is_ok_and(|it| it.contains(&function)))
    };
    let mut limits = limits_of(account, function, now, is_wanted);
    if group.is_none() || is_own {
        limits.tagged = all_limits(account, now).chain(limits.tagged).collect();
    } else {
        limits.others = Limit::NOTHING;
    }
    limits
}

/// A line that is outside these can't be read in any way, and is erased.
pub fn stored_limits(account: &Account, unix_ms: u64) -> Option<TenantLimits> {
    let groups = || account.resources::<LogGroup>();
    groups().find(|(_, group)| limit_of(group, unix_ms) != Limit::default())?;
    let named = groups().filter_map(|(name, _)| {
        name.strip_prefix(GROUP_PREFIX).or_else(|| name.strip_prefix(FORMER)?.split(':').next())
    });
    let functions = BTreeSet::from_iter(account.functions.values().map(|it| it.name.as_str()).chain(named));
    let longest_days = groups().filter_map(|(_, group)| group.kept_days()).max();
    // The group of a line that has no tag is only inferred, and changes with its function. So it is kept as any group would keep it.
    let longest = LogGroup { retention_days: longest_days, ..LogGroup::default() };
    let untagged = limit_of(&longest, unix_ms).union(Limit::default());
    let with_limits = |function: &str| {
        let tagged = limits_of(account, function, unix_ms, |_| true).tagged;
        (function.to_owned(), GroupLimits { tagged, untagged, notices: untagged, ..GroupLimits::default() })
    };
    Some(TenantLimits {
        longest_days: longest_days.unwrap_or(0),
        untagged,
        tagged: all_limits(account, unix_ms).collect(),
        functions: functions.into_iter().map(with_limits).collect(),
    })
}

/// For the groups that a function is known to have had.
fn limits_of(account: &Account, function: &str, now: u64, is_wanted: impl Fn(&str) -> bool) -> GroupLimits {
    let limit = |name: &str| match is_wanted(name) {
        true => account.resource(name).map(|group| limit_of(group, now)).unwrap_or_default(),
        false => Limit::NOTHING,
    };
    let left = Vec::from_iter(departures(account, &format!("{function}:")));
    let mut names = account.functions.get(function).map(|it| groups_of(it)).unwrap_or_default();
    names.extend(left.iter().map(|it| it.group.to_owned()));
    let first = first_group(account, function);
    let hidden_before = oldest_readable(account, &format!("{FORMER}{function}"));
    let untagged = limit(&first).not_before(hidden_before);
    let published = account.functions.get(function).into_iter().flat_map(|it| it.published.values());
    let deleted = left
        .iter()
        .flat_map(|it| it.versions.iter().map(|n| (VersionNumber::Published(*n), it.group.to_owned())));
    let elsewhere =
        deleted.chain(published.map(|it| (it.number, it.log_group()))).filter(|(_, group)| *group != first);
    let untagged_versions =
        elsewhere.map(|(number, group)| (number, limit(&group).not_before(hidden_before))).collect();
    // A function that is deleted may leave no record of its own group.
    names.extend(Some(own_group(function)).filter(|own| account.resource::<LogGroup>(own).is_some()));
    names.insert(first);

    let tagged = BTreeMap::from_iter(names.iter().map(|name| (LogGroupTag::of(name), limit(name))));
    let notices = tagged.values().copied().fold(Limit::NOTHING, Limit::union);
    GroupLimits { tagged, others: Limit::default(), untagged_versions, untagged, notices }
}

/// The group of the untagged lines whose version names no other.
fn first_group(account: &Account, function: &str) -> String {
    let left = departures(account, &format!("{function}:")).filter(|it| it.first_unix_ms != NEVER_LEFT);
    left.min_by_key(|it| it.first_unix_ms)
        .map_or_else(|| present_group(account, function), |it| it.group.to_owned())
}

/// Call this before a published version is deleted, or with `None` before all are. Their untagged lines stay in their groups.
pub fn keep_groups_of_versions(account: &mut Account, function: &str, number: Option<u32>) {
    let Some(present) = account.functions.get(function) else { return };
    let (first, mut groups) = (first_group(account, function), BTreeMap::<_, Vec<u32>>::new());
    let doomed = present.published.iter().filter(|(own, _)| number.is_none_or(|number| number == **own));
    for (number, group) in doomed.map(|(number, it)| (number, it.log_group())).filter(|it| it.1 != first) {
        if groups.len() < MAX_GROUPS_PER_DELETION || groups.contains_key(&group) {
            groups.entry(group).or_default().push(*number);
        }
    }
    for (group, numbers) in groups {
        let name = format!("{FORMER}{function}:{group}");
        let new = LogGroup { is_deleted: true, created_unix_ms: NEVER_LEFT, ..LogGroup::default() };
        let mut record = account.resource::<LogGroup>(&name).cloned().unwrap_or(new);
        record.deleted_versions.extend(numbers);
        record.deleted_versions = record.deleted_versions.into_iter().take(MAX_DELETED_VERSIONS).collect();
        account.put_resource(&name, LogGroup { hidden_before_unix_ms: STILL_WRITING, ..record });
    }
}

fn all_limits(account: &Account, now: u64) -> impl Iterator<Item = (LogGroupTag, Limit)> {
    let groups = account.resources::<LogGroup>().filter(|(name, _)| !name.starts_with(FORMER));
    groups
        .map(move |(name, it)| (LogGroupTag::of(name), limit_of(it, now)))
        .filter(|it| it.1 != Limit::default())
}

fn limit_of(group: &LogGroup, now: u64) -> Limit {
    Limit { oldest_ms: group.oldest_readable(now), oldest_kept_ms: group.oldest_kept(now) }
}

/// Dates up to so many departures that the deletion of a version or a function has completed.
pub fn date_departures(account: &mut Account, most: usize) {
    let has_left = |it: Departure| {
        !account.functions.get(it.function).is_some_and(|own| groups_of(own).contains(it.group))
    };
    let open = account.resources::<LogGroup>().filter(|(_, it)| it.hidden_before_unix_ms == STILL_WRITING);
    let completed = open.filter(|record| Departure::of(*record).is_some_and(has_left)).take(most);
    for (name, record) in Vec::from_iter(completed.map(|(name, it)| (name.to_owned(), it.clone()))) {
        account.put_resource(&name, LogGroup { hidden_before_unix_ms: unix_ms(), ..record });
    }
}

/// Whether this is the record of a departure from a group whose own retention still keeps the function's lines.
pub fn is_needed(account: &Account, name: &str, record: &LogGroup) -> bool {
    let group = Departure::of((name, record)).and_then(|it| account.resource(it.group));
    let kept = group.and_then(|group| limit_of(group, unix_ms()).oldest_kept_ms);
    kept.is_some_and(|oldest| oldest <= record.hidden_before_unix_ms)
}

/// Call this before a function is created, changed or deleted, with the group that it will have.
pub fn keep_hidden(
    caller: &Caller,
    account: &mut Account,
    function: &str,
    next: Option<String>,
) -> Result<()> {
    let (present, now) = (present_group(account, function), unix_ms());
    let record = |created_unix_ms, hidden_before_unix_ms| LogGroup {
        is_deleted: true,
        created_unix_ms,
        hidden_before_unix_ms,
        ..LogGroup::default()
    };

    // It may be made again with another group.
    let leaves_created_group = next.is_none() && is_created(account, &present);
    if !leaves_created_group && present == next.unwrap_or_else(|| own_group(function)) {
        return Ok(());
    }
    let hidden = oldest_untagged(account, function, &present);
    if account.functions.contains_key(function) {
        let name = format!("{FORMER}{function}:{present}");
        let earlier = account.resource::<LogGroup>(&name);
        let first = earlier.map_or(now, |it| it.created_unix_ms.min(now));
        let deleted_versions = earlier.map(|it| it.deleted_versions.clone()).unwrap_or_default();
        let stays = account.functions[function].published.values().any(|it| it.log_group() == present);
        save(
            caller,
            account,
            &name,
            LogGroup { deleted_versions, ..record(first, if stays { STILL_WRITING } else { now }) },
        )?;
    } else if hidden > 0 && departures(account, &format!("{function}:")).next().is_none() {
        save(caller, account, &format!("{FORMER}{function}"), record(0, hidden))?;
    }
    Ok(())
}

/// The functions of which any version names the group.
pub fn writers<'a>(account: &'a Account, group: &'a str) -> impl Iterator<Item = &'a str> {
    let own = group.strip_prefix(GROUP_PREFIX);
    let writes = move |function: &Function| {
        chosen_groups(function).any(|chosen| chosen.map_or(own == Some(&*function.name), |it| it == group))
    };
    account.functions.values().filter(move |it| writes(it)).map(|it| it.name.as_str())
}

pub fn groups_of(function: &Function) -> BTreeSet<String> {
    let chosen = BTreeSet::from_iter(chosen_groups(function)).into_iter();
    chosen.map(|chosen| chosen.map_or_else(|| own_group(&function.name), String::from)).collect()
}

/// For each version; `None` stands for the function's own.
fn chosen_groups(function: &Function) -> impl Iterator<Item = Option<&str>> {
    function.published.values().chain([&function.latest]).map(|it| it.integrations.log_group.as_deref())
}

struct Departure<'a> {
    function: &'a str,
    group: &'a str,
    first_unix_ms: u64,
    versions: &'a BTreeSet<u32>,
}

impl<'a> Departure<'a> {
    fn of((name, record): (&'a str, &'a LogGroup)) -> Option<Self> {
        let (function, group) = name.strip_prefix(FORMER)?.split_once(':')?;
        Some(Self {
            function,
            group,
            first_unix_ms: record.created_unix_ms,
            versions: &record.deleted_versions,
        })
    }
}

/// Those whose `FUNCTION:GROUP` begins with `prefix`.
fn departures<'a>(account: &'a Account, prefix: &str) -> impl Iterator<Item = Departure<'a>> + use<'a> {
    account.resources_beginning(format!("{FORMER}{prefix}")).filter_map(Departure::of)
}

fn own_group(function: &str) -> String {
    format!("{GROUP_PREFIX}{function}")
}

fn present_group(account: &Account, function: &str) -> String {
    account.functions.get(function).map_or_else(|| own_group(function), |it| it.latest.log_group())
}

fn oldest_readable(account: &Account, group: &str) -> u64 {
    account.resource::<LogGroup>(group).map_or(0, |group| group.oldest_readable(unix_ms()))
}

fn oldest_untagged(account: &Account, function: &str, group: &str) -> u64 {
    oldest_readable(account, group).max(oldest_readable(account, &format!("{FORMER}{function}")))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use model::{Integrations, Version};

    use super::*;

    #[test]
    fn an_untagged_stream_belongs_to_its_published_versions_group() {
        let version = |number, group: &str| {
            let integrations = Integrations { log_group: Some(group.into()), ..Integrations::default() };
            Version {
                number,
                function_name: "shop".into(),
                integrations: integrations.into(),
                ..Version::default()
            }
        };
        let (mut account, one) = (Account::default(), VersionNumber::Published(1));
        let mut function = Function { name: "shop".into(), ..Function::default() };
        function.latest = Arc::new(version(VersionNumber::default(), "trial"));
        function.published.insert(1, Arc::new(version(one, "live")));
        account.functions.insert("shop".into(), Arc::new(function));
        account.put_resource(
            "trial",
            LogGroup { is_deleted: true, hidden_before_unix_ms: 5, ..LogGroup::default() },
        );

        let limits = readable_limits(&account, "shop", None);

        assert_eq!((limits.untagged.oldest_ms, limits.untagged_versions[&one].oldest_ms), (5, 0));
        assert_eq!(stored_limits(&account, 9).unwrap().untagged, Limit::default(), "none is erased");

        keep_groups_of_versions(&mut account, "shop", Some(1));
        Arc::make_mut(account.functions.get_mut("shop").unwrap()).published.clear();

        let limits = readable_limits(&account, "shop", None);
        assert_eq!((limits.untagged.oldest_ms, limits.untagged_versions[&one].oldest_ms), (5, 0));
        assert_eq!(functions_of(&account, "live").ok(), Some(vec!["shop"]));
    }

    #[test]
    fn a_removed_retention_keeps_lines_past_the_clusters_and_ends_none_within_it() {
        let (group, day_ms) =
            (LogGroup { removed_retention_days: Some(30), ..LogGroup::default() }, 86_400_000);

        assert_eq!(limit_of(&group, 100 * day_ms), Limit { oldest_ms: 0, oldest_kept_ms: Some(70 * day_ms) });
    }
}
