//! What a Java image has besides Debian's packages: AWS's runtime interface client, and a script that starts it.

use std::fs;
use std::path::Path;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

use crate::recipe::{JAVA_BOOTSTRAP, Recipe};
use crate::{download, tree};

const KEY_STORE: &str = "/etc/ssl/certs/java/cacerts";

/// `authorities` are the certificates to trust, in PEM.
pub fn add(
    recipe: &Recipe,
    root: &Path,
    scratch: &Path,
    authorities: &str,
    report: &dyn Fn(&str),
) -> Result<()> {
    let home = format!("/usr/lib/jvm/java-{}-openjdk-amd64", recipe.runtime.version());
    for name in ["java", "keytool"] {
        tree::add_commands(root, &format!("{home}/bin/{name}"), &[name])?;
    }
    fs::write(tree::vacate(root, KEY_STORE)?, key_store(authorities)?)?;
    tree::link(root, "/etc/pki/java/cacerts", KEY_STORE)?;
    tree::write_script(root, "/var/runtime/bootstrap", JAVA_BOOTSTRAP)?;

    report("downloading the runtime interface client");
    for package in recipe.packages("maven") {
        let jar = download::maven(&package, scratch)?;
        let name = jar.file_name().unwrap_or_default().display();
        fs::copy(&jar, tree::vacate(root, &format!("/var/runtime/lib/{name}"))?)?;
    }
    Ok(())
}

/// The certificates in Java's JKS format, with its customary password.
fn key_store(pem: &str) -> Result<Vec<u8>> {
    const MAGIC_AND_VERSION: u64 = 0xfeed_feed_0000_0002;
    const TRUSTED_CERTIFICATE: u32 = 2;
    let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    let certificates: Vec<_> = pem.split("-----").skip(2).step_by(4).collect();

    let mut store = MAGIC_AND_VERSION.to_be_bytes().to_vec();
    store.extend((certificates.len() as u32).to_be_bytes());
    for (number, certificate) in certificates.iter().enumerate() {
        let der = BASE64_STANDARD.decode(certificate.replace(char::is_whitespace, ""))?;
        store.extend(TRUSTED_CERTIFICATE.to_be_bytes());
        store.extend(text(&format!("mozilla-{number}")));
        // When it was added.
        store.extend(0u64.to_be_bytes());
        store.extend(text("X.509"));
        store.extend((der.len() as u32).to_be_bytes());
        store.extend(der);
    }
    let password: Vec<_> = "changeit".encode_utf16().flat_map(u16::to_be_bytes).collect();
    let checksum = digest(&SHA1_FOR_LEGACY_USE_ONLY, &[&password[..], b"Mighty Aphrodite", &store].concat());
    store.extend(checksum.as_ref());
    Ok(store)
}
