//! Lambda's event filters, which are EventBridge's patterns.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value, json};

use crate::fields::{self, Names};
use crate::tuning::{MAX_FILTER_DEPTH, MAX_FILTER_STEPS};

/// A message passes if any one matches, or if there are none. What does not pass is lost for good, so a message also passes
/// if it can't be read, or if the answer would cost too much.
pub struct Filters {
    patterns: Vec<Pattern>,
    names: Names,
}

enum Pattern {
    All(Vec<Pattern>),
    Any(Vec<Pattern>),
    Field(String, Box<Pattern>),
    Exists(bool),
    Value(Test),
}

/// Of one string, number, boolean or null.
enum Test {
    Equals(Value),
    Prefix(String),
    Suffix(String),
    /// Of a test in lower case.
    IgnoringCase(Box<Test>),
    NoneOf(Vec<Test>),
    Numeric(Vec<(Comparison, f64)>),
}

type Comparison = fn(&f64, &f64) -> bool;

impl Filters {
    pub fn parse(patterns: &[String]) -> Result<Self> {
        let parse = |text: &String| {
            let fields = serde_json::from_str(text).map_err(anyhow::Error::from);
            fields
                .and_then(|fields| Pattern::of_fields(&fields, 0))
                .with_context(|| format!("in the filter {text}"))
        };
        let (patterns, mut names) =
            (patterns.iter().map(parse).collect::<Result<Vec<_>>>()?, Names::default());
        patterns.iter().for_each(|pattern| pattern.add_names(&mut names));
        Ok(Self { patterns, names })
    }

    /// Any other field would match no Kafka record, and so drop them all.
    pub fn are_on_value_only(&self) -> bool {
        self.names.0.keys().all(|name| name == "value")
    }

    /// `record` is an SQS message as its event has it.
    pub fn pass_message(&self, record: &str, body: &str) -> bool {
        let verdict = |steps: &mut usize| {
            let mut message = fields::read(record, &self.names, steps)?;
            let matches = |view| {
                message["body"] = view;
                self.patterns.iter().any(|it| it.matches(Some(&message), steps))
            };
            let passes = self.views("body", body)?.into_iter().any(matches);
            Some(passes || *steps > MAX_FILTER_STEPS)
        };
        self.patterns.is_empty() || verdict(&mut 0).unwrap_or(true)
    }

    /// As on Lambda, a filter for JSON lets a Kafka record of text pass, and the other way round. What is not UTF-8 passes any,
    /// and so does a tombstone.
    pub fn pass_record(&self, value: Option<&[u8]>) -> bool {
        let verdict = |steps: &mut usize| {
            let record = json!({ "value": self.views("value", str::from_utf8(value?).ok()?)?.first()? });
            let is_other_format =
                |(_, it): &(&str, &Pattern)| matches!(it, Pattern::All(_)) != record["value"].is_object();
            let matches =
                |it: &Pattern| it.matches(Some(&record), steps) || it.fields().iter().all(is_other_format);
            Some(self.patterns.iter().any(matches) || *steps > MAX_FILTER_STEPS)
        };
        self.patterns.is_empty() || verdict(&mut 0).unwrap_or(true)
    }

    /// How filters see a message's body: an object as JSON, a list both as text and as JSON, and all else as text.
    /// `None` if a filter names fields within it, and it looks like JSON but can't be read.
    fn views(&self, field: &str, body: &str) -> Option<Vec<Value>> {
        let Some(names) = self.names.0.get(field) else { return Some(vec![Value::Null]) };
        let json = body.trim_start_matches('\u{feff}').trim_ascii_start();
        if !json.trim_start_matches(|it: char| it == '[' || it.is_ascii_whitespace()).starts_with('{') {
            return Some(vec![body.into()]);
        }
        match fields::read(json, names, &mut 0) {
            Some(object @ Value::Object(_)) => Some(vec![object]),
            Some(list) => Some(vec![body.into(), list]),
            None => names.0.is_empty().then(|| vec![body.into()]),
        }
    }
}

impl Pattern {
    fn of_fields(fields: &Map<String, Value>, depth: usize) -> Result<Self> {
        ensure!(!fields.is_empty(), "an object is empty");
        let field = |(name, value): (&String, &Value)| {
            let depth = depth + name.split('.').count();
            ensure!(depth <= MAX_FILTER_DEPTH, "a field is over {MAX_FILTER_DEPTH} levels deep");
            let within = match value {
                Value::Array(choices) if choices.is_empty() => bail!("the list for {name} is empty"),
                Value::Array(choices) if name == "$or" => {
                    let choice =
                        |it: &Value| Self::of_fields(it.as_object().context("$or takes objects")?, depth);
                    return choices.iter().map(choice).collect::<Result<_>>().map(Self::Any);
                }
                Value::Array(choices) => {
                    Self::Any(choices.iter().map(Self::of_choice).collect::<Result<_>>()?)
                }
                Value::Object(fields) => Self::of_fields(fields, depth)?,
                _ => bail!("{name} must have a list or an object, such as [{value}]"),
            };
            Ok(name
                .rsplit('.')
                .fold(within, |within, part| Self::All(vec![Self::Field(part.into(), within.into())])))
        };
        fields.iter().map(field).collect::<Result<_>>().map(Self::All)
    }

    fn add_names(&self, names: &mut Names) {
        for (name, within) in self.fields() {
            within.add_names(names.0.entry(name.into()).or_default());
        }
    }

    fn of_choice(choice: &Value) -> Result<Self> {
        match only_field(choice) {
            Some(("exists", wanted)) => {
                wanted.as_bool().map(Self::Exists).context("exists takes true or false")
            }
            _ => Test::parse(choice).map(Self::Value),
        }
    }

    /// The outermost ones that it names.
    fn fields(&self) -> Vec<(&str, &Self)> {
        match self {
            Self::All(patterns) | Self::Any(patterns) => patterns.iter().flat_map(Self::fields).collect(),
            Self::Field(name, within) => vec![(name, within)],
            Self::Exists(_) | Self::Value(_) => Vec::new(),
        }
    }

    /// A list in the message matches if any of its items does.
    fn matches(&self, value: Option<&Value>, steps: &mut usize) -> bool {
        *steps += 1;
        match (self, value) {
            _ if *steps > MAX_FILTER_STEPS => false,
            (Self::Any(patterns), _) => patterns.iter().any(|it| it.matches(value, steps)),
            (_, Some(Value::Array(items))) if items.is_empty() => self.matches(None, steps),
            (_, Some(Value::Array(items))) => items.iter().any(|item| self.matches(Some(item), steps)),
            (Self::All(patterns), _) => patterns.iter().all(|it| it.matches(value, steps)),
            (Self::Field(name, within), _) => within.matches(value.and_then(|it| it.get(name)), steps),
            (Self::Exists(wanted), _) => *wanted == value.is_some_and(|it| !it.is_object()),
            (Self::Value(test), _) => value.is_some_and(|it| !it.is_object() && test.passes(it, steps)),
        }
    }
}

impl Test {
    fn parse(test: &Value) -> Result<Self> {
        if !test.is_object() && !test.is_array() {
            return Ok(Self::Equals(test.clone()));
        }
        let (operator, operand) =
            only_field(test).with_context(|| format!("{test} must have one operator"))?;
        let text =
            |it: &Value| it.as_str().map(str::to_owned).with_context(|| format!("{operator} takes a string"));
        let affix = |make: fn(String) -> Self| match only_field(operand) {
            Some(("equals-ignore-case", it)) => Ok(Self::IgnoringCase(make(text(it)?.to_lowercase()).into())),
            _ => text(operand).map(make),
        };
        match (operator, operand) {
            ("prefix", _) => affix(Self::Prefix),
            ("suffix", _) => affix(Self::Suffix),
            ("equals-ignore-case", _) => {
                Ok(Self::IgnoringCase(Self::Equals(text(operand)?.to_lowercase().into()).into()))
            }
            ("anything-but", Value::Array(tests)) => {
                tests.iter().map(Self::parse).collect::<Result<_>>().map(Self::NoneOf)
            }
            ("anything-but", _) => Ok(Self::NoneOf(vec![Self::parse(operand)?])),
            ("numeric", Value::Array(terms)) if !terms.is_empty() => {
                let bounds = terms.chunks(2).map(bound).collect::<Option<_>>();
                bounds.map(Self::Numeric).context(r#"numeric takes a list such as [">", 0, "<=", 5]"#)
            }
            _ => bail!("{test} is not a supported operator"),
        }
    }

    fn passes(&self, value: &Value, steps: &mut usize) -> bool {
        *steps += if matches!(self, Self::IgnoringCase(_)) { value.as_str().map_or(1, str::len) } else { 1 };
        match self {
            _ if *steps > MAX_FILTER_STEPS => false,
            Self::Equals(wanted) => {
                wanted == value
                    || (wanted.is_f64() != value.is_f64()
                        && value.is_number()
                        && wanted.as_f64() == value.as_f64())
            }
            Self::Prefix(prefix) => value.as_str().is_some_and(|it| it.starts_with(prefix)),
            Self::Suffix(suffix) => value.as_str().is_some_and(|it| it.ends_with(suffix)),
            Self::IgnoringCase(test) => {
                value.as_str().is_some_and(|it| test.passes(&it.to_lowercase().into(), steps))
            }
            Self::NoneOf(tests) => !tests.iter().any(|test| test.passes(value, steps)),
            Self::Numeric(bounds) => {
                value.as_f64().is_some_and(|it| bounds.iter().all(|(holds, bound)| holds(&it, bound)))
            }
        }
    }
}

fn bound(terms: &[Value]) -> Option<(Comparison, f64)> {
    let comparison: Comparison = match terms[0].as_str()? {
        "=" => f64::eq,
        "<" => f64::lt,
        "<=" => f64::le,
        ">" => f64::gt,
        ">=" => f64::ge,
        _ => return None,
    };
    Some((comparison, terms.get(1)?.as_f64()?))
}

fn only_field(value: &Value) -> Option<(&str, &Value)> {
    let (name, value) = value.as_object().filter(|fields| fields.len() == 1)?.iter().next()?;
    Some((name, value))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(pattern: &str, body: &str) -> bool {
        let filters = Filters::parse(&[format!(r#"{{"body": {pattern}}}"#)]).unwrap();
        filters.pass_message(&json!({ "body": body }).to_string(), body)
    }

    #[test]
    fn patterns_match_as_in_eventbridge() {
        let order =
            r#"{"city": "Oslo", "seats": 4, "tags": ["vip", "late"], "note": null, "buyer": {"id": 7}}"#;
        for (pattern, expected) in [
            (r#"{"city": ["Bergen", "Oslo"], "seats": [4.0]}"#, true),
            (r#"{"city": ["Oslo"], "seats": ["4"]}"#, false),
            (r#"{"tags": ["late"]}"#, true),
            (r#"{"note": [null]}"#, true),
            (r#"{"gift": [null]}"#, false),
            (r#"{"buyer": {"id": [{"numeric": [">", 0, "<=", 7]}]}}"#, true),
            (r#"{"seats": [{"numeric": ["<", 4]}]}"#, false),
            (r#"{"city": [{"prefix": "Os"}]}"#, true),
            (r#"{"city": [{"suffix": {"equals-ignore-case": "LO"}}]}"#, true),
            (r#"{"city": [{"equals-ignore-case": "OSLO"}]}"#, true),
            (r#"{"city": [{"anything-but": ["Oslo"]}]}"#, false),
            (r#"{"city": [{"anything-but": {"prefix": "B"}}]}"#, true),
            (r#"{"gift": [{"anything-but": "x"}]}"#, false),
            (r#"{"gift": {"for": [{"exists": false}]}}"#, true),
            (r#"{"buyer": [{"exists": true}]}"#, false),
            (r#"{"$or": [{"seats": [1]}, {"city": ["Oslo"]}]}"#, true),
            (r#"{"$or": [{"seats": [1]}, {"city": ["Bergen"]}]}"#, false),
        ] {
            assert_eq!(passes(pattern, order), expected, "{pattern}");
        }
        assert!(passes(r#"["42"]"#, "42") && !passes(r#"["42"]"#, order));
    }

    #[test]
    fn all_that_jsons_grammar_allows_is_judged_by_its_fields() {
        let deep = format!("{}1{}", r#"{"a": ["#.repeat(50_000), "]}".repeat(50_000));
        let long = format!("\"{}\"", "x".repeat(4 << 20));
        for odd in [r#""\ud83d""#, r#"{"\ude00": 1}"#, "1e400", &"9".repeat(400), &deep, &long] {
            let body = format!(r#"{{"odd": {odd}, "\ud83d": 0, "k\u0069nd": "order"}}"#);
            assert!(passes(r#"{"kind": ["order"]}"#, &body));
            assert!(!passes(r#"{"kind": ["refund"]}"#, &body) && !passes(r#"{"odd": [7]}"#, &body));
        }
        assert!(passes(r#"{"a": [{"prefix": "Thanks"}]}"#, r#"{"a": "Thanks \ud83d"}"#));
        let is_positive = |body| passes(r#"{"a": [{"numeric": [">", 0]}]}"#, body);
        assert!(is_positive(r#"{"a": 1e400}"#) && !is_positive(r#"{"a": -1e400}"#));
        assert!(is_positive(r#"{"a": 1, "a": 0}"#) && is_positive(r#"{"a": 0, "a": 1}"#));
        assert!(is_positive(r#"[{"a": 1}]"#) && !is_positive(r#"[{"a": 0}]"#) && !is_positive("[INFO] a"));
        assert!(is_positive("\u{feff}{\"a\": 1}\r\n") && !is_positive("\u{feff}{\"a\": 0}\r\n"));
    }

    #[test]
    fn a_name_with_dots_stands_for_nested_objects_on_either_side() {
        let forms =
            [r#"{"a.b.c": X}"#, r#"{"a": {"b.c": X}}"#, r#"{"a.b": {"c": X}}"#, r#"{"a": {"b": {"c": X}}}"#];
        for (pattern, body) in
            forms.iter().flat_map(|pattern| forms.map(|body| (pattern.replace('X', "[1]"), body)))
        {
            assert!(passes(&pattern, &body.replace('X', "1")) && !passes(&pattern, &body.replace('X', "2")));
        }
        assert!(Filters::parse(&[format!(r#"{{"{}": [1]}}"#, "a.".repeat(2000))]).is_err());
    }

    #[test]
    fn a_kafka_record_is_dropped_only_by_a_filter_for_its_format() {
        let records: [&[u8]; 5] = [br#"{"n": 1}"#, br#"{"n": 2}"#, b"yes", b"no", b"\xff"];
        for (pattern, expected) in [
            (r#"{"value": {"n": [1]}}"#, [true, false, true, true, true]),
            (r#"{"value": ["yes"]}"#, [true, true, true, false, true]),
        ] {
            let filters = Filters::parse(&[pattern.into()]).unwrap();
            assert_eq!(records.map(|it| filters.pass_record(Some(it))), expected, "{pattern}");
            assert!(filters.pass_record(None));
        }
    }

    #[test]
    fn a_message_that_cannot_be_judged_is_not_dropped() {
        let pattern = json!({ "a": vec![1; 1000] }).to_string();

        assert!(!passes(&pattern, &json!({ "a": vec![0; 100] }).to_string()));
        assert!(passes(&pattern, &json!({ "a": vec![0; 100_000] }).to_string()));
        assert!(passes(&pattern, r#"{"a": 1, "b": NaN}"#));
        assert!(passes(&pattern, &format!(r#"{{"a": {}1{}}}"#, "[".repeat(9999), "]".repeat(9999))));
    }

    #[test]
    fn a_pattern_that_we_would_misread_is_refused() {
        for bad in [
            "[]",
            "{}",
            r#"{"a": 1}"#,
            r#"{"a": []}"#,
            r#"{"a": [[1]]}"#,
            r#"{"a": [{"wildcard": "*"}]}"#,
            r#"{"a": [{"numeric": [">"]}]}"#,
            r#"{"a": [{"prefix": 1}]}"#,
        ] {
            assert!(Filters::parse(&[bad.into()]).is_err(), "{bad}");
        }
    }
}
