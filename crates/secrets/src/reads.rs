//! The operations that change nothing.

use model::{Account, ApiError, SecretVersion, StoredSecret};
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::{
    CURRENT, Call, MAX_BATCH, Request, Result, check_not_deleted, in_own_terms, listing, records, seconds,
};

pub fn operation(name: &str) -> Option<fn(&Account, &Call) -> Result> {
    Some(match name {
        "GetSecretValue" => |account, call| value(account, call, &call.request.secret_id),
        "BatchGetSecretValue" => values,
        "DescribeSecret" => |account, call| Ok(describe(call.named(account)?, "VersionIdsToStages")),
        "GetResourcePolicy" => |account, call| call.named(account).map(identify),
        "ListSecretVersionIds" => listing::versions,
        "ListSecrets" => listing::secrets,
        "GetRandomPassword" => |_, call| call.request.password.draw(),
        _ => return None,
    })
}

fn value(account: &Account, call: &Call, id: &str) -> Result {
    let (secret, request) = (call.secret(account, id, "GetSecretValue")?, &call.request);
    check_not_deleted(secret)?;
    let stage = request.version_stage.as_deref().or(request.version_id.is_none().then_some(CURRENT));
    let is_wanted = |version: &&SecretVersion| {
        request.version_id.iter().all(|id| *id == version.id)
            && stage.is_none_or(|it| version.stages.contains(it))
    };
    let missing = || ApiError::not_found("Secrets Manager can't find the specified secret value.");
    let version = secret.versions.iter().find(is_wanted).ok_or_else(missing)?;
    let mut answer = describe_version(version);
    (answer["ARN"], answer["Name"]) = (json!(secret.arn), json!(secret.name));
    answer[if version.is_binary { "SecretBinary" } else { "SecretString" }] =
        json!(records::value_of(account, &secret.name, version).ok_or_else(missing)?);
    Ok(answer)
}

fn values(account: &Account, call: &Call) -> Result {
    let Request { secret_id_list: ids, filters, max_results, .. } = &call.request;
    if ids.is_empty() == filters.is_empty() {
        return Err(ApiError::invalid("Give either SecretIdList or Filters, but not both."));
    }
    let needed = ["secretsmanager:BatchGetSecretValue"].into_iter();
    let mut needed = needed.chain((!filters.is_empty()).then_some("secretsmanager:ListSecrets"));
    if let Some(action) = needed.find(|action| !(call.may)(action, "*")) {
        return Err(ApiError::forbidden(format!("The function's role does not allow {action} on *.")));
    }
    let read = |id: &str| {
        let refusal =
            |error: ApiError| json!({ "SecretId": id, "ErrorCode": error.kind, "Message": error.message });
        value(account, call, id).map_err(in_own_terms).unwrap_or_else(refusal)
    };
    let (results, token) = match ids.is_empty() {
        true => {
            let most = max_results.unwrap_or(MAX_BATCH).clamp(1, MAX_BATCH);
            listing::page(account, call, most, |secret| read(&secret.arn))
        }
        false => (ids.iter().map(|id| read(id)).collect(), None),
    };
    let (errors, values): (Vec<_>, Vec<_>) =
        results.into_iter().partition(|it| it.get("ErrorCode").is_some());
    let mut answer = json!({ "SecretValues": values, "Errors": errors });
    if let Some(token) = token {
        answer["NextToken"] = json!(token);
    }
    Ok(answer)
}

pub fn identify(secret: &StoredSecret) -> Value {
    json!({ "ARN": secret.arn, "Name": secret.name })
}

pub fn describe(secret: &StoredSecret, stages_field: &str) -> Value {
    let staged = secret.versions.iter().filter(|version| !version.stages.is_empty());
    let mut described = json!({
        "ARN": secret.arn,
        "Name": secret.name,
        "CreatedDate": seconds(secret.created_unix_ms),
        "LastChangedDate": seconds(secret.changed_unix_ms),
        "RotationEnabled": false,
        "Tags": secret.tags.iter().map(|(key, value)| json!({ "Key": key, "Value": value })).collect::<Vec<_>>(),
        stages_field: staged.map(|version| (version.id.clone(), json!(version.stages))).collect::<Map<_, _>>(),
    });
    if !secret.description.is_empty() {
        described["Description"] = json!(secret.description);
    }
    if let Some((deleted, _)) = secret.deleted_unix_ms {
        described["DeletedDate"] = json!(seconds(deleted));
    }
    described
}

pub fn describe_version(version: &SecretVersion) -> Value {
    json!({ "VersionId": version.id, "VersionStages": version.stages, "CreatedDate": seconds(version.created_unix_ms) })
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Password {
    password_length: Option<usize>,
    pub exclude_characters: String,
    exclude_numbers: bool,
    exclude_punctuation: bool,
    exclude_uppercase: bool,
    exclude_lowercase: bool,
    include_space: bool,
    require_each_included_type: Option<bool>,
}

impl Password {
    fn draw(&self) -> Result {
        let kinds = [
            (!self.exclude_numbers, char::is_ascii_digit as fn(&char) -> bool),
            (!self.exclude_punctuation, char::is_ascii_punctuation),
            (!self.exclude_uppercase, char::is_ascii_uppercase),
            (!self.exclude_lowercase, char::is_ascii_lowercase),
            (self.include_space, |it| *it == ' '),
        ];
        let letters = |is_of_kind| {
            (' '..='~').filter(is_of_kind).filter(|it| !self.exclude_characters.contains(*it)).collect()
        };
        let kinds: Vec<Vec<char>> =
            kinds.into_iter().filter(|kind| kind.0).map(|kind| letters(kind.1)).collect();
        let (mut random, length, all) = (rand::rng(), self.password_length.unwrap_or(32), kinds.concat());
        let required = kinds.iter().filter(|_| self.require_each_included_type != Some(false));
        let mut password: Vec<char> = required.filter_map(|kind| kind.choose(&mut random)).copied().collect();
        if all.is_empty() || !(password.len().max(1)..=4096).contains(&length) {
            return Err(ApiError::invalid(
                "No password of that length can be made from the characters that are left.",
            ));
        }
        password.extend((password.len()..length).filter_map(|_| all.choose(&mut random)));
        password.shuffle(&mut random);
        Ok(json!({ "RandomPassword": String::from_iter(password) }))
    }
}
