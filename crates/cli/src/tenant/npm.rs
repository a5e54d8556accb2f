//! Installs a Node project's packages afresh, in a copy of it. Where npm would find other packages there than the project's
//! own tools do, this refuses, since a stranger may have published the same names.

use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Result, bail};
use ignore::WalkBuilder;
use indicatif::ProgressBar;
use model::Runtime;
use serde_json::Value;

use super::ignore_rules::IGNORE_FILE;
use super::npm_lock;
use super::pack::run;
use crate::files;

pub const MANIFEST: &str = "package.json";
const LISTS: [&str; 3] = ["dependencies", "optionalDependencies", "peerDependencies"];
const LOCK: &str = "package-lock.json";
const FLAGS: [&str; 5] = ["--install-links", "--no-audit", "--no-fund", "--no-save", "--prefix=."];
/// The project's own scripts that an install runs.
const OWN_SCRIPTS: [&str; 4] = ["install", "postinstall", "prepublish", "prepare"];
const SETTINGS: &str = ".npmrc";
/// They choose registries, versions or a workspace's packages, and npm reads none of them.
const OTHER_TOOLS_FILES: [&str; 8] = [
    "yarn.lock",
    ".yarnrc",
    ".yarnrc.yml",
    "pnpm-lock.yaml",
    "pnpm-workspace.yaml",
    "bun.lock",
    "bun.lockb",
    "bunfig.toml",
];

/// Node reads it only in UTF-8.
pub fn save_manifest(folder: &Path, stage: &Path) -> Result<()> {
    let copy = stage.join(MANIFEST);
    if copy.exists() { save_as_utf8(&folder.join(MANIFEST), &copy) } else { Ok(()) }
}

pub fn install(folder: &Path, runtime: Runtime, stage: &Path, progress: &ProgressBar) -> Result<()> {
    if !stage.join(MANIFEST).exists() {
        return Ok(());
    }
    let (folder, manifest) = (folder.canonicalize()?, files::read_json::<Value>(&folder.join(MANIFEST))?);
    let wanted: Vec<_> = LISTS.iter().filter_map(|list| manifest[list].as_object()).flatten().collect();
    if wanted.is_empty() && manifest.get("scripts").is_none() && manifest.get("workspaces").is_none() {
        return Ok(());
    }
    progress.set_message("Installing package.json");
    if let Some((name, _)) = wanted.iter().find(|(_, source)| source.as_str().is_some_and(leaves_folder)) {
        bail!(
            "the package {name} is outside the project's folder; `npm pack` it into this one, and depend on that file"
        );
    }
    let root = workspace_root(&folder)?;
    let lock = ["npm-shrinkwrap.json", LOCK].iter().map(|name| folder.join(name)).find(|it| it.exists());
    let beside =
        Vec::from_iter(OTHER_TOOLS_FILES.iter().map(|name| folder.join(name)).filter(|it| it.exists()));
    lock.iter().try_for_each(|lock| npm_lock::check(lock, &beside))?;
    let has_members = manifest.get("workspaces").is_some();
    if has_members {
        check_no_member_is_left_out(&folder, stage)?;
    }
    if lock.is_none() && (!wanted.is_empty() || has_members && any_manifest_has_dependencies(stage)?) {
        check_npm_alone_decides(&folder, root)?;
    }

    // These apply even if they are not deployed, and the settings may hold tokens.
    let lent =
        [root.join(SETTINGS), folder.join(SETTINGS), folder.join(LOCK), folder.join("npm-shrinkwrap.json")];
    let mut copies = Vec::new();
    for source in lent.iter().filter(|source| source.exists()) {
        let copy = stage.join(source.file_name().unwrap_or_default());
        if !copy.exists() {
            save_as_utf8(source, &copy)?;
            copies.push(copy);
        } else {
            save_as_utf8(&copy, &copy)?;
        }
    }
    let verb = if stage.join(LOCK).exists() { "ci" } else { "install" };
    let npm =
        |arguments: &[&str]| run(npm_for(runtime, stage)?.args(arguments).args(FLAGS).current_dir(stage));
    let scripts_may_need_tools = has_members
        || manifest.get("devDependencies").is_some()
            && OWN_SCRIPTS.iter().any(|name| manifest["scripts"].get(name).is_some());
    match npm(&[verb, "--omit=dev"]) {
        Err(_) if scripts_may_need_tools => {
            npm(&[verb, "--include=dev"])?;
            npm(&["prune", "--omit=dev", "--ignore-scripts"])?
        }
        done => done?,
    };
    copies.iter().try_for_each(fs::remove_file)?;
    // It names the stage, which differs every time.
    _ = fs::remove_file(stage.join("node_modules/.package-lock.json"));
    remove_bin_links(stage)
}

/// This is the project's own folder, unless that is a member of a workspace.
pub fn workspace_root(folder: &Path) -> Result<&Path> {
    let root = PathBuf::from(run(Command::new("npm").arg("prefix").current_dir(folder))?.trim_end());
    // npm blanks out any part of a path that looks like a token.
    Ok(folder.ancestors().find(|it| it.iter().count() == root.iter().count()).unwrap_or(folder))
}

/// npm reads nothing from settings in UTF-16, and does not say so.
fn save_as_utf8(source: &Path, copy: &Path) -> Result<()> {
    files::replace(copy, files::read(source)?)
}

/// npm chooses releases, and install scripts choose native code, for the Node that runs them. So that is the function's
/// own, if this machine has its image.
fn npm_for(runtime: Runtime, stage: &Path) -> Result<Command> {
    let mut npm = Command::new("npm");
    if image::is_available_offline(runtime) {
        let (image, programs) = (image::prepare(runtime)?, stage.with_file_name("programs"));
        _ = fs::remove_dir_all(&programs);
        fs::create_dir(&programs)?;
        let node = image.locate(image.find_program("node")?).unwrap_or_default();
        std::os::unix::fs::symlink(node, programs.join("node"))?;
        let usual: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
        let path = env::join_paths([&programs].into_iter().chain(&usual))?;
        let works =
            |npm: &mut Command| run(npm.arg("--version").env("PATH", &path).current_dir(stage)).is_ok();
        let find = |name| usual.iter().map(|folder| folder.join(name)).find(|it| it.is_file());
        if works(&mut Command::new("npm")) {
            npm.env("PATH", &path);
        } else if works(&mut Command::new(programs.join("node")))
            && let (Some(own_node), Some(script)) = (find("node"), find("npm"))
            && works(Command::new(&own_node).arg(&script))
        {
            // Debian's npm runs only with Debian's Node. Its install scripts still get the function's.
            npm = Command::new(own_node);
            npm.arg(script).env("PATH", &path);
        }
    } else {
        // node-gyp, node-pre-gyp and prebuild-install choose native code by this.
        npm.env("npm_config_target", format!("{}.0.0", runtime.version()));
    }
    let cpu = if cfg!(target_arch = "aarch64") { "arm64" } else { "x64" };
    npm.args(["--os=linux", "--libc=glibc", &format!("--cpu={cpu}")]);
    Ok(npm)
}

/// Not only the members', since other tools may count other folders among those than npm does.
fn any_manifest_has_dependencies(stage: &Path) -> Result<bool> {
    let entries = WalkBuilder::new(stage).standard_filters(false).build().collect::<Result<Vec<_>, _>>()?;
    let manifests = entries.iter().filter(|entry| entry.file_name() == MANIFEST);
    // One that can't be read may have some.
    Ok(manifests.map(|entry| files::read_json::<Value>(entry.path())).any(|manifest| {
        let Ok(manifest) = manifest else { return true };
        LISTS.iter().any(|list| manifest[list].as_object().is_some_and(|packages| !packages.is_empty()))
    }))
}

fn leaves_folder(source: &str) -> bool {
    let path = Path::new(source.strip_prefix("file:").unwrap_or(source));
    path.components().find(|part| *part != Component::CurDir) == Some(Component::ParentDir)
}

/// If anything that is deployed depends on it, npm would fetch its name from the registry.
fn check_no_member_is_left_out(folder: &Path, stage: &Path) -> Result<()> {
    let members = run(Command::new("npm")
        .args(["exec", "--workspaces", "--offline", "--call=pwd -P"])
        .current_dir(folder));
    let members = match members {
        Err(error) if error.to_string().contains("No workspaces found") => return Ok(()),
        members => members?,
    };
    let (kept, left_out): (Vec<_>, Vec<_>) = (members.lines().map(Path::new).filter(|it| it.is_absolute()))
        .partition(|member| {
            member.strip_prefix(folder).is_ok_and(|it| stage.join(it).join(MANIFEST).exists())
        });
    let manifest_of = |member: &Path| files::read_json::<Value>(&member.join(MANIFEST));
    let deployed = kept.into_iter().chain([folder]).map(manifest_of).collect::<Result<Vec<_>>>()?;
    for member in left_out {
        let manifest = manifest_of(member)?;
        let name = manifest["name"].as_str().or_else(|| member.file_name()?.to_str()).unwrap_or_default();
        if deployed.iter().any(|other| LISTS.iter().any(|list| other[list].get(name).is_some())) {
            bail!(
                "the workspace's package in {} is left out; name it with `!` in {IGNORE_FILE}",
                member.display()
            );
        }
    }
    Ok(())
}

fn check_npm_alone_decides(folder: &Path, root: &Path) -> Result<()> {
    let advice =
        format!("Give this folder a {LOCK} of its own, or bundle the handler and leave {MANIFEST} out");
    if root != folder {
        bail!(
            "the folder is in the workspace {}, whose packages and lock file can't be deployed. {advice}",
            root.display()
        );
    }
    match other_tools_files(folder).first() {
        Some(file) => {
            bail!(
                "packages are installed with npm, which does not read {}. {advice}. \
                 Or pack the packages that are installed here, with the line `!node_modules` in {IGNORE_FILE}",
                file.display()
            )
        }
        None => Ok(()),
    }
}

fn other_tools_files(folder: &Path) -> Vec<PathBuf> {
    let top = folder.ancestors().find(|parent| parent.join(".git").exists());
    let parents = folder.ancestors().take_while(|parent| top.is_none_or(|top| parent.starts_with(top)));
    // Outside a repository only a folder with a manifest can be the root of a workspace.
    let roots = parents.filter(|parent| top.is_some() || parent.join(MANIFEST).exists());
    let files = roots.flat_map(|parent| OTHER_TOOLS_FILES.map(|name| parent.join(name)));
    files.filter(|file| file.exists()).collect()
}

/// Install scripts need npm's links to the packages' programs. The zip would hold them as copies, which don't work
/// outside their packages.
fn remove_bin_links(stage: &Path) -> Result<()> {
    let entries = WalkBuilder::new(stage).standard_filters(false).build().collect::<Result<Vec<_>, _>>()?;
    for entry in entries.iter().filter(|entry| entry.path_is_symlink()) {
        if entry.path().parent().is_some_and(|parent| parent.ends_with("node_modules/.bin")) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
