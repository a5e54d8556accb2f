//! A version's settings: checking those that come in, and describing them.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::prelude::*;
use model::{Account, Code, Function, Language, Layers, Runtime, Secret, Version, VersionState, limits};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::logging::LoggingConfig;
use super::named::Named;
use super::upload::Zip;
use super::{container, integrations, layers, logging, state};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::{in_range, no_longer_than};
use crate::{runtimes, timestamp};

pub const ARCHITECTURE: &str = if cfg!(target_arch = "aarch64") { "arm64" } else { "x86_64" };

/// As on Lambda, except that a function may have AWS keys of its own, since no role gives it any.
const RESERVED_VARIABLES: [&str; 12] = [
    "AWS_DEFAULT_REGION",
    "AWS_EXECUTION_ENV",
    "AWS_LAMBDA_FUNCTION_MEMORY_SIZE",
    "AWS_LAMBDA_FUNCTION_NAME",
    "AWS_LAMBDA_FUNCTION_VERSION",
    "AWS_LAMBDA_INITIALIZATION_TYPE",
    "AWS_LAMBDA_LOG_GROUP_NAME",
    "AWS_LAMBDA_LOG_STREAM_NAME",
    "AWS_LAMBDA_RUNTIME_API",
    "AWS_REGION",
    "LAMBDA_RUNTIME_DIR",
    "LAMBDA_TASK_ROOT",
];

/// What CreateFunction and UpdateFunctionConfiguration share. What is left out stays as it is.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Settings {
    pub runtime: Option<String>,
    pub role: Option<String>,
    handler: Option<String>,
    description: Option<String>,
    timeout: Option<i64>,
    memory_size: Option<i64>,
    ephemeral_storage: Option<EphemeralStorage>,
    environment: Option<Environment>,
    layers: Option<Vec<String>>,
    snap_start: Option<SnapStart>,
    logging_config: Option<LoggingConfig>,
    image_config: Option<model::ContainerCommand>,
    #[serde(skip)]
    attached: Option<Layers>,
    #[serde(skip)]
    chosen_runtime: Option<(Runtime, VersionState)>,
    #[serde(flatten)]
    integrations: integrations::Wanted,
    #[serde(flatten)]
    unsupported: Unsupported,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct EphemeralStorage {
    size: i64,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Environment {
    variables: Option<BTreeMap<String, Secret>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SnapStart {
    apply_on: Option<String>,
}

impl Settings {
    /// Does the slow part, so that [`Self::apply`] can be repeated. Returns the merged layers, if they
    /// must be stored for the settings to work.
    pub async fn prepare(&mut self, caller: &Caller) -> Result<Option<Zip>> {
        if let Some(name) = &self.runtime {
            self.chosen_runtime = Some(runtimes::choose(&caller.control, name).await?);
        }
        let (attached, merged) = layers::attach(caller, self.layers.as_deref().unwrap_or_default()).await?;
        self.attached = attached;
        Ok(merged)
    }

    /// Applies them to `$LATEST`. `account` is as it was before the call.
    pub fn apply(&self, named: &Named, account: &Account, function: &mut Function) -> Result<()> {
        let version = super::functions::revise(function);
        let old_role = version.role.clone();
        self.apply_to_version(version)?;
        if version.role != old_role {
            iam::check_exists(account, &version.role)?;
        }
        if let Some(role) = &self.role {
            iam::check_trusts(
                account,
                iam::Assumed { role_arn: role, source_arn: &named.unqualified_arn() },
                iam::LAMBDA,
            )?;
        }
        Arc::make_mut(&mut version.integrations).has_created_role = iam::is_created(account, &version.role);
        if let Some(target) = self.integrations.dead_letter_target(named, account, &version.role)? {
            Arc::make_mut(&mut version.integrations).dead_letter_target = target;
        }
        Ok(())
    }

    fn apply_to_version(&self, version: &mut Version) -> Result<()> {
        self.unsupported.refuse()?;
        self.integrations.apply(Arc::make_mut(&mut version.integrations))?;
        let has_handler = self.handler.as_ref().is_some_and(|handler| !handler.is_empty());
        if version.container.is_some() && (self.runtime.is_some() || has_handler || self.attached.is_some()) {
            return Err(Error::invalid(
                "Please don't provide Handler or Runtime or Layer when the intended function PackageType is Image.",
            ));
        }
        container::forget_failed_update(version);
        if let Some(overrides) = &self.image_config {
            container::set_overrides(version, overrides)?;
        }
        if let Some((runtime, state)) = &self.chosen_runtime {
            version.runtime = *runtime;
            version.state = state.clone();
        }
        if let Some(role) = &self.role {
            version.role = role_arn(role)?.into();
        }
        if let Some(handler) = &self.handler {
            if handler.contains(|letter: char| letter.is_whitespace() || letter.is_control()) {
                return Err(Error::malformed("handler", r"satisfy regular expression pattern: [^\s]+"));
            }
            version.handler = no_longer_than("handler", handler, 128)?.into();
        }
        if let Some(description) = &self.description {
            version.description = no_longer_than("description", description, 256)?.into();
        }
        if let Some(seconds) = self.timeout {
            version.timeout_s =
                in_range("timeout", seconds, 1..=limits::MAX_TIMEOUT.as_secs() as i64)? as u32;
        }
        if let Some(megabytes) = self.memory_size {
            version.memory_mb = in_range("memorySize", megabytes, 128..=10_240)? as u32;
        }
        if let Some(storage) = &self.ephemeral_storage {
            version.tmp_mb = in_range("ephemeralStorage.size", storage.size, 512..=10_240)? as u32;
        }
        if let Some(environment) = &self.environment {
            version.environment = environment.variables.clone().unwrap_or_default().into();
            check_variables(&version.environment)?;
        }
        if self.layers.is_some() {
            version.layers = self.attached.clone().map(Into::into);
        }
        if let Some(logging) = &self.logging_config {
            logging.apply(version)?;
        }
        if let Some(snap_start) = &self.snap_start {
            version.snap_start_on_publish = match snap_start.apply_on.as_deref() {
                Some("PublishedVersions") => true,
                Some("None") | None => false,
                Some(_) => {
                    let rule = "satisfy enum value set: [PublishedVersions, None]";
                    return Err(Error::malformed("snapStart.applyOn", rule));
                }
            };
        }
        if version.snap_start_on_publish && !version.runtime.supports_snap_start() {
            let runtime = version.container.as_ref().map_or(version.runtime.name(), |_| "PackageType Image");
            return Err(Error::invalid(format!(
                "{runtime} is not supported for SnapStart enabled functions."
            )));
        }
        if version.handler.is_empty() && version.runtime.language() != Language::Provided {
            return Err(Error::invalid(format!("The runtime {} needs a Handler", version.runtime.name())));
        }
        Ok(())
    }
}

/// The fields of Lambda's features that we lack. Tools send them switched off, which is fine, but a
/// function that asked for a file system or a KMS key must not silently go without.
#[derive(Deserialize)]
pub struct Unsupported(Map<String, Value>);

impl Unsupported {
    pub fn refuse(&self) -> Result<()> {
        fn is_off(value: &Value, defaults: &[&str]) -> bool {
            match value {
                Value::Null | Value::Bool(false) => true,
                Value::String(text) => defaults.contains(&text.as_str()),
                Value::Array(items) => items.iter().all(|item| is_off(item, defaults)),
                Value::Object(fields) => fields.values().all(|field| is_off(field, defaults)),
                Value::Bool(true) | Value::Number(_) => false,
            }
        }
        let defaults = ["", "Zip", "None", ARCHITECTURE];
        if let Some(architectures) = self.0.get("Architectures").and_then(Value::as_array) {
            in_range("architectures", architectures.len(), 0..=1)?;
            architectures
                .iter()
                .try_for_each(|name| check_architecture(name.as_str().unwrap_or_default()))?;
        }
        match self.0.iter().find(|(_, value)| !is_off(value, &defaults)) {
            Some((field, value)) => Err(Error::invalid(format!(
                "Lanternfish Functions does not support {field} {value}. See docs/compatibility.md."
            ))),
            None => Ok(()),
        }
    }
}

/// Whether Lambda has it, not whether we do.
pub fn check_architecture(name: &str) -> Result<()> {
    match name {
        "x86_64" | "arm64" => Ok(()),
        _ => Err(Error::malformed("architectures", "satisfy enum value set: [x86_64, arm64]")),
    }
}

/// The role need not exist.
fn role_arn(role: &str) -> Result<String> {
    match role.splitn(6, ':').collect::<Vec<_>>()[..] {
        ["arn", _, "iam", "", account, name]
            if account.len() == 12
                && account.bytes().all(|byte| byte.is_ascii_digit())
                && name.len() > "role/".len()
                && name.starts_with("role") =>
        {
            no_longer_than("role", role, 600)
        }
        _ => Err(Error::malformed("role", "look like arn:aws:iam::123456789012:role/NAME")),
    }
}

/// Errors name no value, because values are secrets.
fn check_variables(variables: &BTreeMap<String, Secret>) -> Result<()> {
    for (name, value) in variables {
        let starts_well = name.starts_with(|letter: char| letter.is_ascii_alphabetic());
        if !starts_well || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            return Err(Error::malformed(
                "environment.variables",
                "have keys that match [a-zA-Z][a-zA-Z0-9_]*",
            ));
        }
        if RESERVED_VARIABLES.contains(&name.as_str()) {
            return Err(Error::invalid(format!("The environment variable {name} is reserved")));
        }
        if value.0.contains('\0') {
            return Err(Error::invalid(format!("The environment variable {name} holds a NUL character")));
        }
    }
    let (bytes, most) = (json!(variables).to_string().len(), limits::ENVIRONMENT_BYTES);
    if bytes > most {
        return Err(Error::invalid(format!(
            "The environment variables take {bytes} bytes; the limit is {most}"
        )));
    }
    Ok(())
}

/// Lambda's FunctionConfiguration. A change is complete when it is acknowledged, unless an image is still being pulled.
pub fn describe(version: &Version, arn: String) -> Value {
    let mut described = json!({
        "FunctionName": version.function_name,
        "FunctionArn": arn,
        "Version": version.number.to_string(),
        "RevisionId": version.revision_id,
        "LastModified": timestamp(version.modified_unix_ms),
        "Description": version.description,
        "Runtime": version.runtime,
        "Role": version.role,
        "CodeSize": version.code.zip_bytes,
        "CodeSha256": code_sha256(version),
        "Timeout": version.timeout_s,
        "MemorySize": version.memory_mb,
        "EphemeralStorage": { "Size": version.tmp_mb },
        "LastUpdateStatus": "Successful",
        "PackageType": "Zip",
        "Architectures": [ARCHITECTURE],
        "LoggingConfig": logging::describe(version),
    });
    state::describe(version, &mut described);
    integrations::describe(&version.integrations, &arn, &mut described);
    version.container.iter().for_each(|container| container::describe(container, &mut described));
    if !version.handler.is_empty() {
        described["Handler"] = json!(version.handler);
    }
    if let Some(layers) = &version.layers {
        described["Layers"] =
            layers.parts.iter().map(|(arn, size)| json!({ "Arn": arn, "CodeSize": size })).collect();
    }
    if !version.environment.is_empty() {
        described["Environment"] = if crate::access::may_see_code_and_variables() {
            json!({ "Variables": version.environment })
        } else {
            json!({ "Error": { "ErrorCode": "AccessDeniedException", "Message": "This key may not read variables." } })
        };
    }
    described
}

/// As on Lambda, an image's is its digest in hexadecimal.
pub fn code_sha256(version: &Version) -> String {
    let image = version.container.as_ref().and_then(|container| container.source());
    image.map_or_else(|| sha256(version.code), |image| image.digest.to_string())
}

pub fn sha256(code: Code) -> String {
    BASE64_STANDARD.encode(code.hash.0)
}
