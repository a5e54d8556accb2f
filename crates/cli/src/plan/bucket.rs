//! Checks the cluster file's bucket, and makes the choices that it leaves open.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use model::{BucketSettings, KeyPair, Role, Topology};

use super::secrets::{bucket_key_in, seal_key_in};
use crate::files;
use crate::output::note;

/// Writes nothing, so that a refused cluster file leaves `dir` as it was.
pub fn check(bucket: &BucketSettings, dir: &Path) -> Result<()> {
    ensure!(bucket.prefix.is_empty(), "the prefix is derived from the cluster's seal key, and can't be set");
    for path in [&bucket.key_file, &bucket.shared_folder].into_iter().flatten() {
        ensure!(path.is_absolute(), "{} must be an absolute path", path.display());
    }
    if !bucket.is_s3() {
        let is_blank = bucket.name.is_empty() && bucket.region.is_empty() && bucket.key_file.is_none();
        ensure!(is_blank, "an S3 bucket needs endpoints, such as [\"https://s3.eu-west-1.amazonaws.com\"]");
        if let Some(folder) = &bucket.shared_folder {
            ensure!(folder.is_dir(), "{} is not a folder; mount it on this machine too", folder.display());
        }
        return Ok(());
    }
    ensure!(bucket.shared_folder.is_none(), "give endpoints or a shared_folder, not both");
    for endpoint in &bucket.endpoints {
        let is_plain = |url: reqwest::Url| {
            ["http", "https"].contains(&url.scheme())
                && url.as_str() == format!("{}/", url.origin().ascii_serialization())
                && endpoint.trim() == endpoint
        };
        ensure!(
            endpoint.parse().is_ok_and(is_plain),
            "an endpoint is a scheme, a host and perhaps a port, such as http://192.0.2.11:3900"
        );
    }
    for (field, value) in [("name", &bucket.name), ("region", &bucket.region)] {
        let is_plain = value.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        ensure!(
            is_plain && !value.is_empty(),
            "an S3 bucket needs a {field} of letters, digits, dots and dashes"
        );
    }
    read_key(bucket, dir).map(drop)
}

/// Machines that all have loopback addresses are one computer, and so may share a folder.
pub fn check_survives_a_machine(bucket: &BucketSettings, topology: &Topology) -> Result<()> {
    let is_one_computer =
        !has_several_machines(topology) || topology.nodes.iter().all(|node| node.address.ip().is_loopback());
    ensure!(
        is_one_computer || bucket.is_s3() || bucket.shared_folder.is_some(),
        "a cluster of several machines needs an S3 bucket, or one machine's folder would be the only copy of all code \
         and logs. Add [settings.bucket] with endpoints, name, region and key_file; docs/bucket.md shows how to get one"
    );
    Ok(())
}

/// The bucket of a cluster of one machine is in that machine's folder, which a command must find: it is `dir` itself
/// after `up`, and otherwise is where the guide installs it, or where `configure` wrote it.
pub fn locate_for_command(bucket: &mut BucketSettings, topology: &Topology, dir: &Path) {
    let Some(node) = topology.with_role(Role::Control).next() else { return };
    let is_ours = |machine: &&Path| {
        let key = machine.join("credentials").join(&node.name).join(catalog::SEAL_KEY_FILE);
        machine.join("data").exists() && files::read(&key).ok() == files::read(&seal_key_in(dir)).ok()
    };
    let written = dir.join("machines").join(&node.machine);
    let machine = [dir, Path::new(super::systemd::FOLDER), &written].into_iter().find(is_ours);
    bucket.own_folder = machine.map(|machine| machine.join("data").join(::bucket::FOLDER));
}

/// The cluster's secrets must exist.
pub fn complete(bucket: &mut BucketSettings, topology: &Topology, dir: &Path) -> Result<()> {
    bucket.prefix = prefix_for(&seal_key_in(dir))?;
    if bucket.is_s3() {
        return files::write_json(&bucket_key_in(dir), &read_key(bucket, dir)?);
    }
    if bucket.shared_folder.is_none() && has_several_machines(topology) {
        bucket.shared_folder = Some(std::path::absolute(dir)?.join("data").join(::bucket::FOLDER));
    }
    let shared = bucket.shared_folder.as_ref();
    shared.map_or(Ok(()), |folder| files::create_private_folder(&folder.join(&bucket.prefix)))
}

pub fn note_move(old: &BucketSettings, new: &BucketSettings) {
    if !old.prefix.is_empty() && (&old.name, &old.shared_folder) != (&new.name, &new.shared_folder) {
        note!(
            "This is another bucket. Copy the old one's objects to it before any node starts; see docs/bucket.md"
        );
    }
}

pub fn prefix_for(seal_key: &Path) -> Result<String> {
    let digest = package::hash(format!("bucket prefix {}", files::read(seal_key)?.trim()).as_bytes());
    Ok(format!("lanternfish-{}", hex::encode(&digest.0[..8])))
}

fn has_several_machines(topology: &Topology) -> bool {
    topology.nodes.windows(2).any(|pair| pair[0].machine != pair[1].machine)
}

/// Without a `key_file`, the key that was given last.
fn read_key(bucket: &BucketSettings, dir: &Path) -> Result<KeyPair> {
    let kept = Some(bucket_key_in(dir)).filter(|path| path.exists());
    let path = bucket.key_file.clone().or(kept).context("an S3 bucket needs a key_file")?;
    // The parser's own message could quote the secret.
    serde_json::from_str(files::read(&path)?.trim_start_matches('\u{feff}')).ok().with_context(|| {
        format!(r#"{} must hold {{"access_key_id": "…", "secret_access_key": "…"}}"#, path.display())
    })
}
