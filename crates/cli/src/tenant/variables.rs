//! Which environment variables a deploy gives its version.
//!
//! A version is published from `$LATEST`, which all aliases share. What was set there in another way, such as a secret from the AWS
//! CLI, is meant for all of them. What a deploy set or removed is meant only for that deploy's alias. To tell the two apart, each deploy
//! lists its choices in one more variable, which therefore changes at the same moment as they do.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Error, Result, bail};
use base64::prelude::{BASE64_URL_SAFE, Engine};

use super::lambda::{Alias, Configuration, FUNCTIONS, all_pages};
use super::project::PROJECT_FILE;
use crate::api::Api;

/// A digest for each variable that a deploy chose. It covers the value, so a variable that is changed in another way is no longer listed.
pub const CHOICES: &str = "LANTERNFISH_DEPLOYED";
const DIGEST_CHARS: usize = 6;

pub type Variables = BTreeMap<String, String>;

/// What one deploy asks for.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub alias: &'a str,
    pub set: &'a Variables,
    pub unset: &'a [String],
}

/// The variables of what each alias runs.
pub type ByAlias = BTreeMap<String, Variables>;

/// Of an alias with a canary, the newer version counts.
pub async fn by_alias(api: &Api, function: &str) -> Result<ByAlias> {
    let mut found = ByAlias::new();
    for alias in all_pages::<Alias>(api, &format!("{FUNCTIONS}/{function}/aliases"), "Aliases").await? {
        if let Some(newest) = alias.versions().filter_map(|version| version.parse::<u64>().ok()).max() {
            let version = Configuration::of(api, function, &newest.to_string()).await?;
            found.insert(alias.name, version.environment.variables);
        }
    }
    Ok(found)
}

impl Wanted<'_> {
    pub fn merge(self, mut latest: Variables, mut others: ByAlias) -> Result<Variables> {
        let (listed, own) = (latest.remove(CHOICES), others.remove(self.alias));
        let own = own.unwrap_or_default();
        if listed.is_none() {
            self.check_none_is_anothers(&latest, &own, &others)?;
        }
        let listed: BTreeSet<_> = listed.iter().flat_map(|it| it.as_bytes().chunks(DIGEST_CHARS)).collect();
        let known = [&latest, &own, self.set].into_iter().chain(others.values()).flat_map(Variables::keys);
        let names: BTreeSet<_> = known.filter(|name| *name != CHOICES).collect();

        let (mut merged, mut choices, mut has_shared) = (Variables::new(), String::new(), false);
        for name in names {
            let (value, is_chosen) = if self.names(name) {
                (self.set.get(name), true)
            } else if listed.contains(digest(name, latest.get(name)).as_bytes()) {
                (own.get(name), true)
            } else {
                (latest.get(name), false)
            };
            // That a variable is left out matters only to an alias that has it.
            if is_chosen && (value.is_some() || others.values().any(|other| other.contains_key(name))) {
                choices += &digest(name, value);
            }
            has_shared |= value.is_some() && !is_chosen;
            merged.extend(value.map(|value| (name.clone(), value.clone())));
        }
        // Even an empty list tells the other aliases that they may have the rest.
        if !choices.is_empty() || has_shared {
            merged.insert(CHOICES.into(), choices);
        }
        Ok(merged)
    }

    fn names(self, name: &String) -> bool {
        self.set.contains_key(name) || self.unset.contains(name)
    }

    /// An older release lists no choices, and replacing all variables drops the list.
    fn check_none_is_anothers(self, latest: &Variables, own: &Variables, others: &ByAlias) -> Result<()> {
        let new = latest.iter().filter(|(name, value)| !self.names(name) && own.get(*name) != Some(value));
        for (name, value) in new {
            if let Some((other, _)) = others.iter().find(|(_, theirs)| theirs.get(name) == Some(value)) {
                bail!(
                    "{name} has the value that the alias {other} runs with, and may be meant only for that. Deploy to {other} again \
                     first, with all of its own variables in the file, which records whose it is. Or set it in {PROJECT_FILE}, or give `--unset {name}`"
                );
            }
        }
        Ok(())
    }
}

/// The cluster counts our variable too.
pub fn explain(error: Error) -> Error {
    match error.to_string().contains("variables take") {
        true => error.context(format!(
            "`deploy` adds {CHOICES}, with {DIGEST_CHARS} bytes for each variable that it sets"
        )),
        false => error,
    }
}

/// `None` stands for leaving the variable out.
fn digest(name: &str, value: Option<&String>) -> String {
    let text = value.map_or_else(|| name.to_owned(), |value| format!("{name}={value}"));
    BASE64_URL_SAFE.encode(package::hash(text.as_bytes()).0)[..DIGEST_CHARS].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Function {
        latest: Variables,
        aliases: ByAlias,
    }

    fn parse(text: &str) -> Variables {
        let pairs = text.split_whitespace().filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }

    impl Function {
        /// `file` is like `A=1 B=2 -C`, where the last is `--unset C`.
        fn upload(&mut self, alias: &str, file: &str) -> Result<()> {
            let unset: Vec<_> =
                file.split(' ').filter_map(|it| it.strip_prefix('-')).map(Into::into).collect();
            let wanted = Wanted { alias, set: &parse(file), unset: &unset };
            self.latest = wanted.merge(self.latest.clone(), self.aliases.clone())?;
            Ok(())
        }

        fn deploy(&mut self, alias: &str, file: &str) -> String {
            self.upload(alias, file).unwrap();
            self.aliases.insert(alias.into(), self.latest.clone());
            let shown = self.latest.iter().filter(|(name, _)| *name != CHOICES);
            shown.map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(" ")
        }
    }

    #[test]
    fn each_alias_keeps_its_own_variables_and_gets_no_others() {
        let mut shop = Function::default();
        assert_eq!(shop.deploy("staging", "FAKE=1"), "FAKE=1");
        assert_eq!(shop.deploy("live", "CARDS=real"), "CARDS=real");
        assert_eq!(shop.deploy("test", ""), "");
        assert_eq!(shop.deploy("staging", ""), "FAKE=1");
        assert_eq!(shop.deploy("live", ""), "CARDS=real");
    }

    #[test]
    fn what_is_set_or_removed_in_another_way_applies_to_every_alias() {
        let mut shop = Function::default();
        shop.deploy("live", "");
        for secret in ["KEY=1", "KEY=2", ""] {
            shop.latest.remove("KEY");
            shop.latest.extend(parse(secret));
            assert_eq!([shop.deploy("staging", ""), shop.deploy("live", "")], [secret; 2]);
        }
    }

    #[test]
    fn a_secret_outlasts_another_aliass_own_value_and_its_removal() {
        let mut shop = Function { latest: parse("KEY=real"), ..Function::default() };
        shop.deploy("live", "");
        for (file, staged) in [("KEY=test", "KEY=test"), ("-KEY", "")] {
            assert_eq!(shop.deploy("staging", file), staged);
            assert_eq!(shop.deploy("live", ""), "KEY=real");
        }
        shop.latest.extend(parse("KEY=new"));
        assert_eq!(shop.deploy("live", ""), "KEY=new");
    }

    #[test]
    fn a_deploy_that_failed_leaves_nothing_to_the_next() {
        let mut shop = Function::default();
        shop.deploy("live", "DB=live");
        shop.upload("staging", "DB=staging FAKE=1").unwrap();
        assert_eq!(shop.deploy("live", ""), "DB=live");
    }

    #[test]
    fn deploying_again_changes_nothing() {
        let mut shop = Function { latest: parse("KEY=1 OLD=1"), ..Function::default() };
        for (alias, file) in [("live", "DB=live"), ("staging", "FAKE=1 -KEY"), ("live", "DB=live -OLD")] {
            shop.deploy(alias, file);
            let first = shop.latest.clone();
            shop.deploy(alias, file);
            assert_eq!(shop.latest, first);
        }
    }

    #[test]
    fn what_an_older_release_gave_another_alias_stops_the_deploy_until_it_is_known_whose_it_is() {
        let staged = parse("FAKE=1 KEY=1");
        let aliases = [("live".into(), parse("")), ("staging".into(), staged.clone())].into();
        let mut shop = Function { latest: staged, aliases };
        assert!(shop.upload("live", "").is_err());
        assert!(shop.upload("new", "").is_err());

        shop.deploy("staging", "FAKE=1");
        assert_eq!(shop.deploy("live", ""), "KEY=1");
    }
}
