//! The operations that change a secret.

use base64::prelude::{BASE64_STANDARD, Engine};
use http::StatusCode;
use model::{Account, ApiError, SecretVersion, StoredSecret};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::reads::identify;
use crate::{
    CURRENT, Call, PREVIOUS, Request, Result, check_not_deleted, invalid_request, limit_exceeded, records,
    seconds,
};

pub const MAX_SECRETS: usize = 10_000;
const MAX_VALUE_BYTES: usize = 65_536;
const MAX_STAGES: usize = 20;
/// Beyond this, versions that have no stage and are over a day old are dropped, as on AWS.
const VERSIONS_KEPT: usize = 100;
/// A write is refused beyond this. Deleting a secret removes all of its records in one transaction.
const MAX_VERSIONS: usize = 900;
const DROPPED_IDS_KEPT: usize = 1000;
const DAY_MS: u64 = 86_400_000;

pub fn operation(name: &str) -> Option<fn(&mut Account, &Call) -> Result> {
    Some(match name {
        "CreateSecret" => create,
        "UpdateSecret" => {
            |account, call| edit(account, call, |account, secret| update(account, secret, call))
        }
        "PutSecretValue" => |account, call| {
            let missing = || invalid_request("You must provide either SecretString or SecretBinary.");
            edit(account, call, |account, secret| add_version(account, secret, call)?.ok_or_else(missing))
        },
        "UpdateSecretVersionStage" => {
            |account, call| edit(account, call, |_, secret| restage(secret, &call.request))
        }
        "TagResource" => |account, call| edit(account, call, |_, secret| tag(secret, &call.request)),
        "UntagResource" => |account, call| {
            edit(account, call, |_, secret| {
                secret.tags.retain(|key, _| !call.request.tag_keys.contains(key));
                Ok(json!({}))
            })
        },
        "DeleteResourcePolicy" => |account, call| call.named(account).map(identify),
        "DeleteSecret" => delete,
        "RestoreSecret" => |account, call| {
            let secret = StoredSecret { deleted_unix_ms: None, ..call.named(account)?.clone() };
            Ok(save(account, secret, call, json!({})))
        },
        _ => return None,
    })
}

fn create(account: &mut Account, call: &Call) -> Result {
    let name = &call.request.secret_id;
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"/_+=.@-".contains(&byte);
    if !(1..=512).contains(&name.len()) || !name.bytes().all(is_allowed) {
        return Err(ApiError::malformed("name", "be 1 to 512 letters, digits and /_+=.@-"));
    }
    if let Ok(old) = call.named(account) {
        if old.deleted_unix_ms.is_some() {
            return Err(invalid_request(
                "You can't create this secret because a secret with this name is already scheduled for deletion.",
            ));
        }
        // The retry of a call whose answer was lost.
        if old.versions.iter().any(|version| Some(&version.id) == call.request.client_request_token.as_ref())
        {
            let mut answer = add_version(account, &mut old.clone(), call)?.unwrap_or(json!({}));
            (answer["ARN"], answer["Name"]) = (json!(old.arn), json!(old.name));
            return Ok(answer);
        }
        return Err(exists(format!("The operation failed because the secret {name} already exists.")));
    }
    if account.resources::<StoredSecret>().count() >= MAX_SECRETS {
        return Err(limit_exceeded(format!("An account may have {MAX_SECRETS} secrets.")));
    }
    let arn = call.arn(account, name, &Alphanumeric.sample_string(&mut rand::rng(), 6));
    let mut secret =
        StoredSecret { arn, name: name.clone(), created_unix_ms: call.now_unix_ms, ..Default::default() };
    tag(&mut secret, &call.request)?;
    let answer = update(account, &mut secret, call)?;
    Ok(save(account, secret, call, answer))
}

fn update(account: &Account, secret: &mut StoredSecret, call: &Call) -> Result {
    let request = &call.request;
    if !matches!(request.kms_key_id.as_str(), "" | "alias/aws/secretsmanager") {
        return Err(ApiError::unsupported("KmsKeyId: every secret is sealed with the cluster's own key"));
    }
    if !request.add_replica_regions.is_empty() {
        return Err(ApiError::unsupported("replicas of a secret"));
    }
    let is_retry = secret.versions.iter().any(|it| Some(&it.id) == request.client_request_token.as_ref())
        && (request.secret_string.is_some() || request.secret_binary.is_some());
    if let Some(description) = request.description.as_ref().filter(|_| !is_retry) {
        if description.chars().count() > 2048 {
            return Err(ApiError::malformed("description", "have up to 2048 characters"));
        }
        secret.description = description.clone();
    }
    Ok(add_version(account, secret, call)?.unwrap_or(json!({})))
}

/// `None` if the call has no value.
fn add_version(account: &Account, secret: &mut StoredSecret, call: &Call) -> Result<Option<Value>> {
    let Call { request, now_unix_ms, .. } = call;
    let (value, bytes) = match (&request.secret_string, &request.secret_binary) {
        (None, None) => return Ok(None),
        (Some(text), None) => (text, text.0.len()),
        (None, Some(binary)) => (
            binary,
            BASE64_STANDARD
                .decode(&binary.0)
                .map_err(|_| ApiError::invalid("SecretBinary is not base64."))?
                .len(),
        ),
        _ => return Err(ApiError::invalid("You can't specify both SecretString and SecretBinary.")),
    };
    if !(1..=MAX_VALUE_BYTES).contains(&bytes) {
        return Err(ApiError::malformed("secretString", format!("have 1 to {MAX_VALUE_BYTES} bytes")));
    }
    let id = request.client_request_token.clone().unwrap_or_else(|| uuid::Uuid::new_v4().to_string());
    if !(32..=64).contains(&id.len()) {
        return Err(ApiError::malformed("clientRequestToken", "have 32 to 64 characters"));
    }
    let is_binary = request.secret_binary.is_some();
    match secret.versions.iter().find(|version| version.id == id) {
        Some(old)
            if records::value_of(account, &secret.name, old) == Some(value) && old.is_binary == is_binary => {
        }
        Some(_) => {
            return Err(exists("You can't modify an existing version, you can only create a new version."));
        }
        None if secret.dropped_versions.contains(&id) => {
            return Err(exists(
                "That ClientRequestToken has made a version already, which has since been dropped.",
            ));
        }
        None => {
            let mut stages = request.version_stages.clone().unwrap_or_default();
            if stages.is_empty() || secret.versions.is_empty() {
                stages.push(CURRENT.into());
            }
            let (id, value) = (id.clone(), value.clone());
            let version =
                SecretVersion { id, value, is_binary, stages: [].into(), created_unix_ms: *now_unix_ms };
            secret.versions.push(version);
            stages.iter().try_for_each(|stage| move_stage(secret, stage, secret.versions.len() - 1))?;
            drop_old_versions(secret, *now_unix_ms);
            if secret.versions.len() > MAX_VERSIONS {
                return Err(limit_exceeded(format!(
                    "A secret may have {MAX_VERSIONS} versions, and each is kept for at least a day."
                )));
            }
        }
    }
    let stages = secret.versions.iter().find(|version| version.id == id).map(|version| &version.stages);
    Ok(Some(json!({ "VersionId": id, "VersionStages": stages })))
}

fn drop_old_versions(StoredSecret { versions, dropped_versions, .. }: &mut StoredSecret, now_unix_ms: u64) {
    let may_go = |it: &SecretVersion| it.stages.is_empty() && it.created_unix_ms + DAY_MS <= now_unix_ms;
    while versions.len() > VERSIONS_KEPT
        && let Some(oldest) = versions.iter().position(may_go)
    {
        dropped_versions.push(versions.remove(oldest).id);
    }
    dropped_versions.drain(..dropped_versions.len().saturating_sub(DROPPED_IDS_KEPT));
}

/// The version that loses `AWSCURRENT` gets `AWSPREVIOUS`.
fn move_stage(secret: &mut StoredSecret, stage: &str, to: usize) -> Result<()> {
    if !(1..=256).contains(&stage.len()) {
        return Err(ApiError::malformed("versionStage", "have 1 to 256 characters"));
    }
    let from = secret.versions.iter_mut().position(|version| version.stages.remove(stage));
    secret.versions[to].stages.insert(stage.into());
    if secret.versions.iter().map(|version| version.stages.len()).sum::<usize>() > MAX_STAGES {
        return Err(limit_exceeded(format!("A secret may have {MAX_STAGES} staging labels.")));
    }
    from.filter(|from| *from != to && stage == CURRENT)
        .map_or(Ok(()), |from| move_stage(secret, PREVIOUS, from))
}

fn restage(secret: &mut StoredSecret, request: &Request) -> Result {
    let stage =
        request.version_stage.as_deref().ok_or_else(|| ApiError::malformed("versionStage", "not be null"))?;
    let position = |id: &String| {
        let found = secret.versions.iter().position(|version| version.id == *id);
        found.ok_or_else(|| ApiError::not_found(format!("Secrets Manager can't find the version {id}.")))
    };
    let from = request.remove_from_version_id.as_ref().map(position).transpose()?;
    let to = request.move_to_version_id.as_ref().map(position).transpose()?;
    let holder = secret.versions.iter().position(|version| version.stages.contains(stage));
    if holder.is_some() && holder != from && holder != to {
        return Err(ApiError::invalid(format!(
            "RemoveFromVersionId must name the version that has {stage}."
        )));
    }
    match (from, to) {
        (_, Some(to)) => move_stage(secret, stage, to)?,
        (Some(from), None) if stage != CURRENT => _ = secret.versions[from].stages.remove(stage),
        _ => return Err(ApiError::invalid(format!("{stage} can only be moved to another version."))),
    }
    Ok(json!({}))
}

fn tag(secret: &mut StoredSecret, request: &Request) -> Result {
    model::add_tags(&mut secret.tags, request.tags.iter().map(|tag| (tag.key.clone(), tag.value.clone())))?;
    Ok(json!({}))
}

fn delete(account: &mut Account, call: &Call) -> Result {
    let (mut secret, now) = (call.named(account)?.clone(), call.now_unix_ms);
    match (call.request.force_delete_without_recovery, call.request.recovery_window_in_days) {
        (true, None) => {
            records::remove(account, &secret.name);
            Ok(json!({ "ARN": secret.arn, "Name": secret.name, "DeletionDate": seconds(now) }))
        }
        (false, days @ (None | Some(7..=30))) => {
            let (_, until) = *secret.deleted_unix_ms.get_or_insert((now, now + days.unwrap_or(30) * DAY_MS));
            Ok(save(account, secret, call, json!({ "DeletionDate": seconds(until) })))
        }
        _ => Err(ApiError::invalid(
            "Give either RecoveryWindowInDays, from 7 to 30, or ForceDeleteWithoutRecovery.",
        )),
    }
}

fn edit(
    account: &mut Account,
    call: &Call,
    edit: impl FnOnce(&Account, &mut StoredSecret) -> Result,
) -> Result {
    let mut secret = call.named(account)?.clone();
    check_not_deleted(&secret)?;
    let answer = edit(account, &mut secret)?;
    Ok(save(account, secret, call, answer))
}

fn save(account: &mut Account, mut secret: StoredSecret, call: &Call, mut answer: Value) -> Value {
    (answer["ARN"], answer["Name"]) = (json!(secret.arn), json!(secret.name));
    secret.changed_unix_ms = call.now_unix_ms;
    records::store(account, secret);
    answer
}

fn exists(message: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "ResourceExistsException", message)
}
