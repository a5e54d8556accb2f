//! Reads the fields of a message that its filters name, from any text that JSON's grammar allows.
//!
//! A [`Value`] can't hold half of a surrogate pair, a number beyond `f64` or deep nesting. A [`RawValue`] can, so a message is
//! taken apart a level at a time, and only what a filter looks at becomes a `Value`.

use std::collections::HashMap;
use std::fmt;

use serde::Deserializer;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::map::Entry;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::tuning::{FILTER_BYTES_PER_STEP, FILTER_STEPS_PER_VALUE, MAX_FILTER_DEPTH, MAX_FILTER_STEPS};

/// A tree of fields' names. As in EventBridge, a name with dots stands for nested objects.
#[derive(Default)]
pub struct Names(pub HashMap<String, Names>);

/// `None` if it is not JSON, or would take too many steps.
pub fn read(json: &str, names: &Names, steps: &mut usize) -> Option<Value> {
    Reader { names, depth: 0, steps }.read(serde_json::from_str(json).ok()?)
}

struct Reader<'a> {
    names: &'a Names,
    depth: usize,
    steps: &'a mut usize,
}

impl Reader<'_> {
    fn read(self, raw: &RawValue) -> Option<Value> {
        let text = raw.get();
        *self.steps += FILTER_STEPS_PER_VALUE + text.len() / FILTER_BYTES_PER_STEP;
        if *self.steps > MAX_FILTER_STEPS || self.depth > MAX_FILTER_DEPTH {
            return None;
        }
        let mut json = serde_json::Deserializer::from_str(text);
        match text.as_bytes().first()? {
            b'{' | b'[' => json.deserialize_any(self).ok(),
            b'"' => LossyText.deserialize(&mut json).ok().map(Value::String),
            _ => (serde_json::from_str(text).ok())
                .or_else(|| Some(text.parse::<f64>().ok()?.clamp(f64::MIN, f64::MAX).into())),
        }
    }

    fn read_part<E: de::Error>(&mut self, raw: &RawValue, names: &Names) -> Result<Value, E> {
        let reader = Reader { names, depth: self.depth + 1, steps: self.steps };
        reader.read(raw).ok_or_else(|| E::custom("too many steps"))
    }
}

impl<'de> Visitor<'de> for Reader<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object or a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(raw) = list.next_element()? {
            items.push(self.read_part(raw, self.names)?);
        }
        Ok(items.into())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut fields: A) -> Result<Value, A::Error> {
        let mut object = Value::Object(Map::new());
        while let Some(name) = fields.next_key_seed(LossyText)? {
            let raw = fields.next_value()?;
            *self.steps += 1;
            if let Some(names) = name.split('.').try_fold(self.names, |names, part| names.0.get(part)) {
                let nest = |value, part: &str| Value::from_iter([(part, value)]);
                merge(&mut object, name.rsplit('.').fold(self.read_part(raw, names)?, nest));
            }
        }
        Ok(object)
    }
}

/// A name that comes twice keeps both of its values, so that either can match.
fn merge(old: &mut Value, new: Value) {
    match (old, new) {
        (Value::Object(old), Value::Object(new)) => {
            for (name, value) in new {
                match old.entry(name) {
                    Entry::Occupied(entry) => merge(entry.into_mut(), value),
                    Entry::Vacant(entry) => _ = entry.insert(value),
                }
            }
        }
        (Value::Array(items), new) => items.push(new),
        (old, new) => *old = vec![old.take(), new].into(),
    }
}

/// A string in which half of a surrogate pair becomes replacement characters.
struct LossyText;

impl<'de> DeserializeSeed<'de> for LossyText {
    type Value = String;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<String, D::Error> {
        from.deserialize_bytes(self)
    }
}

impl Visitor<'_> for LossyText {
    type Value = String;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<String, E> {
        Ok(String::from_utf8_lossy(bytes).into_owned())
    }
}
