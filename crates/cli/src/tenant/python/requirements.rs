//! Reads `requirements.txt` as pip does, and writes it anew for uv, which takes fewer ways of spelling an option.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use percent_encoding::percent_decode_str;

use crate::files;

pub const FILE: &str = "requirements.txt";
/// The options that take a value, each with its long name.
const VALUED_OPTIONS: [(&str, &str); 16] = [
    ("-c", "constraint"),
    ("-e", "editable"),
    ("-f", "find-links"),
    ("-i", "index-url"),
    ("-r", "requirement"),
    ("--constraint", "constraint"),
    ("--editable", "editable"),
    ("--extra-index-url", "extra-index-url"),
    ("--find-links", "find-links"),
    ("--index-url", "index-url"),
    ("--no-binary", "no-binary"),
    ("--only-binary", "only-binary"),
    ("--pypi-url", "index-url"),
    ("--requirement", "requirement"),
    ("--trusted-host", "trusted-host"),
    ("--use-feature", "use-feature"),
];
/// uv does not read these from a list. [`PipSettings`](super::PipSettings) passes on those that matter.
const UNLISTED_OPTIONS: [&str; 5] = ["pre", "prefer-binary", "require-hashes", "trusted-host", "use-feature"];

/// A list, with those that it includes.
#[derive(Default)]
pub struct Requirements {
    lines: Vec<String>,
    pub constraints: Vec<String>,
    /// Long names without their dashes, and values.
    pub options: Vec<(String, String)>,
    pub has_hashes: bool,
    /// The lists that have been read, each with whether it was read as constraints.
    lists: Vec<(PathBuf, bool)>,
}

impl Requirements {
    pub fn read(path: &Path) -> Result<Self> {
        let mut all = Self::default();
        all.add_list(path, false)?;
        Ok(all)
    }

    fn add_list(&mut self, path: &Path, is_constraint: bool) -> Result<()> {
        let (text, list) = (files::read(path)?, (path.canonicalize()?, is_constraint));
        if self.lists.contains(&list) {
            return Ok(());
        }
        self.lists.push(list);
        // A comment that ends in a backslash does not go on in the next line.
        let lines = text
            .lines()
            .flat_map(|line| line.split('\r'))
            .map(|line| if line.trim_start().starts_with('#') { "" } else { line });
        for line in lines.chain([""]).collect::<Vec<_>>().join("\n").replace("\\\n", "").lines() {
            let line = line.replace('\t', " ");
            match line.split(" #").next().unwrap_or_default().trim() {
                "" => {}
                line if line.starts_with('-') => {
                    self.add_options(line, path).with_context(|| format!("in {}", path.display()))?
                }
                line => {
                    self.has_hashes |= line.contains(" --hash");
                    if is_constraint { &mut self.constraints } else { &mut self.lines }.push(line.into());
                }
            }
        }
        Ok(())
    }

    fn add_options(&mut self, line: &str, list: &Path) -> Result<()> {
        let options = parse_options(line).context("an option lacks its value, or a closing quote")?;
        // An index replaces those of earlier lines.
        if options.iter().any(|(name, _)| name == "index-url") {
            self.options.retain(|(name, _)| !name.ends_with("index-url"));
        }
        for (name, value) in options {
            let beside = list.with_file_name(&value);
            match name.as_str() {
                // uv fetches a URL.
                "requirement" | "constraint" if !expand_variables(&value).contains("://") => {
                    self.add_list(&list.with_file_name(expand_variables(&value)), name == "constraint")?
                }
                "editable" => self.lines.push(if value.contains('/') || value.starts_with(['.', '$']) {
                    value
                } else {
                    format!("./{value}")
                }),
                "find-links" if beside.exists() => self.options.push((name, beside.display().to_string())),
                _ => self.options.push((name, value)),
            }
        }
        Ok(())
    }

    /// One list, with one option on a line, and without the constraints.
    pub fn for_uv(&self) -> String {
        let mut lines = Vec::new();
        for (name, value) in
            self.options.iter().filter(|(name, _)| !UNLISTED_OPTIONS.contains(&name.as_str()))
        {
            let values = value.split(|letter| letter == ',' && name.ends_with("-binary"));
            lines.extend(values.map(|value| format!("--{name} {value}")));
        }
        [lines, self.lines.clone()].concat().join("\n")
    }

    pub fn includes_remote_list(&self) -> bool {
        self.options.iter().any(|(name, _)| name == "requirement")
    }

    /// Whether it says where all of its packages come from.
    pub fn names_source(&self) -> bool {
        let is_source =
            |name: &str| ["index-url", "extra-index-url", "no-index", "find-links"].contains(&name);
        self.options.iter().any(|(name, _)| is_source(name))
    }

    /// The packages that are named by a URL or a path.
    pub fn direct(&self) -> impl Iterator<Item = &str> {
        let is_file = |line: &str| [".whl", ".zip", ".tar.gz"].iter().any(|end| line.ends_with(end));
        self.lines
            .iter()
            .chain(&self.constraints)
            .filter_map(|line| Some(line.split(';').next()?.split(" --").next()?.trim()))
            .filter(move |line| line.contains('/') || line.starts_with('.') || is_file(line))
    }
}

/// A line may have several options, and a long name may be cut short. A marker, which uv exports after an editable
/// folder, stays with that.
fn parse_options(line: &str) -> Option<Vec<(String, String)>> {
    let (mut words, mut options) = (shlex::split(line)?.into_iter(), Vec::<(String, String)>::new());
    while let Some(word) = words.next() {
        if !word.starts_with('-') {
            let marker = line.find(';').map_or("", |at| &line[at..]);
            let value = &mut options.last_mut()?.1;
            *value = format!("{} {marker}", value.trim_end_matches(';')).trim_end().into();
            break;
        }
        let (flag, attached) = match word.starts_with("--") {
            true => word.split_once('=').unwrap_or((&word, "")),
            false => word.split_at_checked(2)?,
        };
        options.push(match VALUED_OPTIONS.iter().find(|(known, _)| known.starts_with(flag)) {
            Some((_, name)) if attached.is_empty() => (name.to_string(), words.next()?),
            Some((_, name)) => (name.to_string(), attached.into()),
            None => (flag.trim_start_matches('-').into(), attached.into()),
        });
    }
    Some(options)
}

pub fn expand_variables(text: &str) -> String {
    std::env::vars_os().fold(text.into(), |text, (name, value)| {
        text.replace(&format!("${{{}}}", name.display()), &value.to_string_lossy())
    })
}

/// The name that a requirement starts with, normalized as in PEP 503.
pub fn package_name(requirement: &str) -> String {
    let name = requirement.split(|it: char| !it.is_ascii_alphanumeric() && !"-_.".contains(it)).next();
    let words: Vec<_> =
        name.unwrap_or_default().split(['-', '_', '.']).filter(|word| !word.is_empty()).collect();
    words.join("-").to_ascii_lowercase()
}

/// The name before the `@` of a requirement that has a URL or a path.
pub fn name_of(line: &str) -> Option<&str> {
    line.split_once('@').map(|(name, _)| name).filter(|name| !name.contains(['/', ':']))
}

/// The URL or path of such a requirement, which need not have a name.
pub fn location_of(line: &str) -> &str {
    name_of(line).map_or(line, |name| line[name.len() + 1..].trim())
}

/// What a path or a `file:` URL names.
pub fn local_path(location: &str) -> Option<PathBuf> {
    let Some(url) = location.trim_start_matches("git+").strip_prefix("file:") else {
        return location.split('[').next().filter(|path| !path.contains("://")).map(PathBuf::from);
    };
    let path = url.strip_prefix("//localhost").or(url.strip_prefix("//")).unwrap_or(url).split('#').next()?;
    Some(percent_decode_str(path).decode_utf8_lossy().as_ref().into())
}
