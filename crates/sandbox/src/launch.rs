//! What turns a blank sandbox into one function's: its code, limits, command and environment.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use model::{LogStream, Runtime, TenantId, Version};
use serde::{Deserialize, Serialize};

use crate::helper::{CA_BUNDLE, CODE_DIR, LAYERS_DIR, RUNTIME_API, RUNTIME_DIR};
use crate::image::Image;
use crate::warden::cpu_share;

/// A version's unpacked zips. Their files must be readable by everyone.
#[derive(Clone, Copy)]
pub struct Folders<'a> {
    pub code: &'a Path,
    pub layers: Option<&'a Path>,
}

/// Goes straight to the sandbox's init, never through a spawner: the environment holds secrets.
#[derive(Serialize, Deserialize)]
pub struct Launch {
    pub tenant: TenantId,
    pub code_dir: PathBuf,
    pub layers_dir: Option<PathBuf>,
    pub memory_mb: u32,
    pub tmp_mb: u32,
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub function_arn: String,
    /// The program speaks Lambda's Runtime API to init, and not our own protocol to the worker.
    pub uses_runtime_api: bool,
}

impl Launch {
    pub fn new(version: &Version, folders: Folders, image: &Image, region: &str) -> anyhow::Result<Self> {
        let (program, arguments) = match version.runtime {
            Runtime::Python => {
                (image.python.clone(), vec!["-SB".into(), format!("{RUNTIME_DIR}/bootstrap.pyc")])
            }
            Runtime::Node => (image.node.clone(), node_arguments(version, image)),
            Runtime::Provided => {
                // A layer may bring the runtime, for a function that is only a script.
                let is_layers =
                    folders.layers.is_some() && folders.code.join("bootstrap").symlink_metadata().is_err();
                (Some(Path::new(if is_layers { LAYERS_DIR } else { CODE_DIR }).join("bootstrap")), vec![])
            }
        };
        let function_arn = model::function_arn(region, version.tenant, &version.function_name, None::<&str>);
        Ok(Self {
            tenant: version.tenant,
            code_dir: std::path::absolute(folders.code)?,
            layers_dir: folders.layers.map(std::path::absolute).transpose()?,
            memory_mb: version.memory_mb,
            tmp_mb: version.tmp_mb,
            program: program.with_context(|| format!("this machine lacks {}", version.runtime.name()))?,
            arguments,
            environment: environment(version, region, &function_arn),
            function_arn,
            uses_runtime_api: version.runtime == Runtime::Provided,
        })
    }

    pub fn log_to(&mut self, stream: LogStream, version: &Version) {
        let mut set = |name: &str, value: String| self.environment.insert(name.into(), value);
        set("AWS_LAMBDA_LOG_STREAM_NAME", stream.to_string());
        if let Some(json) = version.json_logging {
            set("AWS_LAMBDA_LOG_FORMAT", "JSON".into());
            set("AWS_LAMBDA_LOG_LEVEL", json.application_level.to_string());
        }
    }

    /// Tells the runtime to become a template. `runtimes/README.md` has the protocol.
    pub fn make_template(&mut self, version: &Version) {
        let mut set = |name: &str, value: &str| self.environment.insert(name.into(), value.into());
        set(TEMPLATE_VARIABLE, if version.snap_start { "after-import" } else { "before-import" });
        if version.snap_start {
            set("AWS_LAMBDA_INITIALIZATION_TYPE", "snap-start");
        }
        if version.runtime == Runtime::Node {
            // V8 would compact the heap of every clone of an idle template, which copies all that they share.
            self.arguments.insert(0, "--no-memory-reducer".into());
        }
    }
}

const TEMPLATE_VARIABLE: &str = "LANTERNFISH_TEMPLATE";

fn node_arguments(version: &Version, image: &Image) -> Vec<String> {
    /// What Node needs outside V8's heap.
    const NATIVE_MB: u32 = 16;
    /// With a small heap, V8 would otherwise make a full collection while a typical function is still importing.
    const FIRST_COLLECTION_MB: u32 = 32;
    // V8 sizes its heap by the machine's memory, so a sandbox would be killed before it collected its garbage.
    // The young generation takes three semi-spaces.
    let semi_space_mb = (version.memory_mb / 32).min(16);
    let old_space_mb = version.memory_mb.saturating_sub(3 * semi_space_mb + NATIVE_MB);
    // The command line overrides NODE_OPTIONS, so it leaves out what the tenant has set there.
    let options = version.environment.get("NODE_OPTIONS").map(|value| value.0.replace('_', "-"));
    let is_default = |flag| !options.as_ref().is_some_and(|options| options.contains(flag));
    let mut arguments = vec![];
    if is_default("--max-semi-space-size") {
        arguments.push(format!("--max-semi-space-size={semi_space_mb}"));
    }
    if is_default("--max-old-space-size") {
        arguments.push(format!("--max-old-space-size={old_space_mb}"));
        arguments.push(format!("--initial-old-space-size={FIRST_COLLECTION_MB}"));
    }
    // Node would otherwise trust only the authorities that were compiled into it.
    let trust = if image.ca_bundle.is_some() { "--use-openssl-ca" } else { "--use-bundled-ca" };
    // V8's four helper threads would share one core, and each takes one of the machine's pids.
    arguments.extend(["--v8-pool-size=1".into(), trust.into(), format!("{RUNTIME_DIR}/bootstrap.cjs")]);
    arguments
}

/// Without these, numerical libraries start a thread for each of the machine's cores.
const THREAD_COUNT_VARIABLES: [&str; 6] = [
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "RAYON_NUM_THREADS",
];

/// Most of those libraries fall back on OpenMP's variable, so our defaults for the others follow the tenant's choice.
fn thread_count(version: &Version) -> u32 {
    let chosen = version.environment.get("OMP_NUM_THREADS").and_then(|value| value.0.parse().ok());
    chosen.unwrap_or(cpu_share(version.memory_mb).ceil() as u32)
}

/// Where Lambda has programs look for what layers bring. Without layers nobody pays for looking.
const LAYER_PATHS: [(&str, &str); 4] = [
    ("PATH", "/usr/bin:/opt/bin"),
    ("LD_LIBRARY_PATH", "/var/task/lib:/opt/lib"),
    ("PYTHONPATH", "/opt/python/lib/python3.11/site-packages:/opt/python"),
    ("NODE_PATH", "/opt/nodejs/node20/node_modules:/opt/nodejs/node_modules"),
];

fn environment(version: &Version, region: &str, function_arn: &str) -> BTreeMap<String, String> {
    let defaults = [
        ("PATH", "/usr/bin"),
        ("HOME", "/tmp"),
        ("LANG", "C.UTF-8"),
        ("TZ", ":UTC"),
        ("LD_LIBRARY_PATH", &format!("{CODE_DIR}/lib")),
        ("SSL_CERT_FILE", CA_BUNDLE),
    ];
    let threads = thread_count(version).to_string();
    let chosen = version.environment.iter().map(|(name, value)| (name.as_str(), value.0.as_str()));
    let chosen = chosen.filter(|(name, _)| *name != TEMPLATE_VARIABLE);
    let reserved = [
        ("_HANDLER", version.handler.as_str()),
        ("AWS_REGION", region),
        ("AWS_DEFAULT_REGION", region),
        ("AWS_EXECUTION_ENV", &format!("AWS_Lambda_{}", version.runtime.name())),
        ("AWS_LAMBDA_FUNCTION_NAME", &version.function_name),
        ("AWS_LAMBDA_FUNCTION_VERSION", &version.number.to_string()),
        ("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", &version.memory_mb.to_string()),
        ("AWS_LAMBDA_INITIALIZATION_TYPE", "on-demand"),
        ("AWS_LAMBDA_LOG_GROUP_NAME", &format!("/aws/lambda/{}", version.function_name)),
        ("LAMBDA_TASK_ROOT", CODE_DIR),
        ("LAMBDA_RUNTIME_DIR", RUNTIME_DIR),
        ("LANTERNFISH_FUNCTION_ARN", function_arn),
    ];
    let all = defaults
        .into_iter()
        .chain(THREAD_COUNT_VARIABLES.map(|name| (name, threads.as_str())))
        .chain(version.layers.iter().flat_map(|_| LAYER_PATHS))
        .chain(chosen)
        .chain(reserved);
    let api = (version.runtime == Runtime::Provided)
        .then(|| ("AWS_LAMBDA_RUNTIME_API".into(), RUNTIME_API.to_string()));
    all.map(|(name, value)| (name.into(), value.into())).chain(api).collect()
}
