//! Layers, and attaching them to functions.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use model::{Account, Layer, LayerVersion, Layers, ProtocolVersion, limits};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use super::configuration::{check_architecture, sha256};
use super::upload::{self, Place, Zip};
use super::{Created, Reply, created};
use crate::caller::Caller;
use crate::error::{Error, Result, within_quota};
use crate::request::{Paging, Path, Query, in_range, no_longer_than, plain_name};
use crate::{Routes, timestamp};

const MAX_LAYERS: usize = 500;
/// A layer with all its versions is one value in etcd.
const MAX_VERSIONS: usize = 100;
const MAX_ATTACHED: usize = 5;
/// The record, under a name that no layer can have, of the highest number that a forgotten layer had reached. A layer that is
/// not on record goes on from there, so that a version's ARN never comes to mean other code.
const FORGOTTEN: &str = "*";
/// Older control nodes would not look there.
const FORGETS_FROM: ProtocolVersion = ProtocolVersion(12);

pub fn routes() -> Routes {
    Routes::new()
        .route("/2018-10-31/layers", get(list_or_find))
        .route("/2018-10-31/layers/{layer}/versions", get(list_versions).post(publish))
        .route("/2018-10-31/layers/{layer}/versions/{number}", get(read).delete(delete))
}

/// Merges the versions with these ARNs. If that makes a new zip, it is the caller's to store.
pub async fn attach(caller: &Caller, arns: &[String]) -> Result<(Option<Layers>, Option<Zip>)> {
    if arns.is_empty() {
        return Ok((None, None));
    }
    if arns.len() > MAX_ATTACHED {
        return Err(Error::invalid(format!("Cannot reference more than {MAX_ATTACHED} layers.")));
    }
    let account = caller.account().await?;
    let mut codes = Vec::new();
    let mut names = BTreeSet::new();
    for arn in arns {
        let (name, number) = parse_version_arn(caller, arn)?;
        if !names.insert(name) {
            return Err(Error::invalid(format!("A function can't use two versions of the layer {name}.")));
        }
        // Whoever attaches a layer can read it.
        crate::access::require(|scope| {
            let own = account.versions().filter(|version| scope.functions.covers(&version.function_name));
            let mut attached = own.flat_map(|version| &version.layers).flat_map(|layers| &layers.parts);
            scope.functions.covers_all() || attached.any(|(it, _)| it == arn)
        })?;
        let missing = |_| Error::invalid(format!("Layer version {arn} does not exist."));
        codes.push(find(&account, name, number).map_err(missing)?.code);
    }
    if codes.iter().map(|code| code.zip_bytes).sum::<u64>() > limits::ZIP_BYTES {
        return Err(Error::invalid(format!(
            "A function's layers may have {} bytes in all, zipped",
            limits::ZIP_BYTES
        )));
    }
    let zip = if codes.len() > 1 { Some(Zip::merge(caller, &codes).await?) } else { None };
    let merged = zip.as_ref().map_or(codes[0], |zip| zip.code);
    let parts = arns.iter().cloned().zip(codes.iter().map(|code| code.zip_bytes)).collect();
    Ok((Some(Layers { parts, merged }), zip))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Publish {
    description: Option<String>,
    license_info: Option<String>,
    compatible_runtimes: Option<Vec<String>>,
    compatible_architectures: Option<Vec<String>>,
}

async fn publish(caller: Caller, Path(layer): Path<String>, body: axum::body::Body) -> Created {
    let name = parse_name(&caller, &layer)?;
    let (request, zip) = upload::receive::<Publish>(&caller, body, Place::InContent).await?;
    let zip = Zip::required(zip)?;
    let labels = |field, labels: Option<Vec<String>>, most| {
        let labels = labels.unwrap_or_default();
        in_range(field, labels.len(), 0..=most)?;
        labels.iter().map(|label| no_longer_than(field, label, 20)).collect::<Result<_>>()
    };
    let version = LayerVersion {
        code: zip.code,
        description: no_longer_than("description", &request.description.unwrap_or_default(), 256)?,
        license: no_longer_than("licenseInfo", &request.license_info.unwrap_or_default(), 512)?,
        runtimes: labels("compatibleRuntimes", request.compatible_runtimes, 15)?,
        architectures: labels("compatibleArchitectures", request.compatible_architectures, 2)?,
        created_unix_ms: unix_ms(),
    };
    let edit = |account: &mut Account| {
        let last_published = account.layers.get(FORGOTTEN).map_or(0, |it| it.last_published);
        let new = || Arc::new(Layer { last_published, ..Layer::default() });
        let layer = Arc::make_mut(account.layers.entry(name.to_owned()).or_insert_with(new));
        layer.last_published += 1;
        let number = layer.last_published;
        layer.versions.insert(number, version.clone());
        within_quota(layer.versions.len(), MAX_VERSIONS, "versions of a layer")?;
        if count(account) > MAX_LAYERS && wire::cluster_version() >= FORGETS_FROM {
            forget_a_deleted_layer(account);
        }
        within_quota(count(account), MAX_LAYERS, "layers")?;
        created(describe(&caller, name, number, &version))
    };
    upload::store_and_edit([zip], &caller, None, edit).await
}

/// With the deleted ones that are still on record.
fn count(account: &Account) -> usize {
    account.layers.len() - usize::from(account.layers.contains_key(FORGOTTEN))
}

/// Takes the one with the lowest number, so that new layers skip as few as possible.
fn forget_a_deleted_layer(account: &mut Account) {
    let deleted =
        account.layers.iter().filter(|(name, layer)| *name != FORGOTTEN && layer.versions.is_empty());
    if let Some((last, name)) = deleted.map(|(name, layer)| (layer.last_published, name.clone())).min() {
        account.layers.remove(&name);
        let forgotten = Arc::make_mut(account.layers.entry(FORGOTTEN.to_owned()).or_default());
        forgotten.last_published = last.max(forgotten.last_published);
    }
}

async fn read(caller: Caller, Path((layer, number)): Path<(String, u32)>) -> Reply {
    let name = parse_name(&caller, &layer)?;
    Ok(Json(describe(&caller, name, number, find(&*caller.account().await?, name, number)?)))
}

async fn delete(caller: Caller, Path((layer, number)): Path<(String, u32)>) -> Result<StatusCode> {
    let name = parse_name(&caller, &layer)?;
    let edit = |account: &mut Account| {
        account.layers.get_mut(name).map(|layer| Arc::make_mut(layer).versions.remove(&number));
        Ok(StatusCode::NO_CONTENT)
    };
    caller.edit(edit).await
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Filter {
    arn: Option<String>,
    compatible_runtime: Option<String>,
    compatible_architecture: Option<String>,
}

impl Filter {
    fn check(&self) -> Result<()> {
        self.compatible_architecture.as_deref().map_or(Ok(()), check_architecture)?;
        // Operators add runtimes, and a layer may be meant for one of Lambda's that we lack, so only the form is checked.
        let is_plausible =
            |name: &String| name == "provided" || name.contains(|it: char| it.is_ascii_digit());
        match self.compatible_runtime.as_ref().is_none_or(is_plausible) {
            true => Ok(()),
            false => Err(Error::malformed("compatibleRuntime", "be the name of a runtime")),
        }
    }

    fn passes(&self, version: &LayerVersion) -> bool {
        self.compatible_runtime.as_ref().is_none_or(|wanted| version.runtimes.contains(wanted))
            && self
                .compatible_architecture
                .as_ref()
                .is_none_or(|wanted| version.architectures.contains(wanted))
    }
}

/// ListLayers and GetLayerVersionByArn share a path.
async fn list_or_find(caller: Caller, Query(filter): Query<Filter>, Query(paging): Query<Paging>) -> Reply {
    filter.check()?;
    let account = caller.account().await?;
    if let Some(arn) = &filter.arn {
        let (name, number) = parse_version_arn(&caller, arn)?;
        return Ok(Json(describe(&caller, name, number, find(&account, name, number)?)));
    }
    let layers = account.layers.iter().filter_map(|(name, layer)| {
        let newest = layer.versions.iter().rfind(|(_, version)| filter.passes(version))?;
        Some((name.clone(), (name, newest)))
    });
    let describe = |(name, (number, version)): (&String, (&u32, _))| {
        let newest = summary(&caller, name, *number, version);
        json!({ "LayerName": name, "LayerArn": arn(&caller, name), "LatestMatchingVersion": newest })
    };
    paging.page("Layers", layers, describe).map(Json)
}

/// Newest first.
async fn list_versions(
    caller: Caller,
    Path(layer): Path<String>,
    Query(filter): Query<Filter>,
    Query(paging): Query<Paging>,
) -> Reply {
    let name = parse_name(&caller, &layer)?;
    filter.check()?;
    let layer = caller.account().await?.layers.get(name).cloned().unwrap_or_default();
    let versions = layer.versions.iter().rev().filter(|(_, version)| filter.passes(version));
    // Pages go by rising keys, so the keys count down.
    let versions =
        versions.map(|(number, version)| (format!("{:010}", u32::MAX - number), (*number, version)));
    paging
        .page("LayerVersions", versions, |(number, version)| summary(&caller, name, number, version))
        .map(Json)
}

fn find<'a>(account: &'a Account, name: &str, number: u32) -> Result<&'a LayerVersion> {
    let version = account.layers.get(name).and_then(|layer| layer.versions.get(&number));
    version.ok_or_else(|| Error::not_found(format!("Layer version not found: {name}:{number}")))
}

fn arn(caller: &Caller, name: &str) -> String {
    format!("arn:aws:lambda:{}:{}:layer:{name}", caller.region(), caller.id)
}

fn parse_name<'a>(caller: &Caller, text: &'a str) -> Result<&'a str> {
    let name = text.strip_prefix(&arn(caller, "")).unwrap_or(text);
    if name.starts_with("arn:") {
        return Err(Error::forbidden(format!("Layers can't be shared between accounts or regions: {text}")));
    }
    plain_name("layerName", name, 140).map(|()| name)
}

fn parse_version_arn<'a>(caller: &Caller, text: &'a str) -> Result<(&'a str, u32)> {
    let parts = text.rsplit_once(':').and_then(|(layer, number)| Some((layer, number.parse().ok()?)));
    let (layer, number) = parts
        .filter(|_| text.starts_with("arn:") && text.len() <= 256)
        .ok_or_else(|| Error::malformed("layers", "be the ARN of a layer's version"))?;
    Ok((parse_name(caller, layer)?, number))
}

fn summary(caller: &Caller, name: &str, number: u32, version: &LayerVersion) -> Value {
    let mut summary = json!({
        "LayerVersionArn": format!("{}:{number}", arn(caller, name)),
        "Version": number,
        "Description": version.description,
        "CreatedDate": timestamp(version.created_unix_ms),
    });
    for (field, value, is_empty) in [
        ("LicenseInfo", json!(version.license), version.license.is_empty()),
        ("CompatibleRuntimes", json!(version.runtimes), version.runtimes.is_empty()),
        ("CompatibleArchitectures", json!(version.architectures), version.architectures.is_empty()),
    ] {
        if !is_empty {
            summary[field] = value;
        }
    }
    summary
}

fn describe(caller: &Caller, name: &str, number: u32, version: &LayerVersion) -> Value {
    let mut described = summary(caller, name, number, version);
    described["LayerArn"] = arn(caller, name).into();
    described["Content"] = json!({
        "CodeSha256": sha256(version.code),
        "CodeSize": version.code.zip_bytes,
    });
    super::download::add_location(caller, version.code, &mut described["Content"]);
    described
}
