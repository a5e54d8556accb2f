//! IAM, as far as functions need it. A role decides which of its own account's functions and secrets a function may use.
//! It is no identity anywhere else, so what it says of other services is only stored. This crate does no I/O.

mod api;
mod document;
mod managed;
mod policies;
mod roles;
#[cfg(test)]
mod tests;
mod wildcards;

pub use api::{Form, Operation, operation};
use model::{Account, ApiError, IamPolicy, IamRole, PolicyDocument, PolicyRule};

use crate::wildcards::Text;

pub const INVOKE: &str = "lambda:InvokeFunction";
pub const GET_SECRET: &str = "secretsmanager:GetSecretValue";
pub const DESCRIBE_SECRET: &str = "secretsmanager:DescribeSecret";
/// Only for a batch that has filters. A stored policy has no rules for it, so those are read from its text each time.
const LIST_SECRETS: &str = "secretsmanager:ListSecrets";
/// All else that a function can ask of the platform.
const ENFORCED: [&str; 4] = [INVOKE, GET_SECRET, DESCRIBE_SECRET, "secretsmanager:BatchGetSecretValue"];

pub const LAMBDA: &str = "lambda.amazonaws.com";
const SCHEDULER: &str = "scheduler.amazonaws.com";
/// No account has this ID.
const NO_ROLE: &str = "arn:aws:iam::000000000000:role/";

/// A role, as one function or schedule uses it.
#[derive(Clone, Copy)]
pub struct Assumed<'a> {
    pub role_arn: &'a str,
    /// The function's without a qualifier, or that of the schedule's group.
    pub source_arn: &'a str,
}

/// For a function's role.
pub fn role_allows(account: &Account, assumed: Assumed, action: &str, resource: &str) -> bool {
    allows(account, assumed, LAMBDA, action, resource)
}

pub fn schedule_may_invoke(account: &Account, assumed: Assumed, function_arn: &str) -> bool {
    allows(account, assumed, SCHEDULER, INVOKE, function_arn)
}

/// As on AWS, it takes trust in the service, an allow and no deny. A role that the account has not created may invoke, and do
/// nothing else.
fn allows(account: &Account, assumed: Assumed, service: &str, action: &str, resource: &str) -> bool {
    let Some(role) = role_with_arn(account, assumed.role_arn) else { return action == INVOKE };
    let resource = Text::new(resource);
    let applies = |rule: &&PolicyRule| {
        rule.actions.iter().any(|it| it == action)
            && rule.resources.iter().any(|it| resource.fits(it)) != rule.excludes_resources
    };
    let allow = |documents: &mut dyn Iterator<Item = &PolicyDocument>| {
        let decide = |rules: &mut dyn Iterator<Item = &PolicyRule>| {
            let mut rules = rules.filter(applies).peekable();
            rules.peek().is_some() && rules.all(|rule| !rule.is_deny)
        };
        if action == LIST_SECRETS {
            return decide(
                &mut Vec::from_iter(documents.flat_map(|it| document::rules_for(it, action))).iter(),
            );
        }
        decide(&mut documents.flat_map(|document| &document.rules))
    };
    let attached = role.attached.iter().filter_map(|arn| document_of(account, arn));
    allow(&mut role.inline.values().chain(attached))
        && role.boundary.iter().all(|arn| allow(&mut document_of(account, arn).into_iter()))
        && document::trusts(&role.trust_policy, service, account.tenant.id, assumed.source_arn)
}

/// How much of a role's policies one decision may have to read. The time that it takes is in proportion.
pub fn bytes_per_decision(account: &Account, role_arn: &str) -> usize {
    let Some(role) = role_with_arn(account, role_arn) else { return 0 };
    let managed = role.attached.iter().chain(&role.boundary).filter_map(|arn| document_of(account, arn));
    let documents = role.inline.values().chain(managed).filter(|it| !it.rules.is_empty());
    role.trust_policy.len() + documents.map(|it| it.text.len()).sum::<usize>()
}

/// Also true of one that has been deleted, and is still named by a version or a schedule.
pub fn is_created(account: &Account, role_arn: &str) -> bool {
    role_with_arn(account, role_arn).is_some()
}

/// Whether the account has a role that is not deleted.
pub fn is_in_use(account: &Account) -> bool {
    roles::all(account).next().is_some()
}

/// Lambda's API demands an ARN, so this kind stands for no role. Lambda itself would refuse it.
pub fn is_none(role_arn: &str) -> bool {
    role_arn.starts_with(NO_ROLE)
}

/// For a role that is being given to a function or a schedule. One that does not exist could invoke everything, so an account
/// that has roles must not get one by a typing error.
pub fn check_exists(account: &Account, role_arn: &str) -> Result<(), ApiError> {
    if is_created(account, role_arn) || is_none(role_arn) || !is_in_use(account) {
        return Ok(());
    }
    Err(ApiError::invalid(format!(
        "The role {role_arn} does not exist in the account {}. Create it first, or name {NO_ROLE}none to go \
         without one.",
        account.tenant.id
    )))
}

/// Fails if the account has created this role, and `service` may not assume it.
pub fn check_trusts(
    account: &Account,
    Assumed { role_arn, source_arn }: Assumed,
    service: &str,
) -> Result<(), ApiError> {
    let trusts =
        |role: &IamRole| document::trusts(&role.trust_policy, service, account.tenant.id, source_arn);
    if role_with_arn(account, role_arn).is_none_or(trusts) {
        return Ok(());
    }
    Err(ApiError::invalid(format!(
        "The role {role_arn} has been deleted, or its trust policy does not let {service} assume it for {source_arn}."
    )))
}

/// A path is only a label, so a wrong one must not make a role pass for one that was never created.
fn role_with_arn<'a>(account: &'a Account, arn: &str) -> Option<&'a IamRole> {
    account.resource(&own_name(account, arn)?)
}

fn policy_with_arn<'a>(account: &'a Account, arn: &str) -> Option<&'a IamPolicy> {
    let policy = || account.resource::<IamPolicy>(&own_name(account, arn)?);
    managed::find(arn).or_else(policy)
}

/// The key of the role or policy with this ARN, if that is in the account.
fn own_name(account: &Account, arn: &str) -> Option<String> {
    let (owner, rest) = arn.split_once(":iam::")?.1.split_once(':')?;
    (owner.parse() == Ok(account.tenant.id)).then_some(())?;
    Some(rest.rsplit('/').next()?.to_ascii_lowercase())
}

fn document_of<'a>(account: &'a Account, policy_arn: &str) -> Option<&'a PolicyDocument> {
    let policy = policy_with_arn(account, policy_arn)?;
    Some(&policy.versions.get(&policy.default_version)?.0)
}
