//! The little of Lambda's API that several commands share.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use http::Method;
use model::Version;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::project::{PROJECT_FILE, Project};
use crate::api::{Api, Refusal};
use crate::output::note;

pub const FUNCTIONS: &str = "/2015-03-31/functions";
/// Lambda's API demands a role. This one does not exist, so it may invoke and can't read secrets.
pub const ROLE: &str = "arn:aws:iam::000000000000:role/lanternfish";

/// `NAME` or `NAME:QUALIFIER`.
#[derive(Clone)]
pub struct Target {
    pub function: String,
    pub qualifier: Option<String>,
}

impl Target {
    /// In a project's folder, a command that names no function means that project's alias.
    pub fn or_project(given: Option<Self>) -> Result<Self> {
        if let Some(target) = given {
            return Ok(target);
        }
        anyhow::ensure!(
            Path::new(PROJECT_FILE).exists(),
            "name a function, or run this beside a {PROJECT_FILE}"
        );
        let project = Project::read(Path::new("."))?;
        Ok(Self { function: project.name, qualifier: Some(project.alias) })
    }

    pub fn alias(&self) -> Result<&str> {
        self.qualifier.as_deref().with_context(|| format!("name the alias too, as in {}:live", self.function))
    }
}

impl FromStr for Target {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = model::FunctionName::parse(text).filter(|named| named.tenant.is_none());
        let named = named.ok_or("expected NAME, NAME:ALIAS or NAME:VERSION")?;
        Ok(Self { function: named.name.into(), qualifier: named.qualifier.map(|it| it.to_string()) })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.function)?;
        self.qualifier.iter().try_for_each(|qualifier| write!(f, ":{qualifier}"))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct Configuration {
    pub function_name: String,
    pub version: String,
    #[serde(default = "no_runtime")]
    pub runtime: String,
    pub memory_size: u32,
    pub timeout: u32,
    pub code_size: u64,
    pub code_sha256: String,
    #[serde(default, skip_serializing)]
    pub role: String,
    pub last_modified: String,
    pub revision_id: String,
    #[serde(default, skip_serializing)]
    pub description: String,
    /// Never printed, since variables often hold secrets.
    #[serde(default, skip_serializing)]
    pub environment: Environment,
    pub state: String,
    #[serde(default, skip_serializing)]
    pub last_update_status: String,
    #[serde(default, skip_serializing)]
    pub last_update_status_reason: String,
    pub state_reason: Option<String>,
    #[serde(skip_serializing)]
    state_reason_code: Option<String>,
    pub snap_start: SnapStart,
    #[serde(skip_serializing)]
    pub logging_config: LoggingConfig,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct LoggingConfig {
    pub log_group: String,
}

fn no_runtime() -> String {
    "image".into()
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct SnapStart {
    apply_on: String,
    optimization_status: String,
}

impl Configuration {
    pub async fn of(api: &Api, function: &str, version: &str) -> Result<Self> {
        api.get(&format!("{FUNCTIONS}/{function}:{version}/configuration")).await
    }

    pub fn is_idempotent(&self) -> bool {
        self.description.contains(Version::IDEMPOTENT_MARK)
    }

    /// Whether we have yet to learn if the version can start.
    pub fn is_untried(&self) -> bool {
        self.state == "Pending" || self.state_reason_code.as_deref() == Some("Idle")
    }

    /// One word for how SnapStart stands. For `$LATEST` that is the setting, which applies to new versions.
    pub fn snap_start_summary(&self) -> &'static str {
        match self.state.as_str() {
            _ if self.snap_start.apply_on == "None" => "off",
            _ if self.version == "$LATEST" => "on-publish",
            "Pending" => "pending",
            "Failed" => "failed",
            _ if self.snap_start.optimization_status == "On" => "on",
            _ if self.is_untried() => "no-template",
            _ => "fallback",
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct UrlConfig {
    pub function_arn: String,
    pub function_url: String,
    #[serde(skip_serializing)]
    pub auth_type: String,
    #[serde(default, skip_serializing)]
    pub lacks_permission: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Environment {
    pub variables: BTreeMap<String, String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct Alias {
    pub name: String,
    pub function_version: String,
    #[serde(default, rename = "weights", alias = "RoutingConfig", deserialize_with = "weights")]
    pub additional_weights: BTreeMap<String, f64>,
    pub revision_id: String,
}

impl Alias {
    pub async fn find(api: &Api, function: &str, name: &str) -> Result<Option<Self>> {
        if_found(api.get(&format!("{FUNCTIONS}/{function}/aliases/{name}")).await)
    }

    /// Creates or moves an alias, unless it is no longer as it was in `old`. With a `share`, the version that it has keeps
    /// the rest. Says on standard error if that ends a canary, or if there can be none.
    pub async fn point(
        api: &Api,
        function: &str,
        name: &str,
        old: Option<Self>,
        version: &str,
        share: Option<f64>,
    ) -> Result<Self> {
        let aliases = format!("{FUNCTIONS}/{function}/aliases");
        let path = format!("{aliases}/{name}");
        let Some(old) = old else {
            if share.is_some() {
                note!("There is no canary: {name} is new, so version {version} gets all of its invokes.");
            }
            return api
                .call(Method::POST, &aliases, &json!({ "Name": name, "FunctionVersion": version }))
                .await;
        };
        let (main, weights) = match share.filter(|_| old.function_version != version) {
            Some(share) => (&*old.function_version, json!({ version: share })),
            None => (version, json!({})),
        };
        let routing = json!({ "AdditionalVersionWeights": weights });
        let moved =
            json!({ "FunctionVersion": main, "RoutingConfig": routing, "RevisionId": old.revision_id });
        let new: Self = api.call(Method::PUT, &path, &moved).await?;
        for canary in old.additional_weights.keys().filter(|it| !new.additional_weights.contains_key(*it)) {
            let share = if *canary == new.function_version { "all" } else { "none" };
            note!(
                "Ended the canary: version {canary} now gets {share} of the invokes. {name} ran {}.",
                old.route()
            );
        }
        Ok(new)
    }

    pub fn versions(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.function_version).chain(self.additional_weights.keys())
    }

    /// Such as "version 3, and version 4 for 10% of invokes".
    pub fn route(&self) -> String {
        let canary = |(version, share): (_, &f64)| {
            format!(", and version {version} for {}% of invokes", (share * 1e6).round() / 1e4)
        };
        let canaries: String = self.additional_weights.iter().map(canary).collect();
        format!("version {}{canaries}", self.function_version)
    }
}

fn weights<'de, D: serde::Deserializer<'de>>(routing: D) -> Result<BTreeMap<String, f64>, D::Error> {
    let mut routing = BTreeMap::<String, _>::deserialize(routing)?;
    Ok(routing.remove("AdditionalVersionWeights").unwrap_or_default())
}

/// The items in `field` of every page.
pub async fn all_pages<T: DeserializeOwned>(api: &Api, path: &str, field: &str) -> Result<Vec<T>> {
    let (mut items, mut query) = (Vec::new(), String::new());
    loop {
        let mut page: Value = api.get(&format!("{path}{query}")).await?;
        items.extend(serde_json::from_value::<Vec<T>>(page[field].take())?);
        let Some(marker) = page["NextMarker"].as_str() else { return Ok(items) };
        query = format!("?{}", serde_urlencoded::to_string([("Marker", marker)])?);
    }
}

pub fn if_found<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error) if Refusal::is(&error, "ResourceNotFoundException") => Ok(None),
        answer => answer.map(Some),
    }
}

/// As a fraction.
pub fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.trim_end_matches('%').parse().ok().filter(|number| (0.0..=100.0).contains(number));
    number.map(|number: f64| number / 100.0).ok_or("expected a number from 0 to 100")
}
