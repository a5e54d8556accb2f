//! The ways in which Lambda's API names a function.

use std::fmt;

use crate::{ApiError, Qualifier, TenantId};

/// `NAME`, `ACCOUNT:function:NAME` or a whole ARN, each perhaps followed by `:QUALIFIER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FunctionName<'a> {
    pub region: Option<&'a str>,
    pub tenant: Option<TenantId>,
    pub name: &'a str,
    pub qualifier: Option<Qualifier>,
}

impl<'a> FunctionName<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (region, rest) = match text.strip_prefix("arn:aws:lambda:") {
            Some(rest) => rest.split_once(':').map(|(region, rest)| (Some(region), rest))?,
            None => (None, text),
        };
        let (tenant, rest) = match rest.split_once(":function:") {
            Some((account, rest)) if account.len() == 12 => (Some(account.parse().ok()?), rest),
            _ if region.is_some() => return None,
            _ => (None, rest),
        };
        let (name, qualifier) = match rest.split_once(':') {
            Some((name, qualifier)) => (name, Some(Qualifier::parse(qualifier)?)),
            None => (rest, None),
        };
        is_name(name, 64).then_some(Self { region, tenant, name, qualifier })
    }

    /// Refuses the ARN of a function in another region, or with something else in the region's place.
    pub fn check_region(&self, here: &str) -> Result<(), ApiError> {
        match self.region.filter(|region| *region != here) {
            None => Ok(()),
            Some(other) if other.ends_with(|last: char| last.is_ascii_digit()) => {
                Err(ApiError::not_found(format!("Functions from '{other}' are not reachable in '{here}'.")))
            }
            Some(_) => Err(ApiError::malformed("functionName", format!("name a region, such as '{here}'"))),
        }
    }
}

impl Qualifier {
    pub fn parse(text: &str) -> Option<Self> {
        (text == "$LATEST" || is_name(text, 128)).then(|| text.into())
    }
}

/// Whether `text` may name a tenant, a function, an alias or a layer.
pub fn is_name(text: &str, longest: usize) -> bool {
    (1..=longest).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_')
}

pub fn function_arn(
    region: &str,
    tenant: TenantId,
    name: &str,
    qualifier: Option<impl fmt::Display>,
) -> String {
    match qualifier {
        Some(qualifier) => format!("arn:aws:lambda:{region}:{tenant}:function:{name}:{qualifier}"),
        None => format!("arn:aws:lambda:{region}:{tenant}:function:{name}"),
    }
}

pub fn unqualified_arn(region: &str, tenant: TenantId, function: &str) -> String {
    function_arn(region, tenant, function, None::<&str>)
}

pub fn schedule_group_arn(region: &str, tenant: TenantId, name: &str) -> String {
    format!("arn:aws:scheduler:{region}:{tenant}:schedule-group/{name}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_a_name_is_understood() {
        for prefix in ["", "000000000007:function:", "arn:aws:lambda:local-1:000000000007:function:"] {
            let text = format!("{prefix}checkout:live");
            let parsed = FunctionName::parse(&text).unwrap();
            assert_eq!((parsed.name, parsed.qualifier), ("checkout", Some("live".into())));
            assert_eq!(parsed.tenant, (!prefix.is_empty()).then_some(TenantId(7)));
        }
        for bad in ["", "a/b", "a:", "a:b:c", "7:function:a", "arn:aws:lambda:local-1:a", &"a".repeat(65)] {
            assert_eq!(FunctionName::parse(bad), None, "{bad}");
        }
    }
}
