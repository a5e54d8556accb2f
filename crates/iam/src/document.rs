//! Reads policy documents, and refuses those that would protect less here than on AWS.

use http::StatusCode;
use model::{ApiError, PolicyDocument, PolicyRule, TenantId};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::ENFORCED;
use crate::wildcards::Text;

/// AWS's limit for all of a role's inline policies, which leaves out white space.
const MAX_DOCUMENT_CHARS: usize = 10_240;
const MAX_DOCUMENT_BYTES: usize = 64 << 10;
/// Every function does these, whatever its role says.
const UNDENIABLE: [&str; 2] = ["logs:CreateLogStream", "logs:PutLogEvents"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Document {
    #[serde(rename = "Version")]
    _version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Statement {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: Effect,
    principal: Option<Value>,
    action: Option<Texts>,
    not_action: Option<Texts>,
    resource: Option<Texts>,
    not_resource: Option<Texts>,
    #[serde(default)]
    condition: Map<String, Value>,
}

#[derive(Deserialize, PartialEq)]
enum Effect {
    Allow,
    Deny,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a list of strings")]
enum Texts {
    One(String),
    Many(Vec<String>),
}

impl Texts {
    fn all(&self) -> &[String] {
        match self {
            Self::One(text) => std::slice::from_ref(text),
            Self::Many(texts) => texts,
        }
    }
}

pub fn parse(text: &str) -> Result<PolicyDocument, ApiError> {
    let rules = statements(text)?.iter().filter_map(|it| rule(it).transpose()).collect::<Result<_, _>>()?;
    Ok(PolicyDocument { text: text.into(), rules })
}

fn rule(statement: &Statement) -> Result<Option<PolicyRule>, ApiError> {
    if statement.principal.is_some() {
        return Err(malformed("A permissions policy can't have a Principal."));
    }
    let (actions, excludes_actions) = either("Action", &statement.action, &statement.not_action)?;
    let (resources, excludes_resources) = either("Resource", &statement.resource, &statement.not_resource)?;
    if let Some(bad) = actions.iter().find(|action| *action != "*" && !action.contains(':')) {
        return Err(malformed(format!(
            "The action '{bad}' must begin with a service, as in lambda:InvokeFunction."
        )));
    }
    if let Some(bad) = resources.iter().find(|resource| *resource != "*" && !resource.starts_with("arn:")) {
        return Err(malformed(format!("The resource '{bad}' must be an ARN or \"*\".")));
    }
    let resources: Vec<_> = resources.iter().map(|it| completed(it)).collect();
    let covers = |action: &&str| has_action(actions, action) != excludes_actions;
    let is_deny = statement.effect == Effect::Deny;
    let may_cover_logs = excludes_resources || resources.iter().any(|it| may_be_of_service(it, "logs"));
    if is_deny && may_cover_logs && UNDENIABLE.iter().any(covers) {
        return Err(unenforceable("a Deny of logs:PutLogEvents, as every function's output is kept"));
    }
    let may_cover_key = |it: &String| may_be_of_service(it, "kms") && it.contains(['*', '?']);
    if is_deny
        && covers(&"kms:Decrypt")
        && !covers(&crate::GET_SECRET)
        && (excludes_resources || resources.iter().any(may_cover_key))
    {
        return Err(unenforceable("a Deny of kms:Decrypt. Deny secretsmanager:GetSecretValue instead"));
    }
    let is_in_reach = |action: &&str| {
        let service = action.split(':').next().unwrap_or_default();
        excludes_resources || resources.iter().any(|it| may_be_of_service(it, service))
    };
    let actions: Vec<_> = ENFORCED.into_iter().filter(covers).filter(is_in_reach).map(String::from).collect();
    let Some(action) = actions.first() else { return Ok(None) };
    if !statement.condition.is_empty() {
        return Err(unenforceable(format!("a Condition on {action}. Name the resources by their ARNs")));
    }
    if resources.iter().any(|resource| resource.contains("${")) {
        return Err(unenforceable(format!("a policy variable in a resource of {action}")));
    }
    Ok(Some(PolicyRule { is_deny, actions, resources, excludes_resources }))
}

/// For an action that has no resource. A condition can't be checked, so a statement with one may deny, but allows nothing.
pub fn rules_for(document: &PolicyDocument, action: &str) -> Vec<PolicyRule> {
    let rule = |statement: &Statement| {
        let (actions, excludes_actions) = either("Action", &statement.action, &statement.not_action).ok()?;
        let (resources, excludes_resources) =
            either("Resource", &statement.resource, &statement.not_resource).ok()?;
        let is_deny = statement.effect == Effect::Deny;
        let applies =
            has_action(actions, action) != excludes_actions && (is_deny || statement.condition.is_empty());
        applies.then(|| PolicyRule {
            is_deny,
            actions: vec![action.into()],
            resources: resources.to_vec(),
            excludes_resources,
        })
    };
    statements(&document.text).iter().flatten().filter_map(rule).collect()
}

fn has_action(patterns: &[String], action: &str) -> bool {
    let action = Text::new(&action.to_ascii_lowercase());
    patterns.iter().any(|pattern| action.fits(&pattern.to_ascii_lowercase()))
}

/// AWS fills an ARN that has fewer than six fields with wildcards.
fn completed(resource: &str) -> String {
    let missing =
        if resource.ends_with('*') { 0 } else { 5usize.saturating_sub(resource.matches(':').count()) };
    resource.to_owned() + &":*".repeat(missing)
}

fn may_be_of_service(resource: &str, service: &str) -> bool {
    match resource.splitn(4, ':').collect::<Vec<_>>()[..] {
        ["arn", "aws", named, _] => named == service || named.contains(['*', '?', '$']),
        _ => true,
    }
}

/// Nobody but Lambda and Scheduler can assume a role here, so other principals' conditions protect nothing.
pub fn check_trust_policy(text: &str) -> Result<(), ApiError> {
    for statement in statements(text)? {
        if statement.principal.is_none() {
            return Err(malformed("Each statement of a trust policy needs a Principal."));
        }
        if statement.effect == Effect::Deny {
            return Err(unenforceable("a Deny in a trust policy"));
        }
        let is_ours = [crate::LAMBDA, crate::SCHEDULER].iter().any(|service| statement.lets_assume(service));
        if is_ours && statement.conditions().any(|it| it.is_none()) {
            return Err(unenforceable(
                "a Condition in a trust policy, other than that aws:SourceAccount or aws:SourceArn equals or is like a value",
            ));
        }
    }
    Ok(())
}

/// A policy that an earlier release stored may have conditions that [`check_trust_policy`] refuses. Those are never met.
pub fn trusts(text: &str, service: &str, account: TenantId, source_arn: &str) -> bool {
    let account = account.to_string();
    let is_met = |condition: Condition| {
        let actual = if condition.is_on_arn { source_arn } else { &account };
        let text = Text::new(actual);
        condition
            .values
            .all()
            .iter()
            .any(|it| if condition.has_wildcards { text.fits(it) } else { it == actual })
    };
    let statements = statements(text).unwrap_or_default();
    statements.iter().any(|it| it.lets_assume(service) && it.conditions().all(|it| it.is_some_and(is_met)))
}

/// One of a trust policy's.
struct Condition {
    /// Otherwise it is on the account.
    is_on_arn: bool,
    has_wildcards: bool,
    values: Texts,
}

impl Condition {
    fn parse(operator: &str, key: &str, values: &Value) -> Option<Self> {
        // Each key always has one value, so these qualifiers change nothing.
        let operator = operator.trim_start_matches("ForAnyValue:").trim_start_matches("ForAllValues:");
        let has_wildcards = match operator.trim_end_matches("IfExists") {
            "StringEquals" => false,
            "StringLike" | "ArnEquals" | "ArnLike" => true,
            _ => return None,
        };
        let is_on_arn = match key.to_ascii_lowercase().as_str() {
            "aws:sourceaccount" => false,
            "aws:sourcearn" => true,
            _ => return None,
        };
        Some(Self { is_on_arn, has_wildcards, values: Texts::deserialize(values).ok()? })
    }
}

impl Statement {
    fn lets_assume(&self, service: &str) -> bool {
        let names_it = |principal: &Value| {
            let services = Texts::deserialize(&principal["Service"]);
            *principal == "*" || services.is_ok_and(|services| services.all().iter().any(|it| it == service))
        };
        let assume = Text::new("sts:assumerole");
        self.principal.as_ref().is_some_and(names_it)
            && either("Action", &self.action, &self.not_action).is_ok_and(|(actions, excludes)| {
                actions.iter().any(|it| assume.fits(&it.to_ascii_lowercase())) != excludes
            })
    }

    /// `None` for each that can't be enforced.
    fn conditions(&self) -> impl Iterator<Item = Option<Condition>> {
        self.condition.iter().flat_map(|(operator, tests)| match tests.as_object() {
            Some(tests) => {
                tests.iter().map(|(key, values)| Condition::parse(operator, key, values)).collect()
            }
            None => vec![None],
        })
    }
}

fn statements(text: &str) -> Result<Vec<Statement>, ApiError> {
    if text.len() > MAX_DOCUMENT_BYTES
        || text.chars().filter(|it| !it.is_whitespace()).count() > MAX_DOCUMENT_CHARS
    {
        return Err(crate::api::limit_exceeded(MAX_DOCUMENT_CHARS, "characters in a policy"));
    }
    let parse = || match serde_json::from_str::<Document>(text.trim_start_matches('\u{feff}'))?.statement {
        list @ Value::Array(_) => serde_json::from_value(list),
        one => Ok(vec![serde_json::from_value(one)?]),
    };
    parse().map_err(|error| malformed(format!("The policy can't be read: {error}")))
}

/// The list, and whether it came from the negated field.
fn either<'a>(
    field: &str,
    plain: &'a Option<Texts>,
    negated: &'a Option<Texts>,
) -> Result<(&'a [String], bool), ApiError> {
    match (plain, negated) {
        (Some(texts), None) | (None, Some(texts)) if !texts.all().is_empty() => {
            Ok((texts.all(), negated.is_some()))
        }
        _ => Err(malformed(format!("Each statement needs either {field} or Not{field}."))),
    }
}

fn malformed(message: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "MalformedPolicyDocument", message)
}

/// Not `MalformedPolicyDocument`, which Terraform retries for minutes.
pub fn unenforceable(what: impl std::fmt::Display) -> ApiError {
    let message =
        format!("Lanternfish Functions can't enforce {what}. The policy was refused, and not ignored.");
    ApiError::new(StatusCode::BAD_REQUEST, "UnsupportedOperationException", message)
}
