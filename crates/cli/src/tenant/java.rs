//! Checks that a Java project has been built, since `deploy` does not do that.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zip::ZipArchive;

use super::project::Project;

pub fn check_handler(stage: &Path, project: &Project) -> Result<()> {
    let (class, _) = project.handler().split_once("::").unwrap_or((project.handler(), ""));
    let name = class.replace('.', "/");
    let has_source =
        ["", "src", "src/main/java"].iter().any(|it| stage.join(it).join(format!("{name}.java")).exists());
    ensure!(
        has_class(stage, &name)? || !project.layers.is_empty() && !has_source,
        "{name}.class is neither in the folder nor in a jar in lib/. `deploy` does not build Java: build the project, and copy \
         its jar and those that it needs to lib/"
    );
    Ok(())
}

/// Looks where the runtime does: at the root, and then in the jars in `lib`.
fn has_class(stage: &Path, name: &str) -> Result<bool> {
    let file = format!("{name}.class");
    if stage.join(&file).exists() {
        return Ok(true);
    }
    let jars: Vec<_> =
        fs::read_dir(stage.join("lib")).into_iter().flatten().flatten().map(|it| it.path()).collect();
    for path in jars.iter().filter(|path| path.extension().is_some_and(|extension| extension == "jar")) {
        let jar =
            ZipArchive::new(File::open(path)?).with_context(|| format!("reading {}", path.display()))?;
        if jar.index_for_name(&file).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
