//! What a Java image has besides Debian's packages: AWS's runtime interface client, and a script that starts it.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

use crate::recipe::{JAVA_BOOTSTRAP, JAVA_FAULT_HANDLER, Recipe};
use crate::{download, run, tree};

const KEY_STORE: &str = "/etc/ssl/certs/java/cacerts";
const FAULT_HANDLER: &str =
    "com/amazonaws/services/lambda/runtime/api/client/LambdaRequestHandler$UserFaultHandler.class";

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
    let packages = recipe.packages("maven");
    let jars = packages.iter().map(|it| download::maven(it, scratch)).collect::<Result<Vec<_>>>()?;
    let class = compile_fault_handler(&std::env::join_paths(&jars)?, scratch)?;
    for jar in jars {
        let name = jar.file_name().unwrap_or_default().display();
        copy_with_fault_handler(&jar, &tree::vacate(root, &format!("/var/runtime/lib/{name}"))?, &class)?;
    }
    Ok(())
}

/// With the Java that runs Maven.
fn compile_fault_handler(class_path: &std::ffi::OsStr, scratch: &Path) -> Result<Vec<u8>> {
    let source = scratch.join("LambdaRequestHandler.java");
    fs::write(&source, JAVA_FAULT_HANDLER)?;
    let home = std::env::var_os("JAVA_HOME").filter(|home| !home.is_empty());
    let mut javac = Command::new(home.map_or("java".into(), |home| Path::new(&home).join("bin/java")));
    javac.args(["-m", "jdk.compiler/com.sun.tools.javac.Main"]);
    javac.args("-source 8 -target 8 -proc:none -Xlint:all,-options,-path -Werror -d . -classpath".split(' '));
    run(javac.arg(class_path).arg(source).current_dir(scratch))?;
    Ok(fs::read(scratch.join(FAULT_HANDLER))?)
}

fn copy_with_fault_handler(jar: &Path, copy: &Path, class: &[u8]) -> Result<()> {
    let (mut jar, mut copy) = (ZipArchive::new(File::open(jar)?)?, ZipWriter::new(File::create(copy)?));
    let replaced = jar.index_for_name(FAULT_HANDLER);
    for index in 0..jar.len() {
        if replaced == Some(index) {
            copy.start_file(FAULT_HANDLER, SimpleFileOptions::default())?;
            copy.write_all(class)?;
        } else {
            copy.raw_copy_file(jar.by_index_raw(index)?)?;
        }
    }
    copy.finish()?;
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
