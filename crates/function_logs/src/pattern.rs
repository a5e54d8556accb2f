//! CloudWatch's filter patterns. Those for plain text look like `error "out of seats" -test ?card ?voucher`.

use std::str::FromStr;

use anyhow::{Result, ensure};

use crate::json_pattern::JsonPattern;
use crate::quoted::split_quoted;

/// A line matches if it has every plain term, no `-term`, and one `?term` if there are any.
#[derive(Clone, Debug, Default)]
pub struct LogPattern {
    all: Vec<String>,
    none: Vec<String>,
    any: Vec<String>,
    json: Option<JsonPattern>,
}

impl LogPattern {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.none.is_empty() && self.any.is_empty() && self.json.is_none()
    }

    pub fn matches(&self, line: &str) -> bool {
        let has = |term: &String| line.contains(term);
        self.all.iter().all(has)
            && !self.none.iter().any(has)
            && (self.any.is_empty() || self.any.iter().any(has))
            && self.json.as_ref().is_none_or(|json| json.matches(line))
    }
}

impl FromStr for LogPattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut pattern, mut rest) = (Self::default(), text.trim_start());
        if rest.starts_with('{') {
            return Ok(Self { json: Some(rest.parse()?), ..pattern });
        }
        ensure!(!rest.starts_with('['), "Space-delimited patterns are not supported");
        while !rest.is_empty() {
            let (terms, text) = match rest.split_at_checked(1) {
                Some(("-", text)) => (&mut pattern.none, text),
                Some(("?", text)) => (&mut pattern.any, text),
                _ => (&mut pattern.all, rest),
            };
            let (term, after) = match text.strip_prefix('"') {
                Some(quoted) => split_quoted(quoted, '"')?,
                None => {
                    let (term, after) = text.split_once(char::is_whitespace).unwrap_or((text, ""));
                    ensure!(!term.starts_with('%'), "Regular expressions are not supported");
                    ensure!(!term.starts_with('{'), "A JSON pattern can't be combined with terms");
                    (term.to_owned(), after)
                }
            };
            terms.extend(Some(term).filter(|term| !term.trim().is_empty()));
            rest = after.trim_start();
        }
        Ok(pattern)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_can_be_escaped_and_what_is_not_served_is_refused_anywhere() {
        let pattern: LogPattern = r#""\"level\":\"ERROR\"""#.parse().unwrap();
        assert!(pattern.matches(r#"{"level":"ERROR"}"#) && !pattern.matches(r#"{"level":"INFO"}"#));
        for pattern in ["level %ERR.R%", "?%a% ?b", "error { $.a = 1 }"] {
            assert!(pattern.parse::<LogPattern>().is_err(), "{pattern}");
        }
    }

    #[test]
    fn terms_combine_as_in_cloudwatch() {
        let matches = |pattern: &str| pattern.parse::<LogPattern>().unwrap().matches("error: out of séats");
        for pattern in ["", "\" \"", "error séats", "\"out of\"", "-warning", "?warning ?error", "é"] {
            assert!(matches(pattern), "{pattern}");
        }
        for pattern in ["Error", "error card", "\"of out\"", "error -\"out of\"", "?card ?voucher"] {
            assert!(!matches(pattern), "{pattern}");
        }
        assert!(
            "[ip, status = 404]".parse::<LogPattern>().is_err() && "\"open".parse::<LogPattern>().is_err()
        );
    }
}
