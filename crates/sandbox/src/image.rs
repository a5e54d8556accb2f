//! Which of this machine's files a sandbox sees: the language runtimes, shared libraries and a few tools.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// What custom runtimes' shell scripts count on.
const TOOLS: &str =
    "sh bash env cat curl cut date dirname echo grep head ls mkdir mktemp rm sed sleep tr uname";
/// Data that libraries look for, wherever the machine has it.
const DATA: [&str; 3] = ["/usr/share/zoneinfo", "/usr/share/nodejs", "/usr/lib/locale/C.utf8"];
const PYTHON_MODULES: [(&str, &str); 3] = [
    ("bootstrap", include_str!("../../../runtimes/bootstrap.py")),
    ("lanternfish_template", include_str!("../../../runtimes/lanternfish_template.py")),
    ("snapshot_restore_py", include_str!("../../../runtimes/snapshot_restore_py.py")),
];
const CA_BUNDLES: [&str; 3] =
    ["/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub python: Option<PathBuf>,
    /// Our runtime's modules by name, compiled by that Python.
    pub python_modules: BTreeMap<String, Vec<u8>>,
    pub node: Option<PathBuf>,
    /// Files and folders that appear at the same path as outside. Every sandbox pays for a copy of each mount.
    pub mounts: BTreeSet<PathBuf>,
    /// Small files that are copied to the same path instead.
    pub copies: BTreeSet<PathBuf>,
    /// Copied to `/usr/bin`.
    pub tools: Vec<PathBuf>,
    pub ca_bundle: Option<PathBuf>,
}

impl Image {
    /// A missing language is no reason not to serve the others.
    pub fn of_this_machine() -> anyhow::Result<Self> {
        let mut image = Self {
            mounts: existing(DATA).collect(),
            tools: TOOLS.split(' ').filter_map(find_tool).collect(),
            ca_bundle: existing(std::env::var("SSL_CERT_FILE")).chain(existing(CA_BUNDLES)).next(),
            ..Self::default()
        };
        // The distribution's Python is preferred to one on the PATH, which is often a slower build.
        let python = find_tool("python3.11").unwrap_or("python3.11".into());
        let script =
            "import os, sys; print(os.path.realpath(sys.executable)); print(os.path.dirname(os.__file__))";
        image.python = image.add_language(Command::new(python).args(["-ISc", script]));
        image.python_modules = image.python.as_deref().map(compile_modules).transpose()?.unwrap_or_default();
        image.node = image.add_language(Command::new("node").args(["-p", "process.execPath"]));
        image.add_libraries()?;
        Ok(image)
    }

    /// The command prints the interpreter's path, and then any others that it needs.
    fn add_language(&mut self, command: &mut Command) -> Option<PathBuf> {
        let printed =
            output_of(command).inspect_err(|error| tracing::warn!("a runtime is missing: {error:#}"));
        let paths: Vec<_> = existing(printed.ok()?.lines()).collect();
        self.mounts.extend(paths.iter().cloned());
        paths.into_iter().next()
    }

    /// Tenants' native modules may need any of the system's libraries, so libc's whole folder is mounted.
    fn add_libraries(&mut self) -> anyhow::Result<()> {
        let shell = find_tool("sh");
        let listing =
            output_of(Command::new("ldd").args([&shell, &self.python, &self.node].into_iter().flatten()))?;
        let libraries: Vec<_> =
            existing(listing.split_whitespace().filter(|word| word.starts_with('/'))).collect();
        let libc = libraries.iter().find(|path| path.ends_with("libc.so.6")).context("glibc is needed")?;
        let system = libc.parent().unwrap_or(libc);
        self.copies.extend(libraries.iter().filter(|path| !path.starts_with(system)).cloned());
        self.mounts.insert(system.into());
        Ok(())
    }
}

fn compile_modules(python: &Path) -> anyhow::Result<BTreeMap<String, Vec<u8>>> {
    let script = "import importlib.util, marshal, sys\n\
        for name, source in zip(sys.argv[1::2], sys.argv[2::2]): \
        print((importlib.util.MAGIC_NUMBER + bytes(12) + marshal.dumps(compile(source, name + '.py', 'exec'))).hex())";
    let arguments = PYTHON_MODULES.iter().flat_map(|(name, source)| [name, source]);
    let compiled = output_of(Command::new(python).args(["-ISc", script]).args(arguments))?;
    let modules = PYTHON_MODULES.iter().zip(compiled.lines());
    modules.map(|((name, _), line)| Ok((name.to_string(), hex::decode(line)?))).collect()
}

fn find_tool(name: &str) -> Option<PathBuf> {
    existing(["/usr/bin", "/bin"].map(|dir| Path::new(dir).join(name))).next()
}

fn existing(paths: impl IntoIterator<Item: Into<PathBuf>>) -> impl Iterator<Item = PathBuf> {
    paths.into_iter().map(Into::into).filter(|path| path.exists())
}

fn output_of(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().to_owned();
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("running {program:?}"))?;
    ensure!(
        !output.stdout.is_empty(),
        "{program:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8(output.stdout)?)
}
