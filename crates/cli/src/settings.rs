//! Settings in files, which must also open in the releases before and after the one that wrote them.

use anyhow::{Context, Result, bail};
use model::Settings;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Map, Value};

use crate::output::note;

struct Removed {
    name: &'static str,
    /// Its last default, as JSON. Release 0.1.0 wrote every default into every machine's file.
    default: &'static str,
    /// Whether it would be unsafe to ignore any other value.
    is_refused: bool,
    /// `VALUE` stands for the one that was given.
    advice: &'static str,
}

const LOGS_ADVICE: &str = "Logs are no longer trimmed; `log_mb_per_day` limits them";
const REMOVED: &[Removed] = &[
    Removed { name: "batch_window_us", default: "0", is_refused: false, advice: "Links batch by themselves" },
    Removed { name: "lend_cgroup_files", default: "null", is_refused: false, advice: "Nothing replaces it" },
    Removed { name: "log_quota_mb", default: "256", is_refused: false, advice: LOGS_ADVICE },
    Removed { name: "log_store_mb", default: "4096", is_refused: false, advice: LOGS_ADVICE },
    Removed {
        name: "reachable_networks",
        default: "[]",
        is_refused: true,
        advice: "It opened its networks to every tenant. Take it out of the cluster file (with `up`, give --set \
                 'reachable_networks=[]'). Then, for each tenant that needs them, run `lanternfish tenant grant NAME VALUE`",
    },
    Removed {
        name: "simulated_sandboxes",
        default: "false",
        is_refused: true,
        advice: "Simulated sandboxes are part of lanternfish-lab; see crates/lab/README.md",
    },
];

/// Reads those of a cluster file.
pub fn parse(mut given: toml::Table) -> Result<Settings> {
    check_removed(&serde_json::to_value(&given)?)?.iter().for_each(|ignored| note!("{ignored}"));
    given.retain(|name, _| !is_removed(name));
    given.try_into().context("in the settings")
}

/// Returns a note for each removed setting that is given and can be ignored, and fails if one can't be.
pub fn check_removed(given: &Value) -> Result<Vec<String>> {
    let mut notes = Vec::new();
    for Removed { name, default, is_refused, advice } in REMOVED {
        if let Some(value) = given.get(name).map(Value::to_string).filter(|value| value != default) {
            let words = value.replace(['[', ']', '"'], "").replace(',', " ");
            let note = format!("`{name}` has been removed. {}", advice.replace("VALUE", &words));
            if *is_refused {
                bail!(note);
            }
            notes.push(note);
        }
    }
    Ok(notes)
}

fn is_removed(name: &str) -> bool {
    REMOVED.iter().any(|removed| removed.name == name)
}

/// Leaves the defaults out. The release before would refuse those that it lacks, and the one after may have better ones.
pub fn serialize<S: Serializer>(settings: &Settings, to: S) -> Result<S::Ok, S::Error> {
    let [given, defaults] =
        [settings, &Settings::default()].map(|it| serde_json::to_value(it).map_err(ser::Error::custom));
    let mut given = given?;
    remove_defaults(&mut given, &defaults?);
    given.serialize(to)
}

fn remove_defaults(given: &mut Value, defaults: &Value) {
    if let Value::Object(table) = given {
        table.retain(|name, value| *value != defaults[name]);
        table.iter_mut().for_each(|(name, value)| remove_defaults(value, &defaults[name]));
    }
}

/// Refuses no removed setting, since `down` must work on any folder.
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Settings, D::Error> {
    let mut given = Map::deserialize(from)?;
    given.retain(|name, _| !is_removed(name));
    serde_json::from_value(given.into()).map_err(de::Error::custom)
}
