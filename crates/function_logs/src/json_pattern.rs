//! CloudWatch's patterns for JSON lines: `{ $.level = "ERROR" && ($.seats[0].row > 3 || $.card NOT EXISTS) }`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::quoted::split_quoted;

const MAX_NESTING: usize = 16;
/// Longer operators come before their prefixes.
const COMPARISONS: [(&str, &[Ordering]); 6] = [
    ("!=", &[Ordering::Less, Ordering::Greater]),
    ("<=", &[Ordering::Less, Ordering::Equal]),
    (">=", &[Ordering::Greater, Ordering::Equal]),
    ("=", &[Ordering::Equal]),
    ("<", &[Ordering::Less]),
    (">", &[Ordering::Greater]),
];

#[derive(Clone, Debug)]
pub enum JsonPattern {
    Any(Vec<Self>),
    All(Vec<Self>),
    Field(Vec<Step>, Test),
}

/// One part of a selector such as `$.seats[*].row`.
#[derive(Clone, Debug)]
pub enum Step {
    /// Of an object's member, or the index of an array's.
    Name(String),
    Wildcard,
}

impl Step {
    /// A [`Value`] can't hold half of a surrogate pair, a number beyond `f64` or deep nesting, so a line is taken apart a level
    /// at a time, and its strings are read as bytes.
    fn select<'a>(&self, parent: &'a RawValue) -> Vec<&'a RawValue> {
        if parent.get().starts_with('[') {
            let items: Vec<&RawValue> = serde_json::from_str(parent.get()).unwrap_or_default();
            let Self::Name(name) = self else { return items };
            return Vec::from_iter(name.parse().ok().and_then(|it: usize| items.get(it).copied()));
        }
        let members: BTreeMap<Bytes, &RawValue> = serde_json::from_str(parent.get()).unwrap_or_default();
        match self {
            Self::Name(name) => Vec::from_iter(members.get(name.as_bytes()).copied()),
            Self::Wildcard => members.into_values().collect(),
        }
    }
}

/// `None` for an object or an array.
fn scalar(field: &RawValue) -> Option<Value> {
    let text = field.get();
    match text.as_bytes().first()? {
        b'{' | b'[' => None,
        b'"' => Some(String::from_utf8_lossy(&serde_json::from_str::<Bytes>(text).ok()?).into()),
        _ => (text.parse().ok()).or_else(|| Some(text.parse::<f64>().ok()?.clamp(f64::MIN, f64::MAX).into())),
    }
}

#[derive(Clone, Debug)]
pub enum Test {
    Missing,
    Is(Value),
    Compare(&'static [Ordering], String),
}

impl JsonPattern {
    /// The object may follow other text, such as the time and level of a `console` record.
    pub fn matches(&self, line: &str) -> bool {
        let object = line.find('{').and_then(|start| serde_json::from_str(&line[start..]).ok());
        object.is_some_and(|object| self.holds_for(object))
    }

    fn holds_for(&self, object: &RawValue) -> bool {
        match self {
            Self::Any(parts) => parts.iter().any(|part| part.holds_for(object)),
            Self::All(parts) => parts.iter().all(|part| part.holds_for(object)),
            Self::Field(steps, test) => {
                let select =
                    |fields: Vec<_>, step: &Step| fields.into_iter().flat_map(|it| step.select(it)).collect();
                let fields = steps.iter().fold(vec![object], select);
                match test {
                    Test::Missing => fields.is_empty(),
                    Test::Is(value) => fields.iter().any(|field| scalar(field).as_ref() == Some(value)),
                    Test::Compare(accepted, operand) => fields
                        .iter()
                        .filter_map(|field| compare(field, operand))
                        .any(|order| accepted.contains(&order)),
                }
            }
        }
    }
}

/// A `*` in the operand stands for any text.
fn compare(field: &RawValue, operand: &str) -> Option<Ordering> {
    let as_text = |text: &str| if matches_glob(text, operand) { Ordering::Equal } else { text.cmp(operand) };
    if operand == "*" {
        return Some(Ordering::Equal);
    }
    let field = &scalar(field)?;
    match field {
        Value::String(text) => Some(as_text(text)),
        Value::Number(number) if !operand.contains('*') => match number.as_i128().zip(operand.parse().ok()) {
            Some((exact, operand)) => Some(exact.cmp(&operand)),
            None => number.as_f64()?.partial_cmp(&operand.parse().ok()?),
        },
        Value::Number(_) | Value::Bool(_) => Some(as_text(&field.to_string())),
        _ => None,
    }
}

fn matches_glob(text: &str, glob: &str) -> bool {
    let Some((first, rest)) = glob.split_once('*') else { return text == glob };
    let (middle, last) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inner = text.strip_prefix(first).and_then(|text| text.strip_suffix(last));
    inner
        .and_then(|inner| middle.split('*').try_fold(inner, |text, part| Some(text.split_once(part)?.1)))
        .is_some()
}

impl FromStr for JsonPattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parser = Parser(text);
        parser.expect("{")?;
        let pattern = parser.alternatives(0)?;
        parser.expect("}")?;
        ensure!(parser.0.trim().is_empty(), "The pattern goes on after its closing brace");
        Ok(pattern)
    }
}

/// A recursive descent parser, which holds the text that is left.
struct Parser<'a>(&'a str);

impl<'a> Parser<'a> {
    fn alternatives(&mut self, depth: usize) -> Result<JsonPattern> {
        ensure!(depth <= MAX_NESTING, "The pattern's parentheses are nested too deeply");
        let conjunction =
            |parser: &mut Self| parser.list("&&", |parser| parser.term(depth)).map(JsonPattern::All);
        self.list("||", conjunction).map(JsonPattern::Any)
    }

    fn list(
        &mut self,
        separator: &str,
        item: impl Fn(&mut Self) -> Result<JsonPattern>,
    ) -> Result<Vec<JsonPattern>> {
        let mut items = vec![item(self)?];
        while self.accept(separator) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn term(&mut self, depth: usize) -> Result<JsonPattern> {
        if self.accept("(") {
            let inner = self.alternatives(depth + 1)?;
            return self.expect(")").map(|()| inner);
        }
        self.expect("$")?;
        let mut steps = Vec::new();
        while self.0.starts_with(['.', '[']) {
            steps.push(self.step()?);
        }
        ensure!(!steps.is_empty(), "The pattern needs a field's name at '{}'", self.0);
        Ok(JsonPattern::Field(steps, self.test()?))
    }

    fn step(&mut self) -> Result<Step> {
        self.accept(".");
        let is_bracketed = self.accept("[");
        let step = match self.quoted()? {
            Some(name) => Step::Name(name),
            None => match self.bare_word(".[]")? {
                "*" => Step::Wildcard,
                name => {
                    let is_served =
                        if is_bracketed { name.parse::<usize>().is_ok() } else { !name.contains('*') };
                    ensure!(is_served, "The selector '{name}' is not supported");
                    Step::Name(name.into())
                }
            },
        };
        if is_bracketed {
            self.expect("]")?;
        }
        Ok(step)
    }

    fn test(&mut self) -> Result<Test> {
        if let Some((_, accepted)) = COMPARISONS.iter().find(|(operator, _)| self.accept(operator)) {
            ensure!(!self.accept("%"), "Regular expressions are not supported");
            let operand = self.quoted()?.map_or_else(|| self.bare_word("").map(String::from), Ok)?;
            return Ok(Test::Compare(accepted, operand));
        }
        Ok(match (self.bare_word("")?, self.bare_word("")?) {
            ("NOT", "EXISTS") => Test::Missing,
            ("IS", "NULL") => Test::Is(Value::Null),
            ("IS", "TRUE") => Test::Is(true.into()),
            ("IS", "FALSE") => Test::Is(false.into()),
            (first, second) => bail!("The pattern has an unknown test, '{first} {second}'"),
        })
    }

    fn quoted(&mut self) -> Result<Option<String>> {
        let Some(quote) = self.0.chars().next().filter(|it| matches!(it, '"' | '\'')) else {
            return Ok(None);
        };
        let (text, rest) = split_quoted(&self.0[1..], quote)?;
        self.0 = rest;
        Ok(Some(text))
    }

    /// It ends at a space, an operator, or one of `also_ends`.
    fn bare_word(&mut self, also_ends: &str) -> Result<&'a str> {
        let text = self.0.trim_start();
        let is_end = |it: char| it.is_whitespace() || "=!<>(){}&|".contains(it) || also_ends.contains(it);
        let end = text.find(is_end).filter(|end| *end > 0);
        let (word, rest) =
            text.split_at(end.with_context(|| format!("The pattern is incomplete at '{text}'"))?);
        self.0 = rest;
        Ok(word)
    }

    fn accept(&mut self, token: &str) -> bool {
        self.0 = self.0.trim_start();
        self.0.strip_prefix(token).map(|rest| self.0 = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        ensure!(self.accept(token), "The pattern needs '{token}' at '{}'", self.0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wildcards_quoted_names_and_large_numbers_match_and_other_selectors_are_refused() {
        let line =
            r#"{"latency": 50, "tags": ["a", "b"], "a.b": 1, "id": 9007199254740992, "said": "a \"b\" c"}"#;
        let matches =
            |pattern: &str| format!("{{{pattern}}}").parse::<JsonPattern>().map(|it| it.matches(line)).ok();
        for pattern in [
            "$.latency = *",
            "$.latency = 5*",
            r#"$.tags[*] = "b""#,
            "$.* = 50",
            "$.['a.b'] = 1",
            "$.id = 9007199254740992",
            r#"$.said = "a \"b\" c""#,
            "$.said = a*c",
        ] {
            assert_eq!(matches(pattern), Some(true), "{pattern}");
        }
        for pattern in ["$.id = 9007199254740993", "$.tags[*] = c", "$.other = *", "$.said = a*b"] {
            assert_eq!(matches(pattern), Some(false), "{pattern}");
        }
        for pattern in ["$..id = 1", "$.tags[0:1] = a", "$.tags[-1] = b", "$.lat* = 50", "$latency = 50"] {
            assert_eq!(matches(pattern), None, "{pattern}");
        }
    }

    #[test]
    fn fields_are_compared_as_in_cloudwatch() {
        let line = r#"INFO {"level": "ERROR", "seats": [{"row": 4}], "paid": false, "note": null}"#;
        let matches =
            |pattern: &str| format!("{{{pattern}}}").parse::<JsonPattern>().map(|it| it.matches(line)).ok();
        for pattern in [
            r#"$.level = "ERROR""#,
            "$.level=ERR* && $.seats[0].row >= 4",
            "$.level != INFO && ($.card = 1 || $.paid IS FALSE)",
            "$.note IS NULL && $.card NOT EXISTS",
        ] {
            assert_eq!(matches(pattern), Some(true), "{pattern}");
        }
        for pattern in ["$.level = error", "$.seats[0].row < 4", "$.card != 1", "$.paid IS TRUE"] {
            assert_eq!(matches(pattern), Some(false), "{pattern}");
        }
        for pattern in ["", "$.level", "$.level = ", "level = 1", "$.a = %x%", &"(".repeat(1000)] {
            assert_eq!(matches(pattern), None, "{pattern}");
        }
    }
}
