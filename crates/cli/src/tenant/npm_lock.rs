//! Refuses an npm lock that would install other code than the project's files name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, SHA512, digest};
use serde::Deserialize;

use super::ignore_rules::IGNORE_FILE;
use crate::files;

/// The locked versions of each package.
type Versions = BTreeMap<String, BTreeSet<String>>;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Lock {
    /// By path.
    packages: BTreeMap<String, Locked>,
    /// By name, in a lock of npm 6.
    dependencies: BTreeMap<String, Locked>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Locked {
    version: String,
    resolved: serde_json::Value,
    integrity: String,
    dev: bool,
    link: bool,
}

/// `others` are the files of other package managers that lie beside it.
pub fn check(path: &Path, others: &[PathBuf]) -> Result<()> {
    let Lock { packages, dependencies } = files::read_json(path)?;
    let by_name = packages.iter().filter_map(|(path, it)| Some((path.rsplit_once("node_modules/")?.1, it)));
    let all = by_name.chain(dependencies.iter().map(|(name, it)| (name.as_str(), it)));
    let deployed: Vec<_> = all.filter(|(_, package)| !package.dev).collect();
    for (name, Locked { resolved, link, .. }) in &deployed {
        let target = resolved.as_str().filter(|_| *link).unwrap_or_default();
        ensure!(
            !Path::new(target).iter().any(|part| part == "node_modules"),
            "{} has {name} as a link to {target}, since npm wrote it from another tool's install. Write it again with \
             node_modules moved away, or pack the packages that are installed here, with the line `!node_modules` in {IGNORE_FILE}",
            path.display()
        );
    }
    deployed.iter().try_for_each(|(_, package)| check_tarball(package, path))?;
    for other in others {
        let theirs = versions_in(other)?;
        for (name, Locked { version, .. }) in deployed.iter().filter(|(_, it)| is_number(&it.version)) {
            ensure!(
                theirs.get(*name).is_none_or(|versions| versions.contains(version)),
                "{} has {name} {version}, and {} another version. Packages are installed with npm, so make the two \
                 agree, or delete the lock that you don't use",
                path.display(),
                other.display()
            );
        }
    }
    Ok(())
}

/// npm takes whatever has the lock's hash from its cache, without a look at the file.
fn check_tarball(package: &Locked, lock: &Path) -> Result<()> {
    let source = package.resolved.as_str().unwrap_or(&package.version);
    let Some(file) = source.strip_prefix("file:").filter(|_| !package.integrity.is_empty()) else {
        return Ok(());
    };
    let bytes = fs::read(lock.with_file_name(file)).with_context(|| format!("reading {file}"))?;
    let is_locked =
        |algorithm| package.integrity.contains(&BASE64_STANDARD.encode(digest(algorithm, &bytes)));
    ensure!(
        [&SHA512, &SHA256, &SHA1_FOR_LEGACY_USE_ONLY].into_iter().any(is_locked),
        "{file} has changed since {} was written; run `npm install ./{file}`",
        lock.display()
    );
    Ok(())
}

/// Empty for a file that is no lock.
fn versions_in(path: &Path) -> Result<Versions> {
    let mut versions = Versions::new();
    ensure!(
        !path.ends_with("bun.lockb"),
        "{} can't be compared with npm's lock; replace it with `bun install --save-text-lockfile`",
        path.display()
    );
    if !["yarn.lock", "pnpm-lock.yaml", "bun.lock"].iter().any(|name| path.ends_with(name)) {
        return Ok(versions);
    }
    let (text, mut heading) = (files::read(path)?, Vec::new());
    for line in text.lines() {
        let mut words = line.split([' ', '"', '\'', ':', '(', ',']).filter(|word| !word.is_empty());
        let found: Vec<_> = if !path.ends_with("yarn.lock") {
            // pnpm has `name@1.0.0:`, and before its version 8 `/name/1.0.0:`. Bun has `"name": ["name@1.0.0", …`.
            words
                .find_map(|word| {
                    let before_8 = word.strip_prefix('/').and_then(|it| it.rsplit_once('/'));
                    before_8.filter(|it| is_number(it.1)).or_else(|| split_name(word.trim_start_matches('/')))
                })
                .into_iter()
                .collect()
        } else if line.starts_with("  version") {
            let version = words.nth(1).unwrap_or_default();
            heading.iter().map(|name| (*name, version)).collect()
        } else {
            if !line.starts_with(' ') {
                heading = words.filter_map(split_name).map(|(name, _)| name).collect();
            }
            Vec::new()
        };
        for (name, version) in found.into_iter().filter(|(_, version)| is_number(version)) {
            versions.entry(name.into()).or_default().extend(version.split('_').next().map(String::from));
        }
    }
    Ok(versions)
}

/// Splits `name@rest`, where the name may begin with `@`.
fn split_name(word: &str) -> Option<(&str, &str)> {
    let (at, _) = word.match_indices('@').find(|(at, _)| *at > 0)?;
    Some((&word[..at], &word[at + 1..]))
}

fn is_number(version: &str) -> bool {
    version.starts_with(|it: char| it.is_ascii_digit())
}
