//! Secrets Manager's operations, on an account. Control serves them all to keys. A front-end serves a function's reads from
//! its own catalog, so that a sale's thousands of starts need no control plane. This crate does no I/O.

mod changes;
mod listing;
mod reads;
mod records;
#[cfg(test)]
mod tests;

use std::fmt::Display;

use http::StatusCode;
use model::{Account, ApiError, StoredSecret};
use serde::Deserialize;
use serde_json::Value;

pub use crate::records::remove;

type Result<T = Value> = std::result::Result<T, ApiError>;

const CURRENT: &str = StoredSecret::CURRENT_STAGE;
const PREVIOUS: &str = "AWSPREVIOUS";
/// The most values that one call gives.
const MAX_BATCH: usize = 20;

pub enum Operation {
    Read(fn(&Account, &Call) -> Result),
    Change(fn(&mut Account, &Call) -> Result),
}

pub fn operation(name: &str) -> Result<Operation> {
    let found =
        reads::operation(name).map(Operation::Read).or(changes::operation(name).map(Operation::Change));
    found.ok_or_else(|| ApiError::unsupported(format!("Secrets Manager's {name}")))
}

pub struct Call<'a> {
    pub request: Request,
    region: &'a str,
    now_unix_ms: u64,
    may: May<'a>,
}

/// Whether the caller may take an IAM action on an ARN.
type May<'a> = &'a (dyn Fn(&str, &str) -> bool + Sync);

/// The operations have most of their fields in common.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Request {
    #[serde(alias = "Name")]
    pub secret_id: String,
    secret_id_list: Vec<String>,
    description: Option<String>,
    secret_string: Option<model::Secret>,
    secret_binary: Option<model::Secret>,
    client_request_token: Option<String>,
    version_id: Option<String>,
    version_stage: Option<String>,
    version_stages: Option<Vec<String>>,
    move_to_version_id: Option<String>,
    remove_from_version_id: Option<String>,
    tags: Vec<Tag>,
    tag_keys: Vec<String>,
    recovery_window_in_days: Option<u64>,
    force_delete_without_recovery: bool,
    kms_key_id: String,
    add_replica_regions: Vec<Value>,
    filters: Vec<listing::Filter>,
    sort_by: listing::SortBy,
    sort_order: listing::SortOrder,
    include_planned_deletion: bool,
    include_deprecated: bool,
    max_results: Option<usize>,
    next_token: String,
    #[serde(flatten)]
    password: reads::Password,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tag {
    key: String,
    #[serde(default)]
    value: String,
}

impl Request {
    /// How often serving it asks what the caller may do. Filters count as one for each secret that they may have to read.
    pub fn decisions(&self) -> usize {
        1 + if self.filters.is_empty() { self.secret_id_list.len() } else { changes::MAX_SECRETS }
    }

    /// The bounds are those of Secrets Manager's model.
    fn check_bounds(&self) -> Result<()> {
        at_most("secretIdList", self.secret_id_list.len(), MAX_BATCH)?;
        for id in self.secret_id_list.iter().chain([&self.secret_id]) {
            at_most("secretId", id.len(), 2048)?;
        }
        at_most("versionStages", self.version_stages.as_ref().map_or(0, Vec::len), 20)?;
        at_most("excludeCharacters", self.password.exclude_characters.chars().count(), 4096)?;
        at_most("filters", self.filters.len(), 10)?;
        for filter in &self.filters {
            at_most("filters.values", filter.values.len(), 10)?;
            filter
                .values
                .iter()
                .try_for_each(|it| at_most("filters.values.member", it.chars().count(), 512))?;
        }
        Ok(())
    }
}

fn at_most(field: &str, length: usize, most: usize) -> Result<()> {
    if length > most {
        return Err(ApiError::malformed(field, format!("have length less than or equal to {most}")));
    }
    Ok(())
}

/// By its name, its ARN, or its ARN without the random end. It may be awaiting its deletion.
pub fn find<'a>(account: &'a Account, id: &str) -> Option<&'a StoredSecret> {
    let Some((_, rest)) = id.split_once(":secret:") else { return account.resource(id) };
    let whole = rest.rsplit_once('-').and_then(|(name, _)| account.resource::<StoredSecret>(name));
    let partial = || account.resource::<StoredSecret>(rest).filter(|secret| secret.arn.starts_with(id));
    whole.filter(|secret| secret.arn == id).or_else(partial)
}

/// For the platform's own use of a tenant's secret. The caller checks the role.
pub fn current_text<'a>(account: &'a Account, id: &str) -> Option<&'a str> {
    let version = find(account, id)?.current()?;
    (!version.is_binary).then_some(&version.value.0)
}

/// Whether its time for recovery is over. It then counts as gone, and control removes it.
pub fn is_expired(secret: &StoredSecret, now_unix_ms: u64) -> bool {
    secret.deleted_unix_ms.is_some_and(|(_, until)| until <= now_unix_ms)
}

/// Secrets Manager has its own names for bad input, and gives all of a client's errors the status 400.
pub fn in_own_terms(mut error: ApiError) -> ApiError {
    if matches!(error.status, StatusCode::NOT_FOUND | StatusCode::CONFLICT | StatusCode::FORBIDDEN) {
        error.status = StatusCode::BAD_REQUEST;
    }
    if matches!(error.kind, "InvalidParameterValueException" | "InvalidRequestContentException") {
        error.kind = "InvalidParameterException";
    }
    error
}

impl<'c> Call<'c> {
    pub fn new(request: Request, region: &'c str, now_unix_ms: u64, may: May<'c>) -> Result<Self> {
        request.check_bounds()?;
        Ok(Self { request, region, now_unix_ms, may })
    }

    /// A caller that may not see a secret does not learn whether it exists.
    fn secret<'a>(&self, account: &'a Account, id: &str, action: &str) -> Result<&'a StoredSecret> {
        if id.is_empty() {
            return Err(ApiError::malformed("secretId", "not be null"));
        }
        let secret = find(account, id).filter(|secret| !is_expired(secret, self.now_unix_ms));
        let arn = match secret {
            Some(secret) => secret.arn.clone(),
            None if id.starts_with("arn:") => id.to_owned(),
            None => self.arn(account, id, "??????"),
        };
        if !(self.may)(&format!("secretsmanager:{action}"), &arn) {
            return Err(ApiError::forbidden(format!(
                "The function's role, or the limited key that deployed it, is not authorized to perform \
                 secretsmanager:{action} on {id}. This is Lanternfish Functions; to call AWS, set \
                 AWS_ENDPOINT_URL_SECRETS_MANAGER."
            )));
        }
        secret.ok_or_else(|| ApiError::not_found("Secrets Manager can't find the specified secret."))
    }

    fn named<'a>(&self, account: &'a Account) -> Result<&'a StoredSecret> {
        self.secret(account, &self.request.secret_id, "DescribeSecret")
    }

    fn arn(&self, account: &Account, name: &str, end: &str) -> String {
        format!("arn:aws:secretsmanager:{}:{}:secret:{name}-{end}", self.region, account.tenant.id)
    }
}

fn check_not_deleted(secret: &StoredSecret) -> Result<()> {
    match secret.deleted_unix_ms {
        None => Ok(()),
        // Terraform looks for these words.
        Some(_) => Err(invalid_request(
            "You can't perform this operation on the secret because it was marked for deletion.",
        )),
    }
}

fn invalid_request(message: impl Display) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "InvalidRequestException", message)
}

fn limit_exceeded(message: String) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "LimitExceededException", message)
}

fn seconds(unix_ms: u64) -> f64 {
    unix_ms as f64 / 1000.0
}
