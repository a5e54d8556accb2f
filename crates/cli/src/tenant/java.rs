//! Checks that a Java project has been built, since `deploy` does not do that.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use zip::ZipArchive;

use super::project::Project;

pub fn check_handler(stage: &Path, project: &Project) -> Result<()> {
    let (class, _) = project.handler().split_once("::").unwrap_or((project.handler(), ""));
    let name = class.replace('.', "/");
    let has_source =
        ["", "src", "src/main/java"].iter().any(|it| stage.join(it).join(format!("{name}.java")).exists());
    let copies = copies_of(stage, &name)?;
    if let Some([(first, _), (other, _)]) = copies.array_windows().find(|[(_, a), (_, b)]| a != b) {
        bail!(
            "{} and {} hold different builds of {class}, and one would hide the other; delete the old one",
            first.strip_prefix(stage)?.display(),
            other.strip_prefix(stage)?.display()
        );
    }
    ensure!(
        !copies.is_empty() || !project.layers.is_empty() && !has_source,
        "{name}.class is neither in the folder nor in a jar in lib/. `deploy` does not build Java: build the project, and copy \
         its jar and those that it needs to lib/"
    );
    Ok(())
}

/// Looks where the runtime does: at the root, and then in the jars in `lib`. Returns each place and the class's bytes.
fn copies_of(stage: &Path, name: &str) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let file = format!("{name}.class");
    let mut copies = Vec::from_iter(fs::read(stage.join(&file)).map(|bytes| (stage.join(&file), bytes)));
    let jars: BTreeSet<_> =
        fs::read_dir(stage.join("lib")).into_iter().flatten().flatten().map(|it| it.path()).collect();
    for path in jars.into_iter().filter(|path| path.extension().is_some_and(|extension| extension == "jar")) {
        let mut jar =
            ZipArchive::new(File::open(&path)?).with_context(|| format!("reading {}", path.display()))?;
        if let Some(index) = jar.index_for_name(&file) {
            let mut bytes = Vec::new();
            jar.by_index(index)?.read_to_end(&mut bytes)?;
            copies.push((path, bytes));
        }
    }
    Ok(copies)
}
