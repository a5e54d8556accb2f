//! Lists of secrets, and of a secret's versions.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use model::{Account, SecretVersion, StoredSecret};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::reads::{describe, describe_version, identify};
use crate::{Call, Request, Result, is_expired};

const MAX_LISTED: usize = 100;

pub fn secrets(account: &Account, call: &Call) -> Result {
    let describe = |secret: &StoredSecret| describe(secret, "SecretVersionsToStages");
    let (page, token) = page(account, call, page_size(&call.request), describe);
    let mut answer = json!({ "SecretList": page });
    if let Some(token) = token {
        answer["NextToken"] = json!(token);
    }
    Ok(answer)
}

/// The next secrets that pass the request's filters, and a token if there are more.
pub fn page(
    account: &Account,
    Call { request, now_unix_ms, .. }: &Call,
    most: usize,
    describe: impl Fn(&StoredSecret) -> Value,
) -> (Vec<Value>, Option<String>) {
    let is_shown = |it: &&StoredSecret| {
        it.deleted_unix_ms.is_none() || request.include_planned_deletion && !is_expired(it, *now_unix_ms)
    };
    let order = |one: &String, other: &String| match request.sort_order {
        SortOrder::Asc => one.cmp(other),
        SortOrder::Desc => other.cmp(one),
    };
    let shown = account.resources::<StoredSecret>().map(|(_, secret)| secret).filter(is_shown);
    let mut rest: Vec<_> = shown.map(|secret| (request.sort_by.key(secret), secret)).collect();
    rest.retain(|(key, _)| request.next_token.is_empty() || order(key, &request.next_token).is_gt());
    rest.sort_unstable_by(|one, other| order(&one.0, &other.0));
    let wanted = rest.into_iter().filter(|(_, secret)| passes(secret, &request.filters));
    let (page, last) = model::take_page(wanted, most, |(_, secret)| describe(secret));
    (page, last.map(|(key, _)| key))
}

pub fn versions(account: &Account, call: &Call) -> Result {
    let (secret, request) = (call.named(account)?, &call.request);
    let key = |it: &SecretVersion| format!("{:020}{}", it.created_unix_ms, it.id);
    let is_wanted = |it: &&SecretVersion| {
        (request.include_deprecated || !it.stages.is_empty()) && key(it) > request.next_token
    };
    let mut wanted: Vec<_> = secret.versions.iter().filter(is_wanted).collect();
    wanted.sort_by_cached_key(|it| key(it));
    let most = request.max_results.map_or(usize::MAX, |_| page_size(request));
    let (page, last) = model::take_page(wanted, most, |it| describe_version(it));
    let mut answer = identify(secret);
    answer["Versions"] = json!(page);
    if let Some(last) = last {
        answer["NextToken"] = json!(key(last));
    }
    Ok(answer)
}

fn page_size(request: &Request) -> usize {
    request.max_results.unwrap_or(MAX_LISTED).clamp(1, MAX_LISTED)
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SortBy {
    #[default]
    CreatedDate,
    LastChangedDate,
    Name,
}

impl SortBy {
    fn key(&self, secret: &StoredSecret) -> String {
        let time = match self {
            Self::CreatedDate => secret.created_unix_ms,
            Self::LastChangedDate => secret.changed_unix_ms,
            Self::Name => 0,
        };
        format!("{time:020}{}", secret.name)
    }
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SortOrder {
    #[default]
    Asc,
    Desc,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Filter {
    key: FilterKey,
    pub values: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum FilterKey {
    Name,
    Description,
    TagKey,
    TagValue,
    PrimaryRegion,
    OwningService,
    All,
}

/// As on AWS, a value is a prefix, and one that begins with `!` excludes. `description` and `all` ignore case, and `all` looks
/// for each word by itself.
fn passes(StoredSecret { name, description, tags, .. }: &StoredSecret, filters: &[Filter]) -> bool {
    let texts = [name, description].into_iter().chain(tags.keys()).chain(tags.values());
    let own_words = LazyCell::new(|| BTreeSet::from_iter(texts.flat_map(|text| words(text))));
    let has_word =
        |word: String| own_words.range::<String, _>(&word..).next().is_some_and(|it| it.starts_with(&word));
    let description = LazyCell::new(|| description.to_lowercase());
    filters.iter().all(|filter| {
        let has = |value: &str| match filter.key {
            FilterKey::Name => name.starts_with(value),
            FilterKey::Description => description.starts_with(&value.to_lowercase()),
            FilterKey::TagKey => tags.keys().any(|it| it.starts_with(value)),
            FilterKey::TagValue => tags.values().any(|it| it.starts_with(value)),
            // No secret is replicated, or managed by a service.
            FilterKey::PrimaryRegion | FilterKey::OwningService => false,
            FilterKey::All => words(value).all(has_word),
        };
        let (excluded, wanted): (Vec<_>, Vec<_>) = filter.values.iter().partition(|it| it.starts_with('!'));
        (wanted.is_empty() || wanted.iter().any(|it| has(it))) && !excluded.iter().any(|it| has(&it[1..]))
    })
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_lowercase)
}
