//! Storing and holding millions of published versions.
//!
//! A function's versions are stored in groups of neighbouring numbers, which compress far better than one alone. Each group has a
//! second, small record with the versions' *outlines*, which are all that front-ends and dispatchers read. In memory, neighbours
//! share what they have in common.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result};
use etcd_client::KeyValue;
use model::{Function, Role, Version, VersionNumber};

use crate::layout::{self, Key};
use crate::seal::Seal;

/// Part of the stored format.
const VERSIONS_PER_GROUP: u32 = 16;
/// A page is decoded on up to this many threads, in parts of at least so many records.
const MAX_THREADS: usize = 8;
const MIN_RECORDS_PER_THREAD: usize = 50;

/// Versions by their numbers, as a group's record has them.
pub type Group = BTreeMap<u32, Arc<Version>>;

/// The record of a group's outlines: each with the numbers of the neighbours that have it.
type Outlines = Vec<(Arc<Version>, Vec<u32>)>;

pub(crate) fn group_of(number: u32) -> u32 {
    number / VERSIONS_PER_GROUP
}

pub(crate) fn numbers_in(group: u32) -> RangeInclusive<u32> {
    group * VERSIONS_PER_GROUP..=group * VERSIONS_PER_GROUP + (VERSIONS_PER_GROUP - 1)
}

/// As many versions as one transaction can rewrite. etcd limits its records and its bytes, and a published version is
/// rewritten with its whole group.
#[derive(Default)]
pub struct Batch {
    versions: usize,
    group_bytes: BTreeMap<(String, u32), usize>,
}

impl Batch {
    const MAX_VERSIONS: usize = 32;
    const MAX_BYTES: usize = 6 << 20;

    /// Adds one of the function's versions. Once that fails, the rest must wait for another change.
    pub fn admits(&mut self, function: &Function, version: &Version) -> bool {
        self.versions += 1;
        if let VersionNumber::Published(number) = version.number
            && self.fits()
        {
            let (name, group) = (version.function_name.to_string(), group_of(number));
            self.group_bytes.entry((name, group)).or_insert_with(|| {
                let versions = Vec::from_iter(function.published.range(numbers_in(group)));
                // Its outlines are no larger.
                2 * serde_json::to_vec(&versions).expect("versions can be encoded").len()
            });
        }
        self.fits()
    }

    fn fits(&self) -> bool {
        self.versions <= Self::MAX_VERSIONS
            && (self.group_bytes.len() <= 1 || self.group_bytes.values().sum::<usize>() <= Self::MAX_BYTES)
    }
}

/// How much of each version a node holds.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Whole,
    /// Less what only the API tells.
    ForWorkers,
    /// What a caller needs before it has a lease. That is the same for most of a function's versions.
    Outline,
}

impl Detail {
    pub(crate) fn of(role: Role) -> Self {
        match role {
            Role::Placement => Self::ForWorkers,
            Role::Frontend | Role::Dispatcher => Self::Outline,
            _ => Self::Whole,
        }
    }

    /// A node reads either a group or its outlines.
    pub(crate) fn reads(self, key: Key) -> bool {
        match key {
            Key::Versions(..) => self != Self::Outline,
            Key::Outlines(..) => self == Self::Outline,
            _ => true,
        }
    }

    pub(crate) fn trim(self, version: Version) -> Version {
        match self {
            Self::Whole => version,
            Self::ForWorkers => {
                Version { description: Default::default(), revision_id: String::new(), ..version }
            }
            Self::Outline => Version {
                id: Default::default(),
                number: Default::default(),
                code: Default::default(),
                container: None,
                layers: None,
                modified_unix_ms: 0,
                compiled: Vec::new(),
                environment: Arc::default(),
                ..Self::ForWorkers.trim(version)
            },
        }
    }
}

pub(crate) fn outlines(group: &Group) -> Outlines {
    let mut outlines = Outlines::new();
    for (number, version) in group {
        let outline = Detail::Outline.trim(Version::clone(version));
        match outlines.last_mut().filter(|(last, _)| **last == outline) {
            Some((_, numbers)) => numbers.push(*number),
            None => outlines.push((outline.into(), vec![*number])),
        }
    }
    outlines
}

/// Decodes those of the records that have published versions, which is most of the work of loading a large catalog.
pub(crate) fn open_all(records: &[KeyValue], seal: &Seal, detail: Detail) -> Vec<Option<Result<Group>>> {
    let open_part = |part: &[KeyValue]| Vec::from_iter(part.iter().map(|record| open(record, seal, detail)));
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    let mut parts = records.chunks(records.len().div_ceil(threads).max(MIN_RECORDS_PER_THREAD));
    let first = parts.next().unwrap_or_default();
    std::thread::scope(|scope| {
        let others: Vec<_> = parts.map(|part| scope.spawn(move || open_part(part))).collect();
        let first = open_part(first);
        let others = others.into_iter().flat_map(|thread| thread.join().expect("decoding does not panic"));
        first.into_iter().chain(others).collect()
    })
}

/// `None` if the record has no published version that the node reads.
pub(crate) fn open(record: &KeyValue, seal: &Seal, detail: Detail) -> Option<Result<Group>> {
    let text = layout::key_of(record).ok()?;
    let key = Key::mirrored(text).filter(|key| key.published().is_some() && detail.reads(*key))?;
    let group = seal.open(text, record.value()).and_then(|json| decode(key, &json, detail));
    Some(group.with_context(|| format!("reading {text}")))
}

pub(crate) fn decode(key: Key, json: &[u8], detail: Detail) -> Result<Group> {
    let stored: BTreeMap<u32, Version> = match key {
        Key::Version(.., number) => [(number, layout::decode(json)?)].into(),
        Key::Outlines(..) => {
            let each =
                |(outline, numbers): (_, Vec<u32>)| numbers.into_iter().zip(std::iter::repeat(outline));
            return Ok(layout::decode::<Outlines>(json)?.into_iter().flat_map(each).collect());
        }
        _ => layout::decode(json)?,
    };
    let mut group = Group::new();
    for (number, mut version) in stored {
        // Copying leaves no spare capacity, which shrinking in place may.
        version.compiled = version.compiled.to_vec();
        add(&mut group, number, Arc::new(detail.trim(version)));
    }
    Ok(group)
}

/// Puts `group` in the place of the function's versions with these numbers.
pub(crate) fn replace(function: &mut Function, numbers: RangeInclusive<u32>, group: Group) {
    let old = Group::from_iter(function.published.extract_if(numbers, |_, _| true));
    for (number, version) in group {
        add(
            &mut function.published,
            number,
            old.get(&number).filter(|it| **it == version).cloned().unwrap_or(version),
        );
    }
}

fn add(versions: &mut Group, number: u32, mut version: Arc<Version>) {
    // Records are loaded in the order of their keys, in which 10 follows 1, so the neighbour may be on either side.
    let (before, after) = (versions.range(..number).next_back(), versions.range(number..).next());
    for (_, neighbour) in before.into_iter().chain(after) {
        share(&mut version, neighbour);
        if let Some(version) = Arc::get_mut(&mut version) {
            share(&mut version.environment, &neighbour.environment);
            share(&mut version.integrations, &neighbour.integrations);
            share(&mut version.layers, &neighbour.layers);
            share(&mut version.container, &neighbour.container);
            share(&mut version.role, &neighbour.role);
            share(&mut version.handler, &neighbour.handler);
            share(&mut version.function_name, &neighbour.function_name);
        }
    }
    versions.insert(number, version);
}

fn share<T: Clone + PartialEq>(ours: &mut T, theirs: &T) {
    if ours == theirs {
        ours.clone_from(theirs);
    }
}

#[cfg(test)]
mod tests {
    use model::{Secret, TenantId, VersionId, VersionNumber};

    use super::*;

    fn load(role: Role) -> Vec<Arc<Version>> {
        let (mut function, mut whole) = (Function::default(), Group::new());
        for number in 1..=100 {
            let version = Version {
                id: VersionId(number.into()),
                number: VersionNumber::Published(number),
                timeout_s: if number == 77 { 9 } else { 3 },
                environment: Arc::new([("KEY".into(), Secret((number > 50).to_string()))].into()),
                description: number.to_string().into(),
                ..Version::default()
            };
            whole.insert(number, Arc::new(version));
        }
        for group in 0..=group_of(100) {
            let versions = Group::from_iter(whole.extract_if(numbers_in(group), |_, _| true));
            let (key, json) = match Detail::of(role) {
                Detail::Outline => {
                    (Key::Outlines(TenantId(1), "f", group), serde_json::to_vec(&outlines(&versions)))
                }
                _ => (Key::Versions(TenantId(1), "f", group), serde_json::to_vec(&versions)),
            };
            replace(&mut function, numbers_in(group), decode(key, &json.unwrap(), Detail::of(role)).unwrap());
        }
        function.published.into_values().collect()
    }

    fn distinct<T>(pointers: impl Iterator<Item = *const T>) -> usize {
        std::collections::HashSet::<_>::from_iter(pointers).len()
    }

    #[test]
    fn versions_share_what_is_equal_and_keep_what_differs() {
        let (control, frontend) = (load(Role::Control), load(Role::Frontend));

        assert!(distinct(control.iter().map(|it| Arc::as_ptr(&it.environment))) <= 8);
        assert!(distinct(frontend.iter().map(Arc::as_ptr)) <= 3);
        for (number, (whole, outline)) in (1..).zip(control.iter().zip(&frontend)) {
            assert_eq!(whole.environment["KEY"].0, (number > 50).to_string());
            assert_eq!((whole.description.parse(), whole.timeout_s), (Ok(number), outline.timeout_s));
            assert!(outline.environment.is_empty());
        }
    }
}
