//! IAM's operations, and what those on roles and on policies share. Answers are trees, which control writes as XML.

use std::collections::BTreeMap;
use std::fmt::Display;

use http::StatusCode;
use model::{Account, ApiError, IamEntity};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::{policies, roles};

pub type Result<T = Value> = std::result::Result<T, ApiError>;

pub enum Operation {
    Read(fn(&Account, &Form) -> Result),
    Change(fn(&mut Account, &Form) -> Result),
}

pub fn operation(name: &str) -> Option<Operation> {
    roles::operation(name).or_else(|| policies::operation(name))
}

/// A call's parameters.
pub struct Form {
    pub fields: BTreeMap<String, String>,
    pub now_unix_ms: u64,
}

impl Form {
    pub(crate) fn get(&self, field: &str) -> Option<&str> {
        self.fields.get(field).map(String::as_str)
    }

    pub(crate) fn require(&self, field: &str) -> Result<&str> {
        self.get(field).ok_or_else(|| ApiError::malformed(field, "not be null"))
    }

    pub(crate) fn name(&self, field: &str, longest: usize) -> Result<&str> {
        let name = self.require(field)?;
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_+=,.@-".contains(&byte);
        if !(1..=longest).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(ApiError::malformed(field, format!("be 1 to {longest} letters, digits and _+=,.@-")));
        }
        Ok(name)
    }

    pub(crate) fn description(&self) -> Result<Option<String>> {
        match self.get("Description") {
            Some(text) if text.chars().count() > 1000 => {
                Err(ApiError::malformed("Description", "have up to 1000 characters"))
            }
            text => Ok(text.map(Into::into)),
        }
    }

    /// `id_prefix` is AWS's for the kind of entity.
    pub(crate) fn new_entity(&self, name: &str, id_prefix: &str) -> Result<IamEntity> {
        let path = self.get("Path").unwrap_or("/");
        if !(path.starts_with('/')
            && path.ends_with('/')
            && path.len() <= 512
            && path.bytes().all(|it| it.is_ascii_graphic()))
        {
            return Err(ApiError::malformed("Path", "begin and end with '/', and have up to 512 characters"));
        }
        let mut entity = IamEntity {
            id: format!("{id_prefix}{:X}", uuid::Uuid::new_v4().simple())[..21].into(),
            name: name.into(),
            path: path.into(),
            description: self.description()?.unwrap_or_default(),
            tags: BTreeMap::new(),
            created_unix_ms: self.now_unix_ms,
        };
        self.tag(&mut entity)?;
        Ok(entity)
    }

    pub(crate) fn tag(&self, entity: &mut IamEntity) -> Result<()> {
        let tag = |index| {
            let part = |part| self.get(&format!("Tags.member.{index}.{part}"));
            Some((part("Key")?.to_owned(), part("Value").unwrap_or_default().to_owned()))
        };
        model::add_tags(&mut entity.tags, (1..).map_while(tag))
    }

    pub(crate) fn untag(&self, entity: &mut IamEntity) -> Result<()> {
        for key in (1..).map_while(|index| self.get(&format!("TagKeys.member.{index}"))) {
            entity.tags.remove(key);
        }
        Ok(())
    }

    pub(crate) fn is_under_path(&self, entity: &IamEntity) -> bool {
        entity.path.starts_with(self.get("PathPrefix").unwrap_or("/"))
    }

    /// One page of `items`, which come in the order of their keys.
    pub(crate) fn page<K: AsRef<str>>(&self, field: &str, items: impl Iterator<Item = (K, Value)>) -> Result {
        self.page_of(field, items, |_, described| described.clone())
    }

    /// Describes only the items that are on the page.
    pub(crate) fn page_of<K: AsRef<str>, T>(
        &self,
        field: &str,
        items: impl Iterator<Item = (K, T)>,
        describe: impl Fn(&K, &T) -> Value,
    ) -> Result {
        let most =
            self.get("MaxItems").unwrap_or("100").parse().ok().filter(|most| (1..=1000).contains(most));
        let most = most.ok_or_else(|| ApiError::malformed("MaxItems", "be from 1 to 1000"))?;
        let rest = items.filter(|(key, _)| key.as_ref() > self.get("Marker").unwrap_or_default());
        let (page, last) = model::take_page(rest, most, |(key, item)| describe(key, item));
        let marker = last.as_ref().map(|(key, _)| key.as_ref());
        Ok(json!({ field: page, "IsTruncated": marker.is_some(), "Marker": marker }))
    }
}

/// `kind` is `Role` or `Policy`.
pub(crate) fn describe(entity: &IamEntity, kind: &str, arn: String) -> Value {
    json!({
        format!("{kind}Name"): entity.name,
        format!("{kind}Id"): entity.id,
        "Arn": arn,
        "Path": entity.path,
        "Description": Some(&entity.description).filter(|text| !text.is_empty()),
        "CreateDate": date(entity.created_unix_ms),
        "Tags": (!entity.tags.is_empty()).then(|| tags(entity).map(|(_, tag)| tag).collect::<Vec<_>>()),
    })
}

pub(crate) fn arn(account: &Account, kind: &str, entity: &IamEntity) -> String {
    format!("arn:aws:iam::{}:{kind}{}{}", account.tenant.id, entity.path, entity.name)
}

pub(crate) fn tags(entity: &IamEntity) -> impl Iterator<Item = (&String, Value)> {
    entity.tags.iter().map(|(key, value)| (key, json!({ "Key": key, "Value": value })))
}

/// IAM gives documents percent-encoded.
pub(crate) fn encoded(document: &str) -> String {
    utf8_percent_encode(document, NON_ALPHANUMERIC).to_string()
}

pub(crate) fn date(unix_ms: u64) -> String {
    jiff::Timestamp::from_second(unix_ms as i64 / 1000).unwrap_or_default().to_string()
}

pub(crate) fn no_such(what: impl Display) -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "NoSuchEntity", format!("{what} cannot be found."))
}

pub(crate) fn already_exists(what: impl Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "EntityAlreadyExists", format!("{what} already exists."))
}

pub(crate) fn delete_conflict(message: impl Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "DeleteConflict", message)
}

pub(crate) fn limit_exceeded(most: usize, what: &str) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "LimitExceeded", format!("The limit is {most} {what}."))
}

pub(crate) fn within_limit(count: usize, most: usize, what: &str) -> Result<()> {
    if count > most { Err(limit_exceeded(most, what)) } else { Ok(()) }
}
