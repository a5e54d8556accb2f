//! What turns a blank sandbox into one function's: its code, limits, command and environment.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use init::{
    CA_BUNDLE, CODE_DIR, EXTENSIONS_DIR, LAYERS_DIR, Launch, MAX_EXTENSIONS, PLATFORM_API, PlatformAccess,
    RUNTIME_API, RUNTIME_DIR,
};
use model::{Language, LogStream, Version};

use crate::runtime::InstalledRuntime;
use crate::template::Mode;

/// A version's unpacked zips, or in `code` its container image. Their files must be readable by everyone.
#[derive(Clone, Copy)]
pub struct Folders<'a> {
    pub code: &'a Path,
    pub layers: Option<&'a Path>,
}

pub fn describe(
    version: &Version,
    folders: Folders,
    runtime: &InstalledRuntime,
    region: &str,
    platform_access: PlatformAccess,
    memory_limit: u64,
) -> anyhow::Result<Launch> {
    let language = version.runtime.language();
    let mut program = runtime.program.clone().unwrap_or_else(|| {
        // A layer may bring the runtime, for a function that is only a script.
        let is_layers =
            folders.layers.is_some() && folders.code.join("bootstrap").symlink_metadata().is_err();
        Path::new(if is_layers { LAYERS_DIR } else { CODE_DIR }).join("bootstrap")
    });
    let mut arguments = match language {
        Language::Python => vec!["-SB".into(), format!("{RUNTIME_DIR}/bootstrap.pyc")],
        Language::Node => node_arguments(version),
        Language::Java | Language::Provided | Language::Other => vec![],
    };
    let uses_runtime_api = uses_runtime_api(version);
    // As on Lambda, any other runtime's `bootstrap` sees to the wrapper itself.
    if let Some(wrapper) = wrapper(version).filter(|_| !uses_runtime_api) {
        arguments.insert(0, program.display().to_string());
        program = wrapper.into();
    }
    let mut mounts = runtime.mounts.clone();
    mounts.push((std::path::absolute(folders.code)?, CODE_DIR.into()));
    if let Some(layers) = folders.layers {
        mounts.push((std::path::absolute(layers)?, LAYERS_DIR.into()));
    }
    let function_arn = model::function_arn(region, version.tenant, &version.function_name, None::<&str>);
    let mut environment = environment(version, &search_paths(version, runtime), region, &function_arn);
    let extensions = find_extensions(version, folders);
    if extensions.is_some() {
        environment.insert("LANTERNFISH_NO_COMPILE_CACHE".into(), "1".into());
    }
    Ok(Launch {
        tenant: version.tenant,
        mounts,
        container: None,
        memory_mb: version.memory_mb,
        memory_limit,
        tmp_mb: version.tmp_mb,
        program,
        arguments,
        working_directory: CODE_DIR.into(),
        environment,
        function_arn,
        platform_access,
        uses_runtime_api,
        loads_our_library: !matches!(language, Language::Provided | Language::Other),
        template_mode: None,
        extensions,
    })
}

/// The image brings the runtime, which speaks Lambda's Runtime API.
pub fn describe_container(
    version: &Version,
    folders: Folders,
    region: &str,
    platform_access: PlatformAccess,
    memory_limit: u64,
) -> anyhow::Result<Launch> {
    const DOCKERS_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
    let (container, image) =
        version.container.as_ref().zip(version.container_image()).context("it has no image")?;
    let variables = image.environment.iter().chain(&*version.environment);
    let variables = variables.map(|(name, value)| (name.clone(), value.clone())).collect();
    let version = &Version { environment: Arc::new(variables), ..version.clone() };
    let function_arn = model::function_arn(region, version.tenant, &version.function_name, None::<&str>);
    let defaults = [("PATH", DOCKERS_PATH.into()), ("PWD", container.working_directory().into())];
    let mut environment = environment(version, &defaults, region, &function_arn);
    environment.insert("AWS_EXECUTION_ENV".into(), "AWS_Lambda_Image".into());
    environment.remove("_HANDLER");
    // An image keeps its files where it likes.
    for name in ["_HANDLER", "LAMBDA_TASK_ROOT", "LAMBDA_RUNTIME_DIR"] {
        environment.extend(version.environment.get(name).map(|value| (name.into(), value.0.clone())));
    }
    let mut words = container.command_line().cloned();
    Ok(Launch {
        tenant: version.tenant,
        mounts: Vec::new(),
        container: Some(std::path::absolute(folders.code)?),
        memory_mb: version.memory_mb,
        memory_limit,
        tmp_mb: version.tmp_mb,
        program: words.next().unwrap_or_default().into(),
        arguments: words.collect(),
        working_directory: container.working_directory().into(),
        environment,
        function_arn,
        platform_access,
        uses_runtime_api: true,
        loads_our_library: false,
        template_mode: None,
        extensions: find_extensions(version, folders),
    })
}

pub fn uses_runtime_api(version: &Version) -> bool {
    version.container.is_some() || !matches!(version.runtime.language(), Language::Python | Language::Node)
}

pub fn log_to(launch: &mut Launch, stream: LogStream, version: &Version) {
    let mut set = |name: &str, value: String| launch.environment.insert(name.into(), value);
    set("AWS_LAMBDA_LOG_STREAM_NAME", stream.to_string());
    if let Some(json) = version.json_logging {
        set("AWS_LAMBDA_LOG_FORMAT", "JSON".into());
        set("AWS_LAMBDA_LOG_LEVEL", json.application_level.to_string());
    }
}

/// Tells the runtime to become a template. `runtimes/README.md` has the protocol.
pub fn make_template(launch: &mut Launch, mode: Mode) {
    launch.template_mode = Some(mode.name().into());
    if mode.is_snap_start() {
        launch.environment.insert("AWS_LAMBDA_INITIALIZATION_TYPE".into(), "snap-start".into());
    }
}

/// The names of the programs to start beside the runtime, up to one too many. It is `None` if the version has no use for
/// the Extensions API, and empty if it has only a wrapper, which may load an extension into the runtime's own process.
pub fn find_extensions(version: &Version, folders: Folders) -> Option<Vec<String>> {
    // A link would be followed on this machine, not in the sandbox.
    let is_folder = |path: &PathBuf| path.symlink_metadata().is_ok_and(|found| found.is_dir());
    let folder = match version.container {
        Some(_) => image::Image::at(folders.code).locate(Path::new(LAYERS_DIR).join(EXTENSIONS_DIR)),
        None => folders.layers.map(|layers| layers.join(EXTENSIONS_DIR)).filter(is_folder),
    };
    let entries = folder.and_then(|folder| folder.read_dir().ok()).into_iter().flatten().flatten();
    let programs = entries.take(10 * MAX_EXTENSIONS).filter(|entry| !is_folder(&entry.path()));
    let names: Vec<_> =
        programs.filter_map(|entry| entry.file_name().into_string().ok()).take(MAX_EXTENSIONS + 1).collect();
    (!names.is_empty() || wrapper(version).is_some()).then_some(names)
}

/// The variable by which the version runs code before our bootstrap does. A template could not see what that code did.
pub fn find_preload(version: &Version) -> Option<&'static str> {
    const NODE_FLAGS: [&str; 5] = ["-r", "--require", "--import", "--loader", "--experimental-loader"];
    let value = |name| version.environment.get(name).map_or("", |value| value.0.as_str());
    let options = value("NODE_OPTIONS").replace('_', "-").replace(['"', '\\'], "");
    if version.runtime.language() == Language::Node
        && options.split([' ', '=']).any(|word| NODE_FLAGS.contains(&word))
    {
        return Some("NODE_OPTIONS");
    }
    // Python imports the module of a filter's category as it starts.
    let warnings = value("PYTHONWARNINGS");
    if version.runtime.language() == Language::Python
        && warnings.split(',').filter_map(|filter| filter.split(':').nth(2)).any(|name| name.contains('.'))
    {
        return Some("PYTHONWARNINGS");
    }
    ["LD_PRELOAD", "LD_AUDIT"].into_iter().find(|name| !value(name).is_empty())
}

fn wrapper(version: &Version) -> Option<&str> {
    version
        .environment
        .get("AWS_LAMBDA_EXEC_WRAPPER")
        .map(|value| value.0.as_str())
        .filter(|path| !path.is_empty())
}

fn node_arguments(version: &Version) -> Vec<String> {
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
    // V8 would compact the heap of every clone of an idle template, which copies all that they share.
    let mut arguments = vec!["--no-memory-reducer".into()];
    // V8 aborts if it is given both the whole and its parts.
    if is_default("--max-semi-space-size") && is_default("--max-heap-size") {
        arguments.push(format!("--max-semi-space-size={semi_space_mb}"));
    }
    if is_default("--max-old-space-size") && is_default("--max-heap-size") {
        arguments.push(format!("--max-old-space-size={old_space_mb}"));
        arguments.push(format!("--initial-old-space-size={FIRST_COLLECTION_MB}"));
    }
    arguments.extend(is_default("--max-http-header-size").then(|| "--max-http-header-size=81920".into()));
    // Node would otherwise trust only the authorities that were compiled into it. It refuses to start with two choices.
    let chooses_by_variable = version.runtime.version() != "20"
        && version.environment.get("NODE_USE_SYSTEM_CA").is_some_and(|value| value.0 == "1");
    if ["--use-bundled-ca", "--use-system-ca", "--no-use-openssl-ca"].into_iter().all(is_default)
        && !chooses_by_variable
    {
        arguments.push("--use-openssl-ca".into());
    }
    // V8's four helper threads would share one core, and each takes one of the machine's pids.
    arguments.extend(["--v8-pool-size=1".into(), format!("{RUNTIME_DIR}/bootstrap.cjs")]);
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
    chosen.unwrap_or(cpu_count(version))
}

fn cpu_count(version: &Version) -> u32 {
    controller::cores_for_memory(version.memory_mb).ceil() as u32
}

/// Where Lambda has programs look for the runtime's files, the function's and the layers'.
fn search_paths(version: &Version, runtime: &InstalledRuntime) -> Vec<(&'static str, String)> {
    let number = version.runtime.version();
    // Without layers nobody pays for looking in them.
    let in_layers = |folders: String| if version.layers.is_some() { folders } else { String::new() };
    let (programs, libraries) = (image::PROGRAM_DIRS.join(":"), runtime.library_dirs.join(":"));
    let mut paths = vec![
        ("PWD", CODE_DIR.into()),
        ("SSL_CERT_FILE", CA_BUNDLE.into()),
        ("PATH", format!("{programs}:/bin:/opt/bin")),
        ("LD_LIBRARY_PATH", format!("{libraries}:{CODE_DIR}:{CODE_DIR}/lib:/opt/lib")),
    ];
    match version.runtime.language() {
        Language::Python => {
            let layers = in_layers(format!("/opt/python/lib/python{number}/site-packages:/opt/python:"));
            paths.push(("PYTHONPATH", format!("{layers}{RUNTIME_DIR}")));
        }
        Language::Node => {
            let layers =
                in_layers(format!("/opt/nodejs/node{number}/node_modules:/opt/nodejs/node_modules:"));
            paths.push(("NODE_PATH", format!("{layers}{CODE_DIR}")));
        }
        Language::Java | Language::Provided | Language::Other => {}
    }
    paths
}

/// Points AWS's SDKs at the platform for Lambda's and Secrets Manager's calls, and for no others. Each default is left out if it would
/// hide a setting of the tenant's.
fn sdk_settings(version: &Version) -> Vec<(&'static str, String)> {
    const OTHER_CREDENTIALS: [&str; 5] = [
        "AWS_ACCESS_KEY_ID",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
        "AWS_PROFILE",
        "AWS_SHARED_CREDENTIALS_FILE",
        "AWS_WEB_IDENTITY_TOKEN_FILE",
    ];
    let has = |name| version.environment.contains_key(name);
    let mut settings = vec![];
    if !has("AWS_ENDPOINT_URL") {
        settings.push(("AWS_ENDPOINT_URL_LAMBDA", format!("http://{PLATFORM_API}")));
    }
    // SDKs won't call without a key. This one is no secret, because the platform goes by the connection instead.
    if !OTHER_CREDENTIALS.into_iter().any(has) {
        // A function with keys of its own may well keep its secrets at AWS. So may one with no role here: its keys can be in its code.
        if !has("AWS_ENDPOINT_URL") && version.integrations.has_created_role {
            settings.push(("AWS_ENDPOINT_URL_SECRETS_MANAGER", format!("http://{PLATFORM_API}")));
        }
        settings.push(("AWS_ACCESS_KEY_ID", "LANTERNFISHFUNCTION0".into()));
        settings.push(("AWS_SECRET_ACCESS_KEY", "valid-only-inside-a-function".into()));
    }
    settings
}

fn environment(
    version: &Version,
    search_paths: &[(&str, String)],
    region: &str,
    function_arn: &str,
) -> BTreeMap<String, String> {
    let cpus = cpu_count(version).to_string();
    let defaults = [
        ("HOME", "/tmp"),
        ("SHLVL", "0"),
        ("LANG", "en_US.UTF-8"),
        ("TZ", ":UTC"),
        ("AWS_XRAY_CONTEXT_MISSING", "LOG_ERROR"),
        // Some tracers fail without it. What they send there is dropped, unless an extension listens.
        ("AWS_XRAY_DAEMON_ADDRESS", "127.0.0.1:2000"),
        // Go's programs don't use the C library, through which others learn this.
        ("GOMAXPROCS", &cpus),
    ];
    let sdk_settings = sdk_settings(version);
    let threads = thread_count(version).to_string();
    let chosen = version.environment.iter().map(|(name, value)| (name.as_str(), value.0.as_str()));
    let reserved = [
        ("_HANDLER", version.handler.as_str()),
        ("AWS_REGION", region),
        ("AWS_DEFAULT_REGION", region),
        ("AWS_EXECUTION_ENV", &format!("AWS_Lambda_{}", version.runtime.name())),
        ("AWS_LAMBDA_FUNCTION_NAME", &version.function_name),
        ("AWS_LAMBDA_FUNCTION_VERSION", &version.number.to_string()),
        ("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", &version.memory_mb.to_string()),
        ("AWS_LAMBDA_INITIALIZATION_TYPE", "on-demand"),
        ("AWS_LAMBDA_LOG_GROUP_NAME", &version.log_group()),
        ("AWS_LAMBDA_RUNTIME_API", &RUNTIME_API.to_string()),
        ("LAMBDA_TASK_ROOT", CODE_DIR),
        ("LAMBDA_RUNTIME_DIR", RUNTIME_DIR),
        ("LANTERNFISH_CPUS", &cpus),
        ("LANTERNFISH_FUNCTION_ARN", function_arn),
    ];
    let all = defaults
        .into_iter()
        .chain(THREAD_COUNT_VARIABLES.map(|name| (name, threads.as_str())))
        .chain(search_paths.iter().map(|(name, folders)| (*name, folders.as_str())))
        .chain(sdk_settings.iter().map(|(name, value)| (*name, value.as_str())))
        .chain(chosen)
        .chain(reserved);
    all.map(|(name, value)| (name.into(), value.into())).collect()
}

#[test]
fn an_images_extensions_are_found_behind_a_link() {
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(root.path().join("shipped/extensions")).unwrap();
    std::fs::write(root.path().join("shipped/extensions/tracer"), "").unwrap();
    std::os::unix::fs::symlink("/shipped", root.path().join("opt")).unwrap();
    let version = Version { container: Some(Arc::default()), ..Version::default() };

    assert_eq!(find_extensions(&version, Folders { code: root.path(), layers: None }).unwrap(), ["tracer"]);
}

#[test]
fn a_function_is_told_the_log_group_that_it_has_chosen() {
    let integrations = model::Integrations { log_group: Some("/shop/all".into()), ..Default::default() };
    let version = Version { integrations: integrations.into(), ..Version::default() };

    assert_eq!(environment(&version, &[], "", "")["AWS_LAMBDA_LOG_GROUP_NAME"], "/shop/all");
}
