//! Which of a function's lines belong to which log group.
//!
//! Each stream carries the tag of the group that its version named. Streams of releases up to 0.3 have none, and belong to the
//! earliest group that the function is known to have had.

use std::collections::{BTreeMap, BTreeSet};

use function_logs::{GroupLimits, LogQuery};
use model::{Account, Function, LogGroup, LogGroupTag, ProtocolVersion};
use wire::unix_ms;

use super::groups::{GROUP_PREFIX, name_in, save};
use crate::caller::Caller;
use crate::error::{Error, Result};

/// From this cluster version on, every worker tags its streams and every control node reads the tags.
const TAGS_SINCE: ProtocolVersion = ProtocolVersion(11);
/// Begins the name of a deleted group that is only a record. No real group's name has a colon.
///
/// - `former:FUNCTION:GROUP` says when the function first and last left the group.
/// - `former:FUNCTION` hides untagged lines that were hidden when the function left some group.
const FORMER: &str = "former:";

/// The function whose lines a group has. Those of a deleted function can still be read as `/aws/lambda/NAME`.
pub fn function_of<'a>(account: &'a Account, identifier: &'a str) -> Result<&'a str> {
    let name = name_in(identifier);
    let (mut writers, own) = (Vec::from_iter(writers(account, name)), name.strip_prefix(GROUP_PREFIX));
    if writers.is_empty() {
        writers.extend(departures(account).filter(|it| it.group == name).map(|it| it.function));
    }
    match (own, &writers[..]) {
        (Some(own), _) if account.functions.contains_key(own) => Ok(own),
        (_, [only]) => Ok(only),
        (Some(own), []) => Ok(own),
        (None, []) => Err(Error::not_found("No function writes to that log group")),
        _ => {
            Err(Error::unsupported("reading a group that functions share. Read each one's /aws/lambda/NAME"))
        }
    }
}

/// Leaves out the lines that their groups' deletion or retention hides. With a `group`, also those that another group shows.
pub fn restrict(query: &mut LogQuery, account: &Account, group: Option<&str>) {
    let (function, now) = (query.function.as_str(), unix_ms());
    if wire::cluster_version() < TAGS_SINCE {
        let oldest = oldest_untagged(account, function, &present_group(account, function));
        query.from_ms = query.from_ms.max(Some(oldest).filter(|oldest| *oldest > 0));
        return;
    }
    let group = group.map(name_in);
    let is_own = group.is_some_and(|group| group == own_group(function));
    // A function's own group also shows those of its lines that can't be read by their group's name.
    let is_wanted = |name: &str| {
        group.is_none_or(|group| group == name)
            || is_own
                && !(account.functions.contains_key(function)
                    && function_of(account, name).is_ok_and(|it| it == function))
    };
    let limit = |name: &str| if is_wanted(name) { oldest_readable(account, name) } else { u64::MAX };

    let left = Vec::from_iter(departures(account).filter(|it| it.function == function));
    let mut names = account.functions.get(function).map(|it| groups_of(it)).unwrap_or_default();
    names.extend(left.iter().map(|it| it.group.to_owned()));
    let first = left.iter().min_by_key(|it| it.first_unix_ms);
    let first = first.map_or_else(|| present_group(account, function), |it| it.group.to_owned());
    let untagged = limit(&first).max(oldest_untagged(account, function, &first));
    names.insert(first);

    let (mut tagged, shows_others) = (BTreeMap::new(), group.is_none() || is_own);
    if shows_others {
        let all = account.resources::<LogGroup>().filter(|(name, _)| !name.starts_with(FORMER));
        tagged.extend(
            all.map(|(name, it)| (LogGroupTag::of(name), it.oldest_readable(now))).filter(|it| it.1 > 0),
        );
    }
    tagged.extend(names.iter().map(|name| (LogGroupTag::of(name), limit(name))));
    let notices = names.iter().map(|name| tagged[&LogGroupTag::of(name)]).min().unwrap_or(0);
    query.groups = GroupLimits { tagged, others: if shows_others { 0 } else { u64::MAX }, untagged, notices };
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
    if present == next.unwrap_or_else(|| own_group(function)) {
        return Ok(());
    }
    let hidden = oldest_untagged(account, function, &present);
    if account.functions.contains_key(function) && wire::cluster_version() >= TAGS_SINCE {
        let name = format!("{FORMER}{function}:{present}");
        let first = account.resource::<LogGroup>(&name).map_or(now, |it| it.created_unix_ms);
        save(caller, account, &name, record(first, now))?;
    } else if hidden > 0 {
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
}

fn departures(account: &Account) -> impl Iterator<Item = Departure<'_>> {
    account.resources::<LogGroup>().filter_map(|(name, record)| {
        let (function, group) = name.strip_prefix(FORMER)?.split_once(':')?;
        Some(Departure { function, group, first_unix_ms: record.created_unix_ms })
    })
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
