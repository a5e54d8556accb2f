//! What goes into each built-in image. The files in `runtimes/images/` are compiled into the program.

use anyhow::{Result, bail};
use model::{Language, Runtime};
use ring::digest::{SHA256, digest};

/// Part of every image's name. Raise it with any change to this crate that changes what an image holds.
const FORMAT: &str = "2";

macro_rules! source {
    ($($path:literal),+) => {
        include_str!(concat!("../../../runtimes/images/", $($path),+))
    };
}

macro_rules! locks {
    ($($name:literal),+) => {
        &[$(source!("locks/", $name, ".lock")),+]
    };
}

pub const PYTHON_SDK: &str = source!("python-sdk.txt");
pub const NODE_SDK: &str = source!("node-sdk/package.json");
pub const NODE_SDK_LOCK: &str = source!("node-sdk/package-lock.json");
/// A link from where `require` looks last, to the layers. It serves every `Worker` and child process, whatever `NODE_PATH` says.
pub const NODE_LAYERS_LINK: [&str; 2] = ["/usr/lib/node", "/opt/nodejs/node_modules"];
pub const JAVA_BOOTSTRAP: &str = source!("java-bootstrap");

pub struct Recipe {
    pub runtime: Runtime,
    locks: &'static [&'static str],
}

/// One line of a lock.
pub struct Package {
    pub sha256: &'static str,
    pub name: &'static str,
}

impl Recipe {
    pub fn of(runtime: Runtime) -> Result<Self> {
        let locks: &[&str] = match runtime.name() {
            "python3.11" => locks!["debian-trixie", "python3.11", "pip"],
            "python3.12" => locks!["debian-trixie", "python3.12", "pip"],
            "python3.13" => locks!["debian-trixie", "python3.13", "pip"],
            "python3.14" => locks!["debian-forky", "python3.14", "pip"],
            "nodejs20.x" => locks!["debian-trixie", "nodejs20.x"],
            "nodejs22.x" => locks!["debian-trixie", "nodejs22.x"],
            "nodejs24.x" => locks!["debian-trixie", "nodejs24.x"],
            "java17" => locks!["debian-trixie", "java17", "java-client"],
            "java21" => locks!["debian-trixie", "java21", "java-client"],
            "java25" => locks!["debian-trixie", "java25", "java-client"],
            "provided.al2023" => locks!["debian-trixie", "python3.11"],
            _ => bail!("{runtime} is not a built-in runtime"),
        };
        Ok(Self { runtime, locks })
    }

    /// `kind` is `deb`, `npm`, `maven` or `conda`.
    pub fn packages(&self, kind: &str) -> Vec<Package> {
        let parse = |line: &'static str| {
            let (sha256, name) = line.strip_prefix(kind)?.trim_start().split_once(' ')?;
            Some(Package { sha256, name })
        };
        self.locks.iter().flat_map(|lock| lock.lines()).filter_map(parse).collect()
    }

    /// The image's name in the cache. It changes with any of its inputs, so programs of different versions can share one.
    pub fn image_name(&self) -> String {
        let other_inputs = match self.runtime.language() {
            Language::Python => PYTHON_SDK,
            Language::Node => &[NODE_SDK_LOCK, &NODE_LAYERS_LINK.concat()].concat(),
            Language::Java => JAVA_BOOTSTRAP,
            Language::Provided | Language::Other => "",
        };
        let inputs = [FORMAT, &self.locks.concat(), other_inputs].concat();
        format!("{}-{}", self.runtime, hex::encode(&digest(&SHA256, inputs.as_bytes()).as_ref()[..8]))
    }
}
